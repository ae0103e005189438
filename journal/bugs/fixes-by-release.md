# The fixes of releases 0.2 to 0.5

[The changelog](../../CHANGELOG.md) says what users must do, and which results to doubt. This lists what was mended, release by release. Most lines have an entry of their own in [the index](README.md).

## 0.5

### Data at risk

- A host with notice could leave with last copies: of an orphan, during a restore or a start, after a node's crash, or from a failing disk. It now [waits until hosts that stay have read every stored file back](../../docs/hosts.md#preemptible-hosts). No commit counts on it, and `drain` sees the orphans that it has just handed over.
- Two silent losses 17 s apart could destroy acknowledged points. [Repair now begins three to five seconds after a loss](../../docs/hosts.md#racks-and-copies), in a cluster of any size, and for orphans too.
- `knn`, `export` and the other commands that write files sync them before they exit, as does `Index.save`. `--fsync` and `fsync=` are accepted, and do nothing.

### Wrong answers

- Two catalogs could both acknowledge after restores. A job of either may lack what the other acknowledged.
- Earlier results may count the rows of a table without ids twice, if it was corrected and sent again. They may have kept the wrong repeat if clocks ordered adopted batches.
- Earlier lists may have named frozen cards, or left out others. A note now says how many values of `--exclude` matched.
- The nightly script listed a refused replay's old cards once its original had expired, and let one odd feed set the types on its first night.
- `verify JOB` checks the groups of near-duplicates on the nodes too.
- An array of xarray was searched cell by cell, and is now a matrix.
- Default scores tied for points about 1e38 from all others, and a stray point could split or resize a group.

### Jobs and hosts

- A cluster whose etcd has a quorum goes on however many other hosts are silent, so four hosts no longer need four racks.
- A job names a shard that it cannot read, and fails at once if no node has a copy. Readers of a result exit with 5 for a dropped batch, which they could call lost.
- Fewer faults take a job over [its limit on replication](../../docs/replication.md). A briefly or mildly slow node no longer spends the room that is kept for a loss, so on a few hosts a job near its limit waits for it.
- A stopped job keeps its work on a host that is short of disk, and so does a failed one with `--on-repeat first`.
- Readers no longer wait for a silent host once for each of its files, nor a commit for etcd's lost leader, nor `etcd replace` for a dead host's lease.
- A host that dies as it joins etcd keeps no other out, and a member whose database lacks a record is replaced.
- Notice waits for the running job after many hosts have been replaced. The playbook leaves alone a control host that has left the inventory.
- `backup` to a folder, and `--output` or `--reject-to` into a missing one, exit with 3.
- A job is refused for disk only if its peak does not fit, and takes segments if that helps. A commit works beyond 3,644 nodes.

## 0.4

No digest of a right result has changed. Each line says which earlier results may have been wrong.

### Data at risk

- Hosts with notice could leave with the last copies of a batch or result, and log "has handed over". A host now goes on until a host that stays has read each file back, or its notice ends. `drain` and the removal of spare copies no longer count on a host that has notice. Stopping a host can take longer, up to `notice_seconds`.
- The cluster keeps one record of its hosts, racks and copies. Before, both copies could lie in one rack while racks were named or renamed, or while an added rack was down, and a job could commit with two copies after `copies` had become 3. Repair moves such files by itself.
- A restore waits for hosts that were added since its backup. A job that was run after such a restore, while those hosts were off, may lack acknowledged points.
- After `add-host`, or through a client with an old file, or on three hosts, a restored catalog and the old one could both answer. A job of either may lack what the other acknowledged.
- `backup` could save a damaged member of etcd over the last good backup. It now checks every record, and has a second member agree. Take a new backup. `ETCD_*` and `ETCDCTL_*` variables are ignored.
- An earlier `drain --undo` could undo a later drain, once a stuck disk recovered. Check in `status` that your drained nodes still are.
- A restore takes in the nodes of a catalog that was founded anew. Restores on several hosts in one second no longer wait for each other, and a fourth host no longer wakes the doubt of an old restore. A job uses a node whose drain was undone, if it needs it. A copy that cannot be read is replaced. `status` and the alerts show hosts that the reader's file lacks.
- A job with other input no longer replaces a result in a bucket whose files were written again in other sizes. A damaged table is no longer ingested as a feed without rows.
- A job commits only once its keys and kept columns are on enough hosts too. After it had lost a host, one more crash could make its result unreadable.
- `orphans adopt` and `discard` no longer take a batch whose drop a restore has undone for a safe copy of its successor. `adopt` exits with 4 until you repeat the drop. No message advises deleting what may only be out of reach.

### Batches and restores

- A restore no longer overlooks hosts that were added while the disks were full.
- A table without ids is refused if a whole batch lies amid its rows. `--on-repeat first` fails rather than leave out distinct points of matrices that an earlier release numbered from 0. Earlier results may have doubled or lacked such rows.
- `orphans copy` writes named features as columns too, and prints the options with which to ingest them.
- Batches are ordered by the date that begins their names, and then by ingest, and keep that order through a restore. Earlier results of `--on-repeat first` may have kept the wrong row if a feed came late, was mended, or was adopted.
- Ingest and adoption admit a batch by one rule. Earlier results may count rows twice if batches mixed keys with ids, if a folder without ids was ingested again after it grew, or if such a batch was both adopted and sent again. They may have crossed features if named columns followed a matrix.
- `ingest` no longer exits with 0 for ids from 0 whose rows it had numbered, for a feed that was emptied or cleared, or, with `--if-changed`, for other options, a file written through a map, or lost copies. A `--first-id` whose rows would pass 2^64 is refused.
- A kept decimal is no longer rounded to float32; batches stored so keep the rounded values. Integers after decimals, columns of nulls, other kinds of list and widened float16 are taken.
- `orphans adopt --all` no longer commits a cancelled job or a deleted result. Adoption and `discard` wait for hosts that the operator's `cluster.toml` lacks. Restoring a newer backup no longer deletes a batch that was ingested again. Nodes notice a restore of your own etcd that undoes only a cancellation, a deletion or a drop.
- `orphans copy` gives ids in their own type, and kept columns beside the vectors. Earlier copies of batches with negative ids are wrong.
- Slices with keys no longer wait for each other, and slices that are sent together cannot leave types that no export can read.
- `--on-repeat first` no longer leaves out distinct points of matrices that were ingested without ids: the job fails, and names the remedy. Earlier results over two such batches may lack points. Batches of earlier releases are not checked.

### Results and lists of cards

- `run --afresh` keeps a committed result until the new one commits, and if that fails. It could lose the result, or delete its successor, and it kept the result of a dataset whose batches were all dropped.
- `run` exits with 0 only if the result can be read. A lost result's remake takes a new `--priority`, and can be resumed. A reader that a replacement overtakes exits with 7, and not 5.
- Shares of `export --slice` from before and after a lost result was made again fit together, and their reports have a `layout` that shows it. Earlier shares that were taken across a remake may lack rows and repeat others.
- The nightly script refuses a wrong day, gives the same list when an earlier day is run again, lists the cards of missed nights, and works where summer time skips midnight. `run` has `--since` and `--until` for it. The list of a day that was run again after a later night may have been wrong, and a missed night's cards were never listed.
- A deleted job can no longer come back when a stuck member of etcd recovers. `expire` no longer deletes a job that has just taken an old one's id.
- `--new-since` compares a day with the earlier result's newest day, and compares keys where there are any. Earlier lists may be wrong after a late or mended feed, with another number of slices, or with keys and no `--by`.
- `score` refuses `--points` that are not the folder's own, and accepts those of an export with keys. Scores against a feed that had changed since the job were wrong.
- `outliers` of scored queries no longer stops at the number of points. Such lists may have been too short.
- Reports gain `key` and `points_digest`. A list is no longer saved as Parquet inside a result's folder, which damaged the result.
- Lists may have held excluded cards, if those stood above a header, in a second joined file, in JSON or in columns of fixed width; if they were padded with spaces or held as floats; or if `exclude` was given a whole frame.
- `lof` and `k-distance` were capped beside the largest floats, and default scores were wrong where most distances were below 1e-38. A group's `k_distance` could be too small.
- The nightly script lists a day again whenever that has gained rows: by a late slice, by a feed that was mended by hand, or because the feed that they repeated was mended. `batches --job` tells it what each job read. Such rows were in no list. It also takes a day that has only slices.
- `--where` takes times as `01:00`, and orders durations. `JobResult.batches` refuses an unknown column, and `verify JOB` refuses `--queries` and a wrong `--k`. In CSV, a formula after a semicolon gets an apostrophe too.
- A line such as `C7 stolen` or `stolen C7` in a file of `--exclude` is refused, where C7 was listed. So is `--where card!=C7,C8`: give each its own `--where`. With `PYTHONUNBUFFERED`, a list that was printed to a pipe may have been cut short by a signal.
- `report` no longer crashes on a job whose nodes helped with each other's regions.

### Input

- Results may have been wrong if a CSV had a stray quote, a row of empty cells and no ids, vectors without a line of names, decimal commas inside vectors, `1,250` beside an unused `3,4`, or `1.250` for thousands. All are now refused, with their line.
- Results may have lacked rows if Arrow streams, Arrow files or Parquet files were joined end to end, or a stream was cut between batches.
- Results may have been wrong with: a column called `None` and `--id-column none`; a lone feature of another name in the queries; `sqlite3.Row`s, or rows in a deque; a series of records with ids in its index; permuted tensors; integers beyond 2^53 beside floats in a list; a frame as `keep` beside a frame; an empty list of queries on Ray; and in the transformer, a masked array or reordered labels that are not strings.
- Kept values may have been wrong: a CSV's long decimals, codes such as 1.10 and kept features; Polars' Objects; NumPy's bytes with a zero; pandas' months; times among dates.
- `--reject-to` lists rows without a key, and a CSV's rows with a missing feature. It takes Spark's vectors. A refused ingest leaves the list as it was, and the list's text is never a formula.
- A change to a CSV or Arrow file through a memory map is noticed.
- These are now taken: titles above a CSV's names; parts without rows; CSV files and days whose kept values or keys look like another type; unsigned features in files; Polars' categories; sparse frames; frames with odd columns that are not used.
- Also taken are boolean features in files, fractions in a kept column that began as integers, and `NA` among a dataset's amounts. `verify` and `score --points` take feeds whose bad rows `--reject-to` left out. A CSV's `Subtotal` among numbered ids is refused, where it was a point.
- `verify` and `score` no longer take a kept column for a feature, and `verify` accepts an export whose kept type was widened.
- Converting a CSV takes up to about twice as long, and needs temporary space for its cells.
- Results may have come from the wrong files with: a relative glob in a folder with brackets in its name; a Delta table with `#` or `%` in its path, below a name with `_`, or without the start of its log; a stale Iceberg hint; a folder that Spark was still committing; rows in a small JSON file; or a change in a bucket while the command ran.
- A job on Ray keeps its work through a blip of the network, and several threads may call `knn_on_ray`. `verify` checks a folder's `dim` and `id_type`.
- A job on Ray ends with exit 7 if its keeper is paused, or the head dies while it waits for workers. So does an outage while a Delta table is read. A forked child that cannot reach a bucket says so, where it hung.
- A Delta table is read behind a link, and with `AWS_REQUEST_PAYER`. Empty markers no longer hide a folder, or keep a result from being mended.
- A column that a table has widened can be kept. `verify` accepts a feature called `key`, and the feeds of a job that left out repeats, as `score --points` does. `outliers` prints any letter in any locale, and spectral methods take a radius graph.
- In a bucket, `knn` succeeds if it loses a race to the same job, and mends its result with any `--memory`. Remove a damaged result that an earlier release wrote there without `--ray`.

### Jobs that stopped

- `--on-repeat first` leaves out any number of repeats. `run` warns of them, `rows_left_out` in the report counts them, and `repeats` lists the first 20,000.
- A commit may be larger than a request to etcd. Ingests, drops, adoptions and readers do far less among thousands of batches.
- A job whose tasks hang fails after about six times `stall_seconds`, and their workers restart. A lone hung worker is noticed in seconds, and a paused one on Ray is replaced within `--wait`.
- A coordinator that is cut off from some hosts gives way to one that is not.
- A killed `drop` is finished by the same command. A command that races an `expire` no longer exits with 5.
- An undeletable file no longer stops a node, nor a full disk on a host of eight nodes a job.
- A lost result with kept columns is made again even after its batches have expired. An adopted result keeps its batches, though they were ingested again.
- A few queries beside many equal points, and float64 rows that are far from all points, no longer take time with a square. Float64 points with many ties and a large k can take about twice as long.

### Hosts and etcd

- Ingests no longer fill a disk until etcd dies, and a host with a full disk no longer keeps the others out of a restored etcd.
- A restore keeps etcd's members in different racks, and a retired host retired.
- Five hosts in three racks go on without any one rack. After the loss of two control hosts, a client needs no more ports than before it.
- A host whose name no longer resolves, or whose certificate is bad or revoked, is one host that is down. It could stop every command, keep etcd from starting after a rotation, or lock every reader out. No message advises copying the authority's key.
- A dead first name server no longer fails ingests and exports.
- A member of etcd whose host has a new address keeps its seat. `etcd replace` can be repeated with another new host, and a killed `restore` leaves no etcd running.
- A damaged member of etcd fails no job while two others agree. A job gives no task to a worker of another release.
- A briefly starved etcd no longer restarts every worker. A deposed head of Ray launches none, and `up` and `status` wait for a slow cluster.
- Your own etcd no longer fills with history, and nodes leave a member of it that has a bad certificate. A client certificate that cannot be loaded gives exit 3.
- `add-host` splits a copyset that reaches eight hosts, and a host that joins the larger of two racks gets its share of the files.

### Replication

- Far outliers are no longer sent to regions that they miss, and no longer spoil the packing of other points. The forecast counts outliers, codes for missing values, wild features and `lof`, and a plan keeps room for its measured error. Such data may get fewer regions, at times one, and so take longer.
- A short pause, a broken link, a stop at the commit, a killed worker, one lost scratch file and a power cut no longer throw finished work away. Workers sync their scratch in the background. After a power cut, an earlier report's `replication` may have been too low.
- Lost regions get helpers, and hosts on notice hand over, only within the limit, so a job with little room takes longer over a loss. Time comes first only once the limit cannot be kept.

## 0.3

### Wrong answers

- Queries or a batch with their feature columns in another order got wrong lists.
- A column `ID` became a feature in a frame, and gave way to row numbers in a file. Names now match in any letter case.
- `KNeighborsTransformer` gave wrong neighbours for float64 with a large offset.
- A cut Iceberg manifest or manifest list lost rows, or brought deleted ones back. An incomplete Delta checkpoint hid a cut commit, and a V2 checkpoint that was cut at the end of a line lost rows. Such tables are now refused.
- `outliers --batch a --batch b` listed only `b`. It now lists both, as does `report`, and `batch=` takes a list in Python. `--etcd`, `restore --without` and the generators' `--only` add up too.
- A cancelled or failed job that was run again answered from a dropped batch, even if a mended one had taken its name.
- An old `etcd/disk-is-current` could pass for a new one, so members that had missed a restore could answer from their old catalog. An operator's word is now held only in memory.

### Data at risk

- Both copies of a file could decay unseen, and lose an acknowledged batch. The scrub, repair, `drain` and a repeated `ingest` now read the disk, where they read the page cache.
- One damaged member of your own etcd could acknowledge a batch alone, or leave one out of a job, if `--etcd` listed fewer than three members.
- One damaged member of etcd could pass an acknowledged batch off as an orphan, which `run` advised discarding, and `orphans discard` gave up. Both now ask a second member, and exit with 7.
- An etcd that could not start cost a healthy member its seat, and its data was set aside. Only evidence of damage now does that, and `status` quotes any other error (`failure` in its JSON).
- Racing runs in a bucket could lose a result if files were removed by hand, or bring back a loser's large file. A winner no longer marks a loser's files, or leaves `*-swept-by-*.parquet` among the rows.
- Requests for a private S3 store could go to Amazon, if the endpoint was named by a profile, its `services` section or its own `s3` entry, or only by the driver of a job on Ray. Reading an Iceberg table also asked Amazon for the bucket's region.

### Other

- While hosts were upgraded one at a time, workers of two releases could share a job, which then failed. A job now uses the workers of one release.
- Commands gave up on a busy etcd. They now wait for up to `stall_seconds`.
- After an outage, an ingest could put nearly all its data on the first nodes to return.
- In a job of over 1,536 regions, most regions got no points.
- `status` could exit with 7 if one member of etcd had a stuck disk.
- `cluster.toml` was refused if it began with a byte-order mark.
- A child process could hang if it was forked while another thread began its first job.

## 0.2

[Its own entry](fixed-in-08b52fe.md) lists every fix. If one of these could have touched a result that you still use, compute it again.

- Files of an input folder could be left out or read twice. Delta Lake, Iceberg and Hudi folders were read as plain Parquet, with their deleted rows. Hudi is now refused.
- An input that changed while it was read could give a row another row's key or kept values.
- A pandas index of ids could be replaced by row numbers, and masked values were searched.
- A table without ids could be ingested twice, if its rows came in another order.
- `to_sparse()` lacked its diagonal, so scikit-learn dropped every nearest neighbour.
- A carriage return in a kept value could add a row to the CSV of `outliers`.
- Readers answered from part of a damaged result. They now exit with 12.
- After a restore, or with a damaged member of etcd, a job could leave out an acknowledged batch.

These could lose data, or expose it:

- Restoring etcd deleted newer batches and results, and empty hosts could found a second etcd.
- A job could commit with only one copy of a file. `status` and `drain` counted copies that were lost or corrupt.
- Racing runs could delete each other's result in a bucket.
- A new token revoked nothing, and an empty token admitted anyone.

Many inputs could also take a job far over `--memory`, and one stuck disk could stop the whole cluster.
