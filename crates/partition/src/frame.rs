//! Local coordinates, in which float32 suffices whatever the offset and scale of the data.

use std::array::from_fn;

use kestrel_search::Points;

use crate::lanes::{Columns, widely};

/// Local coordinates are clamped here, so that no sum of 4,096 products of two can overflow.
pub(crate) const COORDINATE_MAX: f64 = (1u64 << 40) as f64;

/// The map `x ↦ (x − centre) × scale`.
#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    /// The point that becomes the origin.
    pub centre: Vec<f32>,
    /// The factor that brings typical distances from the centre to about 1.
    pub scale: f64,
}

impl Frame {
    /// Unless clamped, the result is within 2⁻²³ of the exact value relatively, or 2⁻¹⁴⁹ absolutely.
    #[inline(always)]
    fn coordinate(&self, value: f32, centre: f32) -> f32 {
        let local = ((f64::from(value) - f64::from(centre)) * self.scale) as f32;
        local.clamp(-COORDINATE_MAX as f32, COORDINATE_MAX as f32)
    }

    /// Writes the local coordinates of one vector into `local`.
    #[inline(always)]
    pub fn place(&self, vector: &[f32], local: &mut [f32]) {
        let ((vector, vector_rest), (centre, centre_rest)) =
            (vector.as_chunks::<8>(), self.centre.as_chunks::<8>());
        let (local, local_rest) = local.as_chunks_mut::<8>();
        for ((local, vector), centre) in local.iter_mut().zip(vector).zip(centre) {
            *local = from_fn(|at| self.coordinate(vector[at], centre[at]));
        }
        for ((local, &value), &centre) in local_rest.iter_mut().zip(vector_rest).zip(centre_rest) {
            *local = self.coordinate(value, centre);
        }
    }

    /// The local coordinates of these rows, in blocks.
    pub fn place_columns(&self, points: &Points, rows: &[u32]) -> Columns {
        let mut columns = Columns::gather(points.dim, &points.coords, rows);
        widely(
            #[inline(always)]
            || {
                for block in columns.lanes.chunks_exact_mut(points.dim) {
                    for (axis, &centre) in block.iter_mut().zip(&self.centre) {
                        // Without the barrier the compiler vectorises across axes, with gathers.
                        axis.0 = std::hint::black_box(from_fn(|lane| self.coordinate(axis.0[lane], centre)));
                    }
                }
            },
        );
        columns
    }

    /// The local coordinates of these rows, row by row.
    pub fn place_rows(&self, points: &Points, rows: &[u32]) -> Vec<f32> {
        let mut local = vec![0.0; rows.len() * points.dim];
        widely(
            #[inline(always)]
            || {
                for (local, &row) in local.chunks_exact_mut(points.dim).zip(rows) {
                    self.place(points.vector(row as usize), local);
                }
            },
        );
        local
    }
}
