//! Which files cannot be read, and which durable ones have too few readable copies.
//!
//! A large job has a hundred thousand files, and between two steps few of them change. So only those are looked at
//! again, unless a node has come or gone.

use std::collections::BTreeSet;

use kestrel_task::{FileId, Kind};

use crate::lineage::File;
use crate::redundancy::{Location, Redundancy};

/// For each node, its location if its files can be read.
pub type ReadableHosts = Vec<Option<Location<u32>>>;

/// The files that are short of readable copies.
#[derive(Default)]
pub struct Availability {
    hosts: ReadableHosts,
    lost: BTreeSet<FileId>,
    exposed: BTreeSet<FileId>,
}

impl Availability {
    /// Takes note of the nodes, and says whether they have changed. If so, every file must be noted again.
    pub fn note_nodes(&mut self, hosts: ReadableHosts) -> bool {
        std::mem::replace(&mut self.hosts, hosts) != self.hosts
    }

    /// Takes note of a file that is new, or whose holders may have changed.
    pub fn note_file(&mut self, id: FileId, file: &File, redundancy: Redundancy) {
        let readable = || file.holders.iter().filter_map(|node| self.hosts[*node as usize]);
        let is_lost = readable().next().is_none() && !file.is_external;
        let is_exposed = id.kind.is_durable() && !redundancy.is_met(readable());
        for (files, belongs) in [(&mut self.lost, is_lost), (&mut self.exposed, is_exposed)] {
            if belongs {
                files.insert(id);
            } else {
                files.remove(&id);
            }
        }
    }

    /// The files with no readable copy, by kind and index.
    pub fn lost(&self) -> impl Iterator<Item = FileId> {
        self.lost.iter().copied()
    }

    /// The durable files of one kind that cannot be read on enough hosts and racks, by index.
    pub fn exposed(&self, kind: Kind) -> impl Iterator<Item = FileId> {
        self.exposed.range(FileId { kind, index: 0 }..=FileId { kind, index: u32::MAX }).copied()
    }
}
