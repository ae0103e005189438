# A result could not be made again once its oldest batch had expired

**Found by** an independent check, as a lead.

**How it showed.** From the second night on, `run` exited with 10 for a result that had lost a file, although all its batches were on the disks.

**Cause.** A remake took only live batches. A result with kept columns holds its dropped ones too.

**Fix.** The remake's pin names its folders, and a snapshot takes those whether they are live or dropped.

**Test.** `test_it_is_made_from_a_dropped_batch_that_it_holds_for_its_kept_columns` in `tests/cluster/jobs/test_remake.py`.

**Cost.** None. A result without kept columns holds no batch, and still cannot be made again then.
