# An old export answered for the job of its name

**How it showed.** `outliers night-1` read the folder `./night-1`, an export of a deleted job, while `verify night-1` checked the new job.

**Cause.** A folder was preferred without a look at the cluster.

**Fix.** If both exist and hold one result, the job answers. If they differ, the name is refused, with the way to name each. With no such job the folder answers, and a note says so.

**Test.** `test_an_old_export_does_not_answer_for_the_job_of_its_name`.

**Cost.** While `KESTREL_CLUSTER` names a cluster that is down, a folder must be written `./NAME`.
