# An object that was named by `s3` and `s3a` was read twice

**Found by** a tester of ba6d3ef2.

**How it showed.** Without ids, each of its points was its own nearest neighbour.

**Cause.** URLs were compared as text.

**Fix.** The schemes of one store are folded for that comparison.

**Test.** `test_an_object_is_named_twice_under_two_schemes` in `tests/local/test_saved_files.py`.

**Cost.** None.
