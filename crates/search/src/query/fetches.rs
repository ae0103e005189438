//! Prefetching a few cache lines at a time.
//!
//! A core can wait for only a dozen or two lines at once, so a longer burst of prefetches stalls it. The lines that
//! a scan will need are therefore queued, and its innermost loop takes them off the queue as it computes.

use crate::simd::{Ints, Simd};

/// The addresses of pairs of cache lines that will soon be read.
#[derive(Default)]
pub(super) struct Fetches {
    addresses: Vec<usize>,
    fetched: usize,
}

impl Fetches {
    #[inline(always)]
    pub fn add(&mut self, lines: &[Ints]) {
        let first = lines.as_ptr().addr();
        self.addresses.extend((0..lines.len().div_ceil(2)).map(|pair| first + pair * size_of::<[Ints; 2]>()));
    }

    /// Takes up to `count` addresses off the queue, each of which the caller should give to [`fetch`].
    #[inline(always)]
    pub fn take(&mut self, count: usize) -> &[usize] {
        let first = self.fetched;
        self.fetched = self.addresses.len().min(first + count);
        &self.addresses[first..self.fetched]
    }

    /// Prefetches all that are left.
    #[inline(always)]
    pub fn flush<S: Simd>(&mut self, simd: S) {
        for &address in &self.addresses[self.fetched..] {
            fetch(simd, address);
        }
        self.addresses.clear();
        self.fetched = 0;
    }
}

#[inline(always)]
pub(super) fn fetch<S: Simd>(simd: S, address: usize) {
    let line = std::ptr::without_provenance::<Ints>(address);
    simd.prefetch(line);
    simd.prefetch(line.wrapping_add(1));
}
