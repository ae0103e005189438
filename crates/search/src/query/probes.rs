//! A batch's queries as one cell sees them.

use super::Queries;
use crate::layout::{AXES_BLOCK, Frame, NEAR_STEPS, RADIUS_STEPS};
use crate::simd::{Floats, Ints, LANES, Simd, first_lanes, set_bits};

/// No image of a near query is farther than this from that of a point, in steps.
const DISTANCE_MAX: f32 = NEAR_STEPS + RADIUS_STEPS + 100.0;
/// Makes up for rounding in an f32 sum of up to 1,024 squares (2⁻¹⁴), with plenty to spare.
const SLACK: f32 = 1.001;

/// The fields at the start of a probe; its words follow.
///
/// A point is out of reach if the squared distance between the images exceeds `LIMIT`.
pub(super) const LIMIT: usize = 0;
/// The squared norm of the query's image.
pub(super) const NORM: usize = 1;
/// The squared norm of the words that the sieve reads.
pub(super) const SIEVE_NORM: usize = 2;
/// `LIMIT - SIEVE_NORM`.
pub(super) const SIEVE_LIMIT: usize = 3;
pub(super) const HEADER: usize = 4;

/// Converts between lengths and a frame's steps, always erring on the safe side.
///
/// Each conversion rounds a few times, which the margin's spare half step covers. A length may also
/// overflow to infinity or round among the subnormals; since rounding is monotone, a lower bound that
/// was at most some f32 still is, and an upper bound gets one more subnormal.
#[derive(Clone, Copy, Default)]
pub(super) struct Ruler {
    root_scale: f32,
    root_step: f32,
    margin: f32,
}

impl Ruler {
    pub fn of(frame: &Frame) -> Self {
        Self { root_scale: frame.root_scale(), root_step: frame.root_scale().recip(), margin: frame.margin() }
    }

    /// The farthest that the image of a point within reach can be from the query's, in steps.
    #[inline(always)]
    fn steps<S: Simd>(self, simd: S, reaches: Floats) -> Floats {
        let root_scale = simd.splat(self.root_scale);
        simd.mul_add(simd.mul(reaches, root_scale), root_scale, simd.splat(self.margin))
    }

    /// The `LIMIT` for each reach. Whole numbers at most a square are at most its whole part.
    #[inline(always)]
    pub fn limits<S: Simd>(self, simd: S, reaches: Floats) -> Ints {
        let steps = simd.min(self.steps(simd, reaches), simd.splat(DISTANCE_MAX));
        simd.truncate(simd.mul(steps, steps))
    }

    /// Lower and upper bounds on true distances, given the squared distances between images.
    #[inline(always)]
    pub fn bounds<S: Simd>(self, simd: S, squared: Floats) -> [Floats; 2] {
        let (steps, margin, root_step) =
            (simd.root(squared), simd.splat(self.margin), simd.splat(self.root_step));
        let lower = simd.mul(simd.mul(simd.sub(steps, margin), root_step), root_step);
        let upper = simd.mul(simd.mul(simd.add(steps, margin), root_step), root_step);
        [lower, simd.add(upper, simd.splat(f32::from_bits(1)))]
    }
}

/// A *probe* is a query's header and words, side by side in one cache line at 24 dimensions.
pub(super) struct Probes {
    /// The queries that may reach the cell, and have probes.
    pub near: Vec<i32>,
    /// Those that may reach it from too far away for its frame.
    pub far: Vec<i32>,
    pub ruler: Ruler,
    /// Integers from one probe to the next.
    pub stride: usize,
    probes: Vec<Ints>,
    /// For each tile with near queries, its number; and their fields, a vector for each.
    tiles: Vec<usize>,
    fields: Vec<Ints>,
    centred: Vec<Floats>,
    image: Vec<Floats>,
}

impl Probes {
    pub fn new(dim: usize) -> Self {
        Self {
            near: Vec::new(),
            far: Vec::new(),
            ruler: Ruler::default(),
            stride: (HEADER + dim.div_ceil(2)).next_multiple_of(LANES),
            probes: Vec::new(),
            tiles: Vec::new(),
            fields: Vec::new(),
            centred: vec![Floats::default(); dim],
            image: vec![Floats::default(); dim.next_multiple_of(AXES_BLOCK)],
        }
    }

    /// Sorts out the queries that may reach a cell, which lies at least `gap` from the batch's centre.
    #[inline(always)]
    pub fn aim<S: Simd>(&mut self, simd: S, frame: &Frame, queries: &Queries, gap: f64, reaches: &[Floats]) {
        let (count, dim) = (queries.vectors.len(), self.centred.len());
        self.ruler = Ruler::of(frame);
        self.far.clear();
        self.tiles.clear();
        self.near.resize(count + LANES, 0);
        self.fields.resize(self.fields.len().max(reaches.len() * self.stride), Ints::default());
        let mut found = 0;
        for (number, (tile, &span)) in queries.tiles.chunks_exact(dim).zip(&queries.spans).enumerate() {
            if gap > span {
                continue;
            }
            let first = number * LANES;
            let steps = self.ruler.steps(simd, reaches[number]);
            let norms = frame.centre_tile(simd, tile, &mut self.centred);
            let ball = simd.mul(simd.add(steps, simd.splat(RADIUS_STEPS)), simd.splat(SLACK));
            // A norm that overflowed proves nothing.
            let outside = simd.above(norms, simd.mul(ball, ball)) & !simd.above(norms, simd.splat(f32::MAX));
            let inside = first_lanes(count - first) & !outside;
            let far = inside & simd.above(norms, simd.splat(NEAR_STEPS * NEAR_STEPS));
            self.far.extend(set_bits(far).map(|lane| (first + lane) as i32));
            let near = self.turn_while_near(simd, frame, inside & !far, steps);
            if near != 0 {
                let fields = &mut self.fields[self.tiles.len() * self.stride..][..HEADER + dim.div_ceil(2)];
                frame.round(simd, &self.centred, &mut self.image, &mut fields[HEADER..]);
                fields[LIMIT] = self.ruler.limits(simd, reaches[number]);
                self.tiles.push(number);
                simd.compress(
                    near,
                    simd.add_ints(Ints::INDICES, simd.splat_int(first as i32)),
                    &mut self.near[found..],
                );
                found += near.count_ones() as usize;
            }
        }
        self.near.truncate(found);
    }

    /// Turns the centred tile block by block, dropping lanes once the cell's box is out of their reach.
    #[inline(always)]
    fn turn_while_near<S: Simd>(&mut self, simd: S, frame: &Frame, mut near: u16, steps: Floats) -> u16 {
        let mut gaps = simd.splat(0.0);
        for (block, extents) in frame.extents.chunks(AXES_BLOCK).enumerate() {
            if near == 0 {
                break;
            }
            frame.turn::<S, true>(simd, &self.centred, block, &mut self.image);
            for (&[low, high], &column) in extents.iter().zip(&self.image[block * AXES_BLOCK..]) {
                let gap = simd.sub(column, simd.min(simd.max(column, simd.splat(low)), simd.splat(high)));
                gaps = simd.mul_add(gap, gap, gaps);
            }
            near &= !simd.above(gaps, simd.mul(steps, steps));
        }
        near
    }

    /// Makes the probes of the near queries, for a sieve that reads `sieve_width` of `width` words.
    #[inline(always)]
    pub fn finish<S: Simd>(&mut self, simd: S, sieve_width: usize, width: usize) {
        let lines = self.stride / LANES;
        let end = self.tiles.last().map_or(0, |last| (last + 1) * self.stride);
        self.probes.resize(self.probes.len().max(end), Ints::default());
        for (&tile, fields) in self.tiles.iter().zip(self.fields.chunks_exact_mut(self.stride)) {
            let mut norms = simd.splat_int(0);
            for at in 0..width {
                norms = simd.dot_pairs(norms, fields[HEADER + at], fields[HEADER + at]);
                if at + 1 == sieve_width {
                    fields[SIEVE_NORM] = norms;
                }
            }
            fields[NORM] = norms;
            fields[SIEVE_LIMIT] = simd.sub_ints(fields[LIMIT], fields[SIEVE_NORM]);
            let probes = &mut self.probes[tile * self.stride..][..self.stride];
            for (line, fields) in fields.as_chunks::<LANES>().0.iter().enumerate() {
                for (lane, probe) in simd.transpose(bytemuck::cast_ref(fields)).into_iter().enumerate() {
                    probes[lane * lines + line] = probe.as_ints();
                }
            }
        }
    }

    /// The words of each tile with near queries, as [`Probes::aim`] left them.
    #[inline(always)]
    pub fn tile_words(&self, width: usize) -> impl Iterator<Item = (usize, &[Ints])> {
        let words = self.fields.chunks_exact(self.stride).map(move |fields| &fields[HEADER..][..width]);
        self.tiles.iter().copied().zip(words)
    }

    /// All probes; that of query `q` starts at `q * stride`.
    #[inline(always)]
    pub fn all(&self) -> &[i32] {
        bytemuck::cast_slice(&self.probes)
    }

    #[inline(always)]
    pub fn set_limit(&mut self, query: usize, limit: i32) {
        let header = &mut self.probes[query * (self.stride / LANES)].0;
        (header[LIMIT], header[SIEVE_LIMIT]) = (limit, limit - header[SIEVE_NORM]);
    }
}
