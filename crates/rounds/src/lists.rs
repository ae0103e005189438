//! Neighbour lists in the making.

use kestrel_search::{Index, Kernel, Lists, Points};
use kestrel_task::Result;
use rayon::prelude::*;

use crate::Context;

const UNUSED: u32 = u32::MAX;

/// The best neighbours found so far for each of some points, ascending by (squared distance, id).
/// A list holds *slots* of `ids`: half the size of an id, and just what Parquet's dictionary needs.
pub struct Neighbourhoods {
    pub lists: Lists,
    pub ids: Vec<u64>,
}

impl Neighbourhoods {
    pub fn row(&self, row: usize) -> (&[u32], &[f64]) {
        self.lists.row(row)
    }

    pub fn is_full(&self, row: usize) -> bool {
        self.lists.lengths[row] as usize == self.lists.k
    }

    /// No point farther than this can enter the list. Infinite while the list is short.
    pub fn limit_squared(&self, row: usize) -> f64 {
        if self.is_full(row) { self.row(row).1.last().copied().unwrap_or(0.0) } else { f64::INFINITY }
    }

    /// The given rows, with only the ids that they use.
    pub fn select(&self, rows: &[u32]) -> Self {
        let k = self.lists.k;
        let mut chosen = Self { lists: Lists::empty(rows.len(), k), ids: Vec::new() };
        let mut adopter = Adopter::new(&self.ids);
        for (at, &row) in rows.iter().enumerate() {
            let (slots, squared) = self.row(row as usize);
            chosen.lists.lengths[at] = slots.len() as u32;
            chosen.lists.squared[at * k..][..slots.len()].copy_from_slice(squared);
            for (new, &old) in chosen.lists.positions[at * k..].iter_mut().zip(slots) {
                *new = adopter.slot(old, &mut chosen.ids);
            }
        }
        chosen
    }

    /// Lets points of other regions compete for a place in the lists of `rows` of `points`, each
    /// within its squared radius in `limits`. Returns the ids that were near enough to compete.
    pub fn offer(
        &mut self,
        context: Context,
        points: &Points,
        rows: &[u32],
        limits: &[f64],
        foreign: Points,
    ) -> Result<&[u64]> {
        if foreign.is_empty() {
            return Ok(&[]);
        }
        let index = context.search(|stop| Index::build_with(foreign, Kernel::chosen(), stop))?;
        let (k, known) = (self.lists.k, self.ids.len());
        let mut adopter = Adopter::new(&index.points().ids);
        for rows in rows.chunks(queries_at_once(k, points.dim)) {
            let limits: Vec<f64> = rows.iter().map(|&row| limits[row as usize]).collect();
            let queries = points.select(rows).coords;
            let mut found = context.search(|stop| index.neighbours_of(&queries, &limits, k, stop))?;
            for (positions, &length) in found.positions.chunks_exact_mut(k).zip(&found.lengths) {
                for position in &mut positions[..length as usize] {
                    *position = adopter.slot(*position, &mut self.ids);
                }
            }
            self.merge(rows, &found);
        }
        Ok(&self.ids[known..])
    }

    /// `found` has one list of slots for each of `rows`, which ascend.
    fn merge(&mut self, rows: &[u32], found: &Lists) {
        let Self { lists: Lists { k, lengths, positions, squared }, ids } = self;
        let (k, first, end) = (*k, rows[0] as usize, rows[rows.len() - 1] as usize + 1);
        let mut found_at = vec![UNUSED; end - first];
        (0..).zip(rows).for_each(|(at, &row)| found_at[row as usize - first] = at);
        let slots = positions[first * k..end * k].par_chunks_mut(k);
        let squared = squared[first * k..end * k].par_chunks_mut(k);
        (&found_at, &mut lengths[first..end], slots, squared)
            .into_par_iter()
            .with_min_len(1024)
            .filter(|(at, ..)| **at != UNUSED)
            .for_each(|(&at, length, slots, squared)| {
                merge_into(length, slots, squared, found.row(at as usize), ids);
            });
    }

    /// Lets an ascending list of new slots compete for a place in one row.
    pub fn admit(&mut self, row: usize, found: (&[u32], &[f64])) {
        let Lists { k, lengths, positions, squared } = &mut self.lists;
        let places = row * *k..(row + 1) * *k;
        merge_into(&mut lengths[row], &mut positions[places.clone()], &mut squared[places], found, &self.ids);
    }
}

/// Merges two ascending lists into the places of the first. It goes from the far end, so that the near end,
/// which seldom changes, is never touched.
fn merge_into(
    length: &mut u32,
    slots: &mut [u32],
    squared: &mut [f64],
    found: (&[u32], &[f64]),
    ids: &[u64],
) {
    let (mut old, mut new) = (*length as usize, found.0.len());
    *length = (old + new).min(slots.len()) as u32;
    while new > 0 {
        let (place, mut last) = (old + new - 1, (found.0[new - 1], found.1[new - 1]));
        let by_id = || ids[slots[old - 1] as usize].cmp(&ids[last.0 as usize]);
        if old > 0 && squared[old - 1].total_cmp(&last.1).then_with(by_id).is_gt() {
            old -= 1;
            last = (slots[old], squared[old]);
        } else {
            new -= 1;
        }
        if place < slots.len() {
            (slots[place], squared[place]) = last;
        }
    }
}

/// Copies ids to a dictionary, each when it is first asked for.
pub struct Adopter<'a> {
    source: &'a [u64],
    slots: Vec<u32>,
    adopted: Vec<u32>,
}

impl<'a> Adopter<'a> {
    pub fn new(source: &'a [u64]) -> Self {
        Self { source, slots: vec![UNUSED; source.len()], adopted: Vec::new() }
    }

    /// The slot in `ids` of the source's id at `position`.
    pub fn slot(&mut self, position: u32, ids: &mut Vec<u64>) -> u32 {
        let slot = &mut self.slots[position as usize];
        if *slot == UNUSED {
            *slot = u32::try_from(ids.len()).expect("a region has fewer than 2^32 neighbours");
            ids.push(self.source[position as usize]);
            self.adopted.push(position);
        }
        *slot
    }

    /// Gets ready for another dictionary.
    pub fn forget(&mut self) {
        self.adopted.drain(..).for_each(|position| self.slots[position as usize] = UNUSED);
    }
}

/// Keeps the queries in flight, and their lists, to about 64 MiB.
pub fn queries_at_once(k: usize, dim: usize) -> usize {
    (64 << 20) / (12 * k + 4 * dim)
}
