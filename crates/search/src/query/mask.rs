//! The vectors of a patch that a batch of a join does not omit.
//!
//! An omitted vector stays in its leaf, so nothing is built for an omission. It is left out of the leaf's and the
//! group's fronts, which then rule out more queries, and it seldom passes the screen or the sieve. A leaf or a group
//! that has no other vector is skipped.

use crate::layout::LEAF_TILES;
use crate::patch::{Patch, REPEATED, Tiles};
use crate::simd::{LANES, first_lanes};

/// For each leaf of a group and each of its tiles, a bit for each vector that is kept.
pub(super) type GroupMask = [[u16; LEAF_TILES]; LANES];

/// That of a group from which nothing is omitted.
pub(super) const WHOLE_GROUP: GroupMask = [[u16::MAX; LEAF_TILES]; LANES];

/// A mask for each group of one patch, or for none if nothing is omitted from it.
pub(super) struct Mask(Vec<GroupMask>);

impl Mask {
    /// Omits nothing.
    pub const NONE: Self = Self(Vec::new());

    /// Becomes the mask of a patch, given the `omitted` positions of the whole index, ascending.
    pub fn load<'a>(&mut self, patch: &Patch, omitted: &[u32], tiles: impl FnOnce() -> &'a Tiles) {
        let place = |position: u32| omitted.partition_point(|&omitted| omitted < position);
        let omitted = &omitted[place(patch.positions.start)..place(patch.positions.end)];
        self.0.clear();
        if omitted.is_empty() {
            return;
        }
        let entries = tiles().entries();
        self.0.resize(entries.len().div_ceil(LANES * LEAF_TILES * LANES), GroupMask::default());
        let masks = self.0.as_flattened_mut().as_flattened_mut();
        masks.iter_mut().zip(entries.chunks(LANES)).for_each(|(mask, tile)| *mask = first_lanes(tile.len()));
        // A vector's place in the patch is its position, less the patch's start and the further copies before it.
        let mut skipped = patch.positions.start as usize;
        for &position in omitted {
            let mut at = position as usize - skipped;
            if entries.get(at).is_none_or(|entry| entry & !REPEATED != position) {
                let Ok(found) = entries.binary_search_by_key(&position, |entry| entry & !REPEATED) else {
                    continue;
                };
                (at, skipped) = (found, position as usize - found);
            }
            masks[at / LANES] &= !(1 << (at % LANES));
        }
    }

    #[inline(always)]
    pub fn of(&self, group: usize) -> &GroupMask {
        self.0.get(group).unwrap_or(&WHOLE_GROUP)
    }
}

/// A bit for each leaf of a group that keeps any vector.
#[inline(always)]
pub(super) fn kept_leaves(mask: &GroupMask) -> u16 {
    (0..LANES).fold(0, |leaves, leaf| leaves | u16::from(mask[leaf] != [0; LEAF_TILES]) << leaf)
}
