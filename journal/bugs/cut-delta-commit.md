# A Delta commit that was cut at the end of a line was taken for whole

**How it showed.** A commit that a crash or a broken copy had cut after one of its lines was read as a smaller commit, with exit 0. Rows that it added were missing, or rows that it removed were searched.

**Cause.** A commit is a list of lines with no mark at its end, and Delta's library takes any whole lines.

**Fix.** A commit that delta-rs wrote must hold as many files as its `commitInfo` says that it added and removed. And if the version has a `.crc` file, as Spark writes, the live files must have its count and size.

**Later, Spark's counts.** At first they were not used, since `numFiles` includes empty files that Spark wrote and did not commit. But others come from the commit's own files, and are lower bounds:
the files that a delete, an update, a merge or a compaction adds and removes, those that a write removes, and the rows of a write without a predicate, which the files' statistics must add up to.
They are used if Delta Lake 3 or 4 for Spark wrote the commit. By hand, releases 3.0, 3.2, 4.0 and 4.4 wrote 390 commits of many kinds, with and without partitions, change data and deletion vectors.
None was refused. Of the 2,009 cuts that take a file from one of them, 1,471 are refused by the counts alone.
Of 116 more by releases 3.1 and 3.3, with repeated tasks and writers that raced, one was wrongly refused: a replaced table whose count of rows included its change data. Rows are no longer compared where a commit has change data
(`test_a_whole_commit_of_sparks_is_read_though_it_counts_its_change_data_as_rows`).

**Test.** `test_a_delta_commit_that_is_cut_at_the_end_of_a_line_is_refused`, `test_a_delta_table_is_held_to_the_checksum_of_its_version`, `test_a_cut_commit_of_sparks_is_refused_where_its_counts_show_it`.

**Cost.** The commits since the last checkpoint are read once more.

**Not covered.** Where the counts are silent, nothing can tell if the writer left no `.crc` for the version that is read, or if a checkpoint was made from the cut commit and has none. `test_a_cut_commit_that_equals_a_whole_one_is_read_as_that_one` shows the first.
Older releases of delta-rs are such writers too: `deltalake` 1.0 and 1.2 put `commitInfo` last, so a cut takes the counts with it. 1.4 puts it first, but its counts can miss a cut of an overwrite with a predicate.

No fix can be complete. The format makes `commitInfo` optional and its contents free, so a cut commit can be, byte for byte, a whole commit of a smaller change. A data file that no commit names proves nothing, since any failed write leaves one,
and a lost `remove` leaves no trace at all. A reader could only refuse every table without a `.crc`, which is most sound ones. Spark's other counts, as of a restore or of deletion vectors, might narrow the gap further, and were not tried.

So the manual states whole commits as an assumption. That test was once an expected failure that asked for a refusal, which no reader can give; it now asserts how such a commit is read.
