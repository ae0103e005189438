//! Near duplicates: vectors that differ from an earlier one only in their low bits.
//!
//! An encoder that sees the same input twice often returns the same vector but for rounding. Such a *twin* is coded as a
//! reference to the earlier row, and the number of floats that lie between the two on each axis.

use kestrel_search::simd::{LANES, Simd};

use crate::bits::{BitReader, BitWriter, bit_length};
use crate::floats::{Extent, float, rank};
use crate::residuals::{ResidualWriter, read_residuals};

/// Rows are compared only if they agree on every axis when its range is cut into this many parts.
const PARTS: f32 = 64.0;
/// The order of the Exp-Golomb codes for numbers of rows.
const ROWS_ORDER: u32 = 3;

/// A row, and the earlier one that it nearly repeats.
pub struct Twin {
    row: usize,
    original: usize,
}

/// The twins among `coords`, by ascending row. A hash table finds most of them; a miss only costs bytes.
#[inline(always)]
pub fn find(dim: usize, coords: &[f32], extent: &Extent) -> Vec<Twin> {
    let (lows, rows) = (&extent.lows[..dim], coords.len() / dim);
    let scales: Vec<f32> = lows.iter().zip(&extent.highs).map(|(low, high)| PARTS / (high - low)).collect();
    let salts: Vec<u32> = (1..=dim as u32).map(|axis| mix(axis) | 1).collect();
    let mut latest = vec![u32::MAX; (8 * rows).next_power_of_two()];
    let (mut hashes, mut twins) = (Vec::with_capacity(rows), Vec::new());
    for (row, vector) in coords.chunks_exact(dim).enumerate() {
        let mut sum = 0u32;
        for ((&x, low), (scale, &salt)) in
            vector.iter().zip(lows).zip(scales[..dim].iter().zip(&salts[..dim]))
        {
            // The addition rounds to a whole number. The comparison removes NaN, whose bits differ between processors.
            let part = (x - low) * scale;
            let part = if part < PARTS { part } else { PARTS } + (1 << 23) as f32;
            sum = sum.wrapping_add(part.to_bits().wrapping_mul(salt));
        }
        let (hash, mask) = (mix(sum), latest.len() - 1);
        let original = std::mem::replace(&mut latest[hash as usize & mask], row as u32) as usize;
        hashes.push(hash);
        // Whether a slot is empty cannot be foreseen, so it is not branched on.
        if (hashes[original.min(row)] == hash) & (original < row) {
            let mut bits = 2 * bit_length((row - original) as u64);
            for (&x, &y) in vector.iter().zip(&coords[original * dim..][..dim]) {
                bits += bit_length(floats_between(y, x, extent.zero_bits).unsigned_abs().into());
            }
            // An ordinary row takes about as many bits as its significands. A twin must be well below that.
            if 3 * bits < 2 * dim as u32 * (f32::MANTISSA_DIGITS - extent.zero_bits) {
                twins.push(Twin { row, original });
            }
        }
    }
    twins
}

/// Writes the twins, and returns the other rows.
#[inline(always)]
pub fn extract<S: Simd>(
    simd: S,
    dim: usize,
    coords: &[f32],
    twins: &[Twin],
    zero_bits: u32,
    out: &mut BitWriter,
) -> Vec<f32> {
    out.reserve(64 + 128 * twins.len());
    out.put_sized(twins.len() as u64);
    let (mut others, mut next_row) = (Vec::with_capacity(coords.len() - twins.len() * dim), 0);
    for twin in twins {
        others.extend_from_slice(&coords[next_row * dim..twin.row * dim]);
        out.put_exp_golomb((twin.row - next_row) as u32, ROWS_ORDER);
        out.put_exp_golomb((twin.row - twin.original - 1) as u32, ROWS_ORDER);
        next_row = twin.row + 1;
    }
    others.extend_from_slice(&coords[next_row * dim..]);
    let (mut writer, mut tile) = (ResidualWriter::new(dim, twins.len()), vec![0; LANES * dim]);
    for twins in twins.chunks(LANES) {
        for (twin, residuals) in twins.iter().zip(tile.chunks_exact_mut(dim)) {
            let pairs = coords[twin.original * dim..][..dim].iter().zip(&coords[twin.row * dim..][..dim]);
            for (residual, (&original, &x)) in residuals.iter_mut().zip(pairs) {
                *residual = floats_between(original, x, zero_bits);
            }
        }
        writer.push(simd, dim, &tile[..twins.len() * dim]);
    }
    writer.finish(out);
    others
}

/// Twins that have been read, and wait for the other rows.
pub struct Extracted {
    pub twins: Vec<Twin>,
    residuals: Vec<i32>,
}

impl Extracted {
    /// Reads what [`extract`] wrote about `rows` rows.
    #[inline(always)]
    pub fn read<S: Simd>(simd: S, input: &mut BitReader, dim: usize, rows: usize) -> Option<Self> {
        let (mut twins, mut next_row) = (Vec::new(), 0);
        for _ in 0..input.take_sized()? {
            let row =
                Some(next_row + input.take_exp_golomb(ROWS_ORDER)? as usize).filter(|&row| row < rows)?;
            twins.push(Twin {
                row,
                original: row.checked_sub(input.take_exp_golomb(ROWS_ORDER)? as usize + 1)?,
            });
            next_row = row + 1;
        }
        let mut residuals = vec![0; twins.len() * dim];
        read_residuals(simd, input, dim, &mut residuals)?;
        Some(Self { twins, residuals })
    }

    /// Puts the twins back among the other rows, which are at the start of `coords`.
    #[inline(always)]
    pub fn insert(&self, dim: usize, coords: &mut [f32], zero_bits: u32) {
        let mut end = coords.len();
        for (before, twin) in self.twins.iter().enumerate().rev() {
            coords.copy_within((twin.row - before) * dim..end - (before + 1) * dim, (twin.row + 1) * dim);
            end = twin.row * dim;
        }
        for (twin, residuals) in self.twins.iter().zip(self.residuals.chunks_exact(dim)) {
            let (earlier, later) = coords.split_at_mut(twin.row * dim);
            for ((x, &original), residual) in
                later.iter_mut().zip(&earlier[twin.original * dim..]).zip(residuals)
            {
                *x = float(rank(original).wrapping_add(residual << zero_bits));
            }
        }
    }
}

/// The signed number of steps from one float to another, among those that end in `zero_bits` zeros.
#[inline(always)]
fn floats_between(from: f32, to: f32, zero_bits: u32) -> i32 {
    rank(to).wrapping_sub(rank(from)) >> zero_bits
}

#[inline(always)]
fn mix(value: u32) -> u32 {
    (0..2).fold(value, |value, _| (value ^ value >> 15).wrapping_mul(0x9E37_79B1)).rotate_left(16)
}
