# A replayed feed was taken in place of the older one that it copied

**Found by** an independent check of the day's fixes to feeds and lists.

**How it showed.** On a first night, and after a missed one, the replay was ingested first and the honest feed was refused. The replay's day listed the older day's cards, and its own feed was refused when it came.

**Cause.** The script took the day's feed first, and [on a first night](first-nights-feed-set-the-types.md) the two before it.

**Fix.** Feeds go oldest first. In [a new dataset's trial](first-nights-feed-set-the-types.md), a feed that was refused as a replay is never tried as its founder.

**Test.** `test_a_replay_never_takes_the_place_of_the_older_feed` in `tests/cluster/night/test_nightly.py`.

**Cost.** Missed feeds take room on the disks before the day's does.
