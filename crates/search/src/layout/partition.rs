//! Cutting distinct vectors into patches, judging by a sample.
//!
//! A cloud is searched fastest whole, on its own axes. So cuts follow gaps where k-means finds any, and
//! [`Planes`] go through a cloud only if it is too large for a patch.

use rayon::prelude::*;

use super::axes::Axes;
use super::planes::Planes;
use super::{Descent, Frame, Matrix, PARTS_MAX, PATCH_MAX, sample, scramble};
use crate::simd::{
    Floats, LANES, Simd, TUNED_DIM, gather_tile, prefetch_row, set_bits, specialised, vectorised,
};
use crate::squared_distance;

/// Below this many vectors, cutting along gaps costs more than it saves.
pub(super) const WHOLE_MAX: usize = 16_384;
/// The mean size of the patches cut from one cloud, which leaves room for them to be uneven.
const PATCH_TARGET: usize = 52_000;
/// How close to the plane between two centres counts as on their border.
const BORDER_DEPTH: f32 = 0.3;
const ITERATIONS: usize = 3;
/// Data of very many scales sheds only its largest at each level; below this depth, cut in halves.
const DEPTH_MAX: usize = 48;

/// Cuts rows into at least two parts, none empty, unless they are best left as one patch.
/// If it cuts by planes, it also gives their axes.
pub(super) fn cut<S: Simd>(
    simd: S,
    matrix: Matrix,
    rows: &[u32],
    descent: Descent,
) -> Option<(Vec<Vec<u32>>, Option<Axes>)> {
    if rows.len() > WHOLE_MAX && descent.depth < DEPTH_MAX {
        let sample = vectorised!(simd, Sample::of(simd, matrix, rows));
        let centres = vectorised!(simd, sample.centres(simd, PARTS_MAX));
        let (rule, axes) = match vectorised!(simd, sample.clouds(simd, &centres)) {
            Some(clouds) => (Rule::Nearest(centres, clouds), None),
            None if rows.len() <= PATCH_MAX => return None,
            None => vectorised!(simd, {
                let axes =
                    sample.frame.axes_of(Matrix { dim: matrix.dim, coords: &sample.original }, descent.axes);
                let parts = rows.len().div_ceil(PATCH_TARGET).min(PARTS_MAX);
                let planes =
                    Planes::through(Matrix { dim: matrix.dim, coords: &sample.coords }, &axes, parts);
                (Rule::Planes(planes), Some(axes))
            }),
        };
        let parts = divide(simd, matrix, rows, &sample.frame, &rule);
        if parts.len() > 1 {
            return Some((parts, axes));
        }
    }
    (rows.len() > PATCH_MAX).then(|| {
        let mut sorted = rows.to_vec();
        sorted.par_sort_unstable_by(|&a, &b| {
            matrix.row(a).partial_cmp(matrix.row(b)).expect("vectors are finite")
        });
        (sorted.chunks(rows.len().div_ceil(2)).map(<[u32]>::to_vec).collect(), None)
    })
}

/// Which part a vector goes to.
enum Rule {
    /// The one that is listed for its nearest centre.
    Nearest(Vec<Centre>, [usize; PARTS_MAX]),
    Planes(Planes),
}

/// Puts each row in its part, and drops empty parts.
fn divide<S: Simd>(simd: S, matrix: Matrix, rows: &[u32], frame: &Frame, rule: &Rule) -> Vec<Vec<u32>> {
    let assign = |rows: &[u32]| {
        vectorised!(simd, {
            let mut parts = vec![Vec::new(); PARTS_MAX];
            let (mut tile, mut centred) =
                (vec![Floats::default(); matrix.dim], vec![Floats::default(); matrix.dim]);
            for (index, tile_rows) in rows.chunks(LANES).enumerate() {
                gather_tile(simd, matrix.coords, tile_rows, &mut tile);
                for &ahead in rows.iter().skip((index + 2) * LANES).take(LANES) {
                    prefetch_row(simd, matrix.coords, matrix.dim, ahead);
                }
                frame.centre_tile(simd, &tile, &mut centred);
                let chosen = match rule {
                    Rule::Nearest(centres, parts) => {
                        two_nearest(simd, &centred, centres)[0].map(|nearest| parts[label(nearest)])
                    }
                    Rule::Planes(planes) => planes.parts(simd, &centred),
                };
                chosen.iter().zip(tile_rows).for_each(|(&part, &row)| parts[part].push(row));
            }
            parts
        })
    };
    let pieces: Vec<_> = rows.par_chunks(8192).map(assign).collect();
    let join = |part: usize| pieces.iter().map(|piece| &piece[part][..]).collect::<Vec<_>>().concat();
    (0..PARTS_MAX).into_par_iter().map(join).filter(|part| !part.is_empty()).collect()
}

/// Some of the rows, in the steps of a frame around them, which keeps squares far from overflow.
struct Sample {
    frame: Frame,
    dim: usize,
    /// As they were given.
    original: Vec<f32>,
    coords: Vec<f32>,
    tiles: Vec<Floats>,
}

impl Sample {
    #[inline(always)]
    fn of<S: Simd>(simd: S, matrix: Matrix, rows: &[u32]) -> Self {
        let (dim, count) = (matrix.dim, (rows.len() / 32).clamp(512, 2048));
        let chosen: Vec<u32> = sample(rows.len(), count).iter().map(|&index| rows[index as usize]).collect();
        let mut coords = vec![0.0; chosen.len() * dim];
        matrix.copy_rows(simd, &chosen, &mut coords);
        let frame = Frame::around(simd, Matrix { dim, coords: &coords });
        let original = coords.clone();
        coords.chunks_exact_mut(dim).for_each(|vector| frame.centre_vector(vector));
        let mut tiles = vec![Floats::default(); chosen.len().div_ceil(LANES) * dim];
        let all: Vec<u32> = (0..chosen.len() as u32).collect();
        for (tile, rows) in tiles.chunks_exact_mut(dim).zip(all.chunks(LANES)) {
            gather_tile(simd, &coords, rows, tile);
        }
        Self { frame, dim, original, coords, tiles }
    }

    /// Lloyd's iterations.
    #[inline(always)]
    fn centres<S: Simd>(&self, simd: S, count: usize) -> Vec<Centre> {
        let dim = self.dim;
        let mut centres = spread_centres(simd, Matrix { dim, coords: &self.coords }, &self.tiles, count);
        for _ in 0..ITERATIONS {
            let (mut sums, mut sizes) = (vec![vec![0.0; dim]; count], vec![0.0f32; count]);
            for (tile, vectors) in self.tiles.chunks_exact(dim).zip(self.coords.chunks(LANES * dim)) {
                for (nearest, vector) in
                    two_nearest(simd, tile, &centres)[0].into_iter().zip(vectors.chunks_exact(dim))
                {
                    sizes[label(nearest)] += 1.0;
                    sums[label(nearest)].iter_mut().zip(vector).for_each(|(sum, value)| *sum += value);
                }
            }
            for ((centre, sums), size) in
                centres.iter_mut().zip(sums).zip(sizes).filter(|entry| entry.1 > 0.0)
            {
                *centre = Centre::at(sums.iter().map(|sum| sum / size).collect());
            }
        }
        centres
    }

    /// Numbers the centres by the cloud that they are in, unless one cloud has nearly everything.
    /// Two centres are in one cloud if each has a vector close to the plane between them.
    #[inline(always)]
    fn clouds<S: Simd>(&self, simd: S, centres: &[Centre]) -> Option<[usize; PARTS_MAX]> {
        let apart = |a: &Centre| {
            centres.iter().map(|b| squared_distance(&a.vector, &b.vector) as f32).collect::<Vec<_>>()
        };
        let apart: Vec<_> = centres.iter().map(apart).collect();
        let (mut borders, mut sizes) = ([0u16; PARTS_MAX], [0; PARTS_MAX]);
        for tile in self.tiles.chunks_exact(self.dim) {
            let [first, second] = two_nearest(simd, tile, centres);
            for (first, second) in first.into_iter().zip(second) {
                // Over `apart`, this is 0 on the plane and 1 level with the vector's own centre.
                let depth = 2.0 * (f32::from_bits(second) - f32::from_bits(first));
                let (own, other) = (label(first), label(second));
                borders[own] |= u16::from(depth < BORDER_DEPTH * apart[own][other]) << other;
                sizes[own] += 1;
            }
        }
        let mut clouds: [usize; PARTS_MAX] = std::array::from_fn(|centre| centre);
        for (own, &others) in borders.iter().enumerate() {
            for other in set_bits(others).filter(|&other| borders[other] >> own & 1 == 1) {
                let (from, to) = (clouds[other], clouds[own]);
                clouds = clouds.map(|cloud| if cloud == from { to } else { cloud });
            }
        }
        let size = |cloud: usize| {
            sizes.iter().zip(clouds).filter(|entry| entry.1 == cloud).map(|entry| entry.0).sum()
        };
        let largest: usize = (0..PARTS_MAX).map(size).max()?;
        (10 * largest <= 9 * sizes.iter().sum::<usize>()).then_some(clouds)
    }
}

/// The k-means++ start: each centre is a vector drawn by its squared distance from the earlier ones.
#[inline(always)]
fn spread_centres<S: Simd>(simd: S, matrix: Matrix, tiles: &[Floats], count: usize) -> Vec<Centre> {
    let mut centres = vec![Centre::at(matrix.row(0).to_vec())];
    let mut gaps = vec![simd.splat(f32::INFINITY); tiles.len() / matrix.dim];
    while centres.len() < count {
        for (gaps, tile) in gaps.iter_mut().zip(tiles.chunks_exact(matrix.dim)) {
            *gaps =
                simd.min(*gaps, centres[centres.len() - 1].half_squared(simd, tile, half_norms(simd, tile)));
        }
        let weights = || gaps.iter().flat_map(|gaps| gaps.0).take(matrix.len());
        let fraction = (scramble(centres.len() as u64) >> 40) as f32 / (1 << 24) as f32;
        let mut left = fraction * weights().sum::<f32>();
        let drawn = weights().position(|weight| {
            left -= weight;
            left < 0.0
        });
        centres.push(Centre::at(matrix.row(drawn.unwrap_or(0) as u32).to_vec()));
    }
    centres
}

/// For each vector of a tile, the bits of half its squared distances to the nearest centre and to the next.
/// Bits order as distances do, so the last four can carry the centre's [`label`] through `min`.
#[inline(always)]
fn two_nearest<S: Simd>(simd: S, tile: &[Floats], centres: &[Centre]) -> [[u32; LANES]; 2] {
    let [mut first, mut second] = [[f32::INFINITY.to_bits(); LANES]; 2];
    let half_norms = half_norms(simd, tile);
    for (label, centre) in centres.iter().enumerate() {
        let squared = centre.half_squared(simd, tile, half_norms);
        for lane in 0..LANES {
            let labelled = squared.0[lane].to_bits() & !15 | label as u32;
            second[lane] = second[lane].min(first[lane].max(labelled));
            first[lane] = first[lane].min(labelled);
        }
    }
    [first, second]
}

#[inline(always)]
fn label(labelled: u32) -> usize {
    labelled as usize % PARTS_MAX
}

#[inline(always)]
fn half_norms<S: Simd>(simd: S, tile: &[Floats]) -> Floats {
    let mut totals = [simd.splat(0.0); 2];
    for &column in tile {
        totals = [totals[1], simd.add(totals[0], simd.mul(column, column))];
    }
    simd.mul(simd.add(totals[0], totals[1]), simd.splat(0.5))
}

struct Centre {
    vector: Vec<f32>,
    half_norm: f32,
}

impl Centre {
    fn at(vector: Vec<f32>) -> Self {
        Self { half_norm: vector.iter().map(|value| value * value).sum::<f32>() / 2.0, vector }
    }

    /// Roughly half the squared distance to each vector of a tile; never negative or NaN.
    #[inline(always)]
    fn half_squared<S: Simd>(&self, simd: S, tile: &[Floats], half_norms: Floats) -> Floats {
        let (dim, mut totals) = (tile.len(), [half_norms, simd.splat(self.half_norm)]);
        specialised!(dim in [TUNED_DIM], for (&column, &value) in tile[..dim].iter().zip(&self.vector[..dim]) {
            totals = [totals[1], simd.sub(totals[0], simd.mul(column, simd.splat(value)))];
        });
        simd.max(simd.add(totals[0], totals[1]), simd.splat(0.0))
    }
}
