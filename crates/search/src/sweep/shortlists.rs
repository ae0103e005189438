//! What the members of one group have found so far, in the search for their nearest.
//!
//! A candidate is measured in f32 and in units. With `D` its true distance and under 96 dimensions, that *square* is within
//! `2⁻¹⁷ D² + 2⁻¹²⁰` of `D²`, and the contract's sum is far closer. A member holds the *keys* of its k least squares. It has a
//! *limit*, which begins as a guess and falls to [`limit_for`] the k-th. That is over both `D²` and the square of any vector that is
//! no farther than one of those k by the contract. The sweep offers a member every vector whose `D²` is
//! within its limit. One whose square is too is held, as a key or else in the *spill*.
//!
//! So a member whose limit has fallen below its guess holds every vector that can matter. Any other is left to the walk,
//! and so is one that gives up, because it has too many candidates.

use super::cluster::NEVER;
use crate::simd::{Floats, LANES, Lanes, Simd, fold_lanes, specialised};

/// A member gives up once it has been offered so many candidates, and so many more for each neighbour.
const OFFERS_MAX: usize = 1000;
const OFFERS_PER_NEIGHBOUR: usize = 16;

/// The room in a group's spill for each member.
const SPILL_MAX: usize = 8;
/// An offer's keys are fetched so many offers before it is taken.
const KEYS_AHEAD: usize = 8;

/// The limit of a member whose k-th square is this.
#[inline(always)]
pub(super) fn limit_for(square: f32) -> f32 {
    square * (1.0 + 1.0 / (1 << 14) as f32) + 1e-30
}

/// The square of two vectors, given the units in a length of 1.
#[inline(always)]
pub(super) fn square<S: Simd>(simd: S, a: &[f32], b: &[f32], per_length: f32) -> f32 {
    let mut sums = simd.splat(0.0);
    for (a, b) in a.chunks(LANES).zip(b.chunks(LANES)) {
        let offsets = simd.mul(simd.sub(simd.load(a), simd.load(b)), simd.splat(per_length));
        sums = simd.mul_add(offsets, offsets, sums);
    }
    fold_lanes(sums, |a, b| a + b)
}

/// The bits of a square, above an entry. As a float, it orders as those bits do.
#[inline(always)]
fn key(square: f32, entry: u32) -> f64 {
    f64::from_bits(u64::from(square.to_bits()) << 32 | u64::from(entry))
}

#[inline(always)]
fn square_of(key: f64) -> f32 {
    f32::from_bits((key.to_bits() >> 32) as u32)
}

#[inline(always)]
pub(super) fn entry_of(key: f64) -> u32 {
    key.to_bits() as u32
}

/// A vector for a member of a group.
#[derive(Clone, Copy, Default)]
pub(super) struct Offer {
    pub member: u16,
    pub square: f32,
    pub entry: u32,
}

pub(super) struct Shortlists<'a> {
    k: usize,
    /// Each member's `k` keys, ascending. They lie together, so that offers to one group touch few pages.
    keys: &'a mut [f64],
    /// [`NEVER`] for a member that is not wanted, or has given up.
    limits: Vec<Floats>,
    offers: Vec<u16>,
    spill: Vec<Offer>,
    /// How often a key has been replaced, or a member has given up.
    pub changes: usize,
}

impl<'a> Shortlists<'a> {
    pub fn new(k: usize, keys: &'a mut [f64]) -> Self {
        let members = keys.len() / k;
        let limits = vec![Lanes([NEVER; LANES]); members.div_ceil(LANES)];
        Self { k, limits, offers: vec![0; members], keys, spill: Vec::new(), changes: 0 }
    }

    /// Gives the wanted members their first limits.
    pub fn begin(&mut self, guesses: &[Floats], is_wanted: impl Fn(usize) -> bool) {
        let limits = &mut bytemuck::cast_slice_mut::<_, f32>(&mut self.limits)[..self.offers.len()];
        for (member, (limit, &guess)) in limits.iter_mut().zip(bytemuck::cast_slice(guesses)).enumerate() {
            *limit = if is_wanted(member) { limit_for(guess) } else { NEVER };
        }
        self.keys.fill(key(f32::INFINITY, 0));
    }

    #[inline(always)]
    pub fn limits(&self) -> &[Floats] {
        &self.limits
    }

    /// Takes offers that are new to their members, and spoils them.
    #[inline(always)]
    pub fn offer<S: Simd>(&mut self, simd: S, offers: &mut [Offer]) {
        let (k, mut count, counts) = (self.k, 0, &mut self.offers[..]);
        let limits = &mut bytemuck::cast_slice_mut::<_, f32>(&mut self.limits)[..counts.len()];
        let most = (OFFERS_MAX + OFFERS_PER_NEIGHBOUR * k) as u16;
        // Which offers pass is as good as random, so no branch depends on it.
        for at in 0..offers.len() {
            let (offer, member) = (offers[at], usize::from(offers[at].member));
            counts[member] = counts[member].wrapping_add(1);
            if counts[member] == most {
                std::hint::cold_path();
                (limits[member], self.changes) = (NEVER, self.changes + LANES);
            }
            offers[count] = offer;
            count += usize::from(offer.square <= limits[member]);
        }
        self.changes += count;
        let offers = &offers[..count];
        specialised!(k in [20], for at in 0..count + KEYS_AHEAD {
            if let Some(ahead) = offers.get(at) {
                let keys = self.keys.as_ptr().wrapping_add(usize::from(ahead.member) * k);
                (0..k.min(4 * 8)).step_by(8).chain([k - 1]).for_each(|key| simd.prefetch(keys.wrapping_add(key)));
            }
            let Some(&Offer { member, square, entry }) = offers.get(at.wrapping_sub(KEYS_AHEAD)) else { continue };
            let (keys, limit) = (&mut self.keys[usize::from(member) * k..][..k], &mut limits[usize::from(member)]);
            let [last, dropped] = insert(keys, key(square, entry));
            *limit = lesser(limit_for(square_of(last)), *limit);
            if square_of(dropped) <= *limit {
                self.spill.push(Offer { member, square: square_of(dropped), entry: entry_of(dropped) });
            }
        });
        if self.spill.len() > SPILL_MAX * self.offers.len() {
            self.make_room();
        }
    }

    /// Halves the spill, if need be by letting the members that have most of it give up.
    #[cold]
    fn make_room(&mut self) {
        let (limits, room): (&mut [f32], _) =
            (bytemuck::cast_slice_mut(&mut self.limits), SPILL_MAX * self.offers.len() / 2);
        let mut counts = Vec::from_iter((0..self.offers.len()).map(|member| (0, member)));
        for &Offer { member, square, .. } in &self.spill {
            counts[usize::from(member)].0 += usize::from(square <= limits[usize::from(member)]);
        }
        counts.sort_unstable();
        let mut total = 0;
        for (count, member) in counts {
            total += count;
            limits[member] = if total > room { NEVER } else { limits[member] };
        }
        self.spill.retain(|&Offer { member, square, .. }| square <= limits[usize::from(member)]);
    }

    /// Ends the search. Calls `done` with each member that holds all that it needs and its limit, and returns their spill.
    pub fn end(self, mut done: impl FnMut(usize, f32)) -> impl Iterator<Item = (usize, u32)> {
        let Self { k, keys, mut limits, spill, .. } = self;
        for (member, (keys, limit)) in
            keys.chunks_exact(k).zip(bytemuck::cast_slice_mut::<_, f32>(&mut limits)).enumerate()
        {
            if limit_for(square_of(keys[k - 1])) <= *limit {
                done(member, *limit);
            } else {
                *limit = NEVER;
            }
        }
        let is_held = move |&Offer { member, square, .. }: &Offer| {
            square <= limits[usize::from(member) / LANES].0[usize::from(member) % LANES]
        };
        spill.into_iter().filter(is_held).map(|offer| (offer.member.into(), offer.entry))
    }
}

#[inline(always)]
fn greater(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}

#[inline(always)]
fn lesser<T: PartialOrd>(a: T, b: T) -> T {
    if a < b { a } else { b }
}

/// Puts a key in its place. Returns the key that is now the last, and the one that has dropped out.
#[inline(always)]
fn insert(keys: &mut [f64], key: f64) -> [f64; 2] {
    // With `lesser` on the outside, LLVM stores by a mask, which is slow on AMD.
    let middle = |before: f64, own: f64| greater(before, lesser(own, key));
    let mut end = keys.len();
    let last = middle(keys.get(end.wrapping_sub(2)).copied().unwrap_or(0.0), keys[end - 1]);
    let dropped = greater(keys[end - 1], key);
    while end > 4 {
        let old: [f64; 5] = keys[end - 5..end].try_into().expect("there are five");
        let new: [f64; 4] = std::array::from_fn(|at| middle(old[at], old[at + 1]));
        keys[end - 4..end].copy_from_slice(&new);
        end -= 4;
    }
    for at in (1..end).rev() {
        keys[at] = middle(keys[at - 1], keys[at]);
    }
    keys[0] = middle(0.0, keys[0]);
    [last, dropped]
}

/// What a search has found beside the entries of the keys. Each entry has the *row* of its first wanted copy.
pub(crate) struct Shortlisted {
    /// For each row, its limit in units, or [`NEVER`] if it has no shortlist.
    pub(super) limits: Vec<f32>,
    pub(super) squares_per_unit: f64,
    /// Rows and entries, ascending.
    pub(super) spill: Vec<[u32; 2]>,
}

impl Shortlisted {
    /// A squared distance beyond which nothing can matter to a row, if it has a shortlist.
    #[inline]
    pub fn limit(&self, row: u32) -> Option<f64> {
        Some(f64::from(self.limits[row as usize]) * self.squares_per_unit).filter(|&limit| limit >= 0.0)
    }

    /// Appends the shortlist of a row that has one, given its keys' entries: the other swept entries that can matter to it, and few more.
    #[inline]
    pub fn extend(&self, row: u32, held: &[u32], entries: &mut Vec<u32>) {
        entries.extend_from_slice(held);
        let spill = &self.spill[self.spill.partition_point(|spilt| spilt[0] < row)..];
        entries.extend(spill.iter().take_while(|spilt| spilt[0] == row).map(|spilt| spilt[1]));
    }
}
