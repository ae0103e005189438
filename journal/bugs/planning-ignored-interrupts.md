# Planning ignored Ctrl-C and SIGTERM

**How it showed.** `kestrel knn --regions 100000` on two million points was still planning half a minute after three signals.

**Cause.** The `plan` task never asked whether it was cancelled.

**Fix.** It asks at each node of the tree that it grows, and for each probe that it follows. What was cut short is never used. The case stops within three seconds.

**Test.** `a_cancelled_plan_stops_wherever_it_has_got_to`.
