# `--afresh` deleted a result before its successor existed

**Found by** independent checks of the nightly work and of restores.

**How it showed.** A day had no result if the new job failed, or was refused after a restore. Of two `run --afresh` at once, the slower deleted
what the faster had committed. And once every batch was dropped, `--afresh` exited with 0 over the dropped points.

**Cause.** The command and the Python client each deleted the job by its name, and then submitted another. The deletion looked the name up
anew, and "no such dataset" was taken for "no such job".

**Fix.** Both call `starting.start`, which queues a replacement whose commit swaps the result. See [the design](../designs/replacing-a-result.md).

**Not a bug.** A later check noted that a plain `run` exits with 0 once `--afresh --detach` has failed. We staged it. A plain `run` asks for the job with the batches that it has, and that has committed. `kestrel jobs` goes on showing the failure, and the next `--afresh` reports it. To fail instead would deny a good result until somebody deleted it.

**Test.** The first five tests in `tests/cluster/jobs/test_afresh.py`.

**Cost.** The disks hold both results until the swap. A job's record has two new fields, which `91b70f1` keeps. A coordinator of that
release takes such a replacement for a needless remake and drops it, so `run` exits with 8 until the hosts are upgraded.
