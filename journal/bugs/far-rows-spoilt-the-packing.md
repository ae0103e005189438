# A few very far rows took a job well over its forecast

**Found by** an independent check of the forecast.

**How it showed.** With one row in a few thousand a million times as far out, jobs ended 21 to 49% over their forecast. Twenty such rows among 60,000 took ours from 0.75 to 0.96, and 0.15 of that was in the routed points.

**Cause.** A run of points is packed on a grid that spans all of them. One far row left the others in a single cell, so the whole run went nearly unpacked. The sample seldom holds such a row, so no forecast could know.

**Fix.** Rows that lie over 256 spreads from their block's median go in runs of their own (`far_rows` in `crates/rounds/src/route.rs`). The format is the same, and no distance depends on it.

**What is left.** Such rows still cross many borders unseen by the sample, which was 0.05 here. That is within the margin that every plan keeps.

**Test.** `test_a_few_very_far_rows_do_not_spoil_the_packing_of_the_others` in `tests/local/test_forecast.py`.

**Cost.** `route` makes one more pass over its points. We did not time it.
