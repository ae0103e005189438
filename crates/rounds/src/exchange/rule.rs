//! Which points cross a border, and which of two regions answers for a pair.
//!
//! Regions A and B agree on a plane, a support radius `ρ`, and depths `h_A` and `h_B`. With `bound(x)` a distance that
//! no point of B is nearer to `x` than, and `r(x)` its radius, a point `x` of A is sent to B
//!
//! - as *support*, if `depth(x) ≤ h_A` and `bound(x) ≤ ρ`;
//! - as a *query*, if `bound(x) ≤ r(x)` and either `r(x) > ρ` or `depth(x) + h_B ≤ r(x)`.
//!
//! Suppose `x` has a neighbour `y` in B, at a distance `d ≤ r(x)`, and is not sent. Then `r(x) ≤ ρ` and
//! `depth(x) + h_B > r(x)`. Depths add up to at most `d`, so `depth(y) < h_B`; and `bound(y) ≤ d ≤ ρ`. So `y` is sent as
//! support, and A finds the pair by searching in reverse. Any three numbers are safe; good ones halve the traffic.
//!
//! # Each pair is found once
//!
//! A point is *long* if it is sent with a radius longer than `ρ`. Any other that is sent is *short*. One region of a
//! border is its *thin* side, and the other its *full* side. Points *rank* in this order: the long ones of both sides,
//! the thin side's short ones, the full side's short ones, and those that were not sent. A receiver answers for the
//! pair of a sent point and one of its own, unless its own ranks first. It searches in reverse only for its points
//! whose radii are at most `ρ`. Now let `x` have the neighbour `y`. If `x` is sent at all, its radius goes with it.
//!
//! | `x` is | B finds `y` for it | A finds `y` for it, in reverse |
//! |---|---|---|
//! | long | Yes: nothing outranks `x`. | No: its radius is too long. |
//! | short | Unless `y` outranks `x`. | If `y` was sent, and `x` does not outrank it. |
//! | not sent | No. | Yes: `y` is sent, as shown above, and outranks `x`. |
//!
//! Only a point of the same side has the rank of a short `x`, so exactly one column holds in every row. The pair is
//! found once, and only one end travels whole for it.
//!
//! Every point that the thin side sent outranks the full side's short ones. So its search for those may omit all that
//! it sent, and the pairs of two shallow points, which both regions would otherwise test, are tested once.
//!
//! The two regions must see opposite sides: two thin ones would lose those pairs, and two full ones list them twice.
//! So the side is part of the rule, which both take from one file of `balance`, or compute from the same two profiles.

use crate::radius::length;

/// The three numbers and the side, as one of the two regions sees them. The default sends every query, and no support.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rule {
    /// `ρ`.
    pub support_radius: f64,
    /// `h` on this side.
    pub own_depth: f64,
    /// `h` on the other side.
    pub other_depth: f64,
    /// Whether this is the thin side.
    pub is_thin: bool,
}

impl Rule {
    /// The rule with these [`Rule::lengths`].
    pub fn new([support_radius, own_depth, other_depth]: [f64; 3], is_thin: bool) -> Self {
        Self { support_radius, own_depth, other_depth, is_thin }
    }

    /// `ρ`, and `h` on this side and on the other.
    pub fn lengths(self) -> [f64; 3] {
        [self.support_radius, self.own_depth, self.other_depth]
    }

    /// The same rule, as the other region sees it.
    pub fn reversed(self) -> Self {
        Self { own_depth: self.other_depth, other_depth: self.own_depth, is_thin: !self.is_thin, ..self }
    }

    /// Whether any point is sent as support, and so whether depths matter.
    pub fn has_support(self) -> bool {
        self.support_radius > 0.0
    }

    /// A point is sent if its bound is at most this. `None` if it is not sent whatever its bound.
    /// Rounding is monotone, so a computed sum above the radius is truly above it.
    #[inline]
    pub fn bound_max(self, depth: f64, radius: f64) -> Option<f64> {
        let is_support = self.has_support() && depth <= self.own_depth;
        let is_query = radius > self.support_radius || radius > 0.0 && depth + self.other_depth <= radius;
        match (is_support, is_query) {
            (true, _) => Some(radius.max(self.support_radius)),
            (false, true) => Some(radius),
            (false, false) => None,
        }
    }

    /// Whether a point that is sent with this code of a radius, by either side, is long.
    #[inline]
    pub fn is_long(self, radius: u32) -> bool {
        length(radius) > self.support_radius
    }

    /// Whether a point that this side sends with this code of a radius outranks the other side's short points.
    #[inline]
    pub fn outranks_short(self, radius: u32) -> bool {
        self.is_thin || self.is_long(radius)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_partition::Separator;
    use kestrel_search::squared_distance;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;
    use crate::radius::{FINAL, code_above};

    /// The radius that a point is sent with, if it is sent, given the tightest bound that could be proved.
    fn send(rule: Rule, depth: f64, radius: u32, bound: f64) -> Option<u32> {
        let bound_max = rule.bound_max(depth, length(radius))?;
        (bound <= bound_max).then_some(if bound <= length(radius) { radius } else { FINAL })
    }

    /// Whether a region with this rule answers for the pair of a `remote` point and a `local` one, each as it was sent.
    fn answers(rule: Rule, remote: Option<u32>, local: Option<u32>) -> bool {
        remote.is_some_and(|remote| {
            rule.is_long(remote) || !local.is_some_and(|local| rule.outranks_short(local))
        })
    }

    /// A value itself, or the float next to it.
    fn beside(value: f64, side: i8) -> f64 {
        [value.next_down(), value, value.next_up()][(side + 1) as usize]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// The two points lie along the plane's normal, so their depths add up to their distance but for rounding,
        /// and each number of the rule is on or beside the value that it is compared with.
        #[test]
        fn exactly_one_region_answers_for_a_neighbour(
            direction in select(vec![[1.0, 0.0], [3.0, 4.0], [5.0, -12.0], [1.0, 1.0], [2.0, 7.0]]),
            steps in (-2..40i32, -2..40i32),
            remoteness in select(vec![0.0, 1e3, 1e9, 1e15, 1e30f32]),
            other_radius in select(vec![0.0, 1e-3, 0.9, 1.0, 1.1, 1e3]),
            support in select(vec![0.0, 0.5, 1.0, 1.0, 1.0, 1e3]),
            sides in [-1..=1i8, -1..=1i8, -1..=1i8],
            is_thin: bool,
        ) {
            let [x, y] = [steps.0, -steps.1].map(|step| direction.map(|along: f64| (along * f64::from(step)) as f32));
            let origin = [remoteness * direction[1] as f32, -remoteness * direction[0] as f32];
            let separator = Separator::new(&direction, &origin, 0.0).unwrap();
            let distance = squared_distance(&x, &y).sqrt();
            prop_assume!(distance > 0.0);
            let (radius, depths) = (code_above(distance), [separator.depth(&x), separator.reversed().depth(&y)]);
            let rule = Rule {
                support_radius: beside(support * length(radius), sides[0]).max(0.0),
                own_depth: beside(depths[0], sides[1]),
                other_depth: beside(depths[1], sides[2]),
                is_thin,
            };

            // `y` is at the very edge of the list of `x`.
            let own = send(rule, depths[0], radius, distance);
            let other = send(rule.reversed(), depths[1], code_above(other_radius * distance), distance);
            let is_found_there = answers(rule.reversed(), own, other);
            let is_found_here = length(radius) <= rule.support_radius && answers(rule, other, own);
            prop_assert!(is_found_there != is_found_here, "{:?}: {:?} and {:?}", rule, own, other);
        }
    }
}
