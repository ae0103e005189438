# A coordinator that could not call the workers kept its seat

**Found by** an independent check of every promise.

**How it showed.** Late in a job, the coordinator's host lost its way to the other hosts' Ray ports for 40 s, while their stores answered. It gave up the healthy nodes in turn, and a job that was forecast at 1.46 ended at 3.30 and 2.92. To kill that host cost less.

**Cause.** It compared itself with the other control hosts only by pings of the stores.

**Fix.** It also publishes the workers that have left its polls unanswered for 6 s, if they are on two hosts or more. Another control host that gets eight answers in a row from all of those unseats it. The same jobs ended at 1.67 and 1.42.

**What did not work.** Two simpler rules were dropped on paper. To leave whenever most workers are silent would pass the seat round while they really hang. To probe every worker would cost a large cluster's coordinator a third of its core.

**Test.** `test_a_coordinator_that_cannot_call_the_workers_gives_way`.

**Cost.** No further call while all answer. The change of seat takes about ten seconds.
