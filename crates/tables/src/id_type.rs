//! The integer type of a user's ids. Inside the engine every id is a `u64`, and a negative one is its two's complement.

use std::fmt;
use std::str::FromStr;

/// An integer type of 8, 16, 32 or 64 bits. It is written as NumPy and Arrow name it, such as `int64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdType {
    pub(crate) is_signed: bool,
    pub(crate) bits: u8,
}

impl IdType {
    /// The type of row numbers, and of the ids in every file that a task writes.
    pub const UINT64: Self = Self { is_signed: false, bits: 64 };

    /// The narrowest type that holds the ids of both. If there is none it is `uint64`, which holds all that are not negative.
    pub fn common(self, other: Self) -> Self {
        let is_signed = self.is_signed || other.is_signed;
        let needed = |each: Self| if each.is_signed == is_signed { each.bits } else { 2 * each.bits };
        match needed(self).max(needed(other)) {
            bits @ ..=64 => Self { is_signed, bits },
            _ => Self::UINT64,
        }
    }
}

/// Whether any of these ids is negative, or if their type is unsigned, 2⁶³ or more.
pub(crate) fn has_top_bit(ids: &[u64]) -> bool {
    ids.iter().fold(0, |bits, id| bits | id) >> 63 == 1
}

impl fmt::Display for IdType {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}int{}", if self.is_signed { "" } else { "u" }, self.bits)
    }
}

impl FromStr for IdType {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let all = [8, 16, 32, 64].map(|bits| [true, false].map(|is_signed| Self { is_signed, bits }));
        let found = all.into_iter().flatten().find(|each| each.to_string() == name);
        found.ok_or_else(|| format!("{name} is not an integer type"))
    }
}
