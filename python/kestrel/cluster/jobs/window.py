"""The days whose batches a job takes, by the dates that begin their names."""

from datetime import date
from typing import NamedTuple

from kestrel.cluster.catalog import datasets
from kestrel.cluster.etcd import Etcd
from kestrel.core.batch_order import date_of
from kestrel.errors import InputError, NotFoundError


def _parsed(given: date | str | None) -> date | None:
    """Raises `InputError` for text that is no date."""
    try:
        return None if given is None else date.fromisoformat(str(given))
    except ValueError:
        raise InputError(f"{given!r} is no date; write it as 2026-03-30") from None


class Window(NamedTuple):
    """Both days are included, and so is every batch whose name has no date."""

    since: date = date.min
    until: date = date.max

    @classmethod
    def of(cls, since: date | str | None, until: date | str | None) -> "Window":
        """Raises `InputError` unless each is a date or None, and they are in order."""
        window = cls(_parsed(since) or date.min, _parsed(until) or date.max)
        if window.since > window.until:
            raise InputError(f"since is {since} and until is {until}: the first day cannot follow the last")
        return window

    @property
    def days(self) -> list[str] | None:
        """The window as a job's record holds it."""
        return None if self == EVERY_DAY else [str(self.since), str(self.until)]

    def includes(self, batch: str) -> bool:
        """Whether the batch of this name lies in it."""
        return self.since <= (date_of(batch) or self.since) <= self.until

    def live_folders(self, etcd: Etcd, dataset: str) -> list[str]:
        """The folders of its batches, oldest first. Raises `NotFoundError` if there are none."""
        batches = datasets.list_batches(etcd, dataset)
        if folders := [batch.folder for batch in batches if self.includes(batch.name)]:
            return folders
        raise NotFoundError(f"dataset {dataset} has no batch of those days; see `kestrel batches {dataset}`")


EVERY_DAY = Window()
