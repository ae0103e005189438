"""The Local Outlier Factor, against scikit-learn's and beside piles of duplicates."""

import kestrel
import numpy as np
import pytest
from sklearn.neighbors import LocalOutlierFactor

PILE = 500


def cloud(rows: int, dim: int) -> np.ndarray:
    return np.random.default_rng(dim).standard_normal((rows, dim)).astype(np.float32)


def with_pile() -> np.ndarray:
    """A cloud, an outlier in row 0, and then a pile in the cloud's middle."""
    points = cloud(4000, 3)
    points[0] = 30
    return np.vstack([points, np.zeros((PILE, 3), np.float32)])


def reference(points: np.ndarray, k: int) -> np.ndarray:
    model = LocalOutlierFactor(n_neighbors=k, algorithm="kd_tree").fit(points.astype(np.float64))
    return -model.negative_outlier_factor_


@pytest.mark.parametrize(
    ("dim", "k", "regions"), [(2, 1, 5), (4, 20, 1), (4, 20, 13), (24, 7, 6), (3, 300, 40)]
)
def test_scores_equal_scikit_learns(dim, k, regions):
    points = cloud(5000, dim)
    found = kestrel.knn(points, k, scores=True, regions=regions)
    np.testing.assert_allclose(found.lof, reference(points, k), rtol=1e-5)


def test_regions_change_no_bit_of_a_score():
    one, many = (kestrel.knn(with_pile(), scores=True, regions=regions) for regions in (1, 17))
    np.testing.assert_array_equal(one.lof, many.lof)
    assert one.report["piles"] == many.report["piles"]


def test_a_pile_does_not_make_outliers_of_its_neighbours():
    found = kestrel.knn(with_pile(), scores=True, regions=4)
    assert found.lof.argmax() == 0
    assert found.lof[1:].max() < 4
    assert (found.lof[-PILE:] == 1).all()
    (pile,) = found.report["piles"]
    assert (pile["id"], pile["points"]) == (4000, PILE)
    assert pile["beside"] == (found.neighbors[:4000] >= 4000).all(axis=1).sum() > 0


def test_an_outlier_whose_neighbours_are_all_in_a_pile_is_named_with_that_pile():
    points = np.vstack([cloud(1000, 3), np.full((PILE, 3), 100), [[100, 100, 150]]]).astype(np.float32)
    found = kestrel.knn(points, scores=True, regions=3)
    assert found.lof[-1] == 1
    assert found.report["piles"] == [{"id": 1000, "points": PILE, "beside": 1, "farthest": [50, 1000 + PILE]}]


@pytest.mark.filterwarnings("ignore:Duplicate values")
def test_scikit_learns_formula_is_on_offer():
    found = kestrel.knn(with_pile(), scores="scikit-learn", regions=4)
    assert found.lof.max() > 1e7
    np.testing.assert_allclose(found.lof, reference(with_pile(), 20), rtol=1e-5)


@pytest.mark.parametrize("points", [[[1.0]], [[1.0], [1.0]], [[3e38] * 4, [-3e38] * 4, [0.0] * 4]])
def test_every_score_is_a_number(points):
    assert np.isfinite(kestrel.knn(np.float32(points), scores=True).lof).all()
