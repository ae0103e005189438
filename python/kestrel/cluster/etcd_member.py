"""Keeps this host's seat in etcd: founds the cluster, rejoins it, or stands by to replace a lost member.

While the others have a quorum, a returning member first has them commit an entry without it. After that
both hold every committed write, so nothing that its disk may have forgotten matters. It then resumes, unless
the disk is empty or known to be old: that member is removed, comes back as a learner, and votes once it
has caught up. `quorum` covers the case of no quorum.
"""

from __future__ import annotations

import contextlib
import logging
import os
import shutil
import sys
import threading
import time

from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError, Rejected
from kestrel.cluster.etcd import OWN_REQUEST_BYTES_MAX, connect_to
from kestrel.cluster.etcd_marks import Marks
from kestrel.cluster.etcd_seats import Seat, peer_url, seats, seats_known_to
from kestrel.cluster.processes import Process, Site, as_flags
from kestrel.cluster.quorum import VOTERS, Mark, Start, decide, is_old
from kestrel.errors import UnavailableError

log = logging.getLogger(__name__)

#: A lack of quorum that lasts this long is more than an election.
NO_QUORUM_SECONDS = 5
#: How long a seat is left for the member that vacated it, or for a learner that is silent.
VACANCY_SECONDS = 5
#: A new member asks its peers for their versions with no time limit, and so can hang.
JOIN_SECONDS_MAX = 60
SERVER_ENV = {"GOMAXPROCS": "4", "NO_PROXY": "*", "no_proxy": "*"}
SERVER_FLAGS = (
    "--logger=zap",
    "--log-level=warn",
    "--client-cert-auth",
    "--peer-client-cert-auth",
    "--enable-grpc-gateway=false",
    # A member that returns from a partition does not unseat the leader.
    "--pre-vote",
    # It would refuse changes for 5 s after any start. Adding a learner cannot cost the quorum.
    "--strict-reconfig-check=false",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=10m",
    f"--quota-backend-bytes={8 << 30}",
    f"--max-request-bytes={OWN_REQUEST_BYTES_MAX}",
    "--snapshot-count=10000",
)


def find_binary(config: Config) -> str:
    """On the PATH, or else beside Python, where it travels with a copied environment."""
    path = os.pathsep.join([os.environ.get("PATH", os.defpath), os.path.dirname(sys.executable)])
    if binary := shutil.which(config.settings.etcd_binary, path=path):
        return binary
    remedy = f"install Debian's etcd-server, or set etcd_binary in {config.path}"
    raise ConfigError(f"cannot find {config.settings.etcd_binary}: {remedy}")


class EtcdMember:
    def __init__(self, site: Site, stop: threading.Event) -> None:
        self._site, self._config, self._me, self._stop = site, site.config, site.host.name, stop
        self._binary = find_binary(self._config)
        self._hosts = [host.name for host in self._config.control_hosts]
        self.marks = Marks(site)
        self._folder = self.marks.folder
        self._others = connect_to(self._config, [h for h in self._hosts if h != self._me] or self._hosts, 0)
        self._each = {host: connect_to(self._config, [host], 0) for host in self._hosts}
        #: When each condition that is being timed was first seen.
        self._since: dict[object, float] = {}
        self._failed_starts = 0

    def _update_mark(self) -> bool:
        """False if this host's member is not a voter with a leader."""
        own = self._each[self._me]
        try:
            if not self.marks.served:
                own.get("identity")  # Through the log: it answers once it has caught up.
            voters = tuple(sorted(seat.host for seat in seats(self._config, own) if not seat.learner))
        except UnavailableError:
            return False
        if (status := own.client.status(1.0)) and self._me in voters:
            self.marks.served = True
            self.marks.save(status[2], voters, has_data=True)
            return True
        return False

    def step(self) -> None:
        """Does the next thing. Call it for as long as the host runs."""
        if process := self._site.find("etcd"):
            self._tend(process)  # A former keeper's.
            return
        self.marks.served = False
        marks = self.marks.gather()
        # A member that is waiting for its first quorum answers nobody, so asking it would only cost time.
        if len(marks) < len(self._hosts) or any(mark.served for mark in marks.values()):
            try:
                # Through the log, so that success proves a quorum and the seats read next are current.
                self._others.get("identity")
                seated = seats(self._config, self._others)
            except UnavailableError:
                pass
            else:
                self._since.pop("no quorum", None)
                self._join(seated, marks)
                return
        self._start_without_quorum(self.marks.gather(exact=True))

    def _lasted(self, condition: object, seconds: float) -> bool:
        return time.monotonic() - self._since.setdefault(condition, time.monotonic()) >= seconds

    def _start_without_quorum(self, marks: dict[str, Mark]) -> None:
        self._since = {"no quorum": self._since.get("no quorum", time.monotonic())}
        start = decide(self._me, marks, self._hosts)
        if start is Start.FOUND:
            self._start(start.value, self._hosts[:VOTERS], "--initial-cluster-state=new")
        elif start is Start.RESUME:
            self._start(start.value, [self._me], "--initial-cluster-state=existing")
        elif start is Start.REFILL:
            self._refill(marks)
        elif self._lasted("no quorum", NO_QUORUM_SECONDS):
            absent = ", ".join(host for host in self._hosts if host not in marks) or "the furthest disk"
            log.warning("etcd has no quorum, and waits for %s, which may hold its newest data", absent)
            self._stop.wait(0.5)

    def _refill(self, marks: dict[str, Mark]) -> None:
        """Not etcd's --force-new-cluster, which drops the writes that the last disk holds but has not yet
        recorded as committed, acknowledged ones among them."""
        last = max((host for host in marks if marks[host].has_data), key=lambda host: marks[host].revision)
        seated = seats_known_to(self._site, self._config.hosts[last])
        has_every_write = sum(not seat.learner for seat in seated) <= 2 or marks[last].alone
        # Until it steps down, a leader remembers how much the lost disk held, and would not send that again.
        if has_every_write and not self._follows_a_leader(last):
            self._empty_the_disk()
            self._start("refill", [seat.host for seat in seated], "--initial-cluster-state=existing")

    def _empty_the_disk(self) -> None:
        if (self._folder / "data").exists():
            self.marks.save(0, (), has_data=False)
            shutil.rmtree(self._folder / "data")

    def _join(self, seated: list[Seat], marks: dict[str, Mark]) -> None:
        others = self._others
        if mine := next((seat for seat in seated if seat.host == self._me), None):
            mark = marks[self._me]
            # etcd itself exits if its leader remembers more of this disk than the disk does.
            if mark.has_data and not (is_old(self._me, marks) or mine.learner or self._failed_starts):
                self._start("resume", [self._me], "--initial-cluster-state=existing")
                return
            # If the quorum is lost halfway, this disk may still vote, but it ranks last.
            self.marks.save(0, mark.voters, mark.has_data)
            log.info("leaving etcd, to rejoin it empty")
            others.call(others.client.remove, mine.id)
            self._since = {"vacancy": -VACANCY_SECONDS}
            return
        self._empty_the_disk()
        voters = tuple(sorted(seat.host for seat in seated if not seat.learner))
        if len(seated) >= VOTERS or len(voters) < len(seated):
            self._stand_by(seated)
        elif self._me in self._hosts[:VOTERS] or self._lasted("vacancy", VACANCY_SECONDS):
            others.call(others.client.add_learner, peer_url(self._site.host))
            self._start("rejoin", [*voters, self._me], "--initial-cluster-state=existing")

    def _stand_by(self, seated: list[Seat]) -> None:
        """Unseats a member that has long been silent, but only while all the others are well."""
        silent = [seat for seat in seated if not self._follows_a_leader(seat.host)]
        self._since = {key: since for key, since in self._since.items() if key in silent}
        if len(silent) == 1:
            (seat,) = silent
            grace = VACANCY_SECONDS if seat.learner else self._config.settings.etcd_replace_seconds
            if self._lasted(seat, grace):
                log.warning("replacing the etcd member on %s, which has been silent too long", seat.host)
                self._others.call(self._others.client.remove, seat.id)
                self._since = {"vacancy": -VACANCY_SECONDS}
                return
        self._stop.wait(1.5)

    def _follows_a_leader(self, host: str) -> bool:
        status = self._each[host].client.status(1.0) if host in self._each else None
        return bool(status and status[1])

    def _start(self, why: str, members: list[str], *flags: str) -> None:
        log.info("starting etcd (%s)", why)
        host, hosts = self._site.host, self._config.hosts
        authority, certificate, key = self._site.certificate_files("etcd")
        client_url = f"https://{host.ip}:{host.etcd_port}"
        options = {
            "name": self._me,
            "data-dir": self._folder / "data",
            "listen-client-urls": client_url,
            "advertise-client-urls": client_url,
            "listen-peer-urls": peer_url(host),
            "initial-advertise-peer-urls": peer_url(host),
            "initial-cluster": ",".join(f"{name}={peer_url(hosts[name])}" for name in members),
            "initial-cluster-token": self._config.settings.id,
        }
        for side in ("", "peer-"):
            options |= {
                f"{side}trusted-ca-file": authority,
                f"{side}cert-file": certificate,
                f"{side}key-file": key,
            }
        command = [self._binary, *SERVER_FLAGS, *flags, *as_flags(options)]
        self._folder.mkdir(parents=True, exist_ok=True)
        if not self._stop.is_set():
            self._tend(self._site.start("etcd", command, SERVER_ENV, start_new_session=True))

    def _tend(self, process: Process) -> None:
        """Keeps the mark up to date while etcd runs, and promotes it if it is a learner."""
        self._since.clear()
        started, pause = time.monotonic(), 0.05
        while not self._stop.is_set() and not process.wait(pause):
            with contextlib.suppress(UnavailableError, Rejected, OSError):
                if self._update_mark():
                    pause = 0.4
                elif not self.marks.own().has_data:
                    if not self.marks.served and time.monotonic() - started > JOIN_SECONDS_MAX:
                        process.kill()
                    self._seek_promotion()
        if not self._stop.is_set():
            log.warning("etcd has stopped; see %s", self._site.log_path("etcd"))
            self._failed_starts = 0 if self.marks.served else self._failed_starts + 1
            if self._failed_starts >= 3:
                self.marks.declare_unfit()
            self._stop.wait(max(0.0, started + 1 - time.monotonic()))

    def _seek_promotion(self) -> None:
        """etcd refuses until the learner has caught up. If another took the seat meanwhile, it leaves."""
        others = self._others
        seated = seats(self._config, others)
        change = others.client.promote if len(seated) <= VOTERS else others.client.remove
        for seat in seated:
            if seat.host == self._me and seat.learner:
                others.call(change, seat.id)
