# A small worker outgrew its memory while it planned

**How it showed.** A worker of 64 MiB grew by 85 MiB while it planned 3,200 points in 4,096 dimensions. Workers that were held to 110 or 160 MiB never finished that plan, and `kestrel plan` did not end.

**Cause.** There were three.

- A worker drew [the smallest sample that will do](sample-outgrows-memory.md) even if that did not fit. Only one process refused such a job.
- Tasks got 80% of a worker's memory. But an idle worker has 80 MiB of private memory, and a planning task takes about 20 MiB beyond its sample.
- A worker keeps freed memory until it finds half of its memory in use, and it looks once a second. One of 300 MiB reached 357 MiB.

**Fix.**

- Tasks get 80% of the memory, or all but 128 MiB if that is less.
- If the smallest sample does not fit in that, or it is under 16 MiB, `plan`, `run` and `knn --ray` exit with 8 before any task runs. The one line names a memory that will do. `--insist` overrides this.
- A worker of under 640 MiB keeps no freed memory.

That job is now told that it needs 195 MiB. Workers of 195 MiB peaked at 159 to 175 MiB of private memory, and those of 300 MiB at 240 to 275. Workers that were held to 195 or 256 MiB planned it and lived, in four runs of four.

**Test.** `test_a_small_worker_is_refused_with_a_memory_that_it_plans_within` in `tests/cluster/jobs/test_small_worker.py`, and `test_workers_that_are_too_small_to_plan_are_one_line` in `tests/lake/test_ray.py`.
`test_a_small_worker_keeps_no_freed_memory` has a worker of 600 MiB look at its memory once, and then build and free an index of 120 MiB. It is left with 3 MiB more than before. Without the fix it keeps 298.

**Cost.** Workers of under 144 MiB run only jobs that insist. Those of under 640 MiB may get more segments, and fault their pages in again, which elsewhere cost up to a tenth of the CPU time. Nothing changes for larger ones.
`plan` otherwise only warns of what `run` would refuse, but it has to refuse this too, since it draws the same sample. With `--insist`, workers that are held to too little are still killed, and `plan` may then not end.
