# Wrong answers with no error

The lists were exact in every trial, and users could still be given a wrong answer: by what was read, by the form that it came
back in, or by a `verify` that agreed too easily. Each bug below had a test that failed first. The promise check sends plain Parquet
with uint64 ids to a cluster and reads local exports, so it could see none of them. It now sends int64 ids for every third seed; the
others involve no fault, and ordinary tests hold them.

## Hashes that decided too much

Two interleaved vectors with one fingerprint cut each other's duplicate groups into single rows, and every copy went to one region:
1,755 MiB under `--memory 256MiB`. A stronger hash would only have needed another pair. Now a fingerprint brings rows together and their
values decide, and that input takes the memory of its harmless twin.

Reading every other use found two more. The planner took sampled vectors with one XXH3 for one vector, and XXH3 ignores eight bytes
that follow the start of its public secret. And the hash that deals an all-pairs group had no salt, so filtering points by it filled one
region. Ids are still dealt to the buckets of the id check by an unsalted hash; chosen ids cost that task 16 bytes each.

## The type of ids

| Option | Why not, or why |
|---|---|
| Tasks write the user's type. | Scoring and lookups read those files too, and would each need every width. |
| Cast with PyArrow afterwards. | Decodes and encodes every list again, and loses the result's own encoding. |
| **Cast the finished file.** | int64 needs only a new footer; narrower types, new pages for the ids. No task and no digest changes. |

Where files or batches differ, the result has the narrowest type that holds them all. Row numbers came in no type, and stay uint64.
For one commit `verify` rejected every true folder with signed ids: it mixed them with uint64 in NumPy, and no test had tried it.

## The sparse graph

scikit-learn takes a row's first entry for the point itself, so that entry is now stored. The time went on binary searches in random order.
With Arrow's hash lookup on four threads, 5M rows of 20 random neighbours take 6.8 s on a busy machine, and 0.5 s if ids are row numbers. It was 91 s.

## Every neighbour and every score

These are joins over the whole result. Shuffling them among the workers would go through Ray's object store, which is kept at 80 MB a host,
or through the engine that is being checked. So the client does them, with its table of points in a temporary file. On 3M card-like points
with scores, `verify` takes 29 CPU seconds without the joins and the top outliers, 44 with the joins, and 102 with both (one run each, on a busy machine).
By extrapolation the joins of 1.2 billion points take one client about 100 CPU minutes and 29 GB of disk, hence `--quick`.

## Outputs on S3

A killed output blocked its prefix, and a failed one deleted the whole prefix, whoever had written there. Names of its own for each attempt would
leave a zombie's rows beside the real ones. Conditional writes would need a second S3 client, and still could not tell a dead writer from a slow one.
Instead a writer left a claim that named its contents, and then listed the prefix. Equal contents could go ahead, since they wrote the same objects.
The claims have since given way to a manifest: see [bucket-commit.md](../designs/bucket-commit.md).
