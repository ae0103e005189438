# One missing id in a CSV renumbered every row

**Found by** testers of ba6d3ef2.

**How it showed.** R writes `NA` for a missing id. That cell made the whole column a key of text, so ids and neighbours were row numbers, with exit 0.

**Cause.** `lossless_type` took out the words for a missing value only in columns of amounts.

**Fix.** If all other ids are integers, such a word is a null, which is refused or set aside as an empty cell is. Among words, `NA` is still a key: it is Namibia.

**Test.** `test_a_missing_id_among_numbered_ones_is_no_key` in `tests/local/test_saved_files.py`.

**Cost.** One more pass over the column of ids.

**Later.** The first fix held only among plain integers. A second reader lost 2 of 150 rows among ids such as `txn-12` and `000123`. The rule now holds wherever most other ids of the input have a digit: to ask that of all failed on random ids of letters and digits.
