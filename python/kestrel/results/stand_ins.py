"""Which batches of an earlier result `new_since` compares with those that were asked of a later one."""

from collections.abc import Sequence
from datetime import date
from fnmatch import fnmatchcase

from kestrel.core.batch_order import date_of, oldest_first
from kestrel.errors import InputError
from kestrel.results.reader import Rankable

_DATE_LENGTH = len("2026-03-30")


def matching(batches: Sequence[str], patterns: Sequence[str]) -> list[str]:
    """Those of `batches` that are among the `patterns`, or match one with a `*`."""
    exact, starred = set(patterns), [pattern for pattern in patterns if "*" in pattern]
    return [name for name in batches if name in exact or any(fnmatchcase(name, each) for each in starred)]


def stand_ins(later: Rankable, patterns: Sequence[str], earlier: Rankable) -> list[str]:
    """The batches of `earlier` that match, and its newest in place of those that it lacks.

    A day stands in for a day, however many slices each has. Raises `InputError` if the names do not show what to compare.
    """
    known = oldest_first(earlier.report.get("batches", []))
    own, asked = matching(known, patterns), matching(later.report["batches"], patterns)
    own_names, own_days, named = set(own), set(map(date_of, own)), set(patterns)
    # A pattern that matches a part of a day in the earlier result means only that part there.
    lacking = [
        name for name in asked if (name not in own_names if name in named else date_of(name) not in own_days)
    ]
    others = [name for name in reversed(known) if name not in own_names]
    new_days = sorted(
        {day for name in lacking if (day := date_of(name))} - set(map(date_of, known)), reverse=True
    )
    old_days = sorted({day for name in others if (day := date_of(name))} - own_days, reverse=True)

    chosen, one_by_one = [], [name for name in lacking if not old_days or date_of(name) not in new_days]
    for day, old_day in zip(new_days, old_days, strict=False):
        wanted, candidates = _of_day(lacking, day), _of_day(others, old_day)
        if str(day) in named and len(_of_day(later.report["batches"], day)) == 1:
            chosen += candidates
        elif named.issuperset(wanted) and wanted[0][_DATE_LENGTH:].startswith("T"):
            one_by_one += wanted  # These are times of day, and not slices.
        elif same_slices := matching(candidates, _moved(patterns, day, old_day)):
            chosen += same_slices
        elif wanted == _of_day(later.report["batches"], day):
            chosen += candidates
        else:
            raise _unclear(earlier, wanted[0])
    if unnamed := [name for name in one_by_one if name not in named]:
        raise _unclear(earlier, unnamed[0])
    taken = set(chosen)
    return own + chosen + [name for name in others if name not in taken][: len(one_by_one)]


def _of_day(batches: Sequence[str], day: date) -> list[str]:
    return [name for name in batches if date_of(name) == day]


def _moved(patterns: Sequence[str], day: date, old_day: date) -> list[str]:
    """The patterns that begin with `day`, as they would be written for `old_day`."""
    return [f"{old_day}{each[_DATE_LENGTH:]}" for each in _of_day(patterns, day)]


def _unclear(earlier: Rankable, batch: str) -> InputError:
    return InputError(
        f"the names do not show which batches of {earlier.name} stand for batch {batch}; "
        "give the earlier list to --exclude instead"
    )
