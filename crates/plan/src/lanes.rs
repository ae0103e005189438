//! Arithmetic on sixteen vectors at a time.
//!
//! Each lane does the same IEEE operations in the same order whatever the instruction set, and no
//! sum crosses lanes, so every processor gets the same bits. The compiler does the vectorising.

use std::array::from_fn;

pub const LANES: usize = 16;
pub type Lanes = [f32; LANES];

/// Runs `work`, compiled for the widest instructions that this processor has.
/// Only what is inlined into `work` benefits, so mark it and its callees `#[inline(always)]`.
#[inline]
#[allow(unsafe_code)]
pub fn vectorized<R>(work: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f,avx512vl,avx2,fma")]
        fn wide<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        #[target_feature(enable = "avx2,fma")]
        fn narrow<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vl") {
                // SAFETY: all four features were just detected.
                return unsafe { wide(work) };
            }
            // SAFETY: both features were just detected.
            return unsafe { narrow(work) };
        }
    }
    work()
}

/// Vectors in blocks of sixteen, each block stored axis by axis. Spare lanes hold zeros.
#[derive(Clone, Debug, PartialEq)]
pub struct Columns {
    dim: usize,
    len: usize,
    lanes: Vec<Lanes>,
}

/// The two highest scores of one point. Of equal scores, the first pivot wins.
#[derive(Clone, Copy, Debug)]
pub struct Podium {
    pub first: u32,
    pub second: u32,
    pub lead: f32,
}

impl Columns {
    pub fn from_rows(dim: usize, rows: &[f32]) -> Self {
        let len = rows.len() / dim;
        let mut lanes = vec![[0.0; LANES]; len.div_ceil(LANES) * dim];
        for (block, rows) in lanes.chunks_exact_mut(dim).zip(rows.chunks(LANES * dim)) {
            for (lane, row) in (0..LANES).zip(rows.chunks_exact(dim)) {
                for (axis, &value) in block.iter_mut().zip(row) {
                    axis[lane] = value;
                }
            }
        }
        Self { dim, len, lanes }
    }

    #[inline(always)]
    pub fn blocks(&self) -> std::slice::ChunksExact<'_, Lanes> {
        self.lanes.chunks_exact(self.dim)
    }

    /// Adds to each lane of `totals` the dot product of its vector with `vector`.
    #[inline(always)]
    pub fn add_dots(&self, vector: &[f32], totals: &mut [Lanes]) {
        for (block, total) in self.blocks().zip(totals) {
            let mut sum = *total;
            for (axis, &value) in block.iter().zip(vector) {
                sum = from_fn(|lane| axis[lane].mul_add(value, sum[lane]));
            }
            *total = sum;
        }
    }

    /// Scores each of these vectors against every pivot, as `pivot · vector + bias`.
    /// `biases` fills whole blocks, with minus infinity in the spare lanes.
    pub fn podiums(&self, pivots: &Columns, biases: &[Lanes]) -> Vec<Podium> {
        let mut podiums = Vec::with_capacity(self.len + LANES);
        vectorized(
            #[inline(always)]
            || {
                for block in self.blocks() {
                    podiums.extend(block_podiums(block, pivots, biases));
                }
            },
        );
        podiums.truncate(self.len);
        podiums
    }
}

#[inline(always)]
fn block_podiums(points: &[Lanes], pivots: &Columns, biases: &[Lanes]) -> [Podium; LANES] {
    const TILE: usize = 4;
    let (mut best, mut next) = ([f32::NEG_INFINITY; LANES], [f32::NEG_INFINITY; LANES]);
    let (mut first, mut second) = ([0u32; LANES], [0u32; LANES]);
    for start in (0..pivots.len).step_by(TILE) {
        let block = &pivots.lanes[start / LANES * pivots.dim..][..pivots.dim];
        let offset = start % LANES / TILE * TILE;
        let mut scores: [Lanes; TILE] = from_fn(|pivot| [biases[start / LANES][offset + pivot]; LANES]);
        for (axis, weights) in points.iter().zip(block) {
            for pivot in 0..TILE {
                let weight = weights[offset + pivot];
                scores[pivot] = from_fn(|lane| axis[lane].mul_add(weight, scores[pivot][lane]));
            }
        }
        for (pivot, score) in (start as u32..).zip(scores) {
            for lane in 0..LANES {
                let (wins, places) = (score[lane] > best[lane], score[lane] > next[lane]);
                second[lane] = pick(wins, first[lane], pick(places, pivot, second[lane]));
                next[lane] = pick(wins, best[lane], pick(places, score[lane], next[lane]));
                first[lane] = pick(wins, pivot, first[lane]);
                best[lane] = pick(wins, score[lane], best[lane]);
            }
        }
    }
    from_fn(|lane| Podium { first: first[lane], second: second[lane], lead: best[lane] - next[lane] })
}

/// A choice with both sides evaluated, which compiles to a blend and not a branch.
#[inline(always)]
pub fn pick<T>(condition: bool, yes: T, no: T) -> T {
    std::hint::select_unpredictable(condition, yes, no)
}

/// Adds to `sum` the squared distances, over these axes, from `vector` to a block's vectors.
#[inline(always)]
pub fn add_squares(block: &[Lanes], vector: &[f32], mut sum: Lanes) -> Lanes {
    for (axis, &value) in block.iter().zip(vector) {
        sum = from_fn(|lane| (axis[lane] - value).mul_add(axis[lane] - value, sum[lane]));
    }
    sum
}

/// Cuts `values` into whole blocks.
pub fn padded(values: impl IntoIterator<Item = f32>, spare: f32) -> Vec<Lanes> {
    let mut values: Vec<f32> = values.into_iter().collect();
    values.resize(values.len().next_multiple_of(LANES), spare);
    values.as_chunks().0.to_vec()
}

/// The position and value of the largest of `blocks` blocks of values. NaN never wins.
#[inline(always)]
pub fn largest(blocks: impl Iterator<Item = Lanes>) -> (usize, f32) {
    let (mut best, mut at) = ([f32::NEG_INFINITY; LANES], [0u32; LANES]);
    for (index, block) in (0u32..).zip(blocks) {
        for lane in 0..LANES {
            let wins = block[lane] > best[lane];
            at[lane] = pick(wins, index, at[lane]);
            best[lane] = pick(wins, block[lane], best[lane]);
        }
    }
    let (mut winner, mut value) = (0, best[0]);
    for (lane, &candidate) in best.iter().enumerate() {
        (winner, value) = pick(candidate > value, (lane, candidate), (winner, value));
    }
    (at[winner] as usize * LANES + winner, value)
}

/// A dot product, summed in a fixed order that vectorises.
#[inline(always)]
pub fn dot(a: &[f32], b: &[f32]) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<8>(), b.as_chunks::<8>());
    let mut sum = [0.0f32; 8];
    for (a, b) in a.iter().zip(b) {
        sum = from_fn(|lane| a[lane].mul_add(b[lane], sum[lane]));
    }
    let halves: [f32; 4] = from_fn(|lane| sum[lane] + sum[lane + 4]);
    let total = (halves[0] + halves[2]) + (halves[1] + halves[3]);
    a_rest.iter().zip(b_rest).fold(total, |total, (a, &b)| a.mul_add(b, total))
}

/// A bit for each lane that passes.
#[inline(always)]
pub fn mask(passes: impl Fn(usize) -> bool) -> u16 {
    let mut mask = 0;
    for lane in 0..LANES {
        mask |= u16::from(passes(lane)) << lane;
    }
    mask
}

#[inline(always)]
pub fn set_bits(mut mask: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        lane
    })
}
