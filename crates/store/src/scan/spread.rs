//! A sample of a result's rows that leaves out no tight cluster, however large the others are.
//!
//! Rows that lie close together have about the same k-distance and the same first neighbours. A *band* is the rows whose
//! k-distances agree within about 5%. A *group* is those of a band that have the same nearest neighbour, and a *cell* those
//! of a group that also have the same second. Cells take turns in their group, groups in their band, and bands in the
//! sample. So a million rows in a few cells cost the others little. Within a turn, the largest cells come first.
//!
//! `python/kestrel/nightly/hiding.py` asks. See journal/designs/rows-that-hide.md.

use std::cmp::Reverse;
use std::hash::Hash;

use parquet::data_type::{FloatType, Int64Type};
use parquet::errors::Result;
use rustc_hash::FxHashMap;

use super::columns::Table;

/// The low bits of a float32 in which the k-distances of a band may differ, and those of a power of two.
const BAND_BITS: u32 = 19;
const OCTAVE_BITS: u32 = 23;

#[derive(Clone, Copy)]
struct Row {
    position: u32,
    /// The bits of its k-distance, which order as the distances do.
    distance: u32,
    nearest: [i64; 2],
}

impl Row {
    fn band(&self) -> u32 {
        self.distance >> BAND_BITS
    }

    fn cell(&self) -> (u32, [i64; 2]) {
        (self.band(), self.nearest)
    }

    /// A wider cell, for a cluster that is too loose to put two rows in one.
    fn surroundings(&self) -> (u32, i64) {
        (self.distance >> OCTAVE_BITS, self.nearest[0])
    }
}

/// The ascending positions of `count` of the rows whose k-distance is at least `least`, or of all of those.
pub fn positions_in(table: &Table, count: usize, least: f32) -> Result<Vec<u32>> {
    let (mut distances, mut rows) = (Vec::new(), Vec::new());
    table.lists::<FloatType>("distances", |list| distances.push(list[list.len() - 1]))?;
    let mut places = (0..).zip(distances);
    table.lists::<Int64Type>("neighbors", |list| {
        if let Some((position, distance)) = places.next().filter(|&(_, distance)| distance >= least) {
            let nearest = [list[0], list[1.min(list.len() - 1)]];
            rows.push(Row { position, distance: distance.to_bits(), nearest });
        }
    })?;
    Ok(sample(rows, count))
}

fn sample(mut rows: Vec<Row>, count: usize) -> Vec<u32> {
    if rows.len() > count {
        let (cells, surroundings) = (sizes(&rows, Row::cell), sizes(&rows, Row::surroundings));
        rows.sort_by_cached_key(|row| {
            Reverse((cells[&row.cell()], surroundings[&row.surroundings()], row.distance))
        });
        rows = in_turns(rows, Row::cell);
        rows = in_turns(rows, |row| (row.band(), row.nearest[0]));
        rows = in_turns(rows, Row::band);
    }
    let mut positions = Vec::from_iter(rows.iter().take(count).map(|row| row.position));
    positions.sort_unstable();
    positions
}

fn sizes<K: Hash + Eq>(rows: &[Row], key: impl Fn(&Row) -> K) -> FxHashMap<K, u32> {
    let mut sizes = FxHashMap::default();
    rows.iter().for_each(|row| *sizes.entry(key(row)).or_default() += 1);
    sizes
}

/// The first row of each key, then the second of each, and so on. Otherwise they keep their order.
fn in_turns<K: Hash + Eq>(rows: Vec<Row>, key: impl Fn(&Row) -> K) -> Vec<Row> {
    let mut turns = FxHashMap::<K, u32>::default();
    let mut numbered = Vec::from_iter(rows.into_iter().map(|row| {
        let turn = turns.entry(key(&row)).or_default();
        *turn += 1;
        (*turn, row)
    }));
    numbered.sort_by_key(|&(turn, _)| turn);
    numbered.into_iter().map(|(_, row)| row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_cluster_is_sampled_beside_a_large_one_at_any_distance() {
        for (distance, nearest) in [(5.0f32, [1, 2]), (20.0, [3, 4]), (20.0, [1, 3]), (80.0, [1, 2])] {
            let bot =
                (0..100_000).map(|position| Row { position, distance: 20f32.to_bits(), nearest: [1, 2] });
            let burst =
                (100_000..100_030).map(|position| Row { position, distance: distance.to_bits(), nearest });
            let chosen = sample(bot.chain(burst).collect(), 20);
            assert_eq!(chosen.iter().filter(|&&position| position >= 100_000).count(), 10);
        }
    }
}
