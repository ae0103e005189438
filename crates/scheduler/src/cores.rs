//! Lending the cores of a host's idle nodes to its busy ones.
//!
//! A borrower runs more threads in its own process, so no byte is copied and no other node's memory is used.
//! This evens out the regions of one host, the end of every stage, and recovery.

use std::cmp::Reverse;

use crate::job::Job;
use crate::policy::{BORROWED_THREAD_BYTES, LEND_SECONDS_MIN, LENDERS_MAX, MEMORY_HEADROOM, SERIAL_SHARE};
use crate::protocol::NodeId;

/// The most threads that a node may borrow: those of its host's other nodes, as far as it has memory for them.
pub fn borrowed_threads_max(job: &Job, node: NodeId) -> u32 {
    let spec = &job.setup.spec;
    let task_bytes = job.plan().map_or(0, |plan| plan.chosen.task_memory_bytes.min(spec.worker_memory_bytes));
    let free_bytes = (1.0 + MEMORY_HEADROOM) * spec.worker_memory_bytes as f64 - task_bytes as f64;
    let lenders = job.nodes.host_mates(node).len().saturating_sub(1).min(LENDERS_MAX) as u32;
    (lenders * spec.worker_threads).min((free_bytes / BORROWED_THREAD_BYTES) as u32)
}

/// How many threads each node has borrowed.
#[derive(Default)]
pub struct Loans {
    granted: Vec<u32>,
    /// What each worker last heard.
    told: Vec<u32>,
}

impl Loans {
    /// Shares the cores of each host's idle nodes evenly among its busy ones.
    pub fn share(&mut self, job: &Job) {
        let mut work: Vec<Option<f64>> = vec![None; job.nodes.ids().len()];
        for attempt in job.attempts.running() {
            *work[attempt.node as usize].get_or_insert(0.0) += job.seconds_left_of(attempt);
        }
        self.granted.resize(work.len(), 0);
        self.told.resize(work.len(), 0);
        for mates in job.nodes.hosts() {
            let (mut busy, idle): (Vec<NodeId>, Vec<NodeId>) =
                mates.iter().partition(|node| work[**node as usize].is_some());
            idle.iter().for_each(|node| self.granted[*node as usize] = 0);
            let lenders = idle.iter().filter(|node| job.nodes.can_work(**node)).count() as u32;
            let (spare, count) = (lenders * job.setup.spec.worker_threads, busy.len() as u32);
            // What does not divide evenly stays where it is, or goes to those with most to do.
            let claim = |at: usize| Reverse((self.granted[at], work[at].map(f64::to_bits)));
            busy.sort_by_key(|node| claim(*node as usize));
            for (node, place) in busy.into_iter().zip(0..) {
                let share = spare / count + u32::from(place < spare % count);
                self.granted[node as usize] = share.min(borrowed_threads_max(job, node));
            }
        }
    }

    /// The node's loan, which it is about to be told.
    pub fn tell(&mut self, node: NodeId) -> u32 {
        self.told[node as usize] = self.granted[node as usize];
        self.granted[node as usize]
    }

    /// The nodes whose loans have changed, and which have enough left to do for that to be worth a message.
    pub fn untold(&self, job: &Job) -> Vec<NodeId> {
        let changed = job.attempts.wanted().filter(|attempt| {
            let at = attempt.node as usize;
            self.told[at] != self.granted[at] && job.seconds_left_of(attempt) > LEND_SECONDS_MIN
        });
        let mut nodes = Vec::from_iter(changed.map(|attempt| attempt.node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// The work that its loan adds to each second of the node's, for nodes of `threads` cores.
    pub fn gain(&self, node: NodeId, threads: u32) -> f64 {
        let borrowed = self.told.get(node as usize).copied().unwrap_or(0);
        let width = 1.0 + f64::from(borrowed) / f64::from(threads.max(1));
        1.0 / (SERIAL_SHARE + (1.0 - SERIAL_SHARE) / width) - 1.0
    }
}

/// Work that is planned for nodes, and when each would end it, given that a host's nodes share their cores.
pub struct Loads {
    /// For each node: its seconds of work, its host, and how many times its own cores it can use.
    nodes: Vec<(f64, usize, f64)>,
    /// For each host: its seconds of work, and its nodes that can work.
    hosts: Vec<(f64, f64)>,
    /// The share of that work that borrowed cores cannot speed up.
    pub serial_share: f64,
}

impl Loads {
    /// No node has any work.
    pub fn new(job: &Job) -> Loads {
        let threads = f64::from(job.setup.spec.worker_threads.max(1));
        let width = |node| 1.0 + f64::from(borrowed_threads_max(job, node)) / threads;
        let workers =
            |mates: &[NodeId]| mates.iter().filter(|node| job.nodes.can_work(**node)).count().max(1);
        Loads {
            serial_share: SERIAL_SHARE,
            nodes: job.nodes.ids().map(|node| (0.0, job.nodes[node].host as usize, width(node))).collect(),
            // A node that has never been up is listed under the first host, even if there is none.
            hosts: job.nodes.hosts().chain([&[][..]]).map(|mates| (0.0, workers(mates) as f64)).collect(),
        }
    }

    /// Gives the node more work, or with negative seconds less.
    pub fn add(&mut self, node: NodeId, seconds: f64) {
        let (own, host, _) = &mut self.nodes[node as usize];
        *own += seconds;
        self.hosts[*host].0 += seconds;
    }

    /// When the node would end with `more` seconds of work, by Amdahl's law. A light node on a busy host is given
    /// the host's time, since its core would otherwise be lent.
    pub fn end_with(&self, node: NodeId, more: f64) -> f64 {
        let (own, host, width) = self.nodes[node as usize];
        let (own, (all, workers)) = (own + more, self.hosts[host]);
        let shared = if width > 1.0 { (all + more) / workers } else { 0.0 };
        self.serial_share * own + (1.0 - self.serial_share) * shared.max(own / width)
    }

    /// The node that would end last, and when.
    pub fn last(&self) -> Option<(NodeId, f64)> {
        let busy = (0..self.nodes.len() as NodeId).filter(|node| self.nodes[*node as usize].0 > 1e-9);
        busy.map(|node| (node, self.end_with(node, 0.0))).max_by(|a, b| a.1.total_cmp(&b.1))
    }
}
