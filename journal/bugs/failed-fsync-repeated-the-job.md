# A job ran again and again if no disk could sync

**How it showed.** With `fsync` failing everywhere in round four, a job had sent all its bytes 25 times after 7 s, and was still running.

**Cause.** Tasks do not wait for `fsync`, so they all succeeded. The confirmation found their files absent, which counted as no failure, and each success reset the clock of a stall.

**Fix.** A node that cannot confirm a file is rested like one that cannot store it. When the last copy of a durable file turns out to be absent, the task that wrote it has failed.

**Test.** `a_job_fails_if_no_disk_can_sync_and_commits_if_only_one_host_cannot`.
