//! Another region's points at their receiver, and their form between its tasks.
//!
//! A helper with a whole copy must hand them back, and that counts as replication, so their vectors are stored as tightly as
//! they can be. A job that has scouts, or only one worker, keeps them at home, in a form that is several times quicker.

use kestrel_codec::{
    Grid, pack, read_ids, read_lists, read_numbers, read_sketches, unpack, write_ids, write_lists,
    write_numbers, write_sketches,
};
use kestrel_search::Index;
use kestrel_task::messages::{
    CandidateLists, Code, ExpectedDistances, Identities, RemotePoint, RemotePoints,
};
use kestrel_task::{JobSpec, Layout};

use super::stash::{stash, unstash};
use crate::ragged::Ragged;
use crate::region::{Segment, copies};

/// Remote points as they are known so far.
#[derive(Default)]
pub struct Incoming {
    /// The centres of their sketches, row by row.
    pub coords: Vec<f32>,
    /// All else about each.
    pub points: Vec<RemotePoint>,
    /// Their candidates in each of the receiver's segments. Empty until they have been searched for.
    pub lanes: Vec<Shortlists>,
    /// Once they are whole, the ids of each one that is wanted.
    pub ids: Ragged<u64>,
    /// Once they have been completed, what their sender expects of the answers.
    pub expected: ExpectedDistances,
}

/// The positions of each remote point's candidates in one segment.
#[derive(Default)]
pub struct Shortlists {
    positions: Ragged<u32>,
    /// False where there were too many to keep.
    are_known: Vec<bool>,
}

impl Shortlists {
    /// Adds the next point's.
    #[inline]
    pub fn push(&mut self, positions: Option<impl IntoIterator<Item = u32>>) {
        self.are_known.push(positions.is_some());
        match positions {
            Some(positions) => self.positions.push(positions),
            None => self.positions.push([]),
        }
    }

    /// `None` if the point must be searched for.
    #[inline]
    pub fn of(&self, at: usize) -> Option<&[u32]> {
        self.are_known[at].then(|| self.positions.row(at))
    }

    fn store(self) -> CandidateLists {
        let counts = (0..self.are_known.len()).map(|at| self.of(at).map_or(0, |list| list.len() as u32 + 1));
        CandidateLists {
            counts: write_numbers(&Vec::from_iter(counts)),
            positions: self.positions.into_values(),
        }
    }

    /// Their counts and their positions, as a scout hands them back.
    pub fn pack(self) -> (Vec<u8>, Vec<u8>) {
        let lengths = Vec::from_iter((0..self.are_known.len()).map(|at| self.positions.row(at).len() as u32));
        let CandidateLists { counts, positions } = self.store();
        (counts, write_lists(&lengths, &positions))
    }

    /// Undoes [`Self::pack`] for `count` points. `None` unless each list ascends, and has only first copies of the index.
    pub fn unpack(counts: &[u8], positions: &[u8], count: usize, index: &Index) -> Option<Self> {
        let lengths =
            Vec::from_iter(read_numbers(counts, count)?.into_iter().map(|count| count.saturating_sub(1)));
        let (positions, mut lists) = (read_lists(positions, &lengths)?, Self::default());
        index.are_first_copies(&positions).then_some(())?;
        lists.load(&CandidateLists { counts: counts.to_vec(), positions }, count).map(|()| lists)
    }

    fn load(&mut self, stored: &CandidateLists, count: usize) -> Option<()> {
        let counts = read_numbers(&stored.counts, count)?;
        self.are_known.extend(counts.iter().map(|&count| count > 0));
        self.positions.extend(counts.iter().map(|&count| count.saturating_sub(1) as usize), &stored.positions)
    }
}

/// Whether the sketches that wait for a later pass are stored in a quick code, and not a short one. That is so where no other node runs `match`.
fn is_stashed(spec: &JobSpec, layout: Layout) -> bool {
    layout.has_scouts() || spec.workers == 1
}

impl Incoming {
    /// The candidates of the point `at` in one segment, unless it must be searched for there.
    #[inline]
    pub fn candidates(&self, lane: u32, at: usize) -> Option<&[u32]> {
        self.lanes.get(lane as usize)?.of(at)
    }

    /// Frees the candidates in one segment, once a pass has tested them.
    pub fn forget_candidates(&mut self, lane: u32) {
        drop(self.lanes.get_mut(lane as usize).map(std::mem::take));
    }

    /// Whether each point has a candidate in some segment, or may have one.
    pub fn survivors(&self) -> Vec<bool> {
        let survives = |at| self.lanes.iter().any(|lists| lists.of(at).is_none_or(|list| !list.is_empty()));
        (0..self.points.len()).map(survives).collect()
    }

    /// The flagged points, without ids.
    pub fn select(&self, dim: usize, flags: &[bool]) -> Self {
        let chosen = || (0..self.points.len()).filter(|&at| flags[at]);
        let select = |lists: &Shortlists| {
            let mut selected = Shortlists::default();
            chosen().for_each(|at| selected.push(lists.of(at).map(|list| list.iter().copied())));
            selected
        };
        let mut coords = Vec::with_capacity(chosen().count() * dim);
        chosen().for_each(|at| coords.extend_from_slice(&self.coords[at * dim..][..dim]));
        let points = chosen().map(|at| self.points[at]).collect();
        Self { coords, points, lanes: self.lanes.iter().map(select).collect(), ..Self::default() }
    }

    /// Each run of points on one grid, with their vectors.
    pub fn runs(&self, dim: usize) -> impl Iterator<Item = (&[RemotePoint], &[f32])> {
        let mut rest = &self.coords[..];
        let runs = self.points.chunk_by(|a, b| a.grid == b.grid);
        runs.map(move |run| (run, rest.split_off(..run.len() * dim).expect("each has a vector")))
    }

    /// The form in which a later task gets them.
    pub fn store(self, Segment { context, layout, .. }: Segment) -> RemotePoints {
        let dim = context.spec.dim;
        let write = |(run, coords): (&[RemotePoint], _)| match run[0].grid {
            Some(exponent) if is_stashed(context.spec, layout) => stash(dim, exponent, coords),
            grid => write_vectors(dim, grid, coords),
        };
        let vectors = self.runs(dim).map(write).map(Code).collect();
        RemotePoints {
            points: self.points,
            vectors,
            lanes: self.lanes.into_iter().map(Shortlists::store).collect(),
        }
    }

    /// Joins what [`Incoming::store`] made of some parts. `None` if one is malformed.
    ///
    /// One sender's candidates can be the largest thing that a task holds, so their room is made at once, and never copied.
    pub fn load(segment: Segment, parts: Vec<RemotePoints>) -> Option<Self> {
        let (count, mut incoming) = (parts.iter().map(|part| part.points.len()).sum(), Self::default());
        incoming.coords.reserve_exact(count * segment.context.spec.dim);
        incoming.points.reserve_exact(count);
        incoming.lanes.resize_with(parts.first().map_or(0, |part| part.lanes.len()), Shortlists::default);
        for (lane, lists) in incoming.lanes.iter_mut().enumerate() {
            let stored = parts.iter().filter_map(|part| part.lanes.get(lane));
            lists.positions.reserve(count, stored.map(|stored| stored.positions.len()).sum());
        }
        parts.into_iter().try_for_each(|part| incoming.append(segment, part)).map(|()| incoming)
    }

    fn append(&mut self, Segment { context, layout, .. }: Segment, stored: RemotePoints) -> Option<()> {
        (stored.lanes.len() == self.lanes.len()).then_some(())?;
        let (dim, mut vectors) = (context.spec.dim, stored.vectors.iter());
        for run in stored.points.chunk_by(|a, b| a.grid == b.grid) {
            let start = self.coords.len();
            self.coords.resize(start + run.len() * dim, 0.0);
            let (Code(bytes), coords) = (vectors.next()?, &mut self.coords[start..]);
            match run[0].grid {
                Some(exponent) if is_stashed(context.spec, layout) => unstash(bytes, dim, exponent, coords)?,
                grid => read_vectors(bytes, dim, grid, coords)?,
            }
        }
        for (lists, lane) in self.lanes.iter_mut().zip(&stored.lanes) {
            lists.load(lane, stored.points.len())?;
        }
        self.points.extend(stored.points);
        Some(())
    }

    /// Gives the wanted points their ids. `None` if those are malformed.
    pub fn identify(&mut self, identities: &Identities) -> Option<()> {
        let repeats =
            read_numbers(&identities.repeats, self.points.iter().filter(|point| point.is_wanted).count())?;
        let ids = read_ids(&identities.ids, repeats.iter().map(|&repeats| repeats as usize + 1).sum())?;
        let (mut repeats, mut ids) = (repeats.into_iter(), ids.into_iter());
        for point in &self.points {
            let count = if point.is_wanted { repeats.next()? as usize + 1 } else { 0 };
            self.ids.push(ids.by_ref().take(count));
        }
        Some(())
    }
}

/// The ids of the vectors at these positions, as a message and as they are. Ties go to the lower id, so only a vector's first `k` copies can be
/// a stranger's neighbours.
pub fn write_identities(
    index: &Index,
    k: usize,
    positions: impl Iterator<Item = u32>,
) -> (Identities, Vec<u64>) {
    let (mut repeats, mut ids) = (Vec::new(), Vec::new());
    for copies in positions.map(|position| copies(index, position, k)) {
        repeats.push(copies.len() as u32 - 1);
        ids.extend_from_slice(&index.points().ids[copies]);
    }
    (Identities { repeats: write_numbers(&repeats), ids: write_ids(&ids) }, ids)
}

/// Encodes vectors as sketches on the grid of this exponent, or whole if there is none.
pub fn write_vectors(dim: usize, grid: Option<i8>, coords: &[f32]) -> Vec<u8> {
    match grid {
        Some(exponent) => write_sketches(dim, Grid { exponent }, coords),
        None => pack(dim, coords.chunks_exact(dim)),
    }
}

/// Undoes [`write_vectors`]. `None` if the bytes run out.
pub fn read_vectors(bytes: &[u8], dim: usize, grid: Option<i8>, coords: &mut [f32]) -> Option<()> {
    match grid {
        Some(exponent) => read_sketches(bytes, dim, Grid { exponent }, coords),
        None => unpack(bytes, dim, coords),
    }
}
