"""`run --without`: a user's values, as part of a job's request. `listed_rows` finds the rows that have them."""

import json
from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from kestrel.cluster.catalog import summary
from kestrel.cluster.catalog.manifest import Snapshot
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.jobs import stored_list
from kestrel.cluster.jobs.starting import Request
from kestrel.core.result_format import wide_id_type
from kestrel.errors import InputError
from kestrel.io.drift import parse_type, widest
from kestrel.results.conditions import conditions, written_values

#: Of each column. The coordinator holds them all while it looks for their rows.
VALUES_MAX = 2_000_000
#: Of all the values as text. It has room for two million hashes of 512 bits in hexadecimal.
BYTES_MAX = 256 << 20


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
        if values:
            lists[name] = written_values(test, parse_type(types.get(name, "string")))
    if not lists:
        return request
    if len(data := json.dumps(lists, sort_keys=True).encode()) > BYTES_MAX:
        raise InputError(f"the values of --without take {len(data):,} bytes; give up to {BYTES_MAX:,}")
    name = f"the {' and '.join(sorted(lists))} of list {stored_list.digest(data)}"
    return replace(request, options=replace(request.options, without=name), without=data)


def column_types(etcd: Etcd, dataset: str) -> dict[str, str]:
    """Those of `id` and of the kept columns. Empty if there is no such dataset."""
    if not (batches := list(summary.read(etcd, dataset)[0].samples)):
        return {}
    id_type = wide_id_type({"id_type": Snapshot(dataset, 0, batches, []).id_type})
    return {"id": id_type} | widest(batch.kept for batch in batches)
