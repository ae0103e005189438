//! How `--memory` is divided.

use kestrel_tables::Input;
use kestrel_task::{Exchange, JobSpec, PlanSummary, Width};

use super::Options;

/// A shard's task holds its points, their packed copy, and tables for cells, repeats and ids.
const SHARD_COPIES: u64 = 4;
/// A thread's shortlists, its row group, and what the allocator keeps for it.
const THREAD_BYTES: u64 = 16 << 20;
/// The threads together may take one part in so many of the memory.
const THREADS_DIVISOR: u64 = 4;
/// The planner's sample, while it is searched, is as large as so many vectors.
const SURVEY_VECTORS: u64 = 4096;
/// What `plan` holds beyond its sample and its lists: its drafts, and pages that are partly free. That was measured at up
/// to 8 MiB, and the peaks of one job differ by 6 MiB from run to run.
const PLANNING_SLACK_BYTES: u64 = 12 << 20;
/// The interpreter and the libraries. A limit under eight times this is too small to pay for all of them.
const PROCESS_BYTES: u64 = 64 << 20;
const ID_BUCKET_BYTES: u64 = 64 << 20;
/// Enough shards to keep many threads busy, if each can have enough rows to be worth a task.
const SHARDS_WANTED: u64 = 32;
const SHARD_ROWS_MIN: u64 = 32 << 10;

pub(super) struct MemoryBudget {
    /// For the files between tasks. What does not fit goes to disk.
    pub shelf_bytes: u64,
    /// For all the tasks that run at once.
    pub task_bytes: u64,
    /// For `survey` and `plan`. They run alone and search no index, so they also have the threads' room for that.
    pub planning_bytes: u64,
    pub shards: u64,
    /// Fewer than were asked for, if memory is too short for them all.
    pub threads: u64,
    shard_task_bytes: u64,
}

fn thread_bytes(input: &Input) -> u64 {
    THREAD_BYTES + kestrel_search::thread_bytes(input.dim()) as u64
}

/// The least `--memory` with which a job can be planned. One thread and the planner's survey
/// must fit in the three quarters that the process and the files leave.
pub(super) fn memory_bytes_min(input: &Input) -> u64 {
    let survey_bytes = THREAD_BYTES + SURVEY_VECTORS.min(input.rows()) * 4 * input.dim() as u64;
    (thread_bytes(input) + survey_bytes) * 4 / 3
}

/// Whether this `--memory` holds as large a sample as the job's segments call for. More memory means fewer segments,
/// so each amount is tried with its own.
pub(super) fn can_plan_with(input: &Input, options: &Options, spec: &JobSpec, memory_bytes: u64) -> bool {
    let budget = MemoryBudget::new(input, &Options { memory_bytes, ..options.clone() });
    let spec = JobSpec { worker_memory_bytes: budget.task_bytes, ..spec.clone() };
    kestrel_rounds::can_plan_within(&kestrel_rounds::as_planned(&spec), budget.planning_bytes)
}

/// The least `--memory`, from `least` on, with which the job can be planned, and with any more too. An amount that just
/// affords a further thread leaves the planner less than the one before it, so that one is tried as well.
pub(super) fn memory_bytes_to_plan(input: &Input, options: &Options, spec: &JobSpec, least: u64) -> u64 {
    let will_do = |&bytes: &u64| {
        let further_thread = bytes.next_multiple_of(THREADS_DIVISOR * thread_bytes(input));
        [bytes, further_thread].into_iter().all(|bytes| can_plan_with(input, options, spec, bytes))
    };
    (least.div_ceil(1 << 20)..).map(|mibs| mibs << 20).find(will_do).expect("the sample is bounded")
}

impl MemoryBudget {
    pub fn new(input: &Input, options: &Options) -> Self {
        let (rows, memory_bytes) = (input.rows(), options.memory_bytes);
        let thread_bytes = thread_bytes(input);
        let threads = (memory_bytes / THREADS_DIVISOR / thread_bytes).clamp(1, options.threads as u64);
        // Files that do not fit go to the page cache, which costs little, so tasks have the first claim.
        let shelf_bytes = (memory_bytes / 8).max((memory_bytes / 4).saturating_sub(256 << 20));
        let fixed_bytes = shelf_bytes + threads * thread_bytes + PROCESS_BYTES.min(memory_bytes / 8);
        let task_bytes = memory_bytes.saturating_sub(fixed_bytes);
        let planning_bytes =
            (task_bytes + threads * (thread_bytes - THREAD_BYTES)).saturating_sub(PLANNING_SLACK_BYTES);
        let row_bytes = SHARD_COPIES * (8 + 4 * input.dim().max(24) as u64);
        let shards = match options.shard_rows {
            Some(shard_rows) => rows.div_ceil(shard_rows),
            None => {
                let shard_rows = (task_bytes / 2 / row_bytes).clamp(1, input.shard_rows_max());
                rows.div_ceil(shard_rows).max((rows / SHARD_ROWS_MIN).min(SHARDS_WANTED))
            }
        };
        let shard_task_bytes = rows.div_ceil(shards) * row_bytes;
        Self { shelf_bytes, task_bytes, planning_bytes, shards, shard_task_bytes, threads }
    }

    /// Allows for the shards of a second input, and returns their number.
    pub fn add_input(&mut self, input: &Input, options: &Options) -> u64 {
        let other = Self::new(input, options);
        self.shard_task_bytes = self.shard_task_bytes.max(other.shard_task_bytes);
        other.shards
    }

    /// Whether to keep every region's index between stages. They must fit with as much again for the running tasks'
    /// buffers. The direct exchange has too few stages to pay for the fresh pages.
    pub fn keeps_all_indexes(&self, plan: &PlanSummary) -> bool {
        let bytes = u64::from(plan.chosen.layout.regions) * plan.chosen.task_memory_bytes;
        plan.chosen.layout.exchange == Exchange::Sketch && bytes <= self.task_bytes / 2
    }

    /// At least one. A task can use every thread, so fewer tasks than threads is no great loss.
    pub fn tasks_at_once(&self, width: Width, plan: Option<&PlanSummary>) -> usize {
        let bytes = match (width, plan) {
            (Width::Shards, _) => self.shard_task_bytes,
            (Width::IdBuckets, _) => ID_BUCKET_BYTES,
            (Width::Fixed(_), _) | (_, None) => self.task_bytes,
            (Width::Regions | Width::Segments | Width::Parts | Width::Groups, Some(plan)) => {
                plan.chosen.task_memory_bytes
            }
        };
        (self.task_bytes / bytes.max(1)).clamp(1, self.threads) as usize
    }
}
