"""Whether a whole day lies farther from the past than days do, as after a change of the encoder or of its inputs."""

import statistics
from collections.abc import Sequence

import numpy as np

from kestrel.cluster.storage.results import JobResult
from kestrel.core.text import short_number
from kestrel.nightly.lookups import even_sample, matrix

#: The median of a day moves by a few percent, and doubling the past shortens it by under a fifth from four dimensions on.
DRIFT_RATIO = 1.5


def median_distance(result: JobResult) -> float:
    """The median k-distance of a sample of the job's rows, or the largest float32 if it is beyond that."""
    distances = matrix(even_sample(result.rows)["distances"]).max(axis=1, initial=0)
    return float(np.median(np.nan_to_num(distances.astype(np.float32)).astype(np.float64)))


def warning(day: object, distance: float, earlier: Sequence[float], window: JobResult) -> str | None:
    """`earlier` are the distances of other days. Without any, the points' distances from each other say what is usual."""
    usual = statistics.median_low(earlier) if earlier else median_distance(window)
    # Cosine's distances are squares of lengths.
    if distance <= DRIFT_RATIO ** (2 if window.report.get("metric") == "cosine" else 1) * usual:
        return None
    return (
        f"THE WHOLE DAY HAS DRIFTED: the median row of {day} lies {short_number(distance)} from the earlier days, and "
        f"usually {short_number(usual)}; check whether the model or its inputs have changed before anyone acts on this list"
    )
