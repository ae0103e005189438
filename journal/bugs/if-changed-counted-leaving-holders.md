# `ingest --if-changed` counted holders that were leaving

**Found by** a reading of `ba6d3ef2`.

**How it showed.** A batch passed for safe although one of its two holders had notice or was being drained. A plain repeated ingest counts neither.

**Cause.** `check_folder` counted every member.

**Fix.** Under the cluster's own rule it counts only those that stay. The feed is then read, and the ingest makes the missing copy.

**Test.** `test_a_batch_is_not_vouched_for_by_a_holder_that_is_leaving` in `tests/cluster/repair/test_sending.py`.

**Cost.** One more read of the members.
