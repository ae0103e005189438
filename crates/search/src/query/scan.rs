//! Running a batch's probes through one cell. This is where the time goes.
//!
//! All arithmetic here is exact, on images in the cell's frame: `|q − p|² = |q|² + |p|² + q·(−2p)`,
//! two coordinates to an instruction. A leaf is first *sieved* on its leading words alone, which hold
//! most of any distance; only the tiles with a point that passes are *measured* in full. Each stage
//! writes masks or lists for the next, so that no branch depends on a single comparison.

use super::probes::{HEADER, LIMIT, NORM, Probes, SIEVE_LIMIT};
use super::shortlist::Shortlists;
use crate::cell::{BoxRow, LeafRow, Level, Tiles};
use crate::layout::{GROUP, LEAF, LEAF_TILES};
use crate::simd::{Ints, LANES, Lanes, Simd, first_lanes, set_bits, vectorised};

/// Queries that passed one test, followed by room for a vector's worth of anything.
#[derive(Default)]
struct List {
    queries: Vec<i32>,
    len: usize,
}

/// Scratch space for scanning.
#[derive(Default)]
pub(super) struct Scanner {
    /// The queries that may reach the cell, the group and the leaf in hand.
    lists: [List; 3],
    /// For each query of the cell's and the group's list, the boxes that it reaches.
    reached: [Vec<[u16; LANES]>; 2],
    /// For each query of the leaf's list and each tile, the lanes that passed the sieve.
    sieved: Vec<[u16; LANES]>,
    /// Indices of the masks in `sieved` that are not empty.
    hits: Vec<i32>,
    found: Found,
}

/// Points within reach: the squared distance between images, and `query << 16 | vector in the cell`.
#[derive(Default)]
struct Found {
    squared: Vec<i32>,
    tags: Vec<i32>,
    len: usize,
}

impl Scanner {
    pub fn scan<S: Simd>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        probes: &mut Probes,
        shortlists: &mut Shortlists,
    ) {
        let count = probes.near.len();
        self.make_room(count);
        let width = sieve_width(tiles, probes.ruler.limits(simd, shortlists.typical_reaches(&probes.near)));
        vectorised!(simd, probes.finish(simd, width, tiles.width));

        self.lists[0].queries[..count].copy_from_slice(&probes.near);
        self.lists[0].close(count);
        for set in 0..tiles.entries.len().div_ceil(GROUP * LANES) {
            let (boxes, present) = tiles.boxes(Level::Group, set);
            let reached = vectorised!(
                simd,
                test_boxes(simd, &boxes[..width], probes, &self.lists[0], &mut self.reached[0])
            );
            let order = vectorised!(simd, nearest_first(simd, &boxes[..width], probes, reached & present));
            for group in order {
                vectorised!(simd, {
                    let [in_cell, in_group, _] = &mut self.lists;
                    in_group.choose(simd, in_cell, &self.reached[0], group);
                    self.scan_group(simd, tiles, set * LANES + group, width, probes, shortlists);
                });
            }
        }
    }

    fn make_room(&mut self, count: usize) {
        if self.hits.len() < LEAF_TILES * (count + LANES) {
            self.lists.iter_mut().for_each(|list| list.queries.resize(count + 2 * LANES, 0));
            self.reached.iter_mut().for_each(|masks| masks.resize(count / LANES + 1, [0; LANES]));
            self.sieved.resize(count / 4 + 1, [0; LANES]);
            self.hits.resize(LEAF_TILES * (count + LANES), 0);
            self.found.squared.resize(Found::CAPACITY, 0);
            self.found.tags.resize(Found::CAPACITY, 0);
        }
    }

    #[inline(always)]
    fn scan_group<S: Simd>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        group: usize,
        width: usize,
        probes: &mut Probes,
        shortlists: &mut Shortlists,
    ) {
        let [_, in_group, in_leaf] = &mut self.lists;
        let (boxes, present) = tiles.boxes(Level::Leaf, group);

        let reached =
            vectorised!(simd, test_boxes(simd, &boxes[..width], probes, in_group, &mut self.reached[1]));
        for lane in set_bits(reached & present) {
            let leaf = group * LANES + lane;
            in_leaf.choose(simd, in_group, &self.reached[1], lane);
            vectorised!(simd, sieve(simd, &tiles.leaf(leaf).1[..width], probes, in_leaf, &mut self.sieved));
            let hits = list_hits(simd, &self.sieved, in_leaf.len * LEAF_TILES, &mut self.hits);

            for hits in hits.chunks(Found::FLUSH) {
                vectorised!(simd, self.found.measure(simd, tiles, leaf, probes, &in_leaf.queries, hits));
                if self.found.len >= Found::FLUSH {
                    vectorised!(simd, self.found.flush(simd, tiles, probes, shortlists));
                }
            }
        }
        if self.found.len > 0 {
            vectorised!(simd, self.found.flush(simd, tiles, probes, shortlists));
        }
    }
}

/// How many words the sieve should read: enough that what the rest add to the squared distance
/// between two of the cell's points is a small share of a typical limit.
fn sieve_width(tiles: &Tiles, mut limits: Ints) -> usize {
    let typical = *limits.0.select_nth_unstable(LANES / 2).1 as f32;
    (1..tiles.width).find(|&width| tiles.tails[width] <= 0.1 * typical).unwrap_or(tiles.width)
}

impl List {
    /// Sets the length, and pads with the first query so that kernels can take four at a time.
    #[inline(always)]
    fn close(&mut self, len: usize) {
        let first = self.queries[0];
        self.queries[len..][..4].fill(first);
        self.len = len;
    }

    #[inline(always)]
    fn fours(&self) -> &[[i32; 4]] {
        &self.queries.as_chunks().0[..self.len.div_ceil(4)]
    }

    /// Becomes those of `from` whose masks have the bit for `lane`.
    #[inline(always)]
    fn choose<S: Simd>(&mut self, simd: S, from: &List, masks: &[[u16; LANES]], lane: usize) {
        let mut len = 0;
        for (&queries, masks) in from.queries.as_chunks().0.iter().zip(&masks[..from.len.div_ceil(LANES)]) {
            let chosen = simd.having(masks, 1 << lane);
            simd.compress(chosen, Lanes(queries), &mut self.queries[len..]);
            len += chosen.count_ones() as usize;
        }
        self.close(len);
    }
}

/// The header and first `width` words of the probes of up to four queries.
#[inline(always)]
fn probes_of<'a>(probes: &'a Probes, queries: &[i32], width: usize) -> [(&'a [i32], &'a [i32]); 4] {
    let mut chosen = [(&[][..], &[][..]); 4];
    for (chosen, &query) in chosen.iter_mut().zip(queries) {
        *chosen = probes.all()[query as usize * probes.stride..][..HEADER + width].split_at(HEADER);
    }
    chosen
}

/// Writes, for each query, a mask of the 16 boxes within its limit. Returns the union of the masks.
#[inline(always)]
fn test_boxes<S: Simd>(
    simd: S,
    boxes: &[BoxRow],
    probes: &Probes,
    list: &List,
    masks: &mut [[u16; LANES]],
) -> u16 {
    let masks = &mut masks.as_flattened_mut()[..list.len.next_multiple_of(LANES)];
    for (queries, masks) in list.fours().iter().zip(masks.as_chunks_mut::<4>().0) {
        let probes = probes_of(probes, queries, boxes.len());
        let mut sums = [simd.splat_int(0); 4];
        for (at, &[low, high]) in boxes.iter().enumerate() {
            for (sum, (_, words)) in sums.iter_mut().zip(probes) {
                let gaps = simd.gap_pairs(simd.splat_int(words[at]), low, high);
                *sum = simd.dot_pairs(*sum, gaps, gaps);
            }
        }
        for (index, mask) in masks.iter_mut().enumerate() {
            *mask = simd.at_most(sums[index], simd.splat_int(probes[index].0[LIMIT]));
        }
    }
    masks[list.len..].fill(0);
    masks.iter().fold(0, |union, mask| union | mask)
}

/// The boxes in `mask`, by their distance from a few of the queries.
#[inline(always)]
fn nearest_first<S: Simd>(
    simd: S,
    boxes: &[BoxRow],
    probes: &Probes,
    mask: u16,
) -> impl Iterator<Item = usize> + use<S> {
    let mut totals = simd.splat(0.0);
    for &query in probes.near.iter().step_by(probes.near.len() / 8 + 1) {
        let mut sums = simd.splat_int(0);
        for (&word, &[low, high]) in probes_of(probes, &[query], boxes.len())[0].1.iter().zip(boxes) {
            let gaps = simd.gap_pairs(simd.splat_int(word), low, high);
            sums = simd.dot_pairs(sums, gaps, gaps);
        }
        totals = simd.add(totals, simd.to_floats(sums));
    }
    let mut order = [u32::MAX; LANES];
    for lane in set_bits(mask) {
        order[lane] = totals.0[lane].to_bits() & !15 | lane as u32;
    }
    order.sort_unstable();
    order.into_iter().take(mask.count_ones() as usize).map(|entry| entry as usize % LANES)
}

/// Writes, for each query and tile, a mask of the points within its limit on the given words alone.
#[inline(always)]
fn sieve<S: Simd>(simd: S, rows: &[LeafRow], probes: &Probes, list: &List, masks: &mut [[u16; LANES]]) {
    let mut norms = [simd.splat_int(0); LEAF_TILES];
    for row in rows {
        for (norm, &words) in norms.iter_mut().zip(row) {
            *norm = simd.dot_pairs(*norm, words, words);
        }
    }
    for norm in &mut norms {
        *norm = simd.quarter_ints(*norm);
    }
    let queries = list.queries[..list.len.next_multiple_of(S::QUERIES)].chunks_exact(S::QUERIES);
    for (queries, masks) in queries.zip(masks.as_flattened_mut().chunks_exact_mut(S::QUERIES * LEAF_TILES)) {
        let probes = probes_of(probes, queries, rows.len());
        let mut sums = [norms; 4];
        for (at, row) in rows.iter().enumerate() {
            for index in 0..S::QUERIES {
                let word = simd.splat_int(probes[index].1[at]);
                for (sum, &words) in sums[index].iter_mut().zip(row) {
                    *sum = simd.dot_pairs(*sum, word, words);
                }
            }
        }
        for index in 0..S::QUERIES {
            let limit = simd.splat_int(probes[index].0[SIEVE_LIMIT]);
            for (part, &sum) in sums[index].iter().enumerate() {
                masks[index * LEAF_TILES + part] = simd.at_most(sum, limit);
            }
        }
    }
}

/// The indices of those of the first `count` masks that are not empty.
#[inline(always)]
fn list_hits<'a, S: Simd>(simd: S, masks: &[[u16; LANES]], count: usize, hits: &'a mut [i32]) -> &'a [i32] {
    let (mut len, mut indices) = (0, Ints::INDICES);
    for (chunk, masks) in masks[..count.div_ceil(LANES)].iter().enumerate() {
        let hit = simd.having(masks, u16::MAX) & first_lanes(count - chunk * LANES);
        simd.compress(hit, indices, &mut hits[len..]);
        len += hit.count_ones() as usize;
        indices = simd.add_ints(indices, simd.splat_int(LANES as i32));
    }
    &hits[..len]
}

impl Found {
    /// Tiles are measured this many at a time, and this many points are worth handing over.
    const FLUSH: usize = 128;
    const CAPACITY: usize = Self::FLUSH * (LANES + 2);

    /// Keeps the points of the tiles in `hits` that are within their queries' limits on all words.
    #[inline(always)]
    fn measure<S: Simd>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        leaf: usize,
        probes: &Probes,
        queries: &[i32],
        hits: &[i32],
    ) {
        let ((norms, rows), mut len) = (tiles.leaf(leaf), self.len);
        let (all_squared, all_tags) = (&mut self.squared[..], &mut self.tags[..]);
        for &hit in hits {
            let (query, part) = (queries[hit as usize / LEAF_TILES], hit as usize % LEAF_TILES);
            let (header, words) = probes_of(probes, &[query], rows.len())[0];
            let mut sums = [norms[part], simd.splat_int(header[NORM])];
            let ((row_pairs, last_row), (word_pairs, last_word)) =
                (rows.as_chunks::<2>(), words.as_chunks::<2>());
            for (rows, words) in row_pairs.iter().zip(word_pairs) {
                sums[0] = simd.dot_pairs(sums[0], rows[0][part], simd.splat_int(words[0]));
                sums[1] = simd.dot_pairs(sums[1], rows[1][part], simd.splat_int(words[1]));
            }
            if let ([row], &[word]) = (last_row, last_word) {
                sums[0] = simd.dot_pairs(sums[0], row[part], simd.splat_int(word));
            }
            let squared = simd.add_ints(sums[0], sums[1]);
            let within = simd.at_most(squared, simd.splat_int(header[LIMIT]));
            let first_tag = simd.splat_int(query << 16 | (leaf * LEAF + part * LANES) as i32);
            simd.compress(within, squared, &mut all_squared[len..]);
            simd.compress(within, simd.add_ints(first_tag, Ints::INDICES), &mut all_tags[len..]);
            len += within.count_ones() as usize;
        }
        self.len = len;
    }

    /// Hands the points to the shortlists, and gives the probes their new limits.
    #[inline(always)]
    fn flush<S: Simd>(&mut self, simd: S, tiles: &Tiles, probes: &mut Probes, shortlists: &mut Shortlists) {
        let tags = &self.tags[..self.len];
        for (tags, &squared) in tags.chunks(LANES).zip(self.squared.as_chunks().0) {
            let [lower, upper] = probes.ruler.bounds(simd, simd.to_floats(Lanes(squared)));
            let mut reaches = upper;
            for (lane, &tag) in tags.iter().enumerate() {
                let entry = tiles.entries[tag as usize & 0xFFFF];
                reaches.0[lane] =
                    shortlists.offer(simd, tag as usize >> 16, entry, lower.0[lane], upper.0[lane]);
            }
            for (&tag, limit) in tags.iter().zip(probes.ruler.limits(simd, reaches).0) {
                probes.set_limit(tag as usize >> 16, limit);
            }
        }
        self.len = 0;
    }
}
