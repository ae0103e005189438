//! A *block*: some of a group's active queries that lie near each other, and so share a [plane](super::planes) against each leaf.

use super::boxes::ActiveQueries;
use crate::simd::{Floats, Ints, LANES, Lanes, Simd, first_lanes, pair, specialised};

/// The most tiles of queries in a block. Their sums fill AVX2's registers.
pub(super) const BLOCK_TILES: usize = 6;
/// Only a group's last block has fewer queries than this. The mean block then has about 64.
const BLOCK_QUERIES_MIN: usize = 24;

/// A copy of one block's queries, in whole tiles.
#[derive(Default)]
pub(super) struct Block {
    /// The number of its first query among the active ones, and how many it has.
    pub first: usize,
    pub count: usize,
    pub words: Vec<[Ints; BLOCK_TILES]>,
    /// In steps, the queries' reaches, and what they add to a point's radius. A spare lane reaches nothing.
    pub reaches: [[Floats; BLOCK_TILES]; 2],
    /// The words of the queries' mean, to within 64 steps.
    pub mean: Vec<i32>,
}

impl Block {
    /// Starts on a group, whose active queries have `width` words.
    pub fn start(&mut self, width: usize) {
        (self.first, self.count) = (0, 0);
        self.words.resize(width, Default::default());
        self.mean.resize(width, 0);
    }

    /// Becomes the next block, which it takes off `tiles`: those of [`ActiveQueries::tiles`] that are left.
    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, active: &ActiveQueries, tiles: &mut &[(usize, u16)]) {
        (self.first, self.count) = (self.first + self.count, take_block(tiles));
        let size = self.count.div_ceil(LANES);
        specialised!(size in [2, 3, 4, 5, 6], self.load(simd, active, size));
    }

    /// Copies the queries, which fill `size` tiles, and finds their mean.
    #[inline(always)]
    fn load<S: Simd>(&mut self, simd: S, active: &ActiveQueries, size: usize) {
        let (first, last, present) = (self.first, size - 1, first_lanes(self.count - (size - 1) * LANES));
        for (reaches, column) in self.reaches.iter_mut().zip([&active.reaches, &active.errors]) {
            for (reaches, &tile) in reaches.iter_mut().zip(column.tiles_from(first, size)) {
                *reaches = Lanes(tile).as_floats();
            }
            reaches[last] = simd.select(present, reaches[last], simd.splat(f32::NEG_INFINITY));
        }
        let weight = ((1 << 15) / self.count as i32).min(i16::MAX.into());
        let mut weights = [simd.splat_int(pair(weight, weight)); BLOCK_TILES];
        weights[last] = simd.select(present, weights[last].as_floats(), simd.splat(0.0)).as_ints();
        for ((mean, copies), column) in self.mean.iter_mut().zip(&mut self.words).zip(&active.words) {
            let mut shares = simd.splat_int(0);
            for ((&words, copy), &weights) in column.tiles_from(first, size).iter().zip(copies).zip(&weights)
            {
                *copy = Lanes(words);
                shares = simd.add_pairs(shares, simd.scale_pairs(Lanes(words), weights));
            }
            // Each share is rounded by up to half a step, and each lane may carry one into the high half.
            *mean = shares.0.into_iter().fold(0, i32::wrapping_add);
        }
    }
}

/// Takes the next block's queries off a list of the batch's tiles and their lanes, and counts them.
///
/// A batch is in the order of a tree, so two tiles tend to lie the farther apart, the higher the first bit in which their
/// numbers differ. The block ends at the widest such gap that leaves it a fair size.
#[inline(always)]
fn take_block(tiles: &mut &[(usize, u16)]) -> usize {
    // A key's bytes are a gap, the queries before it and its place. So the greatest has the widest gap, and then the most queries.
    let (mut count, mut best) = (0, 0);
    for (at, &(tile, lanes)) in tiles.iter().enumerate() {
        count += lanes.count_ones() as usize;
        if count > BLOCK_TILES * LANES {
            break;
        }
        let gap = match tiles.get(at + 1) {
            Some(&(next, _)) => {
                ((tile ^ next) | 1).ilog2() as usize * usize::from(count >= BLOCK_QUERIES_MIN)
            }
            None => 0xFF,
        };
        best = best.max(gap << 16 | count << 8 | at);
    }
    *tiles = &tiles[(best & 0xFF) + 1..];
    best >> 8 & 0xFF
}
