//! What each query of a batch has found so far.
//!
//! A found vector is known only by a lower and an upper bound on its distance. The reach is the
//! `keep`-th smallest upper bound, as `keep` different points lie within it. A vector whose lower bound
//! is *above* the reach therefore comes after `keep` others, whatever the ids; all others stay.
//! A duplicate group counts once here, which can only leave the reach too long. Where f32 bounds cannot tell
//! the candidates apart, they are ranked exactly, and the `keep`-th becomes the query's *limit*.
//!
//! Finding is cheap and ranking is not, so finds are only appended, in the steps of the patch in hand,
//! and later *absorbed* for a tile of queries at once. All must be absorbed before the next patch.

use super::far::Seeker;
use super::leads::Scouting;
use super::probes::Ruler;
use super::settle::Ranking;
use crate::layout::{Frame, Matrix};
use crate::patch::REPEATED;
use crate::simd::{
    Eight, Floats, Ints, LANES, Lanes, Simd, first_lanes, merge_into, prefetch_row, set_bits, vectorised,
};

/// The places that a query needs free: for a vector of finds, and for the 8 that absorbing may touch after them.
const ROOM: usize = LANES + 8;
/// If no query of a tile has more finds left than this, inserting them one by one is quicker than merging eight.
const FINDS_ABSORBED_SINGLY: i32 = 2;
/// A merge moves up to `keep` upper bounds, so a far query's finds wait until that is at most this many moves for each.
const FAR_MOVES_PER_FIND: usize = 8;

pub(super) struct Shortlists<'a> {
    points: Matrix<'a>,
    ids: &'a [u64],
    /// How many points each query wants.
    keep: usize,
    /// Each query's vector, and its limit: no point is wanted whose squared distance and id come after these.
    queries: Vec<(&'a [f32], (f64, u64))>,
    reaches: Vec<Floats>,
    /// For each tile of queries, their smallest upper bounds in ascending order, in `depth` blocks.
    uppers: Vec<Eight>,
    depth: usize,
    /// The upper bounds that the far query in hand has found, and that are not yet in `uppers`.
    far_uppers: Vec<f32>,
    /// For each query, `places` entries in no order, then as many values: the bits of a lower bound
    /// for the first `absorbed`, and a squared distance in steps for the rest of `lengths`.
    candidates: Vec<Ints>,
    places: usize,
    lengths: Vec<Ints>,
    absorbed: Vec<Ints>,
    ranking: Ranking<'a>,
    /// Set in a light copy, before each batch.
    pub scouting: Option<Scouting<'a>>,
}

/// The part of the shortlists that finds are appended to.
pub(super) struct Inbox<'a> {
    candidates: &'a mut [i32],
    lengths: &'a mut [i32],
    places: usize,
}

impl Inbox<'_> {
    /// Hints that some finds will soon be added to a query's.
    #[inline(always)]
    pub fn prefetch<S: Simd>(&self, simd: S, query: usize) {
        let free = self
            .candidates
            .as_ptr()
            .wrapping_add(2 * query * self.places + self.lengths[query] as u32 as usize);
        for offset in [0, LANES / 2, self.places, self.places + LANES / 2] {
            simd.prefetch(free.wrapping_add(offset));
        }
    }

    /// Appends the lanes in `mask`, which must be new to the query. Returns whether the query must be
    /// absorbed before any more are added.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, query: usize, mask: u16, entries: Ints, values: Ints) -> bool {
        let length = &mut self.lengths[query];
        let free =
            &mut self.candidates[2 * query * self.places + *length as u32 as usize..][..self.places + LANES];
        simd.compress(mask, entries, free);
        simd.compress(mask, values, &mut free[self.places..]);
        *length += mask.count_ones() as i32;
        *length as usize + ROOM > self.places
    }
}

impl<'a> Shortlists<'a> {
    pub fn new(points: Matrix<'a>, ids: &'a [u64]) -> Self {
        Self {
            points,
            ids,
            keep: 0,
            queries: Vec::new(),
            reaches: Vec::new(),
            uppers: Vec::new(),
            depth: 0,
            far_uppers: Vec::new(),
            candidates: Vec::new(),
            places: 0,
            lengths: Vec::new(),
            absorbed: Vec::new(),
            ranking: Ranking::new(points, ids),
            scouting: None,
        }
    }

    /// Starts a batch whose queries want their first `keep` points within a squared distance.
    #[inline(always)]
    pub fn reset(&mut self, keep: usize, vectors: &[&'a [f32]], limit_squared: impl Fn(usize) -> f64) {
        let tiles = vectors.len().div_ceil(LANES);
        (self.keep, self.depth) = (keep, keep.div_ceil(8));
        self.places = match self.scouting {
            Some(scouting) => (scouting.crowd + keep / 2 + ROOM + 1).next_multiple_of(LANES),
            None => (2 * keep.div_ceil(LANES) + 2) * LANES,
        };
        self.queries.clear();
        self.queries.extend(
            vectors.iter().enumerate().map(|(query, &vector)| (vector, (limit_squared(query), u64::MAX))),
        );
        self.reaches = vec![Floats::default(); tiles];
        for (reach, query) in bytemuck::cast_slice_mut(&mut self.reaches).iter_mut().zip(&self.queries) {
            *reach = bounds(query.1.0.max(0.0))[1];
        }
        self.uppers.clear();
        self.uppers.resize(tiles * self.depth, [Lanes([f32::INFINITY; LANES]); 8]);
        self.candidates.resize(self.candidates.len().max(tiles * 2 * self.places), Ints::default());
        self.lengths = vec![Ints::default(); tiles];
        self.absorbed = vec![Ints::default(); tiles];
    }

    #[inline(always)]
    pub fn keep(&self) -> usize {
        self.keep
    }

    /// For each tile of queries, their reaches.
    #[inline(always)]
    pub fn reaches(&self) -> &[Floats] {
        &self.reaches
    }

    /// Shrinks the reaches of a tile of queries, given distances within which each has `keep` points.
    #[inline(always)]
    pub fn bound<S: Simd>(&mut self, simd: S, tile: usize, mut reaches: Floats) {
        if let Some(Scouting { margin, .. }) = self.scouting {
            // The factor and the last term make up for rounding, here and in the limit of the leads.
            let (factor, least) = (simd.splat(1.0 + 4.0 * f32::EPSILON), simd.splat(f32::from_bits(1)));
            reaches = simd.add(simd.mul(simd.add(reaches, simd.splat(margin)), factor), least);
        }
        self.reaches[tile] = simd.min(self.reaches[tile], reaches);
    }

    #[inline(always)]
    pub fn inbox(&mut self) -> Inbox<'_> {
        let (candidates, lengths) = (&mut self.candidates[..], &mut self.lengths[..]);
        Inbox {
            candidates: bytemuck::cast_slice_mut(candidates),
            lengths: bytemuck::cast_slice_mut(lengths),
            places: self.places,
        }
    }

    /// Whether any query of a tile has at least `least` finds to absorb.
    #[inline(always)]
    pub fn has_finds<S: Simd>(&self, simd: S, tile: usize, least: usize) -> bool {
        simd.at_most(simd.splat_int(least as i32), simd.sub_ints(self.lengths[tile], self.absorbed[tile]))
            != 0
    }

    /// Turns the finds of a tile of queries into bounds, 8 of each query's at a time, and shrinks their reaches.
    #[inline(always)]
    pub fn absorb<S: Simd>(&mut self, simd: S, tile: usize, ruler: Ruler) {
        let (places, lengths, mut starts) = (self.places, self.lengths[tile], self.absorbed[tile]);
        let few = simd.splat_int(FINDS_ABSORBED_SINGLY);
        while simd.at_most(lengths, simd.add_ints(starts, few)) != u16::MAX {
            let values: &mut [f32] =
                bytemuck::cast_slice_mut(candidates_of(&mut self.candidates, places, tile * LANES));
            let at = |lane: usize| (2 * lane + 1) * places + starts.0[lane] as u32 as usize;
            let mut rows = Eight::default();
            for (lane, row) in rows.iter_mut().enumerate() {
                *row = simd.join(&values[at(lane)..], &values[at(lane + 8)..]);
            }
            let (found, mut lowers) =
                (simd.to_floats(simd.sub_ints(lengths, starts)), simd.transpose_halves(rows));
            let mut uppers = lowers;
            for (index, (lower, upper)) in lowers.iter_mut().zip(&mut uppers).enumerate() {
                [*lower, *upper] = ruler.bounds(simd, simd.to_floats(lower.as_ints()));
                *upper = simd.if_above(found, simd.splat(index as f32), *upper, simd.splat(f32::INFINITY));
            }
            for (lane, row) in simd.transpose_halves(lowers).iter().enumerate() {
                values[at(lane)..][..8].copy_from_slice(&row.0[..8]);
                values[at(lane + 8)..][..8].copy_from_slice(&row.0[8..]);
            }
            self.shrink(simd, tile, uppers);
            starts = simd.min_ints(simd.add_ints(starts, simd.splat_int(8)), lengths);
        }
        while let lanes @ 1.. = !simd.at_most(lengths, starts) {
            self.absorb_one_each(simd, (tile, lanes), starts, ruler);
            starts = simd.add_ints(starts, simd.splat_int(1));
        }
        self.close(simd, tile);
    }

    /// Absorbs one find, at the given place, for each of some lanes of a tile.
    #[inline(always)]
    fn absorb_one_each<S: Simd>(&mut self, simd: S, (tile, lanes): (usize, u16), places: Ints, ruler: Ruler) {
        let values = candidates_of(&mut self.candidates, self.places, tile * LANES);
        let at = |lane: usize| (2 * lane + 1) * self.places + places.0[lane] as u32 as usize;
        let mut squared = Ints::default();
        set_bits(lanes).for_each(|lane| squared.0[lane] = values[at(lane)]);
        let [lowers, uppers] = ruler.bounds(simd, simd.to_floats(squared));
        set_bits(lanes).for_each(|lane| values[at(lane)] = lowers.as_ints().0[lane]);
        let mut carried = simd.select(lanes, uppers, simd.splat(f32::INFINITY));
        let uppers = self.uppers[tile * self.depth..][..self.depth].as_flattened_mut();
        for upper in &mut *uppers {
            (*upper, carried) = (simd.min(*upper, carried), simd.max(*upper, carried));
        }
        let reaches = uppers[self.keep - 1];
        self.bound(simd, tile, reaches);
    }

    #[inline(always)]
    fn shrink<S: Simd>(&mut self, simd: S, tile: usize, new_uppers: Eight) {
        let uppers = &mut self.uppers[tile * self.depth..][..self.depth];
        merge_into(simd, uppers, new_uppers);
        let reaches = uppers.as_flattened()[self.keep - 1];
        self.bound(simd, tile, reaches);
    }

    /// Records that all of a tile's finds are absorbed, and leaves room for more.
    #[inline(always)]
    fn close<S: Simd>(&mut self, simd: S, tile: usize) {
        for lane in set_bits(!simd.at_most(self.lengths[tile], simd.splat_int((self.places - ROOM) as i32))) {
            vectorised!(simd, self.make_room(simd, tile * LANES + lane));
        }
        self.absorbed[tile] = self.lengths[tile];
    }

    /// If bounds cannot free enough places, as among ties, exact ranking does.
    #[inline(always)]
    fn make_room<S: Simd>(&mut self, simd: S, query: usize) {
        let length = self.prune::<S, true>(simd, query);
        if let Some(scouting) = self.scouting {
            if length > scouting.crowd {
                self.keep_crowd(simd, scouting, query, length);
            }
        } else if 2 * length > self.keep + self.places - ROOM {
            let (entries, lowers) =
                candidates_of(&mut self.candidates, self.places, query).split_at_mut(self.places);
            let best = self.ranking.best_entries(
                simd,
                self.queries[query].0,
                bytemuck::cast_slice(&entries[..length]),
                self.keep,
            );
            for (place, &(squared, entry)) in best.iter().enumerate() {
                (entries[place], lowers[place]) = (entry as i32, bounds(squared)[0].to_bits() as i32);
            }
            *lane_mut(&mut self.lengths, query) = best.len() as i32;
            if let Some(&(squared, entry)) = best.get(self.keep - 1) {
                let (last, limit) =
                    ((squared, self.ids[(entry & !REPEATED) as usize]), &mut self.queries[query].1);
                *limit = if last < *limit { last } else { *limit };
            }
        }
    }

    /// Cuts a scout's `length` candidates down to a crowd. No point beyond those can matter.
    #[inline(always)]
    fn keep_crowd<S: Simd>(&mut self, simd: S, scouting: Scouting, query: usize, length: usize) {
        *lane_mut(&mut self.lengths, query) = scouting.crowd as i32;
        // Among near-duplicates, nothing can come before the crowd that was kept the last time.
        if self.queries[query].1.0 == 0.0 {
            return;
        }
        let (entries, lowers) =
            candidates_of(&mut self.candidates, self.places, query).split_at_mut(self.places);
        let (vector, (limit, _)) = &mut self.queries[query];
        let crowd =
            scouting.nearest_crowd(simd, self.points, vector, bytemuck::cast_slice(&entries[..length]));
        for (place, &(squared, entry)) in crowd.iter().enumerate() {
            (entries[place], lowers[place]) = (entry as i32, bounds(squared)[0].to_bits() as i32);
        }
        *limit = limit.min(crowd[crowd.len() - 1].0);
        *lane_mut(&mut self.reaches, query) = lane(&self.reaches, query).min(bounds(*limit)[1]);
    }

    /// Drops the candidates that are out of reach, and counts the rest. Their lower bounds are lost
    /// unless `LOWERS`.
    #[inline(always)]
    fn prune<S: Simd, const LOWERS: bool>(&mut self, simd: S, query: usize) -> usize {
        let (length, reach) = (lane(&self.lengths, query) as usize, simd.splat(lane(&self.reaches, query)));
        let (entries, lowers) =
            candidates_of(&mut self.candidates, self.places, query).split_at_mut(self.places);
        let mut count = 0;
        for index in 0..length.div_ceil(LANES) {
            let bounds = Lanes(lowers.as_chunks().0[index]);
            let kept = first_lanes(length - index * LANES) & !simd.above(bounds.as_floats(), reach);
            simd.compress(kept, Lanes(entries.as_chunks().0[index]), &mut entries[count..]);
            if LOWERS {
                simd.compress(kept, bounds, &mut lowers[count..]);
            }
            count += kept.count_ones() as usize;
        }
        *lane_mut(&mut self.lengths, query) = count as i32;
        count
    }

    /// Offers vectors by their exact distances, for a query that is too far from their patch for its frame.
    #[inline(always)]
    fn offer_exactly<S: Simd>(&mut self, simd: S, query: usize, frame: &Frame, entries: &[u32]) {
        let vector = self.queries[query].0;
        for entries in entries.chunks(8) {
            let rows: [u32; 8] =
                std::array::from_fn(|index| entries[index.min(entries.len() - 1)] & !REPEATED);
            let squared = self.points.squared_distances(simd, vector, &rows);
            let (reach, limit) = (lane(&self.reaches, query), self.queries[query].1);
            let (mut found, mut lowers, mut within) = (Ints::default(), Floats::default(), 0);
            for (index, (&entry, squared)) in entries.iter().zip(squared).enumerate() {
                let least = frame.least_squared(squared);
                if (least, self.ids[rows[index] as usize]) <= limit && bounds(least)[0] <= reach {
                    (found.0[index], lowers.0[index]) = (entry as i32, bounds(least)[0]);
                    within |= 1 << index;
                    self.far_uppers.push(bounds(squared)[1]);
                }
            }
            if within != 0 {
                self.inbox().add(simd, query, within, found, lowers.as_ints());
                if self.far_uppers.len() * FAR_MOVES_PER_FIND >= self.keep {
                    self.merge_far_uppers(simd, query);
                }
                self.close(simd, query / LANES);
            }
        }
    }

    /// Merges the waiting upper bounds of a far query into its smallest ones, from the greatest down, and shrinks its reach.
    #[inline(always)]
    pub fn merge_far_uppers<S: Simd>(&mut self, simd: S, query: usize) {
        if self.far_uppers.is_empty() {
            return;
        }
        let (tile, lane) = (query / LANES, query % LANES);
        let uppers = self.uppers[tile * self.depth..][..self.depth].as_flattened_mut();
        self.far_uppers.sort_unstable_by(f32::total_cmp);
        let mut unmoved = uppers.len();
        while let Some(&new) = self.far_uppers.last() {
            let greatest = if unmoved > 0 && uppers[unmoved - 1].0[lane] > new {
                unmoved -= 1;
                uppers[unmoved].0[lane]
            } else {
                self.far_uppers.pop();
                new
            };
            if let Some(place) = uppers.get_mut(unmoved + self.far_uppers.len()) {
                place.0[lane] = greatest;
            }
        }
        let reaches = uppers[self.keep - 1];
        self.bound(simd, tile, reaches);
    }

    /// The entries that are within the query's reach once every patch has been visited. Queries are taken in order, so that
    /// the next one's can be fetched meanwhile.
    #[inline(always)]
    pub fn candidates<S: Simd>(&mut self, simd: S, query: usize) -> &[u32] {
        for next in query + usize::from(query > 0)..self.queries.len().min(query + 2) {
            let count = self.prune::<S, false>(simd, next);
            for &entry in &candidates_of(&mut self.candidates, self.places, next)[..count] {
                prefetch_row(simd, self.points.coords, self.points.dim, entry as u32 & !REPEATED);
            }
        }
        let count = lane(&self.lengths, query) as usize;
        bytemuck::cast_slice(&candidates_of(&mut self.candidates, self.places, query)[..count])
    }

    /// The query's answer, which is the first of its [`Self::candidates`].
    #[inline(always)]
    pub fn settle<S: Simd>(&mut self, simd: S, query: usize) -> &mut Ranking<'a> {
        let (count, (vector, (limit_squared, _))) = (self.candidates(simd, query).len(), self.queries[query]);
        let entries = &candidates_of(&mut self.candidates, self.places, query)[..count];
        self.ranking.rank(simd, vector, bytemuck::cast_slice(entries), limit_squared, self.keep);
        &mut self.ranking
    }
}

/// A query on its way through a patch that is too far off for its frame. [`Shortlists::merge_far_uppers`] must follow it.
pub(super) struct FarQuery<'a, 'b> {
    pub shortlists: &'b mut Shortlists<'a>,
    pub query: usize,
    pub frame: &'b Frame,
}

impl Seeker for FarQuery<'_, '_> {
    #[inline(always)]
    fn reach(&self) -> f64 {
        let Shortlists { reaches, queries, .. } = &self.shortlists;
        f64::from(lane(reaches, self.query)).min(queries[self.query].1.0.sqrt())
    }

    #[inline(always)]
    fn offer<S: Simd>(&mut self, simd: S, entries: &[u32]) {
        self.shortlists.offer_exactly(simd, self.query, self.frame, entries);
    }
}

/// A query's entries and values, and whatever follows them.
#[inline(always)]
fn candidates_of(candidates: &mut [Ints], places: usize, query: usize) -> &mut [i32] {
    &mut bytemuck::cast_slice_mut(candidates)[2 * places * query..]
}

#[inline(always)]
fn lane<T: Copy>(tiles: &[Lanes<T>], query: usize) -> T {
    tiles[query / LANES].0[query % LANES]
}

#[inline(always)]
fn lane_mut<T>(tiles: &mut [Lanes<T>], query: usize) -> &mut T {
    &mut tiles[query / LANES].0[query % LANES]
}

/// The floats just below and just above the root of an exact squared distance.
#[inline(always)]
pub(super) fn bounds(squared: f64) -> [f32; 2] {
    let distance = squared.sqrt() as f32;
    [distance.next_down(), distance.next_up()]
}
