# A refused replay was listed once its original had expired

**Found by** an independent check of the clients and the night.

**How it showed.** A feed of four weeks ago was delivered again, and refused. Two nights later the script ingested it, listed its month-old cards for the day of the replay, and exited with 0. That also ended the alarm, though the day's own feed never came.

**Cause.** Only the live original refused a replay. The script expires batches first, and then tries every feed of the window again.

**Fix.** The script notes the original's name and the digest of its rows. Once that name lies before the window, it drops a new batch of the noted day that has this digest, and exits with 4. A feed is still taken if a wrong original was dropped in time.

**What did not work.** At first the note had a sum of the feed's files. The next check added `_SUCCESS`, or exported the same rows again, and the replay was listed. To keep the digests of all expired batches would refuse a feed that was first ingested under a mistyped year.

**Test.** `test_a_replay_stays_refused_once_its_original_has_expired` in `tests/cluster/night/test_nightly.py`.

**Cost.** After its original has expired, such a feed is ingested and dropped each night, and another user's job that starts in between reads it. What `ingest` prints on standard error appears when it ends. A replay that first arrives after its original has expired is taken, since nothing is left to compare it with.
