"""A night's steps, in order. Each is safe to repeat, so a night that ends anywhere is finished by the next."""

import contextlib
import itertools
import os
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from datetime import date, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from kestrel import _native
from kestrel.cluster import etcd
from kestrel.cluster.catalog import datasets, records
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.config import Config
from kestrel.cluster.jobs.expiry import expire
from kestrel.cluster.jobs.starting import Request
from kestrel.cluster.restore import completeness
from kestrel.cluster.storage.results import JobResult
from kestrel.core import extras
from kestrel.core.batch_order import date_of
from kestrel.core.floats import with_default_floats
from kestrel.errors import InputError, JobFailedError, KestrelError, StorageError, UnavailableError
from kestrel.nightly import calendar, coverage, lists, searches
from kestrel.nightly.clock import Clock
from kestrel.nightly.feeds import Feeds
from kestrel.nightly.reports import Lists, Record, Reports
from kestrel.nightly.settings import Settings, parse_day
from kestrel.nightly.sizes import Sizes

Answer = TypeVar("Answer")
_EXPIRED_BEFORE = "expired-before"
#: Another try may help with these. Full disks are being freed of what has just expired.
_PASSING = UnavailableError, JobFailedError, StorageError


class Voice(NamedTuple):
    """Where a night says what it has done, what is wrong, and where it is now."""

    note: Callable[[str], None] = lambda _: None
    warn: Callable[[str], None] = warnings.warn
    show: Callable[[str], None] = lambda _: None


@with_default_floats
def night(
    day: date | str | None = None,
    config: str | os.PathLike[str] = "night.toml",
    *,
    cluster: str | os.PathLike[str] | None = None,
    voice: Voice | None = None,
) -> Record:
    """Does `kestrel night` for a day, or for today, and returns what `DAY.json` holds.

    It raises the error whose `exit_code` the command would have. If that is about an earlier day, the day's own list is made.
    `cluster` overrides the configuration's, which overrides KESTREL_CLUSTER.
    """
    day, settings = calendar.today() if day is None else parse_day(day), Settings.load(config)
    if settings.backups:
        extras.require("cluster", "a night with `backups`")
    loaded = Config.load(cluster or settings.cluster)
    if settings.backups and loaded.settings.etcd_endpoints:
        raise InputError(
            f"this cluster uses your own etcd: remove `backups` from {settings.path}, and back it up with etcd's own tools"
        )
    return _Night(settings, loaded, day, voice or Voice()).run()


class _Night:
    def __init__(self, settings: Settings, config: Config, day: date, voice: Voice) -> None:
        self._settings, self._config, self._day, self._voice = settings, config, day, voice
        self._connection, self._reports = etcd.connect(config), Reports(settings.reports, settings.dataset)
        self._started, self._warnings = datetime.now().astimezone(), list[str]()
        #: What is wrong with earlier days. It fails the night, but only at its end.
        self._faults: dict[date, KestrelError] = {}

    def run(self) -> Record:
        recent = [self._reports.log(day) for day in self._reports.days()[: self._settings.job_days]]
        firsts = [self._reports.recall(_EXPIRED_BEFORE), *(record.get("first_day") for record in recent)]
        #: The days before this one have expired at some time, though a longer window may bring them back.
        self._expired_before = max(
            (date_of(first) or date.min for first in firsts if first), default=date.min
        )
        self._clock = Clock(recent, self._settings.due(self._started), self._voice.show, self._warn)
        with self._clock.ticking(), self._reports.locked(self._voice.note, self._warn):
            self._days, self._expired = self._window()
            # What earlier nights left is taken over before this one writes its log or changes a batch.
            self._reports.recover()
            self._adopt_lists()
            try:
                self._steps()
                if self._faults:
                    raise list(self._faults.values())[-1]
            except Exception as error:
                with contextlib.suppress(OSError):
                    self._save("failed", error)
                raise
            return self._save("done")

    def _window(self) -> tuple[calendar.Days, list[int]]:
        """Refuses a wrong day before anything changes. Also returns the rows of the latest usual days before the window."""
        settings, day, reports = self._settings, self._day, self._reports
        jobs = [job["id"] for job in self._patiently(records.overview) if job["dataset"] == settings.dataset]
        nights = [each for job in jobs if (each := date_of(job)) and settings.job_of(each) == job]
        has_rows = (
            settings.feed_of(day).exists()
            or day in nights
            or day in (date_of(b.name) for b in self._batches())
        )
        days = calendar.window_of(settings, day, [*nights, *reports.days()], has_rows)
        older = filter(None, map(reports.newest_list, (each for each in reports.days() if each < days.first)))
        usual = (each["rows"] for each in older if not each.get("is_short", True))
        return days, list(itertools.islice(usual, settings.days))[::-1]

    def _adopt_lists(self) -> None:
        live = self._batches()
        for day in (*self._days.earlier, self._day):
            coverage.adopt(self._reports, day, live, day < self._expired_before, self._contents)

    def _steps(self) -> None:
        settings, day = self._settings, self._day
        with self._step("expire") as step:
            self._reports.remember(_EXPIRED_BEFORE, str(max(self._expired_before, self._days.first)))
            self._patiently(self._require_no_orphans)
            # Room is made first, so that full disks cannot stop every later night. Only a current night may drop all.
            before = day - timedelta(settings.days - 1), day - timedelta(settings.job_days - 1)
            is_current = day >= calendar.today() - timedelta(1)
            step["detail"] = self._patiently(
                lambda catalog: list(expire(catalog, settings.dataset, *before, is_current))
            )
        with self._step("ingest") as step:
            step["detail"] = [f"added batch {each}" for each in self._ingest()]
        known = self._reports.lists(day)
        with self._step("search") as step:
            # The job of a day that has its list may stay as it is, unless it shows that the day has gained rows.
            request = self._request(day)
            window = self._search(request, step, is_exact=not known.entries)
            if (is_due := self._is_due(day, known, window)) and step["outcome"] == "kept" and known.entries:
                step["outcome"] = "running"
                window = self._search(request, step)
            step["detail"] = searches.frozen_counts(window)
            sizes = Sizes(
                settings, self._expired, self._read_by(window), window.rows.batches.left_out.counts()
            )
        if is_due:
            self._list(day, known, request, window, sizes, self._step)
        with self._step("catch-up") as step:
            for earlier in self._days.earlier:
                with self._noting_faults(earlier):
                    self._catch_up(earlier, window, sizes, step)
        if folder := settings.backups:
            with self._step("backup"):
                self._back_up(folder)

    def _require_no_orphans(self, catalog: etcd.Etcd) -> None:
        """After a restore no job could run, and the orphans' feeds would be ingested again."""
        completeness.check_job_id(catalog, self._settings.job_of(self._day))
        completeness.check_orphans(catalog, self._settings.dataset)

    def _ingest(self) -> list[date]:
        added = []
        feeds = Feeds(self._settings, self._config, self._reports, self._days, self._expired, self._warn)
        for day in self._patiently(feeds.in_order):
            with self._noting_faults(day):
                added += [day] * self._patiently(partial(feeds.take, day=day))
                _native.failpoint("night.after_feed")
        if any(day < self._expired_before for day in added):
            self._adopt_lists()
        if not self._reports.newest_list(self._day):
            Sizes(self._settings, self._expired, self._batches()).require_enough(self._day)
        return added

    def _catch_up(self, day: date, latest: JobResult, sizes: Sizes, step: Record) -> None:
        """Lists an earlier day from its own jobs, if the night's job `latest` shows that it is due."""
        settings, known = self._settings, self._reports.lists(day)
        if day not in sizes.rows and not settings.feed_of(day).exists():
            if min(sizes.rows, default=day) < day and not known.entries and day not in settings.allow_short:
                self._warn(f"{day} has had no feed {settings.feed_of(day)}, and so has no list")
        elif day not in self._faults and self._is_due(day, known, latest):
            sizes.require_enough(day)
            if day in sizes.rows:
                own: Record = {}
                window = self._search(request := self._request(day), own)
                self._list(day, known, request, window, sizes, lambda _: contextlib.nullcontext(own))
                step.setdefault("detail", []).extend(own["detail"])
                if (
                    self._day - day
                ).days >= settings.job_days:  # Or a first night would hold a month of results.
                    self._patiently(partial(searches.delete, main=request))

    def _list(
        self,
        day: date,
        known: Lists,
        request: Request,
        window: JobResult,
        sizes: Sizes,
        step_of: Callable[[str], contextlib.AbstractContextManager[Record]],
    ) -> None:
        """Runs the day's second job beside the `window` that `request` gave, verifies both, and commits their list."""
        settings, read = self._settings, self._read_by(window)
        with step_of("search-past") as step:
            sizes.require_enough(day)
            left_out = window.rows.batches.left_out.counts(only_repeats=False)
            days = {date_of(batch.name) or date.min for batch in read if batch.points > left_out[batch.name]}
            past = None
            if day in days and min(days) < day:
                past = self._search(searches.of_past(request), step)
            else:
                step["outcome"] = "skipped"
        with step_of("verify"):
            for result in [window] if past is None else [window, past]:
                self._patiently(partial(searches.verify, self._config, result=result))

        def make(catalog: etcd.Etcd) -> str | None:
            own = [batch for batch in read if date_of(batch.name) == day]
            jobs = lists.Jobs(window, past, coverage.contents_of(catalog, settings.dataset, own))
            frozen = searches.frozen(settings, catalog)
            return lists.make(settings, self._reports, day, jobs, sizes, frozen, known, self._warn)

        with step_of("list") as step:
            # Another night may commit first, with all the rows that this one has or with fewer.
            while not (name := self._patiently(make)):
                if not self._is_due(day, known := self._reports.lists(day), window):
                    name = known.entries[-1]["file"]
                    break
            step["detail"] = [f"listed {day} in {self._reports.folder / name}"]

    def _is_due(self, day: date, known: Lists, window: JobResult) -> bool:
        first = max(self._days.first, self._expired_before)
        return coverage.is_due(day, known, first, window, self._batches, self._contents)

    def _request(self, day: date) -> Request:
        request = searches.of_window(self._settings, self._days.first, day)
        return self._patiently(partial(searches.without_frozen, self._settings, request=request))

    def _search(self, request: Request, step: Record, is_exact: bool = True) -> JobResult:
        step["job"] = request.job_id
        kept = self._patiently(partial(searches.kept, self._config, request=request, is_exact=is_exact))
        if kept is not None:
            step["outcome"] = "kept"
            return kept
        ahead: set[str] = set()

        def wait_behind(job: str) -> None:
            if job not in ahead:
                ahead.add(job)
                self._voice.note(f"queued behind job {job}")

        run = partial(searches.run, self._config, on_progress=self._clock.hear, on_queued=wait_behind)
        report = (result := self._patiently(partial(run, request=request))).report
        repeats = (count := report.get("rows_left_out")) and not request.options.queries_batch
        left_out = repeats and f"left out {count:,} of the window's rows, whose id or key an older batch has"
        for warning in filter(None, (report["plan"]["warning"], report.get("warning"), left_out)):
            self._warn(f"job {request.job_id}: {warning}")
        return result

    def _back_up(self, folder: Path) -> None:
        """A day that is run again gets another file, since the first may be the last from before a mistake."""
        from kestrel.cluster.restore.backup import backup  # It alone needs an extra.

        folder.mkdir(parents=True, exist_ok=True)
        marks = itertools.chain([""], (f".{number}" for number in itertools.count(2)))
        file = next(each for mark in marks if not (each := folder / f"{self._day}{mark}.etcd").exists())
        self._patiently(lambda _: backup(self._config, file))

    def _read_by(self, job: JobResult) -> list[Batch]:
        folders = set(job.report["batch_folders"])
        return [batch for batch in self._batches() if batch.folder in folders]

    def _contents(self, batches: Sequence[Batch]) -> coverage.Contents:
        return self._patiently(partial(coverage.contents_of, dataset=self._settings.dataset, batches=batches))

    def _batches(self) -> list[Batch]:
        return self._patiently(partial(datasets.batches_so_far, dataset=self._settings.dataset))

    def _patiently(self, act: Callable[[etcd.Etcd], Answer]) -> Answer:
        for pause in self._settings.retry_pauses:
            try:
                return act(self._connection.anew())
            except _PASSING as error:
                self._warn(f"{error}; trying again in {pause:g} s")
                time.sleep(pause)
        return act(self._connection.anew())

    @contextlib.contextmanager
    def _noting_faults(self, day: date) -> Iterator[None]:
        """Lets the night go on past the fault of an earlier day, unless it is the cluster's."""
        try:
            yield
        except KestrelError as error:
            if day == self._day or isinstance(error, UnavailableError):
                raise
            self._faults[day] = error
            self._warn(f"{day}: {error}")

    @contextlib.contextmanager
    def _step(self, name: str) -> Iterator[Record]:
        step = self._clock.begin(name)
        self._save("running")
        _native.failpoint(f"night.{name}.start")
        try:
            yield step
        except Exception:
            step["outcome"] = "failed"
            self._clock.end()
            raise
        _native.failpoint(f"night.{name}.end")
        step["outcome"] = "done" if step["outcome"] == "running" else step["outcome"]
        self._clock.end()
        self._voice.note(
            "\n  ".join([f"{name:<11} {step['seconds']:7.1f} s {step['outcome']}", *step.get("detail", ())])
        )

    def _warn(self, text: str) -> None:
        if text not in self._warnings:
            self._warnings.append(text)
            self._voice.warn(text)

    def _save(self, outcome: str, error: Exception | None = None) -> Record:
        return self._reports.update(
            self._day,
            outcome=outcome,
            exit_code=None if outcome == "running" else getattr(error, "exit_code", int(bool(error))),
            error=error and str(error),
            started=self._started.isoformat(timespec="seconds"),
            seconds=round((datetime.now().astimezone() - self._started).total_seconds(), 3),
            release=_native.__version__,
            first_day=str(self._days.first),
            steps=self._clock.steps,
            warnings=self._warnings,
        )
