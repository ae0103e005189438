//! The life of one job, as a pure state machine: events and the time go in, actions come out.
//!
//! It reads no clock, draws no random number and does no I/O, so the coordinator and the simulation
//! drive the very same code. It knows of the method only what the job's graph says.
//!
//! Each step surveys what is still needed ([`survey`]), stops what is not ([`attempts`]), fills the
//! free slots ([`placement`]) of the nodes that it trusts ([`nodes`]), tells each attempt where its inputs
//! lie ([`assignment`]), races late tasks ([`pace`]), spreads late regions over idle nodes ([`stealing`], by the
//! times in [`estimate`]), deletes what is used up ([`scratch`]), and sees to second copies and the commit
//! ([`custody`]). Its numbers are all in [`policy`].

mod assignment;
mod attempts;
mod broadcast;
mod custody;
mod estimate;
mod lineage;
mod messages;
pub mod metrics;
mod nodes;
mod pace;
mod placement;
mod policy;
mod progress;
pub mod protocol;
mod scratch;
mod stealing;
mod survey;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use kestrel_task::{Class, FileId, Graph, Kind, PlanSummary, TaskId};

use self::attempts::Attempt;
use self::custody::Custody;
use self::estimate::Estimates;
use self::lineage::{File, Lineage};
pub use self::messages::{Action, ChoreId, Event, Failure, Member, Setup, StoredFile};
use self::nodes::{Node, Nodes};
use self::pace::Pace;
use self::policy::{AFTER_SHUNNING_SECONDS, BALANCE_INTERVAL_SECONDS, OWN_PAUSE_SECONDS};
pub use self::progress::Progress;
use self::survey::Survey;
use crate::metrics::{Fault, Metrics};
use crate::protocol::{AttemptId, NodeId, Receipt};

pub struct Schedule {
    setup: Setup,
    graph: Arc<Graph>,
    /// Seconds since the job was submitted.
    now: f64,
    lineage: Lineage,
    nodes: Nodes,
    pace: Pace,
    estimates: Estimates,
    custody: Custody,
    metrics: Metrics,
    attempts: BTreeMap<AttemptId, Attempt>,
    /// Attempts that were given up for lost, and when.
    unreported: BTreeMap<AttemptId, (Attempt, f64)>,
    next_attempt: AttemptId,
    /// How many attempts each node has been given.
    started: Vec<u32>,
    failures: HashMap<TaskId, u32>,
    last_trouble: Option<String>,
    /// Time with nothing in flight, since anything last succeeded.
    idle_seconds: f64,
    redo_waits_since: Option<f64>,
    broadcast_at: BTreeMap<FileId, f64>,
    round: u8,
    /// What the last step found to be needed.
    survey: Survey,
    /// For each region, the node that has its state and runs its undivided tasks.
    keepers: BTreeMap<u32, NodeId>,
    /// Regions that a fault has set back. They may use the replication that is reserved for faults.
    troubled_regions: BTreeSet<u32>,
    /// What thefts have cost, from regions that have met no fault and from those that have.
    stolen_bytes: [f64; 2],
    balanced_at: f64,
    actions: Vec<Action>,
    is_over: bool,
}

impl Schedule {
    pub fn new(setup: Setup, now: f64) -> Schedule {
        let graph = Arc::new(Graph::new(&setup.spec, None));
        assert_eq!(setup.shards.len(), setup.spec.shards as usize);
        let mut nodes = Nodes::default();
        let shard = |stored: &StoredFile| {
            let mut file = File::new(stored.bytes, stored.checksum.clone(), stored.rows);
            file.is_external = setup.is_external;
            stored.nodes.iter().for_each(|name| file.add_holder(nodes.id(name)));
            file
        };
        Schedule {
            now,
            lineage: Lineage::new(Arc::clone(&graph), setup.shards.iter().map(shard).collect()),
            nodes,
            pace: Pace::new(Arc::clone(&graph), setup.shards.iter().map(|shard| shard.rows).collect()),
            estimates: Estimates::new(Arc::clone(&graph)),
            custody: Custody::default(),
            metrics: Metrics::new(setup.spec.clone()),
            attempts: BTreeMap::new(),
            unreported: BTreeMap::new(),
            next_attempt: setup.first_attempt,
            started: Vec::new(),
            failures: HashMap::new(),
            last_trouble: None,
            idle_seconds: 0.0,
            redo_waits_since: None,
            broadcast_at: BTreeMap::new(),
            round: 0,
            survey: Survey::default(),
            keepers: BTreeMap::new(),
            troubled_regions: BTreeSet::new(),
            stolen_bytes: [0.0; 2],
            balanced_at: now,
            actions: Vec::new(),
            is_over: false,
            setup,
            graph,
        }
    }

    pub fn plan(&self) -> Option<&PlanSummary> {
        self.metrics.plan()
    }

    /// Takes in all that has happened by `now`, and says what to do. Call it whenever there are
    /// events, and about ten times a second when there are none.
    pub fn step(&mut self, now: f64, events: impl IntoIterator<Item = Event>) -> Vec<Action> {
        let seconds = (now - self.now).max(0.0);
        self.now += seconds;
        self.nodes.set_time(self.now);
        if seconds > OWN_PAUSE_SECONDS {
            self.nodes.ids().for_each(|node| self.nodes[node].active_at = self.now);
        }
        if self.attempts.values().all(|attempt| attempt.cancelled.is_some()) && self.custody.chores.is_empty()
        {
            self.idle_seconds += seconds;
        }
        events.into_iter().for_each(|event| self.take_in(event));
        self.is_over |= self.setup.plan_only && self.plan().is_some();
        if !self.is_over {
            self.decide();
        }
        std::mem::take(&mut self.actions)
    }

    fn take_in(&mut self, event: Event) {
        match event {
            Event::Up(member) => self.welcome(member),
            Event::Down(name) => {
                let node = self.nodes.id(&name);
                if self.nodes[node].is_up {
                    self.nodes.mark_down(node);
                    self.do_without(node, "went down");
                    self.give_up_on(node, true);
                }
            }
            Event::Receipt(receipt) => self.receive(&receipt),
            Event::Cpu { node, cpu_seconds, computing_seconds, is_waiting } => {
                let node = self.nodes.id(&node);
                self.note_cpu(node, cpu_seconds, computing_seconds, is_waiting);
            }
            Event::Crashed { attempt, reason } => self.crash(attempt, &reason),
            Event::ChoreDone { chore, absent } => self.finish_chore(chore, &absent),
            Event::ChoreFailed { chore, unreachable, reason } => self.fail_chore(chore, unreachable, &reason),
            Event::ShardsLocated(holders) => self.locate_shards(holders),
            Event::Inherited { receipts, files } => self.inherit(receipts, files),
            Event::Fault(fault) => self.metrics.add_fault(fault),
        }
    }

    fn welcome(&mut self, member: Member) {
        let node = self.nodes.id(&member.name);
        if self.nodes.mark_up(node, member) {
            // Its durable files may have survived, and will be confirmed.
            self.forget(node, |kind| !kind.is_durable());
            self.do_without(node, "restarted");
        }
    }

    /// Adds only holders that are news, since the catalog may still list one that has lost its copy.
    fn locate_shards(&mut self, holders: Vec<Vec<String>>) {
        let shards = self.lineage.files_mut(Kind::Shard).zip(&mut self.setup.shards);
        for (((_, file), listed), names) in shards.zip(holders) {
            let news = names.iter().filter(|name| !listed.nodes.contains(name));
            news.for_each(|name| file.add_holder(self.nodes.id(name)));
            listed.nodes = names;
        }
    }

    fn forget(&mut self, node: NodeId, is_meant: fn(&Kind) -> bool) {
        for kind in self.graph.kinds().filter(is_meant) {
            self.lineage.files_mut(kind).for_each(|(_, file)| file.holders.retain(|id| *id != node));
        }
    }

    fn do_without(&mut self, node: NodeId, why: &str) {
        self.abandon_attempts(node);
        self.custody.distrust(node);
        self.note_fault(node, why.to_owned());
    }

    fn give_up_on(&mut self, node: NodeId, is_down: bool) {
        let Node { name, address, .. } = &self.nodes[node];
        self.actions.push(Action::GiveUp { node: name.clone(), address: address.clone(), is_down });
    }

    fn inherit(&mut self, mut receipts: Vec<Receipt>, files: Vec<(String, Vec<(String, String)>)>) {
        receipts.sort_by_key(|receipt| (receipt.task.stage, receipt.attempt));
        receipts.dedup_by_key(|receipt| receipt.attempt);
        let mut receipted = BTreeSet::new();
        for receipt in &receipts {
            self.learn_files(receipt);
            if receipt.outcome.is_ok() && self.graph.get(receipt.task.stage).is_some() {
                let node = self.nodes.id(&receipt.node);
                self.note_keeper(receipt.task, node);
                self.estimates
                    .learn(receipt.task, (receipt.seconds - f64::from(receipt.waits.core)).max(0.0));
            }
            for file in &receipt.written {
                let id = FileId { kind: file.kind, index: receipt.task.index };
                receipted.extend([&receipt.node].into_iter().chain(&file.mirror).map(|name| (id, name)));
            }
        }
        let written =
            self.graph.kinds().filter(|kind| *kind != Kind::Shard).flat_map(|kind| self.lineage.files(kind));
        let ids: HashMap<_, _> =
            written.map(|(id, file)| ((self.path(id), file.checksum.clone()), id)).collect();
        for (name, held) in files {
            let node = self.nodes.id(&name);
            for id in held.iter().filter_map(|file| ids.get(file)) {
                let file = self.lineage.file_mut(*id).expect("it was just listed");
                file.add_holder(node);
                // A thief's copy leaves no receipt, and counts as replication all the same.
                if id.kind.class() == Class::State && !receipted.contains(&(*id, &name)) {
                    self.metrics.add_move(id.kind, file.bytes);
                }
            }
        }
    }

    fn decide(&mut self) {
        self.started.resize(self.nodes.ids().len(), 0);
        for node in self.nodes.judge() {
            self.do_without(node, "cannot be reached by other nodes");
            self.give_up_on(node, true);
            // Outlasts the shunning, so that its files are tried again before it is trusted with new ones.
            self.nodes[node].slow.strike(self.now, AFTER_SHUNNING_SECONDS);
        }
        let is_readable: Vec<bool> = self.nodes.ids().map(|node| self.nodes.is_readable(node)).collect();
        let survey = self.lineage.survey(&is_readable);
        self.round = self.round.max(survey.round(&self.graph));
        self.find_late_attempts();
        self.cancel_useless_attempts(&survey);
        if self.is_over {
            return;
        }
        if !self.broadcast(&survey) {
            self.place(&survey);
        }
        self.relieve_slow_nodes(&survey);
        self.restore_copies(!survey.needs.is_empty());
        if survey.needs.is_empty() {
            self.confirm_and_commit();
        } else if self.now >= self.balanced_at + BALANCE_INTERVAL_SECONDS {
            self.balanced_at = self.now;
            self.balance(&survey);
            self.free_scratch(&survey);
        }
        if self.idle_seconds > self.setup.stall_seconds {
            let stuck =
                format!("nothing could be done for {:.0} s: {}", self.idle_seconds, self.stall_reason());
            self.fail(survey.lost_shard.map_or(Failure::Stuck(stuck), |index| Failure::ShardLost { index }));
        }
        self.survey = survey;
    }

    fn stall_reason(&self) -> String {
        let cause = if !self.nodes.ids().any(|node| self.nodes.can_work(node)) {
            "no node is able to run tasks"
        } else if !self.setup.is_external
            && !self.nodes.span_hosts(self.nodes.ids().filter(|node| self.nodes.can_store(*node)))
        {
            "results need two hosts, and only one is able to store them"
        } else {
            "a file that the job needs cannot be read"
        };
        self.last_trouble.as_ref().map_or(cause.to_owned(), |trouble| format!("{cause} (last, {trouble})"))
    }

    fn path(&self, file: FileId) -> String {
        match file.kind {
            Kind::Shard => self.setup.shards[file.index as usize].path.clone(),
            _ => protocol::path(&self.setup.folder, file),
        }
    }

    fn note_fault(&mut self, node: NodeId, what: String) {
        self.metrics.add_fault(Fault { time: self.now, node: Some(self.nodes[node].name.clone()), what });
    }

    fn fail(&mut self, failure: Failure) {
        self.end(Action::Fail { failure });
    }

    fn end(&mut self, action: Action) {
        if !std::mem::replace(&mut self.is_over, true) {
            self.actions.push(action);
        }
    }
}
