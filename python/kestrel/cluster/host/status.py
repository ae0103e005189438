"""A picture of the machines, for `kestrel status`."""

from __future__ import annotations

import contextlib
import threading

from kestrel.cluster import topology
from kestrel.cluster.config import Config, Host
from kestrel.cluster.etcd import Etcd, compaction, connect_to
from kestrel.cluster.etcd.disk import ask_host, ask_hosts
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, members
from kestrel.cluster.membership import HEAD_KEY, FailingNode
from kestrel.cluster.processes import ProcessRegistry
from kestrel.errors import KestrelError
from kestrel.runtime.member import Member

#: A member that is silent for this long is shown as unwell. On a busy host a new connection alone can take a second.
_MEMBER_PATIENCE_SECONDS = 3.0


def describe(config: Config, etcd: Etcd, nodes: dict[str, Member], failing: dict[str, FailingNode]) -> dict:
    """The pids of supervisors, raylets and etcd are known only for the hosts of this machine."""
    head = etcd.get(HEAD_KEY, fast=True)
    racks = topology.read(etcd).racks | {member.host: member.rack for member in nodes.values()}
    return {
        "nodes": [
            _node(config, name, nodes.get(name), failing.get(name)) for name in {**config.nodes, **nodes}
        ],
        "hosts": [_host(ProcessRegistry(config, name), racks.get(name)) for name in config.hosts],
        "ray": {
            "head": head and head.value["host"],
            "address": head and head.value["address"],
            "pid": head and head.value.get("pid"),
            "epoch": head and head.created,
        },
        "etcd": etcd_members(config, etcd),
        "etcd_alarms": etcd.alarms(),
        "etcd_refuses_compaction": bool(etcd.get(compaction.REFUSED, fast=True)),
    }


def _node(config: Config, name: str, member: Member | None, failing: FailingNode | None) -> dict:
    known, running = member or config.nodes[name], member or failing
    return {
        "name": name,
        "host": known.host,
        "pid": running and running.pid,
        "state": "up" if member else "failing" if failing else "down",
        "disk_fault": failing and failing.fault,
        "dir": str(known.dir),
        "address": known.endpoint,
        "worker_pid": (member and member.worker_pid) or None,
    }


def _pid(registry: ProcessRegistry, name: str) -> int | None:
    process = registry.find(name)
    return process and process.pid


def _host(registry: ProcessRegistry, running_rack: str | None) -> dict:
    """`running_rack` is the one that the cluster goes by. None if it does not know the host."""
    pids = {
        "pid": _pid(registry, "supervisor"),
        "raylet_pid": _pid(registry, "raylet"),
        "etcd_pid": _pid(registry, "etcd"),
    }
    return {
        "name": registry.host.name,
        "address": registry.host.address,
        "dir": str(registry.host.dir),
        "rack": running_rack or registry.host.rack or None,
        "has_old_rack": bool(registry.host.rack) and running_rack not in (None, registry.host.rack),
        **pids,
    }


def why_no_quorum(config: Config) -> str | None:
    """What the hosts say that etcd is waiting for, if they say anything."""
    with contextlib.suppress(KestrelError):
        reports = ask_hosts(config)
        failures = [f"it cannot start on {host}: {r.failure}" for host, r in reports.items() if r.failure]
        if reasons := failures + [report.waiting for report in reports.values() if report.waiting][:1]:
            return f"etcd has no quorum: {'; '.join(reasons)}"
    return None


def etcd_members(config: Config, etcd: Etcd) -> list[dict]:
    """Each host that is a member of the cluster's own etcd, or is about to be."""
    if config.settings.etcd_endpoints or config.secrets.read_only:
        return []

    def examine(host: Host, row: dict) -> None:
        with contextlib.suppress(TypeError, KestrelError):  # No answer.
            member = connect_to(config, [host.name], 0)
            own_id, leader_id, _ = member.client.status(_MEMBER_PATIENCE_SECONDS)
            member.get(DESIRED_MEMBERS, fast=True)  # One whose disk is stuck gives its status, but no read.
            row.update(healthy=bool(leader_id) and row["voter"], leader=own_id == leader_id)

    def ask_why(host: Host, row: dict) -> None:
        if report := ask_host(config, host.name):
            row.update(failure=report.failure or None)

    rows, threads = [], []
    current = members(config, etcd)
    for name in sorted({*current, *etcd.get(DESIRED_MEMBERS, fast=True).value["hosts"]}):
        if host := config.hosts.get(name):
            is_voter = name in current and not current[name].is_learner
            place = {
                "host": host.name,
                "pid": _pid(ProcessRegistry(config, host.name), "etcd"),
                "dir": str(host.dir / "etcd"),
            }
            rows.append({**place, "voter": is_voter, "leader": False, "healthy": False, "failure": None})
            for question in (examine, ask_why):
                threads.append(threading.Thread(target=question, args=(host, rows[-1])))
                threads[-1].start()
    for thread in threads:
        thread.join()
    return rows
