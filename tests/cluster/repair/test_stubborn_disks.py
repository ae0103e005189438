"""A disk that refuses one deletion or one write holds up nothing else."""

import subprocess

import pytest
from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog
from kestrel.cluster.catalog.manifest import DurableFile, Manifest
from kestrel.cluster.restore import labels


def test_an_undeletable_file_keeps_no_other_garbage_and_its_node_joins(start_rig):
    rig = start_rig(2)
    datasets = {rig.client.ingest(name, rig.points(100)).folder: name for name in ("cards", "loans")}
    first, second = sorted(datasets)
    file = rig.path("node1", min(rig.listed(first)))
    if subprocess.run(["chattr", "+i", file], check=False).returncode:
        pytest.skip("needs root, and a file system with immutable files")
    try:
        for folder in (first, second):
            rig.kestrel("drop", datasets[folder], "--all")
        rig.until(lambda: not rig.path("node1", second).exists())
        rig.kill("node1")
        rig.cluster.up()
        rig.until(lambda: "node1" in membership.members(rig.etcd))
    finally:
        subprocess.run(["chattr", "-i", file], check=True)
    rig.until(lambda: not file.exists())


def test_a_label_is_stored_though_eight_nodes_refuse_it(start_rig):
    rig = start_rig(10, 2)
    takers = {node.host: name for name, node in rig.config.nodes.items()}.values()
    refusers = tuple(rig.config.nodes.keys() - takers)
    rig.etcd.txn(then=catalog.open_folder("job-0"), idempotent=True)
    for node in refusers:
        rig.path(node).mkdir(exist_ok=True)
        rig.path(node, "job-0").touch()  # No folder can take its name.
    manifest = Manifest("a result", [DurableFile("rows", 1, "", 1, refusers)])
    labels.store_label(
        rig.config.store_client(), rig.etcd, "job-0", catalog.seal_folder("job-0", manifest, [])
    )
    assert all(any(rig.path(node, "job-0").iterdir()) for node in takers)
