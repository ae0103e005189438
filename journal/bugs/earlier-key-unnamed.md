# `--new-since` compared row numbers between an earlier release's results

**Found by** an independent check of the lists of cards.

**How it showed.** With a key that was not called `id`, yesterday's outliers were listed again, and other points were hidden.

**Cause.** Those reports do not name their key.

**Fix.** The rows show it. Those releases numbered the rows, kept the key as the first column, and let no value of it repeat. `results/identity.py` looks for all three.

**Test.** `test_what_is_new_goes_by_keys_and_not_by_the_numbers_of_rows` and `test_an_earlier_releases_cards_are_not_taken_for_its_keys` in `tests/local/test_comparisons.py`.

**Cost.** A pass over the ids and that column. Beside ids that look like row numbers, a first kept column of distinct texts counts as the key even if it was not given as one.
