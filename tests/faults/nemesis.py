"""Carries out a schedule: provokes work, catches it at a failpoint, strikes, mends, and records it all."""

import contextlib
import math
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from random import Random

from . import actions
from .actions import ACTIONS, Victim
from .cluster import ETCD, LEASE_SECONDS, NODE, RAY_HEAD, RECOVERY_SECONDS, Cluster, Stuck, ails
from .groups import DRAFT_POINTS
from .history import Op
from .machines import Host
from .operations import Operations
from .schedule import (
    AIMS,
    DESTRUCTIVE,
    DRAINED_DEPOSAL,
    LATE_SENDER,
    LOST_RACK,
    OPERATIONS,
    ORDEALS,
    PACED_AIMS,
    PHASES,
    READERS,
    RETURN,
    SCOUTING,
    SCRIPTS,
    SLOW_COPY,
    SLOW_PARTS,
    STAGE_POINTS,
    STAGES,
    Fault,
    Schedule,
)
from .workload import SCORED, Workload

CATCH_SECONDS = 10
HOLD_SECONDS = 5
POLL_SECONDS = 1
#: Longer than the rest of an ingest takes, and shorter than the 4 s after which an ailing run's disk counts as stuck.
SLOW_DISK_SECONDS = 2.5
#: Two jobs that get scouts if their parts take this long. The first leaves nodes idle. But with so few points, `match` has
#: only one part for each sender, and so needs the second.
SCOUTED_PART_SECONDS = 0.5
SCOUTED_SEARCH = {"regions": 2, "parts": 16, "segments": 1, "max-replication": 100}
SCOUTED_MATCH = SCOUTED_SEARCH | {"regions": 8, "parts": 8}


class Nemesis:
    def __init__(self, cluster: Cluster, workload: Workload, is_lagging: bool = False):
        self.cluster = cluster
        self.workload = workload
        self.client = replace(workload.client, name="nemesis")
        self.history = self.client.history
        self.failpoints = cluster.failpoints
        self._longest_ambush = SLOW_DISK_SECONDS if is_lagging else math.inf
        self._status: dict = {}
        self._struck: set[Fault] = set()
        self._failpoint_locks = defaultdict(threading.RLock)
        # Kestrel survives the loss of one host's data. So once a host has lost some, only that host
        # may lose more, until Kestrel says that all is repaired. Flipped bits may lie unseen for good.
        self._doomed: Host | None = None
        self._bits_flipped = False
        self._operations = Operations(self)

    def carry_out(self, schedule: Schedule) -> None:
        with ThreadPoolExecutor(len(schedule.faults)) as pool:
            striking = []
            for fault in schedule.faults:
                striking.append(pool.submit(self.strike, fault))
                if schedule.one_at_a_time:
                    striking.pop().result()
                    self.recover()
                else:
                    # The gap runs from the blow, or faults would queue up instead of overlapping.
                    wait_for(lambda fault=fault: fault in self._struck, CATCH_SECONDS)
                    time.sleep(fault.gap)
            for strike in striking:
                strike.result()

    def recover(self) -> None:
        """Restarts what has stopped, as a service manager would, until the cluster says it is whole."""
        since = self.history.now()
        while True:
            self.cluster.start(self.cluster.hosts)
            status = self.client.status()
            if not (why := ails(status, self.cluster.gone)):
                break
            if self.history.now() > since + RECOVERY_SECONDS:
                self.history.note("stuck", since=since, why=why, status=status)
                raise Stuck(why)
            time.sleep(POLL_SECONDS)
        self._status = status
        self._doomed = self._doomed if self._bits_flipped else None
        self.history.note("recovery", since=since)

    def destroy_a_host(self, rng: Random) -> None:
        """For good: whatever is read from here on must have had a copy elsewhere."""
        host = self._doomed or rng.choice(self.cluster.hosts)
        with actions.empty_disk(self.cluster, Victim([host]), rng):
            self.history.note("fault", "destroy host", hosts=[host.name], phase="at rest")

    def strike(self, fault: Fault) -> None:
        rng = Random(fault.seed)
        if fault.action in (*OPERATIONS, *ORDEALS, DRAINED_DEPOSAL, RETURN, LOST_RACK):
            return self.operate(fault)
        if fault.action in (*SCRIPTS, SLOW_COPY):
            scripts = {"depose a coordinator": self.depose, "amnesia": self.amnesia}
            return scripts.get(fault.action, self.ambush)(fault, rng)
        with contextlib.ExitStack() as mend:
            with self._failpoint_locks[fault.failpoint]:
                holder = self.catch(fault, rng)
                victim = self.aim(fault, holder, rng)
                # Another fault may have these hosts, and be waiting for the very work that is held.
                impatience = threading.Timer(HOLD_SECONDS, self.let_go, [fault])
                impatience.start()
                if fault.action in DESTRUCTIVE:
                    host = mend.enter_context(self.having_the_doomed(victim.hosts[0]))
                    if host is not victim.hosts[0]:
                        victim = Victim([host], next(iter(host.pids(NODE)), None))
                else:
                    mend.enter_context(self.having(victim.hosts))
                impatience.cancel()
                mend.enter_context(self.recording(fault, victim.hosts, **self.catch_details(fault)))
                mend.enter_context(ACTIONS[fault.action](self.cluster, victim, rng))
                self.let_go(fault)
            time.sleep(fault.seconds)

    def operate(self, fault: Fault) -> None:
        getattr(self._operations, fault.action.replace(" ", "_"))(fault, Random(fault.seed))

    def catch_details(self, fault: Fault) -> dict[str, str]:
        """What the history says of the moment at which the fault struck."""
        if all(map(self.failpoints.held, holds_of(fault))):
            return {"failpoint": fault.failpoint, "phase": fault.phase}
        return {"missed": fault.failpoint}

    @contextlib.contextmanager
    def holding_work(self, fault: Fault, hosts: list[Host], rng: Random) -> Iterator[None]:
        """Holds some work at the failpoint, and records what is done to these hosts meanwhile as the fault."""
        with self._failpoint_locks[fault.failpoint]:
            self.catch(fault, rng)
            with self.recording(fault, hosts, **self.catch_details(fault)):
                yield
            self.let_go(fault)

    def let_go(self, fault: Fault) -> None:
        for name in holds_of(fault):
            self.failpoints.release_all(name)

    @contextlib.contextmanager
    def having(self, hosts: list[Host]) -> Iterator[None]:
        """One fault at a time has a host, and leaves it running."""
        with contextlib.ExitStack() as locks:
            for host in sorted(hosts, key=lambda host: host.name):
                locks.enter_context(host.busy)
            yield
            self.cluster.start(hosts)

    @contextlib.contextmanager
    def having_the_doomed(self, host: Host) -> Iterator[Host]:
        """Has the one host that may lose data. While it waits for `host`, another fault may doom another."""
        while True:
            with self.having([host]):
                if (doomed := self.doom(host)) is host:
                    yield host
                    return
            host = doomed

    @contextlib.contextmanager
    def undisturbed(self) -> Iterator[None]:
        """Waits for the faults under way to end, and keeps new ones from so much as holding a process."""
        with contextlib.ExitStack() as locks:
            aimed_at = (
                name for names in (*PHASES.values(), *AIMS.values(), *PACED_AIMS.values()) for name in names
            )
            for name in sorted({"store.read", *STAGE_POINTS, *DRAFT_POINTS, *SCOUTING, *aimed_at}):
                locks.enter_context(self._failpoint_locks[name])
            with self.having(self.cluster.hosts):
                yield

    @contextlib.contextmanager
    def recording(self, fault: Fault, hosts: list[Host], **details) -> Iterator[None]:
        since = self.history.now()
        self._struck.add(fault)
        yield
        names = [host.name for host in hosts]
        self.history.note("fault", fault.action, since, target=fault.target, hosts=names, **details)

    def catch(self, fault: Fault, rng: Random) -> int | None:
        provoke = partial(self.provoke, fault, rng)
        if fault.phase == "late sender":
            self.failpoints.catch(LATE_SENDER, provoke, CATCH_SECONDS)
            return self.failpoints.catch(fault.failpoint, lambda: None, HOLD_SECONDS)
        if fault.phase == "scouting":
            return self.catch_amid_scouts(fault, rng)
        if fault.failpoint != "store.read":
            return self.failpoints.catch(fault.failpoint, provoke, CATCH_SECONDS)
        # A job's first read is of a shard. So wait for a later task, and catch the read that follows.
        reader = rng.choice(READERS)
        with self._failpoint_locks[reader]:
            self.failpoints.catch(reader, provoke, CATCH_SECONDS)
            let_read = partial(self.failpoints.release_all, reader)
            return self.failpoints.catch(fault.failpoint, let_read, CATCH_SECONDS)

    def catch_amid_scouts(self, fault: Fault, rng: Random) -> int | None:
        """Scouts need slow parts and idle nodes. For `match` a region is first lost, before that stage."""
        is_match = "match" in fault.failpoint
        job = partial(self.workload.submit, **SCOUTED_MATCH if is_match else SCOUTED_SEARCH)
        submit = partial(self.workload.spawn, f"bait-{fault.seed}", job)

        def lose_a_region() -> None:
            point = "task.sketch.start"
            owner = self.failpoints.catch(point, submit, 3 * CATCH_SECONDS)
            with actions.kill_node(self.cluster, Victim([], owner), rng):
                self.failpoints.release_all(point)

        with self._failpoint_locks["scouting"], self.alone(), contextlib.ExitStack() as slowness:
            for point in SLOW_PARTS:
                slowness.enter_context(self.failpoints.slow(point, SCOUTED_PART_SECONDS))
            provoke = lose_a_region if is_match else submit
            return self.failpoints.catch(fault.failpoint, provoke, 3 * CATCH_SECONDS)

    def provoke(self, fault: Fault, rng: Random) -> None:
        """Starts work that will pass the fault's failpoint."""
        if fault.phase == "repair":
            with (
                self.having_the_doomed(self.doom(rng.choice(self.cluster.hosts))) as host,
                actions.empty_disk(self.cluster, Victim([host]), rng),
            ):
                self.history.note("fault", "empty disk", hosts=[host.name])
        elif fault.phase == "repeated id":
            self.workload.spawn(f"bait-{fault.seed}", self.workload.submit_repeated_id)
        elif fault.phase == "verification":
            self.workload.spawn(f"bait-{fault.seed}", self.workload.submit_and_verify)
        elif fault.phase in PACED_AIMS:
            options = {
                "regions": rng.choice([5, 8]),
                "parts": 4,
                "segments": rng.choice([1, 2]),
                **STAGES["match"],
            }
            self.workload.spawn(f"bait-{fault.seed}", partial(self.workload.submit, **options))
        elif fault.phase in ("any stage", *AIMS):
            # `shrink` is a stage of the jobs that have `measure`.
            stage = fault.failpoint.split(".")[1].replace("shrink", "measure")
            options = {"regions": rng.choice([3, 5, 8]), **STAGES.get(stage, {})}
            self.workload.spawn(f"bait-{fault.seed}", partial(self.workload.submit, **options))
        else:
            acts = {
                "ingest": self.workload.ingest,
                "collection": self.workload.ingest_and_drop,
                "scoring": partial(self.workload.submit, **SCORED),
            }
            self.workload.spawn(f"bait-{fault.seed}", acts.get(fault.phase, self.workload.submit))

    def doom(self, host: Host) -> Host:
        self._doomed = self._doomed or host
        return self._doomed

    def aim(self, fault: Fault, holder: int | None, rng: Random) -> Victim:
        cluster = self.cluster
        host, command = rng.choice(cluster.hosts), NODE
        if fault.target == "everything":
            return Victim(cluster.hosts)
        if fault.target == "etcd quorum":
            return Victim(rng.sample(cluster.etcd_hosts(self._status), 2))
        if fault.target == "rack":
            return Victim(cluster.rack_of(self.aim(replace(fault, target="holder"), holder, rng).hosts[0]))
        if fault.target == "late sender":
            sender = next(iter(self.failpoints.held(LATE_SENDER)), None)
            return self.aim(replace(fault, target="holder"), sender, rng)
        if fault.target == "holder" and holder:
            host = next((host for host in cluster.hosts if host.owns(holder)), host)
        elif fault.target == "another host":
            host = rng.choice([host for host in cluster.hosts if not (holder and host.owns(holder))])
        elif fault.target == "owner":
            indexed = (hosts for name, hosts in cluster.holders().items() if "/index-" in name)
            host = rng.choice(sorted(set().union(*indexed), key=cluster.hosts.index) or [host])
        elif fault.target == "shared host":
            host = cluster.shared_host
        elif fault.target == "etcd member":
            host = rng.choice(cluster.etcd_hosts(self._status))
        elif fault.target == "ray head":
            command = RAY_HEAD
            host = next((host for host in cluster.hosts if host.pids(command)), host)
        elif fault.target == "etcd leader":
            command = ETCD
            host = cluster.etcd_leader(self.look()) or rng.choice(cluster.etcd_hosts(self._status))
        elif fault.target == "coordinator":
            host, holder = cluster.coordinator(self.look()) or (host, None)
        if fault.action in DESTRUCTIVE:
            host = self.doom(host)
            self._bits_flipped |= fault.action == "flip bits"
        # The holder may be a client. Then it is the client that is killed or paused.
        pid = holder if fault.target in ("holder", "coordinator") else None
        if fault.target == "another host":
            pid = rng.choice(host.pids(NODE) or [None])
        return Victim([host], pid or next(iter(host.pids(command)), None))

    def look(self) -> dict:
        """The cluster's status; or the last one known, while other faults keep it from answering."""
        self._status = self.client.status() or self._status
        return self._status

    def ambush(self, fault: Fault, rng: Random) -> None:
        """Cuts all power the moment Kestrel says "stored", then destroys the disk it can least spare.

        Writes are let through one by one, so one that the answer did not wait for is still unfinished.
        But a later write to the same node waits behind it, and so hides it. In a `SLOW_COPY` reads are slow
        instead, which holds up only the copy that one node takes from another.
        """
        cluster, workload = self.cluster, self.workload
        if fault.phase == "ingest":
            batch = workload.new_batch()
            store, pace = (lambda: self.client.ingest(batch)), 0.8
        else:
            job = workload.new_job(rng, regions=2)
            store, pace = (lambda: self.client.run(job, workload.jobs[job])), 0.2
        everything = Victim(cluster.hosts)
        point = "store.before_sync"
        hindrance = partial(self.failpoints.gate, one_through_every=pace, longest=self._longest_ambush)
        if fault.action == SLOW_COPY:
            point, hindrance = "store.read", partial(self.failpoints.slow, seconds=SLOW_DISK_SECONDS)
        with self._failpoint_locks[point], self.having(cluster.hosts):
            with contextlib.ExitStack() as mend:
                with self.alone(), hindrance(point):
                    before = cluster.holders()
                    stored: Op = workload.persist(store)
                    since = self.history.now()
                    mend.enter_context(actions.power_loss(cluster, everything, rng))
                self.note_lone_copies(before, stored.start, since)
                host = self.doom(self.least_spared(before) or rng.choice(cluster.hosts))
                mend.enter_context(actions.empty_disk(cluster, Victim([host]), rng))
            self._struck.add(fault)
            phase = {"phase": fault.phase} if stored.ok else {}
            self.history.note("fault", fault.action, since, hosts=[host.name], **phase)

    def replace_disks(self, fault: Fault) -> None:
        """Holds a commit or an acknowledgement while one or two disks are replaced, and then lets it go.

        The cluster is whole again after each disk, so whatever it then says is stored must outlive one
        more. Repair is held from that moment, or it would hide a file that was recorded with one copy.
        """
        cluster, workload, rng = self.cluster, self.workload, Random(fault.seed)
        if fault.phase == "ingest":
            batch = workload.new_batch()
            store = lambda client, _: workload.persist(lambda: client.ingest(batch))
        else:
            job = workload.new_job(rng, regions=8)
            store = lambda client, _: workload.run(client, job)
        with self.having(cluster.hosts), self.alone(), contextlib.ExitStack() as no_repair:
            before, since = cluster.holders(), self.history.now()
            with self.failpoints.gate(fault.failpoint):
                baits = [workload.spawn(f"bait-{fault.seed}", store)]
                held = wait_for(lambda: self.failpoints.held(fault.failpoint), RECOVERY_SECONDS / 2)
                if fault.phase == "ingest" and self._doomed:
                    baits += self.ingest_until_stored_on(self._doomed, before, fault)
                # The held process must live to try, and a worker dies with its host or with Ray's head.
                spared = [host for host in cluster.hosts if any(map(host.owns, held)) or host.pids(RAY_HEAD)]
                others = [host for host in cluster.hosts if host not in spared] or cluster.hosts
                if fault.target == "holder":
                    # A batch lies on only two hosts, and replacing any other's disk would test nothing.
                    new = self.new_files(before, "batch-" if fault.phase == "ingest" else "job-").values()
                    others = [host for host in others if any(host in hosts for hosts in new)] or others
                replaced = []
                for host in rng.sample(others, min(len(others), rng.choice([1, 2]))):
                    replaced.append(self.replace_disk(host, rng))
                    self.recover()
                no_repair.enter_context(self.failpoints.gate("repair.before_copy"))
            for each in baits:
                each.result()
            self.note_lone_copies(before, since, self.history.now())
            replaced.append(self.replace_disk(self.least_spared(before) or rng.choice(cluster.hosts), rng))
            caught = {"failpoint": fault.failpoint, "phase": fault.phase} if held else {}
            self.history.note("fault", fault.action, since, hosts=replaced, **caught)

    def replace_disk(self, host: Host, rng: Random) -> str:
        """Of that host, unless another is doomed already. Returns the name of the one that was struck."""
        with actions.empty_disk(self.cluster, Victim([host := self.doom(host)]), rng):
            return host.name

    def ingest_until_stored_on(self, host: Host, old_files: dict, fault: Fault) -> list[Future]:
        """Starts ingests until one has a file on the only host whose disk may be replaced. The caller holds them."""
        ingests: list[Future] = []

        def is_there() -> bool:
            return any(host in hosts for hosts in self.new_files(old_files, "batch-").values())

        while not is_there() and len(ingests) < len(self.cluster.hosts):
            name, held = f"bait-{fault.seed}-{len(ingests)}", len(self.failpoints.held(fault.failpoint))
            ingests.append(self.workload.spawn(name, lambda client, _: self.workload.ingest_once(client)))
            wait_for(lambda held=held: len(self.failpoints.held(fault.failpoint)) > held, CATCH_SECONDS)
        return ingests

    def new_files(self, old_files: dict, prefix: str = "") -> dict[str, set[Host]]:
        """The holders of each batch's or result's file that is not among the old."""
        return {
            name: hosts
            for name, hosts in self.cluster.holders().items()
            if name not in old_files and name.startswith(prefix) and name.endswith(".parquet")
        }

    def least_spared(self, old_files: dict) -> Host | None:
        """A host with the only copy of a new batch or result file, if there is one."""
        return next((hosts.pop() for hosts in self.new_files(old_files).values() if len(hosts) == 1), None)

    def note_lone_copies(self, old_files: dict, since: float, counted_at: float) -> None:
        """Any loss between these times has been repaired, so a batch that was ingested then must be on two disks.

        Destroying a disk does not always show that: it may have to be the doomed host's, or have another client's upload.
        """
        lone = [name for name, hosts in self.new_files(old_files).items() if len(hosts) == 1]
        self.history.note("lone copies", since=since, counted_at=counted_at, files=lone)

    def depose(self, fault: Fault, rng: Random) -> None:
        """Pauses a coordinator on the brink of its commit until another takes over, then lets it try.

        Everyone else is held short of the commit, so a job that commits now was committed by the old one.
        """
        name, cluster = "commit.after_last_look", self.cluster
        # A fault that waited for a commit meanwhile would miss, since the gate holds every coordinator.
        with self._failpoint_locks["commit.before"], self.having(cluster.hosts), self.alone():
            job = self.workload.new_job(rng)
            with self.failpoints.gate(name):
                self.workload.spawn(f"bait-{fault.seed}", lambda client, _: self.workload.run(client, job))
                if not (held := wait_for(lambda: self.failpoints.held(name), RECOVERY_SECONDS / 2)):
                    return
                old, since = held[0], self.history.now()
                hosts = [host for host in cluster.hosts if host.owns(old)]
                with self.recording(fault, hosts, failpoint=name, phase=fault.phase):
                    with actions.pause_node(cluster, Victim(hosts, old), rng):
                        others = wait_for(lambda: set(self.failpoints.held(name)) - {old}, LEASE_SECONDS * 8)
                        self.failpoints.release(name, old)
                    if others and self.workload.only_open(job):
                        for _ in range(3):
                            time.sleep(0.3)
                            self.client.export(job)
                            self.client.status()
                        self.history.note("fence", job, since)

    def amnesia(self, fault: Fault, rng: Random) -> None:
        """Two etcd members store a batch. One forgets it, and is left with the member that never knew.

        Together they are a majority. If they act as one before the witness is back, the batch is lost.
        """
        cluster = self.cluster
        with self.having(cluster.hosts):
            self.recover()
            members = rng.sample(cluster.etcd_hosts(self._status), 3)
            forgetful = self.doom(members[0])
            ignorant, witness = [host for host in members if host is not forgetful][:2]
            with self.recording(fault, [forgetful, ignorant, witness], phase=fault.phase):
                ignorant.kill()
                batch = self.workload.new_batch()
                self.workload.persist(lambda: self.client.ingest(batch))
                witness.kill()
                with rng.choice([actions.old_disk, actions.empty_disk])(cluster, Victim([forgetful]), rng):
                    cluster.start([forgetful, ignorant])
                    self.workload.spawn(f"bait-{fault.seed}", lambda client, _: client.batches())
                    time.sleep(8)

    @contextlib.contextmanager
    def alone(self) -> Iterator[None]:
        """Keeps the steady clients from submitting, and lets their jobs end."""
        self.workload.submitting.clear()
        wait_for(self.workload.only_open, CATCH_SECONDS)
        yield
        self.workload.submitting.set()


def holds_of(fault: Fault) -> list[str]:
    """The failpoints at which processes must be held for the fault to strike as it is meant to."""
    return [fault.failpoint, *[LATE_SENDER] * (fault.phase == "late sender")]


def wait_for(probe: Callable, seconds: float):
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return found
