"""A caller that flushes subnormals to zero, or rounds in another direction, gets the same answers and keeps its state."""

import contextlib
import ctypes
import ctypes.util
import platform

import kestrel
import numpy as np
import pytest
from kestrel import cli

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="it sets the bits of x86's MXCSR")

MXCSR_WORD = 7
STATES = {"flush": 0x8040, "round up": 0x4000, "round to zero": 0x6000}
TINY = np.float32(1e-42)


@contextlib.contextmanager
def state(bits):
    libm, before, now = ctypes.CDLL(ctypes.util.find_library("m")), *((ctypes.c_uint32 * 8)() for _ in "ab")
    libm.fegetenv(before)
    libm.fegetenv(now)
    now[MXCSR_WORD] |= bits
    libm.fesetenv(now)
    try:
        yield
        libm.fegetenv(now)
        assert now[MXCSR_WORD] & bits == bits
    finally:
        libm.fesetenv(before)


def points(scale, dtype=np.float32):
    return (np.random.default_rng(0).standard_normal((400, 5)) * float(scale)).astype(dtype)


def arrays(found):
    return [getattr(found, name) for name in ("neighbors", "distances")]


CALLS = {
    "knn": lambda x, threads: arrays(kestrel.knn(x, 5, regions=3, threads=threads)),
    "cosine": lambda x, threads: arrays(kestrel.knn(x, 5, metric="cosine", threads=threads)),
    "queries": lambda x, threads: arrays(kestrel.knn(x[:300], 5, queries=x[300:], threads=threads)),
    "index": lambda x, threads: arrays(kestrel.Index(x, threads=threads).search(x[:50], 5)),
    "duplicates": lambda x, threads: arrays(kestrel.Index(x, threads=threads).within(x, radius=0)),
    "transformer": lambda x, threads: kestrel.KNeighborsTransformer(n_jobs=threads).fit(x).kneighbors(x[:50]),
}


@pytest.mark.timeout(120)
@pytest.mark.parametrize("bits", STATES.values(), ids=STATES)
@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_every_search_ignores_the_callers_state(call, bits):
    for given in points(TINY), points(1e-19), points(1), points(TINY, np.float64):
        with state(bits):
            found = call(given, 3)
        # With other threads, since a pool that is kept would keep the state that it began in.
        np.testing.assert_equal(found, call(given, 2))


def test_so_do_the_commands_and_the_readers(tmp_path):
    given, out, late = str(tmp_path / "in.npy"), str(tmp_path / "out"), points(1e-19)[:20] * 2
    np.save(given, points(1e-19))
    with state(STATES["flush"]):
        assert cli.main(["knn", given, out, "--k=5", "--scores"]) == cli.main(["verify", given, out]) == 0
        found = kestrel.outliers(out), kestrel.score(out, late, points=given)
    assert cli.main(["verify", given, out]) == 0
    assert found == (kestrel.outliers(out), kestrel.score(out, late, points=given))
