"""The commit of a result to a bucket, or to a disk that many workers write straight to.

Each run of a job writes files under names of its own, and then creates `_report.json`, the manifest that lists
them, only if it is absent. That one write is the commit. Files that the manifest does not list belong to runs that
have lost, so anyone may delete them; before there is a manifest, a run deletes only its own.

No store can make that write depend on the files still being there, and someone may remove or damage them at any time.
So a manifest counts only while all its files are whole. A run checks that after its write, and replaces a manifest that
fails the check by compare-and-swap, so that of several runs that mend a result only one commits.

A sweeper, which deletes the losers' files, may be paused for any time with a delete on its way. Meanwhile the winner's
report may be removed, and a loser may write its own manifest. So each run has a commit marker, which it creates once,
before any other file. The marker changes only by compare-and-swap: from open to kept, and from either to swept.

1. Whoever relies on a manifest first reads it, and then finds or makes its run's marker kept.
2. A sweeper first lists a run's files, then finds its marker gone or makes it swept, and then reads the report again.
   It deletes those files only if it finds another run's whole result.

No sweeper therefore deletes a file of a manifest that was relied on and still stands. A marker that is swept or gone is
never kept again, so rule 1 was met before the sweeper's second step. The manifest was there by then, and the sweeper's
last look finds it, unless it has been removed or replaced. This rests on something being present, so removing files can
only stop a manifest from counting, and a worker's late upload cannot make one count. It does assume that the store never
carries out a driver's request after it has answered the repeat of that request.

That is why the marker of a result stays for good. Readers do not need it. The manifest of an earlier release names
no marker, and counts without one.
"""

from __future__ import annotations

import contextlib
import json
import logging
import os
import re
import secrets
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from kestrel import _native
from kestrel.core.parallel import in_parallel
from kestrel.core.result_format import REPORT_NAME
from kestrel.errors import (
    ConflictError,
    InputError,
    KestrelError,
    NotFoundError,
    UnavailableError,
    WrongResultError,
)
from kestrel.io.lake import integrity, store

log = logging.getLogger(__name__)

#: Matches the name of anything that a run writes, but for the report. The group is the run.
_RUN_FILE = re.compile(r"[._]*run-([0-9a-f]{16})-[^/]+")
#: How often a run writes its manifest. Each try after the first needs another run to have left a broken one.
_COMMIT_TRIES_MAX = 4
#: What a run's commit marker may hold. The one that stays is empty, so that no reader can find rows in it.
_OPEN, _KEPT, _SWEPT = b"open", b"", b"swept"


class _LostFileError(WrongResultError, NotFoundError):
    """A result is damaged, in that a file is missing."""


def read_report(url: str) -> dict | None:
    """The report of the result in the folder `url`, or None if no result is complete there."""
    found = store.head(f"{url}/{REPORT_NAME}")
    return integrity.parse_report(found.url, store.read(found)) if found else None


def result_files(url: str, report: dict | None) -> list[store.Object]:
    """The files of rows in the folder `url`: those that its manifest lists, or else those that need none."""
    found = _listing(url)
    if report and "files" in report:
        if lost := _lost(report["files"], found):
            raise _LostFileError(
                f"{url}/{lost[0]} is part of the result, and is gone or has changed; run the job again"
            )
        return [found[name] for name in report["files"]]
    names = (name for name in found if name.endswith(".parquet") and not re.search(r"(^|/)[_.]", name))
    return [found[name] for name in names if not _RUN_FILE.fullmatch(name)]


def refuse_existing(url: str) -> None:
    """Raises `ConflictError` unless the folder `url` is free, or holds only what a run may yet replace."""
    url = store.locate(url)
    _refuse_foreign_files(url)
    if (standing := Output(url).standing()) and standing.is_whole:
        raise _exists(url)


@contextlib.contextmanager
def new_result(url: str, job_key: str) -> Iterator[Callable[[str, bytes | Path], None]]:
    """Copies a result that one process holds to the new folder `url`. `job_key` names what decides its rows.

    Yields `put(name, data)`, which threads may share, for each file and for the report. The end of the block
    commits them. If the block fails, they are deleted.
    """
    output, report, sizes, checksums = Output(store.locate(url)), {}, {}, {}

    def put(name: str, data: bytes | Path) -> None:
        if name == REPORT_NAME:
            report.update(json.loads(data.read_bytes() if isinstance(data, Path) else data))
            return
        checksums[output.file_name(name)] = integrity.checksum(data)
        store.put(f"{output.url}/{output.file_name(name)}", data)
        sizes[output.file_name(name)] = data.stat().st_size if isinstance(data, Path) else len(data)

    if output.committed(job_key):
        raise _exists(output.url)
    try:
        output.begin()
        yield put
    except BaseException:
        output.abandon()
        raise
    output.commit(report | {"job_key": job_key, "checksums": checksums}, sizes)


class Standing(NamedTuple):
    """The report that a folder holds."""

    object: store.Object
    #: Of one that is damaged, only its `job_key`, if that can still be read.
    report: dict
    #: Whether it counts as a commit.
    is_whole: bool
    #: Whether any job may replace it: nothing of its result is left to lose, or nothing says whose that is.
    is_void: bool
    #: Whether all its files are there, but its marker is swept or gone. Someone may have relied on it before that.
    is_revoked: bool = False

    @property
    def is_earlier(self) -> bool:
        """Whether a release wrote it that knew an input by its sizes and times, which prove too little."""
        return "files" in self.report and "checksums" not in self.report


def _damaged(found: store.Object, data: bytes, others: list[re.Match]) -> Standing:
    """A report that cannot be parsed. Unless there are files of `others` beside it, it may not be Kestrel's at all."""
    key = re.search(rb'"job_key": "(\w+)"', data)
    return Standing(found, {"job_key": key[1].decode()} if key else {}, False, bool(others) and not key)


def _listing(url: str) -> dict[str, store.Object]:
    url = store.locate(url)
    return {each.url[len(url) + 1 :]: each for each in store.below(url)}


def _is_in_view(name: str) -> bool:
    """Whether a reader that lists the folder takes this file for rows."""
    return name[0] not in "._"


def _lost(sizes: dict[str, int], found: dict[str, store.Object]) -> list[str]:
    return [name for name, size in sizes.items() if name not in found or found[name].size != size]


def _marker_name(run: str) -> str:
    return f"_run-{run}-commit"


def _belongings(report: dict) -> set[str]:
    """The names of the files that must stay beside this report."""
    return {*report.get("files", {}), *([_marker_name(report["run"])] if "run" in report else [])}


def _refuse_foreign_files(url: str) -> None:
    """The empty markers that pipelines and consoles leave, such as `_SUCCESS` or the folder's own, are no files."""
    found = (name for name, file in _listing(url).items() if file.size or name not in ("", "_SUCCESS"))
    names = (name for name in found if not name.lstrip(".").startswith(REPORT_NAME))
    if store.head(url) or not all(map(_RUN_FILE.fullmatch, names)):
        raise _exists(url)


def _exists(url: str) -> ConflictError:
    return ConflictError(f"{url} already exists; remove it, or choose another name")


class Output:
    """One run's dealings with the folder of a result. It can be sent to workers."""

    def __init__(self, url: str):
        self.url, self.run = url, secrets.token_hex(8)
        #: Whether each version of a result that has been read through was intact.
        self._verdicts: dict[tuple[store.Object, ...], bool] = {}

    def file_name(self, name: str) -> str:
        """What this run calls the result file that a task called `name`."""
        return f"run-{self.run}-{name}"

    def probe_url(self, writer: str) -> str:
        """Where a driver or a worker shows that it can write. Readers skip the name."""
        return f"{self.url}/_{self.file_name(writer)}"

    def committed(self, job_key: str) -> dict | None:
        """The report, if the job with this key has a whole result here. Raises `ConflictError` if another has."""
        standing = self._inspect(job_key)
        return standing.report if standing and standing.is_whole else None

    def begin(self) -> None:
        """Makes sure that the folder holds nothing but runs' files, and that the store can commit."""
        _refuse_foreign_files(self.url)
        store.create(f"{self.url}/{_marker_name(self.run)}", _OPEN)
        store.put(trial := self.probe_url("trial"), b"")
        # A run that has just committed may have swept the trial away.
        if store.create(trial, b"") and not store.head(f"{self.url}/{REPORT_NAME}"):
            raise UnavailableError(
                f"{self.url} is in a store that ignores If-None-Match, so it cannot commit safely; upgrade it"
            )

    def commit(self, report: dict, sizes: dict[str, int]) -> dict:
        """Commits the files in `sizes`, unless another run has committed. Returns the report that stands.

        All the files of that report were there after it was written. If this raises, the run's files are deleted,
        unless its manifest may stand.
        """
        try:
            if committed := self._contend(report, sizes):
                return committed
        except BaseException:
            with contextlib.suppress(KestrelError):
                self._withdraw()
            raise
        self.abandon()
        raise self.removed()

    def _contend(self, report: dict, sizes: dict[str, int]) -> dict | None:
        # The key comes first, so that a report that is cut short still says whose it is.
        manifest = {"job_key": report["job_key"], "run": self.run} | report
        manifest |= {"commit_marker": _marker_name(self.run), "files": dict(sorted(sizes.items()))}
        data = integrity.encode_report(manifest)
        has_written = False
        for tries_left in reversed(range(_COMMIT_TRIES_MAX + 1)):
            # Asked first: if a winner has swept this run, its manifest is then sure to be seen.
            is_able = not _lost(sizes, _listing(self.url)) and self._marker(self.run)[1] == _OPEN
            standing = self._inspect(report["job_key"])
            if standing and standing.is_whole:
                return standing.report
            if standing and standing.is_revoked and standing.report["run"] == self.run:
                raise self.removed()
            if has_written or not is_able or not tries_left:
                break
            if self._marker(self.run)[1] != _OPEN:
                continue
            _native.failpoint("commit.before")
            # A refusal is not trusted, since a repeated request is refused because of the first.
            if standing:
                has_written = store.replace(standing.object, data)
            else:
                has_written = store.create(f"{self.url}/{REPORT_NAME}", data)
            _native.failpoint("commit.after")
        return None

    def _withdraw(self) -> None:
        """Abandons a commit that was broken off, unless its manifest got there."""

        def is_written() -> bool:
            found = store.head(f"{self.url}/{REPORT_NAME}")
            return bool(found) and f'"run": "{self.run}"'.encode() in store.read(found)

        if is_written():
            return
        # A write that is still on its way must not count. A full disk refuses this, but has no such write.
        with contextlib.suppress(KestrelError):
            self._settle(self.run, _SWEPT)
        if not is_written():
            self.abandon()

    def taken_by(self, standing: Standing) -> ConflictError:
        """The error for a result that is not this job's."""
        return ConflictError(
            f"{self.url} already holds the result of other input or options"
            f"{', or of an earlier release' if standing.is_earlier else ''}; remove it, or choose another name"
        )

    def removed(self) -> UnavailableError:
        """The error for a result that went away before this run could report it."""
        return UnavailableError(f"files were removed from {self.url} while the job ran; run the job again")

    def abandon(self) -> None:
        """Deletes this run's files, as far as the store allows. It must not have committed."""
        with contextlib.suppress(KestrelError):
            self._settle(self.run, _SWEPT)
        with contextlib.suppress(KestrelError):
            self._delete(file[0] for file in self._run_files() if file[1] == self.run)
        if not store.is_url(self.url):
            with contextlib.suppress(OSError):
                os.rmdir(self.url)

    def standing(self) -> Standing | None:
        """The report that is here. If it is found whole, no sweeper will delete its files."""
        while found := store.head(f"{self.url}/{REPORT_NAME}"):
            try:
                data = store.read(found)
            except InputError:
                continue  # It was replaced or removed in between.
            try:
                report = integrity.parse_report(found.url, data)
            except WrongResultError:
                return _damaged(found, data, [file for file in self._run_files() if file[1] != self.run])
            is_kept = "commit_marker" not in report or self._settle(report.get("run", ""), _KEPT) == _KEPT
            # Files are written before their manifest, so they are listed after it.
            sizes, listing = report.get("files", {}), _listing(self.url)
            lost = _lost(sizes, listing)
            is_whole = (
                is_kept and not lost and self._is_intact(found, report, [listing[name] for name in sizes])
            )
            is_void = bool(sizes) and listing.keys().isdisjoint(sizes)
            return Standing(found, report, is_whole, is_void, is_revoked=not (is_kept or lost))
        return None

    def _is_intact(self, found: store.Object, report: dict, files: list[store.Object]) -> bool:
        """Reads another run's result through, once for each version of it."""
        if report.get("run") == self.run or "files" not in report:
            return True
        if (version := (found, *files)) not in self._verdicts:
            try:
                integrity.require_rows(self.url, report, in_parallel(integrity.read_footer, files))
                integrity.require_checksums(self.url, report, files)
                if "points" in report and "checksums" not in report:
                    list(in_parallel(integrity.decode, files))
                self._verdicts[version] = True
            except WrongResultError:
                self._verdicts[version] = False
        return self._verdicts[version]

    def _inspect(self, job_key: str) -> Standing | None:
        """The report that is here. If its result is whole, all other runs' files are deleted.

        Raises `ConflictError` if it is another job's, unless it is void.
        """
        # Listed first: a file that is written later may belong to a run that began after the folder was cleared.
        listed, standing = self._run_files(), self.standing()
        if standing and standing.is_whole:
            files = _belongings(standing.report)
            if runs := {file[1] for file in listed if file[0] not in files}:
                standing = self._sweep(runs)
        if standing and standing.report.get("job_key") != job_key and not standing.is_void:
            raise self.taken_by(standing)
        return standing

    def _sweep(self, runs: set[str]) -> Standing | None:
        """Deletes what these runs have written beside a whole result. Returns the report that then stands."""
        listed, verdicts = [file for file in self._run_files() if file[1] in runs], {}
        for run in runs:
            with contextlib.suppress(KestrelError):
                verdicts[run] = self._settle(run, _SWEPT)
        # A run that is kept may have committed since the last look. If not, its result has been replaced.
        standing = self.standing()
        if standing and standing.is_whole:
            replaced = [
                run for run in verdicts if verdicts[run] == _KEPT and run != standing.report.get("run")
            ]
            for run in replaced:
                with contextlib.suppress(KestrelError):
                    verdicts[run] = self._settle(run, _SWEPT, over=_KEPT)
            if replaced:
                standing = self.standing()
        if standing and standing.is_whole:
            # What the winner's own run has left, such as its workers' probes, is in no manifest.
            doomed = {run for run in verdicts if verdicts[run] != _KEPT} | {standing.report.get("run")}
            spared = _belongings(standing.report)
            losers = [file for file in listed if file[0] not in spared]
            self._delete(file[0] for file in losers if file[1] in doomed)
            self._complain_of(file[0] for file in losers if file[1] not in doomed)
        return standing

    def _marker(self, run: str) -> tuple[store.Object | None, bytes | None]:
        """A run's commit marker, and what it holds."""
        while found := store.head(f"{self.url}/{_marker_name(run)}"):
            with contextlib.suppress(InputError):
                return found, store.read(found)
        return None, None

    def _settle(self, run: str, verdict: bytes, over: bytes = _OPEN) -> bytes | None:
        """Writes `verdict` to a run's marker if that holds `over`. Returns what it then holds, or None if it is gone."""
        for _ in range(_COMMIT_TRIES_MAX):
            found, held = self._marker(run)
            if held != over:
                return held
            if store.replace(found, verdict):
                return verdict
        raise UnavailableError(f"{self.url} is in a store that refuses If-Match, so it cannot commit safely")

    def _run_files(self) -> list[re.Match]:
        return list(filter(None, map(_RUN_FILE.fullmatch, _listing(self.url))))

    def _delete(self, names: Iterable[str]) -> None:
        names = list(names)
        try:
            list(in_parallel(store.delete, [f"{self.url}/{name}" for name in names]))
        except KestrelError:
            # A credential that may write need not be allowed to delete, so this does not fail the run.
            self._complain_of(names)

    def _complain_of(self, names: Iterable[str]) -> None:
        """Says so if rows stay behind, since a reader that lists the folder would take them for the result's."""
        if rows := list(filter(_is_in_view, names)):
            log.error(
                "%s has files that are no part of a result and could not be deleted, such as %s; "
                "read only those that %s lists, or delete the others",
                self.url,
                min(rows),
                REPORT_NAME,
            )
