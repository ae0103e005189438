"""Seeded datasets with the flaws that real feeds have: outliers, sentinels, heavy tails, flags and bots."""

from collections.abc import Callable

import numpy as np
from kestrel.datasets.ledger import Ledger
from numpy.random import Generator

DIM = 24


def normal(random: Generator, *shape: int) -> np.ndarray:
    return random.standard_normal(shape, np.float32)


def some_rows(random: Generator, points: np.ndarray, shares: list[float]) -> np.ndarray:
    return np.flatnonzero(random.choice(shares) > random.random(len(points)))


def clusters(random: Generator, count: int) -> np.ndarray:
    centres = random.choice(normal(random, random.choice([20, 200, 2000]), DIM), count)
    spread = normal(random, count, 6) @ normal(random, 6, DIM)
    return np.asarray(centres + 0.1 * spread + 0.01 * normal(random, count, DIM))


def cloud(random: Generator, count: int) -> np.ndarray:
    dim = random.choice([3, 5, 8])
    return np.asarray(normal(random, count, dim) @ normal(random, dim, DIM) / 2)


def ledger(random: Generator, count: int) -> np.ndarray:
    return Ledger(int(random.integers(1 << 30))).draw(0, count)[1]


def outliers(random: Generator, points: np.ndarray) -> None:
    """Some rows are scattered far more widely than the rest."""
    rows = some_rows(random, points, [0.003, 0.02, 0.05, 0.1])
    points[rows] = normal(random, len(rows), DIM) * 10 ** random.uniform(1, 6)


def wild_features(random: Generator, points: np.ndarray) -> None:
    """Some rows have one feature of any size."""
    rows = some_rows(random, points, [0.003, 0.02, 0.05, 0.1])
    sizes = 10 ** random.uniform(0, random.choice([4, 12, 38]), len(rows))
    points[rows, random.integers(DIM, size=len(rows))] = random.choice([-1, 1], len(rows)) * sizes


def sentinels(random: Generator, points: np.ndarray) -> None:
    """One number stands for every missing value of some columns."""
    columns = points[:, : random.choice([6, DIM, DIM])]
    share = random.choice([0.005, 0.03, 0.08, 0.15])
    columns[random.random(columns.shape, np.float32) < share] = random.choice([-999, -999, -9, 99999, 1e9])


def heavy_tails(random: Generator, points: np.ndarray) -> None:
    """Whole rows, or single values, are stretched as in Student's distribution."""
    freedom = random.choice([1, 2, 4])
    points /= np.sqrt(random.chisquare(freedom, (len(points), random.choice([1, DIM]))) / freedom)


def flags(random: Generator, points: np.ndarray) -> None:
    """Some columns, or all, hold only two values."""
    columns = points[:, : random.choice([4, 12, DIM])]
    is_set = random.random(columns.shape, np.float32) < random.choice([0.02, 0.1, 0.3])
    columns[:] = is_set * np.float32(random.choice([1, 1, 100]))


def bots(random: Generator, points: np.ndarray) -> None:
    """Many rows repeat a few vectors, exactly or nearly."""
    rows = some_rows(random, points, [0.02, 0.08, 0.4])
    vectors = random.choice(points[: random.choice([1, 5, 100])], len(rows))
    points[rows] = vectors + random.choice([0, 1e-5, 1e-3]) * normal(random, len(rows), DIM)


def two_flaws(random: Generator, points: np.ndarray) -> None:
    for at in random.choice(len(FLAWS) - 1, 2, replace=False):
        FLAWS[at](random, points)


SHAPES = [clusters, clusters, cloud, ledger]
FLAWS: list[Callable[[Generator, np.ndarray], None]]
FLAWS = [outliers, wild_features, sentinels, heavy_tails, flags, bots, two_flaws]


def spoilt_points(seed: int, count: int) -> tuple[str, str, np.ndarray]:
    """The names of a shape and of a flaw, and so many points that have both."""
    random = np.random.default_rng(seed)
    shape, flaw = SHAPES[random.integers(len(SHAPES))], FLAWS[seed % len(FLAWS)]
    points = shape(random, count).astype(np.float32)
    with np.errstate(over="ignore"):
        flaw(random, points)
    return shape.__name__, flaw.__name__, np.clip(points, -1e38, 1e38, out=points)
