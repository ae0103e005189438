//! Exact arithmetic on the bits of floats.

/// 2^exponent, for exponents of normal f64 values.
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
