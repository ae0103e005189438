//! Making one group of a bot that repeats several vectors.
//!
//! A vector with more than k copies lists only those, so lists alone cut such a bot into many *linked sets*. Sets are
//! merged if their *anchors*, the vectors of their lowest ids, are as near as near-duplicates are.
//!
//! The scoring stages have no vectors, and the tasks that store rows do not yet know which points are near-duplicates. So
//! these keep the vector of every point that they cannot rule out as an anchor. How many they keep depends on the plan,
//! but the true anchors are always among them, so the groups do not. See `journal/designs/one-bot-one-group.md`.

use std::sync::Mutex;

use kestrel_search::Points;
use kestrel_task::messages::{OwnKDistances, PossibleAnchors};
use kestrel_task::{Anchor, DuplicateGroup, Result, Spool};
use rustc_hash::FxHashMap;

use super::duplicates::{Components, Parts};
use super::in_metric;
use crate::Context;
use crate::rows::Group;

/// A set's lowest id is its anchor only if it would be a near-duplicate with this many times its k-distance.
const MARGIN: f32 = 3.0;
/// A walk from a point follows the lists of points whose k-distances are at most this many times its own. A listed point's
/// k-distance is at most twice the list's, so with under half of [`MARGIN`], all that a walk from an anchor meets is in its set.
const WALK_RATIO: f32 = 1.4;
/// A walk gives up after so many lists.
const WALK_LISTS_MAX: usize = 1024;
/// Shorter lists link so few points that several in a hundred could not be ruled out. Such jobs have no anchors.
const K_MIN: usize = 5;

/// Gathers the possible anchors among one task's rows, from any thread.
pub struct Anchors<'a> {
    context: Context<'a>,
    found: Mutex<PossibleAnchors>,
}

impl<'a> Anchors<'a> {
    pub fn new(context: Context<'a>) -> Self {
        Self { context, found: Mutex::default() }
    }

    /// As [`Self::note`], for the rows at these ascending `positions` of `points`, whose ids begin the dictionary.
    pub fn note_indexed(&self, group: &Group, dictionary: &[u64], points: &Points, positions: &[u32]) {
        let row_of = |slot: u32| {
            let consecutive =
                slot.checked_sub(positions[0]).filter(|_| Some(&slot) <= positions.last())? as usize;
            if positions.get(consecutive) == Some(&slot) {
                Some(consecutive)
            } else {
                positions.binary_search(&slot).ok()
            }
        };
        self.note(group, dictionary, row_of, |row| points.vector(positions[row] as usize).to_vec());
    }

    /// Keeps each row of `group` from which a walk along the lists meets no lower id.
    /// `row_of` finds the row of a slot's point. The more often it fails to, the more are kept.
    pub fn note(
        &self,
        group: &Group,
        dictionary: &[u64],
        row_of: impl Fn(u32) -> Option<usize>,
        vector_of: impl Fn(usize) -> Vec<f32>,
    ) {
        let (k, ratio) = (self.context.spec.list_length(), in_metric(self.context, WALK_RATIO));
        if self.context.spec.scores.is_none() || k < K_MIN {
            return;
        }
        let k_distance = |row: usize| group.distances[row * k + k - 1];
        let (mut met_from, mut waiting) = (vec![u32::MAX; group.ids.len()], Vec::new());
        for (start, &id) in group.ids.iter().enumerate() {
            waiting.clear();
            met_from[start] = start as u32;
            let (mut next, mut lists) = (Some(start), 0);
            let is_lowest = loop {
                let Some(row) = next.filter(|_| lists < WALK_LISTS_MAX) else { break true };
                let slots = &group.slots[row * k..][..k];
                if slots.iter().any(|&slot| dictionary[slot as usize] < id) {
                    break false;
                }
                waiting.extend_from_slice(slots);
                next = std::iter::from_fn(|| waiting.pop()).filter_map(&row_of).find(|&row| {
                    std::mem::replace(&mut met_from[row], start as u32) != start as u32
                        && k_distance(row) <= ratio * k_distance(start)
                });
                lists += 1;
            };
            if is_lowest {
                self.found.lock().unwrap().push((id, vector_of(start)));
            }
        }
    }

    pub fn finish(self) -> PossibleAnchors {
        let mut found = self.found.into_inner().unwrap();
        found.sort_unstable_by_key(|anchor| anchor.0);
        found
    }
}

/// Gives each part the vector of its lowest id, if that was kept and lies deep enough among near-duplicates.
pub fn attach(
    context: Context,
    parts: &mut Parts,
    own: &OwnKDistances,
    is_member: impl Fn(f32) -> bool,
    reach: f32,
) {
    let margin = in_metric(context, MARGIN);
    for ((&id, &k_distance), &part) in own.ids.iter().zip(&own.k_distances).zip(&parts.part_of) {
        if let Some(part) = parts.parts.get_mut(part as usize).filter(|part| part.id == id)
            && is_member(margin * k_distance)
            && let Ok(place) = own.anchors.binary_search_by_key(&id, |anchor| anchor.0)
        {
            part.anchor = Some(Box::new(Anchor { vector: own.anchors[place].1.clone(), reach }));
        }
    }
}

/// The groups that these linked `sets` make, each with the ids of its sets. `anchors` may have those of other ids too.
pub fn merge(
    context: Context,
    mut sets: Vec<DuplicateGroup>,
    mut anchors: Spool<(u64, Anchor)>,
) -> Result<Vec<(DuplicateGroup, Vec<u64>)>> {
    let (dim, metric) = (context.spec.dim, context.spec.metric);
    sets.sort_unstable_by_key(|set| set.id);
    let (mut vectors, mut reach) = (vec![Vec::new(); sets.len()], 0.0);
    anchors.drain(|(id, anchor), _| {
        let place = sets.binary_search_by_key(&id, |set| set.id).ok();
        if let Some(place) =
            place.filter(|&place| DuplicateGroup::may_merge(sets[place].points, context.spec))
        {
            let value = |axis: usize| {
                anchor.vector[axis..].iter().step_by(dim).map(|&part| f64::from(part)).sum::<f64>()
            };
            (vectors[place], reach) = ((0..dim).map(value).collect(), anchor.reach);
        }
        Ok(())
    })?;
    let distance = |a: usize, b: usize, axes: usize| {
        metric.distance(vectors[a][..axes].iter().zip(&vectors[b]).map(|(a, b)| (a - b) * (a - b)).sum())
    };

    // In the order of their first coordinates, each is compared only with the next few.
    let mut placed = Vec::from_iter((0..sets.len()).filter(|&set| !vectors[set].is_empty()));
    placed.sort_by(|&a, &b| vectors[a][0].total_cmp(&vectors[b][0]));
    let components = Components::new(sets.len());
    for (at, &a) in placed.iter().enumerate() {
        for &b in placed[at + 1..].iter().take_while(|&&b| distance(a, b, 1) <= reach) {
            if components.root(a as u32) != components.root(b as u32) && distance(a, b, dim) <= reach {
                components.join(a as u32, b as u32);
            }
        }
    }

    let mut members: FxHashMap<u32, Vec<usize>> = FxHashMap::default();
    for place in 0..sets.len() {
        members.entry(components.root(place as u32)).or_default().push(place);
    }
    let merged = |places: Vec<usize>| {
        let mut group = sets[places[0]].clone();
        for (at, &place) in places.iter().enumerate().skip(1) {
            group.points += sets[place].points;
            let widths = places[..at].iter().map(|&other| distance(other, place, dim));
            group.k_distance = widths.fold(group.k_distance.max(sets[place].k_distance), f32::max);
        }
        (group, places.iter().map(|&place| sets[place].id).collect())
    };
    Ok(members.into_values().map(merged).collect())
}
