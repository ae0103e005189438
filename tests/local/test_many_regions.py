"""A job makes no more regions than its points can fill, since their borders grow as a square."""

import kestrel
import numpy as np
import pytest


@pytest.mark.parametrize("has_queries", [False, True])
def test_a_region_for_each_point_is_lowered_to_one_for_sixteen(has_queries: bool) -> None:
    points = np.random.default_rng(0).standard_normal((3000, 2), np.float32)
    queries = points[:100] + np.float32(0.1) if has_queries else None
    whole, cut = (kestrel.knn(points, 3, queries=queries, regions=count, threads=2) for count in (1, 3000))
    assert 128 < cut.report["regions"] <= 3000 // 16
    assert np.array_equal(cut.neighbors, whole.neighbors)
