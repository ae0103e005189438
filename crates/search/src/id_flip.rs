//! How negative ids come to tie in signed order, though every search compares ids as `u64`.

/// Shards and results hold each id's own 64 bits, in two's complement. If some are negative, tasks work on the ids with
/// their top bit flipped, which puts them in signed order. Flipping again restores them. The default changes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct IdFlip(u64);

impl IdFlip {
    /// The flip for ids that are signed, or else none.
    pub fn new(is_signed: bool) -> Self {
        Self(u64::from(is_signed) << 63)
    }

    /// One id, flipped.
    #[inline]
    pub fn of(self, id: u64) -> u64 {
        id ^ self.0
    }

    /// Flips each of `ids`.
    pub fn apply(self, ids: &mut [u64]) {
        if self.0 != 0 {
            ids.iter_mut().for_each(|id| *id = self.of(*id));
        }
    }
}
