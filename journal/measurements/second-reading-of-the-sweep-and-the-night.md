# A second reading of the sweep at home, of segments' bounds and of the night

The changes after `68381c1c` were read and tried apart from their writing, on four crowded cores.
No wrong row and no loss was found. Two faults stopped `kestrel night`, and both are mended.

## Finds

| What happened | Cause | Now |
|---|---|---|
| With `tok0128` frozen and another card named `TOK0128`, every night exited with 3. | `--without` had removed the frozen card's rows, so the check for near misses took it for a value that no point has. | Rows that were left out count as held. |
| A night on a host that had ingested its own slice, as the manual shows, exited with 4. | It took that host's feed for a replay of its own day's batch. | Such a feed counts as taken. |

Both lay where two features meet, and reading predicted both. The random runs below found nothing.

## The proofs

Each of these was read line by line, and holds.

- **The shortlists of the sweep.** A square in f32 takes about 15 roundings of 2⁻²⁴, and `limit_for` allows 2⁻¹⁴. Two asking groups meet exactly once. Limits only fall, so a stale reach, or the `longest_reach` of an earlier round, is safe.
- **A segment's half-spaces**, and the reach of a remote point, which is as far as `Ball::matches` goes.
- **The k-th distance from float32 bits** in `shrink`. It keeps one more home distance than there are bounds, so it is never below those that it leaves out.

Errors were then planted one at a time, in one build in which a variable chose among them. That saves a build for each.
For want of time, each met only the one to four tests that seemed likeliest to catch it.

| Planted | Caught |
|---|---|
| `limit_for` without its share, or without its constant | Yes, both |
| Reaches without the share for rounding | Yes |
| No spill, or a spill that is cut short with no member giving up | Yes, both |
| One meeting of the last round left out | Yes |
| A block with no error | Yes |
| Reverse reaches at 0.97, or the walk's limit at 0.98 | Yes, both |
| A block with half its error, or with none in reverse only | **No** |
| A member accepted whose limit has not fallen below its guess, in two forms | **No**. Only a tie within 2⁻¹⁴ of the guess shows it |
| The walk's limit at 0.9998 | **No** |
| A group's radius at 0.9 in `may_meet` | **No** |
| A segment's bound without its slack, or with a margin of −10⁻⁶ | Yes, both |
| A segment's bound without the margin on the radius | **No**. The slack still covers those tests' points |
| A remote point's reach without the reverse radius | Yes |
| A remote point's reach without its sketch's error | **No** |
| The k-th distance not raised to the next float, or taken from one distance too few | Yes, both |

Whole searches catch an error of 2 or 3%, and seldom one in a term that bounds a worst case, since real errors point in any direction.
Those terms rest on their proofs unless a test of the one function pins them. Such tests were then written for a block's two reaches and for when a member is done. The errors were not planted again.

## The changed tests of faults

Four tests whose timing had changed were run with their bug put back, and each failed.

| Test | Put back |
|---|---|
| `test_idle_strangers_do_not_lock_readers_out` | A newcomer waits for room. |
| `test_a_worker_that_is_killed_as_it_indexes_does_not_fetch_its_points_again` | The fetched points are deleted before the kill. |
| `test_a_stuck_task_is_given_up_after_the_wait` | No stall is ever too long. |
| `test_workers_that_no_driver_comes_for_end_and_leave_nothing` | The keeper never ends. |

The second now lifts the schedule's patience with an absent worker, so it no longer shows that this patience is long enough.
The other changes were only read. The wait of 400 s for a failpoint only stages a test, and the model of restores has become stricter.
The tests of stand-ins and of releases before `99d274fb` went with their subjects. The limit now holds for queries, so their test in the simulation asserts the opposite of before.

## Runs

They used builds that had the changes to the sweep, segments, syncing and the closing stages, but not those to round 0. Most forced the sweep.

| What | How much | Wrong |
|---|---|---|
| Points aimed at the exchange's bounds, against one region | 156 jobs, 5.0 million rows | None |
| k of 40 to 130, which sweeps by default, in parts, segments and regions, against `68381c1c` | 24 jobs of 45,000 points | None |
| `--queries-batch`, `--without` and `--on-repeat first` in random mixtures on four hosts: every id and kept value, a sample of lists by brute force, `outliers` and `verify` | 26 calm jobs, and 14 under 19 kills, pauses, notices and cancels | None |
| Each reader of a job `--without`, against a dataset that never had those rows; also after the result's files were destroyed and made again | 2 jobs | None |
| Nights with null, padded, float and dictionary cards, keys, a mended feed, a million frozen cards, eight kills, a restore, and two at once | 12 stories | The two finds |
| Clients recorded under power cuts, notices, a pause and a cut-off coordinator | 8 faults, 271 commands, 15 jobs | None |
| `python -m tests.faults campaign` | Seeds 11000731402, 11000731407, 8000731404 and 2000731408 | No row. The last seed failed, as told below |

Seed 2000731408 failed "never hangs": three runs outlasted their client's 180 s, at a load of over 300 on 32 cores. The first waited about 66 s in the queue,
made steady progress, and was then held at `commit.before` by a fault. Its commit was refused, and it committed a minute later. The other two were queued behind it.
So the crowd is the likely cause. On four cores of its own [the seed passed](../bugs/signals-and-seats-on-crowded-cores.md#a-queue-that-outlasts-a-client).

Repeating an old batch with `--model` exits with 0 and records no model, so only the next new batch protects the dataset.

Not tried: the early draft of a plan, which needs 32 workers; a sweep at the sizes at which it begins by default for k under 40; and a rolling upgrade.
