//! One diagram as a query sees it, and the faces of its parts.
//!
//! # Why a face holds, although assignment rounds
//!
//! In a diagram's frame let `u` and `v` be the exact coordinates of the query `x` and of a point `y`,
//! `S` the exact score and `s` the computed one. With `γ` = [`slack`] and neither point clamped,
//!
//! ```text
//!     |s_j(v) − S_j(v)|  ≤  (γ (|p_j| |v| + |b_j|) + TINY) / 2.
//! ```
//!
//! If `y` was assigned to pivot `j` then `s_j(v) ≥ s_i(v)` for every `i`. Scores are affine, and
//! `|v| ≤ |u| + |v − u|`. So, with `e_j = 2γ (|p_j| |u| + |b_j|) + 2 TINY`, which is twice what is needed,
//!
//! ```text
//!     (p_j − p_i) · (v − u) + γ (|p_i| + |p_j|) |v − u|  ≥  (s_i(u) − e_i) − (s_j(u) + e_j).
//! ```
//!
//! That is a [`Face`]. A clamped `y` has `|v| ≥ 2⁴⁰`, so it lies beyond the horizon of any query with
//! `|u| ≤ 2³⁸`. A query farther out than that learns nothing from the diagram.

use std::ops::Range;

use kestrel_search::simd::{Floats, LANES, Simd, first_lanes, set_bits};

use crate::diagram::{Diagram, TINY, length_above, slack};
use crate::frame::COORDINATE_MAX;
use crate::half_space::{FACES_MAX, Face, Foot, HalfSpace};
use crate::lanes::{Largest, flat, square};
use crate::strips::NodeStrips;

const HORIZON: f64 = COORDINATE_MAX / 4.0;
/// A face is worth leaning on if the half-space's foot is this far outside it, as a share of the bound so far.
const VIOLATION_MIN: f64 = 0.03;
/// All further faces seldom add more to a bound's square than this many squares of the worst violation.
/// When they do, a region is named needlessly: about one in a million.
const GROWTH_MAX: f64 = 8.0;
/// A query with a radius of its own leans only on the faces of pivots whose bisectors lie within this share of that radius,
/// or within the second share of the ball's. Leaving a face out can only weaken a bound. See `journal/designs/owner-stages.md`.
const FACE_OWN_RADII_MAX: f64 = 0.7;
const FACE_RADII_MAX: f64 = 0.35;

/// The scores of one query against one diagram, in buffers that last from one query to the next.
#[derive(Default)]
pub struct View {
    local: Vec<f32>,
    /// The computed scores, less and plus their errors.
    lows: Vec<Floats>,
    highs: Vec<Floats>,
    /// Each pivot's dot product with the normal of the half-space around the whole diagram, and with the present [`Foot`].
    entry_slopes: Vec<Floats>,
    slopes: Vec<Floats>,
    /// The pivot with the highest low.
    pub leader: usize,
    /// Where positive, less than the local distance to each part's bisector with the leader, and than the [`Face`] of it proves.
    gaps: Vec<Floats>,
    /// The blocks with a part whose bisector cuts the ball. The leader beats all other pivots throughout the ball, so
    /// their faces add nothing to its own. Once the survivors are known, the blocks that would add little go too.
    blocks: Vec<usize>,
    /// The parts that neither the leader's bisectors nor the strips rule out.
    pub survivors: Vec<usize>,
}

impl View {
    pub fn new(dim: usize) -> Self {
        Self { local: vec![0.0; dim], ..Self::default() }
    }

    /// Whether the ball lies within the [`Diagram::inradius`] of this pivot.
    #[inline(always)]
    pub fn is_within_inradius(
        &mut self,
        diagram: &Diagram,
        pivot: usize,
        query: &[f32],
        radius: f64,
    ) -> bool {
        diagram.frame.place(query, &mut self.local);
        let away = square(&self.local, diagram.pivot(pivot)).sqrt() + TINY;
        f64::from(away) + radius * diagram.frame.scale < f64::from(diagram.inradius(pivot))
    }

    /// Scores the query, and tries the bisector of the leader with every pivot. False if the query is too far out.
    /// `radii` runs from the query's own radius to the ball's.
    #[inline(always)]
    pub fn look<S: Simd>(
        &mut self,
        simd: S,
        diagram: &Diagram,
        query: &[f32],
        radii: Range<f64>,
        strips: Option<&NodeStrips>,
        entry: &HalfSpace,
    ) -> bool {
        diagram.frame.place(query, &mut self.local);
        let (length, slack) = (length_above(&self.local), slack(query.len()));
        if f64::from(length) > HORIZON {
            return false;
        }
        self.lows.clone_from(&diagram.biases);
        self.highs.resize(self.lows.len(), Floats::default());
        diagram.columns.add_dots(simd, &self.local, &mut self.lows);
        let mut largest = Largest::new();
        for (block, (low, high)) in self.lows.iter_mut().zip(&mut self.highs).enumerate() {
            let bias = simd.max(diagram.biases[block], simd.sub(simd.splat(0.0), diagram.biases[block]));
            let size = simd.fused(diagram.lengths[block], simd.splat(length), bias);
            let error = simd.fused(size, simd.splat(2.0 * slack), simd.splat(2.0 * TINY));
            (*low, *high) = (simd.sub(*low, error), simd.add(*low, error));
            largest.offer(simd, block, *low);
        }
        let floor;
        (self.leader, floor) = largest.get(simd);

        let [own_radius, radius] = [radii.start, radii.end].map(|radius| radius * diagram.frame.scale);
        let radius = simd.splat(if radius < HORIZON { (radius as f32).next_up() } else { f32::INFINITY });
        let (size, leader_length) = (self.lows.len(), simd.splat(flat(&diagram.lengths)[self.leader]));
        let within = |block: usize| first_lanes(diagram.len() - block * LANES);
        self.gaps.resize(size, Floats::default());
        self.blocks.resize(size, 0);
        let (rows, mut count) = (diagram.spans(self.leader).iter().zip(&diagram.lengths).zip(&self.highs), 0);
        for (block, (((&spans, &lengths), &highs), gaps)) in rows.zip(&mut self.gaps).enumerate() {
            // The last `slack` covers these five roundings, and what the errors have to spare of `TINY` covers underflow.
            let steepness = simd.fused(simd.splat(slack), simd.add(leader_length, lengths), spans);
            *gaps =
                simd.div(simd.sub(simd.splat(floor), highs), simd.mul(steepness, simd.splat(1.0 + slack)));
            // A branch here would often be mispredicted.
            self.blocks[count] = block;
            count += usize::from(!simd.above(*gaps, radius) & within(block) != 0);
        }
        self.blocks.truncate(count);
        self.survivors.clear();
        let strips = strips.filter(|strips| strips.own == self.leader);
        for &block in &self.blocks {
            let mut out = simd.above(self.gaps[block], radius);
            if let Some(strips) = strips {
                out |= strips.missed(simd, block, self.gaps[block], own_radius);
            }
            for lane in set_bits(!out & within(block)) {
                self.survivors.push(block * LANES + lane);
            }
        }

        if own_radius > 0.0 {
            let near =
                (FACE_OWN_RADII_MAX * own_radius).max(FACE_RADII_MAX * radii.end * diagram.frame.scale);
            let (near, mut kept) = (simd.splat(near as f32), 0);
            for at in 0..count {
                let block = self.blocks[at];
                self.blocks[kept] = block;
                kept += usize::from(!simd.above(self.gaps[block], near) & within(block) != 0);
            }
            self.blocks.truncate(kept);
        }
        self.slopes.resize(size, Floats::default());
        self.entry_slopes.clear();
        self.entry_slopes.resize(self.lows.len(), Floats::default());
        if entry.offset > 0.0 {
            diagram.columns.add_dots(simd, &entry.normal, &mut self.entry_slopes);
        }
        true
    }

    /// A distance that no point of this part is nearer than: that to its bisector with the leader, as one [`Face`] proves it.
    #[inline(always)]
    pub fn bisector_bound(&self, diagram: &Diagram, part: usize) -> f64 {
        let gap = f64::from(flat(&self.gaps)[part]);
        if gap > 0.0 { gap.min(HORIZON) / diagram.frame.scale } else { 0.0 }
    }

    /// Pushes `half_space` away from the query, by leaning it on the faces of part `inner` that its foot violates most.
    /// It stops beyond the end of `radii`, and leaves the half-space alone if it is unlikely to pass their start.
    #[inline(always)]
    pub fn tighten<S: Simd>(
        &mut self,
        simd: S,
        diagram: &Diagram,
        inner: usize,
        radii: Range<f64>,
        half_space: &mut HalfSpace,
    ) {
        if inner == self.leader && half_space.offset <= 0.0 {
            return;
        }
        // Slices of one length share one check of bounds.
        let (size, scale, high) = (self.lows.len(), diagram.frame.scale, flat(&self.highs)[inner]);
        let (lows, entry_slopes, slopes) =
            (&self.lows[..], &self.entry_slopes[..size], &mut self.slopes[..size]);
        let (spans, inverses) = (&diagram.spans(inner)[..size], &diagram.inverse_spans(inner)[..size]);
        // The half-space that is proved lies a little nearer than its foot.
        let [least, most] = [radii.start * scale, 1.001 * radii.end * scale].map(|radius| radius * radius);
        let distance = half_space.offset.max(0.0) * scale;
        let mut foot = Foot::new(distance);
        // Each pass first moves the slopes to where the foot now is.
        let (mut old, mut step, mut outer_spans) = (distance as f32, 0.0, spans);
        let mut own_slope = flat(entry_slopes)[inner] * old;
        while foot.faces < FACES_MAX && foot.square <= most {
            let mut largest = Largest::new();
            for &block in &self.blocks {
                // Up to a constant, `p · (inner − outer)` is half the difference of p's squared spans to the two.
                let (near, far) = (spans[block], outer_spans[block]);
                let turn = simd.mul(simd.sub(far, near), simd.add(far, near));
                let before = if foot.faces == 0 { entry_slopes[block] } else { slopes[block] };
                slopes[block] = simd.fused(turn, simd.splat(step), simd.mul(before, simd.splat(old)));
                let lead = simd.sub(simd.add(slopes[block], lows[block]), simd.splat(own_slope + high));
                largest.offer(simd, block, simd.mul(lead, inverses[block]));
            }
            let (outer, violation) = largest.get(simd);
            let violation = f64::from(violation.max(0.0));
            if foot.square + GROWTH_MAX * violation * violation < least {
                return;
            }
            let is_slight = violation * violation <= VIOLATION_MIN * VIOLATION_MIN * foot.square;
            if is_slight || outer == inner || outer >= diagram.len() {
                break;
            }
            let (span, inverse) = (flat(spans)[outer], f64::from(flat(inverses)[outer]));
            let offset = (f64::from(flat(lows)[outer]) - f64::from(high)) * inverse;
            let weights = foot.cross(outer, offset, violation);
            (old, step) = (weights.0 as f32, (0.5 * weights.1 * inverse) as f32);
            (outer_spans, own_slope) = (&diagram.spans(outer)[..size], own_slope * old + step * span * span);
        }
        if foot.faces > 0 && foot.square >= least {
            let (spans, lengths) = (flat(spans), flat(&diagram.lengths));
            let face = |outer: usize| Face {
                inner: diagram.pivot(inner),
                outer: diagram.pivot(outer),
                span: spans[outer],
                tilt: slack(self.local.len()) * (lengths[inner] + lengths[outer]) / spans[outer],
                offset: (f64::from(flat(lows)[outer]) - f64::from(high)) / (f64::from(spans[outer]) * scale),
                horizon: HORIZON / scale,
            };
            half_space.lean_on(&foot, face);
        }
    }
}
