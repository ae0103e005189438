//! The entropy code: tabled asymmetric numeral systems (Duda, 2013), over a few fixed distributions.
//!
//! The caller names a distribution for every symbol, and both ends derive the tables from the constants here, so
//! no table travels. Each lane has a coder of its own, so that
//! their look-ups overlap. A symbol costs within about a hundredth of a bit of its information, and one look-up each way.

use std::sync::LazyLock;

use kestrel_search::simd::{Ints, LANES};

use crate::bits::{BitReader, BitWriter, join_lanes, unfold_sign};

/// Symbols are small integers with their signs folded.
const SYMBOLS: usize = 32;
/// The last symbol, which stands for itself and for all larger values.
pub const ESCAPE: i32 = SYMBOLS as i32 - 1;
/// Distribution `d`, below this number, suits variances from `VARIANCE_MIN * 2^d` up to twice that.
pub const BELL_CURVES: i32 = 9;
pub const VARIANCE_MIN: f32 = 1.0 / 32.0;
/// The distribution in which symbol 0 is certain, and so costs nothing. It fills unused lanes.
pub const CERTAIN: i32 = BELL_CURVES;
/// Rounded up to a power of two, so that a mask keeps every index in bounds.
const DISTRIBUTIONS: usize = (CERTAIN as usize + 1).next_power_of_two();

const STATE_BITS: u32 = 10;
const STATES: usize = 1 << STATE_BITS;

static TABLES: LazyLock<Box<Tables>> = LazyLock::new(Tables::build);

/// Each table has one part for each distribution.
struct Tables {
    /// For each state: the bits to read (low byte), its symbol (second byte), and the state that they are added to.
    decoding: [u32; DISTRIBUTIONS * STATES],
    /// The states of symbol 0 in ascending order, then those of symbol 1, and so on, each plus [`STATES`].
    states: [u32; DISTRIBUTIONS * STATES],
    /// For each symbol: what to add to a state to find, above bit 11, how many bits it must shed (low half); and what to add
    /// to the remainder to find the next state in `states` (high half).
    encoding: [i32; DISTRIBUTIONS * SYMBOLS],
}

impl Tables {
    fn build() -> Box<Self> {
        let mut tables = Box::new(Self { decoding: [0; _], states: [0; _], encoding: [0; _] });
        for curve in 0..BELL_CURVES as usize {
            tables.fill(curve, &bell_curve(1.5 * f64::from(VARIANCE_MIN) * f64::from(1 << curve)));
        }
        tables.fill(CERTAIN as usize, &[STATES as u32]);
        tables
    }

    /// Gives each symbol `counts[symbol]` of the states, spaced as evenly as they can be.
    fn fill(&mut self, distribution: usize, counts: &[u32]) {
        let (base, mut places) = (distribution * STATES, Vec::with_capacity(STATES));
        for (symbol, &count) in counts.iter().enumerate() {
            let (start, bits_max) = ((base + places.len()) as u32, STATE_BITS - count.ilog2());
            let to_bits = (bits_max + 1) * 2 * STATES as u32 - (count << bits_max);
            self.encoding[distribution * SYMBOLS + symbol] =
                (to_bits | start.wrapping_sub(count) << 16) as i32;
            places.extend(
                (0..count).map(|nth| (((2 * nth + 1) << 20) / count, symbol, start + nth, count + nth)),
            );
        }
        places.sort_unstable();
        for (state, (_, symbol, slot, remainder)) in places.into_iter().enumerate() {
            let bits = STATE_BITS - remainder.ilog2();
            self.decoding[base + state] =
                bits | (symbol as u32) << 8 | ((remainder << bits) - STATES as u32) << 16;
            self.states[slot as usize] = (STATES + state) as u32;
        }
    }
}

/// How many states each symbol gets under Student's t distribution with 11 degrees of freedom, whose tails allow
/// for a variance that is only an estimate. Its centre is -1/4, the mean error of a prediction that was rounded up by
/// less than a half. Only correctly rounded operations are used, so every processor builds the same tables.
fn bell_curve(variance: f64) -> [u32; SYMBOLS] {
    let weight = |symbol: usize| {
        let offset = unfold_sign(symbol as u64) as f64 + 0.25;
        let base = 1.0 + offset * offset / (9.0 * variance);
        1.0 / (0..6).fold(1.0, |power, _| power * base)
    };
    let mut weights: [f64; SYMBOLS] = std::array::from_fn(weight);
    weights[SYMBOLS - 1] += (SYMBOLS..4 * SYMBOLS).map(weight).sum::<f64>();
    // Every symbol needs one state. Each further state goes where it saves most.
    let mut counts = [1; SYMBOLS];
    for _ in SYMBOLS..STATES {
        let gain = |&symbol: &usize| weights[symbol] / (f64::from(counts[symbol]) + 0.5);
        counts[(0..SYMBOLS).max_by(|a, b| gain(a).total_cmp(&gain(b))).expect("there are symbols")] += 1;
    }
    counts
}

/// Collects symbols, since they must be encoded from last to first in order to be decoded from first to last.
pub struct SymbolWriter {
    /// Indices into [`Tables::encoding`].
    symbols: Vec<[u16; LANES]>,
}

impl SymbolWriter {
    /// Makes room for this many calls of [`Self::push`].
    pub fn with_capacity(pushes: usize) -> Self {
        Self { symbols: Vec::with_capacity(pushes) }
    }

    /// Adds one symbol for each lane.
    #[inline(always)]
    pub fn push(&mut self, distributions: Ints, symbols: Ints) {
        self.symbols
            .push(array!(lane < LANES => (distributions.0[lane] * SYMBOLS as i32 + symbols.0[lane]) as u16));
    }

    /// Writes the code, preceded by its length.
    #[inline(always)]
    pub fn finish(mut self, out: &mut BitWriter) {
        let Tables { encoding, states: next_states, .. } = &**TABLES;
        let (mut states, mut length) = (lanes!(_lane => STATES as i32), 0);
        for indices in self.symbols.iter_mut().rev() {
            let entries = lanes!(lane => encoding[usize::from(indices[lane]) % encoding.len()]);
            let widths =
                lanes!(lane => ((states.0[lane] + (entries.0[lane] & 0xFFFF)) >> (STATE_BITS + 1)) - 1);
            let shed = lanes!(lane => states.0[lane] & ((1 << widths.0[lane]) - 1));
            let slots = lanes!(lane => (states.0[lane] >> widths.0[lane]) + (entries.0[lane] >> 16));
            states = lanes!(lane => next_states[slots.0[lane] as usize % next_states.len()] as i32);
            // The fields and their widths take the place of the symbols that they encode.
            let (fields, widths) = join_lanes(shed, widths);
            *indices = bytemuck::cast(array!(at < 4 => fields[at] << 8 | u64::from(widths[at])));
            length += u64::from(widths[0] + widths[1] + widths[2] + widths[3]);
        }
        out.reserve(length as usize + 64 + LANES * STATE_BITS as usize);
        out.put_sized(length);
        out.put_lanes(lanes!(lane => states.0[lane] - STATES as i32), lanes!(_lane => STATE_BITS as i32));
        let fields =
            self.symbols.as_flattened().as_chunks::<4>().0.iter().map(|&field| bytemuck::cast(field));
        out.put_all(fields.map(|both: u64| (both >> 8, both as u32 & 63)));
    }
}

/// Reads what a [`SymbolWriter`] wrote.
pub struct SymbolReader<'a> {
    tables: &'static Tables,
    input: BitReader<'a>,
    states: Ints,
}

impl<'a> SymbolReader<'a> {
    /// Leaves `input` after the code.
    pub fn new(input: &mut BitReader<'a>) -> Option<Self> {
        let (length, states) = (input.take_sized()?, input.take_lanes(lanes!(_lane => STATE_BITS as i32))?);
        Some(Self { tables: &TABLES, input: input.split_off(length)?, states })
    }

    /// The next symbol of each lane.
    #[inline(always)]
    pub fn next(&mut self, distributions: Ints) -> Option<Ints> {
        let decoding = &self.tables.decoding;
        let slots = lanes!(lane => distributions.0[lane] * STATES as i32 + self.states.0[lane]);
        let entries = lanes!(lane => decoding[slots.0[lane] as usize % decoding.len()] as i32);
        let shed = self.input.take_lanes(lanes!(lane => entries.0[lane] & 0xF))?;
        self.states = lanes!(lane => (entries.0[lane] >> 16) + shed.0[lane]);
        Some(lanes!(lane => entries.0[lane] >> 8 & 0xFF))
    }
}
