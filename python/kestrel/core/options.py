"""What the user may choose about a job, in one process or on a cluster."""

import math
import numbers
import operator
from collections.abc import Sequence
from dataclasses import dataclass

from kestrel.errors import InputError

#: The exchange counts up to 8 k + 16 candidates of a point in 16 bits.
K_MAX = 8000
REGIONS_MAX = 100_000
SEGMENTS_MAX = 1024
PARTS_MAX = 64
METRICS = ("euclidean", "cosine")
#: Of a job on a cluster, from the lowest. It is no option of the job, since it may change from one run to the next.
PRIORITIES = ("low", "normal", "high")
SCORINGS = ("combined", "k-distance", "lof")
#: Other names that are accepted for them.
SCORING_ALIASES = {"scikit-learn": "lof"}


def has_first_scores(report: dict) -> bool:
    """Whether a result has the default score as it was first defined, which no job computes any more."""
    return report.get("scores") == "combined" and "score_definition" not in report


def whole_number(name: str, value) -> int:
    """The value as a plain `int`, which JSON can carry. It may be one of NumPy's numbers, or a float such as 5.0."""
    if isinstance(value, numbers.Real) and float(value).is_integer():
        return int(value)
    try:
        return int(operator.index(value))
    except TypeError:
        raise InputError(f"{name} is {value!r}: give a whole number") from None


def _real_number(name: str, value) -> float | None:
    """The same as a `float`. Infinity sets no limit, as None does."""
    if not isinstance(value, numbers.Real) or math.isnan(value):
        raise InputError(f"{name.replace('_', ' ')} is {value!r}: give a number")
    return None if value == math.inf else float(value)


_OPTIONAL_NUMBERS = {
    "regions": whole_number,
    "segments": whole_number,
    "parts": whole_number,
    "max_replication": _real_number,
    "deadline_seconds": _real_number,
}


@dataclass(frozen=True)
class JobOptions:
    """The fields are named as in the engine's job specification.

    A plan with `regions` may pass `max_replication`, for which None and infinity both mean no limit.
    `segments` fixes how many indexes each region is stored as, and `parts` how many tasks search each.
    `scores` names one of `SCORINGS`, or is true for the first.
    `insist` runs a plan that is forecast not to fit memory or disk, which is otherwise refused.
    `on_repeat` is "first" for a cluster's job that counts an id once if several batches have it. "fail" is held as None.
    `queries_batch` has the names or patterns of the batches whose rows a cluster's job searches for among its others.
    `without` stands for the values whose rows such a job leaves out.
    """

    k: int = 20
    regions: int | None = None
    max_replication: float | None = 2.0
    deadline_seconds: float | None = None
    scores: str | bool | None = None
    parts: int | None = None
    insist: bool = False
    segments: int | None = None
    on_repeat: str | None = None
    queries_batch: Sequence[str] | None = None
    without: str | None = None

    def __post_init__(self):
        object.__setattr__(self, "k", whole_number("k", self.k))
        object.__setattr__(self, "insist", bool(self.insist))
        for name, plain in _OPTIONAL_NUMBERS.items():
            if (value := getattr(self, name)) is not None:
                object.__setattr__(self, name, plain(name, value))
        if not 1 <= self.k <= K_MAX:
            raise InputError(f"k is {self.k}: choose a k from 1 to {K_MAX}")
        for name, most in [("regions", REGIONS_MAX), ("segments", SEGMENTS_MAX), ("parts", PARTS_MAX)]:
            if (count := getattr(self, name)) is not None and not 1 <= count <= most:
                raise InputError(f"{name} is {count}: choose from 1 to {most}, or leave it out")
        if self.on_repeat not in (None, "fail", "first"):
            raise InputError(f"on repeat is {self.on_repeat!r}: choose fail or first")
        object.__setattr__(self, "on_repeat", "first" if self.on_repeat == "first" else None)
        if (patterns := self.queries_batch) is not None:
            patterns = [patterns] if isinstance(patterns, str) else list(patterns)
            if not patterns or not all(isinstance(each, str) and each for each in patterns):
                raise InputError(
                    f"queries batch is {self.queries_batch!r}: name a batch, or a pattern with *"
                )
            if self.scores not in (None, True, False, "k-distance"):
                raise InputError(f"scores is {self.scores!r}, but the score of a query is its k-distance")
            object.__setattr__(self, "queries_batch", tuple(sorted({*patterns})))
            object.__setattr__(self, "scores", "k-distance")
        if self.scores in (True, False):
            object.__setattr__(self, "scores", SCORINGS[0] if self.scores else None)
        object.__setattr__(self, "scores", SCORING_ALIASES.get(self.scores, self.scores))
        if self.scores not in (None, *SCORINGS):
            raise InputError(f"scores is {self.scores!r}: choose {' or '.join(SCORINGS)}")
        if self.max_replication is not None and not self.max_replication >= 1:
            raise InputError(f"max replication is {self.max_replication}: choose 1 or more, or inf")
