# A dropped column of an Iceberg table was searched

**How it showed.** After `vector` was dropped and another column took its name, imported files still gave the old vectors.

**Cause.** Such files have no field ids, and were searched for the column's present name.

**Fix.** They are read through the table's name mapping. If that gives two of a file's columns to one of the table's, readers disagree on which is meant, so the file is refused.

**Test.** `test_imported_files_of_an_iceberg_table_are_read_through_its_name_mapping`.
