//! Local points that very many of one sender's points would pair with, as beside a bot that lies across the border.
//!
//! Each remote point has a limited number of candidates, but the same few local points may be those of a whole bot.
//! A local point can list only k of its *crowd*, so what is held for it must not grow with the crowd. Likewise a remote
//! point can list only k local ones, however many segments hold candidates for it.
//!
//! All of this follows the order of a block's points, and so does not depend on threads or memory.

use super::tuning;
use crate::ragged::Ragged;
use crate::region::prefetch;

/// The rows in one page of [`Least`].
const PAGE_ROWS: usize = 64;

/// Counts how often each position has been a candidate in one block.
#[derive(Default)]
pub struct Tally {
    /// The candidates that came before there was a table. A block with few needs none.
    uncounted: usize,
    counts: Vec<u16>,
}

impl Tally {
    /// Hints that these positions will soon be counted.
    #[inline]
    pub fn prefetch(&self, positions: &[u32]) {
        if !self.counts.is_empty() {
            prefetch(&self.counts, 1, positions);
        }
    }

    /// Counts one of so many `positions` again, and returns how often it was counted before.
    #[inline]
    pub fn count(&mut self, position: u32, positions: usize) -> u16 {
        if self.counts.is_empty() {
            self.uncounted += 1;
            if self.uncounted * tuning::POSITIONS_PER_UNCOUNTED_PAIR < positions {
                return 0;
            }
            self.counts = vec![0; positions];
        }
        let count = &mut self.counts[position as usize];
        std::mem::replace(count, count.saturating_add(1))
    }
}

/// Pairs that wait to be cut down. That is due whenever they have doubled, so each is sorted only a few times.
#[derive(Default)]
pub struct Crowds<T> {
    /// In no order, until they are cut down.
    pub pairs: Vec<T>,
    /// How many were left the last time.
    kept: usize,
}

impl<T> Crowds<T> {
    /// Whether it is time to [`cut`](Self::cut).
    #[inline]
    pub fn is_due(&self) -> bool {
        self.pairs.len() >= 2 * self.kept + tuning::CROWD_PAIRS_MIN
    }

    /// Lets `cut` drop some of the pairs.
    pub fn cut(&mut self, cut: impl FnOnce(&mut Vec<T>)) {
        cut(&mut self.pairs);
        self.kept = self.pairs.len();
    }
}

/// For each of a block's points, the least few values that any of the receiver's segments has offered so far.
/// The rows lie in small pages, so that few are ever held twice.
#[derive(Default)]
pub struct Least<T> {
    pages: Vec<Ragged<T>>,
    /// The new rows of the page in hand, and its number.
    filling: Ragged<T>,
    page: usize,
    offered: Vec<T>,
}

impl<T: Copy + Ord> Least<T> {
    /// Leaves the `count` least of the next point's row and of the values that `offer` appends.
    #[inline]
    pub fn offer(&mut self, count: usize, offer: impl FnOnce(&mut Vec<T>)) {
        self.offered.clear();
        offer(&mut self.offered);
        if let Some(page) = self.pages.get(self.page) {
            self.offered.extend_from_slice(page.row(self.filling.len()));
        }
        self.offered.sort_unstable();
        self.filling.push(self.offered.iter().copied().take(count));
        if self.filling.len() == PAGE_ROWS {
            self.turn_page();
        }
    }

    /// Ends one segment's offers, so that the next are for the first point again.
    pub fn rewind(&mut self) {
        self.turn_page();
        (self.page, self.filling) = (0, Ragged::default());
    }

    fn turn_page(&mut self) {
        match self.pages.get_mut(self.page) {
            Some(page) => *page = self.filling.clone(),
            None => self.pages.push(self.filling.clone()),
        }
        self.filling.clear();
        self.page += 1;
    }

    /// One point's row, ascending.
    #[inline]
    pub fn row(&self, at: usize) -> &[T] {
        self.pages[at / PAGE_ROWS].row(at % PAGE_ROWS)
    }

    /// How many values all the rows have.
    pub fn total(&self) -> usize {
        self.pages.iter().map(|page| page.values().len()).sum()
    }

    /// Gives `each` the rows in turn, and frees them as it goes.
    pub fn consume(self, mut each: impl FnMut(&[T])) {
        self.pages.into_iter().for_each(|page| (0..page.len()).for_each(|row| each(page.row(row))));
    }
}

/// A local position, the place of a remote sketch, and the least and the greatest distance between the two points.
pub type RoughPair = (u32, u32, [f32; 2]);

/// Keeps at most `most` pairs for each position, which is k or more. `want` gets the place of each remote point that is
/// dropped although that position may list it.
///
/// The k with the least upper bounds stay, so the position's radius shrinks as it would have. They are distinct points,
/// so a pair whose lower bound is beyond them all is in no list. Any other that goes has its point come whole, as a request would.
pub fn keep_roughly_nearest(pairs: &mut Vec<RoughPair>, k: usize, most: usize, mut want: impl FnMut(u32)) {
    pairs.sort_unstable_by_key(|&(position, at, [_, greatest])| (position, greatest.to_bits(), at));
    let (mut last, mut count, mut limit) = (u32::MAX, 0, f32::INFINITY);
    pairs.retain(|&(position, at, [least, greatest])| {
        (last, count) = (position, if position == last { count + 1 } else { 1 });
        if count <= k {
            limit = greatest;
            return true;
        }
        if least <= limit && count > most {
            want(at);
        }
        least <= limit && count <= most
    });
}

/// A local position, a squared distance, and the place of a whole remote point.
pub type ExactPair = (u32, f64, u32);

/// Keeps the `k` pairs of each position that its list would take first, and tells `full` the last of each that has as many.
/// `first_id` is the lowest id of a remote point's copies, so the first k points in this order hold the first k ids.
pub fn keep_nearest(
    pairs: &mut Vec<ExactPair>,
    k: usize,
    first_id: impl Fn(u32) -> u64,
    mut full: impl FnMut(u32, f64),
) {
    pairs.sort_unstable_by(|a, b| {
        let by_id = || (first_id(a.2), a.2).cmp(&(first_id(b.2), b.2));
        (a.0, a.1.to_bits()).cmp(&(b.0, b.1.to_bits())).then_with(by_id)
    });
    let (mut last, mut count) = (u32::MAX, 0);
    pairs.retain(|&(position, squared, _)| {
        (last, count) = (position, if position == last { count + 1 } else { 1 });
        if count == k {
            full(position, squared);
        }
        count <= k
    });
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The points end before, at and after the edge of a page.
        #[test]
        fn a_row_has_the_least_values_of_all_segments(
            segments in (0..3usize, 0..3usize)
                .prop_flat_map(|(pages, spare)| vec(vec(vec(any::<u8>(), 0..4), (pages * PAGE_ROWS + spare).max(2) - 1), 1..4)),
            count in 1..5usize,
        ) {
            let mut least = Least::<u8>::default();
            for rows in &segments {
                rows.iter().for_each(|row| least.offer(count, |offered| offered.extend(row)));
                least.rewind();
            }
            let mut expected = Vec::new();
            for at in 0..segments[0].len() {
                let mut all = Vec::from_iter(segments.iter().flat_map(|rows| rows[at].iter().copied()));
                all.sort_unstable();
                all.truncate(count);
                prop_assert_eq!(least.row(at), &all);
                expected.push(all);
            }
            let mut rows = Vec::new();
            least.consume(|row| rows.push(row.to_vec()));
            prop_assert_eq!(rows, expected);
        }

        /// Distances and errors are small whole numbers, so that most comparisons tie.
        #[test]
        fn every_pair_that_may_be_listed_is_kept_or_wanted(
            drawn in vec((0..3u32, 1..9u8, 0..3u8, 0..3u8), 0..80),
            k in 1..4usize,
            spare in 0..3usize,
            batch in 1..40usize,
        ) {
            let (mut kept, mut wanted, all) = (Vec::new(), Vec::new(), Vec::from_iter(drawn.into_iter().zip(0u32..)));
            for batch in all.chunks(batch) {
                kept.extend(batch.iter().map(|&((position, distance, below, above), at)| {
                    (position, at, [f32::from(distance) - f32::from(below), f32::from(distance + above)])
                }));
                keep_roughly_nearest(&mut kept, k, k + spare, |at| wanted.push(at));
            }
            prop_assert!(kept.len() <= 3 * (k + spare));
            for &((position, distance, ..), at) in &all {
                let nearer = all.iter().filter(|(other, _)| other.0 == position && other.1 < distance).count();
                prop_assert!(nearer >= k || wanted.contains(&at) || kept.iter().any(|pair| pair.1 == at));
            }
        }
    }
}
