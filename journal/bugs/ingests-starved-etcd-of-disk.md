# Ingests filled the disks until etcd died

**Found by** an independent check of the operator's tools.

**How it showed.** Every command exited with 7 for good, also `expire`, which would have made room.

**Cause.** The stores wrote until the disk refused, and by default etcd shares that disk.

**Fix.** A store counts its disk as full while a twentieth of it, at most 1 GiB, is still free. A draft looks every 256 KiB. Stores on Ray do the same, and a job in one process does not.
Another program can still fill the disk. Below about 3 GB a twentieth may not hold etcd's next log files.

**Test.** `test_ingests_leave_a_twentieth_of_a_disk_free`.

**Cost.** A node can store up to 1 GiB less, so an ingest or a job that only just fitted is refused. The time of the looks at the free space was not measured.
