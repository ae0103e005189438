//! Cutting one large cloud by planes across its principal axes: the top of a k-d tree.
//!
//! The parts keep those axes if they can, so the boxes of one part's leaves stay clear of the next part's.

use super::axes::Axes;
use super::{Matrix, PARTS_MAX};
use crate::simd::{Floats, LANES, Simd};

/// Vectors of part `from` that lie beyond `threshold` along `axis` move to a new part.
struct Plane {
    from: usize,
    axis: Vec<f32>,
    threshold: f32,
}

/// Plane `n` makes part `n + 1`.
pub(super) struct Planes(Vec<Plane>);

impl Planes {
    /// Cuts a sample into `parts` of equal size, each time across the axis along which it varies most.
    #[inline(always)]
    pub fn through(sample: Matrix, axes: &Axes, parts: usize) -> Self {
        debug_assert!(parts <= PARTS_MAX);
        let leading: Vec<Vec<f32>> =
            axes.iter().take(LANES).map(|axis| axis.iter().map(|&weight| weight as f32).collect()).collect();
        let columns: Vec<[f32; LANES]> = (0..axes.len())
            .map(|at| std::array::from_fn(|axis| leading.get(axis).map_or(0.0, |axis| axis[at])))
            .collect();
        let mut images = vec![[0.0; LANES]; sample.len()];
        for (image, vector) in images.iter_mut().zip(sample.coords.chunks_exact(sample.dim)) {
            for (weights, value) in columns.iter().zip(vector) {
                image.iter_mut().zip(weights).for_each(|(sum, weight)| *sum += weight * value);
            }
        }
        let (mut planes, mut pending) = (Vec::new(), vec![(0, parts, &mut images[..])]);
        while let Some((from, parts, images)) = pending.pop() {
            if parts > 1 {
                let (axis, cut) = (widest(images).min(leading.len() - 1), images.len() * (parts / 2) / parts);
                images.select_nth_unstable_by(cut, |a, b| a[axis].total_cmp(&b[axis]));
                planes.push(Plane { from, axis: leading[axis].clone(), threshold: images[cut][axis] });
                let (below, above) = images.split_at_mut(cut);
                pending.extend([(planes.len(), parts.div_ceil(2), above), (from, parts / 2, below)]);
            }
        }
        Self(planes)
    }

    /// The part of each vector of a tile, which is in the sample's steps.
    #[inline(always)]
    pub fn parts<S: Simd>(&self, simd: S, tile: &[Floats]) -> [usize; LANES] {
        let mut parts = simd.splat(0.0);
        for (number, plane) in self.0.iter().enumerate() {
            let mut sums = [simd.splat(0.0); 2];
            for (&column, &weight) in tile.iter().zip(&plane.axis) {
                sums = [sums[1], simd.add(sums[0], simd.mul(column, simd.splat(weight)))];
            }
            let (along, from) = (simd.add(sums[0], sums[1]), simd.splat(plane.from as f32));
            let elsewhere = simd.above(parts, from) | simd.above(from, parts);
            let moved = simd.above(along, simd.splat(plane.threshold)) & !elsewhere;
            parts = simd.select(moved, simd.splat((number + 1) as f32), parts);
        }
        simd.truncate(parts).0.map(|part| part as usize)
    }
}

#[inline(always)]
fn widest(images: &[[f32; LANES]]) -> usize {
    let (mut sums, mut squares) = ([0.0; LANES], [0.0; LANES]);
    for image in images {
        for axis in 0..LANES {
            let offset = image[axis] - images[0][axis];
            (sums[axis], squares[axis]) = (sums[axis] + offset, squares[axis] + offset * offset);
        }
    }
    let spread = |axis: usize| squares[axis] * images.len() as f32 - sums[axis] * sums[axis];
    (1..LANES).fold(0, |best, axis| if spread(axis) > spread(best) { axis } else { best })
}
