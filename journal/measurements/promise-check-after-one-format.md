# The promise check, after one format

**Question.** Since `08b52fe` the scrub reads the disk, a member of etcd is replaced only on evidence, a retry over a dropped batch is refused,
and the catalog is migrated. Do [the promises](promises-one-by-one.md) still hold? An independent check ran a second checker, which is not part of the project.
It has six hosts with the default timings, each with its own disk and network, and jobs of up to 600,000 points. The machine was shared, and heavily loaded.

**What was added to the list.** Promises 6, 22, 30, 36, 58 and 69 were amended on purpose. The checker now also demands that:

- a retry exits with 4 if, and only if, one of the job's batches has been dropped, and `--same-batches` then gives the first rows;
- a job that does not exist gives exit 5, and one that has not committed gives 6;
- the scrub finds a bit that flips beneath the page cache, and `status` shows the age of its oldest check;
- an etcd that cannot start keeps its seat and its data, and `status` quotes it;
- `etcd vouch` lets two members go on, and the old file does not;
- a cluster of `08b52fe` is upgraded one host at a time.

## Runs

| Commit | Run | Faults | Jobs | Commands | Rows against one region, and brute force | Verdict |
|---|---|---|---|---|---|---|
| 4b6a38b | Seed 130801, one fault at a time | 14 | 38 | 466 | 15,366,000 and 6,080 | passed |
| 7e936c1 | Seed 130802: six hosts upgraded from `08b52fe` under load, then two faults at a time | 21 | 24 | 348 | 10,260,000 and 3,840 | passed |
| 18a79ce, with the fix below | Seed 130803, one fault at a time, for 150 s where the others had 240 | 9 | 27 | 344 | 9,516,000 and 4,320 | **Failed on replication** |

No row was wrong, and nothing was lost. Of 52 jobs that were planned under the default limit, one ended over it: at 2.43 against a forecast of 1.47, after a cut of all power
and a lost disk. Two with `--regions` were planned under 2 and ended at 2.29 and 2.88, after two and three faults. All three warned. That is the README's known issue.

| At 7e936c1 | Verdict |
|---|---|
| Retries after a drop, with a host down | held. Seed 130803 met one such refusal too |
| 16 copies that decayed beneath the cache on two hosts, each followed by the loss of another disk | held: all were found within 17 s, and the result was read whole |
| A broken etcd on the leader's host; a cut of all power, and `etcd vouch` | held: the member was back 13 s after its program, and all 17 batches that were acknowledged meanwhile were in the last job |
| 7 lasting faults, with 49 commands, on cores that the rows above shared | **One failed** on 37, and is mended |

**The fault.** Beside a leader whose disk was stuck, `status` exited with 7: "its member or leader changed". It has three seconds of patience, and leaving a stuck member takes
at least two. So it gave up just as another member had answered. `08b52fe` has the same code. A request that is safe to repeat now gets one more try after such a move.
More patience would have slowed every `status` of a cluster that is down. A client with no patience shows the fault every time, in `test_half_alive.py`.

**Not run:** the new rules of input, float64, tables, buckets and `knn --ray`, your own etcd, other versions of etcd, restores and orphans, and an upgrade from `6ea3dbd`. The ordinary tests hold those.

## The tests that changed

| Commit | Verdict |
|---|---|
| 441f4f0 | Stricter: strace must attach to every process that still runs. |
| 46495e6 | Stricter: four states of the job where there was one, and no deletion by hand. |
| 8659809 | As strict. The same four files are read in order, now with a rest between the rounds. |
| 2a78ebd | Moves only, but two tests still named old modules, and failed until c62c341. The wait after `etcd replace` moved to the command. |
| 4b6a38b, c62c341 | No limit or workload changed. The clusters' folders are now in memory, where `fsync` costs nothing; the tests of decay and the seeds still have disks. |
| 6d4e708 | As strict, or gone with their code: an orphan that `6ea3dbd` discards, and its queued job running by itself. But nothing held the tripwire any more, which alone keeps the migration from giving up a folder of `08b52fe` that damage has unlisted. A new test does, and fails without that guard. One test still demanded reports that fit older releases, and failed; that demand is gone. |
| 7e936c1, 9b3357e | As strict: made-up jobs keep their timings and checks. Only recorded ones skip the check of optional copies. |

Reading found no way for the migration to lose what either release stored. It writes a tombstone only where the old collector would have deleted.
The one routine that copies files (770124e) deletes nothing, and tries the same targets for an orphan as before.
