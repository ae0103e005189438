"""The faults of large and ailing runs: long absences, cold starts, and what an operator does to a cluster under load.

The operator follows docs/troubleshooting.md and docs/recovery.md, and nothing else.
"""

from __future__ import annotations

import contextlib
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from random import Random
from typing import TYPE_CHECKING

from . import actions
from .actions import Victim
from .adoption import MAINTENANCE_SECONDS, Story
from .client import Client, Turnstile
from .cluster import CONTROL_HOSTS, LEASE_SECONDS, RECOVERY_SECONDS, Stuck, ails
from .machines import RACKS, SCRATCH, Host, sh
from .schedule import COMBINED, DISK_AILMENTS, Fault

if TYPE_CHECKING:
    from .nemesis import Nemesis


class Operations:
    """Each public method carries out the fault of its name."""

    def __init__(self, nemesis: Nemesis):
        self._nemesis, self._cluster, self._workload = nemesis, nemesis.cluster, nemesis.workload
        self._control = self._cluster.hosts[:CONTROL_HOSTS]
        self._changing_members = threading.Lock()

    def long_absence(self, fault: Fault, rng: Random) -> None:
        """A host, most often a member of etcd, is off, frozen or cut off for many leases or over a minute."""
        host = rng.choice([*self._members(), rng.choice(self._cluster.hosts)])
        leave = rng.choice([actions.power_loss, actions.pause_host, actions.partition])
        nemesis = self._nemesis
        with (
            nemesis.having([host]),
            nemesis.recording(fault, [host]),
            leave(self._cluster, Victim([host]), rng),
        ):
            time.sleep(rng.choice([20, 70]))

    def cold_start(self, fault: Fault, rng: Random) -> None:
        """All power fails, a disk may be lost, and the hosts come back one by one, in any order."""
        hosts = self._cluster.hosts
        with self._nemesis.undisturbed(), self._nemesis.recording(fault, hosts):
            with actions.power_loss(self._cluster, Victim(hosts), rng):
                if rng.random() < 0.7:
                    self._spoil_disk(rng.choice(self._members()), rng)
            for host in rng.sample(hosts, len(hosts)):
                self._cluster.start([host])
                time.sleep(rng.uniform(0, 4))

    def drain(self, fault: Fault, rng: Random) -> None:
        """A host's nodes are drained. Their folders are then destroyed, and another host's disk with them."""
        with self._whole(fault):
            doomed = self._nemesis.doom(rng.choice(self._cluster.hosts))
            drained = rng.choice([host for host in self._cluster.hosts if host is not doomed])
            nodes = [node["name"] for node in self._nemesis.look()["nodes"] if node["host"] == drained.name]
            for node in nodes:
                self._insist("drain", node)
            drained.kill()
            for node in nodes:
                shutil.rmtree(drained.disk.path / node)
            self._spoil_disk(doomed, rng)
            self._cluster.start(self._cluster.hosts)
            for node in nodes:
                self._insist("drain", node, "--undo")
            self._nemesis.recover()

    def drain_and_depose(self, fault: Fault, rng: Random) -> None:
        """A coordinator that holds no file of its job is deposed, so that nothing but its lease can stop its commit.

        One that holds a file loses its membership with its lease, and the check of the holders refuses it first.
        """
        status = self._nemesis.look()
        _, pid = self._cluster.coordinator(status) or (None, None)
        nodes = [node["name"] for node in status["nodes"] if node["pid"] == pid]
        for node in nodes:
            self._insist("drain", node)
        self._nemesis.depose(fault, rng)
        for node in nodes:
            self._insist("drain", node, "--undo")

    def replace_member(self, fault: Fault, rng: Random) -> None:
        """A member of etcd, dead or alive, is moved to a spare host, while other faults may strike."""
        with self._changing_members:
            # Not the last status known, which may be from before an earlier move.
            members = self._cluster.etcd_hosts(self._until("status", self._nemesis.client.status))
            old, new = rng.choice(members), rng.choice([h for h in self._control if h not in members])
            command = ("etcd", "replace", old.name, new.name)
            with self._nemesis.having([old]), self._nemesis.recording(fault, [old, new]):
                if rng.random() < 0.7:
                    old.kill()
                self._kestrel(*command)
            self._insist(*command)

    def exodus(self, fault: Fault, rng: Random) -> None:
        """Two members move to the last two control hosts. Then the third loses its disk while those are away.

        That leaves the first three hosts with stale data or none. They must not act as etcd.
        """
        first, last = self._control[:3], self._control[3:]
        with self._whole(fault):
            for new in (host for host in last if host not in self._members()):
                old = next(host for host in self._members() if host in first)
                old.kill()
                self._insist("etcd", "replace", old.name, new.name)
            if rng.random() < 0.7:  # The former members return, and learn that they are no longer wanted.
                self._nemesis.recover()
                time.sleep(3)
            batch, third = self._workload.new_batch(), self._members()[0]
            self._workload.persist(lambda: self._nemesis.client.ingest(batch))
            if rng.random() < 0.5:
                with actions.power_loss(self._cluster, Victim(self._cluster.hosts), rng):
                    pass
            with actions.pause_host(self._cluster, Victim(last), rng):
                self._spoil_disk(third, rng, [actions.empty_disk])
                self._cluster.start(first)
                time.sleep(12)

    def restore(self, fault: Fault, rng: Random) -> None:
        """A backup is made, a batch is acknowledged and a job committed, and the catalog goes back.

        The steady clients wait meanwhile, since a restore is meant to undo their drops and deletions. Once the
        orphans are adopted, every promise must hold as if nothing had happened.
        """
        backup, workload = SCRATCH / f"backup-{fault.seed}", self._workload
        client = replace(self._nemesis.client, turnstile=Turnstile())
        with self._whole(fault):
            members = self._members()
            with workload.client.turnstile.shut():
                story = Story(self._kestrel, self._until, self._nemesis.history, fault.seed)
                story.before_backup()
                self._insist("backup", backup)
                story.after_backup()
                batch, job = workload.new_batch(), workload.new_job(rng)
                workload.persist(lambda: client.ingest(batch))
                workload.run(client, job)
                client.export(job)
                if rng.random() < 0.6:
                    self._destroy_catalog(rng.sample(members, rng.choice([2, 3])))
                self._insist("restore", backup, "--overwrite", on=rng.choice(self._control))
                story.after_restore()
                self._until("whole after a restore", lambda: not ails(self._json("status")))
                self._until(
                    "the list of orphans", lambda: self._are_orphans(f"batch b{batch} ", f"job {job}")
                )
                self._insist("orphans", "adopt", "--all")
                self._insist("orphans", "discard", "--all", "--last-copy")
                client.batches()
                client.export(job)

    def old_members_return(self, fault: Fault, rng: Random) -> None:
        """The members are replaced while the catalog is restored, moves to the other two control hosts, and acknowledges a batch.

        Then they return with their disks, while the new members are frozen or off. Two clients try them: one
        that has seen the restored catalog, and one that has not. Whatever either is told must stand. The
        second also runs a job, which is run again once all is well, and must not then have other rows.
        """
        cluster, workload, backup = self._cluster, self._workload, SCRATCH / f"backup-{fault.seed}"
        client = replace(self._nemesis.client, turnstile=Turnstile())
        blank = {**client.environment, "XDG_STATE_HOME": str(SCRATCH / f"state-{fault.seed}")}
        with self._whole(fault), workload.client.turnstile.shut():
            old = cluster.etcd_hosts(self._until("status", lambda: self._json("status")))
            new = [host for host in self._control if host not in old]
            self._insist("backup", backup)
            with actions.power_loss(cluster, Victim(old), rng):
                founder = rng.choice(new)
                if self._kestrel("restore", backup, on=founder).returncode != 7:
                    raise Stuck("a restore went without the members")
            with self._stand_ins(old):
                self._insist("restore", backup, on=founder)
                members = cluster.etcd_hosts(self._until("status", lambda: self._json("status")))
                for host in (host for host in new if host not in members):
                    self._insist("etcd", "replace", next(h.name for h in members if h in old), host.name)
            batch = workload.new_batch()
            self._until("an ingest after a restore", lambda: client.ingest(batch).ok)
            with rng.choice([actions.pause_host, actions.power_loss])(cluster, Victim(new), rng):
                cluster.start(old)
                time.sleep(10)
                newcomer, job = replace(client, name="newcomer", environment=blank), workload.new_job(rng)
                for each in (newcomer, client):
                    each.ingest(workload.new_batch())
                    each.batches()
                if newcomer.run(job, workload.jobs[job]).ok:
                    newcomer.export(job)
            cluster.start(cluster.hosts)
            self._until("whole after a restore", lambda: not ails(self._json("status")))
            client.batches()
            if workload.run(client, job).ok:
                client.export(job)

    def loss_after_an_ailment(self, fault: Fault, rng: Random) -> None:
        """A disk fails under its running host. Once `status` says that no file is short of a copy, that disk
        and the files of another host are destroyed together. Only a copy that was really rebuilt is left.
        """
        cluster, nemesis, ailment = self._cluster, self._nemesis, rng.choice(DISK_AILMENTS)
        with self._whole(fault):
            sick = nemesis.doom(rng.choice(cluster.hosts))
            other = rng.choice([host for host in cluster.hosts if host is not sick])
            nodes = [node["name"] for node in nemesis.look()["nodes"] if node["host"] == other.name]
            with actions.ACTIONS[ailment](cluster, Victim([sick]), rng):
                if ailment == "emptied disk":
                    time.sleep(2 * LEASE_SECONDS)
                else:
                    self._until(f"the notice of a {ailment}", lambda: self._counts_for_nothing(sick))
                batch = self._workload.new_batch()
                self._until(f"an ingest beside a {ailment}", lambda: nemesis.client.ingest(batch).ok)
                self._until(f"the repair of a {ailment}", self._has_all_copies)
                other.kill()
                for node in nodes:
                    shutil.rmtree(other.disk.path / node)
                sh("sync", "--file-system", other.disk.path)
            if ailment != "emptied disk":  # That one is in use again.
                self._spoil_disk(sick, rng, [actions.empty_disk])
            nemesis.recover()

    def lasting_cut(self, fault: Fault, rng: Random) -> None:
        """Two hosts of several nodes cannot reach each other until a batch is stored and a job has been verified.

        It is the only fault meanwhile: beside the loss of a third host's disk it would rightly leave etcd no quorum.
        """
        one, other = rng.sample(self._cluster.hosts, 2)
        nemesis, workload = self._nemesis, self._workload
        with self._whole(fault), one.dropping(f"ip saddr {other.address}", f"ip daddr {other.address}"):
            workload.ingest_once(nemesis.client)
            job = workload.new_job(rng, regions=8, **COMBINED)
            if workload.run(nemesis.client, job).ok:
                workload.persist(lambda: nemesis.client.verify(job))

    def lose_a_rack(self, fault: Fault, rng: Random) -> None:
        """A rack loses its power and its disks, and stays away until a batch is stored and a job has committed.

        Every rack has a member of etcd. With three copies, the host that has none is taken from another rack instead.
        """
        nemesis, cluster, workload = self._nemesis, self._cluster, self._workload
        with self._whole(fault):
            hosts = nemesis.aim(fault, nemesis.catch(fault, rng), rng).hosts
            if cluster.copies == 3:
                hosts[1] = rng.choice([host for host in cluster.hosts[RACKS:] if host not in hosts])
            with actions.power_loss(cluster, Victim(hosts), rng):
                nemesis.let_go(fault)
                for host in hosts:
                    with actions.disk_out(cluster, host):
                        host.disk.format()
                workload.ingest_once(nemesis.client)
                self._until(
                    "a job without the rack", lambda: workload.run(nemesis.client, workload.new_job(rng)).ok
                )
            nemesis.recover()

    def restore_under_load(self, fault: Fault, rng: Random) -> None:
        """The catalog goes back while the clients ingest, run and read, and one keeps repeating a committed job.

        Only their drops and deletions wait, since a restore is meant to undo those.
        """
        backup, workload, history = SCRATCH / f"backup-{fault.seed}", self._workload, self._nemesis.history
        client, adopted = self._nemesis.client, threading.Event()

        def repeat(job: str, client: Client, _: Random) -> None:
            while not adopted.wait(0.2):
                if client.run(job, workload.jobs[job]).ok:
                    client.export(job)

        with self._whole(fault), client.removals.shut():
            members = self._members()
            self._insist("backup", backup)
            workload.ingest_once(client)
            workload.run(client, job := workload.new_job(rng))
            client.export(job)
            workload.ingest_once(client)  # so that the job would have other rows if it ran anew
            workload.spawn(f"repeat-{fault.seed}", partial(repeat, job))
            workload.spawn(f"bait-{fault.seed}", workload.submit)
            time.sleep(rng.uniform(0, 3))
            since = history.now()
            try:
                if rng.random() < 0.4:
                    self._destroy_catalog(rng.sample(members, 2))
                self._insist("restore", backup, "--overwrite", on=rng.choice(self._control))
                workload.spawn(f"early-{fault.seed}", workload.submit)
                self._until("whole after a restore", lambda: not ails(self._json("status")))
                workload.spawn(f"late-{fault.seed}", workload.submit)
                time.sleep(rng.uniform(0, 3))
                self._insist("orphans", "adopt", "--all")
                with client.turnstile.shut():  # A command from before the restore may yet leave an orphan.
                    time.sleep(MAINTENANCE_SECONDS)
                    self._insist("orphans", "adopt", "--all")
                    self._insist("orphans", "discard", "--all", "--last-copy")
            finally:
                adopted.set()
                history.note("restore", since=since)
            client.batches()
            client.export(job)

    def _counts_for_nothing(self, host: Host) -> bool:
        status = self._json("status")
        return bool(status) and all(
            n["state"] in ("failing", "down") for n in status["nodes"] if n["host"] == host.name
        )

    def _has_all_copies(self) -> bool:
        status = self._json("status")
        return bool(status) and not status["short_of_copies"]

    @contextlib.contextmanager
    def _stand_ins(self, hosts: list[Host]) -> Iterator[None]:
        """Empty machines without nodes have the names of those hosts. Then they are off, with their old disks."""
        for host in hosts:
            entries = list(host.disk.path.glob(f"{host.name}*"))
            (host.disk.path / "replaced").mkdir()
            for entry in entries:
                entry.rename(host.disk.path / "replaced" / entry.name)
        self._cluster.start(hosts, "--no-nodes", "--linger")
        yield
        for host in hosts:
            host.kill()
            self._cluster.before_reboot(host)
            for entry in list(host.disk.path.glob(f"{host.name}*")):
                shutil.rmtree(entry)
            for entry in list((host.disk.path / "replaced").iterdir()):
                entry.rename(host.disk.path / entry.name)
            (host.disk.path / "replaced").rmdir()

    def _destroy_catalog(self, hosts: list[Host]) -> None:
        """The data of those members. No other host is restarted."""
        for host in hosts:
            host.kill()
        for host in hosts:
            shutil.rmtree(host.disk.path / host.name / "etcd")
        self._cluster.start(hosts)

    def _are_orphans(self, *names: str) -> bool:
        owners = [orphan["owner"] or "" for orphan in self._json("orphans") or ()]
        return all(any(name in owner for owner in owners) for name in names)

    @contextlib.contextmanager
    def _whole(self, fault: Fault) -> Iterator[None]:
        """Waits until the cluster has recovered, and keeps other faults away."""
        with self._changing_members, self._nemesis.undisturbed():
            self._nemesis.recover()
            with self._nemesis.recording(fault, self._cluster.hosts):
                yield

    def _members(self) -> list[Host]:
        return self._cluster.etcd_hosts(self._nemesis.look())

    def _spoil_disk(self, host: Host, rng: Random, ways=(actions.empty_disk, actions.old_disk)) -> None:
        with rng.choice(ways)(self._cluster, Victim([self._nemesis.doom(host)]), rng):
            pass

    def _kestrel(self, *arguments: object, on: Host | None = None) -> subprocess.CompletedProcess:
        since, done = self._nemesis.history.now(), self._cluster.operate(*arguments, on=on)
        said = {"exit": done.returncode, "said": done.stderr[-300:]}
        self._nemesis.history.note("operator", " ".join(map(str, arguments)), since, **said)
        return done

    def _json(self, command: str):
        done = self._kestrel(command, "--json")
        return None if done.returncode else json.loads(done.stdout)

    def _insist(self, *arguments: object, on: Host | None = None) -> None:
        self._until(f"kestrel {arguments}", lambda: not self._kestrel(*arguments, on=on).returncode)

    def _until(self, what: str, probe: Callable):
        history = self._nemesis.history
        since = history.now()
        while not (found := probe()):
            if history.now() > since + RECOVERY_SECONDS:
                history.note("stuck", since=since, why=f"the operator never got past {what}")
                raise Stuck(what)
            time.sleep(1)
        return found
