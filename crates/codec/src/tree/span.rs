//! Minimum spanning trees of rows, by a distance that stands for the bits of their difference.
//!
//! Any tree would do, so nothing here bears on exactness. But every processor must find the same one, so distances are whole numbers.

use kestrel_search::simd::{Floats, Ints, LANES, Simd};

use crate::model::{BAND, Model};

/// A tree has at most two to this power of rows. Doubling them saves about a bit on each, and doubles the time.
const ROW_BITS: u32 = 10;
pub const ROWS_MAX: usize = 1 << ROW_BITS;
const ROW_MASK: i32 = ROWS_MAX as i32 - 1;
/// Whitened coordinates are rounded to this many steps for each standard deviation of an edge.
const STEPS_PER_DEVIATION: f32 = 8.0;
/// They wrap around to this many bits, so no sum overflows. Rows that were near each other nearly always stay so.
const COORDINATE_BITS: u32 = 12;
/// The squared norm of an empty slot. It is then as far off as can be told, and loses every tie, since it comes last.
const EMPTY: i32 = 1 << 30;

/// Sixteen rows that have yet to join the tree.
#[derive(Clone, Copy)]
struct Waiting {
    rows: Ints,
    squared_norms: Ints,
    /// The squared distance to the nearest row of the tree, above that row's number.
    nearest: Ints,
}

/// Joins up to [`ROWS_MAX`] [`whitened`] rows by Prim's method, starting from the first.
/// Returns each further row with its parent, in the order in which they joined.
#[inline(always)]
pub fn span<S: Simd>(simd: S, dim: usize, whitened: &[Ints]) -> Vec<[usize; 2]> {
    let (count, words) = (whitened.len(), dim.div_ceil(2));
    // Each sixteen rows have a vector for each pair of axes.
    let mut tiles = vec![Ints::default(); count.div_ceil(LANES) * words];
    for (row, pairs) in whitened.iter().enumerate() {
        for (column, &pair) in tiles[row / LANES * words..][..words].iter_mut().zip(&pairs.0) {
            column.0[row % LANES] = pair;
        }
    }
    let mut waiting = Vec::with_capacity(count.div_ceil(LANES));
    for tile in tiles.chunks_exact(words) {
        let rows = lanes!(lane => (waiting.len() * LANES + lane) as i32);
        let mut squared_norms = lanes!(lane => if rows.0[lane] < count as i32 { 0 } else { EMPTY });
        for &pairs in tile {
            squared_norms = simd.dot_pairs(squared_norms, pairs, pairs);
        }
        waiting.push(Waiting { rows, squared_norms, nearest: simd.splat_int(i32::MAX) });
    }
    let (mut joined, mut slot) = (Vec::with_capacity(count), 0);
    for left in (1..count).rev() {
        // The row in `slot` has joined, and the last that waits takes its place.
        let ((tile, lane), (last_tile, last_lane)) =
            ((slot / LANES, slot % LANES), (left / LANES, left % LANES));
        let (row, squared_norm) = (waiting[tile].rows.0[lane], waiting[tile].squared_norms.0[lane]);
        let mut query = [0; BAND / 2];
        for (word, pair) in query[..words].iter_mut().enumerate() {
            let moved = tiles[last_tile * words + word].0[last_lane];
            *pair = std::mem::replace(&mut tiles[tile * words + word].0[lane], moved);
        }
        waiting[tile].rows.0[lane] = waiting[last_tile].rows.0[last_lane];
        waiting[tile].squared_norms.0[lane] = waiting[last_tile].squared_norms.0[last_lane];
        waiting[tile].nearest.0[lane] = waiting[last_tile].nearest.0[last_lane];
        waiting[last_tile].squared_norms.0[last_lane] = EMPTY;
        waiting[last_tile].nearest.0[last_lane] = i32::MAX;

        let (mut least, mut slots) = (simd.splat_int(i32::MAX), lanes!(lane => lane as i32));
        for (waiting, tile) in waiting[..left.div_ceil(LANES)].iter_mut().zip(tiles.chunks_exact(words)) {
            let mut products = Ints::default();
            for (&pairs, &pair) in tile.iter().zip(&query[..words]) {
                products = simd.dot_pairs(products, pairs, simd.splat_int(pair));
            }
            let norms = simd.add_ints(waiting.squared_norms, simd.splat_int(squared_norm));
            let squared = simd.sub_ints(norms, simd.add_ints(products, products));
            let squared = simd.min_ints(squared, simd.splat_int(i32::MAX >> ROW_BITS));
            let nearest = simd.min_ints(waiting.nearest, lanes!(lane => squared.0[lane] << ROW_BITS | row));
            least = simd.min_ints(least, lanes!(lane => nearest.0[lane] & !ROW_MASK | slots.0[lane]));
            (waiting.nearest, slots) = (nearest, simd.add_ints(slots, simd.splat_int(LANES as i32)));
        }
        slot = (least.0.into_iter().fold(i32::MAX, i32::min) & ROW_MASK) as usize;
        let Waiting { rows, nearest, .. } = &waiting[slot / LANES];
        joined.push([rows.0[slot % LANES] as usize, (nearest.0[slot % LANES] & ROW_MASK) as usize]);
    }
    joined
}

/// The rows on axes along which the `edges` are uncorrelated and equally long, with a pair of axes in each lane.
/// Those are differences like the ones that a tree will have.
#[inline(always)]
pub fn whitened<S: Simd>(simd: S, dim: usize, cells: &[i32], edges: &[i32]) -> Vec<Ints> {
    let (mut model, mut whitened) = (Model::fitted(simd, dim, edges), Vec::with_capacity(cells.len() / dim));
    for rows in cells.chunks(LANES * dim) {
        let mut columns = [Ints::default(); BAND];
        for (lane, row) in (0..LANES).zip(rows.chunks_exact(dim)) {
            for ((column, cell), &origin) in columns.iter_mut().zip(row).zip(&cells[..dim]) {
                column.0[lane] = cell.wrapping_sub(origin);
            }
        }
        model.whiten(simd, &mut columns[..dim], STEPS_PER_DEVIATION);
        let mut pairs = [Floats::default(); LANES];
        for (pairs, [low, high]) in pairs.iter_mut().zip(columns.as_chunks().0) {
            const SPARE: u32 = i32::BITS - COORDINATE_BITS;
            let low = lanes!(lane => low.0[lane] << SPARE >> SPARE);
            *pairs = simd.make_pairs(low, lanes!(lane => high.0[lane] << SPARE >> SPARE)).as_floats();
        }
        whitened.extend_from_slice(bytemuck::cast_slice(&simd.transpose(&pairs)[..rows.len() / dim]));
    }
    whitened
}
