# The last check

**Question.** Do [the promises](promises-one-by-one.md) hold in the final code, in an upgrade from `08b52fe`, and with the timings of a large cluster?
An independent check read the newest code, and ran [the second checker](promise-check-after-one-format.md) on six hosts, on a heavily loaded machine.

**Answer.** No committed row was wrong, and no stored file was lost. Four promises were broken, and are mended. Replication still passes its limit when much work is lost.

## Found and mended

| Promise | What was wrong | Mended in |
|---|---|---|
| 16 | A CSV or Arrow file that changed after it was converted was acknowledged, with only part of its rows. This needed no option. | [`b4c7ca3`](../bugs/copies-of-a-feed.md) |
| 6, 16 | `--reject-to` compared keys by their hashes, and so could set a good row aside. It also added a batch from a feed that had changed. | [`eb2c5c2`](../bugs/copies-of-a-feed.md) |
| 52 | A stand-in could go to a drained node. | [`5237d30`](../bugs/stand-in-on-a-drained-node.md) |
| 58 | In a rolling upgrade, workers of two releases shared a job. Five runs failed, and nothing ruled out a wrong commit. | [`12e470f`](../bugs/two-releases-in-one-job.md) |

## Random faults under load

Jobs had random priorities, and some were cancelled and run again. "Large timings" are the leases, periods and backoff of 400 hosts, patched into a copy of the code.

| Commit | Seed | Faults | Jobs, and those resumed | Rows against one region, and brute force | Verdict |
|---|---|---|---|---|---|
| `5807da3` | 214501, three racks, three copies | 13 | 44 and 12 | 5,924,000 and 7,040 | **Failed on replication:** 2.87 against a forecast of 1.41, after the coordinator's rack was lost late |
| `5807da3` | 215502, three racks, large timings | 22 | 58 and 14 | 5,175,000 and 9,280 | **Failed on replication:** 2.42 after three faults, and 2.77 in a retry that could not resume |
| `5807da3` | 220803, upgrade from `08b52fe` | | | | **Void:** the checker gave the old client an option that it lacks. It exposed the bug of 58. |
| `12e470f` | 223206, upgrade from `08b52fe` | 10 | 33 and 1 | 2,208,000 and 5,280 | **Failed on replication:** 2.21 against 0.83, on half the hosts in mid-upgrade |
| `dd18a2d` | 230207, three racks, large timings, chains, negative ids | 14 | 54 and 8 | 3,531,000 and 8,640 | Passed |
| `648a423`, the final code | 232208, three racks | 17 | 52 and 9 | 5,052,000 and 8,320 | Passed |

Two sets of flags were dismissed. In 223206 the groups of four jobs differed from the new release's: the old release had run them, and they equal its own result in one region.
In 230207 the judge compared four jobs' negative ids as unsigned. It was corrected, and judged the same record again.

## Aimed faults and fuzzing

| Commit | What ran | Outcome |
|---|---|---|
| `5807da3` | 25 jobs with scouts, seed 220804. 18 were struck, or had light copies or leads spoilt. | Every row was right, and no job passed its limit. No strike hit a scout's second match. |
| `5807da3` | 22 cases of resuming, priorities, repeats, rebuilding and an analyst's questions, seed 220805 | Every answer was right. Two losses of all power ended at 2.10 and 2.80. |
| `5807da3` | 7 pauses that never ended, with large timings | All 49 commands succeeded, the slowest in 40 s. |
| `6dc0673` | 24 random feeds with `--reject-to` and `--on-repeat first`, then `groups`, `explain` and `score`, against a plain model | All agreed. |
| `6dc0673` | 2,280 small calls of `kestrel.knn` | None was wrong. |
| `5807da3` | The exchange's fuzzer with scouts, from seed 21500000 | None of 2,572,289 rows in 91 jobs was wrong. |
| `648a423` | The same fuzzer from seed 23220000, and with scouts from 23230000 | None of 1,273,612 rows in 47 jobs was wrong, nor of 2,231,508 in 66. |

## The tests themselves

Every planted bug's patch applies at `648a423`. At `5807da3` the fault check caught each of the seven in Python, in 12 of 14 runs: it missed `unawaited-copy` and `unchecked-ingest-holders` once each. The seven in Rust were not run.

| Change to a fault test | Verdict |
|---|---|
| `f4b1a24` | As strict as before. |
| `2b3d681`, `0601f9f` | Stricter. |
| `notice_halves_the_cost_of_a_tenth_of_the_hosts_where_helpers_can_do_least` | **Weaker, and not restored.** The aim was 1.25 times the calm time, and the test allows about 1.3 to 1.7. With four sets of leaving hosts the job took 86 to 96 s against 76 s, so up to 1.26 times. No document promises 1.25. |
| `b8404d5` | **Weaker.** The simulation's check of memory now lets two `search` parts of one region share a node, because the waiting part is said to hold only their shared index. This check did not measure that. |
| `test_a_file_that_arrives_during_the_ingest_is_noticed_by_the_next` | Changed by this check. The first ingest must now exit with 3, as promise 16 says, and the next must store every row. A second reading found that stricter. |

The changes from `5807da3` to `648a423` to the exchange, its margins, the search without an index, `verify`, chains and the store's pings were read, and no fault was found in them.

## Not covered

Faults on a real cluster of 200 hosts or more, `knn --ray` under faults, restores of the catalog, and the promises on security.
A job of one worker no longer codes its waiting sketches, so only the runs on a cluster covered that code.
