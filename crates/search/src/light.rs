//! Light copies: an index of rounded vectors, which can rule points out for the index that it was made from, its *owner*.
//!
//! A copy has the owner's positions and patches. In place of each vector `y` it has a *centre* `c(y)`, and each patch has
//! a *blur* `E` with `d(y, c(y)) ≤ E`. Here `d` is the true distance, `δ` the root of the contract's sum, which is within
//! a factor `1 ± ε` of it, and `U` is [`ROUND_UP`](crate::ROUND_UP), which is over `1 + 1,000 ε`.
//!
//! **The bound.** For any vector `s`, let `least(s, y) = δ(s, c(y)) / U − E`. By the triangle inequality,
//!
//! ```text
//!     δ(s, y)  ≥  (1 − ε) (d(s, c(y)) − E)  ≥  (1 − 2ε) δ(s, c(y)) − E  ≥  least(s, y).
//! ```
//!
//! **A join in the copy finds all that one in the owner does.** It gives `least` to [`Ball::matches`](crate::Ball::matches)
//! in place of the distance, and a point that matches at one distance matches at any shorter one.
//!
//! **Leads give the owner's own lists.** For an entry `x`, [`Index::scout`] chooses a *horizon* `h`, and lists every other
//! entry `y` with `least(c(x), y) ≤ (h + E) U`, where `E` is the blur at `x`. If `δ(x, y) ≤ h`, then `δ(c(x), y)` is at most
//! that too, so `y` is listed. [`Index::sift`] ranks the listed points by the contract. If the k-th lies within `h`, every
//! point that comes before it or ties with it was listed, so the list is right. Otherwise the owner searches for `x` itself.
//! So any horizon is safe, and the scout takes one just beyond the k-th nearest centre.
//!
//! Both rest on two things that [`Index::light`] keeps true. Entries whose centres are equal stay apart, although an
//! ordinary index would take them for copies. And each frame is fitted anew, since its margin holds only for vectors inside it.

use std::ops::Range;

use rayon::prelude::*;

use crate::index::matrix;
use crate::layout::Matrix;
use crate::patch::{Patch, REPEATED};
use crate::query::{Partners, Wanted};
use crate::simd::{Simd, vectorised, with_simd};
use crate::{Cancelled, Index, Lists, Points};

/// What a light copy does not rule out for some consecutive entries. An *entry* is the first copy of a vector.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Leads {
    /// The position of the first entry.
    pub first: u32,
    /// The length in which horizons are told.
    pub unit: f64,
    /// For each entry, a distance within which no point is missing. Zero marks one that the owner must search for.
    pub horizons: Vec<u32>,
    /// How many leads each entry has.
    pub counts: Vec<u32>,
    /// The leads, end to end. Each entry's are other entries, and ascend.
    pub positions: Vec<u32>,
}

/// A bit for each position whose vector is that of the one before. It is empty if there is none.
pub(crate) struct LaterCopies(Vec<u64>);

impl LaterCopies {
    fn find(points: Matrix, patches: &[Patch]) -> Self {
        let mut bits = Vec::new();
        let positions = patches
            .iter()
            .filter(|patch| patch.has_repeats)
            .flat_map(|patch| patch.positions.clone().skip(1));
        for position in positions.filter(|&position| points.row(position) == points.row(position - 1)) {
            bits.resize(points.len().div_ceil(64), 0);
            bits[position as usize / 64] |= 1 << (position % 64);
        }
        Self(bits)
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    pub fn contains(&self, position: u32) -> bool {
        self.0.get(position as usize / 64).is_some_and(|bits| bits >> (position % 64) & 1 == 1)
    }

    /// The entry of the first copy at this position.
    #[inline(always)]
    pub fn entry(&self, position: u32) -> u32 {
        position | if self.contains(position + 1) { REPEATED } else { 0 }
    }
}

impl Index {
    /// The positions whose vector is that of the position before, ascending.
    pub fn later_copies(&self) -> Vec<u32> {
        let copies = self.later_copy_bits();
        (0..self.points.len() as u32).filter(|&position| copies.contains(position)).collect()
    }

    /// Whether each of these is a position of the index, and the first that has its vector.
    #[inline]
    pub fn are_first_copies(&self, positions: &[u32]) -> bool {
        let copies = self.later_copy_bits();
        positions
            .iter()
            .all(|&position| (position as usize) < self.points.len() && !copies.contains(position))
    }

    #[inline]
    fn later_copy_bits(&self) -> &LaterCopies {
        self.later_copies.get_or_init(|| LaterCopies::find(matrix(&self.points), &self.patches))
    }

    /// The light copy of the index that has this [`Index::skeleton`] and these [`Index::later_copies`]. No vector of that
    /// index may be farther from its row of `centres` than its patch's blur. `None` if these do not fit together.
    ///
    /// Of a copy's searches, only its joins and [`Index::scout`] have a meaning.
    pub fn light(centres: Points, skeleton: &[u8], later_copies: &[u32], blurs: &[f64]) -> Option<Self> {
        let mut index = Self::restore(centres, skeleton)?;
        let is_length = |blur: &f64| (0.0..f64::MAX).contains(blur);
        (index.patches.len() == blurs.len() && blurs.iter().all(is_length)).then_some(())?;
        let (Points { dim, coords, .. }, kernel) = (&index.points, index.kernel);
        index.patches.par_iter_mut().zip(blurs).try_for_each(|(patch, &blur)| {
            let Range { start, end } = patch.positions;
            let centres = Matrix { dim: *dim, coords: &coords[start as usize * dim..end as usize * dim] };
            with_simd!(kernel, simd => vectorised!(simd, patch.frame.refit(simd, centres, blur)));
            let [first, last] = [start, end].map(|edge| later_copies.partition_point(|&copy| copy < edge));
            if patch.has_repeats {
                let mut copies = later_copies[first..last].iter().peekable();
                patch.light_entries = (start..end)
                    .filter(|position| copies.next_if(|&copy| copy == position).is_none())
                    .collect();
            }
            (patch.has_repeats == (first < last) && later_copies.get(first) != Some(&start)).then_some(())
        })?;
        Some(index)
    }

    /// In a light copy: the leads from which its owner can [`sift`](Index::sift) the lists of these positions.
    /// They are the same on every processor. `None` if cancelled.
    pub fn scout(&self, positions: Range<usize>, k: usize, cancelled: Cancelled) -> Option<Vec<Leads>> {
        let (wanted, partners) = (Wanted::new(positions, None), Partners::default());
        let batches = self.own_batches(&wanted, k);
        with_simd!(self.kernel, simd => self.search(&partners, cancelled).scout(simd, &batches, k))
    }

    /// Those rows of [`Index::self_neighbours_in`] that a light copy's leads are enough for. The others are left empty.
    /// `None` if the leads are malformed.
    pub fn sift(&self, positions: Range<usize>, k: usize, leads: &[Leads]) -> Option<Lists> {
        let (mut lists, partners) = (Lists::empty(positions.len(), k), Partners::default());
        let (search, wanted) = (self.search(&partners, &|| false), Wanted::new(positions, None));
        if k > 0 {
            with_simd!(self.kernel, simd => search.sift(simd, leads, self.later_copy_bits(), &wanted, &mut lists))?;
        }
        Some(lists)
    }
}
