# The journal

Each entry is one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Entries
keep the figures and the words of their day. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is, and the tables below say
what still stands. To follow the method, read [prior-work](designs/prior-work.md), [half-depth-exchange](designs/half-depth-exchange.md) and
[one-region-for-each-node](designs/one-region-for-each-node.md).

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
| [prior-work](designs/prior-work.md) | What do we take from PkNN and PGBJ? | Search at home first, and bound by bisectors; but give each point its own radius. | Mostly. Support is now pushed, by a rule for each pair of regions. |
| [half-depth-exchange](designs/half-depth-exchange.md) | How can regions complete each other's lists in half the bytes? | Send one end of each pair, a few bits at a time, and search in both directions. | Yes, as the next two entries amend it. |
| [fewer-bytes](designs/fewer-bytes.md) | What is left to save in that exchange? | Shrink the radii at both ends before a point goes whole. | Yes. |
| [exchange-proof](designs/exchange-proof.md) | Do ranks by side and helpers with light copies keep the exchange exact? | Yes, under the conditions that it lists. A second reading added three. | Yes. The next two entries build on it. |
| [light-copies](designs/light-copies.md) | What does it cost to help a region from a rounded copy? | 17 bytes a point for the copy, and 35 to 38 for its leads. The owner is left 7 to 14% of the work. | Yes. |
| [shallow-pairs](designs/shallow-pairs.md) | Can each shallow pair be tested once? | Ranks by side take 14 to 17% off `match`, but add 0.02 to 0.03 to replication. | Yes. |
| [sketch-precision](designs/sketch-precision.md) | How can a sketch cost less time and fewer bytes? | Make it finer the likelier it is to survive, balance by sides, and send near duplicates once. `match` takes 0.74 of its time. | Yes. The aim for bytes is probably missed. |
| [spanning-trees](designs/spanning-trees.md) | How far is each message from its entropy? | Code sketches along spanning trees, and answers by the rough distances. What crosses borders is 7 to 8% shorter. | Yes. |
| [cones](designs/cones.md) | Can a far sketch be coarser for the same search? | Tell only the part of its error that can hide a neighbour. That saves 2 bytes a point. | Yes. |
| [second-reading-of-cones](measurements/second-reading-of-cones.md) | Why had two jobs of one seed other digests? | Their processors made other inputs. No lost neighbour was found, and two weakened tests were mended. | For the commits that it names. |
| [balance](designs/balance.md) | How can regions have equal work without copying an index? | Choose all the borders' rules together. | The method does. It now evens out hosts, and early and late senders are gone. |
| [even-hosts](designs/even-hosts.md) | How can the rules follow the hosts' real speeds? | Record the measured pace once, and treat it as input. | Yes. |
| [segments](designs/segments.md) | How can a region be larger than its node's memory? | As several indexes, which a receiver searches in turn. | Yes. |
| [exchange](designs/exchange.md) | How did regions complete each other's lists at first? | Sketch every visit, shrink the radii, and lend the missing bits. | No: replaced by half depth. |
| [direct-exchange](designs/direct-exchange.md) | What can spare bytes buy? | Whole points, in one pass. | The choice and its budget do. The protocol was replaced. |
| [codec](designs/codec.md) | How few bytes can a point travel in? | Predict it from its neighbours and its own earlier coordinates. | Yes. |
| [settling-early](designs/settling-early.md) | How can a late death cost little? | Store a row as soon as its ball touches no other region. | For regions of one part. Larger ones rely on lent cores and stealing. |
| [outlier-scores](designs/outlier-scores.md) | Which score survives near-duplicates? | The rarer of a far and a local measure. | Yes. |
| [frauds-beside-bots](designs/frauds-beside-bots.md) | Why did a fraud beside a bot score last? | A third measure, and no vouching by suspects. | Yes. |
| [one-bot-one-group](designs/one-bot-one-group.md) | How does a bot that no lists link become one group? | Keep the vector of each set's lowest id, and merge the sets that lie together. | Yes. |
| [questions-on-the-nodes](designs/questions-on-the-nodes.md) | Where do an analyst's questions, and the search for repeated ids, run? | In the stores, beside the files. | Yes. |
| [night-to-cards](designs/night-to-cards.md) | Whose points are in a group, and how are late points and repeated ids handled? | Runs and counts in the scores' footers; shards without the repeats. | Yes. |
| [library](designs/library.md) | How do cosine, queries and arrays fit in? | As a way of reading, as stages of their own, and as a sink for rows. | Yes. |

## The planner

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [regions](designs/regions.md) | Where should borders run? | Around dense cores, then along gaps, then between balanced pivots. | The tree and its bounds do. Tiles and the polish are gone. |
| [forecast](designs/forecast.md) | Can replication be known before any point moves? | Yes, by counting what a few thousand probes would send, given their true neighbours. | Yes. It also has the planner's rule. |
| [equal-work](designs/equal-work.md) | Can the plan even out the regions, and why was its forecast low? | Charge each region for its own crossings, and keep the probes out of the descent. | By counts and a model. |
| [balance-or-forecast](measurements/balance-or-forecast.md) | Why did 400 machines send 0.27 more than forecast? | About 0.05 for `balance`, and the rest is the forecast's error. | As an estimate. |
| [one-region-for-each-node](designs/one-region-for-each-node.md) | How is connected data cut for 400 nodes? | By one diagram, whose walls move to where few balls cross. | Yes, but [forecast](designs/forecast.md) replaced its model of bytes. |

## The search inside a region

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [search](designs/search.md) | How can an exact search be fast? | Batches of queries, local axes, and integer arithmetic with a proved margin. | In outline. The next three rebuilt much of it. |
| [dense-regions](designs/dense-regions.md) | Why was a dense region slow, above all on AVX2? | Its bytes were too coarse, and its cells overlapped. | Yes. |
| [join-and-planes](designs/join-and-planes.md) | How cheap can the exchange's range join be? | Planes rule out more than boxes, but both aims were missed. | Yes. |
| [planes-for-groups](designs/planes-for-groups.md) | Where can the join lose more of its time? | Planes for whole groups, and k-means leaves: 0.6 of the time in a large region. | Yes. |
| [screen](designs/screen.md) | What is left to save on AVX2? | A first test on fewer coordinates, which sets its own width: a tenth to a seventh of the join. | Yes. |
| [compact-blocks](designs/compact-blocks.md) | Can a join test fewer pairs? | Sorted queries, in blocks that end at gaps: 0.80 to 0.89 of the join, and 0.95 of the home search. | Yes. |
| [wide-product](designs/wide-product.md) | How can wide embeddings be searched fast? | A product of bytes over each pair once, on the leading axes, with reaches that are guessed and then checked. | Yes. |
| [cheaper-walk](designs/cheaper-walk.md) | Can `sketch` find its crossings in half the time? | Nearly: choose faces without coordinates, prove a wall only where it matters, and read depths off the scores. | Yes. |

## Scheduling and recovery

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [scheduling](designs/scheduling.md) | How is any order of failures handled? | Each step works out afresh what is still needed. | Yes. The rule for slow nodes changed in [many-nodes](measurements/many-nodes.md). |
| [recovery](designs/recovery.md) | What does a late death cost? | A serial chain, which pings, correspondents and spare copies shorten. | The means do. The figures are of the earlier exchange. |
| [stealing](designs/stealing.md) | What evens out one region on each node? | Copies of its index, so that idle nodes can take parts. | The copies do. The next three entries replaced its allowance and its keepers. |
| [lending-cores](designs/lending-cores.md) | How can idle nodes help without a copy? | They lend their cores to their host's busy nodes, even in the middle of a task. | Yes. |
| [replication-budget](designs/replication-budget.md) | How much may a job copy to save time? | What a projection from its measured bytes leaves under the limit. | Yes. |
| [owners-and-helpers](designs/owners-and-helpers.md) | How is the scheduler divided, and what makes a death cheap? | A region's task runs only where all its state is. Lost regions go to different hosts. | Yes. With one node to a host, a death still costs more than the aim. |
| [scouts](designs/scouts.md) | How can an idle machine take work from another machine? | It searches a light copy of the region, and the owner sifts its leads. | Yes. |
| [replay](designs/replay.md) | Can the simulation show what 400 separate machines did? | Yes, from their report: `match` to within 1%, and a loss to within 7%. It has the baseline for losses, racks and 1,000 machines. | Yes. |
| [cheap-steps](designs/cheap-steps.md) | Why did a step of the schedule take 17 ms at 400 machines? | Garbage collection, and walks over every file. It now takes a quarter of that. | Yes. |
| [first-minute](designs/first-minute.md) | Why did 400 machines start slowly, and wait at the end? | A ping's limit of one second, a blind limit on `plan`, and a second copy that was sent last. | Yes, but the remedies are untimed. |
| [etcd-load](designs/etcd-load.md) | On what did etcd's leader use 0.6 of a core? | Idle clients' checks, renewals and probes. They now take 0.24. | Yes. |
| [verify-at-scale](designs/verify-at-scale.md) | How can `verify` end in 200 s on 400 machines? | A sieve in float32, relays in its join, and small shares. | As an estimate. |

## Storage and the cluster

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [store](designs/store.md) | Where do files live? | In checksummed Arrow files, served over Flight. | Yes. |
| [ingest](designs/ingest.md) | What makes an ingest safe to repeat, and even? | A batch is known by its contents, and shards take slots on a ring. | Yes. `verify` has since grown. |
| [garbage-collection](designs/garbage-collection.md) | How can deletion never lose a file? | It rests on states that cannot be left, and never on a clock. | Yes, as [backup](designs/backup.md) amends it. |
| [confirmed-holders](designs/confirmed-holders.md) | What if a disk is replaced just before a commit? | The transaction compares every holder's membership. | Yes. |
| [racks](designs/racks.md) | How do files outlive a rack, and what if a result is lost all the same? | One rule keeps copies in two racks, within copysets of four hosts. A second job makes a lost result again. | Yes. |
| [notice](designs/notice.md) | What can a host save in 30 s? | All its finished work. A tenth of the hosts cost 5 to 12% more time in the simulation of a recorded job, and about 0.3 of replication. | Yes. |
| [resumed-jobs](designs/resumed-jobs.md) | How does a stopped job keep its work, and an urgent one go first? | Its folder stays open under a mark, and its next run is a takeover. | Yes. |
| [ray-and-etcd](designs/ray-and-etcd.md) | Why these two, and at what cost? | Calls and consensus are not our idea. A node idles at about 100 MiB. | Yes. |
| [layout](designs/layout.md) | How is the Python package divided, and what can go? | In layers that a linter holds. Little: `ray start` costs 25 times the memory. | Yes. |
| [etcd-disks](designs/etcd-disks.md) | What if a member returns with an old disk? | The others commit without it first, or all compare their logs. | Those rules do. Its marks and spare hosts are gone. |
| [etcd-members](designs/etcd-members.md) | May members found etcd, or move, by themselves? | No. Both are an operator's commands. | Yes. |
| [vouching](designs/vouching.md) | Where is an operator's word for a disk kept? | In the memory of the supervisors that were running. A file could come back with an old disk. | Yes. |
| [one-format](designs/one-format.md) | How do old catalogs open without branches throughout? | One migration, by the vote of two members, and fixtures that old releases stored. | Yes. |
| [backup](designs/backup.md) | How does a restore keep newer files? | A folder that the catalog never knew is an orphan, and not garbage. | Yes. |
| [fencing](designs/fencing.md) | What keeps a replaced catalog from coming back? | A generation in every transaction, and a cold start that hears from every control host. | Yes. |
| [credentials](designs/credentials.md) | How is a credential revoked? | By replacing the certificate authority too. | Yes. |
| [resumed-ray-jobs](designs/resumed-ray-jobs.md) | How does a job on the user's Ray outlive its driver, and grow? | A detached keeper owns the workers. Pending actors ask the autoscaler. | Yes. |
| [own-ray](designs/own-ray.md) | Can a job run on the user's Ray and bucket? | Yes, with the same schedule, and a manifest for its commit. | Yes. |
| [bucket-commit](designs/bucket-commit.md) | What if files are removed under a commit, or an upload never returns? | A manifest counts only while its files are there, and it is the one commit to a bucket. Slow uploads are raced. | Yes. |
| [commit-marker](designs/commit-marker.md) | How can a sweeper be paused, and files be removed, without a loss? | A manifest counts only while its run's marker is there, so that marker stays. | Yes. |

## Input and output

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [reading-input](designs/reading-input.md) | How is a slice of a huge Parquet file read? | By its page headers, without expanding levels. | In part: the library now decodes the pages. |
| [result-encoding](designs/result-encoding.md) | How is a row stored? | As ordinary Parquet, in pages that we lay out. | Yes. |
| [deletions](designs/deletions.md) | Which hand-written code and special paths earn their lines? | The page writer and the special paths do. The page decoder did not, and went. | Yes. |
| [kept-columns](designs/kept-columns.md) | How do other columns reach the outliers? | They stay beside their batch, and the reader joins them. | Yes. |
| [columns-by-name](designs/columns-by-name.md) | Which column is the id, which are features, and in what order are they and the files? | They go by name, in any case. A batch records its features' names. What is ambiguous is refused. | Yes. |
| [one-process](designs/one-process.md) | What does `kestrel knn` spend beside the search? | Mostly fresh memory. Several small regions can beat one. | The choices do. The figures are old. |
| [float64](designs/float64.md) | How can float64 be answered exactly by a float32 search? | Rank a few more candidates in float64, prove each row by the rounding's error, and search the others again. | Yes. |
| [index-and-radius](designs/index-and-radius.md) | How do a saved index, a radius, small calls and CSV fit in? | Store only the points; bound the join; skip the plan; convert to Parquet. Small calls still lose to the peers. | Yes. |
| [small-calls](designs/small-calls.md) | Why does a search of two points take milliseconds? | Threads and a folder. Keeping the first and deferring the second takes 1,000 × 3 from 5.4 ms to 3.3. | Yes. |
| [memory](designs/memory.md) | Why did a job take twice its `--memory`? | Freed memory that was kept, columns for wide vectors, and pairs held twice. | Yes. |

## Scale

These five are one story, in this order. All ran `cards`, with the earlier exchange.

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [scale](measurements/scale.md) | What can one machine show of 400 nodes? | That the job finishes, and that connections are the main cost. | As history. |
| [separate-machines](measurements/separate-machines.md) | What breaks on real machines? | A connection for each pair of nodes stops a job at 1,000. | As history. |
| [many-nodes](measurements/many-nodes.md) | What mends that? | Relays, tasks at low priority, and a fairer test of slowness. | Yes. |
| [full-load-plan](measurements/full-load-plan.md) | What in the geometry slows a large job? | Far outliers, and regions that each wait for all the others. | For clustered data. |
| [full-load](measurements/full-load.md) | Does the full load run? | Yes, in 57 s with a host lost. Scaling misses its aim. | For the commits that it names. |

[full-load-ledger](measurements/full-load-ledger.md) is the sequel, on connected data at `837c534`: 1,219 s and a replication of 2.16, which miss the aims.
[full-load-balanced](measurements/full-load-balanced.md) came next: 543 and 686 s, at 1.91 and 1.94.
[even-hosts](designs/even-hosts.md) is the latest: 426 s at 1.92, 548 s at 1.98, and 431 s at 3.21.

## Measurements and checks

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [baseline](measurements/baseline.md) | How long did the main job take at first? | About 30 s at `77ef612`, and about 21 s later. | For the commits that it names. |
| [against-7134446](measurements/against-7134446.md) | Is `837c534` faster than `7134446`? | 1.6 times as fast on `ledger`, and slower on `cards`. | For the commits that it names. |
| [against-9dd3fd9](measurements/against-9dd3fd9.md) | Does `5478033` take a fifth less CPU time than `9dd3fd9`? | No: a tenth less on `ledger`. `cards` still takes 5 to 16% more than at `7134446`. | For the commits that it names. |
| [against-08b52fe](measurements/against-08b52fe.md) | Did the fixes after `08b52fe` slow the main job? | No: 91 s against 95 at 30M. Another seed shows the full load's failure cheaply. | For the commits that it names. |
| [shorter-ci](designs/shorter-ci.md) | How does CI fit in twenty minutes? | By running its parts side by side, with cores set aside for the fault seeds. | Yes. |
| [closing-passes](designs/closing-passes.md) | Where does the time after `match` go? | To uneven second copies and to serial stretches. A silent old connection is now replaced. | Yes. |
| [four-hundred-machines](measurements/four-hundred-machines.md) | What does the full load take on 400 separate machines, with scouts? | 633 s at 1.88 through one loss, which is 2.4 times the even time. | For the commits and processors that it names. |
| [owner-stages](designs/owner-stages.md) | Why do the stages after `match` take five times their CPU time? | The slowest machine ends each. They now miss the cache less, and busy nodes take no second copy. | Yes; not yet timed on a cluster. |
| [figures](measurements/figures.md) | How do hard data, a huge bot and other libraries compare? | Connected data kept to the limit only on fewer regions. | For the commits that it names. |
| [promise-check](measurements/promise-check.md) | How are the promises tested? | With real disks, small jobs, failpoints and scripted faults. | Yes. |
| [promise-check-after-one-format](measurements/promise-check-after-one-format.md) | Do the promises hold after the migration and the uncached scrub? | No wrong row and no loss. `status` gave up too soon on a stuck member. | For the commits that it names. |
| [promise-check-with-racks](measurements/promise-check-with-racks.md) | Do the promises hold with racks, three copies and scouts? | No wrong row and no loss. `--if-changed` could skip points, and a lost stand-in failed a job. | For the commits that it names. |
| [promise-check-with-notice](measurements/promise-check-with-notice.md) | Do the promises hold with notice, priorities and resumed jobs? | No wrong row. Two hosts could leave with both copies of a file that was confirmed after their notice, which is mended. | For the commits that it names. |
| [earlier-promise-checks](measurements/earlier-promise-checks.md) | What did earlier runs of that check find? | Their seeds, faults and counts. | For the commits that it names. |
| [bugs](bugs/first-fault-tests.md) | What did the fault tests find? | Each bug, its cause, and the test that holds it. | Yes. |
| [cost-of-the-fixes](measurements/cost-of-the-fixes.md) | What did the fixes after `6ea3dbd` cost? | `ingest` takes twice as long, and a job no longer. | For the commits that it names. |
| [changing-inputs](designs/changing-inputs.md) | What if an input changes between two reads? | Each file's version is pinned, and checked after every read. | Yes. |
| [silent-wrong-answers](bugs/silent-wrong-answers.md) | Can exact lists still mislead? | Yes: by hashes, by the type of ids, and by a lenient `verify`. All are mended. | Yes. |

## Bugs

They have [an index of their own](bugs/README.md).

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
