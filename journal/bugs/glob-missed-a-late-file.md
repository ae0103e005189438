# A file that arrived under a glob was left out

**Found by** testers of ba6d3ef2.

**How it showed.** `ingest 'feed/day=*'` acknowledged a feed that was still arriving. With the folder in place of the glob, it exited with 3.

**Cause.** A glob was taken to stand for what it matched at the start, which the manual never said.

**Fix.** A pinned path keeps the location that it listed, and lists it again at the end, be it a folder or a glob. On Ray, files in the job's own output do not count.

**Test.** `test_a_file_that_arrives_under_a_glob_is_noticed`, and `test_on_ray_it_is_noticed_too_unless_it_is_the_jobs_own_output` in `tests/local/test_saved_files.py`.

**Cost.** One more listing for each check, as a folder has.
