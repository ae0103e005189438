# A child that was forked during an import hung on its first job

**How it showed.** One thread used `kestrel.knn` for the first time while another forked. The child waited for ever when it used `kestrel.knn` itself.

**Cause.** Python holds a lock on each module while it imports it, and does not reset those locks in a child. `import kestrel` loads almost nothing, so that the command starts quickly. The first job imports NumPy, PyArrow and the engine.

**Fix.** All of it is in `python/kestrel/core/forks.py`.

- A fork waits while another thread is in an import that Kestrel began, which the thread's stack shows. It does not wait for anyone else's imports, since some programs run for ever inside one.
- It waits ten seconds at most, since the import may be waiting for the thread that forks. An import may also begin just after the wait. The child forgets the locks and the unfinished modules of such a thread, and imports them afresh.
  That uses `importlib`'s private table of locks.
- `logging` takes its own lock in a hook before each fork, and many modules need that lock as they load. So the wait is registered after it, at the first use of one of Kestrel's names, and runs before it.

| Option | Why not |
|---|---|
| Import a job's modules before it starts | The first use of `kestrel.knn` is then the import, in the same thread. Libraries also import more as they are called, as NumPy does in the smallest job. |
| Import everything in `import kestrel` | Every command, even `kestrel --help`, would load NumPy and PyArrow, and the libraries' own late imports would remain. |
| Only begin afresh in the child | NumPy refuses to be loaded twice in a process, and a package that is imported again lacks the submodules that had finished. |
| Hold Python's global import lock from the wait until the fork | It has no time limit, so a hook of the caller's own that waits for a job would hang the parent. |
| Register the wait in `import kestrel` | It must import `logging` and `concurrent.futures` first, which took 28 ms beside the package's own 8 to 13. The command does not otherwise need them to start. |

**A wrong guess.** Waiting for imports alone hung every child of the new test. A job's first step after its imports is to make a temporary folder. `tempfile` tries its directories once, under a lock, and gives up the GIL as it does.
So the fork woke exactly there. It now waits for that step too.

**A fault in the fix.** On Python 3.11.7 it could hang any program that had imported Kestrel, at a fork. `sys._current_frames` locks the list of threads and then makes objects, which may start a collection of garbage.
Freeing a `threading.local` takes the same lock. The collector is now paused for that one call, and a test has a collection fall due at each step of a fork in turn.
The tests of forks also pass on 3.12.15, 3.13.16 and 3.14.8, whose table of locks has the same form.

**Test.** In `tests/local/test_fork.py`, `test_a_child_that_is_forked_while_a_job_imports_can_run_its_own` is no longer expected to fail. It holds its import until the fork is over, and so tests the child's fresh start.
`test_a_fork_waits_until_the_first_job_has_imported_a_library_whole` tests the wait. Besides, 69 processes forked at a random moment of their first half second, beside a first job on an array or a file, and every child ended well.
One printed an ignored "release unlocked lock", which fits a fork just as `concurrent.futures` registered its hooks.

**Cost.** `import kestrel` took 8 to 12 ms before, and 8 to 14 after, on a busy machine. Each fork looks at the other threads' stacks.

**Not covered.** Locks that other libraries hold outside an import, and imports that the caller's own code begins.
