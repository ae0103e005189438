# `--reject-to` stored rows without a key

**Found by.** An independent check of inputs.

**How it showed.** Two rows with null keys were stored, and not listed. It also refused feeds that it should take: Spark's vectors, a part
without rows, and a CSV with an empty cell.

**Cause.** It had its own rules for ids and vectors, and looked for nulls only among integers.

**Fix.** Any null id is a fault, and it shares the other readers' rules. A CSV's missing feature is a null in the copy, which a plain ingest
refuses with its line.

**Test.** `test_rows_without_a_key_or_a_feature_are_listed_and_parts_without_rows_pass` in `tests/cluster/storage/test_rejects.py`.

**Cost.** None.
