# A kept struct of a table was read under the names in its file

**How it showed.** After an Iceberg table swapped the names `who.payer` and `who.payee`, `--keep who` gave each the other's value, with exit 0. A member that the table had dropped was still kept.
In a Delta table with column mapping, the members had their physical names.

**Cause.** [Columns are found by their field ids](iceberg-name-mapping.md), but only at the top level.

**Fix.** A snapshot lists the members of each column's structs. A kept column is refused if its file has a member that the table does not have under that name and field id.
Vectors and other columns of such a table are read as before. A member that the table added later is absent, as before.

**Test.** `test_a_kept_struct_of_an_iceberg_table_is_not_read_under_its_old_names`, `test_a_kept_struct_of_a_delta_table_is_not_read_under_its_physical_names`.

**Cost.** A struct of a Delta table that was created with column mapping cannot be kept. A job's key has not changed.

**Later.** Without `--ray`, a column called `key` skipped this check, and that of INT96 times, since `verify` asks by that name for a key that the file may call otherwise.
It is now checked if the file has it. See `test_a_kept_column_that_is_called_key_is_checked_like_any_other`.
