# The nightly script overwrote a list, and called an empty feed a good night

**How it showed.** An operator froze the cards of `DAY.csv` and ran the day again. The file then had 5,000 other cards, and the record of
what was acted on was gone. An empty or unmounted feed gave exit 0 and a list without cards. A twentieth of a feed gave a full list.

**Fix.** A list is written as a draft, synced, and given its name by `ln`, which cannot replace a file. The night's own day follows the rule
of earlier days: it is listed if it has no list, or has gained rows.
The script refuses a day with no rows, or under a quarter of the median day's rows, until `DAY.allow-short` exists.
It counts again after the job: at first it did not, and yesterday's feed with ten new rows gave a list of ten cards and exit 0.

**What was rejected.**

- A lock around the script: one hung night would stop all later ones.
- `outliers` refusing to replace its `--output`: every repeated command would fail. So a copy of the earlier script still overwrites, and must be replaced.
- A half as the limit: a holiday may well have half of a weekday's transactions. The quarter is a judgement, and was not fitted to data.
- `ingest` refusing an input without rows. It was built, and taken back: it broke programs that rely on the promised exit 0, such as a host with a quiet slice,
  and the script's trial of a new dataset's types would take each empty feed for one that disagrees.
- A flag on the command line as the allowance: a later night that catches up must know of it too.

**Test.** `test_a_list_is_never_overwritten` and `test_an_empty_or_short_feed_fails_each_night_until_it_is_allowed`, in `tests/cluster/night/test_nightly.py`.
