# A job on the user's Ray outlives its driver, and grows with its cluster

**The problem.** Workers belonged to the driver. When it was killed, Ray ended them, their scratch went, and the next driver repeated every task.
And on a cluster with no worker node, any job asked the autoscaler for one worker of one CPU.

## Who owns the workers

| Option | Verdict |
|---|---|
| Let the workers die, keep their scratch for a while, and have new workers adopt it. | Not built. It holds no CPUs meanwhile, but an autoscaler takes idle nodes away, nothing brings the new workers to the same nodes, and the running tasks are lost. |
| Detached workers, each with a timer. | Not built. One that has found no node runs no timer, and would ask the autoscaler for a node for ever. Two drivers could each win some of them, and the pace would have no single home. |
| **One detached keeper, which owns the workers.** | Chosen. When it ends, Ray ends all of them, started or not. |

The keeper holds the spec with its pace, and the workers cannot outlive it. So files are never found without the pace that they were made under.
Its name has a digest of the output's place, and one of the input's fingerprint, every option, the workers' sizes and the tasks' format. Only that very job takes it over.

**A driver is dead when Ray says so.** With a heartbeat, a paused driver would lose its workers to a rival, and both would then drive them. The keeper instead waits for an object that the driver owns and that gets no value while the job lasts.

**An input can change under its ETag.** That is caught by digests of the loaded rows, which only the driver and the worker that loaded them used to know. If both died, files made from the old rows could have
been mixed with new rows. A worker now tells the keeper each digest before it uses the shard.

**The keeper is no new single point of failure for the job.** It lies on the driver's node. If it dies alone, its workers die, and the driver hires new ones of its own. If that node is lost, nothing is kept, as before.
On the head it would outlast the driver's node, but a head need not be able to import Kestrel.

**Waiting workers hold CPUs.** A job with other options would have waited behind them for as long as `--wait`, and then failed. So a driver that lacks room ends every keeper that has no driver.

## Growing

A job wants a CPU for each million points. That figure is chosen, not fitted. What the cluster has no room for is asked for as pending actors, which any autoscaler sees.
`request_resources` would have replaced the user's own request, and would outlive a killed driver.

To wait for those workers would cost time on every cluster that cannot grow, and a driver cannot tell which kind it is on. So the job starts with what there is.
If its workers double before it has routed 15% of its shards, it is planned again in a new folder, and what it had copied counts. Later workers take tasks and help under the plan that there is.
It was tested by adding nodes by hand, and not with a real autoscaler.

## Measured

Eight workers on four cores of a shared machine, with `ledger`. The driver was killed at 80% of the calm job's time, and run again 5 s later. The CPU times are the reports', and each row is one run.

| Points | Calm | Second run | Replication of both |
|---|---|---|---|
| 2 million | 22.7 s, 60 CPU s | 4.7 s, 6 CPU s | 1.26 |
| 4 million | 59.0 s, 178 CPU s | 17.5 s, 34 CPU s | 1.22 |

No task ran twice, since those that were running ended without a driver. The digests were the calm ones.

**Cost.** Every job first waits for its keeper's process to start. That took 2 to 3 s on the overloaded machine, and was not measured on an idle one.

**A wrong guess.** The first keeper refused at once any driver that came while it had one. Ray takes 2.1 s to report a killed owner, so a quick rerun started from nothing. A driver now waits 5 s for that news.

**Two bugs that the whole suite found.** Both looked like starvation, at a load of 190 on one machine, and neither was.

- *The keeper lay on a random node.* A test found none on the driver's node, though its job ended with no fault, and Ray's logs there had keepers for only a few jobs.
  Ray places an actor that asks for no resources at random, unless its affinity is hard. So the loss of one worker's node could end every worker.
  The affinity is now hard, and a keeper that cannot be placed counts as dead. Asking for a token of memory would also have worked, but a worker may need all of its node's.
- *A rival could take a new keeper.* Its name is listed before its process has started, so the second of two equal drivers could call it first, and the maker then failed with "Ray took this driver for dead".
  A keeper now belongs to its maker from the start. Making another after each refusal would have been a loop with no bound.

**Tests.** `tests/lake/test_ray_resume.py`. The Ray promise check's killed drivers now resume.
