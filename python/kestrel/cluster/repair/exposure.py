"""What the loss of each rack would cost now, for `kestrel status`."""

from collections import defaultdict
from collections.abc import Mapping

from kestrel.cluster.membership import present
from kestrel.cluster.repair.health import Files
from kestrel.runtime.member import Member


def by_rack(
    rack_of: Mapping[str, str], answering: Mapping[str, Member], files: Files, voters: list[str]
) -> list[dict[str, object]]:
    """Each named rack, with the files that no other serves, and whether etcd would lose its quorum with it.

    `rack_of` is by host, and `voters` are the hosts of etcd's members.
    """
    owners: dict[str, list[str]] = defaultdict(list)
    for _, owner, file in files:
        racks = {rack_of[holder.host] for holder in present(file.nodes, answering)}
        if len(racks) == 1:
            owners[racks.pop()].append(owner)
    hosts: dict[str, list[str]] = defaultdict(list)
    for host, rack in rack_of.items():
        hosts[rack].append(host)
    return [
        {
            "name": rack,
            "hosts": names,
            "files_only_here": len(owners[rack]),
            "would_lose": sorted(set(owners[rack])),
            "would_stop_etcd": 2 * len({*voters} & {*names}) >= len(voters) > 0,
        }
        for rack, names in hosts.items()
        if rack
    ]
