# `--reject-to s3://...` exited with 1

**Found by** an independent check of the operator's tools.

**How it showed.** The error named a missing file `s3:/...`, with the code of an unexpected fault. A missing local folder did the same.

**Cause.** The error of `open` was passed on.

**Fix.** `write_for_user`, which also serves `--output`, refuses a file that is in no local folder with 3.

**Test.** `test_rejects_need_a_local_folder` in `tests/cluster/storage/test_rejects.py`.

**Cost.** None.
