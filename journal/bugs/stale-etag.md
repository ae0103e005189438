# A stale ETag was taken for a file's version

**How it showed.** A file was overwritten in the folder behind an S3 gateway, at the same size. A job on Ray that was reading it committed, and a rerun said that the job had already committed.

**Cause.** The gateway keeps the ETag of the last upload, and a file with an ETag was known by that and its size alone.

**Fix.** Such a file is now known by what is read from it. Each worker keeps a digest of every shard that it loads, and loads them all again before the commit. The driver reads those that no worker
answers for, and hashes the bytes of the kept columns at the start and at the end. The report's `input_digest` covers both, and a driver that finds a report of its job,
at the start or by losing a race, takes it only if its own input has that digest. The file's time must hold still too.
Workers send their digests with each receipt. Otherwise those of a lost or stuck worker went with it, and the old rows' result was committed under the new rows' digest.
Without `--ray`, the files are hashed before they are copied, and the copy is checked against those hashes.

A first fix went by the times alone, and where they differed required each ETag to be its file's MD5. That refused the same bytes if they were uploaded again in parts, believed a store that kept the time,
and gave the result of overwritten bytes to the original ones once they were uploaded again.

**Test.** In `tests/lake/test_ray.py`, `test_an_input_that_changes_under_its_etag_fails_the_job` and all after it; `test_a_copy_never_mixes_two_versions_that_share_their_size_etag_and_time`.

**Cost.** Input in a bucket is read once more: by the workers on Ray, and otherwise by the one process, which for a table includes the columns that it does not need. The driver reads kept columns two more times.
A rerun reads the input through the driver, as it already does the result. Uploading the same bytes again fails a job on Ray that is running.
