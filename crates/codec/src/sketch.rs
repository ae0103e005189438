//! Sketches: a point sent a few bits at a time, so that its receiver can stop asking as soon as it knows enough.
//!
//! A sketch names a cell of a grid, and stands for that cell's centre. A *refinement* names one of the smaller cells
//! inside it. The *details*, the rank of each coordinate among the floats of its cell, give the very point. Grid steps
//! are powers of two, so cells nest and no bit travels twice.

use kestrel_search::ROUND_UP;
use kestrel_search::simd::{Simd, widely};

use crate::cells::{read_cells, write_cells};
use crate::fields::{read_fields, write_fields};
use crate::floats::{FRACTION_BITS, exponent_of, float, power_of_two, rank};
use crate::tree::Tree;

/// The bits that a refinement adds to each coordinate.
const REFINEMENT_BITS: u32 = 3;
/// No coordinate lies more steps than this from zero, so that the centres of refined cells are exactly floats.
const STEPS_MAX: f32 = (1 << (22 - REFINEMENT_BITS)) as f32;
/// Beyond these exponents, a centre or an edge could underflow or overflow a float32.
const EXPONENTS: std::ops::RangeInclusive<i32> = -120..=100;
/// Errors are told in this share of a cell's diagonal. A typical error is about 9 such units.
const ERROR_UNIT: f64 = 1.0 / 32.0;
/// Sums kept side by side. Their order is fixed, so every processor gets the same bits.
const SUMS: usize = 8;

/// A grid of cubic cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Grid {
    /// The step is two to this power.
    pub exponent: i8,
}

impl Grid {
    /// The coarsest grid whose typical error is at most `error`. `None` if that is too fine or too coarse for
    /// this vector's floats, and it must travel whole.
    #[inline(always)]
    pub fn with_error(vector: &[f32], error: f64) -> Option<Self> {
        // Rounding moves a point by about `step * sqrt(dim / 12)`.
        let exponent = exponent_of(error / (vector.len() as f64 / 12.0).sqrt());
        let grid = EXPONENTS.contains(&exponent).then_some(Self { exponent: exponent as i8 })?;
        let limit = grid.step() * STEPS_MAX;
        (vector.iter().map(|x| u32::from(x.abs() >= limit)).sum::<u32>() == 0).then_some(grid)
    }

    /// The grid that a sketch is on once it has been refined.
    #[inline(always)]
    pub fn refined(self) -> Self {
        Self { exponent: self.exponent.saturating_sub(REFINEMENT_BITS as i8) }
    }

    /// Writes the vector that this one's sketch stands for. Returns the distance between the two, or a little more.
    /// It is measured, not assumed.
    pub fn round(self, vector: &[f32], centre: &mut [f32]) -> f64 {
        let dim = vector.len();
        compiled_for!(simd, dim => self.round_inline(&vector[..dim], &mut centre[..dim]))
    }

    /// [`Grid::round`], for a loop that is itself compiled for wide instructions.
    #[inline(always)]
    pub fn round_inline(self, vector: &[f32], centre: &mut [f32]) -> f64 {
        for (centre, &x) in centre.iter_mut().zip(vector) {
            *centre = self.centre(self.cell(x));
        }
        squared_error(vector, centre).sqrt() * ROUND_UP
    }

    /// An error in whole units, rounded up.
    #[inline]
    pub fn units(self, error: f64, dim: usize) -> u32 {
        (error / self.error(1, dim)) as u32 + 1
    }

    /// The distance that so many [`Grid::units`] stand for.
    #[inline]
    pub fn error(self, units: u32, dim: usize) -> f64 {
        f64::from(units) * ERROR_UNIT * f64::from(self.step()) * (dim as f64).sqrt()
    }

    #[inline(always)]
    fn step(self) -> f32 {
        power_of_two(self.exponent.into()) as f32
    }

    /// Exact within 2²² steps of zero. The addition rounds to the nearest edge, which is exactly a float. Comparing that
    /// with `x` itself also mends a product that underflowed.
    #[inline(always)]
    fn cell(self, x: f32) -> i32 {
        const SHIFT: f32 = (3 << 22) as f32;
        let shifted = x * power_of_two(-i32::from(self.exponent)) as f32 + SHIFT;
        let is_above = (shifted - SHIFT) * self.step() > x;
        shifted.to_bits().wrapping_sub(SHIFT.to_bits() + u32::from(is_above)) as i32
    }

    #[inline(always)]
    fn centre(self, cell: i32) -> f32 {
        (cell as f32 + 0.5) * self.step()
    }

    /// Replaces each value by the number of its cell.
    fn cells(self, values: Vec<f32>) -> Vec<i32> {
        let mut cells: Vec<i32> = bytemuck::cast_vec(values);
        widely(
            #[inline(always)]
            || cells.iter_mut().for_each(|cell| *cell = self.cell(f32::from_bits(*cell as u32))),
        );
        cells
    }

    /// Replaces the bits of each cell's number by its centre.
    fn place(self, cells: &mut [f32]) {
        cells.iter_mut().for_each(|cell| *cell = self.centre(cell.to_bits() as i32));
    }

    /// The first of the refined cells in the cell of `x`, and the bits that tell them apart.
    #[inline(always)]
    fn cells_beside(self, x: f32) -> (i32, u32) {
        (self.cell(x) << REFINEMENT_BITS, REFINEMENT_BITS)
    }

    /// The rank of the first float in the cell of `x`, and the bits that tell that cell's floats apart.
    #[inline(always)]
    fn floats_beside(self, x: f32) -> (i32, u32) {
        let cell = self.cell(x) as f32;
        let (start, end) = (rank(cell * self.step()), rank((cell + 1.0) * self.step()));
        // The count is a power of two, or beside zero a small multiple of one, so it is exactly a float.
        let count = end.wrapping_sub(start).max(1) as f32;
        (start, count.to_bits().div_ceil(1 << FRACTION_BITS) - 127)
    }
}

/// The squared distance between a vector and its centre, rounded no worse than the contract's.
#[inline(always)]
pub fn squared_error(vector: &[f32], centre: &[f32]) -> f64 {
    let mut sums = [0.0; SUMS];
    let square =
        |x: f32, centre: f32| (f64::from(x) - f64::from(centre)) * (f64::from(x) - f64::from(centre));
    let ((vector, rest), (centre, centre_rest)) = (vector.as_chunks::<SUMS>(), centre.as_chunks::<SUMS>());
    for (x, centre) in vector.iter().zip(centre) {
        sums = std::array::from_fn(|lane| sums[lane] + square(x[lane], centre[lane]));
    }
    rest.iter().zip(centre_rest).for_each(|(&x, &centre)| sums[0] += square(x, centre));
    sums.iter().sum()
}

/// Encodes the cells of row-major vectors, in their order. The caller stores the grid and the count.
pub fn write_sketches(dim: usize, grid: Grid, vectors: &[f32]) -> Vec<u8> {
    write_cells(dim, grid.cells(vectors.to_vec()))
}

/// Fills `centres`, whose length says how many sketches were written. `None` if the bytes run out.
pub fn read_sketches(bytes: &[u8], dim: usize, grid: Grid, centres: &mut [f32]) -> Option<()> {
    read_cells(bytes, dim, bytemuck::cast_slice_mut(centres)).map(|()| grid.place(centres))
}

/// Encodes the cells of vectors in an order of its own, in about a byte less each. [`Tree::suits`] must hold.
/// Returns the bytes, the tree, which the caller stores too, and the vectors' numbers in its order.
pub fn write_sketch_tree(dim: usize, grid: Grid, vectors: Vec<f32>) -> (Vec<u8>, Tree, Vec<u32>) {
    Tree::write_cells(dim, grid.cells(vectors))
}

/// Fills `centres`, which has room for the tree's rows, in its order. `None` if the bytes run out.
pub fn read_sketch_tree(
    bytes: &[u8],
    tree: &Tree,
    dim: usize,
    grid: Grid,
    centres: &mut [f32],
) -> Option<()> {
    tree.read_cells(bytes, dim, bytemuck::cast_slice_mut(centres)).map(|()| grid.place(centres))
}

/// Encodes what takes each vector's sketch from its grid to [`Grid::refined`].
pub fn write_refinements<'a>(vectors: impl Iterator<Item = (&'a [f32], Grid)>) -> Vec<u8> {
    write_fields(vectors, Grid::cells_beside, |grid, x| grid.refined().cell(x))
}

/// Moves each centre from its grid to [`Grid::refined`].
pub fn refine<'a>(bytes: &[u8], centres: impl Iterator<Item = (&'a mut [f32], Grid)>) -> Option<()> {
    read_fields(bytes, centres, Grid::cells_beside, |grid, cell| grid.refined().centre(cell))
}

/// Encodes all that each vector's sketch on its grid left out. Turns -0.0 into 0.0, which changes no distance.
pub fn write_details<'a>(vectors: impl Iterator<Item = (&'a [f32], Grid)>) -> Vec<u8> {
    write_fields(vectors, Grid::floats_beside, |_, x| rank(x))
}

/// Turns each centre into the very vector that was sketched.
pub fn complete<'a>(bytes: &[u8], centres: impl Iterator<Item = (&'a mut [f32], Grid)>) -> Option<()> {
    read_fields(bytes, centres, Grid::floats_beside, |_, rank| float(rank))
}

#[cfg(test)]
mod tests {
    use std::iter::{once, repeat};

    use kestrel_search::squared_distance;
    use proptest::prelude::*;

    use super::*;
    use crate::testing::Random;

    /// The vectors as their receiver ends up with them, and the bytes that this took.
    fn through_all_passes(dim: usize, vectors: &[f32]) -> (Vec<f32>, usize) {
        let (grid, mut known) = (Grid { exponent: -4 }, vec![0.0; vectors.len()]);
        let sketches = write_sketches(dim, grid, vectors);
        read_sketches(&sketches, dim, grid, &mut known).unwrap();
        let refinements = write_refinements(vectors.chunks(dim).zip(repeat(grid)));
        refine(&refinements, known.chunks_mut(dim).zip(repeat(grid))).unwrap();
        let details = write_details(vectors.chunks(dim).zip(repeat(grid.refined())));
        complete(&details, known.chunks_mut(dim).zip(repeat(grid.refined()))).unwrap();
        (known, sketches.len() + refinements.len() + details.len())
    }

    #[test]
    fn a_near_duplicate_takes_a_tenth_of_its_bytes() {
        let (mut random, mut vectors) = (Random::new(1), Vec::new());
        let originals = random.flat_cloud(200, 24, 0, 1.0);
        for original in originals.chunks(24).flat_map(|original| [original; 6]) {
            vectors.extend(original.iter().map(|&x| float(rank(x) + i32::from(random.normal() > 1.3))));
        }
        let (known, bytes) = through_all_passes(24, &vectors);
        assert_eq!(known, vectors);
        assert!(bytes - through_all_passes(24, &originals).1 < 1000 * 96 / 10);
    }

    proptest! {
        #[test]
        fn a_sketch_stays_within_its_error_and_ends_as_the_very_point(
            offset in prop::sample::select(vec![0.0, 1.0, -3e5, 1e20]),
            scale in prop::sample::select(vec![1e-33, 1e-6, 1.0, 1e15, 1e30]),
            values in prop::collection::vec((-1.0..1.0f64, 0..200i32), 1..40),
            error in 1e-6..4.0f64,
        ) {
            let value = |&(x, shrink): &(f64, i32)| (offset + scale * x * 0.1f64.powi((shrink - 160).max(0))) as f32;
            let (vector, dim) = (Vec::from_iter(values.iter().map(value)), values.len());
            let Some(grid) = Grid::with_error(&vector, error * scale) else { return Ok(()) };
            let check = |grid: Grid, known: &[f32]| {
                let mut centre = vec![0.0; dim];
                let units = grid.units(grid.round(&vector, &mut centre), vector.len());
                assert_eq!(centre, known);
                assert!(units <= 17 && squared_distance(&vector, known).sqrt() <= grid.error(units, dim));
            };
            let mut known = vec![0.0; dim];
            read_sketches(&write_sketches(dim, grid, &vector), dim, grid, &mut known).unwrap();
            check(grid, &known);
            refine(&write_refinements(once((&vector[..], grid))), once((&mut known[..], grid))).unwrap();
            let grid = grid.refined();
            check(grid, &known);
            complete(&write_details(once((&vector[..], grid))), once((&mut known[..], grid))).unwrap();
            prop_assert_eq!(known, vector);
        }

        /// Each vector is the one before it, moved by up to a chosen number of floats on each axis.
        #[test]
        fn near_duplicates_end_as_the_very_points(
            first in prop::collection::vec(prop_oneof![-2.0..2.0f32, Just(0.0), Just(0.25), Just(-1e-44)], 1..30),
            moves in prop::collection::vec((any::<[i32; 30]>(), 11..32u32), 1..20),
        ) {
            let (dim, mut vectors) = (first.len(), first);
            for (steps, shift) in moves {
                let last = vectors[vectors.len() - dim..].iter().zip(steps);
                vectors.extend(Vec::from_iter(last.map(|(&x, step)| float(rank(x) + (step >> shift)))));
            }
            prop_assert_eq!(through_all_passes(dim, &vectors).0, vectors);
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200), exponent in any::<i8>()) {
            let (grid, mut centres) = (Grid { exponent }, [0.0; 9]);
            read_sketches(&bytes, 3, grid, &mut centres);
            refine(&bytes, once((&mut centres[..], grid)));
            complete(&bytes, once((&mut centres[..], grid)));
        }
    }
}
