# Narrow dictionaries inside a kept column failed the job

**How it showed.** Two files each had a kept list or struct of 100 dictionary-encoded values, with indices of 8 bits. `knn --keep` ended with exit 1 after its search, and a job on two such batches could not give its outliers.

**Cause.** Rows of several files are put in order together, for which Arrow merges their dictionaries, and 200 values are too many for such an index.

**Fix.** `joinable` gives nested dictionaries indices of 32 bits, wherever pieces of kept columns meet.

**Test.** `test_narrow_dictionaries_of_several_files_are_joined` and `test_narrow_dictionaries_of_several_batches_are_joined`.

**Cost.** A result has the wider indices. Its report and the batch's record still name the input's type.
