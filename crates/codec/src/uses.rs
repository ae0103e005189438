//! A sequence of items that recur, such as the neighbours of consecutive points. Items are numbered in the order of their first use.
//!
//! Each later use is told by how long ago the last was, and a first use by zero.

use crate::adaptive::{NumberReader, NumberWriter};
use crate::bits::bit_length;

/// The context of the number after this one.
#[inline(always)]
fn context(number: u32) -> usize {
    bit_length(number.into()).div_ceil(2).min(7) as usize
}

/// Encodes the uses. The caller stores their count.
pub fn write_uses(uses: &[u32]) -> Vec<u8> {
    let (mut out, mut places, mut last) = (NumberWriter::default(), Vec::new(), 0);
    for (&item, at) in uses.iter().zip(0u32..) {
        places.extend((item as usize == places.len()).then_some(at));
        let back = at - std::mem::replace(&mut places[item as usize], at);
        out.put_wide(context(std::mem::replace(&mut last, back)), back.into());
    }
    out.finish()
}

/// Undoes [`write_uses`]. `None` if the bytes are malformed.
pub fn read_uses(bytes: &[u8], count: usize) -> Option<Vec<u32>> {
    let (mut input, mut uses, mut unused, mut back) =
        (NumberReader::new(bytes), Vec::with_capacity(count), 0.., 0);
    for at in 0..count {
        back = input.take_wide(context(back)) as u32;
        uses.push(if back == 0 { unused.next()? } else { uses[at.checked_sub(back as usize)?] });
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
        fn any_uses_come_back(seed: u64, count in 0..5000usize, bits in 1..16u64) {
            let mut random = Random::new(seed);
            bits_per_use((0..count).map(|_| random.bits() >> (63 - random.bits() % bits)));
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..100)) {
            read_uses(&bytes, 200);
        }
    }

    #[test]
    fn old_items_that_are_used_again_become_cheap() {
        let mut random = Random::new(1);
        assert!(bits_per_use((0..1000).chain((0..9000).map(|_| random.bits() >> 62))) < 3.5);
    }
}
