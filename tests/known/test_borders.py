"""The work of a job that is cut into many regions."""

import kestrel
import numpy as np
import pytest

from tests.known.marks import known


@known("nearly every two regions have a border, and each border has a profile of its own")
@pytest.mark.filterwarnings("ignore:.*replication")
def test_the_work_on_borders_grows_no_faster_than_the_regions() -> None:
    points = np.random.default_rng(0).standard_normal((4000, 12), np.float32)

    def profile_bytes(regions: int) -> int:
        report = kestrel.knn(points, regions=regions, threads=2).report
        return int(report["kinds"]["profiles"]["written_bytes"])

    assert profile_bytes(32) < 2 * 4 * profile_bytes(8)
