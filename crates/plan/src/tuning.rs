//! The planner's numbers. They change bytes and time, never an answer.
//!
//! Each says what it is, its unit, and where it came from. A *load* is measured in regions: a load of 1 fills one.
//! `journal/designs/one-region-for-each-node.md` has the measurements that are cited as "the journal".

// The sample.

/// Sampled points for each region of a connected cloud. With 200, faces fit the sample's noise and 6% more bytes cross
/// them; 1,700 gained nothing (the journal).
pub const SAMPLED_ROWS_PER_LARGE_REGION: f64 = 900.0;
/// Sampled points for each region of clustered data, which gives its size to about 7%.
pub const SAMPLED_ROWS_PER_SMALL_REGION: f64 = 192.0;
/// The fewest for each region or segment, where vectors are wide or memory is short. They give its size to about 14%.
pub const SAMPLED_ROWS_PER_SEGMENT_MIN: f64 = 48.0;
/// And so many besides, from which the probes come.
pub const SAMPLED_ROWS_MIN: f64 = 1024.0;
/// How many times `survey` and `plan` hold the sample: as it is, and as a message or in a cloud's own coordinates.
pub const SAMPLE_COPIES: f64 = 2.0;
/// How many times the probes' lists count beside it. Their freed pieces are small, and not all go back to the system.
pub const LISTS_COPIES: f64 = 2.0;
/// What `plan` holds for a sampled row beside its vector: its weights, its loads, and its place in lists of rows.
pub const SAMPLED_ROW_BYTES: f64 = 256.0;

/// How many rows are laid out for a search at a time, about 1 MiB of them, so that this makes no further copy of the sample.
pub fn rows_at_a_time(dim: usize) -> usize {
    ((1 << 18) / dim).next_multiple_of(64)
}

/// A job has one probe for this many points, which keeps what the scan returns to 2% of the input.
pub const POINTS_PER_PROBE: usize = 2048;
/// And at least this many for each region, from which its borders are counted. That binds only where the regions are fixed.
pub const PROBES_PER_REGION_MIN: usize = 4;
/// The fewest probes, where the sample has them to spare.
pub const PROBES_MIN: usize = 256;
/// The most probes. They count a job's sketches with a standard error of 1 to 3% (`journal/designs/forecast.md`).
pub const PROBES_MAX: usize = 4096;
/// The share of a task's memory that the probes' lists may fill. `plan` holds them up to three times while it reads them.
pub const LISTS_MEMORY_SHARE: f64 = 0.25;
/// The fewest probes, where memory is too short for the lists of more.
pub const PROBES_IN_SHORT_MEMORY_MIN: usize = 32;
/// A probe lists this many times k of its nearest points. For 96 to 98% of probes, k of those lie in their own region.
pub const LISTED_POINTS_PER_NEIGHBOUR: usize = 6;
/// But at least this many, since the probe sample cannot set a limit for fewer.
pub const LISTED_POINTS_MIN: usize = 64;
/// For a k above this, the scan looks at only a share of the points, and counts each for several.
pub const LISTED_K_MAX: usize = 50;
/// The scan sorts points into districts of about this many probes, and tries only the probes that reach a point's district.
pub const PROBES_PER_DISTRICT: usize = 24;
/// Each probe keeps this many neighbours from the sample.
pub const NEIGHBOURS: usize = 24;
/// Neighbours are sought among this many sampled points at most.
pub const POOL_MAX: usize = 1 << 17;
/// With one region only the report needs the sample, and this many shards are enough for that.
pub const GLANCED_SHARDS: u32 = 2;
/// A sampled point borrows its radius from the nearest of about this many probes, and not of all, which saves time.
pub const DISTRICT_PROBES: usize = 256;
/// The nearest points from which a probe's dimension is estimated.
pub const SLOPE_POINTS: usize = 24;

// Growing the tree of cells.

/// The deepest tree. It only stops data that no cut can part.
pub const DEPTH_MAX: usize = 64;
/// A cluster gets a bounding ball only if it has this many sampled rows. Fewer say too little about how far it extends.
pub const BOUNDED_ROWS_MIN: usize = 64;
/// The rows searched for a dense core of a twelfth of a cloud.
pub const LARGE_CORE_ROWS: usize = 256;
/// And for one of a two-hundredth.
pub const CORE_ROWS: usize = 4096;
/// A cluster is left whole if it is at most this share of one worker's work. It may cost twice its forecast, and its
/// worker has another region queued.
pub const WORKER_SHARE_MAX: f64 = 0.35;
/// The share of the differences among a cloud's probes that is real, and not chance.
pub const PROBE_TRUST_MAX: f64 = 0.45;
/// With this many probes in a cloud, half of that share is trusted.
pub const HALF_TRUSTED_PROBES: f64 = 256.0;

// Cutting a connected cloud.

/// The most parts in one diagram. Routing scores each point against every pivot, about 0.6 µs for a thousand.
pub const DIAGRAM_PARTS_MAX: usize = 1536;
/// The same for regions of [`PART_POINTS`] or more, for which a second level would cost far more in sketches than it
/// saves in planning and routing (`journal/bugs/many-regions-left-empty.md`).
pub const LARGE_DIAGRAM_PARTS_MAX: usize = 4096;
/// The bytes that a task must have for such a diagram, whose tables of pairs of parts take up to an eighth of this.
pub const LARGE_DIAGRAM_MEMORY_MIN: f64 = 1.1e9;
/// The rows for each part that k-means looks at. It only gives the descent its start.
pub const SHAPING_ROWS_PER_PART: usize = 100;
/// The parts that a row can move to in one step, its own among them. With 32, the descent left 1% more replication in
/// 400 regions (`journal/designs/cheaper-plans.md`).
pub const REACHABLE_PARTS: usize = 96;
/// Faces are refined if a typical radius lies between these multiples of the cloud's greatest standard deviation.
/// Below them few balls cross any face, and above them nearly all do.
pub const REFINED_RADII: std::ops::Range<f64> = 0.05..1.5;
/// The rows that the descent scores for each part, at most. A quarter of this left 2% more bytes, and three times as
/// many gained nothing (the journal).
pub const REFINING_ROWS_PER_PART: usize = 10_000;
/// A diagram of few parts may score this many rows all the same, since they are cheap.
pub const REFINING_ROWS_FEW_PARTS: usize = 2_000_000;
/// With fewer rows than this for each part, the descent ends before its loads have settled.
pub const REFINING_ROWS_PER_PART_MIN: usize = 1500;
/// The distinct rows for each part below which the descent only fits their noise.
pub const REFINED_SAMPLE_PER_PART_MIN: usize = 150;
/// The share of the time spent on a cloud's crossings that may go to refining its faces, which saves about 8% of it.
pub const REFINING_TIME_SHARE: f64 = 0.08;
/// The least share of the work after the home search that is charged to a region's own crossings. A region that has a host
/// to itself is charged all of it. That sends 2% more sketches, which regions that share their cores need not (`journal/designs/equal-work.md`).
pub const CROSSING_WORK_SHARE_MIN: f64 = 0.3;
/// A part of a refined diagram is cut again only if its load is above this.
pub const REFINED_LOAD_MAX: f64 = 1.6;
/// A cloud of at least this load is first searched for small dense cores, which one diagram could not balance.
pub const CORED_LOAD_MIN: f64 = 12.0;
/// A dense core lighter than this load stays in the diagram around it.
pub const CORE_LOAD_MIN: f64 = 0.4;

// Forecasting.

/// A point's remote queries for each halving of its cloud, if its radius equals the cloud's greatest standard deviation
/// (`journal/measurements/full-load-plan.md`). It only shares out the remote queries that the probes measure.
pub const CUT_REMOTE_QUERIES: f64 = 0.9;
/// The remote queries of a point in a whole cluster, which has outliers, and neighbours that the sample missed.
pub const STRAY_REMOTE_QUERIES: f64 = 0.06;
/// A region's few probes are pooled with this many that behave as the draft guessed.
pub const PRIOR_PROBES: f64 = 12.0;
/// And with this many more, if the descent counted the region's crossings. That count errs by 12%, as so many probes do.
pub const COUNTED_PRIOR_PROBES: f64 = 300.0;
/// The support radii that the forecast tries, in typical radii of their borders.
pub const SUPPORT_RADII: [f32; 8] = [0.8, 1.0, 1.15, 1.3, 1.5, 1.75, 2.1, 2.6];
/// A probe whose radius is over this many typical ones is taken to travel for all its pairs, if its ball is unusually wide.
pub const ONE_WAY_RADIUS_MIN: f32 = 1.75;
/// The depths that the forecast tries, as shares of the support radius.
pub const SUPPORT_DEPTHS: [f32; 6] = [0.2, 0.28, 0.34, 0.4, 0.45, 0.5];
/// The sketches of a real job, over those of its probes under their one best rule. Real rules are chosen from small
/// samples and for balance, but may have longer support radii.
pub const SKETCHES_OVER_POOLED: f64 = 0.99;
/// The probes that are encoded to learn the bytes of each pass.
pub const ENCODED_PROBES: usize = 384;
/// The sampled rows that are measured against a probe whose ball reaches beyond its list, at home and again abroad.
pub const MEASURED_ROWS_MAX: usize = 4096;
/// The i-th arrival of a Poisson process comes at about i less this, on a logarithmic average.
pub const POISSON_LAG: f64 = 0.46;
/// A probe this far out in the scan's frame may have clamped coordinates, or neighbours that do. Its list is then false.
pub const SCANNED_LENGTH_MAX: f64 = 1e11;
/// What a lent core adds to a busy node, as a share of what it would do for its own. An estimate.
pub const LENT_CORE_SHARE: f64 = 0.8;
/// The busiest worker's time over the mean, at most, when idle workers can steal parts. A target, not a measurement.
pub const STOLEN_STRAGGLER_RATIO: f64 = 1.15;

// The exchange's own numbers, which the forecast must share.

/// A search examines about as many candidates as lie within this many radii of its point. From 2 to 3 did about as
/// well (`journal/designs/balance.md`).
pub const SEARCHED_RADII: f64 = 2.4;
/// The coarsest sketch's typical error is between half of this share of its radius and all of it.
pub const SKETCH_ERROR_MAX: f64 = 0.22;
/// The same for a sketch of the mean size. Those near a border are finer (`journal/designs/sketch-precision.md`).
pub const SKETCH_ERROR_USUAL: f64 = 0.09;
/// The bytes of sketches that are coded along a spanning tree, as a share of those in any other order (`journal/designs/spanning-trees.md`).
pub const SKETCH_TREE_SHARE: f64 = 0.95;
/// The longest support radius follows this quantile of the radii near its border. At 0.9 the exchange sends 4% more.
pub const SUPPORT_RADIUS_QUANTILE: f64 = 0.97;
/// The longest support radius that is tried, as a multiple of the [`SUPPORT_RADIUS_QUANTILE`] of the radii.
/// A point with a longer radius crosses every border that its ball touches.
pub const SUPPORT_RADIUS_STRETCH: f64 = 1.3;
/// Profiles are drawn from one point in this many. One in 8 chose no better rules.
const PROFILE_STRIDE: usize = 32;
/// But from at least this many of a region's points, if it has them.
pub const PROFILE_SAMPLE_MIN: usize = 256;
/// And from at most this many, which keeps their search to about a fiftieth of a large region's.
const PROFILE_SAMPLE_MAX: usize = 16_384;

/// In a region of `count` points, one position in this many is sampled for the profiles.
pub fn profile_stride(count: usize) -> usize {
    count.div_ceil((count / PROFILE_STRIDE).clamp(PROFILE_SAMPLE_MIN, PROFILE_SAMPLE_MAX)).max(1)
}

// Choosing a plan.

/// A draft that was made before the scan is used if the typical radius that it assumed is within this factor of the true
/// one. On `ledger`, radii that were about a sixth too long changed no crossings (`journal/designs/cheaper-plans.md`).
pub const EARLY_RADIUS_ERROR_MAX: f64 = 1.5;
/// Regions for each worker on clustered data, where they even out the forecast's errors and spread a lost worker's share.
pub const REGIONS_PER_WORKER_MAX: u32 = 4;
/// The points below which a region costs more in messages and tasks than it saves.
pub const REGION_POINTS_MIN: u64 = 8192;
/// The points at which one process searches a region fastest (`journal/designs/one-process.md`).
pub const SMALL_REGION_POINTS: u64 = 1 << 18;
/// One process takes small regions only if their boundaries add less than this share of the work.
pub const SMALL_REGIONS_BOUNDARY_SHARE_MAX: f64 = 0.03;
/// A cluster takes several regions for each worker only if their boundaries cause less than this share of the work.
pub const CLUSTERED_BOUNDARY_SHARE_MAX: f64 = 0.6;
/// The points in one part of a large region: a few seconds of search, so that stealing the last part ends a job evenly.
pub const PART_POINTS: f64 = 100_000.0;
/// Regions are cut into parts for the sake of balance only if a worker has at most this many.
pub const PARTED_REGIONS_PER_WORKER_MAX: u32 = 2;
/// The most parts in a region. Each is a task for the coordinator to schedule.
pub const PARTS_MAX: u32 = 16;
/// One process takes up to this many segments before it takes more regions, for which it must scan its input (`journal/designs/forecast.md`).
pub const SEGMENTS_CHEAP_MAX: u32 = 4;
/// Segments are sized to fit memory in this many parts. Every part reads every segment: on `ledger` in four segments,
/// 16 parts took a third more time than two.
pub const PARTS_FOR_MEMORY: u32 = 4;
/// A region of several segments has parts until it has so many tasks for helpers to share. Chosen.
pub const SEGMENTED_TASKS_MIN: u32 = 8;
/// The segments that a region may get, beyond those that its memory needs, so as to fit its disk. More would save little.
pub const SEGMENTS_FOR_DISK_MAX: u32 = 5;
/// The most segments in a region. Each of its tasks reads them all, so its reading grows as their square.
pub const SEGMENTS_MAX: u32 = 64;
/// The copies of each lost region's index that let other nodes share its search (`journal/designs/stealing.md`).
pub const LOST_INDEX_COPIES: f64 = 2.0;
/// Those copies only save time, so they get room for at most this share of the regions. It is also the most by which
/// a host is taken to exceed its share of the bytes, and the loss that a plan allows for if it cannot for a whole host.
pub const SMALL_LOSS_SHARE: f64 = 0.05;
/// A plan keeps room under the limit for the loss of this share of its hosts, rounded, and never of less than one.
pub const LOST_HOSTS_SHARE: f64 = 0.02;
/// The bytes that rebuild a region of each host after the first, over the region's share of the input: its files again,
/// and the copies that a dozen helpers work from. An estimate.
pub const REBUILT_REGION_COPIES: f64 = 5.0;
/// The error of a forecast's bytes at borders that more probes would not cure, as a share of them (`journal/designs/forecast.md`).
pub const BORDER_BYTES_ERROR: f64 = 0.04;
/// An undisturbed job must keep to its limit even if its forecast errs by this many standard errors, and independently by this share
/// of all its bytes. No job that was measured erred by much more (`journal/measurements/forecast-sweep.md`).
pub const WORST_STANDARD_ERRORS: f64 = 3.0;
pub const WORST_BYTES_ERROR: f64 = 0.1;
/// From this many nodes on, one is worth leaving without a region, if each is a host (`journal/designs/stealing.md`).
pub const SPARE_NODE_WORKERS_MIN: u32 = 32;
/// A higher limit on replication is suggested only if it would save this share of a job's time. Chosen.
pub const ADVISED_SAVING_MIN: f64 = 0.1;
/// Bytes are spent on speed only up to this share of the limit. The rest is for spare copies and lost hosts.
pub const DIRECT_LIMIT_SHARE: f64 = 0.725;
/// From so many regions on, a barrier waits long enough for its slowest task to be worth exact answers (`journal/designs/groups.md`). Chosen.
pub const EXACT_ANSWERS_REGIONS_MIN: u32 = 32;
/// Exact answers take this many times the bytes of rounded ones. An estimate, from the full load and the two prices of an answer.
pub const EXACT_ANSWERS_GROWTH: f64 = 1.7;
/// The replication that must then still be free, beyond the room for lost hosts. Scouts make better use of that much.
pub const EXACT_ANSWERS_SPARE: f64 = 0.15;
/// To keep room for a rack, or to what earlier runs have left of its limit, a job may take this many times as long, or
/// so many seconds longer if that is more. Chosen, so that a nightly job still ends in its night.
pub const THRIFT_SLOWDOWN_MAX: f64 = 3.0;
pub const THRIFT_DELAY_SECONDS: f64 = 120.0;
/// The share of a direct exchange's replication that is saved by sizing a cluster's pieces by their home search alone
/// (`journal/designs/direct-exchange.md`).
pub const LARGE_PIECES_SAVING: f64 = 0.04;
/// How fast that replication falls with the region count: 10% fewer regions copy about 2.8% less (the same source).
pub const DIRECT_REPLICATION_ELASTICITY: f64 = 0.28;
/// With less than this share of the regions, their unevenness would cost more time than the direct exchange saves.
pub const COARSER_SHARE_MIN: f64 = 0.65;
/// How fast the bytes that cross borders grow with the region count on connected data: twice the regions send about 1.4
/// times as many (the journal). It only picks the next count to try.
pub const BOUNDARY_BYTES_ELASTICITY: f64 = 0.5;
/// Likewise for speed: twice the regions, on as many workers, are about 1.6 times as fast.
pub const SPEED_ELASTICITY: f64 = 0.7;
/// The most drafts in one search for a region count. Every node waits for each.
pub const SEARCH_DRAFTS_MAX: usize = 4;
/// Region counts within this share of each other are not worth a draft to tell apart.
pub const REGION_COUNT_TOLERANCE: f64 = 0.08;
/// The share of a worker's memory that its largest task may be forecast to need.
pub const TASK_MEMORY_SHARE: f64 = 0.9;
/// Regions aim at this share of the points that would fit, since a sample gives their sizes only roughly.
pub const FILL: f64 = 0.8;
/// Where memory decides the region count, their mean is at most this share of what would fit.
pub const FILL_MAX: f64 = 0.85;
/// A radius that has shrunk by rough distances is this much longer than the true one: a level, and a refined sketch's error.
pub const SHRUNKEN_RADIUS_RATIO: f64 = 1.02;
/// A radius travels as a code, which is about this much longer.
pub const CODED_RADIUS_RATIO: f64 = 1.003;
/// A first sketch survives where a region has a point within about this many of its radii.
pub const SURVIVING_RADIUS_RATIO: f64 = 1.08;
/// Up to this many times k points lie within a shrunken radius, in 32 dimensions or fewer. More than that are a dense group.
pub const USUAL_NEAR_TIES: f64 = 2.0;
/// A point whose list ends among ties is found in reverse about this many times k by each segment that sends it support.
pub const REVERSE_PAIRS_PER_SENDER: f64 = 3.0;
/// So many of a region's probes may have such lists by chance. A large job has only about ten in each region.
pub const TIED_PROBES_IGNORED: usize = 2;
/// Listed distances that differ by less than this share are taken to be equal.
pub const EQUAL_DISTANCE_SHARE: f64 = 4e-6;
/// Fewer equal distances than this may be chance. More are those of whole numbers or of categories.
pub const EQUAL_DISTANCES_MIN: usize = 3;
/// A shorter list says nothing of how many more lie just beyond its end.
pub const TIES_LISTED_MIN: usize = 8;
/// A pair with a point of another region: two places and a distance, held both as they are and as a message.
pub const PAIR_BYTES: f64 = 32.0;
/// The same pair while only its rough distance is known: a position and a bound, held as they came and by position.
pub const ROUGH_PAIR_BYTES: f64 = 16.0;
/// A region that is sampled as having up to this many times k points may truly have no more than k.
pub const SHORT_REGION_LISTS: f64 = 1.5;
/// What a pair takes beyond [`PAIR_BYTES`] while its part is merged, if its distance ties and must be told again exactly.
pub const TIE_BYTES: f64 = 32.0;
/// What a receiver holds for a refined sketch, for each of k: its candidates, its levels and its reverse matches.
pub const SKETCH_BYTES_PER_NEIGHBOUR: f64 = 28.0;
/// A region's probes are pooled with this many of the job's mean one, to tell its pairs. The largest of all regions counts, so chance must not.
pub const PAIRS_PRIOR_PROBES: f64 = 16.0;
/// The standard errors by which a region's sampled size is raised before it is compared with memory.
pub const SIZE_STANDARD_ERRORS: f64 = 2.0;

/// The further probes among the rows of low contrast (`journal/designs/forecast-on-spoilt-data.md`).
pub mod strata {
    /// The most probes that are added. Each may be compared with every point in the scan.
    pub const ADDED_PROBES_MAX: usize = 128;
    /// They are shared equally among so many strata, whose sizes grow geometrically. All the rows of the first are probes.
    pub const COUNT: usize = 4;
    /// The share of the rows that those strata hold together.
    pub const LOW_CONTRAST_SHARE: f64 = 0.125;
    /// The most sampled rows whose contrast is measured.
    pub const ROWS_MAX: usize = 1 << 16;
    /// It is measured among so many rows.
    pub const REFERENCE_ROWS: usize = 256;
    /// As the ratio of the distances at these two ranks. The first few may be other outliers.
    pub const CONTRAST_RANKS: [usize; 2] = [4, 16];
}

/// The parts and the memory of a job of queries (`journal/designs/plans-for-queries.md`).
pub mod queries {
    /// The fewest probes that are drawn from the queries, where there are so many and their lists fit.
    pub const PROBES_MIN: usize = 1024;
    /// Queries of a kind that no probe is of are taken to be as many as this many probes stand for. There are more in one
    /// job of 400.
    pub const UNSEEN_PROBES: f64 = 6.0;
    /// The share of a task's memory that a region's index may fill. The rest is for its queries.
    pub const INDEX_MEMORY_SHARE: f64 = 0.75;
    /// The bytes of an index for each point, beside three copies of the point. They count only with few dimensions.
    pub const INDEX_BYTES_PER_POINT: f64 = 16.0;
    /// A task holds each of its own queries about this many times: as read, as searched, and as sent on.
    pub const QUERY_COPIES: f64 = 4.0;
    /// And this many bytes for each of their neighbours: in the search's lists, and in those that are kept.
    pub const LIST_BYTES_PER_NEIGHBOUR: f64 = 48.0;
    /// A task holds the messages that it is sent this many times: as they came, decoded, and sorted or searched.
    pub const MESSAGE_COPIES: f64 = 3.0;
    /// A sender of sketches holds so many bytes for each visit: its crossing, its record, and its share of a later pass.
    pub const SENT_SKETCH_BYTES: f64 = 48.0;
    /// And this share of a vector, as a message.
    pub const SENT_SKETCH_VECTORS: f64 = 0.25;
    /// The most bytes that one coordinate of a query's sketch takes. Unlike a far point, a far query travels with many like it.
    pub const SKETCHED_COORDINATE_MAX: f64 = 0.36;
    /// What a block of sketches spends on learning its code, in whole vectors.
    pub const SKETCH_BLOCK_VECTORS: f64 = 3.0;
    /// The share of a query's sketches that survive in a region which has no point within its ball.
    pub const STRAY_SURVIVOR_SHARE: f64 = 0.1;
    /// The regions that a query goes to whole, and the answers that it gets, for each that holds or is a final neighbour.
    pub const COMPLETED_PER_HOLDER: f64 = 1.15;
    /// A visit by sketch takes this many times as long as a whole one.
    pub const SKETCHED_VISIT_SLOWDOWN: f64 = 1.5;
    /// Sketches take five more stages, which are not worth saving fewer bytes than this. Chosen.
    pub const SKETCH_SAVING_BYTES_MIN: f64 = 2e6;
    /// A part may always take this many bytes. A job that insists on too little memory is left with none for its tasks.
    pub const PART_BYTES_MIN: f64 = 1e6;
    /// A region is cut into parts for helpers if it has this many times a worker's share of the work. Chosen.
    pub const BUSY_REGION_SHARES: f64 = 1.5;
    /// No such part is forecast to take fewer seconds than this. Chosen.
    pub const PART_SECONDS_MIN: f64 = 0.25;
}

/// The search for knots of queries (`journal/designs/knots.md`).
pub mod knots {
    /// The most knots. For each, `scan` measures every point once more.
    pub const COUNT_MAX: usize = 16;
    /// The share of a task's memory that all shards' offers to them may fill.
    pub const MEMORY_SHARE: f64 = 0.05;
    /// The points that a knot holds, at least. A hundred answer the generator's bot, and a thousand one that is ten times as wide.
    pub const POINTS_MIN: usize = 1024;
    /// And at least so many for each of k.
    pub const POINTS_PER_NEIGHBOUR: usize = 8;
    /// A shard offers at least twice k points, and so many more.
    pub const SPARE_POINTS: usize = 64;
    /// A knot's queries lie within one of these shares of their distance from the points. The narrow ones are found
    /// first, so that two bots near each other get a centre each.
    pub const WIDTHS: [f64; 2] = [1.0 / 32.0, 1.0 / 4.0];
    /// The fewest probes that make a knot.
    pub const PROBES_MIN: usize = 3;
    /// The probes that are tried as a knot's first member, for each width.
    pub const SEEDS_MAX: usize = 512;
    /// If all the sampled points near a probe are equal, the next is taken to be this many times as far.
    pub const GAP_BEHIND_COPIES: f64 = 32.0;
}

/// The search for clusters with empty space between them. A row is *snug* if it is much nearer to its seed than to the next.
pub mod gaps {
    /// The most clusters that one diagram parts.
    pub const PIVOTS_MAX: usize = 1024;
    /// The most rows that are searched for clusters.
    pub const ROWS_MAX: usize = 6144;
    /// A row is snug if its squared distance to its seed is under this share of that to the next seed.
    pub const SNUG_RATIO: f32 = 0.45;
    /// The best count of seeds is kept for each of these shares of snug rows, in case a laxer one's gaps prove false.
    pub const SNUG_SHARES: [f64; 3] = [0.6, 0.75, 0.9];
    /// A split must part at least this share of all pairs of rows.
    pub const PARTED_SHARE_MIN: f64 = 0.05;
    /// A row is *at a face* if it is within this share of the distance between the pivots on either side.
    pub const FACE_WIDTH: f32 = 0.1;
    /// A gap is real if at most this share of the rows outside the largest cluster are at a face. A cut through a
    /// Gaussian, wherever it lies, gives over 0.25.
    pub const FACE_SHARE_MAX: f64 = 0.1;
}

/// The choice of spheres: around dense cores, between scales, and around whole clusters.
pub mod spheres {
    /// One row in this many is tried as a dense core's centre.
    pub const CENTRE_STRIDE: usize = 16;
    /// A dense core holds more sampled rows than this, so that a few close ones do not make one by chance.
    pub const CORE_ROWS_MIN: usize = 20;
    /// A dense core ends where the distance must grow this many times over to take in a twentieth more rows.
    pub const CONTRAST: f64 = 8.0;
    /// A cloud spans too many scales for one diagram if its middle three fifths of distances from its centre differ this much.
    pub const SCALES_RATIO: f64 = 12.0;
    /// A bounding ball's centre is found from this many rows.
    pub const BALL_ROWS: usize = 512;
    /// And in this many steps towards the farthest.
    pub const BALL_STEPS: usize = 24;
    /// Its radius is this many times that of the cluster's sampled rows, to hold most of the unsampled ones too.
    pub const BALL_MARGIN: f64 = 1.08;
}

/// The balanced k-means that cuts a connected cloud, and gives the descent its start.
pub mod k_means {
    /// Rows farther out than this, in a frame whose median row is at 1, count for load but not for shape.
    pub const STRAY_LENGTH: f32 = 5.0;
    /// The rounds in which pivots move.
    pub const SHAPING_ROUNDS: usize = 12;
    /// In one of them, a row can cross only one of its part's so many nearest faces.
    pub const SHAPING_FACES: usize = 47;
    /// The most rounds after those, in which only biases move.
    pub const BALANCING_ROUNDS: usize = 24;
    /// They stop once every part's load is within this of its target.
    pub const TOLERANCE: f64 = 0.03;
    /// The share of the load that may end up in parts that were already full.
    pub const EXCESS_MAX: f64 = 0.2;
    /// The density at zero of exponential leads on both sides of a face, in terms of their mean root.
    pub const CONDUCTANCE: f64 = 0.4;
    /// Damps each Newton step, since adding one amount to all biases changes nothing and they would otherwise drift.
    pub const LEAK: f64 = 1.03;
}

/// The packing of light cells into regions, which *taper*: the last are small, to go to whichever workers are early.
pub mod bundles {
    /// A cell up to this heavy is left whole.
    pub const LOAD_MAX: f64 = 1.15;
    /// No region is made lighter than this on purpose.
    pub const TAPER_MIN: f64 = 0.2;
    /// Regions begin to shrink when each worker has this much left.
    pub const TAPERED_LOAD: f64 = 1.7;
    /// A bundle up to this many times the size that the taper wants is left whole.
    pub const OVERSIZE: f64 = 1.3;
}

/// The descent that refines a diagram's faces. All were swept on `ledger` with 64 and 400 parts (the journal).
pub mod descent {
    /// The rows for each part in one step. Half as many did as well.
    pub const BATCH_ROWS_PER_PART: usize = 16;
    /// A row's crossings are counted over so many faces of its part, the nearest. With 32 the busiest of 400 parts had
    /// a fifth more work, and all of them gained nothing (`journal/designs/cheaper-plans.md`).
    pub const COUNTED_FACES: usize = 128;
    /// Those faces are chosen again after so many steps.
    pub const VICINITY_STEPS: usize = 64;
    /// The most steps. Effort beyond that makes each step less noisy, which matters where few rows lie near a face.
    pub const STEPS_MAX: usize = 800;
    /// A face this many radii from a row no longer counts. At 1 there were 3% more bytes, and at 2.5 as many.
    pub const KERNEL_RADII: f32 = 1.75;
    /// The work that one unit of the smooth count causes, in points' work at home. Smooth clouds do best with less
    /// than this, and lumpy ones with up to 0.9 (`journal/designs/equal-work.md`).
    pub const CROSSING_COST: f64 = 0.55;
    /// The rounds in which parts that fill their memory hand work to the others.
    pub const FILLING_ROUNDS: usize = 3;
    /// The first step moves a pivot by this share of the distance to the next; steps then shrink to nothing.
    /// At 0.04 there were 2% more bytes, and at 0.25 some parts were left empty.
    pub const RATE: f32 = 0.12;
    /// The share of the steps, at the end, in which only biases move. Without them the fullest part was 3% fuller.
    pub const SETTLING_SHARE: f32 = 0.15;
    /// The share of a part's excess of load that one step sheds.
    pub const BIAS_GAIN: f32 = 0.2;
    /// The most that one step moves a part's faces, as a share of the distance to the next pivot.
    pub const BIAS_STEP_MAX: f32 = 0.05;
    /// The share of a price's error that one step corrects.
    pub const PRICE_GAIN: f32 = 0.05;
    /// The highest price, in mean crossings for each row.
    pub const PRICE_MAX: f32 = 2.0;
    /// The extra share of load that a part may take for each unit of its price. At 0.25 no more bytes were saved.
    pub const LOAD_PER_PRICE: f32 = 0.05;
    /// The weight of the latest step in a running mean.
    pub const SMOOTHING: f32 = 0.1;
}

/// What the exchange sends, as shares of what the probes count. A pair of neighbours meets at only one of its ends, and
/// which one depends on radii that no probe knows. Two figures are a base, and a slope for the share of pairs that are
/// one-way. They were counted in real jobs on the shapes of `bench/forecast_shapes.py` (`journal/designs/forecast.md`).
pub mod shares {
    /// Sketches that survive the first pass, for each other region with a point within a probe's home radius.
    pub const SURVIVORS: [f64; 2] = [0.74, 0.64];
    /// Rough distances, or a direct exchange's answers, for each such point.
    pub const ESTIMATES: f64 = 0.56;
    /// Points that go whole, for each other region that holds one of a probe's final neighbours.
    pub const WHOLE: [f64; 2] = [0.58, 0.26];
    /// Answers, for each such neighbour.
    pub const ANSWERS: [f64; 2] = [0.5, 0.3];
    /// In a job without a scan: the neighbours abroad, and the regions that hold them, for each remote query.
    pub const UNSCANNED: [f64; 2] = [0.7, 0.2];
    /// The share of whole points that take their ids along, because the receiver's points may list them.
    pub const WANTED: f64 = 0.76;
    /// The share of answers that name an id which their reader does not have yet.
    pub const NEW_IDS: f64 = 0.28;
}

/// The bytes of the exchange's small fields, read from its files. The codec itself is asked about coordinates.
pub mod bytes {
    /// The framing and the headers of one block between regions, except of the first pass.
    pub const LATER_BLOCK: f64 = 200.0;
    /// Those of any other block.
    pub const BLOCK: f64 = 300.0;
    /// The check of one scattered id: its fingerprint, less a bit for each doubling of the shards; and its share of the
    /// collisions, as they are told and as they are settled.
    pub const ID_CHECK: [f64; 3] = [0.9, 0.04, 0.13];
    /// Of profiles, for each sketch, if every point were sampled for them.
    pub const PROFILED: f64 = 8.0;
    /// One point of one profile.
    pub const PROFILE_POINT: f64 = 3.0;
    /// The largest profile.
    pub const PROFILE_MAX: f64 = 3072.0;
    /// One coordinate of a sketch, for a probe that has too few listed points to encode.
    pub const SKETCHED_COORDINATE: f64 = 0.42;
    /// The same of an outlier, which shares neither its grid nor its leading bits with many others.
    pub const LONE_SKETCHED_COORDINATE: f64 = 0.7;
    /// A sketch's error and radius.
    pub const BESIDE_SKETCH: f64 = 1.08;
    /// The flag that tells whether a sketch survived.
    pub const SURVIVAL: f64 = 0.065;
    /// A refined sketch's error.
    pub const BESIDE_REFINEMENT: f64 = 0.3;
    /// One rough distance, with its share of the flags and counts.
    pub const ESTIMATE: f64 = 0.48;
    /// Of requests, for each whole point.
    pub const REQUEST: f64 = 0.15;
    /// A whole point's flags, and the shrinking of its radius.
    pub const BESIDE_DETAILS: f64 = 0.9;
    /// An answer's float32 distance, and its reference to an id.
    pub const ROUNDED_ANSWER: f64 = 3.2;
    /// The same with a float64 distance.
    pub const EXACT_ANSWER: f64 = 7.4;
    /// All of an answer whose distance equals the one before it. Such answers name the same few ids again and again.
    pub const EQUAL_ANSWER: f64 = 2.0;
    /// The request for the exact distance of an answer that ties, and the reply.
    pub const TIE: [f64; 2] = [0.3, 8.0];
    /// Of the scores' fingerprints, k-distances and sightings, for each neighbour in another region.
    pub const SCORING: [f64; 3] = [0.28, 0.21, 0.03];
    /// Of the Local Outlier Factor's k-distances and reachabilities, for each other region that lists a point.
    pub const LOF: [f64; 2] = [4.5, 4.7];
    /// The share that each doubling of the segments adds to those, since every segment asks for itself.
    pub const LOF_PER_SEGMENT_DOUBLING: f64 = 0.4;
    /// As [`SCORING`], of the second copy that a cluster stores of those neighbours' owners.
    pub const OWNER: f64 = 0.14;
}

/// The cost model's prices. Seconds are CPU seconds of one recent server core, for vectors of 24 dimensions.
/// [`crate::costs::RemoteWork`] defines the quantities, and the journal says how well the prices hold.
pub mod prices {
    // Fitted by `bench/fit_costs.py`, which prints these values.

    /// Seconds to read, assign and pack a point.
    pub const ROUTE_SECONDS_PER_POINT: f64 = 9.03e-7;
    /// Seconds to unpack and index a point, and to start its search.
    pub const HOME_SECONDS_PER_POINT: f64 = 1.69e-6;
    /// Seconds to rank and store one neighbour.
    pub const HOME_SECONDS_PER_NEIGHBOUR: f64 = 5.74e-8;
    /// Seconds of search for the square root of a point's candidates.
    pub const SEARCH_SECONDS_PER_DEPTH: f64 = 1.14e-8;
    /// Seconds of search for each candidate, which is what counts where nothing prunes.
    pub const SEARCH_SECONDS_PER_CANDIDATE: f64 = 8.64e-11;
    /// Seconds of the sketch exchange for each remote query.
    pub const SECONDS_PER_REMOTE_QUERY: f64 = 8.81e-8;
    /// And for the square root of a point's remote queries times its candidates.
    pub const SECONDS_PER_REMOTE_DEPTH: f64 = 3.99e-8;
    /// And for each neighbour of an open point.
    pub const SECONDS_PER_OPEN_NEIGHBOUR: f64 = 100e-9;
    /// Seconds that scores add for each neighbour.
    pub const SCORING_SECONDS_PER_NEIGHBOUR: f64 = 2.82e-8;

    // Read from reports, or timed, by hand.

    /// Seconds to read a query, start its search, and find the regions that its ball touches.
    pub const QUERY_SECONDS: f64 = 8e-6;
    /// Seconds to send it to one of those, and to start the search there.
    pub const VISIT_SECONDS: f64 = 3e-6;
    /// That search has a limit from the start, and takes this share of one at home.
    pub const VISIT_SEARCH_SHARE: f64 = 0.25;
    /// Bytes that regions keep on disk at one time for each remote query.
    pub const STATE_BYTES_PER_REMOTE_QUERY: f64 = 65.0;
    /// Bytes on disk for each pair with another region or segment.
    pub const STORED_PAIR_BYTES: f64 = 21.0;
    /// The share of its neighbours that a point finds in other segments, for each doubling of those.
    pub const SIBLING_SHARE_PER_DOUBLING: f64 = 0.06;
    /// Bytes that the stages of scoring keep on disk for each neighbour.
    pub const SCORING_BYTES_PER_NEIGHBOUR: f64 = 4.0;
    /// Bytes of result files for each neighbour.
    pub const RESULT_BYTES_PER_NEIGHBOUR: f64 = 6.5;
    /// The direct exchange's time, as a share of the sketch exchange's.
    pub const DIRECT_TIME_SHARE: f64 = 0.67;
    /// A region of 2ⁿ segments takes longer by n² times this share (`journal/designs/forecast.md`).
    pub const SEGMENTS_TIME_SHARE: f64 = 0.05;
    /// And by this share for having more than one, since they do not sweep each other (`journal/measurements/sixty-machines.md`).
    pub const SECOND_SEGMENT_TIME_SHARE: f64 = 0.2;
    /// Reading one point of a segment from the page cache, and making its tables again (`journal/designs/segments.md`).
    pub const SEGMENT_READ_SECONDS_PER_POINT: f64 = 0.25e-6;
    /// Seconds for each pair of a point's neighbours, which matters only if k is in the hundreds.
    pub const HOME_SECONDS_PER_NEIGHBOUR_PAIR: f64 = 0.1e-9;
    /// Seconds for one block from a shard to a region, whatever it holds.
    pub const BLOCK_SECONDS: f64 = 10e-6;
    /// Seconds for one task to fetch from one node, however little.
    pub const FETCH_SECONDS: f64 = 200e-6;
    /// Seconds to schedule one task and store its files.
    pub const TASK_SECONDS: f64 = 5e-3;
    /// Seconds to draft and forecast one small region, while every other worker waits.
    pub const PLANNING_SECONDS: f64 = 0.7e-3;
    /// Seconds for the descent to add up one row.
    pub const REFINING_SECONDS_PER_ROW: f64 = 0.25e-6;
    /// And for each face that it is counted against.
    pub const REFINING_SECONDS_PER_FACE: f64 = 2.5e-9;
    /// Seconds of barriers, fetches and syncs in a cluster's job, however small.
    pub const CLUSTER_FIXED_SECONDS: f64 = 1.0;
    /// The same in one process.
    pub const PROCESS_FIXED_SECONDS: f64 = 0.1;
    /// The share of its time that a cluster's busiest worker computes, and does not fetch, store or wait.
    pub const CLUSTER_BUSY_SHARE: f64 = 0.85;
}
