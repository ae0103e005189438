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

use kestrel_search::simd::{Floats, LANES, Simd, first_lanes, set_bits};

use super::diagram::{Diagram, TINY, length_above, slack};
use super::frame::COORDINATE_MAX;
use super::lanes::{Largest, flat, square};
use super::wall::{Face, Wall};

const HORIZON: f64 = COORDINATE_MAX / 4.0;
/// Faces tried for each part that the bisector fails to rule out.
const FACES_MAX: usize = 6;
/// A face is worth leaning on if the wall's foot is this far outside it, as a share of the bound so far.
const VIOLATION_MIN: f32 = 0.03;

#[derive(Default)]
pub struct View {
    local: Vec<f32>,
    /// The computed scores, less and plus their errors.
    lows: Vec<Floats>,
    highs: Vec<Floats>,
    /// Each pivot's dot product with the normal of the wall around the whole diagram, and of the present one.
    entry_slopes: Vec<Floats>,
    slopes: Vec<Floats>,
    /// The pivot with the highest low.
    pub leader: usize,
    /// The parts that the leader's bisectors do not rule out.
    pub survivors: Vec<usize>,
}

impl View {
    pub fn new(dim: usize) -> Self {
        Self { local: vec![0.0; dim], ..Self::default() }
    }

    /// Whether the ball lies within the [`Diagram::haven`] of this pivot.
    #[inline(always)]
    pub fn is_sheltered(&mut self, diagram: &Diagram, pivot: usize, query: &[f32], radius: f64) -> bool {
        diagram.frame.place(query, &mut self.local);
        let away = square(&self.local, diagram.pivot(pivot)).sqrt() + TINY;
        f64::from(away) + radius * diagram.frame.scale < f64::from(diagram.haven(pivot))
    }

    /// Scores the query, and tries the bisector of the leader with every pivot. False if the query is too far out.
    #[inline(always)]
    pub fn look<S: Simd>(
        &mut self,
        simd: S,
        diagram: &Diagram,
        query: &[f32],
        radius: f64,
        entry: &Wall,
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

        let radius = radius * diagram.frame.scale;
        let radius = if radius < HORIZON { (radius as f32).next_up() * (1.0 + slack) } else { f32::INFINITY };
        let leader_length = simd.splat(flat(&diagram.lengths)[self.leader]);
        self.survivors.clear();
        for (block, &spans) in diagram.spans(self.leader).iter().enumerate() {
            let steepness =
                simd.fused(simd.splat(slack), simd.add(leader_length, diagram.lengths[block]), spans);
            let out = simd.above(
                simd.sub(simd.splat(floor), self.highs[block]),
                simd.mul(simd.splat(radius), steepness),
            );
            for lane in set_bits(!out & first_lanes(diagram.len() - block * LANES)) {
                self.survivors.push(block * LANES + lane);
            }
        }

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
        let (lengths, slack) = (flat(&diagram.lengths), slack(self.local.len()));
        let steepness =
            flat(diagram.spans(self.leader))[part] + slack * (lengths[self.leader] + lengths[part]);
        let lead = f64::from(flat(&self.lows)[self.leader]) - f64::from(flat(&self.highs)[part]);
        let bound = lead / f64::from(steepness * (1.0 + slack));
        if bound > 0.0 { bound.min(HORIZON) / diagram.frame.scale } else { 0.0 }
    }

    /// Pushes `wall` away from the query, by leaning it on the faces of part `inner` that its foot violates most.
    #[inline(always)]
    pub fn tighten<S: Simd>(
        &mut self,
        simd: S,
        diagram: &Diagram,
        inner: usize,
        radius: f64,
        wall: &mut Wall,
    ) {
        if inner == self.leader && wall.offset <= 0.0 {
            return;
        }
        self.slopes.clone_from(&self.entry_slopes);
        let (scale, spans) = (diagram.frame.scale, diagram.spans(inner));
        let (high, lengths) = (flat(&self.highs)[inner], flat(&diagram.lengths));
        for _ in 0..FACES_MAX {
            let foot = (wall.offset * scale) as f32;
            let own = simd.splat(flat(&self.slopes)[inner] * foot + high);
            let mut largest = Largest::new();
            for (block, ((&lows, &slopes), &inverse)) in
                self.lows.iter().zip(&self.slopes).zip(diagram.inverse_spans(inner)).enumerate()
            {
                largest.offer(
                    simd,
                    block,
                    simd.mul(simd.sub(simd.fused(slopes, simd.splat(foot), lows), own), inverse),
                );
            }
            let (outer, violation) = largest.get(simd);
            if violation <= VIOLATION_MIN * foot.max(0.0) || outer == inner || outer >= diagram.len() {
                return;
            }
            let span = flat(spans)[outer];
            let face = Face {
                inner: diagram.pivot(inner),
                outer: diagram.pivot(outer),
                span,
                tilt: slack(self.local.len()) * (lengths[inner] + lengths[outer]) / span,
                offset: (f64::from(flat(&self.lows)[outer]) - f64::from(high)) / (f64::from(span) * scale),
                horizon: HORIZON / scale,
            };
            let cosine = (flat(&self.slopes)[inner] - flat(&self.slopes)[outer]) / span;
            let Some((old, new)) = wall.lean_on(&face, cosine) else { return };
            if wall.bound() > radius {
                return;
            }
            // Up to a constant, `p · (inner − outer)` is half the difference of p's squared spans to the two.
            let step = simd.splat(0.5 * new / span);
            for ((slopes, &near), &far) in self.slopes.iter_mut().zip(spans).zip(diagram.spans(outer)) {
                let turn = simd.mul(simd.sub(far, near), simd.add(far, near));
                *slopes = simd.fused(turn, step, simd.mul(*slopes, simd.splat(old)));
            }
        }
    }
}
