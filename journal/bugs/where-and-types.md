# Some kept values changed their type, or were not found by `where`

**How it showed.** Bytes were listed in hexadecimal and compared as text. Nanoseconds were cut off, integers from 2^63 raised an error, durations came back as integers, and `--keep id` kept nothing.

**Cause.** Values went through Arrow's guess at their type. The splice of kept columns dropped the Arrow schema, from which readers restore what Parquet cannot say.

**Fix.** Each value is converted for its column's type, and the text that is listed finds its row. A result file with kept columns has an Arrow schema in its footer. `--keep id` beside another id column is refused, like the result's other names.

**Test.** `test_a_value_comes_back_as_it_went_in_and_finds_its_row`, `test_a_column_called_id_is_not_dropped_in_silence`.
