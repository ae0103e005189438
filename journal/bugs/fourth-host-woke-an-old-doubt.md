# A fourth host woke the doubt of an old restore

**Found by** an independent check of restores.

**How it showed.** A cluster of three was restored `--without` two hosts, which returned. Once a fourth host was added, every command exited with 7.

**Cause.** The restore noted the hosts that it left out, and only the roll call clears that note. A cluster of three has no roll call.

**Fix.** The note of a restore among three hosts is passed over. Not writing it would not have helped the catalogs that have one.

**Test.** `test_a_fourth_host_wakes_no_doubt_about_hosts_that_an_earlier_restore_left_out` in `tests/cluster/restore/test_grown_cluster.py`.

**Cost.** None.
