"""What dense spots cost a search by radius, and the verifier."""

import re
import subprocess
import sys

import kestrel
import numpy as np
from kestrel.verify import nearest

from tests.known.marks import known, known_but_not_run
from tests.local.test_memory import MEASURED


@known("the sieve works about the origin, where even float64 cannot tell a bot's points apart")
def test_the_verifier_measures_few_of_a_bots_points_for_each_query(monkeypatch):
    def counted(a, b):
        measured.append(len(a))
        return measure(a, b)

    random, ids = np.random.default_rng(0), np.arange(4000, dtype=np.uint64)
    spot = random.standard_normal(24, np.float32)
    bot = np.where(random.random((len(ids), 24)) < 0.1, np.nextafter(spot, np.float32(np.inf)), spot)
    claims = kestrel.Index(bot).search(bot[:50], 5)
    highest = claims.neighbors.max(axis=1).astype(np.uint64)
    queries = nearest.Queries(ids[:50], bot[:50], highest, claims.distances[:, -1], are_points=False)
    measured, measure = [], nearest.squared_distances
    monkeypatch.setattr(nearest, "squared_distances", counted)
    assert len(nearest.scan(queries, ids, bot, 5).query) == 50 * 5
    assert sum(measured) < 50 * len(bot) / 4


@known_but_not_run("each thread holds four million matches before they count against the memory")
def test_a_search_by_radius_on_many_threads_stays_within_memory(tmp_path):
    random = np.random.default_rng(0)
    points = random.random((600_000, 2), np.float32)
    points[:30_000] = random.random((10, 2), np.float32).repeat(3000, axis=0) + points[:30_000] / 10_000
    np.save(tmp_path / "in.npy", points)
    options = "--radius=0.001", "--threads=32", "--memory=400MiB", "--quiet"
    command = [sys.executable, "-c", MEASURED, "knn", tmp_path / "in.npy", tmp_path / "out", *options]
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", subprocess.check_output(command, text=True))[1]) >> 10
    assert peak_mib < 1.25 * 400
