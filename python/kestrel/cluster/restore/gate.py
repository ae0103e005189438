"""A restored catalog answers no command until it has had a second voter, or all control hosts answer. See `etcd.write_offs` for why.

It never goes back to one voter, so one look before a command is enough. Nodes look for themselves, as they join.
"""

import time

from kestrel.cluster import topology
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd, Get
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.cluster.etcd.fence import RESTORED
from kestrel.cluster.etcd.members import REACHED
from kestrel.cluster.etcd.write_offs import VOTERS_MIN
from kestrel.errors import UnavailableError

_RETRY_SECONDS = 0.2


def doubt(config: Config, etcd: Etcd) -> str | None:
    """Why this catalog may not answer, and the remedy. In a cluster of two hosts, a restore never goes without one unasked."""
    if config.settings.etcd_endpoints:
        return None
    gets = [Get(prefix, prefix=True, keys_only=True) for prefix in (RESTORED, REACHED)]
    restores, voters = etcd.txn(then=gets, fast=True).reads
    if not restores or len(voters) >= VOTERS_MIN:
        return None
    config, generation = topology.whole(config, etcd), int(restores[0].key.removeprefix(RESTORED))
    if len(config.hosts) <= VOTERS_MIN or _have_all_yielded(config, generation):
        return None
    return (
        "the restored catalog has only one member, and another may run on the other hosts: "
        "start a second host, and `kestrel etcd add HOST`"
    )


def _have_all_yielded(config: Config, generation: int) -> bool:
    """Whether every control host answers now, has recorded that restore, and holds no other catalog."""
    reports = ask_hosts(config).values()
    return len(reports) == len(config.control_hosts) and all(
        report.seen == generation and report.generation in (0, generation) for report in reports
    )


def passed(config: Config, etcd: Etcd) -> Etcd:
    """`etcd`, once there is no `doubt`. Raises if that takes longer than its patience."""
    deadline = time.monotonic() + etcd.patience
    while reason := doubt(config, etcd):
        if time.monotonic() > deadline:
            raise UnavailableError(reason)
        time.sleep(_RETRY_SECONDS)
    return etcd
