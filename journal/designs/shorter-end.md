# A shorter end

**The problem.** At the full load on 400 one-core machines, 154 s pass from the start of `measure` to the commit, for 37 s of CPU time a machine. Each pass is a barrier, and its longest task takes two to three times its median.

**The outcome.** The stages after `match` take about 0.8 of their CPU time, and a worker no longer drops its index twice. Every message between regions, the rows and the scores keep their bytes.
**No barrier was removed, and the result's second copy is sent as before.** We *estimate* 20 to 25 s of the 154. **None of it has been timed on separate machines.**

## Method

One region's tasks were replayed on one thread with AVX2, against a real store, and their files compared with the old code's.
The region had 3.0M points of `ledger` at the full load's density, but only six neighbours and about half of the full load's candidates. The two binaries shared one core of a crowded Zen 5.

The table has user time. System time swung from 0.05 to 3 s for one task, nearly all of it in zeroing fresh pages, which that virtual machine must first get back from its host.

| Seconds, in three runs | Before | After | A whole job, before → after |
|---|---|---|---|
| `measure` | 1.71, 1.58, 1.66 | 1.63, 1.51, 1.60 | 1.94 → 1.88 |
| `shrink` | 0.92, 0.88, 0.91 | 0.66, 0.64, 0.62 | 1.16 → 1.04 |
| `complete` | 0.32, 0.31, 0.30 | 0.16, 0.14, 0.14 | 0.60 → 0.28 |
| `answer` | 1.85, 1.86, 1.87 | 1.41, 1.41, 1.44 | 2.14 → 1.45 |
| `merge` | 0.67, 0.66, 0.66 | 0.48, 0.49, 0.46 | 0.94 → 0.75 |
| `finish` | 2.48, 2.48, 2.37 | 1.87, 1.95, 1.86 | 2.77 → 2.43 |
| `score-ask` | 0.75, 0.76, 0.76 | 0.09, 0.09, 0.10 | 0.81 → 0.13 |
| `score-measure` | 0.86, 0.97, 0.87 | 0.89, 0.88, 0.88 | 0.82 → 0.80 |

The whole job is `kestrel knn --scores` on 3M such points in 24 regions of 4 parts. With `refine` and `score-answer`, its three pairs took 17.8 → 14.2, 11.7 → 9.3 and 11.4 → 9.0 CPU seconds, with equal digests and scores.

## Each change

Changes shared two builds, so a gain by itself is a share of the old profile, unless it is a stage's whole gain.

| Change | Its gain by itself |
|---|---|
| **`finish` leaves its worker a census:** the rows' ids and k-distances, and each neighbour's number. `score-ask` takes it, or reads the same from the rows. | Seven eighths of `score-ask`. |
| **Pairs are put in order of bands of 8,192 positions,** in place, and `finish` gets them so from `merge`. Before, each part gathered its own from all over. | Grouping was 36% of `shrink`, 23% of `merge` and 8% of `finish`. It is 14%, 13% and 2% of what is left. |
| **A list and its newcomers are ranked by comparing each with all,** in float32. Any tie takes the old way. | Selecting was about 15% of `shrink`, and inserting and taking roots about 8% of `finish`. About half remains. |
| The digest notes each list's lowest id, which the anchors' walk then reads. | The walk fell from 12% of `finish` to 5%. |
| Copies of a vector are told by the index's bits, not by reading the next vector. | That was 11% of `measure`, 13% of `complete`, 7% of `finish` and 5% of `answer` with the machine's memory at its busiest. With less contention `measure` gains only 4%. |
| Rough distances are decoded once. `shrink` stores what it expects of the answers, and `measure` its levels as they are. | A third of `complete`, and about 5% of `answer`. A region's own state grows by 7 bytes a point here. |
| `answer` numbers its ids in one table of places, probed ahead. | From 10% of `answer` to 3%. |
| `shrink` keeps the index's tables if they fit, since `answer` built them again for a few thousand points. | About a tenth of `answer`. |
| **`price` and `resolve` leave the index in the worker's cache.** They have no use for it, so it was dropped, in the middle of the search and before `finish`. That is why the full load read each index nearly three times. | Not in the table. Two readings of 312 MB, and the first also cost the tables. |
| The later passes take waves of an eighth of a segment, not of 47,000 points. Each wave that searches again begins with passes over all the radii, of about 7 ms each. | Not in the table, whose senders are larger than a wave. We *estimate* a tenth of `measure` among 300 senders. |
| `score-rank` does not ask every node for a key that none has. | One of its three gatherings, which took 1.3 s together at the full load. Not timed. |

## What was not built

- **Groups of `match` parts, each with its own `refine` and `measure`.** In three recorded jobs, every region had ended all but its last four parts only 7 to 13 s before the end of `match`, and all but eight 40 to 66 s before.
  The late regions' scouts search their last parts side by side. So even in the best order only half of those two stages could move, for new widths throughout the scheduler.
- **Sending the second copy during the scores.** Sending a result takes about 0.6 of the CPU time that `finish` had, and taking one 0.7. On one core that is work, not waiting.
  In three recorded jobs, `finish` and the four passes of scores over all regions took 60, 55 and 44 s. Without copies they would take 40, 43 and 31, but the busiest machine's own tasks add up to 51, 49 and 39.
  So a perfect overlap saves 5 to 9 s. The garbage collector would also have to keep every region's messages until the copies exist.
- **Another threshold for sparing a busy node that copy.** On five recorded jobs, on paper, 1.4 is still within about a second of the best of 1.2, 1.4, 1.7, 2 and none.
- **The first pass of scores as outputs of `finish`.** They are scratch, so a node that was lost while scoring would cost its region's search. The census gives the saving without that.
- **Folding the last three stages.** A score is a rank among all points, after every region's sightings. That takes an exchange, a sum and a broadcast.
- **Exact distances in the answers,** which would remove `merge` and `resolve`. We *estimate* 7 s for 0.05 of replication. A plan with that much room could choose it.

## Wrong guesses

- **That `refine` always waits 4 s for its inputs.** Those jobs lost a machine as `refine` began, and 4 s is the limit on silence. About a quarter of the tasks waited under 0.6 s, so we infer that the others waited for that machine.
- **That marking vouched neighbours in bytes would speed up `score-measure`.** It did not. It stays, as it is no more code.
- **That more stored candidates would spare `measure` its searches.** Only 0.13% of the refined sketches were searched for again, and over four fifths of those had too many once more.

## What is left

The stages are still several times above [their floors](cheaper-passes.md#floors), and their profiles are flat. So is that of `sketch`, where no line has over 3.5%.

- The longest `measure` tasks at the full load are on machines of ordinary speed, whose regions receive much. `balance` evens out the sum of the stages, though each barrier waits for its own longest task.
- `score-measure` reads its whole result into fresh memory, which is 440 MB. A reader of ranges would spare that.
- Copying, checksums and fresh pages are about a quarter of these stages. A large block is copied three times on its way in.
