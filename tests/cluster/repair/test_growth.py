"""A cluster that has grown spreads its files as one that was founded at that size."""

import random
from dataclasses import replace

import pytest
from kestrel.cluster.host import copysets

from tests.cluster.host.test_topology import file


def test_a_cluster_that_grows_from_five_hosts_to_twelve_forms_more_copysets(init):
    cluster = init(5)
    cluster.kestrel("add-host", cluster.dir, *(f"host{number}=127.0.0.1" for number in range(5, 12)))
    assert sorted(map(cluster.config.copyset, cluster.config.hosts)) == [*"000000", *"111111"]


@pytest.mark.parametrize("hosts", [3, 8])
def test_add_host_names_no_copyset_that_the_order_of_the_file_gives(init, hosts):
    cluster = init(hosts)
    cluster.kestrel("add-host", cluster.dir, "added=127.0.0.1")
    assert "added" in cluster.config.hosts and "copyset =" not in cluster.file.read_text()


@pytest.mark.parametrize("racks", ["a" * 30, "abc" * 10, "aab" * 10])
@pytest.mark.parametrize("founders", [3, 8, 11, 16])
def test_an_added_host_moves_no_other_unless_all_then_name_their_copysets(racks, founders):
    config = file(racks[:founders])
    for size in range(founders + 1, len(racks)):
        grown = replace(config, hosts=copysets.joined(config, file(racks[:size]).hosts | config.hosts))
        has_moved = any(grown.copyset(host) != config.copyset(host) for host in config.hosts)
        assert not has_moved or all(host.copyset for host in grown.hosts.values())
        config = grown


def test_no_copyset_is_split_off_into_one_rack():
    for seed in range(50):
        draw = random.Random(seed)
        racks = "abab" + "".join(draw.choices("abc", [10, 1, 1], k=30))
        config = file(racks[:4])
        for size in range(5, len(racks)):
            config = replace(config, hosts=copysets.joined(config, file(racks[:size]).hosts | config.hosts))
            for name in set(map(config.copyset, config.hosts)):
                mates = [host.rack for host in config.hosts.values() if config.copyset(host.name) == name]
                assert len(mates) >= 4 and len(set(mates)) >= 2, seed


def test_an_empty_host_in_the_larger_of_two_racks_is_given_files(start_rig):
    rig = start_rig(5, None, "--racks=2", maintenance_seconds=0.5)
    for node in ("node3", "node4"):  # That leaves two hosts in the first rack, and one in the second.
        rig.kestrel("drain", node)
    for number in range(10):
        rig.client.ingest("cards", rig.points(20_000, 20_000 * number, dim=192))
    rig.kestrel("drain", "node4", "--undo")
    rig.until(lambda: any(name.endswith(".parquet") for name in rig.on_disk("node4")))
