//! Neighbour lists, one row for each query.

use std::sync::{Mutex, MutexGuard};

use crate::simd::specialised;

/// Row `q` occupies `[q * k .. q * k + lengths[q]]`, ascending by (squared distance, id).
///
/// `positions` index [`Index::points`](crate::Index::points), and `squared` holds the contract's
/// exact values. A row takes `4 + 12 * k` bytes, whatever its length.
#[derive(Clone, Debug, PartialEq)]
pub struct Lists {
    /// The most neighbours that a row has room for.
    pub k: usize,
    /// How many each row has.
    pub lengths: Vec<u32>,
    /// Where each neighbour is in the index.
    pub positions: Vec<u32>,
    /// The squared distance to each neighbour.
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

    /// A row's stripe, locked, and its number there.
    #[inline(always)]
    fn lock(&mut self, row: u32) -> (&mut Stripe<'a>, usize) {
        let number = row as usize / STRIPE;
        // Letting go first means that no thread ever waits while it holds a lock.
        self.held.take_if(|held| held.0 != number);
        let lock = || (number, self.stripes[number].lock().expect("no writer panics"));
        (&mut self.held.get_or_insert_with(lock).1, row as usize % STRIPE)
    }

    /// All of a row's room for positions, whatever its length.
    #[inline(always)]
    pub fn positions(&mut self, row: u32) -> &[u32] {
        let k = self.k;
        let (stripe, row) = self.lock(row);
        &stripe.positions[row * k..][..k]
    }

    /// Lets a neighbour that is new to a full row compete for a place. Returns the row's last squared distance.
    #[inline]
    pub fn insert(&mut self, row: u32, position: u32, squared: f64, ids: &[u64]) -> f64 {
        let k = self.k;
        let (stripe, row) = self.lock(row);
        assert_eq!(stripe.lengths[row] as usize, k);
        let (positions, distances) =
            (&mut stripe.positions[row * k..][..k], &mut stripe.squared[row * k..][..k]);
        let rank = |position: u32| (ids[position as usize], position);
        let precedes = |at: usize| {
            squared < distances[at] || squared == distances[at] && rank(position) < rank(positions[at])
        };
        if let Some(place) = (0..k).rev().take_while(|&at| precedes(at)).last() {
            positions.copy_within(place..k - 1, place + 1);
            distances.copy_within(place..k - 1, place + 1);
            (positions[place], distances[place]) = (position, squared);
        }
        distances[k - 1]
    }

    /// Sets a row to the first `k` of the given neighbours.
    #[inline(always)]
    pub fn write(&mut self, row: u32, positions: &[u32], squared: &[f64]) {
        let (k, length) = (self.k, positions.len().min(self.k));
        let (stripe, row) = self.lock(row);
        stripe.lengths[row] = length as u32;
        // For the tuned k, copies of a known size need no call.
        specialised!(length in [20], {
            stripe.positions[row * k..][..length].copy_from_slice(&positions[..length]);
            stripe.squared[row * k..][..length].copy_from_slice(&squared[..length]);
        })
    }
}
