//! Numbers the distinct neighbours of a row group, in order of first appearance, without hashing.

const BLOCK_SLOTS: usize = 256;
const ABSENT: u32 = u32::MAX;

/// A table from slot to index. A group touches a small part of a region, so the table is made in
/// blocks, as they are needed.
pub(super) struct Dictionary<'a> {
    ids_by_slot: &'a [u64],
    block_starts: Vec<u32>,
    indices: Vec<u32>,
    new_slots: Vec<u32>,
    pub ids: Vec<u64>,
}

impl<'a> Dictionary<'a> {
    pub fn new(ids_by_slot: &'a [u64]) -> Self {
        let block_starts = vec![ABSENT; ids_by_slot.len().div_ceil(BLOCK_SLOTS)];
        Self { ids_by_slot, block_starts, indices: Vec::new(), new_slots: Vec::new(), ids: Vec::new() }
    }

    /// Replaces `indices` with those of `slots`.
    pub fn look_up(&mut self, slots: &[u32], indices: &mut Vec<u32>) {
        indices.resize(slots.len(), 0);
        self.new_slots.resize(slots.len() + 1, 0);
        let (known, mut new) = (self.ids.len(), 0);
        for (&slot, index) in slots.iter().zip(indices) {
            let start = &mut self.block_starts[slot as usize / BLOCK_SLOTS];
            if *start == ABSENT {
                *start = self.indices.len() as u32;
                self.indices.extend([ABSENT; BLOCK_SLOTS]);
            }
            // Whether a neighbour is new cannot be predicted, so nothing branches on it.
            let entry = &mut self.indices[*start as usize + slot as usize % BLOCK_SLOTS];
            let is_new = *entry == ABSENT;
            *index = (*entry).min((known + new) as u32);
            (*entry, self.new_slots[new]) = (*index, slot);
            new += usize::from(is_new);
        }
        self.ids.extend(self.new_slots[..new].iter().map(|&slot| self.ids_by_slot[slot as usize]));
    }

    /// The bits that every index so far fits in.
    pub fn bit_width(&self) -> u32 {
        self.ids.len().max(2).next_power_of_two().ilog2()
    }
}
