# Leaving out any number of repeats

A job with `--on-repeat first` must find every row whose id or key an older batch has, and every reader of its result must leave out the same rows.
The report used to list them all, so the job gave up at 20,000. A replayed day at the bank has 40 million.

## Where the rows are recorded

| Option | Verdict |
|---|---|
| Ids in the report | It grows by about 8 bytes for each repeat, in etcd and in every reader. |
| Nowhere: each reader searches again | `outliers` would go through every id of the window. |
| Files of ids in the result | A reader of one replayed day would hold 320 MB. |
| One bitmap for each batch | This was the first plan. It is wrong, because a shard has its rows in another order than the kept files. |
| **A compressed bitmap for each file** | Chosen. A file that is all repeats takes about a hundred bytes, and none takes much over a bit for each row. |

The bitmaps are one file in the result's manifest, so repair, adoption and remakes see to it as to any other. It is stored just before the commit, so its loss during the job cannot matter.
It is written only beyond 20,000 repeats. Up to there the report is as it was, and earlier releases read it rightly. Beyond, they meet a null and fail, where they would otherwise answer from rows that were left out.

## The search

The workers find the numbers that several rows have, and how many rows have each. The coordinator reads the files that hold them, oldest first, and keeps 18 bytes for each number.
Keys are told apart by a second, salted hash, since the keys themselves would not fit.

- If the numbers are too many for a sixth of the node's memory, the range of hashes is cut up, and each part gets a pass of its own.
- To learn which files hold them, the coordinator cannot send them all to every node. It sends a sample, reads the files that have any, and subtracts those rows from the counts. It repeats that with the numbers that still lack a row.

One coordinator reads every affected file, and stores every stand-in. That is linear, and was not tuned.
