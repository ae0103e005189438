# A refused `--afresh` had already deleted a stopped job

**Found by** testers of `ba6d3ef2`.

**How it showed.** `run --afresh` with a mistyped `--queries-batch` exited with an error, and the job of that id was gone, with its finished
work and its hold on its batches. A job that was running, and the replacement of a committed one, went the same way.

**Cause.** `starting` deleted the old job in one step, and checked the new one in the next. It repeated some of those checks beforehand by
hand, and the check of the pattern was added later to only one of the two places.

**Fix.** Before a job is given up, its successor's transaction is built in full, by the code that will queue it. So every refusal comes first,
and the deletion has the successor's conditions. A replacement that is no longer needed goes last, after the checks of the result's files.

One transaction for both would be simpler, but cannot work: a pin and a job's identity count from the revision at which their keys were
created, and etcd cannot delete and create a key in one transaction. What is left is a batch that another client drops between the two.

**Test.** `test_a_refused_afresh_leaves_the_job_and_its_replacement_as_they_were` in `tests/cluster/jobs/test_afresh.py`.

**Cost.** One more listing of the dataset's batches, only when a job is given up.
