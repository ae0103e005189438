"""Which servers a client of etcd talks to, and with what credential."""

from __future__ import annotations

import copy
import os
from collections import Counter
from collections.abc import Sequence
from functools import cache

from kestrel import _native
from kestrel.cluster.config import Config
from kestrel.cluster.etcd.client import PATIENCE_SECONDS, Etcd
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.etcd.quorum import VOTERS

#: The largest request that the cluster's own etcd takes. A commit needs about 48 bytes for each file.
OWN_REQUEST_BYTES_MAX = 8 << 20
#: etcd's default, which is all that can be assumed of one that the user brings.
OUTSIDE_REQUEST_BYTES_MAX = 3 << 19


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
        return etcd
    hosts = config.control_hosts
    first = os.getpid() % min(3, len(hosts))  # Spreads clients over the usual members.
    return connect_to(config, [host.name for host in hosts[first:] + hosts[:first]], patience, fence).anew()


def with_every_member(config: Config, etcd: Etcd) -> Etcd:
    """The same client, with a second opinion from the members of the user's own etcd that `--etcd` does not list.

    Their addresses may be out of reach, so this suits only a vote that would otherwise have too few members.
    """
    listed = config.settings.etcd_endpoints
    if not 0 < len(listed) < VOTERS:
        return etcd
    given = etcd.call(etcd.client.client_urls, idempotent=True)
    # An address that several give, as they may give localhost, would count one member twice.
    uses, scheme = Counter(url for urls in given for url in urls), listed[0].partition("//")[0]
    own = ([url for url in urls if uses[url] == 1 and url.startswith(scheme)] for urls in given)
    clients, wider = [_outside_client(config, urls) for urls in own if urls], copy.copy(etcd)
    wider.member_clients = lambda: clients
    return wider if len(clients) > len(listed) else etcd


def _outside_client(config: Config, urls: list[str]) -> _native.EtcdClient:
    parts = ("ca", "cert", "key") if urls[0].startswith("https:") else ()
    return _native.EtcdClient(urls, tuple(config.secrets.read(f"etcd-{part}.pem") for part in parts) or None)


def request_bytes_max(config: Config) -> int:
    """The largest request that this cluster's etcd is sure to take, which bounds a commit."""
    return OUTSIDE_REQUEST_BYTES_MAX if config.settings.etcd_endpoints else OWN_REQUEST_BYTES_MAX


def connect_to(config: Config, hosts: Sequence[str], patience: float, fence: Fence | None = None) -> Etcd:
    """A client of just those members of the cluster's own etcd that run on `hosts`."""
    etcd = connect_urls(config, [config.hosts[name].etcd_url for name in hosts], patience, fence)
    if len(hosts) > 1:
        each = [name for name in config.hosts if name in hosts]
        etcd.member_clients = cache(lambda: [connect_to(config, [name], 0).client for name in each])
    return etcd


def connect_urls(config: Config, urls: list[str], patience: float, fence: Fence | None = None) -> Etcd:
    """A client of servers that hold this cluster's certificates, whichever generation they are of."""
    client = _native.EtcdClient(urls, (config.secrets.authority, *config.secrets.identity()))
    return Etcd(client, config.settings.id, patience, fence).across_restores()
