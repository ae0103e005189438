# Thousands of regions in one process passed its memory, and were slow

**Who found it.** An independent check of the search.

**How it showed.** `--regions 3000` on 3,000 points passed `--memory`, and had not ended after 110 s. On a million points, `--regions 2000` took 23 times as long as 250.

**Cause.** In many dimensions, or with few points in each, every region borders nearly every other, and writes it a block in each pass. One process kept each block by itself.
In memory that took more than was counted. For a file on disk it kept 16 bytes for each block, which nothing counted. The store also caches the files' footers,
up to a million sections, and beyond that nearly every read would parse a whole footer.

**Fix.** A scratch file packs its small blocks into pages of 8 KiB, and remembers only its pages and the runs of its keys. Each block still counts at the size that a store
would give it, so reports are unchanged. With 300 regions on 1,000 points in 64 MiB, the peak fell from 127 MiB to 60, the interpreter included, and the CPU time from 40 s to 24.

That alone would leave nine million borders among the 3,000 regions. So a fixed count above 128 is also lowered to one region for 16 points, on every way in.
The plan's first line and the report show the count that was used. In 8 dimensions the 3,000 points now end in 20 s, with a peak of 71 MiB.
A refusal was the other option, but the result is the same with any count.

**Test.** `a_small_block_for_each_of_3000_regions_takes_few_entries` in `crates/runtime/src/local/scratch.rs`, and `tests/local/test_many_regions.py`.

**Cost.** A block under 8 KiB is copied twice more. No stored format changes, since scratch files end with their job.

**What is left.** The time still grows with the number of borders, which is nearly the square of the regions. On the million points, replication is forecast at 4.0 for 250 regions
and at 28.4 for 2,000, so the job itself is seven times the size. In round 1, over half of the time went to one vectorised function, probably the walk that finds the
regions which each sampled point reaches. Only a coarser exchange would mend that. The planner does not choose such plans.
On 200,000 points, from 125 regions to 500, the CPU time of `home` rose 16 times and that of `sketch` 8 times. `test_the_work_on_borders_grows_no_faster_than_the_regions` counts the borders' profiles, and is expected to fail.
