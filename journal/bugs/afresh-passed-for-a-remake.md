# In an upgrade, `--afresh` exited with 0 and left the old result

**Found by** an independent check of upgrades.

**How it showed.** A coordinator of `91b70f1` began a stopped replacement again. After the upgrade, the waiting `run --afresh` succeeded, and the result lacked an acknowledged batch.

**Cause.** That coordinator rewrites the record without `is_afresh`. The next took the run for a remake that was no longer needed, and the client took its withdrawal for success.

**Fix.** The client succeeds only if the result's folder has changed. Otherwise it exits with 8, and says that the earlier result stays.

**Test.** `tests/cluster/jobs/test_afresh_in_an_upgrade.py`.

**Cost.** The run must be repeated. With `--detach` nothing tells of it, so clients are still to be upgraded last.
