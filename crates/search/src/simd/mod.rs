//! The few vector operations that the search is written in, and the choice of instruction set.
//!
//! Every algorithm in this crate is generic over [`Simd`], whose provided methods are both the
//! definition of each operation and the portable kernel. An instruction set overrides them with
//! code that gives the same bits, except where a method says that they may differ.
//!
//! Code reaches the wide instructions only if it is inlined into [`Simd::enter`]. So whatever takes
//! a `Simd` is `#[inline(always)]`, and uses loops where a closure might be left out of line.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512;
mod kernel;
#[cfg(target_arch = "aarch64")]
pub(crate) mod neon;
mod sort;
#[cfg(test)]
mod tests;

use std::array::from_fn;

pub use kernel::{Choice, Kernel, widely};
pub(crate) use kernel::{specialised, unrolled};
pub(crate) use sort::{Eight, merge_into};

use crate::squared_distance;
pub use crate::{vectorised, with_simd};

/// The values in a vector, whatever the width of the processor's registers.
pub const LANES: usize = 16;
/// The dimension for which hot loops are compiled a second time.
pub(crate) const TUNED_DIM: usize = 24;

/// One vector, which is also one cache line.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[repr(C, align(64))]
pub struct Lanes<T>(pub [T; LANES]);

// SAFETY: 16 plain values of 4 bytes fill the 64 bytes exactly, so there is no padding.
#[allow(unsafe_code)]
const _: () = {
    unsafe impl bytemuck::Zeroable for Floats {}
    unsafe impl bytemuck::Pod for Floats {}
    unsafe impl bytemuck::Zeroable for Ints {}
    unsafe impl bytemuck::Pod for Ints {}
};

/// Sixteen floats.
pub type Floats = Lanes<f32>;
/// Integers; to the operations named `*_pairs`, each lane is a *word* of two `i16`.
pub type Ints = Lanes<i32>;
/// Sixteen integers of 16 bits, which are half a cache line.
#[derive(Clone, Copy, Debug, Default, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(32))]
pub struct Shorts(pub [i16; LANES]);
/// What [`Simd::judge_tiles`] has found, in a form that only its own kernel can read.
pub type Verdicts = [u64; 4];

#[inline(always)]
pub(crate) fn pair(low: i32, high: i32) -> i32 {
    (low & 0xFFFF) | (high << 16)
}

#[inline(always)]
pub(crate) fn halves(word: i32) -> [i32; 2] {
    [i32::from(word as i16), word >> 16]
}

/// The mean of each half of some words, given as vectors and masks of the lanes that count. One lane must.
#[inline(always)]
pub(crate) fn mean_word<S: Simd>(simd: S, vectors: impl Iterator<Item = (Ints, u16)>) -> i32 {
    let (mut sums, mut count) = ([simd.splat_int(0); 2], 0);
    for (words, mask) in vectors {
        let words = simd.select(mask, words.as_floats(), simd.splat(0.0)).as_ints();
        sums[0] = simd.dot_pairs(sums[0], words, simd.splat_int(pair(1, 0)));
        sums[1] = simd.dot_pairs(sums[1], words, simd.splat_int(pair(0, 1)));
        count += mask.count_ones();
    }
    let share = (count as f32).recip();
    let [low, high] = [sums[0].0.iter().sum::<i32>(), sums[1].0.iter().sum::<i32>()];
    pair((low as f32 * share) as i32, (high as f32 * share) as i32)
}

/// A mask of the lowest `count` lanes, or of all.
#[inline(always)]
pub fn first_lanes(count: usize) -> u16 {
    ((1u32 << count.min(LANES)) - 1) as u16
}

/// The indices of a mask's set bits, lowest first.
#[inline(always)]
pub fn set_bits(mask: impl Into<u64>) -> impl Iterator<Item = usize> {
    let mut mask = mask.into();
    std::iter::from_fn(move || {
        let bit = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        bit
    })
}

#[inline(always)]
fn zip<T: Copy, U>(a: Lanes<T>, b: Lanes<T>, operation: impl Fn(T, T) -> U) -> Lanes<U> {
    Lanes(from_fn(|lane| operation(a.0[lane], b.0[lane])))
}

/// Applies a simple operation, which the compiler vectorises, to each `i16`.
#[inline(always)]
pub(crate) fn each_half(a: Ints, b: Ints, operation: impl Fn(i16, i16) -> i16) -> Ints {
    let (mut a, b): ([i16; 2 * LANES], [i16; 2 * LANES]) = (bytemuck::cast(a.0), bytemuck::cast(b.0));
    a.iter_mut().zip(b).for_each(|(a, b)| *a = operation(*a, b));
    Lanes(bytemuck::cast(a))
}

/// The same for each byte.
#[inline(always)]
pub(crate) fn each_byte(a: Ints, b: Ints, operation: impl Fn(u8, u8) -> u8) -> Ints {
    let (mut a, b): ([u8; 4 * LANES], [u8; 4 * LANES]) = (bytemuck::cast(a.0), bytemuck::cast(b.0));
    a.iter_mut().zip(b).for_each(|(a, b)| *a = operation(*a, b));
    Lanes(bytemuck::cast(a))
}

/// Masks of tiles, in the order of bits that [`Simd::occupied`] reads.
#[inline(always)]
pub(crate) fn as_sieved<S: Simd, const N: usize>(mut masks: [u16; N]) -> [u16; N] {
    if S::NARROW_SUMS {
        for bytes in bytemuck::cast_slice_mut::<_, [u8; 4]>(&mut masks) {
            bytes.swap(1, 2);
        }
    }
    masks
}

/// Combines all lanes, half against half, so that the steps vectorise.
#[inline(always)]
pub(crate) fn fold_lanes(Lanes(a): Floats, combine: impl Fn(f32, f32) -> f32) -> f32 {
    let a: [f32; 8] = from_fn(|lane| combine(a[lane], a[lane + 8]));
    let a: [f32; 4] = from_fn(|lane| combine(a[lane], a[lane + 4]));
    combine(combine(a[0], a[2]), combine(a[1], a[3]))
}

#[inline(always)]
fn mask_of(lanes: Lanes<bool>) -> u16 {
    lanes.0.iter().enumerate().fold(0, |mask, (lane, &set)| mask | u16::from(set) << lane)
}

/// An instruction set. Holding a value proves that the processor has it.
pub trait Simd: Copy + Send + Sync {
    /// How many queries' sums with a leaf fit the registers together: 1, 2 or 4.
    const QUERIES: usize = 1;
    /// Whether [`Simd::dot_bytes`] keeps a sum in each half of a lane.
    const NARROW_SUMS: bool = true;
    /// Whether the sweep makes full use of this instruction set. It works on 256 bits, so with AVX-512 the walk finds the nearest as fast.
    const SWEEP_IS_TUNED: bool = false;

    /// Runs `work`, which must be `#[inline(always)]`, compiled for this instruction set.
    #[inline(never)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    /// A hint that a cache line will soon be read. Any address is harmless.
    #[inline(always)]
    fn prefetch<T>(self, _address: *const T) {}

    /// `value` in every lane.
    #[inline(always)]
    fn splat(self, value: f32) -> Floats {
        Lanes([value; LANES])
    }

    /// The first 16 values, padded with zeros.
    #[inline(always)]
    fn load(self, values: &[f32]) -> Floats {
        Lanes(from_fn(|lane| values.get(lane).copied().unwrap_or(0.0)))
    }

    /// `a + b` in each lane.
    #[inline(always)]
    fn add(self, a: Floats, b: Floats) -> Floats {
        zip(a, b, |a, b| a + b)
    }

    /// `a - b` in each lane.
    #[inline(always)]
    fn sub(self, a: Floats, b: Floats) -> Floats {
        zip(a, b, |a, b| a - b)
    }

    /// `a * b` in each lane.
    #[inline(always)]
    fn mul(self, a: Floats, b: Floats) -> Floats {
        zip(a, b, |a, b| a * b)
    }

    /// `a * b + c`, rounded once or twice. Nothing that decides the index's order may use it.
    #[inline(always)]
    fn mul_add(self, a: Floats, b: Floats, c: Floats) -> Floats {
        self.add(self.mul(a, b), c)
    }

    /// `a * b + c`, rounded once, even where that is slow.
    #[inline(always)]
    fn fused(self, a: Floats, b: Floats, c: Floats) -> Floats {
        Lanes(from_fn(|lane| a.0[lane].mul_add(b.0[lane], c.0[lane])))
    }

    /// `a / b` in each lane.
    #[inline(always)]
    fn div(self, a: Floats, b: Floats) -> Floats {
        zip(a, b, |a, b| a / b)
    }

    /// `yes` in the lanes where `a > b`, and `no` in the others.
    #[inline(always)]
    fn if_above(self, a: Floats, b: Floats, yes: Floats, no: Floats) -> Floats {
        Lanes(from_fn(|lane| if a.0[lane] > b.0[lane] { yes.0[lane] } else { no.0[lane] }))
    }

    /// `b` if either is NaN.
    #[inline(always)]
    fn min(self, a: Floats, b: Floats) -> Floats {
        zip(a, b, |a, b| if a < b { a } else { b })
    }

    /// `b` if either is NaN.
    #[inline(always)]
    fn max(self, a: Floats, b: Floats) -> Floats {
        zip(a, b, |a, b| if a > b { a } else { b })
    }

    /// The square root of each lane.
    #[inline(always)]
    fn root(self, a: Floats) -> Floats {
        Lanes(from_fn(|lane| a.0[lane].sqrt()))
    }

    /// The lanes where `a > b`, which leaves out NaN.
    #[inline(always)]
    fn above(self, a: Floats, b: Floats) -> u16 {
        mask_of(zip(a, b, |a, b| a > b))
    }

    /// `a` in the lanes of `mask`, and `b` in the others.
    #[inline(always)]
    fn select(self, mask: u16, a: Floats, b: Floats) -> Floats {
        Lanes(from_fn(|lane| if mask >> lane & 1 == 1 { a.0[lane] } else { b.0[lane] }))
    }

    /// Moves bits without reading them, so it serves for integers too.
    #[inline(always)]
    fn transpose(self, rows: &[Floats; LANES]) -> [Floats; LANES] {
        from_fn(|column| Lanes(from_fn(|row| rows[row].0[column])))
    }

    /// The first 8 values of each.
    #[inline(always)]
    fn join(self, low: &[f32], high: &[f32]) -> Floats {
        Lanes(from_fn(|lane| if lane < 8 { low[lane] } else { high[lane - 8] }))
    }

    /// Transposes the low halves of the rows, and likewise their high halves.
    #[inline(always)]
    fn transpose_halves(self, rows: [Floats; 8]) -> [Floats; 8] {
        from_fn(|column| Lanes(from_fn(|lane| rows[lane % 8].0[lane / 8 * 8 + column])))
    }

    /// The nearest integers, ties to even. Beyond ±2²² the result is arbitrary.
    #[inline(always)]
    fn round(self, a: Floats) -> Ints {
        // In [2²³, 2²⁴) floats are one apart, so the addition rounds and the bits count.
        const SHIFT: f32 = 12_582_912.0;
        Lanes(from_fn(|lane| (a.0[lane] + SHIFT).to_bits().wrapping_sub(SHIFT.to_bits()) as i32))
    }

    /// Rounds towards zero. Beyond the range of `i32` the result is arbitrary.
    #[inline(always)]
    fn truncate(self, a: Floats) -> Ints {
        Lanes(from_fn(|lane| a.0[lane] as i32))
    }

    /// The nearest float to each lane's integer.
    #[inline(always)]
    fn to_floats(self, a: Ints) -> Floats {
        Lanes(from_fn(|lane| a.0[lane] as f32))
    }

    /// `value` in every lane.
    #[inline(always)]
    fn splat_int(self, value: i32) -> Ints {
        Lanes([value; LANES])
    }

    /// `a + b` in each lane, wrapping.
    #[inline(always)]
    fn add_ints(self, a: Ints, b: Ints) -> Ints {
        zip(a, b, i32::wrapping_add)
    }

    /// `a - b` in each lane, wrapping.
    #[inline(always)]
    fn sub_ints(self, a: Ints, b: Ints) -> Ints {
        zip(a, b, i32::wrapping_sub)
    }

    /// The lesser of each lane.
    #[inline(always)]
    fn min_ints(self, a: Ints, b: Ints) -> Ints {
        zip(a, b, i32::min)
    }

    /// The greater of each lane.
    #[inline(always)]
    fn max_ints(self, a: Ints, b: Ints) -> Ints {
        zip(a, b, i32::max)
    }

    /// Rounds down.
    #[inline(always)]
    fn halve_ints(self, a: Ints) -> Ints {
        Lanes(from_fn(|lane| a.0[lane] >> 1))
    }

    /// The lanes where `a <= b`.
    #[inline(always)]
    fn at_most(self, a: Ints, b: Ints) -> u16 {
        mask_of(zip(a, b, |a, b| a <= b))
    }

    /// A bit for each `i16` of `a` that is at most that of `b`, with the second and third bytes exchanged.
    #[inline(always)]
    fn halves_at_most(self, a: Ints, b: Ints) -> u32 {
        let [a, b]: [[[i16; 8]; 4]; 2] = bytemuck::cast([a.0, b.0]);
        let bits =
            |at: usize| (0..8).fold(0, |bits, half| bits | u8::from(a[at][half] <= b[at][half]) << half);
        u32::from_ne_bytes([bits(0), bits(2), bits(1), bits(3)])
    }

    /// Compares the 64 `i16` of a leaf's sums with their limits, for [`Simd::tiles_passing`] to read.
    /// The bits may differ between kernels.
    #[inline(always)]
    fn judge_tiles(self, sums: [Ints; 2], limits: [Ints; 2]) -> Verdicts {
        let [sums, limits]: [[[i16; LANES]; 4]; 2] = bytemuck::cast([sums, limits]);
        from_fn(|tile| (0..LANES).fold(false, |any, at| any | (sums[tile][at] <= limits[tile][at])).into())
    }

    /// A bit for each tile of four leaves in turn, which is set if any of its sums was at most its limit.
    #[inline(always)]
    fn tiles_passing(self, verdicts: &[Verdicts; 4]) -> u16 {
        mask_of(Lanes(from_fn(|lane| verdicts[lane / 4][lane % 4] != 0)))
    }

    /// `counts`, plus one in the lanes where `a < b`.
    #[inline(always)]
    fn count_below(self, counts: Ints, a: Ints, b: Ints) -> Ints {
        self.add_ints(counts, zip(a, b, |a, b| i32::from(a < b)))
    }

    /// The masks that are not empty, among 16 that the sieve has written. With [`Simd::NARROW_SUMS`], each two are
    /// one result of [`Simd::halves_at_most`].
    #[inline(always)]
    fn occupied(self, masks: &[u16; LANES]) -> u16 {
        let narrow = |lane: usize| (masks[lane] | masks[lane ^ 1]) & 0xFF << (lane % 2 * 8);
        mask_of(Lanes(from_fn(|lane| narrow(lane) != 0)))
    }

    /// Writes the lanes in `mask` to the start of `out`, and anything to the rest of its first 16.
    #[inline(always)]
    fn compress(self, mask: u16, a: Ints, out: &mut [i32]) {
        for (out, lane) in out[..LANES].iter_mut().zip(set_bits(mask)) {
            *out = a.0[lane];
        }
    }

    /// The same for the numbers from `first` on.
    #[inline(always)]
    fn compress_numbers(self, mask: u16, first: i32, out: &mut [i32]) {
        self.compress(mask, self.add_ints(Ints::INDICES, self.splat_int(first)), out);
    }

    /// Numbers the lanes of some vectors from `first` on, writes those that are above `limit` to the start of `out`,
    /// and counts them. It writes anything to the rest of a place for each lane.
    #[inline(always)]
    fn list_above<const N: usize>(
        self,
        values: [Floats; N],
        limit: f32,
        first: i32,
        out: &mut [i32],
    ) -> usize {
        let mut count = 0;
        for (first, values) in (first..).step_by(LANES).zip(values) {
            let mask = self.above(values, self.splat(limit));
            self.compress_numbers(mask, first, &mut out[count..]);
            count += mask.count_ones() as usize;
        }
        count
    }

    /// Words of the low halves of `low` and `high`.
    #[inline(always)]
    fn make_pairs(self, low: Ints, high: Ints) -> Ints {
        zip(low, high, pair)
    }

    /// `sums` plus the dot product of each two words. Arbitrary where that overflows.
    #[inline(always)]
    fn dot_pairs(self, sums: Ints, a: Ints, b: Ints) -> Ints {
        let [a, b]: [[i16; 2 * LANES]; 2] = bytemuck::cast([a.0, b.0]);
        let each: [i32; 2 * LANES] = from_fn(|half| i32::from(a[half]) * i32::from(b[half]));
        let products = Lanes(from_fn(|lane| each[2 * lane].wrapping_add(each[2 * lane + 1])));
        self.add_ints(sums, products)
    }

    /// [`Simd::dot_halves`], or without [`Simd::NARROW_SUMS`] the same for each lane's four bytes.
    #[inline(always)]
    fn dot_bytes(self, sums: Ints, unsigned: Ints, signed: Ints) -> Ints {
        self.dot_halves(sums, unsigned, signed)
    }

    /// `sums` plus the dot product of each half's two unsigned bytes with its two signed ones, which must
    /// fit an `i16`; the sum wraps.
    #[inline(always)]
    fn dot_halves(self, sums: Ints, unsigned: Ints, signed: Ints) -> Ints {
        let products = each_half(unsigned, signed, |a, b| {
            ((a & 0xFF) * i16::from(b as i8)).wrapping_add((a >> 8 & 0xFF) * (b >> 8))
        });
        each_half(sums, products, i16::wrapping_add)
    }

    /// Each half times its factor over 2¹⁵, rounded to the nearest. No factor is the least `i16`.
    #[inline(always)]
    fn scale_pairs(self, a: Ints, factors: Ints) -> Ints {
        each_half(a, factors, |a, factor| ((i32::from(a) * i32::from(factor) + (1 << 14)) >> 15) as i16)
    }

    /// Each half wraps.
    #[inline(always)]
    fn add_pairs(self, a: Ints, b: Ints) -> Ints {
        each_half(a, b, i16::wrapping_add)
    }

    /// Each half is the nearest `i16` to `a - b`.
    #[inline(always)]
    fn sub_pairs_saturating(self, a: Ints, b: Ints) -> Ints {
        each_half(a, b, i16::saturating_sub)
    }

    /// The lesser of each half.
    #[inline(always)]
    fn min_pairs(self, a: Ints, b: Ints) -> Ints {
        each_half(a, b, i16::min)
    }

    /// The greater of each half.
    #[inline(always)]
    fn max_pairs(self, a: Ints, b: Ints) -> Ints {
        each_half(a, b, i16::max)
    }

    /// How far each half of `a` lies beyond the interval from `low` to `high`, with its sign.
    #[inline(always)]
    fn gap_pairs(self, a: Ints, low: Ints, high: Ints) -> Ints {
        Lanes(from_fn(|lane| {
            let (a, low, high) = (halves(a.0[lane]), halves(low.0[lane]), halves(high.0[lane]));
            pair(a[0] - a[0].max(low[0]).min(high[0]), a[1] - a[1].max(low[1]).min(high[1]))
        }))
    }

    /// The greatest lane. None may be NaN.
    #[inline(always)]
    fn greatest(self, a: Floats) -> f32 {
        fold_lanes(a, |a, b| if a > b { a } else { b })
    }

    /// The two halves of `word`, eight times over.
    #[inline(always)]
    fn splat_word(self, word: i32) -> Shorts {
        bytemuck::cast([word; LANES / 2])
    }

    /// `a + b` in each lane, wrapping.
    #[inline(always)]
    fn add_shorts(self, a: Shorts, b: Shorts) -> Shorts {
        Shorts(from_fn(|lane| a.0[lane].wrapping_add(b.0[lane])))
    }

    /// The greater of each lane.
    #[inline(always)]
    fn max_shorts(self, a: Shorts, b: Shorts) -> Shorts {
        Shorts(from_fn(|lane| a.0[lane].max(b.0[lane])))
    }

    /// `sums` plus the dot product of each lane's two unsigned bytes with its two signed ones, which must
    /// fit an `i16`; the sum wraps.
    #[inline(always)]
    fn dot_shorts(self, sums: Shorts, unsigned: Shorts, signed: Shorts) -> Shorts {
        let product =
            |a: i16, b: i16| ((a & 0xFF) * i16::from(b as i8)).wrapping_add((a >> 8 & 0xFF) * (b >> 8));
        self.add_shorts(sums, Shorts(from_fn(|lane| product(unsigned.0[lane], signed.0[lane]))))
    }

    /// Each lane as a float.
    #[inline(always)]
    fn widen(self, a: Shorts) -> Floats {
        Lanes(from_fn(|lane| a.0[lane].into()))
    }

    /// The nearest `i16` to each lane.
    #[inline(always)]
    fn narrow(self, a: Ints) -> Shorts {
        Shorts(from_fn(|lane| a.0[lane].clamp(i16::MIN.into(), i16::MAX.into()) as i16))
    }

    /// The columns of these rows.
    #[inline(always)]
    fn transpose_shorts(self, rows: [&Shorts; LANES]) -> [Shorts; LANES] {
        from_fn(|column| Shorts(from_fn(|row| rows[row].0[column])))
    }

    /// The contract's squared distance from `query` to each of `rows`, to the bit.
    #[inline(always)]
    fn squared_distances(self, query: &[f32], rows: [&[f32]; 8]) -> [f64; 8] {
        from_fn(|row| squared_distance(query, rows[row]))
    }
}

/// Plain Rust, vectorised as far as the compiler manages.
#[derive(Clone, Copy)]
pub struct Portable;

impl Simd for Portable {}

impl Ints {
    /// `0, 1, 2, ...`
    pub const INDICES: Self = Lanes([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);

    /// The same bits as floats, for the operations that only move them.
    #[inline(always)]
    pub fn as_floats(self) -> Floats {
        Lanes(bytemuck::cast(self.0))
    }
}

impl Floats {
    /// The same bits as integers.
    #[inline(always)]
    pub fn as_ints(self) -> Ints {
        Lanes(bytemuck::cast(self.0))
    }
}

/// Rows `rows` of a row-major matrix as a *tile*: one vector for each coordinate, a row in each lane.
/// If there are fewer than 16 rows, the last fills the spare lanes.
#[inline(always)]
pub fn gather_tile<S: Simd>(simd: S, coords: &[f32], rows: &[u32], tile: &mut [Floats]) {
    let dim = tile.len();
    specialised!(dim in [TUNED_DIM], gather_columns(simd, coords, rows, &mut tile[..dim]))
}

#[inline(always)]
fn gather_columns<S: Simd>(simd: S, coords: &[f32], rows: &[u32], tile: &mut [Floats]) {
    let dim = tile.len();
    for (block, columns) in tile.chunks_mut(LANES).enumerate() {
        let mut loaded = [Floats::default(); LANES];
        for (lane, loaded) in loaded.iter_mut().enumerate() {
            let row = rows[lane.min(rows.len() - 1)] as usize;
            *loaded = simd.load(&coords[row * dim + block * LANES..][..columns.len()]);
        }
        let count = columns.len();
        columns.copy_from_slice(&simd.transpose(&loaded)[..count]);
    }
}

/// Hints that a row of a row-major matrix will soon be read. The hardware fills in longer rows.
#[inline(always)]
pub(crate) fn prefetch_row<S: Simd>(simd: S, coords: &[f32], dim: usize, row: u32) {
    let start = coords.as_ptr().wrapping_add(row as usize * dim);
    simd.prefetch(start);
    simd.prefetch(start.wrapping_add(dim - 1));
}
