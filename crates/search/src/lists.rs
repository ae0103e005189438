//! Neighbour lists, one row for each query.

/// Row `q` occupies `[q * k .. q * k + lengths[q]]`, ascending by (squared distance, id).
///
/// `positions` index [`Index::points`](crate::Index::points), and `squared` holds the contract's
/// exact values. A row takes `4 + 12 * k` bytes, whatever its length.
#[derive(Clone, Debug, PartialEq)]
pub struct Lists {
    pub k: usize,
    pub lengths: Vec<u32>,
    pub positions: Vec<u32>,
    pub squared: Vec<f64>,
}

impl Lists {
    /// `rows` rows of length 0. Their pages cost nothing until they are written.
    pub fn empty(rows: usize, k: usize) -> Self {
        Self { k, lengths: vec![0; rows], positions: vec![0; rows * k], squared: vec![0.0; rows * k] }
    }

    /// The positions and squared distances of one query's neighbours.
    #[inline]
    pub fn row(&self, query: usize) -> (&[u32], &[f64]) {
        let range = query * self.k..query * self.k + self.lengths[query] as usize;
        (&self.positions[range.clone()], &self.squared[range])
    }
}
