//! One integer for each query of a batch, which can be read by the tile or singly.

use bytemuck::{Pod, Zeroable};

use crate::simd::{Ints, LANES, Lanes, Simd, unrolled};

/// The most queries in a batch. A power of two, so that a remainder stands in for a bounds check.
pub(super) const BATCH_MAX: usize = 8192;
const TILES_MAX: usize = BATCH_MAX / LANES;

/// The spare tile takes what [`Column::append`] writes past the end, and keeps the same place of
/// successive columns out of one set of the cache.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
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

    /// `count` tiles' worth of values from any place on. The last of them may be the spare ones.
    #[inline(always)]
    pub fn tiles_from(&self, first: usize, count: usize) -> &[[i32; LANES]] {
        &self.values()[first..].as_chunks().0[..count]
    }

    #[inline(always)]
    pub fn set_tile(&mut self, tile: usize, values: Ints) {
        self.0[tile % TILES_MAX] = values;
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> i32 {
        self.values()[index % BATCH_MAX]
    }

    /// The places from `len` on.
    #[inline(always)]
    pub fn rest(&mut self, len: usize) -> &mut [i32] {
        &mut bytemuck::cast_slice_mut(&mut self.0)[len..]
    }

    #[inline(always)]
    pub fn values(&self) -> &[i32] {
        bytemuck::cast_slice(&self.0)
    }

    /// Writes the lanes in `mask` from `len` on, and anything to the 16 places after them.
    /// `len` must be under [`BATCH_MAX`].
    #[inline(always)]
    pub fn append<S: Simd>(&mut self, simd: S, len: usize, mask: u16, values: Ints) {
        simd.compress(mask, values, &mut bytemuck::cast_slice_mut(&mut self.0)[len % BATCH_MAX..]);
    }

    /// The same for a tile of each of some columns.
    #[inline(always)]
    pub fn append_each<S: Simd>(
        simd: S,
        (to, len): (&mut [Self], usize),
        mask: u16,
        (from, tile): (&[Self], usize),
    ) {
        // Flat slices let the compiler reach every column from one address.
        let (tiles, values): (&[Ints], &mut [i32]) =
            (bytemuck::cast_slice(from), bytemuck::cast_slice_mut(to));
        unrolled!(column in from.len(), {
            let first = column * (TILES_MAX + 1);
            simd.compress(mask, tiles[first + tile % TILES_MAX], &mut values[first * LANES + len % BATCH_MAX..]);
        });
    }

    /// The same for the numbers of a tile's lanes.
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
