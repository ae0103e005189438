"""A call from Python makes a folder and starts threads only when it needs them."""

import contextlib
import stat
import subprocess
import sys
import tempfile

import kestrel
import numpy as np
import pytest

#: Prints how many of the threads that the first call started outlive later calls.
THREADS_LEFT = """
import os, kestrel, numpy as np

def threads():
    return set(os.listdir("/proc/self/task"))

points, knn = np.eye(30, dtype=np.float32), kestrel.knn
before = threads()
knn(points, 2, threads=3)
started = threads() - before
for _ in range(50):
    knn(points, 2, threads=3)
print(len(started & threads()))
"""


@pytest.mark.parametrize(("rows", "memory", "modes"), [(100, None, set()), (200_000, "64MiB", {0o700})])
def test_a_folder_is_made_only_for_scratch_files_and_is_private(rows, memory, modes, tmp_path, monkeypatch):
    seen = set()

    def look(_event):
        seen.update(stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir())

    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr("kestrel.api.knn.of_job", lambda _: contextlib.nullcontext(look))
    random = np.random.default_rng(0)
    kestrel.knn(random.random((rows, 2), np.float32) @ random.random((2, 24), np.float32), 2, memory=memory)
    assert seen == modes and not list(tmp_path.iterdir())


def test_small_calls_share_their_threads():
    assert subprocess.check_output([sys.executable, "-c", THREADS_LEFT], text=True) == "3\n"


@pytest.mark.parametrize(("rows", "queries"), [(1500, None), (2049, None), (70_000, 100), (70_000, 300)])
@pytest.mark.parametrize("shape", ["noise", "copies", "huge"])
def test_a_call_that_needs_no_index_gives_the_digest_of_a_planned_job(rows, queries, shape):
    """Among copies and huge values the search without an index gives up, and one is built after all."""
    vectors = np.random.default_rng(rows).standard_normal((rows + 300, 5), np.float32)
    vectors = {"noise": vectors, "copies": np.sign(vectors[:, :2]), "huge": vectors * np.float32(1e30)}[shape]
    asked = {"queries": queries and vectors[-queries:], "ids": np.arange(rows)[::-1]}
    found, planned = (kestrel.knn(vectors[:rows], 9, regions=regions, **asked) for regions in (None, 2))
    assert found.report["digest"] == planned.report["digest"]
    assert np.array_equal(found.neighbors, planned.neighbors)
