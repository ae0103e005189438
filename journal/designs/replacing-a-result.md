# Replacing a result

**The problem.** A job's id named both a result and a run. `--afresh` freed the id by deleting the result, and then ran a job, so
[any failure in between lost it](../bugs/afresh-deleted-first.md). The remake of a lost result already swapped one folder for another in
one commit, but had rules of its own for priority and resumption.

## Options

| Option | Verdict |
|---|---|
| Check more before the deletion, and compare the record. | That mends the refusals and the race, but not a job that fails. |
| Keep the pending run inside the committed job's record. | The coordinator, pins, progress and restores all go by a job's id, and `91b70f1` would not see the run. |
| Run `--afresh` as the remake's second job, `ID@again`. | Chosen. It needs two new fields, and no migration. |

The two kinds could be told apart by their batches alone. But a remake that lost a batch to a drop as it was queued would then pass
for one that is meant to differ, and commit other rows. So the record says `is_afresh`.

A replacement's record goes when it commits, and also when it is deleted. A new folder does not tell a follower which happened, since
another replacement may have made it. So the job's record names the replacement that last ended well, in `settled_by`.

`starting` reads both records at one revision, decides on one step, and makes it in a transaction that compares both. It deletes only
jobs that have not committed. A plain `run` waits for a replacement that is under way, as it did for the job that `--afresh` submitted.
It does not resume one that has stopped, since only `--afresh` may change the rows of an id.

## Shares of an export

| Option | Verdict |
|---|---|
| Divide the rows by a hash of their ids. | It holds under any plan, but each of 400 hosts would read every file. |
| Only name the folder in each share's report. | Every remake would cost a new export of all shares, and only for those who compare the reports. |
| Give the remake its result's spec. | Chosen, with a fingerprint of the files in the report. |

The remake's own docstring said that another plan makes other files, and the first guess was that the hosts' measured pace would too.
It did not: 400,000 points on six hosts, made again on five, gave the same checksums. A remake is still planned anew if half the nodes
are gone, if they are smaller or have twice the cores, or if the spec lacks a field of this release. The `layout` then differs.

## What deletes a result or a batch

| Place | Relies on |
|---|---|
| A replacement's commit | All the checks of any commit, and the job's record being unchanged. |
| `delete` and `expire` of a job | The revision that created the record, so a job that has taken the id stays. The replacement goes in the same transaction. |
| `expire` of a batch | The date in its name. One that has taken the name since is just as old. |
