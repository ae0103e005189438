# A day of whole decimals changed how every card is spelt

**Found by** an independent check of the fix that lets whole amounts take fractions.

**How it showed.** After one feed with its cards as `decimal(38, 18)`, every list had `1128.000000000000000000` for card 1128.

**Cause.** That type had come to count as wider than any integer, and an ingest takes a batch's wider type without looking at its values.

**Fix.** A column of integers grows only if a batch has fractions. Otherwise the batch is cast, as it was before.

**Test.** `test_cards_stay_integers_after_a_day_of_whole_decimals` in `tests/cluster/storage/test_feed_types.py`.
