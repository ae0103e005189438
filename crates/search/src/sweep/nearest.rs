//! The search for the nearest of an index's own points, in which the groups are the blocks too.
//!
//! A group that has wanted members is *asking*. It takes a [`seed`] and meets itself. Then it meets the other groups, in rounds from the
//! nearest outwards, so that its [`shortlists`] are nearly final for most of them. Two asking groups meet once, both ways.
//!
//! Where only a part of the index is wanted, as in one part of a search, that part is made into groups of its own, and only those ask.
//!
//! A meeting works from a copy of the limits. Limits only fall, so one that is out of date is still safe, and no lock is held during a sweep.

use std::borrow::Cow;
use std::mem::take;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use rayon::prelude::*;

use super::cluster::{NEVER, REACH_MAX, ROUNDING, Reaches, raise};
use super::groups::{Group, Groups, WHOLE_SHARE_MIN};
use super::join::Omitted;
use super::pair::{Block, PAIRS_ROOM, Sweep, may_meet};
use super::seed;
use super::shortlists::{Offer, Shortlisted, Shortlists, square};
use crate::layout::Matrix;
use crate::patch::REPEATED;
use crate::query::{Search, Wanted, with_workers};
use crate::simd::{Floats, Simd, TUNED_DIM, prefetch_row, specialised, vectorised};

/// The rounds end with a group's nearest so many. All the rest make a last one.
const ROUND_ENDS: [usize; 3] = [6, 24, 96];
/// In the last round, a *band* of so many asking groups stays in the cache while the others go by.
const BAND: usize = 8;
/// A block's reaches are renewed once it has had a change for so many members.
const MEMBERS_PER_CHANGE: usize = 16;
/// The vectors of a pair are fetched so many pairs before they are measured.
const PAIRS_AHEAD: usize = 16;

/// The shortlists of some `entries` of the swept patches, which are all that are `wanted` of those. `keys` has room for `k` in each row.
/// `None` if cancelled.
pub(crate) fn shortlist<S: Simd>(
    simd: S,
    (search, groups): (Search, &Groups),
    (entries, wanted): (Vec<u32>, &Wanted),
    (k, keys): (usize, &mut [f64]),
) -> Option<Shortlisted> {
    let (points, count) = (search.points, groups.all.iter().map(|group| group.entries.len()).sum::<usize>());
    let (mut apart, mut omitted) = (Vec::new(), Vec::new());
    if (entries.len() as f64) < WHOLE_SHARE_MIN * count as f64 {
        omitted.extend(entries.iter().map(|entry| entry & !REPEATED));
        apart = groups.make(simd, (points, search.patches), entries, search.cancelled)?;
    }
    let (all, mut rows) =
        (Vec::from_iter(groups.all.iter().chain(&apart)), Vec::from_iter(keys.chunks_exact_mut(k)));
    let lists_of = |(number, group): (usize, &&Group)| {
        (omitted.is_empty() || number >= groups.all.len()).then(|| {
            let take = |&entry| {
                wanted.row_of(points, entry).map_or(&mut [][..], |row| take(&mut rows[row as usize]))
            };
            Mutex::new(Shortlists::new(k, group.entries.iter().map(take).collect()))
        })
    };
    let (lists, omitted) = (all.iter().enumerate().map(lists_of).collect(), Omitted::new(groups, &omitted));
    drop(rows);
    Nearest { simd, search, groups, all, omitted, wanted, k, lists }.run()
}

/// One search, which all its threads share.
struct Nearest<'a, S> {
    simd: S,
    search: Search<'a>,
    groups: &'a Groups,
    /// Those, and then any that were made of the wanted entries, which the first omit.
    all: Vec<&'a Group>,
    omitted: Omitted,
    wanted: &'a Wanted<'a>,
    k: usize,
    /// For each group, its shortlists if it is asking.
    lists: Vec<Option<Mutex<Shortlists<'a>>>>,
}

/// An asking group as a block.
struct Asker<'a> {
    number: usize,
    block: Block<'a>,
    /// Its shortlists' changes when its reaches were set.
    changes: usize,
}

/// One thread's state.
struct Worker {
    sweep: Box<Sweep>,
    /// Those of the group in hand, as points.
    reaches: Reaches,
    offers: [Vec<Offer>; 2],
}

impl<'a, S: Simd> Nearest<'a, S> {
    /// `None` if cancelled.
    fn run(self) -> Option<Shortlisted> {
        let asking = Vec::from_iter((0..self.lists.len()).filter(|&number| self.lists[number].is_some()));
        let nearby = |number| (!(self.search.cancelled)()).then(|| self.nearby(number));
        let nearby: Vec<Vec<u32>> =
            (0..self.lists.len()).into_par_iter().map(nearby).collect::<Option<_>>()?;
        // Of two asking groups, the one that ranks the other sooner holds their meeting.
        let rank = |from: usize, to: usize| {
            nearby[from].iter().position(|&other| other as usize == to).unwrap_or(usize::MAX)
        };
        let holds = |own: usize, other: usize| (rank(own, other), other) < (rank(other, own), own);
        let mut met = nearby.clone();
        for (own, others) in (0..).zip(&nearby) {
            others.iter().for_each(|&other| met[other as usize].push(own));
        }
        self.search
            .progress
            .asked
            .fetch_add((2 + ROUND_ENDS.len()) * asking.len() * self.groups.size, Relaxed);

        self.each_band(&asking, 1, |worker, askers| {
            self.begin(worker, &mut askers[0]);
            Some(())
        })?;
        let mut start = 0;
        for end in ROUND_ENDS {
            self.each_band(&asking, 1, |worker, askers| {
                let asker = &mut askers[0];
                for &other in nearby[asker.number].iter().take(end).skip(start) {
                    if holds(asker.number, other as usize) {
                        self.load(worker, other as usize, true)?;
                        self.meet(worker, asker, other as usize);
                    }
                }
                Some(())
            })?;
            start = end;
        }
        let longest = Vec::from_iter((0..self.lists.len()).map(|number| self.longest_reach(number)));
        let band = BAND.min(asking.len().div_ceil(4 * rayon::current_num_threads()));
        self.each_band(&asking, band, |worker, askers| self.meet_the_rest(worker, askers, (&met, &longest)))?;
        Some(self.end())
    }

    /// The last round of a band, given the groups that each group has `met`, and its `longest` reach.
    /// Of two asking groups, the later holds their meeting. `None` if cancelled.
    fn meet_the_rest(
        &self,
        worker: &mut Worker,
        askers: &mut [Asker],
        (met, longest): (&[Vec<u32>], &[f32]),
    ) -> Option<()> {
        let mut have_met = vec![[false; BAND]; self.lists.len()];
        for (place, asker) in askers.iter().enumerate() {
            met[asker.number].iter().for_each(|&other| have_met[other as usize][place] = true);
        }
        for (other, have_met) in have_met.into_iter().enumerate() {
            let (simd, mut is_loaded, asks) = (self.simd, false, self.lists[other].is_some());
            for (asker, has_met) in askers.iter_mut().zip(have_met) {
                let is_due = !has_met && (!asks || other < asker.number);
                if is_due && vectorised!(simd, may_meet(simd, &asker.block, self.all[other], longest[other]))
                {
                    if !std::mem::replace(&mut is_loaded, true) {
                        self.load(worker, other, true)?;
                    }
                    self.meet(worker, asker, other);
                }
            }
        }
        Some(())
    }

    /// The other groups that an asking one meets before the last round, nearest first.
    fn nearby(&self, number: usize) -> Vec<u32> {
        let others = (0..self.lists.len()).filter(|&other| other != number && self.lists[number].is_some());
        let mut keys =
            Vec::from_iter(others.map(|other| (self.apart(number, other).to_bits(), other as u32)));
        let count = ROUND_ENDS[ROUND_ENDS.len() - 1];
        if keys.len() > count {
            keys.select_nth_unstable(count);
            keys.truncate(count);
        }
        keys.sort_unstable();
        keys.into_iter().map(|key| key.1).collect()
    }

    /// The distance between the centres of two groups.
    fn apart(&self, a: usize, b: usize) -> f32 {
        let (simd, [a, b]) = (self.simd, [a, b].map(|number| &self.all[number].cluster));
        vectorised!(simd, a.apart(simd, b))
    }

    /// No member of a group reaches farther than this, now or later.
    fn longest_reach(&self, number: usize) -> f32 {
        let simd = self.simd;
        let Some(lists) = self.lock(number) else { return NEVER };
        vectorised!(simd, {
            let mut longest = simd.splat(NEVER);
            for &limits in lists.limits() {
                longest = simd.max(longest, limits);
            }
            simd.greatest(reaches_for(simd, longest, 0.0))
        })
    }

    /// Does one round's `work` for each band of so many of the `asking` groups. `None` if cancelled.
    fn each_band(
        &self,
        asking: &[usize],
        size: usize,
        work: impl Fn(&mut Worker, &mut [Asker]) -> Option<()> + Sync,
    ) -> Option<()> {
        let (simd, words) = (self.simd, self.groups.space.axes / 2);
        let new_worker = || Worker {
            sweep: bytemuck::zeroed_box(),
            reaches: Reaches::default(),
            offers: [(); 2].map(|()| vec![Offer::default(); PAIRS_ROOM]),
        };
        let asker = |&number: &usize| {
            let Group { cluster, rows, .. } = self.all[number];
            let raised = vectorised!(simd, raise(rows, words, cluster.count));
            let mut asker = Asker {
                number,
                block: Block { cluster: Cow::Borrowed(cluster), raised, reaches: Reaches::default() },
                changes: 0,
            };
            self.renew(&mut asker);
            asker
        };
        let run = |worker: &mut Worker, band: &&[usize]| {
            (!(self.search.cancelled)()).then_some(())?;
            work(worker, &mut Vec::from_iter(band.iter().map(asker)))?;
            self.search.progress.answered.fetch_add(band.len() * self.groups.size, Relaxed);
            Some(())
        };
        with_workers(&Vec::from_iter(asking.chunks(size.max(1))), new_worker, run).map(drop)
    }

    fn lock(&self, number: usize) -> Option<MutexGuard<'_, Shortlists<'a>>> {
        Some(self.lists[number].as_ref()?.lock().expect("no user panics"))
    }

    /// Seeds a group, and lets it meet itself.
    fn begin(&self, worker: &mut Worker, asker: &mut Asker) {
        let (simd, number, mut lists) =
            (self.simd, asker.number, self.lock(asker.number).expect("it is asking"));
        let own = (&*asker.block.cluster, &asker.block.raised[..]);
        let Some(guesses) =
            vectorised!(simd, seed::guesses(simd, own, self.k, |tile| lists.wants_tile(tile)))
        else {
            return;
        };
        lists.begin(&guesses);
        drop(lists);
        self.renew(asker);
        if self.load(worker, number, false).is_some() {
            self.meet(worker, asker, number);
        }
    }

    /// Sets a block's reaches from its limits.
    fn renew(&self, asker: &mut Asker) {
        let (simd, group, lists) =
            (self.simd, self.all[asker.number], self.lock(asker.number).expect("it is asking"));
        vectorised!(simd, set_block_reaches(simd, group, lists.limits(), &mut asker.block.reaches));
        asker.changes = lists.changes;
    }

    /// Takes a group in hand as the points. They look for their own nearest too, if it `may_ask`. `None` if cancelled.
    fn load(&self, worker: &mut Worker, number: usize, may_ask: bool) -> Option<()> {
        let (simd, cluster, reaches) = (self.simd, &self.all[number].cluster, &mut worker.reaches);
        vectorised!(simd, {
            reaches.tiles.clear();
            match self.lock(number).filter(|_| may_ask) {
                Some(lists) => {
                    for &limits in lists.limits() {
                        reaches.tiles.push([simd.splat(0.0), reaches_for(simd, limits, 0.0)]);
                    }
                }
                None => {
                    let omitted = if self.lists[number].is_none() {
                        self.omitted.of(number, self.all[number])
                    } else {
                        &[]
                    };
                    reaches.tiles.resize(cluster.len(), [simd.splat(0.0), simd.splat(NEVER)]);
                    for ([forward, never], &omitted) in reaches.tiles.iter_mut().zip(omitted) {
                        *forward = simd.select(omitted, *never, *forward);
                    }
                }
            }
            reaches.close(simd, cluster);
        });
        (!(self.search.cancelled)()).then_some(())
    }

    /// Sweeps a block against the group in hand, and offers what passes.
    fn meet(&self, worker: &mut Worker, asker: &mut Asker, other: usize) {
        let (simd, own, Worker { sweep, reaches, offers }) = (self.simd, asker.number, worker);
        let (groups, is_mutual) = ([own, other].map(|number| self.all[number]), reaches.has_reverse());
        let mut changes = asker.changes;
        let mut found = |pairs: &[[u16; 2]], _: &mut Reaches| {
            vectorised!(simd, self.measure(groups, pairs, offers));
            if own == other {
                // No limit holds this square, so an entry is not its own neighbour.
                for (offer, _) in offers[0].iter_mut().zip(pairs).filter(|(_, pair)| pair[0] == pair[1]) {
                    offer.square = f32::INFINITY;
                }
            }
            for (number, offers) in
                [own, other].into_iter().zip(&mut *offers).take(1 + usize::from(is_mutual))
            {
                let mut lists = self.lock(number).expect("it is asking");
                vectorised!(simd, lists.offer(simd, &mut offers[..pairs.len()]));
                changes = if number == own { lists.changes } else { changes };
            }
        };
        sweep.run(simd, self.groups.space.axes / 2, &mut asker.block, (groups[1], reaches), &mut found);
        if (changes - asker.changes) * MEMBERS_PER_CHANGE > groups[0].cluster.count {
            self.renew(asker);
        }
    }

    /// Turns pairs of the two groups' members into offers to each.
    #[inline(always)]
    fn measure(&self, groups: [&Group; 2], pairs: &[[u16; 2]], offers: &mut [Vec<Offer>; 2]) {
        let (simd, Matrix { dim, coords }, per_length) =
            (self.simd, self.search.points, self.groups.space.per_length);
        let [own, other] = groups.map(|group| &group.entries[..]);
        let [forward, reverse] = offers.each_mut().map(|offers| &mut offers[..pairs.len()]);
        for ((&[query, point], forward), reverse) in pairs.iter().zip(&mut *forward).zip(&mut *reverse) {
            *forward = Offer { member: query, square: 0.0, entry: other[usize::from(point)] };
            *reverse = Offer { member: point, square: 0.0, entry: own[usize::from(query)] };
        }
        specialised!(dim in [TUNED_DIM], for at in 0..pairs.len() + PAIRS_AHEAD {
            if at < pairs.len() {
                prefetch_row(simd, coords, dim, forward[at].entry & !REPEATED);
                prefetch_row(simd, coords, dim, reverse[at].entry & !REPEATED);
            }
            let Some(at) = at.checked_sub(PAIRS_AHEAD).filter(|&at| at < pairs.len()) else { continue };
            let row = |offer: Offer| {
                let start = (offer.entry & !REPEATED) as usize * dim;
                &coords[start..start + dim]
            };
            let square = square(simd, row(forward[at]), row(reverse[at]), per_length);
            (forward[at].square, reverse[at].square) = (square, square);
        })
    }

    fn end(self) -> Shortlisted {
        let (mut limits, mut spill) = (vec![NEVER; self.wanted.positions.len()], Vec::new());
        for (group, lists) in self.all.iter().zip(self.lists) {
            let Some(lists) = lists.map(|lists| lists.into_inner().expect("no user panics")) else {
                continue;
            };
            let row_of = |member: usize| {
                self.wanted.row_of(self.search.points, group.entries[member]).expect("it has keys")
            };
            let spilt = lists.end(|member, limit| limits[row_of(member) as usize] = limit);
            spill.extend(spilt.map(|(member, entry)| [row_of(member), entry]));
        }
        spill.par_sort_unstable();
        Shortlisted { limits, squares_per_unit: f64::from(self.groups.space.per_length).powi(-2), spill }
    }
}

/// Those of a group as a block, given its members' limits. The longest of their errors stands for that of each.
#[inline(always)]
pub(super) fn set_block_reaches<S: Simd>(simd: S, group: &Group, limits: &[Floats], reaches: &mut Reaches) {
    let reverse = reaches_for(simd, simd.splat(0.0), group.error);
    reaches.tiles.clear();
    for &limits in limits {
        reaches.tiles.push([reaches_for(simd, limits, group.error), reverse]);
    }
    reaches.close(simd, &group.cluster);
}

/// The reaches of members with these limits and at most this error, with the share for rounding.
#[inline(always)]
pub(super) fn reaches_for<S: Simd>(simd: S, limits: Floats, error: f32) -> Floats {
    let lengths = simd.min(simd.root(simd.max(limits, simd.splat(0.0))), simd.splat(REACH_MAX));
    let reaches = simd.mul(simd.add(lengths, simd.splat(error)), simd.splat(1.0 + 2.0 * ROUNDING));
    simd.if_above(simd.splat(0.0), limits, simd.splat(NEVER), reaches)
}
