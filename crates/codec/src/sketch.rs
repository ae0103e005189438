//! Sketches: the leading bits of a point, enough to place it within about 3% of its own radius.
//!
//! A sketch names a cell of a grid and stands for that cell's centre. Its *details*, the rank of each
//! coordinate among the floats of the cell, complete it to the very point, so no bit need travel twice.

use kestrel_search::{ROUND_UP, squared_distance};

use crate::bits::{BitReader, BitWriter, bit_length, fold_sign, unfold_sign};
use crate::floats::{exponent_of, float, floor, power_of_two, rank};
use crate::walk::Walk;

const CELL_MAX: f64 = (1 << 30) as f64;
/// Distances are told in units of 2^-6 of the grid's scale.
const UNIT_BITS: i32 = 6;
const REACH_BITS: u32 = 7;

/// The grid for points whose radii lie in `[2^scale, 2^(scale + 1))`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Grid {
    pub scale: i8,
}

impl Grid {
    /// `None` if no useful grid exists: the radius is zero, huge, or tiny beside the coordinates.
    pub fn for_ball(vector: &[f32], radius: f64) -> Option<Self> {
        let grid = (1e-30..1e30).contains(&radius).then(|| Self { scale: exponent_of(radius) as i8 })?;
        let largest = (grid.step(vector.len()) * CELL_MAX).min(1e37);
        vector.iter().all(|&x| f64::from(x).abs() < largest).then_some(grid)
    }

    /// The resolution in which distances from a sketch are told.
    pub fn unit(self) -> f64 {
        power_of_two(i32::from(self.scale) - UNIT_BITS)
    }

    /// A true upper bound on the distance from a vector to its sketch. It is measured, not assumed.
    pub fn error(self, vector: &[f32]) -> f64 {
        let step = self.step(vector.len());
        let errors = vector.iter().map(|&x| squared_distance(&[x], &[centre(cell(x, step), step)]));
        errors.sum::<f64>().sqrt() * ROUND_UP
    }

    /// How many units from its sketch a point's ball extends, rounded up.
    pub fn reach(self, radius: f64, error: f64) -> u32 {
        ((radius + error) * ROUND_UP / self.unit()) as u32 + 1
    }

    /// Rounding moves a point by about `step * sqrt(dim / 12)`, so the step halves as `dim` grows fourfold.
    fn step(self, dim: usize) -> f64 {
        power_of_two(i32::from(self.scale) - 3 - (dim.ilog2() as i32 + 1) / 2)
    }
}

fn cell(x: f32, step: f64) -> i32 {
    floor(f64::from(x) / step) as i32
}

fn centre(cell: i32, step: f64) -> f32 {
    ((f64::from(cell) + 0.5) * step) as f32
}

/// The rank of the first float in a cell, and the bits that tell its floats apart. Where floats are
/// coarser than cells, a cell that holds a point starts at that point, and no bits are needed.
fn floats_in(cell: i32, step: f64) -> (i32, u32) {
    let [start, end] = [0.0, 1.0].map(|edge| rank(((f64::from(cell) + edge) * step) as f32));
    (start, bit_length(end.abs_diff(start).saturating_sub(1).into()))
}

/// Encodes `(vector, radius, grid)`. Sorting them by grid saves bytes.
pub fn write_sketches(dim: usize, balls: &[(&[f32], f64, Grid)]) -> Vec<u8> {
    let (mut out, mut cells) = (BitWriter::default(), vec![0; dim]);
    out.reserve(64);
    out.put_sized(balls.len() as u64);
    for run in balls.chunk_by(|a, b| a.2 == b.2) {
        let grid = run[0].2;
        let (step, mut walk) = (grid.step(dim), Walk::new(dim));
        out.reserve(128);
        out.put_sized(run.len() as u64);
        out.put_sized(fold_sign(grid.scale.into()));
        for &(vector, radius, _) in run {
            cells.iter_mut().zip(vector).for_each(|(slot, &x)| *slot = cell(x, step));
            walk.write(&cells, &mut out);
            let above_scale = grid.reach(radius, grid.error(vector)) - (1 << UNIT_BITS);
            assert!(above_scale < 1 << REACH_BITS, "a sketch's error is far below its radius");
            out.reserve(64);
            out.put(above_scale.into(), REACH_BITS);
        }
    }
    out.finish()
}

/// Sketches as their receiver knows them.
#[derive(Debug, Default)]
pub struct Sketches {
    dim: usize,
    cells: Vec<i32>,
    pub grids: Vec<Grid>,
    /// See [`Grid::reach`].
    pub reaches: Vec<u32>,
}

pub fn read_sketches(bytes: &[u8], dim: usize) -> Option<Sketches> {
    let (mut input, mut sketches) = (BitReader::new(bytes), Sketches { dim, ..Sketches::default() });
    let mut left = input.take_sized()?;
    while left > 0 {
        let length = input.take_sized()?;
        left = left.checked_sub(length)?;
        let grid = Grid { scale: unfold_sign(input.take_sized()?).try_into().ok()? };
        let mut walk = Walk::new(dim);
        for _ in 0..length {
            sketches.cells.extend_from_slice(walk.read(&mut input)?);
            sketches.reaches.push(input.take(REACH_BITS)? as u32 + (1 << UNIT_BITS));
            sketches.grids.push(grid);
        }
    }
    Some(sketches)
}

impl Sketches {
    pub fn append(&mut self, mut more: Self) {
        self.dim = more.dim;
        self.cells.append(&mut more.cells);
        self.grids.append(&mut more.grids);
        self.reaches.append(&mut more.reaches);
    }

    fn cells(&self, number: usize) -> Option<(&[i32], f64)> {
        let step = self.grids.get(number)?.step(self.dim);
        Some((&self.cells[number * self.dim..][..self.dim], step))
    }

    /// The vectors that these sketches stand for, row-major.
    pub fn centres(&self, numbers: std::ops::Range<usize>) -> Vec<f32> {
        let mut centres = Vec::with_capacity(numbers.len() * self.dim);
        for (cells, step) in numbers.filter_map(|number| self.cells(number)) {
            centres.extend(cells.iter().map(|&cell| centre(cell, step)));
        }
        centres
    }

    /// Appends the exact vectors of the sketches `numbers` to `coords`, given their details.
    pub fn complete(&self, numbers: &[u32], details: &[u8], coords: &mut Vec<f32>) -> Option<()> {
        let mut input = BitReader::new(details);
        for &number in numbers {
            let (cells, step) = self.cells(number as usize)?;
            for &cell in cells {
                let (start, width) = floats_in(cell, step);
                coords.push(float(start.wrapping_add(input.take(width)? as i32)));
            }
        }
        Some(())
    }
}

/// What the sketches of these vectors, on these grids, left out. Turns -0.0 into 0.0.
pub fn write_details<'a>(vectors: impl Iterator<Item = (&'a [f32], Grid)>) -> Vec<u8> {
    let mut out = BitWriter::default();
    for (vector, grid) in vectors {
        let step = grid.step(vector.len());
        out.reserve(32 * vector.len());
        out.put_all(vector.iter().map(|&x| {
            let (start, width) = floats_in(cell(x, step), step);
            (u64::from(rank(x).wrapping_sub(start) as u32), width)
        }));
    }
    out.finish()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_sketch_covers_its_ball_and_its_details_complete_it(
            dim in 1..40usize,
            offset in prop::sample::select(vec![0.0, 1.0, -3e5, 1e20]),
            scale in prop::sample::select(vec![1e-25, 1e-6, 1.0, 1e15]),
            rows in prop::collection::vec((prop::collection::vec((-1.0..1.0f64, 0..200i32), 40), 1e-4..4.0f64), 1..60),
        ) {
            let value = |&(x, shrink): &(f64, i32)| (offset + scale * x * 0.1f64.powi((shrink - 160).max(0))) as f32;
            let owned: Vec<(Vec<f32>, f64)> =
                rows.iter().map(|(row, radius)| (row[..dim].iter().map(value).collect(), radius * scale)).collect();
            let balls: Vec<_> = owned.iter().filter_map(|(x, r)| Some((&x[..], *r, Grid::for_ball(x, *r)?))).collect();
            let sketches = read_sketches(&write_sketches(dim, &balls), dim).unwrap();
            for (at, &(vector, radius, grid)) in balls.iter().enumerate() {
                let error = squared_distance(vector, &sketches.centres(at..at + 1)).sqrt();
                let reach = f64::from(sketches.reaches[at]) * sketches.grids[at].unit();
                prop_assert!(error <= grid.error(vector));
                prop_assert!(radius + error <= reach && reach < 1.3 * radius);
            }
            let numbers: Vec<u32> = (0..balls.len() as u32).step_by(2).collect();
            let details = write_details(balls.iter().step_by(2).map(|ball| (ball.0, ball.2)));
            let mut coords = Vec::new();
            sketches.complete(&numbers, &details, &mut coords).unwrap();
            prop_assert_eq!(coords, balls.iter().step_by(2).flat_map(|ball| ball.0.to_vec()).collect::<Vec<_>>());
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
            if let Some(sketches) = read_sketches(&bytes, 3) {
                sketches.complete(&[0, 1], &bytes, &mut Vec::new());
            }
        }
    }
}
