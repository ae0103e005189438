# On Ray, new input got the old result

**How it showed.** A rerun said that the job had already committed, after its input was replaced by a file of the same size and time, or in a store that gave no ETag.

**Cause.** The job's key held only each file's size and its time or ETag.

**Fix.** For a file on a disk or without an ETag, the key holds a digest of its bytes (`io/lake/contents.py`), which is compared again before the commit. Inodes and times of change were the cheaper choice, but need not agree between machines, and miss a write through a memory map.

**Test.** `test_other_rows_of_the_same_size_and_time_are_another_input`.

**Cost.** The driver reads such input whole, twice. Keys have changed, and an earlier release's key proves too little. So a rerun over its result, with the same paths, searches again without storing anything,
and takes that result if the digests, options and groups agree (`test_a_rerun_takes_the_result_of_an_earlier_release_only_if_it_finds_the_same_answer`).
Otherwise, or if that result is damaged, it exits with a conflict that says to remove it.
