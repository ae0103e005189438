"""Scores that `kestrel.knn` computes in more than its `memory`."""

import subprocess
import sys
import tracemalloc

import kestrel
import numpy as np

from tests.known.marks import known, known_but_not_run

#: The limit, and the most that the manual allows on top of a small one.
_MEMORY, _ON_TOP = 64 << 20, 40 << 20
#: Prints by how many bytes a job raises the peak of a process that already holds its points.
_GROWTH = """
import pathlib, re, sys
import numpy as np
from kestrel.core.options import JobOptions
from kestrel.io import inputs
from kestrel.runtime import local

peak = lambda: 1024 * int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1])
with inputs.opened(np.random.default_rng(0).random((3_000_000, 1))) as source:
    before = peak()
    local.run_job(source.points, pathlib.Path(sys.argv[1]), JobOptions(2, scores=True), threads=2, memory=int(sys.argv[2]))
print(peak() - before)
"""


@known_but_not_run(
    "float64 is one segment, whose scores one task computes; its search in blocks takes two minutes"
)
def test_the_scores_of_float64_stay_within_memory(tmp_path):
    grown = subprocess.check_output([sys.executable, "-c", _GROWTH, tmp_path, str(_MEMORY)])
    assert int(grown) < _MEMORY + _ON_TOP


@known("the points are held in an index, and for lof so are all their lists")
def test_the_scores_of_queries_stay_within_memory():
    points = np.random.default_rng(0).random((100_000, 1), np.float32)
    tracemalloc.start()
    try:
        kestrel.knn(points, 100, queries=points[:10], scores="lof", memory=_MEMORY)
        held = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert held < _MEMORY + _ON_TOP
