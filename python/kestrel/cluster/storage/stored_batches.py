"""The batches that a committed job read: their kept columns, and the nearest of their points to new ones."""

import contextlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel import _native
from kestrel.cluster.catalog import keys, pins
from kestrel.cluster.catalog.manifest import DurableFile, is_shard
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage.left_out import LeftOut, Omission
from kestrel.cluster.storage.reading import BATCH_REMEDY, SealedFolder
from kestrel.cluster.storage.scans import NUMBERS_MAX, Held, Scanned, key, packed, scan, scan_one
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import id_type_of, is_signed, wide_id_type
from kestrel.errors import DataLostError, KestrelError, NotFoundError, UnavailableError
from kestrel.io.drift import piece_in
from kestrel.io.kept import joinable
from kestrel.results.id_arrays import as_bits
from kestrel.results.indexed_search import nearest_in
from kestrel.results.nearest import Nearest
from kestrel.results.own_points import sample_of
from kestrel.results.reader import Among, query_batches

#: Kept columns are of any width, so few whole pieces are held at once.
_PIECES_AT_ONCE = 6
#: The most coordinates and neighbours of one request's queries.
_COORDS_MAX, _NEIGHBORS_MAX = 1 << 17, 1 << 15
#: A search keeps each node busy for a second or so, and its answers are small. So more are asked at once than usual.
_NODES_SEARCHING_AT_ONCE = 200
#: A node compares each query with each of its points. With over so many queries for each node, it is quicker for the
#: client to fetch the points and index them. See journal/designs/questions-on-the-nodes.md.
_QUERIES_PER_NODE_MAX = 1500
#: How many points an export's report pins, and from how many shards at most.
_SAMPLED_POINTS, _SAMPLED_SHARDS = 256, 32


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

    @cached_property
    def left_out(self) -> LeftOut:
        """The rows that the job did without."""
        return LeftOut(self._report, lambda name: self._result.fetch(self._result.file(name)))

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
                    yield read(places[at], answer)
            if not (has_piece or whole):
                empty = scan_one(self._client, files[0], {"pick": {"at": ""}})
                yield read(places[0], empty)
            places = whole
        yield from in_parallel(read, places, _PIECES_AT_ONCE)

    def searched_ids(self) -> np.ndarray:
        """The ids of the points among which a job's queries were searched, ascending and in the result's type."""
        batches = [name for name in self._report["batches"] if name not in query_batches(self._report)]
        pieces = in_parallel(partial(self._piece, ()), self._places(batches, shards=True), _PIECES_AT_ONCE)
        return np.sort(
            np.concatenate([piece["id"].to_numpy() for piece in pieces]).astype(id_type_of(self._report))
        )

    def sample(self) -> dict[str, str]:
        """See `own_points.sample_of`. It is spread over the shards, and does without those that cannot be read now."""

        def pick(place: _Place) -> dict[str, str]:
            positions = np.unique(np.linspace(0, place.file.rows - 1, each, dtype=np.uint32))
            with contextlib.suppress(KestrelError):
                if answer := scan_one(self._client, Held.of(*place[1:]), {"pick": {"at": packed(positions)}}):
                    rows = table_in(answer[1], ["id", "vector"])
                    if omission := self.left_out.of(place.batch, place.file):
                        rows = rows.filter(~omission.covers(rows["id"].to_numpy(), positions))
                    return sample_of(rows) if len(rows) else {}
            return {}

        places: list[_Place] = []
        for name in _spread(list(self._paths), _SAMPLED_SHARDS):
            with contextlib.suppress(KestrelError):
                places += self._places([name], shards=True)
        places = _spread(places, _SAMPLED_SHARDS)
        each = _SAMPLED_POINTS // max(len(places), 1)
        return {name: mark for some in in_parallel(pick, places) for name, mark in some.items()}

    def kept_near(self, names: Sequence[str], samples: Sequence[np.ndarray]) -> Iterator[pa.Table]:
        """Does `RowReader.kept_near`. But for a few rows, a batch's shards have the order of its kept files."""

        def pick(wanted: tuple[_Place, np.ndarray]) -> pa.Table:
            place, positions = wanted
            question = {"pick": {"at": packed(positions.astype(np.uint32))}}
            answer = len(positions) <= NUMBERS_MAX and scan_one(self._client, Held.of(*place[1:]), question)
            return self._piece(names, place, answer or None)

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

        # It is only a short cut, and the shards that it scans are no part of the result.
        with contextlib.suppress(UnavailableError, DataLostError):
            yield from in_parallel(pick, wanted() if self._can_pick else (), _PIECES_AT_ONCE)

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

    def _piece(self, names: Sequence[str], place: _Place, picked: Scanned = None) -> pa.Table:
        """`id` and these columns of a whole file, or of the rows that its node `picked`."""
        if is_shard(place.file):
            ids = place.folder.read_ids(place.file, np.arange(place.file.rows))
            rows = pa.table({"id": np.frombuffer(ids, np.uint64)})
        else:
            rows = table_in(picked[1] if picked else place.folder.fetch(place.file), ["id", *names])
            rows = joinable(piece_in(rows, self._report["kept"], self._job))
        if omission := self.left_out.of(place.batch, place.file):
            positions = _array(picked[0], np.uint32) if picked else slice(len(rows))
            rows = rows.filter(~omission.covers(rows["id"].to_numpy(), positions))
        return rows

    def nearest(self, queries: np.ndarray, k: int) -> Nearest:
        """Does `RowReader.nearest`. The nodes read their shards once for each share of the queries that fits a request."""
        places, id_type = self._places((), shards=True), wide_id_type(self._report)
        if len(queries) > _QUERIES_PER_NODE_MAX * len(
            {node for place in places for node in place.file.nodes}
        ):
            return nearest_in(in_parallel(self._points, places, 2), queries, k, id_type)
        found = Nearest(len(queries), k, id_type)
        step = min(_COORDS_MAX // queries.shape[1], _NEIGHBORS_MAX // k)

        def search(some: slice, files: list[Held], left_out: dict[str, list[np.ndarray]]) -> None:
            fixed = {
                "queries": packed(queries[some]),
                "k": k,
                "left_out": {folder: packed(np.concatenate(runs)) for folder, runs in left_out.items()},
                "is_signed": is_signed(id_type),
            }
            question = lambda: {"nearest": fixed | {"limits": packed(found.limits[some])}}
            for _, answer in scan(self._client, files, question, _NODES_SEARCHING_AT_ONCE):
                if answer:
                    rows, ids = _array(answer[0], np.uint32), _array(answer[1], np.uint64)
                    found.add(some.start + rows, ids, _array(answer[2], np.float64))

        for group in self._groups_of_shards():
            for start in range(0, len(queries), step):
                search(slice(start, start + step), *group)
        return found

    def _points(self, shard: _Place) -> pa.Table:
        """`id` and `vector` of those of a shard's points that the job had."""
        rows = table_in(shard.folder.fetch(shard.file), ["id", "vector"])
        omission = self.left_out.of(shard.batch, shard.file)
        return rows.filter(~omission.covers(rows["id"].to_numpy(), slice(len(rows)))) if omission else rows

    def _groups_of_shards(self) -> Iterator[tuple[list[Held], dict[str, list[np.ndarray]]]]:
        """The shards that have any of the job's points. Each group has the ids that it left out, by folder: as few as suit a request."""

        def ids_left_out(place: _Place) -> np.ndarray | None:
            omission = self.left_out.of(place.batch, place.file) or Omission(0)
            if omission.rows == place.file.rows:
                return None
            if not omission.bitmap:
                return as_bits(omission.ids)
            return np.frombuffer(
                place.folder.read_ids(place.file, np.flatnonzero(omission.mask())), np.uint64
            )

        places, count = self._places((), shards=True), 0
        files, left_out = list[Held](), defaultdict[str, list[np.ndarray]](list)
        for place, ids in zip(places, in_parallel(ids_left_out, places, _PIECES_AT_ONCE), strict=True):
            if ids is None:
                continue
            if count and count + len(ids) > NUMBERS_MAX:
                yield files, left_out
                files, left_out, count = [], defaultdict(list), 0
            files.append(Held.of(*place[1:]))
            if len(ids):
                left_out[place.folder.folder].append(ids)
                count += len(ids)
        yield files, left_out

    def _places(self, batches: Sequence[str], *, shards: bool) -> list[_Place]:
        """The shards, or else the files of kept columns, of these batches, or of all if there are none."""
        batches = batches or self._report["batches"]
        unknown = dict.fromkeys(name for name in batches if name not in self._folders)
        if paths := [self._paths[name] for name in unknown]:
            located = pins.locate_for_result(self._etcd, self._report, paths)
            self._folders |= {name: self._open(name, located.get(self._paths[name])) for name in unknown}
        folders = ((name, self._folders[name]) for name in batches)
        return [_Place(*pair, file) for pair in folders for file in pair[1].files if is_shard(file) == shards]

    def _open(self, name: str, files: list[DurableFile] | None) -> SealedFolder:
        folder, dataset = self._paths[name], self._report["dataset"]
        if files is not None:
            return self._result.sibling(folder, f"batch {name} of dataset {dataset}", BATCH_REMEDY, files)
        if not self._etcd.get(keys.known(folder)):
            raise NotFoundError(
                f"{self._job} needs batch {name}, which is an orphan: `kestrel orphans adopt {folder}`"
            )
        raise NotFoundError(f"batch {name} was dropped after {self._job}, so its ids are no longer known")


def _spread(items: list[Any], count: int) -> list[Any]:
    """At most `count` of them, evenly spaced."""
    return items[:: 1 + (len(items) - 1) // count] if items else []


def _array(data: _native.Blob, kind: type[np.generic]) -> np.ndarray:
    return np.frombuffer(memoryview(data), kind)


def table_in(data: bytes | _native.Blob, names: list[str] | None = None) -> pa.Table:
    """These columns of a Parquet file, or all of them."""
    table = pq.ParquetFile(pa.BufferReader(pa.py_buffer(data))).read(names, use_threads=False)
    return table.select(names) if names else table
