//! Codes a sequence of nearby points of an integer grid, learning as it goes which way they vary.
//!
//! Embeddings fill few of their dimensions, so most of a point's coordinates follow from its first few.
//! Both ends keep a moving mean of the points so far, and the covariance of their directions from it.
//! Its LDL' factors predict each coordinate from the surprises in those before it, and say how large the
//! next surprise should be, which sets its Rice code. Nothing of the model is sent. Both ends do the same
//! IEEE operations in the same order, and a poor prediction costs only bits.

use crate::bits::{BitReader, BitWriter, fold_sign, unfold_sign};

/// Coordinates must be smaller than this.
pub const CELL_MAX: f64 = (1u64 << 40) as f64;
/// Axes predict each other within blocks of this many, so that the cost is linear in the dimension.
const BLOCK: usize = 24;
/// A quotient this large is followed by the value itself.
const ESCAPE: u32 = 14;

pub struct Walk {
    blocks: Vec<Block>,
    count: usize,
}

type Row = [f32; BLOCK];

struct Block {
    axes: usize,
    mean: [f64; BLOCK],
    covariance: [Row; BLOCK],
    /// `lean[i][j]` is what a unit surprise on axis `i` adds to the prediction for a later axis `j`.
    lean: [Row; BLOCK],
    /// The expected size of each axis's surprise, relative to `scale`, and its inverse.
    shape: Row,
    inverse_shape: Row,
    scale: f32,
}

impl Walk {
    pub fn new(dim: usize) -> Self {
        let block = |first: usize| Block {
            axes: BLOCK.min(dim - first),
            mean: [0.0; BLOCK],
            covariance: [[0.0; BLOCK]; BLOCK],
            lean: [[0.0; BLOCK]; BLOCK],
            shape: [1.0; BLOCK],
            inverse_shape: [1.0; BLOCK],
            scale: 64.0,
        };
        Self { blocks: (0..dim).step_by(BLOCK).map(block).collect(), count: 0 }
    }

    /// Carries on with a grid whose steps are `1 / factor` as long.
    pub fn rescale(&mut self, factor: f64) {
        for block in &mut self.blocks {
            block.mean.iter_mut().for_each(|mean| *mean = (*mean * factor).clamp(-CELL_MAX, CELL_MAX));
        }
    }

    pub fn write(&mut self, cells: &[i64], out: &mut BitWriter) {
        out.reserve(cells.len() * 80);
        self.step(|axis, predicted, shift| {
            let folded = fold_sign(cells[axis] - predicted);
            let quotient = (folded >> shift).min(ESCAPE.into()) as u32;
            if quotient == ESCAPE {
                out.put(1 << ESCAPE, ESCAPE + 1);
                out.put_sized(folded);
            } else {
                out.put(
                    (folded & ((1 << shift) - 1)) << (quotient + 1) | 1 << quotient,
                    quotient + 1 + shift,
                );
            }
            Some(cells[axis])
        });
    }

    pub fn read(&mut self, input: &mut BitReader, cells: &mut [i64]) -> Option<()> {
        self.step(|axis, predicted, shift| {
            let quotient = input.peek()?.trailing_zeros().min(ESCAPE);
            input.skip(quotient + 1);
            let folded = match quotient {
                ESCAPE => input.take_sized()?,
                _ => u64::from(quotient) << shift | input.take(shift)?,
            };
            cells[axis] = predicted + unfold_sign(folded);
            Some(cells[axis])
        })
    }

    /// `code` gets an axis, its prediction and its Rice parameter, and returns the true coordinate.
    #[inline(always)]
    fn step(&mut self, mut code: impl FnMut(usize, i64, u32) -> Option<i64>) -> Option<()> {
        self.count += 1;
        let [pull, forget, agility, rice, prior, every] = [0.25f32, 0.9, 0.06, 2.1, 0.1, 32.0];
        let pull = f64::from(pull).max(1.0 / self.count as f64);
        for (number, block) in self.blocks.iter_mut().enumerate() {
            let (mut expected, mut offset) = ([0f32; BLOCK], [0f32; BLOCK]);
            for axis in 0..block.axes {
                let guess = block.mean[axis] + f64::from(expected[axis]);
                let predicted = (guess.clamp(-CELL_MAX, CELL_MAX) + 0.5f64.copysign(guess)) as i64;
                let size = rice * block.scale * block.shape[axis];
                let shift = (size.to_bits() >> 23).saturating_sub(127).min(40);
                let away = code(number * BLOCK + axis, predicted, shift)? as f64 - block.mean[axis];
                block.mean[axis] += pull * away;
                offset[axis] = away as f32;
                let surprise = offset[axis] - expected[axis];
                for (expected, lean) in expected.iter_mut().zip(&block.lean[axis]) {
                    *expected += surprise * lean;
                }
                // One jump to a distant point must not spoil the codes of those after it.
                let seen = (surprise.abs() * block.inverse_shape[axis]).min(8.0 * block.scale + 1.0);
                block.scale += agility * (seen - block.scale);
            }
            if self.count > 1 {
                block.learn(&offset);
            }
            if self.count.is_multiple_of(every as usize) || self.count == 8 || self.count == 16 {
                block.factor(forget, prior);
            }
        }
        Some(())
    }
}

impl Block {
    /// Only the direction counts, so that a jump weighs no more than a step.
    fn learn(&mut self, offset: &Row) {
        let weight = 1.0 / (offset.iter().map(|x| x * x).sum::<f32>() + 1.0);
        for (row, &along) in self.covariance.iter_mut().zip(offset) {
            let along = along * weight;
            row.iter_mut().zip(offset).for_each(|(sum, across)| *sum += along * across);
        }
    }

    fn factor(&mut self, forget: f32, prior: f32) {
        let mut rest = self.covariance;
        let total = (0..self.axes).map(|axis| rest[axis][axis]).sum::<f32>() + 1.0;
        // A little noise on every axis keeps the first, poorly sampled factors from overfitting.
        let noise = prior * 24.0 / total / self.axes as f32 + 1e-5 * total;
        for axis in 0..self.axes {
            let variance = rest[axis][axis].max(0.0) + noise;
            self.shape[axis] = (variance * self.axes as f32 / total).sqrt();
            self.inverse_shape[axis] = 1.0 / self.shape[axis];
            let (row, inverse) = (rest[axis], 1.0 / variance);
            self.lean[axis] = row.map(|covariance| covariance * inverse);
            for (later, &lean) in rest[..self.axes].iter_mut().zip(&self.lean[axis]).skip(axis + 1) {
                later.iter_mut().zip(&row).for_each(|(sum, covariance)| *sum -= lean * covariance);
            }
        }
        self.covariance.as_flattened_mut().iter_mut().for_each(|sum| *sum *= forget);
    }
}
