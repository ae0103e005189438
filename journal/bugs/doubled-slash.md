# A doubled slash in a URL changed the input

**How it showed.** `s3://lake//cards` left `0.parquet` out, and read `_temporary/` and a table's deleted rows.

**Cause.** The store's library drops the slash from the names that it lists. They were cut by the length of the URL as it was given, and lost their first character.

**Fix.** `store.locate` makes one slash of several, for inputs and results alike.

**Test.** `test_a_doubled_slash_changes_nothing`.
