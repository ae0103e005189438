"""Which servers a client of etcd talks to, and with what credential."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from typing import NamedTuple

from kestrel import _native
from kestrel.cluster.config import Config
from kestrel.cluster.etcd.client import PATIENCE_SECONDS, Etcd
from kestrel.cluster.etcd.fence import Fence
from kestrel.errors import KestrelError

#: The largest request that the cluster's own etcd takes. A commit needs about 48 bytes for each file.
OWN_REQUEST_BYTES_MAX = 8 << 20
#: etcd's default, which is all that can be assumed of one that the user brings.
OUTSIDE_REQUEST_BYTES_MAX = 3 << 19
#: How long an address has to say which member it leads to.
_FIND_SECONDS = 5.0


def connect(config: Config, patience: float = PATIENCE_SECONDS, fence: Fence | None = None) -> Etcd:
    """Connects lazily. A read-only credential gets a client that can only read, by way of the hosts.

    A host's processes pass the host's `fence`. The default is the user's. The client serves one generation
    of the catalog.
    """
    secrets, fence = config.secrets, fence or Fence.of_user(config)
    if secrets.read_only:
        from kestrel.cluster.etcd.gateway import Gateway

        return Gateway(config, patience, fence)
    if urls := config.settings.etcd_endpoints:
        etcd = Etcd(_outside_client(config, urls), config.settings.id, patience)
        etcd.member_clients = cache(lambda: [_outside_client(config, [url]) for url in urls])
        etcd.find_members = partial(_find_members, config)
        etcd.seconders = _Advertised(len(urls)) if len(urls) > 2 else None
        return etcd
    hosts = config.control_hosts
    first = os.getpid() % min(3, len(hosts))  # Spreads clients over the usual members.
    return connect_to(config, [host.name for host in hosts[first:] + hosts[:first]], patience, fence).anew()


def _find_members(config: Config, etcd: Etcd) -> list[_native.EtcdClient]:
    """A connection to each listed address of the user's own etcd that answers, and to the other members that it gives."""
    listed = config.settings.etcd_endpoints
    ids, given = set(), []
    # A proxy may not pass these on, or may give itself as the only member.
    with contextlib.suppress(KestrelError):
        ids = {member for member, *_ in etcd.call(etcd.client.members, idempotent=True)}
        given = [url for urls in etcd.call(etcd.client.client_urls, idempotent=True) for url in urls]
    scheme = listed[0].partition("//")[0]
    urls = dict.fromkeys([*listed, *(url for url in given if url.startswith(scheme))])
    clients = [_outside_client(config, [url]) for url in urls]
    with ThreadPoolExecutor(len(clients)) as pool:
        statuses = list(pool.map(lambda client: client.status(_FIND_SECONDS), clients))
    found = []
    for url, client, status in zip(urls, clients, statuses, strict=True):
        # A given address such as localhost may lead to another etcd.
        if status and (url in listed or status[0] in ids):
            found.append(client)
            ids.discard(status[0])
    return found


def _is_only_voter(etcd: Etcd, member: object) -> bool:
    """A proxy may give itself as the only member, but not under the id of one."""
    members = etcd.call(etcd.client.members, idempotent=True)
    return [voter for voter, _, is_learner in members if not is_learner] == [member]


class _Advertised(NamedTuple):
    """The seconders of the user's own etcd, of whose addresses so many are `listed`."""

    listed: int

    def are_needless(self, etcd: Etcd, member: object, addresses: int) -> bool:
        """One fault may silence one address. If all the rest lead to one member, there may be no way to another."""
        with contextlib.suppress(KestrelError):  # A proxy may not pass the question on.
            return addresses >= self.listed - 1 or _is_only_voter(etcd, member)
        return False

    def find(self, etcd: Etcd) -> Iterable[Etcd]:
        return etcd.with_every_member().each_member()


class _Relayed(NamedTuple):
    """The seconders of the cluster's own etcd: its members as the hosts reach them, so that one cut stops nothing."""

    config: Config

    def are_needless(self, etcd: Etcd, member: object, addresses: int) -> bool:
        return _is_only_voter(etcd, member)

    def find(self, etcd: Etcd) -> Iterable[Etcd]:
        from kestrel.cluster.etcd.gateway import relays

        return relays(self.config, etcd)


def _outside_client(config: Config, urls: list[str]) -> _native.EtcdClient:
    parts = ("ca", "cert", "key") if urls[0].startswith("https:") else ()
    return _native.EtcdClient(urls, tuple(config.secrets.read(f"etcd-{part}.pem") for part in parts) or None)


def request_bytes_max(config: Config) -> int:
    """The largest request that this cluster's etcd is sure to take, which bounds a commit."""
    return OUTSIDE_REQUEST_BYTES_MAX if config.settings.etcd_endpoints else OWN_REQUEST_BYTES_MAX


def connect_to(config: Config, hosts: Sequence[str], patience: float, fence: Fence | None = None) -> Etcd:
    """A client of just those members of the cluster's own etcd that run on `hosts`."""
    etcd = connect_urls(config, [config.hosts[name].etcd_url for name in hosts], patience, fence)
    if len(config.control_hosts) > 1:
        etcd.seconders = _Relayed(config)
    if len(hosts) > 1:
        each = [name for name in config.hosts if name in hosts]
        etcd.member_clients = cache(lambda: [connect_to(config, [name], 0).client for name in each])
    return etcd


def connect_urls(config: Config, urls: list[str], patience: float, fence: Fence | None = None) -> Etcd:
    """A client of servers that hold this cluster's certificates, whichever generation they are of."""
    client = _native.EtcdClient(urls, (config.secrets.authority, *config.secrets.identity()))
    return Etcd(client, config.settings.id, patience, fence).across_restores()
