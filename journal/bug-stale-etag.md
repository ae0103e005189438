# A stale ETag was taken for a file's version

**How it showed.** A file was overwritten in the folder behind an S3 gateway, at the same size. A job on Ray that was reading it committed, and a rerun said that the job had already committed.

**Cause.** The gateway keeps the ETag of the last upload, and a file with an ETag was known by that and its size alone.

**Fix.** Each such file's time is noted when the input is pinned, and must be the same before the commit, or once a local copy is made. The report's `input_times` is a digest of those times.
A rerun that finds other times reads the input through, and takes the old result only if every ETag is its file's MD5, as when the same bytes were uploaded again.

**Test.** `test_an_input_that_changes_under_its_etag_fails_the_job` and `test_an_input_that_has_changed_under_its_etag_does_not_get_the_old_result`.

**Cost.** Two more requests for each file. Uploading the same bytes again now fails a job that is running, and after a multipart upload makes a rerun exit with a conflict.
The store is still believed if it keeps size, ETag and time to the second, or if a result was computed from overwritten bytes and the first ones are then uploaded again.
Only hashing every file on the driver would see that, which would send all of a bucket's input through one machine twice.
