# Bugs

One entry for each bug that was found at or after `6ea3dbd`: how it showed, its cause, its fix, its test and its cost. [The page of known issues](../../docs/known-issues.md) lists those that are still open,
and [cost-of-the-fixes](../measurements/cost-of-the-fixes.md) times the early fixes together.
Earlier bugs share two entries: [those that the first fault tests found](first-fault-tests.md), and [exact lists that still misled](silent-wrong-answers.md).
[The fixes of release `08b52fe`](fixed-in-08b52fe.md) are also listed in a line each, as are [those of later releases](fixes-by-release.md).

The entries go by component. Within each, those that lost data, gave a wrong answer or let a stranger in come first, and are marked so.

## The search and the exchange

- **Wrong answer:** [The search was wrong, or hung, in a process that flushed subnormals to zero](flushed-subnormals.md)
- **Wrong answer:** [A point beside two dense groups lost a true neighbour](lost-neighbour.md)
- [A bot across a border took four times `--memory`](bot-across-a-border.md)
- [A dense group inside a cloud took six times `--memory`](hubs-that-tie.md)
- [Among a few regions, one sender's sketches took more than `--memory`](one-sender-outgrew-memory.md)
- [Long lists with neighbours in other regions took nine times `--memory`](pairs-abroad-overran-memory.md)
- [Queries among repeated vectors took seven times `--memory`](queries-among-repeats.md)
- [Lists that end among ties took four times `--memory`](reverse-matches-outgrew-memory.md)
- [Regions of about k points took four times `--memory`](short-regions-outgrew-memory.md)
- [A few outliers left a border without a useful rule](outliers-spoilt-the-rules.md)
- [A few very far rows took a job well over its forecast](far-rows-spoilt-the-packing.md)
- [Thousands of regions in one process passed its memory, and were slow](thousands-of-regions.md)
- [A far float64 row cost hundreds of times its brute force](far-float64-rows.md)
- [A few queries beside a bot took time with its square](few-queries-beside-a-bot.md)

## The planner

- [The plan of a job of queries never read a query](queries-were-never-read-by-the-plan.md)
- [A new bot among the queries left one node running](new-bot-among-queries.md)
- [On whole numbers and categories, a job copied three times its forecast](forecast-missed-exact-ties.md)
- [Planning for wide vectors outgrew `--memory`](probes-outgrew-memory.md)
- [The planner's sample outgrew a small `--memory`](sample-outgrows-memory.md)
- [A job in one process failed with "malformed block of Probes"](probe-without-probes.md)
- [A wide region of sixty segments passed `--memory` by a few percent](region-sample-outgrew-memory.md)
- [A small worker outgrew its memory while it planned](small-worker-outgrew-memory.md)
- [Queries that insisted on too little memory were cut into millions of parts](queries-in-millions-of-parts.md)
- [On fewer than 20 hosts, the plan kept too little room for the loss of one](too-little-room-for-a-host.md)
- [Past 1,536 regions, most got no points](many-regions-left-empty.md)
- [One probe could cut every region into segments](one-probe-made-segments.md)
- [Points that tied on a cut all went to one segment](uneven-segments.md)
- [`--regions` passed the limit in silence](fixed-regions-passed-the-limit-in-silence.md)
- [The forecast left out the Local Outlier Factor, and the profiles of small regions](lof-and-profiles-were-not-forecast.md)
- [The plan kept no room for a rack, and did not say so](no-room-for-a-rack.md)
- [The direct exchange left no room for a lost host, so a job fell to one region](direct-exchange-left-no-room.md)
- [Far outliers were sent to regions that their balls missed](spheres-bounded-nothing.md)
- [Undisturbed jobs on spoilt data ended far over their forecast](wide-balls-were-not-forecast.md)
- [A nearly full disk under the coordinator got every job refused](one-small-disk-refused-every-job.md)
- [Planning ignored Ctrl-C and SIGTERM](planning-ignored-interrupts.md)
- [A job of four points was warned of its replication](tiny-job-warned.md)

## The schedule, and its limit on replication

- [A stale verdict accused a sound link](stale-verdict-accused-a-link.md)
- [Getting round a slow node spent the room that was kept for a loss](slow-node-spent-the-room-for-a-loss.md)
- [Lost work was begun again by workers that were about to end](redo-began-under-a-lost-head.md)
- [A spell of full disks took a job far over its limit](full-disks-passed-the-limit.md)
- [A simulated job gave up a limit that it could have kept](limit-given-up-too-early.md)
- [With `--regions`, optional copies had no limit](fixed-regions-had-no-limit.md)
- [With long lists, a theft took an undisturbed job over its limit](helpers-long-lists-broke-the-limit.md)
- [One lost node made every region fetch its points twice](one-loss-doubled-the-shuffle.md)
- [Spare copies took an undisturbed job over its limit, and an overrun had no bound](optional-bytes-broke-the-limit.md)
- [The reported replication left out what earlier coordinators and runs had spent](report-forgot-earlier-turns.md)
- [Enough losses in one job take it over its limit on replication](several-faults-pass-the-limit.md)
- [Losing the host of Ray's head repeated the whole shuffle](lost-head-repeated-the-shuffle.md)
- [Held inputs hid lost outputs, and could fill a disk](held-inputs-hid-outputs-and-filled-a-disk.md)
- [A node that was slow, hung or full cost up to three times the bytes of a dead one](half-dead-node-cost-three-losses.md)
- [Helpers spent the room that the next loss needed, and each coordinator renewed the allowance](recovery-spent-the-next-reserve.md)
- [A retry was planned, and bought time, as if nothing had been spent](retry-ignored-what-was-spent.md)
- [A job ended over its limit on replication without a word](silent-overrun.md)
- [One killed worker could multiply replication, with no file lost](tasks-left-their-state.md)
- [Small regions crowded on some hosts, so losing one cost more than the plan had room for](small-regions-crowded-on-a-host.md)
- [One broken link cost the work of both its ends](broken-link-cost-both-ends.md)
- [Lost regions got helpers whatever the limit](helpers-whatever-the-limit.md)
- [A task whose worker was killed fetched all its points again](killed-worker-fetched-again.md)
- [A short pause cost more bytes than a death](pause-paid-for-a-region-twice.md)
- [Two passing faults had a region's state copied past the limit](state-was-copied-past-the-limit.md)
- [A host that rejoined after a takeover had its state copied past the limit](rejoined-host-had-its-state-copied.md)
- [Regions that left their nodes together each spent the same room](regions-each-spent-the-same-room.md)
- [A power cut cost a job all its work, and its report left bytes out](power-cut-lost-finished-work.md)
- [An uneven power cut threw finished work away](uneven-power-cut-lost-work.md)
- [A takeover while two hosts were away rebuilt the regions of sound hosts](takeover-missed-receipts.md)
- [One lost scratch file cost all of its node's finished work](one-lost-file-cost-a-node.md)
- [One host's hand-over took a job over its limit](hand-over-passed-its-estimate.md)
- [A job ran again and again if no disk could sync](failed-fsync-repeated-the-job.md)
- [A task that hung on every worker gave no reason, and took hours to fail](task-hung-on-every-worker.md)
- [One cut link or full disk failed a job, if its host had several nodes](one-sick-host-failed-the-job.md)
- [A small job waited for ever on one stuck `fsync`](small-job-waited-on-one-fsync.md)
- [A host that no other could reach failed jobs of long tasks](unreachable-host-failed-long-jobs.md)
- [A node that waited for a core was taken for lost, and four tests measured the machine](starved-node-taken-for-lost.md)
- [A paused process still ran, and a test counted on who wins the first election](signals-and-seats-on-crowded-cores.md)
- [A whole copyset sent its results to the coordinator's node](second-copies-piled-on-the-coordinator.md)

## Scores and groups

- **Wrong answer:** [A stray point with a low id resized or split a group](stray-point-as-anchor.md)
- **Wrong answer:** [Points about 1e38 from all others shared the highest default score](measures-tied-at-the-largest-float.md)
- **Wrong answer:** [A group's width depended on its lowest id](group-width-by-lowest-id.md)
- **Wrong answer:** [Scores were wrong at both ends of float32's range](scores-beyond-float32.md)
- **Wrong answer:** [Groups of near-duplicates were miscounted](miscounted-groups.md)
- **Wrong answer:** [`kestrel.knn(scores=True)` returned rows that it had never read](scores-from-lost-files.md)
- [Millions of tiny groups of near-duplicates outgrew `--memory`](cut-groups-outgrow-memory.md)
- [Every repeated vector took memory in the coordinator](groups-outgrew-the-coordinator.md)

## Input: files, tables in memory and CSV

- **Wrong answer:** [One missing id in a CSV renumbered every row](missing-id-became-a-key.md)
- **Wrong answer:** [The header of a joined CSV became a point](joined-header-was-a-point.md)
- **Wrong answer:** [A first batch took cards that a spreadsheet had rounded](rounded-cards-in-a-first-batch.md)
- **Wrong answer:** [`knn` took rows without their key](null-keys-in-knn.md)
- **Wrong answer:** [A CSV chose the features of the Parquet file beside it](csv-chose-the-features-of-parquet.md)
- **Wrong answer:** [`--reject-to` rounded a kept feature that was named in another case](rejects-rounded-a-kept-feature.md)
- **Wrong answer:** [A file that arrived under a glob was left out](glob-missed-a-late-file.md)
- **Wrong answer:** [`[^3]` in a glob selected only the third](caret-in-a-glob.md)
- [A wide CSV took the cube of its columns, and one Arrow batch twice its size](wide-csv-and-large-batch.md)
- [Dotted names, wide integers, narrow decimals and a full disk gave the wrong exit](sound-values-that-crashed.md)
- **Wrong answer:** [One table gave different answers, depending on how it came](one-table-several-answers.md)
- **Wrong answer:** [A column called `None` became the ids](column-called-none.md)
- **Wrong answer:** [A change to a CSV or Arrow file through a memory map went unseen](converted-file-changed-through-a-map.md)
- **Wrong answer:** [A CSV's decimal mark was guessed from the wrong evidence](csv-decimal-marks.md)
- **Wrong answer:** [Kept values of a CSV were rounded or merged](csv-kept-values-changed.md)
- **Wrong answer:** [An open quote in a CSV swallowed the rows below it](csv-open-quote.md)
- **Wrong answer:** [Rows of a CSV were dropped, and the rest renumbered](csv-rows-renumbered.md)
- **Wrong answer:** [Named features were taken by position](features-by-position.md)
- **Wrong answer:** [Ids in folders' names were replaced, and a linked CSV was read twice](ids-in-folders-and-linked-csv.md)
- **Wrong answer:** [Three inputs that no reader can tell from others](inputs-with-two-meanings.md)
- **Wrong answer:** [Four CSV files were misread](four-misread-csv-files.md)
- **Wrong answer:** [Files that were joined or cut were read in part](joined-and-cut-files.md)
- **Wrong answer:** [Rows in a small JSON file were passed over](json-of-rows-passed-over.md)
- **Wrong answer:** [Kept values became addresses, ordinals or shorter bytes](kept-values-changed-by-conversion.md)
- **Wrong answer:** [A `Period` in a file became the id 684](period-read-as-its-ordinal.md)
- **Wrong answer:** [The permutation of a tensor was ignored](permuted-tensors.md)
- **Wrong answer:** [Rows with names were searched with their ids, and a series lost its index](rows-with-names-as-matrices.md)
- **Wrong answer:** [NumPy rounded wide integers, and bared masked values](values-changed-by-numpy.md)
- **Wrong answer:** [A glob was matched beside the working folder](working-folder-as-a-pattern.md)
- **Wrong answer:** [A kept time of 9999-12-31 became one of 1816](far-int96-times.md)
- **Wrong answer:** [Files of a folder were left out without a word](files-left-out.md)
- **Wrong answer:** [A link in a folder had its files read twice](files-read-twice.md)
- **Wrong answer:** [A write through a memory map changed the input unseen](mapped-write.md)
- **Wrong answer:** [Damaged Parquet pages were read on Ray, in tables and for keys](page-checksums.md)
- **Wrong answer:** [A pandas index of ids was replaced by row numbers](pandas-index.md)
- **Wrong answer:** [Ids, masks and repeated features of data in memory were passed over](ids-and-masks-lost-in-memory.md)
- **Wrong answer:** [Files whose names are not UTF-8, and ids that are durations, could not be verified](odd-names-and-durations.md)
- **Wrong answer:** [Some paths led to other files than they name](path-led-elsewhere.md)
- **Wrong answer:** [Large integers were rounded twice](rounded-twice.md)
- **Wrong answer:** [A feed that was read from a copy could change unseen, and `--reject-to` could blame a good row](copies-of-a-feed.md)
- [Long kept text overran `--memory`, and beyond 2 GiB failed the job](long-kept-text.md)
- [A feed's manifest was taken for rows](manifest-stopped-the-night.md)
- [Ordinary frames were refused, or raised another library's error](ordinary-frames-raised.md)
- [Narrow dictionaries inside a kept column failed the job](narrow-dictionaries.md)
- [Booleans and some other sound input were refused, and a subtotal was a point](sound-tables-refused.md)
- [A sound Parquet file with empty pages was called damaged](empty-pages.md)
- [Keeping a tensor, or text within a list, failed after the search](kept-tensors-and-views.md)

## Buckets, Delta Lake and Iceberg

- **Wrong answer:** [A doubled slash read other objects than it named](doubled-slash-read-other-objects.md)
- **Wrong answer:** [An object that was named by `s3` and `s3a` was read twice](object-under-two-schemes.md)
- **Wrong answer:** [An Iceberg list that was built on a cut one lost rows](iceberg-built-on-a-cut-list.md)
- **Lost data:** [A table that lacked a file was ingested as an empty feed](damaged-table-taken-for-empty.md)
- **Lost data:** [Another job replaced a result whose files were all there](recompressed-result-replaced.md)
- **Lost data:** [A paused sweeper deleted a committed result](sweeper-deleted-commit.md)
- **Lost data:** [A sweeper's mark brought back a large file, or left its parts in the bucket](brand-in-parts.md)
- **Wrong answer:** [A change to an input in a bucket went unseen](change-in-a-bucket-unseen.md)
- **Wrong answer:** [A Delta log that had lost its beginning was read from its middle](delta-log-without-a-beginning.md)
- **Wrong answer:** [A Delta table was read by another table's log](delta-path-as-a-url.md)
- **Wrong answer:** [A feed that Spark was still committing was read in part](feed-still-being-committed.md)
- **Wrong answer:** [A stale hint chose an Iceberg table's snapshot](stale-iceberg-hint.md)
- **Wrong answer:** [A table below a name with an underscore was read as plain files](table-below-an-underscore.md)
- **Wrong answer:** [A doubled slash in a URL changed the input](doubled-slash.md)
- **Wrong answer:** [A dropped column of an Iceberg table was searched](iceberg-name-mapping.md)
- **Wrong answer:** [A kept struct of a table was read under the names in its file](kept-struct-old-names.md)
- **Wrong answer:** [A stale ETag was taken for a file's version](stale-etag.md)
- **Wrong answer:** [Some Delta Lake and Iceberg tables were misread](misread-tables.md)
- **Wrong answer:** [A table whose log was out of reach was read with its deleted rows](log-out-of-reach.md)
- **Wrong answer:** [A Delta commit that was cut at the end of a line was taken for whole](cut-delta-commit.md)
- **Wrong answer:** [An incomplete Delta checkpoint hid a cut commit](incomplete-delta-checkpoint.md)
- **Wrong answer:** [A cut Iceberg manifest was read as a smaller one](cut-iceberg-manifest.md)
- **Wrong answer:** [Requests for a private store went to Amazon](private-store-went-to-amazon.md)
- **Wrong answer:** [A table with the logs of two formats was read by the stale one](table-with-two-logs.md)
- **Wrong answer:** [A file added to a folder named like a version went unnoticed](version-like-folder.md)
- **Wrong answer:** [A Delta table with UniForm's second log was refused](uniform-refused.md)
- **Wrong answer:** [Kept values came from folders' names, not from the table](partition-values.md)
- **Wrong answer:** [Files that Spark had never committed were read as input](uncommitted-spark-files.md)
- [A forked child hung on a bucket, and could crash its parent](forked-child-on-a-bucket.md)
- [An empty marker kept a result in a bucket from being mended](marker-stopped-the-mending.md)
- [A short outage, or a setting, was blamed on a Delta table](outage-blamed-a-table.md)
- [The marker of a folder in a bucket was taken for a Parquet file](folder-markers.md)
- [The same answer was a conflict in a bucket](same-answer-was-a-conflict-in-a-bucket.md)
- [A column that a table had widened could not be kept](widened-column-could-not-be-kept.md)

## The Python API, commands and output folders

- **Lost data:** [A command exited with 0 before its output was on the disk](output-not-synced.md)
- **Lost data:** [A URL of an unknown kind became a local folder](url-became-folder.md)
- **Lost data:** [An `OUT` with `~`, `%20` or a URL inside went elsewhere than it said](out-taken-literally.md)
- **Wrong answer:** [Arguments were ignored](ignored-arguments.md)
- **Wrong answer:** [A saved index loaded a kept column as its points](kept-vector-in-an-index.md)
- **Wrong answer:** [Two runs shared one stage, and committed a part or a mixture](shared-stage.md)
- **Wrong answer:** [`--fsync` did not sync the folders that were made for `OUT`](parents-not-synced.md)
- **Wrong answer:** [An option that was given twice kept only its last value](repeated-option.md)
- **Wrong answer:** [`Index` ignored the name of a column](index-ignored-a-column.md)
- **Security:** [A link planted at the stage's name had its target emptied](planted-stage-link.md)
- [Three commands exited with 0 and left something undone](commands-that-seemed-to-succeed.md)
- [`--reject-to s3://...` exited with 1](output-in-no-folder.md)
- [A forked process hung on its first call to a cluster](forked-client.md)
- [A child that was forked beside a running job could hang or crash](forked-beside-a-job.md)
- [A child that was forked during an import hung on its first job](forked-during-an-import.md)
- [NumPy's numbers and unaligned ids raised bare errors](numbers-of-other-types.md)
- [Spectral methods refused the graph of a radius](radius-graph-had-wide-indices.md)

## Lists of cards, and other readers of a result

- **Wrong answer:** [`where` in Python missed rows, or chose others, for a value of another kind](where-guessed-across-kinds.md)
- **Wrong answer:** [A job of queries gave a malformed matrix](queries-as-matrices.md)
- **Wrong answer:** [`score` took shifted points for the export of a job that left rows out](score-took-shifted-points.md)
- **Security:** [A formula after a line break reached a spreadsheet](formula-after-a-line-break.md)
- **Wrong answer:** [Four lists of cards were misread or refused](four-misread-lists.md)
- **Wrong answer:** [`--new-since` ranked the earlier result without `--exclude`](new-since-ignored-exclude.md)
- **Wrong answer:** [A frozen card whose last digit a spreadsheet had made 0 was listed again](last-digit-became-zero.md)
- **Wrong answer:** [Three more conditions left nothing out, in silence](doubts-passed-over.md)
- **Wrong answer:** [In Python, a file's text left no card out](text-of-cards-excluded-nothing.md)
- **Wrong answer:** [`--new-since` compared named slices only with their namesakes](new-since-missed-a-slice.md)
- **Wrong answer:** [An integer card with a remark was taken for a title](remark-taken-for-a-title.md)
- **Wrong answer:** [`--new-since` compared row numbers between an earlier release's results](earlier-key-unnamed.md)
- **Wrong answer:** [Frozen cards were listed again](exclusions-passed-over.md)
- **Wrong answer:** [A formula after a semicolon reached a spreadsheet](formula-after-a-semicolon.md)
- **Wrong answer:** [`--where card!=C1,C2` and `stolen C7` left nothing out](list-taken-for-one-value.md)
- **Wrong answer:** [A merchant's name reached a spreadsheet as a formula](name-became-a-formula.md)
- **Wrong answer:** [`--new-since` compared with the wrong day, or compared the numbers of rows](new-since-compared-the-wrong-things.md)
- **Wrong answer:** [The outliers of queries stopped at the number of points](queries-ranking-stopped-short.md)
- **Wrong answer:** [A job's readers passed over what they were asked](readers-passed-over-arguments.md)
- **Wrong answer:** [`score` took other vectors for those of the job](score-took-other-vectors.md)
- **Wrong answer:** [Shares of an export overlapped if the result was made again between them](shares-overlapped-after-a-remake.md)
- **Wrong answer:** [`--where t=01:00` matched nothing](times-matched-by-their-text.md)
- **Wrong answer:** [Values in another form left nothing out](values-that-matched-nothing.md)
- **Wrong answer:** [A damaged result was read, or taken for a commit](damaged-result-read.md)
- **Wrong answer:** [A kept value could add a row to the CSV of outliers](forged-csv-row.md)
- **Wrong answer:** [An old export answered for the job of its name](old-export-answers.md)
- **Wrong answer:** [A full disk or a kill left part of the list of outliers](list-left-in-part.md)
- **Wrong answer:** [A list that was replaced could gain readers, or fail where it had been written](replaced-list-rights.md)
- **Wrong answer:** [A damaged report was believed](report-without-checksum.md)
- **Wrong answer:** [Some kept values changed their type, or were not found by `where`](where-and-types.md)
- **Wrong answer:** [`--where` missed nulls, negative zeros and some NaNs](where-missed-nulls-and-zeros.md)
- **Wrong answer:** [`--where` refused some values as `outliers` lists them](where-refused-listed-values.md)
- **Wrong answer:** [A frozen card with a remark was listed again](card-with-a-remark.md)
- **Wrong answer:** [A paused `outliers` printed part of its list](paused-list-was-cut-short.md)
- [`outliers` took time with the square of a result's files](outliers-took-the-square-of-the-files.md)
- [`--exclude` refused Kestrel's own list for a code such as `3e48`](codes-taken-for-rounded-numbers.md)
- [A list that was saved in a result's folder damaged the result](list-saved-among-the-rows.md)
- [The report of a job that had scouts crashed, and failed the night](report-of-a-job-with-scouts.md)
- [A reader never got past a silent first host](reader-stopped-at-a-silent-host.md)
- [A NumPy integer for `top` wrapped around](top-wrapped-around.md)
- [`outliers()` crashed when each list held only the point itself](outliers-of-self-alone.md)
- [One kept value could stop `outliers` and `report`](one-value-stopped-the-list.md)
- [An export took minutes to say that the cluster was down](readers-waited-in-turn.md)
- [A lookup waited out silent nodes one file after another](lookup-waited-file-by-file.md)
- [A letter that the locale lacks crashed `outliers`](letter-outside-the-locale.md)

## `verify`

- [`verify` rejected right exports of numbered feeds](verify-guessed-row-numbers.md)
- [The verifier was killed for its memory on a result of many files](verifier-held-every-files-contenders.md)
- [`verify` called swapped arguments a bug](verify-with-swapped-arguments.md)
- [`verify` took a report's groups, and scaled scores, on trust](verify-took-groups-on-trust.md)
- [`verify` rejected a right export after `--reject-to` had left out a repeat across two paths](repeat-across-two-paths.md)
- [An export could not be verified against tables of several files](table-counted-as-several-feeds.md)
- [`verify` rejected an export after `--reject-to`](verify-after-rejects.md)
- [`verify` failed once a host was appended](verify-appended-host.md)
- [`verify` passed neighbours that were no ids, and broke down on other malformed columns](verify-cast-columns.md)
- [`verify` named whichever fault a worker found first](verify-first-error.md)
- [One full disk ended `verify` with exit 1](verify-full-disk.md)
- [`verify` hung on links in a result, and took a matrix beside it for rows](verify-listed-more-than-readers.md)
- [`verify` passed kept values of another type](verify-kept-types.md)
- [`verify` killed the workers of small nodes](verify-memory.md)
- [`verify` crashed while loading arrays on threads](verify-np-load.md)
- [An outage during `verify` hung every later `drain`](verify-open-folder.md)
- [`verify` passed a result in which one id had two rows](verify-repeated-id.md)
- [One stuck read hung every `verify`](verify-stuck-node.md)
- [`verify` took a stuck worker's other threads for progress, and never ended](verify-took-background-for-progress.md)
- [`verify` rejected a CSV with a feature called `key`](feature-called-key.md)
- [`verify` and `score` refused the feeds of a job that left out repeats](feeds-with-repeats-were-refused.md)
- [`verify` and `score` refused a right result for its kept columns](kept-columns-in-verify-and-score.md)
- [`verify` held every matrix file open](verify-open-matrices.md)

## Ingest and datasets

- **Lost data:** [Rows with ids were left out as repeats of older row numbers](ids-lost-to-row-numbers.md)
- **Lost data:** [Overlapping ranges that release 0.4 stored lost their points](stored-ranges-lost-points.md)
- [Batches that a third type would hold were refused](no-third-type.md)
- **Lost data:** [Ids from 0 were acknowledged, and never stored](ids-from-zero-passed-for-a-repeat.md)
- **Lost data:** [`--if-changed` acknowledged what was not stored](if-changed-skipped-too-much.md)
- **Lost data:** [A refused ingest erased the list of rejects](refused-ingest-erased-rejects.md)
- **Lost data:** [A repeated ingest said "stored on two hosts" of a batch that no disk had](repeated-ingest-unconfirmed.md)
- **Wrong answer:** [A first id beside a key gave rows other cards](first-id-beside-a-key.md)
- **Wrong answer:** [A part of a batch without ids counted twice](part-of-a-batch-without-ids.md)
- **Wrong answer:** [An ingest without a model joined a dataset that had just gained one](model-missed-in-a-race.md)
- **Wrong answer:** [A repeated ingest forgot its model](repeat-forgot-its-model.md)
- **Wrong answer:** [A feed without ids counted twice if its kept column had grown wider](wider-kept-type-hid-a-repeat.md)
- **Wrong answer:** [A feed without ids counted twice if it was mended and sent again](mended-feed-counted-twice.md)
- **Wrong answer:** [Rounded floats were cast to cards that do not exist](rounded-floats-became-cards.md)
- **Wrong answer:** [Rounded cards were taken where the dataset held whole decimals](rounded-cards-among-decimals.md)
- **Wrong answer:** [One feed with fractions made the cards decimal for good](odd-feed-made-cards-decimal.md)
- **Wrong answer:** [A day of whole decimals changed how every card is spelt](whole-decimals-changed-the-cards.md)
- **Wrong answer:** [`--on-repeat first` lost distinct points of an earlier release's matrices](earlier-matrices-lost-points.md)
- **Wrong answer:** [A batch without ids counted twice if it was sent again amid new rows](batch-amid-new-rows.md)
- **Wrong answer:** [A kept decimal was rounded, and lossless casts were refused](decimal-rounded-to-float32.md)
- **Wrong answer:** [A feed that had been emptied passed for one without rows](emptied-feed-passed.md)
- **Wrong answer:** [Text in a column called `ID` was thrown away](key-called-ID-was-thrown-away.md)
- **Wrong answer:** [Rows counted twice if two batches had other kinds of id](kinds-of-id-were-mixed.md)
- **Wrong answer:** [A late or mended feed lost to the next day's replay of it](late-feed-counted-as-newer.md)
- **Wrong answer:** [The first batch with named features was taken in any order](names-given-by-the-next-batch.md)
- **Wrong answer:** [`--reject-to` stored rows without a key](rejects-without-a-key.md)
- **Wrong answer:** [A folder without ids counted twice once it had gained a file](rows-without-ids-sent-twice.md)
- **Wrong answer:** [A corrected batch with null keys was taken for a repeat](null-keys-correction.md)
- **Wrong answer:** [Repeated keys were accepted](repeated-keys.md)
- **Wrong answer:** [Rows without ids were added twice if they came in another order](reordered-rows-without-ids.md)
- **Wrong answer:** [Two ingests at once could add the same rows in two orders](reordered-rows-at-once.md)
- **Wrong answer:** [A pandas series was refused beside a batch whose own ids ran from 0](series-refused-beside-own-ids.md)
- **Wrong answer:** [`--on-repeat first` lost distinct points of matrices without ids](row-numbers-taken-for-repeats.md)
- [A column of integers refused fractions in float32](floats-after-integers.md)
- [A batch in microseconds made results with a far time in milliseconds unreadable](finer-times-after-a-sentinel.md)
- [Two feeds without ids that shared a small file were both taken, if they came at once](shared-small-file-at-once.md)
- [A wide decimal was refused after a day of whole amounts](wide-decimals-after-integers.md)
- [A first day of whole amounts got every later day refused](fractions-after-whole-amounts.md)
- [Slices that were sent together mixed their types, or waited for each other](slices-raced-past-the-checks.md)
- [The order of a dictionary passed for a change of values](dictionary-order-conflict.md)
- [An ingest or an expiry that raced an expiry exited with 5](commands-that-raced-an-expiry.md)
- [Several costs grew with the square of the batches](costs-grew-with-the-square-of-the-batches.md)
- [A drop that was killed could not be repeated](killed-drop-could-not-be-repeated.md)

## Jobs, the coordinator and the commit

- **Wrong answer:** [`--without` left frozen cards in](without-took-near-misses.md)
- **Lost data:** [A refused `--afresh` had already deleted a stopped job](refused-afresh-deleted-a-job.md)
- **Wrong answer:** [A job of some days answered a `run` for all](some-days-answered-for-all.md)
- **Lost data:** [`--afresh` deleted a result before its successor existed](afresh-deleted-first.md)
- **Lost data:** [A job committed with two copies after the cluster had begun to ask for three](commit-by-an-old-rule.md)
- **Lost data:** [`run` exited with 0 over a result that could not be read](run-vouched-by-the-catalog.md)
- **Lost data:** [A job committed copies on a host that had just been lost](commit-counted-a-silent-holder.md)
- **Lost data:** [A job committed files that had vanished since they were confirmed](vanished-before-commit.md)
- **Lost data:** [A job committed with its kept columns on one host](kept-columns-had-one-copy-at-the-commit.md)
- **Wrong answer:** [A deleted job came back when a stuck disk recovered](late-submission-revived-a-job.md)
- **Wrong answer:** [A retry answered from a batch that had been dropped](retry-answered-from-a-dropped-batch.md)
- **Wrong answer:** [An earlier release's job could not be finished, and ingests starved a submission](earlier-jobs-refused.md)
- **Wrong answer:** [In an upgrade, `--afresh` exited with 0 and left the old result](afresh-passed-for-a-remake.md)
- [`--without` took seconds for each batch](without-went-batch-by-batch.md)
- [One long list for `--without` stopped a cluster for good](long-list-stopped-the-cluster.md)
- [One full disk discarded a stopped job's work on every host](one-full-disk-discarded-a-job.md)
- [A job that left out repeats lost its work when hosts were away](outage-discarded-a-job-with-repeats.md)
- [Coordinators that only made lost work good counted towards a job's failure](redone-work-was-no-progress.md)
- [A job that was stopped at its commit did everything again](stop-at-the-commit-lost-all-work.md)
- [A control host that nobody could reach unseated every coordinator](unreachable-host-took-the-seat.md)
- [A job that found every disk full exited with 8](full-disks-exited-with-8.md)
- [A job never heard that a drain was undone](job-missed-an-undone-drain.md)
- [A retry that had finished nothing could seem to have got further](retry-seemed-to-get-further.md)
- [A remake ignored its priority, and its commit told readers that the result was deleted](remake-was-a-job-apart.md)
- [The nodes of a cut-off host could succeed each other as coordinator](cut-off-host-kept-the-seat.md)
- [The check for repeats waited for a silent host once for each of its files](silent-holder-for-each-file.md)
- [A job's record that no member could read had every run wait without a word](unreadable-job-stopped-the-queue.md)
- [A job that could not succeed was handed from coordinator to coordinator for ever](job-handed-on-for-ever.md)
- [A job began again from round 0 if the plan's receipt was lost](lost-plan-receipt.md)
- [A job went on beside the files of another plan](second-plan-in-one-folder.md)
- [A panic in a job's progress left the cluster with no coordinator](panic-ended-all-coordinators.md)
- [A shard without its repeats could lie in one rack](stand-ins-in-one-rack.md)
- [A drained node could be given a job's input](stand-in-on-a-drained-node.md)
- [A commit outgrew a request to a stock etcd](commit-outgrew-a-request.md)
- [A coordinator with two dead links failed every job](half-connected-coordinator.md)
- [A coordinator behind a wrong MTU kept its seat](wrong-mtu-kept-the-seat.md)
- [A coordinator that could not call the workers kept its seat](coordinator-cut-off-from-workers.md)
- [Hung tasks held the queue for an hour](hung-tasks-held-the-queue.md)
- [A result could not be made again once its oldest batch had expired](no-remake-after-an-expiry.md)
- [Each change of priority counted as a lost coordinator](priority-counted-as-a-lost-coordinator.md)

## The night

- **Lost data:** [The nightly script overwrote a list, and called an empty feed a good night](nightly-overwrote-lists-and-took-empty-feeds.md)
- **Lost data:** [One batch with a mistyped date switched off the guard of `expire`](future-date-disarmed-expire.md)
- **Lost data:** [A mistyped day deleted every batch and result](mistyped-day-expired-everything.md)
- **Lost data:** [The rerun of an earlier day searched later days too](rerun-searched-later-days.md)
- **Wrong answer:** [A refused replay was listed once its original had expired](replay-outlived-its-original.md)
- **Wrong answer:** [A replayed feed was taken in place of the older one that it copied](replay-beat-its-original.md)
- **Wrong answer:** [The cards of a missed night were never listed](missed-night-was-never-listed.md)
- **Wrong answer:** [No night listed the rows that a dropped batch had hidden](uncovered-rows-were-not-listed.md)
- **Wrong answer:** [The nightly script left out the late part of a feed](feed-grew-after-ingest.md)
- **Wrong answer:** [No night listed a feed that was mended by hand](feed-mended-by-hand-was-not-listed.md)
- [A bad old feed set the types of a new dataset](bad-old-feed-set-the-types.md)
- [The first night's odd feed set the types of a new dataset](first-nights-feed-set-the-types.md)
- [A frozen card of a wider type stopped the rerun of a night](frozen-card-too-wide.md)
- [The nightly script never recovered from full disks](nightly-script-never-frees-disks.md)
- [One replayed feed stopped every night of its window](replayed-feed-stopped-every-night.md)
- **Lost data:** [A list that was moved away was made again, over its evidence](moved-list-was-listed-again.md)
- **Lost data:** [Without extended attributes, a kill emptied `DAY.json` and stopped later nights](killed-night-emptied-its-log.md)
- **Lost data:** [Running a day again replaced its backup](rerun-overwrote-a-backup.md)
- **Wrong answer:** [A day was listed from jobs that were not its own](caught-up-day-used-other-jobs.md)
- **Wrong answer:** [A feed that was ingested again got a late list](same-feed-was-listed-twice.md)
- **Wrong answer:** [A half-copied feed passed](half-copied-feed-passed.md)
- **Wrong answer:** [Swapped columns listed amounts as cards, and sums had false digits](amounts-were-listed-as-cards.md)
- **Wrong answer:** [After a change of `model`, the old feeds were ingested under the new name](old-feeds-passed-for-a-new-model.md)
- [Nights failed on locks, on the user's etcd and under Airflow 3](nights-that-never-ended.md)
- **Wrong answer:** [A large bot, or one stray row, kept a burst off the list](bot-hid-every-burst.md)
- [A frozen card without rows stopped the night over a card that was on no list](old-frozen-card-stopped-the-night.md)

## Stores, repair, notice and `drain`

- [A moment without threads ended a node's repair for good](panic-ended-a-background-loop.md)
- **Lost data:** [Hosts with notice left with their last copies during a restore](notice-during-a-restore.md)
- **Lost data:** [Both copies lay in one rack while the hosts' files differed](both-copies-in-one-rack.md)
- **Lost data:** [Hosts with notice took the last copies with them](last-copies-left-with-their-hosts.md)
- **Lost data:** [An old `drain --undo` undid a later drain](late-undo-of-a-drain.md)
- **Lost data:** [A copy whose footer could not be read was never replaced](unreadable-copy-kept-its-name.md)
- **Lost data:** [`status` counted the copies of a host that had just been lost](status-trusted-a-lease.md)
- **Lost data:** [`status` counted files that had gone from under a running node](status-counted-vanished-files.md)
- **Lost data:** [The scrub read the page cache, and never saw a disk decay](scrub-read-the-cache.md)
- **Lost data:** [`status` showed healthy nodes as silent on a crowded machine](crowded-nodes-shown-silent.md)
- **Lost data:** [A dead disk under a running node counted as a copy for ever](dead-disk-counted.md)
- **Lost data:** [`drain` left a node's orphans behind](drain-leaves-orphans.md)
- **Lost data:** [`drain` waited for ever, in silence, if no node would take a file](drain-waited-for-room.md)
- **Lost data:** [`drain` counted corrupt copies, and waited for ever for lost ones](drain-counted-corrupt-copies.md)
- **Lost data:** [`drain` passed over a last copy that the catalog no longer listed](drain-passed-over-unlisted-copies.md)
- **Lost data:** [A stand-in gave up its copies for those of a node that had just been drained](spare-removed-after-a-drain.md)
- **Lost data:** [The collector took a missing key for leave to delete](missing-key-deletes-a-batch.md)
- **Lost data:** [One unreadable file made a returning node disown its whole folder](unreadable-file-hides-folder.md)
- **Lost data:** [Errors advised deleting data that might still exist](advice-to-delete-what-may-exist.md)
- **Lost data:** [The record of racks stayed wrong, though every file was right](record-of-racks-stayed-wrong.md)
- **Wrong answer:** [Two hosts with notice took an orphan with them](notice-left-with-an-orphan.md)
- **Security:** [Idle strangers could lock everyone out of a store](idle-strangers.md)
- **Security:** [A reader's unread downloads stopped every job](unread-downloads.md)
- [Two drains that were both refused stopped every ingest](refused-drains.md)
- [The first call to a replaced host failed on the old connection](stale-connection.md)
- [One stuck disk hung ingest, export, verify and repair](stuck-disk-hangs.md)
- [A cluster that had grown was lopsided](grown-cluster-was-lopsided.md)
- [One full host of eight nodes failed a job](label-gave-up-on-one-host.md)
- [One file that could not be deleted stopped a node](undeletable-file-stopped-a-node.md)

## Hosts, credentials and upgrades

- **Wrong answer:** [An older client broke a newer cluster](older-client-broke-a-newer-cluster.md)
- **Security:** [A stranger's long headers took a node's memory](long-headers-took-a-nodes-memory.md)
- **Security:** [Another Ray's token in the shell opened the cluster, even after `rotate`](another-rays-token-opened-the-cluster.md)
- **Lost data:** [`up --set copies=3` left an existing cluster with two](up-ignored-settings.md)
- **Lost data:** [Two nodes could be given one folder](shared-node-folder.md)
- **Wrong answer:** [The workers of two releases could share a job](two-releases-in-one-job.md)
- **Security:** [An empty token admitted anyone](empty-token.md)
- **Security:** [A token that was all zero bytes admitted anyone who guessed so](zeroed-token.md)
- **Security:** [A stranger who took a host's folder in `/tmp` could have any process killed, or get a key](run-folder-taken.md)
- **Security:** [Ray's start made a host's folder again, open to all](run-folder-made-open.md)
- **Security:** [A revoked key stopped a machine, which then asked for the new one](revoked-key-stopped-a-machine.md)
- [A coordinator went on with the files that another release's tasks had written](takeover-across-releases.md)
- [The loss of a rack shut out clients behind a firewall](lost-rack-shut-clients-out.md)
- [Five hosts in three racks stopped when a rack of two was lost](rack-of-two-stopped-five-hosts.md)
- [After a restore, a host went on following the old head of Ray](head-with-the-same-epoch.md)
- [A worker that died while it started left its node without one for five minutes](worker-died-while-starting.md)
- [One stuck disk stopped Ray's head, and so failed a job](stuck-disk-stopped-the-head.md)
- [A host with a stuck disk won Ray's head, and never started it](stuck-host-won-the-head.md)
- [A server outlived its supervisor with no record](unrecorded-server.md)
- [The failing disk of an added host raised no alert](alert-missed-an-added-host.md)
- [`add-host` wrote a file that `08b52fe` cannot read](add-host-wrote-a-new-key.md)
- [The playbook started a retired control host](playbook-started-a-retired-host.md)
- [One host whose name was gone stopped every command](lost-name-stopped-the-cluster.md)
- [A dead first name server failed every ingest and export](dead-name-server-failed-transfers.md)
- [One peer's bad certificate was taken for a refusal of the client's own](one-bad-certificate-was-a-verdict.md)
- [Jobs could fail during a rolling upgrade](rolling-upgrade-failed-jobs.md)
- [On a slow machine, heads of Ray gave way in turn, and `up` gave up](slow-start-never-ended.md)
- [A starved etcd deposed Ray's head, and every worker restarted](starved-etcd-deposed-the-head.md)
- [A certificate that could not be loaded passed for an outage](unloadable-certificate-was-an-outage.md)

## etcd and the catalog

- **Lost data:** [A deletion by an earlier release looked just like damage](deletions-without-tombstones.md)
- **Wrong answer:** [One member of the user's etcd was believed if few were listed](one-listed-member-believed.md)
- **Wrong answer:** [A damaged member of etcd was served for ever](damaged-etcd-member.md)
- **Wrong answer:** [A damaged leader of etcd could outvote the good member](damaged-leader-outvotes.md)
- **Wrong answer:** [One damaged record in etcd could change a job's answer](damaged-record-believed.md)
- **Wrong answer:** [One damaged record could shorten a listing, change a retry, or stop a node's repairs](damaged-record-listed.md)
- **Wrong answer:** [A damaged pin or dropped batch could change what a job read](damaged-dropped-record.md)
- **Wrong answer:** [A purge or a drop could make one member's damage last](damage-outlives-its-member.md)
- **Wrong answer:** [A command could copy one member's damage to all](records-without-checksums.md)
- **Wrong answer:** [One member's word decided what a job computed](one-member-decided-a-job.md)
- **Wrong answer:** [Damage that no member could outvote changed a job's answer](lone-member-decided-a-job.md)
- **Wrong answer:** [A damaged member of etcd could acknowledge what no other recorded](member-acted-alone.md)
- **Wrong answer:** [A damaged member of etcd was believed by whoever reached no other](lone-member-believed.md)
- **Wrong answer:** [A damaged record of a job could change its k or its metric](damaged-job-record.md)
- **Security:** [A reader could stall etcd](reader-stalls-etcd.md)
- [Ingests filled the disks until etcd died](ingests-starved-etcd-of-disk.md)
- [A member of etcd could move to a host that the others did not know](appended-hosts-and-etcd.md)
- [A member of etcd that was seen to differ went on for minutes](damaged-member-found-late.md)
- [A damaged member kept a third from returning](damaged-member-kept-another-out.md)
- [A member of etcd that died of a missing record was never replaced](fatal-damage-not-recognised.md)
- [An upgraded host broke the others' supervisors](etcd-report-fields.md)
- [A damaged name of the field `leaving` was read as an empty list](leaving-field-damaged.md)
- [The port on which etcd is founded could be taken first](founding-port-taken.md)
- [One damaged member of etcd failed a job, although two were well](damaged-member-failed-a-job.md)
- [One member's damage to a record without a checksum failed a command, or was believed](unchecked-records-believed.md)
- [A damaged file passed for one of a later format](damage-passed-for-a-later-format.md)
- [A record of etcd that was no longer JSON was called a bug](unreadable-record.md)
- [A cold start waited for a retired host](retired-control-host.md)
- [Hundreds of machines overloaded etcd](ingest-overloaded-etcd.md)
- [Control hosts of one core, among 400](../designs/one-core-control-hosts.md)
- [One stuck disk under etcd stopped the whole cluster](stuck-etcd-disk.md)
- [A busy client waited five seconds for a leader of etcd that was gone](request-waited-for-a-lost-leader.md)
- [An etcd that could not start was taken for a bad disk](etcd-taken-for-a-bad-disk.md)
- [A cluster founded on etcd 3.5.16 did not start on 3.6](etcd-3-5-learners.md)
- [A client did not see a member of etcd on an added host](client-missed-an-added-member.md)
- [A member of etcd whose host had a new address never came back](member-with-a-new-address.md)
- [`etcd replace` could get stuck for good](moves-of-members-got-stuck.md)
- [The user's etcd filled with history](users-etcd-filled-with-history.md)

## Backups, restores and orphans

- **Lost data:** [A second adoption advised dropping the only copy](second-adoption-advised-a-drop.md)
- **Lost data:** [Full disks forgot the hosts that were added](full-disks-forgot-added-hosts.md)
- **Lost data:** [A remake let go of the batch that an adopted result held](remake-lost-the-pin.md)
- **Lost data:** [A batch whose drop no node remembered passed for a copy of its successor](forgotten-drop.md)
- **Lost data:** [Adoption dropped a live batch that lay on added hosts](adoption-overlooked-added-hosts.md)
- **Lost data:** [`backup` copied a damaged member of etcd over the last good backup](backup-of-a-damaged-member.md)
- **Lost data:** [Restoring a newer backup deleted an acknowledged batch](ingest-into-a-revived-folder.md)
- **Lost data:** [A restore forgot the hosts that were added since its backup](restore-forgot-added-hosts.md)
- **Lost data:** [A restore locked out the nodes of a catalog that had been founded anew](restore-locked-out-newer-nodes.md)
- **Lost data:** [Two catalogs both acknowledged after `add-host`](two-catalogs-after-add-host.md)
- **Lost data:** [The copies of orphans were neither counted nor repaired](status-vouched-for-orphans.md)
- **Lost data:** [Orphans were not scrubbed](orphans-not-scrubbed.md)
- **Lost data:** [`adopt --all` could prefer a batch that was never acknowledged](cut-short-batch-adopted-first.md)
- **Lost data:** [A decision made before a restore was carried out after it](decision-outlives-a-restore.md)
- **Lost data:** [Labels were saved late, and neither checked nor repaired](late-labels.md)
- **Lost data:** [A revived batch passed for a safe copy of its successor](revived-batch-stood-for-its-successor.md)
- **Wrong answer:** [An ingest that was repeated after a restore changed places with later batches](repeat-overtook-its-orphan.md)
- **Wrong answer:** [An ingest of another model kept the orphans from being adopted](ingest-blocked-an-adoption.md)
- **Wrong answer:** [An orphaned matrix took the names of a later batch unasked](matrix-adopted-by-position.md)
- **Wrong answer:** [A restore put a dropped batch back into jobs in silence](dropped-batch-returned-in-silence.md)
- **Wrong answer:** [An earlier release's orphans changed places if their holders came back late](late-holders-reordered-old-batches.md)
- **Wrong answer:** [A backup that was taken beside orphans lost their order](backup-beside-orphans.md)
- **Wrong answer:** [Under cosine, an orphan and its ingested copy both counted](cosine-copy-counted-twice.md)
- **Wrong answer:** [Three removals around a restore were misjudged](removals-that-nobody-noted.md)
- **Wrong answer:** [An adopted batch came before older ones of the backup](adopted-batch-jumped-ahead.md)
- **Wrong answer:** [A second restore shuffled an earlier release's batches](second-restore-shuffled-batches.md)
- **Wrong answer:** [`orphans copy` lost a batch's names and its metric](orphans-copy-lacked-names.md)
- **Wrong answer:** [A catalog that was restored by a file of three hosts answered beside another](restore-by-a-file-of-three.md)
- **Wrong answer:** [Two more ways for two catalogs to acknowledge](second-restore-needed-no-word.md)
- **Wrong answer:** [`adopt --all` undid a removal that no holder had seen](removal-that-no-holder-saw.md)
- **Wrong answer:** [Adoption took what an ingest refuses, and refused what it takes](adoption-had-its-own-rules.md)
- **Wrong answer:** [Adopted batches lost their order](adoption-lost-the-order.md)
- **Wrong answer:** [`adopt --all` committed a cancelled job, or a deleted result](adoption-revived-removed-results.md)
- **Wrong answer:** [A catalog that was restored on one host of three answered beside the old one](lone-restored-member-answered.md)
- **Wrong answer:** [`orphans copy` changed negative ids, and could not be ingested](orphans-copy-was-raw.md)
- **Wrong answer:** [A restore of the user's own etcd let a cancelled job commit](own-etcd-restore-undid-a-cancellation.md)
- **Wrong answer:** [Members that were only cut off went on with the old catalog](cut-off-members-acknowledge.md)
- **Wrong answer:** [After a restore, jobs ran before the catalog was whole](jobs-before-the-catalog-is-whole.md)
- **Wrong answer:** [After a restore of the user's own etcd, a job left out an acknowledged batch](own-etcd-restored-unnoticed.md)
- **Wrong answer:** [A new node could hide a restore of the user's own etcd to before the upgrade](own-etcd-restore-hidden.md)
- **Wrong answer:** [A job that was cancelled just after a restore of the user's own etcd left out a batch](cancelled-across-own-restore.md)
- [Adoption and `orphans copy` called whole files lost](whole-orphans-called-lost.md)
- [A dropped batch was called lost after a restore](spent-batch-called-lost.md)
- [`backup` to a folder ended with the system's error](backup-to-a-folder.md)
- [A full host, or one that died as a learner, held up a restore](full-or-dead-host-held-up-a-restore.md)
- [A restore forgot that a host was retired](restore-forgot-a-retirement.md)
- [A restore put two members of etcd in one rack](restore-put-two-members-in-a-rack.md)
- [A host with a full disk blocked a restore](full-learner-blocked-a-restore.md)
- [A fourth host woke the doubt of an old restore](fourth-host-woke-an-old-doubt.md)
- [Restores in the same second waited for each other](restores-in-one-second.md)
- [Files that had moved since a backup were called lost](moved-files-were-called-lost.md)
- [A backup that was taken under an alarm could not be restored](backup-under-an-alarm.md)
- [After a restore, a dropped batch stayed short of copies](dropped-batch-short-after-restore.md)
- [Another cluster's folder passed for a restore](foreign-etcd-folder.md)
- [So did the empty marker that an earlier release left on its spare host](foreign-empty-marker.md)
- [An orphan that no disk held blocked its job's id for ever](lost-orphan.md)
- [`orphans copy` left part of a copy, and synced nothing](orphan-copied-in-part.md)
- [An orphan that was a second copy stopped every job once its twin was dropped](second-copy-stopped-jobs.md)
- [`status` did not say that only a restore could help](status-omits-restore.md)
- [An adopted result was cut off from its batch](adopted-result-lost-its-batch.md)
- [A restore that was killed left its etcd running](killed-restore-left-its-etcd.md)

## On the user's Ray

- **Wrong answer:** [A change that was undone gave rows other cards on Ray](undone-change-gave-other-cards.md)
- **Security:** [A killed driver left its kept columns on its disk](killed-driver-left-its-cards.md)
- **Wrong answer:** [On Ray, new input got the old result](stale-result-on-ray.md)
- **Wrong answer:** [`score` took a mirrored input for that of a job on Ray](rays-report-did-not-name-its-points.md)
- **Security:** [A stranger could make a Ray worker empty a private folder](ray-scratch-link.md)
- [A blip of the network repeated a whole job on Ray](blip-repeated-a-job-on-ray.md)
- [Two jobs on Ray each held a part of the CPUs](jobs-on-ray-waited-for-each-other.md)
- [A job on Ray waited for ever, or was ended by Ray](ray-calls-without-a-deadline.md)
- [Of two jobs in one process, the first shut Ray down under the other](two-jobs-shared-one-ray.md)
- [The driver does not outlive its own raylet](drivers-own-raylet.md)
- [On Ray, a starved job was given up as hung](starved-job-given-up.md)
- [A run that failed in its commit left its rows](failed-commit-left-rows.md)
- [An absent Ray head outlasted `--wait`](ray-absent-head.md)
- [A lost Ray head ended the driver with exit 1, and left its rows](ray-lost-head.md)
- [Ray refused input that one process takes](ray-refuses-input.md)
- [A Ray worker's scratch outlived its node's reboot](ray-scratch-left.md)
- [SIGTERM gave a Ray driver exit 15 and a native stack](ray-sigterm.md)
- [A stuck task on Ray outlasted `--wait`](ray-stuck-task.md)
- [A paused head of the user's Ray hung a job, if Ray used TLS](paused-head-with-tls-hung-a-job.md)
- [A paused worker on Ray was replaced too late](paused-worker-on-ray.md)

## Tests and checks

- [A test of drains on Ray failed on a busy machine](drain-test-counted-a-late-task.md)
- [The promise check waited for ever for strace](check-waited-for-strace.md)
- [The fault check left a killed host off](check-left-a-host-off.md)
- [The promise check's paced gate could starve a process](gate-starved-a-process.md)
- [Five fault tests had become less strict](fault-tests-less-strict.md)
- [A test of notice passed although its aim was missed](test-of-notice-allowed-a-miss.md)
- [The fault check missed planted bugs](planted-bugs-were-missed.md)
- [Five trials of racks, notice and uneven machines had failed or not been run](fleet-trials-not-passed.md)
- [The README named no known issue, and seven had no test](known-issues-were-untold.md)
- [The check of memory was loosened to let a second search wait on a node](two-searches-in-the-memory-of-one.md)
- [A test of stealing lost a race with its own second look](stealing-test-looked-twice.md)
- [Pinned seeds of the simulation no longer reached their bugs](pinned-seeds-drifted.md)
- [Two tests copied a node's folder while the node changed it](test-copied-a-live-disk.md)
- [The store's tests ran at idle priority, and took a starved peer for a dead one](store-tests-starved.md)
- [Tests that raced the garbage collector](tests-that-raced-the-collector.md)
- [A test of strips failed for some seeds](strip-test-compared-two-walks.md)
- [Tests that depended on the hour, the load or a random subnet](tests-that-depended-on-luck.md)
- [Tests that passed only after their neighbours](tests-that-needed-their-neighbours.md)
