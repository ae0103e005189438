//! Finding, among all of a segment's pairs with other regions, those of one part.
//!
//! Each source's pairs are put in the order of their *bands* of positions, in place, since they may fill much of the memory.
//! A band's pairs then lie together in each source, and are few enough to be grouped by position within the cache.

use std::ops::Range;

/// A band has two to this power of positions.
const BAND_BITS: u32 = 13;

/// The band of a position.
#[inline]
pub fn band_of(position: u32) -> usize {
    (position >> BAND_BITS) as usize
}

/// Where each band would begin if the pairs were in order, and then where the last would end.
fn band_starts(pairs: &[[u32; 2]]) -> Vec<usize> {
    let mut starts = vec![0; pairs.iter().map(|pair| pair[0]).max().map_or(0, band_of) + 2];
    pairs.iter().for_each(|pair| starts[band_of(pair[0]) + 1] += 1);
    (1..starts.len()).for_each(|band| starts[band] += starts[band - 1]);
    starts
}

fn are_arranged(pairs: &[[u32; 2]]) -> bool {
    pairs.is_sorted_by_key(|pair| band_of(pair[0]))
}

/// Puts pairs that each begin with a position in the order of their bands. `swap` does the same to whatever goes with them.
///
/// Each step sends one pair to its band, and leaves the one that it displaces for the next sweep. So no step waits for the last.
#[inline]
pub fn arrange(pairs: &mut [[u32; 2]], mut swap: impl FnMut(usize, usize)) {
    if are_arranged(pairs) {
        return;
    }
    let starts = band_starts(pairs);
    let (mut next, mut unfinished) = (starts.clone(), Vec::from_iter(0..starts.len() - 1));
    while !unfinished.is_empty() {
        for &band in &unfinished {
            for at in next[band]..starts[band + 1] {
                let place = &mut next[band_of(pairs[at][0])];
                pairs.swap(at, *place);
                swap(at, *place);
                *place += 1;
            }
        }
        unfinished.retain(|&band| next[band] < starts[band + 1]);
    }
}

/// The pairs of one source, in the order of their bands.
pub struct Pairs<'a>(&'a [[u32; 2]]);

impl<'a> Pairs<'a> {
    /// # Panics
    /// Unless they have been [`arrange`]d.
    pub fn new(pairs: &'a [[u32; 2]]) -> Self {
        assert!(are_arranged(pairs), "the pairs are out of order");
        Self(pairs)
    }

    /// The positions of the pairs at these places, each with its place.
    #[inline]
    pub fn positions(&self, places: Range<usize>) -> impl Iterator<Item = (u32, usize)> + Clone {
        self.0[places.clone()].iter().map(|pair| pair[0]).zip(places)
    }

    /// The places of the pairs of each of these bands.
    pub fn places(&self, bands: Range<usize>) -> Vec<Range<usize>> {
        let start = |band, among: Range<usize>| {
            among.start + self.0[among].partition_point(|pair| band_of(pair[0]) < band)
        };
        let mut rest = start(bands.start, 0..self.0.len())..start(bands.end, 0..self.0.len());
        let take = |band| {
            let end = start(band + 1, rest.clone());
            std::mem::replace(&mut rest.start, end)..end
        };
        bands.map(take).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The pairs may lie in one band or in hundreds, and the bands that are asked for may lie beyond them all.
        #[test]
        fn a_band_gets_exactly_its_pairs(positions in vec(any::<u32>(), 0..300), shift in 10..21u32, first in 0..9usize, count in 0..40usize) {
            let drawn = Vec::from_iter(positions.iter().zip(0..).map(|(position, at)| [position >> shift, at]));
            let (mut pairs, mut origins) = (drawn.clone(), Vec::from_iter(0..drawn.len() as u32));
            arrange(&mut pairs, |a, b| origins.swap(a, b));
            prop_assert!(pairs.iter().map(|pair| &pair[1]).eq(&origins));
            for (places, band) in Pairs::new(&pairs).places(first..first + count).into_iter().zip(first..) {
                let mut found = pairs[places].to_vec();
                found.sort_by_key(|pair| pair[1]);
                prop_assert_eq!(found, Vec::from_iter(drawn.iter().copied().filter(|pair| band_of(pair[0]) == band)));
            }
        }
    }
}
