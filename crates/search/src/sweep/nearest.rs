//! The search for the nearest of an index's own points, in which the groups are the blocks too.
//!
//! A group that has wanted members is *asking*. It takes a [`seed`] and meets itself. Then it meets the other groups, in rounds from the
//! nearest outwards, so that its [`shortlists`] are nearly final for most of them. Two asking groups meet once, both ways.
//!
//! Where only a part of the index is wanted, as in one part of a search, that part is made into groups of its own, and only those ask.
//!
//! A meeting works from a copy of the limits. Limits only fall, so one that is out of date is still safe, and no lock is held during a sweep.

use std::borrow::Cow;
use std::num::NonZeroU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use rayon::prelude::*;

use super::cluster::{NEVER, REACH_MAX, ROUNDING, Reaches, raise};
use super::groups::{Group, Groups, WHOLE_SHARE_MIN};
use super::join::Omitted;
use super::pair::{Block, Sweep, may_meet};
use super::seed;
use super::shortlists::{Offer, Shortlisted, Shortlists, entry_of, square};
use crate::Lists;
use crate::layout::Matrix;
use crate::patch::REPEATED;
use crate::query::{Fetches, Search, Wanted, with_workers};
use crate::simd::{Floats, Shorts, Simd, TUNED_DIM, prefetch_row, specialised, vectorised};

/// The rounds end with a group's nearest so many. All the rest make a last one.
const ROUND_ENDS: [usize; 3] = [6, 24, 96];
/// After the first round, a *band* of so many asking groups stays in the cache while the others go by.
const BAND: usize = 16;
/// A block's reaches are renewed once it has had a change for so many members.
const MEMBERS_PER_CHANGE: usize = 16;
/// The vectors of a pair are fetched so many pairs before they are measured.
const PAIRS_AHEAD: usize = 16;
/// A block's candidates wait until there are so many. A far meeting has only a few, whose cache misses could not overlap.
const WAITING_MAX: usize = 128;
const CACHE_LINE: usize = 64;
/// The fewest rows that a thread takes.
const ROWS_AT_ONCE: usize = 4096;

/// The shortlists of some `entries` of the swept patches, which are all that are `wanted` of those. Each is left in its row's room for
/// positions, and the room for squared distances is spoilt. `None` if cancelled.
pub(crate) fn shortlist<S: Simd>(
    simd: S,
    (search, groups): (Search, &Groups),
    (entries, wanted): (Vec<u32>, &Wanted),
    lists: &mut Lists,
) -> Option<Shortlisted> {
    let (points, count) = (search.points, groups.all.iter().map(|group| group.entries.len()).sum::<usize>());
    let (mut apart, mut omitted, mut asking) = (Vec::new(), Vec::new(), 0..groups.all.len());
    if (entries.len() as f64) < WHOLE_SHARE_MIN * count as f64 || lists.lengths.len() < count {
        omitted.extend(entries.iter().map(|entry| entry & !REPEATED));
        apart = groups.make(simd, (points, search.patches), entries, search.cancelled)?;
        asking = asking.end..asking.end + apart.len();
    }
    // The keys lie in the room for squared distances, group after group.
    let (all, k, mut room) =
        (Vec::from_iter(groups.all.iter().chain(&apart)), lists.k, &mut lists.squared[..]);
    let lists_of = |(number, group): (usize, &&Group)| {
        asking.contains(&number).then(|| {
            let keys = room.split_off_mut(..k * group.entries.len()).expect("there is a row for each member");
            Mutex::new(Shortlists::new(k, keys))
        })
    };
    let (asked, omitted) = (all.iter().enumerate().map(lists_of).collect(), Omitted::new(groups, &omitted));
    let (found, places) = Nearest { simd, search, groups, all, omitted, wanted, k, lists: asked }.run()?;
    lists.positions.par_chunks_exact_mut(k).zip(places).with_min_len(ROWS_AT_ONCE).for_each(
        |(row, place)| {
            let keys = place.map_or(&[][..], |place| &lists.squared[(place.get() as usize - 1) * k..][..k]);
            row.iter_mut().zip(keys).for_each(|(entry, &key)| *entry = entry_of(key));
        },
    );
    Some(found)
}

/// For each row that has a shortlist, the place of its member among those of all asking groups, counted from 1.
type Places = Vec<Option<NonZeroU32>>;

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
    /// Candidates for its members that have yet to be measured.
    waiting: Vec<Offer>,
}

/// One thread's state.
struct Worker {
    sweep: Box<Sweep>,
    /// Those of the group in hand, as points.
    reaches: Reaches,
    /// Offers to that group.
    offers: Vec<Offer>,
}

impl<'a, S: Simd> Nearest<'a, S> {
    /// `None` if cancelled.
    fn run(self) -> Option<(Shortlisted, Places)> {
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
        let (band, mut start) = (BAND.min(asking.len().div_ceil(4 * rayon::current_num_threads())), 0);
        for end in ROUND_ENDS {
            let due = |own: usize| {
                let others = nearby[own].iter().take(end).skip(start).map(|&other| other as usize);
                others.filter(move |&other| holds(own, other))
            };
            // The first few meetings shorten the limits most, so each group takes those by itself, nearest first.
            let size = if start == 0 { 1 } else { band };
            self.each_band(&asking, size, |worker, askers| self.meet_nearby(worker, askers, due))?;
            start = end;
        }
        let longest = Vec::from_iter((0..self.lists.len()).map(|number| self.longest_reach(number)));
        self.each_band(&asking, band, |worker, askers| self.meet_the_rest(worker, askers, (&met, &longest)))?;
        Some(self.end())
    }

    /// An earlier round of a band, given the groups that each has `due`. Those of a band are mostly the same, and each is
    /// taken in hand once. `None` if cancelled.
    fn meet_nearby<I: Iterator<Item = usize>>(
        &self,
        worker: &mut Worker,
        askers: &mut [Asker],
        due: impl Fn(usize) -> I,
    ) -> Option<()> {
        let mut meetings = Vec::new();
        for (place, asker) in askers.iter().enumerate() {
            meetings.extend(due(asker.number).map(|other| (other, place)));
        }
        if askers.len() > 1 {
            meetings.sort_unstable();
        }
        for with_one in meetings.chunk_by(|a, b| a.0 == b.0) {
            self.load(worker, with_one[0].0, true)?;
            with_one.iter().for_each(|&(other, place)| self.meet(worker, &mut askers[place], other));
        }
        Some(())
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
        let new_worker =
            || Worker { sweep: bytemuck::zeroed_box(), reaches: Reaches::default(), offers: Vec::new() };
        let asker = |&number: &usize| {
            let Group { cluster, rows, .. } = self.all[number];
            let raised = vectorised!(simd, raise(rows, words, cluster.count));
            let mut asker = Asker {
                number,
                block: Block { cluster: Cow::Borrowed(cluster), raised, reaches: Reaches::default() },
                changes: 0,
                waiting: Vec::new(),
            };
            self.renew(&mut asker);
            asker
        };
        let run = |worker: &mut Worker, band: &&[usize]| {
            (!(self.search.cancelled)()).then_some(())?;
            let mut askers = Vec::from_iter(band.iter().map(asker));
            work(worker, &mut askers)?;
            for Asker { number, mut waiting, .. } in askers {
                self.measure(number, &mut waiting);
                self.offer(number, &mut waiting);
            }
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
        let Some(guesses) = vectorised!(simd, seed::guesses(simd, own, self.k)) else { return };
        lists.begin(&guesses, |member| self.row_of(number, member).is_some());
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
        // Meetings pick rows and entries here and there. Memory gives all of them sooner, if they are asked for in order.
        let Group { rows, entries, .. } = self.all[number];
        rows.iter().step_by(CACHE_LINE / size_of::<Shorts>()).for_each(|row| simd.prefetch(row));
        entries.iter().step_by(CACHE_LINE / size_of::<u32>()).for_each(|entry| simd.prefetch(entry));
        let omitted =
            if self.lists[number].is_none() { self.omitted.of(number, self.all[number]) } else { &[] };
        vectorised!(simd, {
            reaches.tiles.clear();
            if let Some(lists) = self.lock(number).filter(|_| may_ask) {
                for &limits in lists.limits() {
                    reaches.tiles.push([simd.splat(0.0), reaches_for(simd, limits, 0.0)]);
                }
            } else {
                reaches.tiles.resize(cluster.len(), [simd.splat(0.0), simd.splat(NEVER)]);
                for ([forward, never], &omitted) in reaches.tiles.iter_mut().zip(omitted) {
                    *forward = simd.select(omitted, *never, *forward);
                }
            }
            reaches.close(simd, cluster);
        });
        (!(self.search.cancelled)()).then_some(())
    }

    /// Sweeps a block against the group in hand. What passes is offered, or left waiting.
    fn meet(&self, worker: &mut Worker, asker: &mut Asker, other: usize) {
        let (Worker { sweep, reaches, offers }, Asker { number: own, block, waiting, .. }) =
            (worker, &mut *asker);
        let ([queries, points], is_mutual) =
            ([*own, other].map(|number| self.all[number]), reaches.has_reverse());
        let mut changes = None;
        let mut found = |pairs: &[[u16; 2]], _: &mut Reaches| {
            let offer = |member: u16, group: &Group, other: u16, square: f32| Offer {
                member,
                square,
                entry: group.entries[usize::from(other)],
            };
            waiting.extend(pairs.iter().map(|&[query, point]| offer(query, points, point, 0.0)));
            if is_mutual || waiting.len() >= WAITING_MAX {
                self.measure(*own, waiting);
                if is_mutual {
                    let measured = pairs.iter().zip(&waiting[waiting.len() - pairs.len()..]);
                    offers.extend(
                        measured.map(|(&[query, point], own)| offer(point, queries, query, own.square)),
                    );
                    self.offer(other, offers);
                }
                changes = Some(self.offer(*own, waiting));
            }
        };
        sweep.run(
            self.simd,
            self.groups.space.axes / 2,
            block,
            (points, reaches),
            (&mut found, &mut Fetches::default()),
        );
        if changes
            .is_some_and(|changes| (changes - asker.changes) * MEMBERS_PER_CHANGE > queries.cluster.count)
        {
            self.renew(asker);
        }
    }

    /// Gives some offers to a group their squares.
    fn measure(&self, number: usize, offers: &mut [Offer]) {
        let (simd, Matrix { dim, coords }, per_length) =
            (self.simd, self.search.points, self.groups.space.per_length);
        let entries = &self.all[number].entries[..];
        let positions =
            |offer: &Offer| [entries[usize::from(offer.member)] & !REPEATED, offer.entry & !REPEATED];
        vectorised!(
            simd,
            specialised!(dim in [TUNED_DIM], for at in 0..offers.len() + PAIRS_AHEAD {
                if let Some([own, other]) = offers.get(at).map(positions) {
                    prefetch_row(simd, coords, dim, other);
                    prefetch_row(simd, coords, dim, own);
                }
                let Some(offer) = offers.get_mut(at.wrapping_sub(PAIRS_AHEAD)) else { continue };
                let ([own, other], points) = (positions(offer), Matrix { dim, coords });
                // No limit holds an infinite square, so an entry is not its own neighbour.
                let penalty = f32::from_bits(u32::from(own == other) * f32::INFINITY.to_bits());
                offer.square = square(simd, points.row(own), points.row(other), per_length) + penalty;
            })
        )
    }

    /// Hands a group all these offers, which have been measured. Returns its changes so far.
    fn offer(&self, number: usize, offers: &mut Vec<Offer>) -> usize {
        let (simd, mut lists) = (self.simd, self.lock(number).expect("it is asking"));
        vectorised!(simd, lists.offer(simd, offers));
        offers.clear();
        lists.changes
    }

    /// That of a group's member, if it is wanted.
    fn row_of(&self, number: usize, member: usize) -> Option<u32> {
        self.wanted.row_of(self.search.points, self.all[number].entries[member])
    }

    fn end(mut self) -> (Shortlisted, Places) {
        let rows = self.wanted.positions.len();
        let (mut limits, mut places, mut spill, mut first) =
            (vec![NEVER; rows], vec![None; rows], Vec::new(), 1);
        for (number, lists) in std::mem::take(&mut self.lists).into_iter().enumerate() {
            let Some(lists) = lists.map(|lists| lists.into_inner().expect("no user panics")) else {
                continue;
            };
            let row_of = |member| self.row_of(number, member).expect("it has a limit");
            let spilt = lists.end(|member, limit| {
                let row = row_of(member) as usize;
                (limits[row], places[row]) = (limit, NonZeroU32::new((first + member) as u32));
            });
            spill.extend(spilt.map(|(member, entry)| [row_of(member), entry]));
            first += self.all[number].entries.len();
        }
        spill.par_sort_unstable();
        let squares_per_unit = f64::from(self.groups.space.per_length).powi(-2);
        (Shortlisted { limits, squares_per_unit, spill }, places)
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
