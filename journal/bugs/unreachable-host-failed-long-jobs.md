# A host that no other could reach failed jobs of long tasks

**How it showed.** In the simulation, a host of several nodes could call every other and answered the coordinator, but took no connection from its peers. Of 1,600 or so jobs with a cut link, 8 failed "after 16 attempts", all of them with that cut and with long tasks.

**Cause.** Its nodes were excluded one at a time, and what one held was often made again on the next node of the same host. An exclusion also ends after 10 s at first, which is sooner than a long task is redone. The readers then tried the old copy again, and had to fail on two hosts before it was excluded anew.

**Fix.** The second node of a host to be excluded takes the whole host with it (`Nodes::exclude`). For a minute after an exclusion, one host's failure is enough to renew it.

**Test.** `a_host_that_no_other_can_reach_fails_no_job_of_long_tasks`.

**Cost.** Two nodes of one host that are unreachable for unrelated reasons cost the work of the whole host.
