//! Keeping a cell's frame precise enough for all of its vectors.

use super::{Matrix, sample};
use crate::simd::{Simd, set_bits};

/// Cuts *knots* out of a cell, if it has any: crowds so tight, against the cell's radius, that
/// its frame could hardly tell their members apart. Tight jitter is a knot among ordinary points, and
/// ordinary points are a knot beside an outlier.
///
/// Gives at least two parts: each knot fits a ball much smaller than the cell, so none takes all.
#[inline(always)]
pub(super) fn cut_out<S: Simd>(simd: S, cell: Matrix, radius: f64) -> Option<Vec<Vec<u32>>> {
    /// A knot is left alone while the average vector has fewer than this many others in one.
    const CROWD: usize = 32;
    let (tight, capture) = ((radius / 64.0) * (radius / 64.0), (radius / 16.0) * (radius / 16.0));
    let chosen = sample(cell.len(), (cell.len() / 8).min(64));
    let (mut close_pairs, mut knots) = (0, 0u64);
    for (index, &row) in chosen.iter().enumerate() {
        for earlier in chosen[..index].chunks(8) {
            let squared = cell.squared_distances(simd, cell.row(row), earlier);
            let close = squared[..earlier.len()].iter().filter(|&&squared| squared < tight).count();
            (close_pairs, knots) = (close_pairs + close, knots | u64::from(close > 0) << index);
        }
    }
    if 2 * close_pairs * cell.len() <= CROWD * chosen.len() * chosen.len() {
        return None;
    }
    let (mut parts, mut rest) = (Vec::new(), sample(cell.len(), cell.len()));
    for knot in set_bits(knots).map(|index| chosen[index]) {
        if rest.binary_search(&knot).is_ok() {
            let inside = |&row: &u32| crate::squared_distance(cell.row(knot), cell.row(row)) < capture;
            let (part, outside) = rest.into_iter().partition(inside);
            parts.push(part);
            rest = outside;
        }
    }
    parts.extend((!rest.is_empty()).then_some(rest));
    (parts.len() > 1).then_some(parts)
}
