"""The points that clients send, and the answers that they are owed."""

from dataclasses import dataclass
from functools import cache

import numpy as np

BATCHES_MAX = 4096
"""An id's remainder by this is its batch's number, so a result shows which batches a job saw."""


@dataclass(frozen=True)
class Rows:
    """Neighbour lists, one row for each of `ids`."""

    ids: np.ndarray
    neighbors: np.ndarray
    distances: np.ndarray
    lof: np.ndarray | None = None
    #: The kept columns, if batches have them.
    card: np.ndarray | None = None
    amount: np.ndarray | None = None


def kept_columns(ids: np.ndarray) -> dict[str, np.ndarray]:
    """What clients send beside the vectors of these ids. No two rows have the same card."""
    return {"card": np.array([f"card-{id_:016x}" for id_ in ids.tolist()]), "amount": ids % 1_000_003 / 100}


def local_outlier_factor(rows: Rows) -> np.ndarray:
    """scikit-learn's formula, over lists in order of id."""
    neighbors, distances = np.searchsorted(rows.ids, rows.neighbors), rows.distances.astype(np.float64)
    density = 1 / (np.maximum(distances, distances[neighbors, -1]).mean(axis=1) + 1e-10)
    return density[neighbors].mean(axis=1) / density


def batches_of(ids: np.ndarray) -> frozenset[int]:
    return frozenset(np.unique(ids % np.uint64(BATCHES_MAX)).tolist())


@dataclass(frozen=True)
class Points:
    """An endless series of batches, all drawn from one skewed cloud that the seed fixes."""

    seed: int
    dim: int
    batch_points: int
    #: What clients send ids as, and so are owed. Here they are always held as uint64.
    id_type: str = "uint64"
    #: Whether every batch is sent with `kept_columns`, and so every export is owed them.
    keeps: bool = False

    @cache  # noqa: B019 - a run has one instance, and keeps it to the end
    def batch(self, number: int) -> tuple[np.ndarray, np.ndarray]:
        """Ids and vectors. Ids span their type and interleave with those of other batches."""
        centres = np.random.default_rng(self.seed).normal(size=(8, self.dim))
        rng = np.random.default_rng([self.seed, number + 1])
        n = int(self.batch_points * rng.uniform(0.5, 1.5))
        cluster = np.minimum(rng.geometric(0.4, n) - 1, 7)
        # Few axes vary, so regions can be pruned, yet they touch, so every round has work.
        spread = np.where(np.arange(self.dim) < 4, 0.7, 0.02)
        vectors = centres[cluster] * spread * 2 + rng.normal(size=(n, self.dim)) * spread
        kind = rng.choice(5, n, p=[0.62, 0.12, 0.1, 0.15, 0.01])
        vectors[kind == 1] = centres[0] * spread * 2  # a bot: far more than k exact repeats
        jitter = rng.normal(size=(n, self.dim)) * spread * 1e-4
        vectors[kind == 2] = (centres[1] * spread * 2 + jitter)[kind == 2]
        vectors[kind == 3] = np.round(vectors[kind == 3] * 2) / 2  # a lattice: tied distances
        vectors[kind == 4] *= 50  # outliers, whose neighbours may be in any region
        high = rng.choice(2**52, n, replace=False).astype(np.uint64)
        high &= np.uint64(np.iinfo(self.id_type).max // BATCHES_MAX)
        return high * np.uint64(BATCHES_MAX) + np.uint64(number), vectors.astype(np.float32)

    @cache  # noqa: B019
    def _nearest_in(self, queries: int, candidates: int, k: int) -> tuple[np.ndarray, np.ndarray]:
        """For each point of one batch, the k first of another: squared distances, and ids."""
        _, a = self.batch(queries)
        ids, b = self.batch(candidates)
        squared = np.zeros((len(a), len(b)))
        for axis in range(self.dim):
            squared += np.square(a[:, axis, None].astype(np.float64) - b[:, axis].astype(np.float64))
        if queries == candidates:
            np.fill_diagonal(squared, np.inf)
        by_id = np.argsort(ids)
        first = by_id[np.argsort(squared[:, by_id], axis=1, kind="stable")[:, :k]]
        return np.take_along_axis(squared, first, axis=1), ids[first]

    def listed_ids(self) -> np.ndarray:
        """Those that a job with `--without` is told to leave out."""
        return self.batch(1)[0][::3]

    @cache  # noqa: B019
    def of_queries(self, batches: frozenset[int], k: int, is_without: bool) -> Rows:
        """The contract's answer for the points of batch 0 among the other `batches`, in order of id."""
        ids, points = (np.concatenate(each) for each in zip(*map(self.batch, batches - {0}), strict=True))
        by_id = np.argsort(ids)
        by_id = by_id[~np.isin(ids[by_id], self.listed_ids())] if is_without else by_id
        ids, points, (own, queries) = ids[by_id], points[by_id], self.batch(0)
        squared, order = np.zeros((len(own), len(ids))), np.argsort(own)
        for axis in range(self.dim):
            squared += np.square(queries[order, axis, None].astype(np.float64) - points[:, axis])
        first = np.argsort(squared, axis=1, kind="stable")[:, :k]
        return Rows(
            own[order], ids[first], np.sqrt(np.take_along_axis(squared, first, axis=1)).astype(np.float32)
        )

    def brute_force(self, batches: frozenset[int], k: int) -> Rows:
        """The contract's answer over these batches, in order of id."""
        ids = np.concatenate([self.batch(number)[0] for number in batches])
        parts = [[self._nearest_in(a, b, k) for b in batches] for a in batches]
        squared = np.block([[squared for squared, _ in row] for row in parts])
        others = np.block([[others for _, others in row] for row in parts])
        first = np.lexsort((others, squared), axis=1)[:, : min(k, len(ids) - 1)]
        distances = np.sqrt(np.take_along_axis(squared, first, axis=1)).astype(np.float32)
        order = np.argsort(ids)
        return Rows(ids[order], np.take_along_axis(others, first, axis=1)[order], distances[order])
