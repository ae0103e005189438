# Fewer bytes in the exchange

**The problem.** `ledger` at the full load ended at 2.16, of which about 1.99 was the undisturbed job. A limit of 2 with room for a lost host needs about 0.15 less. Of 215 bytes a point, 81 are the move home,
52 the sketches, and 70 the later passes, so those passes were the place to look. [The exchange](half-depth-exchange.md) had already noted that a fifth of its whole points reach no list.

## Shrinking radii from both ends

A point went whole if any local point's *home* radius might hold it. Home radii near a border are far too long, and only the sender's were shortened.

| Option | Verdict |
|---|---|
| In `measure`, shorten each local radius by its reverse candidates | No new message, and 0.06 to 0.11 in a prototype. But it knows only half of a point's pairs, and with [segments](segments.md) each lane would see only its own share of those. Not built. |
| **A stage of its own, `shrink`,** which sees every pair of a segment's points, wherever it was found, and then asks for the remote points that are still in reach | One more light pass, of 0.2 bytes a point. It also took the shrinking out of `complete`, so the CPU time is the same. |

## What each change gave

`ledger`, 1.5M points on 32 regions, in bytes a point. Every row has one digest.

| | Replication | Sketches | Refinements | Estimates | Details | Answers |
|---|---|---|---|---|---|---|
| `9dd3fd9` | 2.179 | 44.5 | 12.5 | 3.7 | 56.6 | 21.8 |
| `shrink` (`3ee1434`) | 2.079 | 45.0 | 12.3 | 3.7 | 47.3 | 20.2 |
| Four bits of refinement, not three | 2.069 | 45.0 | 16.2 | 3.5 | 43.3 | 19.5 |
| ... and 256 levels, not 128 | 2.071 | 45.0 | 16.2 | 4.3 | 42.9 | 19.3 |
| ... and radii with one more bit | 2.070 | 45.4 | 16.0 | 4.3 | 42.7 | 19.1 |
| Five bits, and 256 levels | 2.075 | 45.0 | 20.1 | 4.2 | 39.9 | 19.0 |
| Four bits, 256 levels, and sketches with an error of 0.14, not 0.11 | 2.065 | 42.7 | 16.9 | 4.3 | 43.7 | 19.4 |
| **Four bits, errors told in 32nds, and no id that the reader already has** | **2.042** | 43.6 | 16.0 | 3.6 | 43.2 | 18.2 |

Ids in these messages now take only as many bytes as the largest needs. That does nothing for the benchmarks' hashed ids, and halves them for row numbers.
Shorter fingerprints for the id check, and streams without padding, came on top of this ([codec](codec.md)).

## The outcome

One process, three fresh seeds each. Every run at `5478033` passed the independent verifier and gave the digest that `9dd3fd9` gave.

| Data | Regions | `9dd3fd9` | `5478033` | Median gain | The forecast's error, % |
|---|---|---|---|---|---|
| `ledger` 20M | 64 | 1.821, 1.866, 1.830 | 1.679, 1.726, 1.686 | 0.14 | +1.1, −3.1, −1.0 |
| `encoder` 20M | 64 | 1.887, 2.132, 1.948 | 1.727, 1.959, 1.800 | 0.16 | −0.2, −2.2, +0.3 |
| `encoder` 20M | 400 | 2.919, 3.352, 3.014 | 2.634, 3.045, 2.721 | 0.29 | −3.8, **−6.8**, **−5.1** |
| `broad` 20M | 64 | 2.864, 2.941, 2.876 | 2.607, 2.686, 2.621 | 0.26 | −0.9, −2.8, −2.4 |
| `habits` 20M | 64 | 1.084, 1.132, 1.103 | 1.036, 1.083, 1.049 | 0.05 | +4.6, +3.0, +1.9 |
| `cards` 50M | 1,000 | 0.943, 0.937, 0.946 | 0.885, 0.880, 0.888 | 0.06 | +2.9, +1.5, **+6.8** |

## Which end of a pair goes on

Of the pairs that matter, 97 to 99% have both ends sketched, and a fixed rank picks the end that goes whole. The least that could travel is a minimum vertex cover of those pairs.
We modelled the choices in NumPy, on 600,000 points in 24 k-means regions, with a coarse distance that errs by 1.7%. Bytes are those of the later passes, at modelled prices.

| Choice | Whole points, `ledger` | Bytes | Bytes, `encoder` |
|---|---|---|---|
| **The rank that we have:** depth less radius | 0.83 | 92.5 | 93.1 |
| Always one region's end | 0.89 | 93.5 | 93.5 |
| The end with more likely pairs, as `match` counts them. Needs one more pass. | 0.77 | 86.0 | 88.4 |
| One region decides for each sketch, by its share of its partners' pairs | 0.75 | 83.8 | 86.8 |
| One region finds a minimum cover of the likely pairs, by a maximum flow | 0.72 | 81.9 | 85.3 |
| A minimum cover of the true pairs, which nobody knows in time | 0.67 | 79.9 | 83.1 |

So about 0.05 is there at the full load. **It is not built.** The deciding region must keep every sketch that has any candidate, twice as many as survive now. After a death, `match` is redone for the kept
sketches alone, so that would go from about a third of its work to two thirds (an estimate), on the path that every other node waits for.

## Searching only the far side

If the same region's end always goes on, the other region needs only the pairs whose local end was too deep to be sent. Those lie in a cap of the sketch's ball, and a cap fits in a smaller ball
whose centre is moved inwards. We timed the join with such balls, on 1.5M points, with the centre moved by a share of the way to the cap's plane.

| µs for a sketch | As it is | All the way | Three quarters | Half |
|---|---|---|---|---|
| `ledger`, 8 regions | 6.7 | 6.3 | 6.0 | 6.0 |
| `encoder`, 8 regions | 4.5 | 4.4 | 4.1 | 4.1 |
| `ledger`, 64 regions | 2.2 | 2.1 | 1.9 | 1.9 |

A tenth, on half of the sketches. Not built.

## Wrong guesses

- **That a ball of two thirds the radius would be searched five times as fast.** The original centre lies outside the region, where there are no points, and the moved one inside it. A leaf is also wider than a radius.
- **That half of an answer's ids would be known to its reader,** for 3 bytes a point. It gave 1.3.
- **That the fixed rank was doing much.** Sending one region's end of every pair costs only 1% more.
