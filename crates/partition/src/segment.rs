//! A region's segments: which of them holds a vector, and which of them a ball may reach.
//!
//! Segments are the leaves of a tree of [`Cut`]s, so each lies in the half-spaces on its path from the root.
//!
//! **The bound.** Let a cut have direction `d` and threshold `t`, and let `p` be a point on its later side, so that the computed
//! [`along`] of `p` is at least `t`. Products of two `f32` are exact in `f64`, and a sum of up to 4,096 of them is within `ε|d||p|` of
//! `d·p`, where `ε = 2⁻⁴⁰`. Let `a` be the computed `along` of any `x`, and `D = |p − x|`, so that `|p| ≤ |x| + D`. Then
//!
//! ```text
//! |d| D  ≥  d·p − d·x  ≥  t − a − ε|d|(2|x| + D),      so      D (1 + ε)  ≥  (t − a) / |d| − 2ε|x|.
//! ```
//!
//! The earlier side is the same with the signs changed. [`MARGIN`] is a thousand times `ε`. It also covers the few roundings
//! in that expression, and the 2⁻⁴¹ by which the contract's distance may differ from `D`.

use std::cmp::Ordering;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Cut, Plan};

const MARGIN: f64 = 1e-9;

/// The half-spaces that hold all the points of one segment.
pub struct SegmentBounds<'a> {
    /// Each cut on its path, with `1 / |d|` if the segment lies on the later side, and `-1 / |d|` otherwise.
    sides: Vec<(&'a Cut, f64)>,
}

impl SegmentBounds<'_> {
    /// False only if every point of the segment is farther than `radius` from `vector`, by the contract's distance.
    #[inline]
    pub fn may_reach(&self, vector: &[f32], radius: f64) -> bool {
        let gap = |&(cut, scale): &(&Cut, f64)| (cut.threshold - along(&cut.direction, vector)) * scale;
        // Both this and the comparisons pass over a NaN.
        let gap = self.sides.iter().map(gap).fold(0.0, f64::max);
        let is_beyond = |slack: f64| gap > (radius + slack) * (1.0 + MARGIN);
        !(is_beyond(0.0) && is_beyond(MARGIN * along(vector, vector).sqrt()))
    }
}

impl Plan {
    /// The segment of a vector that was assigned to `cell`, among those of all regions. Equal vectors share one.
    #[inline]
    pub fn segment_of(&self, cell: u32, vector: &[f32]) -> u32 {
        let region = self.region_of(cell);
        let lane =
            self.descend(region, |cut, _| match along(&cut.direction, vector).partial_cmp(&cut.threshold) {
                Some(Ordering::Equal) => hash_of(vector) > cut.hash_threshold,
                order => order == Some(Ordering::Greater),
            });
        region * self.lanes().end + lane
    }

    /// The bounds of all the vectors that [`Self::segment_of`] gives to one lane of a region.
    pub fn segment_bounds(&self, region: u32, lane: u32) -> SegmentBounds<'_> {
        let mut sides = Vec::new();
        self.descend(region, |cut, first_later| {
            let (is_later, length) = (lane >= first_later, along(&cut.direction, &cut.direction).sqrt());
            sides.extend((length > 0.0).then(|| (cut, if is_later { 1.0 } else { -1.0 } / length)));
            is_later
        });
        SegmentBounds { sides }
    }

    fn lanes(&self) -> Range<u32> {
        0..self.cuts.len() as u32 / self.regions + 1
    }

    /// The lane at the end of a path through a region's cuts. `is_later` gets each, with the first lane on its later side.
    #[inline]
    fn descend<'a>(&'a self, region: u32, mut is_later: impl FnMut(&'a Cut, u32) -> bool) -> u32 {
        let mut lanes = self.lanes();
        let cuts = &self.cuts[region as usize * (lanes.len() - 1)..];
        while lanes.len() > 1 {
            let middle = lanes.start.midpoint(lanes.end);
            lanes = if is_later(&cuts[middle as usize - 1], middle) {
                middle..lanes.end
            } else {
                lanes.start..middle
            };
        }
        lanes.start
    }
}

/// A dot product that is the same on every processor.
#[inline]
pub fn along(direction: &[f32], vector: &[f32]) -> f64 {
    direction.iter().zip(vector).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
}

/// Orders the vectors that tie on a cut. It is equal for equal vectors, since adding zero turns −0.0 into 0.0.
pub fn hash_of(vector: &[f32]) -> u64 {
    vector.iter().fold(0, |hash, value| xxh3_64_with_seed(&(value + 0.0).to_le_bytes(), hash))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(cuts: Vec<Cut>) -> Plan {
        Plan {
            nodes: Vec::new(),
            cell_regions: vec![0, 1],
            regions: 2,
            cuts,
            without_support: Vec::new(),
            query_parts: Vec::new(),
        }
    }

    fn distance(a: &[f32], b: &[f32]) -> f64 {
        a.iter().zip(b).map(|(&a, &b)| (f64::from(a) - f64::from(b)).powi(2)).sum::<f64>().sqrt()
    }

    /// Values between -1 and 1.
    fn noise(seed: u64, count: usize) -> Vec<f32> {
        let value = |at: usize| xxh3_64_with_seed(&at.to_le_bytes(), seed) as i32 as f32 / i32::MAX as f32;
        (0..count).map(value).collect()
    }

    /// Each plane passes through a point, and other points lie straight across from it, so the bound has no slack. Far
    /// from the origin, in a coordinate that all points share, the dot products lose most of their digits.
    #[test]
    fn a_ball_that_just_holds_a_point_reaches_its_segment() {
        for seed in 0..400 {
            let (dim, segments) = ([2, 3, 24, 300][seed as usize % 4], 2 + seed as usize % 5);
            let (scale, far) =
                [(1.0, 0.0), (1e-30, 0.0), (1e30, 0.0), (1.0, 1e9), (1.0, 1e14), (1e-42, 0.0), (1e-3, 1e12)]
                    [seed as usize % 7];
            let (mut points, mut cuts) = (Vec::new(), Vec::new());
            for number in 0..2 * (segments as u64 - 1) {
                let [mut direction, place] = [0, 1].map(|which| noise(seed << 8 | number << 1 | which, dim));
                direction[0] *= 1e-3;
                let point = |steps: f32| {
                    let moved = place.iter().zip(&direction).map(|(x, d)| scale * (x + steps * d));
                    Vec::from_iter([far].into_iter().chain(moved.skip(1)))
                };
                points.extend([0.0, 1e-7, -1e-7, 1e-4, -1e-4, 0.5, -0.5].map(point));
                let (threshold, hash_threshold) = (along(&direction, &point(0.0)), u64::MAX * (seed / 7 % 2));
                cuts.push(Cut { direction, threshold, hash_threshold });
            }
            let plan = plan(cuts);
            for (region, point) in points.iter().flat_map(|point| [(0, point), (1, point)]) {
                let bounds = plan.segment_bounds(region, plan.segment_of(region, point) % segments as u32);
                assert!(
                    points.iter().all(|other| bounds.may_reach(other, distance(point, other))),
                    "seed {seed}"
                );
            }
        }
    }

    #[test]
    fn a_ball_that_stops_short_of_a_cut_reaches_nothing_behind_it() {
        let cut = |threshold| Cut { direction: vec![0.0, 2.0], threshold, hash_threshold: 0 };
        let plan = plan(vec![Cut::default(), Cut::default(), cut(2.0), cut(8.0)]);
        let reached = |region, radius| {
            [0, 1, 2].map(|lane| plan.segment_bounds(region, lane).may_reach(&[5.0, 2.0], radius))
        };
        assert_eq!(reached(1, 0.999), [false, true, false]);
        assert_eq!(reached(1, 1.0), [true, true, false]);
        assert_eq!(reached(1, f64::INFINITY), [true; 3]);
        assert_eq!(reached(0, 0.0), [true; 3], "a cut without a direction bounds nothing");
    }
}
