# Tests that passed only after their neighbours

Continuous integration had often failed by one test that passed when it was run again. We looked for races, and found a dependence on order instead.
Whether it caused any of those earlier failures is not known.

## Cause

Most files of `tests/cluster` and `tests/lake` share one cluster among their tests. An idle worker of pytest steals the last half of another's queue, and where that cut falls depends on the timing of the run.
So any test can be the first on its module's cluster. A worker that steals twice from one queue can also get *earlier* tests of the module that it has just run, and it kept the cluster for them.
A run of one file, which is how a failure is usually tried again, has neither order.

## How we looked

Ten to twelve runs of pytest shared nine cores for an hour, at a load of 80 to 800 on the whole machine. The tests of etcd's members and `test_half_connected.py` were not among them.

| Order | Runs of a file | Tests | Failures, apart from [a machine without threads](#a-machine-without-threads) |
|---|---:|---:|---|
| As written | 104 | 1,192 | None |
| Reversed | 14 | 190 | Two in `test_large_cluster.py`, whose last test restores the catalog |
| Each test on fresh fixtures of its module | 65 | 889 | One in `test_resume.py`, and one in `test_orphans.py` |

The last row covers every file with a shared cluster, and seven files of local tests passed in the same way. Its two failures have no race in them: they come whenever a worker begins there.
A hook for that order needs one line: `item.session._setupstate.teardown_exact(item.session)` at the end of `pytest_runtest_teardown`.

**A wrong guess.** We had expected the tests of faults, elections and short deadlines to fail first. None did, but most ran only one to three times, which cannot show a rate under a third or so.

## Fixes

- `tests/conftest.py` ends a module's fixtures unless the next test is the next in its file. So a cluster only ever meets an unbroken run of its file's tests. `tests/test_stolen_tests.py` fails without that.
  The other way was to make every test bear every order, but some end by spoiling their cluster on purpose.
- The fixture of `test_resume.py` left a job that only the first test's clean-up deleted, and a later test compares the whole list of jobs. The fixture now deletes it.
- The last test of `test_orphans.py` adopts all orphans, which needs three batches dropped that the cases before it drop. It now drops those that are left.

No assertion changed. Each of the two tests then passed ten runs on crowded cores.

## Found on the way

- **An idle coordinator.** Its test took for granted that one control host has neither a member of etcd nor Ray's head. There are two if a member wins the head, against a start of only 3 s.
  The test now ends the workers of all such hosts. This was found by reading. It passed ten runs, and one in which a member was made to win.
- **Go's downloads.** In a full run, one look-up of the module proxy's name timed out, and the four builds of etcd failed at once. They now go through `scripts/with-retries`. No test is retried.
- **Seed 9000000008** passed the harness's 800 s in that run, while it was reading its results back. Other large clusters shared its four cores, and `status` took 10 to 25 s. With four cores to itself it took 105 s.
  Afterwards the fifteen seeds of the tests and 12000000002 all passed, six at a time on sixteen cores, in 61 to 274 s. The limit is unchanged.

## A machine without threads

Large clusters beside these runs took the machine to its limit of 32,768 processes and threads. Four files failed in that minute, each with `EAGAIN` in its logs, and one showed [a bug of the product](panic-ended-a-background-loop.md).
A full run of the tests on 32 cores has about 15,000 threads, and rises by 6,000 for moments. So it fits, but not beside a cluster of a hundred nodes.
