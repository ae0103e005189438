//! What `finish` notes for the scores: which region each foreign point in its lists belongs to.
//!
//! It also knows all that `score-ask` would read back from its rows, so where it can, it leaves that [`Census`] in its worker's cache.

use std::cmp::Reverse;

use kestrel_codec::{read_numbers, write_numbers};
use kestrel_task::Result;
use kestrel_task::messages::{Numbers, OWNERS, Owners, PossibleAnchors};

use super::census::Census;
use super::sort_by_key;
use crate::Context;
use crate::region::Segment;

/// A census is left only if, with a number for every entry of every list, all that a worker holds would take at most one in
/// this many of its bytes.
const MEMORY_PER_CENSUS: u64 = 6;

/// The points of other regions that are in this region's final lists. Scoring needs a number about each.
pub struct Wants<'a> {
    context: Context<'a>,
    /// The segment's own points, which have the first slots.
    points: usize,
    /// Whether each slot after those is in some list.
    are_listed: Vec<bool>,
    /// The id, the home and the slot of those that are. A point may have several slots.
    listed: Vec<(u64, u32, u32)>,
    /// Until the end, its dictionaries hold slots.
    census: Option<Census>,
}

impl<'a> Wants<'a> {
    /// For the `finish` of a segment that has so many `points`.
    pub fn new(Segment { context, layout, .. }: Segment<'a>, points: usize) -> Self {
        let (spec, k) = (context.spec, context.spec.list_length());
        // Only then are all the rows in one file, in the order of their positions, with slots that keep their meaning.
        let is_whole = layout.is_divided() && layout.segments == 1;
        let held = (spec.points / u64::from(spec.workers.max(1))).max(points as u64);
        let fits = held * (12 + 4 * k as u64) * MEMORY_PER_CENSUS <= spec.worker_memory_bytes;
        let census = (spec.scores.is_some() && k > 0 && is_whole && fits).then(Census::default);
        Self { context, points, are_listed: Vec::new(), listed: Vec::new(), census }
    }

    /// Takes the next row group: the distinct `slots` in its lists, ascending, and its rows' k-distances.
    pub fn note_group(&mut self, slots: Vec<u32>, k_distances: &[f32]) {
        let end = slots.last().map_or(0, |&last| (last as usize + 1).saturating_sub(self.points));
        self.are_listed.resize(self.are_listed.len().max(end), false);
        let foreign = &slots[slots.partition_point(|&slot| (slot as usize) < self.points)..];
        foreign.iter().for_each(|&slot| self.are_listed[slot as usize - self.points] = true);
        if let Some(census) = &mut self.census {
            census.k_distances.extend_from_slice(k_distances);
            census.dictionaries.push(Numbers(slots));
        }
    }

    /// Takes the ids and the homes of all the slots from `first` on. Later groups may give those slots to other points.
    pub fn note_owners(
        &mut self,
        first: usize,
        ids: impl Iterator<Item = u64>,
        homes: impl Iterator<Item = u32>,
    ) {
        let are_listed = self.are_listed.drain(self.are_listed.len().min(first - self.points)..);
        let each = ids.zip(homes).zip(first as u32..).zip(are_listed);
        self.listed
            .extend(each.filter_map(|(((id, home), slot), is_listed)| is_listed.then_some((id, home, slot))));
    }

    /// Stores what was noted, if the job has scores. `ids` are the segment's own.
    /// The foreign ids are in the stored rows already, so only their regions are kept, in about four bits each.
    pub fn send(self, mut ids: Vec<u64>, anchors: PossibleAnchors) -> Result<()> {
        let Self { context, mut listed, census, .. } = self;
        sort_by_key(&mut listed, |&(id, region, _)| u128::from(id) << 32 | u128::from(region));
        if let Some(census) = census {
            ids.shrink_to_fit();
            numbered(Census { ids, ..census }, &listed).leave(context)?;
        }
        if context.spec.scores.is_none() || listed.is_empty() && anchors.is_empty() {
            return Ok(());
        }
        listed.dedup_by_key(|&mut (id, region, _)| (id, region));
        let mut counts = vec![0; listed.iter().map(|&(_, region, _)| region as usize + 1).max().unwrap_or(0)];
        listed.iter().for_each(|&(_, region, _)| counts[region as usize] += 1);
        let mut regions =
            Vec::from_iter((0..counts.len() as u32).filter(|&region| counts[region as usize] > 0));
        regions.sort_by_key(|&region| Reverse(counts[region as usize]));
        let mut place_of = vec![0; counts.len()];
        regions.iter().zip(0..).for_each(|(&region, place)| place_of[region as usize] = place);
        let places =
            write_numbers(&Vec::from_iter(listed.iter().map(|&(_, region, _)| place_of[region as usize])));
        OWNERS.write(context.files, [(0, Owners { count: listed.len() as u32, regions, places, anchors })])
    }
}

/// Replaces the slots of foreign points by their numbers. `listed` ascends by id.
fn numbered(mut census: Census, listed: &[(u64, u32, u32)]) -> Census {
    let points = census.ids.len();
    let mut numbers = vec![0; listed.iter().map(|&(.., slot)| slot as usize + 1 - points).max().unwrap_or(0)];
    for (slots, number) in listed.chunk_by(|a, b| a.0 == b.0).zip(points as u32..) {
        census.foreign_ids.push(slots[0].0);
        slots.iter().for_each(|&(.., slot)| numbers[slot as usize - points] = number);
    }
    for Numbers(slots) in &mut census.dictionaries {
        let own = slots.partition_point(|&slot| (slot as usize) < points);
        slots[own..].iter_mut().for_each(|slot| *slot = numbers[*slot as usize - points]);
    }
    census
}

/// The home region of each of the `count` foreign points in the region's lists, by ascending id.
pub fn owners(noted: &Owners, count: usize) -> Result<Vec<u32>> {
    let places = read_numbers(&noted.places, count).filter(|_| noted.count as usize == count);
    let owners = places
        .and_then(|places| places.iter().map(|&place| noted.regions.get(place as usize).copied()).collect());
    owners.ok_or_else(|| OWNERS.malformed())
}
