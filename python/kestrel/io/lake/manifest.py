"""The commit of a result to a bucket, or to a disk that many workers write straight to.

Each run of a job writes files under names of its own, and then creates `_report.json`, the manifest that lists
them, only if it is absent. That one write is the commit. Files that the manifest does not list belong to runs that
have lost, so anyone may delete them; before there is a manifest, a run deletes only its own.

No store can make that write depend on the files still being there, and someone may remove them at any time. So a
manifest counts only while all its files are there. A run checks that after its write, and replaces a manifest that
fails the check by compare-and-swap, so that of several runs that mend a result only one commits.

A sweeper may be paused for any time, while the result breaks and a run whose files it has listed mends it. So it first
deletes that run's probe, without which no run writes a manifest, and only then makes sure that the result is still whole.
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
from kestrel.errors import ConflictError, InputError, KestrelError, NotFoundError, UnavailableError
from kestrel.io.lake import store

log = logging.getLogger(__name__)

#: Matches the name of anything that a run writes, but for the report. The group is the run.
_RUN_FILE = re.compile(r"[._]*run-([0-9a-f]{16})-[^/]+")
#: How often a run writes its manifest. Each try after the first needs another run to have left a broken one.
_COMMIT_TRIES_MAX = 4


def read_report(url: str) -> dict | None:
    """The report of the result in the folder `url`, or None if no result is complete there."""
    found = store.head(f"{url}/{REPORT_NAME}")
    return json.loads(store.read(found)) if found else None


def result_files(url: str, report: dict | None) -> list[store.Object]:
    """The files of rows in the folder `url`: those that its manifest lists, or else those that need none."""
    found = _listing(url)
    if report and "files" in report:
        if lost := _lost(report["files"], found):
            raise NotFoundError(
                f"{url}/{lost[0]} is part of the result, and is gone or has changed; run the job again"
            )
        return [found[name] for name in report["files"]]
    names = (name for name in found if name.endswith(".parquet") and not re.search(r"(^|/)[_.]", name))
    return [found[name] for name in names if not _RUN_FILE.fullmatch(name)]


def refuse_existing(url: str) -> None:
    """Raises `ConflictError` unless the folder `url` is free, or holds only what a run may yet replace."""
    url = store.locate(url)
    _refuse_foreign_files(url)
    if (standing := _standing(url)) and not standing.lost:
        raise _exists(url)


@contextlib.contextmanager
def new_result(url: str, job_key: str) -> Iterator[Callable[[str, bytes | Path], None]]:
    """Copies a result that one process holds to the new folder `url`. `job_key` names what decides its rows.

    Yields `put(name, data)`, which threads may share, for each file and for the report. The end of the block
    commits them. If the block fails, they are deleted.
    """
    output, report, sizes = Output(store.locate(url)), {}, {}

    def put(name: str, data: bytes | Path) -> None:
        if name == REPORT_NAME:
            report.update(json.loads(data.read_bytes() if isinstance(data, Path) else data))
            return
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
    output.commit(report | {"job_key": job_key}, sizes)


class _Standing(NamedTuple):
    """The report that a folder holds."""

    object: store.Object
    report: dict
    #: The files that it lists and that are not there. It counts as a commit only if there are none.
    lost: list[str]


def _standing(url: str) -> _Standing | None:
    while found := store.head(f"{url}/{REPORT_NAME}"):
        try:
            report = json.loads(store.read(found))
        except InputError:
            continue  # It was replaced or removed in between.
        # Files are written before their manifest, so they are listed after it.
        return _Standing(found, report, _lost(report.get("files", {}), _listing(url)))
    return None


def _listing(url: str) -> dict[str, store.Object]:
    return {each.url[len(url) + 1 :]: each for each in store.below(url)}


def _lost(sizes: dict[str, int], found: dict[str, store.Object]) -> list[str]:
    return [name for name, size in sizes.items() if name not in found or found[name].size != size]


def _refuse_foreign_files(url: str) -> None:
    names = (name for name in _listing(url) if not name.lstrip(".").startswith(REPORT_NAME))
    if store.head(url) or not all(map(_RUN_FILE.fullmatch, names)):
        raise _exists(url)


def _exists(url: str) -> ConflictError:
    return ConflictError(f"{url} already exists; remove it, or choose another name")


class Output:
    """One run's dealings with the folder of a result. It can be sent to workers."""

    def __init__(self, url: str):
        self.url, self.run = url, secrets.token_hex(8)

    def file_name(self, name: str) -> str:
        """What this run calls the result file that a task called `name`."""
        return f"run-{self.run}-{name}"

    def probe_url(self, writer: str) -> str:
        """Where a driver or a worker shows that it can write. Readers skip the name."""
        return f"{self.url}/_{self.file_name(writer)}"

    def committed(self, job_key: str) -> dict | None:
        """The report, if the job with this key has a whole result here. Raises `ConflictError` if another has."""
        standing = self._inspect(job_key)
        return standing.report if standing and not standing.lost else None

    def begin(self) -> None:
        """Makes sure that the folder holds nothing but runs' files, and that the store can commit."""
        _refuse_foreign_files(self.url)
        probe = self.probe_url("driver")
        store.put(probe, b"")
        # A run that has just committed may have swept the probe away.
        if store.create(probe, b"") and not store.head(f"{self.url}/{REPORT_NAME}"):
            raise UnavailableError(
                f"{self.url} is in a store that ignores If-None-Match, so it cannot commit safely; upgrade it"
            )

    def commit(self, report: dict, sizes: dict[str, int]) -> dict:
        """Commits the files in `sizes`, unless another run has committed. Returns the report that stands.

        All the files of that report were there after it was written. If this raises `ConflictError`, or says that
        files were removed, the run has lost and its files are deleted.
        """
        manifest = report | {"run": self.run, "files": dict(sorted(sizes.items()))}
        data = json.dumps(manifest).encode() + b"\n"
        for tries in range(_COMMIT_TRIES_MAX + 1):
            # Listed first: if a winner has swept this run's files away, its manifest is then sure to be seen.
            lost = _lost(sizes | {self._probe_name(self.run): 0}, _listing(self.url))
            try:
                standing = self._inspect(report["job_key"])
            except ConflictError:
                self.abandon()
                raise
            if standing and not standing.lost:
                return standing.report
            if lost or tries == _COMMIT_TRIES_MAX:
                break
            # Asked after the manifest was seen broken: a sweeper that saw it whole had deleted the probe by then.
            if not store.head(self.probe_url("driver")):
                continue
            _native.failpoint("commit.before")
            # The answer is not trusted, since a repeated request is refused because of the first.
            if standing:
                store.replace(standing.object, data)
            else:
                store.create(f"{self.url}/{REPORT_NAME}", data)
            _native.failpoint("commit.after")
        self.abandon()
        raise self.removed()

    def removed(self) -> UnavailableError:
        """The error for a result that went away before this run could report it."""
        return UnavailableError(f"files were removed from {self.url} while the job ran; run the job again")

    def abandon(self) -> None:
        """Deletes this run's files, as far as the store allows. It must not have committed."""
        with contextlib.suppress(KestrelError):
            self._delete(file[0] for file in self._run_files() if file[1] == self.run)
        if not store.is_url(self.url):
            with contextlib.suppress(OSError):
                os.rmdir(self.url)

    def _inspect(self, job_key: str) -> _Standing | None:
        """The report that is here. If its result is whole, all other runs' files are deleted.

        Raises `ConflictError` if it is another job's, unless none of its files is left to lose.
        """
        # Listed first: a file that is written later may belong to a run that began after the folder was cleared.
        listed, standing = self._run_files(), _standing(self.url)
        if standing and not standing.lost:
            losers = [file for file in listed if file[0] not in standing.report.get("files", {})]
            if losers:
                self._delete({self._probe_name(file[1]) for file in losers})
                standing = _standing(self.url)
            if standing and not standing.lost:
                self._delete(file[0] for file in losers if file[0] not in standing.report.get("files", {}))
        if not standing:
            return None
        files = standing.report.get("files", {})
        is_void = bool(files) and len(standing.lost) == len(files)
        if standing.report.get("job_key") != job_key and not is_void:
            raise ConflictError(
                f"{self.url} already holds the result of other input or options; "
                "remove it, or choose another name"
            )
        return standing

    @staticmethod
    def _probe_name(run: str) -> str:
        return f"_run-{run}-driver"

    def _run_files(self) -> list[re.Match]:
        return list(filter(None, map(_RUN_FILE.fullmatch, _listing(self.url))))

    def _delete(self, names: Iterable[str]) -> None:
        """Says so if rows stay behind, since a reader that lists the folder would take them for the result's."""
        names = list(names)
        try:
            list(in_parallel(store.delete, [f"{self.url}/{name}" for name in names]))
        except KestrelError:
            # A credential that may write need not be allowed to delete, so this does not fail the run.
            if rows := [name for name in names if name[0] not in "._"]:
                log.error(
                    "%s has files that are no part of a result and could not be deleted, such as %s; "
                    "read only those that %s lists, or delete the others",
                    self.url,
                    min(rows),
                    REPORT_NAME,
                )
