//! Numbers the distinct neighbours of a row group, in order of first appearance, without hashing.

const BLOCK_SLOTS: usize = 256;
const ABSENT: u32 = u32::MAX;

/// A table from slot to index. A group touches a small part of a region, so the table is made in
/// blocks, as they are needed.
pub(super) struct Dictionary<'a> {
    ids_by_slot: &'a [u64],
    block_starts: Vec<u32>,
    indices: Vec<u32>,
    pub ids: Vec<u64>,
}

impl<'a> Dictionary<'a> {
    pub fn new(ids_by_slot: &'a [u64]) -> Self {
        let block_starts = vec![ABSENT; ids_by_slot.len().div_ceil(BLOCK_SLOTS)];
        Self { ids_by_slot, block_starts, indices: Vec::new(), ids: Vec::new() }
    }

    #[inline]
    pub fn index(&mut self, slot: u32) -> u32 {
        let slot = slot as usize;
        let start = &mut self.block_starts[slot / BLOCK_SLOTS];
        if *start == ABSENT {
            *start = self.indices.len() as u32;
            self.indices.extend([ABSENT; BLOCK_SLOTS]);
        }
        let index = &mut self.indices[*start as usize + slot % BLOCK_SLOTS];
        if *index == ABSENT {
            *index = self.ids.len() as u32;
            self.ids.push(self.ids_by_slot[slot]);
        }
        *index
    }

    /// The bits that every index so far fits in.
    pub fn bit_width(&self) -> u32 {
        self.ids.len().max(2).next_power_of_two().ilog2()
    }
}
