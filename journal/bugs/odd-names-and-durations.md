# Files whose names are not UTF-8, and ids that are durations, could not be verified

**How it showed.** `knn` took both, but `verify` and `--keep` failed on them. Worse, if such a file had its ids as a pandas index that was not stored, its rows were numbered from 0 with exit 0, where any other file is refused.
And `verify` and `outliers` called a sound result damaged, with exit 12, if its folder had such a name.
Under a locale such as `en_US.UTF-8`, `knn` and `report` wrote to such a name, and then exited with 1 as they printed it.

**Cause.** The engine words such a name with stand-ins, and the file was then looked for under those. Arrow opens it only by its bytes. Parquet holds a duration as a plain `int64`, which the engine reads, while Arrow restores the type.

**Fix.** The engine's names are mapped back to the true ones, and `verify` and the readers of a result open files by their bytes. `verify` and `--keep` read such ids as `int64` too. Commands print such a name as its bytes.

**Test.** `test_a_file_whose_name_is_not_utf8_can_be_verified`, and the two tests after it; `test_a_result_in_a_folder_whose_name_is_not_utf8_is_not_called_damaged`, and the test after it.

**Cost.** Two files whose names differ only in such bytes are refused.
