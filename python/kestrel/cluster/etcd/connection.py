"""Which servers a client of etcd talks to, and with what credential."""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial

from kestrel import _native
from kestrel.cluster.config import Config, Host
from kestrel.cluster.errors import ConfigError, Unseconded
from kestrel.cluster.etcd import majority
from kestrel.cluster.etcd.client import PATIENCE_SECONDS, Etcd
from kestrel.cluster.etcd.fence import Fence
from kestrel.cluster.etcd.parts import DEFAULT_REQUEST_BYTES_MAX
from kestrel.cluster.names import last_address, last_addresses
from kestrel.cluster.secrets import REISSUE
from kestrel.errors import KestrelError, UnavailableError

#: The largest request that the cluster's own etcd takes. A commit needs about 48 bytes for each file.
OWN_REQUEST_BYTES_MAX = 8 << 20
OUTSIDE_REQUEST_BYTES_MAX = DEFAULT_REQUEST_BYTES_MAX
#: How long an address has to say which member it leads to.
_FIND_SECONDS = 5.0
#: How long a start waits for the user's own etcd, before it goes on without having counted the members.
#: It outlasts an election that has to be repeated.
_START_SECONDS = 6.0
#: How often a client looks whether a member has a new address.
_NAMES_SECONDS = 20
#: Leases grow with the cluster, so that its renewals and checks cost etcd no more. See journal/designs/etcd-load.md.
_LEASE_SECONDS_PER_HOST = 0.3
#: Neither repair nor a job waits for a silent node's lease.
_LEASE_SECONDS_MAX = 60


def lease_for_size(config: Config) -> int:
    """The shortest lease, in seconds, that all the hosts of this cluster can keep up at once."""
    return min(int(_LEASE_SECONDS_PER_HOST * len(config.hosts)), _LEASE_SECONDS_MAX)


def connect(config: Config, patience: float | None = None, fence: Fence | None = None) -> Etcd:
    """Connects lazily. A read-only credential gets a client that can only read, by way of the hosts.

    A host's processes pass the host's `fence`. The default is the user's. The client serves one generation
    of the catalog. A user's client that is given no `patience` waits for a busy etcd for up to `stall_seconds`,
    and in a large cluster, where it queues behind more hosts, for some times as long.
    """
    etcd = _connect(
        config, PATIENCE_SECONDS if patience is None else patience, fence or Fence.of_user(config)
    )
    etcd.blames_credential = fence is None
    if patience is None and fence is None:
        etcd.patience_while_busy = config.settings.stall_seconds * config.period_scale
    return etcd


def _connect(config: Config, patience: float, fence: Fence) -> Etcd:
    last_addresses(host.address for host in config.control_hosts)  # Together, in case each lookup is slow.
    if config.secrets.read_only:
        from kestrel.cluster.etcd.gateway import Gateway

        return Gateway(config, patience, fence)
    if urls := config.settings.etcd_endpoints:
        etcd = Etcd(_outside_client(config, urls), config.settings.id, patience)
        etcd.member_clients = cache(lambda: [_outside_client(config, [url]) for url in urls])
        etcd.find_members = partial(_find_members, config)
        etcd.seconders, etcd.lease_seconds_min = _advertised, lease_for_size(config)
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


def _advertised(etcd: Etcd) -> Iterable[Etcd]:
    """The seconders of the user's own etcd: its members at every address that is listed, or that they advertise."""
    return etcd.with_every_member().each_member()


def _relayed(config: Config, etcd: Etcd) -> Iterable[Etcd]:
    """The seconders of the cluster's own etcd: its members as the hosts reach them, so that one cut stops nothing."""
    from kestrel.cluster.etcd.gateway import relays

    return relays(config, etcd)


def require_second_member(config: Config) -> None:
    """Refuses the user's own etcd if it has several members and only one can be reached, since it could confirm no change.

    An etcd that does not answer at all passes, so that a host may start first and wait for it.
    """
    if not config.settings.etcd_endpoints:
        return
    etcd, deadline = connect(config, _START_SECONDS), None
    # Members, and proxies' connections to them, come up one by one.
    while deadline is None or time.monotonic() < deadline:
        try:
            etcd.txn()
            majority.seconded(etcd, lambda member: member.txn().succeeded, True, "the cluster")
        except Unseconded:
            deadline = deadline or time.monotonic() + _START_SECONDS
            time.sleep(0.5)
            continue
        except UnavailableError:
            pass
        return
    raise ConfigError(
        "only one member of your etcd can be reached, and a second must confirm each change: list the members' "
        f"own addresses as etcd_endpoints in {config.path}, or let this machine reach those that they advertise"
    )


def _outside_client(config: Config, urls: list[str]) -> _native.EtcdClient:
    parts = ("ca", "cert", "key") if urls[0].startswith("https:") else ()
    tls = tuple(config.secrets.read(f"etcd-{part}.pem") for part in parts) or None
    try:
        return _native.EtcdClient(urls, tls, lease_for_size(config))
    except ValueError as error:
        remedy = "they must be in PEM, and the key must be the certificate's"
        if "CertVersion" in str(error):
            remedy = "sign the certificate with an extension such as extendedKeyUsage=clientAuth, for X.509 version 3"
        files = f"etcd-ca.pem, etcd-cert.pem and etcd-key.pem in {config.secrets.folder}"
        raise ConfigError(f"cannot use {files} ({error}): {remedy}") from None


def request_bytes_max(config: Config) -> int:
    """The largest request that this cluster's etcd is sure to take, which bounds a commit."""
    return OUTSIDE_REQUEST_BYTES_MAX if config.settings.etcd_endpoints else OWN_REQUEST_BYTES_MAX


def _urls(hosts: Sequence[Host]) -> list[str]:
    return [host.url(host.etcd_port) for host in hosts]


class _FollowsNames:
    """Stands for a native client of the members' last known addresses, and makes another when one of those changes."""

    def __init__(
        self, config: Config, hosts: list[Host], urls: list[str], client: _native.EtcdClient
    ) -> None:
        self._config, self._hosts, self.dialled, self._client = config, hosts, urls, client
        self._due = time.monotonic() + _NAMES_SECONDS

    def __getattr__(self, name: str) -> object:
        if (now := time.monotonic()) >= self._due:
            self._due = now + _NAMES_SECONDS
            if (urls := _urls(self._hosts)) != self.dialled:
                self.dialled, self._client = urls, connect_urls(self._config, urls, 0).client
        return getattr(self._client, name)


def connect_to(config: Config, hosts: Sequence[str], patience: float, fence: Fence | None = None) -> Etcd:
    """A client of just those members of the cluster's own etcd that run on `hosts`."""
    places = [config.host(name) for name in hosts]
    etcd = connect_urls(config, urls := _urls(places), patience, fence)
    native = etcd.client
    if any(last_address(host.address) != host.address for host in places):
        etcd.client = _FollowsNames(config, places, urls, etcd.client)
    etcd.lease_seconds_min = lease_for_size(config)
    if len(config.control_hosts) > 1:
        etcd.seconders = partial(_relayed, config)
    if len(hosts) > 1:
        each = [host for host in config.hosts.values() if host.name in hosts]
        etcd.member_clients = cache(lambda: [_member_client(config, host, native) for host in each])
    return etcd


def _member_client(config: Config, host: Host, elder: _native.EtcdClient) -> _native.EtcdClient:
    client = connect_to(config, [host.name], 0).client
    if config.period_scale > 1:  # Every ingest ends with a vote, and hundreds may end together.
        client.learn_from(elder)
    return client


def connect_urls(config: Config, urls: list[str], patience: float, fence: Fence | None = None) -> Etcd:
    """A client of servers that hold this cluster's certificates, whichever generation they are of."""
    tls = config.secrets.authority, *config.secrets.etcd_client_identity()
    try:
        client = _native.EtcdClient(urls, tls, lease_for_size(config))
    except ValueError as error:
        raise ConfigError(
            f"cannot use the certificates in {config.secrets.folder} ({error}): {REISSUE}"
        ) from None
    etcd = Etcd(client, config.settings.id, patience, fence)
    etcd.request_bytes_max = OWN_REQUEST_BYTES_MAX
    return etcd.across_restores()
