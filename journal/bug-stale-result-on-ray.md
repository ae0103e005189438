# On Ray, new input got the old result

**How it showed.** A rerun said that the job had already committed, after its input was replaced by a file of the same size and time, or in a store that gave no ETag.

**Cause.** The job's key held only each file's size and its time or ETag.

**Fix.** For a file on a disk or without an ETag, the key holds a digest of its bytes (`io/lake/contents.py`), which is compared again before the commit. Inodes and times of change were the cheaper choice, but need not agree between machines, and miss a write through a memory map.

**Test.** `test_other_rows_of_the_same_size_and_time_are_another_input`.

**Cost.** The driver reads such input whole, twice. Keys have changed, so a rerun over a result of an earlier release exits with a conflict that says so; that result is still read.
