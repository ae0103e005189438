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
//! If both were sent, only the one of lower *rank* goes on, keeping the other as a candidate. So the pair is found once, and
//! only one end travels whole for it.
//! A point whose radius is longer than `ρ` has rank zero, and always looks for its own neighbours. Two points of
//! rank zero both go on, and each finds the other at most once, since no reverse search is made for so long a radius.

use kestrel_partition::Separator;

use crate::radius::length;

/// The rank of a point that was not sent.
pub const NOT_SENT: u8 = u8::MAX;
/// Ranks tell apart depths that differ by this share of the support radius.
const RANK_STEP: f64 = 1.0 / 32.0;
/// The steps that stand for a depth of zero. Once a radius and `h` are taken off a depth, it is seldom positive.
const RANK_OFFSET: f64 = 96.0;

/// The three numbers, as one of the two regions sees them. The default sends every query, and no support.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rule {
    /// `ρ`.
    pub support_radius: f64,
    /// `h` on this side.
    pub own_depth: f64,
    /// `h` on the other side.
    pub other_depth: f64,
}

impl Rule {
    /// The same rule, as the other region sees it.
    pub fn reversed(self) -> Self {
        Self { own_depth: self.other_depth, other_depth: self.own_depth, ..self }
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
}

impl From<[f64; 3]> for Rule {
    fn from([support_radius, own_depth, other_depth]: [f64; 3]) -> Self {
        Self { support_radius, own_depth, other_depth }
    }
}

impl From<Rule> for [f64; 3] {
    fn from(rule: Rule) -> Self {
        [rule.support_radius, rule.own_depth, rule.other_depth]
    }
}

/// A border, as the region that sends across it sees it. The default has no rule, and so ranks no point.
#[derive(Default)]
pub struct Border {
    /// What the two regions agreed.
    pub rule: Rule,
    /// The plane that depths are measured from.
    pub separator: Separator,
    /// Whether the sender has the lower number, which settles ties of rank.
    pub is_first: bool,
}

impl Border {
    /// The same border, as the other region sees it.
    pub fn reversed(&self) -> Self {
        Self { rule: self.rule.reversed(), separator: self.separator.reversed(), is_first: !self.is_first }
    }

    /// A sent point's rank, from what its receiver knows too. Points whose balls reach farthest across the border rank
    /// first, since each of them stands for many pairs. Two points from opposite sides have equal ranks only if both are zero.
    #[inline]
    pub fn rank(&self, sketch: &[f32], radius: u32) -> u8 {
        let (radius, rule) = (length(radius), self.rule);
        if radius > rule.support_radius {
            return 0;
        }
        let own_depth = rule.own_depth.min(rule.support_radius);
        let depth = self.separator.depth(sketch) - own_depth - radius.max(rule.support_radius / 2.0);
        // Every such rank lies strictly between zero and `NOT_SENT`.
        let level =
            ((depth / rule.support_radius / RANK_STEP + RANK_OFFSET) as u8).clamp(1, NOT_SENT / 2 - 1);
        2 * level + u8::from(!self.is_first)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_search::squared_distance;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;
    use crate::radius::{FINAL, code_above};

    /// The point's rank if it is sent across `border`, given the tightest bound that could be proved.
    fn send(border: &Border, vector: &[f32], radius: u32, bound: f64) -> Option<u8> {
        let bound_max = border.rule.bound_max(border.separator.depth(vector), length(radius))?;
        (bound <= bound_max)
            .then(|| border.rank(vector, if bound <= length(radius) { radius } else { FINAL }))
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
            is_first: bool,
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
            };
            let border = Border { rule, separator, is_first };

            // `y` is at the very edge of the list of `x`.
            let own = send(&border, &x, radius, distance);
            let other = send(&border.reversed(), &y, code_above(other_radius * distance), distance);
            let is_found_there = own.is_some_and(|rank| rank <= other.unwrap_or(NOT_SENT));
            let is_found_here =
                length(radius) <= rule.support_radius && other.is_some_and(|rank| rank <= own.unwrap_or(NOT_SENT));
            prop_assert!(is_found_there != is_found_here, "{:?}: {:?} and {:?}", rule, own, other);
        }
    }
}
