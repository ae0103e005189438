# `--regions` passed the limit in silence

**Found by** an independent check of the promises.

**How it showed.** A plan with fixed regions that was far over the limit got no warning from `plan`, from `run` or in its report.

**Cause.** The planner's verdict and the report each dropped the limit when the regions were fixed.

**Fix.** Both exceptions are deleted. The command, Python, Ray and the cluster all show those two warnings. A plan that is under the limit, but by less than its forecast may err, warns too.

**Test.** `tests/cluster/jobs/test_fixed_regions.py`, and the two tests of warnings in `tests/local/test_forecast.py`. The simulation's test that asserted the silence now asserts the warning.

**Cost.** A program that fixes many regions, and turns warnings into errors, must filter this one or raise its limit.
