# The planner's sample outgrew a small `--memory`

**How it showed.** At k = 5, `plan` took up to 2.7 times its limit beyond the interpreter, and `survey` nearly as much.
These are peaks over the limit, in single runs of whole jobs on a loaded machine. Each job gave the same digest before and after.
They were taken in a script that idles at 57 MiB, less the command's 45, so each is up to 12 MiB too high. The command's own are at the end.

| Points | Dimensions | `--regions` | Limit, MiB | Planning, before | After | Later stages, before | After |
|---|---|---|---|---|---|---|---|
| 300,000 | 256 | | 65 | 1.21 | 0.91 | 1.17 | 1.07 |
| 1,200,000 | 256 | | 65 | 2.66 | refused: needs 76 | 1.51 | |
| The same | | | 76 | | 0.94 | | 1.11 |
| 10,000,000 | 24 | | 64 | 2.08 | 0.88 | 1.44 | 1.12 |
| 400,000 | 1,024 | 2 | 160 | 1.22 | 0.85 | 1.17 | 1.14 |
| 20,000 | 1,024 | 256 | 129 | 1.87 | 0.75 | 0.97 | 0.89 |

**Cause.** `sample_size` in `crates/plan/src/estimate/survey.rs` wanted at least 48 rows for each region or segment, up to 64 MiB of vectors. Less memory meant more segments, and so a larger sample.
`survey` and `plan` held it about four times. The least memory that a job was accepted with allowed for only 4,096 vectors.

Besides, the twelve threads that hash a large input each held two reads of 1 MiB. The C library kept those 24 MiB to the end of the job.

**Fix.**

- The sample is held twice. Searches lay out 1 MiB of it at a time, and copies are dropped as soon as they have been used. That changes no plan.
- The sample is no larger than memory holds, beside the probes' lists. But it keeps 48 rows for each segment that *memory* calls for, since with fewer, segments would overrun in their turn.
  Regions that only `--regions` asks for are smaller than they may be, and so can do with rougher sizes.
- If even that sample does not fit, a job in one process is refused before any work, with the least `--memory` from which on it always fits. `--insist` overrides that.
  An amount that just affords a further thread leaves the planner less than the one before, so the first that fits may not do: 10 million points at k = 1,000 fitted in 126 MiB, and not in 138.
- 12 MiB are set aside for what else `plan` holds. With 8, as in the table, it came within 4 MiB of the limit, and its peaks differ by 6 MiB from run to run. The job that needed 76 MiB now needs 81.
- The default limit caps the sample too, but refuses nothing for it. If it is too small for the vectors' width, the refusal names a limit that also holds the sample.
- A hashing thread holds one read of 512 KiB.

**Test.** `test_hundreds_of_regions_are_planned_within_memory` and `test_a_limit_that_is_short_of_the_sample_is_refused_with_one_that_planning_keeps` in `tests/local/test_memory.py`.
`test_no_limit_above_the_one_that_a_refusal_names_is_refused` and `test_the_default_limit_is_refused_only_for_the_width_and_then_with_one_that_will_do` are there too.
`a_sample_that_memory_caps_still_gives_segments_that_fit` in `crates/plan/tests/planner.rs` plans with the smallest sample.

**Cost.** Some jobs that overran their limit, and finished, are now refused. Others get a smaller sample, and may get more segments or parts: the job of 10 million points went from two parts to three.
Fifteen plans with 512 MiB to 4 GiB, on five sets of points, had the same forecasts to the bit as before.
Hashing an input makes twice as many reads. On a loaded machine 1.2 GB took 0.5 to 1.1 seconds, against 0.3 to 0.6.

**What was left.**

- Run as commands, and beyond an idle command, the first four jobs of the table peak at 0.78 (with 66 MiB), 0.89 (with 81 MiB), 0.89 and 1.03 times their limits, over all stages.
  The last, with 61 segments in each region, is 5 MiB over. A tenth of its points does not show it.
  Its peak is in `price`, which holds the region's sample as a message, as vectors and as an index. That sample is as large as two of 64 segments, up to 16,384 points, and the forecast leaves it out.
  `profile` and `search` come within 12 MiB of that peak. 300,000 such points took 0.97 to 1.07 times a limit of 140 MiB, and 800,000 took 0.97 times 240 MiB.
  [That has since been mended](region-sample-outgrew-memory.md).
- Workers were not refused at first. [Now they are](small-worker-outgrew-memory.md).
- `profile` was suspected too, since its sample also takes no heed of memory. But that is a thirty-second of a region, which has at most 64 segments.
  With 53 to 61 segments, in 256 and 1,024 dimensions, it took 0.99 to 1.06 times the limit.
