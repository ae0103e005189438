"""The copysets of a cluster that grows."""

import itertools
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

from kestrel.cluster.config import COPYSET_HOSTS, Config, Host


def joined(config: Config, hosts: Mapping[str, Host]) -> dict[str, Host]:
    """Puts each of the `hosts` that `config` lacks in the smallest copyset, which splits once it is twice its size."""
    sets: dict[str, list[Host]] = defaultdict(list)
    for host in config.hosts.values():
        sets[config.copyset(host.name)].append(host)
    count = len(sets)
    for host in (host for host in hosts.values() if host.name not in config.hosts):
        *_, smallest = min((len(mates), _racks(mates).count(host.rack), name) for name, mates in sets.items())
        sets[smallest].append(host)
        if halves := _halves(sets[smallest]):
            free = next(name for name in map(str, itertools.count()) if name not in sets)
            sets[smallest], sets[free] = halves
    copyset = {host.name: name for name, mates in sets.items() for host in mates}
    # Hosts that name no copyset are dealt out by their number, so after a split all must name theirs.
    unchanged = config.hosts.keys() if len(sets) == count else ()
    dealt = replace(config, hosts=dict(hosts))
    if unchanged and all(dealt.copyset(name) == copyset[name] for name in hosts):
        return dealt.hosts
    return {
        name: host if name in unchanged else replace(host, copyset=copyset[name])
        for name, host in hosts.items()
    }


def _halves(hosts: Sequence[Host]) -> tuple[list[Host], list[Host]] | None:
    """None if the hosts are too few, or if a half would be left with one of their several racks."""
    by_rack = sorted(hosts, key=lambda host: host.rack)
    halves, racks = (by_rack[::2], by_rack[1::2]), min(2, len(set(_racks(hosts))))
    are_fit = all(len(half) >= COPYSET_HOSTS and len(set(_racks(half))) >= racks for half in halves)
    return halves if are_fit else None


def _racks(hosts: Sequence[Host]) -> list[str]:
    return [host.rack for host in hosts]
