# Jobs could fail during a rolling upgrade

**Found by** the project's own documents, which allowed it.

**How it showed.** Among six workers we saw only refused tasks, in 26 jobs through two upgrades from `91b70f1`. But a task that is refused 16 times fails its job, and each worker of another release refuses every task.

**Cause.** The coordinator did not know which release a worker ran, and counted each refusal as a crash. In a large cluster it also spared its own node, which early in an upgrade may be the only one of its release.

**Fix.** Nodes and workers announce their format of tasks, and the coordinator uses only those of its own. It spares no node if that would leave it none. The coordinator of `91b70f1` cannot be taught this, so any upgraded candidate unseats it.

**What did not work.** We weighed leaving the seat to the release with the most workers. The earlier one can fail a job long before it is outnumbered.

**Test.** `tests/cluster/jobs/test_mixed_releases.py`.

**Cost.** From the first upgraded control host on, jobs run on the upgraded hosts alone, and one that does not fit on those is refused. While no control host is upgraded, other upgraded hosts can still fail a job.
That case has a test that is expected to fail, in `tests/known/test_hosts.py`. To hide upgraded workers from such a coordinator was weighed and not built: that release's head would launch them again and again.
