# Ids in folders' names were replaced, and a linked CSV was read twice

**Found by** an independent reading of the code, as a lead, which a test then showed.

**How it showed.** Parquet that was partitioned by `id` had its rows numbered. A CSV that was named under two hard links counted twice.

**Cause.** The search for the ids did not look at partitions. Repeats were looked for among the converted copies, which are two files.

**Fix.** The first is refused, and the message names `--id-column none`. Repeats are looked for before any conversion.

**Test.** `test_ids_in_the_names_of_folders_are_not_replaced_by_numbers` and `test_a_csv_is_not_read_under_two_names` in `tests/lake/test_locations.py`.

**Cost.** A folder that is partitioned by `id`, which used to be read, needs `--id-column none`.
