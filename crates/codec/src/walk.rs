//! Rice codes for a sequence of nearby points of an integer grid.

use crate::bits::{BitReader, BitWriter, bit_length, fold_sign, unfold_sign};

/// What both ends know before each point: the last one, and how large recent steps were on each axis.
pub struct Walk {
    previous: Vec<i32>,
    /// Sixteen times a moving mean of the folded steps.
    spreads: Vec<u64>,
}

/// A quotient this large is followed by the value itself.
const ESCAPE: u32 = 12;

impl Walk {
    pub fn new(dim: usize) -> Self {
        Self { previous: vec![0; dim], spreads: vec![16 * 32; dim] }
    }

    pub fn write(&mut self, cell: &[i32], out: &mut BitWriter) {
        out.reserve(cell.len() * 80);
        for ((previous, spread), &cell) in self.previous.iter_mut().zip(&mut self.spreads).zip(cell) {
            let (folded, shift) = (fold_sign(i64::from(cell) - i64::from(*previous)), rice_shift(*spread));
            let quotient = (folded >> shift).min(ESCAPE.into()) as u32;
            out.put(1 << quotient, quotient + 1);
            if quotient == ESCAPE {
                out.put_sized(folded);
            } else {
                out.put(folded & ((1 << shift) - 1), shift);
            }
            *previous = cell;
            learn(spread, folded);
        }
    }

    pub fn read(&mut self, input: &mut BitReader) -> Option<&[i32]> {
        for (previous, spread) in self.previous.iter_mut().zip(&mut self.spreads) {
            let (quotient, shift) = (input.peek()?.trailing_zeros().min(ESCAPE), rice_shift(*spread));
            input.skip(quotient + 1);
            let folded = match quotient {
                ESCAPE => input.take_sized()?,
                _ => u64::from(quotient) << shift | input.take(shift)?,
            };
            *previous = previous.wrapping_add(unfold_sign(folded) as i32);
            learn(spread, folded);
        }
        Some(&self.previous)
    }
}

fn rice_shift(spread: u64) -> u32 {
    bit_length(spread / 32).min(44)
}

/// One jump to a distant point must not spoil the codes of those after it.
fn learn(spread: &mut u64, folded: u64) {
    *spread = (*spread - *spread / 16 + folded.min(*spread / 4 + 2)).min(1 << 50);
}
