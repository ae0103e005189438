# One damaged member of etcd failed a job, although two were well

**How it showed.** The promise check flipped one bit in the record of a batch, in one running member. A job exited with 8 five times, until that member was replaced.

**Cause.** The coordinator [noticed the damage](damaged-record-believed.md), and asked nobody else.

**Fix.** If a job's batches do not add up, the coordinator reads them from each member in turn, behind the same fence, and takes the first answer that does. It fails the job if none does.

**Test.** `test_a_job_commits_although_the_coordinators_member_has_a_damaged_batch` in `tests/cluster/etcd/test_one_damaged_member.py`.

**Cost.** None without damage. With it, a few seconds for each control host that does not answer.

**What is left.** Only the batches get a second opinion, and only from the coordinator. Damage to the job's own record still fails the job, and a client that meets the damaged member still gets an error.
A member compares and answers from its own database, so to mask all damage every transaction would have to be answered by two members. That was not tried.
Since then, any client asks another member for a record that [fails its checksum](records-without-checksums.md).

## Damage that no checksum covers

**Found by** a test that was written for the remaining exception.

**How it showed.** One flipped bit made the value of a job's pin vanish on the coordinator's member, and the job failed. The member could then take over two minutes to be replaced.

**Cause.** A second member was asked only about certain errors, in certain reads.

**Fix.** Before the coordinator fails a job for any error, it has the members hash their databases. If two agree against the one that it was using, it avoids that one, reports it, and takes the job up again. That works on the user's etcd too, if three members are listed. The periodic comparison comes every 80 s in place of 120.

**Test.** `test_a_job_commits_although_the_coordinators_member_has_lost_the_value_of_its_pin` in the same file.

**Cost.** Each member hashes its database once for each such failure, and half as often again at rest. A command that meets the damaged member can still exit with 7.
