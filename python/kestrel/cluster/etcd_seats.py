"""Which hosts are members of the cluster's own etcd."""

from __future__ import annotations

from typing import NamedTuple

from kestrel.cluster.config import Config, Host
from kestrel.cluster.etcd import Etcd


class Seat(NamedTuple):
    id: int
    host: str
    learner: bool


def peer_url(host: Host) -> str:
    return f"https://{host.ip}:{host.etcd_peer_port}"


def seats(config: Config, etcd: Etcd) -> list[Seat]:
    names = {peer_url(host): host.name for host in config.control_hosts}
    return [Seat(id, names.get(url, url), learner) for id, url, learner in etcd.call(etcd.client.members)]
