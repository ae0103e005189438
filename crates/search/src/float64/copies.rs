//! Equal vectors, which are searched once however many they are.

use rayon::prelude::*;

use super::Float64Points;

/// The rows of each distinct vector, ascending by id. The first of them is its *leader*.
pub(super) struct Copies {
    /// Ascending.
    pub leaders: Vec<u32>,
    /// For each row, the copy with the next id, or [`LAST`]. Empty if no vector repeats.
    next: Vec<u32>,
}

const LAST: u32 = u32::MAX;

impl Copies {
    pub fn find(points: &Float64Points) -> Self {
        let (vectors, count) = (points.vectors(), points.ids.len());
        let mut hashed: Vec<_> =
            (0..count as u32).into_par_iter().map(|row| (hash(vectors.row(row)), row)).collect();
        hashed.par_sort_unstable_by_key(|entry| entry.0);
        let (mut is_leader, mut next) = (vec![true; count], Vec::new());
        for run in hashed.chunk_by_mut(|a, b| a.0 == b.0).filter(|run| run.len() > 1) {
            let key = |entry: &(u64, u32)| (vectors.row(entry.1), points.ids[entry.1 as usize]);
            run.par_sort_unstable_by(|a, b| key(a).partial_cmp(&key(b)).expect("vectors are finite"));
            for pair in run.windows(2).filter(|pair| vectors.row(pair[0].1) == vectors.row(pair[1].1)) {
                next.resize(count, LAST);
                (next[pair[0].1 as usize], is_leader[pair[1].1 as usize]) = (pair[1].1, false);
            }
        }
        Self { leaders: (0..count as u32).filter(|&row| is_leader[row as usize]).collect(), next }
    }

    /// Whether a leader has no copy.
    #[inline]
    pub fn is_alone(&self, leader: u32) -> bool {
        self.next.get(leader as usize).is_none_or(|&next| next == LAST)
    }

    /// A leader and its copies, ascending by id.
    #[inline]
    pub fn of(&self, leader: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(leader), |&row| {
            self.next.get(row as usize).copied().filter(|&next| next != LAST)
        })
    }
}

/// Equal for equal vectors, since adding zero turns -0.0 into 0.0.
fn hash(vector: &[f64]) -> u64 {
    let mix = |hash: u64, x: &f64| {
        let product = u128::from(hash ^ (x + 0.0).to_bits()) * 0x9E37_79B9_7F4A_7C15;
        product as u64 ^ (product >> 64) as u64
    };
    vector.iter().fold(1, mix)
}
