//! Keeping the smallest of many floats in order, 16 at a time, with bitonic networks.

use super::{Floats, Simd};

/// Merges `new` into `smallest`, which ascends, dropping the 16 greatest. Nothing may be negative or NaN.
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
        carried = sort_bitonic(simd, greater(simd, *sorted, reversed));
        *sorted = sort_bitonic(simd, lesser(simd, *sorted, reversed));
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
    simd.select(later_lanes, greater(simd, a, partners), lesser(simd, a, partners))
}

// The bits of these floats order as their values do, and comparing integers takes one cycle, not four.

#[inline(always)]
fn lesser<S: Simd>(simd: S, a: Floats, b: Floats) -> Floats {
    simd.min_ints(a.as_ints(), b.as_ints()).as_floats()
}

#[inline(always)]
fn greater<S: Simd>(simd: S, a: Floats, b: Floats) -> Floats {
    simd.max_ints(a.as_ints(), b.as_ints()).as_floats()
}
