# An ingest that was repeated after a restore changed places with later batches

**Found by** testers of ba6d3ef2.

**How it showed.** `first` was ingested again before `adopt --all`. It then followed `second`, and `--on-repeat first` kept other vectors.

**Cause.** The repeat got a new ordinal, and stood for its orphan all the same.

**Fix.** A repeat takes the ordinal of the orphan that it copies. If that was out of sight, jobs wait for it, and its adoption replaces the repeat. See [the design](../designs/row-numbers.md#between-a-restore-and-its-adoption). An orphan of 0.3 or earlier has no ordinal to give, so its repeat keeps the later place.

**Test.** `test_a_repeated_ingest_takes_its_orphans_place` and the next test in `tests/cluster/restore/test_before_the_adoption.py`, and the seeded deliveries.

**Cost.** One more read of the dataset's labels for each ingest, which finds none outside a restore.
