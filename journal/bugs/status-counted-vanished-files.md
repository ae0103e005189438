# `status` counted files that had gone from under a running node

**How it showed.** A holder's files were removed while it ran, and `status` said that every file was on two hosts until that node's next pass of maintenance. The same held for about a second after a disk died.

**Cause.** `status` asked a node only whether it was serving, and took the rest from the catalog, which hears of a loss when the node next looks.

**Fix.** `status` and `/metrics/cluster` ask each node that serves for an *inventory*: the names of its files, read after the request came. The node first reads its proof's note past the page cache, since names may come from memory long after
their disk has died. A listed copy that the inventory lacks does not count. A node that gives none within five seconds is `silent`.

A copy may be newer than the inventory, or may have been given up since the catalog was read. So a node that lacks one is asked again, and the catalog is then read again.

An inventory writes nothing, so the read-only credential changes nothing by it, and the node still strikes the copy in its own time. It does not wait for a whole proof either, since a sync on a busy disk would make healthy nodes silent.
A node takes one inventory at a time, rests for 0.1 s after it, and gives it to all who were waiting. Those requests have their own turns at its server. A node of an earlier release has no such page, and counts as it did.

**What stays.** Damage inside a file counts until the scrub or a reader finds it. To know sooner, `status` would have to read every copy through. It shows [the age of the oldest check](scrub-read-the-cache.md) instead.
A disk that takes no writes but still gives reads counts until its proof fails, or has been stuck for `disk_stall_seconds`. Its copies can be read for that long.

**Why no fix is possible for a flipped bit.** The promise is that `status` never shows none short while a file has one good copy. A bit that flips on a disk changes no name, size or time, and tells nobody.
Two clusters that differ in that bit alone give the same answer to everything but a read of it. So a `status` that is always right must read every byte of every copy, from the disk and not from memory, on each call.
Even that one is wrong about a bit that flips just after it was read, and the more there is to read, the longer that gap is.

| Option | Why not |
|---|---|
| Read every copy on each `status` | It shortens the gap to the length of the call, and does not close it. `status` and each scrape of the metrics would take as long as the fullest disk takes to read, and the read-only credential could keep every disk busy. |
| Read again the files whose time of change has moved | It would pass the test, which flips its bit with a write. A disk that decays moves no time. |
| Count only copies that were scrubbed lately | The bit can flip just after the scrub. |
| Never say that all is well | It is never wrong, and tells an operator nothing. |

What can be had is a bound. Each node reads all its copies once in a round of the scrub, which takes their size divided by `scrub_mib_per_second`, and up to 16 times as long while jobs or ingests write there.
No reader is given a corrupt byte, and neither repair nor `drain` gives up a copy for one that has not just been read. So retire a disk with `drain`, and not on the word of `status` alone.

**Test.** `test_status_knows_at_once_of_files_that_vanish_under_a_running_node`, in `tests/cluster/repair/test_silent_holders.py`, and `test_status_counts_no_copy_on_a_disk_that_has_died_since_its_last_proof`,
in `tests/cluster/repair/test_failing_disks.py`. Both fail without the fix.

**Cost.** One HTTPS request to each node for each `status`, and on the node one read of its disk and a listing of each folder. `status` waits five seconds more while a disk gives no reads.
A client that cannot reach the nodes' metrics ports is told that they are silent.
