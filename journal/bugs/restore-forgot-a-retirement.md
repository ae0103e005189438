# A restore forgot that a host was retired

**Found by** an independent check of the operator's tools.

**How it showed.** The next cold start waited for that host until someone vouched.

**Cause.** A restore deletes the notes that hosts have published. The others took the retired host's missing note for a withdrawn one.

**Fix.** While the catalog has no note of a drained host, each host keeps what its own disk says. The backup's notes are still deleted, since the host may have returned after the backup.
A backup from before the drain undoes the drain, and so the retirement.

**Test.** `test_a_host_stays_retired_through_a_restore`.
