# A manual that a newcomer can read

**The problem.** The pages under `docs/` had 32,700 words. Each mended bug had left a sentence, so the usual case stood amid exceptions that only their author could follow.
The page of promises alone had 5,000 words, nine pages named commits, and the changelog told the story of each fix in 8,900.

## Options

| Option | Outcome |
|---|---|
| Shorten each sentence | Earlier edits did that, and made riddles such as "Nor does it count beside a host that last saw it down". |
| Keep only the usual case | The first draft, of 12,500 words. It lost rules that someone who writes a feed needs, such as how CSV is read. |
| End every page with its details | Not written. A newcomer could not tell which part to skip, and pages would grow as before. |
| **Give each kind of fact one home** | Chosen. With the rules for input and the scores' definition put back, the manual has about 14,500 words. |

## Where a fact goes

| The fact | Its home |
|---|---|
| What to do for a task, and any warning that guards data | The task's page |
| How input is read | `docs/input.md`, a page for look-up |
| A rule that matters only while using one command | Its `--help`, from `python/kestrel/cli/notes.py`: about 1,400 words |
| A refusal whose message names the cause and the remedy | The message. The page says only that such input is refused. |
| A contributor's tool | `CONTRIBUTING.md` and `tests/failpoints.md` |
| Verdicts, earlier figures and the stories of fixes | [promises-one-by-one](../measurements/promises-one-by-one.md), [earlier-figures](../measurements/earlier-figures.md) and [fixes-by-release](../bugs/fixes-by-release.md) |
| A timing or threshold on which no user acts | The constant in the code, and the list below |

The pages on racks and notice became `hosts.md`, those on resuming and feeds `jobs.md`, and orphans joined `recovery.md`.

## Following it

A model that had written the pages then followed them on one machine: three hosts, three nights, a restore over a working etcd, and another after all of etcd's data was deleted, with one host off. Every step worked.
The pages had not said that a named `frozen` file must exist, that the first night lists every day of the window, what a backup or a host is called, or that a restore needs every control host to run or be named as off. They now do.
That reader was not new to the pages, so [a stranger's trial](../measurements/reading-as-a-new-user.md#the-short-manual-and-kestrel-night) followed.

## What the manual no longer spells out

These rules held at release 0.5.

### Input

- A counter is a column with a step of up to 1,000, or of 1 if it is named like a clock, in any order, beside a column that varies. A column that is named as a feature is never taken for the ids. A column that the queries keep is left out of the points too.
- In the transformer, a frame with only the default labels goes by position beside named features.
- A dataset's features are in `kestrel batches --json`. It forgets their names when the batches that have names are dropped.
- A kept `Period` in a frame becomes text. Tensors with permuted axes, an Arrow stream that was not closed, and a file's column of another library's type are refused.
- In CSV, a whole number that float32 would change needs `--round-float64`, as do the decimals of a feature that lies mostly between 2^24 and 2^63. A point needs proof that it is the decimal mark among semicolons, and among tabs or bars if its column also has whole numbers. `1.10` beside `1.1` keeps a column text, unless the dataset holds it as numbers.
- A glob reads hidden names if it spells out their first character. Brackets are no pattern in a name that exists. A record of JSON that names one of the input's files is no row.
- A change to the input is known by a file's inode, size and times, and by its bytes, which are hashed at the start and the end, and checked at every read. In a bucket it is known by the ETag and the time. On Ray the workers read their rows again before the commit, since a gateway's ETag can outlive its bytes.
- On a cluster, the rows of a batch with keys are numbered from a large offset that its contents choose. With keys or `--on-repeat first`, a job first waits for a search of all of them.
- A struct cannot be kept from a file whose names for its members are not the table's. A table of Delta's UniForm needs no version. A partition with no file left counts as dropped. An empty `AWS_PROFILE` counts as unset.

| A file that is cut between two records | Is refused if |
|---|---|
| A Delta commit | The version that is read has a `.crc` file, or the commit's own counts show the cut. Those of `deltalake` 1.7 do; 1.2 puts them on the last line, where they are lost. Those of Delta Lake 3 and 4 for Spark show about three cuts in four. They miss, for example, one among deletion vectors, or among the files that an overwrite by 3.2 removes. |
| A Delta checkpoint in JSON | `_last_checkpoint` has its size, the log still has the commits that it replaces, or there is a `.crc` file. |
| An Iceberg manifest | Always, by the counts or the length in its list. |
| An Iceberg manifest list | It has fewer files than the snapshot's summary counts, unless the parent snapshot is still there and lacks as many. |

A Delta checkpoint that lacks a part is ignored, and the commits are read instead. If `_last_checkpoint` names it, or a sidecar is missing, the table is refused.

### Scores and their readers

- `score_definition` is 3. Under 2, each measure was capped at the largest float32, and an anchor was its set's lowest id. A result without that field is verified by the first definition: every list vouches, `e` counts once, and there is no beside measure.
- A top list is about six parts far, two local and one beside groups. A few `local` frauds together are found less often than one alone. Loose groups mislead the local measure if they are 3 to 30 times denser than their surroundings.
- A distance beyond float32 counts as the largest float. The default score is refused if the usual k-distance is below 4e-37. Float64 with k-distances outside about 1e-36 to 1e38 is searched again, scaled by a power of two (`scores_scaled_by_power_of_two`), and refused if they span over 70 powers of ten. `k-distance` is refused outside that range, and `lof` above it.
- Only its own neighbours can vouch for a late point. If a folder's report has no digest of its points, `score` checks every row's distances, which cannot tell a shifted or mirrored input.
- `--where` looks for a resembling value among a column's first 262,144. `--new-since` refuses slices without namesakes, unless the others make up the whole earlier day.
- `verify` reads a result twice more for neighbours and scores, three times for `lof`, and three more for groups. Work that is late by ten seconds, or twice the time of the rest, is also given to idle nodes.

### Jobs

- A stopped job loses its work if most disks lack room for its finished results, if another job has less than 1.5 times its forecast free, if its own input made it fail, if the nodes have less memory than its plan assumes, or if new cores would halve its time. A host that is short of disk deletes its own scratch of stopped jobs, oldest first.
- A task has hung if it neither computes, fetches nor writes for twice `stall_seconds`, and at least 15 s. Its worker restarts if it outlasts the job by `stall_seconds`, and at least 30 s. A job also fails after 16 coordinators or commits in a row with no task done.
- The plan keeps at least a tenth of its forecast for error. To make room for a rack or for an earlier run's bytes, it takes at most three times as long, or two minutes longer. A report has `plan.chosen`, `plan.advice`, `warning` and `limit_out_of_reach_at`.
- A new coordinator without room to start again waits about 20 s for one of two silent hosts that may hold a task's receipt, but not for one host or one rack. A broken link costs the work of at most one end. A coordinator that is cut off gives way after about ten seconds.

### On the user's Ray

- A job that has only some of its `--workers` gives them up now and then, if it and other jobs ask for more than Ray has. With no worker node at all, it waits until none has come for 20 s after the first. If workers double before 15% of the input is routed, it is planned again.
- A worker whose connection breaks has 20 s to answer. A head that is silent for 30 s fails the job. An upload is tried again after 5 s without one finishing, and three times the median. A busy worker borrows the CPUs of idle ones on its node.
- Kept columns are joined on the driver, which more workers do not speed up. A node's next worker removes the scratch that a dead one left.
- A rerun reads the input through before it succeeds without a search, and searches again over an earlier release's result. Another job may replace a damaged result only if none of its files is left, or its report cannot say whose it is. `io/lake/manifest.py` has the protocol, and `integrity.py` the report's checksums.

### Hosts and the catalog

- Nodes ping their partners once a second, and a host with a lease must miss three pings. A paused host's spare copies go half a minute after it answers. Labels and orphans need etcd to be copied. Orphans get a second copy once every node has been up or is written off, or after five minutes.
- `status --json` has `scrub_age_seconds` for each node, and `files_only_here`, `would_lose` and `would_stop_etcd` for each rack. `jobs --json` has `is_suspended`. The host of Ray's head coordinates only if no other has offered to within three seconds.
- Racks count from the first host that starts with the edited file, and a client's file changes nothing. Three copies count from the first restart, and two from the last. `add-host` splits a copyset that reaches eight hosts, and a new host takes files if its share is over 32 MiB.
- A host with notice offers a file to more hosts after a tenth of its notice, and waits through a restore on the same clock. It does not hand over its seat in etcd. A node that is writing to a frozen disk outlasts its `kestrel host`.
- A lease is at least 0.3 s for each host, up to 60 s, and health checks are up to six times as rare in a large cluster. The scrub counts a file as at least 128 KiB, a round takes at least eight times `maintenance_seconds`, and a restarted node goes on where it was.
- Members of etcd compare their keys every 80 s, and within ten seconds of a command finding that they differ. CORRUPT is raised if one of them has been away for two minutes, or holds a copy of another's database. Kestrel sets a member's data aside by itself only if etcd crashes on it and runs on an empty folder.
- The holders and the control hosts each remember their last 10,000 removals. Of two orphans that cannot stand together, `adopt --all` takes the acknowledged one, or else the later. `discard` counts as a second copy only a batch that it has just read through.
- `etcd found` is refused if any control host has seen a catalog. `etcd replace` may be repeated with another new host, and refuses to move the only member. A new `token` file alone revokes nothing, so a host refuses to start with one.
- A release keeps the fields of a record that it does not know, and refuses newer formats and options. The catalog's migration to format 2 may be interrupted, and waits until two members agree. A record too large for one request to etcd is written in parts. Kestrel reads your own etcd's quota from `/metrics`, and otherwise assumes 2 GiB.
