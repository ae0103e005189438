"""Which batches of an earlier result `new_since` compares with those that were asked of a later one."""

import re
from collections.abc import Iterable, Sequence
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
    """The batches of `earlier` that match, and its newest in place of the patterns that match none.

    A *period* stands in for a period, however many slices each has. That is a day if whole days were asked for, and
    otherwise a name up to its first dot. Raises `InputError` if the names do not show what to compare.
    """
    known = oldest_first(earlier.report.get("batches", []))
    own = matching(known, patterns)
    own_names = set(own)
    unmatched = [
        each for each in patterns if not (matching(own, [each]) if "*" in each else each in own_names)
    ]
    lacking = matching(oldest_first(later.report["batches"]), unmatched)
    is_dated = all(map(date_of, lacking))
    is_by_day = is_dated and all(len(_stem(each)) <= _DATE_LENGTH for each in unmatched)

    def by_period(names: Iterable[str]) -> dict[str, list[str]]:
        periods: dict[str, list[str]] = {}
        for name in names:
            periods.setdefault(name[:_DATE_LENGTH] if is_by_day else _stem(name), []).append(name)
        return periods

    own_periods, known_periods, given, whole = map(
        by_period, (own, known, unmatched, later.report["batches"])
    )
    others = [name for name in reversed(known) if name not in own_names]
    others = [name for name in others if is_dated and date_of(name)] or others
    spare = [pair for pair in by_period(others).items() if pair[0] not in own_periods]

    chosen, singles = [], 0
    for period, wanted in reversed(by_period(lacking).items()):
        if not is_by_day and period not in given:
            raise _unclear(earlier, wanted[0])
        asked = [each for each in dict.fromkeys(given.get(period, ())) if matching(wanted, [each])]
        if period in known_periods or not spare:
            singles += len(asked)
            continue
        old_period, candidates = spare.pop(0)
        moved = [old_period + each[len(period) :] for each in given.get(period, ())]
        # A period's only batch, if it has no slice's name, is that period.
        namesakes = [] if whole[period] == [period] == given.get(period) else matching(candidates, moved)
        if namesakes and all(matching(namesakes, [old_period + each[len(period) :]]) for each in asked):
            chosen += namesakes
        elif len(wanted) == len(whole[period]) or namesakes == candidates:
            chosen += candidates
        else:
            raise _unclear(earlier, wanted[0])
    taken = set(chosen)
    return own + chosen + [name for name in others if name not in taken][:singles]


def _stem(name: str) -> str:
    return re.split(r"[.*]", name, maxsplit=1)[0]


def _unclear(earlier: Rankable, batch: str) -> InputError:
    return InputError(
        f"the names do not show which batches of {earlier.name} stand for batch {batch}; "
        "give the earlier list to --exclude instead"
    )
