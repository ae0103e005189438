//! Points, and the one definition of the distance between two of them.

/// Finite float32 vectors with their ids. `coords` is row-major: `ids.len()` rows of `dim`.
#[derive(Clone, Debug, PartialEq)]
pub struct Points {
    /// The coordinates in a vector: at least one.
    pub dim: usize,
    /// One for each row.
    pub ids: Vec<u64>,
    /// The vectors, end to end.
    pub coords: Vec<f32>,
}

impl Points {
    /// No points yet, with room for `rows`.
    pub fn with_capacity(dim: usize, rows: usize) -> Self {
        Self { dim, ids: Vec::with_capacity(rows), coords: Vec::with_capacity(rows * dim) }
    }

    /// The number of points.
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Whether there is no point.
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// The coordinates of one row.
    #[inline]
    pub fn vector(&self, row: usize) -> &[f32] {
        &self.coords[row * self.dim..][..self.dim]
    }

    /// Appends a point, whose vector must have `dim` coordinates.
    #[inline]
    pub fn push(&mut self, id: u64, vector: &[f32]) {
        debug_assert_eq!(vector.len(), self.dim);
        self.ids.push(id);
        self.coords.extend_from_slice(vector);
    }

    /// Whether a row's vector differs from the one before it. In an index, a vector's copies are adjacent.
    #[inline]
    pub fn is_first_copy(&self, row: usize) -> bool {
        row == 0 || self.vector(row) != self.vector(row - 1)
    }

    /// The first of the adjacent rows that have this row's vector, looking back at most `reach` rows.
    #[inline]
    pub fn first_copy(&self, row: usize, reach: usize) -> usize {
        let earliest = row.saturating_sub(reach);
        (earliest..=row).rfind(|&row| self.is_first_copy(row)).unwrap_or(earliest)
    }

    /// The adjacent rows from this one on that have its vector, and at most `most` of them.
    #[inline]
    pub fn copies(&self, row: usize, most: usize) -> std::ops::Range<usize> {
        let end = self.len().min(row + most);
        row..(row + 1..end).find(|&row| self.is_first_copy(row)).unwrap_or(end)
    }

    /// The given rows, in the given order.
    pub fn select(&self, rows: &[u32]) -> Self {
        let mut chosen = Self::with_capacity(self.dim, rows.len());
        for &row in rows {
            chosen.push(self.ids[row as usize], self.vector(row as usize));
        }
        chosen
    }
}

/// A factor that covers the rounding of a contract distance, which is under 2⁻⁴⁰ at 4,096 dimensions, and that
/// of a few more operations.
pub const ROUND_UP: f64 = 1.0 + 1e-9;

/// The contract's squared distance: summed in index order, in f64, without fused multiply-add.
///
/// Faster arithmetic may discard a candidate, but only this value may rank one.
#[inline]
pub fn squared_distance(a: &[f32], b: &[f32]) -> f64 {
    debug_assert_eq!(a.len(), b.len());
    let mut total = 0.0;
    for (&a, &b) in a.iter().zip(b) {
        let difference = f64::from(a) - f64::from(b);
        total += difference * difference;
    }
    total
}
