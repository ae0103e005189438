//! Cutting distinct vectors into cells.

use rayon::prelude::*;

use super::{Frame, Matrix, sample, scramble};
use crate::simd::{Floats, LANES, Simd, gather_tile, prefetch_row, set_bits, vectorised};

const CENTRES_MAX: usize = 16;
const SAMPLE: usize = 1024;
const ITERATIONS: usize = 4;
/// Data of very many scales sheds only its largest at each level; below this depth, cut in halves.
const DEPTH_MAX: usize = 48;

/// Splits rows among the centres of a k-means on a sample: at least two parts, none empty.
pub(super) fn by_centres<S: Simd>(simd: S, matrix: Matrix, rows: &[u32], depth: usize) -> Vec<Vec<u32>> {
    if depth < DEPTH_MAX {
        let count = rows.len().div_ceil(8192).clamp(2, CENTRES_MAX);
        let (frame, centres) = vectorised!(simd, train(simd, matrix, rows, count));
        let assign = |rows| vectorised!(simd, assign(simd, matrix, rows, &frame, &centres));
        let pieces: Vec<_> = rows.par_chunks(4096).map(assign).collect();
        let join = |centre: usize| pieces.iter().map(|piece| &piece[centre][..]).collect::<Vec<_>>().concat();
        let parts: Vec<_> = (0..count).into_par_iter().map(join).filter(|part| !part.is_empty()).collect();
        if parts.len() > 1 {
            return parts;
        }
    }
    let mut sorted = rows.to_vec();
    sorted
        .par_sort_unstable_by(|&a, &b| matrix.row(a).partial_cmp(matrix.row(b)).expect("vectors are finite"));
    sorted.chunks(rows.len().div_ceil(2)).map(<[u32]>::to_vec).collect()
}

/// Centres in the steps of a frame around the sample, which keeps squares far from overflow.
#[inline(always)]
fn train<S: Simd>(simd: S, matrix: Matrix, rows: &[u32], count: usize) -> (Frame, Vec<Vec<f32>>) {
    let dim = matrix.dim;
    let chosen: Vec<u32> = sample(rows.len(), SAMPLE).iter().map(|&index| rows[index as usize]).collect();
    let mut coords = vec![0.0; chosen.len() * dim];
    matrix.copy_rows(simd, &chosen, &mut coords);
    let frame = Frame::around(simd, Matrix { dim, coords: &coords });
    coords.chunks_exact_mut(dim).for_each(|vector| frame.centre_vector(vector));
    let mut tiles = vec![Floats::default(); chosen.len().div_ceil(LANES) * dim];
    for (tile, rows) in tiles.chunks_exact_mut(dim).zip(sample(chosen.len(), SAMPLE).chunks(LANES)) {
        gather_tile(simd, &coords, rows, tile);
    }
    let mut centres = spread_centres(simd, Matrix { dim, coords: &coords }, &tiles, count);
    for _ in 0..ITERATIONS {
        let (mut sums, mut sizes) = (vec![vec![0.0; dim]; count], vec![0.0f32; count]);
        for (tile, vectors) in tiles.chunks_exact(dim).zip(coords.chunks(LANES * dim)) {
            for (label, vector) in nearest(simd, tile, &centres).into_iter().zip(vectors.chunks_exact(dim)) {
                sizes[label] += 1.0;
                sums[label].iter_mut().zip(vector).for_each(|(sum, value)| *sum += value);
            }
        }
        for ((centre, sums), size) in centres.iter_mut().zip(sums).zip(sizes).filter(|entry| entry.1 > 0.0) {
            *centre = sums.iter().map(|sum| sum / size).collect();
        }
    }
    (frame, centres)
}

/// The k-means++ start: each centre is a vector drawn by its squared distance from the earlier ones.
#[inline(always)]
fn spread_centres<S: Simd>(simd: S, matrix: Matrix, tiles: &[Floats], count: usize) -> Vec<Vec<f32>> {
    let mut centres = vec![matrix.row(0).to_vec()];
    let mut gaps = vec![simd.splat(f32::INFINITY); tiles.len() / matrix.dim];
    while centres.len() < count {
        for (gaps, tile) in gaps.iter_mut().zip(tiles.chunks_exact(matrix.dim)) {
            *gaps = simd.min(*gaps, squared_distances(simd, tile, &centres[centres.len() - 1]));
        }
        let weights = || gaps.iter().flat_map(|gaps| gaps.0).take(matrix.len());
        let fraction = (scramble(centres.len() as u64) >> 40) as f32 / (1 << 24) as f32;
        let mut left = fraction * weights().sum::<f32>();
        let drawn = weights().position(|weight| {
            left -= weight;
            left < 0.0
        });
        centres.push(matrix.row(drawn.unwrap_or(0) as u32).to_vec());
    }
    centres
}

#[inline(always)]
fn assign<S: Simd>(
    simd: S,
    matrix: Matrix,
    rows: &[u32],
    frame: &Frame,
    centres: &[Vec<f32>],
) -> Vec<Vec<u32>> {
    let mut parts: Vec<_> =
        centres.iter().map(|_| Vec::with_capacity(2 * rows.len() / centres.len())).collect();
    let (mut tile, mut centred) = (vec![Floats::default(); matrix.dim], vec![Floats::default(); matrix.dim]);
    for (index, tile_rows) in rows.chunks(LANES).enumerate() {
        gather_tile(simd, matrix.coords, tile_rows, &mut tile);
        for &ahead in rows.iter().skip((index + 2) * LANES).take(LANES) {
            prefetch_row(simd, matrix.coords, matrix.dim, ahead);
        }
        frame.centre_tile(simd, &tile, &mut centred);
        for (label, &row) in nearest(simd, &centred, centres).into_iter().zip(tile_rows) {
            parts[label].push(row);
        }
    }
    parts
}

/// The number of the nearest centre to each vector of a tile; 0 if every distance overflows.
#[inline(always)]
fn nearest<S: Simd>(simd: S, tile: &[Floats], centres: &[Vec<f32>]) -> [usize; LANES] {
    // The bits of a distance order as it does, so its last four can carry the label through `min`.
    let mut best = [f32::INFINITY.to_bits(); LANES];
    for (label, centre) in centres.iter().enumerate() {
        for (best, squared) in best.iter_mut().zip(squared_distances(simd, tile, centre).0) {
            *best = (*best).min(squared.to_bits() & !15 | label as u32);
        }
    }
    best.map(|best| best as usize % CENTRES_MAX)
}

#[inline(always)]
fn squared_distances<S: Simd>(simd: S, tile: &[Floats], centre: &[f32]) -> Floats {
    let mut total = simd.splat(0.0);
    for (&column, &value) in tile.iter().zip(centre) {
        let difference = simd.sub(column, simd.splat(value));
        total = simd.add(total, simd.mul(difference, difference));
    }
    total
}

/// Cuts *knots* out of a cell, if it has any: crowds so tight, against the cell's radius, that
/// its frame could hardly tell their members apart. Tight jitter is a knot among ordinary points, and
/// ordinary points are a knot beside an outlier.
///
/// Gives at least two parts: each knot fits a ball much smaller than the cell, so none takes all.
#[inline(always)]
pub(super) fn around_knots<S: Simd>(simd: S, cell: Matrix, radius: f64) -> Option<Vec<Vec<u32>>> {
    /// A knot is left alone while the average vector has fewer than this many others in one.
    const CROWD: usize = 32;
    let (tight, capture) = ((radius / 64.0) * (radius / 64.0), (radius / 16.0) * (radius / 16.0));
    let chosen = sample(cell.len(), (cell.len() / 8).min(64));
    let (mut close_pairs, mut knots) = (0, 0u64);
    for (index, &row) in chosen.iter().enumerate() {
        for earlier in chosen[..index].chunks(8) {
            let squared = cell.squared_distances(simd, cell.row(row), earlier);
            let close = squared[..earlier.len()].iter().filter(|&&squared| squared < tight).count();
            (close_pairs, knots) = (close_pairs + close, knots | u64::from(close > 0) << index);
        }
    }
    if 2 * close_pairs * cell.len() <= CROWD * chosen.len() * chosen.len() {
        return None;
    }
    let (mut parts, mut rest) = (Vec::new(), sample(cell.len(), cell.len()));
    for knot in set_bits(knots).map(|index| chosen[index]) {
        if rest.binary_search(&knot).is_ok() {
            let inside = |&row: &u32| crate::squared_distance(cell.row(knot), cell.row(row)) < capture;
            let (part, outside) = rest.into_iter().partition(inside);
            parts.push(part);
            rest = outside;
        }
    }
    parts.extend((!rest.is_empty()).then_some(rest));
    (parts.len() > 1).then_some(parts)
}
