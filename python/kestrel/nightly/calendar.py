"""Which days a night may touch. See journal/designs/a-nights-days.md."""

from collections.abc import Collection
from datetime import date, datetime, timedelta
from typing import NamedTuple

from kestrel.errors import InputError
from kestrel.nightly.settings import Settings


def today() -> date:
    """In this machine's zone."""
    return datetime.now().astimezone().date()


class Days(NamedTuple):
    """A night's window. It begins where that of the latest night does, since older batches have expired."""

    first: date
    day: date

    @property
    def earlier(self) -> list[date]:
        """All but the night's own, oldest first."""
        return [self.first + timedelta(count) for count in range((self.day - self.first).days)]


def window_of(settings: Settings, day: date, begun: Collection[date], has_rows: bool) -> Days:
    """Raises `InputError` for a day that is most likely mistyped. `begun` has the days of the nights so far."""
    tomorrow, span = today() + timedelta(1), min(settings.job_days, settings.days)
    if day > tomorrow:
        raise InputError(f"{day} has not come yet")
    latest = max([day, *(each for each in begun if each <= tomorrow)])
    if (latest - day).days >= span:
        raise InputError(f"{day} is over {span - 1} days before the night of {latest}")
    if not has_rows:
        raise InputError(f"there is no feed {settings.feed_of(day)}")
    return Days(latest - timedelta(settings.days - 1), day)
