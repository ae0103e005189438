# An earlier release's job could not be finished, and ingests starved a submission

**How it showed.** Clusters of 6ea3dbd were upgraded with jobs queued, running, failed and cancelled. Nothing was damaged.
The other rows come from reading [that fix](bug-lone-member-decided-a-job.md) and [its companion](bug-member-acted-alone.md).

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

**Test.** `tests/data/test_earlier_jobs.py`; `test_ingests_that_never_pause_do_not_starve_a_submission` and the next in `test_damaged_records.py`;
and in `test_one_damaged_member.py`, the two that end in `of_two` and `queued_by_a_damaged_member_alone`.
`test_a_job_that_an_earlier_release_queued_does_not_commit_with_a_damaged_k` ran on two members that both had its damage. It now has an etcd of one.

**Cost.** One more read on each member for each `run`. A pin may have two more fields, which earlier releases pass over. A job without a fingerprint fails after 30 s at most, not 15, if only one member answers.
On two members, damage that no checksum shows fails a job whichever member has it. If `--etcd` lists two URLs and one is down, each confirmation takes 2 to 5 s.

**What is left.** On an etcd of one member, such a job still fails once, unless `run` is repeated before its turn.
And if an old job's batch has lost its record and its manifest, nothing tells that it was there: `test_repeating_the_run_does_not_vouch_for_the_loss_of_every_record_of_a_batch` is expected to fail.
The same goes for damage to several revisions that leaves them in a possible order. To refuse instead is to refuse every undamaged job too.
