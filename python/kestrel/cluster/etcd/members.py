"""Which hosts are members of the cluster's own etcd, and the operator's way to change that."""

import contextlib
import json
import ssl
import time
from collections.abc import Iterable
from http.client import HTTPException
from typing import Any, NamedTuple
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError, Rejected
from kestrel.cluster.etcd.client import Etcd, Modified, Put
from kestrel.cluster.etcd.cold_start import VOTERS, may_be_members
from kestrel.cluster.etcd.connection import connect, connect_to
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.version import Version
from kestrel.cluster.processes import ProcessRegistry
from kestrel.errors import InputError, UnavailableError

#: The catalog's `generation`, the `hosts` that are to be members, and the old and the new host of the last `move`.
#: Only an operator's command writes it.
DESIRED_MEMBERS = "etcd/roster"  # The key keeps the name that existing catalogs have.
#: For each host that has voted in this generation, an index that its log has reached. A disk that has less is an old one.
REACHED = "etcd/reached/"
#: How many control hosts the cluster had when a member first served. For a cluster of 0.5, that is after its upgrade.
FOUNDED = "etcd/founded"
#: Where a host supervisor serves `known_hosts`.
KNOWN_HOSTS_PATH = "/known-hosts"
_CATCH_UP_SECONDS = 120


class EtcdMember(NamedTuple):
    """One entry of etcd's own list."""

    id: int
    is_learner: bool
    peer_url: str


def _by_host(config: Config, listed: Iterable[tuple[int, str, bool, str]]) -> dict[str, EtcdMember]:
    """A member has its host's name, whatever its address is now. Only one that has never started goes by that."""

    def host_of(url: str, name: str) -> str:
        there = (host.name for host in config.control_hosts if host.url(host.etcd_peer_port) == url)
        return name if name in config.hosts else next(there, name or url)

    return {host_of(url, name): EtcdMember(id, is_learner, url) for id, url, is_learner, name in listed}


def members(config: Config, etcd: Etcd) -> dict[str, EtcdMember]:
    """By host."""
    return _by_host(config, etcd.call(etcd.client.members, idempotent=True))


def _ask_peer(registry: ProcessRegistry, name: str, page: str) -> Any:
    """Asks that host at its port for peers, the only one that answers without a quorum."""
    authority, *identity = registry.certificate_files("etcd-peer")
    tls = ssl.create_default_context(cafile=authority)
    tls.load_cert_chain(*identity)
    direct = build_opener(ProxyHandler({}), HTTPSHandler(context=tls))
    host = registry.config.host(name)
    return json.load(direct.open(f"{host.url(host.etcd_peer_port)}/{page}", timeout=2))


def cluster_version(registry: ProcessRegistry, hosts: Iterable[str]) -> Version | None:
    """The version that all members have reached, from the first of `hosts` that answers and knows."""
    for name in hosts:
        with contextlib.suppress(OSError, ValueError, HTTPException, ConfigError):
            if version := Version.first_in(_ask_peer(registry, name, "version")["etcdcluster"]):
                return version
    return None


def members_known_to(registry: ProcessRegistry, name: str) -> dict[str, EtcdMember]:
    """The list that the member on that host has, even without a quorum."""
    listed = _ask_peer(registry, name, "members") or []  # None while it starts.
    rows = ((m["id"], m["peerURLs"][0], m.get("isLearner", False), m.get("name", "")) for m in listed)
    return _by_host(registry.config, rows)


def has_leader(config: Config, host: str) -> bool:
    """Whether the member on `host` answers, and follows a leader."""
    status = connect_to(config, [host], 0).client.status(1.0)
    return bool(status and status[1])


def known_hosts(registry: ProcessRegistry) -> str:
    """In JSON, the control hosts that this supervisor and its nodes all know. Each read the file as it started."""
    known = {host.name for host in registry.config.control_hosts}
    for node in registry.config.nodes_on(registry.host.name):
        if (found := registry.recall(node.name)) and found[0].alive:
            known &= set(found[1].get("control_hosts", known))
    return json.dumps(sorted(known))


def require_known(config: Config, new: Iterable[str]) -> None:
    """Refuses to make members of hosts that were appended while others ran, since those would never find them.

    Only control hosts need be asked: the rest were appended later still. One that is off reads the file as it starts.
    """
    stale = []
    for host in config.control_hosts:
        with contextlib.suppress(UnavailableError):
            if {*new} - {*json.loads(web.ask(config, host, KNOWN_HOSTS_PATH))}:
                stale.append(host.name)
    if stale:
        raise UnavailableError(
            f"some hosts have not read of the newest: copy {config.path.name} to them, and restart "
            f"{', '.join(stale)} one at a time; nothing was changed"
        )


def added_hosts(config: Config, etcd: Etcd) -> list[str]:
    """The control hosts that came after the founding. The second never counts, or one host could not grow to three."""
    founded = etcd.get(FOUNDED)
    return [host.name for host in config.control_hosts[max(2, founded.value) :]] if founded else []


def replace(config: Config, old: str | None, new: str) -> None:
    """Removes the member on `old`, if any, and returns once `new` votes. Safe to repeat, even with another `new`.

    The supervisor on `new` does the rest of etcd's procedure: it joins as a learner, and is then promoted.
    """
    etcd = connect(config)
    desired = etcd.get(DESIRED_MEMBERS)
    hosts = desired.value["hosts"]
    current = members(config, etcd)
    voters = [host for host, member in current.items() if not member.is_learner]
    # If a move was cut short, the seat is noted as that of a host which never took it.
    last_old, last_new = desired.value.get("move", (None, None))
    seat = last_new if old and old == last_old and last_new not in (*voters, new) else old
    staying = [host for host in hosts if host not in (seat, new)]
    if config.host(new) not in config.control_hosts or (new in hosts and seat in hosts):
        raise InputError(f"{new} must be one of the first five hosts, and none of {', '.join(hosts)}")
    is_repeat = (old, new) == (last_old, last_new) or (old in current and new in hosts)
    if len(staying) >= VOTERS or (seat and config.host(seat).name not in hosts and not is_repeat):
        raise InputError(f"etcd's members are {', '.join(hosts)}: name one of them to be replaced")
    if old and not staying:
        raise InputError(
            f"etcd has only one member, and nodes need two: `kestrel etcd add {new}` first; nothing was changed"
        )
    # One of only two voters leaves after its successor has come.
    together = [*staying, new, *(voters if len(voters) < VOTERS else ())]
    if not may_be_members(together, added := added_hosts(config, etcd)):
        raise InputError(
            f"only one of {', '.join(added)} can be a member, since a restore with an older {config.path.name} would "
            "not know of them: give the new machine the name of one of the first hosts instead; nothing was changed"
        )
    unwell = [host for host in staying if host not in voters or not has_leader(config, host)]
    if unwell := unwell + [new] * (not ask_hosts(config, [new])):
        raise UnavailableError(f"{' and '.join(unwell)} must be up and well first; nothing was changed")
    require_known(config, [new])
    write = Put(DESIRED_MEMBERS, desired.value | {"hosts": sorted([*staying, new]), "move": [old, new]})
    if not etcd.txn([Modified(DESIRED_MEMBERS, desired.modified)], [write]).succeeded:
        raise UnavailableError("somebody else has just changed etcd's members: see `kestrel status`")
    wait_for_voters(config, [*staying, new])


def _sees_voters(config: Config, host: str, hosts: list[str]) -> bool:
    """Whether the member on `host` has a leader, and lists all `hosts` as voters. Each member keeps its own list."""
    listed = members(config, connect_to(config, [host], 0))
    return all(each in listed and not listed[each].is_learner for each in hosts) and has_leader(config, host)


def _remove_unwanted(config: Config, etcd: Etcd) -> bool:
    """Removes a member that is no longer to be one, if two voters stay. False once there is no such member."""
    # In this order, since a host is wanted before it joins.
    current, wanted = members(config, etcd), etcd.get(DESIRED_MEMBERS).value["hosts"]
    unwanted = [member for host, member in current.items() if host not in wanted]
    for member in unwanted:
        if member.is_learner or sum(not each.is_learner for each in current.values()) >= VOTERS:
            etcd.call(etcd.client.remove, member.id)
            break
    return bool(unwanted)


def wait_for_voters(config: Config, hosts: list[str]) -> None:
    """Returns once each of `hosts` votes. Meanwhile it removes the members that they replace."""
    etcd, deadline = connect_to(config, hosts, 0), time.monotonic() + _CATCH_UP_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(UnavailableError, Rejected):
            is_settled = not _remove_unwanted(config, etcd)
            noted = {host for host, report in ask_hosts(config, hosts).items() if report.is_voter}
            if is_settled and all(host in noted and _sees_voters(config, host, hosts) for host in hosts):
                return
        time.sleep(0.1)
    raise UnavailableError(f"not all of {', '.join(hosts)} vote yet: see `kestrel status`, and their logs")
