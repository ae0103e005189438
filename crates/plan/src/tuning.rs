//! The planner's numbers. They change bytes and time, never an answer.
//!
//! Each says what it is, its unit, and where it came from. A *load* is measured in regions: a load of 1 fills one.
//! `journal/one-region-for-each-node.md` has the measurements that are cited as "the journal".

// The sample.

/// Sampled points for each region of a connected cloud. With 200, walls fit the sample's noise and 6% more bytes cross
/// them; 1,700 gained nothing (the journal).
pub const SAMPLED_ROWS_PER_LARGE_REGION: f64 = 900.0;
/// Sampled points for each region of clustered data, which gives its size to about 7%.
pub const SAMPLED_ROWS_PER_SMALL_REGION: f64 = 192.0;

// Cutting a connected cloud.

/// The most parts in one diagram. Routing scores each point against every pivot, about 0.6 µs for a thousand.
pub const DIAGRAM_PARTS_MAX: usize = 1536;
/// The rows for each part that k-means looks at. It only gives the descent its start.
pub const SHAPING_ROWS_PER_PART: usize = 100;
/// Walls are refined if a typical radius lies between these multiples of the cloud's greatest standard deviation.
/// Below them few balls cross any wall, and above them nearly all do.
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
/// The share of the time spent on a cloud's crossings that may go to refining its walls, which saves about 8% of it.
pub const REFINING_TIME_SHARE: f64 = 0.08;
/// The share of the work after the home search that a region's own crossings predict. The rest goes by its points.
pub const CROSSING_WORK_SHARE: f64 = 0.6;
/// A part of a refined diagram is cut again only if its load is above this.
pub const REFINED_LOAD_MAX: f64 = 1.6;
/// A cloud of at least this load is first searched for small dense cores, which one diagram could not balance.
pub const CORED_LOAD_MIN: f64 = 12.0;
/// A dense core lighter than this load stays in the diagram around it.
pub const CORE_LOAD_MIN: f64 = 0.4;

// Forecasting.

/// A search examines about as many candidates as lie within this many radii of its point (`journal/forecast.md`).
pub const SEARCHED_RADII: f64 = 2.4;
/// A point's visits for each halving of its cloud, if its radius equals the cloud's greatest standard deviation
/// (`journal/full-load-plan.md`). It only shares out the visits that the probes measure.
pub const CUT_VISITS: f64 = 0.9;
/// The visits of a point in a whole cluster, which has outliers, and neighbours that the sample missed.
pub const STRAY_VISITS: f64 = 0.06;
/// A region's few probes are pooled with this many that behave as the draft guessed.
pub const PRIOR_PROBES: f64 = 12.0;
/// The visits for each pair of regions that meet at all, while most pairs do not.
pub const VISITS_PER_BORDER: f64 = 200.0;
/// The busiest worker's time over the mean, at most, when idle workers can steal parts. A target, not a measurement.
pub const STOLEN_STRAGGLER_RATIO: f64 = 1.15;

// Choosing a plan.

/// Regions for each worker on clustered data, where they even out the forecast's errors and spread a lost worker's share.
pub const REGIONS_PER_WORKER_MAX: u32 = 4;
/// The points below which a region costs more in messages and tasks than it saves.
pub const REGION_POINTS_MIN: u64 = 8192;
/// The points at which one process searches a region fastest (`journal/one-process.md`).
pub const SMALL_REGION_POINTS: u64 = 1 << 18;
/// One process takes small regions only if their boundaries add less than this share of the work.
pub const SMALL_REGIONS_BOUNDARY_SHARE_MAX: f64 = 0.03;
/// A cluster takes several regions for each worker only if their boundaries cause less than this share of the work.
pub const CLUSTERED_BOUNDARY_SHARE_MAX: f64 = 0.6;
/// The points in one part of a large region: a few seconds of search, so that stealing the last part ends a job evenly.
pub const PART_POINTS: f64 = 200_000.0;
/// Regions are cut into parts for the sake of balance only if a worker has at most this many.
pub const PARTED_REGIONS_PER_WORKER_MAX: u32 = 2;
/// The most parts in a region. Each is a task for the coordinator to schedule.
pub const PARTS_MAX: u32 = 16;
/// The most segments in a region. Each of its tasks reads them all, so its reading grows as their square.
pub const SEGMENTS_MAX: u32 = 64;
/// Plans aim at this share of the limit on replication, which leaves room for the forecast's error and for a retry.
pub const LIMIT_SHARE: f64 = 0.95;
/// With few regions they aim lower, to cover the loss of one, but never below this share.
pub const LIMIT_SHARE_MIN: f64 = 0.88;
/// Bytes are spent on speed only up to this share of the limit. The rest is for spare copies and lost hosts.
pub const DIRECT_LIMIT_SHARE: f64 = 0.725;
/// The share of a direct exchange's replication that is saved by sizing a cluster's pieces by their home search alone
/// (`journal/direct-exchange.md`).
pub const LARGE_PIECES_SAVING: f64 = 0.04;
/// How fast that replication falls with the region count: 10% fewer regions copy about 2.8% less (the same source).
pub const DIRECT_REPLICATION_ELASTICITY: f64 = 0.28;
/// With less than this share of the regions, their unevenness would cost more time than the direct exchange saves.
pub const COARSER_SHARE_MIN: f64 = 0.65;
/// How fast the bytes that cross walls grow with the region count on connected data: twice the regions send about 1.4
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
/// The standard errors by which a region's sampled size is raised before it is compared with memory.
pub const SIZE_STANDARD_ERRORS: f64 = 2.0;

/// The descent that refines a diagram's walls. All were swept on `ledger` with 64 and 400 parts (the journal).
pub mod descent {
    /// The rows for each part in one step. Half as many did as well.
    pub const BATCH_ROWS_PER_PART: usize = 16;
    /// The most steps. Effort beyond that makes each step less noisy, which matters where few rows lie near a wall.
    pub const STEPS_MAX: usize = 800;
    /// A wall this many radii from a row no longer counts. At 1 there were 3% more bytes, and at 2.5 as many.
    pub const KERNEL_RADII: f32 = 1.75;
    /// A radius counts as at least this share of the median, so that no row's gradient drowns the rest.
    pub const RADIUS_SHARE_MIN: f32 = 0.3;
    /// The first step moves a pivot by this share of the distance to the next; steps then shrink to nothing.
    /// At 0.04 there were 2% more bytes, and at 0.25 some parts were left empty.
    pub const RATE: f32 = 0.12;
    /// The share of a part's surplus of load that one step sheds.
    pub const BIAS_GAIN: f32 = 0.2;
    /// The most that one step moves a part's walls, as a share of the distance to the next pivot.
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

/// The cost model's prices. Seconds are CPU seconds of one recent server core, for vectors of 24 dimensions.
/// [`crate::costs::Traffic`] defines the quantities, and `journal/forecast.md` says how well the prices hold.
pub mod prices {
    // Fitted by `bench/fit_costs.py`, which prints these values.

    /// Bytes of one block from a shard to a region, beside its points.
    pub const BYTES_PER_BLOCK: f64 = 300.0;
    /// The bytes of the move home, as a share of what packing the sample suggests.
    pub const MOVED_BYTES_SHARE: f64 = 0.994;
    /// The bytes of the check for repeated ids, as a share of what random ids would take.
    pub const ID_CHECK_BYTES_SHARE: f64 = 1.0;
    /// Bytes of sketches, refinements and estimates for each visit.
    pub const SKETCH_BYTES_PER_VISIT: f64 = 7.16;
    /// Packed vectors sent for each other region that holds a point's neighbour.
    pub const SKETCH_VECTORS_PER_HOLDER: f64 = 0.663;
    /// Bytes of answers for each neighbour in another region.
    pub const SKETCH_BYTES_PER_CROSSING: f64 = 3.58;
    /// Bytes of profiles and headers from one region to another.
    pub const BYTES_PER_BORDER: f64 = 521.0;
    /// In the direct exchange: packed vectors sent for each visit.
    pub const DIRECT_VECTORS_PER_VISIT: f64 = 0.533;
    /// Bytes of answers for each neighbour in another region.
    pub const DIRECT_BYTES_PER_CROSSING: f64 = 13.6;
    /// Bytes that scores add for each neighbour in another region.
    pub const SCORING_BYTES_PER_CROSSING: f64 = 1.0;
    /// And for each pair of regions that meet.
    pub const SCORING_BYTES_PER_BORDER: f64 = 1010.0;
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
    /// Seconds of the sketch exchange for each visit.
    pub const SECONDS_PER_VISIT: f64 = 8.81e-8;
    /// And for the square root of a point's visits times its candidates.
    pub const SECONDS_PER_VISIT_DEPTH: f64 = 3.99e-8;
    /// And for each neighbour of an open point.
    pub const SECONDS_PER_OPEN_NEIGHBOUR: f64 = 100e-9;
    /// Seconds that scores add for each neighbour.
    pub const SCORING_SECONDS_PER_NEIGHBOUR: f64 = 2.82e-8;

    // Read from reports, or timed, by hand.

    /// Bytes that regions keep on disk for each visit.
    pub const STATE_BYTES_PER_VISIT: f64 = 65.0;
    /// Bytes of result files for each neighbour.
    pub const RESULT_BYTES_PER_NEIGHBOUR: f64 = 6.5;
    /// The direct exchange's time, as a share of the sketch exchange's.
    pub const DIRECT_TIME_SHARE: f64 = 0.67;
    /// The share by which each doubling of a region's segments lengthens its searches (`journal/forecast.md`).
    pub const SEGMENT_DOUBLING_TIME_SHARE: f64 = 0.1;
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
    /// And to score it against one pivot.
    pub const REFINING_SECONDS_PER_SCORE: f64 = 0.9e-9;
    /// Seconds of barriers, fetches and syncs in a cluster's job, however small.
    pub const CLUSTER_FIXED_SECONDS: f64 = 1.0;
    /// The same in one process.
    pub const PROCESS_FIXED_SECONDS: f64 = 0.1;
    /// The share of its time that a cluster's busiest worker computes, and does not fetch, store or wait.
    pub const CLUSTER_BUSY_SHARE: f64 = 0.85;
}
