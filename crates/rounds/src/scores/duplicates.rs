//! Groups of near-duplicates: the connected components of the neighbour graph among very dense points.
//!
//! Each region finds its own parts of them. It tells owners which of their points each part holds, and the owners
//! note the joins. One task then adds up the parts that are joined, in `groups.rs`.
//! Equal vectors share a home, so they cost it nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use kestrel_codec::{read_numbers, read_sorted, write_numbers, write_sorted};
use kestrel_task::messages::{EXCESS_COUNTS, ExcessCounts, OwnKDistances};
use kestrel_task::{DuplicatePart, Result};
use rustc_hash::FxHashMap;

use crate::Context;

/// In place of a part: the point is in no group.
pub const NO_PART: u32 = u32::MAX;

/// A union-find over points' numbers that threads can share. A set's root is its lowest number, in
/// whatever order the sets were joined.
pub struct Components(Vec<AtomicU32>);

impl Components {
    pub fn new(points: usize) -> Self {
        Self((0..points as u32).map(AtomicU32::new).collect())
    }

    pub fn root(&self, mut number: u32) -> u32 {
        loop {
            let parent = self.0[number as usize].load(Relaxed);
            let above = self.0[parent as usize].load(Relaxed);
            if parent == above {
                return parent;
            }
            // Any ancestor is a valid parent, so a race here loses nothing.
            self.0[number as usize].store(above, Relaxed);
            number = above;
        }
    }

    pub fn join(&self, a: u32, b: u32) {
        loop {
            let (a, b) = (self.root(a), self.root(b));
            let (low, high) = (a.min(b), a.max(b));
            if a == b || self.0[high as usize].compare_exchange(high, low, Relaxed, Relaxed).is_ok() {
                return;
            }
        }
    }
}

/// Tells each home how many copies of its vectors stayed in this shard, given each one's home, lowest id and count.
pub fn send_excess(context: Context, mut copies: Vec<(u32, u64, u32)>) -> Result<()> {
    copies.sort_unstable();
    let block = |copies: &[(u32, u64, u32)]| {
        let (ids, counts): (Vec<_>, Vec<_>) = copies.iter().map(|&(_, id, count)| (id, count)).unzip();
        (copies[0].0, ExcessCounts { ids: write_sorted(&ids), counts: write_numbers(&counts) })
    };
    EXCESS_COUNTS.write(context.files, copies.chunk_by(|a, b| a.0 == b.0).map(block))
}

/// How many copies of each of this segment's vectors stayed in all shards together, by its lowest id.
pub fn receive_excess(context: Context) -> Result<FxHashMap<u64, u64>> {
    let mut excess = FxHashMap::default();
    for (_, block) in EXCESS_COUNTS.read(context.files, context.index)? {
        let mut ids = Vec::new();
        let counts = read_sorted(&block.ids, &mut ids).and_then(|()| read_numbers(&block.counts, ids.len()));
        for (id, count) in ids.into_iter().zip(counts.ok_or_else(|| EXCESS_COUNTS.malformed())?) {
            *excess.entry(id).or_default() += u64::from(count);
        }
    }
    Ok(excess)
}

/// Each run of consecutive points that are in one part: the first one's number, how many they are, and the part's id.
pub fn part_runs(parts: &[DuplicatePart], part_of: &[u32]) -> Vec<(u32, u32, u64)> {
    let (mut runs, mut first) = (Vec::new(), 0);
    for run in part_of.chunk_by(|a, b| a == b) {
        runs.extend(parts.get(run[0] as usize).map(|part| (first, run.len() as u32, part.id)));
        first += run.len() as u32;
    }
    runs
}

/// A region's parts of groups.
pub struct Parts {
    pub parts: Vec<DuplicatePart>,
    /// For each of the region's points, its place in `parts`.
    pub part_of: Vec<u32>,
}

impl Parts {
    /// `excess` has how many copies of a point stayed in their shards, by its id. `None` if that is no member's.
    pub fn gather(
        components: &Components,
        own: &OwnKDistances,
        is_member: impl Fn(f32) -> bool,
        mut excess: FxHashMap<u64, u64>,
    ) -> Option<Self> {
        let (mut parts, mut part_of) = (Vec::<DuplicatePart>::new(), vec![NO_PART; own.ids.len()]);
        for (number, (&id, &k_distance)) in own.ids.iter().zip(&own.k_distances).enumerate() {
            if is_member(k_distance) {
                let root = components.root(number as u32) as usize;
                if root == number {
                    part_of[root] = parts.len() as u32;
                    parts.push(DuplicatePart::new(id, 0));
                }
                part_of[number] = part_of[root];
                let part = &mut parts[part_of[root] as usize];
                part.id = part.id.min(id);
                part.points += 1 + excess.remove(&id).unwrap_or(0);
                part.k_distance = part.k_distance.max(k_distance);
            }
        }
        excess.is_empty().then_some(Self { parts, part_of })
    }

    /// The parts that hold any of one owner's `candidates`, each with their places. They are marked as continuing.
    pub fn holding(&mut self, components: &Components, candidates: Range<usize>) -> Vec<(u64, Vec<u8>)> {
        let mut held = BTreeMap::<u32, Vec<u64>>::new();
        for (place, number) in (0..).zip(candidates) {
            if let Some(&part) = self.part_of.get(components.root(number as u32) as usize) {
                held.entry(part).or_default().push(place);
            }
        }
        let name = |(part, places): (u32, Vec<u64>)| {
            let DuplicatePart { id, joins, .. } = &mut self.parts[part as usize];
            joins.push(*id);
            (*id, write_sorted(&places))
        };
        held.into_iter().map(name).collect()
    }
}
