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
from kestrel.io.drift import piece_in
from kestrel.io.kept import joinable
from kestrel.results.id_set import IdSet
from kestrel.results.reader import first_neighbors_in, member_runs, row_schema

# For more of a file's rows than this many and this share, fetching all of it is quicker than asking its node for each.
_ROWS_PICKED_MAX, _SHARE_PICKED_MAX = 2048, 1 / 16
# Kept columns are of any width, so few pieces are held at once.
_PIECES_AT_ONCE = 6
# Vectors are decoded in pieces of about this many values.
_PIECE_VALUES = 1 << 22


class StoredRows:
    """The `kestrel.results.reader.RowReader` of a job. Its parts are its result files."""

    has_batches = True

    def __init__(
        self, config: Config, etcd: Etcd, report: dict, folder: SealedFolder, files: list[DurableFile]
    ):
        self._config, self._etcd, self._folder, self._files = config, etcd, folder, files
        self.report, self.name, self.part_count = report, f"job {report['job']}", len(files)

    def scores_in(self, part: int) -> pa.Table:
        """The part's `score` and `reason`, from its sidecar alone."""
        return self._sidecar(part).read(use_threads=False).replace_schema_metadata()

    def members_in(self, part: int) -> np.ndarray | None:
        """The runs of members that the footer of the part's sidecar lists."""
        return member_runs(self._sidecar(part).metadata)

    def notes_of(self, part: int) -> dict[bytes, bytes]:
        """The key-value metadata of the part's sidecar."""
        return self._sidecar(part).metadata.metadata or {}

    def _sidecar(self, part: int) -> pq.ParquetFile:
        file = self._folder.file(self._files[part].name.replace("-rows-", "-scores-"))
        return pq.ParquetFile(pa.BufferReader(self._folder.fetch(file)), read_dictionary=["reason"])

    def first_neighbors(self, part: int) -> tuple[np.ndarray, np.ndarray]:
        """The id of each of the part's rows, and that of its first neighbour."""
        file = pq.ParquetFile(pa.BufferReader(self._folder.fetch(self._files[part])))
        return first_neighbors_in(file, range(file.num_row_groups))

    def ids_at(self, part: int, positions: np.ndarray) -> np.ndarray:
        """The ids at those positions of the part."""
        return _ids_at(self._folder, self._files[part], positions)

    def ids(self, files: list[DurableFile] | None = None) -> Iterator[np.ndarray]:
        """Every row's, in order, or those of some of its files."""
        return in_parallel(
            lambda file: _ids_at(self._folder, file, np.arange(file.rows)), files or self._files
        )

    def kept_for(self, files: list[DurableFile]) -> Iterator[pa.Table]:
        """`id` and all kept columns, for the rows of these of its files."""
        pieces = self.kept(list(self.report["kept"]))
        if len(files) == self.part_count:
            return pieces
        ids = IdSet(np.concatenate(list(self.ids(files))))
        return (piece.take(ids.find(piece["id"].to_numpy())[0]) for piece in pieces)

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The rows at those positions. The store picks out a few; for many, the whole file is fetched."""
        if len(positions) > max(_ROWS_PICKED_MAX, _SHARE_PICKED_MAX * self._files[part].rows):
            return _table(self._folder.fetch(self._files[part])).take(positions)
        rows = self._folder.read_rows(self._files[part], positions.tolist())
        return pa.table(list(zip(*rows, strict=True)), schema=row_schema(self.report))

    def find(self, part: int, ids: np.ndarray) -> np.ndarray:
        """The positions of those of `ids` that are in the part, as its store finds them."""
        return np.array(self._folder.find_ids(self._files[part], ids.tolist()), np.intp)

    def kept(self, names: Sequence[str], batch: str | None = None) -> Iterator[pa.Table]:
        """These are read from the batches. A job that keeps no columns has only the ids in their shards."""

        def read(piece: tuple[str, SealedFolder, DurableFile]) -> pa.Table:
            name, folder, file = piece
            if is_shard(file):
                rows = pa.table({"id": _ids_at(folder, file, np.arange(file.rows))})
            else:
                rows = joinable(
                    piece_in(_table(folder.fetch(file), ["id", *names]), self.report["kept"], self.name)
                )
            return self._without_repeats(name, rows)

        pieces = self._batch_files(
            [batch] if batch else self.report["batches"], shards=not self.report.get("kept")
        )
        return in_parallel(read, pieces, _PIECES_AT_ONCE)

    def points(self) -> Iterator[pa.Table]:
        """`id` and `vector` of all the job's points, in pieces. For cosine they are unit vectors."""
        shards = self._batch_files(self.report["batches"], shards=True)
        for name, data in in_parallel(lambda shard: (shard[0], shard[1].fetch(shard[2])), shards, 1):
            file = pq.ParquetFile(pa.BufferReader(data))
            for rows in file.iter_batches(
                _PIECE_VALUES // self.report["dim"], columns=["id", "vector"], use_threads=False
            ):
                yield self._without_repeats(name, pa.Table.from_batches([rows]))

    def _batch_files(
        self, names: Sequence[str], *, shards: bool
    ) -> Iterator[tuple[str, SealedFolder, DurableFile]]:
        for name in names:
            folder = self._batch(name)
            yield from ((name, folder, file) for file in folder.files if is_shard(file) == shards)

    def _without_repeats(self, batch: str, rows: pa.Table) -> pa.Table:
        """Leaves out the rows of this batch that the job did."""
        ids = [
            point
            for note in self.report.get("repeats", ())
            if note["batch"] == batch
            for point in note["ids"]
        ]
        return rows.filter(~np.isin(rows["id"].to_numpy(), np.array(ids, np.uint64))) if ids else rows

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
