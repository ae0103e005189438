# A Delta commit that was cut at the end of a line was taken for whole

**How it showed.** A commit that a crash or a broken copy had cut after one of its lines was read as a smaller commit, with exit 0. Rows that it added were missing, or rows that it removed were searched.

**Cause.** A commit is a list of lines with no mark at its end, and Delta's library takes any whole lines.

**Fix.** A commit that delta-rs wrote must hold as many files as its `commitInfo` says that it added and removed. And if the version has a `.crc` file, as Spark writes, the live files must have its count and size.
Spark's own counts are not used, since they may include files that it wrote and did not commit.

**Test.** `test_a_delta_commit_that_is_cut_at_the_end_of_a_line_is_refused`, `test_a_delta_table_is_held_to_the_checksum_of_its_version`.

**Cost.** The commits since the last checkpoint are read once more.

**Not covered.** Nothing can tell if another writer left no `.crc` for the version that is read, or if a checkpoint was made from the cut commit and has none. `test_a_cut_commit_of_sparks_is_refused_without_a_checksum` shows the first.
Older releases of delta-rs are such writers too: `deltalake` 1.0 and 1.2 put `commitInfo` last, so a cut takes the counts with it. 1.4 puts it first, but its counts can miss a cut of an overwrite with a predicate.
