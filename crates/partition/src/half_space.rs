//! A proven lower bound on the distance from a point to a convex cell.
//!
//! Write `δ = y − x` for the step from the query `x` to any point `y` that is assigned to the cell.
//! A [`HalfSpace`] is the claim, in exact arithmetic, that
//!
//! ```text
//!     normal · δ + tilt × |δ|  ≥  offset        or        |δ| ≥ horizon
//! ```
//!
//! By Cauchy–Schwarz, `|δ| ≥ min(offset / (|normal| + tilt), horizon)`. Any sum of such claims with
//! non-negative weights is another, so the weights may be chosen by any heuristic: they affect how
//! tight the bound is, never whether it holds. `tilt` absorbs every error that grows with `|δ|`.

use crate::diagram::{length_above, slack};

/// The most faces that a half-space leans on at once.
pub const FACES_MAX: usize = 6;

/// A half-space that holds every point of a cell, with the margins that make it a proof.
#[derive(Clone, Debug)]
pub struct HalfSpace {
    /// Kept so that `|normal| + tilt ≤ 1`, which makes `offset` itself the bound.
    pub normal: Vec<f32>,
    pub tilt: f32,
    pub offset: f64,
    pub horizon: f64,
}

/// One face of a cell, as a claim of the same form, whose normal is `(inner − outer) / span`.
pub struct Face<'a> {
    pub inner: &'a [f32],
    pub outer: &'a [f32],
    /// At least `|inner − outer|`.
    pub span: f32,
    pub tilt: f32,
    pub offset: f64,
    pub horizon: f64,
}

impl HalfSpace {
    /// The claim `0 ≥ 0`.
    pub fn open(dim: usize) -> Self {
        Self { normal: vec![0.0; dim], tilt: 0.0, offset: 0.0, horizon: f64::INFINITY }
    }

    #[inline(always)]
    pub fn copy_from(&mut self, other: &HalfSpace) {
        self.normal.copy_from_slice(&other.normal);
        (self.tilt, self.offset, self.horizon) = (other.tilt, other.offset, other.horizon);
    }

    /// The distance that the claim proves. `f64::min` alone would answer a NaN offset with the horizon,
    /// and so rule out a cell about which nothing is known.
    #[inline(always)]
    pub fn bound(&self) -> f64 {
        if self.offset.is_nan() { 0.0 } else { self.offset.min(self.horizon) }
    }

    /// Replaces the half-space by a weighted sum of itself and of faces, which `face` makes from the pivots that `foot` names.
    /// A weight that is negative, or is not a number, leaves the half-space as it was.
    #[inline(always)]
    pub fn lean_on<'a>(&mut self, foot: &Foot, face: impl Fn(usize) -> Face<'a>) {
        let total: f64 = foot.weights.iter().sum();
        if !(total.is_normal() && foot.weights.iter().all(|&weight| weight >= 0.0)) {
            return;
        }
        // No normal is more than 1 long and the weights add up to 1, so the roundings here and in the scaling
        // below move the normal by under (FACES_MAX + 6) × 2⁻²⁴, before scaling. That goes into the tilt.
        let own = (foot.weights[0] / total) as f32;
        self.normal.iter_mut().for_each(|normal| *normal *= own);
        // The terms may cancel, so the float64 rounding is charged against their sizes.
        let term = |weight: f32, offset: f64| f64::from(weight) * (offset - 1e-12 * offset.abs());
        let (mut tilt, mut offset) = (own * self.tilt, term(own, self.offset));
        for (&outer, weight) in foot.outers[..foot.faces].iter().zip(&foot.weights[1..]) {
            let (face, weight) = (face(outer), (weight / total) as f32);
            let step = weight / face.span;
            for ((normal, inner), outer) in self.normal.iter_mut().zip(face.inner).zip(face.outer) {
                *normal += (inner - outer) * step;
            }
            (tilt, offset) = (tilt + weight * face.tilt, offset + term(weight, face.offset));
            self.horizon = self.horizon.min(face.horizon);
        }
        let slack = slack(self.normal.len());
        let tilt = tilt * (1.0 + slack) + slack;
        let shrink = (1.0 - slack) / (length_above(&self.normal) + tilt);
        self.normal.iter_mut().for_each(|normal| *normal *= shrink);
        (self.tilt, self.offset) = ((tilt * shrink).next_up(), offset * f64::from(shrink));
    }
}

/// The step from the query to the nearest point of a half-space that is yet to be built, as a weighted sum of unit normals.
/// It proves nothing, so it needs neither margins nor coordinates.
#[derive(Default)]
pub struct Foot {
    /// The step's squared length.
    pub square: f64,
    /// How many faces it has.
    pub faces: usize,
    /// The pivot beyond each face.
    outers: [usize; FACES_MAX],
    /// The weight of the half-space that it began from, and then of each face.
    weights: [f64; 1 + FACES_MAX],
}

impl Foot {
    /// The foot of a half-space that is this far away.
    #[inline(always)]
    pub fn new(distance: f64) -> Self {
        let mut foot = Self { square: distance * distance, ..Self::default() };
        foot.weights[0] = distance;
        foot
    }

    /// Moves to the nearest point beyond both the half-space and a face that is `offset` from the query and `violation` from
    /// the foot (a step of Haugazeau's method). Returns the weights given to the old step and to the face's normal.
    #[inline(always)]
    pub fn cross(&mut self, outer: usize, offset: f64, violation: f64) -> (f64, f64) {
        let (square, along) = (self.square, offset - violation);
        let (old, new) = if square > (offset * along).max(0.0) {
            // The floor keeps the step finite where the two are nearly parallel.
            let share = (square - along * along).max(0.002 * square).recip();
            ((square - offset * along) * share, square * violation * share)
        } else {
            (0.0, offset)
        };
        self.square = old * square + new * offset;
        self.weights = self.weights.map(|weight| weight * old);
        (self.outers[self.faces], self.weights[1 + self.faces]) = (outer, new);
        self.faces += 1;
        (old, new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_that_is_not_a_number_proves_nothing() {
        assert_eq!(HalfSpace { offset: f64::NAN, horizon: 5.0, ..HalfSpace::open(1) }.bound(), 0.0);
    }

    #[test]
    fn a_step_that_is_negative_or_not_a_number_leaves_the_half_space_as_it_was() {
        for (offset, violation) in [(f64::NAN, 1.0), (2.0, f64::NAN), (0.5, -0.1)] {
            let (mut half_space, mut foot) =
                (HalfSpace { offset: 1.0, ..HalfSpace::open(1) }, Foot::new(1.0));
            foot.cross(1, offset, violation);
            half_space.lean_on(&foot, |_| Face {
                inner: &[1.0],
                outer: &[0.0],
                span: 1.0,
                tilt: 0.0,
                offset,
                horizon: 5.0,
            });
            assert_eq!(half_space.bound(), 1.0);
        }
    }
}
