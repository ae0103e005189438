//! Checks, a run at a time, that a page's levels describe full lists of one length.
//!
//! Parquet gives each entry of a column a definition level, which is at its maximum unless something
//! is null or empty, and a repetition level, which is 0 where a row starts. Both are stored as runs,
//! each either one repeated value or groups of eight bit-packed ones.

use crate::Problem;

enum Run<'a> {
    Repeated(u8),
    Packed(&'a [u8]),
}

/// Calls `visit(first entry, entries, run)` until it finds something or `count` entries have passed.
fn find_in_runs<T>(
    mut bytes: &[u8],
    bit_width: u32,
    count: u64,
    mut visit: impl FnMut(u64, u64, Run) -> Option<T>,
) -> Result<Option<T>, Problem> {
    let cut_short = || Problem::damaged("a page has too few levels");
    let mut at = 0;
    while at < count {
        let mut header = 0;
        for shift in (0..35).step_by(7) {
            let byte = *bytes.split_off_first().ok_or_else(cut_short)?;
            header |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                break;
            }
        }
        let (entries, run) = if header & 1 == 0 {
            ((header >> 1).min(count - at), Run::Repeated(*bytes.split_off_first().ok_or_else(cut_short)?))
        } else {
            let entries = ((header >> 1) * 8).min(count - at);
            let size = (entries * u64::from(bit_width)).div_ceil(8) as usize;
            (entries, Run::Packed(bytes.split_off(..size).ok_or_else(cut_short)?))
        };
        if let Some(found) = visit(at, entries, run) {
            return Ok(Some(found));
        }
        at += entries;
    }
    Ok(None)
}

/// The first of `count` entries that holds no value.
pub(super) fn first_undefined(levels: &[u8], level_max: u8, count: u64) -> Result<Option<u64>, Problem> {
    let bit_width = u8::BITS - level_max.leading_zeros();
    find_in_runs(levels, bit_width, count, |first, entries, run| match run {
        Run::Repeated(level) => (level != level_max && entries > 0).then_some(first),
        Run::Packed(bytes) => {
            let level = |entry: u64| {
                let bit = (entry * u64::from(bit_width)) as usize;
                let pair = [bytes[bit / 8], bytes.get(bit / 8 + 1).copied().unwrap_or(0)];
                (u16::from_le_bytes(pair) >> (bit % 8)) & ((1 << bit_width) - 1)
            };
            (0..entries).find(|&entry| level(entry) != u16::from(level_max)).map(|entry| first + entry)
        }
    })
}

/// The first row that does not have `length` entries, and how many it has if that is fewer.
/// The page holds entries `first..first + count` of its column chunk, and may begin within a row.
pub(super) fn first_ragged(
    levels: &[u8],
    length: u64,
    first: u64,
    count: u64,
) -> Result<Option<(u64, Option<u64>)>, Problem> {
    let mut expected = first.next_multiple_of(length);
    let mut is_misplaced = |start: &u64| {
        let is_misplaced = *start != expected;
        expected += if is_misplaced { 0 } else { length };
        is_misplaced
    };
    let misplaced = find_in_runs(levels, 1, count, |at, entries, run| {
        let (at, end) = (first + at, first + at + entries);
        match run {
            Run::Repeated(0) => (at..end).find(&mut is_misplaced),
            Run::Repeated(_) => None,
            Run::Packed(bytes) => bytes.iter().zip((at..).step_by(8)).find_map(|(byte, at)| {
                let mut starts = !byte;
                while starts != 0 {
                    let start = at + u64::from(starts.trailing_zeros());
                    if start < end && is_misplaced(&start) {
                        return Some(start);
                    }
                    starts &= starts - 1;
                }
                None
            }),
        }
    })?;
    let row = (expected / length).saturating_sub(1);
    Ok(match misplaced {
        Some(start) if start < expected => Some((row, Some(start % length))),
        _ if expected < first + count => Some((row, None)),
        _ => None,
    })
}
