//! Lists of small numbers, in Elias's gamma code: one bit for 0, three for 1 and 2, five up to 6.

use crate::bits::{BitReader, BitWriter, bit_length};

pub fn write_counts(counts: &[u32]) -> Vec<u8> {
    let mut out = BitWriter::default();
    out.reserve(64);
    out.put_sized(counts.len() as u64);
    for counts in counts.chunks(1024) {
        out.reserve(counts.len() * 66);
        out.put_all(counts.iter().flat_map(|&count| {
            let value = u64::from(count) + 1;
            let width = bit_length(value) - 1;
            [(1 << width, width + 1), (value - (1 << width), width)]
        }));
    }
    out.finish()
}

pub fn read_counts(bytes: &[u8]) -> Option<Vec<u32>> {
    let mut input = BitReader::new(bytes);
    (0..input.take_sized()?)
        .map(|_| {
            let width = input.peek()?.trailing_zeros().min(33);
            input.skip(width + 1);
            u32::try_from((1 << width | input.take(width)?) - 1).ok()
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn counts_come_back(counts in prop::collection::vec(prop_oneof![0..9u32, any::<u32>(), Just(u32::MAX)], 0..1500)) {
            prop_assert_eq!(read_counts(&write_counts(&counts)), Some(counts));
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
            read_counts(&bytes);
        }
    }
}
