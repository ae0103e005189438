# `up --set copies=3` left an existing cluster with two

**Found by** an independent reading, as a lead.

**How it showed.** It exited with 0. So did `--cores`, `--memory` and any other setting.

**Cause.** Only four options were compared with the file.

**Fix.** All are, and one that differs exits with 4.

**Test.** `test_up_passes_over_no_option_that_differs_from_the_clusters_file` in `tests/cluster/host/test_supervision.py`.

**Cost.** A script that repeats its first `up` after the file was edited must leave that option out.
