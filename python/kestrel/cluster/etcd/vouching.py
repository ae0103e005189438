"""`kestrel etcd vouch`: an operator's word that some disks are no old copies, and that no restore has replaced them.

The word goes to the supervisors that are running, and only their memory holds it. So it speaks for no host that
starts later, and cannot come back with a disk.
"""

import json
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import disk
from kestrel.cluster.etcd.cold_start import latest_generation
from kestrel.cluster.etcd.fence import Fence
from kestrel.core.parallel import in_parallel
from kestrel.errors import ConflictError, InputError, UnavailableError

#: Where a host supervisor takes a `Word`, from the full credential alone.
PATH = "/etcd-vouch"
#: How long a host has to read its member's log.
_TAKING_SECONDS = 30


class Word(NamedTuple):
    """What every control host that is on is told."""

    #: The hosts whose disks are current.
    hosts: Sequence[str]
    #: The newest restore that any host which answered knows of, or 0. There has been none since.
    seen: int


def vouch(config: Config, hosts: Sequence[str]) -> None:
    """Lets the members on `hosts` start without those that are away. Refuses a word that is known to be false."""
    if others := [host for host in hosts if config.host(host) not in config.control_hosts]:
        raise InputError(f"only the first five hosts can hold etcd's data, and not {', '.join(others)}")
    reports = disk.ask_hosts(config)
    unheard = [host.name for host in config.control_hosts if host.name not in reports]
    list(in_parallel(partial(_refuse_another_release, config), unheard))
    if silent := [host for host in hosts if host not in reports]:
        raise UnavailableError(
            f"there is no answer from {', '.join(silent)}: start `kestrel host` there first"
        )
    latest = max(1, latest_generation(reports), Fence.of_user(config).seen())
    if stale := [host for host in hosts if reports[host].generation < latest]:
        raise ConflictError(
            f"etcd's data on {', '.join(stale)} is missing, or a restore has replaced it: nothing was vouched for"
        )
    word = json.dumps(Word(hosts, max(report.seen for report in reports.values())))

    def tell(name: str) -> None:
        web.ask(config, config.hosts[name], PATH, word, _TAKING_SECONDS)

    list(in_parallel(tell, reports))


def _refuse_another_release(config: Config, name: str) -> None:
    """A host that the upgrade has missed could found a second catalog, by the rules of its own release."""
    try:
        web.ask(config, config.hosts[name], disk.PATH)
    except UnavailableError as error:
        if str(error).endswith(web.OTHER_RELEASE):
            raise ConflictError(f"{name} {web.OTHER_RELEASE}; nothing was vouched for") from None
