# The fault check left a killed host off

**How it showed.** On an overloaded machine, seed 2002 failed on `recovers`. The check had killed two hosts and started them again at once, and the second never started.

**Cause.** The check takes a host for killed once no process is in its network namespace, and starts one only if its last supervisor has exited. A killed process leaves the namespace
before all its threads have ended, and only then counts as exited. In a trial on that machine, nine processes of ten were caught between the two.

**Fix.** Before it starts a host, the check waits for a supervisor that is in no namespace any more. No limit, workload or seed has changed, and the fault was not Kestrel's.
