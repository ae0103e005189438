//! Ranking the few distances of one list by comparing each with all.
//!
//! That takes more comparisons than a sort or a selection, but sixteen go at a time and no branch depends on any.

use kestrel_search::simd::{Ints, LANES, Lanes, Simd};

/// The most distances that are ranked in this way.
const COUNT_MAX: usize = 4 * LANES;

/// Some float32 distances, none of them negative. Their bits order as they do.
#[derive(Default)]
pub struct FewDistances {
    bits: [Ints; COUNT_MAX / LANES],
    /// For each, how many are less.
    ranks: [Ints; COUNT_MAX / LANES],
    count: usize,
}

impl FewDistances {
    /// Ranks the bits of a list's `own` distances, followed by some `others`. `None` if they are too many.
    #[inline(always)]
    pub fn rank<S: Simd>(
        &mut self,
        simd: S,
        own: &[u32],
        others: impl ExactSizeIterator<Item = u32>,
    ) -> Option<&Self> {
        self.count = Some(own.len() + others.len()).filter(|&count| count <= COUNT_MAX)?;
        let (first, rest) = bytemuck::cast_slice_mut::<_, u32>(&mut self.bits).split_at_mut(own.len());
        first.copy_from_slice(own);
        rest.iter_mut().zip(others).for_each(|(bits, other)| *bits = other);
        let all = &bytemuck::cast_slice::<_, i32>(&self.bits)[..self.count];
        for (ranks, &bits) in self.ranks.iter_mut().zip(&self.bits).take(self.count.div_ceil(LANES)) {
            let mut less = Ints::default();
            for &other in all {
                // Neither has its top bit set, so the difference cannot overflow.
                let Lanes(differences) = simd.sub_ints(simd.splat_int(other), bits);
                less = simd.sub_ints(less, Lanes(differences.map(|difference| difference >> 31)));
            }
            *ranks = less;
        }
        Some(self)
    }

    /// The bits of each, in the order in which they were given.
    #[inline(always)]
    pub fn bits(&self) -> &[u32] {
        &bytemuck::cast_slice(&self.bits)[..self.count]
    }

    #[inline(always)]
    fn ranks(&self) -> &[u32] {
        &bytemuck::cast_slice(&self.ranks)[..self.count]
    }

    /// The place of each in ascending order. `None` if any two are equal, since such a pair adds nothing to the sum of the ranks.
    #[inline(always)]
    pub fn places(&self) -> Option<&[u32]> {
        let pairs = self.count * self.count.saturating_sub(1) / 2;
        (self.ranks().iter().sum::<u32>() as usize == pairs).then(|| self.ranks())
    }

    /// The bits of the one that has so many before it in ascending order. It is the greatest that no more are less than.
    #[inline(always)]
    pub fn nth(&self, place: usize) -> u32 {
        let each = self.bits().iter().zip(self.ranks());
        each.fold(0, |most, (&bits, &rank)| most.max(bits * u32::from(rank <= place as u32)))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_search::Kernel;
    use kestrel_search::simd::with_simd;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn bits() -> impl Strategy<Value = u32> {
        let last = f32::INFINITY.to_bits();
        prop_oneof![1 => 0..2u32, 1 => last - 1..=last, 30 => 0..last]
    }

    proptest! {
        /// One value ranks several lists in turn, so each finds what a longer one has left behind.
        #[test]
        fn ranks_agree_with_a_sort(lists in vec((vec(bits(), 0..40), vec(bits(), 0..30)), 1..4)) {
            for kernel in Kernel::available() {
                let mut few = FewDistances::default();
                for (own, others) in &lists {
                    let all = [&own[..], others].concat();
                    let ranked = with_simd!(kernel, simd => few.rank(simd, own, others.iter().copied()));
                    prop_assert_eq!(ranked.is_some(), all.len() <= COUNT_MAX);
                    let (Some(ranked), mut sorted) = (ranked, all.clone()) else { continue };
                    sorted.sort_unstable();
                    prop_assert_eq!(&Vec::from_iter((0..all.len()).map(|place| ranked.nth(place))), &sorted);
                    let found = ranked.places().map(|places| places.iter().map(|&place| sorted[place as usize]).collect());
                    prop_assert_eq!(found, sorted.is_sorted_by(|a, b| a < b).then_some(all));
                }
            }
        }
    }
}
