//! The vectors of the batch in hand, and balls around them that rule out patches wholesale.

use super::SLACK;
use crate::layout::Matrix;
use crate::patch::Patch;
use crate::simd::{Floats, LANES, Simd, first_lanes, gather_tile, prefetch_row};

/// Vectors as tiles, with a reach for each.
#[derive(Clone, Copy)]
pub(super) struct Balls<'a> {
    /// For each tile, the lanes that hold a ball.
    pub present: &'a [u16],
    pub tiles: &'a [Floats],
    pub reaches: &'a [Floats],
}

/// Each tile of queries has a *hull*: a ball that holds everything within reach of any of them.
/// Hulls are tested against a patch just as queries are, 16 at a time.
#[derive(Default)]
pub(super) struct Queries<'a> {
    pub vectors: Vec<&'a [f32]>,
    /// For each tile, the lanes of the queries that are still searching, and likewise for the hulls.
    present: [Vec<u16>; 2],
    tiles: Vec<Floats>,
    hull_tiles: Vec<Floats>,
    hull_reaches: Vec<Floats>,
    /// Each query's distance from the centre of its hull.
    offsets: Vec<[f64; LANES]>,
    /// The centre of the whole batch, and each hull's distance from it.
    centre: Vec<f32>,
    hull_offsets: Vec<f64>,
}

impl<'a> Queries<'a> {
    /// The hulls are not valid until [`Queries::fit_hulls`] has been called.
    #[inline(always)]
    pub fn load<S: Simd>(&mut self, simd: S, matrix: Matrix<'a>, rows: &[u32]) {
        let (dim, tile_count) = (matrix.dim, rows.len().div_ceil(LANES));
        self.vectors.clear();
        self.vectors.extend(rows.iter().map(|&row| matrix.row(row)));
        self.present = [rows.len(), tile_count]
            .map(|count| (0..count).step_by(LANES).map(|first| first_lanes(count - first)).collect());
        self.tiles.resize(tile_count * dim, Floats::default());
        self.offsets.resize(tile_count, [0.0; LANES]);
        let mut centres = vec![0.0; tile_count * dim];
        for (number, tile_rows) in rows.chunks(LANES).enumerate() {
            for &ahead in rows.iter().skip((number + 1) * LANES).take(LANES) {
                prefetch_row(simd, matrix.coords, dim, ahead);
            }
            gather_tile(simd, matrix.coords, tile_rows, &mut self.tiles[number * dim..][..dim]);
            let centre = &mut centres[number * dim..][..dim];
            add_mean(matrix, tile_rows, centre);
            for (offsets, rows) in self.offsets[number].as_chunks_mut().0.iter_mut().zip(tile_rows.chunks(8))
            {
                *offsets = matrix.squared_distances(simd, centre, rows).map(f64::sqrt);
            }
        }

        let (centres, hulls) = (Matrix { dim, coords: &centres }, (0..tile_count as u32).collect::<Vec<_>>());
        self.hull_tiles.resize(tile_count.div_ceil(LANES) * dim, Floats::default());
        for (tile, hulls) in self.hull_tiles.chunks_exact_mut(dim).zip(hulls.chunks(LANES)) {
            gather_tile(simd, centres.coords, hulls, tile);
        }
        self.hull_reaches.resize(tile_count.div_ceil(LANES), Floats::default());
        self.centre = vec![0.0; dim];
        add_mean(centres, &hulls, &mut self.centre);
        self.hull_offsets.clear();
        for hulls in hulls.chunks(8) {
            self.hull_offsets.extend(centres.squared_distances(simd, &self.centre, hulls).map(f64::sqrt));
        }
    }

    /// Keeps a query out of all further patches.
    pub fn abandon(&mut self, query: usize) {
        self.present[0][query / LANES] &= !(1 << (query % LANES));
    }

    /// Shrinks the hulls of the given tiles to the queries' present reaches.
    #[inline(always)]
    pub fn fit_hulls(&mut self, tiles: impl Iterator<Item = usize>, reaches: &[Floats]) {
        for tile in tiles {
            let mut ends = self.offsets[tile];
            ends.iter_mut().zip(reaches[tile].0).for_each(|(end, reach)| *end += f64::from(reach));
            ends[(self.vectors.len() - tile * LANES).min(LANES)..].fill(0.0);
            // Bits order as the values do, and their maximum vectorises.
            let end = f64::from_bits(ends.iter().fold(0, |most, end| most.max(end.to_bits())));
            self.hull_reaches[tile / LANES].0[tile % LANES] = ((end * SLACK) as f32).next_up();
        }
    }

    #[inline(always)]
    pub fn balls<'b>(&'b self, reaches: &'b [Floats]) -> Balls<'b> {
        Balls { present: &self.present[0], tiles: &self.tiles, reaches }
    }

    #[inline(always)]
    pub fn hulls(&self) -> Balls<'_> {
        Balls { present: &self.present[1], tiles: &self.hull_tiles, reaches: &self.hull_reaches }
    }

    /// The patches whose balls meet one around all the hulls, nearest centre first.
    #[inline(always)]
    pub fn nearby_patches<S: Simd>(&self, simd: S, patches: &[Patch]) -> Vec<usize> {
        let reaches = self.hull_reaches.iter().flat_map(|reaches| reaches.0).take(self.offsets.len());
        let span = reaches
            .zip(&self.hull_offsets)
            .map(|(reach, offset)| f64::from(reach) + offset)
            .fold(0.0, f64::max);
        let mut nearby = Vec::new();
        for (chunk, patches) in patches.chunks(8).enumerate() {
            let centres =
                std::array::from_fn(|index| &patches[index.min(patches.len() - 1)].frame.centre[..]);
            for (index, (patch, squared)) in
                patches.iter().zip(simd.squared_distances(&self.centre, centres)).enumerate()
            {
                let touching = (span + patch.frame.radius) * SLACK;
                if squared <= touching * touching {
                    nearby.push((squared.to_bits(), 8 * chunk + index));
                }
            }
        }
        nearby.sort_unstable();
        nearby.into_iter().map(|(_, patch)| patch).collect()
    }
}

/// Adds roughly the mean of the rows to `centre`, which stays finite.
#[inline(always)]
fn add_mean(matrix: Matrix, rows: &[u32], centre: &mut [f32]) {
    let share = (rows.len() as f32).recip();
    for &row in rows {
        centre.iter_mut().zip(matrix.row(row)).for_each(|(sum, value)| *sum += share * value);
    }
    centre.iter_mut().for_each(|value| *value = value.clamp(f32::MIN, f32::MAX));
}
