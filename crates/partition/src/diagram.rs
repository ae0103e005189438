//! Weighted pivots, which cut space into convex parts: a power diagram.

use std::sync::OnceLock;

use kestrel_search::simd::Floats;
use kestrel_search::{Points, squared_distance};

use crate::frame::Frame;
use crate::lanes::{Columns, dot, flat, padded};

/// A point belongs to the pivot with the highest *computed* score, `pivot · local + bias`.
/// With `bias = −|pivot|² / 2` that is its nearest pivot, rounding apart.
#[derive(Clone, Debug)]
pub struct Diagram {
    /// The coordinates in which scores are computed.
    pub frame: Frame,
    /// In local coordinates, row by row.
    pub(crate) pivots: Vec<f32>,
    pub(crate) columns: Columns,
    /// Minus infinity in the spare lanes.
    pub(crate) biases: Vec<Floats>,
    /// Each pivot's length, or a little more.
    pub(crate) lengths: Vec<Floats>,
    /// A task needs few rows of this table, so each is made when first asked for.
    spans: Vec<OnceLock<Vec<Floats>>>,
    inverse_spans: Vec<OnceLock<Vec<Floats>>>,
    inradii: Vec<OnceLock<f32>>,
}

/// Added to lengths and errors, to cover all underflow. Its square is still a normal float32.
pub(crate) const TINY: f32 = 1.0 / (1u64 << 60) as f32;

impl Diagram {
    /// Rounds the pivots to 16 bits, which halves the plan that every node must fetch.
    pub fn new(frame: Frame, pivots: &[f32], biases: &[f32]) -> Self {
        let (dim, pivots) = (frame.centre.len(), rounded(pivots));
        assert_eq!(pivots.len(), biases.len() * dim);
        Self {
            columns: Columns::from_rows(dim, &pivots),
            biases: padded(biases.iter().copied(), f32::NEG_INFINITY),
            lengths: padded(pivots.chunks_exact(dim).map(length_above), 0.0),
            spans: vec![OnceLock::new(); biases.len()],
            inverse_spans: vec![OnceLock::new(); biases.len()],
            inradii: vec![OnceLock::new(); biases.len()],
            frame,
            pivots,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.spans.len()
    }

    /// One pivot, in local coordinates.
    #[inline(always)]
    pub fn pivot(&self, index: usize) -> &[f32] {
        let dim = self.frame.centre.len();
        &self.pivots[index * dim..][..dim]
    }

    /// The pivot of each of these rows.
    pub fn choose(&self, points: &Points, rows: &[u32]) -> Vec<u32> {
        let mut chosen = Vec::with_capacity(rows.len());
        for rows in rows.chunks(128) {
            let local = self.frame.place_columns(points, rows);
            chosen.extend(local.top_two::<false>(&self.columns, &self.biases).iter().map(|top| top.first));
        }
        chosen
    }

    /// The distance from pivot `from` to every pivot, or a little more. Never zero.
    #[inline(always)]
    pub fn spans(&self, from: usize) -> &[Floats] {
        self.spans[from].get_or_init(|| {
            let span = |to| squared_distance(self.pivot(from), self.pivot(to)).sqrt() as f32;
            padded((0..self.len()).map(|to| span(to).next_up() + TINY), 1.0)
        })
    }

    /// About one over each of [`Diagram::spans`]. They only guide the choice of faces, so their rounding is harmless.
    #[inline(always)]
    pub(crate) fn inverse_spans(&self, from: usize) -> &[Floats] {
        self.inverse_spans[from]
            .get_or_init(|| padded(flat(self.spans(from)).iter().map(|span| span.recip()), 1.0))
    }

    /// The radius of a ball about a pivot that lies well inside its part: so far inside that the
    /// bisector test of `view.rs`, errors and all, rules out every other part for any ball within it.
    ///
    /// At a distance `t` from the pivot, its exact lead over another is at least `lead − t × span`.
    /// The test gives up less than twice the sum of its two errors, and this gives up four times.
    #[inline(always)]
    pub(crate) fn inradius(&self, index: usize) -> f32 {
        *self.inradii[index].get_or_init(|| {
            let (own, slack) = (self.pivot(index), f64::from(slack(self.columns.dim)));
            let (lengths, biases, spans) = (flat(&self.lengths), flat(&self.biases), flat(self.spans(index)));
            let score = |at: usize| f64::from(dot(self.pivot(at), own) + biases[at]);
            let room = |other: usize| {
                let (span, both) = (f64::from(spans[other]), f64::from(lengths[index] + lengths[other]));
                let sizes = both * (f64::from(lengths[index]) + span)
                    + f64::from(biases[index].abs() + biases[other].abs());
                let lead = score(index) - score(other) - 8.0 * (slack * sizes + 2.0 * f64::from(TINY));
                (lead / (span + slack * both)).min(span)
            };
            // No such ball lies so far out that the test would give up.
            let most = if lengths[index] < 1e6 { 1e6 } else { 0.0 };
            (0.99 * (0..self.len()).filter(|&other| other != index).map(room).fold(most, f64::min)) as f32
        })
    }
}

/// The relative error of any float32 dot product of this length, of inputs that were themselves
/// rounded, is below `(dim + 4) × 2⁻²⁴`. This is over twice that, and the excess covers the few
/// roundings in each formula that uses it.
#[inline(always)]
pub(crate) fn slack(dim: usize) -> f32 {
    (dim + 16) as f32 * f32::EPSILON
}

/// At least the length of `vector`. Squares lost to underflow total under 2⁻¹³⁷, which `TINY` covers.
#[inline(always)]
pub(crate) fn length_above(vector: &[f32]) -> f32 {
    dot(vector, vector).sqrt() * (1.0 + slack(vector.len())) + TINY
}

/// The biases that make a plain Voronoi diagram.
pub fn voronoi_biases(dim: usize, pivots: &[f32]) -> Vec<f32> {
    pivots.chunks_exact(dim).map(|pivot| -0.5 * dot(pivot, pivot)).collect()
}

/// Pivots as a diagram will hold them, for which to choose its biases.
pub fn rounded(pivots: &[f32]) -> Vec<f32> {
    pivots.iter().map(|value| f32::from_bits(value.to_bits().wrapping_add(0x8000) & !0xFFFF)).collect()
}
