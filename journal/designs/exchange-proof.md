# The proof for sides and for light copies

**The problem.** On 400 separate machines the full load took 2,938 s with its machines 20% busy, and two thirds of its work was `match`. Two changes to the exchange are meant to mend that.

- **Sides.** Both regions of a border search the same shallow pairs, and one of them throws each away by its rank. If one side answered for all of them, the other need not look.
- **Light copies.** A helper needs a region's whole index, at 104 bytes a point. A rounded copy takes 18, and can still rule points out.

A change to this code once lost a neighbour ([bug-lost-neighbour](../bugs/lost-neighbour.md)), so the proof comes before the code. Each part ends with what the code must keep true for it to hold.

## Terms

`d(a, b)` is the true distance, and `δ(a, b)` the square root of the contract's sum. They differ by a factor of at most `1 ± ε`, where `ε = 2⁻⁴⁰`; differences of float32 values neither overflow nor underflow when squared in float64.
`U` is `ROUND_UP`, `1 + 10⁻⁹`, which is about `1 + 1,100 ε`. Equal vectors share a segment and count as one point, their first copy, so `d > 0` across a border.

A point `x` of region A *needs* a point `y` of region B if `d(x, y) ≤ r(x)`, its radius after the home search. A point whose radius is `FINAL` needs none.
The exchange is exact if every need that the shrunken radius still has is met, and none is met twice: a need that is met twice
would enter a list twice, and would shrink a radius by counting one point as two. A need can be met in two places.

- **Forward,** at B: `x` was sent, and `rank(x) ≤ rank(y)`.
- **In reverse,** at A: `y` was sent, `r(x) ≤ ρ`, and `rank(y) ≤ rank(x)`.

`exchange/rule.rs` proves two facts about who is sent, for any rule, and neither change touches them. If `x` needs `y`, then:

- **F1.** If `r(x) > ρ`, `x` is sent. If `x` is sent at all, it travels with its radius.
- **F2.** If `x` is not sent, `y` is.

## 1. Any ranks will do

**Theorem 1.** Every need is met exactly once, if both regions use the same ranks, and these hold:

- **R1.** A sent point has rank zero if, and only if, the radius that it travels with is longer than `ρ`.
- **R2.** Two sent points from opposite sides have equal ranks only if both are zero.
- **R3.** A point that was not sent ranks after every point that was.

*Proof.* Let `x` need `y`.

| `x` | Forward | In reverse |
|---|---|---|
| `r(x) > ρ` | Yes: it is sent with rank zero (F1, R1). | No: its radius is too long. |
| `r(x) ≤ ρ`, not sent | No. | Yes: `y` is sent (F2), and ranks first (R3). |
| `r(x) ≤ ρ`, sent | If `rank(x) < rank(y)`. | If `rank(y) < rank(x)`, and then `y` was sent (R3). |

In the last row `rank(x)` is not zero (F1, R1), so the two ranks differ (R2, R3), and exactly one column holds. ∎

Ranks by depth are one such choice. **Ranks by side** are another. Each border has a *full* side and a *thin* side. A point that is sent with a radius longer than `ρ` has rank 0.
Any other has rank 1 if it comes from the thin side, and 2 if it comes from the full side.

**Corollary.** For a sketch of rank 2, the thin side answers for exactly those of its points that it did not send across that border. So it may search an index of those alone, and needs no ranks for it.
For every other sketch, on either side, the whole index is searched and the ranks decide, as now.

*Proof.* The thin side's sent points have ranks 0 and 1, and both are below 2. ∎

The later passes are unchanged. They rest on one fact about `match`: a shortlist, if there is one, holds every pair of that sketch that this region answers for and that may be needed. A point without one
is searched for again, in the whole index and by rank, which gives the same pairs.

### What the code must keep true

| | Condition | Otherwise |
|---|---|---|
| S1 | The two regions of a border see opposite sides, in every attempt of every task that reads a rank: `match`, `measure`, `answer` and `join`. | Two thin sides lose every shallow pair in silence. Two full sides list each twice. |
| S2 | Sketches of rank zero search the whole index, on both sides. | Nobody finds them in reverse, so they would lose their sent neighbours. |
| S3 | The thinned index lacks all the copies of a sent vector, and keeps all those of the others. Its matches are told as positions in the whole index. | A second copy would stand in for a first that was sent, and the pair would be found twice. |
| S4 | The thinned index belongs to one segment and one border. Its positions are merged with the whole index's in the order of the block, and the tally of crowds is sized by the whole index. | A point that went only to a third region would be missed. Another order or size would give other shortlists. |
| S5 | Whether a sketch is searched for in the thinned index or in the whole one follows from the task's inputs as they were sent. | The cap on candidates is counted before the ranks are, so the two can give different bytes. A redone `match` has only the survivors in hand, and a choice by their number would differ from the first attempt's. |
| S6 | Only the join may be thinned. A point that overflows takes its k nearest, and so its horizon, from the whole index, and the ranks are applied afterwards, as now. | Nothing is lost, but `Finding::has_nearest` is proved only for that order. |

S5 costs no neighbour, but fails the job when a redone task writes other bytes.

**When the side is chosen.** Nothing that `sketch` sends depends on it: a receiver derives a sketch's rank from its radius, and a sender need only record which of its points had rank zero. So the side may be chosen at any time before the border's first `match`. There are three ways to keep S1.
Since [cones](cones.md), a sketch's error depends on its side, and **the third way would lose neighbours.**

| The side is | S1 holds because | Cost |
|---|---|---|
| Part of the rule, from `balance` | `Rules` is one durable file, from a pure task whose only measured input is recorded first. `Rule::reversed` swaps the side. | It is chosen from estimates. |
| Part of the rule, from `agree` | Both regions compute the same offer from the same two profiles, in the order of `leads`. | The same. |
| Chosen after `sketch`, from the real counts | It would be a second durable file like `Rules`. | Every `match` would wait for the last `sketch`, which comes a minute after the first at the full load. |

A choice that lives only in a scheduler's memory breaks S1 at the first change of coordinator. So does a resumed job that keeps any file of the exchange but measures its pace anew:
**the files of the exchange may outlive a run only together with the `Rules` that they were made from.** That is already true of the depths.

## 2. A helper's superset gives the owner's bytes

A light copy has an *entry* for each distinct vector `y` of a segment: a centre `c(y)` that is a float32 vector, the radius, and the owner's position. It also has a number `E` with `d(y, c(y)) ≤ E` for every entry.
`E` is measured when the copy is made, as `Grid::round` measures a sketch's error. A vector that does not fit the grid is its own centre.

For a sketch `s` with radius `R` and error `e`, the owner's `match` takes three steps.

1. **Join.** `J(s)` is the set of entries that `Ball::matches`: `δ(s, y) ≤ (L + e) · U`, where `L` is `R`, or the entry's own float32 radius `l(y)` if `0 < l(y) ≤ g`. `g` is `ρ`, rounded up.
2. **Cap.** If `J(s)` has more than `candidates_max` entries, the sketch *overflows*: it survives, with no shortlist.
3. **Filter.** Otherwise its candidates are those that pass `Receiver::filter`, in the order of their positions. That test is by rank, and by a distance that is at least as strict as the join's.

The helper runs the same join over the centres, with a **widened ball**:

| | Owner | Helper |
|---|---|---|
| The sketch's radius, if it has one | `R` | `R · U` |
| Its error | `e` | `(e + E) · U` |
| An entry's radius, if it is positive | `l(y)` | The next float32 above |
| The longest that counts, if it is positive | `g` | The next float32 above |

**Lemma 2.** The helper's set `H(s)` contains `J(s)`.

*Proof.* Let `y` be in `J(s)` by the radius `L`. The helper's radius for it, `L′`, counts too, since stepping to the next float32 keeps the order. And `L′ ≥ L · U (1 − ε)`, since that step is at least 2⁻²⁴ of the value. By the triangle inequality,

    δ(s, c(y)) ≤ (1 + ε) (d(s, y) + E) ≤ (1 + ε) ((L + e) U (1 + 3ε) + E) ≤ (L + e + E) U (1 + 5ε).

The helper's limit, as computed, is at least `(L + e + E) U² (1 − 3ε)`, which is more. An infinite `L` holds everything on both sides. ∎

Both radii must grow, and not only the error: where a radius is a billion times the error, a margin on the error is less than the rounding of the sum.

If the copy also has an error `e(y)` for each entry, the helper may then cut `H(s)` down to the entries with `δ(s, c(y)) ≤ (L′ + (e + e(y)) · U) · U` for a radius `L′` that counts. The same proof holds with `e(y)` in place of `E`.

The helper counts `H(s)` against the same cap. It hands back a mark for a sketch that overflows. For any other it hands back the positions in `H(s)`, less any that the ranks give to the other region, and it drops a sketch that is left with none.
The owner then **sifts** each block, in the order of its sketches: it searches for a marked sketch itself, and gives the positions of any other to `Receiver::filter`, with their true distances.

**Theorem 2.** Sifting writes the bytes that `match` would have written.

*Proof.* A marked sketch takes the steps of `match` itself. For any other, `J(s)` lies in `H(s)`, which is within the cap, so `match` would not have overflowed either. Whatever passes the filter is in `J(s)`, so the filter
leaves the same set from `H(s)` as from `J(s)`, and dropping by rank beforehand removes only what it would remove. A dropped sketch therefore has no candidate in `match`, does not survive, and adds nothing to the tally of crowds.
The tally is all that one sketch's result takes from another's, and it sees the same candidates in the same order. ∎

So nothing after `match` can tell who searched. The copy's grid, the choice of helpers and the division of a block among them may differ from attempt to attempt, and the scheduler may choose them from live measurements.
The check that a redone task writes the same bytes then guards the helpers too. With sides, a helper may search the whole copy where the owner would search the thinned index, but never the reverse.

### What the code must keep true

| | Condition | Otherwise |
|---|---|---|
| L1 | Entries whose centres are equal stay apart, each with its own radius, rank and position, and each counts towards the cap. | An `Index` takes equal vectors for copies, and matches only the first, by the first one's radius. |
| L2 | `E` covers the centres as the helper decodes them, after any rotation or rounding to float32. | The triangle inequality is about the vectors that are compared. |
| L3 | The cap is counted before the ranks are applied. | The helper could keep a list where `match` overflows. That is exact, but other bytes. |
| L4 | A mark is not an empty list, and a hand-back says how many sketches it covers. The owner sifts only once it has all of a block. | A missing hand-back would read as "no candidates". That loses a neighbour, and nothing would show it. |
| L5 | The copy names the index and the radii that it was made from, by their checksums. A helper takes the rules and the ranks from the owner's own files. | Positions mean nothing in another index. A rebuilt index has the same bytes, so the copy outlives its owner. With other ranks, a helper would drop pairs that nobody else finds. |
| L6 | A region of several segments has a copy for each, and a sketch is dropped only if it is dropped in all. A mark is for one segment. | A sketch would lose its neighbours in the other segments. |
| L7 | The helper fits each patch's frame to the centres. It may keep the owner's order and axes, but not its radii or extents. | The search's margins hold only for vectors inside their frame, and a centre may lie `E` outside it. The join then loses matches in silence. |
| L8 | Sifting tests the ranks itself, and takes positions that ascend, without repeats, and are first copies. | `Receiver::filter` takes *stored* candidates as already ranked, and in the order given. Through that path a pair that the helper did not drop would be listed twice, and the helper's order would give other bytes. |

### The other design

Owner and helper could both always search the light copy, and write its superset as `matched`. That needs no sifting, and is exact, since `measure` filters stored candidates again. But every job would pay for it, helped or not:
the counts are 6% more leaves and about 10% more survivors, whose refinements are bytes that the limit does not have. It also fixes one grid in the plan. Sifting costs only where a helper was used:
one exact distance for each position handed back, and one more step before the survivors reach their sender. So sifting is the choice.

## 3. A helper's share of the home search

A lost region needs its radii again before it can `match`, so its home search must be divided too. For an entry `x`, let `D` be the k-th least `δ(c(x), c(y))` over the other entries, or infinity if there are fewer.
The helper hands back every other entry with `δ(c(x), c(y)) ≤ (D + 4E) · U`, or a mark if they are too many.

**Theorem 3.** The copies of those entries and of `x` itself hold the whole list of every copy of `x`, ties included.

*Proof.* There are k other points whose centres lie within `D` of `c(x)`, and so which lie within `D + 2E` of `x`, but for rounding. Repeats only add to them. So no listed point is farther than that, and its centre is within `D + 4E` of `c(x)`.
Four distances are rounded on the way, and `U` covers them. ∎

The owner ranks them by the contract, and so writes the lists of `search`. With an error for each entry the bound is tighter: let `T` be the k-th least `δ(c(x), c(y)) + e(y)`, and keep `y` if `δ(c(x), c(y)) ≤ (T + 2 e(x) + e(y)) · U`.
The proof is the same. Near-duplicates overflow, since they lie well within `E` of each other, and so stay with the owner.

## What the second reading found

This entry was read independently against the code, with repeats, segments, hubs, overflow, `Extent::Nearest`, `FINAL` and infinite radii, the direct exchange and redone tasks.
**The theorems stand. The conditions were incomplete,** and S6, L7 and L8 are new, as are parts of S4, L5 and L6.

- **L7 was missing, and loses neighbours.** The cheapest way to index a copy is `Index::restore` with the owner's skeleton, and nothing here forbade it.
- **L8 was missing.** "Gives the positions to `Receiver::filter`" reads as the path for stored candidates, which tests no rank.
- **L4 was called the one mistake that loses a neighbour.** Breaking L1, L2, L5, L6 or L7 does too.
- **Not every need is met.** The later passes drop those beyond a shrunken radius, so the terms now say which must be.
- **Part 1 needs less than it says.** A sketch of rank zero looks at no rank, and all of one sender's other sketches have the same rank. So a receiver needs just one set for each border: the points that outrank those.
- **A cliff hides in the corollary.** A sketch beside a dense group that was sent overflows today, and is soon abandoned. If sent points were only filtered out after their distances were taken, and did not count towards the cap, it would measure the whole group.

[A property test](exchange-proof.patch) ran Lemma 2 and Theorem 3 on the real `Index::join` and `Grid`, in 1 to 40 dimensions and at scales from 10⁻³⁰ to 10²⁰. Half of its points lie in corners of cells,
and each sketch is in line with an entry and its centre, with that entry on the very edge of its ball. In half of the cases `E` is the true error, since the grid's units leave slack that would hide a missing margin.

| Variant | Cases that fail, of 3,000 |
|---|---|
| **Lemma 2 as proved,** with `E` or with each entry's error | **0** |
| 0.99 `E` | 1,290 |
| `R` not widened; entries' radii not widened; `g` not widened | 306; 320; 2,678 |
| `e + E` without `U` | 153 |
| Equal centres in one `Index` (L1) | 1,202 |
| The owner's frames (L7) | 227 |
| **Theorem 3 as proved,** in either form | **0** |
| `3E`; `2E` | 5; 31 |
| 1.9 `e(x)` in the tighter form | 2 |
| Without `U` | 0 |

So the test does not reach the last margin, which rests on the proof alone. At first it did not catch `e + E` without `U` either: that takes an error which is far longer than both the radius and `E`.

[shallow-pairs](shallow-pairs.md) has what became of part 1, and [light-copies](light-copies.md) of parts 2 and 3.
Theorem 2's code is `exchange/matching.rs`, and `tests/protocol/scouts.rs` compares its bytes with and without leads.

## What a reading of the code found

The code was read independently against these conditions. The reading also took in the new codecs, the product of bytes, first limits, `Index` and the radius search.
**It found no lost or doubled neighbour, and no task that writes other bytes.**

| Condition | What keeps it |
|---|---|
| S1 | `balance` and `agree` each make one rule for a border, and give the other region its reverse. A border without support has no thin side, but there every sent point is long. |
| S2, S6 | `Receiver::search` omits nothing for a long sketch, nor in the two searches that follow an overflow. |
| S3, S4 | There is no thinned index. A mask hides entries of the whole one, and an entry stands for all its copies. |
| S5 | `Receiver::omitted` looks only at the border's ranks and the size of the index. |
| L1, L7 | `Index::light` takes its entries from the owner's repeats, and fits each frame anew. |
| L2 | `write_rounded` measures the error through the function that decodes. |
| L3 | A scout is the owner's own `Receiver`, with the same omissions and cap. |
| L4, L5 | Leads are one sealed message for a whole part. An attempt is always told where its sketches lie, so without leads it searches. Leads that are named and cannot be read fail it. |
| L6 | Regions of several segments have no scouts. |
| L8 | `read_lists` takes only lists that ascend, `Shortlists::unpack` only first copies, and the filter ranks whatever came as leads. |

Four places looked wrong at first, and are not.

- **A scout that cuts a crowd may drop one of the k nearest centres.** Its horizon could then lie beyond what it has searched. But in that case all of the crowd are leads, so the entry is marked.
- **A scout's tally of crowds is not the owner's,** so it can give up a shortlist that the owner would keep. That is only a mark, and the owner counts again.
- **With the blur, a query's error can reach 40,000 steps,** which no 16-bit number holds. The sieve takes it as a float, and passes everything once its square is too large.
- **The product's reach is a guess.** The answer is cut at the last reach, and the tree searches again for any list that is then short.

The first fuzzer below draws ties, repeats, near-duplicates, roundings that conspire, outliers, scales from 10⁻⁴⁵ to 10³⁸, k near n, and 1 to 4,096 dimensions. It ran on AVX-512, AVX2 and the portable kernel. NEON was not run.

| What was compared with brute force | Cases | Wrong |
|---|---|---|
| `Index.search`, `Index.within` and `knn`, in float32 and float64 | 379 | 0 |
| Jobs of such points with scouts forced | 295 | 0 |
| Jobs of points aimed at the exchange's bounds, with scouts forced and without | 142 and 185 | 0 |

**The fault tests had lost some strictness,** which is now back.

- The simulation knew only the sketch exchange. Once that had scouts, nearly every test of helpers and of the limit stopped trying whole copies. Ten now run the direct exchange too, and random faults strike that and jobs of queries.
  A schedule that lets whole copies pass the limit after two losses fails one of them, at 4.63.
- Two tests left out the scouts' bytes in all their 27 cases, though a second node lost its index in only 4. They now count them in the others.
- The schedule itself says which copies come before the limit, and the simulation does not check those. So a new test strikes one node in eight ways. It fails, at 1.89 against 1.75, if time comes first after one loss.

Four things remain.

- One mute node can have a healthy node's region rebuilt too, and that counts as a second loss. A job of two regions then comes to 3.43, of which scouts are 0.93.
- From about 320 regions on, time comes first after the very first loss, since the scouts should cost under 1% of the bytes. A job that close to its limit can pass it.
- The promise check aims no fault at `lighten` or at a scout. The simulation and `tests/cluster/jobs/test_stealing.py` do.
- `the_step_that_finds_a_new_owner_leaves_room_for_the_next_loss` runs only with scouts. With the direct exchange its seed 7 leaves room for 0.469, where it asks for 0.48. It does so at 1da1126 too, before there were scouts, and the cause is not known.

## What is not proved

- **A redone `match` from refined sketches.** It would cost 0.47 of the first, but a refined ball does not lie inside the coarse one, and which sketches overflow depends on the coarse counts. It finds other candidates, and so writes other bytes.
  It could be made to, by testing both balls and by keeping, beside the survivors, one bit that says whether each had a shortlist.
- **Helpers for the direct exchange, and for the matches between the segments of one region.** Neither occurs in the full load.
