//! AVX2 with FMA: Intel since Haswell, AMD since Zen. A vector is two registers.
//!
//! Safety, for every `unsafe` block here: an [`Avx2`] exists only if the processor has the features;
//! `transmute` is between plain values of one size; and each load or store stays inside a slice whose
//! length is checked or masked beside it.
#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;

use bytemuck::cast;

use super::{Floats, Ints, LANES, Shorts, Simd, Verdicts, unrolled};

#[derive(Clone, Copy)]
pub struct Avx2(());

#[target_feature(enable = "avx2,fma,bmi1,bmi2,popcnt")]
#[inline(never)]
fn enter<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// Costs nothing, but stops LLVM from regrouping or reordering the terms of sums, for which it runs out of registers.
#[target_feature(enable = "avx2")]
#[inline]
fn opaque(mut sums: __m256i) -> __m256i {
    unsafe { asm!("/* {0} */", inout(ymm_reg) sums, options(nomem, nostack, preserves_flags)) };
    sums
}

/// Likewise stops it from gathering several masks into a vector, only to take them out again.
#[inline(always)]
fn opaque_mask(mut mask: i32) -> i32 {
    unsafe { asm!("/* {0:e} */", inout(reg) mask, options(pure, nomem, nostack, preserves_flags)) };
    mask
}

/// For each 8-bit mask, the indices of its set bits.
static SET_BITS: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut mask = 0;
    while mask < 256 {
        let (mut rest, mut count) = (mask, 0);
        while rest != 0 {
            table[mask][count] = rest.trailing_zeros() as u8;
            (rest, count) = (rest & (rest - 1), count + 1);
        }
        mask += 1;
    }
    table
};

/// Methods that apply one expression to each half of their arguments.
macro_rules! methods {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty = $body:expr;)*) => {$(
        #[inline(always)]
        #[allow(clippy::missing_transmute_annotations)]
        fn $name(self, $($argument: $kind),*) -> $result {
            unsafe {
                $(let $argument: [_; 2] = transmute($argument);)*
                transmute([{ $(let $argument = $argument[0];)* $body }, { $(let $argument = $argument[1];)* $body }])
            }
        }
    )*};
}

impl Simd for Avx2 {
    const QUERIES: usize = 2;
    const SWEEP_IS_TUNED: bool = true;

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        unsafe { enter(work) }
    }

    #[inline(always)]
    fn prefetch<T>(self, address: *const T) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }

    methods! {
        add(a: Floats, b: Floats) -> Floats = _mm256_add_ps(a, b);
        sub(a: Floats, b: Floats) -> Floats = _mm256_sub_ps(a, b);
        mul(a: Floats, b: Floats) -> Floats = _mm256_mul_ps(a, b);
        mul_add(a: Floats, b: Floats, c: Floats) -> Floats = _mm256_fmadd_ps(a, b, c);
        fused(a: Floats, b: Floats, c: Floats) -> Floats = _mm256_fmadd_ps(a, b, c);
        div(a: Floats, b: Floats) -> Floats = _mm256_div_ps(a, b);
        if_above(a: Floats, b: Floats, yes: Floats, no: Floats) -> Floats =
            _mm256_blendv_ps(no, yes, _mm256_cmp_ps::<_CMP_GT_OQ>(a, b));
        min(a: Floats, b: Floats) -> Floats = _mm256_min_ps(a, b);
        max(a: Floats, b: Floats) -> Floats = _mm256_max_ps(a, b);
        root(a: Floats) -> Floats = _mm256_sqrt_ps(a);
        round(a: Floats) -> Ints = _mm256_cvtps_epi32(a);
        truncate(a: Floats) -> Ints = _mm256_cvttps_epi32(a);
        to_floats(a: Ints) -> Floats = _mm256_cvtepi32_ps(a);
        add_ints(a: Ints, b: Ints) -> Ints = _mm256_add_epi32(a, b);
        sub_ints(a: Ints, b: Ints) -> Ints = _mm256_sub_epi32(a, b);
        count_below(counts: Ints, a: Ints, b: Ints) -> Ints = _mm256_sub_epi32(counts, _mm256_cmpgt_epi32(b, a));
        min_ints(a: Ints, b: Ints) -> Ints = _mm256_min_epi32(a, b);
        max_ints(a: Ints, b: Ints) -> Ints = _mm256_max_epi32(a, b);
        halve_ints(a: Ints) -> Ints = _mm256_srai_epi32::<1>(a);
        make_pairs(low: Ints, high: Ints) -> Ints = _mm256_blend_epi16::<0xAA>(low, _mm256_slli_epi32::<16>(high));
        dot_pairs(sums: Ints, a: Ints, b: Ints) -> Ints = opaque(_mm256_add_epi32(sums, _mm256_madd_epi16(a, b)));
        dot_halves(sums: Ints, unsigned: Ints, signed: Ints) -> Ints =
            opaque(_mm256_add_epi16(sums, _mm256_maddubs_epi16(unsigned, signed)));
        scale_pairs(a: Ints, factors: Ints) -> Ints = _mm256_mulhrs_epi16(a, factors);
        add_pairs(a: Ints, b: Ints) -> Ints = _mm256_add_epi16(a, b);
        sub_pairs_saturating(a: Ints, b: Ints) -> Ints = _mm256_subs_epi16(a, b);
        min_pairs(a: Ints, b: Ints) -> Ints = _mm256_min_epi16(a, b);
        max_pairs(a: Ints, b: Ints) -> Ints = _mm256_max_epi16(a, b);
        gap_pairs(a: Ints, low: Ints, high: Ints) -> Ints =
            _mm256_sub_epi16(a, _mm256_min_epi16(_mm256_max_epi16(a, low), high));
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Floats {
        unsafe { transmute([_mm256_set1_ps(value); 2]) }
    }

    #[inline(always)]
    fn splat_int(self, value: i32) -> Ints {
        unsafe { transmute([_mm256_set1_epi32(value); 2]) }
    }

    #[inline(always)]
    fn load(self, values: &[f32]) -> Floats {
        let (low, high) = values.split_at(values.len().min(8));
        unsafe { transmute([self.load_half(low), self.load_half(high)]) }
    }

    #[inline(always)]
    fn above(self, a: Floats, b: Floats) -> u16 {
        unsafe {
            let [a, b]: [[__m256; 2]; 2] = transmute([a, b]);
            self.signs(_mm256_cmp_ps::<_CMP_GT_OQ>(a[0], b[0]), _mm256_cmp_ps::<_CMP_GT_OQ>(a[1], b[1]))
        }
    }

    #[inline(always)]
    fn at_most(self, a: Ints, b: Ints) -> u16 {
        unsafe {
            let [a, b]: [[__m256i; 2]; 2] = transmute([a, b]);
            let (low, high) = (_mm256_cmpgt_epi32(a[0], b[0]), _mm256_cmpgt_epi32(a[1], b[1]));
            !self.signs(_mm256_castsi256_ps(low), _mm256_castsi256_ps(high))
        }
    }

    #[inline(always)]
    fn occupied(self, masks: &[u16; LANES]) -> u16 {
        unsafe {
            let order = _mm_setr_epi8(0, 2, 1, 3, 4, 6, 5, 7, 8, 10, 9, 11, 12, 14, 13, 15);
            let masks = _mm256_shuffle_epi8(
                _mm256_loadu_si256(masks.as_ptr().cast()),
                _mm256_set_m128i(order, order),
            );
            let empty = _mm256_cmpeq_epi16(masks, _mm256_setzero_si256());
            let bytes = _mm_packs_epi16(_mm256_castsi256_si128(empty), _mm256_extracti128_si256::<1>(empty));
            !(_mm_movemask_epi8(bytes) as u16)
        }
    }

    #[inline(always)]
    fn halves_at_most(self, a: Ints, b: Ints) -> u32 {
        unsafe {
            let [a, b]: [[__m256i; 2]; 2] = transmute([a, b]);
            let above = _mm256_packs_epi16(_mm256_cmpgt_epi16(a[0], b[0]), _mm256_cmpgt_epi16(a[1], b[1]));
            !opaque_mask(_mm256_movemask_epi8(above)) as u32
        }
    }

    /// A saturating pack gives all ones only for all ones, so each of these packs keeps whether all its sums failed.
    #[inline(always)]
    fn judge_tiles(self, sums: [Ints; 2], limits: [Ints; 2]) -> Verdicts {
        unsafe {
            let [a, b]: [[__m256i; 4]; 2] = transmute([sums, limits]);
            let low = _mm256_packs_epi16(_mm256_cmpgt_epi16(a[0], b[0]), _mm256_cmpgt_epi16(a[1], b[1]));
            let high = _mm256_packs_epi16(_mm256_cmpgt_epi16(a[2], b[2]), _mm256_cmpgt_epi16(a[3], b[3]));
            transmute(_mm256_packs_epi16(low, high))
        }
    }

    #[inline(always)]
    fn tiles_passing(self, verdicts: &[Verdicts; 4]) -> u16 {
        unsafe {
            let [a, b, c, d]: [__m256i; 4] = transmute(*verdicts);
            let halves = _mm256_packs_epi16(_mm256_packs_epi16(a, b), _mm256_packs_epi16(c, d));
            let failed = _mm_and_si128(_mm256_castsi256_si128(halves), _mm256_extracti128_si256::<1>(halves));
            !opaque_mask(_mm_movemask_epi8(_mm_cmpeq_epi8(failed, _mm_set1_epi8(-1)))) as u16
        }
    }

    #[inline(always)]
    fn list_above<const N: usize>(
        self,
        values: [Floats; N],
        limit: f32,
        first: i32,
        out: &mut [i32],
    ) -> usize {
        let (out, mut count) = (out[..N * LANES].as_mut_ptr(), 0);
        unsafe {
            let first = _mm256_set1_epi32(first);
            unrolled!(half in 2 * N, {
                let values = transmute::<Floats, [__m256; 2]>(values[half / 2])[half % 2];
                let mask = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GT_OQ>(values, _mm256_set1_ps(limit))) as usize;
                let lanes = _mm256_cvtepu8_epi32(_mm_loadl_epi64(SET_BITS[mask].as_ptr().cast()));
                let first = _mm256_add_epi32(first, _mm256_set1_epi32(8 * half as i32));
                _mm256_storeu_si256(out.add(count).cast(), _mm256_add_epi32(lanes, first));
                count += mask.count_ones() as usize;
            });
        }
        count
    }

    #[inline(always)]
    fn join(self, low: &[f32], high: &[f32]) -> Floats {
        unsafe { transmute([self.load_half(&low[..8]), self.load_half(&high[..8])]) }
    }

    #[inline(always)]
    fn transpose_halves(self, rows: [Floats; 8]) -> [Floats; 8] {
        unsafe {
            let mut rows: [[__m256; 2]; 8] = transmute(rows);
            for half in 0..2 {
                let mut block = [_mm256_setzero_ps(); 8];
                for (to, row) in block.iter_mut().zip(&rows) {
                    *to = row[half];
                }
                for (row, &column) in rows.iter_mut().zip(&self.transpose_block(block)) {
                    row[half] = column;
                }
            }
            transmute(rows)
        }
    }

    #[inline(always)]
    fn select(self, mask: u16, a: Floats, b: Floats) -> Floats {
        unsafe {
            let [a, b]: [[__m256; 2]; 2] = transmute([a, b]);
            let to_sign = _mm256_setr_epi32(31, 30, 29, 28, 27, 26, 25, 24);
            let low = _mm256_castsi256_ps(_mm256_sllv_epi32(_mm256_set1_epi32(mask.into()), to_sign));
            let high = _mm256_castsi256_ps(_mm256_sllv_epi32(_mm256_set1_epi32((mask >> 8).into()), to_sign));
            transmute([_mm256_blendv_ps(b[0], a[0], low), _mm256_blendv_ps(b[1], a[1], high)])
        }
    }

    #[inline(always)]
    fn compress(self, mask: u16, a: Ints, out: &mut [i32]) {
        let (out, [low, high]) = (out[..LANES].as_mut_ptr(), mask.to_le_bytes());
        unsafe {
            let a: [__m256i; 2] = transmute(a);
            for (half, mask, offset) in [(a[0], low, 0), (a[1], high, low.count_ones() as usize)] {
                let order =
                    _mm256_cvtepu8_epi32(_mm_loadl_epi64(SET_BITS[usize::from(mask)].as_ptr().cast()));
                _mm256_storeu_si256(out.add(offset).cast(), _mm256_permutevar8x32_epi32(half, order));
            }
        }
    }

    /// Needs no permutation across lanes, which is slow on AMD.
    #[inline(always)]
    fn compress_numbers(self, mask: u16, first: i32, out: &mut [i32]) {
        let (out, [low, high]) = (out[..LANES].as_mut_ptr(), mask.to_le_bytes());
        unsafe {
            for (first, mask, offset) in [(first, low, 0), (first + 8, high, low.count_ones() as usize)] {
                let lanes =
                    _mm256_cvtepu8_epi32(_mm_loadl_epi64(SET_BITS[usize::from(mask)].as_ptr().cast()));
                _mm256_storeu_si256(
                    out.add(offset).cast(),
                    _mm256_add_epi32(lanes, _mm256_set1_epi32(first)),
                );
            }
        }
    }

    #[inline(always)]
    fn transpose(self, rows: &[Floats; LANES]) -> [Floats; LANES] {
        unsafe {
            let rows: &[[__m256; 2]; LANES] = transmute(rows);
            let mut columns = [[_mm256_setzero_ps(); 2]; LANES];
            for (down, across) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                let mut block = [_mm256_setzero_ps(); 8];
                for (index, row) in block.iter_mut().enumerate() {
                    *row = rows[8 * down + index][across];
                }
                for (index, column) in self.transpose_block(block).into_iter().enumerate() {
                    columns[8 * across + index][down] = column;
                }
            }
            transmute(columns)
        }
    }

    #[inline(always)]
    fn greatest(self, a: Floats) -> f32 {
        unsafe {
            let [low, high]: [__m256; 2] = transmute(a);
            let a = _mm256_max_ps(low, high);
            let a = _mm_max_ps(_mm256_castps256_ps128(a), _mm256_extractf128_ps::<1>(a));
            let a = _mm_max_ps(a, _mm_movehl_ps(a, a));
            _mm_cvtss_f32(_mm_max_ss(a, _mm_movehdup_ps(a)))
        }
    }

    #[inline(always)]
    fn splat_word(self, word: i32) -> Shorts {
        unsafe { cast(_mm256_set1_epi32(word)) }
    }

    #[inline(always)]
    fn add_shorts(self, a: Shorts, b: Shorts) -> Shorts {
        unsafe { cast(_mm256_add_epi16(cast(a), cast(b))) }
    }

    #[inline(always)]
    fn max_shorts(self, a: Shorts, b: Shorts) -> Shorts {
        unsafe { cast(_mm256_max_epi16(cast(a), cast(b))) }
    }

    #[inline(always)]
    fn dot_shorts(self, sums: Shorts, unsigned: Shorts, signed: Shorts) -> Shorts {
        unsafe {
            cast(opaque(_mm256_add_epi16(cast(sums), _mm256_maddubs_epi16(cast(unsigned), cast(signed)))))
        }
    }

    #[inline(always)]
    fn widen(self, a: Shorts) -> Floats {
        unsafe {
            let [low, high]: [__m128i; 2] = transmute(a);
            transmute([
                _mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(low)),
                _mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(high)),
            ])
        }
    }

    #[inline(always)]
    fn narrow(self, a: Ints) -> Shorts {
        unsafe {
            let [low, high]: [__m256i; 2] = transmute(a);
            cast(_mm256_permute4x64_epi64::<0xD8>(_mm256_packs_epi32(low, high)))
        }
    }

    /// Each register takes the same half of two rows, which leaves only shuffles within 128 bits.
    #[inline(always)]
    fn transpose_shorts(self, rows: [&Shorts; LANES]) -> [Shorts; LANES] {
        unsafe {
            let mut columns = [_mm256_setzero_si256(); LANES];
            unrolled!(half in 2, {
                let [mut a, mut b] = [[_mm256_setzero_si256(); 8]; 2];
                unrolled!(row in 8, {
                    let [low, high] = [rows[row % 8], rows[row % 8 + 8]];
                    let (low, high) = (low.0[8 * (half % 2)..].as_ptr(), high.0[8 * (half % 2)..].as_ptr());
                    a[row % 8] = _mm256_loadu2_m128i(high.cast(), low.cast());
                });
                for at in 0..4 {
                    b[at] = _mm256_unpacklo_epi16(a[2 * at], a[2 * at + 1]);
                    b[at + 4] = _mm256_unpackhi_epi16(a[2 * at], a[2 * at + 1]);
                }
                for (from, to) in [(0, 0), (2, 1), (4, 4), (6, 5)] {
                    a[to] = _mm256_unpacklo_epi32(b[from], b[from + 1]);
                    a[to + 2] = _mm256_unpackhi_epi32(b[from], b[from + 1]);
                }
                for at in [0, 2, 4, 6] {
                    columns[8 * (half % 2) + at] = _mm256_unpacklo_epi64(a[at], a[at + 1]);
                    columns[8 * (half % 2) + at + 1] = _mm256_unpackhi_epi64(a[at], a[at + 1]);
                }
            });
            transmute(columns)
        }
    }

    /// Squares along each row, then transposes so that each lane adds one row's terms in order.
    /// Padding adds zeros, which change nothing.
    #[inline(always)]
    fn squared_distances(self, query: &[f32], rows: [&[f32]; 8]) -> [f64; 8] {
        unsafe {
            let mut totals = [_mm256_setzero_pd(); 2];
            for (chunk, from) in query.chunks(4).enumerate() {
                let (count, from) = (from.len(), self.load_doubles(from));
                for (total, rows) in totals.iter_mut().zip(rows.as_chunks::<4>().0) {
                    let mut squares = [from; 4];
                    for (square, row) in squares.iter_mut().zip(rows) {
                        let difference = _mm256_sub_pd(from, self.load_doubles(&row[4 * chunk..][..count]));
                        *square = _mm256_mul_pd(difference, difference);
                    }
                    let [a, b, c, d] = squares;
                    let even = [_mm256_unpacklo_pd(a, b), _mm256_unpacklo_pd(c, d)];
                    let odd = [_mm256_unpackhi_pd(a, b), _mm256_unpackhi_pd(c, d)];
                    *total = _mm256_add_pd(*total, _mm256_permute2f128_pd::<0x20>(even[0], even[1]));
                    *total = _mm256_add_pd(*total, _mm256_permute2f128_pd::<0x20>(odd[0], odd[1]));
                    *total = _mm256_add_pd(*total, _mm256_permute2f128_pd::<0x31>(even[0], even[1]));
                    *total = _mm256_add_pd(*total, _mm256_permute2f128_pd::<0x31>(odd[0], odd[1]));
                }
            }
            transmute(totals)
        }
    }
}

impl Avx2 {
    pub fn detect() -> Option<Self> {
        let present = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        present.then_some(Self(()))
    }

    #[inline(always)]
    fn signs(self, low: __m256, high: __m256) -> u16 {
        unsafe { (opaque_mask(_mm256_movemask_ps(low)) | opaque_mask(_mm256_movemask_ps(high)) << 8) as u16 }
    }

    /// The first 8 values, padded with zeros.
    #[inline(always)]
    fn load_half(self, values: &[f32]) -> __m256 {
        unsafe {
            match values.len() {
                0 => _mm256_setzero_ps(),
                8.. => _mm256_loadu_ps(values.as_ptr()),
                count => {
                    let lanes = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
                    _mm256_maskload_ps(
                        values.as_ptr(),
                        _mm256_cmpgt_epi32(_mm256_set1_epi32(count as i32), lanes),
                    )
                }
            }
        }
    }

    /// The first 4 values, padded with zeros.
    #[inline(always)]
    fn load_doubles(self, values: &[f32]) -> __m256d {
        unsafe {
            _mm256_cvtps_pd(match values.len() {
                4.. => _mm_loadu_ps(values.as_ptr()),
                _ => _mm256_castps256_ps128(self.load_half(values)),
            })
        }
    }

    #[inline(always)]
    fn transpose_block(self, rows: [__m256; 8]) -> [__m256; 8] {
        unsafe {
            let (mut pairs, mut quads, mut columns) = (rows, rows, rows);
            for index in [0, 2, 4, 6] {
                pairs[index] = _mm256_unpacklo_ps(rows[index], rows[index + 1]);
                pairs[index + 1] = _mm256_unpackhi_ps(rows[index], rows[index + 1]);
            }
            for (from, to) in [(0, 0), (1, 2), (4, 4), (5, 6)] {
                quads[to] = _mm256_shuffle_ps::<0x44>(pairs[from], pairs[from + 2]);
                quads[to + 1] = _mm256_shuffle_ps::<0xEE>(pairs[from], pairs[from + 2]);
            }
            for index in 0..4 {
                columns[index] = _mm256_permute2f128_ps::<0x20>(quads[index], quads[index + 4]);
                columns[index + 4] = _mm256_permute2f128_ps::<0x31>(quads[index], quads[index + 4]);
            }
            columns
        }
    }
}
