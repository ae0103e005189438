# Losing the host of Ray's head repeated the whole shuffle

**How it showed.** On six hosts, a job that ends at 1.44 when calm lost one host during `home`. It ended at 1.59 if that was any other host, and at 2.18 if it was the host of Ray's head.
In `match`, the head's host cost 1.74. The rows were exact, and the job warned.

**Cause.** A new head is a new, empty Ray, so every raylet ends, and every worker with it. All attempts in flight, on all hosts, are lost with what they had fetched.
The plan keeps room for one host's share, and this cost does not shrink with more hosts.

**Fix.** An attempt writes each input of at least a hundredth of a node's share to its own disk, and deletes it when it ends (`worker/kept.rs`). This is the mechanism that
[keeps the pieces of an incomplete shuffle](one-loss-doubled-the-shuffle.md), whose labels now lie on disk too, so that they outlast the worker. A later attempt uses them only under the same plan and format, and only if every checksum holds.

The attempt also leaves an *interim receipt*, which says that it was cancelled and has kept those inputs. A new coordinator reads it if the attempt has left no other and no longer runs.
It then sends the task back to that node, and counts the bytes once, when they are used, or also if they never are. While an attempt fetches, it has no interim receipt, and is charged in full as before.

The same loss now ends at 1.67. With `--parts 4` and the loss in `index`, 2.31 became 1.57.

**`route`.** At first only inputs were kept, so with all six shards in flight the job still ended at 2.18. Part of that was an error of the account: a `route` that dies as it computes has stored nothing,
and was charged in full. It now leaves an interim receipt from its start. The rest was attempts that had stored everything, and were run again for want of a receipt. Once an attempt's outputs have their names, its interim receipt is a success.

**What is left.** A worker that dies alone, under a coordinator that goes on, is still charged in full, though its successor fetches nothing.

To let the tasks end on a headless Ray would mend `route` too, and was not built. Either the new head waits for the longest task, and meanwhile no dead worker or coordinator is replaced,
or each node has two workers for a time, of which Ray can reach one. Both put recovery at risk to save bytes.

**Test.** `test_losing_the_host_of_the_head_leaves_a_job_under_its_limit` in `tests/cluster/jobs/test_head_loss.py`, which strikes before and after the outputs are stored, and
`what_an_attempt_holds_serves_a_later_worker_unless_it_is_gone_or_of_another_plan`. Two tests in `test_setbacks.py` need attempts that leave no receipt, so they now delete the interim ones.

**Cost.** Every job on a managed cluster writes most of its exchange once more, with no `fsync`, and a node needs disk for the inputs of its two running tasks. It holds none unless eight times that is free for each node of its host.
With 2 million points on six nodes, six jobs took 4.2 to 5.0 s, against 4.5 to 5.6 s before, so the cost was lost in the noise. It was not measured at the full load, or on a slow disk.

An attempt that dies with an interim receipt is charged for [the outputs that it had published](held-inputs-hid-outputs-and-filled-a-disk.md).
A coordinator of an earlier release ignores the new files.

**Its test once failed on a busy machine,** where the calm job that it compares with read 7/6 of the points, which is one region twice. It now compares with the points read once.
