# The evidence for each promise

These are the counts behind the verdicts in [promises-one-by-one](promises-one-by-one.md), which numbers the promises in the same way. They are summed over [several checks](earlier-promise-checks.md).
The list has all that the documents and `--help` promised at 6ea3dbd. *Held* means that no violation was seen in what is counted, and no more.

| | Promise | Verdict |
|---|---|---|
| 1 | Every list equals brute force | held: 664 small jobs on every row; 348 large ones on 55,680 sampled rows; 106 hostile inputs in one process |
| 2 | For every legal input | held: 161 jobs of 2 to 1,800 points, 1 to 4,096 dimensions, k up to 1,000, huge, tiny and equal values |
| 3 | Whatever the plan, nodes or faults | held: 348 jobs equal one region's on 69 million rows, and in digest. One kind of processor |
| 4 | Cosine | held: a large dataset in each run, and 18 small jobs; zero vectors and mixed metrics refused |
| 5 | Queries | held: 37 jobs |
| 6 | Every input row is read once, as it is | held: 11 folders with odd names, links and partitions, and 3 bad values, read whole or refused |
| 7 | Ids keep their type | held: 509 jobs, four types. Negative ids are refused, which no document had said |
| 8 | A repeated id fails the job | held: an id in a file, an id in two batches, a key in two batches |
| 9 | Other layouts | held: 30 inputs as Arrow, sparse and by the transformer; 400 with `include_self` |
| 10 | Delta Lake and Iceberg | was **broken**, and is mended. Then, of 1,400 reads of 175 snapshots, 1,118 equalled Spark's and 282 were refused; none of 745 damaged tables was misread. Empty logs, two logs and kept structs were mended later. So were cut manifests and checkpoints. Some cuts cannot be seen: see [what Kestrel assumes of a table](../../docs/ray.md#buckets-and-tables) |
| 11 | Scores follow their definition | held for `lof`, against scikit-learn in 30 jobs; the others only by `verify` |
| 12 | Scores are the same to the bit | held: every large job with scores |
| 13 | Groups are counted whole | held: the same in every large job as in one region. Not counted independently |
| 14 | `outliers` and `neighbors` | held: 278 lists, 236 lookups; `--where` and `--by` on hostile text |
| 15 | Keys and kept values belong to their rows | held: every export that had them. But see 16 |
| 16 | An input that changes is refused | was **broken** on tmpfs, which is [mended](../bugs/mapped-write.md); else held in 20 changes |
| 17 | Batches keep the same columns | held: 4 kinds of mismatch |
| 18 | A job holds its kept columns | held: every such export, with batches dropped meanwhile |
| 19 | Acknowledged points are on two hosts | held: 1,187 acknowledgements, 444 of them looked for on the disks |
| 20 | And in every later job and listing | held for jobs, even amid 19 restores. A listing lacks an orphan until it is adopted |
| 21 | A batch is added whole, and once | was **broken** for rows without ids that came again in another order, which is mended. Else held: 34 large ingests killed or failed, and repeated |
| 22 | A job keeps its batches | held: 3,629 comparisons. A job that a restore interrupts takes them anew |
| 23 | A commit is on two hosts | was **broken** by a host that was lost just before the commit, which is mended. Else held: each run ends by destroying a host and reading again |
| 24 | One crash after it loses nothing | held: 29 hosts destroyed for good; no exit 10 |
| 25 | Nothing before the commit, all after | held: 2,446 sightings, 1,787 exports. After a restore a result is unseen until it is adopted |
| 26 | A rerun gives the same output | was **broken** if a wrong `restore --without` was followed by the loss of a disk, which is mended; else held, even amid 19 restores |
| 27 | `OUT` is whole or absent | held: 36 exports killed or failed. `--fsync` missed new folders above `OUT`, which is mended; no power was cut |
| 28 | A damaged folder is refused | held: 4 kinds of damage, 3 readers |
| 29 | No stale or cancelled commit | held: 101 cancelled jobs, 2 deposed coordinators |
| 30 | `run` exits with 0 only on a commit | held: 35 clients killed |
| 31 | Never partial or wrong under faults | held: 1,012 jobs, 320 faults |
| 32 | A death does not restart the job | held: one fault repeated at most 25% of a job's CPU time |
| 33 | One fault fails no job | was **broken** by a stuck disk under Ray's head, and by a damaged batch in one member of etcd; both are mended. Other damage to a member can still fail a job, a known issue |
| 34 | No wait for a dead or paused node | held: 44 lasting faults. A reader's `status` was **broken** by a silent first host, which is mended |
| 35 | A job that cannot go on fails | held in 8 cases. It was **broken** by a task that hangs on every worker, which is mended |
| 36 | Nothing hangs | was **broken** in seven ways, all mended: a retired host, a stuck host that won Ray's head, dropped batches after a restore, a worker that dies as it starts, an export and a lookup that took minutes to fail, and a `verify` whose workers were stuck. Else held |
| 37 | Documented exit codes | held in 10,214 commands. A record of etcd that was no longer JSON, or had lost a field, gave exit 1, which is mended. So is that from damage to one that an earlier release wrote |
| 38 | An old or empty disk catches up | held: 18 such disks, besides those that every small run replaces |
| 39 | Copies are rebuilt, and `status` is true of them | was **broken** for a host that had just been lost, and for orphans; both are mended. So is a file that vanishes under a running node. A flipped bit counts for up to a round of [the scrub](../../docs/monitoring.md#the-scrub). 30 disks failed under running nodes; 8 more were followed by the loss of a second host's files |
| 40 | A full or failing disk | held: those, and 6 full disks |
| 41 | Collection takes only what is dead | held: no needed file went, and 6 of 6 large runs ended with empty disks |
| 42 | Replication stays under 2 | **broken**, a known issue: at 5bf5ba5, 4 of 156 jobs ended between 2.05 and 3.59, after several faults or a cancellation. The avoidable bytes were then cut, and since then three have, at 2.01, 2.11 and 3.01, after two or three faults. At e217524, 4 of 119 ended between 2.02 and 2.97. At 69b8d2e, 2 of 113 did so after one fault: see 43 |
| 43 | Room for one lost host | **broken** at 69b8d2e in 2 of 58 jobs that met one fault: 2.18 after the loss of Ray's head, and 2.06 with `--segments` and `--parts`. Until then it had held since aa52a52 in 91 jobs that met one fault, at most 1.98, if that retried one is left out. Before it, 2 of 34 ended over 2. Small regions could crowd on one host, which is [mended](../bugs/small-regions-crowded-on-a-host.md); a whole host of 24, lost in each of 20 stages, then gave at most 1.73. The loss of the head is [mended](../bugs/lost-head-repeated-the-shuffle.md) for what tasks fetch, and a known issue during `route` |
| 44 | The forecast | was **broken** with [`--regions`](../bugs/fixed-regions-had-no-limit.md), and by [a large k](../bugs/helpers-long-lists-broke-the-limit.md). Copies that only save time now keep to the limit, though the forecast leaves them out. Else 45 of 46 jobs that met no fault ended within 0.2 of it, and one 0.75 above. That one may have been cancelled and retried |
| 45 | An overrun is announced | held: 4 of 4, and 3 of 3 at 48bb882. It was **broken** with `--regions`, even if the plan was under the limit, which is [mended](../bugs/fixed-regions-had-no-limit.md) |
| 46 | The reported replication counts everything | was **broken** by attempts just before a takeover, which is mended. Not measured from outside |
| 47 | Skew | held for memory, in one process, with bots of up to 8 million points. Not the balance of nodes |
| 48 | `--memory` | was **broken** in seven ways, which are mended. One job of ten times its limit of 160 MiB still passed it by 3%, which has since been mended too. A very small worker passed its own while it planned, and is now refused. 43 hostile inputs were measured, and 5 more were stopped for lack of time |
| 49 | 1,000 machines, 1.2 billion points | in part: 1,003 stores on 203 hosts took an ingest of 1.2 billion points of one dimension, and 48 nodes on 4 hosts ran exact jobs. No job was run at that size |
| 50 | `verify` catches a wrong result | was **broken** by malformed columns and damaged reports, which is [mended](../bugs/verify-cast-columns.md); else held for 10 kinds of damage |
| 51 | And never rejects a right one | was **broken** by links, stray files and odd names in a result's folder, which is mended; else held 275 times under random faults, and 44 under lasting ones |
| 52 | `drain` | was **broken** by corrupt or silent other copies, which is [mended](../bugs/drain-counted-corrupt-copies.md), as is [a last copy that was not listed](../bugs/drain-passed-over-unlisted-copies.md). Else held: 4 hosts drained and wiped; no new file on a drained node after its restart |
| 53 | A cold start has the same data | was **broken** if a control host was retired, which is [mended](../bugs/retired-control-host.md); else held in 11 losses of all power |
| 54 | etcd is founded once | held in the one run that moved its members |
| 55 | Backup, restore and adoption | held: 21 restores, 19 of them under load |
| 56 | Orphans are safe, and their ids refused | held: `discard` refused 7 of 7 last copies, and the ids were refused in 19 restores |
| 57 | No going back to an older catalog | was **broken** for hosts that `--without` names and that were only cut off, which is [mended](../bugs/cut-off-members-acknowledge.md); else held wherever old members returned |
| 58 | Rolling upgrades | held for the data, in 2 upgrades of five hosts from 6ea3dbd, each with a restore of its backup. Not unknown fields or newer formats |
| 59 | Commands are safe to repeat | held for `ingest`, `run`, `drop`, `delete`, `drain` and `restore`, and in 27 runs of the nightly script, but for an orphan whose twin was dropped, which is mended |
| 60 | `status` and the metrics are true | held for failing disks in `status`, but see 39 for missing copies; all nine conditions of the listed alerts fired, and none in a calm cluster |
| 61 | TLS and a credential on every port | held: HTTP to 32 ports, and 6,006 gRPC calls to 26, with no credential or a wrong one; 231 captured connections all had TLS |
| 62 | The read-only credential | held: 9 reading commands work, 7 writing ones fail |
| 63 | `rotate` | held: both old folders are refused, and the data stays |
| 64 | Strangers stop nothing | held for 3 sets of colliding vectors. Not idle strangers |
| 65 | The report has no scripts | held: markup in kept values |
| 66 | On Ray, the input is pinned | was **broken** by a stale ETag, which is mended. Of 16 changes in mid-job, 8 were refused and 8 gave the pinned input's digest |
| 67 | One conditional commit | held: 38 runs on Ray |
| 68 | Drivers that die or race | held: 6 killed, 6 races |
| 69 | Only the result is left | held: those runs |
| 70 | A rerun mends damage | held: 2 damaged results, 3 cleared outputs |
| 71 | Dead workers and stalled uploads | held: those runs |
| 72 | The driver's credential stays with it | held in 3 jobs: it was not in the workers' memory, Ray's head or the logs |
| 73 | The documents' examples work | held at 69a4d35: the three demos, the README, and the pages on starting, data, queries, scores and Ray, the last with fewer points. Not the recipes or `deploy/` |

## Planted bugs

The planted bugs are patches in `tests/faults/planted/`. **All fourteen were caught,** planted in the code of 468f063, in 43 runs of 45.
`make planted-bugs` gives each four seeds. Here eleven had only the first three, for lack of time.

| Planted bug | Caught as | In runs |
|---|---|---|
| An acknowledgement before the second copy, with no label stored | `durable` | 3 of 4 |
| The same with the label, which gives a quick copy time to end | `durable` | 4 of 4, in lagging seeds. The plain ambush missed it in its one try |
| A commit without the lease check, or the check of the job's record that backs it up | `fenced` | 4 of 4 |
| A result readable before the commit | `atomic` | 3 of 3 |
| A dropped message in the sketch exchange | `exact` | 3 of 3 |
| A dropped answer in the direct exchange | `exact` | 3 of 3 |
| Support sent to half the agreed depth | `exact` | 3 of 3 |
| Rounded distances that tie are not told exactly | `exact` | 3 of 3 |
| Only one segment's requests for points are heard | `exact` | 3 of 3 |
| Ids whose fingerprints collide are taken to differ | `distinct ids` | 3 of 3 |
| A file that a relay cannot supply is taken to be empty | `exact` | 3 of 3 |
| A commit that does not check that its holders are unchanged | `durable` | 3 of 3 |
| An acknowledgement that does not | `durable` | 2 of 3 |
| Empty hosts found etcd again, and former members delete their data | `recovers` | 3 of 3 |

In both runs that missed their bug, seeds 32 and 2,000,000,006, flipped bits had already fixed which host could lose its disk.
Two were planted again at 69b8d2e, on a loaded machine. The acknowledgement that does not check its holders was caught in 3 runs of 4, but the one before the second copy in only 1 of 4.
The likely reason is that an ingest now makes one more check before it acknowledges, which gives that copy time to end.

## The check with notice and resumed jobs

[Its entry](promise-check-with-notice.md) has the commits and seeds.

| Promise | Latest verdict |
|---|---|
| The five above | held, through 28 random faults, one of them a destroyed rack |
| A [resumed or preempted job](../../docs/jobs.md#resume-a-stopped-job) keeps its batches and options, and gives the same rows | held, also where batches were replaced and hosts wiped meanwhile |
| A host with [notice](../../docs/hosts.md#preemptible-hosts) hands over its last copies | was **broken** for a commit or an acknowledgement that came after the notice of both holders, which is mended |
| `knn --ray` resumes only the same job | held for 15 killed drivers. Two that could have resumed started afresh |
| A repeated id fails the job, and is named | held in 6 jobs |
| `outliers`, `groups`, `explain` and `score` answer as from a folder | held 126 times, many beside a wiped or paused host |
| Replication stays under 2 | **broken**, a known issue: up to 2.75, after two faults or a loss of all power |
