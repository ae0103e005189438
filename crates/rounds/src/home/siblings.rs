//! The search at home across a region's segments, of which only one is in memory at a time.
//!
//! A vector is searched for in its own segment first, which gives it a short limit. It then goes only to the segments
//! that its ball may reach, and a segment that no ball reaches is not read.

use std::cmp::Reverse;
use std::ops::Range;

use kestrel_partition::{Plan, SegmentBounds};
use kestrel_search::{Index, Lists};
use kestrel_task::Result;
use kestrel_task::messages::{Radii, RegionSample, RemoteNeighbours, Vectors};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::Context;
use crate::exchange::{profile_rows, profile_stride, region_sample_max};
use crate::radius::code_above;
use crate::region::Segment;

/// A segment is searched for so many neighbours at a time, whose lists take 12 bytes each.
const NEIGHBOURS_AT_ONCE: usize = 2 << 20;
/// One vector in so many is enough to tell which segments a part lies nearest to.
const ORDERING_STRIDE: usize = 64;

/// A sample of all the region's segments, with the radius of each point within the region.
///
/// The plan's figure for a task's memory is that of one segment, so the sample is thinned whenever it outgrows its share of one.
pub fn sample_region(first: Segment, plan: &Plan) -> Result<RegionSample> {
    // Each finds itself too.
    let (context, dim, k) = (first.context, first.context.spec.dim, first.context.spec.list_length() + 1);
    let (mut vectors, mut lanes, mut nearest) =
        (Vec::new(), Vec::new(), Nearest { k, rows: 0, squared: Vec::new() });
    let (mut stride, mut largest) = (None, 0);
    for segment in first.siblings() {
        let index = segment.index()?;
        let points = index.points();
        if points.is_empty() {
            continue;
        }
        // Segments are of about one size, so the first that has any points speaks for all.
        let stride =
            stride.get_or_insert_with(|| profile_stride(points.len() * first.layout.segments as usize));
        let sampled = points.select(&profile_rows(points, *stride));
        let rows = Vec::from_iter((lanes.len() as u32..).take(sampled.len()));
        largest = largest.max(points.len());
        lanes.resize(lanes.len() + sampled.len(), segment.lane);
        vectors.reserve_exact(sampled.coords.len());
        vectors.extend(sampled.coords);
        nearest.grow_to(lanes.len());
        nearest.search(context, &index, (&vectors, &rows), None, |_, _, _| ())?;
        drop(index);
        while lanes.len() > region_sample_max(largest) {
            (vectors, lanes) = (every_other(&vectors, dim), every_other(&lanes, 1));
            nearest = Nearest { k, rows: lanes.len(), squared: every_other(&nearest.squared, k) };
            *stride *= 2;
        }
    }
    for segment in first.siblings() {
        let mut rows = nearest.rows_reaching(&plan.segment_bounds(segment.region, segment.lane), &vectors, 1);
        rows.retain(|&row| lanes[row as usize] != segment.lane);
        if !rows.is_empty() {
            nearest.search(context, &*segment.index()?, (&vectors, &rows), None, |_, _, _| ())?;
        }
    }
    Ok(RegionSample { stride: stride.unwrap_or(1), vectors: Vectors(vectors), radii: nearest.radii() })
}

/// Every second row of a table that has `width` values in each.
fn every_other<T: Copy>(table: &[T], width: usize) -> Vec<T> {
    Vec::from_iter(table.chunks_exact(width).step_by(2)).concat()
}

/// Searches the region's other segments for consecutive points of `own`, and returns what they add to the lists.
/// `positions` has that of each vector which is a first copy. The others share its matches.
pub fn search_siblings(
    own: Segment,
    vectors: Vec<f32>,
    patch_starts: &[usize],
    positions: &[Option<u32>],
    nearest: &mut Nearest,
) -> Result<RemoteNeighbours> {
    let plan = Plan::read(own.context.files)?;
    let others = own.siblings().filter(|other| other.lane != own.lane);
    let mut others = Vec::from_iter(others.map(|other| (other, plan.segment_bounds(own.region, other.lane))));
    // The segments that most balls reach shorten the radii soonest.
    others.sort_by_cached_key(|(_, bounds)| {
        Reverse(nearest.rows_reaching(bounds, &vectors, ORDERING_STRIDE).len())
    });
    let mut found = Vec::new();
    for (other, bounds) in others {
        let rows = nearest.rows_reaching(&bounds, &vectors, 1);
        if rows.is_empty() {
            continue;
        }
        let (index, mut matches) = (other.index()?, Vec::new());
        nearest.search(
            own.context,
            &index,
            (&vectors, &rows),
            Some(patch_starts),
            |row, position, squared| {
                matches.push((row, index.points().ids[position as usize], squared));
            },
        )?;
        drop(index);
        found.push((other.number(), matches));
        for (_, matches) in &mut found {
            matches.retain(|found| found.2 <= nearest.limit(found.0 as usize));
            matches.shrink_to_fit();
        }
    }
    drop(vectors);
    let mut block = RemoteNeighbours::default();
    for (owner, matches) in found {
        let mut places = FxHashMap::default();
        for (row, id, squared) in matches {
            let Some(position) = positions[row as usize] else { continue };
            let place = *places.entry(id).or_insert(block.ids.len() as u32);
            block.ids.extend((place as usize == block.ids.len()).then_some(id));
            block.pairs.push([position, place]);
            block.squared.push(squared);
        }
        block.owners.resize(block.ids.len(), owner);
    }
    Ok(block)
}

/// Those of `places` that lie in `range`, counted from its start.
pub fn within(places: impl Iterator<Item = usize>, range: Range<usize>) -> Vec<usize> {
    places.filter(|place| range.contains(place)).map(|place| place - range.start).collect()
}

/// The `k` smallest squared distances that each of some vectors has found so far, ascending, and infinite for the rest.
pub struct Nearest {
    k: usize,
    rows: usize,
    squared: Vec<f64>,
}

impl From<Lists> for Nearest {
    fn from(Lists { k, lengths, mut squared, .. }: Lists) -> Self {
        for (row, &length) in lengths.iter().enumerate() {
            squared[row * k..][length as usize..k].fill(f64::INFINITY);
        }
        Self { k, rows: lengths.len(), squared }
    }
}

impl Nearest {
    /// Adds rows that have found nothing.
    fn grow_to(&mut self, rows: usize) {
        self.squared.reserve_exact((rows - self.rows) * self.k);
        self.squared.resize(rows * self.k, f64::INFINITY);
        self.rows = rows;
    }

    /// No neighbour of this row is farther.
    fn limit(&self, row: usize) -> f64 {
        self.squared[row * self.k..][..self.k].last().copied().unwrap_or(0.0)
    }

    /// The rows, among one in `stride`, that may have a neighbour within these bounds.
    fn rows_reaching(&self, bounds: &SegmentBounds, vectors: &[f32], stride: usize) -> Vec<u32> {
        let dim = vectors.len() / self.rows.max(1);
        let may_reach = |&row: &usize| bounds.may_reach(&vectors[row * dim..][..dim], self.limit(row).sqrt());
        (0..self.rows)
            .into_par_iter()
            .step_by(stride)
            .with_min_len(4096)
            .filter(may_reach)
            .map(|row| row as u32)
            .collect()
    }

    /// Searches one more index for some rows, which ascend. `note` gets each row, position and squared distance that is within
    /// the row's new limit. `patch_starts` is given if the vectors are consecutive points of an index.
    fn search(
        &mut self,
        context: Context,
        index: &Index,
        (vectors, rows): (&[f32], &[u32]),
        patch_starts: Option<&[usize]>,
        mut note: impl FnMut(u32, u32, f64),
    ) -> Result<()> {
        let (k, dim) = (self.k, context.spec.dim);
        for rows in rows.chunks(NEIGHBOURS_AT_ONCE / k.max(1)).filter(|_| !index.points().is_empty()) {
            let limits = Vec::from_iter(rows.iter().map(|&row| self.limit(row as usize)));
            let mut queries = Vec::with_capacity(rows.len() * dim);
            rows.iter().for_each(|&row| queries.extend_from_slice(&vectors[row as usize * dim..][..dim]));
            let lists = context.search(|stop| match patch_starts {
                Some(starts) => {
                    let place = |&start: &usize| rows.partition_point(|&row| (row as usize) < start);
                    let starts = within(starts.iter().map(place), 0..rows.len());
                    index.neighbours_of_arranged(&queries, &starts, &limits, k, stop)
                }
                None => index.neighbours_of(&queries, &limits, k, stop),
            })?;
            for (at, &row) in rows.iter().enumerate() {
                let ((positions, distances), own) =
                    (lists.row(at), &mut self.squared[row as usize * k..][..k]);
                for (&position, &squared) in positions.iter().zip(distances) {
                    // One that ties with the last may still win by its id.
                    if squared <= own[k - 1] {
                        let place = own[..k - 1].partition_point(|&known| known <= squared);
                        own.copy_within(place..k - 1, place + 1);
                        own[place] = squared;
                        note(row, position, squared);
                    }
                }
            }
        }
        Ok(())
    }

    /// The code of each row's limit.
    pub fn radii(&self) -> Radii {
        Radii((0..self.rows).map(|row| code_above(self.limit(row).sqrt())).collect())
    }
}
