"""`kestrel backup` and `kestrel restore`: the catalog, through etcd's own snapshots.

A backup holds no points and no results, only the records of where they are.
"""

from __future__ import annotations

import contextlib
import signal
import time
from collections.abc import Sequence
from pathlib import Path

from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Delete, Etcd, Get, connect, connect_to
from kestrel.cluster.etcd import generation as etcd_generation
from kestrel.cluster.etcd import members as etcd_members
from kestrel.cluster.etcd.ctl import etcdctl
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.members import DESIRED_MEMBERS
from kestrel.cluster.etcd.quorum import is_superseded, latest_generation, successors
from kestrel.cluster.jobs import records
from kestrel.cluster.processes import ProcessRegistry
from kestrel.cluster.storage import keys
from kestrel.core.files import sync
from kestrel.errors import ConflictError, InputError, NotFoundError, UnavailableError

_INTERRUPTED = (
    "the catalog was restored from a backup made while it ran; see `kestrel orphans`, or run it again"
)


def backup(config: Config, file: Path) -> None:
    """Replaces `file` by a snapshot that holds everything acknowledged or committed before the call."""
    if not file.parent.is_dir():
        raise NotFoundError(f"there is no folder {file.parent}")
    problem = "no member of etcd answers"
    for host in etcd_members.members(config, connect(config)):
        with contextlib.suppress(UnavailableError):
            # Through the log, so this member has caught up.
            connect_to(config, [host], 0).get(DESIRED_MEMBERS)
            done = etcdctl(config, [host], ["snapshot", "save", str(file)], capture_output=True, text=True)
            if not done.returncode:
                return sync(file.parent)
            problem = done.stderr.strip().rpartition("\n")[2]
    raise UnavailableError(f"no backup was made: {problem}")


def restore(config: Config, host: str, source: Path, without: Sequence[str], overwrite: bool) -> bool:
    """Begins a new catalog on `host`, which is this machine, from a backup or from a member's data folder.

    `without` are control hosts that are switched off. Returns True once the new members vote, or False at
    once if they are not running.
    """
    is_disk = source.is_dir()
    snapshot = source / "member" / "snap" / "db" if is_disk else source
    if not snapshot.is_file():
        raise NotFoundError(f"{source} is neither a backup nor the data folder of a member of etcd")
    if config.host(host) not in config.control_hosts or host in without:
        raise InputError(f"{host} cannot be a member of etcd: run this on one of the first five hosts")
    try:
        reports = etcd_generation.ask_all(config, [config.host(name).name for name in without])
    except UnavailableError as error:
        raise UnavailableError(f"{error}, or see that it is switched off and pass --without") from None
    with contextlib.suppress(UnavailableError):
        if not overwrite and connect(config, patience=2).get(DESIRED_MEMBERS):
            raise ConflictError("etcd is working, and may be newer: pass --overwrite to go back all the same")
    latest = latest_generation(reports)
    hosts = successors(reports, host, [each.name for each in config.control_hosts], without)
    etcd_members.require_known(config, hosts)

    registry, arguments = (
        ProcessRegistry(config, host),
        [str(snapshot), f"--skip-hash-check={str(is_disk).lower()}"],
    )
    with contextlib.ExitStack() as stack:
        if is_disk and (member := registry.find("etcd")):  # Its database must not change while it is read.
            member.signal(signal.SIGSTOP)
            stack.callback(member.signal, signal.SIGCONT)
        catalog = stack.enter_context(
            etcd_generation.new_generation(registry, hosts, latest, *arguments, without=without)
        )
        if not catalog.get("identity"):
            raise InputError(f"{source} is not a backup of this cluster; nothing was changed")
        _end_what_was_running(catalog)
        for node in config.nodes.values():
            catalog.put(keys.unheard(node.name), node.host)
    if not {*reports} - {*without} <= {*ask_hosts(config)}:
        return False
    deadline = time.monotonic() + 60
    while any(is_superseded(r, latest + 1) for r in ask_hosts(config).values()):
        if time.monotonic() > deadline:
            raise UnavailableError("some hosts have not yet set their old catalog aside: see their logs")
        time.sleep(0.1)
    etcd_members.wait_for_voters(config, hosts)
    connect(config).get(DESIRED_MEMBERS)  # So that this user's fence knows the new generation.
    return True


def _end_what_was_running(catalog: Etcd) -> None:
    """What was under way at the backup may have finished since, so its folders become orphans, not garbage."""
    for entry in catalog.list(keys.WRITING):
        catalog.delete(keys.known(entry.key.removeprefix(keys.WRITING)))
    for job in map(records.Job.decode, catalog.list(keys.JOBS)):
        if job.is_active:
            catalog.txn(then=[job.put(state=records.FAILED, error=_INTERRUPTED)], idempotent=True)
    everything = catalog.txn(
        then=[Delete(keys.WRITING, True), Get("", True, keys_only=True)], idempotent=True
    )
    # Every node, worker, coordinator and head of Ray then starts afresh, whether or not its host was restarted.
    for lease in {entry.lease for entry in everything.reads[0]} - {0}:
        catalog.revoke(lease)
