# An adopted batch came before older ones of the backup

**Found by** an independent check of restores.

**How it showed.** `--on-repeat first` kept the later batch's rows, 588 of 600 lists were wrong, and `verify` passed. A client of `91b70f1` had ingested the orphan during an upgrade, or it had gone into a catalog that was founded anew.

**Cause.** Adoption put a batch without an ordinal before all that have one. And a catalog that was never restored counted as generation 0, with revisions from 1 again.

**Fix.** An ordinal begins with the generation of etcd's members, which a founding takes from the clock. A batch without one is placed after the backup's, and among the other orphans by its client's clock.
One that such a client has ingested since the restore is given an ordinal first, so that it stays after the orphans. `adopt --all` leaves any that tie, and the later ones of their day.

**What did not work.** Among themselves, the orphans of `91b70f1` have only their clients' clocks. A slow clock and an earlier ingest leave the same labels. The times of the files are other clocks, and repair changes them. The manual states the assumption.

**Test.** `tests/cluster/restore/test_order_of_orphans.py`.

**Cost.** Admission reads one more key.
