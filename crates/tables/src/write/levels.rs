//! Parquet's runs of small integers: the levels of list columns, and dictionary indices.

fn push_varint(out: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

fn push_packed_header(out: &mut Vec<u8>, entries: usize) {
    push_varint(out, entries.div_ceil(8) << 1 | 1);
}

fn push_repeated(out: &mut Vec<u8>, level: u8, entries: usize) {
    push_varint(out, entries << 1);
    out.push(level);
}

fn push_with_length(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend([0; 4]);
    fill(out);
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// The entries that `rows` lists of `length` take. An empty list takes one.
pub(super) fn entries(rows: usize, length: usize) -> usize {
    rows * length.max(1)
}

/// The levels that open a page of `rows` lists of `length`, in a required list of optional elements.
pub(super) fn list_levels(rows: usize, length: usize) -> Vec<u8> {
    let (mut out, entries) = (Vec::new(), entries(rows, length));
    push_with_length(&mut out, |out| {
        // A 0 bit starts each row, so the bytes repeat every eight rows.
        let mut eight_rows = vec![0xff_u8; length.max(1)];
        for start in (0..8).map(|row| row * length.max(1)) {
            eight_rows[start / 8] &= !(1 << (start % 8));
        }
        push_packed_header(out, entries);
        out.extend(eight_rows.iter().cycle().take(entries.div_ceil(8)));
    });
    push_with_length(&mut out, |out| push_repeated(out, if length == 0 { 0 } else { 2 }, entries));
    out
}

/// The values of a dictionary-encoded page: a width, and one bit-packed run.
#[inline(always)]
pub(super) fn pack_indices(indices: &[u32], bit_width: u32, out: &mut Vec<u8>) {
    assert!((1..32).contains(&bit_width));
    out.push(bit_width as u8);
    push_packed_header(out, indices.len());
    let (start, width) = (out.len(), bit_width as usize);
    let (groups, rest) = indices.as_chunks::<8>();
    let mut last = [0; 8];
    last[..rest.len()].copy_from_slice(rest);
    let size = indices.len().div_ceil(8) * width;
    // Eight indices fill `width` whole bytes. Each group stores 32, and the next overwrites the excess.
    out.resize(start + size + 32, 0);
    for (number, group) in groups.iter().chain([&last]).enumerate() {
        let pair = |at: usize| u128::from(u64::from(group[at]) | u64::from(group[at + 1]) << width);
        let (low, high) = (pair(0) | pair(2) << (2 * width), pair(4) | pair(6) << (2 * width));
        let bytes = &mut out[start + number * width..][..32];
        bytes[..16].copy_from_slice(&(low | high << (4 * width)).to_le_bytes());
        bytes[16..].copy_from_slice(&(high >> (128 - 4 * width)).to_le_bytes());
    }
    out.truncate(start + size);
}
