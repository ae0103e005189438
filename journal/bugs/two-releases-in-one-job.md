# The workers of two releases could share a job

**How it showed.** Six hosts were upgraded from `08b52fe` one at a time, while clients ran jobs. Five runs failed with "a task met a malformed block of Points; this is a bug".
No wrong row was seen, but only that accident stopped them. A host that was upgraded later in a job would have read the other release's sketches, ranks or scores as its own.
The manual said to run no job meanwhile, and nothing enforced it.

**Cause.** The format of tasks was compared only when a coordinator took over. It was thought that a host of another release than Ray's head gets no worker, but an old head does start workers on new hosts.

**Fix.** Each call to run tasks begins with the driver's format. A worker refuses any other, and one of `08b52fe` cannot parse the call.
The schedule counts either as a crash, so the job goes on with the nodes of its coordinator's release, or fails with the reason.

A format in each node's record would have spared those calls, but an old coordinator would not read it.

**Test.** `tests/cluster/jobs/test_mixed_releases.py`.

**Cost.** Two bytes for each call.
