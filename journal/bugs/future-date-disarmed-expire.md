# One batch with a mistyped date switched off the guard of `expire`

**Found by** an independent reading, as a lead.

**How it showed.** Beside a batch `2206-01-02`, a cut-off that was two months late dropped every other batch.

**Cause.** Any dated batch that would stay satisfied the guard.

**Fix.** The first batch to stay does not count if it is dated after tomorrow, and over a week after the last to go.

**What did not work.** The clock alone would refuse replays whose days run ahead of it, and the gap alone a dataset that had paused. `--jobs-before` by itself gets no guard, since deleting every old result is an ordinary request.

**Test.** `test_a_batch_whose_date_was_mistyped_does_not_let_expire_drop_all_others` in `tests/cluster/jobs/test_afresh.py`.

**Cost.** The client's clock can cause a refusal, though never a deletion.
