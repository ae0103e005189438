//! The bits that take a sketch to a finer one. Each coordinate is a *number* in a range that the reader knows.
//!
//! Those numbers are as good as random, unless the vector nearly repeats the one before it. So a vector that has the
//! same ranges as that one begins with a flag, and may then be told by its differences from it.

use kestrel_search::simd::widely;

use crate::bits::{BitReader, BitWriter, FIELD_BITS_MAX, bit_length, fold_sign, unfold_sign};
use crate::sketch::Grid;

/// The bits that tell the width of a near duplicate's differences.
const WIDTH_BITS: u32 = 5;

/// One vector's fields.
#[derive(Default)]
struct Fields {
    /// The first number of each coordinate's range.
    starts: Vec<i32>,
    /// The bits that tell the numbers of each range apart.
    widths: Vec<u32>,
    numbers: Vec<i32>,
}

impl Fields {
    /// Takes the start and the width of each coordinate's `range`.
    #[inline(always)]
    fn set_ranges(&mut self, vector: &[f32], range: impl Fn(f32) -> (i32, u32)) {
        let dim = vector.len();
        if self.numbers.len() != dim {
            *self = Self { starts: vec![0; dim], widths: vec![0; dim], numbers: vec![0; dim] };
        }
        for ((start, width), &x) in self.starts.iter_mut().zip(&mut self.widths).zip(vector) {
            (*start, *width) = range(x);
        }
    }

    #[inline(always)]
    fn write(&self, last: &Self, out: &mut BitWriter) {
        out.reserve(32 * self.numbers.len() + 1);
        if self.starts == last.starts {
            let both = self.numbers.iter().zip(&last.numbers);
            let differences = both.map(|(number, &last)| fold_sign(number.wrapping_sub(last).into()));
            let width = bit_length(differences.clone().fold(0, |all, difference| all | difference));
            let is_shorter = WIDTH_BITS + width * (self.numbers.len() as u32) < self.widths.iter().sum();
            out.put(is_shorter.into(), 1);
            if is_shorter {
                out.put(width.into(), WIDTH_BITS);
                return out.put_all(differences.map(|difference| (difference, width)));
            }
        }
        let joined = match self.width_max() {
            width if 8 * width <= FIELD_BITS_MAX => self.put_joined::<8>(0, out),
            width if 2 * width <= FIELD_BITS_MAX => self.put_joined::<2>(0, out),
            _ => 0,
        };
        self.put_joined::<1>(joined, out);
    }

    #[inline(always)]
    fn width_max(&self) -> u32 {
        self.widths.iter().fold(0, |most, &width| most.max(width))
    }

    /// Writes the numbers from `first` on, `N` in one step, while so many are left. Returns where it stopped.
    #[inline(always)]
    fn put_joined<const N: usize>(&self, first: usize, out: &mut BitWriter) -> usize {
        let (numbers, rest) = self.numbers[first..].as_chunks::<N>();
        let ranges =
            self.starts[first..].as_chunks::<N>().0.iter().zip(self.widths[first..].as_chunks::<N>().0);
        out.put_all(numbers.iter().zip(ranges).map(|(numbers, (starts, widths))| {
            (0..N).fold((0, 0), |(bits, width), at| {
                (bits | u64::from(numbers[at].wrapping_sub(starts[at]) as u32) << width, width + widths[at])
            })
        }));
        self.numbers.len() - rest.len()
    }

    /// Undoes [`Self::put_joined`].
    #[inline(always)]
    fn take_joined<const N: usize>(&mut self, first: usize, input: &mut BitReader) -> Option<usize> {
        let (count, (numbers, rest)) = (self.numbers.len(), self.numbers[first..].as_chunks_mut::<N>());
        let ranges =
            self.starts[first..].as_chunks::<N>().0.iter().zip(self.widths[first..].as_chunks::<N>().0);
        for (numbers, (starts, widths)) in numbers.iter_mut().zip(ranges) {
            let mut bits = input.peek()?;
            for at in 0..N {
                numbers[at] = starts[at].wrapping_add((bits & ((1 << widths[at]) - 1)) as i32);
                bits >>= widths[at];
            }
            input.skip(widths.iter().sum());
        }
        Some(count - rest.len())
    }

    /// Reads the numbers, once the ranges are set.
    #[inline(always)]
    fn read(&mut self, last: &Self, input: &mut BitReader) -> Option<()> {
        if self.starts == last.starts && input.take(1)? == 1 {
            let width = input.take(WIDTH_BITS)? as u32;
            for (number, last) in self.numbers.iter_mut().zip(&last.numbers) {
                *number = last.wrapping_add(unfold_sign(input.take(width)?) as i32);
            }
        } else {
            let joined = match self.width_max() {
                width if 8 * width <= FIELD_BITS_MAX => self.take_joined::<8>(0, input)?,
                width if 2 * width <= FIELD_BITS_MAX => self.take_joined::<2>(0, input)?,
                _ => 0,
            };
            self.take_joined::<1>(joined, input)?;
        }
        input.peek().map(drop)
    }
}

/// Writes each coordinate's `number`, which lies in a `range` that has a start and a width in bits.
/// The arithmetic has loops of its own, which unlike the bits' can be vectorised.
#[inline(always)]
pub fn write_fields<'a>(
    vectors: impl Iterator<Item = (&'a [f32], Grid)>,
    range: impl Fn(Grid, f32) -> (i32, u32),
    number: impl Fn(Grid, f32) -> i32,
) -> Vec<u8> {
    let (mut out, mut fields, mut last) = (BitWriter::default(), Fields::default(), Fields::default());
    widely(
        #[inline(always)]
        move || {
            for (vector, grid) in vectors {
                fields.set_ranges(vector, |x| range(grid, x));
                fields.numbers.iter_mut().zip(vector).for_each(|(field, &x)| *field = number(grid, x));
                fields.write(&last, &mut out);
                std::mem::swap(&mut fields, &mut last);
            }
            out.finish()
        },
    )
}

/// Undoes [`write_fields`], and replaces each coordinate by the `value` of its number.
#[inline(always)]
pub fn read_fields<'a>(
    bytes: &[u8],
    centres: impl Iterator<Item = (&'a mut [f32], Grid)>,
    range: impl Fn(Grid, f32) -> (i32, u32),
    value: impl Fn(Grid, i32) -> f32,
) -> Option<()> {
    widely(
        #[inline(always)]
        || {
            let (mut input, mut fields, mut last) =
                (BitReader::new(bytes), Fields::default(), Fields::default());
            for (centre, grid) in centres {
                fields.set_ranges(centre, |x| range(grid, x));
                fields.read(&last, &mut input)?;
                centre.iter_mut().zip(&fields.numbers).for_each(|(x, &number)| *x = value(grid, number));
                std::mem::swap(&mut fields, &mut last);
            }
            Some(())
        },
    )
}
