# An export took minutes to say that the cluster was down

**How it showed.** In seed 4,000,000,015 of the promise check all power failed under an `export`, and etcd then had no quorum. Other commands exited with 7 after 12 s.
That one was silent for 133 s.

**Cause.** A thread that cannot read a file looks its copies up again, under a lock that all readers of the folder share. Only a look that succeeded was shared,
so each thread waited for etcd in its turn. An export has up to 12 threads, and a lookup of one id up to 64.

**Fix.** A look that fails is shared too, by the threads that were waiting for it (`SealedFolder._refresh`).

**Test.** `test_readers_of_one_folder_do_not_wait_out_an_outage_one_after_another` in `tests/cluster/storage/test_readers.py`.
