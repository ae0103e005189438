# An earlier release's job could not be finished, and ingests starved a submission

**How it showed.** Clusters of 6ea3dbd were upgraded with jobs queued, running, failed and cancelled. Nothing was damaged.
The other rows come from reading [that fix](lone-member-decided-a-job.md) and [its companion](member-acted-alone.md).

| Case | What followed |
|---|---|
| Two hosts, or fewer than three URLs in `--etcd` | Each such job failed at every try. The only way on was `delete`, which gives up its batches. |
| Three members, all away during the vote | The job failed. |
| An ingest landed during each try at a submission | `run` tried for as long as that went on. It tried for ever if the dataset's record was missing. |
| Two hosts, and a damaged revision in one member | `ingest` acknowledged a batch that the other member did not record. |
| A damaged revision of a cancelled job | `run --detach` said that it was queued, which it was on that member alone. |

**Cause.** No vote was held among fewer than three servers, on the belief that a cluster of two hosts has one member. It has two.
Nothing could give an old pin a fingerprint, and silence counted as a vote that had failed. A submission's tries had no bound, and only a commit was confirmed.

**Fix.**

- Two members are enough for a vote: they agree, or the command or the job fails.
- For a job without a fingerprint, the coordinator asks the user's own etcd for the members that `--etcd` does not list. If no two agree, it waits for etcd and asks once more.
- A `run` of this release repeats the job's options, and is refused if they differ. It then writes `k` and the fingerprint into the old pin (`question.vouch`).
  The batches come from the revisions, by a vote if there are members for one. A record or a pin that seems to have been created after its last write is refused.
- From its ninth try, a submission lets ingests pass. Its fingerprint then covers the batches that it saw, and revisions tell of those that landed in the moment after. After 200 tries it exits with 7.
- `run` asks the other members whether the job was queued.

**Test.** `tests/cluster/catalog/test_migrated_jobs.py`; `test_ingests_that_never_pause_do_not_starve_a_submission` and the next in `test_damaged_records.py`;
and in `test_one_damaged_member.py`, the two that end in `of_two` and `queued_by_a_damaged_member_alone`.
`test_a_job_that_an_earlier_release_queued_does_not_commit_with_a_damaged_k` ran on two members that both had its damage. It now has an etcd of one.

**Cost.** One more read on each member for each `run`. A pin may have two more fields, which earlier releases pass over. A job without a fingerprint fails after 30 s at most, not 15, if only one member answers.
On two members, damage that no checksum shows fails a job whichever member has it. If `--etcd` lists two URLs and one is down, each confirmation takes 2 to 5 s.

**What is left.** On an etcd of one member, such a job still fails once, unless `run` is repeated before its turn.
For a batch that has lost its record and its manifest, see [below](#a-batch-that-had-vanished-was-not-missed).
Nothing shows damage to several revisions that leaves them in a possible order. To refuse instead is to refuse every undamaged job too.

## The addresses of your own etcd were taken for its members

**How it showed.** Each row is a job that an earlier release had queued, on the user's own etcd.

| Case | What followed |
|---|---|
| `--etcd` listed two addresses of one member, and one bit of `k` was flipped there | The job committed with k = 2, not 3. |
| It listed one member of three, in which a batch's revisions all seemed later, and `run` was repeated | The job committed 100 points of 150. |
| It listed two members of three, and the addresses that the members advertise were out of reach | The job failed, though nothing was damaged. |

**Cause.** Each listed address had a vote. `vouch` asked only those, and once it had written a fingerprint the coordinator asked no others either.
And where the coordinator did turn to the advertised addresses, it dropped the listed ones.

**Fix.** Before a vote on a job without a fingerprint, by the coordinator or by `vouch`, every listed and advertised address is asked which member it leads to.
Each member of this etcd that answers gets one vote (`Etcd.with_every_member`). The first two jobs are now refused, and the third commits.

**Test.** In `tests/cluster/catalog/test_migrated_jobs.py`: `test_two_urls_of_one_member_are_not_two_votes` and the two before it.

**Cost.** Such a vote waits 5 s longer if an address is silent. Jobs that have a fingerprint are not affected: their votes, and the confirmations of commands, still count addresses.

## A test assumed which member the coordinator asks

`test_the_coordinator_keeps_nothing_of_a_damaged_member_that_it_has_left` failed once, in a cluster whose third member joined after the coordinator was elected. It damages the member that the coordinator's pid prefers,
but a coordinator that connects before that member has joined stays with another, and the job then commits without the wait that the test looks for.
It now starts another cluster when that happens. It still fails unless one coordinator was seen to wait, and then to finish the job.
A cluster counts as such a miss only if the two sound members have the job committed, with all its points. They would have refused a write that rested on the damaged revision.

## Behind etcd's proxy nobody had a vote

**How it showed.** `--etcd` listed two of etcd's gRPC proxies, each in front of its own member. An earlier release's job failed, though nothing was damaged. `vouch` would then have taken one member's word.

**Cause.** An address had a vote only if it led to a member on etcd's list, and a proxy gives itself as the whole list.

**Fix.** Only advertised addresses are checked against that list. Listed ones still get one vote for each member.

**Test.** `test_the_job_is_migrated_behind_two_proxies`.

**Cost.** None.

## A test read back its own damage

`test_no_job_is_said_to_have_committed_by_one_member_alone` damages one revision on two members in turn. If its own client asked the first of them, it took the damaged revision for the true one,
and searched the second member's file for it until its time was up. It now reads the revision from the member that it is about to damage.

A proxy in front of several members could still give one of them two votes. That is [mended](lone-member-believed.md).

## A batch that had vanished was not missed

**How it showed.** On an etcd of one member, a batch of an earlier release's job lost its record and its manifest, as it would to a purge that damage had misled. `run` was repeated, and the job committed 100 points of 150.

**Cause.** `vouch` took its fingerprint of the batches that were left. But `known/FOLDER` is kept for ever, and tells when the batch was recorded, and this release's tombstone tells when it was purged.

**Fix.** `vouch` writes no fingerprint if a batch that was recorded before the job has a tombstone from after it, or has lost its manifest and kept its tripwire (`catalog.gone_since`).
Unless two members agree on the job, it then fails, and says to delete it and run it again.

**Test.** `test_the_migration_does_not_vouch_for_the_loss_of_every_record_of_a_batch`, which was expected to fail. The next has what must go on.

**Cost.** On an etcd of one member, an earlier release's job is also refused if a batch was dropped before it and purged after it by this release, though nothing is damaged. The purge has removed the time of the drop.

**What is left.** An earlier release's purge writes nothing, and removes the files. What remains is the same whether the batch was dropped before the job or after it,
so the only safe course would be to refuse every such job of a dataset that has ever had a drop. `test_the_migration_does_not_vouch_for_a_batch_that_an_earlier_release_lost` was expected to fail, and now passes.

**Since then** this fix has become part of the catalog's migration: see [one-format](../designs/one-format.md).
