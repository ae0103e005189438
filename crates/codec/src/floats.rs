//! Exact arithmetic on the bits of floats.

use kestrel_search::simd::{LANES, Simd};

/// The bits of a float32 below its exponent.
pub const FRACTION_BITS: u32 = f32::MANTISSA_DIGITS - 1;

/// 2^exponent, for exponents of normal f64 values.
#[inline(always)]
pub fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

/// floor(log2(value)) of a positive normal f64; -1023 for zero.
pub fn exponent_of(value: f64) -> i32 {
    (value.to_bits() >> 52) as i32 - 1023
}

/// Numbers the floats in order, with both zeros at 0.
#[inline(always)]
pub fn rank(x: f32) -> i32 {
    let bits = x.to_bits() as i32;
    let sign = bits >> 31;
    ((bits & i32::MAX) ^ sign) - sign
}

#[inline(always)]
pub fn float(rank: i32) -> f32 {
    f32::from_bits(rank.unsigned_abs() | (rank & i32::MIN) as u32)
}

/// Exact for |x| < 2^51. `f64::floor` is a library call on baseline x86-64.
#[inline(always)]
pub fn floor(x: f64) -> i64 {
    const SHIFT: f64 = 1.5 * (1u64 << 52) as f64;
    let shifted = x + SHIFT;
    (shifted.to_bits() as i64 - SHIFT.to_bits() as i64) - i64::from(shifted - SHIFT > x)
}

/// What all the values of a block have in common.
pub struct Extent {
    /// The least value on each axis.
    pub lows: Vec<f32>,
    /// The greatest.
    pub highs: Vec<f32>,
    /// How many of the last bits of every value are zero: many, if they were once half-precision floats or small integers.
    pub zero_bits: u32,
}

impl Extent {
    /// Measures one or more rows.
    #[inline(always)]
    pub fn of<S: Simd>(simd: S, dim: usize, coords: &[f32]) -> Self {
        let mut ends = vec![[simd.splat(f32::INFINITY), simd.splat(f32::NEG_INFINITY)]; dim.div_ceil(LANES)];
        for vector in coords.chunks_exact(dim) {
            for ([low, high], values) in ends[..dim.div_ceil(LANES)].iter_mut().zip(vector.chunks(LANES)) {
                let values = simd.load(values);
                (*low, *high) = (simd.min(values, *low), simd.max(values, *high));
            }
        }
        let [lows, highs] = [0, 1].map(|end| ends.iter().flat_map(|ends| ends[end].0).take(dim).collect());
        let mut used = 1 << FRACTION_BITS;
        for x in coords {
            used |= x.to_bits();
        }
        Self { lows, highs, zero_bits: used.trailing_zeros() }
    }
}
