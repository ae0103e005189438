# A late or mended feed lost to the next day's replay of it

**Found by.** An independent check of the nightly script.

**How it showed.** Day 1's feed was mended and ingested again after day 2, which had replayed one of its rows. With `--on-repeat first` the
job kept day 2's row, and blamed the wrong card.

**Cause.** A batch's age was the revision of its record, although `expire` goes by the date in its name.

**Fix.** `core/batch_order.py` gives the one order: by the date that begins a name, then by ingest. A batch without a date follows all that
were ingested before it. A result that is made again keeps the order of its report.

**What did not work.** Putting all undated names first, or last, was weighed. The first lets a later `fix` beat every day, and the second
lets every day beat an earlier `history`.

**Test.** `tests/cluster/catalog/test_batch_order.py`.

**Cost.** None. Shards keep the order of their records, so their numbers mean the same to every release.
