"""Figures that are coarser than they should be."""

import kestrel
import numpy as np

from tests.known.marks import known


@known("a set is measured from its lowest id, which need not be a vector that the bot repeats")
def test_a_stray_point_does_not_narrow_a_group():
    points = np.random.default_rng(0).standard_normal((5000, 8), np.float32)
    points[:201] = 0
    points[:201, 0] = [0.0005] + [0] * 100 + [0.002] * 100
    (group,) = kestrel.knn(points, scores=True).report["duplicate_groups"]
    assert abs(group["k_distance"] - 0.002) < 1e-6


@known("measures are capped at the largest float32")
def test_points_beside_the_largest_floats_are_ranked_by_their_distance():
    points = np.random.default_rng(0).standard_normal((500, 8), np.float32) / 100
    points[0, 0], points[1, 1] = 2e38, 3e38
    found = kestrel.knn(points, scores=True)
    assert found.scores[1] > found.scores[0]
