//! Lists of indices into a table, each in as many bits as the largest needs.

use crate::bits::{BitReader, BitWriter, bit_length};

pub fn write_slots(slots: &[u32]) -> Vec<u8> {
    let width = bit_length(slots.iter().copied().max().unwrap_or(0).into());
    let mut out = BitWriter::default();
    out.reserve(64 + slots.len() * width as usize);
    out.put(width.into(), 6);
    out.put_all(slots.iter().map(|&slot| (slot.into(), width)));
    out.finish()
}

/// The caller knows how many there are.
pub fn read_slots(bytes: &[u8], count: usize) -> Option<Vec<u32>> {
    let mut input = BitReader::new(bytes);
    let width = input.take(6).filter(|&width| width <= 32)? as u32;
    let mut slots = Vec::with_capacity(count);
    for _ in 0..count {
        slots.push(input.take(width)? as u32);
    }
    Some(slots)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn slots_come_back(slots in prop::collection::vec(any::<u32>(), 0..300), shift in 0..33u32) {
            let slots = Vec::from_iter(slots.iter().map(|slot| slot.checked_shr(shift).unwrap_or(0)));
            prop_assert_eq!(read_slots(&write_slots(&slots), slots.len()), Some(slots));
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
            read_slots(&bytes, 50);
        }
    }
}
