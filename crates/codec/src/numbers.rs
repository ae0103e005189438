//! Lists of whole numbers. The reader knows how many there are.

use crate::bits::{BitReader, BitWriter, bit_length, fold_sign, unfold_sign};

/// A Rice quotient this large is followed by the number itself.
const ESCAPE: u32 = 16;
/// The code's parameters are chosen on about this many of the numbers.
const SAMPLE: usize = 256;

/// Encodes ids in any order, each in as many bytes as the largest needs. Row numbers then take half of what hashes do.
pub fn write_ids(ids: &[u64]) -> Vec<u8> {
    let width = bit_length(ids.iter().fold(0, |all, id| all | id)).div_ceil(8) as usize;
    ids.iter().flat_map(|id| id.to_le_bytes().into_iter().take(width)).collect()
}

/// Undoes [`write_ids`]. `None` if the bytes are not those of `count` ids.
pub fn read_ids(bytes: &[u8], count: usize) -> Option<Vec<u64>> {
    let width =
        Some(bytes.len() / count.max(1)).filter(|&width| width <= 8 && width * count == bytes.len())?;
    let id =
        |at: usize| bytes[at * width..][..width].iter().rev().fold(0, |id, &byte| id << 8 | u64::from(byte));
    Some((0..count).map(id).collect())
}

/// A Rice code, of the numbers themselves or of their differences from a typical one.
#[derive(Clone, Copy)]
struct Rice {
    /// Zero codes the numbers as they are, which suits counts that are mostly small.
    centre: u32,
    shift: u32,
}

impl Rice {
    fn fitted(numbers: &[u32]) -> Self {
        let mut sample = Vec::from_iter(numbers.iter().copied().step_by(numbers.len() / SAMPLE + 1));
        sample.sort_unstable();
        let codes = [0, sample[sample.len() / 2]].into_iter();
        let codes = codes.flat_map(|centre| (0..20).map(move |shift| Self { centre, shift }));
        let bits =
            |code: &Self| -> u32 { sample.iter().flat_map(|&n| code.fields(n)).map(|field| field.1).sum() };
        codes.min_by_key(bits).expect("there are codes")
    }

    #[inline(always)]
    fn fields(self, number: u32) -> [(u64, u32); 2] {
        let folded = match self.centre {
            0 => number.into(),
            centre => fold_sign(i64::from(number) - i64::from(centre)),
        };
        match (folded >> self.shift).min(ESCAPE.into()) as u32 {
            ESCAPE => [(1 << ESCAPE, ESCAPE + 1), (number.into(), u32::BITS)],
            quotient => [(1 << quotient, quotient + 1), (folded & ((1 << self.shift) - 1), self.shift)],
        }
    }

    #[inline(always)]
    fn read(self, input: &mut BitReader) -> Option<u32> {
        let quotient = input.peek()?.trailing_zeros().min(ESCAPE);
        input.skip(quotient + 1);
        if quotient == ESCAPE {
            return Some(input.take(u32::BITS)? as u32);
        }
        let folded = u64::from(quotient) << self.shift | input.take(self.shift)?;
        Some(if self.centre == 0 {
            folded as u32
        } else {
            self.centre.wrapping_add(unfold_sign(folded) as u32)
        })
    }
}

/// Encodes numbers that are mostly small, or mostly near each other.
pub fn write_numbers(numbers: &[u32]) -> Vec<u8> {
    if numbers.iter().all(|&number| number == 0) {
        return Vec::new();
    }
    let (code, mut out) = (Rice::fitted(numbers), BitWriter::default());
    out.reserve(64);
    out.put_sized(code.centre.into());
    out.put(code.shift.into(), 5);
    for numbers in numbers.chunks(1024) {
        out.reserve(numbers.len() * 49);
        out.put_all(numbers.iter().flat_map(|&number| code.fields(number)));
    }
    out.finish()
}

/// Undoes [`write_numbers`]. `None` if the bytes run out.
pub fn read_numbers(bytes: &[u8], count: usize) -> Option<Vec<u32>> {
    let (mut numbers, mut input) = (vec![0; count], BitReader::new(bytes));
    if !bytes.is_empty() {
        let code = Rice { centre: input.take_sized()? as u32, shift: input.take(5)? as u32 };
        for number in &mut numbers {
            *number = code.read(&mut input)?;
        }
    }
    Some(numbers)
}

/// Encodes numbers of very different sizes: their lengths, and then their bits below the leading one.
pub fn write_wide_numbers(numbers: &[u64]) -> Vec<u8> {
    let lengths = write_numbers(&Vec::from_iter(numbers.iter().map(|&number| bit_length(number))));
    let mut out = BitWriter::default();
    out.reserve(64 * (numbers.len() + 1));
    out.put_sized(lengths.len() as u64);
    out.put_all(numbers.iter().flat_map(|&number| {
        let [low, high] = halves(bit_length(number));
        [(number & ((1 << low) - 1), low), (number >> low & ((1 << high) - 1), high)]
    }));
    [out.finish(), lengths].concat()
}

/// Undoes [`write_wide_numbers`]. `None` if the bytes run out.
pub fn read_wide_numbers(bytes: &[u8], count: usize) -> Option<Vec<u64>> {
    let mut input = BitReader::new(bytes);
    let lengths = read_numbers(&bytes[bytes.len().checked_sub(input.take_sized()? as usize)?..], count)?;
    let number = |length: u32| {
        let [low, high] = (length <= u64::BITS).then(|| halves(length))?;
        Some(input.take(low)? | input.take(high)? << low | u64::from(length > 0) << (low + high))
    };
    lengths.into_iter().map(number).collect()
}

/// Encodes numbers that tend to lie near the one before, as wide numbers of their signed differences.
pub fn write_steps(numbers: impl IntoIterator<Item = u32>) -> Vec<u8> {
    let step = |last: &mut u32, number| {
        Some(fold_sign(i64::from(number) - i64::from(std::mem::replace(last, number))))
    };
    write_wide_numbers(&Vec::from_iter(numbers.into_iter().scan(0, step)))
}

/// Undoes [`write_steps`]. `None` if the bytes run out.
pub fn read_steps(bytes: &[u8], count: usize) -> Option<impl Iterator<Item = u32> + use<>> {
    let add = |last: &mut u32, step| {
        *last = last.wrapping_add(unfold_sign(step) as u32);
        Some(*last)
    };
    Some(read_wide_numbers(bytes, count)?.into_iter().scan(0, add))
}

/// The widths of two fields that hold the bits below a number's leading one.
#[inline(always)]
fn halves(length: u32) -> [u32; 2] {
    let bits = length.saturating_sub(1);
    [bits / 2, bits - bits / 2]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ids_come_back(ids in prop::collection::vec(any::<u64>(), 0..40), shift in 0..65u32) {
            let ids = Vec::from_iter(ids.iter().map(|id| id.checked_shr(shift).unwrap_or(0)));
            prop_assert_eq!(read_ids(&write_ids(&ids), ids.len()), Some(ids));
        }

        #[test]
        fn steps_come_back(numbers in prop::collection::vec(prop_oneof![0..9u32, any::<u32>(), Just(u32::MAX)], 0..99)) {
            let bytes = write_steps(numbers.iter().copied());
            prop_assert_eq!(read_steps(&bytes, numbers.len()).map(Vec::from_iter), Some(numbers));
        }

        #[test]
        fn numbers_come_back(
            numbers in prop::collection::vec(prop_oneof![0..9u32, 5000..5100u32, any::<u32>(), Just(u32::MAX)], 0..1500),
        ) {
            prop_assert_eq!(read_numbers(&write_numbers(&numbers), numbers.len()), Some(numbers));
        }

        #[test]
        fn wide_numbers_come_back(numbers in prop::collection::vec((any::<u64>(), 0..65u32), 0..300)) {
            let numbers = Vec::from_iter(numbers.iter().map(|&(bits, shift)| bits.checked_shr(shift).unwrap_or(0)));
            prop_assert_eq!(read_wide_numbers(&write_wide_numbers(&numbers), numbers.len()), Some(numbers));
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
            read_numbers(&bytes, 50);
            read_wide_numbers(&bytes, 50);
        }
    }
}
