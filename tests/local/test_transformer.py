"""`kestrel.KNeighborsTransformer` can stand in for scikit-learn's."""

import numpy as np
import pytest
import sklearn
from kestrel import KNeighborsTransformer
from kestrel.verify import brute_force
from scipy import sparse
from sklearn import neighbors
from sklearn.cluster import DBSCAN
from sklearn.manifold import TSNE
from sklearn.pipeline import make_pipeline
from sklearn.utils.estimator_checks import parametrize_with_checks
from threadpoolctl import threadpool_limits

RANDOM = np.random.default_rng(0)
CLOUDS = RANDOM.normal(size=(2300, 6)) + 9 * RANDOM.integers(3, size=(2300, 1))
FITTED, NEW = np.split(CLOUDS.astype(np.float32).astype(np.float64), [2000])


@parametrize_with_checks([KNeighborsTransformer(), KNeighborsTransformer(mode="connectivity", n_jobs=2)])
def test_estimator_checks(estimator, check):
    check(estimator)


@pytest.mark.parametrize("mode", ["distance", "connectivity"])
@pytest.mark.parametrize("k", [1, 20, 1500])
def test_graphs_equal_scikit_learns(mode, k):
    ours = KNeighborsTransformer(mode=mode, n_neighbors=k).fit(FITTED)
    theirs = neighbors.KNeighborsTransformer(mode=mode, n_neighbors=k, algorithm="kd_tree").fit(FITTED)
    for graph in (lambda t: t.transform(FITTED), lambda t: t.transform(NEW), lambda t: t.kneighbors_graph()):
        found, expected = graph(ours), graph(theirs)
        assert (type(found), found.shape) == (type(expected), expected.shape)
        np.testing.assert_array_equal(found.indptr, expected.indptr)
        np.testing.assert_array_equal(found.indices, expected.indices)
        np.testing.assert_allclose(found.data, expected.data, rtol=1e-14)


def test_ties_go_to_the_earlier_row_even_among_duplicates():
    points = RANDOM.integers(4, size=(400, 2)).astype(np.float32)
    distances, rows = KNeighborsTransformer(n_neighbors=22).fit(points).kneighbors()
    true_rows, true_distances = brute_force.neighbors(np.arange(400), points, 22, range(400))
    np.testing.assert_array_equal(rows, true_rows)
    np.testing.assert_array_equal(distances, true_distances, strict=True)


@pytest.mark.filterwarnings("error")
@threadpool_limits.wrap(1)  # OpenMP's barriers take minutes on a busy machine.
def test_it_feeds_other_estimators():
    def piped(last, k=20):
        return make_pipeline(KNeighborsTransformer(n_neighbors=k), last.set_params(metric="precomputed"))

    outliers = piped(neighbors.LocalOutlierFactor(novelty=True)).fit(FITTED)
    expected = neighbors.LocalOutlierFactor(novelty=True).fit(FITTED)
    np.testing.assert_allclose(outliers[-1].negative_outlier_factor_, expected.negative_outlier_factor_)
    np.testing.assert_allclose(outliers.score_samples(NEW), expected.score_samples(NEW))

    np.testing.assert_array_equal(
        piped(DBSCAN(eps=1.2), 200).fit_predict(FITTED), DBSCAN(eps=1.2).fit_predict(FITTED)
    )

    picture = piped(TSNE(perplexity=10, init="random", random_state=0), 31).fit_transform(NEW)
    nearest = KNeighborsTransformer().fit(picture).kneighbors(n_neighbors=1, return_distance=False)[:, 0]
    np.testing.assert_array_equal(np.round(NEW.mean(1) / 9), np.round(NEW[nearest].mean(1) / 9))


def test_the_sparse_interface_is_a_setting():
    with sklearn.config_context(sparse_interface="sparray"):
        assert isinstance(KNeighborsTransformer().fit_transform(NEW), sparse.csr_array)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"mode": "other"}, "mode is 'other'"),
        ({"n_neighbors": 0}, "n_neighbors is 0"),
        ({"n_neighbors": 2300}, "2301 neighbours are needed"),
        ({"n_jobs": 0}, "n_jobs is 0"),
    ],
)
def test_bad_settings_are_explained(settings, message):
    with pytest.raises(ValueError, match=message):
        KNeighborsTransformer(**settings).fit_transform(CLOUDS)


def test_cosine_graphs_equal_scikit_learns():
    fitted, new = np.split(np.random.default_rng(1).normal(size=(700, 6)).astype(np.float32), [600])
    ours = sklearn.clone(KNeighborsTransformer(metric="cosine")).fit(fitted)
    theirs = neighbors.KNeighborsTransformer(metric="cosine").fit(fitted.astype(np.float64))
    found, expected = ours.transform(new), theirs.transform(new.astype(np.float64))
    np.testing.assert_array_equal(found.indices, expected.indices)
    np.testing.assert_allclose(found.data, expected.data, atol=1e-6)
    # Until it is fitted again, it answers in the metric of its index.
    np.testing.assert_array_equal(ours.set_params(metric="euclidean").transform(new).data, found.data)


def test_a_metric_that_is_not_offered_is_refused():
    with pytest.raises(ValueError, match="choose euclidean or cosine"):
        KNeighborsTransformer(metric="manhattan").fit(FITTED)
