# The verifier was killed for its memory on a result of many files

**Found by** the first whole night on 400 machines, at `ba6d3ef2`.

**How it showed.** The search against the past left 35,640 files of rows. Each verifier in turn was killed, so the night made no list.

**Cause.** Each file answered with its own 5,000 highest scores and its 100 farthest rows, lists and all. The verifier kept every answer until the pass had ended, unpacked them all, and only then cut them down. That was 64 kB for each file.

**Fix.** A pass may name a *join* (`verify/folding.py`). A worker then joins the answers of its share, and the verifier joins the shares as they come, 32 at a time. The summary, brute force and the histogram of k-distances have one. A late share is dealt again in other company, so two joined answers may overlap. The second is then dropped whole, and its other pieces are dealt again.

**What failed.** A first patch ran the pass over 64 files at a time. That bounds the memory, but leaves all but 64 of 400 workers idle, and waits at 557 barriers. Yielding answers in order as they arrive does not help either, since the largest pieces are dealt first.

**Test.** `test_the_contenders_of_few_files_are_held_at_once` and `test_workers_answers_are_joined_as_they_come_and_none_counts_twice` in `tests/local/test_verify_scale.py`. With the same six million rows in 150 and in 1,500 files, the verifier peaked at 355 and 367 MB: 8.5 kB for each further file, which is its record. It has not run at full size since.

**Cost.** If several files are wrong, the error may name any of them, and no longer the first.
