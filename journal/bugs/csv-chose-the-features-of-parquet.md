# A CSV chose the features of the Parquet file beside it

**Found by** a tester of ba6d3ef2.

**How it showed.** A CSV with x and y, and a Parquet file with x, y and z, were searched in two dimensions.

**Cause.** The converted files' features went to the engine as if the user had named them.

**Fix.** The rule that chooses a CSV's features is applied to the Parquet files too, and they must agree.

**Test.** `test_parquet_beside_a_csv_needs_the_same_features` in `tests/local/test_saved_files.py`.

**Cost.** One more read of each footer, in a mixed input.
