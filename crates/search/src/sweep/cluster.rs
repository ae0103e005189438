//! A cluster's members as bytes about its centre, and how far each reaches.
//!
//! A member has bytes `b`, and its exact image is within its *error* of `centre + scale · b`. The error is measured: it is the
//! length of what rounding took off, plus that of [`Space::turn`]. Finding the first takes three roundings of a length under
//! 181 steps and a sum of up to 64 squares under ¼, which lose less than [`SPARE_STEPS`] together.
//!
//! No byte is beyond ±[`BYTE_MAX`], and no vector of them is longer than 181. So the dot product of any two fits an `i16`, and
//! so does each term of [`Simd::dot_shorts`], for which one side's bytes are raised by `BYTE_MAX`.

use super::space::{AXES_MAX, RANGE, Space};
use crate::layout::Matrix;
use crate::simd::{
    Floats, Ints, LANES, Lanes, Shorts, Simd, first_lanes, fold_lanes, gather_tile, pair, prefetch_row,
    specialised, unrolled,
};

/// The most members.
pub(super) const MEMBERS_MAX: usize = 4096;
pub(super) const BYTE_MAX: f32 = 90.0;
const SPARE_STEPS: f32 = 1e-3;
/// The finest scale, in units. It keeps every quotient in the sweep far from overflow.
pub(super) const SCALE_MIN: f32 = 1.0 / (1 << 20) as f32;
/// A share of a length that pays for up to 128 roundings in f32, with as much to spare.
pub(super) const ROUNDING: f32 = 1.0 / (1 << 16) as f32;
/// The reach of a member that takes no part. No sum with other lengths makes it positive.
pub(super) const NEVER: f32 = -1e6;
/// No two images are farther apart than this, so no reach need be longer.
pub(super) const REACH_MAX: f32 = 4.0 * RANGE as f32;

/// A *tick* is at least this many steps of a cluster's bytes, so no member lies over 5,800 ticks from its centre.
const TICK_STEPS_MIN: f32 = 1.0 / 32.0;
/// No reach is over so many ticks, and [`NEVER`] is raised to as many below 0. So a reach and a member's offset add up within an `i16`.
const REACH_TICKS_MAX: f32 = 24_000.0;

/// A value for each axis, padded with zeros.
pub(super) type Image = [Floats; AXES_MAX / LANES];

/// The scale at which a vector of this length, and with this largest coordinate, rounds to bytes that are in bounds.
#[inline(always)]
pub(super) fn scale_for(axes: usize, length: f32, largest: f32) -> f32 {
    (length / (180.9 - (axes as f32).sqrt() / 2.0)).max(largest / BYTE_MAX)
}

/// `start` plus the dot products of a tile's bytes with one vector's, whose word `at` is `raised(at)`.
#[inline(always)]
pub(super) fn dots<S: Simd>(
    simd: S,
    start: Shorts,
    raised: impl Fn(usize) -> Shorts,
    words: &[Shorts],
) -> Shorts {
    let mut sums = start;
    unrolled!(at in words.len(), sums = simd.dot_shorts(sums, raised(at), words[at]));
    sums
}

#[derive(Clone)]
pub(super) struct Cluster {
    /// How many members there are. Spare lanes repeat the last.
    pub count: usize,
    pub centre: Image,
    pub scale: f32,
    /// No member is farther than this from the centre, by its bytes.
    pub radius: f32,
    /// The same for each tile.
    tile_radii: Vec<f32>,
    /// For each tile of 16 members: a *word* for each two axes; what cancels the raising of the other side's bytes; and
    /// the squared norms.
    pub tiles: Vec<Shorts>,
}

impl Cluster {
    /// The cluster of some rows, which are in range, and the errors of each tile. Its scale is at least `scale_min`.
    #[inline(always)]
    pub fn new<S: Simd>(
        simd: S,
        space: &Space,
        vectors: Matrix,
        rows: &[u32],
        scale_min: f32,
    ) -> (Self, Vec<Floats>) {
        assert!((1..=MEMBERS_MAX).contains(&rows.len()));
        let (axes, zeros) = (space.axes, simd.splat(0.0));
        let (mut tile, mut images) =
            (vec![zeros; vectors.dim], vec![zeros; rows.len().div_ceil(LANES) * axes]);
        let (mut errors, mut sums) = (Vec::with_capacity(images.len() / axes), vec![zeros; axes]);
        for (number, (tile_rows, image)) in rows.chunks(LANES).zip(images.chunks_exact_mut(axes)).enumerate()
        {
            for &ahead in rows.iter().skip((number + 1) * LANES).take(LANES) {
                prefetch_row(simd, vectors.coords, vectors.dim, ahead);
            }
            gather_tile(simd, vectors.coords, tile_rows, &mut tile);
            errors.push(space.turn(simd, &mut tile, image));
            for (sum, &column) in sums.iter_mut().zip(&*image) {
                *sum = simd.add(*sum, column);
            }
        }
        let mut centre = Image::default();
        let means: &mut [f32] = bytemuck::cast_slice_mut(&mut centre);
        for (mean, &sum) in means.iter_mut().zip(&sums) {
            *mean = fold_lanes(sum, |a, b| a + b) / (errors.len() * LANES) as f32;
        }
        let (mut longest, mut largest) = (zeros, zeros);
        for image in images.chunks_exact_mut(axes) {
            let mut norms = zeros;
            for (column, &mean) in image.iter_mut().zip(&*means) {
                *column = simd.sub(*column, simd.splat(mean));
                let squares = simd.mul(*column, *column);
                (norms, largest) = (simd.add(norms, squares), simd.max(largest, squares));
            }
            longest = simd.max(longest, norms);
        }
        let scale = scale_for(axes, simd.greatest(longest).sqrt(), simd.greatest(largest).sqrt());
        let scale = scale.max(scale_min).max(SCALE_MIN);

        let (mut tiles, mut tile_radii) =
            (Vec::with_capacity(errors.len() * (axes / 2 + 2)), Vec::with_capacity(errors.len()));
        for (image, error) in images.chunks_exact(axes).zip(&mut errors) {
            let [mut lost, mut norms, mut totals] = [zeros; 3];
            for &(mut pair) in image.as_chunks::<2>().0 {
                for column in &mut pair {
                    let steps = simd.mul(*column, simd.splat(scale.recip()));
                    *column = simd.to_floats(simd.round(steps));
                    let rest = simd.sub(steps, *column);
                    (lost, norms) = (simd.mul_add(rest, rest, lost), simd.mul_add(*column, *column, norms));
                    totals = simd.add(totals, *column);
                }
                // The low byte is unsigned within its word.
                let low = simd.if_above(zeros, pair[0], simd.add(pair[0], simd.splat(256.0)), pair[0]);
                tiles.push(simd.narrow(simd.round(simd.mul_add(pair[1], simd.splat(256.0), low))));
            }
            let starts = simd.round(simd.mul(totals, simd.splat(-BYTE_MAX)));
            tiles.extend([Shorts(starts.0.map(|start| start as i16)), simd.narrow(simd.round(norms))]);
            *error =
                simd.mul_add(simd.add(simd.root(lost), simd.splat(SPARE_STEPS)), simd.splat(scale), *error);
            tile_radii.push(simd.greatest(norms).sqrt() * scale);
        }
        let radius = tile_radii.iter().copied().fold(0.0, f32::max);
        (Self { count: rows.len(), centre, scale, radius, tile_radii, tiles }, errors)
    }

    /// The distance between its centre and another's.
    #[inline(always)]
    pub fn apart<S: Simd>(&self, simd: S, other: &Self) -> f32 {
        let mut norms = simd.splat(0.0);
        for (&from, &to) in self.centre.iter().zip(&other.centre) {
            norms = simd.mul_add(simd.sub(to, from), simd.sub(to, from), norms);
        }
        fold_lanes(norms, |a, b| a + b).sqrt()
    }

    /// How many tiles there are.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.count.div_ceil(LANES)
    }

    /// The first tile of a *shell*. Members come outermost first, in 16 shells.
    #[inline(always)]
    pub fn shell_start(&self, shell: usize) -> usize {
        (shell * self.len()).div_ceil(LANES)
    }

    /// The same values as [`Self::tiles`] member by member, each padded to whole [`Shorts`].
    #[inline(always)]
    pub fn rows<S: Simd>(&self, simd: S) -> Vec<Shorts> {
        let (stride, zeros) = (self.tiles.len() / self.len(), Shorts::default());
        let width = stride.div_ceil(LANES);
        let mut rows = vec![zeros; self.len() * LANES * width];
        for (tile, rows) in self.tiles.chunks_exact(stride).zip(rows.chunks_exact_mut(LANES * width)) {
            for (part, columns) in tile.chunks(LANES).enumerate() {
                let turned =
                    simd.transpose_shorts(std::array::from_fn(|at| columns.get(at).unwrap_or(&zeros)));
                rows[part..].iter_mut().step_by(width).zip(turned).for_each(|(row, turned)| *row = turned);
            }
        }
        rows
    }
}

/// Each of the first `count` members' words, raised and in both halves, given a cluster's [rows](Cluster::rows).
#[inline(always)]
pub(super) fn raise(rows: &[Shorts], words: usize, count: usize) -> Vec<i32> {
    let mut raised = vec![0; count * words];
    specialised!(words in [10], for (row, raised) in rows.chunks_exact((words + 2).div_ceil(LANES)).zip(raised.chunks_exact_mut(words)) {
        for (raised, bytes) in raised.iter_mut().zip(bytemuck::cast_slice::<_, [u8; 2]>(row)) {
            let word = i32::from(u16::from_ne_bytes(bytes.map(|byte| byte.wrapping_add(BYTE_MAX as u8))));
            *raised = pair(word, word);
        }
    });
    raised
}

/// What each member of a cluster adds to the distance within which a pair may match: *forwards*, and in *reverse*.
#[derive(Default)]
pub(super) struct Reaches {
    /// Each is [`NEVER`], or from 0 to a little over [`REACH_MAX`].
    pub tiles: Vec<[Floats; 2]>,
    /// The same to the nearest *tick*, as two [`Shorts`]. [`NEVER`] is less short here, and an abandoned member stays as it was.
    pub ticks: Vec<Ints>,
    /// The length of a tick.
    pub tick: f32,
    /// For each shell, the farthest from the centre that it or any within it reaches.
    pub shells: [Floats; 2],
    /// A typical one of those that are not `NEVER`, or 0. It affects only the speed.
    pub usual: [f32; 2],
}

impl Reaches {
    /// Completes them, once each of the cluster's tiles has been given its values.
    #[inline(always)]
    pub fn close<S: Simd>(&mut self, simd: S, cluster: &Cluster) {
        let (last, zeros) = (cluster.len() - 1, simd.splat(0.0));
        for reaches in &mut self.tiles[last] {
            *reaches = simd.select(first_lanes(cluster.count - last * LANES), *reaches, simd.splat(NEVER));
        }
        let (mut farthest, mut sums, mut counts) = ([simd.splat(NEVER); 2], [zeros; 2], [zeros; 2]);
        for shell in (0..LANES).rev() {
            for tile in cluster.shell_start(shell)..cluster.shell_start(shell + 1) {
                let radius = simd.splat(cluster.tile_radii[tile]);
                for (way, &reaches) in self.tiles[tile].iter().enumerate() {
                    farthest[way] = simd.max(farthest[way], simd.add(radius, reaches));
                    sums[way] = simd.add(sums[way], simd.min(simd.max(reaches, zeros), simd.splat(1.0)));
                    counts[way] =
                        simd.add(counts[way], simd.if_above(reaches, zeros, simd.splat(1.0), zeros));
                }
            }
            for (Lanes(shells), &farthest) in self.shells.iter_mut().zip(&farthest) {
                shells[shell] = simd.greatest(farthest);
            }
        }
        let total = |lanes| fold_lanes(lanes, |a, b| a + b);
        self.usual = [0, 1].map(|way| total(sums[way]) / total(counts[way]).max(1.0));
        let longest = self.shells[0].0[0].max(self.shells[1].0[0]);
        self.tick = (longest / REACH_TICKS_MAX).max(TICK_STEPS_MIN * cluster.scale);
        let (per_length, least) = (simd.splat(self.tick.recip()), simd.splat(-REACH_TICKS_MAX));
        self.ticks.resize(self.tiles.len(), Ints::default());
        for (ticks, reaches) in self.ticks.iter_mut().zip(&self.tiles) {
            for (ticks, &reaches) in bytemuck::cast_mut::<_, [Shorts; 2]>(ticks).iter_mut().zip(reaches) {
                *ticks = simd.narrow(simd.round(simd.max(simd.mul(reaches, per_length), least)));
            }
        }
    }

    /// Whether any member takes part in reverse.
    #[inline(always)]
    pub fn has_reverse(&self) -> bool {
        self.shells[1].0[0] >= 0.0
    }

    /// Takes a member out of all further pairs.
    #[inline(always)]
    pub fn abandon(&mut self, member: usize) {
        self.tiles[member / LANES].iter_mut().for_each(|reaches| reaches.0[member % LANES] = NEVER);
    }
}
