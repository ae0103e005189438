# One record of the hosts, racks and copies

Each process read `cluster.toml` as it started, and took that for the cluster. The files differ after `add-host` and during every rolling restart,
both of which the manual asks for. Independent checks showed six faults from that, and an independent reading traced them to this one cause.
Only the chosen options were built. The others lost on argument.

| Question | Choice | What lost, and why |
|---|---|---|
| Who writes the record? | A node, from its file, before it first joins. | `add-host`, which works without a running cluster, and sees no edit by hand. |
| Which of two files is newer? | It is not asked. The record holds the files of the running nodes, and a host has a rack only where they agree. | A version in the file, which an editor would not raise. The last to start, since a host that crashed with an old file would undo the change. Joining two racks wherever any file puts their hosts together: one move would cost a whole rack. Each host's word for itself alone: a rolled-back file would lose data. |
| How do readers get it? | Its key begins as the nodes' keys do, so each list or watch of the members has it at the same revision, and `Member.rack` comes from it. | A second read at each of a dozen callers, any of which could forget it. |
| One key, or one for each host? | One, compressed. The first node writes it and the rest find nothing to add. | A key each, which cannot rename a rack of a large cluster in one transaction. |
| How does it outlive a restore? | Every node keeps it on its disk, and gives back what the catalog lacks as it joins. | Asking the hosts during `restore`, which must work while they are off. |
| Does a host ever leave it? | No. `status` hides one that is drained, off and gone from the reader's file. | Dropping a host that a file lacks, since an old file lacks it too. |

**Restores.** Every node of the backup is marked as unheard, and jobs wait for them all. A node that remembers an added one marks that too, before its own mark goes.
Nothing can help if every disk that knew of an added host is gone, that host is off, and no file that is in use names it.

**Wrong steps.** Three versions guessed which file was newer: by whether the record had seen it, by whether its host had just edited it, and by both with rules for moves.
Independent checks lost acknowledged batches to each. In an upgrade no file has been seen, a host may start long after its file was issued, a file may be rolled back, and a corrected typo looks like an old file.
The third passed a random test, because that drew only right files. The present rule keeps no history, so it cannot stay wrong once the files agree. Its random test draws stale and wrong files too, and asks only that one running host has the right one.

At first a node applied its file again whenever the record changed, and every node rewrote the record for ever. It now does so only if the record lacks its file.

**What a disagreement costs.** A host that has moved holds no copy that counts until every running host has the new file. If that leaves one rack, nothing is acknowledged meanwhile.

**Cost.** One more key in each read of the members, and a file `topology` in each node's folder. Release `91b70f1` passes over both, and its hosts go by what the others announced
as they joined, so the topology should not be changed in the middle of an upgrade. Periods, leases, the ring of liveness probes and the coordinator's standby still go by the file. They affect only how soon a fault is noticed.
