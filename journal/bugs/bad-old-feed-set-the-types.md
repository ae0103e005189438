# A bad old feed set the types of a new dataset

**Found by** an independent check of the nightly script.

**How it showed.** On a new cluster, the oldest feed had its cards as text. Every good feed was then refused, and no night had a list.

**Cause.** A dataset takes its first batch's types, and the script began with the oldest feed.

**Fix.** The day's own feed goes first.

**Test.** `test_a_bad_old_feed_does_not_set_the_types_of_a_new_dataset` in `tests/cluster/night/test_nightly.py`.

**Cost.** If the odd feed is that of the very first night, the older ones are refused. The night then lists its day against that day alone, and exits with 3. [That was mended later](first-nights-feed-set-the-types.md).
