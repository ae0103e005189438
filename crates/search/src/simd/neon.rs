//! NEON, which every 64-bit Arm processor has. A vector is four registers.
//!
//! The compiler already turns the portable float operations into NEON; these are the ones that it
//! does not find.
//!
//! Safety, for every `unsafe` block here: NEON is part of the target, `transmute` is between plain
//! values of one size, and nothing touches memory.
#![allow(unsafe_code)]

use std::arch::aarch64::*;
use std::array::from_fn;
use std::mem::transmute;

use super::{Floats, Ints, LANES, Simd};

#[derive(Clone, Copy)]
pub struct Neon;

/// Applies one expression to each quarter of the named vectors.
macro_rules! quarters {
    ($($vector:ident),* => $body:expr) => {{
        $(let $vector: [_; 4] = transmute($vector);)*
        from_fn::<_, 4, _>(|quarter| { $(let $vector = $vector[quarter];)* $body })
    }};
}

/// One bit for each lane of a comparison's result.
#[inline(always)]
fn mask_of(lanes: [uint32x4_t; 4]) -> u16 {
    unsafe {
        let bits: [uint16x8_t; 2] = transmute(from_fn::<u16, LANES, _>(|lane| 1 << lane));
        let narrow = |a, b| vuzp1q_u16(vreinterpretq_u16_u32(a), vreinterpretq_u16_u32(b));
        let low = vandq_u16(narrow(lanes[0], lanes[1]), bits[0]);
        vaddvq_u16(vorrq_u16(low, vandq_u16(narrow(lanes[2], lanes[3]), bits[1])))
    }
}

#[allow(clippy::missing_transmute_annotations)]
impl Simd for Neon {
    #[inline(always)]
    fn mul_add(self, a: Floats, b: Floats, c: Floats) -> Floats {
        unsafe { transmute(quarters!(a, b, c => vfmaq_f32(c, a, b))) }
    }

    #[inline(always)]
    fn above(self, a: Floats, b: Floats) -> u16 {
        mask_of(unsafe { quarters!(a, b => vcgtq_f32(a, b)) })
    }

    #[inline(always)]
    fn at_most(self, a: Ints, b: Ints) -> u16 {
        mask_of(unsafe { quarters!(a, b => vcleq_s32(a, b)) })
    }

    #[inline(always)]
    fn dot_pairs(self, sums: Ints, a: Ints, b: Ints) -> Ints {
        unsafe {
            transmute(quarters!(sums, a, b => {
                let low = vmull_s16(vget_low_s16(a), vget_low_s16(b));
                vaddq_s32(sums, vpaddq_s32(low, vmull_high_s16(a, b)))
            }))
        }
    }

    #[inline(always)]
    fn gap_pairs(self, a: Ints, low: Ints, high: Ints) -> Ints {
        unsafe { transmute(quarters!(a, low, high => vsubq_s16(a, vminq_s16(vmaxq_s16(a, low), high)))) }
    }
}
