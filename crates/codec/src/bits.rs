//! Streams of bit fields, lowest bit first.

/// The widest field that one unaligned 64-bit access can move.
pub const FIELD_BITS_MAX: u32 = 56;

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

    /// Any value below 2^56, in six bits more than its own length.
    pub fn put_sized(&mut self, value: u64) {
        let width = bit_length(value);
        self.put(width.into(), 6);
        self.put(value, width);
    }

    /// Ends with padding, so that a reader may always load eight bytes.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.resize(self.position.div_ceil(8) + 8, 0);
        self.bytes
    }
}

pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// At least the next [`FIELD_BITS_MAX`] bits, or `None` past the end.
    #[inline(always)]
    pub fn peek(&self) -> Option<u64> {
        let word = self.bytes.get(self.position / 8..)?.first_chunk()?;
        Some(u64::from_le_bytes(*word) >> (self.position % 8))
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

    pub fn take_sized(&mut self) -> Option<u64> {
        let width = self.take(6)? as u32;
        if width > FIELD_BITS_MAX { None } else { self.take(width) }
    }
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
