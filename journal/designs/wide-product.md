# Wide vectors: a product of bytes

## The problem

From a few hundred dimensions on, the tree's lead over Faiss was small or gone: 5.4 and 3.0 on sentence embeddings, 4.2 on Fashion-MNIST, and 1.07 and 0.71 on noise.
A patch turns only its first 64 columns, so its boxes and its sieve see little of a wide vector. Within one patch, every pair is also tested twice.

All times here are from four cores of an Ice Lake Xeon at 2.8 GHz that other work was sharing. CPU seconds for one build varied by a third between runs, so only larger differences mean anything.

## The floor

VNNI multiplies 128 bytes a cycle, four times float32's rate, and a search of all points needs each pair once. So without skipping anything, the floor is an eighth of Faiss's own product.
On 30k × 1,536 our loop reaches about 230 billion products a second on a core, of 358. The rest of the time is mostly exact distances, which read whole vectors from memory.
There was no machine with AMX to run a kernel on, so there is none.

## The design

`crates/search/src/query/product` has three steps, each of which sees a small share of the last one's pairs. The proofs are in `codes.rs`, `head.rs`, `panel.rs` and `candidates.rs`.

- **Each vector has its own step, and its error is measured.** No assumption about the data is needed.
- **Two bounds.** The triangle inequality is tighter for near pairs. For pairs at a right angle, as in noise, Cauchy and Schwarz's is tighter by the root of two.
- **Heads, and not a full rotation.** Only the leading axes of all the columns are found, by two rounds of orthogonal iteration, and the rest of a vector is one number. The proof needs only that the axes lengthen nothing, which is measured.
  The index's order and its stored skeleton are untouched, so tasks write the same bytes as before.
- **Reaches are guessed, and checked at the end.** A row whose guess was too short goes to the tree: 0, 0, 9 and 1 rows in four real cases.
- **A trial chooses** between the product and the tree, and sets the heads' width. It counts, and reads no clock.

## What each step gained

CPU seconds, with k = 15 unless stated. The first two rows are whole calls, and the others only the search, which is 1 to 2.5 s less.

| | MiniLM, 100k × 384 | MPNet, 40k × 768 | Fashion-MNIST | Noise, 30k × 1,536 | MiniLM, k = 500 |
|---|---|---|---|---|---|
| The tree | 22.9 | 13.6 | 31.5 | 63.9 | 88.9 |
| The product with heads, and reaches from upper bounds | 15.5 | 6.5 | 10.9 | 16.9 | 87.6 |
| Bounds for 16 pairs at once, a lock for each block, and for long lists a first guess from a sample | 13.8 | 4.1 | 9.5 | 13.9 | 55.9 |
| Reaches from likely distances | 10.4 | 3.2 | 8.8 | 7.4 | 37.3 |
| Separate loops to multiply and to test | 8.3 | | | | |

The three changes of the third row were not timed apart. The last row was run in turn with the build before it, whose whole call took 11.1 s; another run of it, at a busier moment, took 12.9 s.

Wrong guesses, and what gained nothing:

- We expected the product to dominate. With reaches from upper bounds it was 18% of the time on noise, and exact distances 32%: a list held everything within two margins, and was measured again whenever it filled.
- Five rounds of iteration chose the same widths as two, and were no faster.
- Forcing MiniLM's heads from 192 to 128 took 19.8 s against 10.9. For Fashion-MNIST, 128, 160 and 192 took 7.3, 8.8 and 8.5.
- The first model of costs sent a sheet of rank 8 in 128 dimensions to the product: 16.6 s against the tree's 5.8. A trial of 16 queries sieves more leaves than a real batch does, so its count is now halved.
- On noise of 64 dimensions the product only equals the tree with AVX-512 (6.0 against 5.7), and loses with AVX2 (13.2 against 8.8). It now starts at 96. AVX2 has not been timed between 96 and 384.

With AVX2, the panel's codes have 7 bits. MPNet then takes 9.4 s against the tree's 25.2. NEON runs the portable code, and has not been timed.

## Other shapes

Whole calls, before the last step above. All digests equal the tree's.

| | Tree | With the product to choose |
|---|---|---|
| Rank 16 in 512 dimensions, 60k | 11.6 | 3.5 |
| Sparse bits, 30k × 512 | 6.8 | 2.2 |
| Log-normal, 30k × 256 | 6.9 | 1.7 |
| Noise with a tight knot of a fifth of it, 30k × 256 | 3.2 | 2.4 |
| 200 clusters, 100k × 256 | 3.9 | 4.1 |
| Four far clusters, 40k × 256 | 2.5 | 2.5 |
| One column a hundred times the others, 30k × 256 | 9.7 | 9.7 |

The last three gain nothing. A centre for each cluster, or a step for each column, might help them; neither was tried.

## `ledger` at other widths

The generator's last layer was widened, and its hidden ones to 128 and 512. These ran once, in one process, with k = 20. No cluster was run.

| | Regions | CPU s before | After | Replication |
|---|---|---|---|---|
| 600k × 64 | 30 | 47 | 44 | 1.88 |
| 150k × 512 | 30 | 99 | 85 | 2.40 |
| 150k × 512 | 1 | 41 | 15 | 1.00 |

"After" also has the exchange's changes of the same day. The exchange's join does not use the product, so a wide job of many regions gains little.

At 24 dimensions the product is never asked. For 1M points in one region, four pairs of runs at the same moment took 17.9, 19.1, 18.1 and 18.4 s before, and 16.9, 21.0, 17.5 and 18.5 after.
Three pairs in turn took 18.7, 16.1 and 18.9 before, and 17.4, 19.9 and 21.4 after. That noise would hide a change of a few percent.
