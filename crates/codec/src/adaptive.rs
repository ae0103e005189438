//! Whole numbers in an adaptive range code, which learns a distribution for each *context* that its user names.
//!
//! It comes within a few hundredths of a bit of the numbers' entropy in their contexts, but takes about three times as long as
//! [`crate::numbers`]. So it is for what crosses a border, and that is for what a region keeps.

use crate::bits::{bit_length, fold_sign, unfold_sign};

/// The symbols of one table. The last says that the number's class is in the next table.
const SYMBOLS: usize = 16;
/// Chances are in parts of two to this power.
const CHANCE_BITS: u32 = 15;
/// A table rests on about the last two to this power of its symbols.
const MEMORY_BITS: u32 = 8;
/// The leading bits of a number that make its *class*, with its length. The rest are written as they are.
const LEADING_BITS: u32 = 3;
/// The tables that it takes to hold the classes of all 32-bit numbers.
const TABLES: usize = 9;
/// The most plain bits that are coded in one step.
const PLAIN_BITS_MAX: u32 = 24;

/// The parts that the symbols share, beside the one that each always has.
const SHARED: i16 = ((1 << CHANCE_BITS) - SYMBOLS) as i16;

/// For each symbol, the [`Table::starts`] that give it all the shared parts.
/// They are looked up because the compiler would compute them one entry at a time, which doubles a symbol's cost.
static GOALS: [[i16; SYMBOLS]; SYMBOLS] = {
    let (mut goals, mut at) = ([[0; SYMBOLS]; SYMBOLS], 0);
    while at < SYMBOLS * SYMBOLS {
        let (symbol, other) = (at / SYMBOLS, at % SYMBOLS);
        goals[symbol][other] = other as i16 + if other > symbol { SHARED } else { 0 };
        at += 1;
    }
    goals
};

/// The distribution of one symbol.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Table {
    /// The first part of each symbol. One more entry ends the last symbol, and wraps around.
    starts: [i16; SYMBOLS + 1],
    seen: u32,
}

impl Table {
    /// Small symbols are likelier at first.
    fn new() -> Self {
        let (mut starts, mut rest) = ([i16::MIN; SYMBOLS + 1], SHARED);
        for (start, symbol) in starts[..SYMBOLS].iter_mut().zip(0..) {
            *start = SHARED - rest + symbol;
            rest -= rest / 6;
        }
        Self { starts, seen: 8 }
    }

    /// The symbol that has this part. The compiler vectorises this, and [`Self::learn`], only in a function of its own.
    #[inline(never)]
    fn symbol_at(&self, part: i16) -> usize {
        // The sign of each difference counts a symbol that begins later.
        let later: i16 = self.starts[..SYMBOLS].iter().map(|&start| part.wrapping_sub(start) >> 15).sum();
        (SYMBOLS as i16 - 1 + later) as usize % SYMBOLS
    }

    /// Returns where a symbol's parts begin and how many they are, and then makes it likelier.
    /// Every entry moves the same share of the way to its goal. That keeps them in order, even when rounded down.
    #[inline(never)]
    fn learn(&mut self, symbol: usize) -> (u64, u64) {
        let symbol = symbol % SYMBOLS;
        let [start, end] = [symbol, symbol + 1].map(|at| u64::from(self.starts[at] as u16));
        let inertia = (self.seen | 1).ilog2();
        self.seen = (self.seen + 1).min(1 << MEMORY_BITS);
        for (start, goal) in self.starts.iter_mut().zip(GOALS[symbol]) {
            *start = start.wrapping_add(goal.wrapping_sub(*start).wrapping_shr(inertia));
        }
        (start, end - start)
    }
}

/// The tables of the contexts so far.
#[derive(Default)]
struct Contexts(Vec<[Table; TABLES]>);

impl Contexts {
    #[inline(always)]
    fn tables(&mut self, context: usize) -> &mut [Table; TABLES] {
        if self.0.len() <= context {
            self.begin(context);
        }
        &mut self.0[context]
    }

    #[cold]
    fn begin(&mut self, context: usize) {
        self.0.resize(context + 1, [Table::new(); TABLES]);
    }
}

/// Encodes numbers one at a time. Contexts are small numbers, and each costs a few bytes to learn.
pub struct NumberWriter {
    contexts: Contexts,
    /// The leading words of the interval's lower end. A carry can still change them.
    words: Vec<u32>,
    low: u64,
    /// The interval's length, which is at least 2^32.
    range: u64,
}

impl Default for NumberWriter {
    fn default() -> Self {
        Self { contexts: Contexts::default(), words: Vec::new(), low: 0, range: u64::MAX }
    }
}

impl NumberWriter {
    /// Adds a number. Those below 28 take the least time.
    #[inline]
    pub fn put(&mut self, context: usize, number: u32) {
        let plain = bit_length(number.into()).saturating_sub(LEADING_BITS);
        self.put_small(context, (plain << (LEADING_BITS - 1)) + (number >> plain));
        self.put_plain(number.into(), plain);
    }

    /// Adds a number that should be near the `expected` one. The `plain` lowest bits of their difference are taken to be random.
    #[inline]
    pub fn put_near(&mut self, context: usize, number: u32, expected: u32, plain: u32) {
        let difference = number.wrapping_sub(expected) as i32;
        self.put(context, fold_sign((difference >> plain).into()) as u32);
        self.put_plain(difference as u64, plain);
    }

    /// Adds a number of which only the length in bits can be foreseen.
    #[inline]
    pub fn put_wide(&mut self, context: usize, number: u64) {
        self.put_small(context, bit_length(number));
        self.put_plain(number, bit_length(number).saturating_sub(1));
    }

    /// The code of all the numbers.
    pub fn finish(mut self) -> Vec<u8> {
        // The reader pads with zeros, so the code is a value of the interval that ends in many.
        let zeros = (1 << self.range.ilog2()) - 1;
        self.raise(zeros);
        self.words.push(((self.low & !zeros) >> 32) as u32);
        let mut bytes = Vec::from_iter(self.words.iter().flat_map(|word| word.to_be_bytes()));
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes
    }

    /// Adds a number below 128, each of which has a chance of its own. Those below 15 take the least time.
    #[inline(always)]
    pub fn put_small(&mut self, context: usize, class: u32) {
        let mut rest = class as usize;
        for nth in 0..TABLES {
            let symbol = rest.min(SYMBOLS - 1);
            let span = self.contexts.tables(context)[nth].learn(symbol);
            self.narrow(span, CHANCE_BITS);
            if symbol < SYMBOLS - 1 {
                break;
            }
            rest -= symbol;
        }
    }

    /// Adds the lowest bits of a number.
    #[inline(always)]
    fn put_plain(&mut self, mut number: u64, mut bits: u32) {
        while bits > 0 {
            let taken = bits.min(PLAIN_BITS_MAX);
            self.narrow((number & ((1 << taken) - 1), 1), taken);
            (number, bits) = (number >> taken, bits - taken);
        }
    }

    /// Keeps a span of the interval's `2^bits` parts.
    #[inline(always)]
    fn narrow(&mut self, (start, parts): (u64, u64), bits: u32) {
        let part = self.range >> bits;
        self.raise(start * part);
        self.range = parts * part;
        if self.range >> 32 == 0 {
            self.words.push((self.low >> 32) as u32);
            (self.low, self.range) = (self.low << 32, self.range << 32);
        }
    }

    #[inline(always)]
    fn raise(&mut self, amount: u64) {
        let mut carries;
        (self.low, carries) = self.low.overflowing_add(amount);
        for word in self.words.iter_mut().rev() {
            (*word, carries) = word.overflowing_add(carries.into());
            if !carries {
                break;
            }
        }
    }
}

/// Reads what a [`NumberWriter`] wrote, given the same arguments. Other bytes give other numbers, so it never fails.
pub struct NumberReader<'a> {
    contexts: Contexts,
    bytes: &'a [u8],
    /// How far the code lies above the interval's lower end.
    offset: u64,
    range: u64,
}

impl<'a> NumberReader<'a> {
    /// Starts at the first number.
    pub fn new(bytes: &'a [u8]) -> Self {
        let mut reader = Self { contexts: Contexts::default(), bytes, offset: 0, range: u64::MAX };
        (0..2).for_each(|_| reader.shift());
        reader
    }

    /// Undoes [`NumberWriter::put`].
    #[inline]
    pub fn take(&mut self, context: usize) -> u32 {
        let class = self.take_small(context);
        let plain = (class >> (LEADING_BITS - 1)).saturating_sub(1);
        (u64::from(class - (plain << (LEADING_BITS - 1))) << plain | self.take_plain(plain)) as u32
    }

    /// Undoes [`NumberWriter::put_near`].
    #[inline]
    pub fn take_near(&mut self, context: usize, expected: u32, plain: u32) -> u32 {
        let leading = unfold_sign(self.take(context).into()) as u32;
        expected.wrapping_add(leading << plain | self.take_plain(plain) as u32)
    }

    /// Undoes [`NumberWriter::put_wide`].
    #[inline]
    pub fn take_wide(&mut self, context: usize) -> u64 {
        match self.take_small(context).min(u64::BITS) {
            0 => 0,
            length => 1 << (length - 1) | self.take_plain(length - 1),
        }
    }

    /// Undoes [`NumberWriter::put_small`].
    #[inline(always)]
    pub fn take_small(&mut self, context: usize) -> u32 {
        let mut class = 0;
        for nth in 0..TABLES {
            let part = self.part(CHANCE_BITS);
            let table = &mut self.contexts.tables(context)[nth];
            let symbol = table.symbol_at(part as i16);
            let span = table.learn(symbol);
            self.narrow(span, CHANCE_BITS);
            class += symbol as u32;
            if symbol < SYMBOLS - 1 {
                break;
            }
        }
        class
    }

    #[inline(always)]
    fn take_plain(&mut self, bits: u32) -> u64 {
        let (mut number, mut done) = (0, 0);
        while done < bits {
            let taken = (bits - done).min(PLAIN_BITS_MAX);
            let part = self.part(taken);
            self.narrow((part, 1), taken);
            (number, done) = (number | part << done, done + taken);
        }
        number
    }

    /// Which of the interval's `2^bits` parts the code lies in.
    #[inline(always)]
    fn part(&self, bits: u32) -> u64 {
        (self.offset / (self.range >> bits)).min((1 << bits) - 1)
    }

    #[inline(always)]
    fn narrow(&mut self, (start, parts): (u64, u64), bits: u32) {
        let part = self.range >> bits;
        (self.offset, self.range) = (self.offset - start * part, parts * part);
        if self.range >> 32 == 0 {
            self.range <<= 32;
            self.shift();
        }
    }

    #[inline(always)]
    fn shift(&mut self) {
        let padded = || std::array::from_fn(|at| *self.bytes.get(at).unwrap_or(&0));
        let word = self.bytes.first_chunk().copied().unwrap_or_else(padded);
        self.offset = self.offset << 32 | u64::from(u32::from_be_bytes(word));
        self.bytes = self.bytes.get(4..).unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::Random;

    proptest! {
        /// Long runs of one number drive the other chances to their least, and runs of ones make carries.
        #[test]
        fn any_numbers_come_back(
            runs in prop::collection::vec(
                (prop_oneof![any::<u64>(), Just(u64::MAX), Just(0)], 0..64u32, any::<u32>(), 0..3usize, 0..12u32),
                0..60,
            ),
        ) {
            let all = runs.iter().flat_map(|&(bits, shift, expected, context, doublings)| {
                std::iter::repeat_n((context, bits >> shift, expected, shift / 2), 1 << doublings >> (shift % 12))
            });
            let mut writer = NumberWriter::default();
            for (context, number, expected, plain) in all.clone() {
                match expected % 3 {
                    0 => writer.put(context, number as u32),
                    1 => writer.put_near(context, number as u32, expected, plain),
                    _ => writer.put_wide(context, number),
                }
            }
            let bytes = writer.finish();
            let mut reader = NumberReader::new(&bytes);
            for (context, number, expected, plain) in all {
                match expected % 3 {
                    0 => prop_assert_eq!(reader.take(context), number as u32),
                    1 => prop_assert_eq!(reader.take_near(context, expected, plain), number as u32),
                    _ => prop_assert_eq!(reader.take_wide(context), number),
                }
            }
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(prop_oneof![any::<u8>(), Just(255)], 0..100)) {
            let mut reader = NumberReader::new(&bytes);
            for plain in 0..32 {
                let _ = (reader.take(0), reader.take_near(1, 7, plain), reader.take_wide(2));
            }
        }
    }

    #[test]
    fn numbers_cost_little_more_than_their_entropy_in_their_contexts() {
        let (noise, mut writer) = (Random::new(1).flat_cloud(30_000, 1, 0, 1.0), NumberWriter::default());
        for (at, x) in noise.iter().enumerate() {
            writer.put_near(at % 2, (1000.0 + x * [2.0, 32.0][at % 2]) as u32, 1000, 0);
        }
        // A normal variate that spreads over `steps` numbers holds 2.05 + log2(steps) bits.
        let bits = 8.0 * writer.finish().len() as f64 / noise.len() as f64;
        assert!(bits < 2.05 + 3.0 + 0.08, "{bits}");
    }
}
