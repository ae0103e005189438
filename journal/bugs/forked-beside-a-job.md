# A child that was forked beside a running job could hang or crash

**How it showed.** Two threads ran small jobs, and a third forked children that each ran one. Of 6,378 children, 7 hung and 1 aborted with "double free or corruption".

**Cause.** A child has only the thread that forked. The others can be caught halfway through three things.

- **A change to mimalloc's heaps.** Its own handlers hold its locks across a fork, but a thread also claims a page by clearing a bit. The child spun in `_mi_arenas_page_unabandon` until that bit should be set again.
- **Attaching to Python,** to report progress. Python lists the thread under a lock that it takes without the GIL. In 3.11 the child takes that lock before it resets it, in `_PyThreadState_DeleteExcept`, so `fork` never returned.
- **Starting a thread.** When glibc reuses a stack, it frees the last thread's variables and only then forgets them. The child reuses that stack too, and frees them again.
  A small C program that only starts threads and forks shows it with glibc 2.36: 13 of 33,366 children aborted, and none of 21,403 once the two were kept apart.

**Fix.** All of it is in `crates/python/src/fork.rs`.

- A child uses the system's allocator, and leaves mimalloc's heaps alone. It reads the blocks that it inherited, copies one to resize it, and frees none. When memory is short it has glibc return what is freed, as mimalloc would.
- A fork waits for any of a job's threads that is attaching, and for any thread of the engine that is starting another. None begins either step until the fork is over.
  Rust, Rayon and Tokio all start threads, so the linker wraps `pthread_create` for the whole extension.
- Neither side waits much over two seconds. Without that limit the parent hung every time, if a hook of the caller's own made the fork wait for a job's end. After it, that fork is not guarded.

Keeping forks out of mimalloc in the same way would have put an atomic write into every allocation of every process, and still missed what it does as a thread ends.

**Test.** `tests/local/test_fork.py`. Its first test is no longer expected to fail. The faults are rare, so its 300 forks or more catch them only now and then: without the fix, one of eight runs hung. With it, 41,744 children in a row ended well.
`test_a_child_does_not_wait_for_a_job_that_was_counting_itself` holds a job at a failpoint, and always fails if [the count of jobs that are short of memory](region-sample-outgrew-memory.md) has a lock.
`test_a_fork_may_wait_for_a_job_in_a_hook_of_the_callers_own` has such a hook.
`test_a_job_in_a_forked_child_stays_within_its_memory_and_gives_the_same_rows` checks `--memory`. The other 27 tests of `test_memory.py` also passed once with their measured jobs in a child.

**Cost.** A job is slower in a child that was forked after the engine was loaded, even between jobs. For 500,000 points in 32 dimensions on a loaded machine, the median of three runs was 2.8 CPU seconds for 1.8 with 8 GB, and 5.1 for 3.8 with 400 MiB.
Children of `spawn`, a cluster's nodes and Ray's workers keep mimalloc. They pay for reading one flag in each allocation.

**Not covered.** The threads of other libraries, such as Arrow's, can be caught in the same ways. So can a thread that is building one of the engine's tables on first use.
A fork during an import has [an entry of its own](forked-during-an-import.md).
