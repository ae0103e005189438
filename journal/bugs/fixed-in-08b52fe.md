# Every fix between `7134446` and `08b52fe`

[The changelog](../../CHANGELOG.md) has those that ask something of users. This is the full list, as it stood at that release.

- **A point beside two dense groups could lose a true neighbour,** with no error, and `verify` seldom sees it. Every commit from `3ee1434` to `6ea3dbd`, both included,
  can give such a row, in a job of several regions with the `sketch` exchange; `04d7567` mends it. It was seen in one row of 390 million, and 890 points can show it.
  **Compute the results of those commits again,** and their scores. If the digest is the same, the old result was right.
- **For some seconds after a host was lost, `status` still said that every file was on two hosts,** so stopping another could lose data. It now asks each node, and one that does not answer has the state `silent`.
  It said the same of orphans, whose copies were neither counted nor repaired. Both are now done, and `kestrel_orphans` counts those folders.
- **After `drain` had exited with 0, another node could still remove a copy as spare,** counting on the drained one, and so leave a file with one copy.
- **`drain` counted other copies that were corrupt,** so a node could be retired with the last good one. It now counts only copies that it has had read through, and has another made in place of a silent one.
  It exits with 7, where it waited for ever, if a file stays short of two. It also looks after copies that the node has but the catalog no longer lists, so the drain of a node that is down has all of the cluster's files read.
- **`verify` passed neighbours of another type,** even 41.5, and gave exit 1 or 3 for other malformed columns. All now give 12, as does a report that lacks `scores` or its groups, denies the scores that its rows have, or has an unknown `metric`.
- **A right result was called damaged if the name of its folder was not UTF-8.**
- **`verify` refused a right result, or hung,** if its folder held a link to itself, a broken link or an `.npy` file.
- **`--fsync` did not sync the folders that it made above `OUT`.**
- **`orphans copy` could leave part of a copy in `OUT`,** and did not sync it. The folder now appears whole and durable.
- **`drain` waited for ever if no node would take a file.** It now exits with 7 after ten times `stall_seconds` in which none has moved.
- **`status` counted files that had gone from under a running node,** or whose disk had just died, until that node next looked. It now asks each node for the names of its files.
  It needs the nodes' metrics ports for that, and shows a node as `silent` if it cannot reach one.
- **A flipped bit in an orphan went unseen until its adoption,** so one more loss could cost acknowledged data while `status` was clear. Orphans are now scrubbed and mended, and so are their labels.
  Those without a label, such as an earlier release's, are counted and repaired too. `orphans copy` exits with 10 if it could not find every file that the label names.
- One of two racing `--ray` runs could exit with 0 over rows that the other then deleted, if the report, the probes and a tombstone were removed by hand while both were paused.
  A run that sweeps another's rows now first marks the smallest of those files, which in a bucket costs a copy of it, through the driver's memory.
- **Members that a restore's `--without` had only cut off still answered reads and took a `cancel`,** and could acknowledge beside a host whose disk was emptied or set back.
  While another catalog cannot be ruled out, reads, `run`, `cancel`, `drain` and `backup` now exit with 7 too, and `status` says so (`may_be_replaced`). A host that has restarted counts only once it has caught up.
  So if two of the first five hosts go down together, both must return, or the other be written off with `kestrel etcd write-off`.
- A job could commit with copies on a host that had just been lost, and so with one copy of some files.
- A member of etcd that could not read the list of members could keep another from starting, and so never be replaced.
- After the same backup was restored twice, a host could be left without workers. After any restore, the old head of Ray could go on running beside the new one.
- **A job in one process could fail with "malformed block of Probes",** if it fitted in its memory but not in one thread's share of it.
- With the read-only credential, `status` failed for as long as the first host was silent.
- **A carriage return in a kept value could add a row to the CSV of `outliers`,** and so name any card.
- **`link/../name` could be another folder than it is for the shell:** for `outliers`, `neighbors` and `report`, and as an input on Ray, in a glob or as a table. A name such as `cards@v12` that is also a folder is now refused.
- **A pandas series lost its index of ids,** as did a frame given as `keep` beside a matrix, so rows were numbered from 0. Masked values were searched, and are now refused.
- **A feature was left out of the distances if the frame's index had its name** and was evenly spaced, as after `rename_axis`.
- One kept value, such as text that is not UTF-8 or a date in the year 0, made `outliers` and `report` exit with 1. So did nanoseconds, if pandas was not installed.
- `--where a=` missed nulls, and `--where` and `--by` took -0.0 for another value than 0.0, and one NaN for another value than the next.
- **`outliers --output` and `report` left part of their file** after a failure or a kill. It now appears whole or not at all.
- **A local user who took the name of a host's folder in `run_dir`** could make `kestrel down` kill any process, or a running host write a key through a link.
- `outliers` could fail or never return if `top` was one of NumPy's integers.
- **A table without ids was added a second time if its rows came in another order,** or if its key was named only once. `ingest` now refuses it.
- **A kept struct of a Delta Lake or Iceberg table had the names in its file,** even if the table had renamed, swapped or dropped its members. It is now refused.
- **A Delta Lake table that also had an Iceberg version hint was read by that, however stale.** A folder with the logs of two formats is now refused, unless one is named or Delta's UniForm wrote the other.
- **A Delta commit that was cut at the end of a line was read as a smaller one.** It is now refused, where the counts of delta-rs or of Spark, or a `.crc` file, show it.
- **Two ingests at once could add the same rows twice,** if they had no integer ids and came in two orders.
- `--where` refused `float16`, `bool8`, milliseconds, years after 9999 and offsets with seconds, as `outliers` lists them.
- A child that was forked while another thread ran a job could hang or crash. A forked child now uses the system's allocator, which takes up to about half as much CPU time again; one of `spawn` does not.
- `verify` and `--keep` failed on a file whose name is not UTF-8, and on ids of type `duration`. `knn` and `report` could exit with 1 after writing to such a name.
- A host could not be started again if its folder in `run_dir` was removed just before it started Ray.
- A token file that holds only zero bytes is refused, as an empty one is.
- An `OUT` that begins with `~/`, has a URL inside it, or is a `file:` URL with an escape such as `%20`, is refused. It became a local folder of those very letters.
- **A table whose `_delta_log` was empty or a broken link was read as a plain folder,** with its deleted rows. It is now refused, as is one whose last commit and checkpoint are both empty.
- **Uncommitted and replaced files of Spark's streaming sink, or of Databricks, were read as input.** A folder whose files differ from its log is now refused.
- **Some tables were misread:** Iceberg with a stale version hint or a damaged deletion vector; Delta Lake with columns mapped by id, partitions that swapped names or an emptied commit;
  and either, if a file lacked the table's `id`.
- An input that was overwritten behind a gateway kept its ETag, so `knn --ray` could mix two versions or answer with the old result. Input in a bucket is now read once more.
- Kept lists and structs of dictionaries with narrow indices failed `knn`, `export` and `outliers`. Results now give them indices of 32 bits.
- `verify` ran out of open files on an input of many matrices.
- `knn --ray` gave up a job whose tasks got under 15% of a CPU for `--wait`.
- A batch whose rows with null keys had swapped their vectors was taken for a repeat, and its kept values stayed as they were.
- A flipped digit in a result's `_report.json` went unnoticed. The report now ends in `report_checksum`.
- Keyed rows that were ingested again in another order gave a conflict if a kept column had a dictionary inside a list, struct or map.
- If the whole cluster goes down under `export` or another reader, it exits with 7 after one wait for etcd, where it waited once for each thread.
- A slow, hung or full node costs about as much replication as a dead one, and a recovery leaves room for the next loss. A retry is planned within what is left of the limit, and so may be up to three times slower.
- A job whose tasks hang on every worker says so after `stall_seconds`, and fails after about an hour.
- A job whose lost plan is made again differently fails, where it went on beside the files of the first.
- A job that an earlier release began starts again, where it went on with that release's files. A job no longer starts again when every copy of its plan is lost.
- A host of several nodes that no other host could reach could fail a job of long tasks.
- **After a restore of your own etcd, a job could leave out an acknowledged batch.** The nodes now find out about the restore, and jobs wait for them.
  A job that had stopped by then is not retried once a batch of its dataset has been adopted: delete it, and run it again.
- The nodes of a host that was cut off could succeed each other as coordinator, and hold up every job.
- Parquet files with empty pages, buckets with markers of folders named `….parquet/`, and kept tensors or lists of Polars text are read.
- `kestrel.knn(scores=True)` fails if its temporary files are removed, where it returned rows that it had not read.
- A kept INT96 time outside the years 1678 to 2261, such as Spark's 9999-12-31, is refused, where it became another date.
- Batches that an earlier release ingested are checked for repeated keys too.
- **Files of a folder could be left out, or read twice, without a word:** Parquet with no extension, broken links, links such as `latest`, and URLs with a doubled slash.
  Each file is now read once, or refused by name. A folder with other data beside its points, such as CSV, now needs a glob.
- Imported files of an Iceberg table are read through its name mapping, and a kept partition has the table's own value, not its folder's.
- Page checksums are checked on Ray, in tables, and for keys and kept columns.
- With `--ray`, other input of the same size and time got the earlier result. A rerun over a result of an earlier release now searches again, and succeeds only if it finds the same answer.
  If it does not, or that result is damaged, it exits with 4: remove `OUT` and run it again.
- A repeated key is refused, also across batches, and the same keyed rows in another order are the same batch.
- A write through a memory map could make `ingest` store other points than it recorded, or `knn` name the wrong row, even if it was undone. Every read of an input is now checked against a hash.
- A pandas index of evenly spaced ids was replaced by row numbers.
- `outliers`, `neighbors` and `report` refuse a name that is both a job and a folder with another result.
- `where` finds bytes, nanoseconds, durations and integers from 2^63, and kept durations and time zones keep their types.
- `--keep` stays within `--memory`, and no longer fails on more than 2 GiB of text.
- An integer feature beyond 2^53 is rounded once, to the nearest float32, and `--round-float64` allows that on Ray and in memory too.
- **`knn` and `export` could commit a part of a result, or another run's rows,** if the folder that holds `OUT` was cleared and the command started again.
- **A damaged result could be read in part.** A report now has `checksums`, and `outliers`, `neighbors`, `report` and `verify` refuse any damage with exit 12.
  To do so they read the whole folder once. Running a `--ray` job again mends damaged files, and a damaged report.
- A link planted beside `OUT`, or in a Ray node's temporary folder, could have a private folder emptied.
- A paused run could delete a result that another had just committed to a bucket, also if the `_` files were removed in between. Every commit now needs a store that honours `If-Match`.
- An `OUT` such as `gcs://…` or `hdfs://…` became a local folder. It is now refused, and `file:///…` names its path.
- With `--ray`, `--wait` also bounds an absent head and a stuck task. A lost head gives exit 7 and SIGTERM 130, a failed commit leaves no rows,
  and the scratch of a node that went down is swept by its next worker.
- **An acknowledged batch could be deleted** when etcd lost a key, was set back by its own tools, or was restored while a deletion was under way.
  What was once stored now goes only on a tombstone, and is an orphan otherwise. A command that meets a restore ends with exit 7, where `run` and `drain` could hang.
- **After a restore, a job could leave out an acknowledged batch, or give its id other rows.** `run` now refuses until the nodes have reported and the orphans are
  adopted or discarded; `kestrel orphans write-off HOST` gives up on a host. It no longer exits with 0 for a result whose files are gone.
- An etcd member whose database is damaged is now found, and replaced from the other two. If they cannot decide, as when it has filled one of them, etcd refuses with the alarm CORRUPT.
- One damaged record in etcd could make a job leave out a batch or take another metric, or cost a result its kept columns. Such a job now fails, and the columns stay.
  `datasets` and `batches` exit with 7 rather than leave a batch out, and a job that has lost its pin is not retried on other batches.
  The same holds for a dropped batch that a job still reads, for a pin that seems later than its job, and for a job's own k and metric.
- **Two damaged revisions in one etcd member could take a batch from a job,** and one flipped bit could change the k of a job that an earlier release queued.
  Two members must now agree on a job's record and batches before it starts, and before a dropped batch that it might read is purged. A silent member is not waited for.
  A job's pin also has a fingerprint of its batches, so such damage is refused where there is no second member.
- **A damaged etcd member could acknowledge a batch, a drop, a cancellation or a deletion that the others did not record.** These commands and `run` now ask the other members, and exit with 7 if they deny it.
- **A damaged etcd member was believed by a client or a coordinator that reached no other, and could vote twice through two proxies,** so a job could lack a batch. A second member is now asked, by way of the hosts if need be.
  If none answers, a command exits with 7 and a job waits. For your own etcd, that takes three addresses in `--etcd`, and more than one member.
- **On an etcd of one member, a job of an earlier release that was run again could lack a batch that had vanished.** It now fails if a batch from before it has gone since, unless that release purged it.
- An `etcd/disk-is-current` that came back with its old date, or to a clock that was behind it, passed for a new one, so members that had missed a restore could answer from their old catalog.
- One etcd member's damage to a report, or to a record of an earlier release, failed commands, some with exit 1. It is now outvoted, or gives exit 7.
- **A `drop` or a `delete` could copy one etcd member's damage to all.** Each record now ends in a checksum, written as spaces and tabs that earlier releases pass over, and one that fails it is read from another member.
  If no member can read the record of some job, `run` exits with 7 and names it, where it waited without a word.
  The coordinator first asks the other members for the job's batches. A record that cannot be parsed gives exit 7, not 1.
- What an earlier release stored outlasts the loss of its keys too, and what an earlier release drops, deletes or discards leaves no orphan.
- After a restore, a dropped batch that only a failed job held was shown as short of copies for good. That job's retry now exits with 10.
- Members that a restore's `--without` had only cut off went on beside the restored catalog. Only one of two catalogs now acknowledges, commits or deletes. A cluster of four or five hosts that loses two at once waits for one of them, or for `kestrel etcd write-off`.
- A cold start waited for one of the first five hosts that had been drained and switched off.
- The last batches and results before a restore could not be adopted, nor a dropped batch that had been moved, and a damaged label kept its node down.
- `drain` left orphans behind, and two drains that were refused could stop every ingest. An orphan that no disk holds can now be discarded.
- The nightly script in `docs/operations.md` makes room before it ingests, ingests the feeds of missed nights, and fails if a feed has changed since its ingest. Copy it again.
- **A disk that died, turned read-only or was emptied under a running node counted as a copy for ever.** Such a node now shows as `failing` in `status` and the metrics,
  its files are rebuilt elsewhere, and it returns when its disk does.
- A stuck disk under Ray's head and the coordinator could fail a job. `head.log`, `launcher.log` and `raylet.log` have moved from `HOST_DIR/logs` to the host's folder under `run_dir`.
- A host with a stuck disk could be elected Ray's head and never start it, which stopped every job.
- `verify` waited for stuck workers for as long as they ran jobs, and could give up on slow reads or while other workers were idle.
- One stuck disk hung `ingest`, `export`, `verify` and repair. They now go to another node after `disk_stall_seconds` (30), a new setting.
- A repeated `ingest` confirms two good copies, and makes those that are lacking, from its own input if no node has one. It used to trust the catalog.
- A job no longer commits files that vanished from their holders after they were confirmed.
- One file that a disk would not open made its node, on a restart, disown every good file of that batch or result.
- Two nodes can no longer be given one `dir`.
- Neither idle connections without a credential nor a reader's unread downloads can stall a store.
- The first call to a host that had been replaced could fail on the old connection.
- One cut link or full disk no longer fails a job whose hosts have several nodes, and a small disk under the coordinator no longer gets it refused.
- A job that cannot succeed fails, even if it kills its coordinators or no disk can sync, and the next job runs. A small job goes round a stuck `fsync`.
- A new coordinator takes over the tasks that are running, and no longer repeats a whole job for want of the plan's receipt.
- A lost node or worker costs about its share of the replication, and optional copies keep to the limit. The plan keeps room for the largest host
  on a cluster of any size, or warns; connected data on a few hosts may therefore get fewer regions.
- Replication includes what earlier coordinators and earlier runs of the job spent. A job that ends over its limit warns, even with `--quiet`, and its report has `warning`.
- With over 200 repeated vectors or groups of near-duplicates, a bot could be reported short, and its pieces as groups of their own. Groups are now counted whole, and are the same for any plan.
- `verify` goes round a node that is stuck, full or cut off, keeps to the nodes' memory, works after a host was appended, and no longer leaves a folder open that `drain` waits for.
- `verify` catches an id that a large input and its result both repeat, and kept values of another type. It names the same fault on every run, and no longer crashes now and then on Python 3.11.
- One stuck disk under a member of etcd stopped the whole cluster. Clients now leave that member, and `status` shows it as unwell.
- A holder of the read-only credential could stall etcd, or keep the hosts from each other. An empty token admitted anyone, and is now refused.
- Another cluster's `HOST_DIR` on a control host passed for a restore, and every member set its data aside. A host that cannot tell whose an earlier release's empty `restored-*` file is now stays off, and says so.
- Moving a member of etcd to a host that was appended while the others ran could stop the cluster. It is now refused until they have been restarted.
- A backup that was taken under an alarm could not be restored. A forked Python process hung on its first call to a cluster.
- A server could outlive its supervisor unrecorded, and hold its port for good.
- `--memory` was overrun four to nine times by a bot across a border, by long lists with many neighbours in other regions, by `--queries` among much-repeated vectors,
  and by a few huge values that put nearly all of a region into one segment. Such jobs may now get more segments, and take longer.
- `--memory` was overrun up to four times where most lists end among ties, and up to twice by a job of a few regions whose points nearly all cross a border.
  The first kind of job may now copy more, and the second may get more segments.
- `--memory` was overrun by `--scores` where borders cut millions of groups of near-duplicates, by planning for wide vectors, and up to four times by regions of about k points.
  The first now uses the disk, the second has a rougher forecast, and the third gets more segments.
- Planning took up to 2.7 times a small `--memory`, for data of many times its size or for hundreds of regions. The planner's sample now keeps to the limit.
  A limit that cannot hold the smallest sample that will do is refused, with what it would take. Opening a large input also leaves 18 MiB less behind.
- `--memory` was passed by a few percent where a region of wide vectors had about sixty segments. A region's sample now keeps to a share of one segment.
  A job in one process with under 640 MiB returns freed memory at once, which takes about a third more CPU time.
- A job with fewer regions than nodes could put several on one host while others had none, so that losing it cost more replication than the plan had room for.
- With `--regions`, copies that only save time had no limit, and a job could end at several times its forecast. They now keep to `--max-replication`, so raise that if idle nodes are to help a few regions. Such a job also warns if it was planned under the limit and ends above it.
- With a large `k`, idle nodes could take a job over its limit on replication, since the lists that they send back were taken to be no larger than the points.
- Losing Ray's head made every task in flight, on every host, fetch its inputs again, which could take a job over its limit on replication. A running task now holds its large inputs on its node's disk.
- A small worker passed its memory while it planned, and could be killed for that again and again. A worker of under 640 MiB now keeps 128 MiB for itself, and returns freed memory at once.
  `plan`, `run` and `knn --ray` refuse a job that the rest is too little to plan, with a memory that will do. A worker needs at least 144 MiB, unless the job has `--insist`.
- `--queries` with `--insist`, and far too little `--memory` for the vectors' width, cut the job into millions of parts, which took minutes and gigabytes.
- On whole numbers, binary features and categories, whose distances tie exactly, a job could copy three times its forecast. It may now get fewer regions.
- Ctrl-C and SIGTERM stop a job while it draws its regions.
- `k`, `regions`, `threads` and `memory` may be NumPy's numbers or whole floats, and anything else is an `InputError`. `ids` need not be aligned.
- `outliers()` works after `k=1, include_self=True`.
- A dense group at the centre of a cloud could take a job far over `--memory`.
- A plan of fewer regions than hosts counted every disk, although few would hold its files. The planner now checks the fullest host, and takes more regions if that fits.
- After a machine was replaced at the same address, each other node's first fetch from each of its nodes could fail, on a connection to the old machine.
- Some hosts received far more than their share of a result's second copies, and the job waited for them.
- A report's timeline called an attempt `failed` when it had only lost a race. It now says `cancelled`.
- If an input file was replaced during `knn` or `ingest`, keys and kept columns could name the wrong row. Both now fail if their input changes.
- `verify` checks every `reason`, and every key and kept value of a folder against the input. It accepts an export whose batches had keys.
- A job could commit with one copy of a file, or none, if a holder's disk was replaced just before. Acknowledgements and repairs make the same check.
- A catalog that a restore had replaced could start again, and acknowledge writes. Hosts, nodes and clients now refuse an older catalog than they have seen,
  and after a power cut etcd waits for all of the first five hosts, or for an operator's word.
- Empty hosts could found a second etcd, and the real members then deleted the catalog.
- Restoring etcd deleted newer batches and results, and left running hosts without workers.
- A new token revoked nothing, and idle connections could lock readers out.
- A Delta Lake, Iceberg or Hudi folder was read as plain Parquet, deleted rows included. Hudi is now refused.
- `to_sparse()` lacked its diagonal, so scikit-learn dropped every nearest neighbour.
- A job whose `OUT` was cleared just before its commit to a bucket reported success. It now fails, and running it again mends the result.
- `outliers` and other readers of a folder that had lost a file answered from the rest. They now exit with 12.
- `--memory` was overrun twice or more with wide vectors or long lists. A limit that is too small for the vectors' dimension is now refused, with what it would take.
- A batch that was ingested again with corrected kept values was taken for a repeat. It is now refused until the old one is dropped.
- After a restore, `run` could reuse the id of an orphaned result, an early drop could delete its kept columns, and `orphans adopt` dropped another batch that had lost only some files.
- With `--ray`, one stalled upload hung the job, and the report's stored size counted two copies.
- A killed output blocked its prefix on S3, and a failed one deleted other writers' objects.
- Vectors that were chosen to collide in a hash could take a job over its memory.
- A bound that was not a number could rule a cell out.
- A job that was submitted during the drop of its dataset's last batch failed for good.
- The nightly script in the documentation never removed what a failed night had left.
- An orphan that was a second copy of a batch stopped every job once that batch was dropped, and `orphans adopt --all` brought the dropped points back.
- A worker that died while it started, as could happen in a rolling upgrade, left its node without one for five minutes.
- `neighbors` waited for a silent node once for each of its files, and so could take minutes to exit with 7.
