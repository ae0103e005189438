//! Rows of integers that scatter about zero: what is left of points once something near them is subtracted.
//!
//! The [`Model`] predicts each value. The error's leading bits are a symbol of the entropy code, and the rest, which are
//! as good as random, are written as they are. Any `i32` comes back, but beyond about 2^16 values take up to twice their bits.

use kestrel_search::simd::{Floats, Ints, LANES, Simd, set_bits};

use crate::ans::{BELL_CURVES, CERTAIN, ESCAPE, SymbolReader, SymbolWriter, VARIANCE_MIN};
use crate::bits::{BitReader, BitWriter, LANE_BITS_MAX, bit_length};
use crate::model::{BAND, Model, Prediction, roundable};

const LOW_BITS_MAX: i32 = LANE_BITS_MAX as i32;
/// The width of the field that gives the bit length of a typical value of the first tile.
const TYPICAL_BITS: u32 = 5;
/// The order of the Exp-Golomb code for what follows an escape.
const ESCAPE_ORDER: u32 = 4;

/// How one coordinate of each row of a tile is split into a symbol and low bits.
struct Split {
    /// The prediction, rounded.
    centres: Ints,
    /// All ones where it was rounded down. There the error is negated, so that all errors lean the same way.
    flips: Ints,
    low_bits: Ints,
    distributions: Ints,
}

impl Split {
    /// `live` is all ones in the lanes that hold a row. The others cost no bits.
    #[inline(always)]
    fn new<S: Simd>(simd: S, Prediction { mean, variance }: Prediction, live: Ints) -> Self {
        let mean = roundable(simd, mean);
        let centres = simd.round(mean);
        let ones = simd.splat_int(-1).as_floats();
        let flips = simd.if_above(mean, simd.to_floats(centres), ones, Floats::default()).as_ints();
        // Each low bit that is split off quarters the variance, until one of the two widest curves fits.
        let largest = VARIANCE_MIN * (1u64 << (BELL_CURVES - 1 + 2 * LOW_BITS_MAX)) as f32;
        let variance = simd.min(simd.max(variance, simd.splat(VARIANCE_MIN)), simd.splat(largest)).as_ints();
        let octaves = lanes!(lane => (variance.0[lane] - VARIANCE_MIN.to_bits() as i32) >> 23);
        let low_bits = lanes!(lane => ((octaves.0[lane] - (BELL_CURVES - 2)) >> 1).max(0) & live.0[lane]);
        let distributions =
            lanes!(lane => (octaves.0[lane] - 2 * low_bits.0[lane]) & live.0[lane] | CERTAIN & !live.0[lane]);
        Self { centres, flips, low_bits, distributions }
    }

    /// The error, moved by a quarter of the low bits' range so that its leading bits lean as a small error does.
    #[inline(always)]
    fn error(&self, lane: usize, value: i32) -> i32 {
        let flip = self.flips.0[lane];
        (value.wrapping_sub(self.centres.0[lane]) ^ flip).wrapping_sub(flip).wrapping_add(self.lean(lane))
    }

    /// The inverse of [`Self::error`].
    #[inline(always)]
    fn value(&self, lane: usize, error: i32) -> i32 {
        let flip = self.flips.0[lane];
        (error.wrapping_sub(self.lean(lane)) ^ flip).wrapping_sub(flip).wrapping_add(self.centres.0[lane])
    }

    #[inline(always)]
    fn lean(&self, lane: usize) -> i32 {
        1 << self.low_bits.0[lane] >> 2
    }

    #[inline(always)]
    fn has_low_bits<S: Simd>(&self, simd: S) -> bool {
        simd.at_most(simd.splat_int(1), self.low_bits) != 0
    }
}

/// Encodes residuals a tile at a time.
pub struct ResidualWriter {
    /// One for each band, made when the first tile arrives.
    models: Vec<Model>,
    symbols: SymbolWriter,
    /// Everything but the symbols.
    plain: BitWriter,
}

impl ResidualWriter {
    /// Makes room for `rows` rows.
    pub fn new(dim: usize, rows: usize) -> Self {
        let symbols = SymbolWriter::with_capacity(rows.div_ceil(LANES) * dim);
        Self { models: Vec::new(), symbols, plain: BitWriter::default() }
    }

    /// Adds sixteen rows, or fewer if they are the last.
    #[inline(always)]
    pub fn push<S: Simd>(&mut self, simd: S, dim: usize, rows: &[i32]) {
        self.plain.reserve(96 * LANES * dim);
        if self.models.is_empty() {
            let lengths = rows.iter().map(|value| bit_length(value.unsigned_abs().into()) as usize);
            let typical = lengths.sum::<usize>().div_ceil(rows.len()).min((1 << TYPICAL_BITS) - 1) as u64;
            self.plain.put(typical, TYPICAL_BITS);
            self.models = first_models(dim, typical);
        }
        let live = live_lanes(rows.len() / dim);
        let mut columns = [Floats::default(); LANES];
        for (band, model) in self.models[..dim.div_ceil(BAND)].iter_mut().enumerate() {
            let (first, width) = (band * BAND, BAND.min(dim - band * BAND));
            for axis in 0..width {
                if axis % LANES == 0 {
                    columns = [Floats::default(); LANES];
                    for (loaded, row) in columns.iter_mut().zip(rows.chunks_exact(dim)) {
                        *loaded = simd.load(bytemuck::cast_slice(&row[first + axis..]));
                    }
                    columns = simd.transpose(&columns);
                }
                let values = columns[axis % LANES].as_ints();
                let split = Split::new(simd, model.predict(simd, axis), live);
                let errors = lanes!(lane => split.error(lane, values.0[lane]) & live.0[lane]);
                write_errors(simd, &split, errors, &mut self.symbols, &mut self.plain);
                model.observe(simd, width, axis, values);
            }
            if rows.len() == LANES * dim {
                model.learn(simd, width, &rows[first..], dim);
            }
        }
    }

    /// Writes the code of all the rows, or nothing if there were none.
    #[inline(always)]
    pub fn finish(self, out: &mut BitWriter) {
        if !self.models.is_empty() {
            self.symbols.finish(out);
            out.append(self.plain);
        }
    }
}

#[inline(always)]
fn write_errors<S: Simd>(
    simd: S,
    split: &Split,
    errors: Ints,
    symbols: &mut SymbolWriter,
    plain: &mut BitWriter,
) {
    let leading = lanes!(lane => errors.0[lane] >> split.low_bits.0[lane]);
    let folded = lanes!(lane => leading.0[lane] << 1 ^ leading.0[lane] >> 31);
    let clamped = lanes!(lane => (folded.0[lane] as u32).min(ESCAPE as u32) as i32);
    symbols.push(split.distributions, clamped);
    if split.has_low_bits(simd) {
        let lows = lanes!(lane => errors.0[lane] & ((1 << split.low_bits.0[lane]) - 1));
        plain.put_lanes(lows, split.low_bits);
    }
    for lane in set_bits(simd.at_most(simd.splat_int(ESCAPE), clamped)) {
        plain.put_exp_golomb(folded.0[lane].wrapping_sub(ESCAPE) as u32, ESCAPE_ORDER);
    }
}

/// Fills `rows` with what a [`ResidualWriter`] wrote. `None` if the bits run out.
#[inline(always)]
pub fn read_residuals<S: Simd>(simd: S, input: &mut BitReader, dim: usize, rows: &mut [i32]) -> Option<()> {
    if rows.is_empty() {
        return Some(());
    }
    let mut symbols = SymbolReader::new(input)?;
    input.align();
    let mut models = first_models(dim, input.take(TYPICAL_BITS)?);
    let mut columns = [Floats::default(); LANES];
    for rows in rows.chunks_mut(LANES * dim) {
        let live = live_lanes(rows.len() / dim);
        for (band, model) in models[..dim.div_ceil(BAND)].iter_mut().enumerate() {
            let (first, width) = (band * BAND, BAND.min(dim - band * BAND));
            for start in (0..width).step_by(LANES) {
                let count = LANES.min(width - start);
                for (axis, column) in (start..).zip(&mut columns[..count]) {
                    let split = Split::new(simd, model.predict(simd, axis), live);
                    let errors = read_errors(simd, &split, &mut symbols, input)?;
                    let values = lanes!(lane => split.value(lane, errors.0[lane]));
                    model.observe(simd, width, axis, values);
                    *column = values.as_floats();
                }
                for (row, decoded) in rows.chunks_exact_mut(dim).zip(&simd.transpose(&columns)) {
                    row[first + start..][..count].copy_from_slice(&decoded.as_ints().0[..count]);
                }
            }
            if rows.len() == LANES * dim {
                model.learn(simd, width, &rows[first..], dim);
            }
        }
    }
    Some(())
}

#[inline(always)]
fn read_errors<S: Simd>(
    simd: S,
    split: &Split,
    symbols: &mut SymbolReader,
    plain: &mut BitReader,
) -> Option<Ints> {
    let lows = if split.has_low_bits(simd) { plain.take_lanes(split.low_bits)? } else { Ints::default() };
    let mut folded = symbols.next(split.distributions)?;
    for lane in set_bits(simd.at_most(simd.splat_int(ESCAPE), folded)) {
        folded.0[lane] = ESCAPE.wrapping_add(plain.take_exp_golomb(ESCAPE_ORDER)? as i32);
    }
    let leading = lanes!(lane => (folded.0[lane] as u32 >> 1) as i32 ^ -(folded.0[lane] & 1));
    Some(lanes!(lane => leading.0[lane] << split.low_bits.0[lane] | lows.0[lane]))
}

/// The models for a first tile whose values are typically this many bits long.
fn first_models(dim: usize, typical: u64) -> Vec<Model> {
    (0..dim.div_ceil(BAND)).map(|_| Model::new((1u64 << (2 * typical)) as f32 / 2.0)).collect()
}

#[inline(always)]
fn live_lanes(rows: usize) -> Ints {
    lanes!(lane => -i32::from(lane < rows))
}
