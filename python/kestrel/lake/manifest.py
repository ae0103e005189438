"""The commit of a result that many workers write straight to a store.

Each run of a job writes files under names of its own, and then creates `_report.json`, which lists them, only if
it is absent. That one write is the commit. Files that the report does not list belong to runs that can no longer
commit, so anyone may delete them; before there is a report, a run deletes only its own.
"""

from __future__ import annotations

import contextlib
import json
import os
import re
import secrets

from kestrel import _native
from kestrel.errors import ConflictError, KestrelError, NotFoundError, UnavailableError
from kestrel.lake import store
from kestrel.local import REPORT_NAME
from kestrel.parallel import in_parallel

#: Matches the name of anything that a run writes, but for the report. The group is the run.
_RUN_FILE = re.compile(r"[._]*run-([0-9a-f]{16})-[^/]+")


def read_report(url: str) -> dict | None:
    """The report of the result in the folder `url`, or None if no result is complete there."""
    found = store.head(f"{url}/{REPORT_NAME}")
    return json.loads(store.read(found)) if found else None


def result_files(url: str, report: dict | None) -> list[store.Object]:
    """The files of rows in the folder `url`: those that its manifest lists, or else those that need none."""
    found = {each.url[len(url) + 1 :]: each for each in store.below(url)}
    if report and "files" in report:
        if absent := [name for name in report["files"] if name not in found]:
            raise NotFoundError(f"{url}/{absent[0]} is part of the result, and is gone; run the job again")
        return [found[name] for name in report["files"]]
    names = (name for name in found if name.endswith(".parquet") and not re.search(r"(^|/)[_.]", name))
    return [found[name] for name in names if not _RUN_FILE.fullmatch(name)]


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
        """The report, if the job with this key has committed here. Raises `ConflictError` if another has."""
        report = read_report(self.url)
        if report:
            self._sweep(report)
            if report.get("job_key") != job_key:
                raise ConflictError(
                    f"{self.url} already holds the result of other input or options; "
                    "remove it, or choose another name"
                )
        return report

    def begin(self) -> None:
        """Makes sure that the folder holds nothing but runs' files, and that the store can commit."""
        names = (name for name in self._names() if not name.lstrip(".").startswith(REPORT_NAME))
        if store.head(self.url) or not all(map(_RUN_FILE.fullmatch, names)):
            raise ConflictError(f"{self.url} already exists; remove it, or choose another name")
        probe = self.probe_url("driver")
        store.put(probe, b"")
        # A run that has just committed may have swept the probe away.
        if store.create(probe, b"") and not read_report(self.url):
            raise UnavailableError(
                f"{self.url} is in a store that ignores If-None-Match, so it cannot commit safely; upgrade it"
            )

    def commit(self, report: dict, sizes: dict[str, int]) -> dict:
        """Commits the files in `sizes`, unless another run has committed. Returns the report that stands."""
        stored = {each.url[len(self.url) + 1 :]: each.size for each in store.below(self.url)}
        if sizes.items() <= stored.items():
            manifest = report | {"run": self.run, "files": dict(sorted(sizes.items()))}
            _native.failpoint("commit.before")
            store.create(f"{self.url}/{REPORT_NAME}", json.dumps(manifest).encode() + b"\n")
            _native.failpoint("commit.after")
        if standing := self.committed(report["job_key"]):
            return standing
        raise UnavailableError(f"files were removed from {self.url} as they were written; run the job again")

    def abandon(self) -> None:
        """Deletes this run's files, as far as the store allows. It must not have tried to commit."""
        self._delete(lambda run, _: run == self.run)
        if not store.is_url(self.url):
            with contextlib.suppress(OSError):
                os.rmdir(self.url)

    def _sweep(self, report: dict) -> None:
        self._delete(lambda _, name: name not in report.get("files", ()))

    def _delete(self, is_doomed) -> None:
        # A credential that may write need not be allowed to delete.
        with contextlib.suppress(KestrelError):
            files = filter(None, map(_RUN_FILE.fullmatch, self._names()))
            list(in_parallel(store.delete, [f"{self.url}/{f[0]}" for f in files if is_doomed(f[1], f[0])]))

    def _names(self) -> list[str]:
        return [each.url[len(self.url) + 1 :] for each in store.below(self.url)]
