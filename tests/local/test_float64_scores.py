"""The scores of float64 are right, or refused, where float32 cannot hold its distances."""

import kestrel
import numpy as np
import pytest
from kestrel.errors import InputError

POINTS = np.random.default_rng(0).normal(size=(400, 3))
POINTS[:30], POINTS[30:60], POINTS[77] = POINTS[0], POINTS[30] + 1e-4 * POINTS[30:60], 50
IDS = np.random.default_rng(1).permutation(400) + 7


@pytest.mark.parametrize("exponent", [-400, -166, -140, 127, 150, 400])
@pytest.mark.parametrize("options", [{"k": 10}, {"k": 1, "include_self": True}])
def test_the_default_score_is_the_same_at_any_scale(exponent, options):
    options = options | {"ids": IDS}
    expected = kestrel.knn(POINTS, scores=True, **options)
    points = np.ldexp(POINTS, exponent)
    found, unscored = (kestrel.knn(points, scores=scores, **options) for scores in (True, False))
    np.testing.assert_array_equal(found.scores, expected.scores)
    np.testing.assert_array_equal(found.is_local, expected.is_local)
    assert found.outliers(20)["id"] == expected.outliers(20)["id"]
    assert found.report["duplicate_groups"] == [
        group | {"k_distance": pytest.approx(group["k_distance"] * 2.0**exponent, rel=1e-6, abs=0)}
        for group in expected.report["duplicate_groups"]
    ]
    np.testing.assert_array_equal(found.distances, unscored.distances)
    assert found.report["digest"] == unscored.report["digest"]


@pytest.mark.parametrize(
    ("scores", "points"),
    [
        ("k-distance", POINTS * 1e-50),
        ("k-distance", POINTS * 1e45),
        ("lof", POINTS * 1e45),
        # Even float64 cannot hold the squares of these.
        ("combined", POINTS * 1e-200),
        ("combined", POINTS * 1e200),
        # No one scale suits all of these.
        ("combined", np.vstack([POINTS * 1e-50, POINTS * 1e45])),
        ("combined", np.vstack([POINTS, [[1.7e308] * 3]])),
        ("combined", np.column_stack([POINTS * 1e-50, np.full(400, 1e300)])),
    ],
)
def test_scores_that_no_scale_can_save_are_refused(scores, points):
    with pytest.raises(InputError, match="float32 cannot hold .*; scale the points"):
        kestrel.knn(points, 10, scores=scores)


def test_lof_needs_no_distance_that_is_far_below_its_guard():
    np.testing.assert_allclose(kestrel.knn(POINTS * 1e-50, 10, scores="lof").scores, 1)
