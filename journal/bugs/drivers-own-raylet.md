# The driver does not outlive its own raylet

**Found by** an independent check of the clients and of Ray.

**How it showed.** With that raylet paused, the driver still waited after 150 s, with `--wait 15`. With it killed, or paused before `ray.init`, Ray ended the process with exit 1.

**Cause.** Ray's calls to the local raylet have no deadline, and Ray ends a process that has lost it.

**Fix.** None: this is open. It needs the driver in a child process.

**What did not work.** With `ray.put` on a thread that can be left behind, the driver hung in `ray.shutdown` instead, so that change was undone. `ray.init` cannot be left behind at all: a second thread did not run once in its 29 s.

**Test.** `test_a_driver_whose_own_node_is_paused_says_that_it_cannot_connect` in `tests/lake/test_ray_limits.py`, which is expected to fail.
