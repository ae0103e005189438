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

**Tests.** `tests/lake/test_ray_resume.py`. The Ray promise check's killed drivers now resume.
