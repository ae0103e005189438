//! A batch's queries as one patch sees them.

use bytemuck::Zeroable;

use super::column::{BATCH_MAX, Column};
use super::queries::{Balls, Queries};
use crate::layout::{AXES_BLOCK, Frame, NEAR_STEPS, RADIUS_STEPS};
use crate::simd::{Floats, Ints, LANES, Simd, TUNED_DIM, set_bits, specialised, vectorised};

/// No image of a near query is farther than this from that of a point, in steps. At 4,096 dimensions the
/// margin takes 66 of the last 100, and the rounding of the test for nearness 3.
pub(super) const DISTANCE_MAX: f32 = NEAR_STEPS + RADIUS_STEPS + 100.0;
/// Added to a point's radius by a query for which such radii do not count.
pub(super) const ONE_WAY: f32 = -DISTANCE_MAX;
/// Makes up for rounding in an f32 sum of up to 4,096 squares (2⁻¹²), with plenty to spare.
const SLACK: f32 = 1.001;

/// Tiles of a batch in a *run*, which shares one plane against a whole group. A batch has a run for each lane.
pub(super) const RUN_TILES: usize = BATCH_MAX / LANES / LANES;
pub(super) const RUN: usize = RUN_TILES * LANES;

/// From this many words on, a tile of points is *wide*: it is measured in more chains, and for several queries at once.
pub(super) const WIDE_WORDS: usize = 32;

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
    /// A light copy's blur, in steps. Reaches and lower bounds allow for it, so they hold for the owner's vectors.
    /// Upper bounds are those of the copy's own.
    blur: f32,
}

impl Ruler {
    pub fn of(frame: &Frame) -> Self {
        Self {
            root_scale: frame.root_scale(),
            root_step: frame.root_scale().recip(),
            margin: frame.margin(),
            blur: frame.blur_steps(),
        }
    }

    /// What [`Ruler::steps`] adds to [`Ruler::bare_steps`].
    pub fn margin(self) -> f32 {
        self.margin + self.blur
    }

    /// The farthest that the image of a point within reach can be from the query's, in steps.
    #[inline(always)]
    pub fn steps<S: Simd>(self, simd: S, reaches: Floats) -> Floats {
        let root_scale = simd.splat(self.root_scale);
        simd.mul_add(simd.mul(reaches, root_scale), root_scale, simd.splat(self.margin()))
    }

    /// Lengths in steps, with no margin, and no more than any two images are apart.
    #[inline(always)]
    pub fn bare_steps<S: Simd>(self, simd: S, lengths: Floats) -> Floats {
        simd.min(Self { margin: 0.0, blur: 0.0, ..self }.steps(simd, lengths), simd.splat(DISTANCE_MAX))
    }

    /// The limit for each reach.
    #[inline(always)]
    pub fn limits<S: Simd>(self, simd: S, reaches: Floats) -> Ints {
        limits_for(simd, self.steps(simd, reaches))
    }

    /// Lower and upper bounds on true distances, given the squared distances between images.
    #[inline(always)]
    pub fn bounds<S: Simd>(self, simd: S, squared: Floats) -> [Floats; 2] {
        let (steps, margin, root_step) =
            (simd.root(squared), simd.splat(self.margin), simd.splat(self.root_step));
        let lower = simd.mul(simd.mul(simd.sub(steps, simd.splat(self.margin())), root_step), root_step);
        let upper = simd.mul(simd.mul(simd.add(steps, margin), root_step), root_step);
        [lower, simd.add(upper, simd.splat(f32::from_bits(1)))]
    }
}

/// The limits for reaches in steps. Whole numbers at most a square are at most its whole part.
#[inline(always)]
pub(super) fn limits_for<S: Simd>(simd: S, steps: Floats) -> Ints {
    let steps = simd.min(steps, simd.splat(DISTANCE_MAX));
    simd.truncate(simd.mul(steps, steps))
}

pub(super) struct Probes {
    /// The tiles with queries that may reach the patch, and their lanes. Only these have probes.
    pub near: Vec<(usize, u16)>,
    /// Where each run ends in `near`.
    pub run_ends: Vec<usize>,
    /// The queries that may reach it from too far away for its frame.
    pub far: Vec<i32>,
    pub ruler: Ruler,
    /// A point is out of reach if the squared distance between the images exceeds the query's limit.
    pub limits: Column,
    /// The bits of each query's own reach in steps. Where points have radii too, `limits` also covers those.
    pub reaches: Column,
    /// Only there: the bits of the steps that each query adds to a point's radius.
    pub errors: Column,
    /// The squared norms of the queries' images, and their words.
    pub norms: Column,
    pub words: Vec<Column>,
    /// The same words query by query, each padded to whole vectors.
    rows: Vec<Ints>,
    centred: Vec<Floats>,
    image: Vec<Floats>,
    rounded: Vec<Ints>,
}

impl Probes {
    pub fn new(dim: usize) -> Self {
        Self {
            near: Vec::new(),
            run_ends: Vec::new(),
            far: Vec::new(),
            ruler: Ruler::default(),
            limits: Column::zeroed(),
            reaches: Column::zeroed(),
            errors: Column::zeroed(),
            norms: Column::zeroed(),
            words: Column::zeros(dim.div_ceil(2)),
            rows: Vec::new(),
            centred: vec![Floats::default(); dim],
            image: vec![Floats::default(); dim.next_multiple_of(AXES_BLOCK)],
            rounded: vec![Ints::default(); dim.div_ceil(2).next_multiple_of(LANES)],
        }
    }

    /// Sorts out the queries that may reach a patch.
    pub fn aim<S: Simd>(&mut self, simd: S, frame: &Frame, queries: &Queries, reaches: &[Floats]) {
        let (hulls, balls) = (queries.hulls(), queries.balls(reaches));
        self.ruler = Ruler::of(frame);
        self.near.clear();
        self.far.clear();
        for hull_tile in 0..hulls.reaches.len() {
            let [near_hulls, far_hulls] = self.test(simd, frame, hulls, hull_tile);
            for tile in set_bits(near_hulls | far_hulls).map(|lane| hull_tile * LANES + lane) {
                let [near, far] = self.test(simd, frame, balls, tile);
                self.far.extend(set_bits(far).map(|lane| (tile * LANES + lane) as i32));
                if near != 0 {
                    self.near.push((tile, near));
                    vectorised!(simd, self.store(simd, frame, tile, reaches[tile]));
                }
            }
        }
        self.run_ends.clear();
        let end = |run: usize| self.near.partition_point(|near| near.0 / RUN_TILES <= run);
        self.run_ends.extend((0..reaches.len().div_ceil(RUN_TILES)).map(end));
    }

    /// Makes the probes of the tile that was last turned.
    #[inline(always)]
    fn store<S: Simd>(&mut self, simd: S, frame: &Frame, tile: usize, reaches: Floats) {
        frame.round(simd, &self.centred, &mut self.image, &mut self.rounded);
        let mut norms = [simd.splat_int(0); 2];
        for (column, &word) in self.words.iter_mut().zip(&self.rounded) {
            norms = [norms[1], simd.dot_pairs(norms[0], word, word)];
            column.set_tile(tile, word);
        }
        let lines = self.rounded.len().div_ceil(LANES);
        self.rows.resize(self.rows.len().max((tile + 1) * LANES * lines), Ints::default());
        let rows = &mut self.rows[tile * LANES * lines..][..LANES * lines];
        for (line, words) in self.rounded.as_chunks::<LANES>().0.iter().enumerate() {
            for (lane, words) in simd.transpose(bytemuck::cast_ref(words)).iter().enumerate() {
                rows[lane * lines + line] = words.as_ints();
            }
        }
        self.norms.set_tile(tile, simd.add_ints(norms[0], norms[1]));
        self.set_reaches(simd, tile, reaches);
    }

    /// Sets the reaches and limits of a tile, given the reaches as lengths.
    #[inline(always)]
    pub fn set_reaches<S: Simd>(&mut self, simd: S, tile: usize, reaches: Floats) {
        let steps = simd.min(self.ruler.steps(simd, reaches), simd.splat(DISTANCE_MAX));
        self.reaches.set_tile(tile, steps.as_ints());
        self.limits.set_tile(tile, limits_for(simd, steps));
    }

    /// The near and the far balls of a tile that may meet the patch: its ball, and then its box.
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
                let inside = balls.present[tile] & !outside;
                let far = inside & simd.above(norms, simd.splat(NEAR_STEPS * NEAR_STEPS));
                let (mut near, mut gaps) = (inside & !far, simd.splat(0.0));
                for (block, extents) in frame.extents.chunks(AXES_BLOCK).enumerate() {
                    if near == 0 {
                        break;
                    }
                    // The batch's vectors outgrow the cache, and the next tile is most likely tested too.
                    for column in balls.tiles.iter().skip((tile + 1) * dim + block * AXES_BLOCK).take(AXES_BLOCK) {
                        simd.prefetch(column);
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

    #[inline(always)]
    pub fn limits_of(&self, tile: usize) -> Ints {
        self.limits.tile(tile)
    }

    /// A query's words, padded to whole vectors.
    #[inline(always)]
    fn row(&self, query: usize, width: usize) -> &[Ints] {
        &self.rows[query * width.div_ceil(LANES)..][..width.div_ceil(LANES)]
    }

    #[inline(always)]
    pub fn prefetch_row<S: Simd>(&self, simd: S, query: usize, width: usize) {
        simd.prefetch(self.rows.as_ptr().wrapping_add(query * width.div_ceil(LANES)));
    }

    /// The same without the padding.
    #[inline(always)]
    pub fn words_of(&self, query: usize, width: usize) -> &[i32] {
        &bytemuck::cast_slice(self.row(query, width))[..width]
    }

    /// Keeps a query out of the rest of this patch.
    pub fn abandon(&mut self, query: usize) {
        for (_, lanes) in self.near.iter_mut().filter(|near| near.0 == query / LANES) {
            *lanes &= !(1 << (query % LANES));
        }
    }

    /// Some of the near queries, of which there must be one, evenly spread.
    #[inline(always)]
    pub fn a_few(&self) -> [usize; 7] {
        std::array::from_fn(|index| {
            let (tile, lanes) = self.near[(2 * index + 1) * self.near.len() / 14];
            tile * LANES + lanes.trailing_zeros() as usize
        })
    }

    pub fn typical_limit(&self) -> i32 {
        *self.a_few().map(|query| self.limits.get(query)).select_nth_unstable(3).1
    }
}
