//! Arithmetic on sixteen vectors at a time.
//!
//! Each lane does the same IEEE operations in the same order whatever the instruction set, and no
//! sum crosses lanes, so every processor gets the same bits.

use std::array::from_fn;

pub use kestrel_search::simd::widely;
use kestrel_search::simd::{Floats, Kernel, LANES, Lanes, Simd, gather_tile, vectorised, with_simd};

/// Vectors in blocks of sixteen, each block stored axis by axis. Spare lanes repeat the last vector.
#[derive(Clone, Debug)]
pub struct Columns {
    /// The number of coordinates in each vector.
    pub dim: usize,
    /// The number of vectors, without the spare lanes.
    pub len: usize,
    /// The blocks end to end, each of `dim` entries.
    pub lanes: Vec<Floats>,
}

/// The two highest scores of one point. Of equal scores, the first pivot wins.
#[derive(Clone, Copy, Debug)]
pub struct TopTwo {
    /// The pivot with the highest score.
    pub first: u32,
    /// The pivot with the next highest.
    pub second: u32,
    /// The first score less the second.
    pub lead: f32,
}

/// Pivots scored together.
const TILE: usize = 4;

impl Columns {
    /// These rows of a row-major matrix.
    pub fn gather(dim: usize, coords: &[f32], rows: &[u32]) -> Self {
        let mut lanes = vec![Floats::default(); rows.len().div_ceil(LANES) * dim];
        with_simd!(Kernel::chosen(), simd => vectorised!(simd, {
            for (block, rows) in lanes.chunks_exact_mut(dim).zip(rows.chunks(LANES)) {
                gather_tile(simd, coords, rows, block);
            }
        }));
        Self { dim, len: rows.len(), lanes }
    }

    /// All the rows of a row-major matrix.
    pub fn from_rows(dim: usize, coords: &[f32]) -> Self {
        Self::gather(dim, coords, &Vec::from_iter(0..(coords.len() / dim) as u32))
    }

    /// Each block of sixteen vectors, with one entry for each axis.
    #[inline(always)]
    pub fn blocks(&self) -> std::slice::ChunksExact<'_, Floats> {
        self.lanes.chunks_exact(self.dim)
    }

    /// Adds to each lane of `totals` the dot product of its vector with `vector`.
    #[inline(always)]
    pub fn add_dots<S: Simd>(&self, simd: S, vector: &[f32], totals: &mut [Floats]) {
        let (dim, (quads, rest)) = (vector.len(), totals.as_chunks_mut::<4>());
        for (blocks, totals) in self.lanes.chunks_exact(4 * dim).zip(quads.iter_mut()) {
            let (mut sums, [a, b, c, d]) = (*totals, from_fn(|at| &blocks[at * dim..][..dim]));
            for ((((&value, a), b), c), d) in vector.iter().zip(a).zip(b).zip(c).zip(d) {
                for (sum, axis) in sums.iter_mut().zip([a, b, c, d]) {
                    *sum = simd.fused(*axis, simd.splat(value), *sum);
                }
            }
            *totals = sums;
        }
        for (block, total) in self.lanes[quads.len() * 4 * dim..].chunks_exact(dim).zip(rest) {
            let mut sum = *total;
            for (&axis, &value) in block.iter().zip(vector) {
                sum = simd.fused(axis, simd.splat(value), sum);
            }
            *total = sum;
        }
    }

    /// Scores each of these vectors against every pivot, as `pivot · vector + bias`. `biases` fills
    /// whole blocks, with minus infinity in the spare lanes. Without `RUNNER_UP`, only `first` is set.
    pub fn top_two<const RUNNER_UP: bool>(&self, pivots: &Columns, biases: &[Floats]) -> Vec<TopTwo> {
        let mut top_two = Vec::with_capacity(self.len + LANES);
        with_simd!(Kernel::chosen(), simd => vectorised!(simd, {
            self.rank::<_, RUNNER_UP>(simd, pivots, biases, &mut top_two);
        }));
        top_two.truncate(self.len);
        top_two
    }

    /// The two pivots that score highest for each of these vectors, as `pivot · vector + bias`. They are given row by row.
    pub fn top_two_among(&self, pivots: &[f32], biases: &[f32]) -> Vec<TopTwo> {
        self.top_two::<true>(
            &Self::from_rows(self.dim, pivots),
            &padded(biases.iter().copied(), f32::NEG_INFINITY),
        )
    }

    #[inline(always)]
    fn rank<S: Simd, const RUNNER_UP: bool>(
        &self,
        simd: S,
        pivots: &Columns,
        biases: &[Floats],
        out: &mut Vec<TopTwo>,
    ) {
        let mut rest = &self.lanes[..];
        while S::QUERIES >= 4
            && let Some(blocks) = rest.split_off(..4 * self.dim)
        {
            rank_blocks::<S, 4, RUNNER_UP>(simd, blocks, pivots, biases, out);
        }
        for block in rest.chunks_exact(self.dim) {
            rank_blocks::<S, 1, RUNNER_UP>(simd, block, pivots, biases, out);
        }
    }
}

#[inline(always)]
fn rank_blocks<S: Simd, const BLOCKS: usize, const RUNNER_UP: bool>(
    simd: S,
    points: &[Floats],
    pivots: &Columns,
    biases: &[Floats],
    out: &mut Vec<TopTwo>,
) {
    let dim = pivots.dim;
    let points: [&[Floats]; BLOCKS] = from_fn(|block| &points[block * dim..][..dim]);
    let (mut best, mut first) = ([simd.splat(f32::NEG_INFINITY); BLOCKS], [simd.splat(0.0); BLOCKS]);
    let (mut next, mut second) = (best, first);
    for start in (0..pivots.len).step_by(TILE) {
        let (weights, offset) = (&pivots.lanes[start / LANES * dim..][..dim], start % LANES / TILE * TILE);
        let mut scores = [best; TILE];
        for (pivot, scores) in scores.iter_mut().enumerate() {
            *scores = [simd.splat(biases[start / LANES].0[offset + pivot]); BLOCKS];
        }
        for (axis, weights) in weights.iter().enumerate() {
            for (pivot, scores) in scores.iter_mut().enumerate() {
                for (score, points) in scores.iter_mut().zip(points) {
                    *score = simd.fused(points[axis], simd.splat(weights.0[offset + pivot]), *score);
                }
            }
        }
        for (pivot, scores) in scores.into_iter().enumerate() {
            let pivot = simd.splat((start + pivot) as f32);
            for (at, score) in scores.into_iter().enumerate() {
                if RUNNER_UP {
                    let placed = simd.if_above(score, next[at], pivot, second[at]);
                    second[at] = simd.if_above(score, best[at], first[at], placed);
                    next[at] = simd.max(next[at], simd.min(score, best[at]));
                }
                first[at] = simd.if_above(score, best[at], pivot, first[at]);
                best[at] = simd.max(score, best[at]);
            }
        }
    }
    for at in 0..BLOCKS {
        let (first, second, lead) =
            (simd.truncate(first[at]).0, simd.truncate(second[at]).0, simd.sub(best[at], next[at]).0);
        out.extend((0..LANES).map(|lane| TopTwo {
            first: first[lane] as u32,
            second: second[lane] as u32,
            lead: lead[lane],
        }));
    }
}

/// The squared distances from `vector` to a block's vectors.
#[inline(always)]
pub fn squares<S: Simd>(simd: S, block: &[Floats], vector: &[f32]) -> Floats {
    let ((block, block_rest), (vector, vector_rest)) = (block.as_chunks::<2>(), vector.as_chunks::<2>());
    let mut sums = [simd.splat(0.0); 2];
    for (axes, values) in block.iter().zip(vector) {
        for at in 0..2 {
            let difference = simd.sub(axes[at], simd.splat(values[at]));
            sums[at] = simd.fused(difference, difference, sums[at]);
        }
    }
    if let ([axis], [value]) = (block_rest, vector_rest) {
        let difference = simd.sub(*axis, simd.splat(*value));
        sums[0] = simd.fused(difference, difference, sums[0]);
    }
    simd.add(sums[0], sums[1])
}

/// Cuts `values` into whole blocks.
pub fn padded(values: impl IntoIterator<Item = f32>, spare: f32) -> Vec<Floats> {
    let mut values: Vec<f32> = values.into_iter().collect();
    values.resize(values.len().next_multiple_of(LANES), spare);
    values.as_chunks().0.iter().copied().map(Lanes).collect()
}

/// The values of these blocks, end to end.
#[inline(always)]
pub fn flat(blocks: &[Floats]) -> &[f32] {
    bytemuck::cast_slice(blocks)
}

/// The largest of the values offered so far, block by block. NaN never wins.
pub struct Largest {
    values: Floats,
    blocks: Floats,
}

impl Default for Largest {
    fn default() -> Self {
        Self::new()
    }
}

impl Largest {
    /// Starts with nothing offered.
    #[inline(always)]
    pub const fn new() -> Self {
        Self { values: Lanes([f32::NEG_INFINITY; LANES]), blocks: Lanes([0.0; LANES]) }
    }

    /// Takes in the sixteen values of the block with this number.
    #[inline(always)]
    pub fn offer<S: Simd>(&mut self, simd: S, block: usize, values: Floats) {
        self.blocks = simd.if_above(values, self.values, simd.splat(block as i32 as f32), self.blocks);
        self.values = simd.max(values, self.values);
    }

    /// Its position and value.
    #[inline(always)]
    pub fn get<S: Simd>(&self, simd: S) -> (usize, f32) {
        let max = |a: f32, b: f32| if a > b { a } else { b };
        let eight: [f32; 8] = from_fn(|at| max(self.values.0[at], self.values.0[at + 8]));
        let four: [f32; 4] = from_fn(|at| max(eight[at], eight[at + 4]));
        let value = max(max(four[0], four[2]), max(four[1], four[3]));
        let lane = simd.above(simd.splat(value), self.values).trailing_ones() as usize % LANES;
        (self.blocks.0[lane] as u32 as usize * LANES + lane, value)
    }
}

/// A dot product, summed in a fixed order that vectorises.
#[inline(always)]
pub fn dot(a: &[f32], b: &[f32]) -> f32 {
    sum_of(a, b, |a, b| a * b)
}

/// A squared distance, likewise.
#[inline(always)]
pub fn square(a: &[f32], b: &[f32]) -> f32 {
    sum_of(a, b, |a, b| (a - b) * (a - b))
}

#[inline(always)]
fn sum_of(a: &[f32], b: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<8>(), b.as_chunks::<8>());
    let mut sum = [0.0f32; 8];
    for (a, b) in a.iter().zip(b) {
        sum = from_fn(|lane| term(a[lane], b[lane]) + sum[lane]);
    }
    // Hidden from the optimiser, which would otherwise shuffle inside the loop to suit the last sums.
    let sum = std::hint::black_box(sum);
    let halves: [f32; 4] = from_fn(|lane| sum[lane] + sum[lane + 4]);
    let total = (halves[0] + halves[2]) + (halves[1] + halves[3]);
    a_rest.iter().zip(b_rest).fold(total, |total, (&a, &b)| term(a, b) + total)
}
