# An outage during `verify` hung every later `drain`

**How it showed.** etcd lost its quorum during the join. Long afterwards `drain` of any node waited in silence, and the temporary files stayed.

**Cause.** One write closed the temporary folder, and was never tried again. The folder stayed open under a healthy worker's lease.

**Fix.** The verifier closes all its own folders after each request, and again whenever it resumes after an error.

**Test.** `test_an_outage_of_etcd_leaves_no_folder_of_verify_open`, in `tests/cluster/verify/test_verify_faults.py`.
