//! The home lists of a segment's open points: how the search stores them, and how the closing stages read them, a part at a time.
//!
//! A list is its neighbours' positions. To measure them again takes a cache miss for each, in each of three stages. So
//! where no helper ever hands lists back, their distances are stored too, as the float32 values of the result.

use std::ops::Range;

use kestrel_search::{Index, Lists};
use kestrel_task::messages::{HOME_LISTS, HomeLists, RemoteNeighbours, SEGMENT_MATCHES};
use kestrel_task::{Metric, Result};
use rayon::prelude::*;

use crate::pairs::{Pairs, band_of};
use crate::ragged::Ragged;
use crate::region::Segment;

/// The open points that one thread takes at a time.
const CHUNK_ROWS: usize = 1024;

impl Segment<'_> {
    /// Keeps the lists of one part's open `rows`. The first of `lists` is that of position `first`.
    pub fn save_lists(self, part: u32, lists: &Lists, first: u32, rows: Vec<u32>) -> Result<()> {
        let metric = self.context.spec.metric;
        let block = |key: u32| {
            let mut values = Vec::with_capacity(rows.len() * lists.k);
            for (positions, squared) in rows.iter().map(|&row| lists.row((row - first) as usize)) {
                match key == part {
                    true => values.extend_from_slice(positions),
                    false => values.extend(squared.iter().map(|&squared| metric.distance(squared).to_bits())),
                }
            }
            (key, HomeLists { rows: rows.clone(), values })
        };
        let keys = [part].into_iter().chain(self.distances_key(part)).filter(|_| !rows.is_empty());
        HOME_LISTS.write(self.context.files, keys.map(block))
    }

    /// The home lists of each part that has any, in order of position. Each is read when it is reached.
    pub fn open_lists(self) -> impl Iterator<Item = Result<OpenLists>> {
        (0..self.layout.parts).filter_map(move |part| self.read_lists(part, true).transpose())
    }

    /// The same for a task that never calls [`OpenLists::list`].
    pub fn open_distances(self) -> impl Iterator<Item = Result<OpenLists>> {
        (0..self.layout.parts).filter_map(move |part| self.read_lists(part, false).transpose())
    }

    fn read_lists(self, part: u32, needs_positions: bool) -> Result<Option<OpenLists>> {
        let (files, distances_key) = (self.context.files, self.distances_key(part));
        let read = |key: Option<u32>| key.map_or(Ok(None), |key| HOME_LISTS.read_one(files, key));
        let positions = read((needs_positions || distances_key.is_none()).then_some(part))?;
        let (rows, positions, distances) = match (positions, read(distances_key)?) {
            (Some(lists), stored) => (lists.rows, lists.values, stored.map(|stored| stored.values)),
            (None, Some(stored)) => (stored.rows, Vec::new(), Some(stored.values)),
            (None, None) => return Ok(None),
        };
        let siblings = if self.layout.segments > 1 || self.holds_queries {
            SEGMENT_MATCHES.read_one(files, part)?
        } else {
            None
        };
        Ok(Some(OpenLists {
            length: distances.as_ref().unwrap_or(&positions).len() / rows.len(),
            rows,
            positions,
            distances,
            metric: self.context.spec.metric,
            siblings: siblings.unwrap_or_default(),
        }))
    }

    /// The key of a part's distances, if the job stores them.
    fn distances_key(self, part: u32) -> Option<u32> {
        self.layout.has_scouts().then_some(self.layout.parts + part)
    }
}

/// The home lists of one part's open points.
pub struct OpenLists {
    rows: Vec<u32>,
    /// How many neighbours each list has.
    length: usize,
    positions: Vec<u32>,
    /// The bits of the neighbours' distances, if they were stored.
    distances: Option<Vec<u32>>,
    metric: Metric,
    /// Their neighbours in the region's other segments.
    pub siblings: RemoteNeighbours,
}

/// What a caller needs of a squared distance, which may then be made from a stored float32.
#[derive(Clone, Copy, PartialEq)]
pub enum Accuracy {
    /// It rounds to the same float32 as the true one.
    Rounded,
    /// It is at least the true one.
    UpperBound,
}

impl OpenLists {
    /// The open points' positions, ascending.
    pub fn rows(&self) -> &[u32] {
        &self.rows
    }

    /// The places of the open points, in ranges for threads to share.
    pub fn chunks(&self) -> impl IndexedParallelIterator<Item = Range<usize>> {
        let count = self.rows.len();
        (0..count).into_par_iter().step_by(CHUNK_ROWS).map(move |first| first..count.min(first + CHUNK_ROWS))
    }

    /// Groups by position those pairs that belong to this part, or to the `before` positions ahead of it. `value` gets
    /// the number of a pair's source and its place there. The [`Self::siblings`] are one more source, after the others.
    pub fn group<T: Copy + Default>(
        &self,
        before: usize,
        sources: &[Pairs],
        value: impl Fn(usize, usize) -> T + Copy,
    ) -> ByPosition<T> {
        let (first, last) = (self.rows[0].saturating_sub(before as u32), self.rows[self.rows.len() - 1]);
        let bands = band_of(first)..band_of(last) + 1;
        let places = Vec::from_iter(sources.iter().map(|pairs| pairs.places(bands.clone())));
        let in_band = |band: usize| {
            sources.iter().zip(&places).enumerate().flat_map(move |(source, (pairs, places))| {
                pairs.positions(places[band].clone()).map(move |(position, at)| (position, (source, at)))
            })
        };
        let siblings =
            self.siblings.pairs.iter().enumerate().map(|(at, pair)| (pair[0], (sources.len(), at)));
        let ours = ((0..bands.len()).flat_map(in_band).chain(siblings))
            .filter(|(position, _)| (first..=last).contains(position))
            .map(|(position, key)| (position - first, key));
        let values = Ragged::grouped((last + 1 - first) as usize, ours, |(source, at)| value(source, at));
        ByPosition { first, values }
    }

    /// The positions of the neighbours of the open point `at`, nearest first. `squared` becomes their squared distances,
    /// or values that round to the same float32 and compare with each of the squared distances in `rivals` as those do.
    ///
    /// Rounding is monotone, so two distances that differ as float32 values are ranked rightly by any stand-ins that round alike.
    pub fn list(
        &self,
        at: usize,
        index: &Index,
        mut rivals: impl Iterator<Item = f64>,
        squared: &mut Vec<f64>,
    ) -> &[u32] {
        squared.clear();
        match self.stored(at) {
            Some(stored) if !rivals.any(|rival| stored.contains(&self.metric.distance(rival).to_bits())) => {
                squared.extend(stored.iter().map(|&bits| self.metric.squared(f32::from_bits(bits))));
            }
            _ => index.squared_distances(
                index.points().vector(self.rows[at] as usize),
                self.neighbours(at),
                squared,
            ),
        }
        self.neighbours(at)
    }

    /// Takes the far end of that list, until `is_enough` says so of the count and of the least squared distance so far.
    /// `squared` becomes those distances, in no order. Returns how many nearer neighbours were left out.
    #[inline]
    pub fn far_end(
        &self,
        at: usize,
        index: &Index,
        accuracy: Accuracy,
        squared: &mut Vec<f64>,
        is_enough: impl Fn(usize, f64) -> bool,
    ) -> usize {
        squared.clear();
        if let Some(stored) = self.stored(at) {
            for distance in stored.iter().rev().copied().map(f32::from_bits) {
                let next = self.metric.squared(if accuracy == Accuracy::UpperBound {
                    distance.next_up()
                } else {
                    distance
                });
                squared.push(next);
                if is_enough(squared.len(), next) {
                    break;
                }
            }
        } else {
            // The index measures eight at a time.
            for positions in self.neighbours(at).rchunks(8) {
                index.squared_distances(index.points().vector(self.rows[at] as usize), positions, squared);
                if is_enough(squared.len(), squared[squared.len() - positions.len()]) {
                    break;
                }
            }
        }
        self.length - squared.len()
    }

    /// The positions of the neighbours of the open point `at`, nearest first.
    #[inline]
    pub fn neighbours(&self, at: usize) -> &[u32] {
        &self.positions[at * self.length..][..self.length]
    }

    /// The bits of their distances as the result has them, if those were stored.
    #[inline]
    pub fn stored(&self, at: usize) -> Option<&[u32]> {
        Some(&self.distances.as_ref()?[at * self.length..][..self.length])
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
