# Full runs of CI, as teams and groups came in

| Commit | Seconds | Failures | Cause |
|---|---|---|---|
| 4df6be0d | 3,477, beside other work | The rack's test | It took for granted that the host of Ray's head never wins the first election. It now holds the election once every worker is up. |
| f31a59fb | 2,226 | A planted bug that no longer applied | Groups had moved its lines. |
| | | A result that is mended in a bucket | The planner had begun to fit that job in one segment, and the test needs two files. |
| e16ab453 | 1,829 | A test of `test_half_connected.py` | Most likely, [a leader of etcd that received no full packets stayed in office](../bugs/wrong-mtu-kept-the-seat.md). |
| 6ccbad04 | 1,683, beside other work | The four builds of etcd, so the tests of upgrades did not run | One look-up of the module proxy's name timed out. Go's downloads are now tried again. The four tests passed afterwards. |
| | | Fault seed 9000000008 | It passed the harness's 800 s [while other clusters shared its cores](../bugs/tests-that-needed-their-neighbours.md#found-on-the-way). |
| b63b8344 | 1,137 | None | |
| 0596cd24, with the same code | 999 | The test of a team, in `test_stealing.py` | It took the report's first fault for its own kill. The killed node was among the later searchers, and the three idle ones were scouts, so we infer an earlier fault during the first searches. The report was not kept. The test now judges all that began after those, whatever the faults. |

Alone on the machine, a run peaked at 20,300 threads, of the 32,768 that it allows.

## On the way to 0.6

- A run beside other work reached the machine's limit on threads, and about 35 tests failed with it. Most said that a thread was refused. For the rest the cause is unknown, and only presumed to be the same: `test_vouching_outlives_no_restart`, the Prometheus test of `test_life`, `test_name_servers`, `test_readers_of_feeds`, four tests on Ray, and a few clusters that did not start. All passed in the next two runs.
- A test of admission used decimals that one type now holds. It has wider ones.
- Four tests of the store still spoke wire version 1, and four planted bugs no longer fitted the code. Nobody had run them after the change.
- A worker of pytest vanished in the midst of an unrelated test. A new test had looked for a cluster's workers in its own process. That starts a stock Ray, which ends the process a minute after its head is gone. The test now looks for none.
- An etcd on a busy port was counted as failing twice, 0.1 s apart, the second time with "logged nothing". By the code, the wait for it had ended while it still counted as alive, so the next step took it for a former supervisor's. The wait now goes on until it is gone. It was seen once, and not staged.
