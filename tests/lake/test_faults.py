"""One seed of the promise check of `knn --ray` for each kind of fault. `make ray-faults` runs many more."""

import pytest

from .faults import FAULTS, Run


@pytest.mark.parametrize("seed", range(len(FAULTS)), ids=FAULTS)
def test_no_fault_breaks_a_promise(sandbox, seed):
    run = Run(sandbox, seed)
    run.check()
    assert run.story[0].startswith(FAULTS[seed])
