# How an export knows its points when the job has no digest of them

`score` on a folder needs the job's input, and must refuse any other. A job's digest of its points is the sum of its batches' digests.
That sum is wrong once a row is left out, and does not exist for batches with keys. Every night's job is of the first kind.
The fallback compares each point's first and last distance. It finds any point that moved by itself, but no shift, turn or mirror of all.

| Option | Finds | Costs |
|---|---|---|
| Subtract the digest of the rows that were left out | Any change, but not with keys | The coordinator fetches those rows. A replayed day of 33 million rows of 100 dimensions is 13 GB, by estimate. |
| Have the nodes digest their shards without those rows | Any change | A new question for the nodes, and one more read of the whole input for each job. It does nothing for jobs that exist. |
| Ask for the feeds, one for each batch, and compare the batches' digests | Any change | It refuses the job's own points in one file, which 0.5 takes. |
| **Put the hashes of a sample into the export** | With the distances, any change but a rigid move of a cluster that has no sampled point and no neighbour outside it | Up to 64 small requests, and 10 kB. |

None but the last was built, so the costs of the others are not measured. The sample was chosen because it serves keys, repeats, `--without` and the jobs of earlier releases alike, and costs a job nothing.
It has up to 256 points, evenly spaced in up to 32 shards. An export never fails for its sake: a shard that cannot be read is passed over.

The first guess was that the batches' digests in the report would do. They are compared already, but only when the feeds are given whole, and the input that showed the bug was a single file.

What stays open is an export that 0.5 wrote, and one that is written after all its batches were dropped.
