# A damaged member of etcd could acknowledge what no other recorded

**How it showed.** One bit was flipped in one revision in one running member, and a command asked that member. The other two were well.

| Revision | What followed |
|---|---|
| The one that created a dataset's record | `ingest` succeeded, and only that member had the batch. On the others its folder became an orphan. |
| The last write of a dataset's record, or of a job's | `drop`, `cancel` and `delete` succeeded on that member alone. |
| The first again, with the ingest sent to a member that was well | Only the damaged member lacked the batch. A job that was submitted there passed the coordinator's checks without it. |

**Cause.** The log carries a transaction with its comparisons, and each member judges them by its own database. The client hears one verdict.
From then on that member also numbers its revisions differently, and the coordinator's vote took another revision of a job's record for a later write, which contradicts nothing.

**Fix.** Before `ingest`, `run`, `drop`, `cancel` or `delete` reports success, it asks every member at once whether the change was made (`catalog.confirm`). If two deny it, or members differ and none decides, it exits with 7.
A silent member is not waited for.

If two members have another revision of a job's record, and the coordinator's own still has the one that it read, the job waits until that member is replaced.
The coordinator loads the jobs afresh whenever its watch breaks, so it keeps nothing of that member.

**Test.** In `tests/cluster/etcd/test_one_damaged_member.py`: the two that end in `on_a_damaged_member_alone` and `by_a_damaged_member_alone`, and `test_no_job_begins_on_a_member_that_has_missed_a_batch`.
Once, by hand, a job was submitted after the coordinator's member had missed a batch. It waited two minutes, and committed all its points.
`test_the_coordinator_keeps_nothing_of_a_damaged_member_that_it_has_left` has such a wait, and `test_no_job_is_said_to_have_committed_by_one_member_alone` has the last check of `run`.

**Cost.** One more read on each member for each of those commands. A member that is down or frozen costs no time while the other two answer. If only one answers, the command ends 2 to 5 s later, and if none does, up to 15 s.

**What is left.** Since then, [a second member is needed](lone-member-believed.md). One test was expected to fail, until [the member was found sooner](damaged-member-found-late.md).

| Test | Why it was expected to fail |
|---|---|
| An ingest whose member has damaged a revision that it compares. It is now a case of `test_a_member_that_is_found_to_differ_is_replaced_before_its_next_periodic_comparison` | The command fails with 7. It could be sent again to another member, but the two would then hold different batches until one is replaced. |
