# Scheduling: a survey at every step

**The problem.** Nodes die, pause, return and lose files in any order, and the job must redo exactly what is still
needed. A scheduler that reacts to each kind of event needs a rule for every pair of them.

**The choice.** `crates/scheduler` remembers only facts: which tasks have run, which files they wrote, who holds
them, and who answers. At every step it walks the stage table backwards from the results, and a task is needed if it
has never run, or if a needed task reads a file of its that nobody readable holds. Recovery has no code of its own. A
paused node that returns makes its files readable again, and the redos are cancelled because the next survey does not
want them. A new coordinator feeds in the receipts that workers left, and takes an ordinary step.

We did not build the incremental alternative, because this one is cheap enough: events are batched into steps, and
simulating a whole job on 1,000 nodes, workers included, took 0.6 and 1.0 CPU s for two seeds. The table gained two
planning stages, three scoring stages and a new exchange while the scheduler was being written. None needed a new rule
to stay correct.

Two guards stand where a bug would otherwise give a wrong answer. A redo whose checksum differs from the first
attempt's fails the job. So does mail addressed to a task that was told not to wait for it.

## The simulation

`crates/scheduler/tests/simulation` drives that same code in simulated time, on 3 to 1,000 nodes, with 15 kinds of fault. A
file's content is a hash of all that its task read, so one missing input changes the result. A commit is checked
against the true result, and against the simulated disks for two synced copies on two hosts.

    KESTREL_SEEDS=0..10000 cargo test --release -p kestrel-scheduler --test simulation -- --nocapture

At `0587b1d` no seed broke a promise. All 5,000 with one fault at a time committed. Of the 5,000 with up to 12
overlapping faults, many of them permanent, 4,791 committed and 209 failed with a reason: 168 could read no copy of a
shard, 27 stood still for 60 s, mostly for want of hosts, and 14 had a task fail 16 times.
At `e9bd263`, again none: 219 failed with a reason, 188 for a lost shard, 22 for standing still and 9 after 16 attempts.

It does not model the Python driver, Ray or etcd. `tests/cluster/jobs` and `tests/faults` run those.

## Which node is slow? Three wrong answers

| Rule | What it did |
|---|---|
| A task is late at 1.5 times its stage's usual time for its forecast size; its node is slow at 4 times. | Right for routing and home. But on `cards` 50M support tasks of equal size took from 0.03 to 1.4 CPU s. In two runs it raced at least 5 healthy support tasks each and called 2 and 7 healthy nodes slow, and state read from afar added 0.1 to replication in the first, a kill included. This is the baseline's rule; changed in `feea1da`. |
| Judge a node only when one of its tasks ends. | A node slowed to a tenth in mid-search ends nothing, and takes second copies so slowly that its neighbours stall too. On 8 nodes, a job of about 9.5 s took 20.9 s. Changed in `5645080`. |
| One very slow task condemns a node. | Two nodes that had waited a second for a *dead* one were called slow, and their state was given up: 33 regions were redone for one node's 12. Changed in `9e5751b`. |

Now a node is slow if three tasks each take over three times what their CPU time explains, or if its worker, asked
twice a second, gets under 35% of the usual share of a core three times running. Workers then stop sending it second
copies, its long tasks start again elsewhere in their turn, and it keeps only the tasks whose state it holds, unless
rebuilding that state is quicker. The same 8-node job took 12.2 and 13.5 s, against 8.2 s undisturbed, on a busy machine;
one node is an eighth of that cluster. At most a fifth of the nodes can be slow at once: beyond that the cause is shared.

At 128 nodes that was a fourth wrong answer: see [many-nodes.md](../measurements/many-nodes.md#healthy-nodes-were-called-slow).

## One-way partitions

The coordinator may hear a node that others cannot. Failed reads are kept as (reader, holder) complaints: a holder
accused by two hosts is treated as lost, and otherwise the reader is rested. The simulation found the flaw in the first
version. A stage of one task complains once at a time, each complaint expired before the next, and the job stood in
round 0 for 33 s. Complaints now outlive the rest that they cause.
