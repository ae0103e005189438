//! Principal axes, by Jacobi's method.
//!
//! The axes are a product of plane rotations in f64, so they are orthonormal to about 10⁻¹² however
//! few sweeps are made and whatever the covariance holds. The frame's margin rests on that alone.

const SWEEPS: usize = 4;
/// A correlation below the root of this is not worth a rotation.
const NEGLIGIBLE: f64 = 0.003;

/// The same for axes that are inherited: those of neighbouring patches are worth keeping parallel.
const TOLERABLE: f64 = 0.5;

/// The rows of an orthonormal matrix, in descending order of variance.
pub(crate) type Axes = Vec<Vec<f64>>;

/// Of a `size × size` covariance. `inherited` axes are turned only where they suit it badly.
#[inline(always)]
pub(crate) fn principal(mut covariance: Vec<f64>, size: usize, inherited: Option<&Axes>) -> Axes {
    let (mut axes, mut negligible) = (vec![0.0; size * size], NEGLIGIBLE);
    axes.iter_mut().step_by(size + 1).for_each(|one| *one = 1.0);
    if let Some(inherited) = inherited {
        (axes, negligible) = (inherited.concat(), TOLERABLE);
        covariance = along(&along(&covariance, inherited), inherited);
    }
    for _ in 0..SWEEPS {
        for second in 1..size {
            for first in 0..second {
                let at = |row: usize, column: usize| covariance[row * size + column];
                let (a, b, shared) = (at(first, first), at(second, second), at(first, second));
                if shared * shared <= negligible * (a * b).abs() + 1e-6 {
                    continue;
                }
                let ratio = (b - a) / (2.0 * shared);
                let tangent = ratio.signum() / (ratio.abs() + (ratio * ratio + 1.0).sqrt());
                let cosine = 1.0 / (tangent * tangent + 1.0).sqrt();
                for matrix in [&mut axes, &mut covariance] {
                    let (upper, lower) = matrix.split_at_mut(second * size);
                    turn(&mut upper[first * size..][..size], &mut lower[..size], cosine, tangent * cosine);
                }
                for (row, diagonal) in [(first, a - tangent * shared), (second, b + tangent * shared)] {
                    covariance[row * size + first + second - row] = 0.0;
                    covariance[row * size + row] = diagonal;
                }
                for other in 0..size {
                    covariance[other * size + first] = covariance[first * size + other];
                    covariance[other * size + second] = covariance[second * size + other];
                }
            }
        }
    }
    let mut order: Vec<usize> = (0..size).collect();
    order.sort_by(|&a, &b| covariance[b * size + b].total_cmp(&covariance[a * size + a]));
    order.iter().map(|&axis| axes[axis * size..][..size].to_vec()).collect()
}

/// The transpose of `axes × matrix`.
#[inline(always)]
fn along(matrix: &[f64], axes: &Axes) -> Vec<f64> {
    let (size, mut out) = (axes.len(), vec![0.0; matrix.len()]);
    for (number, axis) in axes.iter().enumerate() {
        let mut sums = vec![0.0; size];
        for (row, weight) in matrix.chunks_exact(size).zip(axis) {
            sums.iter_mut().zip(row).for_each(|(sum, value)| *sum += weight * value);
        }
        out[number..].iter_mut().step_by(size).zip(sums).for_each(|(out, sum)| *out = sum);
    }
    out
}

#[inline(always)]
fn turn(first: &mut [f64], second: &mut [f64], cosine: f64, sine: f64) {
    for (a, b) in first.iter_mut().zip(second) {
        (*a, *b) = (cosine * *a - sine * *b, sine * *a + cosine * *b);
    }
}
