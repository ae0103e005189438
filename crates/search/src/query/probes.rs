//! A batch's queries as one cell sees them.

use super::queries::{Balls, Queries};
use super::sieve::Sieve;
use crate::layout::{AXES_BLOCK, Frame, NEAR_STEPS, RADIUS_STEPS};
use crate::simd::{Floats, Ints, LANES, Simd, TUNED_DIM, first_lanes, set_bits, specialised, vectorised};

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
/// The same, as the sieve measures it.
const SIEVE_NORM: usize = 2;
/// What the sieve compares its sums with: its own limit less `SIEVE_NORM`, halved for bytes.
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
    pub fn steps<S: Simd>(self, simd: S, reaches: Floats) -> Floats {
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

/// A query's header and words, which share one cache line at 24 dimensions.
#[derive(Clone, Copy, Default)]
pub(super) struct Probe<'a> {
    pub header: &'a [i32],
    pub words: &'a [i32],
}

/// A probe for each query, `lines` cache lines apart.
#[derive(Clone, Copy)]
pub(super) struct ProbeTable<'a> {
    pub all: &'a [Ints],
    pub lines: usize,
}

impl<'a> ProbeTable<'a> {
    #[inline(always)]
    pub fn lines_for(width: usize) -> usize {
        (HEADER + width).div_ceil(LANES)
    }

    /// With the first `width` words.
    #[inline(always)]
    pub fn get(self, query: i32, width: usize) -> Probe<'a> {
        let lines = &self.all[query as u32 as usize * self.lines..][..self.lines];
        let (header, words) = bytemuck::cast_slice(lines).split_at(HEADER);
        Probe { header, words: &words[..width] }
    }

    #[inline(always)]
    pub fn get_up_to_four(self, queries: &[i32], width: usize) -> [Probe<'a>; 4] {
        let mut probes = [Probe::default(); 4];
        for (probe, &query) in probes.iter_mut().zip(queries) {
            *probe = self.get(query, width);
        }
        probes
    }
}

pub(super) struct Probes {
    /// The queries that may reach the cell, and have probes.
    pub near: Vec<i32>,
    /// Those that may reach it from too far away for its frame.
    pub far: Vec<i32>,
    /// The tiles with near queries.
    pub tiles: Vec<usize>,
    pub ruler: Ruler,
    pub sieve: Sieve,
    lines: usize,
    fine: Vec<Ints>,
    /// Probes with bytes for words, if the sieve coarsens.
    coarse: Vec<Ints>,
    /// For each of `tiles`, the probes as a vector for each field.
    fields: Vec<Ints>,
    centred: Vec<Floats>,
    image: Vec<Floats>,
}

impl Probes {
    pub fn new(dim: usize) -> Self {
        Self {
            near: Vec::new(),
            far: Vec::new(),
            tiles: Vec::new(),
            ruler: Ruler::default(),
            sieve: Sieve::default(),
            lines: ProbeTable::lines_for(dim.div_ceil(2)),
            fine: Vec::new(),
            coarse: Vec::new(),
            fields: Vec::new(),
            centred: vec![Floats::default(); dim],
            image: vec![Floats::default(); dim.next_multiple_of(AXES_BLOCK)],
        }
    }

    /// Sorts out the queries that may reach a cell.
    pub fn aim<S: Simd>(&mut self, simd: S, frame: &Frame, queries: &Queries, reaches: &[Floats]) {
        let (hulls, balls, stride) = (queries.hulls(), queries.balls(reaches), self.lines * LANES);
        self.ruler = Ruler::of(frame);
        self.near.clear();
        self.far.clear();
        self.tiles.clear();
        self.fields.resize(self.fields.len().max(reaches.len() * stride), Ints::default());

        for hull_tile in 0..hulls.reaches.len() {
            let [near_hulls, far_hulls] = self.test(simd, frame, hulls, hull_tile);
            for tile in set_bits(near_hulls | far_hulls).map(|lane| hull_tile * LANES + lane) {
                let ([near, far], first) = (self.test(simd, frame, balls, tile), (tile * LANES) as i32);
                self.far.extend(set_bits(far).map(|lane| first + lane as i32));

                if near != 0 {
                    vectorised!(simd, {
                        let fields = &mut self.fields[self.tiles.len() * stride..][..stride];
                        frame.round(simd, &self.centred, &mut self.image, &mut fields[HEADER..]);
                        fields[LIMIT] = self.ruler.limits(simd, reaches[tile]);
                        self.tiles.push(tile);
                        let start = self.near.len();
                        self.near.extend([0; LANES]);
                        simd.compress(
                            near,
                            simd.add_ints(Ints::INDICES, simd.splat_int(first)),
                            &mut self.near[start..],
                        );
                        self.near.truncate(start + near.count_ones() as usize);
                    });
                }
            }
        }
    }

    /// The near and the far balls of a tile that may meet the cell: its ball, and then its box.
    /// If any is near, the tile is left centred and turned.
    fn test<S: Simd>(&mut self, simd: S, frame: &Frame, balls: Balls, tile: usize) -> [u16; 2] {
        let dim = self.centred.len();
        vectorised!(
            simd,
            specialised!(dim in [TUNED_DIM], {
                let (steps, centred) = (self.ruler.steps(simd, balls.reaches[tile]), &mut self.centred[..dim]);
                let norms = frame.centre_tile(simd, &balls.tiles[tile * dim..][..dim], centred);
                let touching = simd.mul(simd.add(steps, simd.splat(RADIUS_STEPS)), simd.splat(SLACK));
                // A norm that overflowed proves nothing.
                let outside = simd.above(norms, simd.mul(touching, touching)) & !simd.above(norms, simd.splat(f32::MAX));
                let inside = first_lanes(balls.count - tile * LANES) & !outside;
                let far = inside & simd.above(norms, simd.splat(NEAR_STEPS * NEAR_STEPS));
                let (mut near, mut gaps) = (inside & !far, simd.splat(0.0));
                for (block, extents) in frame.extents.chunks(AXES_BLOCK).enumerate() {
                    if near == 0 {
                        break;
                    }
                    frame.turn::<S, true>(simd, centred, block, &mut self.image);
                    for (&[low, high], &column) in extents.iter().zip(&self.image[block * AXES_BLOCK..]) {
                        let gap = simd.sub(column, simd.min(simd.max(column, simd.splat(low)), simd.splat(high)));
                        gaps = simd.mul_add(gap, gap, gaps);
                    }
                    near &= !simd.above(gaps, simd.mul(steps, steps));
                }
                [near, far]
            })
        )
    }

    /// Makes the probes of the near queries.
    #[inline(always)]
    pub fn finish<S: Simd>(&mut self, simd: S, sieve: Sieve) {
        let (lines, width) = (self.lines, self.centred.len().div_ceil(2));
        self.sieve = sieve;
        self.fine.resize(self.fields.len(), Ints::default());
        self.coarse.resize(self.fields.len() / lines, Ints::default());
        let mut coarse = [Ints::default(); LANES];
        for (&tile, fields) in self.tiles.iter().zip(self.fields.chunks_exact_mut(lines * LANES)) {
            let (header, words) = fields[..HEADER + width].split_at_mut(HEADER);
            let mut norms = [simd.splat_int(0); 2];
            for &word in &*words {
                norms = [norms[1], simd.dot_pairs(norms[0], word, word)];
            }
            header[NORM] = simd.add_ints(norms[0], norms[1]);
            header[SIEVE_NORM] = sieve.prepare(simd, words, &mut coarse[HEADER..]);
            header[SIEVE_LIMIT] = simd.sub_ints(sieve.limits(simd, header[LIMIT]), header[SIEVE_NORM]);
            if sieve.coarsens() {
                coarse[SIEVE_LIMIT] = simd.halve_ints(header[SIEVE_LIMIT]);
                let probes = simd.transpose(bytemuck::cast_ref(&coarse));
                self.coarse[tile * LANES..][..LANES].copy_from_slice(bytemuck::cast_slice(&probes));
            }
            let probes = &mut self.fine[tile * lines * LANES..][..lines * LANES];
            for (line, fields) in fields.as_chunks::<LANES>().0.iter().enumerate() {
                for (lane, probe) in simd.transpose(bytemuck::cast_ref(fields)).iter().enumerate() {
                    probes[lane * lines + line] = probe.as_ints();
                }
            }
        }
    }

    /// The words of each tile with near queries, as [`Probes::aim`] left them.
    #[inline(always)]
    pub fn tile_words(&self, width: usize) -> impl Iterator<Item = (usize, &[Ints])> {
        let words =
            self.fields.chunks_exact(self.lines * LANES).map(move |fields| &fields[HEADER..][..width]);
        self.tiles.iter().copied().zip(words)
    }

    #[inline(always)]
    pub fn table(&self) -> ProbeTable<'_> {
        ProbeTable { all: &self.fine, lines: self.lines }
    }

    /// The probes that the sieve reads.
    #[inline(always)]
    pub fn sieve_table(&self) -> ProbeTable<'_> {
        if self.sieve.coarsens() { ProbeTable { all: &self.coarse, lines: 1 } } else { self.table() }
    }

    /// Gives some of a tile's queries the limits for their new reaches.
    #[inline(always)]
    pub fn tighten<S: Simd>(&mut self, simd: S, tile: usize, lanes: u16, reaches: Floats) {
        let limits = self.ruler.limits(simd, reaches);
        let sieve_limits = self.sieve.limits(simd, limits);
        for lane in set_bits(lanes) {
            let (query, lane) = (tile * LANES + lane, lane % LANES);
            let header = &mut self.fine[query * self.lines].0;
            let sieve_limit = sieve_limits.0[lane] - header[SIEVE_NORM];
            (header[LIMIT], header[SIEVE_LIMIT]) = (limits.0[lane], sieve_limit);
            if self.sieve.coarsens() {
                self.coarse[query].0[SIEVE_LIMIT] = sieve_limit >> 1;
            }
        }
    }
}
