# Dotted names, wide integers, narrow decimals and a full disk gave the wrong exit

**Found by** testers of ba6d3ef2.

**How it showed.** A column `id.1` beside `id` ended a job on Ray with exit 1. So did a kept `decimal64` with cents after integers, and a disk that filled while kept columns were attached. Python's integers from 2^63 on were refused as ids.

**Cause.** A column's leaves were picked by the prefix of their dotted paths. Arrow lacks kernels for narrow decimals. PyO3 drops an error's `errno`. NumPy makes floats of integers on both sides of 2^63, and Arrow takes them all for int64.

**Fix.** Leaves go by their paths' parts. Narrow decimals are widened wherever they are computed with. A staged folder reads the number from the error's text. Such integers become uint64.

**Test.** `test_a_column_whose_name_begins_like_another_is_not_part_of_it`, and `test_narrow_decimals_are_numbers_like_others`, and `test_a_disk_that_fills_as_columns_are_attached_is_known_as_full`, and `test_pythons_integers_of_64_bits_are_ids` in `tests/local/test_saved_files.py`.

**Cost.** A job on Ray that keeps `card` from a bucket's file that also has `card.1` gets another `input_digest` than 0.5 gave it.
