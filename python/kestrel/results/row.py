"""One row of a result. It is apart from `neighbors` so that a look-up starts without NumPy."""

from typing import NamedTuple


class NeighborList(NamedTuple):
    """One point's neighbours, nearest first."""

    id: int
    neighbors: list[int]
    distances: list[float]
    #: The outlier score, if the job has scores.
    score: float | None = None
