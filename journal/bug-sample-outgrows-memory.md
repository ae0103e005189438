# The planner's sample can outgrow a small `--memory` (open)

**How it showed.** Beyond the interpreter, at k = 5, `plan` took so many times its limit. `survey` took nearly as much.

| Points | Dimensions | `--regions` | Limit, MiB | Peak over limit |
|---|---|---|---|---|
| 300,000 | 256 | | 65 | 1.0 |
| 1,200,000 | 256 | | 65 | 2.4 |
| 10,000,000 | 24 | | 64 | 1.8 |
| 400,000 | 1,024 | 2 | 160 | 1.2 |
| 20,000 | 1,024 | 256 | 129 | 1.7 |

**Cause.** `sample_size` in `crates/plan/src/estimate/survey.rs` wants at least 48 rows for each region or segment, up to 64 MiB of vectors. Less memory means more segments, and so a larger sample.
`survey` and `plan` hold it about four times. The least memory that a job is accepted with allows for only 4,096 vectors.

**Fix.** None yet, and none was tried. A smaller sample gives rougher sizes, so regions would need more segments, or overrun in their turn. Holding fewer copies would only move the threshold.
Refusing would stop jobs that finish today. Since the sample is bounded, so is the overrun: with the full 64 MiB of it, in 1,024 dimensions, planning took 280 MiB.

`profile` was suspected too, since its sample also takes no heed of memory. But that is a thirty-second of a region, which has at most 64 segments.
With 53 to 61 segments, in 256 and 1,024 dimensions, it took 0.99 to 1.06 times the limit.

**Test.** `test_hundreds_of_regions_are_planned_within_memory` is expected to fail.

**Cost.** None.
