"""Nodes that hear only of their own manifests, as in a large cluster, keep their files as well as any."""

import os
import shutil

from kestrel.cluster import membership
from kestrel.cluster.catalog import catalog, keys
from kestrel.cluster.config import Config
from kestrel.cluster.etcd import Etcd, Get

from tests.cluster.conftest import Rig

AS_IF_LARGE = """import sys
if sys.orig_argv[1:4] == ["-m", "kestrel", "node"]:
    from kestrel.cluster.repair import maintenance

    maintenance._NODES_THAT_FOLLOW_ALL = 0
"""


def test_a_large_clusters_ingest_reads_all_nodes_once_and_its_files_are_kept(
    start_rig, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(AS_IF_LARGE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    rig: Rig = start_rig(4, 2)
    # The first node of a control host follows every manifest.
    node, other = (rig.config.nodes_on(host)[1].name for host in rig.config.hosts)
    reads, txn, seal_folder = [], Etcd.txn, catalog.seal_folder

    def noting(etcd, when=(), then=(), *rest, **options):
        reads.extend(then)
        return txn(etcd, when, then, *rest, **options)

    with monkeypatch.context() as patch:
        patch.setattr(Config, "period_scale", 6)
        patch.setattr(Etcd, "txn", noting)
        told = rig.client.ingest("cards", rig.points(8000))
    assert reads.count(Get(membership.STORES, prefix=True)) == 1
    shutil.rmtree(rig.path(node, told.folder), ignore_errors=True)
    rig.until(rig.is_settled)

    def as_an_earlier_release(*arguments, **options):
        return [write for write in seal_folder(*arguments, **options) if not write.key.startswith("news/")]

    monkeypatch.setattr(catalog, "seal_folder", as_an_earlier_release)
    untold = rig.client.ingest("cards", rig.points(8000, first_id=8000))
    assert rig.etcd.get(keys.news(other)).value["folder"] == told.folder
    rig.until((rig.config.nodes[other].dir / "labels" / f"{untold.folder}.sealed").exists)
    rig.kill(node)
    rig.until(rig.is_settled)
    for batch in (told, untold):
        rig.client.drop("cards", batch.name)
    rig.until(lambda: not rig.on_disk(other))
