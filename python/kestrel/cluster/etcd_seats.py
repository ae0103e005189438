"""Which hosts are members of the cluster's own etcd."""

from __future__ import annotations

import contextlib
import json
from typing import NamedTuple

from kestrel.cluster.config import Config, Host
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.processes import Site


class Seat(NamedTuple):
    id: int
    host: str
    learner: bool


def peer_url(host: Host) -> str:
    return f"https://{host.ip}:{host.etcd_peer_port}"


def _seat(config: Config, id: int, url: str, learner: bool) -> Seat:
    return Seat(id, next((host.name for host in config.control_hosts if peer_url(host) == url), url), learner)


def seats(config: Config, etcd: Etcd) -> list[Seat]:
    return [_seat(config, *member) for member in etcd.call(etcd.client.members)]


def seats_known_to(site: Site, host: Host) -> list[Seat]:
    """Asks at the port for peers, the only one that answers without a quorum."""
    import http.client
    import ssl

    authority, certificate, key = site.certificate_files("etcd")
    tls = ssl.create_default_context(cafile=authority)
    tls.load_cert_chain(certificate, key)
    connection = http.client.HTTPSConnection(host.ip, host.etcd_peer_port, timeout=2, context=tls)
    with contextlib.closing(connection):
        connection.request("GET", "/members")
        members = json.load(connection.getresponse())
    return [_seat(site.config, m["id"], m["peerURLs"][0], m.get("isLearner", False)) for m in members]
