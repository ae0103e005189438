# A job committed with its kept columns on one host

**Found by** an independent check of the core.

**How it showed.** A host died during a job that kept a column. The job committed, and one more crash made `export` and `outliers` fail. With both holders lost, `--afresh` swapped a readable result for one that could not be read.

**Cause.** Keys and kept columns stay in their batches, and the commit checked only the job's own files. Repair waits a while for an absent host.

**Fix.** Just before the commit, each holder confirms its files of kept columns, in one call. The coordinator has the missing copies made, and the commit compares those holders as it does the others. If a file stays short, the job fails and keeps its work.

**What did not work.** Waiting for repair was weighed. It would add `repair_after_seconds` to every job that loses a host. Reading every file through would take a call for each of 12,000 batches. An independent check found that the wait ignored a cancellation, and that `groups --by` of a large bot also needed the shards, for a short cut. Both are mended, and only its own scripts show them.

**Test.** `tests/cluster/jobs/test_kept_copies.py`.

**Cost.** One more read of the manifests, and one call to each node. A job whose kept columns are out of reach no longer commits its lists.
