//! Ascending integers, such as ids, as Rice codes of their gaps.
//!
//! `n` numbers spread over a range `r` take about `log2(r / n) + 1.5` bits each, which is within a tenth of a bit of the least
//! possible for random ones. Consecutive numbers take two bits.

use crate::bits::{BitReader, BitWriter, bit_length};

/// This many gaps share one number of low bits, chosen from their mean.
const GROUP: usize = 128;
/// A long field is moved in pieces of this many bits.
const PIECE_BITS: u32 = 32;

/// Encodes numbers that never descend, and their count.
pub fn write_sorted(numbers: &[u64]) -> Vec<u8> {
    assert!(numbers.is_sorted());
    let mut out = BitWriter::default();
    out.reserve(192 + 67 * numbers.len());
    out.put_sized(numbers.len() as u64);
    let Some((&(mut previous), rest)) = numbers.split_first() else { return out.finish() };
    out.put(bit_length(previous).into(), 7);
    put_long(&mut out, previous, bit_length(previous));
    for group in rest.chunks(GROUP) {
        // The best number of low bits is that of 0.96 of the mean, so the unary parts take under 3.2 bits each.
        let mean = (group[group.len() - 1] - previous) / group.len() as u64;
        let low_bits = (mean - mean / 25).max(1).ilog2();
        out.reserve(6 + 68 * group.len());
        out.put(low_bits.into(), 6);
        for &number in group {
            let gap = number - std::mem::replace(&mut previous, number);
            let mut zeros = (gap >> low_bits) as u32;
            while zeros >= PIECE_BITS {
                out.put(0, PIECE_BITS);
                zeros -= PIECE_BITS;
            }
            out.put(1 << zeros, zeros + 1);
            put_long(&mut out, gap & ((1 << low_bits) - 1), low_bits);
        }
    }
    out.finish()
}

/// Appends what [`write_sorted`] wrote to `numbers`. `None` if the bytes are malformed.
pub fn read_sorted(bytes: &[u8], numbers: &mut Vec<u64>) -> Option<()> {
    let mut input = BitReader::new(bytes);
    let count = usize::try_from(input.take_sized()?).ok().filter(|&count| count / 8 <= bytes.len())?;
    if count == 0 {
        return Some(());
    }
    let width = Some(input.take(7)? as u32).filter(|&width| width <= u64::BITS)?;
    let (mut number, mut low_bits) = (take_long(&mut input, width)?, 0);
    numbers.reserve(count);
    numbers.push(number);
    for at in 0..count - 1 {
        if at % GROUP == 0 {
            low_bits = input.take(6)? as u32;
        }
        let mut zeros = 0;
        while input.peek()?.trailing_zeros() >= PIECE_BITS {
            input.skip(PIECE_BITS);
            zeros += u64::from(PIECE_BITS);
        }
        let last = input.peek()?.trailing_zeros();
        input.skip(last + 1);
        number =
            number.checked_add((zeros + u64::from(last)) << low_bits | take_long(&mut input, low_bits)?)?;
        numbers.push(number);
    }
    Some(())
}

#[inline(always)]
fn put_long(out: &mut BitWriter, value: u64, width: u32) {
    let low = width.min(PIECE_BITS);
    out.put_all([(u64::from(value as u32), low), (value >> PIECE_BITS, width - low)].into_iter());
}

#[inline(always)]
fn take_long(input: &mut BitReader, width: u32) -> Option<u64> {
    let low = width.min(PIECE_BITS);
    Some(input.take(low)? | input.take(width - low)? << PIECE_BITS)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_numbers_come_back(
            shift in 0..64u32,
            numbers in prop::collection::vec(any::<u64>(), 0..400),
            strays in prop::collection::vec(prop_oneof![any::<u64>(), Just(0), Just(u64::MAX)], 0..3),
        ) {
            let mut numbers: Vec<u64> = numbers.iter().map(|number| number >> shift).chain(strays).collect();
            numbers.sort_unstable();
            let mut back = Vec::new();
            read_sorted(&write_sorted(&numbers), &mut back).unwrap();
            prop_assert_eq!(back, numbers);
        }

        #[test]
        fn noise_never_panics(count in 0..32u8, bytes in prop::collection::vec(any::<u8>(), 0..200)) {
            read_sorted(&[&[2 | count << 6], &bytes[..]].concat(), &mut Vec::new());
            read_sorted(&bytes, &mut Vec::new());
        }
    }

    #[test]
    fn numbers_cost_what_their_density_implies() {
        let bits = |mut numbers: Vec<u64>| {
            numbers.sort_unstable();
            8.0 * write_sorted(&numbers).len() as f64 / numbers.len() as f64
        };
        let mut random = crate::testing::Random::new(1);
        assert!(bits((0..4096).map(|_| random.bits()).collect()) < 64.0 - 12.0 + 1.7);
        assert!(bits((0..4096).map(|_| random.bits() >> 40).collect()) < 24.0 - 12.0 + 1.7);
        assert!(bits((1 << 60..).take(4096).collect()) < 2.2);
    }
}
