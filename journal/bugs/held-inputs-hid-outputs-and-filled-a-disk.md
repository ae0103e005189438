# Held inputs hid lost outputs, and could fill a disk

These are three faults in [holding a task's inputs on disk](lost-head-repeated-the-shuffle.md).

**How it showed.**

1. Ray's head was lost while every `home` task had published its outputs. The report counted those once, though they were written twice: 1.59, where the truth was 1.67.
2. With `k` = 200 and `--insist`, on disks that had room for the points and the rows but not for the points twice, every attempt failed with "the disk is full", and so did the job.
3. A sound file that lacked a piece, put by hand in place of a kept one, gave its task that piece as an empty one. No real fault is known to do that.

**Cause.** An interim receipt named no outputs, yet it spared its attempt from being charged in full. A task may write far more than the eight times its input that must be free. And a label knew its file by name alone.

**Fix.** The interim receipt is written again when the outputs are published, and after each copy. A worker that could not store its work holds no more inputs in that job. A label has its file's checksum.

**Test.** `test_losing_the_host_of_the_head_leaves_a_job_under_its_limit` now checks the bytes written. The others are `a_worker_that_could_not_store_its_work_holds_no_more_inputs_in_that_job`
and `pieces_are_used_only_from_the_file_that_their_label_was_written_for`.

**Cost.** A few more small writes for each task. On a disk as tight as that, each worker may still fail its running tasks once, and those bytes count: the job above now commits, at 2.31.

**A risk on nearly full disks,** found by reading. The plan's forecast of disk leaves out the held inputs. A worker that runs out of room holds no more, but forgets that if it restarts,
and what a dead worker held stays until the job's folder is collected. So a job with almost no margin of disk may redo tasks, or fail for lack of room.
