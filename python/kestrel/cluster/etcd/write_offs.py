"""Why two catalogs never both acknowledge: a restore goes without hosts that could run one only on an operator's word.

Every control host that a restore reaches gives up the old catalog before the new one starts. A catalog answers nothing
until it has two voters, each on a control host. So one host that is left out can do no harm by itself, and two can.
Nothing tells a dead host from one that is cut off, and disks forget, so the rule rests on no record of who is a member:
any two control hosts must be *written off*, with `kestrel etcd write-off`.

Like that of `vouching`, the word is held only in the memory of the running supervisors, so it cannot come back with an
old disk. Each forgets it once the host answers again. journal/designs/write-offs.md has the reasons.
"""

import json
from collections.abc import Collection, Iterable, Mapping, Sequence

from kestrel.cluster import web
from kestrel.cluster.config import Config
from kestrel.cluster.etcd.cold_start import Report
from kestrel.cluster.etcd.disk import ask_hosts
from kestrel.core.parallel import in_parallel
from kestrel.errors import ConflictError, InputError, UnavailableError

#: Where a host supervisor takes the names, from the full credential alone.
PATH = "/etcd-write-off"
#: A catalog answers nothing until it has this many voters.
VOTERS_MIN = 2


def left_out(known: Collection[str], reports: Mapping[str, Report], awaited: Collection[str]) -> set[str]:
    """Those of the `known` control hosts that may keep a catalog when a restored one starts.

    That one waits only for the hosts of its own host's file, which are `awaited`. Any other must have no data.
    """

    def gives_up(host: str) -> bool:
        return host in reports and (host in awaited or not reports[host].generation)

    return {host for host in known if not gives_up(host)}


def still_needed(
    silent: Collection[str], reports: Mapping[str, Report], rosters: Iterable[Collection[str]]
) -> list[str]:
    """Those of the `silent` control hosts that must yet be written off, before a catalog may begin without them.

    `rosters` are the sets of members that are or have been in force. Where one has only two, a single host is too many:
    it could go on with an old copy of the other's disk, or be restored on in turn.
    """
    is_half = any(len(roster) <= VOTERS_MIN and {*roster} & {*silent} for roster in rosters)
    if len(silent) < VOTERS_MIN and not is_half:
        return []
    return sorted({*silent} - written_off(reports))


def needed_by_a_second_voter(hosts: Collection[str], reports: Mapping[str, Report]) -> list[str]:
    """Those of the control `hosts` that must be written off before a restored catalog's only voter gains a second.

    A later restore may have gone without that voter, and the second's disk may have forgotten it. A host whose
    supervisor has run since before the catalog started has forgotten nothing, and need not ask.
    """
    return sorted({*hosts} - reports.keys() - written_off(reports))


def written_off(reports: Mapping[str, Report]) -> set[str]:
    """The hosts for which one of these supervisors holds an operator's word."""
    return {host for report in reports.values() for host in report.written_off or ()}


def remedy(hosts: Sequence[str]) -> str:
    """What to tell an operator about hosts that must yet be written off."""
    return (
        f"another catalog may be running on {', '.join(hosts)}: start them, or if you are sure that they are off, "
        f"first run `kestrel etcd write-off {' '.join(hosts)}`"
    )


def write_off(config: Config, hosts: Sequence[str]) -> None:
    """Gives every running control host the word that no catalog runs on `hosts`. It needs no catalog."""
    if others := [host for host in hosts if config.host(host) not in config.control_hosts]:
        raise InputError(f"only the first five hosts can be written off, and not {', '.join(others)}")
    if not (reports := ask_hosts(config)):
        raise UnavailableError("no control host answers: start `kestrel host` on those that are left")
    if up := [host for host in hosts if host in reports]:
        raise ConflictError(f"nothing was written off, since there is an answer from {', '.join(up)}")

    def tell(name: str) -> None:
        web.ask(config, config.hosts[name], PATH, json.dumps(hosts))

    list(in_parallel(tell, reports))
