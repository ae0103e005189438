# Two nodes could be given one folder

**How it showed.** With the same `dir` for two nodes, 13 of 30 files were short of a copy.

**Cause.** Each node took the other's files for spare copies of its own, and removed them.

**Fix.** A cluster file that gives one path to two nodes of a machine is refused. Links, mounts and shared file systems can hide that, so
[the note by which a disk proves itself](dead-disk-counted.md) also names its author. A node that finds another's note stays out of the members, and `status` says
whose folder it is. It takes the folder over only once that note has stopped changing, as on a disk that was moved.

**Test.** `test_two_nodes_cannot_share_a_folder` in `tests/cluster/repair/test_failing_disks.py`.

**Cost.** A node that starts on a disk that another node last used joins about eight seconds later.
