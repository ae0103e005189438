# A Delta table with UniForm's second log was refused

**How it showed.** A Delta table whose UniForm setting has it write Hudi's log too, or Iceberg's with a version hint, was refused by its folder with exit 3.

**Cause.** [Two logs are refused](table-with-two-logs.md) since nothing says which may be stale. Here the table does say.

**Fix.** If `delta.universalFormat.enabledFormats` names every other log in the folder, the table is read by Delta's.

**Test.** `test_a_delta_table_that_says_it_writes_the_other_log_is_read_by_its_own`.

**Cost.** None.
