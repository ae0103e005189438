//! The last word: ranking a query's few candidates by the contract's squared distance, then by id.

use crate::layout::Matrix;
use crate::lists::RowWriter;
use crate::patch::{REPEATED, copies};
use crate::simd::{Ints, LANES, Simd};

/// The most candidates that are ranked in registers.
const FEW: usize = 4 * LANES;

/// One query's points in their final order.
pub(super) struct Ranking<'a> {
    points: Matrix<'a>,
    ids: &'a [u64],
    len: usize,
    positions: Vec<u32>,
    squared: Vec<f64>,
    /// Scratch: (squared distance, entry) for distinct vectors, and the positions in a run of ties.
    vectors: Vec<(f64, u32)>,
    tied: Vec<u32>,
    /// Scratch: the ranking without one point.
    others: (Vec<u32>, Vec<f64>),
}

impl<'a> Ranking<'a> {
    pub fn new(points: Matrix<'a>, ids: &'a [u64]) -> Self {
        let (positions, squared) = (vec![0; FEW], vec![0.0; FEW]);
        Self {
            points,
            ids,
            len: 0,
            positions,
            squared,
            vectors: Vec::new(),
            tied: Vec::new(),
            others: Default::default(),
        }
    }

    /// Becomes the first `keep` points, among all the copies of `entries`, that are within the limit.
    #[inline(always)]
    pub fn rank<S: Simd>(
        &mut self,
        simd: S,
        query: &[f32],
        entries: &[u32],
        limit_squared: f64,
        keep: usize,
    ) {
        self.len = entries.len();
        let plain = entries.iter().fold(0, |flags, entry| flags | entry) & REPEATED == 0;
        let ranked = match entries.len().div_ceil(LANES) {
            0 => true,
            1 | 2 => plain && self.rank_few::<S, 2>(simd, query, entries),
            3 | 4 => plain && self.rank_few::<S, 4>(simd, query, entries),
            _ => false,
        };
        if !ranked {
            self.best_entries(simd, query, entries, keep);
            self.expand(keep);
        }
        self.len = self.len.min(keep);
        while self.len > 0 && self.squared[self.len - 1] > limit_squared {
            self.len -= 1;
        }
    }

    /// The usual case. A candidate's rank is the number of others that are nearer, judged by the high
    /// half of each distance's bits. Fails if two of those are equal.
    #[inline(always)]
    fn rank_few<S: Simd, const VECTORS: usize>(&mut self, simd: S, query: &[f32], entries: &[u32]) -> bool {
        let mut squared = [[[0.0; 8]; 2]; VECTORS];
        for (squared, rows) in squared.as_flattened_mut().iter_mut().zip(entries.chunks(8)) {
            *squared = self.points.squared_distances(simd, query, rows);
        }
        let squared = squared.as_flattened().as_flattened();
        let mut keys = [Ints::default(); VECTORS];
        for (key, squared) in bytemuck::cast_slice_mut::<_, i32>(&mut keys).iter_mut().zip(squared) {
            *key = (squared.to_bits() >> 32) as i32;
        }
        let mut ranks = [simd.splat_int(0); VECTORS];
        for &key in &bytemuck::cast_slice(&keys)[..entries.len()] {
            for (ranks, &keys) in ranks.iter_mut().zip(&keys) {
                *ranks = simd.count_below(*ranks, simd.splat_int(key), keys);
            }
        }
        let (positions, ranked) = (&mut self.positions[..FEW], &mut self.squared[..FEW]);
        let mut taken = 0u64;
        for ((&entry, &squared), &rank) in
            entries.iter().zip(squared).zip(bytemuck::cast_slice::<_, u32>(&ranks))
        {
            let rank = rank as usize % FEW;
            (positions[rank], ranked[rank]) = (entry, squared);
            taken |= 1 << rank;
        }
        taken.count_ones() as usize == entries.len()
    }

    /// The first `keep` of the entries by (squared distance, lowest id). No copy of any other can be
    /// among the first `keep` points, since the first copy of each of these comes before it.
    #[inline(always)]
    pub fn best_entries<S: Simd>(
        &mut self,
        simd: S,
        query: &[f32],
        entries: &[u32],
        keep: usize,
    ) -> &[(f64, u32)] {
        self.vectors.clear();
        for entries in entries.chunks(8) {
            let rows: [u32; 8] =
                std::array::from_fn(|index| entries[index.min(entries.len() - 1)] & !REPEATED);
            self.vectors.extend(
                self.points.squared_distances(simd, query, &rows).into_iter().zip(entries.iter().copied()),
            );
        }
        self.vectors.sort_unstable_by_key(|vector| vector.0.to_bits());
        for tied in self.vectors.chunk_by_mut(|a, b| a.0 == b.0).filter(|tied| tied.len() > 1) {
            tied.sort_unstable_by_key(|&(_, entry)| {
                (self.ids[(entry & !REPEATED) as usize], entry & !REPEATED)
            });
        }
        self.vectors.truncate(keep);
        &self.vectors
    }

    /// Ranks the copies of the best entries, until there are at least `keep`.
    fn expand(&mut self, keep: usize) {
        self.positions.clear();
        self.squared.clear();
        for vectors in self.vectors.chunk_by(|a, b| a.0 == b.0) {
            let Some(room @ 1..) = keep.checked_sub(self.positions.len()) else { break };
            self.tied.clear();
            self.tied.extend(vectors.iter().flat_map(|&(_, entry)| copies(self.points, entry).take(room)));
            if vectors.len() > 1 {
                self.tied.sort_unstable_by_key(|&position| (self.ids[position as usize], position));
            }
            self.positions.extend_from_slice(&self.tied);
            self.squared.resize(self.positions.len(), vectors[0].0);
        }
        self.len = self.positions.len();
        self.positions.resize(self.len.max(FEW), 0);
        self.squared.resize(self.len.max(FEW), 0.0);
    }

    /// The squared distance of the point that has so many before it, if there is one.
    #[inline(always)]
    pub fn squared(&self, place: usize) -> Option<f64> {
        self.squared[..self.len].get(place).copied()
    }

    #[inline(always)]
    pub fn write(&self, row: u32, writer: &mut RowWriter) {
        if self.len > 0 {
            writer.write(row, &self.positions[..self.len], &self.squared[..self.len]);
        }
    }

    /// Writes the row of one of the index's own points, which is not its own neighbour.
    #[inline(always)]
    pub fn write_without(&mut self, own: u32, row: u32, writer: &mut RowWriter) {
        let (positions, squared) = (&self.positions[..self.len], &self.squared[..self.len]);
        if positions[0] == own {
            return writer.write(row, &positions[1..], &squared[1..]);
        }
        let (other_positions, other_squared) = &mut self.others;
        positions.clone_into(other_positions);
        squared.clone_into(other_squared);
        if let Some(place) = positions.iter().position(|&position| position == own) {
            other_positions.remove(place);
            other_squared.remove(place);
        }
        writer.write(row, other_positions, other_squared);
    }
}
