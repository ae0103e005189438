//! Every number that steers the schedule. None of them can make an answer wrong: they trade time, bytes
//! and the risk of a false alarm against each other.
//!
//! Each says where it came from. *Measured* means on real clusters, in the journal that it names.
//! *Simulated* means in `tests/simulation`. *Chosen* means by reasoning alone.

// Placement.

/// Attempts that a node may have at once: one computes while the other moves its files. Chosen.
pub const SLOTS: u32 = 2;
/// The most shards' tasks in one call. Chosen, as a node's share of the full load, which takes a few seconds.
pub const CHAIN_TASKS_MAX: usize = 8;
/// A chain has at most one task for so many nodes. A coordinator keeps up with a few dozen, and single tasks even out
/// best. Chosen; see `journal/designs/chains.md`.
pub const NODES_PER_CHAINED_TASK: usize = 16;
/// How many times its input a shard's task holds in memory: the points, their packed copy, and tables
/// for cells, repeats and ids. Counted from the code.
pub const SHARD_COPIES_IN_MEMORY: u64 = 4;
/// How long a redo holds out for an idle node. Late in a job one turns up in milliseconds, whereas a
/// second slot may be behind the longest task of the stage. Chosen; see `journal/designs/recovery.md`.
pub const REDO_PATIENCE_SECONDS: f64 = 0.1;
/// How long a redo waits for a node that has its shard, as the network is busiest just after a loss. Chosen.
pub const SHARD_PATIENCE_SECONDS: f64 = 0.6;
/// A task that is quicker than this waits for a node that has its shard: fetching one would take longer.
/// Chosen.
pub const WORTH_MOVING_SECONDS: f64 = 0.15;
/// How much later work counts for, against the same time in round one, in the order in which regions start.
/// Later tasks are pinned, and every round waits for the node that has most of them. Chosen.
pub const LATER_WORK_URGENCY: f64 = 3.0;
/// The quantile of a stage's times after which a node is sent its next task. Chosen.
pub const NEARLY_DONE_QUANTILE: f64 = 0.8;
/// A region's last parts, this many for each node that works on it, wait for an idle node and not in a
/// node's second slot. Simulated: a thief's copy otherwise arrived to find them taken.
pub const PARTS_KEPT_BACK: usize = 2;
/// Nodes that an attempt may offer its second copies to. Chosen.
pub const MIRRORS: usize = 3;
/// Holders of a file that an attempt is told of. Chosen.
pub const SOURCES_MAX: usize = 4;
/// The input files that one step's assignments may list in all, at about 64 bytes of memory each. Every `index` reads from
/// every shard, so among 4,000 machines one step would otherwise list 100 million. Chosen, so that 400 need only one step.
pub const SOURCES_PER_STEP_MAX: usize = 1 << 20;
/// Below this, a holder serves a file to every node in less time than a round of copies takes. Chosen.
pub const BROADCAST_BYTES_PER_HOLDER_MAX: u64 = 16 << 20;
/// Readers wait no longer than this for a broadcast's copies. Chosen.
pub const BROADCAST_PATIENCE_SECONDS: f64 = 0.5;

// Estimates of time.

/// What even a task with nothing to do may take. Chosen.
pub const DISPATCH_SECONDS: f64 = 0.01;
/// Until stages have been timed, those that are cut into parts are taken to be this share of their rounds'
/// forecast. Measured; see `journal/designs/stealing.md`.
pub const SEARCH_SHARE: f64 = 0.8;
/// A stage of scoring gets this share of another light stage's forecast. Measured: on connected data the five
/// of them together took about as long as `finish` alone.
pub const SCORING_STAGE_WEIGHT: f64 = 0.2;
/// The job's overall pace counts for this many stages, beside those that have been timed, in the estimate for
/// another stage of their kind. Simulated: one long stage otherwise inflated all the light ones.
pub const FAMILY_DOUBT_STAGES: f64 = 2.0;
/// A redo that can read what its first run found takes this share of the time. Measured: a third for `home`, and from
/// 0.46 to 0.72 for `match`.
pub const SHORTENED_REDO_SHARE: f64 = 0.5;
/// Until some have been timed, a part that has leads is taken to need this share of its time. Measured; see
/// `journal/designs/light-copies.md`.
pub const SIFTING_SHARE: f64 = 0.08;
/// An attempt that has outrun its estimate is taken to need this share of its time so far again. Chosen.
pub const OVERRUN_SHARE: f64 = 0.25;
/// How fast one store is taken to send a file to another, until copies have been timed. Chosen, as a
/// quarter of a 10 Gbit/s link.
pub const COPY_BYTES_PER_SECOND: f64 = 300e6;
/// The bytes of timed copies that weigh as much as that guess. Chosen, as half of one region's index.
pub const COPY_GUESS_BYTES: f64 = 150e6;
/// The time of a smaller copy, such as a scout's radii, is mostly latency, and would make large ones seem slow. Chosen.
pub const TIMED_COPY_BYTES_MIN: u64 = 16 << 20;

/// The hosts' pace is recorded, and the borders' rules chosen, once this share of the home search has run. Measured:
/// with a fifth of it, the error in a host's `match` was 8%, and with all of it 5%. Any later, and hosts run out of work.
pub const PACE_SHARE: f64 = 0.6;

// Lending cores.

/// The share of a part's work that more threads do not speed up, and the same for a region's other tasks. Measured
/// roughly; see `journal/designs/lending-cores.md`.
pub const SERIAL_SHARE: f64 = 0.15;
pub const SERIAL_SHARE_UNDIVIDED: f64 = 0.5;
/// The most nodes whose cores one node borrows. Beyond this, its serial work leaves little to gain. Chosen.
pub const LENDERS_MAX: usize = 7;
/// The memory that each borrowed thread adds to a task: its searches, its wave of remote points, its row group.
/// Counted from the code, and rounded up.
pub const BORROWED_THREAD_BYTES: f64 = 48e6;
/// Borrowed threads may use this share of a worker's memory beyond what the plan may. The plan is given only four
/// fifths of a node's memory. Chosen.
pub const MEMORY_HEADROOM: f64 = 0.1;
/// A running attempt is told of a new loan only if it has this much left to do. Chosen, as a few messages' time.
pub const LEND_SECONDS_MIN: f64 = 0.1;

// The limit on replication.

/// The bytes that are still unwritten may be wrong by these shares: at first, once the first pass has been counted, and
/// once it has been sent. Measured; see `journal/designs/scouts.md`.
pub const UNWRITTEN_MARGINS: [f64; 3] = [0.2, 0.15, 0.08];
/// From so many divided regions on, the later passes come to their forecast even if the first is a fifth under its own. Measured on
/// eight jobs; see `journal/measurements/projection.md`.
pub const STEADY_FORECAST_REGIONS_MIN: u32 = 100;
/// The least margin, as a share of all bytes. Chosen, to cover the small files that the forecast does not list.
pub const FORECAST_MARGIN_MIN: f64 = 0.01;
/// Getting round a slow node leaves room for a loss and for this share of the margin, since the two seldom come in full
/// together. Chosen; see `journal/bugs/slow-node-spent-the-room-for-a-loss.md`.
pub const MARGIN_SHARE_BESIDE_LOSS: f64 = 0.5;
/// Room is kept for the loss of the largest host: for its regions' own bytes again, and for the first of these numbers of
/// copies of their state; or for up to the second, within [`RESERVE_REPLICATION`]. Simulated: a byte saves more time
/// after a loss than before.
pub const RESERVED_COPIES_PER_REGION: [f64; 2] = [1.0, 5.0];
/// Those copies only save time, so they get room for at most this share of the regions. Chosen.
pub const COPIED_SHARE_MAX: f64 = 0.05;
/// The replication that the loss of a host is meant to cost. Chosen.
pub const RESERVE_REPLICATION: f64 = 0.1;
/// The share of its hosts whose loss a job should have room for. Chosen: 8 of 400 machines were lost in one real job.
pub const LOST_HOSTS_SHARE: f64 = 0.02;
/// Lost hosts may have had up to twice their share of the bytes, but no more than this beyond it. As in the planner.
pub const UNEVEN_LOSS_SHARE_MAX: f64 = 0.05;
/// Helpers may use the room for the teams of those losses, at this many times the usual price. Simulated; see
/// `journal/designs/scouts.md`.
pub const RESERVE_PREMIUM: f64 = 5.0;
/// What a job may still spend, once it must end above its limit, on doing without slow or stuck nodes; and on saving
/// time, if it would end there with no fault too. Simulated: it pays for all the help that one very late region can use.
pub const OVERRUN_REPLICATION_MAX: f64 = 0.35;
/// A job that exchanges fewer bytes than this is mostly headers, and is not warned of its limit. As in the planner.
pub const WARNED_BYTES_MIN: f64 = 1e6;
/// Where the limit has no room to move a node's work, or to do it again, that waits this long for a node or worker that
/// is gone or hung. Chosen, to outlast the start of a worker on a busy host.
pub const ABSENCE_PATIENCE_SECONDS: f64 = 20.0;
/// Nor does it wait for a node that has been unable to work this often, with no success in between. Chosen.
pub const ABSENCES_MAX: u32 = 3;
/// A node that could not reach another, or has lost its worker, keeps its work for this long, since the other or the
/// node itself is usually about to be found dead. Chosen, as a few rounds of pings.
pub const DOUBT_SECONDS: f64 = 1.0;

// Work stealing.

/// How often the budget, stealing, loans of cores and garbage collection are seen to. Chosen, to be short beside a part.
pub const PLANNING_INTERVAL_SECONDS: f64 = 0.1;
/// That work grows with the nodes, so a large cluster leaves this long for each instead, and it takes the same share of the
/// coordinator's core at any size. Chosen; see `journal/designs/cheap-steps.md`.
pub const PLANNING_INTERVAL_SECONDS_PER_NODE: f64 = 0.001;
/// Adding 1.0 to the replication must shorten the job by this share of its time, even where the limit
/// leaves room. Simulated; see `journal/designs/stealing.md`.
pub const TIME_SHARE_PER_REPLICATION: f64 = 0.4;
/// With fewer regions than this, a copy of one is priced as if there were this many. Measured: with two regions
/// on five nodes, three nodes otherwise stood idle.
pub const FULL_PRICE_REGIONS: u32 = 8;
/// A region that a fault has set back pays only this share of that price: its gain is sure, where a late
/// region's is an estimate, and its thieves go on to help in its next stage. Simulated likewise.
pub const RECOVERY_DISCOUNT: f64 = 0.25;
/// Nodes that wait for others' sketches help with the search at home of only this last share of the regions. Chosen: on 100
/// machines, a third of the regions otherwise got scouts for about one part each.
pub const AWAITED_SHARE_MAX: f64 = 0.05;
/// What the job gains when its last search at home ends a second sooner. Simulated; see `journal/measurements/four-hundred-machines.md`.
pub const AWAITED_GAIN_SHARE: f64 = 0.3;
/// The most helpers that are planned at once. Chosen, as ten for each region of a lost host.
pub const THEFTS_PLANNED_MAX: usize = 64;
/// Until a task of its stage has run, a state file is taken to be this share of the task's points: the main output
/// of a part, and any other. Measured on `ledger`, and rounded up.
pub const UNSEEN_PART_STATE_SHARE: f64 = 1.0;
pub const UNSEEN_STATE_SHARE: f64 = 0.05;
/// That main output is lists, so it is taken to be at least this much for each neighbour of each point. `search` writes
/// 4 bytes for each and 4 for the point. Measured for `match`, at up to 4.7, and rounded up.
pub const UNSEEN_BYTES_PER_NEIGHBOUR: f64 = 5.0;
/// A light copy is taken to be this share of its region's points, and leads this share of that main output. Measured, and
/// rounded up; see `journal/designs/light-copies.md`.
pub const UNSEEN_LIGHT_COPY_SHARE: f64 = 0.2;
pub const UNSEEN_LEADS_SHARE: f64 = 0.7;
/// A part is not scouted, nor a light copy made, once that has failed this often. Chosen.
pub const OPTIONAL_FAILURES_MAX: usize = 4;
/// A thief is ready after this many times the copy's own time, as it must also decode the file. Chosen.
pub const SETUP_PER_COPY: f64 = 1.5;
/// A copy that takes this many times its estimate, and [`OPERATION_PATIENCE_SECONDS`] more, is not waited for.
/// Chosen.
pub const COPY_OVERDUE_FACTOR: f64 = 4.0;
/// A node that takes this many times the usual time to get a second of its core would end a part later than its owner. Chosen.
pub const HELPER_DRAG_MAX: f64 = 2.0;
/// A node is not made a thief for this long after it was last thought slow. Chosen.
pub const PROBATION_SECONDS: f64 = 60.0;
/// How many times slower than usual a slow node is taken to be at the least. It is the least that gets a
/// node called slow.
pub const SLOWDOWN_MIN: f64 = 3.0;
/// A slow node gives up a region only if that saves this many seconds and this share of the job so far.
/// Chosen.
pub const RELIEF_SECONDS_MIN: f64 = 1.0;
pub const RELIEF_SHARE_MIN: f64 = 0.03;

// Rebuilding.

/// A lost region gets no team of fewer builders than this: the same bytes buy more time as scouts. Simulated; see
/// `journal/designs/teams.md`.
pub const BUILDERS_MIN: usize = 3;
/// Such a team costs this many times its region's input: the routed points for each builder, and the lists that they
/// hand to the owner. Measured on `ledger`; see the same entry.
pub const SMALL_TEAM_COPIES: f64 = 4.5;
/// From this many on, builders also run the groups of `measure`, whose state costs as much as two more builders. Chosen, as
/// where two more would save less time.
pub const BUILDERS_FOR_GROUPS: usize = 7;

// Late and hung attempts.

/// Attempts at one task at once. Chosen.
pub const ATTEMPTS_PER_TASK_MAX: usize = 3;
/// There are this many nodes for each speculative attempt in flight. Chosen.
pub const NODES_PER_SPECULATION: usize = 8;
/// With too few finished tasks to compare with, a task is late after this many seconds plus this many
/// times its forecast. Chosen.
pub const BLIND_SECONDS: f64 = 4.0;
pub const BLIND_FACTOR: f64 = 3.0;
/// A task whose size is known is late after this many times its stage's usual time. Measured; see
/// `journal/designs/scheduling.md`.
pub const LATE_FACTOR: f64 = 1.5;
/// Any other is late after this many times the longest of its stage. Measured likewise.
pub const LATE_FACTOR_UNPREDICTABLE: f64 = 2.0;
/// A region's task is given this many times longer while its worker has the usual share of a core. Simulated:
/// without it, a region of thrice its forecast was taken for a stuck node.
pub const HEALTHY_PATIENCE_FACTOR: f64 = 3.0;
/// No task is late sooner than this, for a second attempt has its own fixed costs. Chosen.
pub const SLACK_SECONDS: f64 = 0.25;
/// Each speculative attempt that ends after the first one raises its stage's limit by this factor. Chosen.
pub const FALSE_ALARM_FACTOR: f64 = 1.25;
/// A node that is this many times later than its limit is stuck, and its pinned tasks leave it. Chosen.
pub const STUCK_LATENESS: f64 = 2.0;
/// From this lateness on, and after [`ABSENCE_PATIENCE_SECONDS`], its regions leave it even if that breaks the limit on
/// replication. Chosen.
pub const HOPELESS_LATENESS: f64 = 10.0;
/// A worker is stuck once it has neither computed nor waited for a peer for this long, and for two readings
/// of its meters more. Chosen, to outlast the writing of a region's files.
pub const STALLED_SECONDS: f64 = 3.0;
/// A worker with no other to be compared with must be at rest for this much longer. Chosen, since a starved one shows
/// only now and then that it gets on.
pub const REST_GRACE_SECONDS: f64 = 8.0;
/// A worker computes if it gets this share of the CPU that busy workers usually get. Chosen, to lie between
/// an idle worker's 1% and a node at a tenth of its speed.
pub const COMPUTING_SHARE_MIN: f64 = 0.05;
/// After a gap this long between its own steps, the coordinator blames nobody for silence. Chosen.
pub const OWN_PAUSE_SECONDS: f64 = 1.0;
/// A worker that has not obeyed a cancellation after this long is not to be waited for. Chosen.
pub const CANCEL_SECONDS: f64 = 1.0;
/// An attempt that is this old and this late is stopped, even if no node is free for a speculative attempt. The time
/// doubles whenever the task has hung. Chosen.
pub const HUNG_SECONDS: f64 = 600.0;
pub const HUNG_LATENESS: f64 = 50.0;
/// So is one whose worker has done nothing for this many times the job's `stall_seconds`. Chosen, so that the job has
/// said for a while what it waits for.
pub const HUNG_STALLS: f64 = 2.0;
/// But for at least this long. Chosen, so that a disk which is stuck for half a minute fails no job.
pub const HUNG_AT_REST_SECONDS_MIN: f64 = 15.0;
/// A job fails once one task has hung this often, or any have with no success in between. Chosen.
pub const HANGS_MAX: i32 = 3;
/// A task that fails this often fails its job. Simulated: single faults come nowhere near it.
pub const FAILURES_MAX: u32 = 16;
/// How many tasks' crashes the next coordinator is told of, those with most first. Chosen, to keep the message small.
pub const FAILED_TASKS_TOLD_MAX: usize = 32;

// Slow, unhealthy and unreachable nodes.

/// At most one node in this many, and one more, is called slow: beyond that the cause is shared. Chosen.
pub const NODES_PER_SLOW_NODE: usize = 5;
/// A worker is starved if it gets less than this share of the usual CPU. Measured; see
/// `journal/designs/scheduling.md`.
pub const STARVED_SHARE: f64 = 0.35;
/// A node that is this many times slower than usual, for [`ABSENCE_PATIENCE_SECONDS`], may have the room that is kept for
/// a loss. Chosen; see `journal/bugs/slow-node-spent-the-room-for-a-loss.md`.
pub const CRIPPLED_SLOWDOWN: f64 = 4.0;
/// A node with a large region is slow only once it has been starved for this share of the job's time. Chosen, to outlast
/// the dips of up to 17 s that healthy machines had in a job forecast at 275 s; see `journal/designs/scouts.md`.
pub const DIP_SHARE: f64 = 0.08;
/// A reading counts at most this many cores, so that a serial stretch on a node of many does not look starved.
/// Chosen, as just under the inverse of that share.
pub const METERED_CORES_MAX: f64 = 2.5;
/// The weight of each reading in the usual share of a core. Chosen.
pub const USUAL_SHARE_SMOOTHING: f64 = 0.1;
/// Slow tasks, or starved readings, in a row that make a node slow. Measured: one condemned healthy nodes.
pub const SLOW_EVIDENCE_COUNT: u32 = 3;
/// A node is slow only once it has lost this share of the job's time so far. Busy machines stutter.
/// Measured; see `journal/measurements/many-nodes.md`.
pub const LOST_SHARE_MIN: f64 = 0.04;
/// The first spell of distrust for each kind of fault. Each doubles when the fault recurs. Chosen.
pub const SLOW_SPELL_SECONDS: f64 = 15.0;
pub const UNHEALTHY_SPELL_SECONDS: f64 = 2.0;
pub const LOST_FILE_SPELL_SECONDS: f64 = 0.5;
pub const CRASH_SPELL_SECONDS: f64 = 1.0;
pub const FETCH_FAILURE_SPELL_SECONDS: f64 = 2.0;
pub const EXCLUDED_SPELL_SECONDS: f64 = 10.0;
/// An excluded node stays slow for this long, so that its files are tried again before it gets new ones. Chosen.
pub const AFTER_EXCLUSION_SECONDS: f64 = 60.0;
/// How often a spell, or a stage's limit on lateness, can be raised. Chosen.
pub const DOUBLINGS_MAX: i32 = 8;
/// How long a fetch failure counts against the holder after its reader is trusted again. Simulated; see
/// `journal/designs/scheduling.md`.
pub const EVIDENCE_SECONDS: f64 = 7.0;
/// The largest file that is copied only to try a link, as a share of the input. Chosen, as the forecast's least margin.
pub const PROBE_SHARE_MAX: f64 = 0.01;
/// A node is slow if two hosts have to do without it within this long. Chosen.
pub const FALLBACK_SECONDS: f64 = 5.0;
/// At most one host in this many, and one more, is excluded: beyond that the network is overloaded. Chosen.
pub const HOSTS_PER_EXCLUDED_HOST: usize = 8;

// Copies and disks.

/// Copies of durable files that a node fetches at once. Chosen.
pub const COPIES_PER_NODE_MAX: u32 = 2;
/// No copy or confirmation is overdue sooner than this. Chosen.
pub const OPERATION_PATIENCE_SECONDS: f64 = 2.0;
/// The same, while too few confirmations have ended to compare with. Chosen.
pub const OPERATION_BLIND_SECONDS: f64 = 10.0;
/// However little the forecast says is left to write, a node wants room for this many times its share of
/// the input. Chosen, as what one region writes in a round: an index, its lists and its shuffle files.
pub const FREE_PER_INPUT_MIN: u64 = 3;
/// Spare copies of scratch stop at this share of the input, and need this much replication to be free under
/// the limit. Measured; see `journal/designs/recovery.md`.
pub const SPARE_SHARE_MAX: f64 = 0.05;
pub const SPARE_SLACK: f64 = 0.5;
/// A file gets a spare copy if it is at most this share of its task's input. Round one's files are the
/// large ones, and must leave most of the room to the replies. Chosen.
pub const SPARE_FILE_SHARE_EARLY: f64 = 0.02;
pub const SPARE_FILE_SHARE_LATE: f64 = 0.25;
/// A part's packed radii take at most this much for each point of a mean part. Measured: 1.2 bytes a point, in regions of up
/// to twice the mean. Its lists take 8 bytes for each neighbour.
pub const SPARE_RADIUS_BYTES: f64 = 3.0;
/// They get a spare copy if at that size all of them would take at most this share of the room. Chosen.
pub const SPARE_ROOM_SHARE: f64 = 0.25;

// Notice.

/// Files that a leaving node sends at once. Chosen, to hide the latency of small ones.
pub const HAND_OVER_COPIES_MAX: usize = 8;
/// A leaving node's running tasks do without a copy of their inputs while its notice is this many times as long as they
/// and that copy should take. Chosen, as the error of both estimates.
pub const HAND_OVER_SAFETY_FACTOR: f64 = 3.0;

// Progress.

/// The most regions or nodes that are named in one list. Chosen, to fit a line.
pub const NAMES_SHOWN_MAX: usize = 5;
