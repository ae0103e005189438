//! Sketches: a point sent a few bits at a time, so that its receiver can stop asking as soon as it knows enough.
//!
//! A sketch names a cell of a grid, and stands for that cell's centre. A *refinement* names one of the smaller cells
//! inside it. The *details*, the rank of each coordinate among the floats of its cell, give the very point. Grid steps
//! are powers of two, so cells nest and no bit travels twice.

use kestrel_search::ROUND_UP;
use kestrel_search::simd::{Simd, widely};

use crate::bits::{BitReader, BitWriter};
use crate::cells::{read_cells, write_cells};
use crate::floats::{exponent_of, float, floor, power_of_two, rank};

/// The bits that a refinement adds to each coordinate.
const REFINEMENT_BITS: u32 = 4;
/// No coordinate lies more steps than this from zero, so that the centres of refined cells are exactly floats.
const STEPS_MAX: f64 = (1 << (22 - REFINEMENT_BITS)) as f64;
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
    pub fn with_error(vector: &[f32], error: f64) -> Option<Self> {
        // Rounding moves a point by about `step * sqrt(dim / 12)`.
        let exponent = exponent_of(error / (vector.len() as f64 / 12.0).sqrt());
        let grid = EXPONENTS.contains(&exponent).then_some(Self { exponent: exponent as i8 })?;
        let limit = (grid.step() * STEPS_MAX) as f32;
        vector.iter().fold(true, |fits, x| fits & (x.abs() < limit)).then_some(grid)
    }

    /// The grid that a sketch is on once it has been refined.
    pub fn refined(self) -> Self {
        Self { exponent: self.exponent.saturating_sub(REFINEMENT_BITS as i8) }
    }

    /// Writes the vector that this one's sketch stands for. Returns the distance between the two, in whole units
    /// rounded up. It is measured, not assumed.
    pub fn round(self, vector: &[f32], centre: &mut [f32]) -> u32 {
        let dim = vector.len();
        compiled_for!(simd, dim => {
            let (vector, centre) = (&vector[..dim], &mut centre[..dim]);
            for (centre, &x) in centre.iter_mut().zip(vector) {
                *centre = self.centre(self.cell(x));
            }
            (squared_error(vector, centre).sqrt() * ROUND_UP / self.error(1, dim)) as u32 + 1
        })
    }

    /// The distance that so many units from [`Grid::round`] stand for.
    #[inline]
    pub fn error(self, units: u32, dim: usize) -> f64 {
        f64::from(units) * ERROR_UNIT * self.step() * (dim as f64).sqrt()
    }

    #[inline(always)]
    fn step(self) -> f64 {
        power_of_two(self.exponent.into())
    }

    #[inline(always)]
    fn cell(self, x: f32) -> i32 {
        floor(f64::from(x) * power_of_two(-i32::from(self.exponent))) as i32
    }

    #[inline(always)]
    fn centre(self, cell: i32) -> f32 {
        ((f64::from(cell) + 0.5) * self.step()) as f32
    }

    /// The first of the refined cells in the cell of `x`, and the bits that tell them apart.
    #[inline(always)]
    fn cells_beside(self, x: f32) -> (i32, u32) {
        (self.cell(x) << REFINEMENT_BITS, REFINEMENT_BITS)
    }

    /// The rank of the first float in the cell of `x`, and the bits that tell that cell's floats apart.
    #[inline(always)]
    fn floats_beside(self, x: f32) -> (i32, u32) {
        let cell = f64::from(self.cell(x));
        let (start, end) = (rank((cell * self.step()) as f32), rank(((cell + 1.0) * self.step()) as f32));
        (start, u32::BITS - end.abs_diff(start).saturating_sub(1).leading_zeros())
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

/// Encodes the cells of row-major vectors. The caller stores the grid and the count.
pub fn write_sketches(dim: usize, grid: Grid, vectors: &[f32]) -> Vec<u8> {
    let mut cells = vec![0; vectors.len()];
    widely(
        #[inline(always)]
        || cells.iter_mut().zip(vectors).for_each(|(cell, &x)| *cell = grid.cell(x)),
    );
    write_cells(dim, &cells)
}

/// Fills `centres`, whose length says how many sketches were written. `None` if the bytes run out.
pub fn read_sketches(bytes: &[u8], dim: usize, grid: Grid, centres: &mut [f32]) -> Option<()> {
    let mut cells = vec![0; centres.len()];
    read_cells(bytes, dim, &mut cells)?;
    centres.iter_mut().zip(cells).for_each(|(centre, cell)| *centre = grid.centre(cell));
    Some(())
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

/// Writes each coordinate's `number`, as an offset into a range whose start and width in bits the reader knows.
/// The arithmetic has a loop of its own, which unlike the bits' can be vectorised.
#[inline(always)]
fn write_fields<'a>(
    vectors: impl Iterator<Item = (&'a [f32], Grid)>,
    range: impl Fn(Grid, f32) -> (i32, u32),
    number: impl Fn(Grid, f32) -> i32,
) -> Vec<u8> {
    let (mut out, mut fields) = (BitWriter::default(), Vec::new());
    for (vector, grid) in vectors {
        let dim = vector.len();
        fields.resize(dim, (0, 0));
        out.reserve(32 * dim);
        compiled_for!(simd, dim => {
            for (field, &x) in fields[..dim].iter_mut().zip(&vector[..dim]) {
                let (start, width) = range(grid, x);
                *field = (number(grid, x).wrapping_sub(start) as u32, width);
            }
            out.put_all(fields[..dim].iter().map(|&(offset, width)| (offset.into(), width)));
        });
    }
    out.finish()
}

/// Undoes [`write_fields`], and replaces each coordinate by the `value` of its number.
#[inline(always)]
fn read_fields<'a>(
    bytes: &[u8],
    centres: impl Iterator<Item = (&'a mut [f32], Grid)>,
    range: impl Fn(Grid, f32) -> (i32, u32),
    value: impl Fn(Grid, i32) -> f32,
) -> Option<()> {
    let (mut input, mut fields) = (BitReader::new(bytes), Vec::new());
    for (centre, grid) in centres {
        let dim = centre.len();
        fields.resize(dim, (0, 0));
        compiled_for!(simd, dim => {
            let (fields, centre) = (&mut fields[..dim], &mut centre[..dim]);
            fields.iter_mut().zip(&*centre).for_each(|(field, &x)| *field = range(grid, x));
            for (number, width) in fields.iter_mut() {
                *number = number.wrapping_add(input.take(*width)? as i32);
            }
            centre.iter_mut().zip(fields).for_each(|(x, field)| *x = value(grid, field.0));
            Some(())
        })?;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use kestrel_search::squared_distance;
    use proptest::prelude::*;

    use super::*;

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
                let units = grid.round(&vector, &mut centre);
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

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200), exponent in any::<i8>()) {
            let (grid, mut centres) = (Grid { exponent }, [0.0; 9]);
            read_sketches(&bytes, 3, grid, &mut centres);
            refine(&bytes, once((&mut centres[..], grid)));
            complete(&bytes, once((&mut centres[..], grid)));
        }
    }
}
