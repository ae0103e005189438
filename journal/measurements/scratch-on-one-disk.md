# Why the benchmark with a lost rack had slowed

`bench/main_job.py --points 30e6 --nodes 30 --racks 6 --kill` took a median of 22.0 s after [the closing checks](closing-checks.md), where `91b70f1` took 14.2, at the same CPU time.
We had blamed that last group of fixes. **That was wrong: the release before them is as slow.** The cause is `8fb06bb0`, which syncs all finished scratch in the background.

Those fixes were one commit by then, so we halved them by language and crate, on two idle machines of 32 cores. Each row is three jobs on a new cluster.

| Code | Seconds | `home` waits for its outputs, seconds in all |
|---|---|---|
| `99d274fb` | 24.4, 17.1, 19.5 | 240, 17, 69 |
| | 29.7, 16.6, 20.4 | 215, 110, 77 |
| | 21.7, 21.8, 22.7 | 67, 243, 204 |
| With the fixes | 24.5, 18.4, 14.7 | 141, 277, 69 |
| Only their Rust | 16.4, 24.5, 20.4 | 24, 218, 84 |
| All but their scheduler and planner | 24.9, 21.0, 24.0 | 66, 86, 89 |
| Second machine: `91b70f1` | 19.1, 14.9, 13.9 | 3, 3, 3 |
| | 14.2, 12.7, 13.1 | 3, 2, 2 |
| | 20.3, 15.3 (which missed its fault) | 16, 3 |
| With the fixes | 15.7, 17.4, 22.0 | 93, 157, 84 |
| With them, and no syncing of scratch | 17.0 (one job, which missed its fault) | 6 |
| With them, and no wait for a disk that is already behind | 27.6, 20.4, 15.3 | 318, 77, 38 |

Thirty hosts share one disk here. Syncing every scratch file keeps it busy, and each task then waits up to half a second for its mark to be synced before it names its outputs.
That is the 8 s of 16 tasks of `check-ids`, and most of the 85 s of 170 tasks of `join`. The evidence against the syncing is these waits, and only one job without it.

**It is not mended.** Not waiting for a late mark gained nothing, so writes are held up too. Without the syncing, a power cut costs a job its finished work and takes it over its limit.
What is left to try is to sync only scratch that has lived for some seconds. Separate machines have a disk each, and we have not measured the cost there.

## What was done since

The lists of the search at home, which are 172 of a point's 780 bytes, are now synced only once they have lived for 20 s. Making them again moves no byte, so a power cut costs at most that much more searching, and no replication.
**The benchmark was not run again,** so the gain is not known, and the other four fifths are still synced at once.

| Option | Why not |
|---|---|
| Put off all scratch by some seconds. | A job that is shorter than the delay would lose everything to a power cut, and end at twice its replication. That is the fault that the syncing mended. |
| Write large files back a megabyte at a time, so that a mark waits behind less. | In a model with 30 writers of 192 MB each, a mark took 0.015 and 0.021 s for 0.037 and 0.031. The writers ended within the runs' spread, and the model never showed the waits of half a second. |

The rules for [notice](../designs/when-a-host-leaves.md), [repair](../designs/repair-window.md) and [restores](../designs/write-offs.md) came after these runs.
