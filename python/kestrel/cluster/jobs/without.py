"""`run --without`: the values whose rows a job leaves out, from the user's list to the rows that have them."""

import hashlib
import itertools
import json
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa

from kestrel.cluster.catalog import summary
from kestrel.cluster.catalog.manifest import Batch, DurableFile, Snapshot, is_shard
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.jobs.input_report import kept_types
from kestrel.cluster.jobs.repeated_keys import BatchReader
from kestrel.cluster.jobs.starting import Request
from kestrel.cluster.packing import pack, unpack
from kestrel.cluster.storage.scans import NUMBERS_MAX, Held, Scanned, key, packed, scan
from kestrel.cluster.storage.stored_batches import table_in
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import wide_id_type
from kestrel.errors import InputError, JobFailedError
from kestrel.io.drift import parse_type, piece_in, widest
from kestrel.io.kept import joinable
from kestrel.results.conditions import Condition, Filter, as_text, comparable, conditions

#: The job's record holds the values until it commits, and a million of them take about 10 MB there.
VALUES_MAX = 2_000_000
_BATCHES_AT_ONCE = 4


def added_to(request: Request, given: Mapping[str, Any], types: Mapping[str, str]) -> Request:
    """The request for a job without the rows that have any of each column's values. Their order does not count.

    Raises `InputError` unless the dataset's `column_types`, if it has any, can hold them.
    """
    lists = {}
    for test in conditions(None, given, ()):
        name, _, values = test
        if len(values) > VALUES_MAX:
            raise InputError(f"--without has {len(values):,} values of {name}; give up to {VALUES_MAX:,}")
        if types and name not in types:
            raise InputError(f"dataset {request.dataset} has no column {name!r}, only {', '.join(types)}")
        if kind := parse_type(types.get(name, "string")):
            Filter([test]).passing(pa.table({name: pa.array([], kind)}))
        texts = {as_text(value) for value in values if value is not None}
        if types.get(name, "string") not in ("string", "binary"):
            texts = set(map(str.strip, texts))
        if values:
            lists[name] = [None] * any(value is None for value in values) + sorted(texts)
    if not lists:
        return request
    digest = hashlib.sha256(json.dumps(lists, sort_keys=True).encode()).hexdigest()[:32]
    options = replace(request.options, without=f"the {' and '.join(sorted(lists))} of list {digest}")
    return replace(request, options=options, without=pack(lists))


def column_types(etcd: Etcd, dataset: str) -> dict[str, str]:
    """Those of `id` and of the kept columns. Empty if there is no such dataset."""
    if not (batches := list(summary.read(etcd, dataset)[0].samples)):
        return {}
    id_type = wide_id_type({"id_type": Snapshot(dataset, 0, batches, []).id_type})
    return {"id": id_type} | widest(batch.kept for batch in batches)


class Listed:
    """Finds the rows of a snapshot that have any of the values. The nodes look, so only those rows reach this process."""

    def __init__(self, reader: BatchReader, snapshot: Snapshot, values: str) -> None:
        self._reader, self._snapshot, self._lists = reader, snapshot, unpack(values)
        self._report: dict[str, Any] = {"id_type": snapshot.id_type, "kept": kept_types(snapshot)}
        self._tests = {name: Filter([Condition(name, "=", own)]) for name, own in self._lists.items()}
        for name in self._lists.keys() - {"id", *self._report["kept"]}:
            raise JobFailedError(f"dataset {snapshot.dataset} keeps no column {name!r} for --without")
        self._among = {name: test.among(self._report) for name, test in self._tests.items()}
        self._found: dict[str, list[pa.Array]] = {name: [] for name in self._lists}

    def positions(self) -> Iterator[tuple[Batch, DurableFile, np.ndarray]]:
        """Each shard and each file of kept columns that has such rows, with their positions in it."""
        try:
            for found in in_parallel(self._in_batch, self._snapshot.batches, _BATCHES_AT_ONCE):
                yield from found
        except InputError as error:
            raise JobFailedError(f"--without: {error}") from None

    def matches(self) -> dict[str, dict[str, int]]:
        """Once all `positions` are known: how many values each column was given, and how many of them some row has."""
        return {
            name: {
                "values": len(self._lists[name]),
                "matched": len(pa.chunked_array(found).unique()) if found else 0,
            }
            for name, found in self._found.items()
        }

    def _in_batch(self, batch: Batch) -> list[tuple[Batch, DurableFile, np.ndarray]]:
        runs = [np.zeros(0, np.uint64)]
        for name, test in self._tests.items():
            for piece in self._pieces(batch, name):
                typed = piece.set_column(0, "id", piece["id"].cast(wide_id_type(self._report), safe=False))
                if len(rows := test.passing(typed)):
                    runs.append(rows["id"].to_numpy().astype(np.uint64))
                    self._found[name].append(comparable(rows[name]).unique())
        files = self._reader.folder(batch).files
        found = self._scan(
            batch, files, np.unique(np.concatenate(runs)), lambda ids: {"find": [key("id"), ids]}
        )
        return [
            (batch, file, np.frombuffer(memoryview(answer[0]), np.uint32)) for file, answer in found if answer
        ]

    def _pieces(self, batch: Batch, name: str) -> Iterator[pa.Table]:
        """`id` and the column, for some of the batch's rows, among which are all that have one of its values."""
        reader, folder, among = self._reader, self._reader.folder(batch), self._among[name]
        if name == "id":
            yield from (pa.table({"id": reader.ids(batch, file)}) for file in folder.files if is_shard(file))
            return
        whole = [file for file in folder.files if not is_shard(file)]
        tables = []
        if among:
            column = key(name, is_hashed=among.is_hashed)
            found = self._scan(batch, whole, among.numbers, lambda some: {"pick": {"among": [column, some]}})
            tables = [table_in(answer[1], ["id", name]) for _, answer in found if answer]
            whole = list({file for file, answer in found if answer is None})
        for rows in itertools.chain(
            tables, (reader.table(batch, folder, file, ["id", name]) for file in whole)
        ):
            yield joinable(piece_in(rows, self._report["kept"], f"dataset {self._snapshot.dataset}"))

    def _scan(
        self, batch: Batch, files: list[DurableFile], numbers: np.ndarray, question: Callable[[str], object]
    ) -> list[tuple[DurableFile, Scanned]]:
        """Asks about these numbers, as many at a time as a request holds."""

        def ask() -> list[tuple[DurableFile, Scanned]]:
            held = [Held.of(self._reader.folder(batch), file) for file in files]
            shares = (packed(numbers[at : at + NUMBERS_MAX]) for at in range(0, len(numbers), NUMBERS_MAX))
            answers = (scan(self._reader.client, held, partial(question, some)) for some in shares)
            return [(files[at], answer) for at, answer in itertools.chain.from_iterable(answers)]

        return self._reader.patiently(ask)
