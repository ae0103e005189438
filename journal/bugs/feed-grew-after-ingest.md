# The nightly script left out the late part of a feed

**How it showed.** A feed was ingested while its writer was between two files. Every later night exited with 0, and for 29 nights its job lacked the points that had come late.

**Cause.** The script passed over an earlier night's feed if a batch had its name. Only `ingest` compares contents.

**Fix.** It also offers a feed to `ingest` again if anything in it has changed since the time that `kestrel batches` gives. The same points are acknowledged again. Other points are refused, which fails the script at its end, after the day's list is written.
The script drops nothing on that evidence, since the feed may be the one that is damaged. The job of the first night still lacks the late points: start the script only once the day's feed is whole.

**Test.** `test_a_feed_that_grew_after_its_ingest_fails_the_night_until_its_batch_is_dropped`.

**Cost.** The script needs GNU `find`, as it does GNU `date`. A feed that was only touched is read again each night. It trusts the files' times, since reading all 30 feeds every night would cost as much as the whole dataset's validation.
