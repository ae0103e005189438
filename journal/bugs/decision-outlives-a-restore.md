# A decision made before a restore was carried out after it

**How it showed.** A collector that had stalled before its deletion removed a batch that the restored catalog had since acknowledged again.
A purge that was paused between its read and its write removed a live manifest. `run` waited for a revision that the restored catalog would
not reach for as long as its backup was old, and `drain` for nodes that no longer saw its mark.

**Cause.** The fence kept clients from older catalogs, but moved them on to a newer one silently, and sent the same transaction there. A
node joined the new catalog while the thread of its last stay still ran.

**Fix.** A client from `connect` belongs to the generation that first answers it, and raises `Restored`, which is exit 7, from the moment
that it learns of another. That is the default, so each command is covered whole. A node takes a new client for each stay, and the Python
client for each call. Only those who keep no conclusions, such as the supervisor and the readers of a committed result, ask for
`across_restores`. A node does not reconcile its disk until its last maintenance has ended, so whatever that deletes is owned up to before
the node counts as a holder.
The collector also asks once more just before each folder goes.

The user's own etcd has no generations. There the purge compares the record of the drop, `run` notices that the revision has gone back, and
`drain` that its mark is gone.

**Test.** `tests/cluster/restore/test_across_a_restore.py`: `test_operations_that_began_before_a_restore_end_with_it` and
`test_a_node_whose_collector_is_stalled_stays_out_of_a_restored_catalog_and_then_deletes_nothing`.

**Cost.** Commands that a restore interrupts must be repeated, even if they only read. A node whose maintenance is stuck stays out until it
moves.
