# One damaged member of etcd failed a job, although two were well

**How it showed.** The promise check flipped one bit in the record of a batch, in one running member. A job exited with 8 five times, until that member was replaced.

**Cause.** The coordinator [noticed the damage](damaged-record-believed.md), and asked nobody else.

**Fix.** If a job's batches do not add up, the coordinator reads them from each member in turn, behind the same fence, and takes the first answer that does. It fails the job if none does.

**Test.** `test_a_job_commits_although_the_coordinators_member_has_a_damaged_batch` in `tests/cluster/etcd/test_one_damaged_member.py`.

**Cost.** None without damage. With it, a few seconds for each control host that does not answer.

**What is left.** Only the batches get a second opinion, and only from the coordinator. Damage to the job's own record still fails the job, and a client that meets the damaged member still gets an error.
A member compares and answers from its own database, so to mask all damage every transaction would have to be answered by two members. That was not tried.
Since then, any client asks another member for a record that [fails its checksum](records-without-checksums.md).
