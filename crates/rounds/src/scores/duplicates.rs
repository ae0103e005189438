//! Groups of near-duplicates: the connected components of the neighbour graph among very dense points.
//!
//! Each region finds its own parts of them. It tells owners which of their points each part holds, and the owners
//! note the joins. The job's report then adds up the parts that are joined.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use kestrel_codec::write_sorted;
use kestrel_task::DuplicatePart;
use kestrel_task::messages::OwnKDistances;

/// In place of a part: the point is in no group.
pub const NO_PART: u32 = u32::MAX;

/// A union-find over points' numbers that threads can share. A set's root is its lowest number, in
/// whatever order the sets were joined.
pub struct Components(Vec<AtomicU32>);

impl Components {
    pub fn new(points: usize) -> Self {
        Self((0..points as u32).map(AtomicU32::new).collect())
    }

    fn root(&self, mut number: u32) -> u32 {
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

/// A region's parts of groups.
pub struct Parts {
    pub parts: Vec<DuplicatePart>,
    /// For each of the region's points, its place in `parts`.
    pub part_of: Vec<u32>,
}

impl Parts {
    /// `representatives` are the points with the lowest id among more than k equal ones. The copies that stayed
    /// in their shards are reported under those ids, so their parts may continue.
    pub fn gather(
        components: &Components,
        own: &OwnKDistances,
        is_member: impl Fn(f32) -> bool,
        representatives: &[u32],
    ) -> Self {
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
                part.points += 1;
                part.k_distance = part.k_distance.max(k_distance);
            }
        }
        for &number in representatives {
            parts[part_of[number as usize] as usize].joins.push(own.ids[number as usize]);
        }
        Self { parts, part_of }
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
