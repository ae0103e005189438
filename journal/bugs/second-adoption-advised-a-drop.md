# A second adoption advised dropping the only copy

**Found by** testers of ba6d3ef2.

**How it showed.** Two `orphans adopt --all` ran at once. One took the batch that the other had just adopted for a rival, and advised `kestrel drop`.

**Cause.** An adoption reads the catalog several times, and any of those reads could meet the orphan itself.

**Fix.** Whatever error an adoption ends with, it first looks whether the folder has been adopted meanwhile, and then says only that. It also reads the orphan through before it advises dropping another batch, so a corrupt one displaces nothing.

**Test.** `test_an_adoption_that_another_overtakes_gives_no_advice` in `tests/cluster/restore/test_before_the_adoption.py`.

**Cost.** An orphan that conflicts is read once before the refusal.
