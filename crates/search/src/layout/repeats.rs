//! Finding exact repeats, so that a duplicate group is arranged and searched as one vector.

use rayon::prelude::*;

use super::{Matrix, scramble};

/// Hashes are sorted bucket by bucket, which keeps every thread busy and within its cache.
const BUCKETS: usize = 128;

/// The rows whose vectors are equal (`-0.0 == 0.0`) to another row's.
pub(super) struct Repeats {
    /// For each row, 0 unless it is the first of a duplicate group: then one more than the group's number.
    group_of: Vec<u32>,
    groups: Vec<Vec<u32>>,
}

impl Repeats {
    /// One row for each distinct vector, ascending, and the duplicate groups, each in ascending order of `rank`.
    pub fn find(matrix: Matrix, rank: impl Fn(u32) -> u64 + Sync) -> (Vec<u32>, Self) {
        const COPY: u32 = u32::MAX;
        let pieces = deal(matrix);
        let groups_in = |bucket: usize| {
            let mut keys = pieces.iter().map(|piece| &piece[bucket][..]).collect::<Vec<_>>().concat();
            keys.sort_unstable();
            let runs = keys.chunk_by(|a, b| a >> 32 == b >> 32).filter(|run| run.len() > 1);
            runs.flat_map(|run| groups_among(matrix, run, &rank)).collect::<Vec<_>>()
        };
        let groups: Vec<_> = (0..BUCKETS).into_par_iter().flat_map_iter(groups_in).collect();
        drop(pieces);
        let mut group_of = vec![0; matrix.len()];
        for (number, group) in groups.iter().enumerate() {
            group.iter().for_each(|&row| group_of[row as usize] = COPY);
            group_of[group[0] as usize] = number as u32 + 1;
        }
        let rows = (0..matrix.len() as u32).into_par_iter().with_min_len(4096);
        (rows.filter(|&row| group_of[row as usize] != COPY).collect(), Self { group_of, groups })
    }

    /// The given distinct rows, each followed by its copies.
    pub fn expand(&self, distinct: &[u32]) -> Vec<u32> {
        let mut rows = Vec::with_capacity(distinct.len());
        for &row in distinct {
            match self.group_of[row as usize] {
                0 => rows.push(row),
                group => rows.extend_from_slice(&self.groups[group as usize - 1]),
            }
        }
        rows
    }
}

/// For each run of rows and each bucket of hashes, keys of 32 more bits of hash over a row.
fn deal(matrix: Matrix) -> Vec<Vec<Vec<u64>>> {
    const RUN: usize = 1 << 15;
    let deal_run = |run: usize| {
        let rows = run * RUN..matrix.len().min((run + 1) * RUN);
        let mut buckets: Vec<_> =
            (0..BUCKETS).map(|_| Vec::with_capacity(rows.len() / BUCKETS * 5 / 4)).collect();
        for row in rows {
            let hash = hash(matrix.row(row as u32));
            buckets[(hash >> 24) as usize % BUCKETS].push(hash & !0xFFFF_FFFF | row as u64);
        }
        buckets
    };
    (0..matrix.len().div_ceil(RUN)).into_par_iter().map(deal_run).collect()
}

fn hash(vector: &[f32]) -> u64 {
    // Adding zero turns -0.0 into 0.0.
    let bits = |value: f32| u64::from((value + 0.0).to_bits());
    let mix = |state: u64, word: u64| (state.rotate_left(29) ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let (pairs, rest) = vector.as_chunks();
    let start = rest.first().map_or(0, |&last| scramble(bits(last)));
    scramble(pairs.iter().fold(start, |state, &[a, b]| mix(state, bits(a) << 32 | bits(b))))
}

/// The duplicate groups among rows with one hash, which is nearly always one group or none.
fn groups_among(matrix: Matrix, keys: &[u64], rank: impl Fn(u32) -> u64 + Sync) -> Vec<Vec<u32>> {
    let vector = |entry: &(u64, u32)| matrix.row(entry.1);
    let mut ranked: Vec<_> = keys.iter().map(|&key| (rank(key as u32), key as u32)).collect();
    let rows = |group: &[(u64, u32)]| group.iter().map(|entry| entry.1).collect();
    if ranked.iter().all(|entry| vector(entry) == vector(&ranked[0])) {
        ranked.par_sort_unstable();
        return vec![rows(&ranked)];
    }
    ranked.par_sort_unstable_by(|a, b| {
        vector(a).partial_cmp(vector(b)).expect("vectors are finite").then(a.cmp(b))
    });
    ranked.chunk_by(|a, b| vector(a) == vector(b)).filter(|group| group.len() > 1).map(rows).collect()
}
