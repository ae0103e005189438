"""Every id or key that several batches share, and the shards that a job with `--on-repeat first` reads in their place."""

import contextlib
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from kestrel import _native
from kestrel.cluster.catalog.manifest import Batch, DurableFile, Shard, Snapshot, is_shard
from kestrel.cluster.context import Context
from kestrel.cluster.jobs.repeated_keys import BatchReader, with_common_key
from kestrel.cluster.storage.reading import SealedFolder
from kestrel.cluster.storage.scans import Held, key, packed, scan
from kestrel.cluster.storage.upload import takers
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import id_of
from kestrel.core.text import texts
from kestrel.errors import JobFailedError, UnavailableError
from kestrel.io import inputs, keys
from kestrel.results.id_set import IdSet
from kestrel.runtime.member import Member

#: A job leaves out no more rows than this. Its report lists them, and must fit in one request to etcd.
REPEATS_MAX = 20_000
#: An error names up to this many.
_NAMED_MAX = 1000
_FILES_AT_ONCE = 4


class Repeat(NamedTuple):
    """A row whose id or key an earlier batch has."""

    batch: str
    id: int
    #: Its id or its key, as an error shows it.
    name: str
    #: The first batch that has it.
    earlier: str


class _Piece(NamedTuple):
    """The rows of one file. Equal `names` have equal `numbers`."""

    batch: str
    ids: np.ndarray
    names: pa.Array
    numbers: np.ndarray


class Repeats:
    """The repeats in one snapshot. Making one has the nodes go through every id or key.

    It stops once it has found more than `REPEATS_MAX`. Every method raises `TurnEnded` once `is_over`.
    """

    def __init__(self, context: Context, snapshot: Snapshot, is_over: Callable[[], bool]) -> None:
        self._context, self._snapshot, self._reader = (
            context,
            snapshot,
            BatchReader(context, snapshot.dataset, is_over),
        )
        keyed = list(filter(self._reader.is_keyed, with_common_key(snapshot.batches)))
        names = {batch.name for batch in keyed}
        plain = [batch for batch in snapshot.batches if batch.key == "" or batch.name not in names]
        #: The batch and the id of each repeat. A row may have both an id and a key, and is left out only once.
        self._rows: set[tuple[str, int]] = set()
        found = itertools.chain(self._among(plain, in_shards=True), self._among(keyed, in_shards=False))
        self.found = list(itertools.islice(found, REPEATS_MAX + 1))

    def _among(self, batches: Sequence[Batch], *, in_shards: bool) -> Iterator[Repeat]:
        def read() -> Iterator[_Piece]:
            return in_parallel(lambda place: self._piece(*place), places, _FILES_AT_ONCE)

        def suspects(scratch: Path) -> np.ndarray:
            runs = keys.repeated_numbers(
                (piece.numbers for piece in read()), sum(batch.points for batch in batches), scratch
            )
            return np.fromiter(
                itertools.islice(itertools.chain.from_iterable(runs), 2 * REPEATS_MAX), np.uint64
            )

        # `ingest` has looked within each batch.
        if len(batches) < 2:
            return
        places, shared = self._reader.suspects(batches, 2 * REPEATS_MAX, in_shards=in_shards)
        if not len(numbers := IdSet(self._reader.with_scratch(suspects) if shared is None else shared)):
            return
        seen: dict[str, str] = {}
        for piece in read():
            rows, _ = numbers.find(piece.numbers)
            for point, name in zip(piece.ids[rows].tolist(), texts(piece.names.take(rows)), strict=True):
                if (piece.batch, point) in self._rows:
                    continue
                if name in seen:
                    self._rows.add((piece.batch, point))
                    yield Repeat(piece.batch, point, name if in_shards else repr(name), seen[name])
                seen.setdefault(name, piece.batch)

    def _piece(self, batch: Batch, folder: SealedFolder, file: DurableFile) -> _Piece:
        if is_shard(file):
            ids = np.frombuffer(
                self._reader.patiently(lambda: folder.read_ids(file, np.arange(file.rows))), np.uint64
            )
            return _Piece(batch.name, ids, pa.array(ids.astype(batch.id_type)), ids)
        rows = self._reader.table(batch, folder, file, ["id", batch.kept_order[0]]).drop_null()
        names = rows[batch.kept_order[0]].combine_chunks()
        return _Piece(batch.name, rows["id"].to_numpy(), names, keys.hashes(names))

    def listed(self) -> str:
        """What follows an error that names one of them."""
        if len(self.found) > REPEATS_MAX:
            return f"; over {REPEATS_MAX:,} rows are repeats, which is too many for --on-repeat first"
        names = list(dict.fromkeys(repeat.name for repeat in self.found))
        shown = ", ".join(names[:_NAMED_MAX]) + ", ..." * (len(names) > _NAMED_MAX)
        return f"; or count each repeat once, with --on-repeat first ({len(names):,} in all: {shown})"

    def left_out(self, folder: str) -> tuple[Snapshot, list[dict[str, Any]]]:
        """The snapshot without them, and what its report says of that. Shards that held any are stored again in `folder`."""
        snapshot, by_batch = self._snapshot, defaultdict(list)
        for repeat in self.found:
            by_batch[repeat.batch].append(repeat.id)
        if len(self.found) > REPEATS_MAX:
            worst = max(by_batch, key=lambda name: len(by_batch[name]))
            raise JobFailedError(
                f"over {REPEATS_MAX:,} rows of dataset {snapshot.dataset} repeat earlier ones, which is too many to leave out: "
                f"`kestrel drop {snapshot.dataset} {worst}`, ingest it again without them, and run under a new job id"
            )
        sources = {
            batch.name: (batch, self._reader.folder(batch))
            for batch in snapshot.batches
            if batch.name in by_batch
        }

        holding = self._shards_holding({name: source for name, (_, source) in sources.items()})

        def without(numbered: tuple[int, Shard]) -> tuple[Shard | None, list[int]]:
            number, shard = numbered
            if number not in holding:
                return shard, []
            (batch, source), unwanted = sources[shard.batch], np.array(by_batch[shard.batch], np.uint64)
            ids = self._piece(batch, source, shard.file).ids
            is_repeat = np.isin(ids, unwanted)
            if (count := is_repeat.sum()) in (0, len(ids)):
                return None if count else shard, ids[is_repeat].tolist()
            rows = self._reader.table(batch, source, shard.file, ["id", "vector"]).filter(~is_repeat)
            data, name = inputs.from_memory(rows).shard(0, len(rows)), f"stand-in-{number:05}.parquet"
            file = self._reader.patiently(
                lambda: self._store(folder, shard.file._replace(name=name, rows=len(rows)), data)
            )
            return Shard(shard.batch, folder, file), ids[is_repeat].tolist()

        outcomes = list(in_parallel(without, enumerate(snapshot.shards), 2))
        batches = [
            replace(batch, points=batch.points - len(by_batch[batch.name])) for batch in snapshot.batches
        ]
        id_type = snapshot.id_type
        notes = [
            {
                "batch": shard.batch,
                "shard": shard.file.name,
                "ids": sorted(id_of(bits, id_type) for bits in ids),
            }
            for shard, (_, ids) in zip(snapshot.shards, outcomes, strict=True)
            if ids
        ]
        return replace(snapshot, batches=batches, shards=[shard for shard, _ in outcomes if shard]), notes

    def _shards_holding(self, folders: dict[str, SealedFolder]) -> set[int]:
        """The numbers of those shards of these batches that have the id of any repeat."""
        shards = {at: shard for at, shard in enumerate(self._snapshot.shards) if shard.batch in folders}
        files, numbers = (
            [Held.of(folders[shard.batch], shard.file) for shard in shards.values()],
            list(shards),
        )
        question = {"find": [key("id"), packed(np.array([repeat.id for repeat in self.found], np.uint64))]}

        def search() -> set[int]:
            answers = scan(self._context.config.store_client(), files, question.copy)
            return {numbers[at] for at, answer in answers if answer is None or len(answer[0])}

        return self._reader.patiently(search) if files else set()

    def _store(self, folder: str, file: DurableFile, data: bytes) -> DurableFile:
        """Puts `data` on enough hosts and racks, and on the nodes of `file` if they take it."""
        (nodes, redundancy), client = takers(self._context.etcd), self._context.config.store_client()
        members, checksums = nodes.values(), {}

        def give(member: Member) -> bool:
            with contextlib.suppress(_native.StoreError):
                checksums[member.name] = client.put(member.peer, file.path(folder), data).checksum
            return member.name in checksums

        if redundancy.is_met(redundancy.fill(sorted(members, key=lambda m: m.name not in file.nodes), give)):
            return file._replace(size=len(data), checksum=min(checksums.values()), nodes=tuple(checksums))
        raise UnavailableError("too few hosts can store a shard without its repeats")
