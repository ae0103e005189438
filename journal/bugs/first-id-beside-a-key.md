# A first id beside a key gave rows other cards

**Found by** testers of ba6d3ef2.

**How it showed.** Two feeds with keys both had `--first-id 1`. A job of queries committed, and `explain` showed other transactions. The copy of such an orphan lost its keys.

**Cause.** Files took both options. Jobs searched batches with keys by their keys alone, and the copy took small numbers for the sender's ids.

**Fix.** `ingest` refuses the two together, as it did in memory. A job that has such a stored batch also searches its ids, and fails if two keys share one. The copy of a batch with a key always leaves its numbers behind, and a repeat of the feed without `--first-id` is recognised.

**Test.** `test_a_first_id_is_refused_beside_a_key` and `test_stored_batches_that_have_both_do_not_share_an_id_in_any_job` in `tests/cluster/storage/test_identity.py`, and `test_a_copy_keeps_its_keys_and_its_numbers_stay_numbers` in `tests/cluster/restore/test_before_the_adoption.py`.

**Cost.** No record before 0.6 tells such a batch from another with a key. So until those have expired, a job that leaves rows out or has queries scans the ids once more.
