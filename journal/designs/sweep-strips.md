# What is left in the sweep's join

**The problem.** `match` takes 105 CPU seconds of each of the full load's 400 machines, or 14 µs a sketch, where [we had estimated](sweep.md#the-floor) a floor of 2.5.
We aimed at 65 seconds, and suspected sparse borders: a region there hears from 272 senders, in 16 parts.

**The outcome.** The join takes about a tenth less, so the aim was missed by far. Sparse borders were the wrong guess. The floor was wrong too, since it assumed
a whole core. On half of one, the tests alone need 3 to 4 µs, and the rest is spread over a dozen steps of under 10% each.

## The workload

18.1M points as dense as the full load's, in 7 regions. We recorded the sketches that three regions of 2.6M to 2.9M points received, cut each sender into
pieces of 20,000 or 100,000 by place, and dealt those to calls of about 500,000 ([the rig](sweep-strips-rig.patch)). The old join took 10 to 23 µs a sketch, by region and by the machine's load.
That has the full load's density and calls, but only six real senders, and none of its mixed regions.

Each comparison ran at once on one core of a crowded Zen 5, with AVX2, and found the same pairs and distances. Most ran once, and repeat within about 3%.

| For each sketch of one region | Count | Share of the old join |
|---|---|---|
| Meetings of a block and a group. Every block meets every group, and half of the meetings are empty. | 1.7 | 2% for their lines |
| Tiles projected | 207 | 19% |
| Points sorted and made into tiles | 269 | 15% |
| Queries listed, and thinned from tile to tile | 130 | 6% |
| Tests of a query against 16 points | 760 | 31% |
| Candidates, of which 5.4 match | 13.7 | 14% |
| Clustering the queries, and the groups' reaches | | 5% |

## Each change

| | Gain in the join |
|---|---|
| A query meets a *strip* of two tiles, with one comparison for both ways and no branch; up to 128 buckets in the sort | 0.7 to 1.8%, in three regions |
| Members are first projected in 16 bits. A query's first 32 candidates go straight into a table, and are checked without a branch | Not timed alone. In the profiles, projecting went from 4.7 s to 4.2 of 24.8, and the candidates hardly moved |
| The next group is fetched while the one in hand meets the blocks | 2.7% and 3.5% |
| All of these | 3%, 6% and 9% in one region, and 11% in another |
| The listed queries' bytes are fetched before the first strip | 3.5% more |

A strip takes 68 instructions where two tiles took 100, but it makes 9% more tests, since most listed queries reach only the first few points.
With AVX-512 a strip is one register, so the test now uses its full width. We did not time that.

## The floor

A virtual machine's core seems to be one thread of a real one, whose other thread is busy. Small loops on this machine, at 2.9 GHz:

| | ns for each 16 pairs |
|---|---|
| The 20 multiplications and additions alone | 2.3 to 3.1 |
| One tile for each query, as before | 5.9 to 7.6 |
| A strip | 4.0 to 5.7 |
| Two queries against a strip | 3.8 to 5.8 |
| One tile with four bytes in each lane, which halves the broadcasts | 4.4 to 6.0 |
| The same in one way; on 16 axes; on 12 | 5.2; 4.4; 3.5 |

So each vector instruction costs about 0.18 ns, loads included. The real test takes 5.8 ns. Projecting a tile takes 4 to 5 ns from the second cache, 7 from the third, 26 to 57 from memory, and 8 in the join.
Only 394 tests' worth of pairs pass the line in a sample where we make 606. We *estimate* 6 µs a sketch for this design on such a core, where it now takes 11 to 13.

## What gained nothing

| Idea | Result |
|---|---|
| **Joining all parts at once** | One call of 2.8M sketches was 4% faster than six. That would not repay any state between tasks. |
| Bands of 2 to 8 groups, with batches of 16,000 or 64,000 queries | 2 to 12% slower than one group at a time. Batches of 10,000 to 24,000 differ by 4% or less. |
| Blocks a quarter as large | 36% fewer tests, but 2.1 times the projections, 2.5 times the meetings that are not empty, and 45% more sorted (counted). |
| Groups a quarter as large | No fewer tests (counted): the wider cluster spoils the line. |
| Blocks of 0.55 or 1.0 of a group; groups 1.3 times as large | Within 2%. |
| One or eight passes of k-means over the queries, for three | 5% more tests, and 4% fewer (counted). |
| 16 axes | 11% more tests and twice the candidates (counted). |
| Sorting points of short and of long radii apart | One order costs 456 tests for the ideal 394, but strips make that 606. Two to four orders made it 638 to 733 (counted). |
| The best usual reach for each meeting | 4% fewer tests, by an oracle. |
| A list of waiting candidates in front of the table; fetching the marked tiles' reaches | 3% slower, by inference; nothing. |

We only estimated these, each at 3 to 7%: larger blocks for far groups; testing the deepest queries, or the foremost points, against the stored tiles; and a first test on 12 axes.

Scouts already sweep in `match`, since a part has enough sketches to make the groups. That costs them 2 to 3 s for each region. Sets of under one query in 150 points still walk, so none of the walk's code went.

## Exactness

The new bounds are the ticks, and the one comparison for both ways. Both are proved in `pair.rs`. Of six planted errors, the tests of single pairs caught two: no spare ticks in a front, and a limit that wraps.
They missed 0.75 spare ticks in a front, 0 or 1 in marking tiles, and a forward limit that does not follow a reverse one to the least `i16`.
A whole sweep has other margins, which hid them. So `pair/tests.rs` now holds each bound by itself against the true lengths, and a second reading of both proofs found no hole.

| Planted again | Result |
|---|---|
| 0.75, 1 or 1.25 spare ticks in a front | Caught. The proof needs 1.5, and the test checks that its cases use over 1.25. |
| 0 or 1 ticks in all in marking tiles, where the code takes off 3 | Caught |
| 2 ticks in all | Not an error. The comparison is of whole numbers, so the tick for the cast is to spare. |
| The forward limit does not follow the reverse one | Caught. It takes one long radius in the group, and a pair on opposite sides of their centres. |
| No error in the reach that rules out segments | Caught, by the test in the exchange's `reach.rs` |

Our first cases used only 1.15 ticks. A flat cloud gets four axes, and the bound on each byte then keeps products at half their range.

With `KESTREL_SWEEP=1`, 39 fuzzed jobs on three kernels were exact. We did not time a whole dense job, nor the search at home by itself.
Small jobs of `ledger`, an encoder, `broad` and 64 dimensions kept their digests. Pairs on one core took 0.92 to 1.02 of the CPU time, but the older side also lacked a later change to the search at home.
