# Designs

Each entry records one decision: the problem, the options with their numbers, the choice, and the wrong guesses.
[The journal's index](../README.md) explains the words that they assume.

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
| [balance](balance.md) | How can regions have equal work without copying an index? | Choose all the borders' rules together. | The method does. It now evens out hosts, and early and late senders are gone. |
| [even-hosts](even-hosts.md) | How can the rules follow the hosts' real speeds? | Record the measured pace once, and treat it as input. | Yes. |
| [senders-in-order](senders-in-order.md) | Why do machines stand idle before the last sketch? | Most parts waited for every sender. Each now waits for a few that end together. | Yes. |
| [segments](segments.md) | How can a region be larger than its node's memory? | As several indexes, which a receiver searches in turn. | Yes. |
| [peak-disk](peak-disk.md) | How much disk does a job need? | Its fullest moment, which more segments can lower. | Yes. |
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
| [one-region-for-each-node](one-region-for-each-node.md) | How is connected data cut for 400 nodes? | By one diagram, whose walls move to where few balls cross. | Yes, but [forecast](forecast.md) replaced its model of bytes. |
| [plans-for-queries](plans-for-queries.md) | How is a job of queries planned for any kind of day? | By probes that are drawn from the queries, with parts counted for each region. | Yes. |
| [queries-by-sketch](queries-by-sketch.md) | How can a day far from the past keep the limit on all its nodes? | Its queries go through the sketch exchange, as segments that nobody searches. | Yes. |
| [knots](knots.md) | How can a new bot leave no straggler? | The plan carries the points nearest to it, and shards answer from those. | Yes. |
| [forecast-on-spoilt-data](forecast-on-spoilt-data.md) | How is replication forecast with outliers and sentinels? | By counting what wide balls cost, with a margin for the measured error. | Yes. |

## The search inside a region

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [search](search.md) | How can an exact search be fast? | Batches of queries, local axes, and integer arithmetic with a proved margin. | In outline. The next three rebuilt much of it. |
| [dense-regions](dense-regions.md) | Why was a dense region slow, above all on AVX2? | Its bytes were too coarse, and its cells overlapped. | Yes. |
| [join-and-planes](join-and-planes.md) | How cheap can the exchange's range join be? | Planes rule out more than boxes, but both aims were missed. | Yes. |
| [sweep](sweep.md) | How does a join avoid boxes, planes and frames? | By sweeps between clusters of bytes: `match` is 1.4 to 1.8 times as fast, if its calls are large. | Yes. |
| [sweep-at-home](sweep-at-home.md) | Does the sweep also speed up a region's search of itself? | By 1.1 to 1.7 times in one part, and 1.1 to 1.25 in 16, which test most pairs twice. | Yes, but parts are now swept sooner. |
| [sweep-strips](sweep-strips.md) | Is a join slow because its borders are sparse? | No. Strips of two tiles, 16-bit projections and prefetches gain a tenth, and the rest has no hot spot. | Yes. |
| [sweep-overheads](sweep-overheads.md) | What can the sweep gain with no new bound? | About a tenth, from fewer branches, spread prefetches and a wider last pass of k-means. | Yes. |
| [home-in-parts](home-in-parts.md) | Do 16 parts slow the search at home? | By a sixth, so they stay. Fewer cache misses gain 4 to 8%. | Yes. |
| [million-point-regions](million-point-regions.md) | Do the small stages hold back a job whose regions have a million points? | No, the search does. It gains 6% by sweeping from its first part and meeting in bands, and smaller regions are swept too. | Yes. |
| [planes-for-groups](planes-for-groups.md) | Where can the join lose more of its time? | Planes for whole groups, and k-means leaves: 0.6 of the time in a large region. | Yes. |
| [screen](screen.md) | What is left to save on AVX2? | A first test on fewer coordinates, which sets its own width: a tenth to a seventh of the join. | Yes. |
| [compact-blocks](compact-blocks.md) | Can a join test fewer pairs? | Sorted queries, in blocks that end at gaps: 0.80 to 0.89 of the join, and 0.95 of the home search. | Yes. |
| [cheaper-sketches](cheaper-sketches.md) | Can `sketch` take half the time? | 0.68 of it, with shorter pieces and no minimum trees. Finer sketches take 6% off `match`. Together they add 0.02 to replication. | Yes. |
| [wide-product](wide-product.md) | How can wide embeddings be searched fast? | A product of bytes over each pair once, on the leading axes, with reaches that are guessed and then checked. | Yes. |
| [cheaper-walk](cheaper-walk.md) | Can `sketch` find its crossings in half the time? | Nearly: choose faces without coordinates, prove a wall only where it matters, and read depths off the scores. | Yes. |

## Scheduling and recovery

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [scheduling](scheduling.md) | How is any order of failures handled? | Each step works out afresh what is still needed. | Yes. The rule for slow nodes changed in [many-nodes](../measurements/many-nodes.md). |
| [recovery](recovery.md) | What does a late death cost? | A serial chain, which pings, correspondents and spare copies shorten. | The means do. The figures are of the earlier exchange. |
| [stealing](stealing.md) | What evens out one region on each node? | Copies of its index, so that idle nodes can take parts. | The copies do. The next three entries replaced its allowance and its keepers. |
| [lending-cores](lending-cores.md) | How can idle nodes help without a copy? | They lend their cores to their host's busy nodes, even in the middle of a task. | Yes. |
| [replication-budget](replication-budget.md) | How much may a job copy to save time? | What a projection from its measured bytes leaves under the limit. | Yes. |
| [owners-and-helpers](owners-and-helpers.md) | How is the scheduler divided, and what makes a death cheap? | A region's task runs only where all its state is. Lost regions go to different hosts. | Yes. With one node to a host, a death still costs more than the aim. |
| [scouts](scouts.md) | How can an idle machine take work from another machine? | It searches a light copy of the region, and the owner sifts its leads. | Yes. |
| [replay](replay.md) | Can the simulation show what 400 separate machines did? | Yes, from their report: `match` to within 1%, and a loss to within 7%. It has the baseline for losses, racks and 1,000 machines. | Yes. |
| [cheap-steps](cheap-steps.md) | Why did a step of the schedule take 17 ms at 400 machines? | Garbage collection, and walks over every file. It now takes a quarter of that. | Yes. |
| [first-minute](first-minute.md) | Why did 400 machines start slowly, and wait at the end? | A ping's limit of one second, a blind limit on `plan`, and a second copy that was sent last. | Yes, but the remedies are untimed. |
| [cheaper-plans](cheaper-plans.md) | Why was nothing routed for 35 s? | Four nodes searched for repeated ids, and the plan waited for the scan. Draft beside it, against nearby faces only. | In CPU time, on one machine. |
| [dealing-by-speed](dealing-by-speed.md) | Which machine gets which region? | The longest search goes to the one that routed fastest. | In the replay. |
| [chains](chains.md) | Why did a coordinator of one core cost the first two minutes? | It made a call for each shard's task, and nodes waited for it after each part. Tasks now go in chains. | Yes. |
| [quiet-cores](quiet-cores.md) | What else runs on a worker's one core? | Pings that grow with the cluster, now rarer, and the machines' own network. A lost region's `sketch` is also redone in one piece. | Yes. |
| [etcd-load](etcd-load.md) | On what did etcd's leader use 0.6 of a core? | Idle clients' checks, renewals and probes. They now take 0.24. | Yes. |
| [ingests-at-once](ingests-at-once.md) | Why did 400 ingests at once fill etcd, and keep it full? | Slow answers bred checks, probes and moves, and every node heard of every batch. | Yes. |
| [control-seats](control-seats.md) | Which control hosts get the coordinator and Ray's head? | In a large cluster, those without a member of etcd. An idle coordinator makes way. | Yes. |
| [coordinator-packets](coordinator-packets.md) | What does a coordinator of one core spend it on? | Pings, and polls that stopped it for a second in every four. | Yes; not yet timed on a cluster. |
| [idle-cost](idle-cost.md) | What does a cluster cost at rest, and did that slow CI? | Two thirds of a core for three hosts, now under half. An idle node asks nothing of etcd. | Yes. |
| [verify-at-scale](verify-at-scale.md) | How can `verify` end in 200 s on 400 machines? | A sieve in float32, relays in its join, and small shares. | No: 217 s. |
| [verify-side-by-side](verify-side-by-side.md) | Why did `verify` take 217 s on 400 machines? | Each pass waited for a few shares. Brute force now fills the join's waits, and the cluster's own hosts are spared. | Yes: 120 s. |
| [cheaper-passes](cheaper-passes.md) | What can the stages around the searches save? | An estimated 2 of their 23 µs a point, most of it in `refine` and `complete`. | Yes. |
| [closing-passes](closing-passes.md) | Where does the time after `match` go? | To uneven second copies and to serial stretches. A silent old connection is now replaced. | Yes. |
| [owner-stages](owner-stages.md) | Why do the stages after `match` take five times their CPU time? | The slowest machine ends each. They now miss the cache less, and busy nodes take no second copy. | Yes; not yet timed on a cluster. |
| [shorter-end](shorter-end.md) | How can the stages after `match` be cheaper, or fewer? | They take 0.8 of their CPU time. Groups, and a later second copy, seemed to gain little. | Yes. [Groups were built later](groups.md). |
| [groups](groups.md) | Which of the closing barriers can go? | `refine` and `measure` run in groups, and a large job with room answers exactly. | Yes; not yet timed on a cluster. |
| [teams](teams.md) | How can a lost region be rebuilt sooner? | Up to 17 machines each build its index, and share its searches. | Yes. |
| [room-for-a-rack](room-for-a-rack.md) | May a team use the room that is kept for a rack? | Only that of a large job's one late loss. Lent more widely, it starves later losses. | Yes, by the replay alone. |

## Storage and the cluster

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [store](store.md) | Where do files live? | In checksummed Arrow files, served over Flight. | Yes. |
| [ingest](ingest.md) | What makes an ingest safe to repeat, and even? | A batch is known by its contents, and shards take slots on a ring. | Yes. `verify` has since grown. |
| [garbage-collection](garbage-collection.md) | How can deletion never lose a file? | It rests on states that cannot be left, and never on a clock. | Yes, as [backup](backup.md) amends it. |
| [confirmed-holders](confirmed-holders.md) | What if a disk is replaced just before a commit? | The transaction compares every holder's membership. | Yes. |
| [racks](racks.md) | How do files outlive a rack, and what if a result is lost all the same? | One rule keeps copies in two racks, within copysets of four hosts. A second job makes a lost result again. | Yes. |
| [notice](notice.md) | What can a host save in 30 s? | All its finished work. A tenth of the hosts cost 5 to 12% more time in the simulation of a recorded job, and about 0.3 of replication. | Yes. [when-a-host-leaves](when-a-host-leaves.md) has the rule for stored files. |
| [resumed-jobs](resumed-jobs.md) | How does a stopped job keep its work, and an urgent one go first? | Its folder stays open under a mark, and its next run is a takeover. | Yes. |
| [ray-and-etcd](ray-and-etcd.md) | Why these two, and at what cost? | Calls and consensus are not our idea. A node idles at about 100 MiB. | Yes. |
| [layout](layout.md) | How is the Python package divided, and what can go? | In layers that a linter holds. Little: `ray start` costs 25 times the memory. | Yes. |
| [etcd-disks](etcd-disks.md) | What if a member returns with an old disk? | The others commit without it first, or all compare their logs. | Those rules do. Its marks and spare hosts are gone. |
| [etcd-members](etcd-members.md) | May members found etcd, or move, by themselves? | No. Both are an operator's commands. | Yes. |
| [vouching](vouching.md) | Where is an operator's word for a disk kept? | In the memory of the supervisors that were running. A file could come back with an old disk. | Yes. |
| [one-format](one-format.md) | How do old catalogs open without branches throughout? | One migration, by the vote of two members, and fixtures that old releases stored. | Yes. |
| [one-format-at-a-time](one-format-at-a-time.md) | How is a release kept out that never reads the catalog's format? | etcd knows its clients by a key that follows from the token and the format. An upgrade stops every host. | Yes. |
| [backup](backup.md) | How does a restore keep newer files? | A folder that the catalog never knew is an orphan, and not garbage. | Yes. |
| [fencing](fencing.md) | What keeps a replaced catalog from coming back? | A generation in every transaction, and a cold start that hears from every control host. | Yes. |
| [credentials](credentials.md) | How is a credential revoked? | By replacing the certificate authority too. | Yes. |
| [resumed-ray-jobs](resumed-ray-jobs.md) | How does a job on the user's Ray outlive its driver, and grow? | A detached keeper owns the workers. Pending actors ask the autoscaler. | Yes. |
| [own-ray](own-ray.md) | Can a job run on the user's Ray and bucket? | Yes, with the same schedule, and a manifest for its commit. | Yes. |
| [bucket-commit](bucket-commit.md) | What if files are removed under a commit, or an upload never returns? | A manifest counts only while its files are there, and it is the one commit to a bucket. Slow uploads are raced. | Yes. |
| [commit-marker](commit-marker.md) | How can a sweeper be paused, and files be removed, without a loss? | A manifest counts only while its run's marker is there, so that marker stays. | Yes. |
| [one-core-control-hosts](one-core-control-hosts.md) | How can hosts of one core carry etcd and Ray's head for 400 machines? | Polls and timeouts are stretched with the cluster's size, by up to six times. | Yes. |
| [topology](topology.md) | Who says which hosts, racks and copies a cluster has? | One record, and no host's own file. | Yes. |
| [copy-check](copy-check.md) | Is this file safe? | One check reads its copies back, and says yes, lost or unknown. | Yes. |
| [one-admission](one-admission.md) | May this batch join its dataset? | One rule decides, for ingest and for adoption. | Yes. |
| [replacing-a-result](replacing-a-result.md) | How is a committed result replaced? | By one commit, and never by deleting it first. | Yes. |
| [a-nights-days](a-nights-days.md) | Which days may a night touch? | A window with two ends, which is checked before anything changes. | Yes. |
| [night-command](night-command.md) | What must a night remember, and how does a job leave rows out? | One record for each day, under a lock. Tasks skip rows by a bitmap. | The bitmap does. The next entry replaces the record. |
| [a-days-own-list](a-days-own-list.md) | Which jobs does a list come from, and what says that it exists? | The day's own two, and one rename that fails if another night was first. | Yes. |
| [two-views](two-views.md) | How are frauds that vouch for themselves listed beside the others? | In turns, from a second view that keeps to rows which hide in their own day. | Yes, as the next entry amends it. |
| [rows-that-hide](rows-that-hide.md) | Which rows does that view look at beside a bot, and what is one finding? | A sample that the nodes draw by cells, and clusters of like density. | Yes. |
| [any-number-of-repeats](any-number-of-repeats.md) | How does a result record the rows that it left out? | In bitmaps, in a file of its own. | Yes. |
| [many-batches](many-batches.md) | What must not grow with 12,000 batches? | A request to etcd, and the cost of one ingest. | Yes. |
| [when-a-host-leaves](when-a-host-leaves.md) | When may a host with notice leave? | Once hosts that stay have read back every stored file on its disks. | Yes. |
| [repair-window](repair-window.md) | How can repair begin before a lease ends? | Nodes ping the few hosts with which they share files. | Yes. |
| [write-offs](write-offs.md) | What keeps two catalogs apart after a restore? | An operator's word, before the restore leaves out hosts that could run one. Pairs and pledges are gone. | Yes. |
| [declared-identity](declared-identity.md) | How does a cluster know that a row is not new? | The user declares it, by ids, a key or a first id. A matrix's ids are its row numbers. | Yes, but for its threshold. |
| [row-numbers](row-numbers.md) | When are two different vectors one row, and where does a batch stand after a restore? | Only under an id or key that the sender wrote. No batch gets ahead of the orphans. | Yes. |
| [order-of-orphans](order-of-orphans.md) | What orders orphans whose labels have no ordinal? | The catalog's revisions, or else the operator. | Yes. |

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
| [negative-ids](negative-ids.md) | How can signed ids tie in their own order, at no cost to other jobs? | Files hold their bits, and only a job that has a negative one flips the top bit. | Yes. |
| [small-calls](small-calls.md) | Why does a search of two points take milliseconds? | Threads and a folder. Keeping the first and deferring the second takes 1,000 × 3 from 5.4 ms to 3.3. | Yes. |
| [no-index](no-index.md) | What if there are too few points or queries to repay an index? | A float32 product with a proved margin. It is two to five times as fast, and the smallest calls still lose to the peers. | Yes. |
| [memory](memory.md) | Why did a job take twice its `--memory`? | Freed memory that was kept, columns for wide vectors, and pairs held twice. | Yes. |
| [changing-inputs](changing-inputs.md) | What if an input changes between two reads? | Each file's version is pinned, and checked after every read. | Yes. |
| [sample-in-an-export](sample-in-an-export.md) | How does an export know its points when the job has no digest of them? | By the hashes of a sample, beside every point's distances. | Yes. |
| [strict-lists](strict-lists.md) | How is a list of cards read without guessing? | In a strict form, and a near miss is refused. | Yes. |
| [stored-lists](stored-lists.md) | Where does a job's list of two million cards lie, and how does the job find a near miss? | In an open folder on five hosts. The nodes hash each card loosely. | Yes. |

## Tests and deployment

| Entry | Question | Answer | Does it stand? |
|---|---|---|---|
| [deployment](deployment.md) | How are 400 machines set up? | By an Ansible playbook, since hosts have fixed addresses and their own disks. | Yes. |
| [shorter-ci](shorter-ci.md) | How does CI fit in twenty minutes? | By running its parts side by side, with cores set aside for the fault seeds. | Yes. |
| [manual](manual.md) | How can the manual be under half as long, and lose no fact? | Give each kind of fact one home: a task's page, a page for look-up, `--help`, or the journal. | Yes. |
