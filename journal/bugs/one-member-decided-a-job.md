# One member's word decided what a job computed

**How it showed.** A job of 150 points and k = 3 was queued, and the database of the coordinator's member of etcd was damaged. The other two members were well.

| Damage | What committed |
|---|---|
| The revisions that created a batch's record and its manifest both seemed later | 100 points |
| The same, and the batch was then dropped and purged by way of that member | 100 points, and every member lost all trace of the batch |
| `k` in the job's record, which an earlier release had written | k = 2 |

**Cause.** Neither a revision nor an earlier release's record has [a checksum](records-without-checksums.md), and every witness of them lay in the same member.

**Fix.** Before each turn at a job, the coordinator asks every member at once for the job's record and its batches (`cluster/jobs/question.py`, `cluster/etcd/majority.py`).

- It goes on with what two members say, as soon as two have said it.
- If no member contradicts what it had read, it goes on with that. So silent members stop no job.
- If members still differ after three rounds, and no two agree, the job fails with "etcd is damaged". So it does if the records do not add up on two members.

A purge asks in the same way whether a job was given the batch, if the dataset has a job that has not committed. In doubt it keeps the batch.

Each member is read at another moment, so only what cannot change is compared: not where the copies are, nor whether a batch has been dropped.
The reads go through the log, so a member that lags is silent. One that has a newer record of the job contradicts nothing, since the turn's first write is then refused.

**Test.** In `tests/cluster/etcd/test_one_damaged_member.py`, the two that end in `outvoted`, and `test_a_drop_and_a_purge_that_read_two_damaged_revisions_take_no_batch_from_a_job`.
`tests/cluster/etcd/test_majority.py` counts votes, and freezes one member and then two.

**Cost.** Two more reads on each member for each turn at a job. A member that is down or frozen costs no time while the other two answer.
If only one answers, a turn starts 2 to 5 s later, and so does the purge of each such batch, behind which that node's repairs wait. If none does, or they differ, it is up to 15 s.
A job now fails if one member is silent and either of the others has damage that no checksum shows. It used to commit if the coordinator's own member was the one that is well.

**What is left.** Nothing can be outvoted if etcd has fewer than three members, or fewer of the user's own are listed, or if only the damaged one answers in time.
To wait for a second would let a cut between the coordinator and two members stop every job.
Since then, [a job no longer rests on that one member](lone-member-decided-a-job.md).
