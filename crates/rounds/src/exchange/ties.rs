//! Ranking distances that were told rounded.
//!
//! Rounding is monotone, so two distances that differ as float32 values are ranked rightly by them. Equal ones from one
//! sender are ranked by the order in which it told them. What is left, on real data about one distance in 100,000, are
//! equal values from different sources. For those alone the exact distance is asked for.

use std::ops::Range;

use kestrel_codec::{read_sorted, write_sorted};
use kestrel_search::Kernel;
use kestrel_search::simd::{Simd, vectorised, with_simd};
use kestrel_task::messages::{ExactDistances, GATHERED, RemoteNeighbours, TIE_BREAKS, TIES, TOLD, Ties};
use kestrel_task::{Result, TaskOutput};
use rayon::prelude::*;

use super::answers::{Precision, gather};
use crate::Context;
use crate::few_distances::FewDistances;
use crate::open_lists::Accuracy;
use crate::pairs::{Pairs, arrange};
use crate::region::Segment;

/// The source of every distance that is known exactly.
const EXACT: u32 = u32::MAX;
/// Up to this many remote distances of one point, comparing each with all the others is quicker than sorting them.
const COMPARED_MAX: usize = 32;

/// One distance of one point's list.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    bits: u32,
    /// Which of the answering regions told it, or [`EXACT`].
    source: u32,
    /// Its place among that region's pairs, once they have been arranged.
    place: u32,
}

impl Entry {
    fn new(precision: Precision, squared: f64, source: u32, place: usize) -> Self {
        Self { bits: precision.bits(squared) as u32, source, place: place as u32 }
    }
}

/// The `Merge` stage.
pub fn merge(context: Context) -> Result<TaskOutput> {
    let segment = Segment::of(context)?;
    let (index, precision) = (segment.unsearched_index()?, Precision::of(segment));
    let [mut told, mut found] = gather(segment)?;
    found.par_iter_mut().for_each(arrange_found);
    let arrange_told = |from: &mut RemoteNeighbours| {
        let mut places = Vec::from_iter(0..from.pairs.len() as u32);
        arrange(&mut from.pairs, |a, b| {
            from.squared.swap(a, b);
            places.swap(a, b);
        });
        places
    };
    // For each pair, its place among its region's answers.
    let told_at: Vec<_> = told.par_iter_mut().map(arrange_told).collect();
    let pairs = Vec::from_iter(told.iter().chain(&found).map(|from| Pairs::new(&from.pairs)));
    let mut tied = Vec::new();
    let mut places = vec![Vec::new(); told.len()];
    for lists in segment.open_distances() {
        let lists = lists?;
        let sources = Vec::from_iter(told.iter().chain(&found).chain([&lists.siblings]));
        let remote = lists.group(0, &pairs, |source, place| {
            let teller = if source < told.len() { source as u32 } else { EXACT };
            Entry::new(precision, sources[source].squared[place], teller, place)
        });
        let tied_in = |rows: Range<usize>| {
            let (mut squared, mut entries, mut tied) = (Vec::new(), Vec::new(), Vec::new());
            let mut few = FewDistances::default();
            with_simd!(Kernel::chosen(), simd => vectorised!(simd, for at in rows {
                let remote = remote.of(lists.rows()[at]);
                let rounded = remote.iter().filter(|entry| entry.source != EXACT);
                // Nothing that is nearer than every rounded distance can tie with one.
                let Some(least) = rounded.map(|entry| entry.bits).min() else { continue };
                if let Some(stored) = lists.stored(at)
                    && let Some(few) = few.rank(simd, stored, remote.iter().map(|entry| entry.bits))
                    && few.places().is_some()
                {
                    continue;
                }
                let exact = |squared: f64| Entry::new(precision, squared, EXACT, 0);
                lists.far_end(at, &index, Accuracy::Rounded, &mut squared, |_, nearest| {
                    exact(nearest).bits < least
                });
                remote.clone_into(&mut entries);
                entries.extend(squared.iter().copied().map(exact));
                add_ties(&mut entries, remote.len(), &mut tied);
            }));
            tied
        };
        tied.par_extend(lists.chunks().flat_map_iter(tied_in));
        tied.drain(..).for_each(|entry| places[entry.source as usize].push(entry.place.into()));
    }
    drop(pairs);
    let requests = told.iter_mut().zip(places).zip(told_at).filter_map(|((from, mut places), told_at)| {
        places.sort_unstable_by_key(|&place: &u64| told_at[place as usize]);
        let asked = Vec::from_iter(places.iter().map(|&place| u64::from(told_at[place as usize])));
        from.tied = places;
        (!asked.is_empty()).then(|| (from.sender, Ties(write_sorted(&asked))))
    });
    TIES.write(context.files, requests)?;
    told.extend(found);
    GATHERED.write(context.files, (0..).zip(told))?;
    Ok(TaskOutput::default())
}

fn arrange_found(found: &mut RemoteNeighbours) {
    arrange(&mut found.pairs, |a, b| found.squared.swap(a, b));
}

/// Adds to `tied` the rounded `entries` that equal one from another source. Only the first `remote` may be rounded.
fn add_ties(entries: &mut [Entry], remote: usize, tied: &mut Vec<Entry>) {
    let recurs =
        |at: usize| entries[at + 1..].iter().fold(false, |any, later| any | (later.bits == entries[at].bits));
    if remote > COMPARED_MAX || (0..remote).any(recurs) {
        entries.sort_unstable();
        let runs = entries.chunk_by(|a, b| a.bits == b.bits);
        let mixed = runs.filter(|run| run[0].source != run[run.len() - 1].source);
        tied.extend(mixed.flatten().filter(|entry| entry.source != EXACT));
    }
}

/// The `Resolve` stage.
pub fn resolve(context: Context) -> Result<TaskOutput> {
    let reply = |(region, ties): (u32, Ties)| {
        let told = TOLD.read_one(context.files, region)?.ok_or_else(|| TIES.malformed())?;
        let mut places = Vec::new();
        let exact = read_sorted(&ties.0, &mut places)
            .and_then(|()| places.iter().map(|&place| told.0.get(place as usize).copied()).collect());
        Ok((region, ExactDistances(exact.ok_or_else(|| TIES.malformed())?)))
    };
    let replies = TIES.read(context.files, context.index)?.into_iter().map(reply);
    TIE_BREAKS.write(context.files, replies.collect::<Result<Vec<_>>>()?)?;
    Ok(TaskOutput::default())
}

/// All that was found for a segment's points outside its region, with distances that can be ranked. The pairs are [`arrange`]d.
pub fn load_found(segment: Segment) -> Result<Vec<RemoteNeighbours>> {
    let context = segment.context;
    if Precision::of(segment) == Precision::Exact {
        let mut found = Vec::from_iter(gather(segment)?.into_iter().flatten());
        found.par_iter_mut().for_each(arrange_found);
        return Ok(found);
    }
    let mut found = GATHERED.read_numbered(context.files, 0)?;
    let mut replies = TIE_BREAKS.read(context.files, context.index)?.into_iter();
    for from in found.iter_mut().filter(|from| !from.tied.is_empty()) {
        let reply = replies
            .next()
            .filter(|(region, exact)| (*region, exact.0.len()) == (from.sender, from.tied.len()));
        let (_, ExactDistances(exact)) = reply.ok_or_else(|| TIE_BREAKS.malformed())?;
        from.tied.iter().zip(exact).for_each(|(&place, squared)| from.squared[place as usize] = squared);
    }
    Ok(found)
}
