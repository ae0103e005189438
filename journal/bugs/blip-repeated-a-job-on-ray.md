# A blip of the network repeated a whole job on Ray

**Found by** an independent check of the clients and of Ray.

**How it showed.** The driver's node was cut off for 8 s just before the uploads, or its connections were reset for 2 s. No process died, yet replication was 2.19 for 1.10. The rows were right.

**Cause.** There were two. A new schedule read the receipts at once, from the workers that answered: none. And the pool took Ray's word that an actor was *unavailable* for its death, and killed it with its scratch.

**Fix.** A new schedule first waits for the silent workers: 20 s, or a third of `--wait` if most are silent. The pool calls an unavailable worker for 20 s, and gives it no task meanwhile. Both cases now end at 1.10. A worker whose node vanishes may be replaced up to 20 s later.

**What did not work.** Leaving the retries to Ray (`max_task_retries`) was dropped on paper: a worker that Ray never reaches again, but whose store answers, would stay for ever. A killed keeper still repeats the job. Workers that outlived it would have to be detached, and nothing would then end them.

**Test.** `test_a_blip_before_the_uploads_runs_no_task_again` in `tests/lake/test_ray_blips.py`.

**Cost.** A worker that is really gone may be replaced up to 20 s later, and a new schedule waits as long for it, or a third of `--wait` if most are silent. The effect on a job's time was not measured.
