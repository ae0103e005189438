# One full disk discarded a stopped job's work on every host

**Found by** an independent check of the core.

**How it showed.** A job had made way for an urgent one, and one host's disk was full for 15 s. The job started again from round 0, and ended at a replication of 2.79. Destroying that disk gave 1.44.

**Cause.** A node that was short of space closed the job's whole folder.

**Fix.** It deletes only its own scratch, which the job then treats as lost, and closes the folder only if that is not enough and most other hosts are short too. It reads the job's mark again every 20 ms, and stops once the job has resumed. The same case then ended at 1.65.

**What did not work.** At first it deleted result files too. A node that was paused between its read of the mark and a deletion could then have taken a copy of a committed result. A second reading found that, and no run. To close the folder whenever result files alone filled the disk brought the 2.79 back. To count the other hosts without their racks left ingests refused while one of two racks was full, as an independent check showed. The next one did the same with a drained host, which is now left out. It also had a sample of eight hosts miss a small rack, and so give a job up. Each rack is now asked first; no test has hosts enough to show that. A third check drained one node of two on a host, which then counted as full: the drained nodes are now left out before one is picked for each host.

**Test.** `test_kept_files_give_way_when_a_disk_is_short` in `tests/cluster/jobs/test_resume.py`. It used to wait for the folder to leave every disk. It now waits for the full one's scratch, and requires that its result files stay and that the job resumes in its folder. `test_a_stopped_job_is_given_up_if_new_files_have_nowhere_else_to_go` keeps the old demand. `test_one_drained_node_does_not_hide_the_room_of_its_host` has the drained node.

**Cost.** If every disk is short, the job resumes without its scratch, where it used to start afresh.
