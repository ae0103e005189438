//! A cheaper way through the [sieve](super::sieve), for narrow kernels.
//!
//! There the products cost far more than the comparisons. So a leaf's queries first go through a *screen*: the same
//! test on still fewer coordinates, which tells which of the leaf's tiles have a point that passes. Only those tiles
//! are then sieved. The sieve's proof holds for any number of coordinates, so the screen drops no point within reach.

use std::slice::from_ref;

use super::column::{BATCH_MAX, Column};
use super::fetches::{Fetches, fetch};
use super::sieve::{Sieve, add_products};
use crate::layout::LEAF_TILES;
use crate::layout::bytes::{penalties, starts};
use crate::simd::{Ints, LANES, Lanes, Simd, Verdicts, first_lanes, specialised, unrolled, vectorised};

/// The most hits that one leaf can have.
const HITS_MAX: usize = BATCH_MAX * LEAF_TILES;

/// What the screen has found in the leaf in hand.
#[derive(Default)]
pub(super) struct Screen {
    /// First the screen's verdict for each tag, and then the sieve's for each four of `passed`.
    verdicts: Vec<Verdicts>,
    /// The hits that passed the screen. Each is four times a tag's place, plus a tile of the leaf.
    passed: Vec<i32>,
    count: usize,
}

/// A leaf's side of the test of some rows.
struct Leaf<'a> {
    rows: &'a [[Ints; 2]],
    starts: [Ints; 2],
    own_limits: [Ints; 2],
}

impl<'a> Leaf<'a> {
    #[inline(always)]
    fn new<S: Simd>(simd: S, rows: &'a [[Ints; 2]], own_limits: [Ints; 2], penalties: [Ints; 2]) -> Self {
        let [low, high] = starts(simd, rows);
        let starts = [simd.add_pairs(low, penalties[0]), simd.add_pairs(high, penalties[1])];
        Self { rows, starts, own_limits }
    }
}

impl Screen {
    /// Screens a leaf for its first `count` tags, and sieves what passes. Returns how many hits passed the screen.
    /// Only the points that `mask` keeps need pass. The other arguments are as for [`Sieve::run`].
    #[inline(always)]
    pub fn run<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        sieve: &Sieve,
        (bytes, own_limits, mask): (&[Ints], &[Ints; LEAF_TILES], [u16; LEAF_TILES]),
        (tags, count): (&Column, usize),
        fetches: &mut Fetches,
    ) -> usize {
        // A search that never screens does not pay for these.
        self.verdicts.resize(BATCH_MAX, Verdicts::default());
        self.passed.resize(HITS_MAX + LANES, 0);
        let (rows, own_limits) = (bytes.as_chunks::<2>().0, [own_limits[0], own_limits[1]]);
        let penalties = if BOTH_WAYS { penalties(mask) } else { Default::default() };
        let mut screen = std::convert::identity(
            #[inline(always)]
            |width: usize| {
                let leaf = Leaf::new(simd, &rows[..width], own_limits, penalties);
                self.screen_tags::<S, BOTH_WAYS>(simd, sieve, leaf, (tags, count), fetches)
            },
        );
        match sieve.screened {
            // Unless the compiler knows that a wide loop runs all of its unrolled turns, it runs out of registers there.
            width @ 13.. => vectorised!(simd, screen(width.max(13))),
            width => vectorised!(simd, specialised!(width in [3, 4, 5, 6, 7, 8, 9, 10], screen(width))),
        }
        vectorised!(simd, self.list_passed(simd, count));
        if self.count > 0 {
            let width = rows.len();
            vectorised!(
                simd,
                specialised!(width in [6, 7, 8, 9, 10, 11, 12], {
                    let leaf = Leaf::new(simd, &rows[..width], own_limits, penalties);
                    self.sieve_passed::<S, BOTH_WAYS>(simd, sieve, leaf, tags)
                })
            );
        }
        self.count
    }

    /// Writes to `out` the hits that passed the sieve too, each plus `first`, and counts them. It needs room for
    /// all that passed the screen, and 16 more.
    #[inline(always)]
    pub fn list_hits<S: Simd>(&self, simd: S, first: i32, out: &mut [i32]) -> usize {
        let (verdicts, mut count) = (&self.verdicts.as_chunks().0[..self.count.div_ceil(LANES)], 0);
        for (chunk, (verdicts, &passed)) in verdicts.iter().zip(self.passed.as_chunks().0).enumerate() {
            let mask = simd.tiles_passing(verdicts) & first_lanes(self.count - chunk * LANES);
            simd.compress(mask, simd.add_ints(Lanes(passed), simd.splat_int(first)), &mut out[count..]);
            count += mask.count_ones() as usize;
        }
        count
    }

    /// Writes the screen's verdict for each of the first `count` tags.
    #[inline(always)]
    fn screen_tags<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        sieve: &Sieve,
        leaf: Leaf,
        (tags, count): (&Column, usize),
        fetches: &mut Fetches,
    ) {
        // Whatever follows the tags will do as padding: its verdicts are ignored.
        let tags = tags.values()[..count.next_multiple_of(S::QUERIES)].chunks_exact(S::QUERIES);
        let (columns, mut fetches) = (&sieve.bytes[..leaf.rows.len()], fetches.take(tags.len()).iter());
        for (tags, verdicts) in tags.zip(self.verdicts.chunks_exact_mut(S::QUERIES)) {
            if let Some(&address) = fetches.next() {
                fetch(simd, address);
            }
            let mut sums = [leaf.starts; 4];
            add_products(simd, &mut sums, leaf.rows, columns, tags);
            for index in 0..S::QUERIES {
                let mut limits = leaf.own_limits;
                for (sum, limit) in sums[index].iter_mut().zip(&mut limits) {
                    [*sum, *limit] =
                        sieve.screen_terms.sides::<S, BOTH_WAYS>(simd, tags[index], *sum, *limit);
                }
                verdicts[index] = simd.judge_tiles(sums[index], limits);
            }
        }
    }

    /// Lists the hits in the screen's first `count` verdicts.
    #[inline(always)]
    fn list_passed<S: Simd>(&mut self, simd: S, count: usize) {
        let (list, mut passed, mut mask) = (&mut self.passed[..HITS_MAX + LANES], 0, 0);
        for (chunk, verdicts) in self.verdicts.as_chunks().0[..count.div_ceil(4)].iter().enumerate() {
            passed += u16::count_ones(mask) as usize;
            mask = simd.tiles_passing(verdicts);
            simd.compress_numbers(mask, (chunk * LANES) as i32, &mut list[passed % HITS_MAX..]);
        }
        // Of the last four verdicts, some may be left from an earlier leaf.
        self.count = passed + (mask & first_lanes(((count - 1) % 4 + 1) * LEAF_TILES)).count_ones() as usize;
    }

    /// Writes the sieve's verdicts on the hits that passed the screen. Each four make one verdict, as if their tiles were a leaf.
    #[inline(always)]
    fn sieve_passed<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        sieve: &Sieve,
        leaf: Leaf,
        tags: &Column,
    ) {
        let (columns, terms) = (&sieve.bytes[..leaf.rows.len()], &sieve.terms);
        let passed = &self.passed.as_chunks::<4>().0[..self.count.div_ceil(4)];
        for (hits, verdict) in passed.iter().zip(&mut self.verdicts) {
            let [mut sums, mut limits] = [[Ints::default(); 2]; 2];
            unrolled!(part in 2, {
                let part = part % 2;
                let hits = [hits[2 * part] as u32 as usize, hits[2 * part + 1] as u32 as usize];
                let queries = [tags.get(hits[0] / LEAF_TILES), tags.get(hits[1] / LEAF_TILES)];
                let mut sum = two_tiles(simd, from_ref(&leaf.starts), 0, hits);
                let mut limit = two_queries(simd, &terms.limits, queries);
                unrolled!(row in columns.len(), {
                    let points = two_tiles(simd, leaf.rows, row, hits);
                    sum = simd.dot_bytes(sum, two_queries(simd, &columns[row], queries), points);
                });
                if BOTH_WAYS {
                    sum = simd.add_pairs(sum, two_queries(simd, &terms.half_norms, queries));
                    limit = simd.max_pairs(limit, two_tiles(simd, from_ref(&leaf.own_limits), 0, hits));
                }
                (sums[part], limits[part]) = (sum, limit);
            });
            *verdict = simd.judge_tiles(sums, limits);
        }
    }
}

/// The parts of one of a leaf's rows that belong to the tiles of two hits. A tile takes half of a vector.
#[inline(always)]
fn two_tiles<S: Simd>(simd: S, rows: &[[Ints; 2]], row: usize, [low, high]: [usize; 2]) -> Ints {
    let (tiles, first): (&[[f32; LANES / 2]], _) = (bytemuck::cast_slice(rows), row * LEAF_TILES);
    simd.join(&tiles[first + low % LEAF_TILES], &tiles[first + high % LEAF_TILES]).as_ints()
}

/// The values of two queries, each in half of a vector.
#[inline(always)]
fn two_queries<S: Simd>(simd: S, column: &Column, [low, high]: [i32; 2]) -> Ints {
    let [low, high] = [simd.splat_int(column.get(low as usize)), simd.splat_int(column.get(high as usize))];
    simd.join(&low.as_floats().0, &high.as_floats().0).as_ints()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::matrix;
    use crate::layout::LEAF;
    use crate::simd::{halves, pair, with_simd};
    use crate::{Index, Kernel, Points};

    /// Each query is the nearest to its point of all whose screened bytes each differ from the point's by 5. So every
    /// rounding error lengthens their distance, and only the whole margin keeps the point.
    fn check_worst_rounding<S: Simd>(simd: S, index: &Index, screened: usize) {
        let tiles = index.patches[0].tiles(simd, matrix(index.points()));
        let frame = tiles.byte_frame(0);
        let bytes = |at, steps| {
            halves(frame.coarsen(simd, at, simd.splat_int(pair(steps, steps)), &mut Ints::default()).0[0])
        };
        let (mut words, mut reaches) = (Column::zeros(tiles.width), Column::zeros(1));
        let (mut sieve, mut screen, tags) = (Sieve::new(tiles.width), Screen::default(), Column::indices());
        for leaf in 0..LANES {
            for point in 0..LEAF {
                let mut squared = 0;
                for (at, word) in tiles.tile(leaf * LEAF_TILES + point / LANES).words().iter().enumerate() {
                    let mut image = halves(word.0[point % LANES]).map(|half| half / -2);
                    for (half, steps) in image.iter_mut().enumerate().filter(|_| at < screened) {
                        let own = bytes(at, *steps)[half];
                        let differs = |offset: &i32| (bytes(at, *steps + offset)[half] - own).abs() == 5;
                        let offset = (1..).flat_map(|offset| [offset, -offset]).find(differs).unwrap();
                        *steps += offset;
                        squared += offset * offset;
                    }
                    words[at].rest(point)[0] = pair(image[0], image[1]);
                }
                reaches[0].rest(point)[0] = (squared as f32).sqrt().to_bits() as i32;
            }
            let no_radii = (&reaches[0], Default::default());
            sieve.load::<S, false>(simd, frame, (&words, screened), &reaches[0], no_radii, LEAF);
            let points = (tiles.bytes::<S>(leaf, tiles.width), &Default::default(), [u16::MAX; LEAF_TILES]);
            screen.run::<S, false>(simd, &sieve, points, (&tags, LEAF), &mut Fetches::default());
            let mut hits = [0; LEAF * LEAF_TILES + LANES];
            let count = screen.list_hits(simd, 0, &mut hits);
            for point in 0..LEAF {
                assert!(
                    hits[..count].contains(&((point * LEAF_TILES + point / LANES) as i32)),
                    "{leaf}: {point}"
                );
            }
        }
    }

    #[test]
    fn the_screen_keeps_a_point_that_rounds_away_from_its_query() {
        let coords = Vec::from_iter((0..1024 * 24).map(|at| f64::from(at).powi(2).sin() as f32));
        let points = Points { dim: 24, ids: Vec::from_iter(0..1024), coords };
        for kernel in Kernel::available().into_iter().filter(|kernel| kernel.name() != "avx512") {
            let index = Index::build_with(points.clone(), kernel, &|| false).unwrap();
            for screened in [1, 3, 6, 12] {
                with_simd!(kernel, simd => check_worst_rounding(simd, &index, screened));
            }
        }
    }
}
