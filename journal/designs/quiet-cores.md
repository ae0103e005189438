# What else runs on a worker's one core

**The problem.** In `match`, which moves few bytes, the median worker got 0.89 of its core on 100 machines, 0.86 on 128, and 0.81 to 0.83 in three jobs on 400.
And on 400, each part of `search` was followed by a gap of 2 s, until the coordinator sent the next.

## What six machines showed

A busy loop ran for 12 s on virtual machines of one core.

| Beside it | Its share of the core |
|---|---|
| Nothing | 0.99 |
| An idle host | 0.95 |
| That, and 27 exchanges of one byte a second | 0.935 |
| An idle control host; with a member of etcd | 0.85; 0.71 to 0.78 |

So an exchange costs each end about 0.7 ms there. We then counted the exchanges that grow with the cluster.

| Exchange, at 400 nodes | Before | Now |
|---|---|---|
| The coordinator pings every store. It allows 4 s of silence, yet asked every 0.37 s. | 1,080 a second | 315. A death is noticed about 0.45 s later. |
| A store pings each idle connection, to free what a vanished caller holds. | 27 a second on each node | 0.4. It watches only open calls, whose callers ping anyway. |

**On 400 machines,** the gaps between parts fell to 0.17 s. [Chains](chains.md) and fewer polls came in the same run, so we cannot part their gains.

**We had hoped for more of the workers' share.** It rose only to 0.88. The rest is those machines' network: each tunnel to a recent peer has a heartbeat of its own, which makes about 1,000 packets a second.
Our own sockets were nearly silent. So the even time, which counts only CPU seconds, is out of reach there by an eighth.

## A redone `sketch`, in one piece again

[owner-stages](owner-stages.md) split it, so that scouts could start sooner. On 400 machines the halves took 10.6 and 30 s, and the scouts had ended 16 s before the second.
The owner's core is the critical path, and not the scouts. In one piece, the replayed loss costs 56 s, not 65.

## What failed

**Queueing a region's next part** ([patch](quiet-cores-second-slot.patch)). At the full load two parts are not thought to fit in memory, so none is ever queued, and each pays the coordinator's latency.
Letting `search` and the sifting queue first starved `price`, which then never found the memory free: the calm replay took 517 s, not 466. With that mended it took 469, as the replay's coordinator is prompt.
It also weakens the rule on memory, so we made the coordinator cheaper first. [A narrower form](chains.md), for `search` alone, came later.
