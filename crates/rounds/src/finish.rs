//! Round 4: a segment merges what was found elsewhere into its home lists, and stores the rows of its open points.

use std::ops::Range;

use kestrel_search::simd::{Simd, vectorised, with_simd};
use kestrel_search::{Index, Kernel};
use kestrel_tables::Listed;
use kestrel_task::messages::RemoteNeighbours;
use kestrel_task::{JobSpec, Kind, Result, TaskOutput};

use crate::Context;
use crate::exchange::load_found;
use crate::few_distances::FewDistances;
use crate::open_lists::{ByPosition, OpenLists};
use crate::pairs::Pairs;
use crate::region::{Segment, first_copy};
use crate::rows::{Group, GroupWriter, group_rows};
use crate::scores::{Anchors, Wants};

/// The `Finish` stage.
pub fn finish(context: Context) -> Result<TaskOutput> {
    let segment = Segment::of(context)?;
    let (index, k, mut found) =
        (segment.unsearched_index()?, context.spec.list_length(), load_found(segment)?);
    let points = index.points();

    // A list holds *slots* of one dictionary: the segment's own ids, those of each sender in turn, and last those
    // that the part in hand found in other segments.
    let (mut dictionary, mut owners) = (points.ids.clone(), Vec::new());
    found.iter_mut().for_each(|found| enter(found, &mut dictionary, &mut owners));
    let (shared, mut wants) = (dictionary.len(), Wants::new(segment, points.len()));

    // Only one part's lists are in memory at a time, and only its pairs are held twice.
    let mut writer = GroupWriter::new(context, Kind::FinishRows);
    let anchors = Anchors::new(context);
    let pairs = Vec::from_iter(found.iter().map(|found| Pairs::new(&found.pairs)));
    for lists in segment.open_lists() {
        let mut lists = lists?;
        enter(&mut lists.siblings, &mut dictionary, &mut owners);
        let sources = Vec::from_iter(found.iter().chain([&lists.siblings]));
        let remote = lists.group(k, &pairs, |source, at| {
            let squared = sources[source].squared[at];
            Found {
                squared,
                bits: context.spec.metric.distance(squared).to_bits(),
                slot: sources[source].pairs[at][1],
            }
        });
        lists.siblings = RemoteNeighbours::default();
        let part = Part { spec: context.spec, index: &index, lists: &lists, remote, dictionary: &dictionary };
        let merge = |rows: &Range<usize>| with_simd!(Kernel::chosen(), simd => vectorised!(simd, part.merge(simd, rows.clone())));
        let count = lists.rows().len();
        let groups = Vec::from_iter(
            (0..count).step_by(group_rows(k)).map(|first| first..count.min(first + group_rows(k))),
        );
        if context.spec.scores.is_none() {
            writer.write(&dictionary, &groups, merge)?;
        } else {
            let observe = |rows: &Range<usize>, group: &Group, listed: Listed| {
                anchors.note_encoded(group, &listed.lowest_ids, points, &lists.rows()[rows.clone()]);
                (listed.slots, Vec::from_iter(group.distances.chunks(k.max(1)).map(|list| list[k - 1])))
            };
            for (slots, k_distances) in writer.write_and_observe(&dictionary, &groups, merge, observe)? {
                wants.note_group(slots, &k_distances);
            }
        }
        wants.note_owners(shared, dictionary.drain(shared..), owners.drain(shared - points.len()..));
    }
    let output = writer.finish()?;
    drop(pairs);
    drop(found);
    wants.note_owners(points.len(), dictionary.drain(points.len()..), owners.into_iter());
    wants.send(dictionary, anchors.finish())?;
    Ok(output)
}

/// A neighbour from elsewhere.
#[derive(Clone, Copy, Default)]
struct Found {
    squared: f64,
    /// Those of its distance, as the result would have it.
    bits: u32,
    slot: u32,
}

/// One part's home lists, and what was found for them elsewhere.
struct Part<'a> {
    spec: &'a JobSpec,
    index: &'a Index,
    lists: &'a OpenLists,
    remote: ByPosition<Found>,
    dictionary: &'a [u64],
}

impl Part<'_> {
    /// The final lists of some of the open points.
    #[inline(always)]
    fn merge<S: Simd>(&self, simd: S, rows: Range<usize>) -> Group {
        let (&Self { index, lists, dictionary, .. }, k) = (self, self.spec.list_length());
        let mut group = Group::with_capacity(rows.len(), k, self.spec.metric);
        let (mut few, mut merged, mut squared) = (FewDistances::default(), Vec::new(), Vec::new());
        for at in rows {
            let position = lists.rows()[at];
            // A vector with more than k copies has no neighbour elsewhere.
            let (id, found) = (dictionary[position as usize], self.remote.of(first_copy(index, position, k)));
            if let Some(stored) = lists.stored(at) {
                if found.is_empty() {
                    group.push_stored(id, k, lists.neighbours(at), stored);
                    continue;
                }
                // Rounding is monotone, so distances that all differ as float32 values are ranked rightly by those.
                if let Some(few) = few.rank(simd, stored, found.iter().map(|new| new.bits))
                    && let Some(places) = few.places()
                {
                    let slots = lists.neighbours(at).iter().copied().chain(found.iter().map(|new| new.slot));
                    group.push_ranked(id, k, slots, few.bits(), places);
                    continue;
                }
            }
            let mut slots = lists.list(at, index, found.iter().map(|new| new.squared), &mut squared);
            if !found.is_empty() {
                slots.clone_into(&mut merged);
                found.iter().for_each(|new| {
                    insert(&mut squared, &mut merged, k, (new.squared, new.slot), dictionary)
                });
                slots = &merged;
            }
            group.push_list(id, k, slots, &squared);
        }
        group
    }
}

/// Moves the ids of `found` to the dictionary, and makes its pairs name their slots.
pub fn enter(found: &mut RemoteNeighbours, dictionary: &mut Vec<u64>, owners: &mut Vec<u32>) {
    let first = dictionary.len();
    dictionary.extend(std::mem::take(&mut found.ids));
    assert!(u32::try_from(dictionary.len()).is_ok(), "a region has fewer than 2^32 neighbours");
    found.pairs.iter_mut().for_each(|pair| pair[1] += first as u32);
    owners.extend(std::mem::take(&mut found.owners));
}

/// Lets a squared distance and a slot compete for a place in an ascending list of at most `k`.
/// It looks from the far end, where most newcomers belong.
#[inline]
fn insert(squared: &mut Vec<f64>, slots: &mut Vec<u32>, k: usize, new: (f64, u32), ids: &[u64]) {
    if slots.len() < k {
        squared.push(new.0);
        slots.push(new.1);
    } else if !precedes(new, (squared[k - 1], slots[k - 1]), ids) {
        return;
    }
    let (squared, slots) = (&mut squared[..slots.len()], &mut slots[..]);
    let mut place = slots.len() - 1;
    while place > 0 && precedes(new, (squared[place - 1], slots[place - 1]), ids) {
        (squared[place], slots[place]) = (squared[place - 1], slots[place - 1]);
        place -= 1;
    }
    (squared[place], slots[place]) = new;
}

/// The contract's order of two neighbours, each a squared distance and a slot.
#[inline]
fn precedes(a: (f64, u32), b: (f64, u32), ids: &[u64]) -> bool {
    a.0 < b.0 || a.0 == b.0 && ids[a.1 as usize] < ids[b.1 as usize]
}
