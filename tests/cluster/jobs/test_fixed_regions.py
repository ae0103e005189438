"""A job whose regions are fixed may pass its limit on replication, but not in silence."""

import kestrel
import numpy as np


def test_regions_that_pass_the_limit_are_warned_of(start_cluster):
    cluster = start_cluster(2)
    client = kestrel.connect(cluster.file)
    client.ingest("cards", np.random.default_rng(0).standard_normal((10_000, 24), np.float32))
    planned = cluster.kestrel("plan", "cards", "--regions=8").stderr
    said = cluster.kestrel("run", "cards", "--job=night", "--regions=8", "--quiet").stderr
    report = client.result("night").report
    assert report["replication"] > 2 and "over the limit of 2" in planned
    assert "over the limit of 2" in report["plan"]["warning"] and report["warning"] in said
