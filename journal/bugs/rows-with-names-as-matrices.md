# Rows with names were searched with their ids, and a series lost its index

**Found by.** An independent check of inputs; the deque was a lead.

**How it showed.** The `id` of `sqlite3.Row`s, or of namedtuples in a deque, was a feature. A series of records was numbered from 0.

**Cause.** Only lists and tuples of three kinds of row were tables. A series' index was read only when Arrow failed to make a table of it.

**Fix.** `io/frames.py` makes every table, from any sequence, and gives frames and series their indexes in one place.

**Test.** `tests/local/test_named_rows.py`; `test_a_series_of_records_has_the_ids_of_its_index` in `tests/local/test_misread_input.py`.

**Cost.** None.
