# `drain` passed over a last copy that the catalog no longer listed

**How it showed.** A node had given up its copy of a file, as it does after one failed read, or when it starts without its disk. The file was still on that disk, and the other copy was corrupt.
`drain` exited with 0 at once, without reading anything, though the node had the last good copy. It was found by reading the code.

**Cause.** `drain` looked only at the files for which the catalog listed the node. Repair takes an unlisted copy back into use, but only once the node is up and comes to it.

**Fix.** `drain` asks the node for its inventory, and treats each durable file in it like a listed one. If the node is down or gives none, that goes for every file, since the catalog forgets who gave one up.
The exception is the one that `status` makes: what is gone of [a dropped batch that a restore brought back](dropped-batch-short-after-restore.md).

**A form that failed.** For a node that was down, it took only the files that were listed for fewer than two nodes. So it exited with 0 when two others were listed for a file, both were corrupt,
and the node still had the copy that it had given up. It also lacked the exception, so it exited with 7 in a calm cluster, and asked for a batch to be dropped that already was.

**Test.** `test_a_drain_does_not_pass_over_a_last_copy_that_the_catalog_no_longer_lists` and the test after it, in `tests/cluster/repair/test_maintenance.py`,
and `test_a_dropped_batch_that_a_restore_brought_back_without_its_files_stops_no_drain`, in `tests/cluster/restore/test_across_a_restore.py`.

**Cost.** One inventory in each pass. The drain of a node that is down, or gives no inventory, has every durable file of the cluster read through once by its holders, 64 files at a time. That was not timed on a large cluster.
It also waits for the repair of other nodes' lost copies, and exits with 7 while any other file has no holder at all, until that batch is dropped or that job deleted.

**The other places that delete a copy** were read for the same flaw, a copy that is counted unread, and none was found.

| Place | What it reads first |
|---|---|
| Repair removes a spare or unlisted copy | Two other hosts read theirs through. Silence counts as no copy. |
| A node gives up a copy that it cannot read | Nothing, and it deletes nothing. |
| `orphans discard` without `--last-copy` | One copy of every file of the batch that stands for the orphan. |
| `orphans adopt` takes a batch's place | One copy of every file of the orphan. |
| `orphans adopt` takes a committed job's place | Every node is up, and lists no file of that job. |
| The collector | It counts no copies, and goes by the catalog's tombstones and manifests. |
| Rescue, the repair of orphans, `orphans write-off` | They delete nothing. |
