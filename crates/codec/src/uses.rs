//! A sequence of items that recur, such as the neighbours of consecutive points. Items are numbered in the order of their first use.
//!
//! Each later use is told by how many distinct items have been used since its last, as in a move-to-front code.

use crate::adaptive::{NumberReader, NumberWriter};
use crate::bits::bit_length;

/// An item that was last used longer ago than this is told by how long ago, which bounds the time. No count of the items
/// in between that is told exceeds it, so the reader can tell the two apart.
const WINDOW: usize = 4096;

/// A bit for each use so far: whether it is its item's latest.
struct Latest(Vec<u64>);

impl Latest {
    /// Notes a use `at` some place, of the item that was last used at `before`, or is new if that is the same.
    #[inline(always)]
    fn renew(&mut self, before: usize, at: usize) {
        self.0[before / 64] &= !(1 << (before % 64));
        self.0[at / 64] |= 1 << (at % 64);
    }

    /// The items whose latest use is at `before` or after, when the next use is `at`.
    #[inline(always)]
    fn since(&self, before: usize, at: usize) -> u32 {
        let later = self.0[before / 64 + 1..at / 64 + 1].iter().map(|word| word.count_ones());
        (self.0[before / 64] >> (before % 64)).count_ones() + later.sum::<u32>()
    }

    /// Undoes [`Self::since`].
    #[inline(always)]
    fn find(&self, mut since: u32, at: usize) -> Option<usize> {
        for (index, &word) in self.0[..=at / 64].iter().enumerate().rev() {
            if let Some(earlier) = word.count_ones().checked_sub(since) {
                let word = (0..earlier).fold(word, |word, _| word & (word - 1));
                return Some(index * 64 + word.trailing_zeros() as usize);
            }
            since -= word.count_ones();
        }
        None
    }
}

/// The context of the number after this one.
#[inline(always)]
fn context(number: u32) -> usize {
    bit_length(number.into()).div_ceil(2).min(5) as usize
}

/// Encodes the uses. The caller stores their count.
pub fn write_uses(uses: &[u32]) -> Vec<u8> {
    let (mut out, mut latest) = (NumberWriter::default(), Latest(vec![0; uses.len().div_ceil(64)]));
    let (mut places, mut last) = (Vec::new(), 0);
    for (at, &item) in uses.iter().enumerate() {
        places.extend((item as usize == places.len()).then_some(at));
        let before = std::mem::replace(&mut places[item as usize], at);
        let number = if at - before > WINDOW { (at - before) as u32 } else { latest.since(before, at) };
        out.put(context(std::mem::replace(&mut last, number)), number);
        latest.renew(before, at);
    }
    out.finish()
}

/// Undoes [`write_uses`]. `None` if the bytes are malformed.
pub fn read_uses(bytes: &[u8], count: usize) -> Option<Vec<u32>> {
    let (mut input, mut latest) = (NumberReader::new(bytes), Latest(vec![0; count.div_ceil(64)]));
    let (mut uses, mut unused, mut number) = (Vec::with_capacity(count), 0.., 0);
    for at in 0..count {
        number = input.take(context(number));
        let before = match number as usize {
            0 => at,
            1..=WINDOW => latest.find(number, at)?,
            back => at.checked_sub(back)?,
        };
        uses.push(uses.get(before).copied().or_else(|| unused.next())?);
        latest.renew(before, at);
    }
    Some(uses)
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use proptest::prelude::*;

    use super::*;
    use crate::testing::Random;

    fn bits_per_use(items: impl Iterator<Item = u64>) -> f64 {
        let mut numbers = HashMap::new();
        let uses = Vec::from_iter(items.map(|item| {
            let unused = numbers.len() as u32;
            *numbers.entry(item).or_insert(unused)
        }));
        let bytes = write_uses(&uses);
        assert_eq!(read_uses(&bytes, uses.len()).unwrap(), uses);
        8.0 * bytes.len() as f64 / uses.len() as f64
    }

    proptest! {
        #[test]
        fn any_uses_come_back(seed: u64, count in 0..3 * WINDOW, bits in 1..16u64) {
            let mut random = Random::new(seed);
            bits_per_use((0..count).map(|_| random.bits() >> (63 - random.bits() % bits)));
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..100)) {
            read_uses(&bytes, 200);
        }
    }

    #[test]
    fn items_come_back_at_the_edge_of_the_window() {
        for period in WINDOW as u64 - 1..=WINDOW as u64 + 1 {
            bits_per_use((0..2 * period).map(|at| at % period));
        }
    }

    #[test]
    fn old_items_that_are_used_again_become_cheap() {
        let mut random = Random::new(1);
        assert!(bits_per_use((0..1000).chain((0..9000).map(|_| random.bits() >> 62))) < 2.1);
    }
}
