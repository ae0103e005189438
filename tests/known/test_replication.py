"""Jobs without a fault that send more than their forecast, their limit or their report says."""

import numpy as np

from tests.known.marks import known_but_not_run
from tests.local.test_forecast import clusters, run_knn


@known_but_not_run("most crossings come from a few points in the tails, of which the probes hold a handful")
def test_a_job_with_heavy_tails_ends_near_its_forecast(tmp_path):
    """A job without a limit takes the direct exchange. The error depends on the draw, so there are several."""

    def excess(seed: int) -> float:
        random = np.random.default_rng(seed)
        centres = random.choice(random.standard_normal((200, 24)), 200_000)
        (folder := tmp_path / str(seed)).mkdir()
        points = centres + 0.1 * random.standard_t(2, centres.shape)
        report, _ = run_knn(folder, points, "--regions=39", "--max-replication=inf")
        return report["replication"] - report["forecast_replication"]

    assert max(map(excess, range(4))) < 0.2


@known_but_not_run("the points of a job of queries have no segments, so little memory means many regions")
def test_far_queries_with_little_memory_keep_the_limit(tmp_path):
    random = np.random.default_rng(0)
    np.save(queries := tmp_path / "queries.npy", random.standard_normal((700_000, 24), np.float32))
    options = f"--queries={queries}", "--k=1", "--memory=64MiB"
    report, _ = run_knn(tmp_path, clusters(random, 1_000_000), *options)
    assert report["replication"] <= 2, report["regions"]
