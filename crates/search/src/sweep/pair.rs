//! The sweep of one *block* of queries against one *group* of points.
//!
//! Naively, each query would be tested against each point. Instead:
//!
//! 1. Both clusters are projected on the line between their centres, and only the members that may reach the other's front stay.
//! 2. The points that stay are sorted along the line, into tiles of 16.
//! 3. Each tile is tested on all axes, against only the queries that reach it. The projections give every term of a squared
//!    distance but one product of bytes, so neither side is ever put into the other's frame.
//!
//! # What it must find
//!
//! A query has `U = scale · bytes` about its block's centre, a point has `W` about its group's, and `D` leads from the first centre
//! to the second. Each of the two *ways* gives them the reaches `a` and `b`. The query's includes its own error, and
//! `E` is the longest error of a point. So if the pair matches in some way, neither reach is [`NEVER`], and
//!
//! ```text
//!     |U − D − W|  ≤  a + b + E.                                                       (1)
//! ```
//!
//! Forwards, `b` is 0. Each reach is longer than (1) needs by the share [`ROUNDING`], which pays for every rounding in proportion
//! to it. All other lengths are at most `size`, the sum of `|D|`, both clusters' radii and `E`, and no result below takes over 128
//! roundings of them. So `ROUNDING · size` pays for the rest. Scales and reaches are bounded, so nothing overflows or is NaN.
//!
//! # The line
//!
//! `D` is `V + rest`, where `V = step · L` and `L` is bytes. For the unit vector `n` along `L`, (1) gives
//!
//! ```text
//!     (U·n + a) + (−W·n + b)  ≥  D·n − E.                                              (2)
//! ```
//!
//! The brackets are how far each member is *ahead*, the greatest of some members is their *front*, and the right side is the *gap*.
//! Any front may stand for the member that is behind it, and so may the bound `|U| + a` of a shell.
//!
//! # The test
//!
//! With `c = E + |rest|`, (1) gives `|U − V − W| ≤ (a + c) + b`. For any `t > 0`, the square of that right side is at most
//! `(1 + 1/t)(a + c)² + (1 + t) b²`, and forwards it is `(a + c)²`. Writing out the left side, and dividing by twice both scales, gives
//!
//! ```text
//!     bytes · bytes  ≥  F + G,      F ∝ |U|² − 2 U·V + |V|² − (1 + 1/t)(a + c)²,      G ∝ |W|² + 2 V·W − (1 + t) b².    (3)
//! ```
//!
//! The least `G` moves over to `F`, which leaves no `G` negative. Each is then lowered to an `i16`: `G` is cut off and capped, and `F` is rounded
//! after losing 2, `ROUNDING · size²` and that share of the least `G`. An `F` below the range becomes the least `i16`, which every sum passes.
//! The product less `G` can wrap only if it is below that range, and so below any `F` that is in it. That lets a needless pair pass, and no more.

use std::borrow::Cow;

use super::cluster::{
    BYTE_MAX, Cluster, Image, MEMBERS_MAX, NEVER, ROUNDING, Reaches, SCALE_MIN, dots, scale_for,
};
use super::groups::Group;
use super::space::AXES_MAX;
use crate::simd::{
    Floats, Ints, LANES, Lanes, Shorts, Simd, fold_lanes, pair, set_bits, specialised, vectorised,
};

const TILES_MAX: usize = MEMBERS_MAX / LANES;
const WORDS_MAX: usize = AXES_MAX / 2;
/// So many of a group's shells are projected before any query is.
const OUTER_SHELLS: usize = 4;
/// A projection asks for its tiles so far ahead.
const TILES_AHEAD: usize = 6;
/// Points are sorted into so many steps along the line.
const BUCKETS: usize = 32;
/// They are sorted for a query that has this share of the usual forward reach.
const USUAL_SHARE: f32 = 0.9;
/// The cap on `G`, under which few sums wrap.
const HANDICAP_MAX: f32 = 24_000.0;

/// Room for a value of each member, and for what [`Simd::compress`] writes past the last.
type List = [i32; MEMBERS_MAX + LANES];

/// Where more than one test in so many is a hit, a branch for hits costs more than storing every result.
const TESTS_PER_COMMON_HIT: usize = 40;
/// Pairs are handed over once there are so many.
const PAIRS_MAX: usize = 512;
/// They are never more than this.
pub(super) const PAIRS_ROOM: usize = PAIRS_MAX + LANES;

/// A cluster in the role of the queries.
pub(super) struct Block<'a> {
    pub cluster: Cow<'a, Cluster>,
    /// See [`raise`](super::cluster::raise).
    pub raised: Vec<i32>,
    pub reaches: Reaches,
}

/// Takes some pairs of a block's member and a group's. It may abandon members of the block, whose reaches it is lent.
pub(super) type Found<'a> = &'a mut dyn FnMut(&[[u16; 2]], &mut Reaches);

/// One thread's room for a sweep.
#[derive(Clone, Copy, bytemuck::Zeroable)]
pub(super) struct Sweep {
    /// The words of `L`, raised.
    line: [Shorts; WORDS_MAX],
    /// How far each query is ahead, in each way, and each point.
    ahead: [[[Floats; 2]; TILES_MAX]; 2],
    /// The dot product of each query's bytes with `L`.
    along: [Shorts; TILES_MAX],
    /// Tiles that have a member which stays, each above its mask.
    marked: [u32; TILES_MAX + 1],
    /// The points that stay, each below its bucket, and then in their order.
    chosen: List,
    order: List,
    /// The reverse reach of each of those.
    radii: [Floats; TILES_MAX],
    /// For each of their tiles, `−G` in each way, and the fronts of it and all later ones.
    credits: [[Floats; 2]; TILES_MAX],
    fronts: [[f32; 2]; TILES_MAX + 1],
    /// Those tiles, as [`Cluster::tiles`] has them but without norms.
    tiles: [Shorts; TILES_MAX * (WORDS_MAX + 1) + 2 * LANES],
    /// The queries that reach the tile in hand, and how far each is ahead.
    active: [List; 3],
    /// For each query, `F` in each way, in both halves.
    limits: [[Ints; TILES_MAX]; 2],
    /// Queries that have passed with some point of the tile in hand, and the lanes that failed.
    hits: [[u32; 2]; MEMBERS_MAX],
    pairs: [[u16; 2]; PAIRS_ROOM],
}

/// The line between two clusters.
#[derive(Clone, Copy)]
struct Line {
    step: f32,
    /// `|L|²`.
    norm: f32,
    gap: f32,
    /// `c`, with its rounding.
    slack: f32,
    size: f32,
}

/// What (3) needs beside the members' own values.
#[derive(Clone, Copy)]
struct Terms {
    line: Line,
    /// One over twice both scales.
    per_square: f32,
    t: f32,
}

impl Sweep {
    /// Gives `found` each pair that (1) holds for, once, and a few more.
    pub fn run<S: Simd>(
        &mut self,
        simd: S,
        words: usize,
        block: &mut Block,
        points: (&Group, &Reaches),
        found: Found,
    ) {
        let Some(line) = vectorised!(simd, self.draw_line(simd, words, block, points)) else { return };
        if block.reaches.has_reverse() && points.1.has_reverse() {
            vectorised!(simd, self.run_ways::<S, 2>(simd, words, line, block, points, found));
        } else {
            vectorised!(simd, self.run_ways::<S, 1>(simd, words, line, block, points, found));
        }
    }

    /// With one way, all that is about the reverse is left out, or is [`NEVER`].
    #[inline(always)]
    fn run_ways<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        words: usize,
        line: Line,
        block: &mut Block,
        (group, reaches): (&Group, &Reaches),
        found: Found,
    ) {
        specialised!(words in [8, 10, 12], {
            let Some(([query_tiles, point_tiles], fronts)) =
                self.project_both::<S, WAYS>(simd, words, line, block, (group, reaches))
            else {
                return;
            };
            let count = self.sort_points::<S, WAYS>(simd, point_tiles, line.gap, fronts, USUAL_SHARE * block.reaches.usual[0], (&group.rows, (words + 2).div_ceil(LANES)));
            if count == 0 {
                return;
            }
            let t = ((block.reaches.usual[1] + line.slack) / reaches.usual[1].max(SCALE_MIN)).clamp(1e-3, 1e3);
            let terms = Terms { line, per_square: 0.5 / (block.cluster.scale * group.cluster.scale), t };
            let best = self.make_tiles::<S, WAYS>(simd, words, count, terms, (group, reaches));
            let mut active = self.list_queries::<S, WAYS>(simd, words, query_tiles, terms, best, block);
            let (mut pairs, mut hits_are_common) = (0, false);
            for tile in 0..count.div_ceil(LANES) {
                if active == 0 {
                    break;
                }
                let hits = match hits_are_common {
                    true => self.test::<S, WAYS, true>(simd, words, tile, active, best, &block.raised),
                    false => self.test::<S, WAYS, false>(simd, words, tile, active, best, &block.raised),
                };
                hits_are_common = hits * TESTS_PER_COMMON_HIT > active + TESTS_PER_COMMON_HIT;
                for &[query, failed] in &self.hits[..hits] {
                    let places = set_bits(!failed & 0x5555_5555).map(|bit| tile * LANES + bit / 2);
                    for place in places.take_while(|&place| place < count) {
                        self.pairs[pairs] = [query as u16, self.order[place] as u16];
                        pairs += 1;
                    }
                    if pairs >= PAIRS_MAX {
                        found(&self.pairs[..std::mem::take(&mut pairs)], &mut block.reaches);
                    }
                }
                active = self.keep_reaching::<S, WAYS>(simd, active, needed(line.gap, self.fronts[tile + 1]));
            }
            if pairs > 0 {
                found(&self.pairs[..pairs], &mut block.reaches);
            }
        })
    }

    /// `None` if the clusters are too far apart for any pair.
    #[inline(always)]
    fn draw_line<S: Simd>(
        &mut self,
        simd: S,
        words: usize,
        block: &Block,
        (group, reaches): (&Group, &Reaches),
    ) -> Option<Line> {
        let (parts, zeros) = ((2 * words).div_ceil(LANES), simd.splat(0.0));
        let (mut between, mut norms, mut largest) = (Image::default(), zeros, zeros);
        for (part, between) in between.iter_mut().enumerate().take(parts) {
            *between = simd.sub(group.cluster.centre[part], block.cluster.centre[part]);
            let squares = simd.mul(*between, *between);
            (norms, largest) = (simd.add(norms, squares), simd.max(largest, squares));
        }
        let apart = total(norms).sqrt();
        let size = apart + block.cluster.radius + group.cluster.radius + group.error;
        let spare = group.error + ROUNDING * size;
        let is_near = |way: usize| block.reaches.shells[way].0[0] + reaches.shells[way].0[0] > apart - spare;
        if !is_near(0) && !is_near(1) {
            return None;
        }
        let step = scale_for(2 * words, apart, simd.greatest(largest).sqrt());
        // Between centres that coincide, any line will do.
        let (step, per_step) = if step < SCALE_MIN { (0.0, 0.0) } else { (step, step.recip()) };
        let ([mut norms, mut along, mut rests], mut raised) = ([zeros; 3], [0u8; AXES_MAX]);
        for (part, (&between, raised)) in
            between.iter().zip(raised.as_chunks_mut::<LANES>().0).enumerate().take(parts)
        {
            let mut bytes = simd.to_floats(simd.round(simd.mul(between, simd.splat(per_step))));
            if step == 0.0 && part == 0 {
                bytes = simd.select(1, simd.splat(BYTE_MAX), bytes);
            }
            let rest = simd.mul_add(bytes, simd.splat(-step), between);
            (norms, along) = (simd.mul_add(bytes, bytes, norms), simd.mul_add(bytes, between, along));
            rests = simd.mul_add(rest, rest, rests);
            *raised = simd.round(simd.add(bytes, simd.splat(BYTE_MAX))).0.map(|byte| byte as u8);
        }
        for (word, &bytes) in self.line[..words].iter_mut().zip(raised.as_chunks().0) {
            let both = i32::from(u16::from_le_bytes(bytes));
            *word = simd.splat_word(pair(both, both));
        }
        let norm = total(norms);
        Some(Line {
            step,
            norm,
            gap: total(along) / norm.sqrt() - spare,
            slack: spare + total(rests).sqrt(),
            size,
        })
    }

    /// Projects those shells of each side that may reach the other's front. Returns how many tiles those are, and their fronts,
    /// for the queries and for the points. `None` if the fronts do not meet.
    #[inline(always)]
    fn project_both<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        words: usize,
        line: Line,
        block: &Block,
        (group, reaches): (&Group, &Reaches),
    ) -> Option<([usize; 2], [[f32; 2]; 2])> {
        let (queries, points) = ((&*block.cluster, &block.reaches), (&group.cluster, reaches));
        let per_dot = line.norm.sqrt().recip();
        let outer = group.cluster.shell_start(OUTER_SHELLS);
        let seen = self.project::<S, WAYS, 1>(simd, words, points, -per_dot, 0..outer, [NEVER; 2]);
        let bound = [0, 1].map(|way| seen[way].max(reaches.shells[way].0[OUTER_SHELLS]));
        let query_tiles = tiles_reaching::<S, WAYS>(simd, queries, needed(line.gap, bound));
        let front = self.project::<S, WAYS, 0>(simd, words, queries, per_dot, 0..query_tiles, [NEVER; 2]);
        let least = needed(line.gap, front);
        let point_tiles = tiles_reaching::<S, WAYS>(simd, points, least).max(outer);
        let seen = self.project::<S, WAYS, 1>(simd, words, points, -per_dot, outer..point_tiles, seen);
        (seen[0] > least[0] || seen[1] > least[1]).then_some(([query_tiles, point_tiles], [front, seen]))
    }

    /// Finds how far ahead some tiles of a side are, and returns the front of those and of `front`.
    #[inline(always)]
    fn project<S: Simd, const WAYS: usize, const SIDE: usize>(
        &mut self,
        simd: S,
        words: usize,
        (cluster, reaches): (&Cluster, &Reaches),
        per_dot: f32,
        tiles: std::ops::Range<usize>,
        front: [f32; 2],
    ) -> [f32; 2] {
        let (factor, mut front) =
            (simd.splat(per_dot * cluster.scale), [simd.splat(front[0]), simd.splat(front[1])]);
        let (line, stride) = (&self.line[..words], words + 2);
        let inputs =
            cluster.tiles[tiles.start * stride..].chunks_exact(stride).zip(&reaches.tiles[tiles.clone()]);
        let outputs = self.ahead[SIDE][tiles.start..].iter_mut().zip(&mut self.along[tiles.start..]);
        for ((tile, reaches), (ahead, kept)) in inputs.zip(outputs) {
            for line in (0..stride).step_by(2) {
                simd.prefetch(tile.as_ptr().wrapping_add(TILES_AHEAD * stride + line));
            }
            let along = dots(simd, tile[words], |at| line[at], &tile[..words]);
            if SIDE == 0 {
                *kept = along;
            }
            let along = simd.widen(along);
            for way in 0..WAYS {
                ahead[way] = simd.mul_add(along, factor, reaches[way]);
                front[way] = simd.max(front[way], ahead[way]);
            }
        }
        [simd.greatest(front[0]), simd.greatest(front[1])]
    }

    /// Lists those of a side's first `tiles` in which a member is more than `least` ahead, and counts them.
    #[inline(always)]
    fn mark<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        side: usize,
        tiles: usize,
        least: [f32; 2],
    ) -> usize {
        let mut count = 0;
        for (ahead, tile) in self.ahead[side][..tiles].iter().zip(0..) {
            let mask = either_above::<S, WAYS>(simd, *ahead, least);
            self.marked[count % TILES_MAX] = tile << 16 | u32::from(mask);
            count += usize::from(mask != 0);
        }
        count
    }

    /// Orders the points that reach the queries' front as a query with the `usual` forward reach would meet them, and counts them.
    #[inline(always)]
    fn sort_points<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        tiles: usize,
        gap: f32,
        [queries, points]: [[f32; 2]; 2],
        usual: f32,
        (rows, width): (&[Shorts], usize),
    ) -> usize {
        let (least, mut count) = (needed(gap, queries), 0);
        let (first, last) = ((points[0] + usual).max(points[1]), (least[0] + usual).min(least[1]));
        let per_length = simd.splat(BUCKETS as f32 / (first - last).max(SCALE_MIN));
        let marked = self.mark::<S, WAYS>(simd, 1, tiles, least);
        for &marked in &self.marked[..marked] {
            let (tile, mask) = ((marked >> 16) as usize % TILES_MAX, marked as u16);
            let [forward, reverse] = self.ahead[1][tile];
            let forward = simd.add(forward, simd.splat(usual));
            let behind =
                simd.sub(simd.splat(first), if WAYS == 1 { forward } else { simd.max(forward, reverse) });
            let buckets =
                simd.truncate(simd.min(simd.mul(behind, per_length), simd.splat(BUCKETS as f32 - 1.0)));
            let members = simd.add_ints(Ints::INDICES, simd.splat_int((tile * LANES) as i32));
            simd.compress(mask, simd.make_pairs(members, buckets), &mut self.chosen[count..]);
            count += mask.count_ones() as usize;
        }
        // A counting sort. Odd and even places count apart, so that fewer increments wait for each other.
        let bucket = |place: usize, entry: i32| (entry >> 16) as usize % BUCKETS * 2 + place % 2;
        let (mut starts, mut end) = ([0u32; 2 * BUCKETS], 0);
        for (place, &entry) in self.chosen[..count].iter().enumerate() {
            starts[bucket(place, entry)] += 1;
            simd.prefetch(rows.as_ptr().wrapping_add((entry & 0xFFFF) as usize * width));
        }
        for start in &mut starts {
            (*start, end) = (end, end + *start);
        }
        for (place, &entry) in self.chosen[..count].iter().enumerate() {
            let start = &mut starts[bucket(place, entry)];
            self.order[*start as usize % MEMBERS_MAX] = entry & 0xFFFF;
            *start += 1;
        }
        let last = self.order[count.saturating_sub(1)];
        self.order[count..][..LANES].fill(last);
        count
    }

    /// Makes tiles of the first `count` points in order, and returns the greatest `−G` in each way.
    #[inline(always)]
    fn make_tiles<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        words: usize,
        count: usize,
        terms: Terms,
        (group, reaches): (&Group, &Reaches),
    ) -> [f32; 2] {
        let (Terms { line, per_square, t }, scale) = (terms, group.cluster.scale);
        let (tiles, width) = (count.div_ceil(LANES), (words + 2).div_ceil(LANES));
        let order = &self.order.as_chunks::<LANES>().0[..tiles];
        for (Lanes(radii), members) in self.radii.iter_mut().zip(order).filter(|_| WAYS == 2) {
            for (radius, &member) in radii.iter_mut().zip(members) {
                *radius = reaches.tiles[member as usize / LANES][1].0[member as usize % LANES];
            }
        }
        let (of_norm, of_along) = (-scale * scale * per_square, -2.0 * line.step * scale * per_square);
        let (to_length, mut best) = (simd.splat(-scale / line.norm.sqrt()), [simd.splat(f32::MIN); 2]);
        for (number, members) in order.iter().enumerate() {
            let tile = &mut self.tiles[number * (words + 1)..][..words + 2];
            for (part, columns) in tile.chunks_mut(LANES).enumerate() {
                let mut rows = [&group.rows[0]; LANES];
                for (row, &member) in rows.iter_mut().zip(members) {
                    *row = &group.rows[member as usize * width + part];
                }
                let count = columns.len();
                columns.copy_from_slice(&simd.transpose_shorts(rows)[..count]);
            }
            let along = simd.widen(dots(simd, tile[words], |at| self.line[at], &tile[..words]));
            let ahead = simd.mul(along, to_length);
            let forward = simd.mul_add(
                simd.widen(tile[words + 1]),
                simd.splat(of_norm),
                simd.mul(along, simd.splat(of_along)),
            );
            self.fronts[number] = [simd.greatest(ahead), NEVER];
            (self.credits[number][0], best[0]) = (forward, simd.max(best[0], forward));
            if WAYS == 2 {
                self.fronts[number][1] = simd.greatest(simd.add(ahead, self.radii[number]));
                let radii = simd.max(self.radii[number], simd.splat(0.0));
                let reverse =
                    simd.mul_add(simd.mul(radii, radii), simd.splat((1.0 + t) * per_square), forward);
                (self.credits[number][1], best[1]) = (reverse, simd.max(best[1], reverse));
            }
        }
        let mut later = [NEVER; 2];
        self.fronts[tiles] = later;
        for fronts in self.fronts[..tiles].iter_mut().rev() {
            later = [0, 1].map(|way| if fronts[way] > later[way] { fronts[way] } else { later[way] });
            *fronts = later;
        }
        [simd.greatest(best[0]), simd.greatest(best[1])]
    }

    /// Lists the queries that reach the points' front, gives them their limits, and counts them.
    #[inline(always)]
    fn list_queries<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        words: usize,
        tiles: usize,
        terms: Terms,
        best: [f32; 2],
        block: &Block,
    ) -> usize {
        let (Terms { line, per_square, t }, scale) = (terms, block.cluster.scale);
        let (of_norm, of_along) = (scale * scale * per_square, -2.0 * line.step * scale * per_square);
        let shared =
            (line.step * line.step * line.norm - ROUNDING * line.size * line.size) * per_square - 2.0;
        let starts = best.map(|best| shared - best - ROUNDING * best.abs());
        let of_reach = [-per_square, -(1.0 + t.recip()) * per_square];
        let (marked, mut count) = (self.mark::<S, WAYS>(simd, 0, tiles, needed(line.gap, self.fronts[0])), 0);
        for &marked in &self.marked[..marked] {
            let (tile, mask) = ((marked >> 16) as usize % TILES_MAX, marked as u16);
            let norms = simd.widen(block.cluster.tiles[tile * (words + 2) + words + 1]);
            let along = simd.mul(simd.widen(self.along[tile]), simd.splat(of_along));
            let own = simd.mul_add(norms, simd.splat(of_norm), along);
            simd.compress_numbers(mask, (tile * LANES) as i32, &mut self.active[2][count..]);
            for way in 0..WAYS {
                simd.compress(mask, self.ahead[0][tile][way].as_ints(), &mut self.active[way][count..]);
                let reach = simd
                    .max(simd.add(block.reaches.tiles[tile][way], simd.splat(line.slack)), simd.splat(0.0));
                let limits = simd.mul_add(
                    simd.mul(reach, reach),
                    simd.splat(of_reach[way]),
                    simd.add(own, simd.splat(starts[way])),
                );
                let limits =
                    simd.round(simd.min(simd.max(limits, simd.splat(-32_768.0)), simd.splat(32_767.0)));
                self.limits[way][tile] = simd.make_pairs(limits, limits);
            }
            count += mask.count_ones() as usize;
        }
        count
    }

    /// Tests a tile against the first `active` queries, whose words are `raised`, and counts the hits.
    #[inline(always)]
    fn test<S: Simd, const WAYS: usize, const HITS_ARE_COMMON: bool>(
        &mut self,
        simd: S,
        words: usize,
        number: usize,
        active: usize,
        best: [f32; 2],
        raised: &[i32],
    ) -> usize {
        let mut credits = [Shorts::default(); 2];
        for (way, credits) in credits.iter_mut().enumerate().take(WAYS) {
            let below = simd.sub(self.credits[number][way], simd.splat(best[way]));
            *credits = simd.narrow(simd.truncate(simd.max(below, simd.splat(-HANDICAP_MAX))));
        }
        let to_reverse = Shorts(std::array::from_fn(|lane| credits[1].0[lane] - credits[0].0[lane]));
        let tile = &self.tiles[number * (words + 1)..][..=words];
        let (start, mut count) = (simd.add_shorts(tile[words], credits[0]), 0);
        let limits: &[[i32; MEMBERS_MAX]; 2] = bytemuck::cast_ref(&self.limits);
        let (queries, hits) = (&self.active[2][..active], &mut self.hits);
        // A copy that no store can touch stays in registers.
        let mut held = [Shorts::default(); WORDS_MAX];
        held[..words].copy_from_slice(&tile[..words]);
        for &query in queries {
            let query = query as usize % MEMBERS_MAX;
            let row = &raised[query * words..query * words + words];
            let sums = dots(simd, start, |at| simd.splat_word(row[at]), &held[..words]);
            let (forward, reverse) = (simd.splat_word(limits[0][query]), simd.splat_word(limits[1][query]));
            let failed = match WAYS {
                1 => simd.both_below([sums; 2], [forward; 2]),
                _ => simd.both_below([sums, simd.add_shorts(sums, to_reverse)], [forward, reverse]),
            };
            if HITS_ARE_COMMON {
                hits[count % MEMBERS_MAX] = [query as u32, failed];
                count += usize::from(failed != u32::MAX);
            } else if failed != u32::MAX {
                std::hint::cold_path();
                hits[count % MEMBERS_MAX] = [query as u32, failed];
                count += 1;
            }
        }
        count
    }

    /// Keeps those of the first `active` queries that are more than `least` ahead, and counts them.
    #[inline(always)]
    fn keep_reaching<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        active: usize,
        least: [f32; 2],
    ) -> usize {
        let mut count = 0;
        for first in (0..active).step_by(LANES) {
            let mut values = [Ints::default(); 3];
            for list in (0..WAYS).chain([2]) {
                values[list].0.copy_from_slice(&self.active[list][first..][..LANES]);
            }
            let mask = either_above::<S, WAYS>(simd, [values[0].as_floats(), values[1].as_floats()], least)
                & crate::simd::first_lanes(active - first);
            for (&values, list) in values.iter().zip(&mut self.active).take(WAYS) {
                simd.compress(mask, values, &mut list[count..]);
            }
            simd.compress(mask, values[2], &mut self.active[2][count..]);
            count += mask.count_ones() as usize;
        }
        count
    }
}

/// False if no pair can match, given that no point has a longer reach than `reach_max`.
#[inline(always)]
pub(super) fn may_meet<S: Simd>(simd: S, block: &Block, group: &Group, reach_max: f32) -> bool {
    let [forward, reverse] = [0, 1].map(|way| block.reaches.shells[way].0[0]);
    let span = forward.max(reverse + reach_max) + group.cluster.radius + group.error;
    block.cluster.apart(simd, &group.cluster) <= span * (1.0 + ROUNDING)
}

/// How far a member must be ahead, in each way, to reach the other side's front.
#[inline(always)]
fn needed(gap: f32, front: [f32; 2]) -> [f32; 2] {
    [gap - front[0], gap - front[1]]
}

#[inline(always)]
fn either_above<S: Simd, const WAYS: usize>(simd: S, values: [Floats; 2], least: [f32; 2]) -> u16 {
    let forward = simd.above(values[0], simd.splat(least[0]));
    if WAYS == 1 { forward } else { forward | simd.above(values[1], simd.splat(least[1])) }
}

/// How many tiles have all the members that could be more than `least` ahead.
#[inline(always)]
fn tiles_reaching<S: Simd, const WAYS: usize>(
    simd: S,
    (cluster, reaches): (&Cluster, &Reaches),
    least: [f32; 2],
) -> usize {
    cluster.shell_start(either_above::<S, WAYS>(simd, reaches.shells, least).count_ones() as usize)
}

#[inline(always)]
fn total(lanes: Floats) -> f32 {
    fold_lanes(lanes, |a, b| a + b)
}
