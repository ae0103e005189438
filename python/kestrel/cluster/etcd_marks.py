"""This host's mark (see `quorum`), and what the control hosts tell each other of theirs."""

from __future__ import annotations

import json
import time
from concurrent.futures import ThreadPoolExecutor

from kestrel.cluster import web
from kestrel.cluster.config import Host, write_durably
from kestrel.cluster.etcd_log import last_position
from kestrel.cluster.processes import Site
from kestrel.cluster.quorum import Mark
from kestrel.errors import KestrelError

PATH = "/etcd-mark"
#: A disk on which etcd keeps failing to start counts as empty for this long, so the others need not wait.
UNFIT_SECONDS = 15
#: An operator's orders are files in the etcd folder. This disk was not restored from a copy:
DISK_IS_CURRENT = "disk-is-current"
#: The other members' disks are gone for good:
GO_ON_ALONE = "go-on-alone"
#: A forgotten order must not apply to some later failure.
ORDER_SECONDS = 600


class Marks:
    def __init__(self, site: Site) -> None:
        self._site, self._me = site, site.host.name
        self.folder = site.host.dir / "etcd"
        self.served = False
        self._unfit_until = 0.0
        #: The revision that this process last saved for a member that served.
        self._watched: int | None = None
        #: The furthest revision that each host has ever shown here. A disk that shows less is an old one.
        self._shown: dict[str, int] = {}

    def own(self) -> Mark:
        try:
            revision, voters, has_data = json.loads((self.folder / "mark.json").read_text())
        except (OSError, ValueError):
            revision, voters, has_data = 0, (), False
        is_fit = self.served or time.monotonic() >= self._unfit_until
        has_data = has_data and is_fit and (self.folder / "data" / "member" / "wal").is_dir()
        running = self._site.find("etcd") is not None
        trusted = revision == self._watched or self._is_ordered(DISK_IS_CURRENT)
        alone = self._is_ordered(GO_ON_ALONE)
        return Mark(
            revision, tuple(voters), has_data, running, self.served, trusted, alone, dict(self._shown)
        )

    def exact(self) -> Mark:
        return self.own()._replace(position=last_position(self.folder / "data" / "member" / "wal"))

    def answer(self, body: bytes) -> str:
        return json.dumps(self.exact() if body == b"exact" else self.own())

    def _is_ordered(self, order: str) -> bool:
        try:
            return abs(time.time() - (self.folder / order).stat().st_mtime) < ORDER_SECONDS
        except OSError:
            return False

    def save(self, revision: int, voters: tuple[str, ...], has_data: bool) -> None:
        if self.own()[:3] != (revision, voters, has_data):
            self.folder.mkdir(parents=True, exist_ok=True)
            write_durably(self.folder / "mark.json", json.dumps([revision, voters, has_data]))
        self._watched = revision if self.served else None

    def declare_unfit(self) -> None:
        self._unfit_until = time.monotonic() + UNFIT_SECONDS

    def gather(self, exact: bool = False) -> dict[str, Mark]:
        """Those of the control hosts that answer, and this one's."""
        others = [host for host in self._site.config.control_hosts if host.name != self._me]
        with ThreadPoolExecutor(len(others) + 1) as pool:
            replies = zip(others, pool.map(lambda host: self._ask(host, exact), others), strict=True)
            marks = {host.name: mark for host, mark in replies if mark is not None}
        for host, mark in marks.items():
            self._shown[host] = max(self._shown.get(host, 0), mark.revision)
        return marks | {self._me: self.exact() if exact else self.own()}

    def _ask(self, host: Host, exact: bool) -> Mark | None:
        try:
            reply = web.fetch(self._site.config, (host.ip, host.port), PATH, "exact" if exact else "")
        except KestrelError:
            return None
        mark = Mark(*json.loads(reply))
        return mark._replace(voters=tuple(mark.voters), position=tuple(mark.position))
