//! What both ends expect of the next coordinate of a residual, given everything that came before it.
//!
//! Residuals are taken to be Gaussian about zero, with a covariance that is estimated from recent rows and a scale
//! that differs from row to row. The factors `L D Lᵀ` of the covariance predict each coordinate from the errors made
//! on the row's earlier ones, and say how large the next error should be. The decoder makes the same estimates from
//! the rows that it has decoded, so no model travels. Sixteen rows, a *tile*, are predicted at once, one in each lane.
//!
//! A poor estimate costs bits and never exactness, but the two ends must agree to the last bit. So this module uses
//! only correctly rounded operations in a fixed order, and clamps every float, which removes NaN, before using its bits.

use kestrel_search::simd::{Floats, Ints, LANES, Lanes, Simd};

/// Only axes of the same *band* of this many predict each other, so that time grows linearly with the dimension.
pub const BAND: usize = 2 * LANES;
/// The covariance is factored again after this many rows, and after every tile before the first such time.
const REFIT_ROWS: usize = 64;
/// The share of its weight that a row keeps at each refit. The estimate rests on about the last 400 rows.
const MEMORY: f32 = 0.85;
/// A row counts for at most this many ordinary ones, so that an outlier cannot spoil the codes after it.
const INFLUENCE_MAX: f32 = 3.0;
/// Variances grow by the square of this over the rows seen, which weakens the correlations that few rows suggest.
const PRIOR_ROWS: f32 = 6.0;
/// Added to every variance: about that of rounding to an integer.
const VARIANCE_FLOOR: f32 = 1.0 / 32.0;
/// A row's scale starts at 1, with the weight of this many coordinates.
const SCALE_PRIOR_AXES: f32 = 6.0;
/// The least weight of the latest coordinate in its row's scale.
const SCALE_RATE_MIN: f32 = 0.07;

/// One row of a band's matrix.
type Row = [Floats; 2];

/// The expected value of one coordinate in each row of a tile, and the variance about it.
#[derive(Clone, Copy)]
pub struct Prediction {
    pub mean: Floats,
    pub variance: Floats,
}

/// Clamps values to the range within which [`Simd::round`] is defined.
#[inline(always)]
pub fn roundable<S: Simd>(simd: S, values: Floats) -> Floats {
    const LIMIT: f32 = (1 << 22) as f32 - 1.0;
    simd.min(simd.max(values, simd.splat(-LIMIT)), simd.splat(LIMIT))
}

/// The model of one band of axes.
pub struct Model {
    /// Weighted sums of the products of two coordinates. Only the upper triangle is kept up.
    products: [Row; BAND],
    /// The sum of the rows' weights.
    weight: f32,
    rows_seen: usize,
    /// Right of the diagonal, row `a` holds how an error on axis `a` moves the predictions of later axes: `Lᵀ`.
    factors: [Row; BAND],
    /// The variance of each axis's error: `D`.
    variances: [f32; BAND],

    /// The present tile's predictions so far, for each axis.
    means: [Floats; BAND],
    /// For each of its rows, a moving mean of squared errors over their variances.
    scales: Floats,
    /// The sum of the same.
    surprises: Floats,
}

impl Model {
    /// A model that expects independent axes of this variance.
    pub fn new(variance: f32) -> Self {
        Self {
            products: [Row::default(); BAND],
            weight: 0.0,
            rows_seen: 0,
            factors: [Row::default(); BAND],
            variances: [variance; BAND],
            means: [Floats::default(); BAND],
            scales: Lanes([1.0; LANES]),
            surprises: Floats::default(),
        }
    }

    /// A model of these rows of one band, which all count alike. Those that fill no tile are left out.
    #[inline(always)]
    pub fn fitted<S: Simd>(simd: S, width: usize, rows: &[i32]) -> Self {
        let mut model = Self::new(1.0);
        for tile in rows.chunks_exact(LANES * width) {
            model.add_products(simd, width, tile, width);
        }
        if model.rows_seen > 0 {
            model.refit(simd, width);
        }
        model
    }

    /// The standard deviation of each axis's error.
    pub fn deviations(&self) -> [f32; BAND] {
        self.variances.map(f32::sqrt)
    }

    /// Replaces each axis of a tile by the errors of its predictions, times its scale. It learns nothing.
    #[inline(always)]
    pub fn whiten<S: Simd>(&self, simd: S, columns: &mut [Ints], scales: &[f32; BAND]) {
        let mut errors = [Floats::default(); BAND];
        // Four axes at a time keep their predictions in registers.
        for (first, columns) in (0..BAND).step_by(4).zip(columns.chunks_mut(4)) {
            let mut means = [Floats::default(); 4];
            let factors =
                |axis: usize| &bytemuck::cast_ref::<_, [f32; BAND]>(&self.factors[axis])[first..first + 4];
            for (axis, &error) in errors[..first].iter().enumerate() {
                for (mean, &factor) in means.iter_mut().zip(factors(axis)) {
                    *mean = simd.fused(error, simd.splat(factor), *mean);
                }
            }
            for (at, column) in (0..4).zip(columns) {
                let (axis, mut mean) = (first + at, means[at]);
                for (earlier, &error) in (first..).zip(&errors[first..axis]) {
                    mean = simd.fused(error, simd.splat(factors(earlier)[at]), mean);
                }
                errors[axis] = simd.sub(simd.to_floats(*column), mean);
                *column = simd.round(roundable(simd, simd.mul(errors[axis], simd.splat(scales[axis]))));
            }
        }
    }

    /// The prediction for `axis`, once all the earlier axes of the tile have been observed.
    #[inline(always)]
    pub fn predict<S: Simd>(&self, simd: S, axis: usize) -> Prediction {
        Prediction {
            mean: self.means[axis],
            variance: simd.mul(self.scales, simd.splat(self.variances[axis])),
        }
    }

    /// Takes in the true values of `axis`, in a band of `width` axes.
    #[inline(always)]
    pub fn observe<S: Simd>(&mut self, simd: S, width: usize, axis: usize, values: Ints) {
        let error = simd.sub(simd.to_floats(values), self.means[axis]);
        let factors: &[f32; BAND] = bytemuck::cast_ref(&self.factors[axis]);
        for (mean, &factor) in self.means[axis + 1..width].iter_mut().zip(&factors[axis + 1..width]) {
            *mean = simd.fused(error, simd.splat(factor), *mean);
        }
        let surprise = simd.mul(simd.mul(error, error), simd.splat(1.0 / self.variances[axis]));
        let rate = (1.0 / (SCALE_PRIOR_AXES + 1.0 + axis as f32)).max(SCALE_RATE_MIN);
        self.scales = simd.fused(simd.sub(surprise, self.scales), simd.splat(rate), self.scales);
        self.surprises = simd.add(self.surprises, surprise);
    }

    /// Learns from a whole tile that has been observed, and gets ready for the next. `rows` are its sixteen rows, from
    /// the band's first axis on, each `stride` after the last.
    #[inline(always)]
    pub fn learn<S: Simd>(&mut self, simd: S, width: usize, rows: &[i32], stride: usize) {
        self.add_products(simd, width, rows, stride);
        if self.rows_seen < REFIT_ROWS || self.rows_seen.is_multiple_of(REFIT_ROWS) {
            self.refit(simd, width);
        }
        self.means[..width].fill(Floats::default());
        (self.scales, self.surprises) = (simd.splat(1.0), Floats::default());
    }

    /// Adds a tile to the covariance.
    #[inline(always)]
    fn add_products<S: Simd>(&mut self, simd: S, width: usize, rows: &[i32], stride: usize) {
        let limit = simd.splat(INFLUENCE_MAX * width as f32);
        let weights = simd.div(limit, simd.min(simd.max(self.surprises, limit), simd.splat(1e20)));
        let (mut plain, mut weighted) = ([Row::default(); LANES], [Row::default(); LANES]);
        for lane in 0..LANES {
            let row: &[f32] = bytemuck::cast_slice(&rows[lane * stride..][..width]);
            for half in 0..width.div_ceil(LANES) {
                plain[lane][half] = simd.to_floats(simd.load(&row[half * LANES..]).as_ints());
                weighted[lane][half] = simd.mul(plain[lane][half], simd.splat(weights.0[lane]));
            }
        }
        for half in 0..width.div_ceil(LANES) {
            // Enough sums at a time to keep the multipliers busy, but no more than fit the registers.
            let (axes, count) = (width.min((half + 1) * LANES), if S::QUERIES >= 4 { 8 } else { 4 });
            for first in (0..axes.next_multiple_of(8)).step_by(count) {
                let mut sums = [Floats::default(); 8];
                for (plain, weighted) in plain.iter().zip(&weighted) {
                    let plain: &[f32; BAND] = bytemuck::cast_ref(plain);
                    for (sum, &value) in sums.iter_mut().zip(&plain[first..first + count]) {
                        *sum = simd.fused(weighted[half], simd.splat(value), *sum);
                    }
                }
                for (products, sum) in self.products[first..first + count].iter_mut().zip(sums) {
                    products[half] = simd.add(products[half], sum);
                }
            }
        }
        self.weight += LANES as f32;
        self.rows_seen += LANES;
    }

    /// Factors the covariance by Gaussian elimination, and then lets the past fade.
    #[inline(always)]
    fn refit<S: Simd>(&mut self, simd: S, width: usize) {
        let doubt = PRIOR_ROWS / self.rows_seen as f32;
        // The constant part covers the rounding errors of the elimination.
        let inflation = doubt * doubt + 1e-5;
        let mut floors = [0.0; BAND];
        for (axis, floor) in floors[..width].iter_mut().enumerate() {
            for half in 0..2 {
                self.factors[axis][half] = simd.mul(self.products[axis][half], simd.splat(1.0 / self.weight));
            }
            *floor = self.factors[axis][axis / LANES].0[axis % LANES] * inflation + VARIANCE_FLOOR;
        }
        for axis in 0..width {
            let pivot = self.factors[axis];
            let covariances: &[f32; BAND] = bytemuck::cast_ref(&pivot);
            self.variances[axis] = (covariances[axis] + floors[axis]).max(floors[axis]);
            let inverse = simd.splat(1.0 / self.variances[axis]);
            let factors = [simd.mul(pivot[0], inverse), simd.mul(pivot[1], inverse)];
            for (later, &covariance) in
                self.factors[axis + 1..width].iter_mut().zip(&covariances[axis + 1..width])
            {
                for half in 0..2 {
                    later[half] = simd.fused(factors[half], simd.splat(-covariance), later[half]);
                }
            }
            self.factors[axis] = factors;
        }
        if self.rows_seen >= REFIT_ROWS {
            self.weight *= MEMORY;
            for products in self.products[..width].as_flattened_mut() {
                // The small addition keeps the sums of a constant axis from fading into slow subnormal numbers.
                *products = simd.fused(*products, simd.splat(MEMORY), simd.splat(1e-6));
            }
        }
    }
}
