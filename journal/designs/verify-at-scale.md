# `verify` on 400 machines

**The problem.** At the full load, `verify` had not ended after 480 s. It should take a quarter of the job's time, or 200 s.
That run left no trace of where it was, and **nothing below has been run on 400 machines.**

## The work on one node

Two nodes of one core, 3M points of `ledger` each, with scores. Seconds of one worker, sampled; one run each, on a shared machine.

| Pass | Before | After |
|---|---|---|
| Brute force, for 6,000 rows | 66.0 | 25.5 |
| Form, digest and top rows | 10.5 | 9.2 |
| Neighbours and scores | 18.0 | 18.5 |
| **The command** | **109** | **68** |
| The workers' CPU µs a point | 34 | 19.5 |

Brute force is a matrix product of 300,000 operations a point. Alone, it takes 9 to 13 µs in float64 and 4 to 8 in float32.
Now every pair is sieved in float32, and the few queries that come near a tile of points meet it again in float64.
Float32 alone cannot tell the points of a tight cluster apart. Pruning by pivots would be faster still, but would be a second search, and no longer brute force.

## What grew with the cluster

| What | At the full load, by arithmetic | Now |
|---|---|---|
| The join wrote and fsynced a file for each pair of a share and a bucket, each way, twice. | 800 × 150 × 4 = 480,000 files, whose handles all passed through the verifier. Only 150 nodes had a bucket, and each read from all 400. | Offers pass through relays, one digit of the bucket's number at a time. There are 576 buckets and 130,000 files, and no step reads more than 34. |
| Answers stayed in the verifier's object store, of 80 MiB, until the pass ended. | 400 MB of histograms in one pass | They come as compressed bytes, and are added up one by one. |
| Each call had its own copy of the queries in that store. | 280 MB | There is one copy for a pass. |
| The first idle worker was given every late piece. | It was lost to the later passes. | Workers take small shares, of their own files first. |
| With `--keep`, the client read every id twice. | 19 GB | The nodes count them. |

On five nodes, with 112 tiny shares and 100 buckets forced, the whole command took 22 s and 22 CPU seconds through relays, and 94 s beside a compiler.
It took 79 s without relays, also beside a compiler. That shows that relays work, and little about their gain.

## The projection

The real code that deals pieces was run against a stand-in for Ray with a virtual clock ([the script](verify-at-scale.patch)). It takes the times above, four fifths of a core,
files and machines that vary by 15%, and 54 MB/s for a fetch. It leaves out the cost of the join's files and of the object store, which flatters the old code.

| Machines; result files | Before, s | After, s |
|---|---|---|
| 400; 398 | 175, 186 | 117, 117 |
| 392; 398, as after eight losses | 216, 221 | 153, 143 |
| 980; 1,000 | | 162 |

After a loss some node has two result files, so the passes over the result take twice as long. A file is fetched whole, so sharing one does not pay.

## Wrong guesses

- **That the dealing explained the 480 s.** The model gives the old code 220. The join's files are the suspect for the rest, but that is not shown.
- **That the full object store hung the verifier.** With 815 tiny shares on five nodes, the old code ended in 40 s and the new in 31.
- **That any idle worker should take any waiting piece.** Fetching a result file takes longer than checking it: 137 s in the model, even with equal files. A holder now keeps its next share.
- The first version asked etcd where each fetched file was. The test of an outage of etcd failed, as healthy hosts were blamed. The known holders are now tried first.
