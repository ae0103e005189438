# Planning for wide vectors outgrew `--memory`

**How it showed.** Under a limit of 160 MiB, with k = 50 in four regions, `plan` peaked at 209 MiB on 12,000 vectors of 1,024 dimensions, at 243 on 48,000, and at 297 on 192,000. The interpreter is 45 of each.

**Cause.** Each probe lists about 6k points, with a byte for each dimension, and `plan` holds all the lists up to three times while it reads them. The number of probes followed the input alone, from 256 to 4,096.
With 4,096 of them, those lists would take 1.2 GB whatever the limit.

**Fix.** A job has no more probes than have room for their lists in a quarter of a task's memory, but at least 32. The largest case now peaks at 170 MiB in `plan`.

**Test.** `test_wide_vectors_are_planned_within_memory`.

**Cost.** Wide vectors in little memory get a rougher forecast. At k = 20, a node of 4 GiB still has all its probes up to about 1,000 dimensions.
