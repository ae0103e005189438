# The first night's odd feed set the types of a new dataset

**Found by** a reading of [the earlier fix](bad-old-feed-set-the-types.md).

**How it showed.** With text cards in the first night's own feed, both older feeds were refused. The day was listed against itself alone, and every later feed would have been refused.

**Cause.** The day's feed always went first, and one feed cannot show that it is the odd one.

**Fix.** For a new dataset, the script first ingests the last two earlier feeds. They stay if both are taken. Otherwise it drops them, and the day's feed goes first as before. A note of the two names lets a night that was killed in between finish that. That order [let a replay win](replay-beat-its-original.md), so the trial took the two oldest. An independent check broke that too, with an empty feed or a replay, each of which passed for agreement. Now a feed founds the dataset only if a later one joins it as a batch, or none is refused. Otherwise it is dropped, and those that it refused are tried in turn. `test_nor_does_an_odd_feed_after_an_empty_one` shows that.

**Test.** `test_nor_does_any_one_odd_feed_among_three` in `tests/cluster/night/test_nightly.py`.

**Cost.** One feed may be ingested twice. An odd feed now costs the first night its list, as it does any other night. Of only two feeds the day's still wins, since nothing tells which is odd.
