"""Shard sizes and the ring, at sizes that no test cluster reaches."""

import json
import random
from collections import Counter
from itertools import combinations, pairwise
from pathlib import Path

import pytest
from kestrel.cluster.catalog.manifest import DurableFile, Manifest
from kestrel.cluster.config import Config, Host, Settings
from kestrel.cluster.storage.placement import Ring
from kestrel.io.sharding import shard_bounds
from kestrel.runtime.member import Member

ROWS_MAX = 1 << 19


def hosts(*node_counts: int) -> dict[str, str]:
    return {f"n{host}-{node}": f"h{host}" for host, count in enumerate(node_counts) for node in range(count)}


def member(name: str, host: str, *rest) -> Member:
    return Member(name, host, "", 0, "", 1, 0, "", 1, "", 0, *rest)


@pytest.mark.parametrize(
    ("rows", "dataset_rows", "nodes", "shards"),
    [
        (1, 1, 32, 1),
        (20_000, 20_000, 8, 8),
        (4_000_000, 4_000_000, 32, 32),
        (50_000_000, 50_000_000, 32, 96),
        (60_000_000, 60_000_000, 32, 128),
        (3_000_000, 1_200_000_000, 400, 6),
        (200_000, 200_000_000, 1000, 1),
    ],
)
def test_a_batch_is_cut_evenly_and_no_finer_than_spreading_needs(rows, dataset_rows, nodes, shards):
    bounds = shard_bounds(rows, ROWS_MAX, dataset_rows, nodes)
    sizes = [stop - start for start, stop in pairwise(bounds)]
    assert (bounds[0], bounds[-1], len(sizes)) == (0, rows, shards)
    assert max(sizes) <= min(ROWS_MAX, min(sizes) + 1)


@pytest.mark.parametrize("node_counts", [(1, 1), (1, 1, 1), (2, 2), (3, 2, 1), (4,) * 100])
def test_both_copies_are_balanced_and_never_share_a_host(node_counts):
    host_of = hosts(*node_counts)
    ring = Ring([member(*each) for each in host_of.items()], "cards")
    pairs = [ring.holders(slot) for slot in range(5, 5 + 6 * len(host_of))]
    assert all(host_of[first] != host_of[second] for first, second in pairs)
    assert set(Counter(first for first, _ in pairs).values()) == {6}
    seconds = Counter(second for _, second in pairs)
    assert seconds.keys() == host_of.keys() and set(seconds.values()) <= {5, 6, 7}


def test_a_host_with_most_of_the_nodes_still_never_holds_both_copies():
    host_of = hosts(5, 1)
    ring = Ring([member(*each) for each in host_of.items()], "cards")
    assert all(len({host_of[node] for node in ring.holders(slot)}) == 2 for slot in range(60))


def test_the_other_copies_of_a_nodes_shards_are_scattered():
    host_of = hosts(*(4,) * 100)
    ring = Ring([member(*each) for each in host_of.items()], "cards")
    partners = {node: set() for node in host_of}
    for first, second in map(ring.holders, range(2400)):
        partners[first].add(second)
        partners[second].add(first)
    assert min(map(len, partners.values())) >= 9  # Of its 12 files.


@pytest.mark.parametrize(("racks", "copies"), [(1, 2), (2, 2), (20, 2), (1, 3), (20, 3)])
def test_400_hosts_keep_copies_in_different_racks_evenly_and_few_pairs_share_a_file(racks, copies):
    machines = [Host(f"h{n}", "", 0, Path(), rack=f"r{n * racks // 400}") for n in range(400)]
    config = Config(Path(), Settings("", copies=copies), {host.name: host for host in machines}, {})
    members = [
        member(h.name, h.name, h.rack, config.copyset(h.name), copies, min(racks, 2)) for h in machines
    ]
    files = list(map(Ring(members, "cards").holders, range(2400)))
    assert {len(set(holders)) for holders in files} == {copies}
    assert {len({config.hosts[host].rack for host in holders}) for holders in files} == {min(racks, copies)}
    loads = Counter(host for holders in files for host in holders).values()
    assert 5 * copies <= min(loads) <= max(loads) <= 7 * copies
    pairs = {pair for holders in files for pair in combinations(sorted(holders), 2)}
    assert len(pairs) / (400 * 399 / 2) < 0.008


def test_the_manifest_of_the_largest_result_fits_a_transaction():
    rng = random.Random(0)
    nodes = [f"node-{index:03}" for index in range(1000)]
    files = [
        DurableFile(
            f"home-rows-{index:05}.parquet",
            rng.randrange(1 << 27),
            f"{rng.getrandbits(128):032x}",
            rng.randrange(1 << 20),
            tuple(rng.sample(nodes, 2)),
        )
        for index in range(20_000)
    ]
    encoded = json.dumps(Manifest("a result", files).encode())
    assert len(encoded) < 1 << 20
    assert Manifest.decode(json.loads(encoded)).files == files
