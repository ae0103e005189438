# `knn` took rows without their key

**Found by** a tester of ba6d3ef2.

**How it showed.** `--new-since` hid today's top outlier, because its null key equalled yesterday's.

**Cause.** Only `ingest` looked for null keys.

**Fix.** The search for repeated keys, which every way in runs, refuses the first null that it meets.

**Test.** `test_a_row_without_its_key_is_refused_on_every_way_in` in `tests/local/test_saved_files.py`.

**Cost.** None in time. An input with null keys, which `knn` took, now needs `--id-column none`.
