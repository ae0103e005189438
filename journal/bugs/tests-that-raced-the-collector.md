# Tests that raced the garbage collector

**Found by** continuous integration, on a commit that had passed twice elsewhere.

**How it showed.** `test_it_opens_whole_and_takes_new_work` raised `FileNotFoundError` for the scratch folder of a `verify` that had just ended. No assertion failed.

**Cause.** In Python 3.11 `Path.glob` raises if a folder goes between being listed and being opened. The node's collector was right to remove it. About twenty other tests looked into running nodes' folders in the same way.

**Fix.** They all call `find_files` in `tests/files.py`, which is built on `glob.glob` and passes over such a folder. What they assert is unchanged. One test that asks each thread of a worker for its cores had the same race with threads that end.

**What did not work.** The fault check had met this before, and had mended only its own walk.

**Test.** The tests themselves.

**Cost.** None.

**A second race.** The test of a disk that dies failed twice under load, since the disk came back. By the node's log, a write had made the image grow again before its device was shrunk. The test now repeats both steps until the device is empty. Its assertions are unchanged, and nobody else has read the change.
