//! Lossless packing of vectors that lie near each other.
//!
//! Each axis gets a fine grid whose step is a power of two. A value is then its cell, which [`crate::cells`] predicts, and
//! its rank among the floats of that cell, which is as good as random. Unlike an offset between bit patterns, this does
//! not pay 31 bits wherever a range spans zero. Near duplicates are taken out first: see [`crate::twins`].

use kestrel_search::simd::{Floats, Ints, LANES, Simd};

use crate::bits::{BitReader, BitWriter, LANE_BITS_MAX};
use crate::cells::{put_cells, take_cells};
use crate::floats::{Extent, FRACTION_BITS, exponent_of, power_of_two};
use crate::twins::{self, Extracted};

/// The range of an axis is cut into 2^this cells or more, so that a distant outlier leaves the other values many.
const RANGE_BITS: i32 = 15;
/// Cells are numbered below 2^23, as [`put_cells`] likes.
const CELL_BITS: u32 = 23;
/// No step is less than the least normal float, so that every step's inverse is a float too.
const EXPONENT_MIN: i32 = -126;

/// Encodes finite vectors, in no more bytes than they have. The caller stores their number. Turns -0.0 into 0.0, which
/// changes no distance.
pub fn pack<'a>(dim: usize, vectors: impl Iterator<Item = &'a [f32]>) -> Vec<u8> {
    let mut coords = Vec::with_capacity(vectors.size_hint().0 * dim);
    vectors.for_each(|vector| coords.extend_from_slice(vector));
    pack_rows(dim, &coords)
}

/// Fills `coords`, whose length says how many vectors were packed. `None` if the bytes are malformed.
pub fn unpack(bytes: &[u8], dim: usize, coords: &mut [f32]) -> Option<()> {
    if bytes.len() == size_of_val(coords) {
        coords.iter_mut().zip(bytes.as_chunks().0).for_each(|(x, &bytes)| *x = f32::from_le_bytes(bytes));
        return Some(());
    }
    compiled_for!(simd, dim => decode(simd, &mut BitReader::new(bytes), dim, coords))
}

/// Kept apart from [`pack`], so that it is not compiled again for each type of iterator.
fn pack_rows(dim: usize, coords: &[f32]) -> Vec<u8> {
    let packed = compiled_for!(simd, dim => encode(simd, dim, coords));
    if packed.len() < size_of_val(coords) {
        packed
    } else {
        coords.iter().flat_map(|x| (x + 0.0).to_le_bytes()).collect()
    }
}

#[inline(always)]
fn encode<S: Simd>(simd: S, dim: usize, coords: &[f32]) -> Vec<u8> {
    if coords.is_empty() {
        return Vec::new();
    }
    let (mut out, extent) = (BitWriter::default(), Extent::of(simd, dim, coords));
    let exponents: Vec<i32> = (0..dim).map(|axis| step_exponent(&extent, axis)).collect();
    out.reserve(5 + 8 * dim);
    out.put(extent.zero_bits.into(), 5);
    out.put_all(exponents.iter().map(|exponent| ((exponent - EXPONENT_MIN) as u64, 8)));
    let twins = twins::find(dim, coords, &extent);
    let mut coords = twins::extract(simd, dim, coords, &twins, extent.zero_bits, &mut out);

    // Each value makes way for its cell.
    let (grid, length) = (Grid::new(&exponents, extent.zero_bits), coords.len());
    let mut ranks = BitWriter::default();
    ranks.reserve(32 * length);
    for (group, values) in coords.chunks_mut(LANES).enumerate() {
        let (loaded, first_axis) = (simd.load(values), group * LANES % dim);
        let cells = grid.cells(simd, first_axis, loaded);
        let (starts, widths) = grid.floats_in(simd, first_axis, cells);
        let loaded = loaded.as_ints();
        put_wide(
            simd,
            lanes!(lane => ((loaded.0[lane] ^ starts.0[lane]) & i32::MAX) >> grid.zero_bits),
            widths,
            &mut ranks,
        );
        store(cells, values);
    }
    put_cells(dim, bytemuck::cast_slice(&coords), &mut out);
    out.append(ranks);
    out.finish()
}

#[inline(always)]
fn decode<S: Simd>(simd: S, input: &mut BitReader, dim: usize, coords: &mut [f32]) -> Option<()> {
    let zero_bits = input.take(5)? as u32;
    let exponents: Vec<i32> =
        (0..dim).map(|_| Some(input.take(8)? as i32 + EXPONENT_MIN)).collect::<Option<_>>()?;
    let extracted = Extracted::read(simd, input, dim, coords.len() / dim)?;

    let (grid, length) = (Grid::new(&exponents, zero_bits), coords.len() - extracted.twins.len() * dim);
    take_cells(input, dim, bytemuck::cast_slice_mut(&mut coords[..length]))?;
    input.align();
    for (group, values) in coords[..length].chunks_mut(LANES).enumerate() {
        let (starts, widths) = grid.floats_in(simd, group * LANES % dim, simd.load(values).as_ints());
        let ranks = take_wide(simd, widths, input)?;
        store(lanes!(lane => starts.0[lane] | ranks.0[lane] << zero_bits), values);
    }
    extracted.insert(dim, coords, zero_bits);
    Some(())
}

/// The step is no finer than the values are spaced, so that the edges of every used cell are values that could occur.
fn step_exponent(extent: &Extent, axis: usize) -> i32 {
    let (low, high) = (f64::from(extent.lows[axis]), f64::from(extent.highs[axis]));
    let digits = CELL_BITS.min(f32::MANTISSA_DIGITS - extent.zero_bits) as i32;
    let finest = exponent_of(low.abs().max(high.abs())) + 1 - digits;
    (exponent_of(high - low) - RANGE_BITS).max(finest).max(EXPONENT_MIN)
}

/// The grids of all axes. Cell `±c` holds the values of that sign whose magnitudes lie in `[c - 1, c) * step`, and cell 0
/// holds zero alone, which is common in sparse vectors. Its methods take sixteen consecutive values of a row-major matrix.
struct Grid {
    /// The step of each axis, and then of the first sixteen again.
    steps: Vec<f32>,
    /// Their inverses.
    scales: Vec<f32>,
    zero_bits: u32,
}

impl Grid {
    fn new(exponents: &[i32], zero_bits: u32) -> Self {
        let repeated = exponents.iter().cycle().take(exponents.len() + LANES);
        let (steps, scales) =
            repeated.map(|&power| (power_of_two(power) as f32, power_of_two(-power) as f32)).unzip();
        Self { steps, scales, zero_bits }
    }

    #[inline(always)]
    fn cells<S: Simd>(&self, simd: S, first_axis: usize, values: Floats) -> Ints {
        let bits = values.as_ints();
        let magnitudes = lanes!(lane => bits.0[lane] & i32::MAX);
        // The product is exact unless it underflows, and then it truncates to zero all the same.
        let steps =
            simd.truncate(simd.mul(magnitudes.as_floats(), simd.load(&self.scales[first_axis..][..LANES])));
        lanes!(lane => {
            let (cell, sign) = (steps.0[lane] + magnitudes.0[lane].min(1), bits.0[lane] >> 31);
            (cell ^ sign) - sign
        })
    }

    /// For each cell, the bits of the float at its edge nearest to zero, and how many bits tell its floats apart. A cell lies
    /// within one binade and starts at a multiple of its length, unless it starts at zero, so these are the low bits.
    #[inline(always)]
    fn floats_in<S: Simd>(&self, simd: S, first_axis: usize, cells: Ints) -> (Ints, Ints) {
        let before = lanes!(lane => (cells.0[lane].wrapping_abs().wrapping_sub(1)).max(0));
        let multiples = simd.to_floats(before);
        let edges = simd.mul(multiples, simd.load(&self.steps[first_axis..][..LANES])).as_ints();
        let multiples = multiples.as_ints();
        let widths = lanes!(lane => {
            let doublings = (multiples.0[lane] >> FRACTION_BITS) - 127;
            let width = (FRACTION_BITS as i32 - doublings).min(31) - self.zero_bits as i32;
            width.max(0) & -i32::from(cells.0[lane] != 0)
        });
        (lanes!(lane => edges.0[lane] | cells.0[lane] & i32::MIN), widths)
    }
}

/// [`BitWriter::put_lanes`], for widths up to 31.
#[inline(always)]
fn put_wide<S: Simd>(simd: S, mut values: Ints, mut widths: Ints, out: &mut BitWriter) {
    while simd.at_most(simd.splat_int(1), widths) != 0 {
        let taken = simd.min_ints(widths, simd.splat_int(LANE_BITS_MAX as i32));
        out.put_lanes(lanes!(lane => values.0[lane] & ((1 << LANE_BITS_MAX) - 1)), taken);
        (values, widths) = (lanes!(lane => values.0[lane] >> LANE_BITS_MAX), simd.sub_ints(widths, taken));
    }
}

#[inline(always)]
fn take_wide<S: Simd>(simd: S, mut widths: Ints, input: &mut BitReader) -> Option<Ints> {
    let (mut values, mut shift) = (Ints::default(), 0);
    while simd.at_most(simd.splat_int(1), widths) != 0 {
        let taken = simd.min_ints(widths, simd.splat_int(LANE_BITS_MAX as i32));
        let more = input.take_lanes(taken)?;
        (values, widths) =
            (lanes!(lane => values.0[lane] | more.0[lane] << shift), simd.sub_ints(widths, taken));
        shift += LANE_BITS_MAX;
    }
    Some(values)
}

/// Copies as many lanes as `out` has room for.
#[inline(always)]
fn store(lanes: Ints, out: &mut [f32]) {
    match out.first_chunk_mut() {
        Some(whole) => *whole = lanes.as_floats().0,
        None => out.copy_from_slice(&lanes.as_floats().0[..out.len()]),
    }
}

#[cfg(test)]
mod tests {
    use kestrel_search::simd::Portable;
    use kestrel_search::{Kernel, vectorised, with_simd};
    use proptest::prelude::*;

    use super::*;
    use crate::floats::{float, rank};
    use crate::testing::{Random, damaged};

    fn round_trip(dim: usize, coords: &[f32]) -> (Vec<f32>, usize) {
        let bytes = pack(dim, coords.chunks_exact(dim));
        let mut back = vec![f32::NAN; coords.len()];
        unpack(&bytes, dim, &mut back).unwrap();
        (back, bytes.len())
    }

    fn any_finite() -> impl Strategy<Value = f32> {
        use proptest::num::f32::{NEGATIVE, NORMAL, POSITIVE, SUBNORMAL, ZERO};
        prop_oneof![
            POSITIVE | NEGATIVE | NORMAL | SUBNORMAL | ZERO,
            prop::sample::select(vec![f32::MAX, f32::MIN, 1.0, -1.0, f32::MIN_POSITIVE]),
        ]
    }

    proptest! {
        #[test]
        fn any_values_come_back(dim in 1..5usize, mut coords in prop::collection::vec(any_finite(), 0..900)) {
            coords.truncate(coords.len() / dim * dim);
            prop_assert_eq!(round_trip(dim, &coords).0, coords);
        }

        #[test]
        fn close_values_come_back(
            centre in any_finite(),
            shift in 0..31u32,
            offsets in prop::collection::vec(any::<i32>(), 1..300),
        ) {
            let near = |offset: &i32| rank(centre).saturating_add(offset >> shift);
            let limit = rank(f32::MAX);
            let coords: Vec<_> = offsets.iter().map(|offset| float(near(offset).clamp(-limit, limit))).collect();
            prop_assert_eq!(round_trip(1, &coords).0, coords);
        }

        #[test]
        fn near_duplicates_and_short_significands_come_back(
            dim in prop_oneof![1..70usize, Just(24)],
            zero_bits in prop_oneof![Just(0), 0..24u32],
            values in prop::collection::vec(prop_oneof![9 => -2.0..2.0f32, 1 => any_finite()], 70..1500),
            copies in prop::collection::vec((any::<usize>(), any::<usize>(), 0..20u32), 0..60),
        ) {
            let mut rows: Vec<Vec<f32>> = values.chunks_exact(dim).map(<[f32]>::to_vec).collect();
            for (from, to, changed_bits) in copies {
                let nudge = |x: &f32| f32::from_bits(x.to_bits() ^ (to as u32 & ((1 << changed_bits) - 1)));
                rows.insert(to % (rows.len() + 1), rows[from % rows.len()].iter().map(nudge).collect());
            }
            let coords: Vec<_> = rows.concat().iter().map(|&x| shortened(x, zero_bits)).collect();
            // The plain form must not hide a fault of the packed one.
            let mut back = vec![f32::NAN; coords.len()];
            decode(Portable, &mut BitReader::new(&encode(Portable, dim, &coords)), dim, &mut back).unwrap();
            prop_assert_eq!(&back, &coords);
            let (back, bytes) = round_trip(dim, &coords);
            prop_assert!(bytes <= 4 * coords.len());
            prop_assert_eq!(back, coords);
        }

        #[test]
        fn noise_never_panics(
            bytes in prop::collection::vec(any::<u8>(), 0..200),
            changes in prop::collection::vec((prop_oneof![0..60usize, any::<usize>()], any::<u8>()), 1..6),
        ) {
            unpack(&bytes, 3, &mut [0.0; 30]);
            let coords = Random::new(1).flat_cloud(70, 5, 2, 0.01).repeat(2);
            unpack(&damaged(pack(5, coords.chunks(5)), &changes), 5, &mut [0.0; 700]);
        }
    }

    fn shortened(x: f32, zero_bits: u32) -> f32 {
        f32::from_bits(x.to_bits() >> zero_bits << zero_bits)
    }

    fn bits_per_value(dim: usize, coords: &[f32]) -> f64 {
        let (back, bytes) = round_trip(dim, coords);
        assert_eq!(back, coords);
        8.0 * bytes as f64 / coords.len() as f64
    }

    #[test]
    fn each_kind_of_structure_saves_bits() {
        let mut random = Random::new(2);
        let noise = random.flat_cloud(2000, 24, 0, 1.0);
        let changed = |change: &dyn Fn(f32) -> f32| noise.iter().map(|&x| change(x)).collect::<Vec<_>>();
        // A standard normal float32 holds 26.5 bits.
        assert!(bits_per_value(24, &noise) < 26.8);
        assert!(bits_per_value(24, &random.flat_cloud(2000, 24, 6, 0.01)) < 23.0);
        assert!(bits_per_value(24, &changed(&|x| x + 1000.0)) < 17.5);
        assert!(bits_per_value(24, &changed(&|x| shortened(x, 16))) < 11.5);
        assert!(bits_per_value(24, &changed(&|x| x.max(0.0))) < 23.5);
        let twins = changed(&|x| f32::from_bits(x.to_bits() ^ u32::from(x.to_bits() % 10 == 0)));
        assert!(bits_per_value(24, &[&noise[..], &twins].concat()) < 16.0);
    }

    #[test]
    fn an_outlier_spoils_little() {
        for (factor, bits_max) in [(1e3, 27.3), (1e30, 32.0)] {
            let mut coords = Random::new(3).flat_cloud(2000, 24, 0, 1.0);
            coords[2400..2424].iter_mut().for_each(|x| *x *= factor);
            assert!(bits_per_value(24, &coords) <= bits_max);
        }
    }

    #[test]
    fn the_most_dimensions_shrink_too() {
        assert!(bits_per_value(4096, &Random::new(4).flat_cloud(100, 4096, 0, 1.0)) < 27.8);
    }

    /// The checksum holds the processors that are not at hand to the same bytes. It changes with the format.
    #[test]
    fn every_processor_writes_the_same_bytes() {
        let coords = Random::new(5).flat_cloud(300, 40, 5, 0.01).repeat(2);
        for kernel in Kernel::available() {
            let bytes = with_simd!(kernel, simd => vectorised!(simd, encode(simd, 40, &coords)));
            let checksum =
                bytes.iter().fold(0u32, |sum, &byte| sum.wrapping_mul(31).wrapping_add(byte.into()));
            assert_eq!(checksum, 208_919_432, "{kernel:?}");
        }
    }
}
