# A feed without ids counted twice if its kept column had grown wider

**Found by** an independent check of the promises.

**How it showed.** A batch was sent again with one more row, and its times in microseconds in place of milliseconds. It was acknowledged. So was one whose 16-digit integers had become decimals.

**Cause.** Kept values were hashed as text, which depends on their type.

**Fix.** Each is first cast to one type for all that its column can grow into, and a null counts for nothing.

**Test.** `test_a_batch_is_found_in_a_feed_whose_kept_column_has_grown_wider` in `tests/cluster/catalog/test_admission.py`.

**Cost.** None that was measured.

**Since then,** a cluster [refuses rows without a declared identity](../designs/declared-identity.md), and that rule has replaced the tests named here.
