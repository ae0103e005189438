//! Exact repeats, which no pivot can split.
//!
//! Ties go to the lower id, so only the k + 1 lowest ids of a vector can be anyone's neighbours. A shard
//! therefore sends at most that many of a group of duplicates, and keeps the *excess*. Their region replies with
//! the k lowest ids that it got from all shards, which is every excess point's list, at distance zero.

use std::collections::HashMap;

use kestrel_search::Points;
use kestrel_task::messages::{EXCESS, Excess, LOWEST_IDS, LowestIds};
use kestrel_task::{Kind, Result, TaskOutput};
use rayon::prelude::*;

use crate::Context;
use crate::rows::{Group, group_rows, write_groups};
use crate::scores::score_excess;

/// A shard's copies of one vector, where there are more than can be anyone's neighbours.
pub struct Duplicates {
    /// The row with the lowest id. That id names the group in messages.
    pub leader: u32,
    /// The rows that stay in the shard: all but the `k + 1` with the lowest ids.
    pub excess: Vec<u32>,
}

/// The vectors that appear more than `k + 1` times.
pub fn find_duplicates(points: &Points, k: usize) -> Vec<Duplicates> {
    // Counting fingerprints in a small table clears nearly every point without comparing vectors.
    let mask = (points.len() / 2).next_power_of_two() - 1;
    let prints: Vec<u64> = points.coords.chunks_exact(points.dim).map(fingerprint).collect();
    let mut counts = vec![0u16; mask + 1];
    for &print in &prints {
        counts[print as usize & mask] = counts[print as usize & mask].saturating_add(1);
    }
    let mut suspects: Vec<(u64, u64, u32)> = (0..points.len())
        .filter(|&row| usize::from(counts[prints[row] as usize & mask]) > k + 1)
        .map(|row| (prints[row], points.ids[row], row as u32))
        .collect();
    suspects.sort_unstable();
    // A fingerprint only saves time. Vectors that share one are sorted by value, which keeps each vector's
    // ids ascending, and takes a single pass if they are all equal.
    let vector = |suspect: &(u64, u64, u32)| points.vector(suspect.2 as usize);
    for run in suspects.chunk_by_mut(|a, b| a.0 == b.0) {
        run.sort_by(|a, b| vector(a).partial_cmp(vector(b)).expect("vectors are finite"));
    }
    suspects
        .chunk_by(|a, b| a.0 == b.0 && vector(a) == vector(b))
        .filter(|group| group.len() > k + 1)
        .map(|group| Duplicates {
            leader: group[0].2,
            excess: group[k + 1..].iter().map(|point| point.2).collect(),
        })
        .collect()
}

/// Equal for equal vectors; adding zero turns -0.0 into 0.0.
fn fingerprint(vector: &[f32]) -> u64 {
    let word = |x: &f32| u64::from((x + 0.0).to_bits());
    let mixed = vector.chunks(2).fold(0u64, |hash, pair| {
        let both = word(&pair[0]) | pair.get(1).map_or(0, word) << 32;
        (hash.rotate_left(23) ^ both).wrapping_mul(0x9E37_79B9_7F4A_7C15)
    });
    xxhash_rust::xxh3::xxh3_64(&mixed.to_le_bytes())
}

/// Keeps the ids of each group's excess for [`answer`].
pub fn keep_excess(context: Context, points: &Points, duplicates: &[Duplicates]) -> Result<()> {
    if duplicates.is_empty() {
        return Ok(());
    }
    let id = |row: &u32| points.ids[*row as usize];
    let excess = |group: &Duplicates| Excess {
        representative: id(&group.leader),
        ids: group.excess.iter().map(id).collect(),
    };
    EXCESS.write(context.files, [(0, duplicates.iter().map(excess).collect())])
}

/// Tells each `(shard, leader)` the lowest ids of its group. In `points`, repeats are adjacent and ascend by id.
pub fn reply(context: Context, points: &Points, asked: &[(u32, u64)]) -> Result<()> {
    if asked.is_empty() {
        return Ok(());
    }
    let k = context.spec.list_length();
    let mut starts: HashMap<u64, usize> = asked.iter().map(|&(_, leader)| (leader, 0)).collect();
    let are_equal = |a: usize, b: usize| points.vector(a) == points.vector(b);
    let starts_a_group = |&row: &usize| are_equal(row, row + k) && (row == 0 || !are_equal(row, row - 1));
    for start in (0..points.len() - k).into_par_iter().filter(starts_a_group).collect::<Vec<_>>() {
        for row in (start..points.len()).take_while(|&row| are_equal(start, row)) {
            starts.entry(points.ids[row]).and_modify(|found| *found = start);
        }
    }
    let blocks = asked.chunk_by(|a, b| a.0 == b.0).map(|asked| {
        let representatives: Vec<u64> = asked.iter().map(|group| group.1).collect();
        let lowest = representatives.iter().flat_map(|id| &points.ids[starts[id]..][..k]).copied().collect();
        (asked[0].0, LowestIds { representatives, lowest })
    });
    LOWEST_IDS.write(context.files, blocks)
}

/// Round 2: writes the rows of one shard's excess.
pub fn answer(context: Context) -> Result<TaskOutput> {
    let k = context.spec.list_length();
    let (mut dictionary, mut first_slots, mut homes) = (Vec::new(), HashMap::new(), Vec::new());
    for (home, block) in LOWEST_IDS.read(context.files, context.index)? {
        homes.resize(homes.len() + block.representatives.len(), home);
        first_slots.extend(block.representatives.into_iter().zip((dictionary.len() as u32..).step_by(k)));
        dictionary.extend(block.lowest);
    }
    let mut excess = Vec::new();
    for Excess { representative, ids } in EXCESS.read_one(context.files, 0)?.unwrap_or_default() {
        let first = *first_slots.get(&representative).ok_or_else(|| LOWEST_IDS.malformed())?;
        excess.extend(ids.into_iter().map(|id| (id, first)));
    }
    let groups: Vec<_> = excess.chunks(group_rows(k)).collect();
    let output = write_groups(context, Kind::RepeatRows, &dictionary, &groups, |excess| Group {
        ids: excess.iter().map(|point| point.0).collect(),
        slots: excess.iter().flat_map(|&(_, first)| first..first + k as u32).collect(),
        distances: vec![0.0; excess.len() * k],
        metric: context.spec.metric,
    })?;
    let copies = excess.chunk_by(|a, b| a.1 == b.1).map(|group| {
        let first = group[0].1 as usize;
        (homes[first / k], dictionary[first], group.len() as u32)
    });
    score_excess(context, groups.iter().map(|group| group.len()), copies)?;
    Ok(output)
}
