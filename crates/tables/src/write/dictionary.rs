//! Numbers the distinct neighbours of a row group in the order of their slots, without hashing.

/// A set of slots with a bit for each, in which a slot's index is its rank. That is small enough to stay in the cache, and
/// whoever then reads something for each entry goes through the region's tables in order.
pub(super) struct Dictionary {
    /// For each 32 slots: which of them are members, and how many members come before them.
    words: Vec<[u32; 2]>,
    /// The members, ascending.
    pub slots: Vec<u32>,
    pub ids: Vec<u64>,
}

impl Dictionary {
    pub fn new(slots: &[u32], ids_by_slot: &[u64]) -> Self {
        let (mut words, mut members) = (vec![[0u32; 2]; ids_by_slot.len().div_ceil(32)], Vec::new());
        slots.iter().for_each(|&slot| words[slot as usize / 32][0] |= 1 << (slot % 32));
        for ([bits, before], first) in words.iter_mut().zip((0u32..).step_by(32)) {
            let mut left = *bits;
            *before = members.len() as u32;
            while left != 0 {
                members.push(first + left.trailing_zeros());
                left &= left - 1;
            }
        }
        Self { words, ids: members.iter().map(|&slot| ids_by_slot[slot as usize]).collect(), slots: members }
    }

    /// Replaces `indices` with those of `slots`, which must be members.
    #[inline(always)]
    pub fn look_up(&self, slots: &[u32], indices: &mut Vec<u32>) {
        indices.resize(slots.len(), 0);
        for (&slot, index) in slots.iter().zip(indices) {
            let [bits, before] = self.words[slot as usize / 32];
            *index = before + (bits & ((1 << (slot % 32)) - 1)).count_ones();
        }
    }

    /// The bits that every index fits in.
    pub fn bit_width(&self) -> u32 {
        self.ids.len().max(2).next_power_of_two().ilog2()
    }
}
