//! The part of a sketch's error that can hide a neighbour.
//!
//! All the points that a full side's short point must find lie well beyond the border, so it sees them within a narrow *cone*
//! about the plane's normal. Rounding moves it mostly sideways, which hardly takes it farther from them. So its first sketch
//! is sent with a smaller error than it has, and can be coarser for the same search.
//!
//! Only `match` and its scouts use that number, and only to rule out a point that is farther from the sketch than a radius plus
//! the error. A refinement replaces it by the whole error, before any distance is bounded from above.
//!
//! # The cone
//!
//! In the terms of [`super::rule`], let A be the full side, and `x` a short point of it that is sent with the radius `r`, or zero if
//! it is no query. B answers for its pair with `y` only if `y` was not sent. The pair is needed only if their distance `d` is at most
//! `r ≤ ρ`, or at most `r(y) ≤ ρ`. Either way `bound(y) ≤ ρ`, and `y` is no support, so `depth(y) > h_B`.
//!
//! Let `n` be the normal towards B, which is at most 1 long, and `u` the unit vector from `x` to `y`. Suppose that the *gap*
//! `g = depth(x) + h_B` is positive. Then `d ≥ d (u · n) ≥ depth(x) + depth(y) > g`.
//!
//! - If `d ≤ r`, then `u · n ≥ g / r`.
//! - If `d ≤ r(y)`, then `u · n ≥ g / ρ`. Also `bound(y) ≤ r(y)`, and `y` is no query, so `d < depth(y) + h_A`. That takes
//!   `depth(x) < h_A`. Then `u · n ≥ (depth(x) + depth(y)) / (h_A + depth(y))`, which grows with `depth(y)`, and so is at least `g / (h_A + h_B)`.
//!
//! So `u · n ≥ κ = g / R`, where `R` is `r`; or if `depth(x) ≤ h_A`, the greater of that and `min(ρ, h_A + h_B)`.
//!
//! # The error
//!
//! Let the sketch be `c`, with `ε = x − c`, `|ε| ≤ e` and `ε · n ≤ a`. For any `λ ≥ 0`,
//!
//! ```text
//! ε · u  ≤  (ε + λ n) · u − λ κ  ≤  √(e² + 2 λ a + λ²) − λ κ.
//! ```
//!
//! Let `m` be that, moved into the range from 0 to `e`. Then `|y − c|² = d² + 2 d (ε · u) + |ε|² ≤ d² + 2 d m + e²`. The root of this,
//! less `d`, never grows with `d`. So `|y − c| ≤ d + E`, where `E = √(g² + 2 g m + e²) − g`, and **`match` keeps every needed pair if it is told `E`.**
//!
//! Any smaller `g` or `κ` will do. Computed depths are never too deep, which errs on the safe side in `g` and in `a`. Since `λ` is at most `9 e`,
//! all other rounding moves the first root's argument by under `10⁻¹³ e²`, and so `E` by under `10⁻⁶ e`.

use kestrel_partition::Separator;

use super::rule::Rule;
use crate::radius::length;

/// The greatest `κ`. It bounds `λ`.
const COSINE_MAX: f64 = 0.99;
/// The share of the whole error that is added for rounding.
const MARGIN: f64 = 1e-5;

/// Where all the points lie that the receiver must find for one sketch.
#[derive(Clone, Copy, Debug)]
pub struct Cone {
    /// `g`.
    gap: f64,
    /// `κ`.
    cosine: f64,
}

impl Cone {
    /// That of a point at this depth, which is sent with this code of a radius. `None` if they may lie in any direction.
    #[inline]
    pub fn new(rule: Rule, depth: f64, radius: u32) -> Option<Self> {
        let in_reverse = rule.support_radius.min(rule.own_depth + rule.other_depth);
        let reach = length(radius).max(if depth <= rule.own_depth { in_reverse } else { 0.0 });
        let gap = (depth + rule.other_depth).min(COSINE_MAX * reach);
        (rule.has_support() && !rule.outranks_short(radius) && gap > 0.0)
            .then(|| Self { gap, cosine: gap / reach })
    }

    /// `E`, for a sketch whose whole `error` is `e`, and which lies at most `a` `deeper` than its point.
    #[inline]
    fn error(self, error: f64, deeper: f64) -> f64 {
        let (Self { gap, cosine }, deeper) = (self, deeper.clamp(-error, error));
        let lambda = (error * cosine / self.sine() - deeper).max(0.0);
        let root = (error * error + 2.0 * lambda * deeper + lambda * lambda).max(0.0).sqrt();
        let growth = 2.0 * gap * (root - lambda * cosine).clamp(0.0, error) + error * error;
        // This form of the difference does not cancel.
        (growth / ((gap * gap + growth).sqrt() + gap) + MARGIN * error).min(error)
    }

    /// About the whole error of a sketch whose `E` is `told`. It only chooses a grid.
    #[inline]
    pub fn whole_error(self, told: f64) -> f64 {
        let side = self.gap * self.sine();
        (side * side + 2.0 * self.gap * told + told * told).sqrt() - side
    }

    #[inline]
    fn sine(self) -> f64 {
        (1.0 - self.cosine * self.cosine).sqrt()
    }
}

/// A border as its sender sees it. The default has no support, so its sketches are sent with their whole errors.
#[derive(Default)]
pub struct Border {
    /// Its rule.
    pub rule: Rule,
    /// Its plane, from this side and from the other.
    planes: [Separator; 2],
}

impl Border {
    /// The border with this rule and this plane.
    pub fn new(rule: Rule, plane: &Separator) -> Self {
        Self { rule, planes: [plane.clone(), plane.reversed()] }
    }

    /// The depths of a vector and of its first sketch's `centre`, given the code of the radius that goes with it.
    /// The first is never too deep, and the second never too shallow. `None` if it has no cone at any depth.
    #[inline(always)]
    pub fn depths(&self, vector: &[f32], centre: &[f32], radius: u32) -> Option<[f64; 2]> {
        if self.rule.outranks_short(radius) {
            return None;
        }
        Some([self.planes[0].depth_inline(vector), -self.planes[1].depth_inline(centre)])
    }

    /// The error that this sketch is sent with, given those depths and its whole `error`.
    #[inline(always)]
    pub fn error_to_tell(&self, depths: Option<[f64; 2]>, error: f64, radius: u32) -> f64 {
        let Some([depth, centre_depth]) = depths else { return error };
        Cone::new(self.rule, depth, radius).map_or(error, |cone| cone.error(error, centre_depth - depth))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_search::{ROUND_UP, squared_distance};
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;
    use crate::radius::{FINAL, code_above};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100_000))]

        /// The three points lie in one plane with the normal, where the bound is tight. `y` is at the very edge of one of
        /// the two lists, and is often only just too deep to be sent.
        #[test]
        fn no_needed_point_is_farther_from_a_sketch_than_its_error_says(
            (depth, other, aside) in (-0.2..1.0f64, -0.2..1.0f64, 0.0..1.5f64),
            (error, turn) in (select(vec![1e-4, 0.05, 0.3, 2.0]), 0.0..std::f64::consts::TAU),
            scale in select(vec![1e-30, 1.0, 1e30]),
            remoteness in select(vec![0.0, 0.0, 1e8]),
            slack in [select(vec![1e-9, 1e-9, 0.3, -0.1]), select(vec![1e-9, 1e-9, 0.3, -0.1])],
            support in select(vec![0.9, 1.0, 1.0, 3.0]),
            (is_forward, other_radius) in (any::<bool>(), select(vec![0.0, 0.5, 1.2])),
            is_thin in prop::bool::weighted(0.1),
        ) {
            let place = |along: f64, aside: f64| [0.6 * along - 0.8 * aside, 0.8 * along + 0.6 * aside].map(|x| (x * scale) as f32);
            let (x, y) = (place(depth, 0.0), place(-other, aside));
            let centre = place(depth + error * turn.cos(), error * turn.sin());
            let plane = Separator::new(&[3.0, 4.0], &place(0.0, remoteness), 0.0).unwrap();
            let (distance, other) = (squared_distance(&x, &y).sqrt(), plane.reversed().depth(&y));
            let mut radii = [code_above(distance), code_above(other_radius * distance)];
            let edge = length(radii[0]);
            radii.rotate_left(usize::from(!is_forward));
            let rule = Rule::new([support * edge, edge - other + slack[0] * scale, other - slack[1] * scale], is_thin);

            let is_sent = rule.reversed().bound_max(other, length(radii[1])).is_some_and(|most| distance <= most);
            let whole = squared_distance(&x, &centre).sqrt() * ROUND_UP;
            let border = Border::new(rule, &plane);
            let told = border.error_to_tell(border.depths(&x, &centre, radii[0]), whole, radii[0]);
            if (rule.outranks_short(radii[0]) || !is_sent) && (is_forward || !rule.is_long(radii[1])) {
                prop_assert!(squared_distance(&centre, &y).sqrt() <= (distance + told) * ROUND_UP);
            }
        }
    }

    #[test]
    fn a_sideways_error_counts_for_little_far_from_the_border() {
        let plane = Separator::new(&[1.0, 0.0], &[0.0, 0.0], 0.0).unwrap();
        let told = |is_thin| {
            let border = Border::new(Rule::new([2.0, 0.5, 0.5], is_thin), &plane);
            border.error_to_tell(border.depths(&[0.45, 0.0], &[0.45, 0.2], FINAL), 0.2, FINAL)
        };
        assert!(told(false) < 0.09 && told(true) == 0.2);
    }
}
