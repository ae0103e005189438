# Rows in a small JSON file were passed over

**Found by** an independent check of input formats.

**How it showed.** Beside Parquet, 40 rows that pandas had written with a plain `to_json` were left out, with exit 0.

**Cause.** Only numbers side by side, or a list of records at the very start, counted as rows.

**Fix.** JSON may hold rows if the keys of its numbers repeat, count rows, or name two of the Parquet's columns. A manifest, which names the files, does not. The rules for such files now lie in `io/lake/other_files.py`.

**What did not work.** Refusing all JSON, or all with nested numbers, is simpler. It was dropped on paper, since it refuses the notes and manifests that lie beside ordinary feeds.

**What an independent check of the fix found.** Repeated keys also refused a scaler's statistics and a schema, and rows that named an input passed for a manifest. Both rules are deleted. JSON now may hold rows if it has values under two of the Parquet's columns, or fractions in a list of records or under the numbers of rows.

**Test.** `test_json_is_passed_over_only_if_it_holds_no_rows` in `tests/lake/test_locations.py`.

**Cost.** A second check found lone metrics refused, so a record must now have two numbers. A list of those, such as a log of training, looks like rows, and needs a name that begins with `_`.
