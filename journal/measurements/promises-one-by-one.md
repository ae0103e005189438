# The promises, one by one

[The manual](../../docs/promises.md) states the promises on one page. This is the full list, with the test and the latest verdict of each.

## How they are checked

*The fault check* (`make faults`) runs clients against a real cluster while it kills, pauses and cuts off hosts and breaks their disks. It then holds the clients' record against the promises.
[Its own page](../../tests/faults/README.md) describes the faults, and what it leaves out. The other tests that the tables name each stage one fault, with no other load.

**No check has found a wrong list from the search itself. The latest checks found losses and wrong answers around it, most of which are fixed.** See [their record](../measurements/second-readings-after-99d274fb.md), and [what is open](../../docs/known-issues.md).
Each verdict below is from the latest check that covered that promise, and [the journal](../measurements/verdicts-by-promise.md) has the counts.

| Verdict | Meaning |
|---|---|
| Held | No check saw a violation. That is evidence, and not proof. |
| Fixed | A check found a violation, which has since been fixed. |
| **Broken** | A violation is still possible: see the [known issues](../../docs/known-issues.md). |

## Exact answers

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 1 | A point's list holds the `min(k, n - 1)` other points that come first by squared distance, summed in float64 in index order, and then by id. | The fault check; `tests/local` | Held |
| 2 | That is so for every finite input of 1 to 4,096 dimensions, and every k up to 8,000. A bad plan costs time or bytes, and never a neighbour. | `tests/local` | Held, for k up to 1,000 |
| 3 | The answer does not depend on the plan, the options that divide a job, the nodes, the processor or the faults. | The fault check; `tests/local` | Held |
| 4 | With cosine, the lists are those of the unit vectors rounded to float32, and the distance is half the squared distance. A zero vector is refused, and a dataset has one metric. | `tests/local`, `tests/cluster` | Held |
| 5 | With `--queries`, every query gets its `min(k, n)` nearest points, even if the ids of the two sets overlap. | `tests/local` | Held |
| 6 | Every input row is read once, and unchanged. A value that is not finite is refused, and so is one that would be rounded without your leave. Rows without ids are numbered from 0 in [the order of their files](../../docs/data.md), and an ambiguous order is refused. On a cluster, a table needs [ids, a key or `--first-id`](../../docs/jobs.md#the-identity-of-a-row). | `tests/local` | Fixed, within [what CSV can show](../../docs/data.md) |
| 7 | Ids come back in the integer type that they came in, from its least value to its largest. Negative ids tie in signed order. | The fault check; `tests/local` | Fixed |
| 8 | An id that is repeated, in one batch or across two, fails the job with a message that names it, unless you [ask to leave repeats out](../../docs/jobs.md#the-identity-of-a-row). | The fault check; `tests/cluster` | Fixed |
| 9 | `include_self`, `to_sparse()`, `to_arrow()` and `KNeighborsTransformer` give the same exact lists in their own layouts. In the transformer, ties go to the earlier fitted row. | `tests/local` | Fixed |
| 10 | A Delta Lake or Iceberg table is read at one snapshot, with its deletions and renamed columns. What Kestrel cannot honour is refused. | `tests/lake` | Fixed, within [what Kestrel assumes of a table](../../docs/ray.md#buckets-and-tables) |

## Scores, groups and kept columns

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 11 | Each score and reason follows from the lists by [its definition](../../docs/scores.md). Where no distances tie, `lof` equals scikit-learn's to 1e-5. | The fault check; `tests/local` | Fixed |
| 12 | Scores are committed with the lists, and are the same to the bit on any number of nodes. | The fault check | Held |
| 13 | The 200 largest groups of near-duplicates are reported, and each is counted whole even if many nodes hold it. [The page on scores](../../docs/scores.md#groups-of-near-duplicates) gives the exceptions. | `tests/local` | Fixed |
| 14 | `outliers` lists the highest scores first, and equal scores by id. Its options select and count [as described](../../docs/cards.md). `neighbors` shows the stored row. | `tests/local`, `tests/cluster` | Fixed |
| 15 | A key or a kept value belongs to its row's vector, in the export, the outliers and the report. | The fault check | Fixed |
| 16 | If an input file is replaced, rewritten, removed or added while `knn` or `ingest` runs, the command exits with 3 and leaves nothing. | The fault check; `tests/local` | Fixed |
| 17 | Every batch of a dataset keeps the same columns. A column of another type is taken only if no value changes. A batch with corrected kept values is refused until the old one is dropped. | `tests/cluster` | Fixed |
| 18 | A job with kept columns holds its batches on two hosts until it is deleted, even if they are dropped. | The fault check; `tests/cluster` | Held |

## Ingest and datasets

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 19 | `ingest` exits with 0 only once the points are stored on two hosts. | The fault check | Fixed |
| 20 | Acknowledged points are in every later job and listing. | The fault check | Fixed. After a restore, a listing lacks an orphan until it is adopted |
| 21 | A batch is added whole or not at all. The same `ingest` can be repeated after any failure, and never adds its points twice. | The fault check | Fixed |
| 22 | A job keeps the batches that it was first given, even when it is retried. If one has been dropped since, the retry needs `--same-batches`. Later jobs leave out dropped batches, and results never change. | The fault check | Held. A job that a restore interrupts takes its batches anew |

## Committing and reading

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 23 | A job commits only once the results for every input point are stored on two hosts. | The fault check | Fixed |
| 24 | One crash after the commit loses nothing. A read takes the other copy if one is down or corrupt. | The fault check | Held |
| 25 | Readers see nothing of a job before its commit, and all of it afterwards. | The fault check | Held. After a restore, an orphaned result is unseen until it is adopted |
| 26 | Running a job id again returns identical output. The same id with other parameters is refused with exit 4. `--afresh` replaces a result by one commit: until then, and if the new job fails, readers have the old one. | The fault check | Fixed |
| 27 | The `OUT` of `export` and `knn` appears whole or not at all, and is synced before the command exits with 0. | The fault check; `tests/local` | Fixed. Tested by its system calls, and not by a real power cut |
| 28 | Readers exit with 12 for a folder that has lost a file, or has other rows than its report counts. | `tests/local` | Held |
| 29 | A deposed coordinator cannot commit. A cancelled, failed or deleted job commits only if it is run again. | The fault check | Fixed |
| 30 | Without `--detach`, `run` exits with 0 only if the job has committed. The job outlives its client, and the same command follows it, retries it (but see 22), or returns at once. | The fault check; `tests/cluster` | Fixed |

## Crashes, pauses and partitions

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 31 | Under any faults, a job may run late or fail with an explicit error, and never commits a partial or wrong result. | The fault check | Held |
| 32 | A machine that dies in round three of four does not restart the job, or leave half-written results. | `tests/cluster` | Held |
| 33 | One fault at a time fails no job. The loss of a node, a host, the coordinator or Ray's head needs no operator. | The fault check | Fixed |
| 34 | A job waits for a dead or paused node only [to keep to its limit](../../docs/replication.md#how-a-job-keeps-to-the-limit), for about 20 s, and notices a hung worker in seconds. | `tests/cluster` | Fixed |
| 35 | A job that cannot go on says why. It fails with that reason once nothing could run for `stall_seconds`, or one task has failed 16 times. | `tests/cluster` | Fixed |
| 36 | Nothing hangs, and nobody has to step in. Within 120 s of the last fault, all nodes are up, etcd has three voters, Ray has a head, and no file is short of a copy. Every failed job then commits when it is retried (but see 22). Only [the loss of etcd's quorum](../../docs/troubleshooting.md#a-member-is-lost), a control host that stays off after a power cut, or [the alarm CORRUPT](../../docs/troubleshooting.md#etcd-is-damaged-or-the-alarm-corrupt) needs a person. | The fault check | Fixed |
| 37 | Every failure has [its documented exit code](../../docs/troubleshooting.md#exit-codes) and a one-line message, and never a traceback. After exit 7 the same command is safe, and exit 10 means that every copy is gone. | The fault check | Fixed |
| 38 | A node or a member of etcd with an old or empty disk catches up before it votes or answers. | The fault check | Held |
| 39 | Lost and corrupt copies are rebuilt, so disks can be destroyed one after another. Copying begins [within about five seconds](../../docs/hosts.md#racks-and-copies) of a host's silence. `status` says truly whether a file is short of a copy. | The fault check; `tests/cluster` | Fixed. A flipped bit goes unseen for up to a round of [the scrub](../../docs/monitoring.md#the-scrub), and the [known issues](../../docs/known-issues.md#answers-and-data) have two later starts |
| 40 | A full or failing disk gives exit 9, or is worked around. A job that finds no disk with room fails, with exit 8, and says why. It never leads to an acknowledgement or a commit that is not on two disks. | The fault check | Held |
| 41 | Garbage collection never deletes what a batch, a result or a running job needs. Deleted jobs, dropped batches and scratch files do leave the disks. | `tests/cluster` | Fixed |

## Replication, skew and memory

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 42 | Replication stays under 2, with [the stated exceptions](../../docs/replication.md#when-a-job-ends-over-the-limit). Time comes first only once the limit cannot be kept. | The scheduler's simulation; `tests/cluster` | **Broken** by several losses, by full disks, and by a fresh start |
| 43 | The plan and the schedule keep room under the limit for the loss of one host, or of 2% of the hosts if that is more. The plan keeps room for the largest named rack too, or warns. A node that stays very slow counts as that loss. | The scheduler's simulation; `tests/cluster` | **Broken** in a few small jobs |
| 44 | Kestrel forecasts how much it will copy, and warns before any data moves if the plan is over the limit. | `tests/local`, `crates/plan` | Fixed |
| 45 | If a job must end over the limit, `run`, `status` and `limit_out_of_reach_at` in its report say so. | `tests/cluster` | Fixed |
| 46 | The reported replication counts all bytes that tasks write for other tasks about points, with retries and copies, even within a host. | The scheduler's simulation; `tests/cluster` | Fixed |
| 47 | Skew does not leave one machine running long after the rest. Millions of equal or nearly equal points are spread out, or answered where they lie. | `tests/local`, `crates/plan` | Fixed |
| 48 | Data may be far larger than memory. `--memory` bounds a job, and a region that is too large is stored in segments. A plan that is forecast not to fit memory or disk is refused without `--insist`. | `tests/local` | **Broken** by small limits, and by some scores |
| 49 | Kestrel works on up to 1,000 small machines, with many nodes on a host, and at 1.2 billion points. Two copies never share a host. | `tests/cluster`; [the benchmarks](../../docs/benchmarks.md#on-many-machines) | Held on 400 machines, and on 1,008 nodes. 1,000 machines were only simulated |

## `verify`

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 50 | `verify` exits with 12 for a missing, doubled or malformed row, a wrong digest, an unknown neighbour, a wrong score, reason or kept value, and any wrong list [among those that it compares](../../docs/verify.md). | `tests/test_verify.py`, `tests/cluster` | Fixed |
| 51 | `verify` never rejects a right result. It outlives the loss of a node, even in the middle of its join, and leaves no files. | The fault check; `tests/cluster` | Fixed |

## Operating a cluster

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 52 | Once `drain` exits with 0, the node can be switched off. It gets no new files or jobs until `--undo`, even if it restarts. | The fault check; `tests/cluster` | Fixed |
| 53 | After `down` and `up`, or a cold start of all hosts in any order, the cluster has the same data and goes on with its queued jobs. | The fault check; `tests/cluster` | Fixed |
| 54 | etcd is founded once, and its members move only at an operator's command. A new etcd cannot claim old files. Its data is moved aside, and never deleted. | The fault check; `tests/cluster` | Held |
| 55 | `restore` brings back the catalog that `backup` saved, and deletes no file. Newer batches and results become orphans, which `adopt` makes what they were. `adopt --all` leaves to you those that it cannot prove were wanted, or whose order it cannot prove. | The fault check; `tests/cluster` | Fixed. See the [known issues](../../docs/known-issues.md#answers-and-data) before you name an orphan without ids |
| 56 | `orphans discard` and `adopt` delete a last copy only when told to. `run` refuses the id of an orphaned result. | `tests/cluster` | Fixed |
| 57 | A host, node or client that has seen a restored catalog never uses an older one. Members that missed a restore do not start the old catalog, provided that the hosts in `--without` were really off. | The fault check; `tests/cluster` | Fixed, while no more than one disk forgets a restore |
| 58 | From release `99d274fb` on, hosts can be upgraded and added one at a time, while ingests and reads go on. A release keeps fields that it does not know, and refuses newer formats and options. | `tests/cluster` | Fixed: workers of two releases could share a job. |
| 59 | Every command is safe to repeat, and `kestrel night` catches up on what failed nights left. | The fault check; `tests/cluster` | Fixed |
| 60 | `status`, `jobs` and `/metrics/cluster` tell the truth about nodes, etcd and its alarms, files and jobs. They name what a job waits for. | `tests/cluster` | **Broken** while a job looks for repeats. See 39 too |

## Security

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 61 | Every connection between machines uses TLS, and every port asks for a credential. `/health` needs none, and tells only whether the node serves. | `tests/cluster` | Held |
| 62 | The read-only credential can read data, results and status. It cannot write or run code, and etcd and Ray do not know it. | `tests/cluster` | Held |
| 63 | After `rotate`, every port refuses the old credentials. Data and queued jobs stay. | `tests/cluster` | Fixed |
| 64 | Idle connections without a credential keep no reader out. Vectors that were chosen to collide in a hash do not take a job over its memory. | `tests/cluster`; `crates/plan/tests/planner.rs`, which checks the plan and not the memory used; the independent checker | Held for colliding vectors. Idle connections are left to the tests |
| 65 | The HTML report is one file, has no scripts, and loads nothing. | `tests/local` | Held |

## On your own Ray, and in buckets

[The page on Ray](../../docs/ray.md#the-promises) states these in full.

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 66 | The input's files, versions and snapshot are fixed at the start. A change before the commit fails the job. | `tests/lake` | Fixed |
| 67 | The commit is one conditional write of `_report.json`, and a store that ignores the condition is refused. Kestrel's readers see all or nothing. `export` and `knn` commit to a bucket in the same way. | `make ray-faults`; `tests/lake` | Held |
| 68 | A driver that dies can be run again, and succeeds at once only if the same job has committed. Drivers that race leave one result, and a loser with other input or options exits with a conflict. | `make ray-faults` | Fixed |
| 69 | Only the result and its commit marker are left. A run that fails or loses deletes its own files, and no other writer's. | `make ray-faults` | Held |
| 70 | Success means that the result can be read. Running the job again mends a result that has lost files. | `make ray-faults` | Fixed |
| 71 | A dead worker is replaced, and a stalled upload is tried again. The job fails after `--wait` without a worker or an upload, and an error in its setup ends it with one line. Workers and scratch files end with their driver, or [after `--wait`](../../docs/ray.md#workers) if it is killed. | `make ray-faults`; `tests/lake` | **Broken** by the loss of the driver's own raylet |
| 72 | The driver's credential for the store is never sent to the workers. | `tests/lake/test_ray.py`, where a worker with no credential fails though the driver has one; the independent checker | Held |

## The documents

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 73 | The commands and examples in the documents work as shown. `make demo` and `make test` pass from a fresh clone. | `tests/local/test_docs.py`, `tests/recipes`, `tests/local/test_night_rules.py` | Held. The examples in `deploy/` say what has not been run |

## Racks, notice and resumed jobs

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 74 | With three [racks](../../docs/hosts.md#racks-and-copies) or more, the loss of one loses nothing and fails no job. With three copies, the loss of any two hosts loses no file. | The fault check; `tests/cluster` | Fixed. [Enough hosts](../../docs/hosts.md#racks-and-copies) must be left |
| 75 | A host that has [notice](../../docs/hosts.md#preemptible-hosts) takes no new task. It leaves only once hosts that stay have read back its stored files, orphans too, and within the limit on replication it hands over its finished work. After SIGTERM it ends within `notice_seconds`, with exit 7 if it may still have last copies. SIGINT ends it at once. | The fault check; `tests/cluster`, `tests/lake` | **Broken** for the work of a job that is stopped |
| 76 | A [resumed or preempted job](../../docs/jobs.md#resume-a-stopped-job) keeps its batches and options, and gives the same rows. | The fault check; `tests/cluster` | Fixed |
| 77 | `knn --ray` resumes only the same job. | `tests/lake` | Held |
| 78 | On a cluster, `outliers`, `groups`, `explain` and `score` answer as they would from an exported folder. | `tests/cluster` | Held |
| 79 | A copy on a disk that is dead, read-only, emptied or stuck stops counting, and is rebuilt. No command waits for ever on a stuck disk. | The fault check; `tests/cluster` | Fixed |

## Input, indexes and options

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 80 | Features are matched by name, and other names are refused. A matrix goes by position. | `tests/local`, `tests/cluster` | Fixed |
| 81 | A column is found by its exact name, and then in any letter case. Two matches are refused. In memory, a column that looks like ids is not searched unless you list it. | `tests/local` | Fixed |
| 82 | Float64 and wide integers in memory are searched unrounded. Elsewhere, [a value that float32 would change](../../docs/data.md#precision) is refused unless you allow rounding. | `tests/local` | Fixed |
| 83 | Ids may be negative, by every way of running. A mixture that no integer type holds is refused. | `tests/local`, `tests/cluster` | Fixed |
| 84 | Every [listed format](../../docs/data.md) and kind of table gives the same lists for the same values. Others are refused by name. | `tests/local`, `tests/cluster` | Fixed |
| 85 | CSV is read as described. A feature that is no number is refused with its line, and ids and kept values such as `007` do not change. | `tests/local` | Fixed |
| 86 | Every row in a folder or under a glob is read once, or the input is refused with the name of a file. | `tests/local`, `tests/lake` | Fixed |
| 87 | `kestrel.Index` gives the lists of `kestrel.knn`, has its own copy of the points, and may be shared by threads. | `tests/local` | Fixed |
| 88 | A saved index is whole or as it was before, and loads unchanged. A damaged file is refused. | `tests/local` | Fixed |
| 89 | A search by radius gives exactly the points within it. Pairs that will not fit are refused, with their number. | `tests/local` | Fixed |
| 115 | Memory that is too small to plan in is refused at once, with a size that will do. | `tests/local` | Held |
| 116 | `verify` also checks results of queries, of a radius and of float64, and says what it did not check. | `tests/local` | Held |
| 126 | An option that takes a list adds up when it is repeated. Any other exits with 2 if it is given two values. | `tests/local` | Held |

## Questions about a result

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 90 | `--where` and `--batch` select [as described](../../docs/cards.md). Points are still scored against all, and the list is still `--top` long. | `tests/local` | Fixed |
| 91 | `--exclude` leaves out every point with a value in [its list](../../docs/cards.md#a-list-of-values), and no other. A list in another form is refused, and so is a value that only resembles a listed card. | `tests/local` | Fixed |
| 92 | `--new-since` leaves out just what the earlier result lists with the same options. | `tests/local`, `tests/cluster` | Fixed |
| 93 | `groups` numbers the groups from the largest, and gives exactly their points and counts. | `tests/local` | Fixed |
| 94 | `explain` shows a card's worst points as they are stored. An unknown card exits with 5. | `tests/local` | Held |
| 95 | `score` gives each late point its exact neighbours among the job's points, and a score ranked among theirs. | `tests/local` | Fixed |
| 96 | Queries can have the scores `k-distance` and `lof`, the second as scikit-learn's with `novelty=True`. | `tests/local` | Held |

## Feeds and nights

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 97 | Strings and UUIDs serve as keys. Keys and kept columns give the same rows by every way of running, and add nothing to replication. | `tests/local`, `tests/cluster`, `tests/lake` | Fixed |
| 98 | `--reject-to` leaves out and lists up to `--max-rejects` bad rows. With more, the feed is refused. | `tests/cluster` | Fixed |
| 99 | With `--on-repeat first`, an id or key counts once, as its oldest batch has it. Without it, the job fails and names the repeats. | `tests/cluster` | Fixed |
| 100 | A kept column of another type is cast if no value changes, and a wider type is taken. Any other batch is refused before it is stored. | `tests/cluster` | Fixed |
| 101 | `--if-changed` skips a feed only if its files are unchanged and its batch has all its copies. | `tests/cluster` | Fixed |
| 102 | A feed without rows warns, and adds no batch. A path that does not exist is an error. | `tests/cluster` | Fixed |
| 103 | `expire` removes the batches and jobs whose names begin with an earlier date, and no others. | `tests/cluster` | Fixed |
| 104 | Many hosts can ingest their slices at once, in any order. | `tests/cluster` | Fixed |
| 105 | One job runs at a time: the oldest of the highest priority. A priority never changes an answer. | `tests/cluster` | Fixed |
| 106 | `run --afresh` keeps a job whose batches are the dataset's, and replaces any other. | The fault check; `tests/cluster` | Fixed |
| 107 | `run` computes a result again if a file of it is on no host that is up, and replaces it only if the digest is the same. | `tests/cluster` | Fixed |
| 108 | The shares of `export --slice` together hold every row once. | `tests/cluster` | Fixed |
| 122 | [`kestrel night`](../../docs/nightly.md) keeps 30 days, ingests missed feeds, verifies, and leaves each day's cards, a report and a backup. It overwrites no list, and fails for an empty, unfinished or short feed. | `tests/cluster` | Fixed |

## Copies, restores and upgrades

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 109 | With named racks, every batch and result lies in two racks. If racks are named later, the nodes move the copies. | The fault check; `tests/cluster` | Fixed |
| 110 | With `--copies 3`, each file lies on three hosts in at least two racks. The nodes follow a change of that setting. | `tests/cluster` | Fixed |
| 111 | From eight hosts on, a new file's copies stay within one set of about four hosts. | `tests/cluster` | Fixed |
| 112 | Each round of the scrub reads every copy from the disk, and a bad one is rebuilt. No reader gets a corrupt byte. | The fault check; `tests/cluster` | Held |
| 113 | Nothing is acknowledged, committed, left out or discarded on the word of one damaged member of etcd. | The fault check; `tests/cluster` | Fixed |
| 114 | A job that must end over its limit spends at most 0.35 more on getting round slow nodes. | The scheduler's simulation | Fixed |
| 117 | A host that `add-host` adds takes tasks of the running job, and its share of the stored files. | The fault check; `tests/cluster` | Fixed |
| 118 | Everything that an earlier release stored opens whole. The catalog migrates by itself, and may be interrupted. | `tests/cluster` | Fixed |
| 119 | During an upgrade a job uses the workers of one release. One that fails for the upgrade can be run again. | `tests/cluster` | Fixed |
| 120 | Kestrel runs on etcd 3.4 to 3.7, upgraded by one minor version and one member at a time. | `tests/cluster` | Held. Only 3.4 has met faults |
| 121 | [The listed metrics](../../docs/monitoring.md) exist, and each alert fires in its condition. `/health` gives 200 only while the node serves. | `tests/cluster` | Fixed |
| 123 | The playbook sets up a cluster, adds hosts and hands out credentials. It never copies the authority's key. | Its lints | Not run on real machines |
| 124 | After a restore, no job runs or commits that an orphan might belong to. Orphans are repaired, and never deleted unasked. | The fault check; `tests/cluster` | Fixed |
| 125 | Two catalogs never both acknowledge or answer, unless a host that was [written off](../../docs/recovery.md#if-control-hosts-are-off) runs. A restore that goes without two control hosts, or one of two members, is refused until they are written off. One fault needs no operator. | `tests/cluster` | **Broken** by [a restore that nothing tells of the newest control hosts](../../docs/known-issues.md#answers-and-data) |
| 127 | A folder from `kestrel issue` lacks the authority's key. `rotate --read-only` revokes only the readers' token. | `tests/cluster` | Fixed |

## Autoscalers and endpoints

| | Promise | Checked by | Verdict |
|---|---|---|---|
| 128 | Without `--workers`, a job on Ray asks for a CPU for each million points, and starts with what fits. Late workers take tasks at once. | `tests/lake` | Held, with nodes added by the tests. No autoscaler was run |
| 129 | S3 is reached with the endpoint, region and credential that [the stated order](../../docs/input.md#endpoints-and-credentials) gives. | `tests/lake` | Fixed |
