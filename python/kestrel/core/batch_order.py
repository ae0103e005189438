"""The one order of a dataset's batches: by the date that begins a name, then by ingest."""

import contextlib
import re
from collections.abc import Callable, Iterable, Sequence
from datetime import date
from fnmatch import fnmatchcase
from typing import TypeVar

Named = TypeVar("Named")

_DATE = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}(?![0-9])")


def date_of(name: str) -> date | None:
    """The date that begins the name of a batch or a job, if one does."""
    with contextlib.suppress(ValueError):
        if found := _DATE.match(name):
            return date.fromisoformat(found[0])
    return None


def matching(batches: Sequence[str], patterns: Sequence[str]) -> list[str]:
    """Those of `batches` that are among the `patterns`, or match one with a `*`."""
    exact, starred = set(patterns), [pattern for pattern in patterns if "*" in pattern]
    return [name for name in batches if name in exact or any(fnmatchcase(name, each) for each in starred)]


def oldest_first(ingested: Iterable[Named], name: Callable[[Named], str] = str) -> list[Named]:
    """Orders batches that are given in the order of their ingests. A list that is in order already stays so.

    A batch without a date counts as of the latest date before it, so it follows all that were ingested earlier.
    """
    dated, latest = [], date.min
    for batch in ingested:
        day = date_of(name(batch)) or latest
        latest = max(latest, day)
        dated.append((day, batch))
    return [batch for _, batch in sorted(dated, key=lambda pair: pair[0])]
