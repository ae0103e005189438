//! Adds up a job's receipts into its `_report.json`.

use std::collections::{BTreeMap, HashSet};

use kestrel_task::{
    Class, DuplicateGroup, Graph, JobSpec, Kind, Metric, PlanSummary, Revision, Scoring, Stage, TaskError,
    TaskId, TaskOutput,
};
use serde::{Deserialize, Serialize};

use crate::policy::WARNED_BYTES_MIN;
use crate::protocol::{AttemptId, Read, Receipt, Waits};

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ending {
    /// It succeeded.
    Done,
    /// It reported an error.
    Failed,
    /// It was stopped, as when another attempt at its task finished first.
    Cancelled,
    /// Its node was never heard from again.
    Lost,
}

/// One attempt on the timeline. Times are seconds since the job was submitted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// The task that it was an attempt at.
    pub task: TaskId,
    /// The name of the node that ran it.
    pub node: String,
    /// When it was assigned.
    pub start: f64,
    /// When it ended, or was given up for lost.
    pub end: f64,
    /// Its own CPU time. Zero if it was lost.
    pub cpu_seconds: f64,
    /// The seconds in which it did not compute.
    pub waits: Waits,
    /// How it ended.
    pub ending: Ending,
}

/// Something that went wrong, for the timeline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// Seconds since the job was submitted.
    pub time: f64,
    /// The node that it happened to, if it was one.
    pub node: Option<String>,
    /// What happened, in words for the user.
    pub what: String,
}

/// The bytes of one kind of file, over all attempts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Written by tasks, one copy of each file.
    pub written_bytes: u64,
    /// Read by tasks, from any node.
    pub read_bytes: u64,
    /// Read from other nodes, or sent to them as second copies.
    pub network_bytes: u64,
    /// Second copies.
    pub copied_bytes: u64,
    /// What counts as replication: see [`Class`].
    pub replicated_bytes: u64,
}

impl Traffic {
    fn exchanged_bytes(&self) -> u64 {
        self.written_bytes.max(self.read_bytes) + self.copied_bytes
    }
}

/// The totals of one round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Round {
    /// Its number, from 0 to 4.
    pub round: u8,
    /// The stages that this job has in it.
    pub stages: Vec<Stage>,
    /// When its first task started, in seconds since the job was submitted.
    pub start: f64,
    /// From the start of its first task to the end of its last. Rounds overlap.
    pub seconds: f64,
    /// Of all its attempts.
    pub cpu_seconds: f64,
    /// Its attempts, whatever their outcome.
    pub tasks_run: u64,
    /// The share of the job's replication that is in files written in this round.
    pub replication: f64,
}

/// The contents of `_report.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// How many points the input has.
    pub points: u64,
    /// How many queries there were, if the rows are theirs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queries: Option<u64>,
    /// The number of coordinates in each vector.
    pub dim: usize,
    /// How many neighbours were asked for.
    pub k: usize,
    /// What the distances mean.
    #[serde(default)]
    pub metric: Metric,
    /// How many regions the plan has.
    pub regions: u32,
    /// The bytes that were exchanged, over the input's, retries included.
    pub replication: f64,
    /// What the plan expected that to be.
    pub forecast_replication: f64,
    /// The limit on it that the job was given, if any.
    pub max_replication: Option<f64>,
    /// When a cluster found that the job must end above that limit, which is at its end if not before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit_out_of_reach_at: Option<f64>,
    /// Says so, in words for the user, if the job did end above it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    /// The vectors and sketches that were sent, for each point. The papers count replication in this way.
    pub copies: f64,
    /// The denominator of replication.
    pub input_bytes: u64,
    /// Samples, the plan and the like, which are not replication.
    pub control_bytes: u64,
    /// Kept by a region or shard for its own next task. Replication only when another node reads it.
    pub state_bytes: u64,
    /// Every copy.
    pub result_bytes: u64,
    /// All that passed between nodes, of any class.
    pub network_bytes: u64,
    /// The whole job, by the clock.
    pub seconds: f64,
    /// Of all attempts.
    pub cpu_seconds: f64,
    /// Spent on attempts other than each task's first success.
    pub cpu_seconds_redone: f64,
    /// The busiest worker's time over the mean.
    pub straggler_ratio: f64,
    /// All attempts, whatever their outcome.
    pub tasks_run: u64,
    /// Those other than each task's first success.
    pub tasks_redone: u64,
    /// A hash of all rows in any order, by which two results can be compared.
    pub digest: String,
    /// The totals of each round.
    pub rounds: Vec<Round>,
    /// The bytes of each kind of file.
    pub kinds: BTreeMap<Kind, Traffic>,
    /// The plan and its forecast. `None` if the job ended before it had one.
    pub plan: Option<PlanSummary>,
    /// The score that was computed, if any.
    pub scores: Option<Scoring>,
    /// With scores, the largest groups of near-duplicates.
    pub duplicate_groups: Vec<DuplicateGroup>,
    /// Every attempt, but for those of earlier coordinators that left no receipt.
    pub timeline: Vec<Span>,
    /// What went wrong along the way.
    pub faults: Vec<Fault>,
}

/// What one successful attempt moved, kept to price the attempts that never reported.
struct Cost {
    written: Vec<(Kind, u64)>,
    read: Vec<Read>,
    copies: u64,
    cpu_seconds: f64,
}

/// The running account of one job.
pub struct Metrics {
    spec: JobSpec,
    plan: Option<PlanSummary>,
    revision: Option<Revision>,
    limit_out_of_reach_at: Option<f64>,
    kinds: BTreeMap<Kind, Traffic>,
    copies: u64,
    /// The copies of scratch state that let another node work on a region.
    moved_bytes: u64,
    /// What failed attempts have fetched and kept, and on which node. It counts when it is used, or no longer can be.
    kept: BTreeMap<(TaskId, AttemptId), (String, Vec<Read>)>,
    /// What has been counted as kept in vain. A builder that ends after its task's first success uses it after all.
    written_off: BTreeMap<(TaskId, AttemptId), (String, Vec<Read>)>,
    /// By stage, the attempts of earlier coordinators whose receipts were not found.
    unheard: BTreeMap<Stage, u64>,
    /// The replication of earlier runs of the job.
    earlier_runs: BTreeMap<Kind, u64>,
    /// What each task's first success moved.
    first_kinds: BTreeMap<Kind, Traffic>,
    first_successes: BTreeMap<TaskId, Cost>,
    /// For the parts that have had none, the shuffle that their scouts have read.
    scouted: BTreeMap<TaskId, Vec<Read>>,
    /// How many first successes each stage has.
    success_counts: BTreeMap<Stage, usize>,
    /// The result files that are in `rows`, `digest` and `result_bytes`.
    counted: HashSet<(Kind, u32)>,
    duplicate_groups: Vec<DuplicateGroup>,
    rows: u64,
    digest: [u64; 2],
    result_bytes: u64,
    timeline: Vec<Span>,
    faults: Vec<Fault>,
}

impl Metrics {
    /// An account with nothing in it.
    pub fn new(spec: JobSpec) -> Metrics {
        Metrics {
            spec,
            plan: None,
            revision: None,
            limit_out_of_reach_at: None,
            kinds: BTreeMap::new(),
            copies: 0,
            moved_bytes: 0,
            kept: BTreeMap::new(),
            written_off: BTreeMap::new(),
            unheard: BTreeMap::new(),
            earlier_runs: BTreeMap::new(),
            first_kinds: BTreeMap::new(),
            first_successes: BTreeMap::new(),
            scouted: BTreeMap::new(),
            success_counts: BTreeMap::new(),
            counted: HashSet::new(),
            duplicate_groups: Vec::new(),
            rows: 0,
            digest: [0; 2],
            result_bytes: 0,
            timeline: Vec::new(),
            faults: Vec::new(),
        }
    }

    /// The same account, after runs that have spent this much.
    pub(crate) fn after(self, earlier_runs: BTreeMap<Kind, u64>) -> Metrics {
        Metrics { earlier_runs, ..self }
    }

    /// Counts one attempt, whatever its outcome.
    pub fn add(&mut self, receipt: &Receipt) {
        let (task, node, start) = (receipt.task, receipt.node.clone(), receipt.start);
        let written: Vec<_> = receipt.written.iter().map(|file| (file.kind, file.bytes)).collect();
        add_traffic(&mut self.kinds, &written, &receipt.read);
        self.kept.retain(|(_, attempt), _| !receipt.reused.contains(attempt));
        let used = receipt.reused.iter().filter_map(|attempt| self.written_off.remove(&(task, *attempt)));
        for read in used.flat_map(|(_, read)| read) {
            let traffic = self.kinds.entry(read.kind).or_default();
            traffic.read_bytes -= read.bytes;
            traffic.network_bytes -= read.remote_bytes;
        }
        if !receipt.kept.is_empty() {
            self.kept.insert((task, receipt.attempt), (node.clone(), receipt.kept.clone()));
        }
        self.write_off_kept(|kept_for| kept_for == task && receipt.outcome.is_ok());
        for file in receipt.written.iter().filter(|file| file.mirror.is_some()) {
            self.add_copy(file.kind, file.bytes);
        }
        let (cpu_seconds, waits) = (receipt.cpu_seconds, receipt.waits);
        let ending = match receipt.outcome {
            Ok(_) => Ending::Done,
            Err(TaskError::Cancelled) => Ending::Cancelled,
            Err(_) => Ending::Failed,
        };
        self.timeline.push(Span {
            task,
            node,
            start,
            end: start + receipt.seconds,
            cpu_seconds,
            waits,
            ending,
        });
        if let Ok(output) = &receipt.outcome {
            self.add_output(task, output, &written);
            // To scout for a task that has succeeded before is to redo it.
            if ![task, task.served()].iter().any(|task| self.first_successes.contains_key(task)) {
                let cost = Cost { written, read: receipt.read.clone(), copies: output.copies, cpu_seconds };
                self.add_first_success(task, cost);
            }
        }
    }

    fn add_first_success(&mut self, task: TaskId, mut cost: Cost) {
        let is_exchanged = |read: &Read| read.kind.class() == Class::Exchange;
        // A part's shuffle is first read by its scout, if it had one, and would be read again by any second attempt.
        let scouted = self.scouted.remove(&task);
        cost.read.retain(|read| scouted.is_none() || !is_exchanged(read));
        add_traffic(&mut self.first_kinds, &cost.written, &cost.read);
        cost.read.extend(scouted.into_iter().flatten());
        if task != task.served() {
            self.scouted.insert(task.served(), cost.read.iter().copied().filter(is_exchanged).collect());
        }
        *self.success_counts.entry(task.stage).or_default() += 1;
        self.first_successes.insert(task, cost);
    }

    fn add_output(&mut self, task: TaskId, output: &TaskOutput, written: &[(Kind, u64)]) {
        self.copies += output.copies;
        if self.plan.is_none() {
            self.plan.clone_from(&output.plan);
        }
        if self.revision.is_none() {
            self.revision.clone_from(&output.revision);
        }
        if self.duplicate_groups.is_empty() {
            self.duplicate_groups.clone_from(&output.duplicate_groups);
        }
        for &(kind, bytes) in written {
            if kind.class() != Class::Result || !self.counted.insert((kind, task.index)) {
                continue;
            }
            self.result_bytes += bytes;
            if kind.scores().is_some() {
                self.rows += output.rows;
                self.digest = [0, 1].map(|lane| self.digest[lane].wrapping_add(output.digest[lane]));
            }
        }
    }

    /// Counts an attempt that will never report. It is charged as if it had run to its end.
    pub(crate) fn add_lost(&mut self, task: TaskId, node: String, start: f64, end: f64) {
        self.timeline.push(Span {
            task,
            node,
            start,
            end,
            cpu_seconds: 0.0,
            waits: Waits::default(),
            ending: Ending::Lost,
        });
    }

    /// Counts what was kept for these tasks as read for nothing.
    pub(crate) fn write_off_kept(&mut self, is_meant: impl Fn(TaskId) -> bool) {
        for (key, (node, read)) in self.kept.extract_if(.., |(task, _), _| is_meant(*task)) {
            add_traffic(&mut self.kinds, &[], &read);
            self.written_off.insert(key, (node, read));
        }
    }

    /// Whether what the node kept for the task has been counted already.
    pub(crate) fn has_written_off(&self, task: TaskId, name: &str) -> bool {
        self.written_off.range((task, 0)..=(task, AttemptId::MAX)).any(|(_, (node, _))| node == name)
    }

    /// The node that last kept inputs for the task, and their bytes.
    pub(crate) fn kept_for(&self, task: TaskId) -> Option<(&str, u64)> {
        let (_, (node, read)) = self.kept.range((task, 0)..=(task, AttemptId::MAX)).next_back()?;
        Some((node, read.iter().map(|read| read.bytes).sum()))
    }

    /// Counts attempts of earlier coordinators that left no receipt. Each is charged as its stage's mean success.
    pub(crate) fn add_unheard(&mut self, stage: Stage, attempts: u64) {
        if attempts > 0 {
            *self.unheard.entry(stage).or_default() += attempts;
        }
    }

    /// By stage, how many of those there are.
    pub(crate) fn unheard(&self) -> &BTreeMap<Stage, u64> {
        &self.unheard
    }

    /// The replication of earlier runs of the job.
    pub(crate) fn earlier_bytes(&self) -> u64 {
        self.earlier_runs.values().sum()
    }

    /// Counts those of an earlier coordinator's copies of one kind, `bytes` in all, that have left no trace.
    pub(crate) fn add_forgotten_copies(&mut self, kind: Kind, bytes: u64) {
        self.add_copy(kind, bytes.saturating_sub(self.traffic_of(kind).copied_bytes));
    }

    /// These figures for each kind that counts as replication, where they are not zero.
    pub(crate) fn bytes_by_kind(&self, figures: [fn(&Traffic) -> u64; 2]) -> [BTreeMap<Kind, u64>; 2] {
        let (kinds, _) = self.traffic();
        let counted = || kinds.iter().filter(|(_, traffic)| traffic.replicated_bytes > 0);
        figures.map(|figure| {
            counted()
                .map(|(kind, traffic)| (*kind, figure(traffic)))
                .filter(|(_, bytes)| *bytes > 0)
                .collect()
        })
    }

    /// Counts a second copy.
    pub(crate) fn add_copy(&mut self, kind: Kind, bytes: u64) {
        let traffic = self.kinds.entry(kind).or_default();
        traffic.network_bytes += bytes;
        traffic.copied_bytes += bytes;
    }

    /// Counts a copy of state that lets another node work on its region.
    pub(crate) fn add_move(&mut self, kind: Kind, bytes: u64) {
        self.add_copy(kind, bytes);
        self.moved_bytes += if kind.is_durable() { 0 } else { bytes };
    }

    /// What all attempts and copies have moved of one kind.
    pub(crate) fn traffic_of(&self, kind: Kind) -> Traffic {
        self.kinds.get(&kind).copied().unwrap_or_default()
    }

    /// The part of that which was each task's first success.
    pub(crate) fn first_traffic(&self, kind: Kind) -> Traffic {
        self.first_kinds.get(&kind).copied().unwrap_or_default()
    }

    /// The bytes of `kind` that the task's first success wrote and read, if it has had one.
    pub(crate) fn first_bytes_of(&self, task: TaskId, kind: Kind) -> Option<[u64; 2]> {
        let cost = self.first_successes.get(&task)?;
        let written = cost.written.iter().filter(|file| file.0 == kind).map(|file| file.1).sum();
        Some([written, cost.read.iter().filter(|read| read.kind == kind).map(|read| read.bytes).sum()])
    }

    /// The mean size of the files of `kind` that its stage's first successes wrote, if it has had any.
    pub(crate) fn mean_bytes(&self, stage: Stage, kind: Kind) -> Option<f64> {
        let count = Some(self.successes(stage)).filter(|count| *count > 0)?;
        Some(self.first_traffic(kind).written_bytes as f64 / count as f64)
    }

    /// How many of the stage's tasks have had a success.
    pub(crate) fn successes(&self, stage: Stage) -> usize {
        self.success_counts.get(&stage).copied().unwrap_or(0)
    }

    fn costs(&self, stage: Stage) -> impl Iterator<Item = &Cost> {
        let tasks = TaskId { stage, index: 0 }..TaskId { stage, index: u32::MAX };
        self.first_successes.range(tasks).map(|(_, cost)| cost)
    }

    /// The limit on replication that the job is warned of.
    pub(crate) fn limit(&self) -> Option<f64> {
        self.spec.max_replication
    }

    /// The limit, if this much replication breaks it.
    pub(crate) fn limit_broken_by(&self, replication: f64) -> Option<f64> {
        self.limit().filter(|limit| replication > *limit)
    }

    fn warning(&self, replication: f64) -> Option<String> {
        let input_bytes = self.spec.input_bytes() as f64;
        let limit =
            self.limit_broken_by(replication).filter(|_| replication * input_bytes > WARNED_BYTES_MIN)?;
        let earlier = match self.earlier_bytes() as f64 / input_bytes {
            0.0 => String::new(),
            share => format!(", with {share:.2} from runs that failed or were cancelled"),
        };
        Some(format!(
            "replication ended at {replication:.3}{earlier}, over the limit of {limit}. The answer is exact all the same."
        ))
    }

    /// What the regions counted when their rules were chosen.
    pub(crate) fn revision(&self) -> Option<&Revision> {
        self.revision.as_ref()
    }

    /// Only the first call counts.
    pub(crate) fn note_limit_out_of_reach(&mut self, now: f64) {
        self.limit_out_of_reach_at.get_or_insert(now);
    }

    /// All that tasks have written so far, second copies included.
    pub(crate) fn written_bytes(&self) -> u64 {
        self.kinds.values().map(|traffic| traffic.written_bytes + traffic.copied_bytes).sum()
    }

    /// The spare copies of scratch files so far.
    pub(crate) fn spare_bytes(&self) -> u64 {
        self.kinds
            .iter()
            .filter(|(kind, _)| !kind.is_durable())
            .map(|(_, traffic)| traffic.copied_bytes)
            .sum::<u64>()
            - self.moved_bytes
    }

    /// Puts a fault on the timeline.
    pub(crate) fn add_fault(&mut self, fault: Fault) {
        self.faults.push(fault);
    }

    /// Result rows so far, each counted once. A finished job has as many as points.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// `None` until a receipt has brought it.
    pub fn plan(&self) -> Option<&PlanSummary> {
        self.plan.as_ref()
    }

    /// Replication so far.
    pub fn replication(&self) -> f64 {
        self.share_of_input(self.traffic().0.values())
    }

    fn share_of_input<'a>(&self, kinds: impl Iterator<Item = &'a Traffic>) -> f64 {
        kinds.map(|kind| kind.replicated_bytes).sum::<u64>() as f64 / self.spec.input_bytes().max(1) as f64
    }

    /// Bytes by kind, and copies, with each lost attempt priced as its task's first success.
    fn traffic(&self) -> (BTreeMap<Kind, Traffic>, u64) {
        let (mut kinds, mut copies) = (self.kinds.clone(), self.copies);
        let lost = self.timeline.iter().filter(|span| span.ending == Ending::Lost);
        let price =
            |task: TaskId| self.first_successes.get(&task).or(self.first_successes.get(&task.served()));
        for cost in lost.filter_map(|span| price(span.task)) {
            add_traffic(&mut kinds, &cost.written, &cost.read);
            copies += cost.copies;
        }
        for (&stage, &attempts) in &self.unheard {
            let mut of_stage = BTreeMap::new();
            self.costs(stage).for_each(|cost| add_traffic(&mut of_stage, &cost.written, &cost.read));
            let share = attempts as f64 / self.successes(stage).max(1) as f64;
            for (kind, all) in of_stage {
                let traffic = kinds.entry(kind).or_default();
                traffic.written_bytes += (share * all.written_bytes as f64) as u64;
                traffic.read_bytes += (share * all.read_bytes as f64) as u64;
                traffic.network_bytes += (share * all.network_bytes as f64) as u64;
            }
        }
        for (kind, traffic) in &mut kinds {
            traffic.replicated_bytes = match kind.class() {
                Class::Exchange => traffic.exchanged_bytes(),
                Class::State => traffic.network_bytes,
                Class::Input | Class::Control | Class::Result => 0,
            };
        }
        for (kind, bytes) in &self.earlier_runs {
            kinds.entry(*kind).or_default().replicated_bytes += bytes;
        }
        (kinds, copies)
    }

    /// `result_copies` is how often each result is stored.
    pub fn report(&self, graph: &Graph, seconds: f64, result_copies: u64) -> Report {
        let (kinds, copies) = self.traffic();
        let of_class = |class| kinds.iter().filter(move |(kind, _)| kind.class() == class).map(|(_, t)| t);
        let cpu_seconds: f64 = self.timeline.iter().map(|span| span.cpu_seconds).sum();
        let cpu_seconds_needed: f64 = self.first_successes.values().map(|cost| cost.cpu_seconds).sum();
        let forecast = self.plan.as_ref().map(|plan| &plan.chosen);
        let tasks_run = self.timeline.len() as u64 + self.unheard.values().sum::<u64>();
        let replication = self.share_of_input(kinds.values());
        Report {
            points: self.spec.points,
            queries: self.spec.queries.map(|queries| queries.rows),
            dim: self.spec.dim,
            k: self.spec.k,
            metric: self.spec.metric,
            regions: forecast.map_or(0, |forecast| forecast.layout.regions),
            replication,
            forecast_replication: forecast.map_or(0.0, |forecast| forecast.replication),
            max_replication: self.spec.max_replication,
            limit_out_of_reach_at: self.limit_out_of_reach_at,
            warning: self.warning(replication),
            copies: copies as f64 / self.spec.points.max(1) as f64,
            input_bytes: self.spec.input_bytes(),
            control_bytes: of_class(Class::Control).map(Traffic::exchanged_bytes).sum(),
            state_bytes: of_class(Class::State).map(|traffic| traffic.written_bytes).sum(),
            result_bytes: self.result_bytes * result_copies,
            network_bytes: kinds.values().map(|traffic| traffic.network_bytes).sum(),
            seconds,
            cpu_seconds,
            cpu_seconds_redone: (cpu_seconds - cpu_seconds_needed).max(0.0),
            straggler_ratio: straggler_ratio(&self.timeline, self.spec.workers),
            tasks_run,
            tasks_redone: tasks_run - self.first_successes.len() as u64,
            digest: format!("{:016x}{:016x}", self.digest[0], self.digest[1]),
            rounds: (0..=4).map(|round| self.round(graph, round, &kinds)).collect(),
            kinds,
            plan: self.plan.clone(),
            scores: self.spec.scores,
            duplicate_groups: self.duplicate_groups.clone(),
            timeline: self.timeline.clone(),
            faults: self.faults.clone(),
        }
    }

    fn round(&self, graph: &Graph, round: u8, kinds: &BTreeMap<Kind, Traffic>) -> Round {
        let stages: Vec<_> =
            graph.stages().iter().filter(|spec| spec.round == round).map(|spec| spec.stage).collect();
        let spans = || self.timeline.iter().filter(|span| stages.contains(&span.task.stage));
        let start = spans().map(|span| span.start).reduce(f64::min).unwrap_or(0.0);
        let is_written_here = |kind: &Kind| graph.producer(*kind).is_some_and(|spec| spec.round == round);
        let written_here = kinds.iter().filter(|(kind, _)| is_written_here(kind));
        Round {
            round,
            stages: stages.clone(),
            start,
            seconds: spans().map(|span| span.end - start).fold(0.0, f64::max),
            cpu_seconds: spans().fold(0.0, |sum, span| sum + span.cpu_seconds),
            tasks_run: spans().count() as u64,
            replication: self.share_of_input(written_here.map(|(_, traffic)| traffic)),
        }
    }
}

fn add_traffic(kinds: &mut BTreeMap<Kind, Traffic>, written: &[(Kind, u64)], read: &[Read]) {
    for &(kind, bytes) in written {
        kinds.entry(kind).or_default().written_bytes += bytes;
    }
    for read in read {
        let traffic = kinds.entry(read.kind).or_default();
        traffic.read_bytes += read.bytes;
        traffic.network_bytes += read.remote_bytes;
    }
}

/// The busiest worker's time over the mean. A worker is busy while it runs at least one task, and
/// one that ran nothing counts towards the mean.
fn straggler_ratio(timeline: &[Span], workers: u32) -> f64 {
    let mut spans: Vec<_> = timeline.iter().filter(|span| span.ending != Ending::Lost).collect();
    spans.sort_by(|a, b| a.start.total_cmp(&b.start));
    let mut busy_and_end: BTreeMap<&str, (f64, f64)> = BTreeMap::new();
    for span in spans {
        let (busy, end) = busy_and_end.entry(&span.node).or_insert((0.0, f64::NEG_INFINITY));
        *busy += (span.end - span.start.max(*end)).max(0.0);
        *end = end.max(span.end);
    }
    let busy = || busy_and_end.values().map(|(busy, _)| *busy);
    let mean = busy().sum::<f64>() / busy_and_end.len().max(workers as usize).max(1) as f64;
    if mean > 0.0 { busy().fold(0.0, f64::max) / mean } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_durable_state_that_a_takeover_finds_leaves_the_count_of_spare_copies() {
        let spec = serde_json::json!({
            "k": 1, "dim": 1, "points": 9, "shards": 1, "workers": 2, "worker_threads": 1, "worker_memory_bytes": 1,
        });
        let mut metrics = Metrics::new(serde_json::from_value(spec).unwrap());
        metrics.add_copy(Kind::Answers, 10);
        metrics.add_move(Kind::Index, 100);
        metrics.add_move(Kind::Owners, 1000);
        assert_eq!(metrics.spare_bytes(), 10);
    }
}
