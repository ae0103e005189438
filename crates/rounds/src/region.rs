//! What a region keeps from its first round for the later ones: the index, the lists and the radii of each segment.

use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use kestrel_partition::read_layout;
use kestrel_search::{Index, Points};
use kestrel_task::messages::{
    HOME_LISTS, HomeLists, INDEX, IndexSlice, PackedRadii, RemoteNeighbours, SEGMENT_MATCHES, lane_key,
};
use kestrel_task::{Channel, Layout, Result};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::Context;
use crate::radius::unpack_radii;
use crate::ragged::Ragged;

/// The size of a slice of the index, which is all that reading it holds twice.
const SLICE_BYTES: usize = 4 << 20;

/// An index as a worker keeps it between tasks.
struct CachedIndex {
    index: Mutex<Arc<Index>>,
    checksum: OnceLock<u64>,
}

impl CachedIndex {
    fn get(&self) -> Arc<Index> {
        Arc::clone(&self.index.lock().expect("no user panics"))
    }
}

/// One segment of one region, as a task sees it.
#[derive(Clone, Copy)]
pub struct Segment<'a> {
    /// The task.
    pub context: Context<'a>,
    /// How the job is divided.
    pub layout: Layout,
    /// The segment's region.
    pub region: u32,
    /// Its number within that region.
    pub lane: u32,
}

impl<'a> Segment<'a> {
    /// The segment of a task in a stage that has one for each segment.
    pub fn of(context: Context<'a>) -> Result<Self> {
        Ok(Self::numbered(context, read_layout(context.files)?, context.index))
    }

    /// The segment of a task in a stage of parts, and the number of its part.
    pub fn of_part(context: Context<'a>) -> Result<(Self, u32)> {
        let layout = read_layout(context.files)?;
        Ok((Self::numbered(context, layout, context.index / layout.parts), context.index % layout.parts))
    }

    /// The first segment of a task in a stage that has one for each region.
    pub fn of_region(context: Context<'a>) -> Result<Self> {
        Ok(Self { context, layout: read_layout(context.files)?, region: context.index, lane: 0 })
    }

    fn numbered(context: Context<'a>, layout: Layout, number: u32) -> Self {
        Self { context, layout, region: number / layout.segments, lane: number % layout.segments }
    }

    /// Its number among the segments of all regions.
    pub fn number(self) -> u32 {
        self.peer_in(self.region)
    }

    /// The number of the segment that has the same lane in another region. Those two exchange messages.
    pub fn peer_in(self, region: u32) -> u32 {
        region * self.layout.segments + self.lane
    }

    /// Every segment of its region, itself included.
    pub fn siblings(self) -> impl Iterator<Item = Self> {
        (0..self.layout.segments).map(move |lane| Self { lane, ..self })
    }

    /// Stores the index for the region's later tasks, and leaves it in this worker's cache for them.
    pub fn save_index(self, index: Index) -> Result<()> {
        let (points, mut skeleton) = (index.points(), index.skeleton());
        let rows = SLICE_BYTES / (8 + 4 * points.dim) * 9 / 10;
        let slices = points.ids.chunks(rows).zip(points.coords.chunks(rows * points.dim));
        let slice = |(ids, coords): (&[u64], &[f32])| IndexSlice {
            total: points.len(),
            ids: ids.to_vec(),
            coords: coords.to_vec(),
            skeleton: std::mem::take(&mut skeleton),
        };
        INDEX.write(self.context.files, (lane_key(self.lane, 0)..).zip(slices.map(slice)))?;
        self.cached(|| Ok(index)).map(drop)
    }

    /// Its index, which is empty if it has no points.
    pub fn index(self) -> Result<Arc<Index>> {
        Ok(self.cached(|| self.read_index())?.get())
    }

    /// The same, with a checksum of its vectors in their order, by which a light copy names it.
    pub fn index_with_checksum(self) -> Result<(Arc<Index>, u64)> {
        let cached = self.cached(|| self.read_index())?;
        let index = cached.get();
        let checksum = *cached.checksum.get_or_init(|| xxh3_64(bytemuck::cast_slice(&index.points().coords)));
        Ok((index, checksum))
    }

    /// The positions whose home search is that of one part.
    pub fn positions_of(self, part: u32, points: &Points) -> Range<usize> {
        let edge = |part: u32| points.len() * part as usize / self.layout.parts as usize;
        edge(part)..edge(part + 1)
    }

    /// The same, for a task that will not search it and needs memory of its own. Searching leaves tables in an index
    /// that are nearly as large as its points, and those are freed unless another task is using it.
    pub fn unsearched_index(self) -> Result<Arc<Index>> {
        let cached = self.cached(|| self.read_index())?;
        let mut index = cached.index.lock().expect("no user panics");
        if let Some(index) = Arc::get_mut(&mut index) {
            index.free_tables();
        }
        Ok(Arc::clone(&index))
    }

    /// A region has several segments because they do not fit in memory together, so those are read each time.
    fn cached(self, load: impl FnOnce() -> Result<Index>) -> Result<Arc<CachedIndex>> {
        let load = || {
            load().map(|index| CachedIndex { index: Mutex::new(Arc::new(index)), checksum: OnceLock::new() })
        };
        match self.layout.segments {
            1 => self.context.files.cached_as(INDEX.kind, load),
            _ => load().map(Arc::new),
        }
    }

    fn read_index(self) -> Result<Index> {
        let (dim, mut keys) = (self.context.spec.dim, lane_key(self.lane, 0)..);
        let mut next = || INDEX.read_one(self.context.files, keys.next().expect("the range has no end"));
        let Some(IndexSlice { total, mut ids, mut coords, skeleton }) = next()? else {
            return Ok(Index::build(Points::with_capacity(dim, 0)));
        };
        ids.reserve_exact(total - ids.len());
        coords.reserve_exact(total * dim - coords.len());
        while ids.len() < total {
            let slice = next()?.ok_or_else(|| INDEX.malformed())?;
            ids.extend(slice.ids);
            coords.extend(slice.coords);
        }
        Index::restore(Points { dim, ids, coords }, &skeleton).ok_or_else(|| INDEX.malformed())
    }

    /// The code of each position's radius, from a file that is keyed by lane.
    pub fn radii(self, channel: Channel<PackedRadii>, points: &Points) -> Result<Vec<u32>> {
        let radii = channel.read_one(self.context.files, self.lane)?.unwrap_or_default();
        unpack_radii(&radii, points.len()).ok_or_else(|| channel.malformed())
    }

    /// The home lists of each part that has any, in order of position. Each is read when it is reached.
    pub fn open_lists(self) -> impl Iterator<Item = Result<OpenLists>> {
        let (files, has_siblings) = (self.context.files, self.layout.segments > 1);
        let read = move |part| {
            let Some(home) = HOME_LISTS.read_one(files, part)? else { return Ok(None) };
            let siblings = if has_siblings { SEGMENT_MATCHES.read_one(files, part)? } else { None };
            Ok(Some(OpenLists { home, siblings: siblings.unwrap_or_default() }))
        };
        (0..self.layout.parts).filter_map(move |part| read(part).transpose())
    }
}

/// The home lists of one part's open points.
pub struct OpenLists {
    home: HomeLists,
    /// Their neighbours in the region's other segments.
    pub siblings: RemoteNeighbours,
}

impl OpenLists {
    /// The open points' positions, ascending.
    pub fn rows(&self) -> &[u32] {
        &self.home.rows
    }

    /// Groups by position those pairs that belong to this part, or to the `before` positions ahead of it. Each pair of
    /// each of the `sources` begins with a position, and `value` gets its source's number and its place there.
    pub fn group<T: Copy + Default>(
        &self,
        before: usize,
        sources: &[&[[u32; 2]]],
        value: impl Fn(usize, usize) -> T + Copy,
    ) -> ByPosition<T> {
        let rows = self.rows();
        let first = rows[0].saturating_sub(before as u32);
        let count = rows[rows.len() - 1] + 1 - first;
        // Every part looks through all the segment's pairs, which is most of the work.
        let find = |pairs: &&[[u32; 2]]| {
            let mut places = Vec::new();
            for (chunk, start) in pairs.chunks(32).zip((0u32..).step_by(32)) {
                // Most chunks have none, and this test vectorises.
                let is_ours = |pair: &[u32; 2]| pair[0].wrapping_sub(first) < count;
                if chunk.iter().fold(false, |any, pair| any | is_ours(pair)) {
                    let (mut ours, mut length) = ([0; 32], 0);
                    for (pair, place) in chunk.iter().zip(start..) {
                        ours[length] = place;
                        length += usize::from(is_ours(pair));
                    }
                    places.extend_from_slice(&ours[..length]);
                }
            }
            places
        };
        let places: Vec<Vec<u32>> = sources.par_iter().with_max_len(1).map(find).collect();
        let ours = places.iter().enumerate().flat_map(|(source, places)| {
            places
                .iter()
                .map(move |&at| (sources[source][at as usize][0] - first, value(source, at as usize)))
        });
        ByPosition { first, values: Ragged::grouped(count as usize, ours) }
    }

    /// The positions of the neighbours of the open point `at`, nearest first. `squared` becomes their squared distances.
    pub fn list(&self, at: usize, index: &Index, squared: &mut Vec<f64>) -> &[u32] {
        squared.clear();
        index.squared_distances(
            index.points().vector(self.rows()[at] as usize),
            self.neighbours(at),
            squared,
        );
        self.neighbours(at)
    }

    /// Measures the far end of that list, until `is_enough` says so of the count and of the least squared distance so far.
    /// `squared` becomes those distances, in no order. Returns how many nearer neighbours were left out.
    pub fn far_end(
        &self,
        at: usize,
        index: &Index,
        squared: &mut Vec<f64>,
        is_enough: impl Fn(usize, f64) -> bool,
    ) -> usize {
        squared.clear();
        // The index measures eight at a time.
        for positions in self.neighbours(at).rchunks(8) {
            index.squared_distances(index.points().vector(self.rows()[at] as usize), positions, squared);
            if is_enough(squared.len(), squared[squared.len() - positions.len()]) {
                break;
            }
        }
        self.neighbours(at).len() - squared.len()
    }

    fn neighbours(&self, at: usize) -> &[u32] {
        let length = self.home.neighbours.len() / self.home.rows.len();
        &self.home.neighbours[at * length..][..length]
    }
}

/// Values for each of one part's positions.
pub struct ByPosition<T> {
    first: u32,
    values: Ragged<T>,
}

impl<T> ByPosition<T> {
    /// Those of one position.
    #[inline]
    pub fn of(&self, position: u32) -> &[T] {
        self.values.row((position - self.first) as usize)
    }
}
