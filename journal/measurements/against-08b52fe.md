# Did the fixes after `08b52fe` slow the main job?

**The question.** The scrub now reads the disk, the catalog has a new format, and the schedule's step was rewritten to cost less. None of that should change a job's time or its answer.

**The answer.** No difference shows. `ledger` at 30M with seed 2108 and scores ran on 30 hosts of one node, on 32 virtual EPYC cores. One node was killed as round three began.
The two commits ran in turn, three times each, and every run passed the whole `kestrel verify` with the digest `c6b58e25c54f61e859113a51ce4c81cb`.

    python bench/main_job.py WORK --data LEDGER --nodes 30 --kill --repeats 1 --job-option=--scores

| | Seconds | CPU seconds | Replication | Busy |
|---|---|---|---|---|
| `08b52fe` | 107.3, 87.6, 94.9 | 2,274, 1,861, 2,020 | 1.836, 1.853, 1.855 | 71% |
| `ed32097` | 90.0, 106.3, 91.0 | 1,953, 2,201, 2,009 | 1.839, 1.862, 1.819 | 69 to 74% |

The two slowest runs were those in which the virtual cores waited longest for real ones.

## A worse seed

Seed 108 ran once at `3fe2cfc`, on a Xeon that other work was sharing, so its times are rough. It was not run at `08b52fe`.

| | Seconds | CPU seconds | Replication | Busy | Straggler ratio |
|---|---|---|---|---|---|
| Calm | 186 | 2,293 | 1.932, forecast as 1.492 | 41% | 1.83 |
| One node killed | 420 | 2,347 | 1.958 | 19% | 2.47 |

Both were verified, with one digest. The second shows the full load's failure at a fortieth of its size: the forecast was 0.44 short, so no room was left for a helper, and the job waited for one or two nodes to match again.
That makes this seed a cheap case for light copies, and for the forecast's error.
