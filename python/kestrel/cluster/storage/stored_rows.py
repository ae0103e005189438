"""A committed job's rows and kept columns. The nodes pick out what is wanted, so that few whole files move."""

import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.cluster.storage.scans import NUMBERS_MAX, Held, Scanned, key, packed, scan, scan_one
from kestrel.cluster.storage.stored_batches import StoredBatches, table_in
from kestrel.core.parallel import in_parallel
from kestrel.results.id_set import IdSet
from kestrel.results.nearest import Nearest
from kestrel.results.reader import (
    WHOLE_PARTS_AT_ONCE,
    Among,
    RowReader,
    Scores,
    first_neighbors_in,
    member_runs,
    query_batches,
    row_schema,
    scores_of,
)

# For more of a file's rows than this many and this share, fetching all of it is quicker than asking its node for each.
_ROWS_PICKED_MAX, _SHARE_PICKED_MAX = 2048, 1 / 16


class StoredRows(RowReader):
    """The reader of a job. Its parts are its result files."""

    has_batches = True
    parts_at_once = 32

    def __init__(self, etcd: Etcd, report: dict, folder: SealedFolder, files: list[DurableFile]):
        self._folder, self._files, self.batches = folder, files, StoredBatches(etcd, report, folder)
        self.report, self.name, self.part_count = report, f"job {report['job']}", len(files)
        #: How many rows each part has.
        self.part_sizes = [file.rows for file in files]
        self._etcd = etcd
        self._whole_parts = threading.Semaphore(WHOLE_PARTS_AT_ONCE)

    def with_listed_rows(self) -> "StoredRows":
        """Those rows are still in their batches."""
        return StoredRows(self._etcd, self.report | {"without_file": None}, self._folder, self._files)

    def scores_in(self, part: int) -> pa.Table:
        """The part's `score` and `reason`, from its sidecar alone."""
        file = pq.ParquetFile(
            pa.BufferReader(self._folder.fetch(self._sidecar(part))), read_dictionary=["reason"]
        )
        return file.read(use_threads=False).replace_schema_metadata()

    def scores_at(self, part: int, positions: np.ndarray) -> Scores:
        """The part's node picks them out, unless they are many."""
        if len(positions) <= NUMBERS_MAX and (
            found := self._pick(part, {"at": packed(positions.astype(np.uint32))})
        ):
            return found
        with self._whole_parts:
            return super().scores_at(part, positions)

    def highest_scores(self, part: int, count: int, least: float) -> Scores:
        """The part's node picks them out, unless they are many."""
        if found := self._pick(part, {"highest": {"column": "score", "count": count, "least": least}}):
            return found
        with self._whole_parts:
            return super().highest_scores(part, count, least)

    def _pick(self, part: int, rows: dict) -> Scores | None:
        if not (answer := self._scan_sidecar(part, {"pick": rows})):
            return None if answer is None else Scores.none()
        return Scores(np.frombuffer(answer[0], np.uint32).astype(np.intp), *scores_of(table_in(answer[1])))

    def spread(self, part: int, count: int, least: float) -> np.ndarray:
        """The positions of `count` rows whose k-distance is at least `least`, with some of every tight cluster."""
        question = {"spread": [count, least]}
        (positions,) = scan_one(self._folder.client, Held.of(self._folder, self._files[part]), question)
        return np.frombuffer(positions, np.uint32).astype(np.intp)

    def members_in(self, part: int) -> np.ndarray | None:
        """The runs of members that the footer of the part's sidecar lists."""
        return member_runs(self._footer(part))

    def notes_of(self, part: int) -> dict[bytes, bytes]:
        """The key-value metadata of the part's sidecar."""
        return self._footer(part).metadata or {}

    def _footer(self, part: int) -> pq.FileMetaData:
        return pq.read_metadata(pa.BufferReader(pa.py_buffer(self._scan_sidecar(part, "footer")[0])))

    def _scan_sidecar(self, part: int, question: object) -> Scanned:
        return scan_one(self._folder.client, Held.of(self._folder, self._sidecar(part)), question)

    def _sidecar(self, part: int) -> DurableFile:
        return self._folder.file(self._files[part].name.replace("-rows-", "-scores-"))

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
        names = list(self.report["kept"])
        if len(files) == self.part_count:
            return self.kept(names, query_batches(self.report))
        ids = IdSet(np.concatenate(list(self.ids(files))))
        pieces = self.kept(names, query_batches(self.report), Among("id", ids.ids))
        return (piece.take(ids.find(piece["id"].to_numpy())[0]) for piece in pieces)

    def rows_at(self, part: int, positions: np.ndarray) -> pa.Table:
        """The rows at those positions. The store picks out a few; for many, the whole file is fetched."""
        if len(positions) > max(_ROWS_PICKED_MAX, _SHARE_PICKED_MAX * self._files[part].rows):
            with self._whole_parts:
                stored = table_in(self._folder.fetch(self._files[part])).take(positions)
        else:
            rows = self._folder.read_rows(self._files[part], positions.tolist())
            stored = pa.table(list(zip(*rows, strict=True)), schema=row_schema({}))
        return stored.cast(row_schema(self.report), safe=False)

    def find(self, ids: np.ndarray) -> Iterator[tuple[int, np.ndarray]]:
        """Each node searches its own files."""
        files, found = [Held.of(self._folder, file) for file in self._files], defaultdict(list)
        for start in range(0, len(ids), NUMBERS_MAX):
            question = {"find": [key("id"), packed(ids[start : start + NUMBERS_MAX])]}
            for part, (positions,) in scan(self._folder.client, files, question.copy):
                if len(positions):
                    found[part].append(np.frombuffer(positions, np.uint32))
        return ((part, np.unique(np.concatenate(runs)).astype(np.intp)) for part, runs in found.items())

    def kept(
        self, names: Sequence[str], batches: Sequence[str] = (), among: Among | None = None
    ) -> Iterator[pa.Table]:
        """These are read from the batches."""
        return self.batches.kept(names, batches, among)

    def kept_near(self, names: Sequence[str], samples: Sequence[np.ndarray]) -> Iterator[pa.Table]:
        """Each node finds them in its own shards."""
        return self.batches.kept_near(names, samples)

    def nearest(self, queries: np.ndarray, k: int) -> Nearest:
        """Each node searches its own shards."""
        return self.batches.nearest(queries, k)


def _ids_at(folder: SealedFolder, file: DurableFile, positions: np.ndarray) -> np.ndarray:
    return np.frombuffer(folder.read_ids(file, positions), np.uint64)
