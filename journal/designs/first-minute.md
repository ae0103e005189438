# The first minute on 400 machines, and the second copy of a result

The figures are from [the recorded run](../runs/1200m-400-machines.json.xz). Neither change below has been timed on separate machines.

| Seconds | What ran |
|---|---|
| 0 to 6 | `sample` |
| 6 to 11 | `survey`: 1.3 s of CPU time, and 3.4 s of fetching from 400 nodes |
| 11 to 19 | `probe`; then `limit`, with 0.1 s of CPU time and 2.4 s of fetching |
| 19 to 27 | `scan` |
| 27 to 39 | `plan`: 8.9 s of CPU time |
| 39 to 95 | `route` and `index` |

## A false verdict of death

At 56.4 s, in the first shuffle, one store had not answered a ping for a second. Its worker obeyed the cancellation that followed at once, and the node worked again by 64 s.
The verdict ended every call that was waiting for that store, which failed 107 `index` tasks.

The limit on silence grew only with the job's age, so it was lowest just when every node calls every other. The worst honest delay grows with the number of nodes, and so does the cost of a mistake.
The limit is now also at least 10 ms for each node, under the same cap of 4 s. Up to 40 nodes nothing changes. With 400, a machine that freezes in the first 267 s is found up to 3 s later.
The report does not say how long the silence lasted, so 4 s is not known to be enough.

## `plan` ran three times

A task with no region and no finished sibling counted as late after `BLIND_SECONDS`, which is 4, whatever its worker was doing. So attempts began at 26.9, 30.9 and 34.9 s, and `survey` ran twice.
The first attempt won, so the plan was not delayed. But the others went on for 3 and 9 s after their cancellation, on nodes that had shards to route.
The remedy lies in the scheduler: such a task should not be late while its worker gets its core.

Fetching from 400 nodes took 0.7 s on open connections, and 2.4 to 3.4 s on new ones. Running `survey`, `limit` and `plan` on one node would pay that once.

## `finish` waited for its second copy

It computed for 8.2 s, and then spent 8.6 s sending 460 MB. Now a durable file of over 1 MiB goes to its mirror while it is written.
A thread reads each chunk back from the draft, and checks it. A bounded queue would let a slow mirror hold the core, and an unbounded one would fill memory.
The mirror names its copy only after the task has succeeded and named its own. If that copy fails, the next mirror gets the whole file, as before.

That can save up to 8 s. It saves less where sending is bound by the same core.
