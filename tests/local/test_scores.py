"""Outlier scores: against their definitions, beside duplicates of every scale, and on any number of regions."""

import kestrel
import numpy as np
import pytest
from kestrel import cli
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from sklearn.neighbors import LocalOutlierFactor

COPIES = 500


def cloud(rows: int, dim: int, seed: int = 0) -> np.ndarray:
    return np.random.default_rng([dim, seed]).standard_normal((rows, dim)).astype(np.float32)


def with_copies() -> np.ndarray:
    """A cloud, and then equal points in its middle."""
    return np.vstack([cloud(4000, 3), np.zeros((COPIES, 3), np.float32)])


def with_groups(jitter: float) -> np.ndarray:
    """A cloud of 20,000 points, the first 200 of which have 30 near-duplicates each."""
    points = cloud(20_000, 8)
    return np.vstack([points, np.repeat(points[:200], 30, axis=0) + jitter * cloud(6000, 8, seed=1)])


def with_bot() -> np.ndarray:
    """Groups, and a bot with exact repeats inside it. It is so large that regions must cut it."""
    bot = 1e-3 * cloud(30_000, 8, seed=2) * (np.arange(8) < 2)
    return np.vstack([with_groups(1e-6), bot, np.repeat(bot[-5:], 100, axis=0)]).astype(np.float32)


def top(found, count: int) -> np.ndarray:
    return np.argsort(-found.scores, kind="stable")[:count]


@pytest.mark.filterwarnings("ignore:Duplicate values")
@pytest.mark.parametrize(
    ("points", "k", "regions"),
    [
        (cloud(5000, 2), 1, 5),
        (cloud(5000, 4), 20, 1),
        (cloud(5000, 4), 20, 13),
        (cloud(5000, 24), 7, 6),
        (cloud(5000, 3), 300, 40),
        (with_copies(), 20, 4),
    ],
)
def test_the_local_outlier_factor_equals_scikit_learns(points, k, regions):
    model = LocalOutlierFactor(n_neighbors=k, algorithm="kd_tree").fit(points.astype(np.float64))
    found = kestrel.knn(points, k, scores="lof", regions=regions)
    np.testing.assert_allclose(found.scores, -model.negative_outlier_factor_, rtol=1e-5)
    assert found.is_local.all()


def test_the_k_distance_is_on_offer():
    found = kestrel.knn(with_copies(), scores="k-distance", regions=4)
    np.testing.assert_array_equal(found.scores, found.distances[:, -1])
    assert not found.is_local.any()


@pytest.mark.parametrize("scoring", ["combined", "lof"])
def test_regions_change_no_bit_of_a_score_and_no_group(scoring):
    one, *others = (kestrel.knn(with_bot(), scores=scoring, regions=regions) for regions in (1, 5, 37))
    for many in others:
        np.testing.assert_array_equal(one.scores, many.scores)
        np.testing.assert_array_equal(one.is_local, many.is_local)
        assert one.report["duplicate_groups"] == many.report["duplicate_groups"]


def test_the_bot_is_the_first_group_and_is_counted_whole():
    found = kestrel.knn(with_bot(), scores=True, regions=9)
    bot, *others = found.report["duplicate_groups"]
    rows = np.repeat(np.arange(len(found.ids)), 20)
    edges = csr_array((found.distances.ravel() < 0.01, (rows, found.neighbors.ravel().astype(int))))
    edges.resize(len(found.ids), len(found.ids))
    edges.eliminate_zeros()
    labels = connected_components(edges, directed=False)[1]
    assert (bot["id"], bot["points"]) == (26_000, (labels == labels[26_000]).sum())
    assert {group["points"] for group in others} == {31}


def replayed(spread: float, copies: int) -> np.ndarray:
    """A cloud, and 600 vectors that are repeated about so often. With little spread they are parts of one bot."""
    random, vectors = np.random.default_rng(0), 50 + spread * cloud(600, 8, seed=1)
    bot = 50 + 1e-4 * cloud(3000, 8, seed=2)
    return random.permutation(np.vstack([cloud(40_000, 8), bot, random.choice(vectors, 600 * copies)]))


@pytest.mark.parametrize("regions", [1, 7])
@pytest.mark.parametrize(("spread", "copies"), [(1e-4, 40), (100, 40), (100, 6)])
def test_hundreds_of_repeated_vectors_are_counted_whole(spread, copies, regions):
    found = kestrel.knn(replayed(spread, copies), 3, scores=True, regions=regions)
    count, is_near = len(found.ids), found.distances[:, -1] < 0.01
    rows, listed = np.repeat(np.arange(count), 3), found.neighbors.ravel().astype(int)
    links = is_near[rows] & is_near[listed]
    edges = csr_array((np.ones(links.sum()), (rows[links], listed[links])), shape=(count, count))
    labels = connected_components(edges, directed=False)[1]
    _, lowest_ids, sizes = np.unique(labels, return_index=True, return_counts=True)
    expected = sorted((-size, id) for size, id in zip(sizes, lowest_ids, strict=True) if size > 3)[:200]
    assert [(-group["points"], group["id"]) for group in found.report["duplicate_groups"]] == expected


def test_equal_points_are_one_group_wherever_their_copies_lie():
    found = kestrel.knn(with_copies(), scores=True, regions=4)
    assert found.report["duplicate_groups"] == [{"id": 4000, "points": COPIES, "k_distance": 0}]
    assert (found.scores[-COPIES:] == 1).all()


@pytest.mark.parametrize("jitter", [0, 1e-7, 1e-5, 1e-3, 1e-2])
def test_near_duplicates_neither_flood_the_list_nor_hide_an_outlier(jitter):
    remote = np.full(8, 30) + jitter * cloud(50, 8)
    found = kestrel.knn(np.vstack([with_groups(jitter), remote, [[35] * 8]]).astype(np.float32), scores=True)
    listed = top(found, 200)
    assert listed[0] == len(found.ids) - 1
    is_beside_a_group = (found.neighbors[listed] >= 20_000).mean(axis=1) > 0.5
    assert is_beside_a_group.mean() < 0.3


@pytest.mark.parametrize("accomplices", [0, 2])
def test_a_point_with_an_ordinary_k_distance_is_found_beside_a_dense_sheet(accomplices):
    sheet = 10 + 0.8 * cloud(5000, 8, seed=3) * (np.arange(8) < 2)
    odd = 10 + (np.arange(8) == 7) + 0.02 * cloud(1 + accomplices, 8, seed=4)
    found = kestrel.knn(np.vstack([odd, cloud(20_000, 8), sheet]).astype(np.float32), scores=True, regions=6)
    assert found.distances[0, -1] < np.median(found.distances[:, -1])
    assert 0 in top(found, 50) and found.is_local[0]


def test_a_point_beside_a_bot_is_found_though_its_k_distance_is_small():
    points = np.vstack([cloud(20_000, 8), np.full((601, 8), 5, np.float32)])
    points[-1, 0] += 0.5
    found = kestrel.knn(points, scores=True, regions=3)
    assert found.distances[-1, -1] < found.distances[:20_000, -1].min()
    assert len(points) - 1 in top(found, 20) and found.is_local[-1]


def test_one_odd_point_cannot_vouch_for_another():
    sheet = 10 + 0.4 * cloud(5000, 8, seed=3) * (np.arange(8) < 2)
    odd = 10 + np.outer([0.5, 0.9], np.arange(8) == 7)
    found = kestrel.knn(np.vstack([odd, cloud(20_000, 8), sheet]).astype(np.float32), scores=True, regions=6)
    assert found.neighbors[1, 0] == 0 and found.distances[1, 0] > found.distances[0, -1] / 2
    assert {0, 1} <= set(top(found, 50))


def test_last_bit_noise_leaves_the_top_alone():
    points = with_groups(0)
    noisy = np.nextafter(points, np.inf * cloud(*points.shape, seed=5))
    exact, shaken = (top(kestrel.knn(each, scores=True), 200) for each in (points, noisy))
    assert np.isin(exact, shaken).mean() >= 0.95


def test_about_one_point_in_s_scores_s_or_more():
    scores = kestrel.knn(cloud(50_000, 6), scores=True).scores
    for least in 10, 100, 1000:
        assert 0.7 < (scores >= least).mean() * least < 1.05


@pytest.mark.parametrize("scoring", ["combined", "k-distance", "scikit-learn"])
@pytest.mark.parametrize(
    "points", [[[1.0]], [[1.0], [1.0]], [[8e37] * 4, [-8e37] * 4, [0.0] * 4], [[0], [1e-44], [1]]]
)
def test_every_score_is_a_number(points, scoring):
    assert np.isfinite(kestrel.knn(np.float32(points), scores=scoring).scores).all()


def with_far_rows(points, value):
    points[0, :2] = points[1, 2:5] = value
    return points


@pytest.mark.parametrize(
    ("scoring", "points"),
    [
        ("lof", with_far_rows(100 * cloud(500, 6), 3e38)),
        ("k-distance", with_far_rows(cloud(500, 6), 3e38)),
        ("lof", with_far_rows(1e-6 * cloud(500, 6), 1e36)),
        ("combined", 1e-40 * cloud(500, 6)),
    ],
)
def test_scores_that_float32_would_change_are_refused(scoring, points):
    with pytest.raises(kestrel.errors.InputError, match="float32 cannot hold"):
        kestrel.knn(np.float32(points), scores=scoring)


def test_points_beyond_the_largest_float_share_the_first_rank():
    scores = kestrel.knn(np.float32(with_far_rows(cloud(500, 6), 3e38)), scores=True).scores
    assert scores[0] == scores[1] == pytest.approx(0.75 * 500, rel=1e-3) and scores[0] > scores[2:].max()


def test_points_beside_the_largest_floats_are_ranked_by_their_distance():
    points = np.random.default_rng(0).standard_normal((500, 8), np.float32) / 100
    points[0, 0], points[1, 1] = 2e38, 3e38
    found = kestrel.knn(points, scores=True)
    assert found.scores[1] > found.scores[0]


@pytest.mark.parametrize("spread", [1, 1e-30], ids=["far", "local"])
def test_measures_beyond_the_largest_float_are_ranked_like_any_others(tmp_path, spread):
    points = np.float32(spread * cloud(2000, 8))
    points[:8] = np.diag(np.linspace(1.2e38, 3.3e38, 8))
    np.save(path := tmp_path / "points.npy", points)
    out = str(tmp_path / "out")
    assert cli.main(["knn", str(path), out, "--scores", "--regions=3"]) == 0
    assert cli.main(["verify", str(path), out]) == 0
    found = kestrel.outliers(out, 8)
    assert found["id"].to_pylist() == list(range(7, -1, -1))
    np.testing.assert_allclose(found["score"], 0.75 * 2000 / np.arange(1, 9), rtol=1e-6)
    late = kestrel.score(out, np.float32([[-1.6e38] + [0] * 7, [-3.4e38] + [0] * 7]), points=path)
    np.testing.assert_allclose(late["score"], [0.75 * 2000 / 7, 0.75 * 2000], rtol=1e-6)


@pytest.mark.parametrize("regions", [1, 9])
@pytest.mark.parametrize("jitter", [0, 1e-8])
@pytest.mark.parametrize("stray", [0.0005, -0.0005, -0.05], ids=["inside", "outside", "barely near"])
def test_a_stray_point_with_the_lowest_id_neither_resizes_nor_splits_a_group(stray, jitter, regions):
    points = np.random.default_rng(0).standard_normal((5000, 8), np.float32)
    points[:201] = jitter * cloud(201, 8)
    points[:201, 0] += [stray] + [0] * 100 + [0.002] * 100
    (group,) = kestrel.knn(points, scores=True, regions=regions).report["duplicate_groups"]
    assert group["points"] == 201 and abs(group["k_distance"] - max(0.002, abs(stray))) < 1e-6


@pytest.mark.parametrize("offset", [2.0**43 / 3, 1e300])
def test_the_anchors_of_float64_keep_every_bit(offset):
    points = np.float64(cloud(5000, 8)) + offset * np.eye(8)[0]
    points[:200] = points[0]
    points[100:200, :2] += 0.0015
    (group,) = kestrel.knn(points, scores=True).report["duplicate_groups"]
    width = np.linalg.norm(points[100] - points[0])
    assert (group["points"], group["k_distance"]) == (200, pytest.approx(width))


@pytest.mark.parametrize("places", [[0, -0.001, 0.001], [-0.001, 0, 0.001]])
def test_a_groups_width_does_not_depend_on_its_ids(places):
    points = np.float32(cloud(5000, 8))
    points[:300] = np.repeat(places, 100)[:, None] * np.eye(8)[0]
    (group,) = kestrel.knn(points, scores=True).report["duplicate_groups"]
    assert (group["points"], group["k_distance"]) == (300, pytest.approx(0.002))


def with_replaying_bots(jitter: float) -> np.ndarray:
    """A cloud, and two bots that repeat 300 and 50 vectors of one tiny spot 40 times each. No list links two of those."""
    bots = [
        spot + 1e-3 * cloud(count, 8, seed=count).repeat(40, axis=0) for spot, count in [(1, 300), (-1, 50)]
    ]
    return np.vstack([cloud(20_000, 8), np.vstack(bots) + jitter * cloud(14_000, 8, seed=3)])


@pytest.mark.parametrize("jitter", [0, 1e-6])
@pytest.mark.parametrize(
    "options",
    [{}, {"regions": 37}, {"metric": "cosine"}, {"float64": 1e9}],
    ids=str,
)
def test_a_bot_that_repeats_many_vectors_is_one_group(options, jitter):
    points, ids = with_replaying_bots(jitter), np.random.default_rng(0).permutation(34_000)
    if "float64" in options:
        points, options = points + np.float64(options["float64"]), {}
    groups = kestrel.knn(points, ids=ids, scores=True, **options).report["duplicate_groups"]
    bots = ids[20_000:32_000], ids[32_000:]
    assert [(group["id"], group["points"]) for group in groups] == [(bot.min(), len(bot)) for bot in bots]
    assert all(0 < group["k_distance"] < 0.02 for group in groups)


def test_such_a_bots_members_are_listed_from_regions_that_are_searched_in_parts(tmp_path):
    np.save(path := tmp_path / "points.npy", with_replaying_bots(1e-6))
    options = "--quiet", "--scores", "--regions=3", "--segments=2", "--parts=2"
    assert cli.main(["knn", str(path), str(tmp_path / "out"), *options]) == 0
    members = [kestrel.groups(tmp_path / "out", number)["id"].to_pylist() for number in (1, 2)]
    assert members == [list(range(20_000, 32_000)), list(range(32_000, 34_000))]
