//! Round 1, second half: a region searches itself.
//!
//! A small region does that in one task, `home`, and at once stores the rows of its *settled* points, whose balls touch
//! no other region. A large one runs `index` for each segment and then one `search` for each part, which any idle
//! node can take.

use std::ops::Range;

use kestrel_partition::{Plan, Walk};
use kestrel_search::{Index, Kernel, Lists, Points};
use kestrel_task::messages::{
    PART_RADII, PossibleAnchors, REGION_SAMPLE, Radii, RegionSample, RemoteNeighbours, SEGMENT_MATCHES,
    SETTLED, Settled, Vectors,
};
use kestrel_task::{Kind, Result, TaskOutput};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::exchange::{profile_rows, profile_stride, region_sample_max, send_profiles};
use crate::light::lists_from_leads;
use crate::radius::{FINAL, code_above};
use crate::region::Segment;
use crate::route::read_routed;
use crate::rows::{Group, group_rows, write_groups};
use crate::scores::Anchors;
use crate::{Context, repeats};

/// Another segment is searched for so many neighbours at a time, whose lists take 12 bytes each.
const NEIGHBOURS_AT_ONCE: usize = 2 << 20;

/// The `Home` stage.
pub fn home(context: Context) -> Result<TaskOutput> {
    let plan = Plan::read(context.files)?;
    let Some(index) = build_index(context)? else { return Ok(TaskOutput::default()) };
    let (points, stride) = (index.points(), profile_stride(index.points().len()));
    let (sample, earlier) = (profile_rows(points, stride), settled_earlier(context)?);
    let was_open = earlier.as_ref().map(|settled| kestrel_codec::read_flags(&settled.bits, points.len()));
    let wanted = was_open.clone().map(|mut wanted| {
        sample.iter().for_each(|&row| wanted[row as usize] = true);
        wanted
    });
    let lists = context.search_visibly(&index, |stop| {
        index.self_neighbours(context.spec.list_length(), wanted.as_deref(), stop)
    })?;
    let rows = 0..points.len() as u32;
    if plan.regions() == 1 {
        let (output, anchors) = store_settled(context, points, &lists, &Vec::from_iter(rows), earlier)?;
        if !anchors.is_empty() {
            let bits = kestrel_codec::write_flags(&vec![false; points.len()]);
            SETTLED.write(context.files, [(0, Settled { bits, anchors })])?;
        }
        return Ok(output);
    }

    let mut radii = radii(&lists);
    let sample = RegionSample {
        stride,
        vectors: Vectors(points.select(&sample).coords),
        radii: Radii(sample.iter().map(|&row| radii[row as usize]).collect()),
    };
    send_profiles(context, &plan, &sample, false)?;
    let is_open = was_open.unwrap_or_else(|| find_open(&plan, context.index, points, &radii));
    let (open, settled): (Vec<u32>, Vec<u32>) = rows.partition(|&row| is_open[row as usize]);
    settled.iter().for_each(|&row| radii[row as usize] = FINAL);
    Segment::of(context)?.save_lists(0, &lists, 0, open)?;
    PART_RADII.write(context.files, [(0, Radii(radii))])?;
    let (output, anchors) = store_settled(context, points, &lists, &settled, earlier)?;
    if !settled.is_empty() {
        SETTLED
            .write(context.files, [(0, Settled { bits: kestrel_codec::write_flags(&is_open), anchors })])?;
    }
    drop(lists);
    Segment::of(context)?.save_index(index)?;
    Ok(output)
}

/// The `Index` and `QueryIndex` stages.
pub fn index(context: Context) -> Result<TaskOutput> {
    build_index(context)?.map_or(Ok(()), |index| Segment::of(context)?.save_index(index))?;
    Ok(TaskOutput::default())
}

/// The `Profile` stage. It searches only a sample, so that the borders' rules are chosen while the search goes on.
pub fn profile(context: Context) -> Result<TaskOutput> {
    let (first, dim) = (Segment::of_region(context)?, context.spec.dim);
    let (vectors, stride) = sample_segments(first)?;
    // Each finds itself too.
    let mut nearest = Nearest::unknown(vectors.len() / dim, context.spec.list_length() + 1);
    for segment in first.siblings() {
        nearest.search(context, &*segment.index()?, &vectors, None, |_, _, _| ())?;
    }
    let sample = RegionSample { stride, vectors: Vectors(vectors), radii: nearest.radii() };
    send_profiles(context, &Plan::read(context.files)?, &sample, true)?;
    REGION_SAMPLE.write(context.files, [(0, sample)])?;
    Ok(TaskOutput::default())
}

/// The vectors of a sample of all the region's segments, and how many points each stands for.
///
/// The plan's figure for a task's memory is that of one segment, so the sample is thinned whenever it outgrows its share of one.
fn sample_segments(first: Segment) -> Result<(Vec<f32>, usize)> {
    let dim = first.context.spec.dim;
    let (mut vectors, mut stride, mut largest) = (Vec::new(), None, 0);
    for segment in first.siblings() {
        let index = segment.index()?;
        let points = index.points();
        if points.is_empty() {
            continue;
        }
        // Segments are of about one size, so the first that has any points speaks for all.
        let stride =
            stride.get_or_insert_with(|| profile_stride(points.len() * first.layout.segments as usize));
        let sampled = points.select(&profile_rows(points, *stride)).coords;
        largest = largest.max(points.len());
        drop(index);
        vectors.reserve_exact(sampled.len());
        vectors.extend(sampled);
        while vectors.len() / dim > region_sample_max(largest) {
            vectors = Vec::from_iter(vectors.chunks_exact(dim).step_by(2)).concat();
            *stride *= 2;
        }
    }
    Ok((vectors, stride.unwrap_or(1)))
}

/// The `Search` stage: the neighbours within their region of one part of a segment's positions.
pub fn search(context: Context) -> Result<TaskOutput> {
    let (own, part) = Segment::of_part(context)?;
    let (index, k) = (own.index()?, context.spec.list_length());
    let points = index.points();
    let Range { start, end } = own.positions_of(part, points);
    if start == end {
        return Ok(TaskOutput::default());
    }
    let lists = match lists_from_leads(own, start..end)? {
        Some(lists) => lists,
        None => context.search(|stop| index.self_neighbours_in(start..end, k, None, stop))?,
    };
    own.save_lists(part, &lists, start as u32, Vec::from_iter(start as u32..end as u32))?;
    let mut nearest = Nearest::from(lists);
    if own.layout.segments > 1 {
        let vectors = points.coords[start * points.dim..end * points.dim].to_vec();
        // A part is finished by itself, so it keeps the matches of a vector whose first copy is in the part before.
        let first_copy =
            |row| (row == start || points.is_first_copy(row)).then(|| points.first_copy(row, k) as u32);
        let positions = Vec::from_iter((start..end).map(first_copy));
        let patch_starts = within(index.patch_starts(), start..end);
        drop(index);
        let matches = search_siblings(own, vectors, &patch_starts, &positions, &mut nearest)?;
        SEGMENT_MATCHES.write(context.files, [(part, matches)])?;
    }
    PART_RADII.write(context.files, [(0, nearest.radii())])?;
    Ok(TaskOutput::default())
}

/// Searches the region's other segments, one at a time, and returns what they add to the lists. `positions` has
/// that of each vector which is a first copy. The others share its matches.
fn search_siblings(
    own: Segment,
    vectors: Vec<f32>,
    patch_starts: &[usize],
    positions: &[Option<u32>],
    nearest: &mut Nearest,
) -> Result<RemoteNeighbours> {
    let mut siblings = Vec::from_iter(own.siblings().filter(|other| other.lane != own.lane));
    // Lanes are the leaves of a tree, so those with near numbers tend to be near, and shorten the radii soonest.
    siblings.sort_by_key(|other| other.lane.abs_diff(own.lane));
    let mut found = Vec::new();
    for other in siblings {
        let (index, mut matches) = (other.index()?, Vec::new());
        nearest.search(own.context, &index, &vectors, Some(patch_starts), |row, position, squared| {
            matches.push((row as u32, index.points().ids[position as usize], squared));
        })?;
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
fn within(places: impl Iterator<Item = usize>, range: Range<usize>) -> Vec<usize> {
    places.filter(|place| range.contains(place)).map(|place| place - range.start).collect()
}

/// The `k` smallest squared distances that each of some vectors has found so far, ascending, and infinite for the rest.
struct Nearest {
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
    fn unknown(rows: usize, k: usize) -> Self {
        Self { k, rows, squared: vec![f64::INFINITY; rows * k] }
    }

    /// No neighbour of this row is farther.
    fn limit(&self, row: usize) -> f64 {
        self.squared[row * self.k..][..self.k].last().copied().unwrap_or(0.0)
    }

    /// Searches one more index. `note` gets each row, position and squared distance that is within the row's new limit.
    /// `patch_starts` is given if the vectors are consecutive points of an index.
    fn search(
        &mut self,
        context: Context,
        index: &Index,
        vectors: &[f32],
        patch_starts: Option<&[usize]>,
        mut note: impl FnMut(usize, u32, f64),
    ) -> Result<()> {
        let (k, dim) = (self.k, context.spec.dim);
        let step = NEIGHBOURS_AT_ONCE / k.max(1);
        for first in (0..self.rows).step_by(step).filter(|_| !index.points().is_empty()) {
            let rows = first..self.rows.min(first + step);
            let limits = Vec::from_iter(rows.clone().map(|row| self.limit(row)));
            let vectors = &vectors[rows.start * dim..rows.end * dim];
            let lists = context.search(|stop| {
                match patch_starts.map(|starts| within(starts.iter().copied(), rows.clone())) {
                    Some(starts) => index.neighbours_of_arranged(vectors, &starts, &limits, k, stop),
                    None => index.neighbours_of(vectors, &limits, k, stop),
                }
            })?;
            for row in rows {
                let ((positions, distances), own) =
                    (lists.row(row - first), &mut self.squared[row * k..][..k]);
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

    fn radii(&self) -> Radii {
        Radii((0..self.rows).map(|row| code_above(self.limit(row).sqrt())).collect())
    }
}

/// Indexes the segment's points, and answers the shards that kept duplicates back. `None` if it has no points.
pub fn build_index(context: Context) -> Result<Option<Index>> {
    let (points, leaders) = read_routed(context)?;
    if points.is_empty() {
        return Ok(None);
    }
    let index = context.search(|stop| Index::build_with(points, Kernel::chosen(), stop))?;
    repeats::reply(context, index.points(), &leaders)?;
    Ok(Some(index))
}

/// The code of each list's radius, which is infinite while the list is short. Equal vectors share a region, so a
/// list that is all at distance zero is final.
fn radii(lists: &Lists) -> Vec<u32> {
    let radius = |row: usize| match lists.row(row).1 {
        squared if squared.len() < lists.k => code_above(f64::INFINITY),
        squared => squared.last().map_or(FINAL, |last| code_above(last.sqrt())),
    };
    (0..lists.lengths.len()).into_par_iter().with_min_len(4096).map(radius).collect()
}

/// Whether each point's ball may touch another region.
fn find_open(plan: &Plan, region: u32, points: &Points, radii: &[u32]) -> Vec<bool> {
    let is_open = |walk: &mut Walk, (row, &radius): (usize, &u32)| {
        radius != FINAL
            && walk.reaches_any(points.vector(row), crate::radius::length(radius), &(region..region + 1))
    };
    radii
        .par_iter()
        .enumerate()
        .with_min_len(2048)
        .map_init(|| Walk::new(plan, points.dim), is_open)
        .collect()
}

/// When a region is redone but its settled rows survive on two hosts, only its open points need a search.
/// That is what makes a late failure cheap. `None` means search them all.
fn settled_earlier(context: Context) -> Result<Option<Settled>> {
    if context.files.wants(Kind::HomeRows) {
        return Ok(None);
    }
    SETTLED.read_one(context.files, 0)
}

/// Stores the settled `rows`, and finds the possible anchors among them, unless an `earlier` attempt has.
fn store_settled(
    context: Context,
    points: &Points,
    lists: &Lists,
    rows: &[u32],
    earlier: Option<Settled>,
) -> Result<(TaskOutput, PossibleAnchors)> {
    if let Some(settled) = earlier {
        return Ok((TaskOutput::default(), settled.anchors));
    }
    let anchors = Anchors::new(context);
    let note = |group: &Group, rows: &[u32]| anchors.note_indexed(group, &points.ids, points, rows);
    let output = store_rows(context, Kind::HomeRows, &points.ids, points, lists, rows, note)?;
    Ok((output, anchors.finish()))
}

/// Stores the lists of `rows`, which no other region can change. Each row of `lists` belongs to one of `ids`.
/// `note` sees each group with its rows, even if the file is not wanted.
pub fn store_rows(
    context: Context,
    kind: Kind,
    ids: &[u64],
    points: &Points,
    lists: &Lists,
    rows: &[u32],
    note: impl Fn(&Group, &[u32]) + Sync,
) -> Result<TaskOutput> {
    let groups = Vec::from_iter(rows.chunks(group_rows(lists.k)));
    let fill = |rows: &&[u32]| {
        let mut group = Group::with_capacity(rows.len(), lists.k, context.spec.metric);
        for &row in *rows {
            let (positions, squared) = lists.row(row as usize);
            group.push(ids[row as usize], lists.k, squared.iter().copied().zip(positions.iter().copied()));
        }
        note(&group, rows);
        group
    };
    if !context.files.wants(kind) {
        groups.par_iter().for_each(|rows| drop(fill(rows)));
    }
    write_groups(context, kind, &points.ids, &groups, fill)
}
