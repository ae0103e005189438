# A bot across a border took four times `--memory`

**How it showed.** 400,000 points of noise and a bot of 120,000, in two regions, peaked at 1,077 MiB under a limit of 256. On a cluster such a task kills its worker at every attempt.

**Cause.** Each remote point may keep 8k + 16 candidates. About 170 local points would list the bot, which is just too few to make hubs of its points, so `measure`, `shrink` and `answer` held 170 pairs for each of them.
Those 170 points can use only k each. A batch of searches was also sized for the usual number of matches, a tenth of that.

**Fix.** A receiver counts how often each local point has been a candidate in a block (`exchange/crowds.rs`, which has the proofs). Beyond 2k + 8, its reverse pairs are cut down as they come.
`answer` keeps the nearest k, exactly. `measure` keeps those with the least upper bounds, drops those that the first k rule out, and has the rest come whole, as a request would have.
A shortlist that is mostly a crowd's is not stored, and its point is searched for again. A batch of searches fits a quarter of the memory at its worst.

**Test.** `test_skewed_points_stay_within_memory_and_get_the_same_rows[bot_across_a_border]`, and `every_pair_that_may_be_listed_is_kept_or_wanted` for the cut.
Afterwards 4,665 random jobs beside dense groups, of 141 million rows in all, equalled the same jobs in one region on every row.

**Cost.** Little on `ledger` and `cards` of 3M points in 24 regions: the digests are the same, replication went from 1.6379 to 1.6380 and stayed at 0.791, and CPU time is within the noise of single runs (80 s and 81 s; 11 s and 12 s).
With little memory, batches are smaller: `ledger` in 4 regions and 256 MiB took 85 s, against 76 s just before and 84 s at `6ea3dbd`. Some tasks write other bytes than before, so no job may span the upgrade.
The case above still peaked at 306 MiB with the interpreter's 45, because the sender sends nearly all that it has. That was [mended later](one-sender-outgrew-memory.md).
