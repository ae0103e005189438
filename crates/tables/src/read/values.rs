//! From raw little-endian numbers to finite float32 coordinates.

use half::f16;
use kestrel_search::Points;

use crate::Problem;

/// The type of the numbers in an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Element {
    /// `int8`.
    I8,
    /// `uint8`.
    U8,
    /// `int32`, which is also how Parquet stores narrower integers.
    I32,
    /// `int64`.
    I64,
    /// `uint32`.
    U32,
    /// `uint64`.
    U64,
    /// IEEE half precision.
    F16,
    /// `float32`, the engine's own type.
    F32,
    /// `float64`.
    F64,
}

impl Element {
    pub(super) fn bytes(self) -> usize {
        match self {
            Self::I8 | Self::U8 => 1,
            Self::F16 => 2,
            Self::I32 | Self::U32 | Self::F32 => 4,
            Self::I64 | Self::U64 | Self::F64 => 8,
        }
    }
}

/// A number that float32 may not hold.
struct Wide {
    rounded: f32,
    is_exact: bool,
    /// What an error calls it.
    shown: f64,
}

impl Wide {
    fn of_float(value: f64) -> Self {
        Self { rounded: value as f32, is_exact: f64::from(value as f32) == value, shown: value }
    }

    /// By way of float64 it would be rounded twice, and might miss the nearest float32.
    fn of_integer(value: i128) -> Self {
        let rounded = value as f32;
        Self { rounded, is_exact: rounded as i128 == value, shown: value as f64 }
    }
}

/// Appends coordinates to points whose ids are already there.
pub(super) struct Coordinates<'a> {
    points: &'a mut Points,
    element: Element,
    may_round: bool,
    /// The first row to be filled: its place in `points`, and its number in its file.
    start: (usize, u64),
}

impl<'a> Coordinates<'a> {
    pub fn new(points: &'a mut Points, element: Element, may_round: bool, first_row: u64) -> Self {
        let start = (points.coords.len() / points.dim, first_row);
        Self { points, element, may_round, start }
    }

    /// `bytes` need not end with a row.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Problem> {
        match self.element {
            Element::I8 => self.append_narrow(bytes, |bytes| i8::from_le_bytes(bytes).into()),
            Element::U8 => self.append_narrow(bytes, |bytes| u8::from_le_bytes(bytes).into()),
            Element::F16 => self.append_narrow(bytes, |bytes| f16::from_le_bytes(bytes).to_f32_const()),
            Element::F32 => self.append_narrow(bytes, f32::from_le_bytes),
            Element::F64 => self.append_wide(bytes, |bytes| Wide::of_float(f64::from_le_bytes(bytes))),
            Element::I32 => self.append_wide(bytes, |bytes| Wide::of_float(i32::from_le_bytes(bytes).into())),
            Element::I64 => {
                self.append_wide(bytes, |bytes| Wide::of_integer(i64::from_le_bytes(bytes).into()))
            }
            Element::U32 => self.append_wide(bytes, |bytes| Wide::of_float(u32::from_le_bytes(bytes).into())),
            Element::U64 => {
                self.append_wide(bytes, |bytes| Wide::of_integer(u64::from_le_bytes(bytes).into()))
            }
        }
    }

    /// For the types that float32 always holds.
    fn append_narrow<const N: usize>(
        &mut self,
        bytes: &[u8],
        read: impl Fn([u8; N]) -> f32,
    ) -> Result<(), Problem> {
        let (start, coords) = (self.points.coords.len(), &mut self.points.coords);
        coords.extend(bytes.as_chunks().0.iter().map(|&bytes| read(bytes)));
        // A fold has no early exit, so it is vectorised.
        if coords[start..].iter().fold(true, |all, value| all & value.is_finite()) {
            return Ok(());
        }
        let at = (start..).find(|&at| !coords[at].is_finite()).expect("the fold saw one");
        Err(self.problem(at, self.points.coords[at].into()))
    }

    /// For the others.
    fn append_wide<const N: usize>(
        &mut self,
        bytes: &[u8],
        read: impl Fn([u8; N]) -> Wide,
    ) -> Result<(), Problem> {
        let (start, coords) = (self.points.coords.len(), &mut self.points.coords);
        let values = || bytes.as_chunks().0.iter().map(|&bytes| read(bytes));
        coords.extend(values().map(|wide| wide.rounded));
        let fault = (start..)
            .zip(values())
            .find(|(_, wide)| !wide.rounded.is_finite() || !(self.may_round || wide.is_exact));
        fault.map_or(Ok(()), |(at, wide)| Err(self.problem(at, wide.shown)))
    }

    fn problem(&self, coordinate: usize, value: f64) -> Problem {
        let place = coordinate / self.points.dim;
        let (row, id) = (self.start.1 + (place - self.start.0) as u64, self.points.ids[place].into());
        if !value.is_finite() {
            Problem::NotFinite { row, id, value }
        } else if (value as f32).is_infinite() {
            Problem::TooLarge { row, id, value }
        } else {
            Problem::Inexact { row, id, value }
        }
    }
}

/// Turns the points from `first` on into the contract's unit vectors: each is divided in f64 by the root of its squares,
/// summed in index order. No float32 overflows or underflows there. `first_row` is the number of that point in its file.
///
/// With `keeps_units`, a vector whose length is 1 but for its rounding stays. To scale it again could move its last bits.
pub(super) fn normalise(
    points: &mut Points,
    first: usize,
    first_row: u64,
    keeps_units: bool,
) -> Result<(), Problem> {
    let vectors = points.coords[first * points.dim..].chunks_exact_mut(points.dim);
    for ((vector, &id), row) in vectors.zip(&points.ids[first..]).zip(first_row..) {
        let norm = vector.iter().fold(0.0, |sum, &x| sum + f64::from(x) * f64::from(x)).sqrt();
        if norm == 0.0 {
            return Err(Problem::ZeroVector { row, id: id.into() });
        }
        if !keeps_units || (norm - 1.0).abs() > f64::from(f32::EPSILON) {
            vector.iter_mut().for_each(|x| *x = (f64::from(*x) / norm) as f32);
        }
    }
    Ok(())
}

/// As [`normalise`], for one float64 vector. `None` if it is zero.
///
/// Where its squares could overflow or underflow, it is first scaled by a power of two, which keeps its direction.
pub(super) fn unit_vector(vector: &[f64]) -> Option<impl Iterator<Item = f32>> {
    let scale = match vector.iter().fold(0.0, |largest, x| x.abs().max(largest)) {
        0.0 => return None,
        ..1e-120 => 2f64.powi(600),
        1e120.. => 2f64.powi(-600),
        _ => 1.0,
    };
    let norm = vector.iter().fold(0.0, |sum, x| sum + (scale * x) * (scale * x)).sqrt();
    Some(vector.iter().map(move |x| (scale * x / norm) as f32))
}
