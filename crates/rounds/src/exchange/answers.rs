//! The reply to whole points: ids and distances. Both its writing and its reading are here.

use kestrel_codec::{
    read_flags, read_ids, read_numbers, read_steps, read_uses, write_flags, write_ids, write_numbers,
    write_steps, write_uses,
};
use kestrel_task::messages::{
    ANSWERS, Answers, COMPLETED, ExactDistances, Outgoing, RECEIVED_IDS, REVERSE_MATCHES, RemoteNeighbours,
    SENT, lane_key,
};
use kestrel_task::{Exchange, Metric, Result};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::candidates::{Block, Collector, Extent, Finding, Receiver};
use super::crowds::{Crowds, ExactPair, Least, keep_nearest};
use super::distances::{read_distances, write_distances};
use super::tuning;
use crate::radius::{FINAL, length};
use crate::ragged::Ragged;
use crate::region::{Segment, prefetch};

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
    /// That of the segment's job. With one region nothing is told, and every distance is exact.
    pub fn of(Segment { context, layout, .. }: Segment) -> Self {
        match layout.exchange {
            Exchange::Sketch if layout.regions > 1 && !layout.has_exact_answers => {
                Self::Rounded(context.spec.metric)
            }
            _ => Self::Exact,
        }
    }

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

/// What one segment holds for the whole points of one sender.
#[derive(Default)]
pub struct Ranked {
    /// For each point, the first k local ones within its radius, here and in the segments before: the bits of the
    /// squared distance, the id, and the lane.
    forward: Least<(u64, u64, u32)>,
    /// Local positions, with the remote points that are within their radii.
    reverse: Vec<ExactPair>,
    /// The same, of positions that have many already.
    crowds: Crowds<ExactPair>,
    hubs: Vec<u32>,
}

impl Ranked {
    fn cut_crowds(&mut self, k: usize, block: &Block) {
        self.crowds
            .cut(|pairs| keep_nearest(pairs, k, |at| block.incoming.ids.row(at as usize)[0], |_, _| ()));
    }
}

impl Collector for Ranked {
    fn add(&mut self, receiver: &Receiver, block: &Block, finding: Finding) {
        let Finding { at, point, candidates, extent, .. } = finding;
        let (k, lane) = (receiver.k(), receiver.segment.lane);
        if extent == Extent::Unknown {
            self.hubs.push(at as u32);
        } else {
            for found in candidates.iter().filter(|found| found.is_reverse) {
                let is_crowded = usize::from(found.crowd) >= tuning::listings_max(k);
                let pairs = if is_crowded { &mut self.crowds.pairs } else { &mut self.reverse };
                pairs.push((found.position, found.squared, at as u32));
            }
        }
        if self.crowds.is_due() {
            self.cut_crowds(k, block);
        }
        let (limit, points) = (length(point.radius) * length(point.radius), receiver.points());
        let forward = candidates.iter().filter(|found| point.radius != FINAL && found.squared <= limit);
        self.forward.offer(k, |offered| {
            for found in forward {
                let ids = &points.ids[receiver.copies(found.position)];
                offered.extend(ids.iter().map(|&id| (found.squared.to_bits(), id, lane)));
            }
        });
    }

    fn end(&mut self, receiver: &Receiver, block: &Block) -> Result<()> {
        self.forward.rewind();
        self.cut_crowds(receiver.k(), block);
        self.reverse.extend(std::mem::take(&mut self.crowds.pairs));
        self.reverse.extend(receiver.nearest_hubs(block, std::mem::take(&mut self.hubs))?);
        Ok(())
    }

    fn next(&mut self) -> Self {
        Self { forward: std::mem::take(&mut self.forward), ..Self::default() }
    }
}

/// The reply to a block's sender with the exact distances behind it, unless it is empty; and each segment's reverse matches.
/// The sender already has the `known` ids.
pub fn reply(
    precision: Precision,
    block: &Block,
    known: &[u64],
    mut lanes: Vec<Ranked>,
) -> (Option<(Answers, ExactDistances)>, Vec<RemoteNeighbours>) {
    let rows = lanes.last_mut().map(|last| std::mem::take(&mut last.forward)).unwrap_or_default();
    let total = rows.total();
    let (mut ids, mut id_lanes) = (Vec::with_capacity(total), Vec::with_capacity(total));
    let (mut told, mut exact) = (Ragged::default(), Vec::with_capacity(total));
    told.reserve(block.incoming.points.len(), total);
    rows.consume(|nearest| {
        told.push(nearest.iter().map(|&(squared, ..)| precision.bits(f64::from_bits(squared))));
        for &(squared, id, lane) in nearest.iter().rev() {
            ids.push(id);
            id_lanes.push(lane);
            exact.push(f64::from_bits(squared));
        }
    });
    let (uses, known) = number_ids(&mut ids, &mut id_lanes, known);
    let new = Vec::from_iter(ids.iter().zip(&known).filter(|(_, place)| place.is_none()).map(|(&id, _)| id));
    let radii = block.incoming.points.iter().map(|point| point.radius);
    let answers = (!ids.is_empty()).then(|| Answers {
        distances: write_distances(precision, radii, &block.incoming.expected, &told),
        uses: write_uses(&uses),
        are_new: write_flags(&Vec::from_iter(known.iter().map(Option::is_none))),
        known: write_steps(known.iter().flatten().copied()),
        ids: write_ids(&new),
        lanes: write_numbers(&id_lanes),
    });
    let reverse = lanes.into_iter().map(|ranked| name_copies(block, ranked.reverse)).collect();
    (answers.map(|answers| (answers, ExactDistances(exact))), reverse)
}

/// Leaves only the first use of each of the `ids`, with its lane. Returns which of those each use was, and the place of each
/// of those among the `known` ids.
///
/// The table holds only places in `ids`, and is probed ahead, since a large sender's would outgrow the cache.
fn number_ids(ids: &mut Vec<u64>, lanes: &mut Vec<u32>, known: &[u64]) -> (Vec<u32>, Vec<Option<u32>>) {
    const EMPTY: u32 = u32::MAX;
    const AHEAD: usize = 32;
    let mut table = vec![EMPTY; 2 * ids.len() + 1];
    let size = table.len();
    let start = |id: u64| ((u128::from(xxh3_64(&id.to_le_bytes())) * size as u128) >> 64) as u32;
    let find = |table: &[u32], ids: &[u64], id: u64, start: u32| {
        let mut at = start as usize;
        while table[at] != EMPTY && ids[table[at] as usize] != id {
            at = if at + 1 == size { 0 } else { at + 1 };
        }
        at
    };
    let (mut uses, mut count) = (Vec::from_iter(ids.iter().map(|&id| start(id))), 0);
    for at in 0..ids.len() {
        if at % AHEAD == 0 {
            prefetch(&table, 1, uses[at..].chunks(AHEAD).nth(1).unwrap_or_default());
        }
        let entry = find(&table, ids, ids[at], uses[at]);
        if table[entry] == EMPTY {
            (table[entry], ids[count], lanes[count]) = (count as u32, ids[at], lanes[at]);
            count += 1;
        }
        uses[at] = table[entry];
    }
    ids.truncate(count);
    lanes.truncate(count);
    let mut places = vec![None; count];
    for (&id, place) in known.iter().zip(0..) {
        if let Some(known) = places.get_mut(table[find(&table, ids, id, start(id))] as usize) {
            *known = Some(place);
        }
    }
    (uses, places)
}

/// Reverse matches with distinct vectors, as matches with each of their ids.
fn name_copies(block: &Block, matches: Vec<ExactPair>) -> RemoteNeighbours {
    let mut named = RemoteNeighbours { sender: block.sender, ..Default::default() };
    let mut firsts = vec![None; if matches.is_empty() { 0 } else { block.incoming.points.len() }];
    for (position, squared, at) in matches {
        let ids = block.incoming.ids.row(at as usize);
        let first = *firsts[at as usize].get_or_insert_with(|| {
            named.ids.extend_from_slice(ids);
            (named.ids.len() - ids.len()) as u32
        });
        named.pairs.extend((first..).take(ids.len()).map(|place| [position, place]));
        named.squared.resize(named.pairs.len(), squared);
    }
    RemoteNeighbours { owners: vec![block.sender; named.ids.len()], ..named }
}

/// The pairs that a segment was told of, and those that its own region found for remote points, in one form.
pub fn gather(segment: Segment) -> Result<[Vec<RemoteNeighbours>; 2]> {
    let (files, layout) = (segment.context.files, segment.layout);
    let (last_pass, parts) =
        if layout.exchange == Exchange::Direct { (SENT, layout.parts) } else { (COMPLETED, 1) };
    let decode = |(task, answers): (u32, Answers)| {
        let sent = last_pass.read_one(files, task)?;
        let known = RECEIVED_IDS.read_one(files, task)?.unwrap_or_default();
        sent.and_then(|sent| read_answers(segment, task / parts, &sent, &known.0, answers))
            .ok_or_else(|| ANSWERS.malformed())
    };
    let told = ANSWERS.read(files, segment.number())?.into_par_iter().map(decode).collect::<Result<_>>()?;
    Ok([told, REVERSE_MATCHES.read_numbered(files, lane_key(segment.lane, 0))?])
}

fn read_answers(
    segment: Segment,
    sender: u32,
    sent: &Outgoing,
    known: &[u64],
    answers: Answers,
) -> Option<RemoteNeighbours> {
    let precision = Precision::of(segment);
    let (radii, k) = (sent.radii.iter().copied(), segment.context.spec.list_length());
    let told = read_distances(&answers.distances, precision, radii, &sent.expected, k)?;
    let uses = read_uses(&answers.uses, (0..sent.radii.len()).map(|at| told.row(at).len()).sum())?;
    let (mut pairs, mut squared) = (Vec::with_capacity(uses.len()), Vec::with_capacity(uses.len()));
    for (at, &position) in sent.positions.iter().enumerate() {
        for (rank, &bits) in told.row(at).iter().enumerate().rev() {
            pairs.push([position, uses[squared.len()]]);
            squared.push(precision.squared(bits, rank as u32));
        }
    }
    let are_new = read_flags(&answers.are_new, uses.iter().max().map_or(0, |&last| last as usize + 1));
    let count = are_new.iter().filter(|&&is_new| is_new).count();
    let (mut new, mut places) =
        (read_ids(&answers.ids, count)?.into_iter(), read_steps(&answers.known, are_new.len() - count)?);
    let id = |&is_new: &bool| if is_new { new.next() } else { known.get(places.next()? as usize).copied() };
    let (ids, mut owners) =
        (are_new.iter().map(id).collect::<Option<_>>()?, read_numbers(&answers.lanes, are_new.len())?);
    owners.iter_mut().for_each(|lane| *lane += sender - sender % segment.layout.segments);
    Some(RemoteNeighbours { sender, ids, owners, pairs, squared, tied: Vec::new() })
}
