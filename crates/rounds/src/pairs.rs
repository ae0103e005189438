//! Finding, among all of a segment's pairs with other regions, those of one part.
//!
//! Sorting the pairs by part would hold them twice, so every part looks through them all. It reads only a *tag* of each,
//! which is the leading byte of its position.

use rayon::prelude::*;

/// Pairs that each begin with a position.
pub struct Pairs<'a> {
    pairs: &'a [[u32; 2]],
    /// The low bits that a position loses to become a tag.
    shift: u32,
    /// The last block is padded with zeros.
    tags: Vec<[u8; 64]>,
}

impl<'a> Pairs<'a> {
    /// Tags the pairs of one source.
    pub fn new(pairs: &'a [[u32; 2]]) -> Self {
        let shift = 24u32.saturating_sub(pairs.iter().fold(0, |all, pair| all | pair[0]).leading_zeros());
        let tag = |pairs: &[[u32; 2]]| {
            let mut tags = [0; 64];
            tags.iter_mut().zip(pairs).for_each(|(tag, pair)| *tag = (pair[0] >> shift) as u8);
            tags
        };
        Self { pairs, shift, tags: pairs.chunks(64).map(tag).collect() }
    }

    /// Tags those of several, side by side.
    pub fn of_each(sources: impl Iterator<Item = &'a Vec<[u32; 2]>>) -> Vec<Self> {
        Vec::from_iter(sources).into_par_iter().map(|pairs| Self::new(pairs)).collect()
    }

    /// The position of the pair at this place.
    #[inline]
    pub fn position(&self, place: u32) -> u32 {
        self.pairs[place as usize][0]
    }

    /// The places, ascending, of the pairs whose positions are from `first` to `last`.
    pub fn places(&self, first: u32, last: u32) -> Vec<u32> {
        let [low, high] = [first, last].map(|position| (position >> self.shift).min(255) as u8);
        let mut places = Vec::new();
        for (tags, start) in self.tags.iter().zip((0u32..).step_by(64)) {
            let mut flags = [0; 64];
            flags
                .iter_mut()
                .zip(tags)
                .for_each(|(flag, tag)| *flag = u8::from(tag.wrapping_sub(low) <= high - low));
            let words: [u64; 8] = bytemuck::cast(flags);
            // The product gathers the lowest bits of eight bytes in its top byte.
            let bits = |word: &u64| word.wrapping_mul(0x0102_0408_1020_4080) >> 56;
            let mut mask = words.iter().rev().fold(0, |mask, word| mask << 8 | bits(word));
            while mask != 0 {
                places.push(start + mask.trailing_zeros());
                mask &= mask - 1;
            }
        }
        places.retain(|&place| {
            self.pairs.get(place as usize).is_some_and(|pair| (first..=last).contains(&pair[0]))
        });
        places
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The range is drawn at a scale of its own, so it may lie within one tag, or beyond them all.
        #[test]
        fn a_range_gets_exactly_its_pairs(positions in vec(any::<u32>(), 0..300), ends: [u32; 2], shift in 1..31u32, lean in 0..3u32) {
            let pairs = Vec::from_iter(positions.iter().map(|position| [position >> shift, 7]));
            let [first, last] = [ends[0].min(ends[1]), ends[0].max(ends[1])].map(|end| end >> (shift + lean - 1));
            let expected = (0..).zip(&pairs).filter(|(_, pair)| (first..=last).contains(&pair[0]));
            prop_assert_eq!(Pairs::new(&pairs).places(first, last), Vec::from_iter(expected.map(|(place, _)| place)));
        }
    }
}
