"""A committed job's rows and kept columns, piece by piece, without moving whole result files."""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import DurableFile, is_shard
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.core.parallel import in_parallel
from kestrel.errors import NotFoundError
from kestrel.io.kept import joinable
from kestrel.results.ranking import row_schema

# For more of a file's rows than this, fetching all of it is quicker than asking its node for each.
_ROWS_PICKED_MAX = 2048
# Kept columns are of any width, so few pieces are held at once.
_PIECES_AT_ONCE = 6


class StoredRows:
    """The `kestrel.results.ranking.RowReader` of a job. Its parts are its result files."""

    def __init__(
        self, config: Config, etcd: Etcd, report: dict, folder: SealedFolder, files: list[DurableFile]
    ):
        self._config, self._etcd, self._folder, self._files = config, etcd, folder, files
        self.report, self.name, self.part_count = report, f"job {report['job']}", len(files)

    def scores_in(self, part: int) -> pa.Table:
        """The part's `score` and `reason`, from its sidecar alone."""
        file = self._folder.file(self._files[part].name.replace("-rows-", "-scores-"))
        data = pa.BufferReader(self._folder.fetch(file))
        return pq.ParquetFile(data, read_dictionary=["reason"]).read(use_threads=False)

    def ids_at(self, part: int, positions: np.ndarray) -> np.ndarray:
        """The ids at those positions of the part."""
        return _ids_at(self._folder, self._files[part], positions)

    def ids(self) -> Iterator[np.ndarray]:
        """Every row's, in order."""
        return in_parallel(lambda file: _ids_at(self._folder, file, np.arange(file.rows)), self._files)

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The rows at those positions. The store picks out a few; for many, the whole file is fetched."""
        if len(positions) > _ROWS_PICKED_MAX:
            return _table(self._folder.fetch(self._files[part])).take(positions)
        rows = self._folder.read_rows(self._files[part], positions.tolist())
        return pa.table(list(zip(*rows, strict=True)), schema=row_schema(self.report))

    def find(self, part: int, ids: np.ndarray) -> np.ndarray:
        """The positions of those of `ids` that are in the part, as its store finds them."""
        return np.array(self._folder.find_ids(self._files[part], ids.tolist()), np.intp)

    def kept(self, names: Sequence[str], batch: str | None = None) -> Iterator[pa.Table]:
        """These are read from the batches. A job that keeps no columns has only the ids in their shards."""

        def read(piece: tuple[SealedFolder, DurableFile]) -> pa.Table:
            folder, file = piece
            if is_shard(file):
                return pa.table({"id": _ids_at(folder, file, np.arange(file.rows))})
            return joinable(_table(folder.fetch(file), ["id", *names]))

        folders = (self._batch(name) for name in ([batch] if batch else self.report["batches"]))
        from_shards = not self.report.get("kept")
        pieces = (
            (folder, file) for folder in folders for file in folder.files if is_shard(file) == from_shards
        )
        return in_parallel(read, pieces, _PIECES_AT_ONCE)

    def _batch(self, name: str) -> SealedFolder:
        folder, dataset = (
            self.report["batch_folders"][self.report["batches"].index(name)],
            self.report["dataset"],
        )
        remedy = f"`kestrel drop {dataset} {name}`, ingest it again, and run another job"
        try:
            return SealedFolder(
                self._config, self._etcd, folder, f"batch {name} of dataset {dataset}", remedy
            )
        except NotFoundError:
            if not self._etcd.get(keys.known(folder)):
                raise NotFoundError(
                    f"{self.name} needs batch {name}, which is an orphan: `kestrel orphans adopt {folder}`"
                ) from None
            raise NotFoundError(
                f"batch {name} was dropped after {self.name}, so its ids are no longer known"
            ) from None


def _ids_at(folder: SealedFolder, file: DurableFile, positions: np.ndarray) -> np.ndarray:
    return np.frombuffer(folder.read_ids(file, positions), np.uint64)


def _table(data: bytes, names: list[str] | None = None) -> pa.Table:
    table = pq.ParquetFile(pa.BufferReader(data)).read(names, use_threads=False)
    return table.select(names) if names else table
