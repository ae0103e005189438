//! The distances of a reply, as bytes.
//!
//! A point's n-th nearest answer lies close to its n-th nearest rough distance, which its sender has already. So it is coded as its
//! difference from that. One that has no rough distance of its own is a step down from the next farther, or from the radius.

use kestrel_codec::{NumberReader, NumberWriter};
use kestrel_task::messages::ExpectedDistances;

use super::answers::Precision;
use super::estimates::{MAGNITUDES, magnitude};
use crate::radius::length;
use crate::ragged::Ragged;

/// The low bits of a float32 distance that no level foretells. A level spans about four times as many floats.
const PLAIN_BITS: u32 = 15;
/// The context of a distance that has a rough one of its own.
const ESTIMATED: usize = 0;
/// That of a step between two distances that share a rough one. Ties are among these.
const SAME_LEVEL: usize = 1;
/// The first of those of a count, and of any other step.
const COUNTS: usize = 2;
const STEPS: usize = COUNTS + MAGNITUDES;

/// What both ends know of one query's answers beforehand.
struct Query<'a> {
    precision: Precision,
    /// The bits of its radius.
    limit: u64,
    /// Its rough distances, nearest first.
    rough: &'a [f32],
    /// How many of those are within its radius.
    count: usize,
}

/// How one distance is coded.
enum Code {
    Near(u32),
    Step { context: usize },
}

impl Query<'_> {
    /// The code of the distance of this `rank`, among so many.
    #[inline]
    fn code(&self, rank: usize, count: usize) -> Code {
        match self.rough.get(rank).filter(|_| self.precision != Precision::Exact) {
            None => Code::Step { context: STEPS + magnitude(rank) },
            same if rank + 1 < count && same == self.rough.get(rank + 1) => {
                Code::Step { context: SAME_LEVEL }
            }
            Some(&rough) => Code::Near(self.precision.bits(f64::from(rough) * f64::from(rough)) as u32),
        }
    }
}

fn queries(
    precision: Precision,
    radii: impl Iterator<Item = u32>,
    expected: &ExpectedDistances,
) -> impl Iterator<Item = Query<'_>> {
    let (mut counts, mut rest) = (expected.counts.iter(), &expected.distances[..]);
    radii.map(length).map(move |radius| {
        let rough = counts.next().and_then(|&count| rest.split_off(..count as usize)).unwrap_or_default();
        let count = rough.iter().filter(|&&rough| f64::from(rough) <= radius).count();
        Query { precision, limit: precision.bits(radius * radius), rough, count }
    })
}

/// Encodes the bits of each query's distances, which ascend and are within its radius.
pub fn write_distances(
    precision: Precision,
    radii: impl Iterator<Item = u32>,
    expected: &ExpectedDistances,
    told: &Ragged<u64>,
) -> Vec<u8> {
    let mut out = NumberWriter::default();
    for (at, query) in queries(precision, radii, expected).enumerate() {
        let (row, mut above) = (told.row(at), query.limit);
        out.put_near(COUNTS + magnitude(query.count), row.len() as u32, query.count as u32, 0);
        for (rank, &bits) in row.iter().enumerate().rev() {
            match query.code(rank, row.len()) {
                Code::Near(rough) => out.put_near(ESTIMATED, bits as u32, rough, PLAIN_BITS),
                Code::Step { context } => out.put_wide(context, above - bits),
            }
            above = bits;
        }
    }
    out.finish()
}

/// Undoes [`write_distances`]. `None` if a query has more than `k` distances, or they do not ascend within its radius.
pub fn read_distances(
    bytes: &[u8],
    precision: Precision,
    radii: impl Iterator<Item = u32>,
    expected: &ExpectedDistances,
    k: usize,
) -> Option<Ragged<u64>> {
    let (mut input, mut row, mut told) = (NumberReader::new(bytes), Vec::new(), Ragged::default());
    for query in queries(precision, radii, expected) {
        let count = input.take_near(COUNTS + magnitude(query.count), query.count as u32, 0) as usize;
        row.resize(Some(count).filter(|&count| count <= k)?, 0);
        let mut above = query.limit;
        for (rank, bits) in row.iter_mut().enumerate().rev() {
            *bits = match query.code(rank, count) {
                Code::Near(rough) => input.take_near(ESTIMATED, rough, PLAIN_BITS).into(),
                Code::Step { context } => above.checked_sub(input.take_wide(context))?,
            };
            above = Some(*bits).filter(|&bits| bits <= above)?;
        }
        told.push(row.iter().copied());
    }
    Some(told)
}
