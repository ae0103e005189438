# A backup waited for a dead member for ever

**Found by** testers of ba6d3ef2.

**How it showed.** A control host died just as the night's backup turned to its member. The night never ended, and kept the lock of its reports.

**Cause.** `etcdctl snapshot save` has no time limit of its own.

**Fix.** A try gets 15 s. A member that still answers then gets 60 s, and then 900 s. Otherwise the next member is asked. One limit from the quota would have been minutes for a catalog of a megabyte.

**Test.** `test_a_backup_turns_to_another_member_if_its_own_dies`.

**Cost.** A snapshot that takes over 15 s is begun twice, and one over a minute three times.
