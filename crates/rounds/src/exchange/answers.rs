//! The reply to whole points: ids and distances. Both its writing and its reading are here.

use kestrel_codec::{read_numbers, read_wide_numbers, write_numbers, write_wide_numbers};
use kestrel_task::messages::{
    ANSWERS, Answers, COMPLETED, ExactDistances, Outgoing, REVERSE_MATCHES, RemoteNeighbours, SENT,
};
use kestrel_task::{Metric, Result};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::candidates::{Block, Extent, Finding, Receiver};
use crate::Context;
use crate::radius::{FINAL, length};

/// Stands for any squared distance whose root is too large for a float32.
const BEYOND_FLOAT32: f64 = 1e300;

/// How distances are told.
#[derive(Clone, Copy, PartialEq)]
pub enum Precision {
    /// As the float32 of the output, in half the bytes. [`super::ties`] settles the few that then cannot be ranked.
    Rounded(Metric),
    /// With all the bits of their squares.
    Exact,
}

impl Precision {
    /// Bits that never fall as the squared distance grows.
    #[inline]
    pub fn bits(self, squared: f64) -> u64 {
        match self {
            Self::Rounded(metric) => metric.distance(squared).to_bits().into(),
            Self::Exact => squared.to_bits(),
        }
    }

    /// A squared distance that has these bits. Rounded ones are kept apart by their `rank` in the sender's list,
    /// which is far too small a change to show in a float32.
    #[inline]
    fn squared(self, bits: u64, rank: u32) -> f64 {
        match self {
            Self::Rounded(metric) => {
                let squared = metric.squared(f32::from_bits(bits as u32));
                f64::from_bits(squared.min(BEYOND_FLOAT32).to_bits() + u64::from(rank))
            }
            Self::Exact => f64::from_bits(bits),
        }
    }
}

/// What a region finds for the whole points of one sender, in the making.
#[derive(Default)]
pub struct Ranked {
    counts: Vec<u32>,
    ids: Vec<u64>,
    /// From a position to its place in `ids`.
    places: FxHashMap<u32, u32>,
    references: Vec<u64>,
    steps: Vec<u64>,
    exact: Vec<f64>,
    reverse: RemoteNeighbours,
    hubs: Vec<(usize, u32)>,
    wanted_so_far: u32,
}

impl Ranked {
    /// Adds the next point: its nearest `k` candidates within its radius, and the local points that may list it.
    pub fn add(&mut self, k: usize, ids: &[u64], precision: Precision, finding: Finding) {
        let Finding { at, point, candidates, extent, .. } = finding;
        let is_hub = extent == Extent::Unknown;
        self.hubs.extend(is_hub.then_some((at, self.wanted_so_far)));
        for found in candidates.iter().filter(|found| found.is_reverse && !is_hub) {
            self.reverse.pairs.push([found.position, self.wanted_so_far]);
            self.reverse.squared.push(found.squared);
        }
        self.wanted_so_far += u32::from(point.is_wanted);

        let limit = length(point.radius) * length(point.radius);
        let id = |position: u32| ids[position as usize];
        candidates.sort_unstable_by(|a, b| {
            a.squared.total_cmp(&b.squared).then_with(|| id(a.position).cmp(&id(b.position)))
        });
        let count =
            candidates.partition_point(|found| point.radius != FINAL && found.squared <= limit).min(k);
        self.counts.push(count as u32);
        let mut above = precision.bits(limit);
        for found in candidates[..count].iter().rev() {
            let (used, bits) = (self.ids.len() as u32, precision.bits(found.squared));
            let place = *self.places.entry(found.position).or_insert(used);
            self.ids.extend((place == used).then(|| id(found.position)));
            self.references.push((used - place).into());
            self.steps.push(std::mem::replace(&mut above, bits) - bits);
            self.exact.push(found.squared);
        }
    }

    /// The reply to the block's sender, the exact distances behind it, and the reverse matches.
    pub fn finish(
        self,
        receiver: &Receiver,
        block: Block,
    ) -> Result<(Answers, ExactDistances, RemoteNeighbours)> {
        let mut reverse = self.reverse;
        for (position, squared, place) in receiver.nearest_hubs(&block, self.hubs)? {
            reverse.pairs.push([position, place]);
            reverse.squared.push(squared);
        }
        let (references, steps) = (write_wide_numbers(&self.references), write_wide_numbers(&self.steps));
        let answers = Answers { counts: write_numbers(&self.counts), ids: self.ids, references, steps };
        Ok((
            answers,
            ExactDistances(self.exact),
            RemoteNeighbours { region: block.region, ids: block.ids, ..reverse },
        ))
    }
}

/// The pairs that this region was told of, and those that it found itself, in one form.
pub fn gather(context: Context, precision: Precision) -> Result<[Vec<RemoteNeighbours>; 2]> {
    let files = context.files;
    let (last_pass, parts) =
        if precision == Precision::Exact { (SENT, context.parts()?) } else { (COMPLETED, 1) };
    let decode = |(task, answers): (u32, Answers)| {
        let sent = last_pass.read_one(files, task)?;
        sent.and_then(|sent| read_answers(task / parts, &sent, precision, answers))
            .ok_or_else(|| ANSWERS.malformed())
    };
    let told = ANSWERS.read(files, context.index)?.into_par_iter().map(decode).collect::<Result<_>>()?;
    Ok([told, REVERSE_MATCHES.read_numbered(files)?])
}

fn read_answers(
    region: u32,
    sent: &Outgoing,
    precision: Precision,
    answers: Answers,
) -> Option<RemoteNeighbours> {
    let counts = read_numbers(&answers.counts, sent.positions.len())?;
    let total = counts.iter().map(|&count| count as usize).sum();
    let mut told = read_wide_numbers(&answers.references, total)?
        .into_iter()
        .zip(read_wide_numbers(&answers.steps, total)?);
    let (mut pairs, mut squared, mut used) = (Vec::with_capacity(total), Vec::with_capacity(total), 0u64);
    for ((&position, &radius), count) in sent.positions.iter().zip(&sent.radii).zip(counts) {
        let mut bits = precision.bits(length(radius) * length(radius));
        for (rank, (reference, step)) in (0..count).rev().zip(&mut told) {
            bits = bits.checked_sub(step)?;
            pairs.push([position, used.checked_sub(reference)? as u32]);
            squared.push(precision.squared(bits, rank));
            used += u64::from(reference == 0);
        }
    }
    (used == answers.ids.len() as u64).then_some(RemoteNeighbours {
        region,
        ids: answers.ids,
        pairs,
        squared,
        tied: Vec::new(),
    })
}
