//! Remembering which region each foreign point in a region's lists belongs to.

use std::cmp::Reverse;

use kestrel_codec::{read_numbers, write_numbers};
use kestrel_task::Result;
use kestrel_task::messages::{OWNERS, Owners, PossibleAnchors};

use super::sort_by_key;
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
        sort_by_key(&mut self.0, |&(id, region)| u128::from(id) << 32 | u128::from(region));
        self.0.dedup();
        let mut counts = vec![0; self.0.iter().map(|&(_, region)| region as usize + 1).max().unwrap_or(0)];
        self.0.iter().for_each(|&(_, region)| counts[region as usize] += 1);
        let mut regions =
            Vec::from_iter((0..counts.len() as u32).filter(|&region| counts[region as usize] > 0));
        regions.sort_by_key(|&region| Reverse(counts[region as usize]));
        let mut place_of = vec![0; counts.len()];
        regions.iter().zip(0..).for_each(|(&region, place)| place_of[region as usize] = place);
        let places =
            write_numbers(&Vec::from_iter(self.0.iter().map(|&(_, region)| place_of[region as usize])));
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
