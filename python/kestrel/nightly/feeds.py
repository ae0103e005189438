"""Takes in the feeds of a night's window, each as a batch of its day's name."""

import contextlib
from collections.abc import Callable, Collection, Sequence
from datetime import date
from typing import TypeVar

import numpy as np
import pyarrow as pa

from kestrel.cluster.catalog import datasets, keys
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.catalog.summary import one_of_each_shape
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.storage import ingest
from kestrel.cluster.storage.feed import Feed, Paths, ingest_feed, unchanged_batch
from kestrel.core.batch_order import date_of
from kestrel.errors import ConflictError, InputError, NotFoundError
from kestrel.io.drift import parse_type, widest
from kestrel.io.feeds import Rejects
from kestrel.io.source import Reading, Source
from kestrel.nightly.calendar import Days
from kestrel.nightly.reports import Reports
from kestrel.nightly.settings import Settings
from kestrel.nightly.sizes import Sizes
from kestrel.nightly.unfinished import USUAL_MARKER, require_finished

Answer = TypeVar("Answer")
#: What the reports remember once a feed that was taken had the usual marker. Its folder may be removed.
_HAD_MARKER = "had-marker"
#: So much of a feed may have the vectors of days that were stored without ids, as a daily charge does. More is a replay.
_RECURRING_SHARE = 1 / 100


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
        live = datasets.batches_so_far(etcd, self._settings.dataset)
        self._refuse_new_model(live)
        self._note_marker({date_of(batch.name) for batch in live}.intersection(days))
        if len(days) < 2 or live:
            return days
        founder = self._founder(etcd, days)
        return sorted(days, key=lambda day: day != founder)

    def _refuse_new_model(self, live: Sequence[Batch]) -> None:
        """`ingest` would refuse each feed too, but by its advice a night would take the old feeds for the new model's."""
        settings = self._settings
        for model in {batch.model for batch in live if settings.model} - {"", settings.model}:
            raise InputError(
                f"dataset {settings.dataset} has the model {model}, not {settings.model}: give the new model its own "
                f"`dataset`, `job_suffix`, `reports` and `feeds` in {settings.path}, with only the feeds that it encoded"
            )

    def _note_marker(self, taken: Collection[date | None]) -> None:
        """These days' feeds are batches. One among many that was marked later says nothing."""
        marked = [day for day in taken if day and (self._settings.feed_of(day) / USUAL_MARKER).exists()]
        if 2 * len(marked) > len(taken):
            self._reports.remember(_HAD_MARKER)

    def _founder(self, etcd: Etcd, days: list[date]) -> date | None:
        """The oldest feed that a later one could join, or else the latest.

        Empty feeds, replays and feeds whose cards have fractions have no say.
        """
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

        def rehearse(source: Source, _stamp: str) -> Batch | None:
            if _fraction_in(source, self._settings.by):
                return None
            return ingest.rehearse(etcd, self._settings.dataset, source, others)

        with contextlib.suppress(InputError, NotFoundError, ConflictError):
            require_finished(self._settings, day, False)
            return self._read(etcd, day, rehearse)
        return None

    def take(self, etcd: Etcd, day: date) -> bool:
        """Returns whether the feed made a new batch. Raises if it is refused, or is no longer what its batch holds."""
        settings = self._settings
        if unchanged_batch(self._config, etcd, self._feed(day)):
            return False
        live = datasets.batches_so_far(etcd, settings.dataset)
        taken = {each for batch in live if (each := date_of(batch.name)) and str(each) == batch.name}
        if day not in taken:
            require_finished(settings, day, self._reports.recall(_HAD_MARKER) is not None)

        def store(source: Source, stamp: str) -> bool:
            def rows() -> str:
                return _rows_of(ingest.rehearse(etcd, settings.dataset, source, one_of_each_shape(live)))

            if day not in taken:
                self._refuse_fractions(day, source, live)
                self._refuse_other_models(etcd, day, rows)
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
                    equal_share=_RECURRING_SHARE,
                ).is_new
            except ConflictError:
                # Only a live original refuses its replay, so the record must outlast it.
                own = rows() if day not in taken else None
                for original in (batch for batch in live if _rows_of(batch) == own):
                    if date_of(original.name) == day:  # This host has sent its slice itself.
                        return False
                    self._reports.remember(f"replay-{day}", f"{original.name}\n{own}")
                raise

        if is_new := bool(self._read(etcd, day, store)):
            self._note_marker([day])
        return is_new

    def _refuse_fractions(self, day: date, source: Source, live: Sequence[Batch]) -> None:
        """Other columns of integers may gain decimal places, but cards do not."""
        by = self._settings.by
        known = parse_type(widest(batch.kept for batch in live).get(by, ""))
        if known and pa.types.is_integer(known) and (fraction := _fraction_in(source, by)):
            raise InputError(
                f"{self._settings.feed_of(day)} has {fraction} for a {by}, and the other days have whole numbers: "
                "see whether its columns are swapped, and deliver it again"
            )

    def _refuse_other_models(self, etcd: Etcd, day: date, rows: Callable[[], str]) -> None:
        """A feed does not name its encoder, but the dataset that had it before the model changed does."""
        settings = self._settings
        for dataset in datasets.list_datasets(etcd) if settings.model else ():
            entry = etcd.get(keys.batch(dataset.name, str(day)))
            twin = Batch.decode(entry.value) if entry else None
            if twin and twin.model not in ("", settings.model) and _rows_of(twin) == rows():
                raise InputError(
                    f"{settings.feed_of(day)} is in dataset {dataset.name} as the model {twin.model}, not "
                    f"{settings.model}: move it away, or if that was wrong, `kestrel drop {dataset.name} {day}`"
                )

    def _refuse_old_replay(self, day: date, rows: Callable[[], str]) -> None:
        """An original that was dropped before its time was the wrong one of the two."""
        reports, fact = self._reports, f"replay-{day}"
        original, _, its_rows = (reports.recall(fact) or "").partition("\n")
        record = str(reports.path_of(fact))
        if not original and (logged := reports.log(day).get("replay")):  # Where 0.5 kept it.
            original, its_rows = logged["of"], logged["rows"]
            record = f"`replay` from {reports.folder / f'{day}.json'}"
        if (date_of(original) or date.max) < self._days.first and its_rows == rows():
            raise ConflictError(
                f"{self._settings.feed_of(day)} repeats the rows of {original}: deliver the day's own feed, "
                f"or to take this one, remove {record}"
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


def _fraction_in(source: Source, column: str) -> float | None:
    """The first value of a kept column that is a number but no whole one."""
    if not source.kept or column not in source.kept.schema.names:
        return None
    kind = source.kept.schema.field(column).type
    for piece in source.kept.pieces() if pa.types.is_floating(kind) or pa.types.is_decimal(kind) else ():
        values = piece[column].cast(pa.float64(), safe=False).drop_null().to_numpy()
        for value in values[np.isfinite(values) & (values != np.trunc(values))]:
            return float(value)
    return None


def _rows_of(batch: Batch) -> str:
    """Stands for a batch's rows, whatever their order or files."""
    return batch.keyed_digest or batch.digest
