# `score` took shifted points for the export of a job that left rows out

**Found by** testers of ba6d3ef2.

**How it showed.** A late point got other neighbours and a top score, with exit 0.

**Cause.** Such a job has no digest of its points, and nor has one with keys. `score` then compared only distances, which a shift or a mirror keeps.

**Fix.** The export's report has the hashes of up to 256 points, which must be where they were. See [the options](../designs/sample-in-an-export.md).

**Test.** `test_the_export_of_a_job_that_left_rows_out_refuses_mirrored_points` in `tests/cluster/storage/test_results_in_python.py`.

**Cost.** Up to 32 small requests to nodes and 32 to etcd for each such export, and 10 kB in its report.
