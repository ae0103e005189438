# A glob was matched beside the working folder

**Found by** an independent check of tables and buckets.

**How it showed.** In `run[1]`, `knn 'part-*.parquet'` read the files of `run1`, and `verify` with the same glob passed.

**Cause.** One string served as path, URL and pattern. It was made absolute first, and searched for wildcards afterwards.

**Fix.** `listing.Location` parses what the user wrote, once, into a literal root and a pattern. Brackets in a folder that exists are part of its name, so `"$PWD/part-*"` works too. An empty object with a folder's very name no longer hides that folder.

**What did not work.** Taking every segment that exists for a name was dropped on paper: one stray folder called `*` would have hidden all its siblings.

**Test.** `test_only_what_the_user_wrote_is_a_pattern` in `tests/lake/test_locations.py`, and `test_an_empty_object_does_not_hide_the_folder_of_its_name` in `tests/cluster/storage/test_s3.py`.

**Cost.** Two more requests for each leading segment with brackets in a bucket.
