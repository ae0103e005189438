//! Neighbour lists, one row for each query.

use std::sync::{Mutex, MutexGuard};

use crate::simd::specialised;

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

/// Rows in a [`Stripe`].
const STRIPE: usize = 256;

/// A run of rows with a lock of its own, so that threads can fill lists in any order.
pub(crate) struct Stripe<'a> {
    lengths: &'a mut [u32],
    positions: &'a mut [u32],
    squared: &'a mut [f64],
}

impl Lists {
    pub(crate) fn stripes(&mut self) -> Vec<Mutex<Stripe<'_>>> {
        let entries =
            self.positions.chunks_mut(STRIPE * self.k).zip(self.squared.chunks_mut(STRIPE * self.k));
        let stripes = self.lengths.chunks_mut(STRIPE).zip(entries);
        stripes
            .map(|(lengths, (positions, squared))| Mutex::new(Stripe { lengths, positions, squared }))
            .collect()
    }
}

/// One thread's way into the stripes. It keeps the last one locked, as rows often come in runs.
pub(crate) struct RowWriter<'a, 'b> {
    k: usize,
    stripes: &'b [Mutex<Stripe<'a>>],
    held: Option<(usize, MutexGuard<'b, Stripe<'a>>)>,
}

impl<'a, 'b> RowWriter<'a, 'b> {
    pub fn new(k: usize, stripes: &'b [Mutex<Stripe<'a>>]) -> Self {
        Self { k, stripes, held: None }
    }

    /// Sets a row to the first `k` of the given neighbours.
    #[inline(always)]
    pub fn write(&mut self, row: u32, positions: &[u32], squared: &[f64]) {
        let (number, row, length) =
            (row as usize / STRIPE, row as usize % STRIPE, positions.len().min(self.k));
        // Letting go first means that no thread ever waits while it holds a lock.
        self.held.take_if(|held| held.0 != number);
        let lock = || (number, self.stripes[number].lock().expect("no writer panics"));
        let stripe = &mut self.held.get_or_insert_with(lock).1;
        stripe.lengths[row] = length as u32;
        // For the tuned k, copies of a known size need no call.
        specialised!(length in [20], {
            stripe.positions[row * self.k..][..length].copy_from_slice(&positions[..length]);
            stripe.squared[row * self.k..][..length].copy_from_slice(&squared[..length]);
        })
    }
}
