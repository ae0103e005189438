# `status` counted the copies of a host that had just been lost

**How it showed.** Seed 2002 of the promise check failed once in CI, at `468f063`, and committed results were gone. The check empties one host's disk, waits until `status` shows no file short of a copy,
and then destroys a second host, as the manual allows. The history was not kept, so the cause is inferred: the times in the
failure leave about two seconds between the two losses, and six results had a file on the second host alone, as most would that shared one with the first.
In that seed's cluster, a `status` sent straight after a disk was emptied called the cluster whole in 5 of 80 tries.

**Cause.** `status` took the members from etcd, and counted every copy that the catalog placed on one of them. A node stays a member until a neighbour finds its port closed, which takes a fraction of a second,
or, if its host has lost power or is frozen, until its lease ends. For that long `status` said "every one is on two hosts" of files that had one copy. It did so at `6ea3dbd` too.
The check usually spends some seconds waiting for its clients at that point, which hid it.

**Fix.** `status` and `/metrics/cluster` ask every member whether it is serving, and count only the copies of those that say so. They read the lists of copies afterwards.
A node that has restarted strikes out what it has lost before it serves, so an answer from its next life is safe too. The others have the state `silent`, and are named in a line `SILENT`.
Silence alone does not make a batch count as unreadable. The first form of this fix left them `up`, so one that held only the files of an unfinished job still left `status` clear.

`drain` needs no such question. It waits for two hosts besides the drained one, so one that has just been lost still leaves a copy.

**What stayed.** A node that ran on while its disk died, or lost files, answered until it next looked. [That is mended too](status-counted-vanished-files.md), but for a flipped bit.

**Test.** `test_status_counts_no_copy_on_a_node_that_is_lost_but_still_has_its_lease`, in `tests/cluster/repair/test_silent_holders.py`, freezes a holder whose lease outlasts the test. It fails without the fix. Seed 2002 is unchanged.

**Cost.** One connection to each member for each `status`, and up to three seconds while one is silent. A client that cannot reach a node's store is told that the files there are short, though the nodes may see them.
