# A job on Ray waited for ever, or was ended by Ray

**Found by** an independent check of jobs on Ray.

**How it showed.** With its keeper paused, a job neither committed nor failed. If the head died while a job waited for workers, Ray ended the caller's whole process a minute later.

**Cause.** The driver waited for its keeper as long as the head answered. It also asked Ray for free resources and named actors on its own thread, and without a head those calls never return.

**Fix.** `Head.ask` makes such a call on a thread that can be left behind, and watches the head meanwhile. A keeper that is silent for `--wait`, and at least a minute, is killed, and the job exits with 7.

**What did not work.** Going on without a paused keeper was dropped on paper: it owns the workers, and they tell it of each shard that they read.

**Test.** `test_a_paused_keeper_is_given_up` and `test_a_head_that_is_lost_while_the_job_waits_for_workers_ends_it` in `tests/lake/test_ray_limits.py`.

**Cost.** A keeper that is only paused for that long now ends the job, which must be run again.
