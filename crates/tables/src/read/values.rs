//! From raw little-endian numbers to finite float32 coordinates.

use kestrel_search::Points;

use crate::Problem;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Float {
    F32,
    F64,
}

impl Float {
    pub(super) fn bytes(self) -> usize {
        match self {
            Float::F32 => 4,
            Float::F64 => 8,
        }
    }
}

/// Appends coordinates to points whose ids are already there.
pub(super) struct Coordinates<'a> {
    points: &'a mut Points,
    float: Float,
    may_round: bool,
    /// The first row to be filled: its place in `points`, and its number in its file.
    start: (usize, u64),
}

impl<'a> Coordinates<'a> {
    pub fn new(points: &'a mut Points, float: Float, may_round: bool, first_row: u64) -> Self {
        let start = (points.coords.len() / points.dim, first_row);
        Self { points, float, may_round, start }
    }

    /// `bytes` need not end with a row.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Problem> {
        let (start, coords) = (self.points.coords.len(), &mut self.points.coords);
        let doubles = || bytes.as_chunks().0.iter().map(|&bytes| f64::from_le_bytes(bytes));
        match self.float {
            Float::F32 => coords.extend(bytes.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes))),
            Float::F64 => coords.extend(doubles().map(|value| value as f32)),
        }
        let added = &coords[start..];
        // A fold has no early exit, so it is vectorised.
        let are_finite = added.iter().fold(true, |all, value| all & value.is_finite());
        let fault = match self.float {
            Float::F32 if are_finite => None,
            Float::F32 => added.iter().map(|&v| f64::from(v)).enumerate().find(|(_, v)| !v.is_finite()),
            Float::F64 => doubles().enumerate().find(|&(at, value)| {
                !added[at].is_finite() || (!self.may_round && f64::from(added[at]) != value)
            }),
        };
        fault.map_or(Ok(()), |(at, value)| Err(self.problem(start + at, value)))
    }

    fn problem(&self, coordinate: usize, value: f64) -> Problem {
        let place = coordinate / self.points.dim;
        let (row, id) = (self.start.1 + (place - self.start.0) as u64, self.points.ids[place]);
        if !value.is_finite() {
            Problem::NotFinite { row, id, value }
        } else if (value as f32).is_infinite() {
            Problem::TooLarge { row, id, value }
        } else {
            Problem::Inexact { row, id, value }
        }
    }
}
