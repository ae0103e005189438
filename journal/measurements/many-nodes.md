# Many nodes to a host

**The problem.** A job on 1,008 nodes never left round one, and at 128 nodes a job took 53 s for 20 s of CPU on each. The machines are those of
[full-load.md](full-load.md). Figures are single runs unless several are shown, and differ by about 3 s by chance. Other changes landed in between, so trust the counts more than the times.

## A connection for each host, not for each node

Every region reads a section from every shard, so every worker had a TLS connection to every store: 30,000 on one host, and 6.3 of its 8 GB.

| Option | Verdict |
|---|---|
| Two hops, by way of a store on the reader's host | Not built. The fewest connections, but every byte is encrypted twice. |
| One store for the whole host | Not built. Killing or pausing a node would no longer be one node's affair. |
| **Any store serves its host's sections** (`29836ba`) | Nodes × hosts connections, and no extra copy. |

The schedule names a *relay* on each host for each reader, always the same one, so the load is even. A relay only reads. Whatever it fails to deliver is asked of the holder itself, and only that
answer can accuse anyone, so recovery needed no new rule. Batches and results never go by relay: they come from a node that has reconciled its disk.

## What 1,024 nodes on 32 hosts of 4 cores did next

`cards` 200M, eight nodes to a core.

| Build | Seconds | Replication | What happened |
|---|---|---|---|
| Relays (`f52f52c`) | 86.9, verified | 1.73 | 441 healthy nodes were taken for dead during routing, and 209 given up as too slow. |
| Ask scattered silent nodes again (`640d700`) | 186.5 | 1.68 | **Worse.** A round of pings now outlasted the 8 s after which a coordinator thinks itself cut off, which we take to be why the coordinator changed four times. |
| Tasks at niceness 10; cut off only once a round has *found* a minority; fewer probes of etcd (`0850609`) | 58.6 | 1.30 | 21 taken for dead, once. |

All three have one digest. The cause of the silences was that stores, etcd and the coordinator queued for a core behind 32 tasks. We had meant to stretch every timeout by the host's crowding,
which would have slowed real verdicts too. Giving the services priority made that needless.

etcd's clients also probed a member before nearly every renewal, since the renewals' period had grown past the time for which a member counts as fresh, and four times a second while a request waited: most when it had least time.

## Healthy nodes were called slow

On 128 nodes, 25 to 49 verdicts a job said "slow", and up to 33 nodes had their state thrown away, which took replication from 0.99 to 1.29. We added to each receipt what it waited for: inputs, the core, or its mirror.

- **Our first guess**, that short tasks were blamed for queueing behind long ones, was true but not enough: 47 verdicts remained.
- The rest were transfers. A task that waits 3 s for a busy peer looked like a slow node, and a worker that was only fetching looked starved of CPU.

Now only time spent computing counts against a node, CPU is measured against the time for which a task held the core, and the loss must reach 4% of the job so far. Jobs on 128 to 400 nodes have since had 0 to 3 such verdicts, and 9 when a host had just come back empty. A slow *link*
is now noticed only by lost races and by mirrors that time out. The limit on silence grows with the job too, to 1.5% of its age: at 0.4 s, one late ping in a job of 229 s had cost 318 routing tasks.

## Idle cores

`cards` 384M on 128 nodes. One digest throughout; the first run was verified.

| Change | Seconds | Evidence |
|---|---|---|
| Before | 57.8, 52.9, 52.1 | A node's second task was sent as its first began, and could wait 10 s while others idled. |
| Send it when the first is nearly done; deal the regions with most later work first; a new plan (`640d700`) | 52.1, 50.9, 47.3 | Waits for the core in `home` fell from 900 s to 600. |
| "Nearly done" by the 80th percentile, not the median; quick tasks stay with their shards; keep freed memory | 47.4, 45.2 | Those waits fell to 200 s. Page faults fell from 6.5% of a host's time to 0.5%, in one sample of mid-`home`. |
| The direct exchange and a faster search (`a1f5b41`) | 46.4, 39.8 | |

- **Pinning nodes to cores** (`confine`) gave 56.7 s against 57.7: nothing.
- **A look at the plan gave up the core.** It came from a peer, and any fetch lets the next task in, so a region's last 0.1 s could wait 6 s. Fixed in `9de732a`.
- **A lost shard was routed again wherever a node was idle**, and fetching it took 2.7 s just when the network was busiest. It now waits 0.6 s for its own host: 3.7 s became 1.6.
- Not built: a worker announcing that it is nearly done. It would be exact, but costs a Ray call for each task.

Hosts are now saturated for most of `home`, and the search is 36% of their busy time. The rest is the page cache, the tunnels, TLS, packing and Parquet, none above 12%.
