# One feed with fractions made the cards decimal for good

**Found by** an independent check of the night.

**How it showed.** One feed had its amounts under `card_id`, and was dropped a night later. 41 nights on, the lists still had `1040.00` for card 1040.

**Cause.** The column [grew into a decimal](fractions-after-whole-amounts.md), and each later batch was stored in that type. So there was always one that had it.

**Fix.** While the dataset has a batch of integers, a batch whose values are whole is stored as integers too. Readers cast it for as long as a batch with fractions is in the job.

**What cannot be told.** The odd feed itself is taken. It looks just like amounts that were whole on their first day.

**Test.** `test_cards_are_integers_again_once_a_batch_with_fractions_has_gone` in `tests/cluster/storage/test_feed_types.py`.

**Cost.** One more pass over the kept columns of such a batch. A column of amounts is integer again in a job whose batches are all whole.

**What the fix broke.** Its check froze a card as the odd night's list spelt it, `1192.00`. Once the cards were integers again, every night refused that file. A column of integers now takes a whole decimal, unless it may be a thousand, as `1.000` may. It passes over a `Decimal` with a fraction, as `--new-since` gives one. `test_a_card_that_was_listed_as_a_decimal_is_left_out_among_integers` and the two after it hold that.
