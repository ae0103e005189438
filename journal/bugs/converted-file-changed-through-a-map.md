# A change to a CSV or Arrow file through a memory map went unseen

**Found by.** A reading of the code by an independent check, as a lead. It showed when it was staged.

**How it showed.** On a tmpfs, a file that was rewritten during a search passed for unchanged.

**Cause.** Its inode, size and ctime stood for its contents.

**Fix.** It is known by its bytes, as Parquet is, and each read is checked against them.

**Test.** `test_a_write_through_a_map_is_noticed` in `tests/local/test_converted_input.py`.

**Cost.** The file is hashed before it is read, and at each check.
