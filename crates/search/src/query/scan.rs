//! Running a batch's probes through one patch. This is where the time goes.
//!
//! All arithmetic here is exact, on images in the patch's frame: `|q − p|² = |q|² + |p|² − 2q·p`, two
//! coordinates to an instruction. A group's leaves are first *sieved*; only the tiles with a point that
//! passes are *measured* in full. Each stage writes masks or lists for the next, so that no branch depends
//! on a single comparison, and what the next will read can be fetched meanwhile.

use std::ops::Range;

use super::boxes::{ActiveQueries, Limits, nearest_groups};
use super::column::{BATCH_MAX, Column};
use super::fetches::Fetches;
use super::mask::{GroupMask, WHOLE_GROUP, kept_leaves};
use super::planes::Planes;
use super::probes::{Probes, WIDE_WORDS};
use super::screen::Screen;
use super::shortlist::Shortlists;
use super::sieve::Sieve;
use crate::layout::LEAF_TILES;
use crate::layout::bytes::words_in_row;
use crate::patch::{Level, Tile, Tiles};
use crate::simd::{
    Floats, Ints, LANES, Simd, TUNED_DIM, as_sieved, first_lanes, set_bits, specialised, vectorised,
};

/// Box tests skip trailing words in which leaves lie apart by less than this share of a squared reach.
const BOX_TAIL: f32 = 0.06;
/// The sieve skips trailing words whose mean squared norm is under this share of a squared reach.
const SIEVE_TAIL: f32 = 0.04;
/// The screen reads fewer words while it passes fewer tiles in vain than the first of these for each query, and more while over
/// the second. A word less saves about a quarter of what it costs to sieve a tile, and about doubles that number.
const SCREEN_WASTE: [f32; 2] = [0.05, 0.16];
/// In an oblique patch, a run is tested by a plane once this many of its queries have reached a group's box.
const QUERIES_WORTH_A_PLANE: u32 = 16;
/// Until one of them has this many finds, a tile of queries keeps its limits to the end of the patch.
const FINDS_WORTH_ABSORBING: usize = 8;

/// What a query needs to measure a hit is prefetched this many hits earlier.
const HITS_AHEAD: usize = 8;
const GROUP_TILES: usize = LANES * LEAF_TILES;

/// A wide tile does not stay in the first cache, so it is measured for this many queries at once. They fill AVX2's registers.
pub(super) const QUERIES_AT_ONCE: usize = 6;

/// Scratch space for scanning.
pub(super) struct Scanner {
    active: ActiveQueries,
    planes: Planes,
    /// The runs that a plane will test against the group in hand.
    runs: u16,
    sieve: Sieve,
    screen: Screen,
    /// What the hits in the group in hand will read, and the next group.
    pub fetches: Fetches,
    /// For each leaf of the group in hand, the active queries that may reach it.
    tags: Box<[Column; LANES]>,
    /// For each tag of the leaf in hand and each tile, the lanes that passed the sieve.
    sieved: Vec<[u16; LANES]>,
    /// The masks of the whole group that were not empty, numbered as if every leaf had [`BATCH_MAX`] tags. Once the
    /// group is sieved, they are as [`Scanner::hit`] reads them.
    hits: Vec<i32>,
    /// How many of `hits` belong to the group in hand.
    pub hit_count: usize,
    /// Scratch for reordering them.
    parts: [Vec<i32>; LEAF_TILES],
    widths: Widths,
    /// How many of the sieve's words its screen leaves out. Any number gives the same answers.
    unscreened: usize,
    /// The groups that are still to come in the patch, nearest last.
    groups: Vec<usize>,
    /// Pairs of a query and a leaf, in the last patch scanned.
    pub leaves_sieved: usize,
}

/// How many leading words the box tests read, and the planes and the sieve. Any choice gives the same answers.
#[derive(Clone, Copy, Default)]
struct Widths {
    boxes: usize,
    sieve: usize,
}

impl Scanner {
    pub fn new(width: usize) -> Self {
        Self {
            active: ActiveQueries::new(width),
            planes: Planes::default(),
            runs: 0,
            sieve: Sieve::new(width),
            screen: Screen::default(),
            fetches: Fetches::default(),
            tags: bytemuck::zeroed_box(),
            sieved: vec![[0; LANES]; BATCH_MAX * LEAF_TILES / LANES],
            hits: Vec::new(),
            hit_count: 0,
            parts: Default::default(),
            widths: Widths::default(),
            unscreened: 0,
            groups: Vec::new(),
            leaves_sieved: 0,
        }
    }

    /// Starts on a patch, by listing the groups that the probes may reach.
    pub fn enter<S: Simd>(&mut self, simd: S, tiles: &Tiles, probes: &Probes) {
        let sieve = sieve_width::<S>(tiles, probes);
        let boxes = tiles.box_width_leaving(BOX_TAIL * probes.typical_limit() as f32).min(sieve);
        (self.widths, self.leaves_sieved, self.runs) = (Widths { boxes, sieve }, 0, 0);
        self.groups = vectorised!(simd, nearest_groups(simd, tiles, probes, boxes));
        self.groups.reverse();
        if tiles.is_oblique && !self.groups.is_empty() {
            vectorised!(simd, self.planes.enter(simd, probes, sieve));
        }
    }

    /// The nearest of the groups that are left.
    pub fn next_group(&mut self) -> Option<usize> {
        self.groups.pop()
    }

    /// The group that [`Scanner::next_group`] will give.
    pub fn group_ahead(&self) -> Option<usize> {
        self.groups.last().copied()
    }

    /// Starts on a group. Returns whether any probe may reach its box.
    pub fn approach<S: Simd>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        probes: (&Probes, impl Limits),
        group: usize,
    ) -> bool {
        let boxes = &tiles.boxes(Level::Group, group / LANES).0[..self.widths.boxes];
        let enough = if tiles.is_oblique { QUERIES_WORTH_A_PLANE } else { u32::MAX };
        // A run that got past the last group's plane will nearly always reach this one's box.
        let trusted = self.runs & self.active.last_runs;
        self.runs =
            vectorised!(simd, self.active.choose(simd, probes, (boxes, group % LANES), (enough, trusted)));
        !self.active.tiles.is_empty()
    }

    /// The query of a hit, and the number of its tile in the group.
    #[inline(always)]
    pub fn hit(&self, number: usize) -> (usize, usize) {
        let hit = self.hits[number] as u32 as usize;
        (hit / GROUP_TILES, hit % GROUP_TILES)
    }

    /// The query of a hit that comes a little after this one, so that there is time to fetch what it needs.
    #[inline(always)]
    pub fn query_ahead(&self, number: usize) -> usize {
        self.hit((number + HITS_AHEAD).min(self.hit_count - 1)).0
    }

    /// Offers the shortlists every point of a patch that may be within reach.
    pub fn scan<S: Simd>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        probes: &mut Probes,
        shortlists: &mut Shortlists,
    ) {
        self.enter(simd, tiles, probes);
        while let Some(group) = self.next_group() {
            if !self.approach(simd, tiles, (probes, Probes::limits_of), group) {
                continue;
            }
            vectorised!(
                simd,
                self.sieve::<S, false>(
                    simd,
                    tiles,
                    (probes, Probes::limits_of),
                    group,
                    (&[], [0.0; 2]),
                    &WHOLE_GROUP
                )
            );
            let (mut hits, is_wide) = (0..self.hit_count, tiles.width >= WIDE_WORDS);
            if is_wide {
                self.group_hits_by_tile();
            }
            while let Some(full) = match is_wide {
                true => measure_wide(simd, tiles, group, probes, self, &mut hits, shortlists),
                false => measure(simd, tiles, group, probes, self, &mut hits, shortlists),
            } {
                tighten(simd, probes, shortlists, full / LANES, 1);
            }
            vectorised!(simd, {
                for &(tile, _) in &self.active.tiles {
                    tighten(simd, probes, shortlists, tile, FINDS_WORTH_ABSORBING);
                }
            });
        }
        vectorised!(simd, {
            for index in 0..probes.near.len() {
                tighten(simd, probes, shortlists, probes.near[index].0, 1);
            }
        });
    }

    /// Lists the *hits* in the group last approached: the pairs of a query and a tile with a point past the
    /// sieve. If `BOTH_WAYS`, it is given the radii of the group's points in steps, a usual one and the longest.
    /// It may then leave out hits on the points that `mask` omits.
    #[inline(always)]
    pub fn sieve<S: Simd, const BOTH_WAYS: bool>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        (probes, limits): (&Probes, impl Limits),
        group: usize,
        (radii, [usual, longest]): (&[Floats], [f32; 2]),
        mask: &GroupMask,
    ) {
        let ((boxes, present), widths, mut hits) = (tiles.boxes(Level::Leaf, group), self.widths, 0);
        let present = if BOTH_WAYS { present & kept_leaves(mask) } else { present };
        let Self { active, planes, tags, runs, .. } = self;
        let by_planes = *runs != 0;
        if by_planes {
            vectorised!(simd, planes.load::<S, BOTH_WAYS>(simd, tiles, group, (radii, longest), mask));
            vectorised!(simd, planes.face::<S, BOTH_WAYS>(simd, tiles, group, *runs));
        }
        let thin = |run: usize, reached: &mut [(usize, u16)]| {
            if *runs >> run & 1 == 1 {
                vectorised!(simd, planes.thin::<S, BOTH_WAYS>(simd, probes, run, reached));
            }
        };
        let limits = Some(limits).filter(|_| !by_planes);
        vectorised!(simd, active.gather::<S, BOTH_WAYS>(simd, (probes, limits), widths.sieve, thin));
        let counts = if by_planes {
            vectorised!(simd, planes.deal::<S, BOTH_WAYS>(simd, active, (tiles, group), tags))
        } else {
            vectorised!(simd, active.deal(simd, &boxes[..widths.boxes], tags))
        };
        self.hit_count = 0;
        let reached = (0..LANES).fold(0, |mask, leaf| mask | u16::from(counts[leaf] > 0) << leaf) & present;
        if reached == 0 {
            return self.fetches.flush(simd);
        }
        let bytes = |leaf: usize| tiles.bytes::<S>(group * LANES + leaf, widths.sieve);
        // Planes have just read all of this group's bytes, and will most likely read all of the next one's.
        let (next, mut ahead) = match self.groups.last() {
            Some(&next) if by_planes => (next, set_bits(tiles.boxes(Level::Leaf, next).1)),
            _ => (group, set_bits(reached)),
        };
        let bytes_ahead = |leaf: usize| tiles.bytes::<S>(next * LANES + leaf, widths.sieve);
        prefetch(simd, ahead.next().map_or(&[], bytes_ahead));
        let (ActiveQueries { words, reaches, errors, count, .. }, frame) =
            (&self.active, tiles.byte_frame(group));
        let reverse = match BOTH_WAYS {
            true => frame.radii([usual, longest], usual_error(errors, *count), widths.sieve),
            false => Default::default(),
        };
        // A screen that leaves out one word saves less than it costs.
        let screens = S::NARROW_SUMS && by_planes;
        let screen =
            if screens && self.unscreened > 1 { widths.sieve.saturating_sub(self.unscreened) } else { 0 };
        vectorised!(
            simd,
            self.sieve.load::<S, BOTH_WAYS>(
                simd,
                frame,
                (&words[..widths.sieve], screen),
                reaches,
                (errors, reverse),
                *count
            )
        );

        let (sieved, mut kept) = (set_bits(reached).map(|leaf| counts[leaf]).sum::<usize>(), 0);
        self.leaves_sieved += sieved;
        let is_screened = S::NARROW_SUMS && screen > 0;
        if is_screened {
            self.fetches.add(tiles.means(next));
            ahead.by_ref().for_each(|leaf| self.fetches.add(bytes_ahead(leaf)));
        }
        for leaf in set_bits(reached) {
            prefetch(simd, ahead.next().map_or(&[], bytes_ahead));
            let own_limits = if BOTH_WAYS {
                frame.limits_of_points(simd, &radii[leaf * LEAF_TILES..], reverse.stretch)
            } else {
                Default::default()
            };
            let (tags, count) = (&self.tags[leaf], counts[leaf]);
            let parts = if is_screened {
                let points = (bytes(leaf), &own_limits, mask[leaf]);
                let passed = self.screen.run::<S, BOTH_WAYS>(
                    simd,
                    &self.sieve,
                    points,
                    (tags, count),
                    &mut self.fetches,
                );
                kept += passed;
                vectorised!(simd, self.list_screened_hits(simd, leaf, passed, &mut hits))
            } else {
                let mask: u64 = bytemuck::cast(as_sieved::<S, _>(mask[leaf]));
                let sieved: &mut [u64] = bytemuck::cast_slice_mut(&mut self.sieved);
                // Whatever follows the tags will do as padding: its masks are ignored.
                let tags = &tags.values()[..count.next_multiple_of(S::QUERIES)];
                self.sieve.run::<S, BOTH_WAYS>(
                    simd,
                    bytes(leaf),
                    &own_limits,
                    tags,
                    bytemuck::cast_slice_mut(sieved),
                );
                if BOTH_WAYS && mask != u64::MAX {
                    sieved[..count].iter_mut().for_each(|passed| *passed &= mask);
                }
                self.list_hits(simd, leaf, count * LEAF_TILES, &mut hits)
            };
            for part in set_bits(parts) {
                let lines = tiles.tile((group * LANES + leaf) * LEAF_TILES + part).lines();
                if is_screened { self.fetches.add(lines) } else { prefetch(simd, lines) }
            }
        }
        self.fetches.flush(simd);
        self.close_hits(hits);
        if screens {
            self.adjust_screen(kept.saturating_sub(hits) as f32 / sieved as f32);
        }
    }

    /// Makes the first `count` hits name their queries, in place of their tags' places.
    #[inline(always)]
    fn close_hits(&mut self, count: usize) {
        for hit in &mut self.hits[..count] {
            let (place, part) = (*hit as u32 as usize / LEAF_TILES, *hit as usize % LEAF_TILES);
            let leaf = place / BATCH_MAX % LANES;
            let query = self.active.queries.get(self.tags[leaf].get(place) as usize);
            *hit = query * GROUP_TILES as i32 + (leaf * LEAF_TILES + part) as i32;
        }
        self.hit_count = count;
    }

    /// Sets the width of the next group's screen, given how many tiles this one's passed in vain for each query.
    fn adjust_screen(&mut self, waste: f32) {
        let step = self.widths.sieve.div_ceil(TUNED_DIM / 2);
        if waste < SCREEN_WASTE[0] {
            self.unscreened = (self.unscreened + step).min(self.widths.sieve - 1);
        } else if waste > SCREEN_WASTE[1] {
            self.unscreened = self.unscreened.saturating_sub(step);
        }
    }

    /// Puts the hits of each tile together. They are listed leaf by leaf, so it is enough to deal them by their part of a leaf.
    fn group_hits_by_tile(&mut self) {
        self.hits[..self.hit_count].iter().for_each(|&hit| self.parts[hit as usize % LEAF_TILES].push(hit));
        let dealt = self.parts.iter_mut().flat_map(|part| part.drain(..));
        self.hits.iter_mut().zip(dealt).for_each(|(place, hit)| *place = hit);
    }

    /// Appends the hits of a leaf for which `passed` got past the screen. Returns at least the tiles that they are for.
    #[inline(always)]
    fn list_screened_hits<S: Simd>(&mut self, simd: S, leaf: usize, passed: usize, len: &mut usize) -> u8 {
        self.hits.resize(self.hits.len().max(*len + passed + LANES), 0);
        let hits = &mut self.hits[*len..];
        let count = self.screen.list_hits(simd, (leaf * BATCH_MAX * LEAF_TILES) as i32, hits);
        *len += count;
        // More hits than these seldom leave a tile out.
        let few = 2 * LEAF_TILES;
        let tile = |at: usize| u8::from(at < count) << (hits[at] as usize % LEAF_TILES);
        if count > few { 0b1111 } else { (0..few).fold(0, |tiles, at| tiles | tile(at)) }
    }

    /// Appends those of a leaf's first `count` masks that are not empty. Returns the tiles that they are for.
    #[inline(always)]
    fn list_hits<S: Simd>(&mut self, simd: S, leaf: usize, count: usize, len: &mut usize) -> u8 {
        if self.hits.len() < *len + count + LANES {
            self.hits.resize(*len + count + LANES, 0);
        }
        let (hits, first, mut any) = (&mut self.hits[..], leaf * BATCH_MAX * LEAF_TILES, 0);
        for (chunk, masks) in self.sieved[..count.div_ceil(LANES)].iter().enumerate() {
            let hit = simd.occupied(masks) & first_lanes(count - chunk * LANES);
            simd.compress_numbers(hit, (first + chunk * LANES) as i32, &mut hits[*len..]);
            *len += hit.count_ones() as usize;
            any |= hit;
        }
        (any | any >> 4 | any >> 8 | any >> 12) as u8 % 16
    }
}

/// About the mean of the steps that `count` queries add to the points' radii, among those for which the radii count.
#[inline(always)]
fn usual_error(errors: &Column, count: usize) -> f32 {
    let some: [f32; 8] = std::array::from_fn(|at| f32::from_bits(errors.get(at * count / 8) as u32).max(0.0));
    some.iter().sum::<f32>() / some.iter().filter(|&&error| error > 0.0).count().max(1) as f32
}

/// How many leading words the sieve should read.
pub(super) fn sieve_width<S: Simd>(tiles: &Tiles, probes: &Probes) -> usize {
    let width = tiles.width_leaving(SIEVE_TAIL * probes.typical_limit() as f32);
    width.next_multiple_of(words_in_row::<S>()).min(tiles.width)
}

/// The squared distances between the images of a query and of a tile's points.
#[inline(always)]
pub(super) fn squared_steps<S: Simd>(simd: S, tile: Tile, probes: &Probes, query: usize) -> Ints {
    if tile.words().len() >= WIDE_WORDS {
        return wide_squared_steps(simd, tile, probes, query);
    }
    // Two chains, so that neither waits long for its own last sum.
    let mut sums = [tile.norms(), simd.splat_int(probes.norms.get(query))];
    for (&words, &word) in tile.words().iter().zip(probes.words_of(query, tile.words().len())) {
        sums = [sums[1], simd.dot_pairs(sums[0], words, simd.splat_int(word))];
    }
    simd.add_ints(sums[0], sums[1])
}

/// The same in four chains. No part of `2q·p` is larger than the whole squared distance can be, so none overflows.
#[inline(always)]
fn wide_squared_steps<S: Simd>(simd: S, tile: Tile, probes: &Probes, query: usize) -> Ints {
    let width = tile.words().len();
    let ((points, points_rest), (row, row_rest)) =
        (tile.words().as_chunks::<4>(), probes.words_of(query, width).as_chunks::<4>());
    let mut sums =
        [tile.norms(), simd.splat_int(probes.norms.get(query)), simd.splat_int(0), simd.splat_int(0)];
    for (points, row) in points.iter().zip(row) {
        for chain in 0..4 {
            sums[chain] = simd.dot_pairs(sums[chain], points[chain], simd.splat_int(row[chain]));
        }
    }
    for (&points, &word) in points_rest.iter().zip(row_rest) {
        sums[0] = simd.dot_pairs(sums[0], points, simd.splat_int(word));
    }
    simd.add_ints(simd.add_ints(sums[0], sums[1]), simd.add_ints(sums[2], sums[3]))
}

/// [`squared_steps`] for from one to [`QUERIES_AT_ONCE`] queries, which read a wide tile together.
#[inline(always)]
pub(super) fn squared_steps_of_each<S: Simd>(
    simd: S,
    tile: Tile,
    probes: &Probes,
    queries: &[usize],
) -> [Ints; QUERIES_AT_ONCE] {
    let (words, mut sums) = (tile.words(), [tile.norms(); QUERIES_AT_ONCE]);
    if 2 * queries.len() < QUERIES_AT_ONCE {
        for (sum, &query) in sums.iter_mut().zip(queries) {
            *sum = wide_squared_steps(simd, tile, probes, query);
        }
        return sums;
    }
    let mut rows = [probes.words_of(queries[0], words.len()); QUERIES_AT_ONCE];
    for at in 0..QUERIES_AT_ONCE {
        let query = queries[at.min(queries.len() - 1)];
        rows[at] = probes.words_of(query, words.len());
        sums[at] = simd.add_ints(sums[at], simd.splat_int(probes.norms.get(query)));
    }
    for (word, &points) in words.iter().enumerate() {
        for at in 0..QUERIES_AT_ONCE {
            sums[at] = simd.dot_pairs(sums[at], points, simd.splat_int(rows[at][word]));
        }
    }
    sums
}

#[inline(always)]
fn prefetch<S: Simd>(simd: S, lines: &[Ints]) {
    for line in lines {
        simd.prefetch(line);
    }
}

/// Gives a tile of queries new reaches and limits, if any of them has found at least `least` more points.
#[inline(always)]
fn tighten<S: Simd>(simd: S, probes: &mut Probes, shortlists: &mut Shortlists, tile: usize, least: usize) {
    if shortlists.has_finds(simd, tile, least) {
        vectorised!(simd, {
            shortlists.absorb(simd, tile, probes.ruler);
            probes.set_reaches(simd, tile, shortlists.reaches()[tile]);
        });
    }
}

/// Shortlists the points of the tiles in `hits` that are within their queries' limits on all words.
/// Stops early to return a query whose shortlist is full.
#[inline(always)]
fn measure<S: Simd>(
    simd: S,
    tiles: &Tiles,
    group: usize,
    probes: &Probes,
    scanner: &Scanner,
    hits: &mut Range<usize>,
    shortlists: &mut Shortlists,
) -> Option<usize> {
    let width = tiles.width;
    vectorised!(
        simd,
        specialised!(width in [TUNED_DIM / 2], {
            let (group, mut inbox) = (tiles.group(group), shortlists.inbox());
            let (mut rest, mut full) = (hits.clone(), None);
            for hit in &mut rest {
                let ((query, tile), ahead) = (scanner.hit(hit), scanner.query_ahead(hit));
                probes.prefetch_row(simd, ahead, width);
                inbox.prefetch(simd, ahead);
                let tile = group.tile(tile, width);
                let squared = squared_steps(simd, tile, probes, query);
                let within = simd.at_most(squared, simd.splat_int(probes.limits.get(query)));
                if inbox.add(simd, query, within, tile.entries(), squared) {
                    full = Some(query);
                    break;
                }
            }
            *hits = rest;
            full
        })
    )
}

/// As [`measure`], for wide tiles whose hits lie together.
fn measure_wide<S: Simd>(
    simd: S,
    tiles: &Tiles,
    group: usize,
    probes: &Probes,
    scanner: &Scanner,
    hits: &mut Range<usize>,
    shortlists: &mut Shortlists,
) -> Option<usize> {
    vectorised!(simd, {
        let (group, mut inbox) = (tiles.group(group), shortlists.inbox());
        while hits.start < hits.end {
            let (number, mut queries, mut count) = (scanner.hit(hits.start).1, [0; QUERIES_AT_ONCE], 0);
            while count < QUERIES_AT_ONCE.min(hits.len()) && scanner.hit(hits.start + count).1 == number {
                queries[count] = scanner.hit(hits.start + count).0;
                count += 1;
            }
            let tile = group.tile(number, tiles.width);
            for (&query, squared) in
                queries[..count].iter().zip(squared_steps_of_each(simd, tile, probes, &queries[..count]))
            {
                hits.start += 1;
                let within = simd.at_most(squared, simd.splat_int(probes.limits.get(query)));
                if inbox.add(simd, query, within, tile.entries(), squared) {
                    return Some(query);
                }
            }
        }
        None
    })
}
