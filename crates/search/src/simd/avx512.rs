//! AVX-512 with VNNI: Intel since Cascade Lake, AMD since Zen 4.
//!
//! Safety, for every `unsafe` block here: an [`Avx512`] exists only if the processor has the
//! features; `transmute` is between plain 64-byte values; and each load or store stays inside a slice
//! whose length is checked or masked beside it.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::avx2::Avx2;
use super::{Floats, Ints, LANES, Shorts, Simd, first_lanes};

#[derive(Clone, Copy)]
pub struct Avx512(Avx2);

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let present = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vnni");
        Avx2::detect().filter(|_| present).map(Self)
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,bmi1,bmi2,popcnt")]
#[inline(never)]
fn enter<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// Methods that are one expression over their arguments, each taken as a register.
macro_rules! methods {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty = $body:expr;)*) => {$(
        #[inline(always)]
        #[allow(clippy::missing_transmute_annotations, clippy::useless_transmute)]
        fn $name(self, $($argument: $kind),*) -> $result {
            unsafe {
                $(let $argument = transmute($argument);)*
                transmute($body)
            }
        }
    )*};
}

/// Methods on half a register, for which AVX2 has the best instructions.
macro_rules! as_avx2 {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {$(
        #[inline(always)]
        fn $name(self, $($argument: $kind),*) -> $result {
            self.0.$name($($argument),*)
        }
    )*};
}

impl Simd for Avx512 {
    const QUERIES: usize = 4;
    const NARROW_SUMS: bool = false;

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        unsafe { enter(work) }
    }

    #[inline(always)]
    fn prefetch<T>(self, address: *const T) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }

    methods! {
        splat(value: f32) -> Floats = _mm512_set1_ps(value);
        add(a: Floats, b: Floats) -> Floats = _mm512_add_ps(a, b);
        sub(a: Floats, b: Floats) -> Floats = _mm512_sub_ps(a, b);
        mul(a: Floats, b: Floats) -> Floats = _mm512_mul_ps(a, b);
        mul_add(a: Floats, b: Floats, c: Floats) -> Floats = _mm512_fmadd_ps(a, b, c);
        fused(a: Floats, b: Floats, c: Floats) -> Floats = _mm512_fmadd_ps(a, b, c);
        div(a: Floats, b: Floats) -> Floats = _mm512_div_ps(a, b);
        if_above(a: Floats, b: Floats, yes: Floats, no: Floats) -> Floats =
            _mm512_mask_blend_ps(_mm512_cmp_ps_mask::<_CMP_GT_OQ>(a, b), no, yes);
        min(a: Floats, b: Floats) -> Floats = _mm512_min_ps(a, b);
        max(a: Floats, b: Floats) -> Floats = _mm512_max_ps(a, b);
        root(a: Floats) -> Floats = _mm512_sqrt_ps(a);
        above(a: Floats, b: Floats) -> u16 = _mm512_cmp_ps_mask::<_CMP_GT_OQ>(a, b);
        select(mask: u16, a: Floats, b: Floats) -> Floats = _mm512_mask_blend_ps(mask, b, a);
        count_below(counts: Ints, a: Ints, b: Ints) -> Ints =
            _mm512_mask_add_epi32(counts, _mm512_cmplt_epi32_mask(a, b), counts, _mm512_set1_epi32(1));
        round(a: Floats) -> Ints = _mm512_cvtps_epi32(a);
        truncate(a: Floats) -> Ints = _mm512_cvttps_epi32(a);
        to_floats(a: Ints) -> Floats = _mm512_cvtepi32_ps(a);
        splat_int(value: i32) -> Ints = _mm512_set1_epi32(value);
        add_ints(a: Ints, b: Ints) -> Ints = _mm512_add_epi32(a, b);
        sub_ints(a: Ints, b: Ints) -> Ints = _mm512_sub_epi32(a, b);
        min_ints(a: Ints, b: Ints) -> Ints = _mm512_min_epi32(a, b);
        max_ints(a: Ints, b: Ints) -> Ints = _mm512_max_epi32(a, b);
        halve_ints(a: Ints) -> Ints = _mm512_srai_epi32::<1>(a);
        at_most(a: Ints, b: Ints) -> u16 = _mm512_cmple_epi32_mask(a, b);
        make_pairs(low: Ints, high: Ints) -> Ints =
            _mm512_mask_blend_epi16(0xAAAA_AAAA, low, _mm512_slli_epi32::<16>(high));
        // The saturating form, because LLVM splits the plain one into a multiply and an add.
        dot_pairs(sums: Ints, a: Ints, b: Ints) -> Ints = _mm512_dpwssds_epi32(sums, a, b);
        dot_bytes(sums: Ints, unsigned: Ints, signed: Ints) -> Ints = _mm512_dpbusd_epi32(sums, unsigned, signed);
        dot_halves(sums: Ints, unsigned: Ints, signed: Ints) -> Ints =
            _mm512_add_epi16(sums, _mm512_maddubs_epi16(unsigned, signed));
        add_pairs(a: Ints, b: Ints) -> Ints = _mm512_add_epi16(a, b);
        sub_pairs_saturating(a: Ints, b: Ints) -> Ints = _mm512_subs_epi16(a, b);
        min_pairs(a: Ints, b: Ints) -> Ints = _mm512_min_epi16(a, b);
        max_pairs(a: Ints, b: Ints) -> Ints = _mm512_max_epi16(a, b);
        scale_pairs(a: Ints, factors: Ints) -> Ints = _mm512_mulhrs_epi16(a, factors);
        gap_pairs(a: Ints, low: Ints, high: Ints) -> Ints =
            _mm512_sub_epi16(a, _mm512_min_epi16(_mm512_max_epi16(a, low), high));
        widen(a: Shorts) -> Floats = _mm512_cvtepi32_ps(_mm512_cvtepi16_epi32(a));
        narrow(a: Ints) -> Shorts = _mm512_cvtsepi32_epi16(a);
    }

    as_avx2! {
        greatest(a: Floats) -> f32;
        splat_word(word: i32) -> Shorts;
        add_shorts(a: Shorts, b: Shorts) -> Shorts;
        max_shorts(a: Shorts, b: Shorts) -> Shorts;
        dot_shorts(sums: Shorts, unsigned: Shorts, signed: Shorts) -> Shorts;
        transpose_shorts(rows: [&Shorts; LANES]) -> [Shorts; LANES];
    }

    #[inline(always)]
    fn load(self, values: &[f32]) -> Floats {
        // A masked load still waits for every cache line that its full width touches.
        unsafe {
            transmute(match values.len() {
                8 => _mm512_zextps256_ps512(_mm256_loadu_ps(values.as_ptr())),
                count => _mm512_maskz_loadu_ps(first_lanes(count), values.as_ptr()),
            })
        }
    }

    #[inline(always)]
    fn join(self, low: &[f32], high: &[f32]) -> Floats {
        unsafe {
            let (low, high) = (_mm256_loadu_ps(low[..8].as_ptr()), _mm256_loadu_ps(high[..8].as_ptr()));
            transmute(_mm512_insertf32x8::<1>(_mm512_castps256_ps512(low), high))
        }
    }

    #[inline(always)]
    fn transpose_halves(self, rows: [Floats; 8]) -> [Floats; 8] {
        unsafe {
            let rows: [__m512; 8] = transmute(rows);
            let (mut pairs, mut quads, mut columns) = (rows, rows, rows);
            for index in [0, 2, 4, 6] {
                pairs[index] = _mm512_unpacklo_ps(rows[index], rows[index + 1]);
                pairs[index + 1] = _mm512_unpackhi_ps(rows[index], rows[index + 1]);
            }
            for (from, to) in [(0, 0), (1, 2), (4, 4), (5, 6)] {
                quads[to] = _mm512_shuffle_ps::<0x44>(pairs[from], pairs[from + 2]);
                quads[to + 1] = _mm512_shuffle_ps::<0xEE>(pairs[from], pairs[from + 2]);
            }
            let first = _mm512_setr_epi32(0, 1, 2, 3, 16, 17, 18, 19, 8, 9, 10, 11, 24, 25, 26, 27);
            let second = _mm512_add_epi32(first, _mm512_set1_epi32(4));
            for index in 0..4 {
                columns[index] = _mm512_permutex2var_ps(quads[index], first, quads[index + 4]);
                columns[index + 4] = _mm512_permutex2var_ps(quads[index], second, quads[index + 4]);
            }
            transmute(columns)
        }
    }

    #[inline(always)]
    fn halves_at_most(self, a: Ints, b: Ints) -> u32 {
        let bits =
            unsafe { _mm512_cmple_epi16_mask(transmute::<Ints, __m512i>(a), transmute::<Ints, __m512i>(b)) };
        bits & 0xFF00_00FF | bits.swap_bytes() & 0x00FF_FF00
    }

    #[inline(always)]
    fn occupied(self, masks: &[u16; LANES]) -> u16 {
        unsafe { _mm256_test_epi16_mask(_mm256_loadu_epi16(masks.as_ptr().cast()), _mm256_set1_epi16(-1)) }
    }

    #[inline(always)]
    fn compress(self, mask: u16, a: Ints, out: &mut [i32]) {
        unsafe {
            let a: __m512i = transmute(a);
            _mm512_storeu_epi32(out[..LANES].as_mut_ptr(), _mm512_mask_compress_epi32(a, mask, a));
        }
    }

    #[inline(always)]
    fn transpose(self, rows: &[Floats; LANES]) -> [Floats; LANES] {
        unsafe {
            let rows: [__m512; LANES] = transmute(*rows);
            let (mut even, mut odd) = ([_mm512_setzero_pd(); 8], [_mm512_setzero_pd(); 8]);
            // Pair up neighbouring rows; what is left is two transpositions of 64-bit elements.
            for index in 0..8 {
                let (a, b) = (rows[2 * index], rows[2 * index + 1]);
                even[index] = _mm512_castps_pd(_mm512_unpacklo_ps(a, b));
                odd[index] = _mm512_castps_pd(_mm512_unpackhi_ps(a, b));
            }
            let (even, odd) = (self.transpose_doubles(even), self.transpose_doubles(odd));
            let mut columns = [_mm512_setzero_pd(); LANES];
            for quarter in 0..4 {
                let (low, high) = (2 * quarter, 2 * quarter + 1);
                columns[4 * quarter..][..4].copy_from_slice(&[even[low], even[high], odd[low], odd[high]]);
            }
            transmute(columns)
        }
    }

    /// Squares along each row, then transposes so that each lane adds one row's terms in order.
    /// Padding adds zeros, which change nothing.
    #[inline(always)]
    fn squared_distances(self, query: &[f32], rows: [&[f32]; 8]) -> [f64; 8] {
        assert!(rows.iter().all(|row| row.len() == query.len()));
        unsafe {
            let mut totals = _mm512_setzero_pd();
            for start in (0..query.len()).step_by(8) {
                let mask = first_lanes(query.len() - start) as u8;
                let from = _mm512_cvtps_pd(_mm256_maskz_loadu_ps(mask, query.as_ptr().add(start)));
                let mut squares = [totals; 8];
                for (square, row) in squares.iter_mut().zip(rows) {
                    let to = _mm512_cvtps_pd(_mm256_maskz_loadu_ps(mask, row.as_ptr().add(start)));
                    let difference = _mm512_sub_pd(from, to);
                    *square = _mm512_mul_pd(difference, difference);
                }
                for terms in self.transpose_doubles(squares) {
                    totals = _mm512_add_pd(totals, terms);
                }
            }
            transmute(totals)
        }
    }
}

impl Avx512 {
    #[inline(always)]
    fn transpose_doubles(self, rows: [__m512d; 8]) -> [__m512d; 8] {
        unsafe {
            let (mut pairs, mut quads, mut columns) = (rows, rows, rows);
            for index in [0, 2, 4, 6] {
                pairs[index] = _mm512_unpacklo_pd(rows[index], rows[index + 1]);
                pairs[index + 1] = _mm512_unpackhi_pd(rows[index], rows[index + 1]);
            }
            for index in [0, 1, 4, 5] {
                quads[index] = _mm512_shuffle_f64x2::<0x88>(pairs[index], pairs[index + 2]);
                quads[index + 2] = _mm512_shuffle_f64x2::<0xDD>(pairs[index], pairs[index + 2]);
            }
            for index in 0..4 {
                columns[index] = _mm512_shuffle_f64x2::<0x88>(quads[index], quads[index + 4]);
                columns[index + 4] = _mm512_shuffle_f64x2::<0xDD>(quads[index], quads[index + 4]);
            }
            columns
        }
    }
}
