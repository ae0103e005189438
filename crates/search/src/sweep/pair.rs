//! The sweep of one *block* of queries against one *group* of points.
//!
//! Naively, each query would be tested against each point. Instead:
//!
//! 1. Both clusters are projected on the line between their centres, and only the members that may reach the other's front stay.
//! 2. The points that stay are sorted along the line, into *strips* of two tiles.
//! 3. Each strip is tested on all axes, against only the queries that reach it. The projections give every term of a squared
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
//! Most members are far behind, so all are first measured in the *ticks* of their [`Reaches`], 16 bits for each. That takes three roundings
//! of at most half a tick: of the reach, of the factor for a product under 2¹⁵, and of the result. So no member is more than
//! [`SPARE_TICKS`] farther ahead than it seems. The fronts are found in that way, and so are the tiles that are measured again in floats.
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
//!
//! Both ways share one comparison: the product less the forward `G`, against the lesser of the forward `F` and of the reverse `F` plus the
//! difference of the two `G`. That sum saturates. Above the range, this lowers it. Below the range, it becomes the least `i16`, and
//! so does the forward `F` of a query whose reverse one has. The left side can wrap only if it is below the range, and so below any
//! right side that is in it. That lets a needless pair pass, and no more.

#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::ops::Range;

use super::cluster::{
    BYTE_MAX, Cluster, Image, MEMBERS_MAX, NEVER, ROUNDING, Reaches, SCALE_MIN, dots, scale_for,
};
use super::groups::Group;
use super::space::AXES_MAX;
use crate::query::{Fetches, fetch};
use crate::simd::{
    Floats, Ints, LANES, Lanes, Shorts, Simd, first_lanes, fold_lanes, pair, specialised, unrolled,
    vectorised,
};

const TILES_MAX: usize = MEMBERS_MAX / LANES;
/// The points in a strip. A query is fetched once for all of them, which costs about as many instructions as testing 16.
const STRIP: usize = 2 * LANES;
const STRIPS_MAX: usize = MEMBERS_MAX / STRIP;
const WORDS_MAX: usize = AXES_MAX / 2;
/// So many of a group's shells are projected before any query is.
const OUTER_SHELLS: usize = 4;
/// So many words of a strip fit the registers of AVX2, beside the sums.
const HELD_WORDS: usize = 4;
/// A projection asks for its tiles so far ahead.
const TILES_AHEAD: usize = 6;
/// So many of the caller's [`Fetches`] are begun before each strip's tests, which hide their delay.
const FETCHES_PER_STRIP: usize = 8;
/// Over three roundings of half a tick, with room for those of the floats around them.
const SPARE_TICKS: f32 = 2.0;
/// Points are sorted into at most so many steps along the line, with about so many points in each.
const BUCKETS_MAX: usize = 128;
const POINTS_PER_BUCKET: usize = 8;
/// They are sorted for a query that has this share of the usual forward reach.
const USUAL_SHARE: f32 = 0.9;
/// The cap on `G`, under which few sums wrap.
const HANDICAP_MAX: f32 = 24_000.0;

/// Room for a value of each member, and for what [`Simd::compress`] writes past the last.
type List = [i32; MEMBERS_MAX + STRIP];

/// Pairs are handed over once there are so many.
const PAIRS_MAX: usize = 512;
/// The results of tests are read once there are so many. Reading those of each strip would cost several mispredicted branches.
const TESTS_HELD: usize = 1024;
/// Room for those, for the tests of one more strip, and for the list of the next.
const TESTS_ROOM: usize = TESTS_HELD + 2 * MEMBERS_MAX + STRIP;
/// A test is listed as its query, plus this for each strip before its own.
const PER_STRIP: i32 = 1 << 16;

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
    /// The words of `L`, raised and in both halves.
    line: [i32; WORDS_MAX],
    /// The dot product of each query's bytes with `L`, and of each point's.
    along: [[Shorts; TILES_MAX]; 2],
    /// The tiles of one side that may have a member which stays.
    marked: [u8; TILES_MAX],
    /// The points that stay, each below its bucket, and then in their order.
    chosen: List,
    order: List,
    /// The reverse reaches of the points' marked tiles.
    radii: [Floats; TILES_MAX],
    /// For each strip, `−G` of both its tiles in each way, and the fronts of it and all later ones.
    credits: [[[Floats; 2]; 2]; STRIPS_MAX],
    fronts: [[f32; 2]; STRIPS_MAX + 1],
    /// The strips, each with two of [`Cluster::tiles`] side by side, but without norms.
    strips: [Ints; STRIPS_MAX * (WORDS_MAX + 1) + 1],
    /// The tests whose results are yet to be read, and then those of the *active* queries, which reach the strip in hand.
    tests: [i32; TESTS_ROOM],
    /// How far each active query is ahead, in each way.
    ahead: [List; 2],
    /// For each query, `F` in each way, in both halves.
    limits: [[Ints; TILES_MAX]; 2],
    /// For each test, the points of its strip that have failed, in the order of [`Simd::halves_at_most`].
    failed: [Ints; TESTS_ROOM / LANES],
    /// The places of the tests in which some have passed.
    hits: [i32; TESTS_ROOM],
    pairs: [[u16; 2]; PAIRS_MAX],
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

/// One cluster of a meeting, as it lies along the line.
#[derive(Clone, Copy)]
struct Side<'a> {
    cluster: &'a Cluster,
    reaches: &'a Reaches,
    /// How far a member is ahead for each 1 of its dot product with `L`.
    per_dot: f32,
}

impl Side<'_> {
    /// The same in ticks, times 2¹⁵, in every half. `L` is at least 89 long, so that is under 12,000.
    #[inline(always)]
    fn ticks_per_dot<S: Simd>(self, simd: S) -> Ints {
        let factor = simd.round(simd.splat(self.per_dot / self.reaches.tick * 32_768.0));
        simd.make_pairs(factor, factor)
    }

    /// How far the members of a tile are ahead in each way, given their dot products.
    #[inline(always)]
    fn ahead<S: Simd>(self, simd: S, tile: usize, along: Floats) -> [Floats; 2] {
        let ([forward, reverse], per_dot) = (self.reaches.tiles[tile], simd.splat(self.per_dot));
        [simd.mul_add(along, per_dot, forward), simd.mul_add(along, per_dot, reverse)]
    }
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
    /// Gives `found` each pair that (1) holds for, once, and a few more. Meanwhile it begins some of the `fetches`.
    pub fn run<S: Simd>(
        &mut self,
        simd: S,
        words: usize,
        block: &mut Block,
        points: (&Group, &Reaches),
        (found, fetches): (Found, &mut Fetches),
    ) {
        let Some(line) = vectorised!(simd, self.draw_line(simd, words, block, points)) else { return };
        if block.reaches.has_reverse() && points.1.has_reverse() {
            vectorised!(simd, self.run_ways::<S, 2>(simd, words, line, block, points, (found, fetches)));
        } else {
            vectorised!(simd, self.run_ways::<S, 1>(simd, words, line, block, points, (found, fetches)));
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
        (found, fetches): (Found, &mut Fetches),
    ) {
        specialised!(words in [8, 10, 12], {
            let per_dot = line.norm.sqrt().recip();
            let queries = Side { cluster: &block.cluster, reaches: &block.reaches, per_dot: per_dot * block.cluster.scale };
            let points = Side { cluster: &group.cluster, reaches, per_dot: -per_dot * group.cluster.scale };
            let Some(([query_tiles, point_tiles], fronts)) = self.project_both::<S, WAYS>(simd, words, line.gap, queries, points) else {
                return;
            };
            let usual = USUAL_SHARE * block.reaches.usual[0];
            let count = self.sort_points::<S, WAYS>(simd, words, (points, point_tiles), (line.gap, fronts), usual, &group.rows);
            if count == 0 {
                return;
            }
            let t = ((block.reaches.usual[1] + line.slack) / reaches.usual[1].max(SCALE_MIN)).clamp(1e-3, 1e3);
            let terms = Terms { line, per_square: 0.5 / (block.cluster.scale * group.cluster.scale), t };
            let best = self.make_strips::<S, WAYS>(simd, words, count, terms, group);
            let mut active = self.list_queries::<S, WAYS>(simd, words, (queries, query_tiles), terms, best);
            // A test is so long that few of its own loads would be under way at once.
            for &query in &self.tests[..active] {
                let row = block.raised.as_ptr().wrapping_add(query as usize * words);
                simd.prefetch(row);
                simd.prefetch(row.wrapping_add(words - 1));
            }
            let mut held = 0;
            for strip in 0..count.div_ceil(STRIP) {
                if active == 0 {
                    break;
                }
                // The next list comes first, so that its length is known long before the loop over it ends.
                let tests = held..held + active;
                active = self.keep_reaching::<S, WAYS>(simd, tests.clone(), needed(line.gap, self.fronts[strip + 1]));
                held = tests.end;
                for &address in fetches.take(FETCHES_PER_STRIP) {
                    fetch(simd, address);
                }
                vectorised!(simd, self.test::<S, WAYS>(simd, words, strip, tests, best, &block.raised));
                if held >= TESTS_HELD {
                    vectorised!(simd, self.hand_over(simd, held, count, &mut block.reaches, found));
                    self.tests.copy_within(held..held + active, 0);
                    held = 0;
                }
            }
            vectorised!(simd, self.hand_over(simd, held, count, &mut block.reaches, found));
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
            *word = pair(both, both);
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
        gap: f32,
        queries: Side,
        points: Side,
    ) -> Option<([usize; 2], [[f32; 2]; 2])> {
        let outer = points.cluster.shell_start(OUTER_SHELLS);
        let seen = self.project::<S, WAYS, 1>(simd, words, points, 0..outer);
        let bound = farther(seen, points.reaches.shells.map(|shells| shells.0[OUTER_SHELLS]));
        let query_tiles = tiles_reaching::<S, WAYS>(simd, queries, needed(gap, bound));
        let front = self.project::<S, WAYS, 0>(simd, words, queries, 0..query_tiles);
        let least = needed(gap, front);
        let point_tiles = tiles_reaching::<S, WAYS>(simd, points, least).max(outer);
        let seen = farther(seen, self.project::<S, WAYS, 1>(simd, words, points, outer..point_tiles));
        (seen[0] > least[0] || seen[1] > least[1]).then_some(([query_tiles, point_tiles], [front, seen]))
    }

    /// Finds the dot products of some tiles of a side with `L`, and returns a bound on their front.
    #[inline(always)]
    fn project<S: Simd, const WAYS: usize, const SIDE: usize>(
        &mut self,
        simd: S,
        words: usize,
        side: Side,
        tiles: Range<usize>,
    ) -> [f32; 2] {
        if tiles.is_empty() {
            return [NEVER; 2];
        }
        // A copy that no store can touch stays in registers.
        let (mut line, stride) = ([Shorts::default(); WORDS_MAX], words + 2);
        unrolled!(at in words, line[at] = simd.splat_word(self.line[at]));
        let (factor, mut front) =
            (side.ticks_per_dot(simd), simd.splat_int(pair(i16::MIN.into(), i16::MIN.into())));
        let inputs = side.cluster.tiles[tiles.start * stride..]
            .chunks_exact(stride)
            .zip(&side.reaches.ticks[tiles.clone()]);
        for ((tile, &reaches), along) in inputs.zip(&mut self.along[SIDE][tiles.start..]) {
            for line in (0..stride).step_by(2) {
                simd.prefetch(tile.as_ptr().wrapping_add(TILES_AHEAD * stride + line));
            }
            *along = dots(simd, tile[words], |at| line[at], &tile[..words]);
            front = simd.max_pairs(front, ticks_ahead(simd, *along, factor, reaches));
        }
        let mut lengths = [NEVER; 2];
        for (length, front) in lengths.iter_mut().zip(bytemuck::cast::<_, [Shorts; 2]>(front)).take(WAYS) {
            *length = (simd.greatest(simd.widen(front)) + SPARE_TICKS) * side.reaches.tick;
        }
        lengths
    }

    /// Lists those of a side's first `tiles` in which a member may be more than `least` ahead, and counts them.
    #[inline(always)]
    fn mark<S: Simd, const WAYS: usize, const SIDE: usize>(
        &mut self,
        simd: S,
        (side, tiles): (Side, usize),
        least: [f32; 2],
    ) -> usize {
        let mut limits = [Shorts([i16::MAX; LANES]); 2];
        for (limits, least) in limits.iter_mut().zip(least).take(WAYS) {
            // The cast saturates, and may round up by under 1. A whole number of ticks that is at least a value is at least
            // that value rounded up too, so the 1 is to spare.
            *limits = Shorts([(least / side.reaches.tick - SPARE_TICKS - 1.0) as i16; LANES]);
        }
        let (factor, limits, mut count) = (side.ticks_per_dot(simd), bytemuck::cast(limits), 0);
        for (tile, (&along, &reaches)) in
            self.along[SIDE].iter().zip(&side.reaches.ticks[..tiles]).enumerate()
        {
            self.marked[count % TILES_MAX] = tile as u8;
            count += usize::from(simd.halves_at_most(limits, ticks_ahead(simd, along, factor, reaches)) != 0);
        }
        count
    }

    /// Orders the points that reach the queries' front as a query with the `usual` forward reach would meet them, and counts them.
    #[inline(always)]
    fn sort_points<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        words: usize,
        (side, tiles): (Side, usize),
        (gap, [queries, points]): (f32, [[f32; 2]; 2]),
        usual: f32,
        rows: &[Shorts],
    ) -> usize {
        let (least, mut count) = (needed(gap, queries), 0);
        let (first, last) = ((points[0] + usual).max(points[1]), (least[0] + usual).min(least[1]));
        let per_length = simd.splat(BUCKETS_MAX as f32 / (first - last).max(SCALE_MIN));
        let marked = self.mark::<S, WAYS, 1>(simd, (side, tiles), least);
        for tile in self.marked[..marked].iter().map(|&tile| usize::from(tile)) {
            let ahead @ [forward, reverse] = side.ahead(simd, tile, simd.widen(self.along[1][tile]));
            let mask = either_above::<S, WAYS>(simd, ahead, least);
            let forward = simd.add(forward, simd.splat(usual));
            let behind =
                simd.sub(simd.splat(first), if WAYS == 1 { forward } else { simd.max(forward, reverse) });
            let buckets =
                simd.truncate(simd.min(simd.mul(behind, per_length), simd.splat(BUCKETS_MAX as f32 - 1.0)));
            let members = simd.add_ints(Ints::INDICES, simd.splat_int((tile * LANES) as i32));
            simd.compress(mask, simd.make_pairs(members, buckets), &mut self.chosen[count..]);
            count += mask.count_ones() as usize;
            if WAYS == 2 {
                self.radii[tile] = side.reaches.tiles[tile][1];
            }
        }
        if count <= STRIP {
            self.order[..STRIP].copy_from_slice(&self.chosen[..STRIP]);
        } else {
            self.count_into_order(simd, count, (rows, (words + 2).div_ceil(LANES)));
        }
        let last = self.order[count.saturating_sub(1)];
        self.order[count..][..STRIP].fill(last);
        count
    }

    /// A counting sort of the first `count` chosen points. It also asks for their `rows`, each of which has so many parts.
    #[inline(always)]
    fn count_into_order<S: Simd>(&mut self, simd: S, count: usize, (rows, width): (&[Shorts], usize)) {
        let buckets = (count / POINTS_PER_BUCKET).next_power_of_two().min(BUCKETS_MAX);
        let (shift, chosen) = (16 + BUCKETS_MAX.ilog2() - buckets.ilog2(), &self.chosen[..count]);
        let bucket = |entry: i32| (entry >> shift) as usize % BUCKETS_MAX;
        let (mut starts, mut end) = ([0u32; BUCKETS_MAX], 0);
        for &entry in chosen {
            starts[bucket(entry)] += 1;
            simd.prefetch(rows.as_ptr().wrapping_add(usize::from(entry as u16) * width));
        }
        for start in &mut starts[..buckets] {
            (*start, end) = (end, end + *start);
        }
        for &entry in chosen {
            let start = &mut starts[bucket(entry)];
            self.order[*start as usize % MEMBERS_MAX] = entry;
            *start += 1;
        }
    }

    /// Makes strips of the first `count` points in order, and returns the greatest `−G` in each way.
    #[inline(always)]
    fn make_strips<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        words: usize,
        count: usize,
        terms: Terms,
        group: &Group,
    ) -> [f32; 2] {
        let (Terms { line, per_square, t }, scale) = (terms, group.cluster.scale);
        let (strips, width) = (count.div_ceil(STRIP), (words + 2).div_ceil(LANES));
        let (of_norm, of_along) = (-scale * scale * per_square, -2.0 * line.step * scale * per_square);
        let (to_length, mut best) = (simd.splat(-scale / line.norm.sqrt()), [simd.splat(f32::MIN); 2]);
        let (all_radii, all_rows): (&[f32; MEMBERS_MAX], _) =
            (bytemuck::cast_ref(&self.radii), &group.rows[..]);
        for (number, members) in self.order.as_chunks::<STRIP>().0[..strips].iter().enumerate() {
            let strip: &mut [[Shorts; 2]] =
                bytemuck::cast_slice_mut(&mut self.strips[number * (words + 1)..][..words + 2]);
            // The reverse credits begin as the reverse reaches.
            let [forward, reverse] = &mut self.credits[number];
            for (half, members) in members.as_chunks::<LANES>().0.iter().enumerate() {
                for (part, columns) in strip.chunks_mut(LANES).enumerate() {
                    let mut rows = [&all_rows[0]; LANES];
                    for (lane, &entry) in members.iter().enumerate() {
                        let member = entry as usize % MEMBERS_MAX;
                        rows[lane] = &all_rows[member * width + part];
                        if WAYS == 2 && part == 0 {
                            reverse[half].0[lane] = all_radii[member];
                        }
                    }
                    for (column, turned) in columns.iter_mut().zip(simd.transpose_shorts(rows)) {
                        column[half] = turned;
                    }
                }
            }
            let columns: &[Ints] = &self.strips[number * (words + 1)..][..words + 2];
            let mut along = columns[words];
            unrolled!(at in words, along = simd.dot_halves(along, simd.splat_int(self.line[at]), columns[at]));
            let [along, norms]: [[Shorts; 2]; 2] = bytemuck::cast([along, columns[words + 1]]);
            let mut fronts = [simd.splat(NEVER); 2];
            for half in 0..2 {
                let along = simd.widen(along[half]);
                let ahead = simd.mul(along, to_length);
                let credit = simd.mul(along, simd.splat(of_along));
                forward[half] = simd.mul_add(simd.widen(norms[half]), simd.splat(of_norm), credit);
                (fronts[0], best[0]) = (simd.max(fronts[0], ahead), simd.max(best[0], forward[half]));
                if WAYS == 2 {
                    fronts[1] = simd.max(fronts[1], simd.add(ahead, reverse[half]));
                    let radii = simd.max(reverse[half], simd.splat(0.0));
                    let of_square = simd.splat((1.0 + t) * per_square);
                    reverse[half] = simd.mul_add(simd.mul(radii, radii), of_square, forward[half]);
                    best[1] = simd.max(best[1], reverse[half]);
                }
            }
            self.fronts[number] =
                [simd.greatest(fronts[0]), if WAYS == 2 { simd.greatest(fronts[1]) } else { NEVER }];
        }
        let mut later = [NEVER; 2];
        self.fronts[strips] = later;
        for fronts in self.fronts[..strips].iter_mut().rev() {
            later = farther(*fronts, later);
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
        (side, tiles): (Side, usize),
        terms: Terms,
        best: [f32; 2],
    ) -> usize {
        let (Terms { line, per_square, t }, scale) = (terms, side.cluster.scale);
        let (of_norm, of_along) = (scale * scale * per_square, -2.0 * line.step * scale * per_square);
        let shared =
            (line.step * line.step * line.norm - ROUNDING * line.size * line.size) * per_square - 2.0;
        let starts = best.map(|best| shared - best - ROUNDING * best.abs());
        let of_reach = [-per_square, -(1.0 + t.recip()) * per_square];
        let least = needed(line.gap, self.fronts[0]);
        let (marked, mut count) = (self.mark::<S, WAYS, 0>(simd, (side, tiles), least), 0);
        for tile in self.marked[..marked].iter().map(|&tile| usize::from(tile)) {
            let along = simd.widen(self.along[0][tile]);
            let ahead = side.ahead(simd, tile, along);
            let mask = either_above::<S, WAYS>(simd, ahead, least);
            let norms = simd.widen(side.cluster.tiles[tile * (words + 2) + words + 1]);
            let own = simd.mul_add(norms, simd.splat(of_norm), simd.mul(along, simd.splat(of_along)));
            simd.compress_numbers(mask, (tile * LANES) as i32, &mut self.tests[count..]);
            let mut limits = [simd.splat(0.0); 2];
            for (way, limits) in limits.iter_mut().enumerate().take(WAYS) {
                simd.compress(mask, ahead[way].as_ints(), &mut self.ahead[way][count..]);
                let reach = simd
                    .max(simd.add(side.reaches.tiles[tile][way], simd.splat(line.slack)), simd.splat(0.0));
                let start = simd.add(own, simd.splat(starts[way]));
                *limits = simd.mul_add(simd.mul(reach, reach), simd.splat(of_reach[way]), start);
            }
            let least = simd.splat(i16::MIN.into());
            if WAYS == 2 {
                limits[0] = simd.if_above(limits[1], least, limits[0], least);
            }
            for (&limits, kept) in limits.iter().zip(&mut self.limits).take(WAYS) {
                let limits = simd.round(simd.min(simd.max(limits, least), simd.splat(i16::MAX.into())));
                kept[tile] = simd.make_pairs(limits, limits);
            }
            count += mask.count_ones() as usize;
        }
        count
    }

    /// Makes some `tests` of one strip, given the queries' `raised` words.
    #[inline(always)]
    fn test<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        words: usize,
        number: usize,
        tests: Range<usize>,
        best: [f32; 2],
        raised: &[i32],
    ) {
        let mut credits = [[Shorts::default(); 2]; 2];
        for (way, credits) in credits.iter_mut().enumerate().take(WAYS) {
            for (credits, &exact) in credits.iter_mut().zip(&self.credits[number][way]) {
                let below = simd.sub(exact, simd.splat(best[way]));
                *credits = simd.narrow(simd.truncate(simd.max(below, simd.splat(-HANDICAP_MAX))));
            }
        }
        let [forward, reverse]: [Ints; 2] = bytemuck::cast(credits);
        let limits: &[[i32; MEMBERS_MAX]; 2] = bytemuck::cast_ref(&self.limits);
        let failed: &mut [u32] = &mut bytemuck::cast_slice_mut(&mut self.failed)[tests.clone()];
        specialised!(words in [8, 10, 12], {
            // LLVM would otherwise add an index to each address, which costs Intel a further operation for each.
            let strip = &std::hint::black_box(&self.strips[number * (words + 1)..])[..=words];
            let (start, to_reverse) =
                (simd.add_pairs(strip[words], forward), simd.sub_pairs_saturating(reverse, forward));
            // A copy that no store can touch stays in registers, as far as they go.
            let mut held = [Ints::default(); HELD_WORDS];
            unrolled!(at in words.min(HELD_WORDS), held[at % HELD_WORDS] = strip[at]);
            for (&test, failed) in self.tests[tests].iter().zip(failed) {
                let query = test as usize % MEMBERS_MAX;
                let (row, mut sums) = (&raised[query * words..query * words + words], start);
                unrolled!(at in words, sums = simd.dot_halves(sums, simd.splat_int(row[at]), *held.get(at).unwrap_or(&strip[at])));
                let mut limit = simd.splat_int(limits[0][query]);
                if WAYS == 2 {
                    limit = simd.min_pairs(limit, simd.sub_pairs_saturating(simd.splat_int(limits[1][query]), to_reverse));
                }
                *failed = !simd.halves_at_most(limit, sums);
            }
        })
    }

    /// Gives `found` the pairs that have passed the first `held` tests. The strips have `count` points.
    #[inline(always)]
    fn hand_over<S: Simd>(
        &mut self,
        simd: S,
        held: usize,
        count: usize,
        reaches: &mut Reaches,
        found: Found,
    ) {
        let (least, mut hits, mut pairs) = (simd.splat_int(i32::MIN), 0, 0);
        for (&failed, first) in self.failed.iter().zip((0..held).step_by(LANES)) {
            // That difference wraps to the least integer only if all bits are set.
            let mask = !simd.at_most(simd.sub_ints(simd.splat_int(i32::MAX), failed), least)
                & first_lanes(held - first);
            simd.compress_numbers(mask, first as i32, &mut self.hits[hits..]);
            hits += mask.count_ones() as usize;
        }
        let failed: &mut [u32; TESTS_ROOM] = bytemuck::cast_mut(&mut self.failed);
        // How many points pass a test is as good as random. So each round takes one of every test, and no branch depends on it.
        while hits > 0 {
            for hit in 0..std::mem::take(&mut hits) {
                let at = self.hits[hit] as usize;
                let (test, bit) = (self.tests[at], failed[at].trailing_ones() as usize);
                let place = (test / PER_STRIP) as usize * STRIP + [0, 16, 8, 24][bit / 8 % 4] + bit % 8;
                self.pairs[pairs % PAIRS_MAX] = [test as u16, self.order[place % MEMBERS_MAX] as u16];
                pairs += usize::from(place < count);
                failed[at] |= failed[at].wrapping_add(1);
                self.hits[hits] = at as i32;
                hits += usize::from(failed[at] != u32::MAX);
                if pairs == PAIRS_MAX {
                    found(&self.pairs[..std::mem::take(&mut pairs)], reaches);
                }
            }
        }
        if pairs > 0 {
            found(&self.pairs[..pairs], reaches);
        }
    }

    /// Lists the tests of the next strip after the `tests` of this one, and counts them. They are of the queries that are more than `least` ahead.
    #[inline(always)]
    fn keep_reaching<S: Simd, const WAYS: usize>(
        &mut self,
        simd: S,
        tests: Range<usize>,
        least: [f32; 2],
    ) -> usize {
        let load = |list: &[i32]| Lanes(*list.first_chunk().expect("each list has room to spare"));
        let mut count = 0;
        for first in (0..tests.len()).step_by(LANES) {
            let ahead = [load(&self.ahead[0][first..]), load(&self.ahead[WAYS - 1][first..])];
            let mask = either_above::<S, WAYS>(simd, [ahead[0].as_floats(), ahead[1].as_floats()], least)
                & first_lanes(tests.len() - first);
            let next = simd.add_ints(load(&self.tests[tests.start + first..]), simd.splat_int(PER_STRIP));
            simd.compress(mask, next, &mut self.tests[tests.end + count..]);
            simd.compress(mask, ahead[0], &mut self.ahead[0][count..]);
            if WAYS == 2 {
                simd.compress(mask, ahead[1], &mut self.ahead[1][count..]);
            }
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
fn farther(a: [f32; 2], b: [f32; 2]) -> [f32; 2] {
    [0, 1].map(|way| if a[way] > b[way] { a[way] } else { b[way] })
}

/// How many ticks the members of a tile seem to be ahead, in each way.
#[inline(always)]
fn ticks_ahead<S: Simd>(simd: S, along: Shorts, factor: Ints, reaches: Ints) -> Ints {
    simd.add_pairs(simd.scale_pairs(bytemuck::cast([along; 2]), factor), reaches)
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
    Side { cluster, reaches, .. }: Side,
    least: [f32; 2],
) -> usize {
    cluster.shell_start(either_above::<S, WAYS>(simd, reaches.shells, least).count_ones() as usize)
}

#[inline(always)]
fn total(lanes: Floats) -> f32 {
    fold_lanes(lanes, |a, b| a + b)
}
