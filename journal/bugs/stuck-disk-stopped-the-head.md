# One stuck disk stopped Ray's head, and so failed a job

**How it showed.** The promise check froze the disk of a host that had both the coordinator and Ray's head. The job failed with "no node is able to run tasks", while five nodes were up with workers.
Staged again, it failed in two runs of three.

**Cause.** The stuck node left the cluster, and its worker ended. The head and the launcher each logged that, to the frozen disk, and the kernel showed both waiting in that write.
The head's host still held its lease, and the other hosts still had workers, so nobody replaced the head. The next coordinator has to ask the head for those workers, and got no answer.

**Fix.** The head, the launcher and the raylet log to the host's folder under `run_dir`, where Ray's other files already are. The same fault then failed no job in four runs.

**Test.** `test_ray_goes_on_although_no_log_of_its_own_can_be_written_to_a_data_disk` in `tests/cluster/host/test_supervision.py`.
`test_opening_a_log_does_not_make_the_folder_for_keys_open_to_others` in `tests/cluster/host/test_security.py` shows that opening one of them does not make that folder, which must be private.

**Cost.** Those three logs go with `kestrel down`, or when `run_dir` is emptied at a reboot. So a `kestrel up` that fails leaves none of them, and neither does the promise check. Each takes up to 32 MiB there. If `run_dir` is on the data disk, nothing is gained.
