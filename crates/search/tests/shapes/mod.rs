//! Data that is hard to search exactly.

use kestrel_search::Points;

pub struct Random(pub u64);

impl Random {
    fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 ^ self.0 >> 29).wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 32
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.bits() as usize % bound
    }

    /// Uniform in [-1, 1].
    fn unit(&mut self) -> f32 {
        self.bits() as i32 as f32 / 2_147_483_648.0
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Shape {
    Noise,
    /// Flat clouds at all angles, so that the sieve reads few words.
    Sheets,
    /// Small whole numbers and both zeros: ties and repeats everywhere.
    Lattice,
    /// Ties with few repeats, at a spacing that no frame's steps divide.
    WideLattice,
    AllEqual,
    Subnormal,
    /// Differences overflow an f32.
    NearMaximum,
    /// Neighbouring floats, far from the origin.
    HugeOffset,
    /// Each point has its own scale, from subnormal to huge.
    MixedScales,
    /// Each coordinate has its own scale.
    MixedColumns,
    /// A cloud with duplicate groups, jitter at several scales, and rare outliers.
    Knots,
}

pub const SHAPES: [Shape; 11] = [
    Shape::Noise,
    Shape::Sheets,
    Shape::Lattice,
    Shape::WideLattice,
    Shape::AllEqual,
    Shape::Subnormal,
    Shape::NearMaximum,
    Shape::HugeOffset,
    Shape::MixedScales,
    Shape::MixedColumns,
    Shape::Knots,
];

impl Shape {
    /// Ids are distinct, in no order, and half of them above 2⁶³.
    pub fn points(self, random: &mut Random, rows: usize, dim: usize) -> Points {
        let spots: Vec<Vec<f32>> = (0..12).map(|_| (0..dim).map(|_| random.unit()).collect()).collect();
        let mut points = Points::with_capacity(dim, rows);
        for row in 0..rows as u64 {
            points.push(row.wrapping_mul(0x9E37_79B9_7F4A_7C15), &self.vector(random, &spots));
        }
        points
    }

    fn vector(self, random: &mut Random, spots: &[Vec<f32>]) -> Vec<f32> {
        let (spot, along, across) = (random.below(4), random.unit(), random.unit());
        let jitter = if random.below(300) == 0 { 1e9 } else { [0.0, 1e-6, 1e-3, 1.0][random.below(4)] };
        let coordinate = |at: usize| {
            let sign = random.unit().signum();
            match self {
                Self::Noise => random.unit(),
                Self::Sheets => {
                    spots[spot][at]
                        + along * spots[4 + spot][at]
                        + across * spots[8 + spot][at]
                        + 1e-3 * random.unit()
                }
                Self::Lattice => sign * random.below(3) as f32,
                Self::WideLattice => {
                    if at < 3 {
                        3.0 * random.below(41) as f32
                    } else {
                        1.0
                    }
                }
                Self::AllEqual => spots[0][at],
                Self::Subnormal => sign * f32::from_bits(random.below(60) as u32),
                Self::NearMaximum => f32::MAX * if spot == 0 { sign } else { random.unit() },
                Self::HugeOffset => f32::from_bits(1e30f32.to_bits() + random.below(50) as u32),
                Self::MixedScales => random.unit() * (f64::from(along) * 137.0 - 10.0).exp2() as f32,
                Self::MixedColumns => random.unit() * (spots[0][at] * 120.0).exp2(),
                Self::Knots => spots[spot][at] + jitter * random.unit(),
            }
        };
        (0..spots[0].len()).map(coordinate).collect()
    }
}
