# Two jobs on Ray each held a part of the CPUs

**Found by** an independent check of the clients.

**How it showed.** Three jobs each asked for all three workers of one Ray. Two got a part, and both failed after `--wait`.

**Cause.** A job held its idle workers while it waited for the rest.

**Fix.** A job that has gained no worker for 8 to 16 s gives all back, if the jobs together ask for more than Ray has, and asks again with twice the patience. One that has resumed keeps its workers, which have its files.

**What did not work.** At first it gave way beside any other job. An independent check had one worker start 25 s late: Ray counts its CPUs as taken, so a job that did fit ended its workers again and again, and failed. To compare only with all that Ray has brought the deadlock back beside other work, as the next check showed. We then let any other job be reason enough after half of `--wait`, and a third check had a slow worker ended beside a job that was running. A deadlock takes two that wait, so only a job that waits counts. We first told that by its having no setup, which a fourth check broke with a resumed job that lacked a worker. The driver now says when it waits. To go on with fewer workers would break what `--workers` says, and their memory may not hold the job.

**Test.** `test_a_job_that_waits_for_more_workers_does_not_hold_up_another`. `test_an_overdue_job_gives_way_to_one_that_waits_and_not_to_one_that_runs` asks the rule beside three real jobs, and so needs no clock.

**Cost.** A job that waits beside another starts its workers several times. While two wait at once, a worker has only about half of `--wait` to start.
