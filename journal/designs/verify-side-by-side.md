# `verify` runs its checks side by side

**The problem.** At the full load on 400 one-core machines, `verify` took 217 s after a job of 633. It should take a quarter of the job's time.
[The projection](verify-at-scale.md) had said 117 s. It left out the verifier's own core, the hosts that run the cluster, and the cost of the join's files.

## Where the time went

That run printed its progress every ten seconds, so its passes are known only to about five. The CPU times are from a profile of 9.6M points of `ledger` at the full load's density.
**Each is one run on a shared Xeon, whose times differ by a quarter from run to run.** The floors are estimates for that Xeon, from timing the library calls alone.

| Pass | On 400 machines, s | CPU µs a point, before | After | Floor | The floor is |
|---|---|---|---|---|---|
| Form and digest | 17 | 2.5 | 2.3 | 1.2 | Decoding Parquet, 0.5; sorting each list; hashing each row |
| The top outliers' lists; the input's ids | 19 | 1.1; 0.4 | 1.0; 0.4 | 0.1 | Reading the ids |
| Brute force | 51, of which 12 waited for under 1% of the shards | 9 to 13 | the same | 3.5 | 300,000 operations in float32 |
| Listing the neighbours | 25 | 2.4 to 2.7 | 2.1 | 0.8 | Decoding, and sorting the entries |
| Two joins | 22 each | 0.17 each | 0.22; 0.08 | | |
| Measuring | 28 | 4.2 to 4.9 | 3.7 | 1.5 | Decoding, and 20 look-ups |
| Ranking; comparing the scores | 7; 23 | 0.2; 1.9 | 0.1; 0.1 | 0.1 | |

So the passes took far longer than their work, and the joins most of all.

## What changed

No change was timed by itself on separate machines.

| Change | Why, or its gain |
|---|---|
| **The join and the other checks run together.** A worker that the join cannot use takes a shard of brute force. | Each of 14 passes ended with most workers idle. A fault that the join finds is still named only if there is no other. |
| The hosts that [a job spares](../measurements/four-hundred-machines.md) take no shares. | They hold no result, so they fetched the largest waiting files, beside etcd or Ray's head. The verifier also dealt under the same interpreter lock as its own share. We infer that they were the stragglers. |
| A node reads only the ranges of its files that a pass needs. | Each share read all 480 MB of its file. Shares of a million rows now cost little more, so a file's other holder can relieve a slow one. |
| Part of a file is fetched only if none of its holders is at work. | The fetch takes about twice as long as the check. |
| Only the row groups that hold a top outlier are decoded. | At most a seventh of them at the full load. In the profile most had one. |
| A worker keeps its connections, and syncs no temporary file. | Each step of a join made about 24 TLS handshakes and as many `fsync`s. |
| Buckets are twice as large, and a relay's way back runs where its way out did. | 289 calls a step for 576, which took two waves. A relay keeps one byte for each id, where it fetched eight. |
| The second join leaves out the rows that their own share vouches for. | Half of its CPU time. |
| Given scores are kept beside the measures. | The result is read once less: 1.8 µs. |
| Neighbours are listed by sorting, and found through a table. | Alone, 0.2 µs for Arrow's 0.7, and 0.6 with a roomy table for 1.8. The whole passes gained about half of that. |
| Arguments are compressed, and a light pass takes about one call for each worker. | The histograms were 300 MB out of the verifier's one core. |

A verification of over ten seconds now ends with a line for each pass, so no later run has to be guessed at.

## On 400 machines

**It took 120 s, after a job of 507: 0.24 of its time.** That is one run, at commit 896a8ee, on another set of machines than the 217 s. The calls add up to 71 s for each worker.

| Pass | From and to, s | Calls | Mean call, s | Longest |
|---|---|---|---|---|
| Form and digest | 5 to 18 | 734 | 2.5 | 5.6 |
| The top outliers' lists | 19 to 29 | 510 | 3.4 | 7.6 |
| The input's ids | 32 to 39 | 404 | 2.2 | 3.7 |
| Brute force | 40 to 89 | 2,458 | 3.3 | 9.9 |
| Listing the neighbours | 1 to 36 | 1,310 | 2.0 | 9.1 |
| The first join: out; in the buckets; back | 36 to 63 | 289 each | 6.1; 5.8; 1.5 | 8.6 |
| Measuring | 63 to 90 | 1,310 | 3.7 | 8.6 |
| The second join | 90 to 107 | 289 each | 3.5; 3.8; 1.2 | 6.1 |
| Ranking; comparing the scores | 107 to 117 | 488 each | 1.2; 2.1 | 4.8 |

A step of a join computes for under a second, and still took up to six. It read its 17 files four at a time, and on those machines the first packet to a peer can be seconds late.
A step now asks for up to 20 files at once. **That came after this run, and its gain is not measured.**

## Wrong guesses

- **That square tiles would speed up brute force** ([patch](verify-side-by-side-tiles.patch)). The bare product fell from 8.0 µs to between 4.8 and 6.8. On real queries, the best of 15 shapes took 9.6 for 10.7, which is within the noise.
- **That decoding Parquet was the cost,** so that passes should be merged. It is a fifth of a pass.
- **That the join should always go first.** On three nodes, brute force then began only once the join had ended. The passes that lead up to it now go first.
- **That it does not matter which series starts.** A worker that was slow to start then sometimes got no share of the join, and a fault test that counts on one failed.

## What is left

Brute force is half of the CPU time. Only pruning would cut that much, and then it would be a second search.
