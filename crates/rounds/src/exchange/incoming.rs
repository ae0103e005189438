//! Another region's points at their receiver, and their form between its tasks.
//!
//! They are stored as tightly as they were sent, since a node that took a part must hand them back, and that counts as replication.

use kestrel_codec::{
    Grid, pack, read_sketches, read_wide_numbers, unpack, write_sketches, write_wide_numbers,
};
use kestrel_task::messages::{Candidates, RemotePoint};

/// Remote points as they are known so far.
#[derive(Default)]
pub struct Incoming {
    /// The centres of their sketches, row by row.
    pub coords: Vec<f32>,
    /// All else about each.
    pub points: Vec<RemotePoint>,
    /// The positions of their candidates, end to end.
    pub candidates: Vec<u32>,
}

impl Incoming {
    /// The form in which a later task gets them.
    pub fn store(self, dim: usize) -> Candidates {
        let mut rest = &self.coords[..];
        let write = |run: &[RemotePoint]| {
            write_vectors(dim, run[0].grid, rest.split_off(..run.len() * dim).expect("each has a vector"))
        };
        let vectors = self.points.chunk_by(|a, b| a.grid == b.grid).map(write).collect();
        let step = |last: &mut u32, &position: &u32| {
            let step = position.wrapping_sub(std::mem::replace(last, position)) as i32;
            Some(u64::from((step << 1 ^ step >> 31) as u32))
        };
        let steps = write_wide_numbers(&Vec::from_iter(self.candidates.iter().scan(0, step)));
        Candidates { points: self.points, vectors, steps }
    }

    /// Appends what [`Incoming::store`] made. `None` if it is malformed.
    pub fn load(&mut self, dim: usize, stored: Candidates) -> Option<()> {
        let mut vectors = stored.vectors.iter();
        for run in stored.points.chunk_by(|a, b| a.grid == b.grid) {
            let start = self.coords.len();
            self.coords.resize(start + run.len() * dim, 0.0);
            read_vectors(vectors.next()?, dim, run[0].grid, &mut self.coords[start..])?;
        }
        let count = stored.points.iter().map(|point| point.candidates.unwrap_or(0) as usize).sum();
        self.candidates.extend(read_wide_numbers(&stored.steps, count)?.into_iter().scan(
            0u32,
            |position, step| {
                *position = position.wrapping_add((step >> 1) as u32 ^ (step as u32 & 1).wrapping_neg());
                Some(*position)
            },
        ));
        self.points.extend(stored.points);
        Some(())
    }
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
