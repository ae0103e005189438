# `where` in Python missed rows, or chose others, for a value of another kind

**Found by** a tester of ba6d3ef2.

**How it showed.** `{"hour": 9}` and a pandas time for `day` gave empty lists. A time without a zone was taken for UTC. 0.251 selected the decimal 0.25.

**Cause.** Only text was checked for near misses, and any other value went through Arrow's cast, which guesses.

**Fix.** Every value is checked for near misses by its text. A time is compared only where the cast keeps its meaning, and a float with a decimal by its shortest digits.

**Test.** `test_a_value_of_another_kind_selects_what_it_means_or_is_refused` in `tests/local/test_saved_files.py`.

**Cost.** A time without a zone is refused against a column that has one, as its text always was.
