# The journal

Each entry is one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Entries
keep the figures and the words of their day. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is, and the tables below say
what still stands. To follow the method, read [prior-work](prior-work.md), [half-depth-exchange](half-depth-exchange.md) and
[one-region-for-each-node](one-region-for-each-node.md).

## Words that the entries assume

- **The main job** is the one that Kestrel is tuned for: the 20 nearest neighbours of every one of many card transactions in 24 dimensions, on a cluster of
  one-core nodes, of which one dies as round three begins. It is timed from submit to commit. On one machine it has 50M points and 32 nodes (`bench/main_job.py`).
- **The full load** is that job at 1.2 billion points on 400 nodes of 4 GiB.
- **An aim** is a target that we set before the work, and a *miss* is a result that fell short of it. Aims are not promises, and no test enforces one. The chief ones are:
  replication under 2, forecast to within 15%; the full load in 5 minutes; 75% of each machine's speed kept when there are eight times as many; at most 25% more time
  when a node dies; and a straggler ratio of at most 1.3.
- **The straggler ratio** is the busiest worker's time over the mean. **The digest** is a hash of all of a result's rows, whatever their order, so runs with one digest gave one answer.
- **The load**, said of a machine, is its load average. Most runs shared 32 cores with other work, so their CPU times and bytes are worth more than their wall times.
- **The promise check** is `tests/faults`. **The independent verifier** is a NumPy brute force that was written apart from Kestrel, and is not in this repository; `kestrel verify` does the same work.

| Dataset | Its 24 dimensions hold | Shape |
|---|---|---|
| `cards` | Well-separated merchants, a bot with 3% of the points, and rare frauds. `python -m kestrel.datasets.cards` makes such data. | clustered |
| `botnoise` | The same, with a bot that is noise in every dimension. | clustered |
| `ledger` | Tabular transactions passed through a neural network: thousands of curved sheets, with near-duplicates, a bot and frauds. It is the most realistic. | connected |
| `encoder` | Transaction features passed through a random network: one cloud with no gaps. | connected |
| `broad` | Like `encoder`, from 14 inputs that all matter. | connected |
| `habits` | Like `encoder`, but each card's purchases lie near one another. | connected |
| `fashion` | Every 8 × 8 patch of Fashion-MNIST, as its lowest cosine coefficients. | connected |
| `noise` | Gaussian noise. | none |

Of these, only the generator of `cards` is in this repository.

Entries up to commit `7134446` describe an earlier exchange, called *frugal*, whose stages were `support`, `tighten` and `reach`. In it a point *visited* a region
as a sketch, and was *lent* whole. *Letters* are blocks of mail, and *tiles* were regions of noise that read each other whole.

## The method

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [prior-work](prior-work.md) | What do we take from PkNN and PGBJ? | Search at home first, and bound by bisectors; but give each point its own radius. | Mostly. Support is now pushed, by a rule for each pair of regions. |
| [half-depth-exchange](half-depth-exchange.md) | How can regions complete each other's lists in half the bytes? | Send one end of each pair, a few bits at a time, and search in both directions. | Yes, as the next two entries amend it. |
| [fewer-bytes](fewer-bytes.md) | What is left to save in that exchange? | Shrink the radii at both ends before a point goes whole. | Yes. |
| [exchange-proof](exchange-proof.md) | Do ranks by side and helpers with light copies keep the exchange exact? | Yes, under the conditions that it lists. A second reading added three. | Yes. The next two entries build on it. |
| [light-copies](light-copies.md) | What does it cost to help a region from a rounded copy? | 17 bytes a point for the copy, and 35 to 38 for its leads. The owner is left 7 to 14% of the work. | Yes. |
| [shallow-pairs](shallow-pairs.md) | Can each shallow pair be tested once? | Ranks by side take 14 to 17% off `match`, but add 0.02 to 0.03 to replication. | Yes. |
| [sketch-precision](sketch-precision.md) | How can a sketch cost less time and fewer bytes? | Make it finer the likelier it is to survive, balance by sides, and send near duplicates once. `match` takes 0.74 of its time. | Yes. The aim for bytes is probably missed. |
| [spanning-trees](spanning-trees.md) | How far is each message from its entropy? | Code sketches along spanning trees, and answers by the rough distances. What crosses borders is 7 to 8% shorter. | Yes. |
| [cones](cones.md) | Can a far sketch be coarser for the same search? | Tell only the part of its error that can hide a neighbour. That saves 2 bytes a point. | Yes. |
| [second-reading-of-cones](second-reading-of-cones.md) | Why had two jobs of one seed other digests? | Their processors made other inputs. No lost neighbour was found, and two weakened tests were mended. | For the commits that it names. |
| [balance](balance.md) | How can regions have equal work without copying an index? | Choose all the borders' rules together. | The method does. It now evens out hosts, and early and late senders are gone. |
| [even-hosts](even-hosts.md) | How can the rules follow the hosts' real speeds? | Record the measured pace once, and treat it as input. | Yes. |
| [segments](segments.md) | How can a region be larger than its node's memory? | As several indexes, which a receiver searches in turn. | Yes. |
| [exchange](exchange.md) | How did regions complete each other's lists at first? | Sketch every visit, shrink the radii, and lend the missing bits. | No: replaced by half depth. |
| [direct-exchange](direct-exchange.md) | What can spare bytes buy? | Whole points, in one pass. | The choice and its budget do. The protocol was replaced. |
| [codec](codec.md) | How few bytes can a point travel in? | Predict it from its neighbours and its own earlier coordinates. | Yes. |
| [settling-early](settling-early.md) | How can a late death cost little? | Store a row as soon as its ball touches no other region. | For regions of one part. Larger ones rely on lent cores and stealing. |
| [outlier-scores](outlier-scores.md) | Which score survives near-duplicates? | The rarer of a far and a local measure. | Yes. |
| [frauds-beside-bots](frauds-beside-bots.md) | Why did a fraud beside a bot score last? | A third measure, and no vouching by suspects. | Yes. |
| [one-bot-one-group](one-bot-one-group.md) | How does a bot that no lists link become one group? | Keep the vector of each set's lowest id, and merge the sets that lie together. | Yes. |
| [questions-on-the-nodes](questions-on-the-nodes.md) | Where do an analyst's questions, and the search for repeated ids, run? | In the stores, beside the files. | Yes. |
| [night-to-cards](night-to-cards.md) | Whose points are in a group, and how are late points and repeated ids handled? | Runs and counts in the scores' footers; shards without the repeats. | Yes. |
| [library](library.md) | How do cosine, queries and arrays fit in? | As a way of reading, as stages of their own, and as a sink for rows. | Yes. |

## The planner

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [regions](regions.md) | Where should borders run? | Around dense cores, then along gaps, then between balanced pivots. | The tree and its bounds do. Tiles and the polish are gone. |
| [forecast](forecast.md) | Can replication be known before any point moves? | Yes, by counting what a few thousand probes would send, given their true neighbours. | Yes. It also has the planner's rule. |
| [equal-work](equal-work.md) | Can the plan even out the regions, and why was its forecast low? | Charge each region for its own crossings, and keep the probes out of the descent. | By counts and a model. |
| [balance-or-forecast](balance-or-forecast.md) | Why did 400 machines send 0.27 more than forecast? | About 0.05 for `balance`, and the rest is the forecast's error. | As an estimate. |
| [one-region-for-each-node](one-region-for-each-node.md) | How is connected data cut for 400 nodes? | By one diagram, whose walls move to where few balls cross. | Yes, but [forecast](forecast.md) replaced its model of bytes. |

## The search inside a region

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [search](search.md) | How can an exact search be fast? | Batches of queries, local axes, and integer arithmetic with a proved margin. | In outline. The next three rebuilt much of it. |
| [dense-regions](dense-regions.md) | Why was a dense region slow, above all on AVX2? | Its bytes were too coarse, and its cells overlapped. | Yes. |
| [join-and-planes](join-and-planes.md) | How cheap can the exchange's range join be? | Planes rule out more than boxes, but both aims were missed. | Yes. |
| [planes-for-groups](planes-for-groups.md) | Where can the join lose more of its time? | Planes for whole groups, and k-means leaves: 0.6 of the time in a large region. | Yes. |
| [screen](screen.md) | What is left to save on AVX2? | A first test on fewer coordinates, which sets its own width: a tenth to a seventh of the join. | Yes. |
| [compact-blocks](compact-blocks.md) | Can a join test fewer pairs? | Sorted queries, in blocks that end at gaps: 0.80 to 0.89 of the join, and 0.95 of the home search. | Yes. |
| [wide-product](wide-product.md) | How can wide embeddings be searched fast? | A product of bytes over each pair once, on the leading axes, with reaches that are guessed and then checked. | Yes. |
| [cheaper-walk](cheaper-walk.md) | Can `sketch` find its crossings in half the time? | Nearly: choose faces without coordinates, prove a wall only where it matters, and read depths off the scores. | Yes. |

## Scheduling and recovery

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [scheduling](scheduling.md) | How is any order of failures handled? | Each step works out afresh what is still needed. | Yes. The rule for slow nodes changed in [many-nodes](many-nodes.md). |
| [recovery](recovery.md) | What does a late death cost? | A serial chain, which pings, correspondents and spare copies shorten. | The means do. The figures are of the earlier exchange. |
| [stealing](stealing.md) | What evens out one region on each node? | Copies of its index, so that idle nodes can take parts. | The copies do. The next three entries replaced its allowance and its keepers. |
| [lending-cores](lending-cores.md) | How can idle nodes help without a copy? | They lend their cores to their host's busy nodes, even in the middle of a task. | Yes. |
| [replication-budget](replication-budget.md) | How much may a job copy to save time? | What a projection from its measured bytes leaves under the limit. | Yes. |
| [owners-and-helpers](owners-and-helpers.md) | How is the scheduler divided, and what makes a death cheap? | A region's task runs only where all its state is. Lost regions go to different hosts. | Yes. With one node to a host, a death still costs more than the aim. |
| [scouts](scouts.md) | How can an idle machine take work from another machine? | It searches a light copy of the region, and the owner sifts its leads. | Yes. |
| [replay](replay.md) | Can the simulation show what 400 separate machines did? | Yes, from their report: `match` to within 1%, and a loss to within 7%. It has the baseline for losses, racks and 1,000 machines. | Yes. |
| [cheap-steps](cheap-steps.md) | Why did a step of the schedule take 17 ms at 400 machines? | Garbage collection, and walks over every file. It now takes a quarter of that. | Yes. |
| [first-minute](first-minute.md) | Why did 400 machines start slowly, and wait at the end? | A ping's limit of one second, a blind limit on `plan`, and a second copy that was sent last. | Yes, but the remedies are untimed. |
| [etcd-load](etcd-load.md) | On what did etcd's leader use 0.6 of a core? | Idle clients' checks, renewals and probes. They now take 0.24. | Yes. |
| [verify-at-scale](verify-at-scale.md) | How can `verify` end in 200 s on 400 machines? | A sieve in float32, relays in its join, and small shares. | As an estimate. |

## Storage and the cluster

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [store](store.md) | Where do files live? | In checksummed Arrow files, served over Flight. | Yes. |
| [ingest](ingest.md) | What makes an ingest safe to repeat, and even? | A batch is known by its contents, and shards take slots on a ring. | Yes. `verify` has since grown. |
| [garbage-collection](garbage-collection.md) | How can deletion never lose a file? | It rests on states that cannot be left, and never on a clock. | Yes, as [backup](backup.md) amends it. |
| [confirmed-holders](confirmed-holders.md) | What if a disk is replaced just before a commit? | The transaction compares every holder's membership. | Yes. |
| [racks](racks.md) | How do files outlive a rack, and what if a result is lost all the same? | One rule keeps copies in two racks, within copysets of four hosts. A second job makes a lost result again. | Yes. |
| [notice](notice.md) | What can a host save in 30 s? | All its finished work. A tenth of the hosts cost 5 to 12% more time in the simulation of a recorded job, and about 0.3 of replication. | Yes. |
| [resumed-jobs](resumed-jobs.md) | How does a stopped job keep its work, and an urgent one go first? | Its folder stays open under a mark, and its next run is a takeover. | Yes. |
| [ray-and-etcd](ray-and-etcd.md) | Why these two, and at what cost? | Calls and consensus are not our idea. A node idles at about 100 MiB. | Yes. |
| [layout](layout.md) | How is the Python package divided, and what can go? | In layers that a linter holds. Little: `ray start` costs 25 times the memory. | Yes. |
| [etcd-disks](etcd-disks.md) | What if a member returns with an old disk? | The others commit without it first, or all compare their logs. | Those rules do. Its marks and spare hosts are gone. |
| [etcd-members](etcd-members.md) | May members found etcd, or move, by themselves? | No. Both are an operator's commands. | Yes. |
| [vouching](vouching.md) | Where is an operator's word for a disk kept? | In the memory of the supervisors that were running. A file could come back with an old disk. | Yes. |
| [one-format](one-format.md) | How do old catalogs open without branches throughout? | One migration, by the vote of two members, and fixtures that old releases stored. | Yes. |
| [backup](backup.md) | How does a restore keep newer files? | A folder that the catalog never knew is an orphan, and not garbage. | Yes. |
| [fencing](fencing.md) | What keeps a replaced catalog from coming back? | A generation in every transaction, and a cold start that hears from every control host. | Yes. |
| [credentials](credentials.md) | How is a credential revoked? | By replacing the certificate authority too. | Yes. |
| [resumed-ray-jobs](resumed-ray-jobs.md) | How does a job on the user's Ray outlive its driver, and grow? | A detached keeper owns the workers. Pending actors ask the autoscaler. | Yes. |
| [own-ray](own-ray.md) | Can a job run on the user's Ray and bucket? | Yes, with the same schedule, and a manifest for its commit. | Yes. |
| [bucket-commit](bucket-commit.md) | What if files are removed under a commit, or an upload never returns? | A manifest counts only while its files are there, and it is the one commit to a bucket. Slow uploads are raced. | Yes. |
| [commit-marker](commit-marker.md) | How can a sweeper be paused, and files be removed, without a loss? | A manifest counts only while its run's marker is there, so that marker stays. | Yes. |

## Input and output

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [reading-input](reading-input.md) | How is a slice of a huge Parquet file read? | By its page headers, without expanding levels. | In part: the library now decodes the pages. |
| [result-encoding](result-encoding.md) | How is a row stored? | As ordinary Parquet, in pages that we lay out. | Yes. |
| [deletions](deletions.md) | Which hand-written code and special paths earn their lines? | The page writer and the special paths do. The page decoder did not, and went. | Yes. |
| [kept-columns](kept-columns.md) | How do other columns reach the outliers? | They stay beside their batch, and the reader joins them. | Yes. |
| [columns-by-name](columns-by-name.md) | Which column is the id, which are features, and in what order are they and the files? | They go by name, in any case. A batch records its features' names. What is ambiguous is refused. | Yes. |
| [one-process](one-process.md) | What does `kestrel knn` spend beside the search? | Mostly fresh memory. Several small regions can beat one. | The choices do. The figures are old. |
| [float64](float64.md) | How can float64 be answered exactly by a float32 search? | Rank a few more candidates in float64, prove each row by the rounding's error, and search the others again. | Yes. |
| [index-and-radius](index-and-radius.md) | How do a saved index, a radius, small calls and CSV fit in? | Store only the points; bound the join; skip the plan; convert to Parquet. Small calls still lose to the peers. | Yes. |
| [small-calls](small-calls.md) | Why does a search of two points take milliseconds? | Threads and a folder. Keeping the first and deferring the second takes 1,000 × 3 from 5.4 ms to 3.3. | Yes. |
| [memory](memory.md) | Why did a job take twice its `--memory`? | Freed memory that was kept, columns for wide vectors, and pairs held twice. | Yes. |

## Scale

These five are one story, in this order. All ran `cards`, with the earlier exchange.

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [scale](scale.md) | What can one machine show of 400 nodes? | That the job finishes, and that connections are the main cost. | As history. |
| [separate-machines](separate-machines.md) | What breaks on real machines? | A connection for each pair of nodes stops a job at 1,000. | As history. |
| [many-nodes](many-nodes.md) | What mends that? | Relays, tasks at low priority, and a fairer test of slowness. | Yes. |
| [full-load-plan](full-load-plan.md) | What in the geometry slows a large job? | Far outliers, and regions that each wait for all the others. | For clustered data. |
| [full-load](full-load.md) | Does the full load run? | Yes, in 57 s with a host lost. Scaling misses its aim. | For the commits that it names. |

[full-load-ledger](full-load-ledger.md) is the sequel, on connected data at `837c534`: 1,219 s and a replication of 2.16, which miss the aims.
[full-load-balanced](full-load-balanced.md) came next: 543 and 686 s, at 1.91 and 1.94.
[even-hosts](even-hosts.md) is the latest: 426 s at 1.92, 548 s at 1.98, and 431 s at 3.21.

## Measurements and checks

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [baseline](baseline.md) | How long did the main job take at first? | About 30 s at `77ef612`, and about 21 s later. | For the commits that it names. |
| [against-7134446](against-7134446.md) | Is `837c534` faster than `7134446`? | 1.6 times as fast on `ledger`, and slower on `cards`. | For the commits that it names. |
| [against-9dd3fd9](against-9dd3fd9.md) | Does `5478033` take a fifth less CPU time than `9dd3fd9`? | No: a tenth less on `ledger`. `cards` still takes 5 to 16% more than at `7134446`. | For the commits that it names. |
| [against-08b52fe](against-08b52fe.md) | Did the fixes after `08b52fe` slow the main job? | No: 91 s against 95 at 30M. Another seed shows the full load's failure cheaply. | For the commits that it names. |
| [shorter-ci](shorter-ci.md) | How does CI fit in twenty minutes? | By running its parts side by side, with cores set aside for the fault seeds. | Yes. |
| [closing-passes](closing-passes.md) | Where does the time after `match` go? | To uneven second copies and to serial stretches. A silent old connection is now replaced. | Yes. |
| [four-hundred-machines](four-hundred-machines.md) | What does the full load take on 400 separate machines, with scouts? | 633 s at 1.88 through one loss, which is 2.4 times the even time. | For the commits and processors that it names. |
| [owner-stages](owner-stages.md) | Why do the stages after `match` take five times their CPU time? | The slowest machine ends each. They now miss the cache less, and busy nodes take no second copy. | Yes; not yet timed on a cluster. |
| [figures](figures.md) | How do hard data, a huge bot and other libraries compare? | Connected data kept to the limit only on fewer regions. | For the commits that it names. |
| [promise-check](promise-check.md) | How are the promises tested? | With real disks, small jobs, failpoints and scripted faults. | Yes. |
| [promise-check-after-one-format](promise-check-after-one-format.md) | Do the promises hold after the migration and the uncached scrub? | No wrong row and no loss. `status` gave up too soon on a stuck member. | For the commits that it names. |
| [promise-check-with-racks](promise-check-with-racks.md) | Do the promises hold with racks, three copies and scouts? | No wrong row and no loss. `--if-changed` could skip points, and a lost stand-in failed a job. | For the commits that it names. |
| [promise-check-with-notice](promise-check-with-notice.md) | Do the promises hold with notice, priorities and resumed jobs? | No wrong row. Two hosts could leave with both copies of a file that was confirmed after their notice, which is mended. | For the commits that it names. |
| [earlier-promise-checks](earlier-promise-checks.md) | What did earlier runs of that check find? | Their seeds, faults and counts. | For the commits that it names. |
| [bugs](bugs.md) | What did the fault tests find? | Each bug, its cause, and the test that holds it. | Yes. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes after `6ea3dbd` cost? | `ingest` takes twice as long, and a job no longer. | For the commits that it names. |
| [changing-inputs](changing-inputs.md) | What if an input changes between two reads? | Each file's version is pinned, and checked after every read. | Yes. |
| [silent-wrong-answers](silent-wrong-answers.md) | Can exact lists still mislead? | Yes: by hashes, by the type of ids, and by a lenient `verify`. All are mended. | Yes. |

## Bugs

One entry for each bug that was found at or after `6ea3dbd`: how it showed, its cause, its fix, its test and its cost. [The README](../README.md#known-issues) lists those that are still open,
and [cost-of-the-fixes](cost-of-the-fixes.md) times them all together.

### Wrong answers

- [Members that were only cut off went on with the old catalog](bug-cut-off-members-acknowledge.md)
- [A retry answered from a batch that had been dropped](bug-retry-answered-from-a-dropped-batch.md)
- [One member of the user's etcd was believed if few were listed](bug-one-listed-member-believed.md)
- [A damaged member of etcd was served for ever](bug-damaged-etcd-member.md)
- [A damaged leader of etcd could outvote the good member](bug-damaged-leader-outvotes.md)
- [One damaged record in etcd could change a job's answer](bug-damaged-record-believed.md)
- [One damaged record could shorten a listing, change a retry, or stop a node's repairs](bug-damaged-record-listed.md)
- [A damaged pin or dropped batch could change what a job read](bug-damaged-dropped-record.md)
- [A purge or a drop could make one member's damage last](bug-damage-outlives-its-member.md)
- [A command could copy one member's damage to all](bug-records-without-checksums.md)
- [One member's word decided what a job computed](bug-one-member-decided-a-job.md)
- [Damage that no member could outvote changed a job's answer](bug-lone-member-decided-a-job.md)
- [An earlier release's job could not be finished, and ingests starved a submission](bug-earlier-jobs-refused.md)
- [A damaged member of etcd could acknowledge what no other recorded](bug-member-acted-alone.md)
- [A damaged member of etcd was believed by whoever reached no other](bug-lone-member-believed.md)
- [A damaged record of a job could change its k or its metric](bug-damaged-job-record.md)
- [A damaged result was read, or taken for a commit](bug-damaged-result-read.md)
- [A doubled slash in a URL changed the input](bug-doubled-slash.md)
- [A kept time of 9999-12-31 became one of 1816](bug-far-int96-times.md)
- [Files of a folder were left out without a word](bug-files-left-out.md)
- [A link in a folder had its files read twice](bug-files-read-twice.md)
- [A kept value could add a row to the CSV of outliers](bug-forged-csv-row.md)
- [A dropped column of an Iceberg table was searched](bug-iceberg-name-mapping.md)
- [A kept struct of a table was read under the names in its file](bug-kept-struct-old-names.md)
- [After a restore, jobs ran before the catalog was whole](bug-jobs-before-the-catalog-is-whole.md)
- [A point beside two dense groups lost a true neighbour](bug-lost-neighbour.md)
- [A write through a memory map changed the input unseen](bug-mapped-write.md)
- [Groups of near-duplicates were miscounted](bug-miscounted-groups.md)
- [A stale ETag was taken for a file's version](bug-stale-etag.md)
- [A corrected batch with null keys was taken for a repeat](bug-null-keys-correction.md)
- [Some Delta Lake and Iceberg tables were misread](bug-misread-tables.md)
- [A table whose log was out of reach was read with its deleted rows](bug-log-out-of-reach.md)
- [A Delta commit that was cut at the end of a line was taken for whole](bug-cut-delta-commit.md)
- [An incomplete Delta checkpoint hid a cut commit](bug-incomplete-delta-checkpoint.md)
- [A cut Iceberg manifest was read as a smaller one](bug-cut-iceberg-manifest.md)
- [Requests for a private store went to Amazon](bug-private-store-went-to-amazon.md)
- [A table with the logs of two formats was read by the stale one](bug-table-with-two-logs.md)
- [A file added to a folder named like a version went unnoticed](bug-version-like-folder.md)
- [A Delta table with UniForm's second log was refused](bug-uniform-refused.md)
- [An old export answered for the job of its name](bug-old-export-answers.md)
- [After a restore of the user's own etcd, a job left out an acknowledged batch](bug-own-etcd-restored-unnoticed.md)
- [A new node could hide a restore of the user's own etcd to before the upgrade](bug-own-etcd-restore-hidden.md)
- [A job that was cancelled just after a restore of the user's own etcd left out a batch](bug-cancelled-across-own-restore.md)
- [Damaged Parquet pages were read on Ray, in tables and for keys](bug-page-checksums.md)
- [A pandas index of ids was replaced by row numbers](bug-pandas-index.md)
- [Ids, masks and repeated features of data in memory were passed over](bug-ids-and-masks-lost-in-memory.md)
- [Files whose names are not UTF-8, and ids that are durations, could not be verified](bug-odd-names-and-durations.md)
- [Kept values came from folders' names, not from the table](bug-partition-values.md)
- [Some paths led to other files than they name](bug-path-led-elsewhere.md)
- [A full disk or a kill left part of the list of outliers](bug-list-left-in-part.md)
- [A list that was replaced could gain readers, or fail where it had been written](bug-replaced-list-rights.md)
- [The nightly script left out the late part of a feed](bug-feed-grew-after-ingest.md)
- [Repeated keys were accepted](bug-repeated-keys.md)
- [Rows without ids were added twice if they came in another order](bug-reordered-rows-without-ids.md)
- [Two ingests at once could add the same rows in two orders](bug-reordered-rows-at-once.md)
- [A pandas series was refused beside a batch whose own ids ran from 0](bug-series-refused-beside-own-ids.md)
- [A damaged report was believed](bug-report-without-checksum.md)
- [Large integers were rounded twice](bug-rounded-twice.md)
- [`kestrel.knn(scores=True)` returned rows that it had never read](bug-scores-from-lost-files.md)
- [Two runs shared one stage, and committed a part or a mixture](bug-shared-stage.md)
- [`--fsync` did not sync the folders that were made for `OUT`](bug-parents-not-synced.md)
- [On Ray, new input got the old result](bug-stale-result-on-ray.md)
- [Files that Spark had never committed were read as input](bug-uncommitted-spark-files.md)
- [Some kept values changed their type, or were not found by `where`](bug-where-and-types.md)
- [`--where` missed nulls, negative zeros and some NaNs](bug-where-missed-nulls-and-zeros.md)
- [`--where` refused some values as `outliers` lists them](bug-where-refused-listed-values.md)
- [An option that was given twice kept only its last value](bug-repeated-option.md)

### Lost data

- [`status` counted the copies of a host that had just been lost](bug-status-trusted-a-lease.md)
- [`status` counted files that had gone from under a running node](bug-status-counted-vanished-files.md)
- [The scrub read the page cache, and never saw a disk decay](bug-scrub-read-the-cache.md)
- [`status` showed healthy nodes as silent on a crowded machine](bug-crowded-nodes-shown-silent.md)
- [A job committed copies on a host that had just been lost](bug-commit-counted-a-silent-holder.md)
- [The copies of orphans were neither counted nor repaired](bug-status-vouched-for-orphans.md)
- [Orphans were not scrubbed](bug-orphans-not-scrubbed.md)
- [`adopt --all` could prefer a batch that was never acknowledged](bug-cut-short-batch-adopted-first.md)
- [A dead disk under a running node counted as a copy for ever](bug-dead-disk-counted.md)
- [A decision made before a restore was carried out after it](bug-decision-outlives-a-restore.md)
- [A deletion by an earlier release looked just like damage](bug-deletions-without-tombstones.md)
- [`drain` left a node's orphans behind](bug-drain-leaves-orphans.md)
- [`drain` waited for ever, in silence, if no node would take a file](bug-drain-waited-for-room.md)
- [`drain` counted corrupt copies, and waited for ever for lost ones](bug-drain-counted-corrupt-copies.md)
- [`drain` passed over a last copy that the catalog no longer listed](bug-drain-passed-over-unlisted-copies.md)
- [A stand-in gave up its copies for those of a node that had just been drained](bug-spare-removed-after-a-drain.md)
- [Labels were saved late, and neither checked nor repaired](bug-late-labels.md)
- [The collector took a missing key for leave to delete](bug-missing-key-deletes-a-batch.md)
- [A repeated ingest said "stored on two hosts" of a batch that no disk had](bug-repeated-ingest-unconfirmed.md)
- [Two nodes could be given one folder](bug-shared-node-folder.md)
- [A paused sweeper deleted a committed result](bug-sweeper-deleted-commit.md)
- [A sweeper's mark brought back a large file, or left its parts in the bucket](bug-brand-in-parts.md)
- [One unreadable file made a returning node disown its whole folder](bug-unreadable-file-hides-folder.md)
- [A URL of an unknown kind became a local folder](bug-url-became-folder.md)
- [An `OUT` with `~`, `%20` or a URL inside went elsewhere than it said](bug-out-taken-literally.md)
- [A job committed files that had vanished since they were confirmed](bug-vanished-before-commit.md)

### Security

- [An empty token admitted anyone](bug-empty-token.md)
- [A token that was all zero bytes admitted anyone who guessed so](bug-zeroed-token.md)
- [Idle strangers could lock everyone out of a store](bug-idle-strangers.md)
- [A link planted at the stage's name had its target emptied](bug-planted-stage-link.md)
- [A stranger who took a host's folder in `/tmp` could have any process killed, or get a key](bug-run-folder-taken.md)
- [Ray's start made a host's folder again, open to all](bug-run-folder-made-open.md)
- [A stranger could make a Ray worker empty a private folder](bug-ray-scratch-link.md)
- [A reader could stall etcd](bug-reader-stalls-etcd.md)
- [A reader's unread downloads stopped every job](bug-unread-downloads.md)

### `verify`

- [`verify` failed once a host was appended](bug-verify-appended-host.md)
- [`verify` passed neighbours that were no ids, and broke down on other malformed columns](bug-verify-cast-columns.md)
- [`verify` named whichever fault a worker found first](bug-verify-first-error.md)
- [One full disk ended `verify` with exit 1](bug-verify-full-disk.md)
- [`verify` hung on links in a result, and took a matrix beside it for rows](bug-verify-listed-more-than-readers.md)
- [`verify` passed kept values of another type](bug-verify-kept-types.md)
- [`verify` killed the workers of small nodes](bug-verify-memory.md)
- [`verify` crashed while loading arrays on threads](bug-verify-np-load.md)
- [An outage during `verify` hung every later `drain`](bug-verify-open-folder.md)
- [`verify` passed a result in which one id had two rows](bug-verify-repeated-id.md)
- [One stuck read hung every `verify`](bug-verify-stuck-node.md)
- [`verify` took a stuck worker's other threads for progress, and never ended](bug-verify-took-background-for-progress.md)

### Replication and memory

- [A bot across a border took four times `--memory`](bug-bot-across-a-border.md)
- [Millions of tiny groups of near-duplicates outgrew `--memory`](bug-cut-groups-outgrow-memory.md)
- [Every repeated vector took memory in the coordinator](bug-groups-outgrew-the-coordinator.md)
- [On whole numbers and categories, a job copied three times its forecast](bug-forecast-missed-exact-ties.md)
- [With `--regions`, optional copies had no limit](bug-fixed-regions-had-no-limit.md)
- [With long lists, a theft took an undisturbed job over its limit](bug-helpers-long-lists-broke-the-limit.md)
- [A dense group inside a cloud took six times `--memory`](bug-hubs-that-tie.md)
- [Long kept text overran `--memory`, and beyond 2 GiB failed the job](bug-long-kept-text.md)
- [One lost node made every region fetch its points twice](bug-one-loss-doubled-the-shuffle.md)
- [Among a few regions, one sender's sketches took more than `--memory`](bug-one-sender-outgrew-memory.md)
- [Spare copies took an undisturbed job over its limit, and an overrun had no bound](bug-optional-bytes-broke-the-limit.md)
- [Long lists with neighbours in other regions took nine times `--memory`](bug-pairs-abroad-overran-memory.md)
- [Planning for wide vectors outgrew `--memory`](bug-probes-outgrew-memory.md)
- [The planner's sample outgrew a small `--memory`](bug-sample-outgrows-memory.md)
- [A job in one process failed with "malformed block of Probes"](bug-probe-without-probes.md)
- [A wide region of sixty segments passed `--memory` by a few percent](bug-region-sample-outgrew-memory.md)
- [A small worker outgrew its memory while it planned](bug-small-worker-outgrew-memory.md)
- [Queries that insisted on too little memory were cut into millions of parts](bug-queries-in-millions-of-parts.md)
- [Queries among repeated vectors took seven times `--memory`](bug-queries-among-repeats.md)
- [The reported replication left out what earlier coordinators and runs had spent](bug-report-forgot-earlier-turns.md)
- [Enough losses in one job take it over its limit on replication](bug-several-faults-pass-the-limit.md)
- [Losing the host of Ray's head repeated the whole shuffle](bug-lost-head-repeated-the-shuffle.md)
- [Held inputs hid lost outputs, and could fill a disk](bug-held-inputs-hid-outputs-and-filled-a-disk.md)
- [A node that was slow, hung or full cost up to three times the bytes of a dead one](bug-half-dead-node-cost-three-losses.md)
- [Helpers spent the room that the next loss needed, and each coordinator renewed the allowance](bug-recovery-spent-the-next-reserve.md)
- [A retry was planned, and bought time, as if nothing had been spent](bug-retry-ignored-what-was-spent.md)
- [A coordinator went on with the files that another release's tasks had written](bug-takeover-across-releases.md)
- [Coordinators that only made lost work good counted towards a job's failure](bug-redone-work-was-no-progress.md)
- [Lists that end among ties took four times `--memory`](bug-reverse-matches-outgrew-memory.md)
- [Regions of about k points took four times `--memory`](bug-short-regions-outgrew-memory.md)
- [A job ended over its limit on replication without a word](bug-silent-overrun.md)
- [One killed worker could multiply replication, with no file lost](bug-tasks-left-their-state.md)
- [On fewer than 20 hosts, the plan kept too little room for the loss of one](bug-too-little-room-for-a-host.md)
- [Small regions crowded on some hosts, so losing one cost more than the plan had room for](bug-small-regions-crowded-on-a-host.md)
- [Past 1,536 regions, most got no points](bug-many-regions-left-empty.md)
- [One probe could cut every region into segments](bug-one-probe-made-segments.md)
- [Points that tied on a cut all went to one segment](bug-uneven-segments.md)

### Hangs, outages, crashes and false refusals

- [A member of etcd could move to a host that the others did not know](bug-appended-hosts-and-etcd.md)
- [A backup that was taken under an alarm could not be restored](bug-backup-under-an-alarm.md)
- [A member of etcd that was seen to differ went on for minutes](bug-damaged-member-found-late.md)
- [The nodes of a cut-off host could succeed each other as coordinator](bug-cut-off-host-kept-the-seat.md)
- [The order of a dictionary passed for a change of values](bug-dictionary-order-conflict.md)
- [Narrow dictionaries inside a kept column failed the job](bug-narrow-dictionaries.md)
- [`verify` held every matrix file open](bug-verify-open-matrices.md)
- [After a restore, a dropped batch stayed short of copies](bug-dropped-batch-short-after-restore.md)
- [A damaged member kept a third from returning](bug-damaged-member-kept-another-out.md)
- [After a restore, a host went on following the old head of Ray](bug-head-with-the-same-epoch.md)
- [The promise check waited for ever for strace](bug-check-waited-for-strace.md)
- [The fault check left a killed host off](bug-check-left-a-host-off.md)
- [A reader never got past a silent first host](bug-reader-stopped-at-a-silent-host.md)
- [On Ray, a starved job was given up as hung](bug-starved-job-given-up.md)
- [A sound Parquet file with empty pages was called damaged](bug-empty-pages.md)
- [An upgraded host broke the others' supervisors](bug-etcd-report-fields.md)
- [A damaged name of the field `leaving` was read as an empty list](bug-leaving-field-damaged.md)
- [A run that failed in its commit left its rows](bug-failed-commit-left-rows.md)
- [A job ran again and again if no disk could sync](bug-failed-fsync-repeated-the-job.md)
- [The marker of a folder in a bucket was taken for a Parquet file](bug-folder-markers.md)
- [Another cluster's folder passed for a restore](bug-foreign-etcd-folder.md)
- [So did the empty marker that an earlier release left on its spare host](bug-foreign-empty-marker.md)
- [A forked process hung on its first call to a cluster](bug-forked-client.md)
- [A child that was forked beside a running job could hang or crash](bug-forked-beside-a-job.md)
- [A child that was forked during an import hung on its first job](bug-forked-during-an-import.md)
- [The port on which etcd is founded could be taken first](bug-founding-port-taken.md)
- [The promise check's paced gate could starve a process](bug-gate-starved-a-process.md)
- [Five fault tests had become less strict](bug-fault-tests-less-strict.md)
- [A test of stealing lost a race with its own second look](bug-stealing-test-looked-twice.md)
- [Pinned seeds of the simulation no longer reached their bugs](bug-pinned-seeds-drifted.md)
- [One damaged member of etcd failed a job, although two were well](bug-damaged-member-failed-a-job.md)
- [One member's damage to a record without a checksum failed a command, or was believed](bug-unchecked-records-believed.md)
- [A record of etcd that was no longer JSON was called a bug](bug-unreadable-record.md)
- [A job's record that no member could read had every run wait without a word](bug-unreadable-job-stopped-the-queue.md)
- [A job that could not succeed was handed from coordinator to coordinator for ever](bug-job-handed-on-for-ever.md)
- [Keeping a tensor, or text within a list, failed after the search](bug-kept-tensors-and-views.md)
- [An orphan that no disk held blocked its job's id for ever](bug-lost-orphan.md)
- [`orphans copy` left part of a copy, and synced nothing](bug-orphan-copied-in-part.md)
- [A job began again from round 0 if the plan's receipt was lost](bug-lost-plan-receipt.md)
- [A job went on beside the files of another plan](bug-second-plan-in-one-folder.md)
- [A task that hung on every worker gave no reason, and took hours to fail](bug-task-hung-on-every-worker.md)
- [The nightly script never recovered from full disks](bug-nightly-script-never-frees-disks.md)
- [NumPy's numbers and unaligned ids raised bare errors](bug-numbers-of-other-types.md)
- [A NumPy integer for `top` wrapped around](bug-top-wrapped-around.md)
- [One cut link or full disk failed a job, if its host had several nodes](bug-one-sick-host-failed-the-job.md)
- [A nearly full disk under the coordinator got every job refused](bug-one-small-disk-refused-every-job.md)
- [`outliers()` crashed when each list held only the point itself](bug-outliers-of-self-alone.md)
- [One kept value could stop `outliers` and `report`](bug-one-value-stopped-the-list.md)
- [A panic in a job's progress left the cluster with no coordinator](bug-panic-ended-all-coordinators.md)
- [Planning ignored Ctrl-C and SIGTERM](bug-planning-ignored-interrupts.md)
- [An absent Ray head outlasted `--wait`](bug-ray-absent-head.md)
- [A lost Ray head ended the driver with exit 1, and left its rows](bug-ray-lost-head.md)
- [Ray refused input that one process takes](bug-ray-refuses-input.md)
- [A Ray worker's scratch outlived its node's reboot](bug-ray-scratch-left.md)
- [SIGTERM gave a Ray driver exit 15 and a native stack](bug-ray-sigterm.md)
- [A stuck task on Ray outlasted `--wait`](bug-ray-stuck-task.md)
- [An export took minutes to say that the cluster was down](bug-readers-waited-in-turn.md)
- [An orphan that was a second copy stopped every job once its twin was dropped](bug-second-copy-stopped-jobs.md)
- [A worker that died while it started left its node without one for five minutes](bug-worker-died-while-starting.md)
- [A lookup waited out silent nodes one file after another](bug-lookup-waited-file-by-file.md)
- [Two drains that were both refused stopped every ingest](bug-refused-drains.md)
- [A cold start waited for a retired host](bug-retired-control-host.md)
- [A small job waited for ever on one stuck `fsync`](bug-small-job-waited-on-one-fsync.md)
- [The first call to a replaced host failed on the old connection](bug-stale-connection.md)
- [`status` did not say that only a restore could help](bug-status-omits-restore.md)
- [One stuck disk hung ingest, export, verify and repair](bug-stuck-disk-hangs.md)
- [One stuck disk stopped Ray's head, and so failed a job](bug-stuck-disk-stopped-the-head.md)
- [A host with a stuck disk won Ray's head, and never started it](bug-stuck-host-won-the-head.md)
- [Hundreds of machines overloaded etcd](bug-ingest-overloaded-etcd.md)
- [Control hosts of one core, among 400](one-core-control-hosts.md)
- [One stuck disk under etcd stopped the whole cluster](bug-stuck-etcd-disk.md)
- [An etcd that could not start was taken for a bad disk](bug-etcd-taken-for-a-bad-disk.md)
- [A cluster founded on etcd 3.5.16 did not start on 3.6](bug-etcd-3-5-learners.md)
- [Two tests copied a node's folder while the node changed it](bug-test-copied-a-live-disk.md)
- [A job of four points was warned of its replication](bug-tiny-job-warned.md)
- [A host that no other could reach failed jobs of long tasks](bug-unreachable-host-failed-long-jobs.md)
- [A server outlived its supervisor with no record](bug-unrecorded-server.md)
- [The store's tests ran at idle priority, and took a starved peer for a dead one](bug-store-tests-starved.md)
- [A shard without its repeats could lie in one rack](bug-stand-ins-in-one-rack.md)

## Earlier names

Entries keep the words of their time. The code now says:

| Then | Now |
|---|---|
| site, terrain, crowd | weighted sample, density model, candidates |
| visit | remote query |
| wall, haven | a cell's face, or the half-space that bounds it; inradius |
| knot, fence, lodger | dense core, bounding ball, overflow cell |
| pile, surplus | group of duplicates, its excess |
| in the search: cell, visitors | patch, active queries |
| glimpse, reserve | presample, probe sample |
| mail, correspondents | shuffle blocks, dependencies |
| facts, tally | task output, metrics |
| race, rival | speculation, speculative attempt |
| podium, traveller, shelf | top two, sent point, scratch |
| `crates/job`, `crates/plan/src/partition` | `crates/runtime`, `crates/partition` |
