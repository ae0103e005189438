# Notice

A host left at once on SIGTERM, so a preemption cost as much as a crash. `drain` waited for the job's end, and Ray's drain notices were never read.
In the simulation of the skewed job on 100 machines, losing ten in turn made it take 1.47 to 1.83 times as long.

## The design

| Question | Choice | What lost, and why |
|---|---|---|
| Who decides? | The schedule. SIGTERM, `drain` and Ray all become one field of a member, and the job's progress lists those that may go. | A node that pushes its own files: it knows neither which are still needed nor who will own its regions. |
| Which files move? | Those with no other holder that some task has yet to read, at once. | Copying the exchange at the last moment, since its readers may have run by then. A notice may be shorter than it is set to be. Nor do files move that only a later recovery would read. |
| Running tasks? | They go on if they should end in time. Their inputs are copied too, unless the notice is three times what is needed. | Stopping them all, which wastes up to a whole part. |
| Who inherits? | A node with the fewest large regions, and then the least work. Its regions get scouts as lost ones do. | Least work alone, which can give one node three regions' undivided tasks. |
| The limit on replication? | As after a loss: it comes first for one host, and time comes first from the second on. A drain waits for room. | Always copying. At `match` a region has about three times its input to hand over, and the plan keeps room only for making it again, at under two. |
| Stored files? | Only last copies move. Repair and the removal of spare copies stop counting on a node once it has given notice. | Draining on every SIGTERM, which would copy a host's disk at each restart. |
| A stop of the whole cluster? | SIGINT or `kestrel down`: see [when a host leaves](when-a-host-leaves.md). | Inferring it once fewer than half of the hosts stay. That was built, and lost data. |
| Receipts? | The node copies its own as it goes. | Trusting the mirror, which is in the same copyset of four and may leave next. A later coordinator would then run those tasks again. |

The losing options were judged by reasoning, and not built.

## Figures

These are simulated. A tenth of the hosts go at even intervals, and none returns. Each range is of four sets of hosts and moments.

| Job | Calm | With 30 s of notice | Without | Finished tasks run again, without |
|---|---|---|---|---|
| Recorded, 300M on 100 machines | 470 s, at 1.61 | 495 to 524 s, at 1.87 to 1.95 | 690 to 859 s, at 1.98 to 2.64 | 235 to 532 |
| Made up, 300 small regions on 20 hosts | 23 s | 23 to 24 s | 24 to 27 s | 24 to 109 |
| Made up, 40 large regions on 20 hosts | 74 s, at 1.61 | 83 to 89 s, at 1.93 to 2.13 | 104 to 116 s, at 1.93 to 2.19 | 85 to 153 |
| The same on 40 hosts | 77 s, at 1.65 | 88 to 97 s, at 2.08 to 2.12 | 133 to 185 s, at 1.93 to 2.20 | 77 to 112 |

With notice, none ran again. The aim was a quarter more time at most, and the worst of the last row misses it, at 1.26. A quarter of that job is in tasks that no scout can take, and an heir
runs those for two regions. Also, a node with two regions ended `search` 14 s after the rest, with a single scout for most of that time, while the others waited for its sketches.

Notice saves time and not bytes: a tenth of the hosts add 0.26 to 0.52 to the replication of large regions, about half of it for the heirs' scouts in the last row. So a job that is planned near the limit ends above it.

On one machine, two of 20 hosts were taken from a job on 1.5M points of `ledger`, with their disks. They left 3.7 and 1.4 s after SIGTERM. None of 293 tasks was redone, and replication went from 1.57 to 1.83.
The hosts shared four cores, so its 25 s against a calm 30 s show nothing. Notice has not been run on separate machines.

| Stopping six idle hosts, one run each | Before | Now |
|---|---|---|
| One host | 0.3 s | 0.7 s |
| The other five together | 1.7 s | 3.9 s |
| One, after etcd has lost its quorum | 3.2 s | 6.6 to 8.9 s |
| `kestrel down` | 0.5 s | 0.4 s |

A host cannot tell a lost quorum from an election. Giving up sooner would end a hand-over whenever a member of etcd leaves with it.

## Wrong guesses

- **Only heirs were taken to need help.** A host that leaves during `route` has no region yet, but some node is dealt two. That job took 112 s. With scouts for every node that has more than its share, it took 97.
- **The margin for optional copies was applied to a hand-over.** On 40 hosts of one machine that gave a region up at `match`, in a job that ended at 1.89. The projection alone now decides, so its error can take such a job a little over the limit.
- **What running tasks had yet to write was left out of the cost.** A drain during `merge` then ended at 1.884, under a limit of 1.872.
- **The supervisor signalled a node's whole group,** which has its worker. It now signals the node alone.
- **One job was thought to bring all of the promise check's scouts.** With its few points `match` has one part for each sender, so `scout-match` needs eight regions and the loss of one.

Random faults during a hand-over also found an older bug. A step that gave up a region's state, to have it made again, could still send a scout to read that state, and the schedule then failed the job.
