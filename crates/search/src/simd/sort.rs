//! Keeping the smallest of many floats in order, 16 at a time, with bitonic networks.

use super::{Floats, Simd};

/// Merges `new` into `smallest`, which ascends, dropping the 16 greatest. Nothing may be NaN.
#[inline(always)]
pub(crate) fn merge_into<S: Simd>(simd: S, smallest: &mut [Floats], new: Floats) {
    let mut carried = exchange::<S, 3>(simd, exchange::<S, 1>(simd, new));
    carried = exchange::<S, 7>(simd, exchange::<S, 1>(simd, carried));
    carried = exchange::<S, 1>(simd, exchange::<S, 2>(simd, carried));
    carried = exchange::<S, 4>(simd, exchange::<S, 15>(simd, carried));
    carried = exchange::<S, 1>(simd, exchange::<S, 2>(simd, carried));
    for sorted in smallest {
        // Against the reversed values, the minima are the lower half and the maxima the upper.
        let reversed = simd.swap_lanes(carried, 15);
        carried = sort_bitonic(simd, simd.max(*sorted, reversed));
        *sorted = sort_bitonic(simd, simd.min(*sorted, reversed));
    }
}

/// Sorts lanes that rise and then fall, or fall and then rise.
#[inline(always)]
fn sort_bitonic<S: Simd>(simd: S, a: Floats) -> Floats {
    exchange::<S, 1>(simd, exchange::<S, 2>(simd, exchange::<S, 4>(simd, exchange::<S, 8>(simd, a))))
}

/// Puts each lane in order with lane `lane ^ XOR`.
#[inline(always)]
fn exchange<S: Simd, const XOR: u8>(simd: S, a: Floats) -> Floats {
    let later_lanes = [0xAAAA, 0xCCCC, 0xF0F0, 0xFF00][XOR.ilog2() as usize];
    let partners = simd.swap_lanes(a, XOR);
    simd.select(later_lanes, simd.max(a, partners), simd.min(a, partners))
}
