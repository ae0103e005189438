//! Keeping the smallest of many floats in order, in each of 16 lanes at once, with sorting networks.

use super::{Floats, Simd};

/// Eight values for each lane.
pub(crate) type Eight = [Floats; 8];

/// Merges `new` into `smallest`, which ascends, dropping each lane's 8 greatest. Nothing may be NaN.
#[inline(always)]
pub(crate) fn merge_into<S: Simd>(simd: S, smallest: &mut [Eight], mut new: Eight) {
    exchange(simd, &mut new, [(0, 2), (1, 3), (4, 6), (5, 7), (0, 4), (1, 5), (2, 6), (3, 7)]);
    exchange(simd, &mut new, [(0, 1), (2, 3), (4, 5), (6, 7), (2, 4), (3, 5), (1, 4), (3, 6)]);
    exchange(simd, &mut new, [(1, 2), (3, 4), (5, 6)]);
    let mut blocks = smallest.iter_mut().peekable();
    while let Some(sorted) = blocks.next() {
        // Against the reversed values, the minima are the lower half and the maxima the upper.
        let (mut lower, mut upper) = (new, new);
        for at in 0..8 {
            (lower[at], upper[at]) = (simd.min(sorted[at], new[7 - at]), simd.max(sorted[at], new[7 - at]));
        }
        *sorted = sort_bitonic(simd, lower);
        if blocks.peek().is_some() {
            new = sort_bitonic(simd, upper);
        }
    }
}

/// Sorts values that rise and then fall, or fall and then rise.
#[inline(always)]
fn sort_bitonic<S: Simd>(simd: S, mut values: Eight) -> Eight {
    exchange(simd, &mut values, [(0, 4), (1, 5), (2, 6), (3, 7), (0, 2), (1, 3)]);
    exchange(simd, &mut values, [(0, 1), (2, 3), (4, 6), (5, 7), (4, 5), (6, 7)]);
    values
}

/// Puts each of the given pairs in order, one after another.
#[inline(always)]
fn exchange<S: Simd, const N: usize>(simd: S, values: &mut Eight, pairs: [(usize, usize); N]) {
    for &(a, b) in &pairs {
        (values[a], values[b]) = (simd.min(values[a], values[b]), simd.max(values[a], values[b]));
    }
}
