//! Rows of integer grid coordinates that lie near each other.

use crate::bits::{BitReader, BitWriter};
use crate::walk::Walk;

/// Encodes rows of `dim` grid coordinates, each of magnitude below 2^23. The caller stores the count.
pub fn write_cells(dim: usize, cells: &[i32]) -> Vec<u8> {
    let (mut out, mut walk) = (BitWriter::default(), Walk::new(dim));
    cells.chunks_exact(dim).for_each(|row| walk.write(row, &mut out));
    out.finish()
}

/// Fills `cells`, whose length says how many rows were written. `None` if the bytes run out.
pub fn read_cells(bytes: &[u8], dim: usize, cells: &mut [i32]) -> Option<()> {
    let (mut input, mut walk) = (BitReader::new(bytes), Walk::new(dim));
    for row in cells.chunks_exact_mut(dim) {
        row.copy_from_slice(walk.read(&mut input)?);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_cells_come_back(
            dim in 1..30usize,
            shift in 0..23u32,
            cells in prop::collection::vec(1 - (1 << 23)..1i32 << 23, 0..3000),
        ) {
            let cells: Vec<_> = cells[..cells.len() / dim * dim].iter().map(|cell| cell >> shift).collect();
            let mut back = vec![0; cells.len()];
            read_cells(&write_cells(dim, &cells), dim, &mut back).unwrap();
            prop_assert_eq!(back, cells);
        }

        #[test]
        fn noise_never_panics(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
            read_cells(&bytes, 3, &mut [0; 30]);
        }
    }
}
