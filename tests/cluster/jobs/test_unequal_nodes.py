"""One small node does not set the size of every other's work."""

from dataclasses import replace

import kestrel
import numpy as np


def test_a_job_leaves_out_a_small_node_only_if_that_is_faster(start_cluster):
    cluster = start_cluster(4, 4, "--memory=1GiB", "--cores=2", confine=False)
    points = np.random.default_rng(0).standard_normal((100_000, 4), np.float32)
    kestrel.connect(cluster.file).ingest("points", points, ids=np.arange(len(points)))
    *others, last = cluster.config.nodes.values()

    def run(job: str, **size) -> tuple[set[str], str]:
        cluster.down()
        replace(cluster.config, nodes=cluster.config.nodes | {last.name: replace(last, **size)}).save()
        cluster.up()
        cluster.kestrel("run", "points", f"--job={job}", "--regions=16", "--quiet")
        report = kestrel.connect(cluster.file).result(job).report
        return {span["node"] for span in report["timeline"]}, report["digest"]

    working, digest = run("enough-memory", memory=900 << 20)
    assert last.name in working
    assert run("one-core", cores=1) == ({node.name for node in others}, digest)
