//! Remembering which region each foreign point in a region's lists belongs to.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kestrel_codec::{read_numbers, write_numbers};
use kestrel_task::Result;
use kestrel_task::messages::{OWNERS, Owners, PossibleAnchors};
use rayon::prelude::*;

use crate::Context;

/// The points of other regions that are in this region's final lists. Scoring needs a number about each.
#[derive(Default)]
pub struct Wants(Vec<(u64, u32)>);

impl Wants {
    /// Notes that the point `id`, whose home is another `region`, is in a final list.
    /// Call it for all such points and for no others, in any order. A point may be noted more than once.
    pub fn add(&mut self, region: u32, id: u64) {
        self.0.push((id, region));
    }

    /// Stores what was noted, if the job has scores. The task that writes `FinishRows` calls it once.
    /// The ids are in the stored rows already, so only their regions are kept, in about four bits each.
    pub fn send(mut self, context: Context, anchors: PossibleAnchors) -> Result<()> {
        if context.spec.scores.is_none() || self.0.is_empty() && anchors.is_empty() {
            return Ok(());
        }
        self.0.par_sort_unstable();
        self.0.dedup();
        let mut counts = BTreeMap::<u32, u32>::new();
        self.0.iter().for_each(|&(_, region)| *counts.entry(region).or_default() += 1);
        let mut regions = Vec::from_iter(counts.keys().copied());
        regions.sort_by_key(|region| Reverse(counts[region]));
        let place_of = BTreeMap::from_iter(regions.iter().copied().zip(0..));
        let places = write_numbers(&Vec::from_iter(self.0.iter().map(|(_, region)| place_of[region])));
        OWNERS.write(context.files, [(0, Owners { count: self.0.len() as u32, regions, places, anchors })])
    }
}

/// The home region of each of the `count` foreign points in the region's lists, by ascending id.
pub fn owners(noted: &Owners, count: usize) -> Result<Vec<u32>> {
    let places = read_numbers(&noted.places, count).filter(|_| noted.count as usize == count);
    let owners = places
        .and_then(|places| places.iter().map(|&place| noted.regions.get(place as usize).copied()).collect());
    owners.ok_or_else(|| OWNERS.malformed())
}
