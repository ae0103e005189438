# Why collection and repair cannot lose a file

**The problem.** Scratch, failed uploads, dropped batches and spare copies must be deleted, by processes
that can be paused at any instruction for any length of time, while commits, pins, ingests and repairs go
on. The usual answer, "delete what is unreferenced and older than an hour", is wrong whenever a pause or a
clock jump exceeds the hour. No deletion here depends on a clock. Clocks only decide when to *start* a
repair, and when an ingest's lease ends, and both of those are safe at any moment.

The key layout is in `python/kestrel/cluster/catalog/keys.py`. There are four kinds of deletion. Three rest on a state
that can never be left, so the age of the evidence does not matter. The fourth needs a fence.

## 1. A dead folder

Every file is in a folder whose name is random and used once. A folder is *open* while `writing/F` exists,
*sealed* while `manifests/F` does, and otherwise *dead*.

- A writer opens the folder before it stores a byte there.
- Sealing is one transaction that requires `writing/F`, deletes it, and puts `manifests/F`. An
  acknowledgement and a commit are both that transaction.
- Nothing opens a folder twice. A retried job or ingest takes a new one.

So a folder that has been opened only moves forward. The collector lists its disk *first*, which proves that
the folder was opened, and *then* reads both keys at one revision, through the Raft log. If neither exists
the folder is dead for ever.

An ingest holds `writing/F` under a lease. If it sleeps past the lease, its files may be collected, but then
its sealing transaction fails, and it starts again in a new folder. A zombie task that writes into a dead
folder only gives the next pass something to delete.

## 2. Scratch in a sealed folder

A manifest never changes, so a name that it lacks is garbage for ever. Nothing in an open folder is touched.

## 3. A dropped batch

A pin is one key, and the revision that created it *is* the snapshot: the batches acknowledged before it and
not dropped before it. A batch added at revision `a` and dropped at `d` is wanted only by pins between `a`
and `d`. Revisions only grow, so once the drop exists no such pin can appear. When the last one has gone,
any node may delete the manifest, which makes the folder dead.

## 4. A spare copy of a live file

This is not a stable state: repair may want the file on this very node a moment later. The losing sequence is
that node N decides its copy is spare and is paused; another holder dies; repair sends the file to N and
records that; N wakes and unlinks it.

Each file has one list of holders, changed only by compare-and-swap. The rules:

1. Only N unlinks N's files, from one thread, by a local call. No delete request is ever in flight.
2. Before each unlink N has two other listed hosts read their copies through, and then swaps the list to say
   that N is not a holder and is *leaving*. After the unlink it swaps again to clear that.
3. Repair reads the list *before* it copies, never picks a node that is leaving, and records the new holder
   by a swap against what it read.

A listed copy is thus never unlinked. If repair's swap comes first, N's fails and it unlinks nothing. If N's
comes first, repair's fails, and it then sees N leaving for as long as N sleeps. Two nodes cannot each leave
on the strength of the other's copy, as both would swap the same revision.

One case took a second look. N unlinks, and its clearing swap goes unanswered. In its next pass it is still
marked as leaving, so it seemed free to unlink again. But the old swap may land just then, and repair send the
file. Hence *every* unlink has a swap of its own, which voids all earlier ones.

An unlisted copy is not garbage either. A node may start once on an empty disk, own up to having lost
everything, and then return with the real one. If two good copies cannot be shown elsewhere, it fsyncs its
own and lists it again.

## The gap between storing and recording

Open folders are neither collected nor repaired. The first version of ingest checked that its holders were
still members and then recorded. A client held between the two, with its lease alive, could acknowledge a
batch whose disks had both been replaced meanwhile. Now the record compares each holder's membership revision,
and a client that fails it sends those shards again. The commit and repair do the same:
see [confirmed-holders.md](confirmed-holders.md).

## Whether the tests hold it

Each guard was removed in turn, and `tests/cluster` run.

| Removed | Failing test |
|---|---|
| Repair avoids a node that is leaving | `a_paused_collector_is_sent_nothing...` |
| Other copies are read before a spare one goes | `a_spare_copy_stays_while_another_is_bad` |
| Pins hold a dropped batch | `nothing_is_seen_before_the_commit_and_a_drop...` |
| Sealing needs an open folder | `an_ingest_in_flight_keeps_its_files...` |
| The collector looks for `writing/F` | the same |
| The record needs the contents to be new | `the_same_points_are_one_batch...` |

The last passed at first: its racing clients were also creating the dataset, and that comparison shut out the
losers. It now holds one client just before its record while another wins.

## What was considered instead

These were weighed on paper, not built.

| Option | Why not |
|---|---|
| An elected collector that sends deletes | A delete delayed in the network outlives any check made before it. Stores would have to keep and check fencing tokens. |
| Holders inside the manifest, rewritten by repair | A lost host of the full load has about 120 result files, whose other holders would all swap one value of about 270 kB. And rule 2 would fall. |
| A pin that lists or counts its batches | A thousand slices are a thousand batches, and a transaction has 128 operations. |
| The manifest as a file in the stores | Two more fsyncs in the commit, and a file that must be repaired before it can say what to repair. |

## What it costs, and what it does not cover

- Every node watches every manifest, so etcd sends each commit's manifest to all nodes, and all of them again
  to a node that starts. That is by design a few nights' results, not years'.
- Scratch stays until its job ends.
- A node that is paused while leaving, during which both of the other holders are destroyed, unlinks the last
  copy. That is two lost machines, which is beyond the promise.
- Restoring etcd from an old backup turns time back, which the argument excludes. So a folder is dead only if the
  catalog also remembers that it was opened: see [backup.md](backup.md). One that was ever sealed now needs a tombstone as well:
  see [bug-missing-key-deletes-a-batch.md](../bugs/missing-key-deletes-a-batch.md).
