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
        let mut renumbered = vec![UNUSED; self.ids.len()];
        for (at, &row) in rows.iter().enumerate() {
            let (slots, squared) = self.row(row as usize);
            chosen.lists.lengths[at] = slots.len() as u32;
            chosen.lists.squared[at * k..][..slots.len()].copy_from_slice(squared);
            for (new, &old) in chosen.lists.positions[at * k..].iter_mut().zip(slots) {
                *new = adopt(&mut renumbered, old, &self.ids, &mut chosen.ids);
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
        let mut slots = vec![UNUSED; index.points().len()];
        for rows in rows.chunks(queries_at_once(k, points.dim)) {
            let limits: Vec<f64> = rows.iter().map(|&row| limits[row as usize]).collect();
            let queries = points.select(rows).coords;
            let mut found = context.search(|stop| index.neighbours_of(&queries, &limits, k, stop))?;
            for (positions, &length) in found.positions.chunks_exact_mut(k).zip(&found.lengths) {
                for position in &mut positions[..length as usize] {
                    *position = adopt(&mut slots, *position, &index.points().ids, &mut self.ids);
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
            .for_each_init(Vec::new, |merged, (&at, length, slots, squared)| {
                let old = (&slots[..*length as usize], &squared[..*length as usize]);
                if found.lengths[at as usize] > 0 {
                    merge_two(old, found.row(at as usize), ids, k, merged);
                    *length = merged.len() as u32;
                    for (rank, &entry) in merged.iter().enumerate() {
                        (slots[rank], squared[rank]) = entry;
                    }
                }
            });
    }
}

/// The first `k` of two ascending lists.
fn merge_two(a: (&[u32], &[f64]), b: (&[u32], &[f64]), ids: &[u64], k: usize, merged: &mut Vec<(u32, f64)>) {
    merged.clear();
    let (mut i, mut j) = (0, 0);
    while merged.len() < k && (i < a.0.len() || j < b.0.len()) {
        let order = match (a.1.get(i), b.1.get(j)) {
            (Some(x), Some(y)) => {
                x.total_cmp(y).then_with(|| ids[a.0[i] as usize].cmp(&ids[b.0[j] as usize]))
            }
            (Some(_), None) => std::cmp::Ordering::Less,
            _ => std::cmp::Ordering::Greater,
        };
        merged.push(if order.is_le() { (a.0[i], a.1[i]) } else { (b.0[j], b.1[j]) });
        i += usize::from(order.is_le());
        j += usize::from(order.is_gt());
    }
}

/// The slot in `ids` of `source[position]`, which is added when first asked for.
fn adopt(slots: &mut [u32], position: u32, source: &[u64], ids: &mut Vec<u64>) -> u32 {
    let slot = &mut slots[position as usize];
    if *slot == UNUSED {
        *slot = u32::try_from(ids.len()).expect("a region has fewer than 2^32 neighbours");
        ids.push(source[position as usize]);
    }
    *slot
}

/// Keeps the queries in flight, and their lists, to about 64 MiB.
pub fn queries_at_once(k: usize, dim: usize) -> usize {
    (64 << 20) / (12 * k + 4 * dim)
}
