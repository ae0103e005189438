# Under cosine, an orphan and its ingested copy both counted

**Found by** a reading, as a lead.

**How it showed.** `orphans copy` was ingested with the options that it printed. `orphans adopt` then took the orphan too, and without ids every point had a twin.

**Cause.** The copy holds unit vectors, and to scale those again moves the last bit of some. So it had another digest.

**Fix.** The copy's footer has a mark. In such a file the reader leaves alone each vector whose length is 1 within rounding. A row that somebody has changed is scaled as usual.

**What did not work.** To leave such vectors alone in every input would change the results of inputs that are normalised already.

**Test.** `test_under_cosine_a_copy_that_was_ingested_is_not_counted_again_with_its_orphan` in `tests/cluster/restore/test_second_copies.py`.

**Cost.** None.
