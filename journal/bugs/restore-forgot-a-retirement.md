# A restore forgot that a host was retired

**Found by** an independent check of the operator's tools.

**How it showed.** The next cold start waited for that host until someone vouched.

**Cause.** A restore deletes the notes that hosts have published. The others took the retired host's missing note for a withdrawn one.

**Fix.** While the catalog has no note of a drained host, each host keeps what its own disk says. The backup's notes are still deleted, since the host may have returned after the backup.
At first a backup from before the drain undid the retirement, and a second check found the same wait after it. The host's own disk writes it off whatever the backup says, so it stays retired until it returns.
A third check replaced another control host's disk after the restore. That host had no note and the catalog had none either, so the next cold start waited again. A host that may have lost its note now takes from the others' notes which drained hosts are retired.
A host with a sound note never does. Otherwise one stale note could win back the two witnesses of a retired host's return.

**What did not work.** We considered keeping the backup's note of a host that all others have as retired. The exclusion of a second catalog counts on those notes too, and it would not help once the members' disks are lost.

**Cost.** None. After a backup from before the drain, a new disk learns of the retirement only if the host is drained again and named in `etcd write-off`, as the manual says.

**Test.** `test_a_host_stays_retired_through_a_restore`.
