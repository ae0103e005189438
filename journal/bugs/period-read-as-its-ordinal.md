# A `Period` in a file became the id 684

**Found by** an independent check of the readers.

**How it showed.** pandas' months, as the ids or a feature of a Parquet file, were read as counts from 1970.

**Cause.** Only Arrow's schema in the footer tells them from integers, and it was consulted only for kept columns.

**Fix.** Both readers refuse them, as they do a kept one.

**Test.** `test_a_period_is_not_read_as_its_count_from_1970` in `tests/local/test_misread_input.py`.

**Cost.** A file whose ids or features are periods, which used to be read, must have them converted first.
