//! From a point's id to its number, for millions of ids at a time.
//!
//! The table is far larger than the cache. So an id lies beside its number, where one miss finds both, and each
//! look-up asks for the entry of a later one. A general hash table takes two misses, and cannot be asked ahead.

use rayon::prelude::*;

use super::fingerprints::hash;
use crate::region::prefetch;

/// In place of a number: the id is not in the table.
pub const ABSENT: u32 = u32::MAX;

/// An id's entry is prefetched this many ids before its turn.
const PREFETCH_IDS: usize = 16;

/// An id in two halves, which need no padding, and its number.
type Entry = ([u32; 2], u32);

/// A hash table with linear probing, in parts that threads can build side by side. Each part is half empty.
pub struct NumberTable(Vec<Vec<Entry>>);

impl NumberTable {
    /// Numbers `ids` from `first` on.
    pub fn of(ids: &[u64], first: u32) -> Self {
        let parts = rayon::current_num_threads().next_power_of_two();
        let build = |part| {
            let places =
                Vec::from_iter((0..ids.len() as u32).filter(|&at| part_of(ids[at as usize], parts) == part));
            let mut entries = vec![([0; 2], ABSENT); 2 * places.len() + 1];
            for (turn, &place) in places.iter().enumerate() {
                if let Some(&later) = places.get(turn + PREFETCH_IDS) {
                    prefetch_entry(&entries, ids[later as usize]);
                }
                let at = find(&entries, ids[place as usize]);
                entries[at] = (bytemuck::cast(ids[place as usize]), first + place);
            }
            entries
        };
        Self((0..parts).into_par_iter().map(build).collect())
    }

    /// The number of each id, or [`ABSENT`].
    pub fn numbers(&self, ids: &[u64]) -> Vec<u32> {
        let entries_of = |id| &self.0[part_of(id, self.0.len())][..];
        let number = |(turn, &id): (usize, &u64)| {
            if let Some(&later) = ids.get(turn + PREFETCH_IDS) {
                prefetch_entry(entries_of(later), later);
            }
            entries_of(id)[find(entries_of(id), id)].1
        };
        ids.iter().enumerate().map(number).collect()
    }
}

#[inline]
fn part_of(id: u64, parts: usize) -> usize {
    (hash(id) >> 20) as usize & (parts - 1)
}

/// Where the search for an id begins.
#[inline]
fn start(entries: &[Entry], id: u64) -> usize {
    (((hash(id) >> 32) * entries.len() as u64) >> 32) as usize
}

#[inline]
fn prefetch_entry(entries: &[Entry], id: u64) {
    let at = [start(entries, id) as u32];
    prefetch(entries, 1, &at);
    // The search often runs into the next cache line.
    prefetch(entries.get(2..).unwrap_or(entries), 1, &at);
}

/// The place of the id's entry, or of the empty one that it would take.
#[inline]
fn find(entries: &[Entry], id: u64) -> usize {
    let mut at = start(entries, id);
    while (bytemuck::cast::<_, u64>(entries[at].0) != id) & (entries[at].1 != ABSENT) {
        at = if at + 1 == entries.len() { 0 } else { at + 1 };
    }
    at
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    fn id() -> impl Strategy<Value = u64> {
        prop_oneof![0..40u64, (0..40u64).prop_map(|id| id << 32), Just(u64::MAX), any::<u64>()]
    }

    proptest! {
        #[test]
        fn each_id_gets_its_own_number_or_none(held in btree_set(id(), 0..200), others in vec(id(), 0..50)) {
            let held = Vec::from_iter(held);
            let asked = [&others[..], &held].concat();
            let expected = asked.iter().map(|id| held.binary_search(id).map_or(ABSENT, |at| 7 + at as u32));
            prop_assert_eq!(NumberTable::of(&held, 7).numbers(&asked), Vec::from_iter(expected));
        }
    }
}
