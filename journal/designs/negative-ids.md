# Negative ids

Warehouses make ids as signed 64-bit hashes, half of which are negative, and we refused them. Every search, codec and score compares ids as `u64`, where -1 would come last.
Nothing that was stored could change, and nor could any digest.

## The options

| | Why not |
|---|---|
| Treat them as keys, and number the rows | Lists would name row numbers, and ties would follow the order of the files. |
| Add 2⁶³ to them in the shards | A dataset's first batches may have no negative id, and are already stored without it. Lookups, kept columns and exports would all have to undo it. |
| Make each comparison signed | There are over twenty, some in the hottest loops, and sorted ids travel as differences. |
| Flip the top bit in every job of a signed type | Ordinary `int64` ids would become huge numbers, so jobs that work today would write other messages. |

**The choice:** shards, results and digests hold an id's own bits. A job that has a negative id flips the top bit as `route` reads a shard, and again as a row is written (`IdFlip`).
The scores flip what they read back. The check for repeats sees the ids before the flip, since it needs no order.
We had guessed that the shards and the kept columns would need a bias too. They only ever test ids for equality.

## Knowing that there is one

- A Parquet footer's minimum usually rules it out, at no cost. Otherwise the ids are read until one is found. On Ray, the driver does that for files without statistics.
  Every later read checks the footer's claim, so false statistics are an error, and never a wrong order.
- A batch records it as a suffix of `id_type`. A new field would have been passed over by release 08b52fe, whose coordinator would then commit ties in the wrong order. It cannot parse the suffix, and so cannot commit.
  That follows from its code; no cluster of both releases was run.
- No batch has recorded whether its `uint64` ids reach 2⁶³. So on a cluster that type is refused beside negative ids, where files and queries are judged by their values.

## How it is tested

Adding 2⁶³ to every id keeps their order, and gives ids that have always worked. So each answer, from lists to groups and late points, must equal that of such a twin, on a lattice where nearly every list has ties.
`verify` finds the signs from the input, with its own code, and must reject a result that ties in unsigned order.
