"""The column by which a point is the same in two results. Where there is a key, `id` is only a row's number."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from kestrel.core.result_format import ENGINE_ID_TYPE, id_type_of
from kestrel.errors import InputError
from kestrel.io import keys
from kestrel.io.drift import parse_type
from kestrel.io.kept import KEY_NAME, is_key
from kestrel.results.reader import Rankable, kept_names


def identifying_column(result: Rankable, earlier: Rankable) -> str:
    """`id` or a key. Raises `InputError` if only one of the two keeps that key."""
    sides = result, earlier
    guesses = (_unnamed_key(each) for each in sides if "key" not in each.report)
    if not (key := result.report.get("key") or earlier.report.get("key") or next(filter(None, guesses), "")):
        return "id"
    if lacking := [each.name for each in sides if key not in kept_names(each.report)]:
        raise InputError(
            f"points are known by their {key}, which {lacking[0]} lacks; say what to compare, with --by"
        )
    return key


def _unnamed_key(result: Rankable) -> str:
    """The key of a result whose report names none, as those of earlier releases do not. Empty if it has no key.

    They numbered such rows, kept the key as the first column, and let none of its values repeat.
    """

    def first_column() -> Iterator[tuple[str, pa.Array]]:
        return ((result.name, run) for piece in result.kept(names[:1]) for run in piece[names[0]].chunks)

    if KEY_NAME in (names := kept_names(result.report)):
        return KEY_NAME
    kind = parse_type(result.report["kept"][names[0]]) if names else None
    if kind is None or not is_key(kind) or not _is_numbered(result):
        return ""
    return "" if keys.find_repeat(first_column, result.report["points"]) else names[0]


def _is_numbered(result: Rankable) -> bool:
    """One process numbers its rows from 0. A cluster numbers each batch from a random place among 2^62."""
    if id_type_of(report := result.report) != ENGINE_ID_TYPE:
        return False
    runs = (piece["id"].to_numpy() for piece in result.kept([]) if len(piece))
    if "batches" not in report:
        return all(ids.max() < report.get("queries", report["points"]) for ids in runs)
    upper_halves = set[int]()
    for ids in runs:
        upper_halves.update(np.unique(ids >> 32).tolist())
        if 0 in upper_halves or len(upper_halves) > 2 * len(report["batches"]):
            return False
    return True
