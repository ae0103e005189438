//! One integer for each query of a batch, which can be read by the tile or singly.

use bytemuck::Zeroable;

use crate::simd::{Ints, LANES, Lanes, Simd};

/// The most queries in a batch. A power of two, so that a remainder stands in for a bounds check.
pub(super) const BATCH_MAX: usize = 8192;
const TILES_MAX: usize = BATCH_MAX / LANES;

/// The spare tile takes what [`Column::append`] writes past the end, and keeps the same place of
/// successive columns out of one set of the cache.
#[derive(Clone, Copy, Zeroable)]
pub(super) struct Column([Ints; TILES_MAX + 1]);

impl Column {
    /// `count` columns of zeros. The pages that a small batch never writes cost nothing.
    pub fn zeros(count: usize) -> Vec<Self> {
        bytemuck::zeroed_vec(count)
    }

    /// `0, 1, 2, ...`
    pub fn indices() -> Self {
        Self(std::array::from_fn(|tile| Lanes(Ints::INDICES.0.map(|lane| (tile * LANES) as i32 + lane))))
    }

    #[inline(always)]
    pub fn tile(&self, tile: usize) -> Ints {
        self.0[tile % TILES_MAX]
    }

    /// Tiles from `first` on, which is a multiple of `N`.
    #[inline(always)]
    pub fn tiles<const N: usize>(&self, first: usize) -> &[Ints; N] {
        &self.0.as_chunks().0[first % TILES_MAX / N]
    }

    #[inline(always)]
    pub fn set_tile(&mut self, tile: usize, values: Ints) {
        self.0[tile % TILES_MAX] = values;
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> i32 {
        self.values()[index % BATCH_MAX]
    }

    #[inline(always)]
    pub fn set(&mut self, index: usize, value: i32) {
        bytemuck::cast_slice_mut(&mut self.0)[index % BATCH_MAX] = value;
    }

    #[inline(always)]
    pub fn values(&self) -> &[i32] {
        bytemuck::cast_slice(&self.0)
    }

    /// Writes the lanes in `mask` from `len` on, and anything to the 16 places after them.
    #[inline(always)]
    pub fn append<S: Simd>(&mut self, simd: S, len: usize, mask: u16, values: Ints) {
        simd.compress(mask, values, &mut bytemuck::cast_slice_mut(&mut self.0)[len.min(BATCH_MAX)..]);
    }

    /// The same for the numbers of a tile's lanes. `len` must be under [`BATCH_MAX`].
    #[inline(always)]
    pub fn append_numbers<S: Simd>(&mut self, simd: S, len: usize, mask: u16, tile: usize) {
        let out = &mut bytemuck::cast_slice_mut(&mut self.0)[len % BATCH_MAX..];
        simd.compress_numbers(mask, (tile * LANES) as i32, out);
    }
}

/// The columns of one thread's search: three for each pair of coordinates. A small batch writes little of
/// each, but where the allocator uses huge pages all of it is resident.
pub fn thread_bytes(dim: usize) -> usize {
    3 * dim.div_ceil(2) * size_of::<Column>()
}
