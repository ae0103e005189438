# Measurements

Each entry records runs or checks at the commits that it names. [docs/benchmarks.md](../../docs/benchmarks.md) has the current figures,
and [the journal's index](../README.md) explains the words that the entries assume.

## At scale

These are in order of time. The first five ran `cards`, with the earlier exchange.

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [scale](scale.md) | What can one machine show of 400 nodes? | That the job finishes, and that connections are the main cost. | As history. |
| [separate-machines](separate-machines.md) | What breaks on real machines? | A connection for each pair of nodes stops a job at 1,000. | As history. |
| [many-nodes](many-nodes.md) | What mends that? | Relays, tasks at low priority, and a fairer test of slowness. | Yes. |
| [full-load-plan](full-load-plan.md) | What in the geometry slows a large job? | Far outliers, and regions that each wait for all the others. | For clustered data. |
| [full-load](full-load.md) | Does the full load run? | Yes, in 57 s with a host lost. Scaling misses its aim. | For the commits that it names. |
| [full-load-ledger](full-load-ledger.md) | What does the full load take on connected data? | 1,219 s at a replication of 2.16, which miss the aims. | For `837c534`. |
| [full-load-balanced](full-load-balanced.md) | What does it take once the borders' rules are balanced? | 543 and 686 s, at 1.91 and 1.94. [even-hosts](../designs/even-hosts.md) has the runs that followed. | For the commits that it names. |
| [balance-or-forecast](balance-or-forecast.md) | Why did 400 machines send 0.27 more than forecast? | About 0.05 for `balance`, and the rest is the forecast's error. | As an estimate. |
| [four-hundred-machines](four-hundred-machines.md) | What does the full load take on 400 separate machines, with scouts? | 747 s at 1.93 through one loss, which is 1.9 times the even time; 508 s on faster processors. | For the commits and processors that it names. |
| [where-the-time-goes](where-the-time-goes.md) | What do 400 machines do in each phase, and why are the last ones last? | They were idle for 40% of 638 s, and then for 37% of 540 s. On a harder seed the job took 709 s, and `99d274fb` 896. Faster machines took 521 s, and 607 through the loss of a rack. | For the commits that it names. |
| [sixty-machines](sixty-machines.md) | Can 60 small machines run the full load? | One night took 64 minutes, at a replication of 2.23. The planner had chosen segments that it did not need. | For the commit that it names. |
| [projection](projection.md) | What would 1,000 machines do? | By the planner and the replay: 1.2 billion points in 6 to 13 minutes through the loss of a rack, and 21 billion in about two hours. | It is a projection. |
| [forecast-sweep](forecast-sweep.md) | Do undisturbed jobs on spoilt data stay under 2? | All that were run did, with slightly fewer regions. | For the commits that it names. |
| [limit-under-faults](limit-under-faults.md) | What does keeping the limit through faults cost? | Up to 5% of the time with room, and half without. | For the simulation. |
| [many-batches-and-repeats](many-batches-and-repeats.md) | Do a replayed day and 12,000 batches work? | The first does. The second is measured only in part. | Yes. |

## On one machine

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [earlier-figures](earlier-figures.md) | What did the manual's benchmarks say before they gave each figure once? | All 25 cases beside other libraries, and ten runs on many machines. | For the commits that it names. |
| [baseline](baseline.md) | How long did the main job take at first? | About 30 s at `77ef612`, and about 21 s later. | For the commits that it names. |
| [against-7134446](against-7134446.md) | Is `837c534` faster than `7134446`? | 1.6 times as fast on `ledger`, and slower on `cards`. | For the commits that it names. |
| [against-9dd3fd9](against-9dd3fd9.md) | Does `5478033` take a fifth less CPU time than `9dd3fd9`? | No: a tenth less on `ledger`. `cards` still takes 5 to 16% more than at `7134446`. | For the commits that it names. |
| [against-08b52fe](against-08b52fe.md) | Did the fixes after `08b52fe` slow the main job? | No: 91 s against 95 at 30M. Another seed shows the full load's failure cheaply. | For the commits that it names. |
| [against-99d274fb](against-99d274fb.md) | Does a job take half the CPU time of `99d274fb`? | On data of higher dimension it does. Dense `ledger` takes 0.61, and the main job on one machine 0.83 to 0.90 of the time. | For the commits that it names. |
| [lost-racks-and-hosts](lost-racks-and-hosts.md) | What does a lost rack, a notice or a lost host cost at 30M? | A rack took at most 1.05 times the calm time, and 1.31 in the simulated full load. One host of 30 added 4 to 19%. | For the commits that it names. |
| [cpu-time](cpu-time.md) | Does a job take 0.8 of the CPU time of `08b52fe`? | No: 0.85 to 0.92 on connected data with AVX2, and as long as before on clustered data. | For the commits that it names. |
| [figures](figures.md) | How do hard data, a huge bot and other libraries compare? | Connected data kept to the limit only on fewer regions. | For the commits that it names. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes after `6ea3dbd` cost? | `ingest` takes twice as long, and a job no longer. | For the commits that it names. |

## Checks of the promises

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [promise-check](promise-check.md) | How are the promises tested? | With real disks, small jobs, failpoints and scripted faults. | Yes. |
| [promise-check-after-one-format](promise-check-after-one-format.md) | Do the promises hold after the migration and the uncached scrub? | No wrong row and no loss. `status` gave up too soon on a stuck member. | For the commits that it names. |
| [promise-check-with-racks](promise-check-with-racks.md) | Do the promises hold with racks, three copies and scouts? | No wrong row and no loss. `--if-changed` could skip points, and a lost stand-in failed a job. | For the commits that it names. |
| [promise-check-with-notice](promise-check-with-notice.md) | Do the promises hold with notice, priorities and resumed jobs? | No wrong row. Two hosts could leave with both copies of a file that was confirmed after their notice, which is mended. | For the commits that it names. |
| [last-check](last-check.md) | Do the promises hold in the final code, in an upgrade, and with a large cluster's timings? | No wrong row and no lost file. A CSV file that changed could be stored in part, and two releases could share a job. Both are mended. | For the commits that it names. |
| [earlier-promise-checks](earlier-promise-checks.md) | What did earlier runs of that check find? | Their seeds, faults and counts. | For the commits that it names. |
| [promises-one-by-one](promises-one-by-one.md) | What exactly is promised, what checks it, and did it hold? | 129 promises, each with its latest verdict. | Yes. |
| [verdicts-by-promise](verdicts-by-promise.md) | What evidence stands behind each verdict, and does the check catch planted bugs? | The counts for each of 73 promises. All fourteen planted bugs were caught. | For the commits that it names. |
| [second-reading-of-cones](second-reading-of-cones.md) | Why had two jobs of one seed other digests? | Their processors made other inputs. No lost neighbour was found, and two weakened tests were mended. | For the commits that it names. |
| [reading-as-a-new-user](reading-as-a-new-user.md) | Can a model that has only the manual run three nights? | Yes, in both trials. The second also lost the catalog, compared the short manual with the long one, and varied the files that a night reads. | For the manual of each day. |
| [exceptions-in-the-documents](exceptions-in-the-documents.md) | Where did the documents promise less, or disagree? | 39 places, each mended, unavoidable or open. | Yes. |
| [checks-of-every-promise](checks-of-every-promise.md) | Do all the promises hold after the fixes? | Five checks, their finds, and the leads that are left. | For the commits that it names. |
| [checks-of-the-final-code](checks-of-the-final-code.md) | Do the promises hold in the end, and what did all the fixes cost? | The checks, the scripts, the main job beside `91b70f1`, and the leads that are left. | For the commits that it names. |
| [leads-on-lists](leads-on-lists.md) | Could the other leads give a wrong list? | Four were no bugs. Some scores still pass `memory`. | Yes. |
| [checks-of-losses-and-answers](checks-of-losses-and-answers.md) | Do the fixes for losses and wrong answers hold, and what did they cost? | Nine checks, their finds, and the leads that are left. | For the commits that it names. |
| [do-the-tests-bite](do-the-tests-bite.md) | Does the fault check catch every planted bug, and are changed tests as strict as before? | All eighteen are caught, once the check was mended. Weakened tests are restored, and one aim for speed is missed. | For the commit that it names. |
| [checks-of-nights-and-replication](checks-of-nights-and-replication.md) | Do the fixes for stopped nights and replication hold, and what did they cost? | Eight checks, their finds, and the leads that are left. | For the commits that it names. |
| [scratch-on-one-disk](scratch-on-one-disk.md) | Why had the benchmark with a lost rack slowed? | Thirty hosts sync all their scratch to one disk. A fifth of it now waits, and the gain is not measured. | For the commits that it names. |
| [closing-checks](closing-checks.md) | What did the last checks find, and what is left? | Four ways to lose data under notice, all mended; the scripts; the main job beside `91b70f1`; the leads. | For the commits that it names. |
| [rare-failures](rare-failures.md) | Can a test fail by the luck of its draw? | One property test was wrong, and the nightly script's tests failed at midnight. Both are mended. | For the tests of that day. |
| [second-readings-after-99d274fb](second-readings-after-99d274fb.md) | Do the fixes after `99d274fb` hold, and are the changed tests as strict? | Nine finds, mended wholly or in part. Three tests had become weaker, and two of them hid a find. | For the commits that it names. |
| [scripts-of-the-known-bugs](scripts-of-the-known-bugs.md) | Do the known bugs still show? | None does. Four scripts are stopped by new rules, and were adapted. | For the commits that it names. |
| [second-reading-of-the-sweep-and-the-night](second-reading-of-the-sweep-and-the-night.md) | Do the bounds after `68381c1c` hold, do tests catch errors in them, and does a night bear real feeds? | They hold. Eight of 22 planted errors passed their likeliest tests. Two faults stopped a night, and both are mended. | For the commits that it names. |
| [last-check-of-0.5](last-check-of-0.5.md) | Do the promises hold where the sweep, groups and teams meet notice, resumed jobs and restores? | Nothing was found in 526 small jobs among 286 faults. It lists the crossings that occurred, and those that did not. | For the commits that it names. |
| [full-runs-of-ci](full-runs-of-ci.md) | What failed in the full runs of CI, and why? | Three tests, each for its own setting, one fault of the product, a download and a crowded seed. The last run passed. | For the commits that it names. |
| [checks-of-0.5-and-its-fixes](checks-of-0.5-and-its-fixes.md) | What did independent checks find in 0.5, and in the fixes after it? | One loss in 0.5. Most of the new rules made something worse at first. | For the commits of that time. |
| [first-fixes-of-0.6](first-fixes-of-0.6.md) | What did the first fixes of 0.6 cost, and which faults still show? | No cost shows, and the digest is the same. 53 of 60 scripts pass, one shows, and six cannot be staged. | For `3f6d5751`. |
