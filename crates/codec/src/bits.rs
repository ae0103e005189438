//! Streams of bit fields, lowest bit first.

use kestrel_search::simd::Ints;

/// The widest field that one unaligned 64-bit access can move.
pub const FIELD_BITS_MAX: u32 = 56;

/// The widest value in a lane of [`BitWriter::put_lanes`]. Four share a field.
pub const LANE_BITS_MAX: u32 = FIELD_BITS_MAX / 4;

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    position: usize,
    /// The bits of the last, incomplete byte.
    pending: u64,
}

impl BitWriter {
    /// Makes room for `bits` more, so that [`Self::put`] need not.
    pub fn reserve(&mut self, bits: usize) {
        let needed = (self.position + bits) / 8 + 9;
        if self.bytes.len() < needed {
            self.bytes.resize(needed, 0);
        }
    }

    /// Writes `(value, width)` fields. The cursor stays in registers for the whole run.
    #[inline(always)]
    pub fn put_all(&mut self, fields: impl Iterator<Item = (u64, u32)>) {
        let (mut position, mut pending, bytes) = (self.position, self.pending, &mut self.bytes[..]);
        for (value, width) in fields {
            debug_assert!(width <= FIELD_BITS_MAX && value >> width == 0);
            let used = (position % 8) as u32;
            pending |= value << used;
            bytes[position / 8..][..8].copy_from_slice(&pending.to_le_bytes());
            pending >>= (used + width) & !7;
            position += width as usize;
        }
        (self.position, self.pending) = (position, pending);
    }

    #[inline]
    pub fn put(&mut self, value: u64, width: u32) {
        self.put_all(std::iter::once((value, width)));
    }

    /// Writes a value from each lane, with that lane's width.
    #[inline(always)]
    pub fn put_lanes(&mut self, values: Ints, widths: Ints) {
        let (fields, widths) = join_lanes(values, widths);
        self.put_all(fields.into_iter().zip(widths));
    }

    /// Any value below 2^56, in six bits more than its own length.
    pub fn put_sized(&mut self, value: u64) {
        let width = bit_length(value);
        self.put(width.into(), 6);
        self.put(value, width);
    }

    /// Any value, in `order + 1` bits and two more for each doubling beyond `2^order`.
    pub fn put_exp_golomb(&mut self, value: u32, order: u32) {
        let raised = u64::from(value) + (1 << order);
        let width = raised.ilog2();
        self.put(1 << (width - order), width - order + 1);
        self.put(raised - (1 << width), width);
    }

    /// Writes all that `other` holds, from the start of the next whole byte. It makes its own room.
    pub fn append(&mut self, other: Self) {
        self.bytes.truncate(self.position.div_ceil(8));
        (self.position, self.pending) = (8 * self.bytes.len() + other.position, other.pending);
        self.bytes.extend_from_slice(&other.bytes[..other.position.div_ceil(8)]);
    }

    /// The bytes so far, with no padding but that of the last.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.truncate(self.position.div_ceil(8));
        self.bytes
    }
}

pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
    /// The last 64 bits, which are read from here since a load of eight bytes would pass the end.
    tail: u64,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let tail = bytes[bytes.len().saturating_sub(8)..]
            .iter()
            .fold(0, |tail, &byte| tail >> 8 | u64::from(byte) << 56);
        Self { bytes, position: 0, tail }
    }

    /// At least the next [`FIELD_BITS_MAX`] bits, with zeros for those beyond the end. `None` once it has been passed.
    #[inline(always)]
    pub fn peek(&self) -> Option<u64> {
        if let Some(word) = self.bytes.get(self.position / 8..self.position / 8 + 8) {
            return Some(u64::from_le_bytes(word.try_into().ok()?) >> (self.position % 8));
        }
        std::hint::cold_path();
        let left = (8 * self.bytes.len()).checked_sub(self.position)?;
        Some(self.tail >> 1 >> (63 - left))
    }

    #[inline(always)]
    pub fn skip(&mut self, width: u32) {
        self.position += width as usize;
    }

    #[inline(always)]
    pub fn take(&mut self, width: u32) -> Option<u64> {
        let value = self.peek()? & ((1 << width) - 1);
        self.skip(width);
        Some(value)
    }

    /// The inverse of [`BitWriter::put_lanes`].
    #[inline(always)]
    pub fn take_lanes(&mut self, widths: Ints) -> Option<Ints> {
        let pair_widths = array!(at < 8 => widths.0[at] + widths.0[at + 8]);
        let mut fields = [0; 4];
        for (at, field) in fields.iter_mut().enumerate() {
            *field = self.peek()?;
            self.skip((pair_widths[at] + pair_widths[at + 4]) as u32);
        }
        let pairs = array!(at < 8 => (fields[at % 4] >> if at < 4 { 0 } else { pair_widths[at - 4] }) as i32);
        let values = lanes!(lane => pairs[lane % 8] >> if lane < 8 { 0 } else { widths.0[lane - 8] });
        Some(lanes!(lane => values.0[lane] & ((1 << widths.0[lane]) - 1)))
    }

    pub fn take_sized(&mut self) -> Option<u64> {
        let width = self.take(6)? as u32;
        if width > FIELD_BITS_MAX { None } else { self.take(width) }
    }

    /// The inverse of [`BitWriter::put_exp_golomb`].
    pub fn take_exp_golomb(&mut self, order: u32) -> Option<u32> {
        let doublings = Some(self.peek()?.trailing_zeros()).filter(|&zeros| zeros <= u32::BITS)?;
        self.skip(doublings + 1);
        (self.take(doublings + order)? + (1 << (doublings + order)) - (1 << order)).try_into().ok()
    }

    /// Skips to the start of a byte, as [`BitWriter::append`] does.
    pub fn align(&mut self) {
        self.position = self.position.next_multiple_of(8);
    }

    /// A reader that starts here, while this one skips `length` bits.
    pub fn split_off(&mut self, length: u64) -> Option<Self> {
        let start = Self { ..*self };
        self.position = self.position.checked_add(length.try_into().ok()?)?;
        self.peek().map(|_| start)
    }
}

/// The four fields of [`BitWriter::put_lanes`], and their widths. Joining a vector's halves twice takes few instructions.
#[inline(always)]
pub fn join_lanes(values: Ints, widths: Ints) -> ([u64; 4], [u32; 4]) {
    let pairs = array!(at < 8 => (values.0[at] | values.0[at + 8] << widths.0[at]) as u32);
    let widths = array!(at < 8 => (widths.0[at] + widths.0[at + 8]) as u32);
    (
        array!(at < 4 => u64::from(pairs[at]) | u64::from(pairs[at + 4]) << widths[at]),
        array!(at < 4 => widths[at] + widths[at + 4]),
    )
}

#[inline]
pub fn bit_length(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// 0, -1, 1, -2, ... become 0, 1, 2, 3, ...
#[inline]
pub fn fold_sign(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

#[inline]
pub fn unfold_sign(folded: u64) -> i64 {
    (folded >> 1) as i64 ^ -((folded & 1) as i64)
}
