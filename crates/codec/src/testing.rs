//! Seeded data for this crate's tests, the same on every processor.

/// A xorshift generator.
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1)
    }

    pub fn bits(&mut self) -> u64 {
        self.0 ^= self.0 << 13;
        self.0 ^= self.0 >> 7;
        self.0 ^= self.0 << 17;
        self.0
    }

    /// Close to a standard normal variate: the sum of twelve uniform ones.
    pub fn normal(&mut self) -> f32 {
        (0..12).map(|_| (self.bits() >> 40) as f32 / (1 << 24) as f32).sum::<f32>() - 6.0
    }

    /// Rows that spread by about 1 along each axis within a random flat of `rank` dimensions, and by `noise` outside it.
    pub fn flat_cloud(&mut self, rows: usize, dim: usize, rank: usize, noise: f32) -> Vec<f32> {
        let axes: Vec<f32> = (0..dim * rank).map(|_| self.normal() / (rank as f32).sqrt()).collect();
        let mut coords = Vec::new();
        for _ in 0..rows {
            let place: Vec<f32> = (0..rank).map(|_| self.normal()).collect();
            for axis in 0..dim {
                let within = axes[axis * rank..].iter().zip(&place).map(|(a, b)| a * b).sum::<f32>();
                coords.push(within + noise * self.normal());
            }
        }
        coords
    }
}

/// `bytes` with some of them changed, which gets further into a decoder than pure noise does.
pub fn damaged(mut bytes: Vec<u8>, changes: &[(usize, u8)]) -> Vec<u8> {
    let length = bytes.len();
    changes.iter().for_each(|&(at, byte)| bytes[at % length] = byte);
    bytes
}
