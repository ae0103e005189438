# The scrub forgot a bad copy if the members changed in that pass

**Found by** a reading of `ba6d3ef2`.

**How it showed.** It was not seen on a cluster. A copy that could not be read would have gone on counting until the scrub's next round.

**Cause.** The findings lived in one pass of maintenance, which ends early when the members change or etcd does not answer. The scrub had already moved on.

**Fix.** A finding is kept until its file has been tended.

**Test.** `test_what_the_scrub_has_found_outlasts_a_pass_that_ended_early` in `tests/cluster/repair/test_sending.py`.

**Cost.** None.
