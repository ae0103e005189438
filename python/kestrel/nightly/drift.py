"""Whether a whole day lies farther from the past than days do, as after a change of the encoder or of its inputs."""

import statistics
from collections.abc import Sequence

import numpy as np

from kestrel.cluster.storage.results import JobResult
from kestrel.core.parallel import in_parallel
from kestrel.core.text import short_number
from kestrel.nightly.lookups import matrix

#: The median of a day moves by a few percent, and doubling the past shortens it by under a fifth from four dimensions on.
DRIFT_RATIO = 1.5
#: Few enough rows that a node picks them out of a file, and enough for a median within about a percent.
_SAMPLE_ROWS = 2000


def median_distance(result: JobResult) -> float:
    """The median k-distance of a sample of the job's rows, or the largest float32 if it is beyond that."""
    rows, step = result.rows, max(1, len(result) // _SAMPLE_ROWS)
    ends = np.cumsum([0, *rows.part_sizes])

    def read(part: int) -> np.ndarray:
        positions = np.arange(-ends[part] % step, ends[part + 1] - ends[part], step)
        lists = matrix(rows.rows_at(part, positions)["distances"]) if len(positions) else np.zeros((0, 0))
        return np.asarray(lists.max(axis=1, initial=0))

    distances = np.concatenate(list(in_parallel(read, range(rows.part_count), rows.parts_at_once)))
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
