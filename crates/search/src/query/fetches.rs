//! Prefetching a few cache lines at a time.
//!
//! A core can wait for only a dozen or two lines at once, so a longer burst of prefetches stalls it. The lines that
//! a scan will need are therefore queued, and its innermost loop takes them off the queue as it computes.

use crate::simd::{Ints, Simd};

/// The addresses of pairs of cache lines that will soon be read.
#[derive(Default)]
pub(crate) struct Fetches {
    addresses: Vec<usize>,
    fetched: usize,
}

impl Fetches {
    #[inline(always)]
    pub fn add<T>(&mut self, values: &[T]) {
        let (first, step) = (values.as_ptr().addr(), size_of::<[Ints; 2]>());
        self.addresses.extend((0..size_of_val(values).div_ceil(step)).map(|pair| first + pair * step));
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
        self.clear();
    }

    /// Forgets all that are left.
    #[inline(always)]
    pub fn clear(&mut self) {
        self.addresses.clear();
        self.fetched = 0;
    }
}

#[inline(always)]
pub(crate) fn fetch<S: Simd>(simd: S, address: usize) {
    let line = std::ptr::without_provenance::<Ints>(address);
    simd.prefetch(line);
    simd.prefetch(line.wrapping_add(1));
}
