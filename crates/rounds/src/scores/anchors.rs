//! Making one group of a bot that repeats several vectors.
//!
//! A vector with more than k copies lists only those, so lists alone cut such a bot into many *linked sets*. Sets are
//! merged if their *anchors* are as near as near-duplicates are. A set's anchor is its densest point that is far denser
//! than all its lower ids. That is the lowest id of a vector that the bot repeats, and not of a stray point beside it.
//!
//! The scoring stages have no vectors, and the tasks that store rows do not yet know which points are near-duplicates. So
//! these keep the vector of every point that they cannot rule out as an anchor. How many they keep depends on the plan,
//! but the true anchors are always among them, so the groups do not. See `journal/designs/one-bot-one-group.md`.

use std::sync::Mutex;

use kestrel_search::Points;
use kestrel_task::messages::{OwnKDistances, PossibleAnchors};
use kestrel_task::{Anchor, DenseMember, DuplicateGroup, Result, Spool};
use rustc_hash::FxHashMap;

use super::duplicates::{Components, Parts};
use super::exchange::rounded;
use super::in_metric;
use crate::Context;
use crate::rows::Group;

/// With this many times its k-distance, an anchor would still be a near-duplicate, and denser than its set's lower ids.
const MARGIN: f32 = 3.0;
/// A walk from a point follows the lists of points whose k-distances are at most this many times its own. A listed point's
/// k-distance is at most twice the list's, so with under half of [`MARGIN`], a walk from an anchor meets only higher ids of its set.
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
        let vector_of = |row: usize| points.vector(positions[row] as usize).to_vec();
        self.note(group, dictionary, |slot| row_at(positions, slot), vector_of);
    }

    /// The same, given the lowest id in each list.
    pub fn note_encoded(&self, group: &Group, lowest_ids: &[u64], points: &Points, positions: &[u32]) {
        let vector_of = |row: usize| points.vector(positions[row] as usize).to_vec();
        self.walk(group, |row, id| lowest_ids[row] < id, |slot| row_at(positions, slot), vector_of);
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
        let k = self.context.spec.list_length();
        let lists_lower =
            |row: usize, id| group.slots[row * k..][..k].iter().any(|&slot| dictionary[slot as usize] < id);
        self.walk(group, lists_lower, row_of, vector_of);
    }

    fn walk(
        &self,
        group: &Group,
        lists_lower: impl Fn(usize, u64) -> bool,
        row_of: impl Fn(u32) -> Option<usize>,
        vector_of: impl Fn(usize) -> Vec<f32>,
    ) {
        let (k, ratio) = (self.context.spec.list_length(), in_metric(self.context, WALK_RATIO));
        if self.context.spec.scores.is_none() || k < K_MIN {
            return;
        }
        let k_distances = Vec::from_iter(group.distances.chunks_exact(k).map(|list| list[k - 1]));
        let k_distance = |row: usize| k_distances[row];
        let (mut met_from, mut waiting) = (vec![u32::MAX; group.ids.len()], Vec::new());
        for (start, &id) in group.ids.iter().enumerate() {
            waiting.clear();
            met_from[start] = start as u32;
            let (mut next, mut lists) = (Some(start), 0);
            let is_lowest = loop {
                let Some(row) = next.filter(|_| lists < WALK_LISTS_MAX) else { break true };
                if lists_lower(row, id) {
                    break false;
                }
                waiting.extend_from_slice(&group.slots[row * k..][..k]);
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

/// The place of a slot among some ascending `positions`, which are often consecutive.
#[inline]
fn row_at(positions: &[u32], slot: u32) -> Option<usize> {
    let consecutive = slot.checked_sub(positions[0]).filter(|_| Some(&slot) <= positions.last())? as usize;
    if positions.get(consecutive) == Some(&slot) {
        Some(consecutive)
    } else {
        positions.binary_search(&slot).ok()
    }
}

/// Adds a member to the dense ones of its part or set, unless a lower id is as dense. The order of the calls does not matter.
fn add_dense(members: &mut Vec<DenseMember>, new: DenseMember) {
    let (place, own) = (members.partition_point(|member| member.id < new.id), rounded(new.k_distance));
    if members[..place].last().is_none_or(|lower| rounded(lower.k_distance) > own) {
        let outdone = members[place..].partition_point(|higher| rounded(higher.k_distance) >= own);
        members.reserve_exact(usize::from(outdone == 0));
        members.splice(place..place + outdone, [new]);
    }
}

/// Whether every lower id has over [`MARGIN`] times the k-distance of this dense member, so that no walk from it meets one.
fn stands_out(context: Context, members: &[DenseMember], place: usize) -> bool {
    let met_max = rounded(in_metric(context, MARGIN) * members[place].k_distance);
    members[..place].last().is_none_or(|lower| rounded(lower.k_distance) > met_max)
}

/// Gives each part its dense members, with the vectors of those that may be the anchor of its set.
pub fn attach(
    context: Context,
    parts: &mut Parts,
    own: &OwnKDistances,
    is_member: impl Fn(f32) -> bool,
    reach: f32,
) {
    if context.spec.list_length() < K_MIN {
        return;
    }
    for ((&id, &k_distance), &part) in own.ids.iter().zip(&own.k_distances).zip(&parts.part_of) {
        if let Some(part) = parts.parts.get_mut(part as usize) {
            add_dense(&mut part.dense_members, DenseMember { id, k_distance, anchor: None });
        }
    }
    for members in parts.parts.iter_mut().map(|part| &mut part.dense_members) {
        for place in 0..members.len() {
            if stands_out(context, members, place)
                && is_member(in_metric(context, MARGIN) * members[place].k_distance)
                && let Ok(kept) = own.anchors.binary_search_by_key(&members[place].id, |anchor| anchor.0)
            {
                members[place].anchor = Some(Box::new(Anchor { vector: own.anchors[kept].1.clone(), reach }));
            }
        }
    }
}

/// The anchor of each of these linked `sets`, which are in the order of their ids.
fn anchors_of(
    context: Context,
    sets: &[DuplicateGroup],
    mut dense_members: Spool<(u64, DenseMember)>,
) -> Result<Vec<Option<Box<Anchor>>>> {
    let mut by_set = vec![Vec::new(); sets.len()];
    dense_members.drain(|(id, member), _| {
        if let Ok(place) = sets.binary_search_by_key(&id, |set| set.id)
            && DuplicateGroup::may_merge(sets[place].points, context.spec)
        {
            add_dense(&mut by_set[place], member);
        }
        Ok(())
    })?;
    let densest = |mut members: Vec<DenseMember>| {
        let place = (0..members.len()).rfind(|&place| stands_out(context, &members, place))?;
        members.swap_remove(place).anchor
    };
    Ok(by_set.into_iter().map(densest).collect())
}

/// The groups that these linked `sets` make, each with the ids of its sets. `dense_members` may have those of other sets too.
pub fn merge(
    context: Context,
    mut sets: Vec<DuplicateGroup>,
    dense_members: Spool<(u64, DenseMember)>,
) -> Result<Vec<(DuplicateGroup, Vec<u64>)>> {
    let (dim, metric) = (context.spec.dim, context.spec.metric);
    sets.sort_unstable_by_key(|set| set.id);
    let (mut vectors, mut reach) = (vec![Vec::new(); sets.len()], 0.0);
    for (vector, anchor) in vectors.iter_mut().zip(anchors_of(context, &sets, dense_members)?) {
        if let Some(anchor) = anchor {
            (*vector, reach) = (anchor.coordinates(dim), anchor.reach);
        }
    }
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
