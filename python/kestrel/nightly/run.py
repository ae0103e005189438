"""A night's steps, in order. Each is safe to repeat, so a night that ends anywhere is finished by the next."""

import contextlib
import itertools
import os
import time
import warnings
from collections.abc import Callable, Iterator
from datetime import date, datetime, timedelta
from functools import partial
from typing import NamedTuple, TypeVar

from kestrel import _native
from kestrel.cluster import etcd
from kestrel.cluster.catalog import datasets, records
from kestrel.cluster.catalog.manifest import Batch
from kestrel.cluster.config import Config
from kestrel.cluster.jobs.expiry import expire
from kestrel.cluster.jobs.starting import Request
from kestrel.cluster.restore import gate
from kestrel.cluster.storage.results import JobResult
from kestrel.core import extras
from kestrel.core.batch_order import date_of
from kestrel.errors import JobFailedError, KestrelError, StorageError, UnavailableError
from kestrel.nightly import calendar, coverage, lists, searches
from kestrel.nightly.clock import Clock
from kestrel.nightly.feeds import Feeds
from kestrel.nightly.reports import Record, Reports
from kestrel.nightly.settings import Settings, parse_day
from kestrel.nightly.sizes import Sizes

Answer = TypeVar("Answer")
#: Another try may help with these. Full disks are being freed of what has just expired.
_PASSING = UnavailableError, JobFailedError, StorageError


class Voice(NamedTuple):
    """Where a night says what it has done, what is wrong, and where it is now."""

    note: Callable[[str], None] = lambda _: None
    warn: Callable[[str], None] = warnings.warn
    show: Callable[[str], None] = lambda _: None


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
    return _Night(settings, Config.load(cluster or settings.cluster), day, voice or Voice()).run()


class _Night:
    def __init__(self, settings: Settings, config: Config, day: date, voice: Voice) -> None:
        self._settings, self._config, self._day, self._voice = settings, config, day, voice
        self._connection, self._reports = etcd.connect(config), Reports(settings.reports, settings.dataset)
        self._started, self._warnings = datetime.now().astimezone(), list[str]()
        #: What is wrong with earlier days. It fails the night, but only at its end.
        self._faults: dict[date, KestrelError] = {}
        self._is_verified = False

    def run(self) -> Record:
        with self._reports.locked(self._voice.note):
            self._days, self._expired = self._window()
            recent = [self._reports.read(day) for day in self._reports.days()[: self._settings.job_days]]
            self._clock = Clock(recent, self._settings.due(self._started), self._voice.show, self._warn)
            try:
                with self._clock.ticking():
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

    def _steps(self) -> None:
        settings, day = self._settings, self._day
        with self._step("expire") as step:
            # Room is made first, so that full disks cannot stop every later night. Only a current night may drop all.
            before = day - timedelta(settings.days - 1), day - timedelta(settings.job_days - 1)
            is_current = day >= calendar.today() - timedelta(1)
            step["detail"] = self._patiently(
                lambda catalog: list(expire(catalog, settings.dataset, *before, is_current))
            )
        with self._step("ingest") as step:
            step["detail"] = [f"added batch {each}" for each in self._ingest()]
        with self._step("search") as step:
            window = self._search(searches.of_window(settings, self._days.first, day), step)
            step["detail"] = searches.frozen_counts(window)
            covered = coverage.covered_by(window)
            read = [batch for batch in self._batches() if batch.folder in set(window.report["batch_folders"])]
            sizes = Sizes(settings, self._expired, read, window.rows.batches.left_out.counts())
        is_due = partial(coverage.needs_list, self._reports, first=self._days.first, now=covered)
        if is_due(day):
            with self._step("search-past") as step:
                sizes.require_enough(day)
                past = self._search_past(day, window, read, step)
            with self._step("verify"):
                self._verify(window, past)
            with self._step("list") as step:
                step["detail"] = [self._list(day, lists.Jobs(window, past), sizes)]
        with self._step("catch-up") as step:
            for earlier in self._days.earlier:
                has_rows = earlier in sizes.rows
                if (
                    (has_rows or settings.feed_of(earlier).exists())
                    and earlier not in self._faults
                    and is_due(earlier)
                ):
                    with self._noting_faults(earlier):
                        sizes.require_enough(earlier)
                        if has_rows:
                            self._verify(window, past := self._search_past(earlier, window, read, {}))
                            step.setdefault("detail", []).append(
                                self._list(earlier, lists.Jobs(window, past), sizes)
                            )
        if folder := settings.backups:
            with self._step("backup"):
                from kestrel.cluster.restore.backup import backup  # It alone needs an extra.

                folder.mkdir(parents=True, exist_ok=True)
                self._patiently(lambda _: backup(self._config, folder / f"{day}.etcd"))

    def _ingest(self) -> list[date]:
        live, added = self._batches(), []
        for day in (*self._days.earlier, self._day):
            coverage.adopt_foreign_lists(self._reports, day, live)
        feeds = Feeds(self._settings, self._config, self._reports, self._days, self._expired, self._warn)
        for day in self._patiently(feeds.in_order):
            with self._noting_faults(day):
                added += [day] * self._patiently(partial(feeds.take, day=day))
                _native.failpoint("night.after_feed")
        if not self._reports.newest_list(self._day):
            Sizes(self._settings, self._expired, self._batches()).require_enough(self._day)
        return added

    def _search(self, request: Request, step: Record) -> JobResult:
        step["job"] = request.job_id
        if (kept := self._patiently(partial(searches.current, self._config, request=request))) is not None:
            step["outcome"] = "kept"
            return kept
        ahead: set[str] = set()

        def wait_behind(job: str) -> None:
            if job not in ahead:
                ahead.add(job)
                self._voice.note(f"queued behind job {job}")

        run = partial(
            searches.run, self._settings, self._config, on_progress=self._clock.hear, on_queued=wait_behind
        )
        report = (result := self._patiently(partial(run, request=request))).report
        repeats = (count := report.get("rows_left_out")) and not request.options.queries_batch
        left_out = repeats and f"left out {count:,} of the window's rows, whose id or key an older batch has"
        for warning in filter(None, (report["plan"]["warning"], report.get("warning"), left_out)):
            self._warn(f"job {request.job_id}: {warning}")
        return result

    def _search_past(self, day: date, window: JobResult, read: list[Batch], step: Record) -> JobResult | None:
        """None unless the main job had rows both of that day and from before it."""
        left_out = window.rows.batches.left_out.counts(only_repeats=False)
        days = {date_of(batch.name) or date.min for batch in read if batch.points > left_out[batch.name]}
        if day in days and min(days) < day:
            return self._search(searches.of_past(self._settings, self._days.first, day), step)
        step["outcome"] = "skipped"
        return None

    def _verify(self, window: JobResult, past: JobResult | None) -> None:
        for result in [window] * (not self._is_verified) + ([] if past is None else [past]):
            self._patiently(partial(searches.verify, self._config, result=result))
        self._is_verified = True

    def _list(self, day: date, jobs: lists.Jobs, sizes: Sizes) -> str:
        def make(catalog: etcd.Etcd) -> str:
            frozen = searches.frozen(self._settings, catalog)
            return lists.make(self._settings, self._reports, day, jobs, sizes, frozen, self._warn)

        return f"listed {day} in {self._reports.folder / self._patiently(make)}"

    def _batches(self) -> list[Batch]:
        return self._patiently(partial(datasets.batches_so_far, dataset=self._settings.dataset))

    def _patiently(self, act: Callable[[etcd.Etcd], Answer]) -> Answer:
        for pause in self._settings.retry_pauses:
            try:
                return act(gate.passed(self._config, self._connection.anew()))
            except _PASSING as error:
                self._warn(f"{error}; trying again in {pause:g} s")
                time.sleep(pause)
        return act(gate.passed(self._config, self._connection.anew()))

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
