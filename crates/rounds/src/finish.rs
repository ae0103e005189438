//! Round 4: a segment merges what was found elsewhere into its home lists, and stores the rows of its open points.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use kestrel_task::{Facts, Kind, Result};
use rayon::prelude::*;

use crate::Context;
use crate::exchange::load_found;
use crate::ragged::Ragged;
use crate::region::{OpenLists, Segment};
use crate::rows::{Group, group_rows, write_groups};
use crate::scores::Wants;

/// The `Finish` stage.
pub fn finish(context: Context) -> Result<Facts> {
    let segment = Segment::of(context)?;
    let (index, k, mut found) =
        (segment.unsearched_index()?, context.spec.list_length(), load_found(segment)?);
    let points = index.points();

    // A list holds *slots* of one dictionary: the segment's own ids, and then those of each sender in turn.
    let (mut dictionary, mut owners) = (points.ids.clone(), Vec::new());
    for found in &mut found {
        let first = dictionary.len();
        dictionary.append(&mut found.ids);
        assert!(u32::try_from(dictionary.len()).is_ok(), "a region has fewer than 2^32 neighbours");
        found.pairs.iter_mut().for_each(|pair| pair[1] += first as u32);
        owners.append(&mut found.owners);
    }
    let pairs = found.iter().flat_map(|found| found.pairs.iter().zip(&found.squared));
    let remote =
        Ragged::grouped(points.len(), pairs.map(|(&[position, slot], &squared)| (position, (squared, slot))));
    drop(found);

    let lists = segment.open_lists().collect::<Result<Vec<_>>>()?;
    let groups = lists
        .iter()
        .flat_map(|lists| (0..lists.rows().len()).step_by(group_rows(k)).map(move |first| (lists, first)));
    let (groups, is_listed) =
        (Vec::from_iter(groups), Vec::from_iter(dictionary.iter().map(|_| AtomicBool::new(false))));
    let merge = |&(lists, first): &(&OpenLists, usize)| {
        let rows = first..lists.rows().len().min(first + group_rows(k));
        let (mut group, mut near, mut squared) =
            (Group::with_capacity(rows.len(), k, context.spec.metric), Vec::new(), Vec::new());
        for at in rows {
            let position = lists.rows()[at];
            near.clear();
            let positions = lists.list(at, &index, &mut squared);
            near.extend(squared.iter().copied().zip(positions.iter().copied()));
            // A vector with more than k copies has no neighbour elsewhere.
            for &found in remote.row(points.first_copy(position as usize, k)) {
                insert(&mut near, k, found, &dictionary);
            }
            near.iter()
                .filter(|near| near.1 as usize >= points.len())
                .for_each(|near| is_listed[near.1 as usize].store(true, Relaxed));
            group.push(points.ids[position as usize], k, near.iter().copied());
        }
        group
    };
    let facts = write_groups(context, Kind::FinishRows, &dictionary, &groups, merge)?;
    if !context.files.wants(Kind::FinishRows) {
        groups.par_iter().for_each(|group| drop(merge(group)));
    }

    let mut wants = Wants::default();
    for (slot, owner) in (points.len()..).zip(owners).filter(|&(slot, _)| is_listed[slot].load(Relaxed)) {
        wants.add(owner, dictionary[slot]);
    }
    wants.send(context)?;
    Ok(facts)
}

/// Lets a squared distance and a slot compete for a place in an ascending list of at most `k`.
/// It looks from the far end, where most newcomers belong.
#[inline]
fn insert(list: &mut Vec<(f64, u32)>, k: usize, new: (f64, u32), ids: &[u64]) {
    let follows =
        |old: &(f64, u32)| new.0 > old.0 || new.0 == old.0 && ids[new.1 as usize] > ids[old.1 as usize];
    let place = list.iter().rposition(follows).map_or(0, |before| before + 1);
    if place < k {
        list.truncate(k - 1);
        list.insert(place, new);
    }
}
