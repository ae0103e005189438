"""Whether a day has far fewer rows than usual."""

import statistics
from collections import Counter
from collections.abc import Iterable, Mapping
from datetime import date

from kestrel.cluster.catalog.manifest import Batch
from kestrel.core.batch_order import date_of
from kestrel.errors import InputError
from kestrel.nightly.settings import Settings

#: A day is short with under this share of the usual rows. A holiday may well have half. It is a judgement, and not fitted.
SHORT_SHARE = 1 / 4


class Sizes:
    """The rows of each day. Only days that were not short themselves say what is usual, however many short ones follow."""

    def __init__(
        self,
        settings: Settings,
        expired: list[int],
        batches: Iterable[Batch],
        repeats: Mapping[str, int] = {},
    ) -> None:
        """`expired` has the rows of the usual days before the window, oldest first. `repeats` do not count."""
        self._settings, self._expired, self.rows = settings, expired, Counter[date]()
        for batch in batches:
            if day := date_of(batch.name):
                self.rows[day] += batch.points - repeats.get(batch.name, 0)

    def usual(self, day: date) -> int:
        """The median of the latest days before this one that were not short. The very first is held against later ones."""
        if self._settings.usual_rows:
            return self._settings.usual_rows
        passed, days = list(self._expired), sorted(+self.rows)

        def median_for(each: date) -> int:
            if passed:
                return statistics.median_low(passed[-self._settings.days :])
            return statistics.median_high([self.rows[other] for other in days if other > each] or [0])

        for earlier in (each for each in days if each < day):
            if self.rows[earlier] >= SHORT_SHARE * median_for(earlier):
                passed.append(self.rows[earlier])
        return median_for(day)

    def is_short(self, day: date, more_rows: int = 0) -> bool:
        """Whether the day would be short with so many more rows."""
        return self.rows[day] + more_rows < max(1, SHORT_SHARE * self.usual(day))

    def require_enough(self, day: date, more_rows: int = 0) -> None:
        """Raises `InputError` if it would, unless the configuration allows that."""
        if self.is_short(day, more_rows) and day not in self._settings.allow_short:
            usual, rows = self.usual(day), self.rows[day] + more_rows
            raise InputError(
                f"{day} has {rows or 'no':{',' if rows else ''}} new rows{f', and a usual day {usual:,}' * bool(usual)}: "
                f"mend {self._settings.feed_of(day)}{' and drop its batch' * bool(rows and not more_rows)}, "
                f'or if the day was so quiet, set allow_short = ["{day}"] in {self._settings.path}'
            )
