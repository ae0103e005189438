//! A float64 matrix in memory, read without rounding.

use std::ops::Range;

use bytes::Bytes;
use kestrel_search::{Float64Points, Points};
use kestrel_task::Metric;

use super::{Input, Source};
use crate::read::Element;
use crate::read::id_set::{IDS_IN_MEMORY_MAX, IdSet};
use crate::read::values::unit_vector;
use crate::{Problem, TableError};

/// The search for a value that float32 changes looks at this many at a time.
const SCAN_VALUES: usize = 1 << 15;

/// The bytes of float64 values, at an address that suits them.
#[derive(Clone)]
pub(super) struct Float64Values(Bytes);

impl AsRef<[f64]> for Float64Values {
    fn as_ref(&self) -> &[f64] {
        bytemuck::cast_slice(&self.0)
    }
}

impl Float64Values {
    fn new(bytes: Bytes) -> Self {
        struct Aligned(Vec<f64>);

        impl AsRef<[u8]> for Aligned {
            fn as_ref(&self) -> &[u8] {
                bytemuck::cast_slice(&self.0)
            }
        }

        match bytemuck::try_cast_slice::<u8, f64>(&bytes) {
            Ok(_) => Self(bytes),
            Err(_) => Self(Bytes::from_owner(Aligned(bytemuck::pod_collect_to_vec(&bytes)))),
        }
    }
}

impl Input {
    /// The same rows with their own values, if they are a matrix in memory that would be refused for a value that
    /// float32 changes. Only a search in this process can use that: whatever stores points must go on refusing them.
    pub fn unrounded(&self) -> Option<Self> {
        let Source::Array(array) = &self.parts[0].source else { return None };
        let (bytes, ids) = array.float64_in_memory().filter(|_| !self.options.round_float64)?;
        let values = Float64Values::new(bytes.clone());
        // A fold has no early exit, so it is vectorised.
        let is_changed =
            |values: &[f64]| values.iter().fold(false, |any, &x| any | (f64::from(x as f32) != x));
        values.as_ref().chunks(SCAN_VALUES).any(is_changed).then(|| {
            let ids = ids.map(|ids| (ids.to_vec(), array.id_type));
            let same = Self::from_memory(self.dim, Element::F64, values.0.clone(), ids, &self.options);
            Self { float64: Some(values), ..same.expect("it was opened before") }
        })
    }

    /// Whether only [`Self::read_float64`] gives the points that are to be searched. Unit vectors are always float32.
    pub fn is_float64(&self) -> bool {
        self.float64.is_some() && self.metric() == Metric::Euclidean
    }

    /// As [`Self::read`], for any input. An unrounded matrix is not copied.
    pub fn read_float64(&self, rows: Range<u64>) -> Result<Float64Points, TableError> {
        match self.float64.as_ref().filter(|_| self.is_float64()) {
            Some(values) => self.finite_rows(values, rows),
            None => Ok(Float64Points::from(&self.read(rows)?)),
        }
    }

    /// Fails if an id repeats, without reading any vector.
    pub fn check_ids(&self) -> Result<(), TableError> {
        let pieces = self.cut(self.rows().div_ceil(self.shard_rows_max()));
        let no_room = |error| Problem::NoRoomForIds(error).in_file(std::env::temp_dir().display());
        let ids = IdSet::new(self.rows(), IDS_IN_MEMORY_MAX).map_err(no_room)?;
        pieces.iter().try_for_each(|rows| ids.add(&self.ids(rows.clone())?).map_err(no_room))?;
        ids.find_repeat().map_err(no_room)?.map_or(Ok(()), |id| Err(self.repeated_id(id, &pieces)))
    }

    /// The unit vectors of some rows, each made from its own float64 values.
    pub(super) fn read_directions(
        &self,
        values: &Float64Values,
        rows: Range<u64>,
    ) -> Result<Points, TableError> {
        let Float64Points { dim, ids, coords: wide } = self.finite_rows(values, rows.clone())?;
        let mut coords = Vec::with_capacity(ids.len() * dim);
        for ((vector, &id), row) in (*wide).as_ref().chunks_exact(dim).zip(&ids).zip(rows) {
            let zero = || self.parts[0].blamed(Problem::ZeroVector { row, id: id.into() });
            coords.extend(unit_vector(vector).ok_or_else(zero)?);
        }
        Ok(Points { dim, ids, coords })
    }

    fn finite_rows(&self, values: &Float64Values, rows: Range<u64>) -> Result<Float64Points, TableError> {
        let (dim, row_bytes, ids) = (self.dim, 8 * self.dim, self.ids(rows.clone())?);
        let values =
            Float64Values(values.0.slice(rows.start as usize * row_bytes..rows.end as usize * row_bytes));
        let is_finite = |values: &[f64]| values.iter().fold(true, |all, x| all & x.is_finite());
        if is_finite(values.as_ref()) {
            return Ok(Float64Points { dim, ids, coords: Box::new(values) });
        }
        let at = values.as_ref().iter().position(|x| !x.is_finite()).expect("the scan saw one");
        let (row, id, value) = (rows.start + (at / dim) as u64, ids[at / dim], values.as_ref()[at]);
        Err(self.parts[0].blamed(Problem::NotFinite { row, id: id.into(), value }))
    }
}
