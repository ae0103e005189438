//! What every task is told about its job, and the little that it tells the coordinator.

use std::collections::BTreeMap;

use kestrel_search::IdFlip;
use serde::{Deserialize, Serialize};

use crate::{DuplicateGroup, Kind, Metric, Scoring};

/// Fixed when a job is first submitted, but for [`Self::pace`], so that every attempt at a task sees the same values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    /// How many neighbours were asked for. See [`Self::list_length`].
    pub k: usize,
    /// The number of coordinates in each vector.
    pub dim: usize,
    /// How many points the input has, not counting queries.
    pub points: u64,
    /// For cosine, the shards already hold unit vectors.
    #[serde(default)]
    pub metric: Metric,
    /// Whether the ids are signed, and some are below zero. See [`Self::id_flip`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_negative_ids: bool,
    /// Whether the points are float64 in this process's memory, so that the caller can scale them.
    #[serde(skip)]
    pub is_float64: bool,
    /// The input is cut into this many shards, each small enough for one task.
    pub shards: u32,
    /// With these, the result has a row for each query instead of each point.
    #[serde(default)]
    pub queries: Option<QuerySet>,
    /// Fixes the number of regions, even if the plan then passes the limit on replication.
    pub regions: Option<u32>,
    /// Fixes [`Layout::segments`].
    #[serde(default)]
    pub segments: Option<u32>,
    /// Fixes [`Layout::parts`].
    #[serde(default)]
    pub parts: Option<u32>,
    /// `None` is no limit.
    pub max_replication: Option<f64>,
    /// What runs of the job that failed or were cancelled have spent of that limit.
    #[serde(default)]
    pub earlier_bytes: u64,
    /// If set, the planner may exceed the limit on replication to end within this time.
    pub deadline_seconds: Option<f64>,
    /// Run the best plan even if it is forecast not to fit memory or disk.
    #[serde(default)]
    pub insist: bool,
    /// Whether to compute outlier scores too, and how.
    #[serde(default)]
    pub scores: Option<Scoring>,
    /// A cluster's nodes, or 1 in one process.
    pub workers: u32,
    /// The machines that those nodes are on. The nodes of one host can lend each other their cores, and are
    /// lost together. Zero if unknown: see [`Self::host_count`].
    #[serde(default)]
    pub hosts: u32,
    /// The most nodes that one host has. Zero if unknown.
    #[serde(default)]
    pub host_workers_max: u32,
    /// The most nodes that one rack has. Zero unless the cluster names several racks.
    #[serde(default)]
    pub rack_workers_max: u32,
    /// A worker's tasks share its threads, and one task can use them all.
    pub worker_threads: u32,
    /// Shared by the tasks that a worker runs at once.
    pub worker_memory_bytes: u64,
    /// The largest sample that the planner may draw. With `None`, that follows from a worker's memory. One process sets
    /// it, since it tells the tasks that draw the sample only their share of the memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sample_rows_max: Option<u64>,
    /// The free disk of each worker. `None` if unknown, and then no plan is refused for its disk.
    pub worker_disk_bytes: Option<u64>,
    /// Forecast other region counts even when the choice is clear. It never changes the choice.
    #[serde(default)]
    pub explain: bool,
    /// What the schedule had measured when the borders' rules were due. It is set once, and made durable before
    /// any task reads it. Only a stage that [reads it](crate::StageSpec::reads_pace) is given it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pace: Option<Pace>,
}

/// Where each region is being searched, and how fast.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// For each host, how many nodes it has that can work.
    pub host_nodes: Vec<u32>,
    /// For each region, the host of its owner.
    pub region_hosts: Vec<u32>,
    /// For each region, the share of its home search that has been timed, and the seconds that this took.
    pub searches: Vec<[f32; 2]>,
}

impl Pace {
    /// That of a job in one process, where there is nothing to even out.
    pub fn one_host(regions: usize) -> Pace {
        Pace { host_nodes: vec![1], region_hosts: vec![0; regions], searches: vec![[0.0; 2]; regions] }
    }
}

/// A second input, whose rows look for neighbours among the job's points.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuerySet {
    /// How many queries there are.
    pub rows: u64,
    /// The job's shards from this one on hold queries, and those before it hold points.
    pub first_shard: u32,
}

impl JobSpec {
    /// The length of every neighbour list.
    pub fn list_length(&self) -> usize {
        let candidates = self.points.saturating_sub(self.queries.is_none().into());
        self.k.min(usize::try_from(candidates).unwrap_or(usize::MAX))
    }

    /// What a task does to the ids that it takes from a shard, and again to those that it puts in a result.
    pub fn id_flip(&self) -> IdFlip {
        IdFlip::new(self.has_negative_ids)
    }

    /// How many hosts there are. If that was not recorded, each node is taken to be one.
    pub fn host_count(&self) -> u32 {
        if self.hosts == 0 { self.workers } else { self.hosts }
    }

    /// How many rows the result has.
    pub fn result_rows(&self) -> u64 {
        self.queries.map_or(self.points, |queries| queries.rows)
    }

    /// The queries' ids are checked for repeats in this many buckets, of about two million each.
    pub fn query_id_buckets(&self) -> u32 {
        self.result_rows().div_ceil(2 << 20).max(1) as u32
    }

    /// How many of the shards hold points.
    pub fn point_shards(&self) -> u32 {
        self.queries.map_or(self.shards, |queries| queries.first_shard)
    }

    /// Whether this shard holds queries.
    pub fn holds_queries(&self, shard: u32) -> bool {
        self.queries.is_some_and(|queries| shard >= queries.first_shard)
    }

    /// The denominator of replication.
    pub fn input_bytes(&self) -> u64 {
        (self.points + self.queries.map_or(0, |queries| queries.rows)) * (8 + 4 * self.dim as u64)
    }

    /// Whether points go to their regions unpacked. With one worker none crosses a network, so packing only serves the
    /// limit on replication. That has room if there is one region, or if the planner could afford the direct exchange.
    pub fn routes_unpacked(&self, layout: Layout) -> bool {
        let has_room = self.regions.is_none() && layout.exchange == Exchange::Direct;
        self.workers == 1 && (layout.regions == 1 || has_room)
    }

    /// Ids are checked for repeats in buckets of two million, or up to four times that where there are so many shards that
    /// the headers of their blocks would count.
    pub fn id_buckets(&self) -> u32 {
        self.points.div_ceil((u64::from(self.shards) << 12).clamp(2 << 20, 8 << 20)).max(1) as u32
    }
}

/// What a task reports beside its files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TaskOutput {
    /// Result rows written. They add up to [`JobSpec::result_rows`]. Zero if the result file was not wanted.
    pub rows: u64,
    /// The wrapping sum, lane by lane, of those rows' hashes.
    pub digest: [u64; 2],
    /// Vectors and sketches sent to other tasks.
    pub copies: u64,
    /// From the task that fixes the plan.
    pub plan: Option<PlanSummary>,
    /// From the task that chooses the borders' rules.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<Revision>,
    /// From the task that joins the groups of near-duplicates: the largest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub duplicate_groups: Vec<DuplicateGroup>,
}

/// What the regions have counted, once the borders' rules are chosen. It replaces part of the plan's forecast.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    /// How many points will be sent across borders in the first pass.
    pub sketches: f64,
    /// As in [`PlanSummary`].
    pub region_seconds: Vec<f32>,
    /// As in [`PlanSummary`].
    pub region_later_seconds: Vec<f32>,
    /// For each region, and each of its first few parts: the only regions that write to that part in the first pass.
    /// Such a part need not wait for the others.
    #[serde(default)]
    pub early_senders: Vec<Vec<Vec<u32>>>,
}

/// The plan without its geometry: enough to schedule the job and to explain it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanSummary {
    /// The forecast of the plan that the job follows.
    pub chosen: Forecast,
    /// Every region count that was considered, ascending, the chosen one included.
    pub alternatives: Vec<Forecast>,
    /// Forecast CPU seconds of each region's `home`, so that the longest can start first.
    pub region_seconds: Vec<f32>,
    /// The same for all its later tasks together, which are tied to the node that ran its `home`.
    #[serde(default)]
    pub region_later_seconds: Vec<f32>,
    /// The forecast bytes of each kind of exchange file. They add up to the chosen plan's replication.
    #[serde(default)]
    pub kind_bytes: BTreeMap<Kind, f64>,
    /// How many points the forecast sends across borders in the first pass. [`Revision::sketches`] corrects it.
    #[serde(default)]
    pub sketches: f64,
    /// How many dimensions the data seems to have near a typical point, or zero if the sample cannot tell.
    pub intrinsic_dimension: f64,
    /// The share of sampled points that have an exact duplicate.
    pub repeat_share: f64,
    /// The totals that the chosen forecast multiplied by its prices, from which `bench/fit_costs.py` fits those prices.
    #[serde(default)]
    pub quantities: BTreeMap<String, f64>,
    /// To be shown before any data moves.
    pub warning: Option<String>,
    /// Likewise, if a higher limit on replication would put idle nodes to work.
    #[serde(default)]
    pub advice: Option<String>,
}

/// How regions complete each other's lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Exchange {
    /// Points go a few bits at a time, and whole only if they must: the fewest bytes.
    #[default]
    #[serde(alias = "frugal")]
    Sketch,
    /// Points go whole at once: the least time.
    Direct,
}

/// What one plan is expected to cost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// How the plan divides the work. A report has its fields beside the others.
    #[serde(flatten)]
    pub layout: Layout,
    /// The bytes that will be exchanged, over the input's.
    pub replication: f64,
    /// The whole job, by the clock.
    pub seconds: f64,
    /// The peak of the largest task.
    pub task_memory_bytes: u64,
    /// The peak over all workers together.
    pub disk_bytes: u64,
}

fn one() -> u32 {
    1
}

/// See [`Layout::groups`]. Each group is two more tasks for every region (`journal/designs/groups.md`).
const GROUPS_MAX: u32 = 4;
const GROUP_PARTS_MIN: u32 = 4;

/// How a plan divides a job's work among tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The pieces of space between which points are exchanged.
    pub regions: u32,
    /// Each region is stored as this many indexes, so that it can be larger than its node's memory. A segment's
    /// number within its region is its *lane*. At least 1.
    #[serde(default = "one")]
    pub segments: u32,
    /// How many tasks share each segment's two long searches. At least 1. With queries it is the most that any region
    /// has, and the others' further parts stay idle.
    #[serde(default = "one")]
    pub parts: u32,
    /// How regions complete each other's lists.
    #[serde(default)]
    pub exchange: Exchange,
    /// Whether the sketch exchange answers with exact distances, as the direct one does. Then no tie must be asked about,
    /// and the job has no `merge` or `resolve`.
    #[serde(default)]
    pub has_exact_answers: bool,
}

impl Layout {
    /// What a job has until it is planned.
    pub const UNPLANNED: Self =
        Self { regions: 0, segments: 1, parts: 1, exchange: Exchange::Sketch, has_exact_answers: false };

    /// Whether a region's search is more than one task.
    pub fn is_divided(self) -> bool {
        self.segments > 1 || self.parts > 1
    }

    /// Whether a region's helpers are scouts, so that it runs all its parts itself. That holds for no job with queries.
    pub fn has_scouts(self) -> bool {
        self.regions > 1 && self.exchange == Exchange::Sketch && self.parts > 1 && self.segments == 1
    }

    /// How many tasks share each segment's second pass. Each takes up what a run of consecutive parts of `match` has left, so
    /// it can begin while later parts are searched, and a lost region holds up only the groups that it wrote to.
    /// A region of several segments has one, since each would read them all.
    pub fn groups(self) -> u32 {
        if self.has_scouts() { (self.parts / GROUP_PARTS_MIN).clamp(1, GROUPS_MAX) } else { 1 }
    }

    /// The group that a part belongs to, within their segment. It takes the part's own number or its task's index.
    pub fn group_of(self, part: u32) -> u32 {
        part % self.parts * self.groups() / self.parts
    }
}
