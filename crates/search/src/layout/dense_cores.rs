//! Keeping a patch's frame precise enough for all of its vectors.

use super::{Matrix, sample};
use crate::simd::{Simd, set_bits};

/// Cuts *dense cores* out of a patch, if it has any: sets of vectors so tight, against the patch's radius, that
/// its frame could hardly tell their members apart. Tight jitter is a dense core among ordinary points, and
/// ordinary points are a dense core beside an outlier.
///
/// Gives at least two parts: each core fits a ball much smaller than the patch, so none takes all.
#[inline(always)]
pub(super) fn cut_out<S: Simd>(simd: S, patch: Matrix, radius: f64) -> Option<Vec<Vec<u32>>> {
    /// A core is left alone while the average vector has fewer than this many others in one.
    const OTHERS_MAX: usize = 32;
    let (tight, capture) = ((radius / 64.0) * (radius / 64.0), (radius / 16.0) * (radius / 16.0));
    let chosen = sample(patch.len(), (patch.len() / 8).min(64));
    let (mut close_pairs, mut cores) = (0, 0u64);
    for (index, &row) in chosen.iter().enumerate() {
        for earlier in chosen[..index].chunks(8) {
            let squared = patch.squared_distances(simd, patch.row(row), earlier);
            let close = squared[..earlier.len()].iter().filter(|&&squared| squared < tight).count();
            (close_pairs, cores) = (close_pairs + close, cores | u64::from(close > 0) << index);
        }
    }
    if 2 * close_pairs * patch.len() <= OTHERS_MAX * chosen.len() * chosen.len() {
        return None;
    }
    let (mut parts, mut rest) = (Vec::new(), sample(patch.len(), patch.len()));
    for core in set_bits(cores).map(|index| chosen[index]) {
        if rest.binary_search(&core).is_ok() {
            let inside = |&row: &u32| crate::squared_distance(patch.row(core), patch.row(row)) < capture;
            let (part, outside) = rest.into_iter().partition(inside);
            parts.push(part);
            rest = outside;
        }
    }
    parts.extend((!rest.is_empty()).then_some(rest));
    (parts.len() > 1).then_some(parts)
}
