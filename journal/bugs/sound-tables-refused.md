# Booleans and some other sound input were refused, and a subtotal was a point

**Found by** an independent check of the readers.

**How it showed.** Refused were: boolean features in files; `NA`, `NaN` or `1.0E7` among a dataset's amounts; a last key `total` among words; the vector `[1,2, 3]`; `keep={}` or a series of names; and a folder with scikit-learn's report on classes. A row with the id `Subtotal` was searched.

**Cause.** The engine did not decode booleans. The other rules went by one cell, where the rest of its column settles the doubt.

**Fix.** A boolean is 0 or 1. A total is refused wherever it stands, if all other ids have digits. An unevenly spaced vector is taken if it has the length of plain ones. A dataset's column of numbers takes those spellings. A series without a name holds names, and records with the fields of a `macro avg` are no rows.

**Test.** From `test_a_boolean_is_a_feature_in_a_file_as_in_memory` on in `tests/local/test_misread_input.py`, and `test_a_datasets_amounts_may_be_missing_or_in_javas_spelling` in `tests/cluster/storage/test_feed_types.py`.
