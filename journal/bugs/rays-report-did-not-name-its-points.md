# `score` took a mirrored input for that of a job on Ray

**Found by** the author of the same fix for one process and the cluster.

**How it showed.** `score --points` gave scores against points that had been shifted or mirrored as a whole.

**Cause.** The report of `knn --ray` had no digest of the points, and such a change keeps every distance.

**Fix.** Workers already sent the digests of shards from a bucket with their receipts. They now do so for every shard, and the report has the sum.

**What did not work.** Having every load wait for the keeper, as those from a bucket do, would let a paused keeper stop tasks that need nothing of it. The driver loads any shard whose digest was lost.

**Test.** `test_python_runs_a_job_on_a_shared_disk` in `tests/lake/test_ray.py`.

**Cost.** A worker decodes each shard of a local file once more.
