# Lending cores within a host

**The problem.** At [the full load](../measurements/full-load-ledger.md) the nodes were busy 30% of the time. On 1,000 nodes, four in five had no region, because the limit on
replication allowed only 214. Stealing could not help, since each thief costs a copy of an index. Yet six or more of those nodes share each machine.

**The choice.** A busy node runs more threads, on the cores of its host's idle nodes (`crates/scheduler/src/cores.rs`, `crates/job/src/worker/turn.rs`).
No other process reads the region, so nothing is copied, and the memory is still the owner's.

| Option | Why not, or why |
|---|---|
| Tell each attempt its threads when it starts. | The next part is sent while the last still runs, so a loan would lag by two parts: an estimated 26 s at the full load. An undivided task would never grow. |
| Always run as many threads as the host has cores, and let the kernel share them. | On a busy host of six, a task's serial stretches get a sixth of a core, and the meters can no longer tell a slow node. |
| Run the extra threads at idle priority. | Such a thread takes a piece of work and is then starved, and its task waits for it. |
| **Make the pool as wide as the host, and hold each extra thread at its start until a loan covers it.** | A task grows within a tenth of a second of a neighbour's falling idle. Rayon needs no change, since a thread that has not started steals nothing. |

Only the first and the last were weighed in detail, and only the last was built.

A thread that has joined cannot leave before its task ends. So when a lender gets work again, the host has more threads than cores for a while. With `--cores`
all of them are pinned to the cores of that host's nodes, and so cannot exceed them. Without it, and on the user's own Ray, nothing is pinned.

- **Time** is learnt as if nothing had been borrowed: a task's computing counts as its CPU time where that is longer than the clock's.
- **A reading of the meters** counts at most the node's own cores, so borrowers do not make the others look starved. It also counts at most 2.5, since a serial
  stretch on a node of six cores would otherwise look starved too.
- **Memory.** A borrowed thread is taken to need 48 MB. A node borrows only as many as fit beside the plan's largest task, and from seven nodes at most.
- **Regions are dealt to hosts** by work, largest first, each to the node that would end soonest by Amdahl's law. So light regions share a node where that ends sooner.

## Measured

In the simulation, 8 regions on 24 nodes took 208 s with one node to a host, and 82 s with six, with no copy.

`ledger` 4M on 12 one-core nodes, one run of each, on a machine with a load of 40 to 70, so that a thread got about 0.7 of a core:

| Regions | Hosts | Seconds | CPU seconds | Replication |
|---|---|---|---|---|
| 12 | 12 | 21.1 | 131 | 1.55, with one theft |
| 12 | 2 | 17.2 | 122 | 1.45 |

So the waiting threads cost no CPU that we could see. With 2 regions on 2 hosts of six, `index` used 3.1 cores, `search` 3.3, `match` 2.5 and `finish` 2.5.
`measure` and `answer` used one: they divide their work by sender, and there was one sender. The schedule's two serial shares, 0.15 and 0.5, are rounded from this.
