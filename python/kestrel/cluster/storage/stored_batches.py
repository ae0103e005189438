"""The batches that a committed job read: their kept columns, and the nearest of their points to new ones."""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel import _native
from kestrel.cluster.catalog import keys
from kestrel.cluster.catalog.manifest import DurableFile, is_shard
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.cluster.storage.scans import Held, key, packed, scan, scan_one
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import is_signed, wide_id_type
from kestrel.errors import NotFoundError
from kestrel.io.drift import piece_in
from kestrel.io.kept import joinable
from kestrel.results.id_arrays import as_bits
from kestrel.results.nearest import Nearest
from kestrel.results.reader import Among

#: Kept columns are of any width, so few whole pieces are held at once.
_PIECES_AT_ONCE = 6
#: The most numbers that one request carries, and the most coordinates and neighbours of its queries.
NUMBERS_MAX, _COORDS_MAX, _NEIGHBORS_MAX = 1 << 17, 1 << 17, 1 << 15
#: A search keeps each node busy for a second or so, and its answers are small. So more are asked at once than usual.
_NODES_SEARCHING_AT_ONCE = 200


class _Place(NamedTuple):
    batch: str
    folder: SealedFolder
    file: DurableFile


class StoredBatches:
    """Each batch's files are looked up once, when they are first needed."""

    def __init__(self, etcd: Etcd, report: dict[str, Any], result: SealedFolder) -> None:
        self._etcd, self._report, self._result = etcd, report, result
        self._job, self._client = f"job {report['job']}", result.client
        self._paths = dict(zip(report.get("batches", ()), report.get("batch_folders", ()), strict=False))
        self._folders: dict[str, SealedFolder] = {}
        #: Whether nodes may pick out kept rows. A copy of some rows does not keep the order of their dictionary.
        self._can_pick = bool(report.get("kept")) and "ordered=1" not in str(report["kept"])
        #: By batch, the ids of the rows that the job left out as repeats.
        self._left_out: dict[str, list[int]] = {}
        for note in report.get("repeats", ()):
            self._left_out.setdefault(note["batch"], []).extend(note["ids"])

    def kept(self, names: Sequence[str], batches: Sequence[str], among: Among | None) -> Iterator[pa.Table]:
        """Does `Rankable.kept`. A job that keeps no columns has only the ids in its shards."""
        types, read = self._report.get("kept") or {}, partial(self._piece, names)
        places = self._places(batches, shards=not types)
        if among and self._can_pick and len(among.numbers) <= NUMBERS_MAX:
            files, whole, has_piece = [Held.of(*place[1:]) for place in places], [], False
            rows = {"among": [key(among.column, is_hashed=among.is_hashed), packed(among.numbers)]}
            for at, answer in scan(self._client, files, lambda: {"pick": rows}):
                if answer is None:
                    whole.append(places[at])
                elif answer:
                    has_piece = True
                    yield read(places[at], answer[1])
            if not (has_piece or whole):
                empty = scan_one(self._client, files[0], {"pick": {"at": ""}})
                yield read(places[0], empty[1] if empty else None)
            places = whole
        yield from in_parallel(read, places, _PIECES_AT_ONCE)

    def kept_near(self, names: Sequence[str], samples: Sequence[np.ndarray]) -> Iterator[pa.Table]:
        """Does `RowReader.kept_near`. A batch's shards and its kept files both have its rows in the order in which they came."""

        def pick(wanted: tuple[_Place, np.ndarray]) -> pa.Table:
            place, positions = wanted
            question = {"pick": {"at": packed(positions.astype(np.uint32))}}
            answer = len(positions) <= NUMBERS_MAX and scan_one(self._client, Held.of(*place[1:]), question)
            return self._piece(names, place, answer[1] if answer else None)

        def wanted() -> Iterator[tuple[_Place, np.ndarray]]:
            shards, kept = self._places((), shards=True), self._places((), shards=False)
            files = [Held.of(*place[1:]) for place in shards]
            if not (balls := self._balls_around(samples, files)):
                return
            question = {"within": balls}
            found = {at: answer[0] for at, answer in scan(self._client, files, question.copy) if answer}
            starts = np.cumsum([0, *(place.file.rows for place in shards)])
            rows = np.concatenate([_array(found.pop(at), np.uint32) + starts[at] for at in sorted(found)])
            starts = np.cumsum([0, *(place.file.rows for place in kept)])[:-1]
            for place, start, run in zip(
                kept, starts, np.split(rows, np.searchsorted(rows, starts[1:])), strict=True
            ):
                if len(run):
                    yield place, run - start

        return in_parallel(pick, wanted() if self._can_pick else (), _PIECES_AT_ONCE)

    def _balls_around(self, samples: Sequence[np.ndarray], shards: list[Held]) -> dict[str, str]:
        """For each set of ids, as far as one request allows: a ball around its first, twice as wide as it takes to hold all."""
        samples, centres, limits = samples[: _COORDS_MAX // self._report["dim"]], [], []
        question = {"pick": {"among": [key("id"), packed(np.concatenate(samples))]}}
        tables = [table_in(answer[1]) for _, answer in scan(self._client, shards, question.copy) if answer]
        if tables:
            rows = pa.concat_tables(tables)
            ids, vectors = (
                rows["id"].to_numpy(),
                pc.list_flatten(rows["vector"]).to_numpy().reshape(len(rows), -1),
            )
            for own in filter(len, (vectors[np.isin(ids, sample)] for sample in samples)):
                centres.append(own[0])
                limits.append(4 * np.square(own.astype(np.float64) - own[0]).sum(axis=1).max())
        return {"centres": packed(np.array(centres)), "limits": packed(np.array(limits))} if centres else {}

    def _piece(self, names: Sequence[str], place: _Place, data: _native.Blob | None = None) -> pa.Table:
        """`id` and these columns of a whole file, or of the rows that its node picked as `data`."""
        if is_shard(place.file):
            ids = place.folder.read_ids(place.file, np.arange(place.file.rows))
            rows = pa.table({"id": np.frombuffer(ids, np.uint64)})
        else:
            rows = table_in(data or place.folder.fetch(place.file), ["id", *names])
            rows = joinable(piece_in(rows, self._report["kept"], self._job))
        if left_out := self._left_out.get(place.batch):
            rows = rows.filter(~np.isin(rows["id"].to_numpy(), as_bits(left_out)))
        return rows

    def nearest(self, queries: np.ndarray, k: int) -> Nearest:
        """Does `RowReader.nearest`. The nodes read their shards once for each share of the queries that fits a request."""
        files, found = (
            [Held.of(*place[1:]) for place in self._places((), shards=True)],
            Nearest(len(queries), k, id_type := wide_id_type(self._report)),
        )
        left_out = {self._paths[name]: packed(as_bits(ids)) for name, ids in self._left_out.items()}
        step = min(_COORDS_MAX // queries.shape[1], _NEIGHBORS_MAX // k)

        def search(some: slice) -> None:
            fixed = {
                "queries": packed(queries[some]),
                "k": k,
                "left_out": left_out,
                "is_signed": is_signed(id_type),
            }
            question = lambda: {"nearest": fixed | {"limits": packed(found.limits[some])}}
            for _, answer in scan(self._client, files, question, _NODES_SEARCHING_AT_ONCE):
                if answer:
                    rows, ids = _array(answer[0], np.uint32), _array(answer[1], np.uint64)
                    found.add(some.start + rows, ids, _array(answer[2], np.float64))

        for start in range(0, len(queries), step):
            search(slice(start, start + step))
        return found

    def _places(self, batches: Sequence[str], *, shards: bool) -> list[_Place]:
        """The shards, or else the files of kept columns, of these batches, or of all if there are none."""
        batches = batches or self._report["batches"]
        unknown = [name for name in batches if name not in self._folders]
        self._folders.update(zip(unknown, in_parallel(self._look_up, unknown), strict=True))
        folders = ((name, self._folders[name]) for name in batches)
        return [_Place(*pair, file) for pair in folders for file in pair[1].files if is_shard(file) == shards]

    def _look_up(self, name: str) -> SealedFolder:
        folder, dataset = self._paths[name], self._report["dataset"]
        remedy = f"`kestrel drop {dataset} {name}`, ingest it again, and run another job"
        try:
            return self._result.sibling(folder, f"batch {name} of dataset {dataset}", remedy)
        except NotFoundError:
            if not self._etcd.get(keys.known(folder)):
                raise NotFoundError(
                    f"{self._job} needs batch {name}, which is an orphan: `kestrel orphans adopt {folder}`"
                ) from None
            raise NotFoundError(
                f"batch {name} was dropped after {self._job}, so its ids are no longer known"
            ) from None


def _array(data: _native.Blob, kind: type[np.generic]) -> np.ndarray:
    return np.frombuffer(memoryview(data), kind)


def table_in(data: bytes | _native.Blob, names: list[str] | None = None) -> pa.Table:
    """These columns of a Parquet file, or all of them."""
    table = pq.ParquetFile(pa.BufferReader(pa.py_buffer(data))).read(names, use_threads=False)
    return table.select(names) if names else table
