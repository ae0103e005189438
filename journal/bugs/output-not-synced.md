# A command exited with 0 before its output was on the disk

**How it showed.** `knn` and `export` synced `OUT` only with `--fsync`. A user who exported a result, saw exit 0 and deleted the job could lose both to a power cut.
`strace` showed three more gaps. A list, a report or a file of rejects was synced, but not the folder that names it. One written through a link was not synced at all. Credentials lacked the folder's sync too.

| Option | Outcome |
|---|---|
| Keep the flag, and document it | Every script that forgets it has the loss. |
| Sync by default, with a flag to turn that off | Nobody has asked for an output that may vanish. |
| **Always sync: each file and the stage before the rename, and every folder above afterwards** | Chosen. Four branches go. `--fsync` and `fsync=` are still accepted, and do nothing. |

The files of a result are synced in parallel. A worker on Ray syncs the folders above each file, and not only those that it made: another worker, or a killed run, may have made them.

Two places worked only because nothing was synced. A file system that answers a folder's `fsync` with `EINVAL` is taken to have nothing to flush. A folder that can be written but not read cannot be opened, so `sync()` flushes it.
Standard output is the caller's to sync. Backups and `orphans copy` were right already.

**Cost.** `knn` on 2 million points of 4 dimensions, which writes 199 MB, on four cores of a busy machine, alternately: 2.25, 2.52 and 2.29 s at `99d274fb`, and 2.37, 2.26 and 2.59 s now.
That is within the noise. On a slower disk, the command waits for as long as the result takes to write.

**Tests.** `test_out_is_on_the_disk_before_the_command_exits` and the three after it read the order of the system calls. None has met a real power cut.
