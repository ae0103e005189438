# Cosine, queries, and results in memory

Tried beside Faiss, SciPy and pykdtree, Kestrel could not answer people's usual questions, and from Python it often lost.

## Cosine is a way of reading and of writing

Points become unit vectors as they are read, and half the squared distance is written. Nothing in between knows the metric,
so no margin needed a new proof. A cluster stores the unit vectors, which is why the metric belongs to the dataset.

The one place that did know was the exchange, which tells distances rounded *as the output rounds them*. With a square root there, a
cosine distance would have been rounded twice. It now takes the metric too.

Half a squared distance can underflow float32, which a root cannot. So under cosine, a distance of zero does not prove that two vectors are equal.
`verify` has a blind spot there, between unit vectors within 2⁻⁷⁴ of each other; the search has none, as it ranks in float64.

## Queries have stages of their own

| Option | Why not, or why |
|---|---|
| Ask one index directly, as `KNeighborsTransformer` does | Both sets must fit in memory, and it cannot run on Ray. |
| Flag queries among the points, and use the self-join's exchange | Its rule at half depth relies on both ends of a pair wanting each other. Every task would gain a case. |
| **The same plan, routing, index and bounds; then home, remote and merge** | Chosen. The self-join's tasks do not change, and the schedulers only see another graph. |

These were weighed by reading, and only the last was built. Queries travel whole and unpacked, and the planner does not sample them: it
balances the points, and forecasts only the move home. Many queries that fall in one region are dealt to its parts, which bounds memory but
not imbalance.

## Results go straight into their arrays

`kestrel.knn` wrote Parquet to a temporary folder and read it back through `searchsorted`. Tasks now hand each group of rows to a sink that
writes the caller's arrays, behind a lock for every few thousand entries. On 5M × 3 at k = 15 the call takes 2.69 s of which the engine
takes 2.64. With scores the old path remains, since they are computed from the stored rows.

## Wide vectors

We expected Faiss's lead in high dimensions to be its matrix product. A profile of Fashion-MNIST showed instead 77% of the time in one loop,
waiting for loads: each word of a query came from a column of its own, 4 KiB from the last. CPU seconds of single runs, each beside a run of the old code:

| | Fashion-MNIST, 30k × 784, k = 100 | Unit noise, 20k × 1,024, k = 15 | 1,000 queries against 60k × 784 |
|---|---|---|---|
| A query's words side by side | 40.6 → 24.4 | 27.7 → 23.4 | 2.9 → 2.5 |
| And six queries to each read of a tile | 28.5 → 16.1 | 27.3 → 16.2 | 3.6 → 1.9 |

The second row also has the search's planes, which came in between. The machine was shared, hence the old code's spread.

## Beside the peers

`make peers` on 8 cores of a 32-core Xeon that other work kept oversubscribed, so every time is rough. The table in
[docs/benchmarks.md](../../docs/benchmarks.md) was taken at a load of about 70. These single runs, at a load of about 200, came before the work on wide vectors:

| Case | Kestrel, s | Best peer, s | Ratio | Ratio afterwards |
|---|---|---|---|---|
| uniform, 5M × 2, k = 1 | 1.25 | 3.69 | 3.0 | 4.9 |
| uniform, 5M × 3, k = 15 | 1.67 | 13.46 | 8.1 | 7.7 |
| Fashion-MNIST, k = 100 | 11.56 | 14.75 | 1.3 | 4.0 |
| Fashion-MNIST, k = 1,000 | 25.07 | 44.26 | 1.8 | 2.5 |
| isotropic unit vectors | 24.86 | 19.93 | 0.8 | 1.1 |
| 1,000 queries | 0.98 | 0.26 | 0.3 | 0.4 |

Much of the third row's gain is Faiss's slower run: against its faster one the ratio would be 2.3, which misses the aim of 3.
In the last row the innermost loop is now a quarter of the CPU time, and copying the points and clearing fresh pages take as much.

## Can the tests fail?

With each remote query's limit lowered by one unit in the last place, `test_so_does_each_query` failed on at least five shapes of data.
The recipe for scanpy was wrong when first written, with one neighbour too few, and its comparison with scanpy's own search said so.
