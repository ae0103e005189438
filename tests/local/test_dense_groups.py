"""Points beside dense groups have too many candidates to keep, and take the exchange's rarest paths.

A planner keeps its borders away from a few such groups, so these datasets have them everywhere.
KESTREL_EXAMPLES=5000 searches for longer, and with fresh examples.
"""

import os

import kestrel
import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from kestrel.verify import brute_force

EXAMPLES = os.environ.get("KESTREL_EXAMPLES")


def strays_between_groups(random, centres, k, reach):
    """Each centre is a stray with two groups at one distance, one of them deeper across any border on the first axis.

    A farther point lists the stray, until it hears of k nearer ones behind it.
    """
    along = np.zeros(centres.shape)
    along[:, 0] = random.choice([-1, 1], len(centres))
    across = random.standard_normal(centres.shape)
    across[:, 0] = 0
    across /= np.linalg.norm(across, axis=1, keepdims=True)

    def at(degrees, far, count=1):
        angle = np.radians(degrees)
        places = (centres + reach * far * (np.cos(angle) * along + np.sin(angle) * across))[:, None]
        return places if count == 1 else blur(random, places, count, reach * 1e-4)

    return [at(0, 0), at(40, 1.15), at(88, 1.25, k), at(-35, 1, 4 * k + 9), at(-70, 1, 4 * k + 9)]


def strays_among_groups(random, centres, k, reach):
    """Each centre is equally far from groups of several sizes, with single points behind them."""
    sizes = random.integers(1, 8 * k + 20, 4)
    groups = [blur(random, around(random, centres, 1, reach), size, reach * 1e-5) for size in sizes]
    return [centres[:, None], *groups, around(random, centres, k + 1, 1.2 * reach)]


def shells_around_groups(random, centres, k, reach):
    """A whole shell would list the group at its centre. The shell may be just too small to make hubs of them."""
    groups = blur(random, centres[:, None], 20 * k + 40, reach * random.choice([1e-7, 1e-4, 1e-2]))
    return [groups, around(random, centres, random.choice([4, 8, 16]) * k + 14, reach)]


def groups_within_groups(random, centres, k, reach):
    steps = around(random, 0 * centres, 4, reach) * 0.2 ** np.arange(4)[:, None]
    places = centres[:, None] + np.cumsum(steps, axis=1)
    return [
        blur(random, places[:, [depth]], random.integers(1, 8 * k + 20), reach * 1e-4) for depth in range(4)
    ]


def piles_of_about_k(random, centres, k, reach):
    return [np.repeat(around(random, centres, 1, reach), max(k + more, 1), axis=1) for more in range(-2, 4)]


def blur(random, places, count, width):
    return places + width * random.standard_normal((len(places), count, places.shape[2]))


def around(random, centres, count, distance):
    ways = random.standard_normal((len(centres), count, centres.shape[1]))
    return centres[:, None] + distance * ways / np.linalg.norm(ways, axis=2, keepdims=True)


def in_a_long_box(scene, seed, dim, k, plain, scenes, reach, length):
    """Plain points, and so many scenes among them. The borders of such a box lie across its first axis."""
    random, box = np.random.default_rng(seed), np.r_[length, np.ones(dim - 1)]
    background, centres = random.random((plain, dim)) * box, random.random((scenes, dim)) * box
    laid = np.concatenate(scene(random, centres, k, reach), axis=1).reshape(-1, dim)
    return np.vstack([laid, background]).astype(np.float32)


def test_a_stray_between_two_dense_groups_lists_the_nearer():
    points = in_a_long_box(strays_between_groups, 189, dim=8, k=1, plain=600, scenes=10, reach=0.22, length=2)
    found = kestrel.knn(points, 1, regions=2, threads=1, memory=2 << 30)
    assert len(points) == 890 and found.report["plan"]["chosen"]["exchange"] == "sketch"
    expected, _ = brute_force.neighbors(found.ids, points, 1, range(len(points)))
    np.testing.assert_array_equal(found.neighbors, expected)


@pytest.mark.parametrize(
    "scene",
    [
        strays_between_groups,
        strays_among_groups,
        shells_around_groups,
        groups_within_groups,
        piles_of_about_k,
    ],
)
@settings(
    max_examples=int(EXAMPLES or 8),
    derandomize=not EXAMPLES,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)
@given(seed=st.integers(0, 2**32))
def test_regions_change_no_row_beside_dense_groups(scene, seed):
    random = np.random.default_rng(seed)
    dim, k = int(random.integers(6, 10)), int(random.choice([1, 1, 2, 3]))
    # About half the distance between plain points.
    reach = random.uniform(0.3, 0.45) * 1000 ** (-1 / dim)
    points = in_a_long_box(scene, seed, dim, k, 24_000, 800 // k, reach, length=24)
    whole, cut = (kestrel.knn(points, k, regions=regions, threads=2) for regions in (1, 24))
    np.testing.assert_array_equal(cut.neighbors, whole.neighbors)
    np.testing.assert_array_equal(cut.distances, whole.distances)
