# A forked child hung on a bucket, and could crash its parent

**Found by** an independent check of tables and buckets.

**How it showed.** Once a process had read a bucket or a Delta table, the same call in its forked child never returned.

**Cause.** Each library keeps one runtime for the process. A child has none of its threads, but shares its set of sockets.

**Fix.** `forks.claim` notes which process first used each library, and any other gets an error that says to use `spawn`. A parent that used the library only by itself, apart from Kestrel, is not seen.

**Test.** `test_a_forked_child_is_told_to_spawn` in `tests/lake/test_outages.py`.

**Cost.** None.
