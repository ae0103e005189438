"""Takes in the feeds of a night's window, each as a batch of its day's name."""

import contextlib
from collections.abc import Callable, Sequence
from datetime import date
from typing import TypeVar

from kestrel.cluster.catalog import datasets
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.catalog.summary import one_of_each_shape
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage import ingest
from kestrel.cluster.storage.feed import Feed, Paths, ingest_feed, unchanged_batch
from kestrel.core.batch_order import date_of
from kestrel.errors import ConflictError, InputError, NotFoundError
from kestrel.io.feeds import Rejects
from kestrel.io.source import Reading, Source
from kestrel.nightly.calendar import Days
from kestrel.nightly.reports import Reports
from kestrel.nightly.settings import Settings
from kestrel.nightly.sizes import Sizes
from kestrel.nightly.unfinished import require_finished

Answer = TypeVar("Answer")


class Feeds:
    """`expired` is as `Sizes` takes it."""

    def __init__(
        self,
        settings: Settings,
        config: Config,
        reports: Reports,
        days: Days,
        expired: list[int],
        warn: Callable[[str], None],
    ) -> None:
        self._settings, self._config, self._reports = settings, config, reports
        self._days, self._expired, self._warn = days, expired, warn

    def in_order(self, etcd: Etcd) -> list[date]:
        """The days that have a feed. The oldest go first, so that a replay is refused and not its original.

        But a new dataset takes its types from its first batch, and so begins with a feed that is not the odd one.
        """
        days = [day for day in (*self._days.earlier, self._days.day) if self._settings.feed_of(day).exists()]
        if len(days) < 2 or datasets.batches_so_far(etcd, self._settings.dataset):
            return days
        founder = self._founder(etcd, days)
        return sorted(days, key=lambda day: day != founder)

    def _founder(self, etcd: Etcd, days: list[date]) -> date | None:
        """The oldest feed that a later one could join, or else the latest. Empty feeds and replays have no say."""
        founders: dict[date, Batch] = {}
        for day in days:
            if not (own := self._outline(etcd, day, [])) or _rows_of(own) in map(_rows_of, founders.values()):
                continue
            for earlier, founder in founders.items():
                if self._outline(etcd, day, [founder]):
                    return earlier
            founders[day] = own
        return max(founders, default=None)

    def _outline(self, etcd: Etcd, day: date, others: list[Batch]) -> Batch | None:
        """The batch that the feed would be beside these others, if they would take it. Nothing is stored."""
        with contextlib.suppress(InputError, NotFoundError, ConflictError):
            require_finished(self._settings, day, ())
            dataset = self._settings.dataset
            return self._read(etcd, day, lambda source, _: ingest.rehearse(etcd, dataset, source, others))
        return None

    def take(self, etcd: Etcd, day: date) -> bool:
        """Returns whether the feed made a new batch. Raises if it is refused, or is no longer what its batch holds."""
        settings = self._settings
        if unchanged_batch(self._config, etcd, self._feed(day)):
            return False
        live = datasets.batches_so_far(etcd, settings.dataset)
        taken = {each for batch in live if (each := date_of(batch.name)) and str(each) == batch.name}
        if day not in taken:
            require_finished(settings, day, taken)

        def store(source: Source, stamp: str) -> bool:
            def rows() -> str:
                return _rows_of(ingest.rehearse(etcd, settings.dataset, source, one_of_each_shape(live)))

            if day not in taken:
                self._refuse_old_replay(day, rows)
                if not self._reports.newest_list(day):
                    Sizes(settings, self._expired, live).require_enough(day, source.points.rows)
            try:
                return ingest.ingest(
                    self._config,
                    etcd,
                    settings.dataset,
                    source,
                    str(day),
                    feed_stamp=stamp,
                    model=settings.model,
                ).is_new
            except ConflictError:
                # Only a live original refuses its replay, so the record must outlast it.
                own = rows() if day not in taken else None
                for original in (batch for batch in live if _rows_of(batch) == own):
                    if date_of(original.name) == day:  # This host has sent its slice itself.
                        return False
                    self._reports.update(day, replay={"of": original.name, "rows": own})
                raise

        return bool(self._read(etcd, day, store))

    def _refuse_old_replay(self, day: date, rows: Callable[[], str]) -> None:
        """An original that was dropped before its time was the wrong one of the two."""
        replay = self._reports.read(day).get("replay")
        if replay and (date_of(replay["of"]) or date.max) < self._days.first and replay["rows"] == rows():
            raise ConflictError(
                f"{self._settings.feed_of(day)} repeats the rows of {replay['of']}: deliver the day's own feed, "
                f"or to take this one, remove `replay` from {self._reports.folder / f'{day}.json'}"
            )

    def _feed(self, day: date) -> Feed:
        settings = self._settings
        reading = Reading.of(
            settings.id_column, settings.vector_column, settings.round_float64, settings.metric
        )
        rejects = Rejects(settings.reports / f"{day}.rejects.csv", settings.max_rejects, self._warn)
        paths, keep = [str(settings.feed_of(day))], list(settings.keep)
        return Feed(
            settings.dataset,
            str(day),
            paths,
            reading,
            keep,
            rejects if settings.max_rejects else None,
            model=settings.model,
        )

    def _read(self, etcd: Etcd, day: date, use: Callable[[Source, str], Answer]) -> Answer | None:
        """What `use` makes of the feed's good rows and its stamp. None if it has no rows."""

        def add(paths: Paths, keep: Sequence[str], stamp: str) -> Answer:
            with feed.opened(paths, keep) as source:
                return use(source, stamp)

        feed = self._feed(day)
        return ingest_feed(self._config, etcd, feed, add)


def _rows_of(batch: Batch) -> str:
    """Stands for a batch's rows, whatever their order or files."""
    return batch.keyed_digest or batch.digest
