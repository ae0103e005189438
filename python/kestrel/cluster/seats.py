"""Which control hosts should win the elections of Ray's head and of the coordinator: those with the least other work.

See journal/designs/control-seats.md.
"""

from __future__ import annotations

from typing import NamedTuple

from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd
from kestrel.cluster.etcd.members import DESIRED_MEMBERS

#: The start that a host has over those with the next greater burden.
START_SECONDS = 3.0


class Burden(NamedTuple):
    """What a control host runs already. Burdens compare by these fields, in this order."""

    #: Only in a large cluster, where a member takes half of a core.
    has_busy_member: bool
    #: One host's loss should not take both Ray's head and the coordinator.
    has_head: bool


class Seating:
    """The burdens of the control hosts, as they were when it was made."""

    def __init__(self, config: Config, etcd: Etcd, head_host: str | None = None) -> None:
        desired = etcd.get(DESIRED_MEMBERS, fast=True) if config.period_scale > 1 else None
        members = desired.value["hosts"] if desired else ()
        # Of two hosts, each must be able to succeed the other at once.
        head_host = head_host if len(config.hosts) > 2 else None
        self._burdens = {
            host.name: Burden(host.name in members, host.name == head_host) for host in config.control_hosts
        }

    def better_than(self, host: str) -> set[str]:
        """The control hosts with a smaller burden."""
        return {other for other, burden in self._burdens.items() if burden < self._burdens[host]}

    def handicap(self, host: str, former: str | None = None) -> float:
        """How many seconds `host` leaves a vacant seat to others. It does not wait for the host that has just lost it."""
        return START_SECONDS * len({self._burdens[other] for other in self.better_than(host) - {former}})
