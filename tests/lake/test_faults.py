"""One seed of the promise check of `knn --ray` for each kind of fault. `make ray-faults` runs many more."""

import pytest

from .faults import FAULTS, OUTPUT_FAULTS, OutputRun, Run


@pytest.mark.parametrize("seed", range(len(FAULTS)), ids=FAULTS)
def test_no_fault_breaks_a_promise(sandbox, seed):
    run = Run(sandbox, seed)
    run.check()
    assert run.story[0].startswith(FAULTS[seed])


@pytest.mark.parametrize("seed", range(len(OUTPUT_FAULTS)), ids=OUTPUT_FAULTS)
def test_no_fault_of_the_output_breaks_a_promise(sandbox, seed):
    OutputRun(sandbox, seed).check()
