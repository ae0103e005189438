# A wide region of sixty segments passed `--memory` by a few percent

**How it showed.** 300,000 points in 1,024 dimensions, in two regions, passed a limit of 140 MiB by up to 7%, and 400,000 passed 160 MiB by 3%.

**Cause.** There were two.

- The plan's figure for a task is that of one segment. But `profile` sampled one in 32 of the whole region's points, which is two of 64 segments, and `price` holds that sample about four times.
- With that mended, the whole job still reached its limit in `search`, which holds only 95 MiB. A job in one process kept freed memory until a thread saw it at 65% of its limit.
  That usually let `search` reach 113 MiB. On a busy core, where the thread looks late, it reached 140.

**Fix.**

- `profile` halves its sample whenever that has more points than a quarter of the largest segment so far, and more than 512. That depends on the points and the plan alone, so every attempt writes the same bytes.
  The sample only helps to choose the borders' rules, and any rule is exact.
- A job in one process with a limit under 640 MiB keeps no freed memory, as [a small worker](small-worker-outgrew-memory.md) does not.
  The allocator has one setting for the process, so it keeps none while any job there is short of memory. At first, any job that ended switched keeping back on for the others.
  The count of such jobs has no lock. While it had one, 8 of 184 children that were forked beside two running jobs waited on it for ever.
  [Rarer hangs](forked-beside-a-job.md) were older. `tests/local/test_fork.py` has the tests of both.

These are the peaks of the first job in MiB, beyond an idle interpreter, in single runs on a loaded machine. The two whole jobs had one digest.

| | `plan` | `index` | `profile` | `price` | `search` | `match` | Any later stage |
|---|---|---|---|---|---|---|---|
| Before, ended at `balance` | 115 | 99 | 128 | 140 | | | |
| With the smaller sample | 112 | 97 | 117 | 105 | 140 | 134 | 93 |
| And no freed memory | 95 | 69 | 79 | 65 | 96 | 87 | 43 |

The smaller sample alone took the second job from 158 MiB to 129, up to `balance`.

**Test.** `test_the_sample_of_a_region_is_less_than_one_of_its_segments` and `test_a_job_with_little_memory_keeps_none_that_it_has_freed` each fail without their part of the fix.
`test_a_wide_region_of_sixty_segments_is_priced_within_memory` is no longer expected to fail. All are in `tests/local/test_memory.py`.
The second also runs with another job that ends beside it. While that switched keeping back on, the job still held all of its peak of 250 MiB between two stages.
257 random jobs with 12 to 33 segments in each of two regions, and 12 million rows in all, had the rows of one region.

**Cost.** A job in one process with under 640 MiB faults its pages in again. 1M points of `ledger` on one core took 16.6 CPU seconds for 12.9 in 256 MiB, and 16.2 for 11.6 in 512 MiB.
A region of more than eight segments may choose its rules from a sample that is up to 16 times smaller. Its `profile` then writes other bytes than before, so `TASK_FORMAT` is now 2:
a job that is running during the upgrade starts again.
Replication hardly moved. For 1M points of `ledger`, in five layouts from 4 regions of 60 segments to 64 regions of 16, it changed by at most 0.005.
