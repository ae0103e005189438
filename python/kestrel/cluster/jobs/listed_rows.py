"""Finds the rows that a job leaves out for `--without`. The nodes look, so only such rows reach the coordinator."""

import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial

import numpy as np
import pyarrow as pa

from kestrel.cluster.catalog.manifest import Batch, DurableFile, Snapshot, is_shard
from kestrel.cluster.catalog.records import MISSPELT, Job
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.jobs import stored_list
from kestrel.cluster.jobs.input_report import kept_types
from kestrel.cluster.jobs.repeated_keys import BatchReader
from kestrel.cluster.packing import unpack
from kestrel.cluster.storage.scans import NUMBERS_MAX, Held, Scanned, key, packed, scan
from kestrel.cluster.storage.stored_batches import table_in
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import wide_id_type
from kestrel.core.text import texts
from kestrel.errors import InputError, JobFailedError
from kestrel.io.drift import parse_type, piece_in
from kestrel.io.kept import joinable
from kestrel.results.resemblance import REMEDY
from kestrel.results.sought import Sought

Place = tuple[Batch, DurableFile]

#: Small answers are gathered up to this many rows, since each test of them hashes the whole list.
_ROWS_AT_ONCE = 1 << 21
_BATCHES_AT_ONCE, _FILES_AT_ONCE = 16, 4
#: A value that resembles a card is held against this many rows of each of this many batches.
_ROWS_SAMPLED, _BATCHES_SAMPLED = 1 << 15, 8


class Listed:
    """The rows of one job's snapshot that have any of its values."""

    def __init__(self, etcd: Etcd, reader: BatchReader, snapshot: Snapshot, job: Job) -> None:
        self._reader, self._snapshot, self._kept = reader, snapshot, kept_types(snapshot)
        self._types = {"id": wide_id_type({"id_type": snapshot.id_type})} | self._kept
        if isinstance(job.without, dict):
            data = reader.patiently(partial(stored_list.fetch, etcd, reader.client, job.without))
            self._lists = json.loads(data)
        else:
            self._lists = unpack(str(job.without))
        for name in self._lists.keys() - self._types.keys():
            raise JobFailedError(f"dataset {snapshot.dataset} keeps no column {name!r} for --without")
        # The values of a job that has run before were let pass then.
        self._is_new = not (job.spec or job.earlier_runs or (job.replaces and not job.is_afresh))
        #: Once all `positions` are known: how many values each column was given, and how many of them some row has.
        self.matches: dict[str, dict[str, int]] = {}

    def positions(self) -> Iterator[tuple[Batch, DurableFile, np.ndarray]]:
        """Each shard and each file of kept columns that has such rows, with their positions in it."""
        ids: dict[int, list[np.ndarray]] = defaultdict(list)
        for name, values in self._lists.items():
            try:
                sought = Sought(name, values, parse_type(self._types[name]))
                for rows in map(sought.passing, _gathered(self._pieces(name, sought))):
                    numbers, own = rows.column(-1).to_numpy(), rows["id"].to_numpy().astype(np.uint64)
                    starts = np.flatnonzero(np.diff(numbers, prepend=-1))
                    for start, run in zip(starts, np.split(own, starts[1:]), strict=False):
                        ids[numbers[start]].append(run)
            except InputError as error:
                raise JobFailedError(f"--without: {error}") from None
            if self._is_new:
                self._refuse_slips(name, sought)
            self.matches[name] = {"values": len(values), "matched": sought.matched()}
        for found in in_parallel(lambda item: self._in_batch(*item), ids.items(), _BATCHES_AT_ONCE):
            yield from found

    def _refuse_slips(self, name: str, sought: Sought) -> None:
        def usual() -> set[str]:
            batches, values = self._snapshot.batches, set[str]()
            for batch in batches[:: 1 + len(batches) // _BATCHES_SAMPLED]:
                folder = self._reader.folder(batch)
                file = next(file for file in folder.files if not is_shard(file))
                values.update(texts(self._reader.table(batch, folder, file, [name])[name][:_ROWS_SAMPLED]))
            return values

        if miss := sought.near_miss(usual):
            raise JobFailedError(
                f"{MISSPELT}no point has {miss.value!r} for its {name}, but some have {miss.twin!r}, which {REMEDY}"
            )
        if zeroed := sought.zeroed_beyond_guessing():
            raise JobFailedError(
                f"{MISSPELT}no point has {zeroed!r} for its {name}, and a spreadsheet seems to have made the last "
                "digits of the values 0; save that column as text"
            )

    def _in_batch(self, number: int, ids: list[np.ndarray]) -> list[tuple[Batch, DurableFile, np.ndarray]]:
        """Another batch may have the same id for a row that stays, so each is asked only for its own."""
        batch = self._snapshot.batches[number]
        places = [(batch, file) for file in self._reader.folder(batch).files]
        found = self._scan(places, np.unique(np.concatenate(ids)), key("id"), picks=False)
        return [
            (*places[at], np.frombuffer(memoryview(answer[0]), np.uint32)) for at, answer in found if answer
        ]

    def _pieces(self, name: str, sought: Sought) -> Iterator[pa.Table]:
        """`id`, the column and the batch's number, for some rows, among which are all that have any of its `numbers`."""
        reader, numbers = self._reader, {batch.name: at for at, batch in enumerate(self._snapshot.batches)}
        every = ((batch, file) for batch in self._snapshot.batches for file in reader.folder(batch).files)
        places = [place for place in every if is_shard(place[1]) == (name == "id")]

        def piece(found: tuple[int, Scanned]) -> pa.Table:
            (batch, file), answer = places[found[0]], found[1]
            if name == "id":
                assert answer, "every shard has ids"
                positions = np.frombuffer(memoryview(answer[0]), np.uint32)
                ids = reader.patiently(partial(reader.folder(batch).read_ids, file, positions))
                rows = pa.table({"id": np.frombuffer(ids, np.uint64)})
            else:
                fetch = partial(reader.table, batch, reader.folder(batch), file)
                rows = table_in(answer[1], ["id", name]) if answer else fetch(["id", name])
                rows = joinable(piece_in(rows, self._kept, f"dataset {self._snapshot.dataset}"))
            columns = [rows["id"].cast(self._types["id"], safe=False), *rows.columns[1:]]
            return pa.table(
                [*columns, pa.repeat(numbers[batch.name], len(rows))], [*rows.column_names, f"{name} batch"]
            )

        def answered(numbers: np.ndarray) -> Iterator[tuple[int, Scanned]]:
            column = key(name, is_hashed=sought.is_hashed) | {"is_loose": True}
            for at, answer in self._scan(places, numbers, column, picks=name != "id"):
                if answer is None:
                    whole.add(at)
                elif answer and len(answer[0]):
                    yield at, answer

        whole = set(range(len(places)) if sought.numbers is None else ())
        if sought.numbers is not None:
            yield from in_parallel(piece, answered(sought.numbers))
        yield from in_parallel(piece, ((at, None) for at in whole), _FILES_AT_ONCE)

    def _scan(
        self, places: list[Place], numbers: np.ndarray, column: object, *, picks: bool
    ) -> Iterator[tuple[int, Scanned]]:
        """Asks each node about all its files, and about as many of the numbers at a time as a request holds."""

        def ask(question: dict[str, object]) -> list[tuple[int, Scanned]]:
            held = [Held.of(self._reader.folder(batch), file) for batch, file in places]
            return list(scan(self._reader.client, held, question.copy))

        for start in range(0, len(numbers), NUMBERS_MAX):
            some = [column, packed(numbers[start : start + NUMBERS_MAX])]
            yield from self._reader.patiently(
                partial(ask, {"pick": {"among": some}} if picks else {"find": some})
            )


def _gathered(pieces: Iterable[pa.Table]) -> Iterator[pa.Table]:
    held, rows = [], 0
    for piece in pieces:
        held.append(piece)
        if (rows := rows + len(piece)) >= _ROWS_AT_ONCE:
            yield pa.concat_tables(held)
            held, rows = [], 0
    if held:
        yield pa.concat_tables(held)
