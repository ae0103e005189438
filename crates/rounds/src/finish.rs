//! Round 4: a segment merges what was found elsewhere into its home lists, and stores the rows of its open points.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::vec::Drain;

use kestrel_task::messages::RemoteNeighbours;
use kestrel_task::{Kind, Result, TaskOutput};
use rayon::prelude::*;

use crate::Context;
use crate::exchange::load_found;
use crate::pairs::Pairs;
use crate::region::Segment;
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
    let (shared, mut is_listed, mut wants) = (dictionary.len(), Vec::new(), Wants::default());

    // Only one part's lists are in memory at a time, and only its pairs are held twice.
    let mut writer = GroupWriter::new(context, Kind::FinishRows);
    let anchors = Anchors::new(context);
    let pairs = Pairs::of_each(found.iter().map(|found| &found.pairs));
    for lists in segment.open_lists() {
        let mut lists = lists?;
        enter(&mut lists.siblings, &mut dictionary, &mut owners);
        is_listed.resize_with(owners.len(), AtomicBool::default);
        let sources = Vec::from_iter(found.iter().chain([&lists.siblings]));
        let remote =
            lists.group(k, &pairs, |source, at| (sources[source].squared[at], sources[source].pairs[at][1]));
        lists.siblings = RemoteNeighbours::default();
        let merge = |&first: &usize| {
            let rows = first..lists.rows().len().min(first + group_rows(k));
            let (mut group, mut merged, mut squared) =
                (Group::with_capacity(rows.len(), k, context.spec.metric), Vec::new(), Vec::new());
            for at in rows.clone() {
                let position = lists.rows()[at];
                // A vector with more than k copies has no neighbour elsewhere.
                let found = remote.of(points.first_copy(position as usize, k) as u32);
                let mut slots = lists.list(at, &index, found.iter().map(|new| new.0), &mut squared);
                if !found.is_empty() {
                    slots.clone_into(&mut merged);
                    found.iter().for_each(|&new| insert(&mut squared, &mut merged, k, new, &dictionary));
                    let last = (squared[squared.len() - 1], merged[merged.len() - 1]);
                    for new in found.iter().filter(|&&new| !precedes(last, new, &dictionary)) {
                        is_listed[new.1 as usize - points.len()].store(true, Relaxed);
                    }
                    slots = &merged;
                }
                group.push_list(points.ids[position as usize], k, slots, &squared);
            }
            anchors.note_indexed(&group, &dictionary, points, &lists.rows()[rows]);
            group
        };
        let groups = Vec::from_iter((0..lists.rows().len()).step_by(group_rows(k)));
        writer.write(&dictionary, &groups, merge)?;
        if !context.files.wants(Kind::FinishRows) {
            groups.par_iter().for_each(|group| drop(merge(group)));
        }
        let kept = shared - points.len();
        note_listed(&mut wants, dictionary.drain(shared..), owners.drain(kept..), is_listed.drain(kept..));
    }
    let output = writer.finish()?;
    drop(pairs);
    drop(found);
    note_listed(&mut wants, dictionary.drain(points.len()..), owners.drain(..), is_listed.drain(..));
    wants.send(context, anchors.finish())?;
    Ok(output)
}

/// Moves the ids of `found` to the dictionary, and makes its pairs name their slots.
fn enter(found: &mut RemoteNeighbours, dictionary: &mut Vec<u64>, owners: &mut Vec<u32>) {
    let first = dictionary.len();
    dictionary.extend(std::mem::take(&mut found.ids));
    assert!(u32::try_from(dictionary.len()).is_ok(), "a region has fewer than 2^32 neighbours");
    found.pairs.iter_mut().for_each(|pair| pair[1] += first as u32);
    owners.extend(std::mem::take(&mut found.owners));
}

/// Notes the owners of those foreign points that are in some list.
fn note_listed(wants: &mut Wants, ids: Drain<u64>, owners: Drain<u32>, is_listed: Drain<AtomicBool>) {
    for ((id, owner), _) in ids.zip(owners).zip(is_listed).filter(|(_, is_listed)| is_listed.load(Relaxed)) {
        wants.add(owner, id);
    }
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
