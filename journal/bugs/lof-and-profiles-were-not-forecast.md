# The forecast left out the Local Outlier Factor, and the profiles of small regions

**Found by** a check of the promises, and a measurement with many regions.

**How it showed.** A job with `--regions 9 --segments 4` was forecast at 1.88, and ended at 2.16 with no fault. On a million points of `ledger`, 1,000 regions ended at 13.4, for 9.7.

**Cause.** We did not have the first job's report. With the same division of that check's kinds of data, only jobs with `--scoring lof` ended over their forecasts, by up to 0.23. Their reachabilities, 0.10 to 0.33 of the input, were not forecast at all, and their k-distances were priced as the other scores' rough ones.
In the second job the forecast took profiles to hold one point in 32, but a region samples at least 256. It also counted borders from half a probe for each region.

**Fix.** Both kinds of the score's files are counted. The forecast and the exchange share one `profile_stride`. Fixed regions get at least four probes each, up to 4,096.
With 200 regions of 200,000 points of `ledger`, a job then ended at 6.54 for 6.86, before the price below was lowered. The job of 1,000 regions has not been run to its end again.

**What did not work.** More probes alone made 100 small regions 30% too dear, since a block's header had been priced high enough to hide the borders that no probe saw. Later blocks now count 200 bytes, not 300.

**Test.** `test_the_forecast_counts_what_the_local_outlier_factor_sends` and `test_the_forecast_holds_for_many_small_regions` in `tests/local/test_forecast.py`. The second passed before too: it guards against that overpricing.

**Cost.** A job with the Local Outlier Factor may get fewer regions. A small job with hundreds of fixed regions scans for more probes.
