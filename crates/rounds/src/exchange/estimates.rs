//! The [`Levels`] that `measure` tells a sender, as bytes; and what both ends expect of the exact distances, given those.

use kestrel_codec::{NumberReader, NumberWriter};
use kestrel_task::messages::ExpectedDistances;

use super::levels::Levels;
use crate::radius::length;
use crate::ragged::Ragged;

/// The classes that [`magnitude`] has.
pub const MAGNITUDES: usize = 6;

/// A context for a count: its length in bits, up to a limit.
#[inline]
pub fn magnitude(count: usize) -> usize {
    ((usize::BITS - count.leading_zeros()) as usize).min(MAGNITUDES - 1)
}

/// Encodes each point's *drops*: how far its levels lie below its top one, ascending.
///
/// Consecutive points have similar counts. The more levels remain, the closer they lie.
pub fn write_drops<D: ExactSizeIterator<Item = u32>>(points: impl Iterator<Item = D>) -> Vec<u8> {
    let (mut out, mut count) = (NumberWriter::default(), 0);
    for drops in points {
        out.put(magnitude(std::mem::replace(&mut count, drops.len())), count as u32);
        let mut last = 0;
        for (at, drop) in drops.enumerate() {
            out.put(MAGNITUDES + magnitude(count - at), drop - std::mem::replace(&mut last, drop));
        }
    }
    out.finish()
}

/// Undoes [`write_drops`] for so many `points`. `None` if one has more than `k`.
pub fn read_drops(bytes: &[u8], points: usize, k: usize) -> Option<Ragged<u32>> {
    let (mut input, mut count, mut drops) = (NumberReader::new(bytes), 0, Ragged::default());
    for _ in 0..points {
        count = Some(input.take(magnitude(count)) as usize).filter(|&count| count <= k)?;
        drops.push((0..count).scan(0u32, |drop, at| {
            *drop = drop.saturating_add(input.take(MAGNITUDES + magnitude(count - at)));
            Some(*drop)
        }));
    }
    Some(drops)
}

/// What to expect of the answers to some whole points. Each comes with its levels, its drops and the code of its shrunken radius.
///
/// An answer is coded as its difference from this, so it comes back exactly however poor the guess, provided that both ends
/// guess alike. They do: both call this for the completed points in their order, with the drops of one message, the levels
/// that those were told in, and the radii that the details tell.
pub fn expect<'a>(points: impl Iterator<Item = (Option<Levels>, &'a [u32], u32)>) -> ExpectedDistances {
    let mut expected = ExpectedDistances::default();
    for (levels, drops, radius) in points {
        let start = expected.distances.len();
        if let Some(levels) = levels {
            let told = drops.iter().rev().map(|&drop| levels.top.saturating_sub(drop));
            let in_reach = told.take_while(|&level| levels.may_be_within(level, length(radius)));
            expected.distances.extend(in_reach.map(|level| levels.middle(level)));
        }
        expected.counts.push((expected.distances.len() - start) as u32);
    }
    expected
}
