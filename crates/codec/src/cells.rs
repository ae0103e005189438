//! Rows of integer grid coordinates that lie near each other.
//!
//! Each row is coded as its difference from a moving mean of the rows before it. Rows that follow a search tree's order
//! want a mean that forgets quickly, and rows in no order want one that does not, so the encoder tries a few rates.

use kestrel_search::simd::{LANES, Simd};

use crate::bits::{BitReader, BitWriter, bit_length, fold_sign, unfold_sign};
use crate::residuals::{ResidualWriter, read_residuals};

/// The rates that a moving mean may have: with inertia `i`, each row moves it `2^-i` of the way to itself.
const INERTIAS: [u32; 4] = [1, 2, 3, 6];
/// The rates are tried on about one row in this many, in runs of [`TRIAL_ROWS`].
const TRIAL_SPACING: usize = 32;
const TRIAL_ROWS: usize = 128;
/// The order of the Exp-Golomb codes for numbers of rows.
const ROWS_ORDER: u32 = 2;
/// The bits of a moving mean that lie after the binary point.
const FRACTION_BITS: u32 = 7;

/// Encodes rows of `dim` grid coordinates. The caller stores the count. Any values come back, but only those of magnitude
/// below 2^23 are compressed.
///
/// A row that equals the one before it is only counted. Coding it would also teach the model a scale that no other row has.
pub fn write_cells(dim: usize, mut cells: Vec<i32>) -> Vec<u8> {
    // For each row that is repeated: the distinct rows since the last such, and its further copies.
    let (mut repeats, mut since, mut kept) = (Vec::<[u32; 2]>::new(), 0, 0);
    for start in (0..cells.len()).step_by(dim) {
        if start == 0 || cells[start..start + dim] != cells[kept - dim..kept] {
            cells.copy_within(start..start + dim, kept);
            (kept, since) = (kept + dim, since + 1);
        } else if let (0, Some([_, copies])) = (since, repeats.last_mut()) {
            *copies += 1;
        } else {
            repeats.push([std::mem::take(&mut since), 1]);
        }
    }
    let mut out = BitWriter::default();
    out.reserve(64 + 128 * repeats.len());
    out.put_exp_golomb(repeats.len() as u32, 0);
    repeats.as_flattened().iter().for_each(|&rows| out.put_exp_golomb(rows - 1, ROWS_ORDER));
    put_cells(dim, &cells[..kept], &mut out);
    out.finish()
}

/// Fills `cells`, whose length says how many rows were written. `None` if the bytes are malformed.
pub fn read_cells(bytes: &[u8], dim: usize, cells: &mut [i32]) -> Option<()> {
    let mut input = BitReader::new(bytes);
    let count = input.take_exp_golomb(0)?;
    let mut length = || Some((input.take_exp_golomb(ROWS_ORDER)? as usize + 1) * dim);
    let repeats: Vec<_> = (0..count).map(|_| Some([length()?, length()?])).collect::<Option<_>>()?;
    (repeats.as_flattened().iter().sum::<usize>() <= cells.len()).then_some(())?;
    // The distinct rows are decoded at the end, and move forwards as their copies are made.
    let (mut from, mut to) = (repeats.iter().map(|[_, copies]| copies).sum(), 0);
    take_cells(&mut input, dim, &mut cells[from..])?;
    for [distinct, copies] in repeats {
        cells.copy_within(from..from + distinct, to);
        (from, to) = (from + distinct, to + distinct);
        (to..to + copies).step_by(dim).for_each(|copy| cells.copy_within(to - dim..to, copy));
        to += copies;
    }
    Some(())
}

/// Codes every row, as a part of a longer stream.
pub fn put_cells(dim: usize, cells: &[i32], out: &mut BitWriter) {
    compiled_for!(simd, dim => encode(simd, dim, cells, out))
}

/// Undoes [`put_cells`].
pub fn take_cells(input: &mut BitReader, dim: usize, cells: &mut [i32]) -> Option<()> {
    compiled_for!(simd, dim => decode(simd, input, dim, cells))
}

#[inline(always)]
fn encode<S: Simd>(simd: S, dim: usize, cells: &[i32], out: &mut BitWriter) {
    let Some((first, rest)) = cells.split_at_checked(dim) else { return };
    let choice = choose_inertia(dim, cells);
    out.reserve(2);
    out.put(choice as u64, 2);
    put_first_row(first, out);

    let mut mean = MovingMean::new(first, INERTIAS[choice]);
    let (mut writer, mut tile) = (ResidualWriter::new(dim, rest.len() / dim), vec![0; LANES * dim]);
    for rows in rest.chunks(LANES * dim) {
        for (row, residuals) in rows.chunks_exact(dim).zip(tile.chunks_exact_mut(dim)) {
            mean.subtract(row, residuals);
        }
        writer.push(simd, dim, &tile[..rows.len()]);
    }
    writer.finish(out);
}

#[inline(always)]
fn decode<S: Simd>(simd: S, input: &mut BitReader, dim: usize, cells: &mut [i32]) -> Option<()> {
    let Some((first, rest)) = cells.split_at_mut_checked(dim) else { return Some(()) };
    let inertia = INERTIAS[input.take(2)? as usize];
    take_first_row(input, first)?;
    read_residuals(simd, input, dim, rest)?;
    let mut mean = MovingMean::new(first, inertia);
    for row in rest.chunks_exact_mut(dim) {
        mean.restore(row);
    }
    Some(())
}

/// Writes a row that nothing predicts.
pub fn put_first_row(row: &[i32], out: &mut BitWriter) {
    let width = row.iter().map(|&cell| bit_length(fold_sign(cell.into()))).max().unwrap_or(0);
    out.reserve(6 + 32 * row.len());
    out.put(width.into(), 6);
    out.put_all(row.iter().map(|&cell| (fold_sign(cell.into()), width)));
}

/// Undoes [`put_first_row`].
pub fn take_first_row(input: &mut BitReader, row: &mut [i32]) -> Option<()> {
    let width = Some(input.take(6)? as u32).filter(|&width| width <= u32::BITS)?;
    for cell in row {
        *cell = unfold_sign(input.take(width)?) as i32;
    }
    Some(())
}

/// The position in [`INERTIAS`] of the one whose residuals look shortest.
#[inline(always)]
fn choose_inertia(dim: usize, cells: &[i32]) -> usize {
    let (mut costs, mut residuals) = ([0u64; INERTIAS.len()], vec![0; dim]);
    for run in cells.chunks(TRIAL_ROWS * dim).step_by(TRIAL_SPACING) {
        for (cost, inertia) in costs.iter_mut().zip(INERTIAS) {
            let mut mean = MovingMean::new(&run[..dim], inertia);
            for row in run[dim..].chunks_exact(dim) {
                mean.subtract(row, &mut residuals[..dim]);
                let mut size = 1u32;
                for residual in &residuals[..dim] {
                    size = size.wrapping_add(residual.unsigned_abs());
                }
                // The bits of a float are close to a linear function of its logarithm.
                *cost += u64::from((size as f32).to_bits());
            }
        }
    }
    (0..costs.len()).min_by_key(|&choice| costs[choice]).expect("there are rates")
}

/// An exponential moving mean of rows, in fixed point. It starts out nearly as a plain mean.
struct MovingMean {
    /// The mean plus a half, so that dropping the fraction rounds it.
    sums: Vec<i32>,
    inertia: u32,
    rows_seen: usize,
}

impl MovingMean {
    fn new(first: &[i32], inertia: u32) -> Self {
        Self { sums: first.iter().map(|&cell| Self::fixed(cell)).collect(), inertia, rows_seen: 1 }
    }

    /// Writes `row` less the mean to `residuals`, and then takes the row in.
    #[inline(always)]
    fn subtract(&mut self, row: &[i32], residuals: &mut [i32]) {
        let inertia = self.next_inertia();
        for ((sum, &cell), residual) in self.sums[..row.len()].iter_mut().zip(row).zip(residuals) {
            *residual = cell.wrapping_sub(*sum >> FRACTION_BITS);
            *sum = Self::moved(*sum, cell, inertia);
        }
    }

    /// The inverse of [`Self::subtract`], in place.
    #[inline(always)]
    fn restore(&mut self, row: &mut [i32]) {
        let inertia = self.next_inertia();
        for (sum, cell) in self.sums[..row.len()].iter_mut().zip(row) {
            *cell = cell.wrapping_add(*sum >> FRACTION_BITS);
            *sum = Self::moved(*sum, *cell, inertia);
        }
    }

    #[inline(always)]
    fn next_inertia(&mut self) -> u32 {
        self.rows_seen += 1;
        self.inertia.min(self.rows_seen.ilog2())
    }

    #[inline(always)]
    fn moved(sum: i32, cell: i32, inertia: u32) -> i32 {
        sum.wrapping_add(Self::fixed(cell).wrapping_sub(sum) >> inertia)
    }

    #[inline(always)]
    fn fixed(cell: i32) -> i32 {
        cell << FRACTION_BITS | 1 << (FRACTION_BITS - 1)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_search::{Kernel, vectorised, with_simd};
    use proptest::prelude::*;

    use super::*;
    use crate::testing::{Random, damaged};

    fn bits_per_cell(dim: usize, cells: &[i32]) -> f64 {
        let (bytes, mut back) = (write_cells(dim, cells.to_vec()), vec![1; cells.len()]);
        read_cells(&bytes, dim, &mut back).unwrap();
        assert_eq!(back, cells);
        8.0 * bytes.len() as f64 / cells.len() as f64
    }

    fn on_grid(coords: Vec<f32>, steps: f32) -> Vec<i32> {
        coords.iter().map(|x| (x * steps).floor() as i32).collect()
    }

    proptest! {
        #[test]
        fn any_cells_come_back_and_every_kernel_writes_the_same_bytes(
            dim in prop_oneof![1..70usize, Just(24)],
            shift in 0..32u32,
            cells in prop::collection::vec((any::<i32>(), 0..100u32), 0..5000),
            ends in any::<bool>(),
        ) {
            let cell = |&(cell, kind): &(i32, u32)| match kind {
                0 => cell,
                1..50 if ends => if cell < 0 { i32::MIN } else { i32::MAX },
                _ => cell >> shift,
            };
            let cells: Vec<_> = cells[..cells.len() / dim * dim].iter().map(cell).collect();
            bits_per_cell(dim, &cells);
            let mut usual = BitWriter::default();
            put_cells(dim, &cells, &mut usual);
            let usual = usual.finish();
            for kernel in Kernel::available() {
                let mut out = BitWriter::default();
                with_simd!(kernel, simd => vectorised!(simd, encode(simd, dim, &cells, &mut out)));
                prop_assert_eq!(&out.finish(), &usual);
            }
        }

        #[test]
        fn noise_never_panics(
            bytes in prop::collection::vec(any::<u8>(), 0..200),
            changes in prop::collection::vec((prop_oneof![0..40usize, any::<usize>()], any::<u8>()), 1..6),
        ) {
            read_cells(&bytes, 3, &mut [0; 30]);
            let cells = on_grid(Random::new(1).flat_cloud(200, 5, 2, 0.01), 100.0);
            read_cells(&damaged(write_cells(5, cells), &changes), 5, &mut [0; 1000]);
        }
    }

    #[test]
    fn cells_cost_little_more_than_their_entropy() {
        let mut random = Random::new(2);
        // A normal variate that spreads over `steps` cells holds 2.05 + log2(steps) bits.
        for steps in [2.0f32, 10.0, 1000.0] {
            let bits = bits_per_cell(24, &on_grid(random.flat_cloud(5000, 24, 0, 1.0), steps));
            assert!(bits < 2.05 + 0.2 + f64::from(steps.log2()), "{bits}");
        }
        assert!(bits_per_cell(24, &on_grid(random.flat_cloud(5000, 24, 4, 0.0), 32.0)) < 3.0);
        assert!(bits_per_cell(24, &[7; 24 * 5000]) < 0.2);
    }

    #[test]
    fn a_drift_is_followed_and_an_outlier_is_forgotten() {
        let mut cells = on_grid(Random::new(3).flat_cloud(5000, 24, 0, 1.0), 4.0);
        cells.iter_mut().enumerate().for_each(|(at, cell)| *cell += (at / 24 * (at % 3) / 4) as i32);
        assert!(bits_per_cell(24, &cells) < 4.5);
        cells[24_000..24_024].fill(1 << 22);
        assert!(bits_per_cell(24, &cells) < 4.9);
    }
}
