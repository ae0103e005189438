# Ordinary frames were refused, or raised another library's error

**Found by** independent checks of inputs and of clients.

**How it showed.** A kept Categorical of Polars, a mixed column that was not in use, a sparse frame, and `vector_column=frame.columns` each raised an error of Arrow's, NumPy's or Python's. A file's feature of unsigned integers was refused.

**Cause.** The whole frame was converted before any column was chosen, and names were taken to be text. Arrow cannot cast a dictionary of string views in one step. The engine had no case for unsigned integers of 32 or 64 bits.

**Fix.** `io/frames.py` converts only the columns in use, each by itself. A dictionary loses its views before it is cast, and the engine reads those integers. See [the design](../designs/reading-input.md).

**Test.** `test_what_pandas_users_pass_without_thinking` in `tests/local/test_misread_input.py`, `test_categories_of_polars_are_kept_from_a_frame_and_from_its_file` in `tests/local/test_kept.py`, and for unsigned features, `tests/cluster/storage/test_every_way_in.py`.

**Cost.** Not measured. No format changes.
