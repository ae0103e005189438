//! Joining the parts of groups that borders cut, in one task.
//!
//! There can be a part for every few points of the job, and none can be dropped for being small, since many may join into
//! the largest group. So they travel in small blocks, wait in spools, and are joined in as many passes as memory demands.
//! An ordinary job has one block from each segment, and one pass.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kestrel_task::messages::GROUP_PARTS;
use kestrel_task::{DenseMember, DuplicateGroup, DuplicatePart, Result, Spool};
use rustc_hash::FxHashMap;

use super::anchors::merge;
use crate::Context;

/// The memory for each entry of a pass's table. It pays for the table while that grows, and for the spools' batches.
const BYTES_PER_ENTRY: u64 = 256;
/// With fewer ids in a block, its header would be much of it.
const BLOCK_IDS_MIN: usize = 256;

/// The most ids that the table of one pass holds.
fn entries_max(context: Context) -> usize {
    (context.spec.worker_memory_bytes / BYTES_PER_ENTRY).max(64) as usize
}

/// The most parts or joins that are read at a time.
fn batch_items(context: Context) -> usize {
    entries_max(context) / 4
}

/// Sends the parts of a segment that has so many `points`. The blocks of all segments under one key make about one batch.
pub fn send_parts(context: Context, parts: Vec<DuplicatePart>, points: usize) -> Result<()> {
    let share = batch_items(context) as u64 * points as u64 / context.spec.points;
    let ids_max = (share as usize).max(BLOCK_IDS_MIN);
    let (mut blocks, mut room) = (Vec::<Vec<DuplicatePart>>::new(), 0usize);
    for mut part in DuplicatePart::worth_passing_on(parts, context.spec) {
        if part.joins.is_empty() && !DuplicateGroup::may_merge(part.points, context.spec) {
            part.dense_members.clear();
        }
        // The joins that do not fit in one block go as further parts of that id, which have no points.
        let further = part.joins.split_off(part.joins.len().min(ids_max - 1));
        let id = part.id;
        let piece = |joins: &[u64]| DuplicatePart { joins: joins.to_vec(), ..DuplicatePart::new(id, 0) };
        for piece in std::iter::once(part).chain(further.chunks(ids_max - 1).map(piece)) {
            let size = |member: &DenseMember| 2 + member.anchor.as_ref().map_or(0, |at| at.vector.len() / 2);
            let ids = 1 + piece.joins.len() + piece.dense_members.iter().map(size).sum::<usize>();
            if room < ids {
                blocks.push(Vec::new());
                room = ids_max;
            }
            room = room.saturating_sub(ids);
            blocks.last_mut().expect("it has room").push(piece);
        }
    }
    let count = blocks.len() as u32;
    GROUP_PARTS.write(context.files, (0..).zip(blocks).map(|(key, block)| (key, (block, key + 1 == count))))
}

/// For each segment, its parts of the largest groups: the part's id, and the group's number, from 1 for the largest.
pub type Memberships = BTreeMap<u32, Vec<(u64, u8)>>;

/// Joins all segments' parts, and returns the largest groups of more than k points, largest first, and then by id.
pub fn largest_groups(context: Context) -> Result<(Vec<DuplicateGroup>, Memberships)> {
    let (mut parts, mut joins, mut dense_members) = receive_parts(context)?;
    while !joins.is_empty() {
        rename_some(&mut parts, &mut dense_members, &mut joins, entries_max(context))?;
    }
    let (mut largest, mut added) = (Vec::new(), Parts::new(context.files, batch_items(context)));
    while !parts.is_empty() {
        for group in add_up_some(&mut parts, &mut added, entries_max(context))?.into_values() {
            largest.extend(Some(group).filter(|group| group.points > context.spec.list_length() as u64));
            if largest.len() == 2 * DuplicateGroup::contenders_max(context.spec) {
                keep_contenders(context, &mut largest);
            }
        }
    }
    keep_contenders(context, &mut largest);
    let mut merged = merge(context, largest, dense_members)?;
    merged.sort_unstable_by_key(|(group, _)| (Reverse(group.points), group.id));
    let (largest, sets): (Vec<_>, Vec<_>) = merged.into_iter().take(DuplicateGroup::REPORTED_MAX).unzip();
    let numbered = sets.into_iter().zip(1..=u8::MAX);
    let numbers =
        FxHashMap::from_iter(numbered.flat_map(|(ids, number)| ids.into_iter().map(move |id| (id, number))));
    let mut memberships = Memberships::new();
    added.drain(|(part, (segment, id)), _| {
        if let Some(&number) = numbers.get(&part.id).filter(|_| part.points > 0) {
            memberships.entry(segment).or_default().push((id, number));
        }
        Ok(())
    })?;
    Ok((largest, memberships))
}

fn keep_contenders(context: Context, groups: &mut Vec<DuplicateGroup>) {
    groups.sort_unstable_by_key(|group| (Reverse(group.points), group.id));
    let contends = |&(place, group): &(usize, &DuplicateGroup)| {
        DuplicateGroup::contends(place, group.points, context.spec)
    };
    groups.truncate(groups.iter().enumerate().take_while(contends).count());
}

/// Parts that have the same id belong to one group. Each comes with its segment, and the id that it has there.
type Parts<'a> = Spool<'a, (DuplicateGroup, (u32, u64))>;
/// So do those of two ids that are joined.
type Joins<'a> = Spool<'a, [u64; 2]>;
/// Each comes with the id of its part.
type DenseMembers<'a> = Spool<'a, (u64, DenseMember)>;

fn receive_parts(context: Context<'_>) -> Result<(Parts<'_>, Joins<'_>, DenseMembers<'_>)> {
    let (files, batch_items) = (context.files, batch_items(context));
    let (mut parts, mut joins) = (Parts::new(files, batch_items), Joins::new(files, batch_items));
    let mut dense = Spool::new(files, batch_items.div_ceil(2 + context.spec.dim / 4));
    for key in 0.. {
        let blocks = GROUP_PARTS.read(files, key)?;
        let are_last = blocks.iter().all(|(_, (_, is_last))| *is_last);
        for (segment, part) in
            blocks.into_iter().flat_map(|(from, (block, _))| std::iter::repeat(from).zip(block))
        {
            let DuplicatePart { id, points, k_distance, joins: others, dense_members } = part;
            dense_members.into_iter().try_for_each(|member| dense.push((id, member)))?;
            parts.push((DuplicateGroup { id, points, k_distance }, (segment, id)))?;
            others.into_iter().filter(|&other| other != id).try_for_each(|other| joins.push([id, other]))?;
        }
        if are_last {
            break;
        }
    }
    Ok((parts, joins, dense))
}

/// Carries out joins until `entries_max` ids have given way to lower ones, and renames those in all that remains.
/// The lowest id of a group never gives way, so all its parts have that id once no join is left.
fn rename_some(
    parts: &mut Parts,
    dense_members: &mut DenseMembers,
    joins: &mut Joins,
    entries_max: usize,
) -> Result<()> {
    let mut lower = FxHashMap::default();
    joins.drain(|ids, remaining| {
        let [a, b] = ids.map(|id| lowest(&mut lower, id));
        if a != b && lower.len() < entries_max {
            lower.insert(a.max(b), a.min(b));
        } else if a != b {
            // The table is full and changes no more, so these names hold for the rest of the pass.
            remaining.push([a, b])?;
        }
        Ok(())
    })?;
    dense_members.drain(|(id, member), renamed| renamed.push((lowest(&mut lower, id), member)))?;
    parts.drain(|(part, origin), renamed| {
        renamed.push((DuplicateGroup { id: lowest(&mut lower, part.id), ..part }, origin))
    })
}

/// Follows `lower`, which leads from an id to a lower one of the same group, to its end, and shortens the path.
fn lowest(lower: &mut FxHashMap<u64, u64>, mut id: u64) -> u64 {
    while let Some(&next) = lower.get(&id) {
        let Some(&after) = lower.get(&next) else { return next };
        lower.entry(id).and_modify(|parent| *parent = after);
        id = after;
    }
    id
}

/// Moves all parts of the first `entries_max` groups to `added`, and returns those groups by id.
fn add_up_some(
    parts: &mut Parts,
    added: &mut Parts,
    entries_max: usize,
) -> Result<FxHashMap<u64, DuplicateGroup>> {
    let mut groups = FxHashMap::<u64, DuplicateGroup>::default();
    parts.drain(|(part, origin), remaining| {
        if let Some(group) = groups.get_mut(&part.id) {
            group.points += part.points;
            group.k_distance = group.k_distance.max(part.k_distance);
        } else if groups.len() < entries_max {
            groups.insert(part.id, part.clone());
        } else {
            return remaining.push((part, origin));
        }
        added.push((part, origin))
    })?;
    Ok(groups)
}
