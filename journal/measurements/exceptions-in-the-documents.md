# The exceptions in the documents

An independent reader of `91b70f1` listed 24 places where the documents promised less than before, and 15 where they disagreed. This is what became of each.
The numbers are those of [the promises](promises-one-by-one.md). *Unavoidable* rests on the argument that is given, and the manual states each such case once.

| | Promise or subject | The place | What became of it |
|---|---|---|---|
| 1 | 42 | Several losses, a rack, a power cut, an upgrade, a fresh start or a hand-over can pass 2. | Mended for [a rack](../bugs/no-room-for-a-rack.md), [a power cut](../bugs/uneven-power-cut-lost-work.md) and [a hand-over](../bugs/hand-over-passed-its-estimate.md). [Enough losses](limit-under-faults.md) must pass any limit. **Open:** two late losses, a job that cannot resume, and a stopped job's hand-over. |
| 2 | 42, 43 | Above 300 regions, helpers ignore the limit. | [Mended](../bugs/helpers-whatever-the-limit.md), at a cost in time. |
| 3 | 43 | The plan may only warn, and jobs divided by hand passed the limit. | Unavoidable where no plan that fits has the room. Mended for [a lost file](../bugs/one-lost-file-cost-a-node.md) and a hand-over. **Open** in 8 of 9,600 simulated small jobs. |
| 4 | 44, 45 | `--regions` passes the limit without a warning. | [Mended](../bugs/fixed-regions-passed-the-limit-in-silence.md). |
| 5 | 33 | A damaged member of etcd can fail a job. | [Mended](../bugs/damaged-member-failed-a-job.md). |
| 6 | 36 | Replacing it takes five minutes, and `DOUBT` and CORRUPT need an operator. | [The time is mended](../bugs/damaged-member-found-late.md), and `DOUBT` is rarer. The rest is unavoidable: too few hosts cannot tell dead ones from another catalog, and without a majority nothing says which member is right. |
| 7 | 34 | Without room, a job waits 20 s for a dead worker. | Unavoidable beside 42. To give up a host that then returns passes the limit, and never to do so hangs. |
| 8 | 35 | Hung tasks fail a job after 40 to 70 minutes. | [Mended](../bugs/hung-tasks-held-the-queue.md). |
| 9 | 20, 25 | After a restore, an orphan is unseen until it is adopted. | Unavoidable in general: it may conflict with the backup's batch, or its commit be unproved. No job runs meanwhile. Orphans that are beyond doubt could be adopted unasked, which was not built. |
| 10 | 20, 26 | After `orphans write-off`, a job may lack a batch. | Unavoidable: by the operator's word, every disk that knew of it is gone. The default is to wait. |
| 11 | 22 | A job that a restore interrupts takes its batches anew. | Unavoidable: its pin was only in the lost catalog, and a batch that was collected since is on no disk. |
| 12 | 26 | `--afresh` replaces a committed result. | [The loss is mended](../bugs/afresh-deleted-first.md). The replacement is what the option asks for. |
| 13 | 39, 60 | `status` counts a corrupt copy for a round of the scrub. | Unavoidable: a disk tells of a flipped bit only when it is read. The slower round under load is a choice, which `scrub_mib_per_second` offsets. |
| 14 | 60 | Leases grow to 60 s at 200 hosts. | Some delay is unavoidable, since silence is all that shows a death. Its length is a choice, which keeps etcd's renewals level. Jobs do not wait for it. |
| 15 | 41 | A stopped job's scratch stays for 12 hours. | Unavoidable beside 42 and 76: without those files its retry copies everything again. They go at once if a disk is short, or the job is deleted. |
| 16 | 48 | Small limits, and some scores, pass `--memory`. | **Open.** [No small change mends it](leads-on-lists.md), and none was built. |
| 17 | 50 | `verify` checks no groups, `dim`, `id_type` or scaled scores. | Mended for a folder. **Open** for the groups of a job on a cluster, which are checked once it is exported. |
| 18 | 51 | `verify` exits with 5 once a batch is dropped. | Unavoidable: the points have left the disks, as 41 promises. |
| 19 | 10 | Some cut logs of tables go unseen. | Unavoidable: [a cut commit](../bugs/cut-delta-commit.md) can equal a smaller one, byte for byte. |
| 20 | 2, 11 | Integers beyond 2^53 are refused, and extreme distances become zero or infinity. | Unavoidable under the definitions: distances are summed in float64, and stored as float32. The lists are right. |
| 21 | 7 | Negative ids cannot join a batch of uint64. | Unavoidable from 2^63 on, where no type holds both. Smaller ones are still refused at the ingest, with the remedy, since no record has a batch's largest id. |
| 22 | 61 | `/health` needs no credential. | Kept: probes that follow the released manual send none. It tells only whether the node serves. |
| 23 | 68 | Without its marker, or over an earlier release's result, a job searches again. | Unavoidable. Only the marker shows that no sweeper has begun to delete the run, and an earlier report has no digest of its input. It costs only time. |
| 24 | 71 | A killed driver's workers stay for `--wait`. | Unavoidable beside 77: nothing tells whether the driver will return. They end sooner if another job needs their room. |
| 25 | `--workers` | The help gave another default. | The help and the docstring now name the autoscaler. |
| 26 | `--regions` | With a warning or without. | Mended, as 4. |
| 27 | One lost host | Whether it can pass the limit. | Mended, as 2. |
| 28 | A lost rack | The openings did not ask for three racks. | They do now. |
| 29 | Notice | Whether finished tasks can run again. | Both pages now say "within the limit on replication". That is unavoidable beside 42: a host's state is about twice the bytes of making it again. |
| 30 | Recovery | 120 s, or five minutes, or an operator. | As 6. The promise names the states that need a person. |
| 31 | A dead worker | Whether a job waits. | As 7. The promise says so. |
| 32 | Rounding | Whether CSV is refused or rounded. | The table says that a decimal is read as the nearest float32. Few decimals are any binary number. |
| 33 | Formats | The help of `ingest` and `--id-column` named too few. | Mended. |
| 34 | `reject_to` | Three different limits. | All say files with ids or keys. |
| 35 | A dropped batch | The helps of `drop`, `cancel` and `run`. | They agree. |
| 36 | Copies | Two hosts, whatever `--copies` is. | Mended. |
| 37 | `etcd write-off` | Two different oaths. | The help asks what the manual does. |
| 38 | Groups | Whether `outliers` prints 200. | The page points to `kestrel groups`. |
| 39 | Verdicts | None from 80 on. | All 129 are listed. The playbook's is that it has not been run on real machines. |
