//! The order within a cell: a k-d tree whose cuts fall between groups, then leaves, then tiles.

use super::{GROUP, LEAF};
use crate::simd::{LANES, Lanes, Simd};

const SAMPLE: usize = 32;

/// The rows of a cell in tree order, given each one's leading coordinates in steps.
#[inline(always)]
pub(super) fn order<S: Simd>(simd: S, leading: &[[i16; LANES]]) -> Vec<u32> {
    // Each entry is a row in its low half, under the coordinate being cut, so no two are equal.
    let mut entries: Vec<i32> = (0..leading.len() as i32).collect();
    let mut pending = vec![&mut entries[..]];
    while let Some(node) = pending.pop() {
        let Some(unit) = [GROUP, LEAF, LANES].into_iter().find(|&unit| node.len() > unit) else { continue };
        let axis = widest(simd, leading, node);
        for entry in node.iter_mut() {
            let row = *entry & 0xFFFF;
            *entry = i32::from(leading[row as usize][axis % LANES]) << 16 | row;
        }
        let cut = node.len().div_ceil(unit) / 2 * unit;
        node.select_nth_unstable(cut);
        let (left, right) = node.split_at_mut(cut);
        pending.extend([right, left]);
    }
    entries.into_iter().map(|entry| entry as u32 & 0xFFFF).collect()
}

/// The axis along which a sample of the node varies most.
#[inline(always)]
fn widest<S: Simd>(simd: S, leading: &[[i16; LANES]], node: &[i32]) -> usize {
    let vector = |entry: i32| Lanes(leading[entry as usize & 0xFFFF].map(f32::from));
    let (origin, mut count) = (vector(node[0]), 0.0);
    let (mut sums, mut squares) = (simd.splat(0.0), simd.splat(0.0));
    for &entry in node.iter().step_by((node.len() / SAMPLE).clamp(1, 32)) {
        let offset = simd.sub(vector(entry), origin);
        (sums, squares) = (simd.add(sums, offset), simd.add(squares, simd.mul(offset, offset)));
        count += 1.0;
    }
    let spread = simd.sub(simd.mul(squares, simd.splat(count)), simd.mul(sums, sums)).0;
    (1..LANES).fold(0, |best, axis| if spread[axis] > spread[best] { axis } else { best })
}
