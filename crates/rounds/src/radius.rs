//! Radii as small whole numbers, so that the two ends of a message compare exactly the same values.

use kestrel_codec::{read_numbers, write_numbers};
use kestrel_search::ROUND_UP;
use kestrel_task::messages::{PackedRadii, RadiusRun};
use rayon::prelude::*;

/// A code keeps a float64's exponent and seven bits of its fraction, so codes are under 1% apart.
const DROPPED_BITS: u32 = 45;
/// So many consecutive radii are packed around one typical value.
const RUN: usize = 16_384;

/// The code of a point that needs no neighbour from another region.
pub const FINAL: u32 = 0;

/// The code of a radius that is at least this distance, even if it was rounded as a contract distance is.
/// Codes order as distances do, and zero and infinity stay themselves.
#[inline]
pub fn code_above(distance: f64) -> u32 {
    (distance * ROUND_UP).to_bits().div_ceil(1 << DROPPED_BITS) as u32
}

/// The radius that a code stands for.
#[inline]
pub fn length(code: u32) -> f64 {
    f64::from_bits(u64::from(code) << DROPPED_BITS)
}

/// Packs the codes of a segment's radii.
pub fn pack_radii(codes: &[u32]) -> PackedRadii {
    PackedRadii {
        count: codes.len(),
        runs: codes.par_chunks(RUN).map(write_numbers).map(RadiusRun).collect(),
    }
}

/// Undoes [`pack_radii`]. `None` if they are malformed, or not `count` radii.
pub fn unpack_radii(packed: &PackedRadii, count: usize) -> Option<Vec<u32>> {
    (packed.count == count && packed.runs.len() == count.div_ceil(RUN)).then_some(())?;
    let mut codes = vec![0; count];
    let unpack = |(codes, run): (&mut [u32], &RadiusRun)| {
        read_numbers(&run.0, codes.len()).map(|run| codes.copy_from_slice(&run))
    };
    codes.par_chunks_mut(RUN).zip(&packed.runs).try_for_each(unpack).map(|()| codes)
}
