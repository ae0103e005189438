"""Runs this host's member of etcd, if the catalog names it as one. It never founds etcd, nor moves a member.

While the others have a quorum, a returning member first has them commit an entry without it. After that both
hold every committed write, so nothing that its disk may have forgotten matters, and it resumes. If the disk is
empty, broken or known to be old, the member is removed, comes back as a learner, and votes once it has caught up.
An etcd that fails for any other reason keeps its seat and its data, and is tried again. See `diagnosis`.
"""

import contextlib
import json
import logging
import threading
import time
from collections.abc import Iterable
from functools import partial

from kestrel import _native
from kestrel.cluster import membership
from kestrel.cluster.errors import ConfigError, Rejected
from kestrel.cluster.etcd import Absent, Etcd, Put, cold_start, diagnosis
from kestrel.cluster.etcd.cold_start import Report
from kestrel.cluster.etcd.connection import connect_to
from kestrel.cluster.etcd.disk import EtcdDisk, ask_hosts
from kestrel.cluster.etcd.log import member_id
from kestrel.cluster.etcd.members import (
    DESIRED_MEMBERS,
    FOUNDED,
    REACHED,
    EtcdMember,
    cluster_version,
    has_leader,
    members,
    members_known_to,
)
from kestrel.cluster.etcd.retirement import RetiredHosts
from kestrel.cluster.etcd.server import favour, member_env, server_command, server_flags, server_version
from kestrel.cluster.etcd.stall import Stall
from kestrel.cluster.etcd.vouching import Word
from kestrel.cluster.processes import ProcessRegistry
from kestrel.core.system import Process
from kestrel.errors import UnavailableError

log = logging.getLogger(__name__)

#: A new member asks its peers for their versions with no time limit, and so can hang.
_JOIN_SECONDS_MAX = 60
_SILENT_LEARNER_SECONDS = 10
#: Between two reads of the members, while all that should vote do. A new learner waits for this host to note it.
_MEMBERS_SECONDS = 2.0
#: After this many failed starts in a row, the others no longer count on this member for a cold start.
_FAILURES_MAX = 2
#: The longest pause between two starts on the same data, and between two on an empty disk, which may set 128 MB aside.
_RESUME_PAUSE_SECONDS_MAX, _JOIN_PAUSE_SECONDS_MAX = 16, 1024
#: How long the others have to elect a successor to a leader that was stopped. Were it back sooner, it might win again.
_SUCCESSION_SECONDS = 10


class EtcdSupervisor:
    """Call `step`, `watch` and `note_retired` again and again, on a thread each, for as long as the host runs."""

    def __init__(self, registry: ProcessRegistry, stop: threading.Event) -> None:
        self._registry, self._config, self._me, self._stop = (
            registry,
            registry.config,
            registry.host.name,
            stop,
        )
        self._disk = EtcdDisk(self._config, self._me)
        if (
            self._disk.report().is_blank
        ):  # Any other host stays up, for its nodes and for those who wait to hear it.
            server_flags(self._config)
        self._retired = RetiredHosts(self._config, self._me)
        #: The newest restore on these disks that is known to be this cluster's. See `host.markers`.
        self._settled = self._disk.fence.seen()
        self._hosts = [host.name for host in self._config.control_hosts]
        self._other_hosts = [host for host in self._hosts if host != self._me]
        self._own = connect_to(self._config, [self._me], 0)
        self._others = connect_to(self._config, self._other_hosts or [self._me], 0, self._disk.fence)
        self._catalog = connect_to(self._config, self._hosts, 1, self._disk.fence)
        #: The index of the log that the member was last seen to have applied. 0 until it has served, or is vouched for.
        self._reached = 0
        self._has_served, self._failures, self._retry_at = False, 0, 0.0
        #: Why the last start failed, and how many in a row have ended as they do on damaged files.
        self._failure, self._crashes = "", 0
        self._waiting, self._watches_waited = "", 0
        self._stall, self._away_until = Stall(self._config), 0.0
        #: The id of the learner that this host waits behind, and when its host last answered.
        self._learner = 0, 0.0
        self._members_due = 0.0
        self._ask_hosts = partial(ask_hosts, self._config, kept={})

    def _report(self, exact: bool = False) -> Report:
        """Stops the host if a node's disk has brought an empty marker since it started, which may be another cluster's."""
        report = self._disk.report(exact)
        if report.seen > self._settled:
            if report.seen > self._disk.fence.seen(empty_in=[self._registry.host.dir]):
                why = f"a node's folder has gained an empty restored-{report.seen}"
                log.error("%s stops, since %s: start it again", self._me, why)
                self._stop.set()
                raise UnavailableError(why)
            self._settled = report.seen
        return report

    def answer(self, body: bytes) -> str:
        """This host's `Report`, in JSON. Blanks make it as long as the request: see `stall`."""
        report = self._report(exact=body == b"exact")
        report = report._replace(
            is_running=self._registry.find("etcd") is not None,
            is_trusted=0 < self._reached <= report.position[1],
            is_failing=self._failures >= _FAILURES_MAX and time.monotonic() < self._retry_at,
            waiting=self._waiting,
            failure=self._failure,
            lacks_room=diagnosis.lacks_room(self._disk),
            retired=self._retired.read(),
            hosts=self._hosts,
        )
        return json.dumps(report).ljust(len(body))

    def take_word(self, body: bytes) -> str:
        """A disk that is vouched for counts as one that has been watched: for as long as its log does not shrink."""
        word = Word(*json.loads(body))
        self._disk.fence.advance(word.seen)
        if self._me in word.hosts and not self._has_served:
            log.warning("an operator has vouched for this member's disk")
            self._reached = self._report(exact=True).position[1]
        return ""

    def note_retired(self) -> None:
        """Does nothing while there is no catalog, or the disk fails. Others say so in the log."""
        with contextlib.suppress(UnavailableError, Rejected, OSError):
            marks = self._catalog.list(membership.DRAINING, fast=True)
            self._retired.update(
                {mark.key.removeprefix(membership.DRAINING) for mark in marks}, self._members
            )

    def _members(self) -> set[str]:
        wanted = self._catalog.get(DESIRED_MEMBERS, fast=True).value["hosts"]
        return {*wanted, *members(self._config, self._catalog)}

    def watch(self) -> None:
        """Stops a member that a restore has superseded or that leads in vain, and records how far a current one has come."""
        self._watches_waited = self._watches_waited + 1 if self._waiting else 0
        if self._watches_waited % 30 == 4:  # Once it is more than an election, and then each minute.
            log.warning("etcd has no quorum: %s", self._waiting)
        reports = self._ask_hosts()
        own, latest = self._compare(reports)
        if self._disk.incoming.exists() or cold_start.is_superseded(own, latest):
            self._registry.kill("etcd")
            self._retry_at = 0.0
        elif self._has_served:
            try:
                with contextlib.suppress(Rejected):
                    self._own.put(REACHED + self._me, self._reached)
            except UnavailableError:
                if self._stall.commits_nothing(self._own.client.status(1.0)) and self._other_hosts:
                    return self._depose("commits nothing")
            if self._stall.loses_full_packets(self._own.client.status(1.0), reports.keys() - {self._me}):
                self._depose("loses full packets: check this host's MTU")

    def _depose(self, why: str) -> None:
        log.warning("stopping this member of etcd, which leads but %s", why)
        self._away_until = time.monotonic() + _SUCCESSION_SECONDS
        self._registry.kill("etcd")

    def step(self) -> None:
        """Starts the member if it may, and returns when it has stopped."""
        if process := self._registry.find("etcd"):  # A former supervisor's.
            return self._tend(process, diagnosis.log_length(self._registry.log_path("etcd")))
        try:
            self._start_if_allowed()
        except ConfigError as error:
            self._count_failure(diagnosis.LastWords(str(error)), _RESUME_PAUSE_SECONDS_MAX)

    def _start_if_allowed(self) -> None:
        if self._disk.incoming.exists():
            self._failures = self._crashes = self._reached = 0
            self._disk.take_incoming()
        if (own := self._report()).is_unstarted:
            self._disk.fence.advance(own.generation)
        if time.monotonic() < self._retry_at:
            return
        try:
            # Through the log, so that success proves a quorum and the members read next are current.
            desired = self._others.get(DESIRED_MEMBERS).value
        except UnavailableError:
            desired = None
        if not desired and time.monotonic() < self._away_until:
            return
        reports = self._ask_hosts(exact=not desired) or {self._me: self._report()}
        own, latest = self._compare(reports)
        latest = max(latest, desired["generation"] if desired else 0)
        if self._disk.incoming.exists():
            return  # The reports may describe it, and not the data.
        if cold_start.is_superseded(own, latest):
            self._disk.set_aside("is from before a restore")
            self._failures = self._crashes = self._reached = 0
        elif not desired:
            self._start_without_quorum(reports)
        elif desired["generation"] == latest:
            self._join(desired)

    def _compare(self, reports: dict[str, Report]) -> tuple[Report, int]:
        """Records any restore that `reports` tell of. Returns this disk's report, and the latest generation."""
        with contextlib.suppress(OSError):  # A failing disk must not keep a superseded member running.
            self._disk.fence.advance(max((report.seen for report in reports.values()), default=0))
        own = self._report()
        return own, cold_start.latest_generation(reports | {self._me: own})

    def _start_without_quorum(self, reports: dict[str, Report]) -> None:
        allowed, reason = cold_start.starters(reports, self._hosts)
        if self._me in allowed:
            if (own := self._report()).is_unstarted:
                self._disk.save(own._replace(is_unstarted=False))
                self._reached = 1  # It is current, and stays trusted if etcd should fail at first.
            return self._start("resume", {})
        # With two voters every write needed both, so the one disk that is left has them all. The other host
        # takes its old place with an empty log, elects that one, and is filled from it.
        if last := cold_start.last_voter(reports, self._hosts):
            known = members_known_to(self._registry, last)
            pair = {host for host, member in known.items() if not member.is_learner}
            # Until it steps down, a leader remembers how much the lost disk held, and would not send that again.
            if pair - {last} == {self._me} and not has_leader(self._config, last):
                self._require_fit_to_join([last])
                return self._start_empty("refill", reports[last].generation, known)
        self._waiting = reason
        self._stop.wait(0.2)

    def _join(self, desired: dict) -> None:
        others, current, self._waiting = self._others, members(self._config, self._others), ""
        if (mine := current.get(self._me)) and mine.is_learner and diagnosis.lacks_room(self._disk):
            log.warning("this learner's disk is full: it leaves etcd, which takes only one learner at a time")
            others.call(others.client.remove, mine.id)
        elif mine:
            report, reached = self._report(exact=True), others.get(REACHED + self._me)
            self._publish_address(others, mine)
            self._disk.save(report)  # A disk that is merely full stops here, and keeps its member.
            is_old = reached and not mine.is_learner and report.position[1] < reached.value
            is_former = member_id(self._disk.data / "member" / "wal") not in (None, mine.id)
            if report.generation and not (is_old or is_former) and not self._is_broken(report, current):
                self._start("resume", {})
            else:
                self._require_fit_to_join(current)
                log.warning("this member's disk is empty, old or broken: it leaves etcd, to join it anew")
                others.call(others.client.remove, mine.id)
        elif self._me not in desired["hosts"]:
            self._disk.set_aside("is a former member's")
            self._failure = ""
            self._stop.wait(1.5 * self._config.period_scale)
        elif learners := {host: each.id for host, each in current.items() if each.is_learner}:
            self._remove_if_silent(*learners.popitem())
        elif len(current) < cold_start.VOTERS:
            self._require_fit_to_join(current)
            others.call(others.client.add_learner, self._registry.host.etcd_peer_url)
            _native.failpoint("etcd.after_add_learner")
            self._start_empty("join", desired["generation"], current)

    def _remove_if_silent(self, host: str, learner: int) -> None:
        """etcd takes one learner at a time, so a dead one would keep this host out for good. It holds nothing of its own."""
        if self._learner[0] != learner or host not in self._hosts or self._ask_hosts([host]):
            self._learner = learner, time.monotonic()
        elif time.monotonic() > self._learner[1] + _SILENT_LEARNER_SECONDS * self._config.period_scale:
            now = members(self._config, self._others).get(host)
            if now and now.is_learner:
                log.warning("the learner on %s has gone silent, and makes way for this host", host)
                self._others.call(self._others.client.remove, learner)

    def _publish_address(self, etcd: Etcd, mine: EtcdMember) -> None:
        """A host that has come back with another address keeps its seat."""
        if mine.peer_url != (url := self._registry.host.etcd_peer_url):
            log.warning("this member has moved from %s to %s", mine.peer_url, url)
            etcd.call(etcd.client.readdress, mine.id, url, idempotent=True)

    def _is_broken(self, report: Report, hosts: Iterable[str]) -> bool:
        """Whether etcd keeps failing because of this data, as when its leader remembers more of it than it does."""
        # A learner that was cut short as it joined may fail in any way, and has nothing of its own to lose.
        if (self._crashes if report.is_voter else self._failures) < _FAILURES_MAX:
            return False
        if server_version(self._config) != cluster_version(self._registry, hosts):
            return False  # Another version may crash on sound data.
        diagnosis.require_trial_run(self._registry, self._disk)
        return True

    def _require_fit_to_join(self, hosts: Iterable[str]) -> None:
        """Raises `ConfigError` if etcd could not start here even on an empty disk. Call it before any change."""
        server_flags(self._config)
        diagnosis.require_free_ports(self._registry.host)
        diagnosis.require_room(self._disk)
        own, theirs = server_version(self._config), cluster_version(self._registry, hosts)
        if theirs and own < theirs:
            raise ConfigError(f"it is etcd {own}, and cannot join members that have reached {theirs}")

    def _start_empty(self, why: str, generation: int, peers: dict[str, EtcdMember]) -> None:
        self._crashes = 0
        self._disk.set_aside("is old or broken")
        self._disk.save(Report(generation, sorted({*peers, self._me})))
        self._start(why, peers)

    def _start(self, why: str, peers: dict[str, EtcdMember]) -> None:
        """Always as part of an existing cluster: on an empty disk with no peers, etcd then exits."""
        log.info("starting etcd (%s)", why)
        urls = {name: each.peer_url for name, each in peers.items()} | {
            self._me: self._registry.host.etcd_peer_url
        }
        listed = ",".join(f"{name}={url}" for name, url in urls.items())
        options = {
            "data-dir": self._disk.data,
            "initial-cluster": listed,
            "initial-cluster-state": "existing",
        }
        if not self._stop.is_set():
            command = server_command(self._registry, options)
            diagnosis.require_upgrade_path(self._disk, server_version(self._config))
            log_start = diagnosis.log_length(self._registry.log_path("etcd"))
            env = member_env(len(self._registry.config.hosts))
            process = self._registry.start("etcd", command, env, start_new_session=True)
            favour(process.pid)
            self._tend(process, log_start)

    def _tend(self, process: Process, log_start: int) -> None:
        started, self._waiting = time.monotonic(), ""
        # A wait can end before the last thread does. `step` would then find the process, and count its end again.
        while not self._stop.is_set() and (
            not process.wait(0.4 if self._has_served else 0.05) or process.alive
        ):
            with contextlib.suppress(UnavailableError, Rejected, OSError):
                if (report := self._report()).generation:
                    self._observe(report)
                elif time.monotonic() - started > _JOIN_SECONDS_MAX:
                    process.kill()
        if self._stop.is_set():
            return
        log.warning("etcd has stopped; see %s", path := self._registry.log_path("etcd"))
        if self._has_served:
            self._has_served, self._failures, self._crashes, self._retry_at = False, 0, 0, started + 1
        else:
            pause_max = _RESUME_PAUSE_SECONDS_MAX if self._report().is_voter else _JOIN_PAUSE_SECONDS_MAX
            self._count_failure(diagnosis.last_words(path, log_start), pause_max)

    def _count_failure(self, words: diagnosis.LastWords, pause_max: float) -> None:
        log.warning("etcd cannot start: %s", words.text)
        self._failure, self._failures = words.text, self._failures + 1
        self._crashes = self._crashes + 1 if words.suggest_damage else 0
        self._retry_at = time.monotonic() + min(2**self._failures, pause_max)

    def _observe(self, report: Report) -> None:
        """Keeps the note of the members up to date, and promotes a learner."""
        if self._has_served and time.monotonic() < self._members_due:
            return self._note_progress()
        etcd = self._own if report.is_voter else self._others
        # The first read goes through the log, so it is answered only once the member has caught up.
        desired, current = etcd.get(DESIRED_MEMBERS, fast=self._has_served).value, members(self._config, etcd)
        if not (mine := current.get(self._me)) or desired["generation"] != report.generation:
            return
        self._publish_address(etcd, mine)
        if mine.is_learner and not report.is_voter:
            # Each voter must first have noted this host, so that no later start leaves it out.
            noted = [h for h, r in self._ask_hosts(current).items() if self._me in r.members]
            if len(noted) < len(current):
                return
            etcd.call(etcd.client.promote, mine.id)  # etcd refuses until the learner has caught up.
        had_served = self._has_served
        if report.is_voter:
            self._note_progress()
        hosts = sorted({*current, *desired["hosts"]})
        if (hosts, True) != (report.members, report.is_voter):
            self._disk.save(Report(report.generation, hosts, is_voter=True))
        if self._has_served and not had_served:
            etcd.txn([Absent(FOUNDED)], [Put(FOUNDED, len(self._hosts))], idempotent=True)
            etcd.put(REACHED + self._me, self._reached)
        if hosts == desired["hosts"] == sorted(host for host, each in current.items() if not each.is_learner):
            self._members_due = time.monotonic() + _MEMBERS_SECONDS

    def _note_progress(self) -> None:
        if status := self._own.client.status(1.0):
            self._reached, self._has_served, self._failure = status[2], True, ""
