# A saved index loaded a kept column as its points

**Found by** an independent check of the Python API.

**How it showed.** An index that kept a column called `vector` searched that column after `save` and `load`, or a pickle.

**Cause.** The file's columns were gathered in a dictionary by name.

**Fix.** The ids and the points are the first two columns, whatever the others are called. The format is still 1, and the previous release fails on such a file where it used to answer wrongly. An earlier file is refused if its second column lacks the type that `save` gives points.

**What did not work.** No check finds every earlier file. If the kept column was an Arrow list of fixed size in memory, the file equals, byte for byte, a sound index of that column. Refusing every index with a `vector_column` would refuse sound ones, so the changelog says which to build again.

**Test.** `test_a_kept_column_called_vector_is_saved_beside_the_points` in `tests/local/test_index.py`.

**Cost.** An earlier index with that collision must be built and saved again, and the previous release cannot load a new one that keeps `vector`.
