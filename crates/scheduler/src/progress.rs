//! What a job tells those who watch it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use kestrel_task::{Stage, StageSpec, TaskId, Width};
use serde::Serialize;

use crate::budget::Budget;
use crate::cores::Loads;
use crate::history::History;
use crate::job::Job;
use crate::needs::{LAST_ROUND, Need};
use crate::notice::Departure;
use crate::policy::{NAMES_SHOWN_MAX, OVERRUN_SHARE, SERIAL_SHARE_UNDIVIDED};
use crate::protocol::NodeId;
use crate::regions::Regions;
use crate::stealing::outlook;
use crate::times::remainder;

/// The state of a running job.
#[derive(Clone, Debug, Serialize)]
pub struct Progress {
    /// It never goes back.
    pub round: u8,
    /// For each round, the tasks that have run and all that are known.
    pub rounds: BTreeMap<u8, (usize, usize)>,
    /// Unknown until the plan is.
    pub seconds_left: Option<f64>,
    /// So far.
    pub replication: f64,
    /// Where replication is expected to end. Unknown until the plan is.
    pub expected_replication: Option<f64>,
    /// Whether the job must end above its limit on replication, and so spends only a little more on saving time.
    /// A job that is mostly headers does not say so.
    pub is_limit_out_of_reach: bool,
    /// `None` once every task has run.
    pub waiting_for: Option<Bottleneck>,
    /// Slowest first.
    pub slowest_nodes: Vec<String>,
    /// Why nothing is running or getting on, if that has lasted.
    pub stalled: Option<String>,
    /// A shard that the job needs and cannot read. Other tasks may still be running.
    pub lost_shard: Option<u32>,
    /// The nodes that have given notice and may go, or have gone; and whether each handed over all that the job needs.
    pub released: BTreeMap<String, bool>,
    /// For the next coordinator.
    pub history: History,
}

/// The earliest stage that others wait for.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Bottleneck {
    /// Its name.
    pub stage: Stage,
    /// Whether any of its tasks is being run again after a fault.
    pub is_recovery: bool,
    /// Those that have yet to succeed.
    pub tasks: usize,
    /// How many regions those belong to.
    pub region_count: usize,
    /// The few with most work left, most first.
    pub regions: Vec<u32>,
    /// The nodes that work on those regions; or, in a stage that has none, those that have run its tasks longest.
    pub nodes: Vec<String>,
}

/// For each round, the tasks that have run and all that are known.
pub fn rounds(job: &Job) -> BTreeMap<u8, (usize, usize)> {
    let mut rounds = BTreeMap::from_iter((0..=LAST_ROUND).map(|round| (round, (0, 0))));
    for spec in job.graph.stages() {
        let ((ran, all), round) = (job.lineage.count(spec.stage), rounds.entry(spec.round).or_default());
        *round = (round.0 + ran, round.1 + all);
    }
    rounds
}

/// See [`Progress::released`].
pub fn released(job: &Job) -> BTreeMap<String, bool> {
    let nodes = job.nodes.ids().map(|node| &job.nodes[node]);
    let free = nodes.filter(|node| matches!(node.departure, Departure::HandedOver | Departure::WrittenOff));
    free.map(|node| (node.name.clone(), node.departure == Departure::HandedOver)).collect()
}

/// The sum over the job's phases of the time at which each one's last node ends. Each stage is a phase, since most
/// regions write to most others; but the stages up to the last one of parts or groups overlap, and are one.
pub fn seconds_left(job: &Job, regions: &Regions, budget: &Budget) -> Option<f64> {
    job.plan()?;
    // Of the attempts on one node, only the oldest has had the core.
    let oldest: BTreeMap<_, _> = job.attempts.wanted().rev().map(|attempt| (attempt.node, attempt)).collect();
    let done: HashMap<TaskId, f64> =
        oldest.values().map(|each| (each.need.task, each.work_done(job.now))).collect();
    // Before any region's task has ended, those that outrun their forecast show that it is too short.
    let regional = || oldest.values().filter(|attempt| attempt.need.region.is_some());
    let taken: f64 = regional().map(|attempt| attempt.work_done(job.now)).sum();
    let due: f64 = regional().map(|attempt| job.times.seconds(&attempt.need)).sum();
    let scale =
        if !job.times.is_measured() && taken > due { (1.0 + OVERRUN_SHARE) * taken / due } else { 1.0 };

    let is_divided = |spec: &&StageSpec| matches!(spec.width, Width::Parts | Width::Groups);
    let last_parts = job.graph.stages().iter().rfind(is_divided).map(|spec| spec.stage);
    let overlaps =
        |need: &Need| job.is_divided() && need.region.is_some() && Some(need.task.stage) <= last_parts;
    let workers = job.nodes.ids().filter(|node| job.nodes.can_work(*node)).count().max(1) as f64;
    // The seconds of these tasks if shared evenly, and as they are placed, given the loads that nodes have besides.
    let phase =
        |needs: &mut dyn Iterator<Item = &Need>, mut loads: Loads, is_dealt: &dyn Fn(&Need) -> bool| {
            let (mut sum, mut longest) = (0.0, 0f64);
            for need in needs {
                let expected = job.times.seconds(need) * if need.region.is_some() { scale } else { 1.0 };
                let seconds = done.get(&need.task).map_or(expected, |done| remainder(expected, *done));
                sum += seconds;
                match need
                    .region
                    .filter(|_| job.is_divided())
                    .and_then(|region| regions.teams[region as usize].owner)
                {
                    Some(_) if is_dealt(need) => {}
                    Some(owner) => loads.add(owner, seconds * job.slowdown(owner)),
                    None => longest = longest.max(seconds),
                }
            }
            (sum / workers, longest.max(loads.last().map_or(0.0, |(_, end)| end)))
        };
    let mut total = 0.0;
    for needs in
        job.needs.all().chunk_by(|a, b| a.task.stage == b.task.stage).filter(|needs| !overlaps(&needs[0]))
    {
        let mut loads = Loads::new(job);
        loads.serial_share = SERIAL_SHARE_UNDIVIDED;
        let (even, last) = phase(&mut needs.iter(), loads, &|_| false);
        total += even.max(last);
    }
    let is_part = |need: &Need| job.graph.spec(need.task.stage).width == Width::Parts;
    let (even, last) = phase(
        &mut job.needs.all().iter().filter(|need| overlaps(need)),
        outlook(job, regions, None).0,
        &is_part,
    );
    // Until stealing has begun, a late region is taken to get one helper, if there is room for that.
    let copy_bytes = 2.0 * job.setup.spec.input_bytes() as f64 / f64::from(job.graph.regions());
    let will_steal =
        budget.room(false) > copy_bytes && regions.teams.iter().all(|team| team.helpers.is_empty());
    Some(total + even.max(if will_steal { (even + last) / 2.0 } else { last }))
}

/// What the job is waiting for.
pub fn bottleneck(job: &Job, regions: &Regions) -> Option<Bottleneck> {
    let stages = || job.needs.all().chunk_by(|a, b| a.task.stage == b.task.stage);
    let needs = stages().find(|needs| !job.graph.is_leaf(needs[0].task.stage)).or(stages().next())?;
    let stage = needs[0].task.stage;
    let work = |needs: &[Need]| needs.iter().map(|need| job.times.seconds(need)).sum::<f64>();
    let by_region = needs.chunk_by(|a, b| a.region == b.region);
    let mut late = Vec::from_iter(by_region.filter_map(|needs| Some((needs[0].region?, work(needs)))));
    late.sort_by_key(|(_, seconds)| Reverse(seconds.to_bits()));
    let shown = Vec::from_iter(late.iter().take(NAMES_SHOWN_MAX).map(|(region, _)| *region));
    let teams = shown.iter().map(|region| &regions.teams[*region as usize]);
    let owners = teams.clone().filter_map(|team| team.owner);
    let running = job.attempts.wanted().filter(|attempt| attempt.need.task.stage == stage);
    Some(Bottleneck {
        stage,
        is_recovery: needs.iter().any(|need| need.is_redo),
        tasks: needs.len(),
        region_count: late.len(),
        nodes: names(job, owners.chain(running.map(|attempt| attempt.node))),
        regions: shown,
    })
}

/// What to say if attempts are running, but none has done anything for as long as a job may stand still.
pub fn hang(job: &Job) -> Option<String> {
    let (task, seconds) = (job.attempts.wanted().next()?.need.task, job.setup.stall_seconds);
    job.attempts.wanted().all(|attempt| job.seconds_at_rest(attempt) > seconds).then(|| {
        let nodes = names(job, job.attempts.wanted().map(|attempt| attempt.node)).join(", ");
        format!("no task has computed or fetched for {seconds:.0} s: {task} seems to hang; see {nodes}")
    })
}

/// Those marked slow, then those whose tasks are overdue.
pub fn slowest_nodes(job: &Job) -> Vec<String> {
    let mut late = Vec::from_iter(job.attempts.running().filter(|attempt| attempt.is_late()));
    late.sort_by(|a, b| b.lateness.total_cmp(&a.lateness));
    let marked = job.nodes.ids().filter(|node| job.nodes[*node].is_up && job.nodes.is_slow(*node));
    names(job, marked.chain(late.iter().map(|attempt| attempt.node)))
}

/// The names of the first few distinct nodes.
fn names(job: &Job, nodes: impl Iterator<Item = NodeId>) -> Vec<String> {
    let mut names = Vec::new();
    for name in nodes.map(|node| &job.nodes[node].name) {
        if names.len() < NAMES_SHOWN_MAX && !names.contains(name) {
            names.push(name.clone());
        }
    }
    names
}
