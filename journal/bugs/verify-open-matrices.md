# `verify` held every matrix file open

**How it showed.** With a limit of 1,024 open files, `knn` took a folder of 1,500 `.npy` files, and `verify` ended with exit 1 and "Too many open files".

**Cause.** It mapped every matrix at the start, and Python keeps a descriptor for each map.

**Fix.** A file is mapped only while a piece of it is read.

**Test.** `test_an_input_may_have_more_files_than_a_process_may_hold_open`.

**Cost.** Each pass parses a file's header again for each piece.
