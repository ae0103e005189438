"""Which batches of an earlier result `new_since` compares with those that were asked of a later one."""

import re
from collections.abc import Sequence

from kestrel.core.batch_order import date_of, matching, oldest_first
from kestrel.errors import InputError
from kestrel.results.reader import Rankable


def stand_ins(later: Rankable, patterns: Sequence[str], earlier: Rankable) -> list[str]:
    """The batches of `earlier` that match, and its newest in place of the patterns that match none.

    A whole day is compared with a whole day, however it was selected, and slices with their namesakes.
    Raises `InputError` if the names do not show what to compare.
    """
    known, batches = (oldest_first(each.report.get("batches", [])) for each in (earlier, later))
    selected, own = set(matching(batches, patterns)), matching(known, patterns)
    partly = {_day(name) for name in batches if name not in selected}
    days = set(map(_day, selected))
    whole = days - partly if days & partly else days | set(map(_day, own))
    chosen = {*own, *(name for name in known if _day(name) in whole)}

    unmatched = [each for each in patterns if not (matching(own, [each]) if "*" in each else each in chosen)]
    periods: dict[str, list[str]] = {}
    for name in matching(batches, unmatched):
        periods.setdefault(_day(name) if _day(name) in whole else _stem(name), []).append(name)
    for period, wanted in reversed(periods.items()):
        period_of = _day if period in whole else _stem
        given = [each for each in dict.fromkeys(unmatched) if _stem(each) == period]
        if not (given or (period in whole and date_of(period))):
            raise _unclear(earlier, wanted[0])
        asked = [each for each in given if matching(wanted, [each])]
        spare = [name for name in reversed(known) if name not in chosen]
        spare = [name for name in spare if date_of(period) and date_of(name)] or spare
        taken = set(map(period_of, chosen))
        old = next((each for each in map(period_of, spare) if each not in taken), None)
        if old is None or period in map(period_of, known):
            chosen.update(() if period in whole else spare[: len(asked)])
            continue
        candidates = [name for name in spare if period_of(name) == old]
        moved = {each: old + each[len(period) :] for each in given}
        namesakes = matching(candidates, list(moved.values()))
        if all(name in selected for name in batches if period_of(name) == period):
            chosen.update(candidates)
        elif namesakes == candidates or all(matching(namesakes, [moved[each]]) for each in asked):
            chosen.update(namesakes)
        else:
            raise _unclear(earlier, wanted[0])
    return [name for name in known if name in chosen]


def _stem(name: str) -> str:
    return re.split(r"[.*]", name, maxsplit=1)[0]


def _day(name: str) -> str:
    """The date that begins the name, or else all before its first dot."""
    return str(date_of(name) or _stem(name))


def _unclear(earlier: Rankable, batch: str) -> InputError:
    return InputError(
        f"the names do not show which batches of {earlier.name} stand for batch {batch}; "
        "give the earlier list to --exclude instead"
    )
