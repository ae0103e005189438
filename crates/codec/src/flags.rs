//! Lists of flags, in an adaptive binary arithmetic code. The reader knows how many there are.
//!
//! Most lists have long stretches that are nearly all true or nearly all false, which take far less than a bit a flag.

/// The chance of a true flag rests on about the last two to this power.
const MEMORY_BITS: u32 = 6;

/// The interval that the flags so far leave, after the bytes that its two ends share. True flags take its lower part.
struct Interval {
    low: u32,
    high: u32,
    /// The chance that the next flag is true, in 65,536ths.
    chance: u32,
    flags_seen: u32,
}

impl Interval {
    const WHOLE: Self = Self { low: 0, high: u32::MAX, chance: 1 << 15, flags_seen: 0 };

    /// The last value that stands for a true flag.
    #[inline(always)]
    fn middle(&self) -> u32 {
        self.low + ((u64::from(self.high - self.low) * u64::from(self.chance)) >> 16) as u32
    }

    /// Takes in a flag, and gives `shift` each byte that is then settled.
    #[inline(always)]
    fn narrow(&mut self, flag: bool, mut shift: impl FnMut(u8)) {
        self.flags_seen = (self.flags_seen + 1).min(1 << MEMORY_BITS);
        let (middle, inertia) = (self.middle(), (self.flags_seen + 1).ilog2());
        (self.low, self.high, self.chance) = match flag {
            true => (self.low, middle, self.chance + ((0xFFFF - self.chance) >> inertia)),
            false => (middle + 1, self.high, self.chance - (self.chance >> inertia)),
        };
        while self.low >> 24 == self.high >> 24 {
            shift((self.low >> 24) as u8);
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xFF);
        }
    }
}

/// Encodes flags. A list that is all true is empty.
pub fn write_flags(flags: &[bool]) -> Vec<u8> {
    let (mut interval, mut bytes) = (Interval::WHOLE, Vec::new());
    flags.iter().for_each(|&flag| interval.narrow(flag, |byte| bytes.push(byte)));
    // The reader pads with zeros. The two ends differ in their first byte, so this one names a value between them.
    bytes.push(interval.low.div_ceil(1 << 24) as u8);
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
    bytes
}

/// Undoes [`write_flags`].
pub fn read_flags(bytes: &[u8], count: usize) -> Vec<bool> {
    let (mut interval, mut bytes) = (Interval::WHOLE, bytes.iter());
    let mut shifted = |value: u32| value << 8 | u32::from(*bytes.next().unwrap_or(&0));
    let mut value = (0..4).fold(0, |value, _| shifted(value));
    let read = |_| {
        let flag = value <= interval.middle();
        interval.narrow(flag, |_| value = shifted(value));
        flag
    };
    (0..count).map(read).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::Random;

    /// Stretches of so many flags, each with its own percentage of true ones.
    fn draw(seed: u64, stretches: &[(usize, u64)]) -> Vec<bool> {
        let (mut random, percents) =
            (Random::new(seed), stretches.iter().flat_map(|&(count, percent)| vec![percent; count]));
        percents.map(|percent| random.bits() % 100 < percent).collect()
    }

    proptest! {
        #[test]
        fn flags_come_back(
            seed: u64,
            stretches in prop::collection::vec((prop_oneof![0..9usize, 0..9000usize], prop_oneof![Just(0), Just(100), 0..100u64]), 0..6),
        ) {
            let flags = draw(seed, &stretches);
            prop_assert_eq!(read_flags(&write_flags(&flags), flags.len()), flags);
        }
    }

    #[test]
    fn flags_cost_little_more_than_their_entropy() {
        assert!(write_flags(&[true; 5000]).is_empty());
        // These hold 0.14, 1 and 0.29 bits each.
        assert!(write_flags(&draw(1, &[(8000, 98), (8000, 50), (8000, 5)])).len() < 1550);
    }
}
