//! The [`Levels`] that `measure` tells a sender, as bytes; and what both ends expect of the exact distances, given those.

use kestrel_codec::{NumberReader, NumberWriter, read_numbers, write_numbers};
use kestrel_task::messages::{Drops, ExpectedDistances};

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
pub fn write_drops(points: &Ragged<u16>) -> Vec<u8> {
    let (mut out, mut count) = (NumberWriter::default(), 0);
    for drops in (0..points.len()).map(|at| points.row(at)) {
        out.put(magnitude(std::mem::replace(&mut count, drops.len())), count as u32);
        let mut last = 0;
        for (at, &drop) in drops.iter().enumerate() {
            out.put(MAGNITUDES + magnitude(count - at), u32::from(drop - std::mem::replace(&mut last, drop)));
        }
    }
    out.finish()
}

/// Undoes [`write_drops`] for so many `points`. `None` if one has more than `k`.
pub fn read_drops(bytes: &[u8], points: usize, k: usize) -> Option<Ragged<u16>> {
    let (mut input, mut count, mut drops) = (NumberReader::new(bytes), 0, Ragged::default());
    for _ in 0..points {
        count = Some(input.take(magnitude(count)) as usize).filter(|&count| count <= k)?;
        drops.push((0..count).scan(0u16, |drop, at| {
            *drop = drop
                .saturating_add(input.take(MAGNITUDES + magnitude(count - at)).min(u16::MAX.into()) as u16);
            Some(*drop)
        }));
    }
    Some(drops)
}

/// The drops as their teller keeps them for its next pass.
pub fn keep_drops(drops: Ragged<u16>) -> Drops {
    let counts = Vec::from_iter((0..drops.len()).map(|at| drops.row(at).len() as u32));
    Drops { counts: write_numbers(&counts), drops: drops.into_values() }
}

/// Undoes [`keep_drops`] for so many `points`, and appends them to `drops`.
pub fn append_kept_drops(drops: &mut Ragged<u16>, kept: &Drops, points: usize) -> Option<()> {
    drops.extend(read_numbers(&kept.counts, points)?.into_iter().map(|count| count as usize), &kept.drops)
}

/// What to expect of the answers to some whole points. Each comes with its levels, its drops and the code of its shrunken radius.
///
/// An answer is coded as its difference from this, so it comes back exactly however poor the guess, provided that both ends
/// guess alike. They do: each point's guess follows from its drops in one message, the levels that those were told in,
/// and the radius that the details tell.
pub fn expect<'a>(points: impl Iterator<Item = (Option<Levels>, &'a [u16], u32)>) -> ExpectedDistances {
    let mut expected = ExpectedDistances::default();
    for (levels, drops, radius) in points {
        let start = expected.distances.len();
        if let Some(levels) = levels {
            let told = drops.iter().rev().map(|&drop| levels.top.saturating_sub(drop.into()));
            let in_reach = told.take_while(|&level| levels.may_be_within(level, length(radius)));
            expected.distances.extend(in_reach.map(|level| levels.middle(level)));
        }
        expected.counts.push((expected.distances.len() - start) as u32);
    }
    expected
}
