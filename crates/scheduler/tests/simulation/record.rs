//! A real job's report, read as a workload: what each task costs, how large each file is, and who reads from whom.
//!
//! A report has each attempt's times, but only the total bytes of each kind of file, and nothing of their readers. Each
//! function here says what it infers. `journal/designs/replay.md` has the evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufReader;
use std::path::Path;

use kestrel_scheduler::metrics::{Ending, Report, Span};
use kestrel_scheduler::protocol::Waits;
use kestrel_task::{Class, FileId, Graph, Input, JobSpec, Kind, PlanSummary, Revision, Stage, TaskId, Width};

use crate::light;
use crate::model::{Dice, hash};

/// How many regions one exchanges points with. Measured: on 400 machines, 105 of 398 regions could run `merge` while
/// three others were lost, so each pair had a border with a chance of 0.36.
const NEIGHBOURS: u64 = 140;
/// What a plan is given of a node of 3 GiB. Reports do not say, and all those in the journal had such nodes.
const WORKER_MEMORY_BYTES: u64 = (3 << 30) / 5 * 4;
/// The time of a second `match` over that of the first, for a report that has none. Measured on 400 machines.
const USUAL_REDO_SHARE: f64 = 0.56;
/// What a task of the second pass costs before its first message: reading the region's radii, and its passes over them. An estimate.
const GROUP_SECONDS: f64 = 0.1;
/// A node that began a part this long after its last task had ended was waiting for that part's sender.
const IDLE_SECONDS_MIN: f64 = 1.0;

/// Reads a `_report.json`, which may be compressed with xz.
pub fn read_report(path: &Path) -> std::io::Result<Report> {
    let file = BufReader::new(std::fs::File::open(path)?);
    Ok(match path.extension().is_some_and(|extension| extension == "xz") {
        true => serde_json::from_reader(BufReader::new(lzma_rust2::XzReader::new(file, true)))?,
        false => serde_json::from_reader(file)?,
    })
}

/// Each task's first success.
pub fn first_successes(report: &Report) -> BTreeMap<TaskId, &Span> {
    let mut done = Vec::from_iter(report.timeline.iter().filter(|span| span.ending == Ending::Done));
    done.sort_by(|a, b| b.end.total_cmp(&a.end));
    let mut first = BTreeMap::new();
    first.extend(done.into_iter().map(|span| (span.task, span)));
    first
}

/// How the simulated job differs from the recorded one.
#[derive(Clone, Copy)]
pub struct Scaling {
    /// The regions and shards are repeated in turn. Unless the next two are given, each machine has as many as a recorded one.
    pub machines: Option<u32>,
    pub points: Option<f64>,
    /// Their tasks' times and files grow with the points of each.
    pub regions: Option<u32>,
    /// A factor on the CPU time of all the regions' tasks.
    pub region_time: f64,
    /// A factor on the CPU time of `match`.
    pub match_time: f64,
    /// A factor on the bytes of the exchange from its first pass on, and on their forecast.
    pub bytes: f64,
    /// Whether the plan forecasts the bytes that the job really has, and not those that it recorded.
    pub has_true_forecast: bool,
}

impl Scaling {
    pub const NONE: Scaling = Scaling {
        machines: None,
        points: None,
        regions: None,
        region_time: 1.0,
        match_time: 1.0,
        bytes: 1.0,
        has_true_forecast: false,
    };
}

/// What one recorded task took.
#[derive(Clone, Copy, Default)]
struct Cost {
    cpu_seconds: f64,
    /// Those of a second run that read what the first had found, if it had one.
    shortened_seconds: Option<f64>,
    waits: Waits,
}

impl Cost {
    /// Makes it that of so many times the points.
    fn grow(&mut self, factor: f64) {
        self.cpu_seconds *= factor;
        self.shortened_seconds = self.shortened_seconds.map(|seconds| factor * seconds);
        self.waits.inputs *= factor as f32;
        self.waits.outputs *= factor as f32;
    }
}

/// The workload of a recorded job, on machines of one node and one core.
pub struct Record {
    pub spec: JobSpec,
    pub plan: PlanSummary,
    pub revision: Revision,
    /// The CPU time that a computing task got in each second.
    pub core_share: f64,
    /// How fast a node sent its results to their mirror. That is the one transfer whose bytes and time a report has.
    pub sent_bytes_per_second: f64,
    graph: Graph,
    /// By stage, for each recorded task.
    costs: BTreeMap<Stage, Vec<Cost>>,
    /// By kind, the bytes of a file for each CPU second of its task.
    byte_rates: BTreeMap<Kind, f64>,
    redo_share: f64,
    region_time: f64,
    match_time: f64,
}

impl Record {
    /// # Errors
    /// If the report is not that of a job with parts and the sketch exchange, or the machines are too few.
    pub fn new(report: &Report, scaling: Scaling) -> Result<Record, String> {
        if [scaling.machines, scaling.regions].into_iter().flatten().any(|count| count < 2) {
            return Err("a job needs at least two machines and two regions".into());
        }
        let first = first_successes(report);
        let has = |stage| first.keys().any(|task| task.stage == stage);
        let is_usable = |plan: &&PlanSummary| {
            plan.chosen.layout.segments == 1 && has(Stage::Match) && has(Stage::Balance)
        };
        let Some(plan) = report.plan.as_ref().filter(is_usable) else {
            return Err(
                "only a job with the sketch exchange, and regions of one segment in parts, can be replayed"
                    .into(),
            );
        };
        let of_shards = first.keys().filter(|task| [Stage::Scan, Stage::Route].contains(&task.stage));
        let shards = of_shards.map(|task| task.index + 1).max().ok_or("the report has no shard's task")?;
        let machines = machine_count(report);
        let recorded = Graph::new(&job_spec(report, report.points, shards, machines), Some(plan));
        let mut costs = costs(report, &recorded, &first);
        let byte_rates = byte_rates(report, &recorded, &costs, scaling.bytes);

        let workers = scaling.machines.unwrap_or(machines);
        let growth = scaling
            .points
            .map_or(f64::from(workers) / f64::from(machines), |points| points / report.points as f64);
        let grown = |count: u32| ((f64::from(count) * growth).round() as u32).max(2);
        let spec = job_spec(report, (report.points as f64 * growth) as u64, grown(shards), workers);
        let regions = scaling.regions.unwrap_or(grown(report.regions));
        let region_size = f64::from(grown(report.regions)) / f64::from(regions);
        let corrected = scaling.has_true_forecast.then(|| true_plan(report, plan));
        let mut plan = scaled_plan(corrected.as_ref().unwrap_or(plan), regions, growth, scaling.bytes);
        for seconds in plan.region_seconds.iter_mut().chain(&mut plan.region_later_seconds) {
            *seconds *= (region_size * scaling.region_time) as f32;
        }
        let revision = Revision {
            // All that travelled, but for each point's move to its home.
            sketches: (report.copies - 1.0) * spec.points as f64,
            // What `balance` expected of each region is not recorded, so the plan's forecast stands.
            region_seconds: plan.region_seconds.clone(),
            region_later_seconds: plan.region_later_seconds.clone(),
            early_senders: repeated(&early_senders(report, &recorded, &first), regions),
        };
        let storing: f64 = costs[&Stage::Finish].iter().map(|cost| f64::from(cost.waits.outputs)).sum();
        let regional = costs.iter_mut().filter(|(stage, _)| recorded.spec(**stage).is_regional());
        regional.flat_map(|(_, costs)| costs).for_each(|cost| cost.grow(region_size));
        let redone =
            costs[&Stage::Match].iter().filter_map(|cost| Some([cost.shortened_seconds?, cost.cpu_seconds]));
        let waited = |span: &Span| f64::from(span.waits.inputs + span.waits.core + span.waits.outputs);
        let computing = first.values().map(|span| [span.cpu_seconds, span.end - span.start - waited(span)]);
        Ok(Record {
            graph: Graph::new(&spec, Some(&plan)),
            core_share: ratio_of_sums(computing).ok_or("the report's tasks took no time")?,
            sent_bytes_per_second: report.kinds[&Kind::FinishRows].written_bytes as f64 / storing,
            redo_share: ratio_of_sums(redone).unwrap_or(USUAL_REDO_SHARE),
            region_time: scaling.region_time,
            match_time: scaling.match_time,
            spec,
            plan,
            revision,
            costs,
            byte_rates,
        })
    }

    fn cost(&self, task: TaskId) -> Cost {
        // An older report has no `draft`, whose time is then in its `plan`.
        let Some(costs) = self.costs.get(&task.stage) else { return Cost::default() };
        costs[task.index as usize % costs.len()]
    }

    /// The task's CPU time. A `match` that need not write its survivors again reads them, and is shorter.
    pub fn seconds(&self, task: TaskId, wanted: &[Kind]) -> f64 {
        let cost = self.cost(task);
        let factor = if self.graph.spec(task.stage).is_regional() { self.region_time } else { 1.0 };
        factor
            * match task.stage {
                Stage::Match if wanted.contains(&Kind::Survivors) => self.match_time * cost.cpu_seconds,
                Stage::Match => {
                    self.match_time * cost.shortened_seconds.unwrap_or(self.redo_share * cost.cpu_seconds)
                }
                _ => cost.cpu_seconds,
            }
    }

    /// For how long the task waited for its inputs, and for its outputs to be stored.
    pub fn waits(&self, task: TaskId) -> Waits {
        if task.stage == Stage::Lighten { Waits::default() } else { self.cost(task.served()).waits }
    }

    /// The file's size, or `None` if the job wrote none of its kind.
    pub fn bytes(&self, id: FileId) -> Option<u64> {
        let Some(producer) = self.graph.producer(id.kind) else {
            return Some(self.spec.input_bytes() / u64::from(self.spec.shards));
        };
        let seconds = self.cost(TaskId { stage: sized_by(producer.stage), index: id.index }).cpu_seconds;
        Some(((self.byte_rates.get(&id.kind)? * seconds) as u64).max(1))
    }

    /// How much of this shuffle a reader gets from each sender, in no unit. The whole is taken to follow the reader's CPU
    /// time, to within a quarter.
    pub fn shuffle_size(&self, kind: Kind, index: u32) -> f64 {
        let Some(spec) = self.graph.shuffle_reader(kind) else { return 1.0 };
        let size = self.cost(TaskId { stage: spec.stage, index }).cpu_seconds
            * Dice(index.into()).between(0.75, 1.25);
        if spec.width != Width::Parts {
            return size;
        }
        let parts = self.graph.parts();
        let early = self.revision.early_senders[(index / parts) as usize].len() as u32;
        let neighbours = NEIGHBOURS.min(self.graph.regions().into()) as f64;
        if index % parts < early { size } else { size * f64::from(parts - early) / neighbours }
    }

    /// The tasks that a shuffle's file is addressed to. Regions write to their neighbours, and other tasks to all.
    pub fn keys(&self, id: FileId) -> Vec<u32> {
        let (Some(writer), Some(reader)) = (self.graph.producer(id.kind), self.graph.shuffle_reader(id.kind))
        else {
            return Vec::new();
        };
        let readers = 0..self.graph.tasks(reader.stage);
        if let Some(those) = self.graph.dependencies(id.kind) {
            let sends = |sender, part| self.sends_to_part(sender, part);
            return readers.filter(|&key| those.allows([id.index, key], sends)).collect();
        }
        let is_read = |key: &u32| match (writer.width, reader.width) {
            _ if !writer.is_regional() || !reader.is_regional() => true,
            (_, Width::Parts) => self.sends_to_part(id.index, *key),
            (Width::Parts, _) => self.sends_to_part(*key, id.index),
            (Width::Groups, _) => parts_of(&self.graph, id.index).any(|part| self.sends_to_part(*key, part)),
            _ => self.are_neighbours(id.index, *key),
        };
        readers.filter(is_read).collect()
    }

    /// Borders are drawn at random, but that a region has one with each of its early senders.
    fn are_neighbours(&self, a: u32, b: u32) -> bool {
        let is_early = |sender, receiver: u32| {
            self.revision.early_senders[receiver as usize].iter().any(|senders| senders.contains(&sender))
        };
        a != b
            && (hash((a.min(b), a.max(b))) % u64::from(self.graph.regions()) < NEIGHBOURS
                || is_early(a, b)
                || is_early(b, a))
    }

    /// An early part has its own senders, and every other neighbour writes to one of the parts that are left.
    fn sends_to_part(&self, sender: u32, task: u32) -> bool {
        let parts = self.graph.parts();
        let (receiver, part) = (task / parts, task % parts);
        let early = &self.revision.early_senders[receiver as usize];
        if let Some(senders) = early.get(part as usize) {
            return senders.contains(&sender);
        }
        let shared = early.len() as u32..parts;
        part == shared.start + sender % shared.len() as u32 && self.are_neighbours(sender, receiver)
    }
}

/// The machines that ran tasks, and the coordinator's, which in a job this large runs none.
pub fn machine_count(report: &Report) -> u32 {
    let names = BTreeSet::from_iter(report.timeline.iter().map(|span| &span.node));
    let number = |name: &&String| {
        name.split(|c: char| !c.is_ascii_digit()).find_map(|digits| digits.parse::<u32>().ok())
    };
    let count = names.len() as u32;
    // Nodes are numbered from zero, so a gap shows that one ran no task.
    count + u32::from(names.iter().filter_map(number).any(|number| number >= count))
}

fn ratio_of_sums(pairs: impl Iterator<Item = [f64; 2]>) -> Option<f64> {
    let [above, below] = pairs.fold([0.0; 2], |sums, pair| [sums[0] + pair[0], sums[1] + pair[1]]);
    (below > 0.0).then(|| above / below)
}

fn job_spec(report: &Report, points: u64, shards: u32, machines: u32) -> JobSpec {
    let spec = serde_json::json!({
        "k": report.k, "dim": report.dim, "points": points, "shards": shards, "scores": report.scores,
        "max_replication": report.max_replication, "workers": machines, "hosts": machines, "host_workers_max": 1,
        "worker_threads": 1, "worker_memory_bytes": WORKER_MEMORY_BYTES,
    });
    serde_json::from_value(spec).expect("those are all that a job must have")
}

/// Whether the kind is one of the exchange's passes, or follows from them.
fn follows_first_pass(kind: Kind) -> bool {
    kind.class() == Class::Exchange && kind >= Kind::FIRST_PASS
}

fn true_plan(report: &Report, plan: &PlanSummary) -> PlanSummary {
    let exchanged = report.kinds.iter().filter(|(kind, _)| kind.class() == Class::Exchange);
    PlanSummary {
        kind_bytes: exchanged.map(|(kind, traffic)| (*kind, traffic.written_bytes as f64)).collect(),
        sketches: (report.copies - 1.0) * report.points as f64,
        ..plan.clone()
    }
}

fn scaled_plan(plan: &PlanSummary, regions: u32, growth: f64, bytes: f64) -> PlanSummary {
    let mut plan = plan.clone();
    for seconds in [&mut plan.region_seconds, &mut plan.region_later_seconds] {
        *seconds = seconds.iter().copied().cycle().take(regions as usize).collect();
    }
    let before: f64 = plan.kind_bytes.values().sum();
    for (kind, forecast) in &mut plan.kind_bytes {
        *forecast *= growth * if follows_first_pass(*kind) { bytes } else { 1.0 };
    }
    plan.chosen.replication *= plan.kind_bytes.values().sum::<f64>() / (growth * before);
    plan.chosen.disk_bytes = (plan.chosen.disk_bytes as f64 * growth) as u64;
    (plan.chosen.layout.regions, plan.sketches) = (regions, plan.sketches * growth);
    plan
}

/// A report keeps only its longest attempts. The CPU time of a round that is not in those goes evenly to its other tasks.
fn costs(report: &Report, graph: &Graph, first: &BTreeMap<TaskId, &Span>) -> BTreeMap<Stage, Vec<Cost>> {
    let (mut costs, mut scouts) = (BTreeMap::new(), BTreeMap::<TaskId, Vec<&Span>>::new());
    for span in first.values().filter(|span| span.task != span.task.served()) {
        scouts.entry(span.task.served()).or_default().push(span);
    }
    // A part that only sifted leads would have taken about as long as their scout.
    let unaided = |span: &Span, is_redo: bool| {
        let mut earlier =
            scouts.get(&span.task).into_iter().flatten().filter(|scout| scout.end <= span.start);
        match earlier.next_back() {
            None => Some(span.cpu_seconds),
            Some(scout) => (is_redo == (scout.start > first[&span.task].end))
                .then(|| scout.cpu_seconds / light::scouting_and_sifting(span.task.stage, true)[0]),
        }
    };
    for round in &report.rounds {
        let spans =
            Vec::from_iter(report.timeline.iter().filter(|span| round.stages.contains(&span.task.stage)));
        let unlisted_seconds = round.cpu_seconds - spans.iter().map(|span| span.cpu_seconds).sum::<f64>();
        let unlisted = round.tasks_run.saturating_sub(spans.len() as u64).max(1);
        let short = Cost { cpu_seconds: unlisted_seconds.max(0.0) / unlisted as f64, ..Cost::default() };
        for &stage in &round.stages {
            let listed = |span: &&Span| Cost {
                cpu_seconds: unaided(span, false).unwrap_or(span.cpu_seconds),
                shortened_seconds: None,
                waits: span.waits,
            };
            let cost = |index| first.get(&TaskId { stage, index }).map_or(short, listed);
            costs.insert(stage, Vec::from_iter((0..graph.tasks(stage)).map(cost)));
        }
    }
    let is_grouped = |task: &TaskId| task.stage == Stage::Measure && task.index >= graph.regions();
    if !first.keys().any(is_grouped) {
        divide_among_groups(graph, &mut costs);
    }
    let matches = costs.get_mut(&Stage::Match).expect("the job has the sketch exchange");
    for span in
        report.timeline.iter().filter(|span| span.task.stage == Stage::Match && span.ending == Ending::Done)
    {
        if span.start > first[&span.task].end {
            matches[span.task.index as usize].shortened_seconds = unaided(span, true);
        }
    }
    costs
}

/// The parts of `match` that one task of `measure` takes up.
fn parts_of(graph: &Graph, index: u32) -> std::ops::Range<u32> {
    graph.sources(TaskId { stage: Stage::Measure, index }, Input::Parts(Kind::Matched))
}

/// An older report has one task of `refine` and of `measure` for each region. Its groups share that as their parts share `match`,
/// and each pays [`GROUP_SECONDS`] more.
fn divide_among_groups(graph: &Graph, costs: &mut BTreeMap<Stage, Vec<Cost>>) {
    let seconds =
        |index| parts_of(graph, index).map(|at| costs[&Stage::Match][at as usize].cpu_seconds).sum();
    let seconds: Vec<f64> = (0..graph.tasks(Stage::Measure)).map(seconds).collect();
    let groups = graph.layout().groups() as usize;
    for stage in [Stage::Refine, Stage::Measure].into_iter().filter(|_| groups > 1) {
        let divide = |(whole, seconds): (&Cost, &[f64])| {
            let shares = seconds.iter().map(|own| own / seconds.iter().sum::<f64>().max(f64::MIN_POSITIVE));
            Vec::from_iter(shares.map(|share| Cost {
                cpu_seconds: share * whole.cpu_seconds + GROUP_SECONDS,
                waits: Waits { inputs: share as f32 * whole.waits.inputs, ..whole.waits },
                ..*whole
            }))
        };
        let divided = costs[&stage].iter().zip(seconds.chunks(groups)).flat_map(divide).collect();
        costs.insert(stage, divided);
    }
}

/// The recorded stage whose tasks' CPU times give the sizes of this one's files.
fn sized_by(stage: Stage) -> Stage {
    if stage == Stage::Lighten { Stage::Index } else { stage.served() }
}

/// A kind's bytes are shared among its stage's attempts by the CPU time of their tasks. Attempts that were repeated or
/// lost take their share too, so that it is left out of an undisturbed job.
fn byte_rates(
    report: &Report,
    graph: &Graph,
    costs: &BTreeMap<Stage, Vec<Cost>>,
    factor: f64,
) -> BTreeMap<Kind, f64> {
    let mut attempts = BTreeMap::<TaskId, u32>::new();
    for span in report.timeline.iter().filter(|span| [Ending::Done, Ending::Lost].contains(&span.ending)) {
        *attempts.entry(span.task).or_default() += 1;
    }
    let rate = |kind: Kind| {
        let stage = sized_by(graph.producer(kind)?.stage);
        let recorded = report.kinds.get(&kind).map(|traffic| traffic.written_bytes as f64);
        let bytes = light::point_bytes(kind).map(|bytes| bytes * report.points as f64).or(recorded)?;
        let runs = |index| f64::from(attempts.get(&TaskId { stage, index }).copied().unwrap_or(1));
        let seconds: f64 =
            costs[&stage].iter().zip(0..).map(|(cost, index)| cost.cpu_seconds * runs(index)).sum();
        let factor = if follows_first_pass(kind) { factor } else { 1.0 };
        (bytes > 0.0).then(|| (kind, factor * bytes / seconds.max(f64::MIN_POSITIVE)))
    };
    graph.kinds().filter_map(rate).collect()
}

/// For each region, the one sender of each of its early parts.
///
/// A part that began before the last `sketch` had ended is early, as are the parts before it, and its sender had ended by
/// then. If its node had stood idle, the sender is the last of those; otherwise it is drawn from them. A busy node hides
/// how many more parts were early, so a region is given at least half.
fn early_senders(report: &Report, graph: &Graph, first: &BTreeMap<TaskId, &Span>) -> Vec<Vec<u32>> {
    let mut sketches = Vec::from_iter(first.values().filter(|span| span.task.stage == Stage::Sketch));
    sketches.sort_by(|a, b| a.end.total_cmp(&b.end));
    let ended_by = |span: &Span| sketches.partition_point(|sketch| sketch.end <= span.start);
    let mut by_node = BTreeMap::<&str, Vec<&Span>>::new();
    report.timeline.iter().for_each(|span| by_node.entry(&span.node).or_default().push(span));
    let was_idle = |span: &Span| {
        let mut earlier = by_node[&*span.node].iter().filter(|other| other.start < span.start);
        earlier.all(|other| other.end + IDLE_SECONDS_MIN < span.start)
    };
    let of_region = |region: u32| {
        let tasks = graph.tasks_of(Stage::Match, region).map(|index| TaskId { stage: Stage::Match, index });
        let parts =
            Vec::from_iter(tasks.map(|task| first.get(&task).filter(|span| ended_by(span) < sketches.len())));
        let seen = parts.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        let sender = |part: usize| {
            let ended = &sketches[..parts[part].map_or(sketches.len(), |span| ended_by(span))];
            let others =
                Vec::from_iter(ended.iter().map(|span| span.task.index).filter(|other| *other != region));
            match others.last() {
                None => (region + 1) % graph.regions(),
                Some(last) if parts[part].is_some_and(|span| was_idle(span)) => *last,
                Some(_) => others[hash((region, part)) as usize % others.len()],
            }
        };
        (0..seen.max(parts.len() / 2).min(parts.len() - 1)).map(sender).collect()
    };
    (0..graph.regions()).map(of_region).collect()
}

/// The early senders of a job of so many regions. Each repeat of the recorded regions has its own senders.
fn repeated(senders: &[Vec<u32>], regions: u32) -> Vec<Vec<Vec<u32>>> {
    let recorded = senders.len() as u32;
    let of_region = |region: u32| {
        let moved = |sender: &u32| (region - region % recorded + sender) % regions;
        let other = |sender: u32| vec![if sender == region { (region + 1) % regions } else { sender }];
        senders[(region % recorded) as usize].iter().map(moved).map(other).collect()
    };
    (0..regions).map(of_region).collect()
}
