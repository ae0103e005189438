//! Short spanning trees of rows, by a distance that stands for the bits of their difference.
//!
//! Each row joins the nearest of those that are more central. That is nearly as short as a minimum tree, and no row waits for another's choice.
//!
//! Any tree would do, so nothing here bears on exactness. But every processor must find the same one, so distances are whole numbers.

use kestrel_search::simd::{Floats, Ints, LANES, Simd, first_lanes};

use crate::model::{BAND, Model};

/// A tree has at most two to this power of rows. Doubling them saves about a bit on each, and doubles the time.
const ROW_BITS: u32 = 8;
pub const ROWS_MAX: usize = 1 << ROW_BITS;
const ROW_MASK: i32 = ROWS_MAX as i32 - 1;
/// Whitened coordinates are rounded to this many steps for each standard deviation of an edge.
const STEPS_PER_DEVIATION: f32 = 8.0;
/// They wrap around to this many bits, so no sum overflows. Rows that were near each other nearly always stay so.
const COORDINATE_BITS: u32 = 12;

/// One [`whitened`] row.
pub type Coords = [i16; BAND];

/// Joins up to [`ROWS_MAX`] of the [`whitened`] rows, which it sorts by their distance from their mean.
/// Returns the place of each one's parent, which is the nearest of those before it. The first has itself.
#[inline(always)]
pub fn span<S: Simd>(simd: S, dim: usize, whitened: &[Ints], rows: &mut [u32]) -> Vec<u32> {
    sort_from_centre(bytemuck::cast_slice(whitened), rows);
    let (words, mut parents) = (dim.div_ceil(2), Vec::with_capacity(rows.len() + LANES));
    let mut sorted = vec![Ints::default(); rows.len().next_multiple_of(LANES)];
    for (sorted, &row) in sorted.iter_mut().zip(&*rows) {
        *sorted = whitened[row as usize];
    }
    let mut squared_norms = Vec::with_capacity(sorted.len());
    for tile in sorted.as_chunks::<LANES>().0 {
        let (first, columns) = (parents.len() as i32, simd.transpose(bytemuck::cast_ref(tile)));
        let mut own_norms = Ints::default();
        for column in &columns[..words] {
            own_norms = simd.dot_pairs(own_norms, column.as_ints(), column.as_ints());
        }
        squared_norms.extend(own_norms.0);
        // Each lane has the squared distance to the nearest row so far, above that row's place.
        let mut nearest = simd.splat_int(i32::MAX & !ROW_MASK);
        for (place, (pairs, &norm)) in (0..).zip(sorted.iter().zip(&squared_norms)) {
            let mut products = Ints::default();
            for (column, &pair) in columns[..words].iter().zip(&pairs.0) {
                products = simd.dot_pairs(products, column.as_ints(), simd.splat_int(pair));
            }
            let norms = simd.add_ints(own_norms, simd.splat_int(norm));
            let squared = simd.sub_ints(norms, simd.add_ints(products, products));
            let squared = simd.min_ints(squared, simd.splat_int(i32::MAX >> ROW_BITS));
            let mut keys = simd.add_ints(lanes!(lane => squared.0[lane] << ROW_BITS), simd.splat_int(place));
            if place >= first {
                let (earlier, never) = (first_lanes((place - first) as usize + 1), simd.splat_int(i32::MAX));
                keys = simd.select(earlier, never.as_floats(), keys.as_floats()).as_ints();
            }
            nearest = simd.min_ints(nearest, keys);
        }
        parents.extend(array!(lane < LANES => (nearest.0[lane] & ROW_MASK) as u32));
    }
    parents.truncate(rows.len());
    parents
}

#[inline(always)]
fn sort_from_centre(coords: &[Coords], rows: &mut [u32]) {
    let (mean, mut keys) = (mean(rows.iter().map(|&row| &coords[row as usize])), vec![0; rows.len()]);
    for (place, (key, &row)) in (0..).zip(keys.iter_mut().zip(&*rows)) {
        let centred = less(&coords[row as usize], &mean);
        *key = dot(&centred, &centred).min(i32::MAX >> ROW_BITS) << ROW_BITS | place;
    }
    keys.sort_unstable();
    rows.copy_from_slice(&Vec::from_iter(keys.into_iter().map(|key| rows[(key & ROW_MASK) as usize])));
}

/// The mean of some rows, rounded towards zero.
#[inline(always)]
pub fn mean<'a>(rows: impl ExactSizeIterator<Item = &'a Coords>) -> Coords {
    let (count, mut sums) = (rows.len() as f32, [0; BAND]);
    for row in rows {
        sums = array!(axis < BAND => sums[axis] + i32::from(row[axis]));
    }
    array!(axis < BAND => (sums[axis] as f32 / count) as i16)
}

/// The first row less the second.
#[inline(always)]
pub fn less(a: &Coords, b: &Coords) -> Coords {
    array!(axis < BAND => a[axis] - b[axis])
}

/// The dot product. Neither has a coordinate of more than 13 bits, so it cannot overflow.
#[inline(always)]
pub fn dot(a: &Coords, b: &Coords) -> i32 {
    let mut sum = 0i32;
    for (&a, &b) in a.iter().zip(b) {
        sum = sum.wrapping_add(i32::from(a) * i32::from(b));
    }
    sum
}

/// The rows on axes along which the `edges` are uncorrelated and equally long, with a pair of axes in each lane.
/// Those are differences like the ones that a tree will have.
#[inline(always)]
pub fn whitened<S: Simd>(simd: S, dim: usize, cells: &[i32], edges: &[i32]) -> Vec<Ints> {
    let (model, mut whitened) = (Model::fitted(simd, dim, edges), Vec::with_capacity(cells.len() / dim));
    let scales = model.deviations().map(|deviation| STEPS_PER_DEVIATION / deviation);
    for rows in cells.chunks(LANES * dim) {
        let mut columns = [Ints::default(); BAND];
        for (first, columns) in (0..dim).step_by(LANES).zip(columns.chunks_mut(LANES)) {
            let mut loaded = [Floats::default(); LANES];
            for (loaded, start) in loaded.iter_mut().zip((first..rows.len()).step_by(dim)) {
                *loaded = simd.load(bytemuck::cast_slice(&rows[start..]));
            }
            for ((column, axis), &origin) in
                columns.iter_mut().zip(&simd.transpose(&loaded)).zip(&cells[first..dim])
            {
                *column = simd.sub_ints(axis.as_ints(), simd.splat_int(origin));
            }
        }
        model.whiten(simd, &mut columns[..dim], &scales);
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
