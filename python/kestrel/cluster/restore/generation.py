"""Begins a generation of the catalog: the first, which is empty, or a later one from a backup.

It is prepared on one host, as an etcd of one member that no client can reach, and appears there by one rename.
The other hosts then join it as they would after the loss of a disk. It has a cluster id of its own, so etcd
itself refuses the members of any other generation.
"""

from __future__ import annotations

import contextlib
import os
import re
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from kestrel import _native
from kestrel.cluster.config import CONTROL_HOSTS, Config
from kestrel.cluster.etcd.client import Delete, Etcd, Put
from kestrel.cluster.etcd.cold_start import START_EVERY_SEAT, VOTERS, Report, seats
from kestrel.cluster.etcd.connection import connect_urls
from kestrel.cluster.etcd.ctl import etcdctl_at
from kestrel.cluster.etcd.disk import EtcdDisk, ask_hosts
from kestrel.cluster.etcd.fence import RESTORED
from kestrel.cluster.etcd.members import DESIRED_MEMBERS, REACHED
from kestrel.cluster.etcd.retirement import RetiredHosts
from kestrel.cluster.etcd.server import ALONE, SERVER_ENV, find_binary, server_command
from kestrel.cluster.processes import ProcessRegistry, as_flags, environment
from kestrel.core.files import sync
from kestrel.errors import ConflictError, InputError, UnavailableError

#: Runs the command that follows until its own input ends, as that does however its parent dies.
_WHILE_INPUT_LASTS = ("/bin/sh", "-c", 'trap : HUP INT TERM; "$@" & read -r line; kill $!; wait', "sh")


def ask_all(config: Config) -> dict[str, Report]:
    """The report of every seat. A stopped host of a cluster on this machine is read from its disk."""
    reports = ask_hosts(config)
    silent = [
        name for name in seats((host.name for host in config.control_hosts), reports) if name not in reports
    ]
    if remote := [name for name in silent if not config.hosts[name].is_on_loopback]:
        raise UnavailableError(f"{', '.join(remote)} may hold a catalog: {START_EVERY_SEAT}")
    for name in silent:
        reports[name] = EtcdDisk(config, name).report()._replace(retired=RetiredHosts(config, name).read())
    return reports


def found(config: Config, host: str) -> list[str]:
    """Founds etcd on `host`, which is this machine, unless that was ever done. Returns its members' hosts."""
    registry = ProcessRegistry(config, host).create()
    if registry.lock("founding") is None:
        raise ConflictError("etcd is being founded at this moment")
    if used := [name for name, report in ask_all(config).items() if not report.is_blank]:
        remedy = "start its members, or if their disks are gone, `kestrel restore` a backup"
        raise ConflictError(f"etcd was founded before, as {', '.join(used)} can tell: {remedy}")
    hosts = [each.name for each in config.control_hosts[:VOTERS]]
    # On one host only, so that two operators cannot each found an etcd at the same moment.
    if host != hosts[0]:
        raise InputError(f"this is {host}: run the command on the first host, {hosts[0]}")
    with new_generation(registry) as catalog:
        want_members(catalog, hosts)
    return hosts


def want_members(draft: Etcd, hosts: list[str]) -> None:
    """Names the members of a catalog that `new_generation` has yielded."""
    saved = draft.get(DESIRED_MEMBERS)
    draft.put(
        DESIRED_MEMBERS, {"generation": saved.value["generation"] if saved else 0, "hosts": sorted(hosts)}
    )


@contextlib.contextmanager
def new_generation(registry: ProcessRegistry, after: int = 0, *restore: str) -> Iterator[Etcd]:
    """Yields the new catalog to be edited, and hands it to the host's supervisor unless that raises.

    The caller must `want_members`. `after` is the latest generation known. `restore` are the arguments of
    etcd's `snapshot restore`, for a catalog that does not begin empty.
    """
    config, host, disk = registry.config, registry.host, EtcdDisk(registry.config, registry.host.name)
    disk.folder.mkdir(parents=True, exist_ok=True)
    if disk.incoming.exists():
        raise ConflictError(
            f"{disk.incoming} waits for {host.name} to start: start it, or remove that folder"
        )
    with tempfile.TemporaryDirectory(prefix=".draft-", dir=disk.folder) as draft:
        options = {
            "name": host.name,
            "data-dir": Path(draft, "data"),
            "initial-cluster": f"{host.name}={host.etcd_peer_url}",
            "initial-advertise-peer-urls": host.etcd_peer_url,
            "initial-cluster-token": os.urandom(16).hex(),
        }
        if restore:
            tool = [find_binary(config, "etcdutl", "etcdctl"), "snapshot", "restore"]
            done = subprocess.run(
                [*tool, *restore, *as_flags(options)], env=environment(), capture_output=True, check=False
            )
            if done.returncode:
                raise InputError(f"etcd cannot restore that: {done.stderr.decode().strip()[-200:]}")
        with _private_etcd(registry.create(), options, bool(restore)) as etcd:
            yield etcd
            _native.failpoint("restore.drafted")
            # The clock only tells apart two generations that began in ignorance of each other.
            saved = etcd.get(DESIRED_MEMBERS).value
            generation = max(after + 1, saved["generation"] + 1, int(time.time()))
            if restore:
                # Each host has numbers of its own, so that one of several restores in the same second wins.
                generation += (config.control_hosts.index(host) - generation) % CONTROL_HOSTS
            desired = Put(DESIRED_MEMBERS, saved | {"generation": generation})
            etcd.txn(then=[desired, Delete(REACHED, True), Delete(RESTORED, True)], idempotent=True)
            if restore:
                etcd.put(f"{RESTORED}{generation}", generation)
        note = Report(generation, saved["hosts"], is_voter=True, is_unstarted=bool(restore))
        disk.save(note, options["data-dir"])
        for folder, _, _ in os.walk(draft):
            sync(folder)
        options["data-dir"].rename(disk.incoming)
        for folder in (disk.folder, host.dir, host.dir.parent):
            sync(folder)


@contextlib.contextmanager
def _private_etcd(registry: ProcessRegistry, options: dict, is_restored: bool) -> Iterator[Etcd]:
    # Bound but not listening, it keeps outgoing connections off the port, and lets etcd bind that too.
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    url = f"https://127.0.0.1:{reservation.getsockname()[1]}"
    command = server_command(registry, options | ALONE | {"listen-client-urls": url})
    with (
        reservation,
        registry.open_log("etcd") as log,
        subprocess.Popen(
            [*_WHILE_INPUT_LASTS, *command],
            env=environment(SERVER_ENV),
            stdin=subprocess.PIPE,
            stdout=log,
            stderr=log,
        ),
    ):
        etcd = connect_urls(registry.config, [url], patience=60)
        if etcd.alarms():
            _lift_alarms(registry.config, etcd, url)
        yield etcd
        if is_restored:
            _end_leases(registry.config, etcd, url)


def _end_leases(config: Config, etcd: Etcd, url: str) -> None:
    """A lease that had no key at the backup may have had one since, and its holder would never miss that."""
    listing = etcdctl_at(
        config, [url], ["lease", "list", "--command-timeout=1m"], capture_output=True, text=True
    )
    for lease in re.findall(r"^[0-9a-f]{16}$", listing.stdout, re.MULTILINE):
        etcd.revoke(int(lease, 16))


def _lift_alarms(config: Config, etcd: Etcd, url: str) -> None:
    """A backup holds the alarms that were on, which refuse every write, and the history that filled its quota."""
    compact = ["compact", "--physical", str(etcd.txn(fast=True).revision)]
    for command in (compact, ["defrag"], ["alarm", "disarm"]):
        # Compacting fails if it was done already, and whatever else fails shows at the first write.
        etcdctl_at(config, [url], ["--command-timeout=10m", *command], capture_output=True)
