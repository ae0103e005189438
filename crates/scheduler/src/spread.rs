//! How evenly the regions lie over hosts and racks.
//!
//! The plan keeps room for losing an even share of them. So of two nodes that are otherwise as good, a region goes to
//! the one whose host, and then whose rack, has fewer for its size.

use std::collections::BTreeMap;

use crate::job::Job;
use crate::protocol::NodeId;

/// How many regions each host and each rack has.
#[derive(Default)]
pub struct Spread {
    hosts: BTreeMap<u32, u32>,
    /// Each with its number of nodes.
    racks: BTreeMap<Option<u32>, (u32, u32)>,
}

impl Spread {
    /// With one region for each of `owners`.
    pub fn of(job: &Job, owners: impl IntoIterator<Item = NodeId>) -> Spread {
        let mut spread = Spread::default();
        job.nodes.ids().for_each(|node| spread.racks.entry(job.nodes[node].rack).or_default().1 += 1);
        owners.into_iter().for_each(|owner| spread.add(job, owner));
        spread
    }

    /// Counts one more region on this node.
    pub fn add(&mut self, job: &Job, node: NodeId) {
        *self.hosts.entry(job.nodes[node].host).or_default() += 1;
        self.racks.entry(job.nodes[node].rack).or_default().0 += 1;
    }

    /// A key that rises with the regions for each node of this node's rack.
    pub fn in_rack(&self, job: &Job, node: NodeId) -> u64 {
        let (regions, nodes) = self.racks.get(&job.nodes[node].rack).copied().unwrap_or_default();
        (f64::from(regions) / f64::from(nodes.max(1))).to_bits()
    }

    /// The same for its host, and then for its rack.
    pub fn crowding(&self, job: &Job, node: NodeId) -> (u64, u64) {
        let regions = self.hosts.get(&job.nodes[node].host).copied().unwrap_or(0);
        (
            (f64::from(regions) / job.nodes.host_mates(node).len().max(1) as f64).to_bits(),
            self.in_rack(job, node),
        )
    }
}
