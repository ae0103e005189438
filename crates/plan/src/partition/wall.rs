//! A proven lower bound on the distance from a point to a convex cell.
//!
//! Write `δ = y − x` for the step from the query `x` to any point `y` that is assigned to the cell.
//! A [`Wall`] is the claim, in exact arithmetic, that
//!
//! ```text
//!     normal · δ + tilt × |δ|  ≥  offset        or        |δ| ≥ horizon
//! ```
//!
//! By Cauchy–Schwarz, `|δ| ≥ min(offset / (|normal| + tilt), horizon)`. Any sum of such claims with
//! non-negative weights is another, so the weights may be chosen by any heuristic: they affect how
//! tight the bound is, never whether it holds. `tilt` absorbs every error that grows with `|δ|`.

use super::diagram::{length_above, slack};

#[derive(Clone, Debug)]
pub struct Wall {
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

impl Wall {
    /// The claim `0 ≥ 0`.
    pub fn open(dim: usize) -> Self {
        Self { normal: vec![0.0; dim], tilt: 0.0, offset: 0.0, horizon: f64::INFINITY }
    }

    #[inline(always)]
    pub fn copy_from(&mut self, other: &Wall) {
        self.normal.copy_from_slice(&other.normal);
        (self.tilt, self.offset, self.horizon) = (other.tilt, other.offset, other.horizon);
    }

    /// The distance that the claim proves. `f64::min` alone would answer a NaN offset with the horizon,
    /// and so rule out a cell about which nothing is known.
    #[inline(always)]
    pub fn bound(&self) -> f64 {
        if self.offset.is_nan() { 0.0 } else { self.offset.min(self.horizon) }
    }

    /// Replaces the wall by the farthest combination of itself and `face`, whose normals meet at about
    /// `cosine` (a step of Haugazeau's method). Returns the weights given to the two normals.
    #[inline(always)]
    pub fn lean_on(&mut self, face: &Face, cosine: f32) -> Option<(f32, f32)> {
        let cosine = f64::from(cosine.clamp(-0.999, 0.999));
        let (old, new) = (self.offset - face.offset * cosine, face.offset - self.offset * cosine);
        if new <= 0.0 || new.is_nan() {
            return None;
        }
        let share = (old.max(0.0) / (old.max(0.0) + new)) as f32;
        let (old, new) = (share, 1.0 - share);

        // Both normals are at most 1 long and the weights add up to 1, so the roundings here and in the
        // scaling below move the normal by under 8 × 2⁻²⁴, before scaling. That goes into the tilt.
        let step = new / face.span;
        for ((normal, inner), outer) in self.normal.iter_mut().zip(face.inner).zip(face.outer) {
            *normal = (inner - outer) * step + *normal * old;
        }
        let slack = slack(self.normal.len());
        let tilt = (old * self.tilt + new * face.tilt) * (1.0 + slack) + slack;
        let shrink = (1.0 - slack) / (length_above(&self.normal) + tilt);
        self.normal.iter_mut().for_each(|normal| *normal *= shrink);
        self.tilt = (tilt * shrink).next_up();

        // The two terms may cancel, so the float64 rounding is charged against their sizes.
        let terms = (f64::from(old) * self.offset, f64::from(new) * face.offset);
        self.offset = (terms.0 + terms.1 - 1e-12 * (terms.0.abs() + terms.1.abs())) * f64::from(shrink);
        self.horizon = self.horizon.min(face.horizon);
        Some((old * shrink, new * shrink))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_that_is_not_a_number_proves_nothing() {
        assert_eq!(Wall { offset: f64::NAN, horizon: 5.0, ..Wall::open(1) }.bound(), 0.0);
    }

    #[test]
    fn a_step_that_is_not_a_number_leaves_the_wall_as_it_was() {
        for (offset, cosine) in [(f64::NAN, 0.0), (2.0, f32::NAN)] {
            let mut wall = Wall { offset: 1.0, ..Wall::open(1) };
            let face = Face { inner: &[1.0], outer: &[0.0], span: 1.0, tilt: 0.0, offset, horizon: 5.0 };
            assert_eq!((wall.lean_on(&face, cosine), wall.bound()), (None, 1.0));
        }
    }
}
