# Errors advised deleting data that might still exist

**Found by** a reading of every message that advises a drop, a deletion or a write-off.

**How it showed.** A reader whose holders were down advised dropping the batch, `run` deleting the job, and a refused job discarding the orphans. `adopt` exited with 10 while the holders of an orphan were down.

**Cause.** One remedy served both a file that is lost and one that is out of reach.

**Fix.** Readers advise repeating the batch's ingest, which deletes nothing. `run` advises a deletion only for a loss, and a refused job only an adoption. `adopt` exits with 7 while a node is down.

**Test.** The tests of orphans and remakes. The advice of `ingest` to drop stays, since its user holds those very points. So does that of a write-off, which deletes nothing, and is given only for hosts that are gone for good.

**Cost.** None.
