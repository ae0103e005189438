//! How fast each machine is, as far as `route` has shown it.
//!
//! Machines of one kind differ in speed, and every pass waits for the last. All of them route much the same points
//! just before the regions are dealt. That foretells only about half of their later differences, which is enough to
//! put them in order (`journal/designs/dealing-by-speed.md`).

use std::cmp::Reverse;

use crate::job::Job;
use crate::protocol::NodeId;

/// A node's speed counts once it has spent so many CPU seconds in `route`. Chosen, so that a short job's noise is ignored.
const TIMED_SECONDS_MIN: f64 = 1.0;

/// And only once so many nodes have. Among fewer, the slowest is seldom far from the rest.
const TIMED_NODES_MIN: usize = 32;

/// And only if the slowest tenth took this many times as long as the fastest. Less may be the luck of a few shards. Recorded
/// jobs on 400 machines had 1.33 and more.
const UNEVEN_RATIO_MIN: f64 = 1.25;

/// For each node, the CPU seconds that it has spent in `route`, and the points that it has routed in them.
#[derive(Default)]
pub struct Speeds(Vec<(f64, u64)>);

impl Speeds {
    /// Takes note of a shard that the node has routed.
    pub fn note_route(&mut self, node: NodeId, cpu_seconds: f64, points: u64) {
        self.0.resize(self.0.len().max(node as usize + 1), (0.0, 0));
        let (all_seconds, all_points) = &mut self.0[node as usize];
        (*all_seconds, *all_points) = (*all_seconds + cpu_seconds, *all_points + points);
    }

    /// Returns each node's place in the order in which equally idle nodes get the `open` regions: the fastest first, so
    /// that the slowest get light regions or none. A node that has not been timed counts as the median.
    ///
    /// It also puts first the regions whose home search is longest. Their totals are nearly equal, and `balance` can move
    /// the later work. But it cannot move the search, and all regions wait for the sketches that follow it.
    pub fn order(&self, job: &Job, open: &mut [u32]) -> Vec<usize> {
        let rate = |node: NodeId| {
            let &(seconds, points) = self.0.get(node as usize)?;
            (seconds >= TIMED_SECONDS_MIN).then(|| (seconds / points.max(1) as f64).to_bits())
        };
        let mut rates = Vec::from_iter(job.nodes.ids().filter_map(rate));
        rates.sort_unstable();
        let tenth = |tenths: usize| f64::from_bits(rates[rates.len() * tenths / 10]);
        let is_uneven = rates.len() >= TIMED_NODES_MIN && tenth(9) > UNEVEN_RATIO_MIN * tenth(1);
        let has_one_each = job.graph.regions() as usize <= job.nodes.ids().len();
        let Some(plan) = job.plan().filter(|_| is_uneven && has_one_each) else {
            return vec![0; job.nodes.ids().len()];
        };
        open.sort_by_key(|&region| {
            Reverse(plan.region_seconds.get(region as usize).map(|seconds| seconds.to_bits()))
        });
        let place =
            |node| rate(node).map_or(rates.len() / 2, |own| rates.partition_point(|other| *other < own));
        job.nodes.ids().map(place).collect()
    }
}
