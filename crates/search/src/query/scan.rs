//! Running a batch's probes through one cell. This is where the time goes.
//!
//! All arithmetic here is exact, on images in the cell's frame: `|q − p|² = |q|² + |p|² + q·(−2p)`,
//! two coordinates to an instruction. A leaf is first *sieved* on its leading words alone, which hold
//! most of any distance; only the tiles with a point that passes are *measured* in full. Each stage
//! writes masks or lists for the next, so that no branch depends on a single comparison.

use super::probes::{LIMIT, NORM, ProbeTable, Probes};
use super::shortlist::Shortlists;
use super::sieve::Sieve;
use crate::cell::{BoxRow, Level, Tiles};
use crate::layout::{Frame, GROUP, LEAF_TILES};
use crate::simd::{Ints, LANES, Lanes, Simd, TUNED_DIM, first_lanes, set_bits, specialised, vectorised};

/// Box tests skip trailing words whose mean squared norm is under this share of a squared reach.
const BOX_TAIL: f32 = 0.12;
/// With fewer finds than this, a query keeps its limit until the cell is done.
const FINDS_WORTH_ABSORBING: usize = 5;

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
    /// How many words of the boxes are tested.
    box_width: usize,
}

impl Scanner {
    pub fn scan<S: Simd>(
        &mut self,
        simd: S,
        frame: &Frame,
        tiles: &Tiles,
        probes: &mut Probes,
        shortlists: &mut Shortlists,
    ) {
        let count = probes.near.len();
        self.make_room(count);
        let reach = vectorised!(
            simd,
            probes.ruler.steps(simd, simd.splat(shortlists.typical_reach(&probes.near))).0[0]
        );
        self.box_width = tiles.width_leaving(BOX_TAIL * reach * reach);
        vectorised!(simd, probes.finish(simd, Sieve::choose::<S>(frame, tiles, reach)));

        self.lists[0].queries[..count].copy_from_slice(&probes.near);
        self.lists[0].close(count);
        for set in 0..tiles.count.div_ceil(GROUP * LANES) {
            let (boxes, present) = tiles.boxes(Level::Group, set);
            let boxes = &boxes[..self.box_width];
            let reached = test_boxes(simd, boxes, probes.table(), &self.lists[0], &mut self.reached[0]);
            for group in vectorised!(simd, nearest_first(simd, boxes, probes, reached & present)) {
                vectorised!(simd, {
                    let [in_cell, in_group, _] = &mut self.lists;
                    in_group.choose(simd, in_cell, &self.reached[0], group);
                    self.scan_group(simd, tiles, set * LANES + group, probes, shortlists);
                });
            }
        }
        vectorised!(simd, tighten(simd, probes, shortlists, 1));
    }

    fn make_room(&mut self, count: usize) {
        if self.hits.len() < LEAF_TILES * (count + LANES) {
            self.lists.iter_mut().for_each(|list| list.queries.resize(count + 2 * LANES, 0));
            self.reached.iter_mut().for_each(|masks| masks.resize(count / LANES + 1, [0; LANES]));
            self.sieved.resize(count / 4 + 1, [0; LANES]);
            self.hits.resize(LEAF_TILES * (count + LANES), 0);
        }
    }

    #[inline(always)]
    fn scan_group<S: Simd>(
        &mut self,
        simd: S,
        tiles: &Tiles,
        group: usize,
        probes: &mut Probes,
        shortlists: &mut Shortlists,
    ) {
        let [_, in_group, in_leaf] = &mut self.lists;
        let (boxes, present) = tiles.boxes(Level::Leaf, group);

        let reached =
            test_boxes(simd, &boxes[..self.box_width], probes.table(), in_group, &mut self.reached[1]);
        let mut leaves = set_bits(reached & present).map(|lane| group * LANES + lane).peekable();
        let mut any_hits = false;
        while let Some(leaf) = leaves.next() {
            if let Some(&next) = leaves.peek() {
                tiles.leaf(next).1[..probes.sieve.width]
                    .as_flattened()
                    .iter()
                    .for_each(|line| simd.prefetch(line));
            }
            in_leaf.choose(simd, in_group, &self.reached[1], leaf % LANES);
            let queries = in_leaf.fours().as_flattened();
            probes.sieve.run(
                simd,
                tiles.leaf(leaf).1,
                probes.sieve_table(),
                queries,
                self.sieved.as_flattened_mut(),
            );
            let hits = list_hits(simd, &self.sieved, in_leaf.len * LEAF_TILES, &mut self.hits);

            any_hits |= !hits.is_empty();
            let mut hits = hits.iter();
            while let Some(full) = measure(simd, tiles, leaf, probes.table(), queries, &mut hits, shortlists)
            {
                vectorised!(simd, {
                    shortlists.absorb(simd, full, probes.ruler);
                    probes.tighten(
                        simd,
                        full / LANES,
                        1 << (full % LANES),
                        shortlists.reaches()[full / LANES],
                    );
                });
            }
        }
        if any_hits {
            vectorised!(simd, tighten(simd, probes, shortlists, FINDS_WORTH_ABSORBING));
        }
    }
}

/// Gives new reaches and limits to the queries that have found at least `least` more points.
#[inline(always)]
fn tighten<S: Simd>(simd: S, probes: &mut Probes, shortlists: &mut Shortlists, least: usize) {
    for index in 0..probes.tiles.len() {
        let tile = probes.tiles[index];
        let lanes = shortlists.with_finds(simd, tile, least);
        if lanes != 0 {
            for lane in set_bits(lanes) {
                shortlists.absorb(simd, tile * LANES + lane, probes.ruler);
            }
            probes.tighten(simd, tile, lanes, shortlists.reaches()[tile]);
        }
    }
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

/// Writes, for each query, a mask of the 16 boxes within its limit. Returns the union of the masks.
fn test_boxes<S: Simd>(
    simd: S,
    boxes: &[BoxRow],
    probes: ProbeTable,
    list: &List,
    masks: &mut [[u16; LANES]],
) -> u16 {
    let (masks, lines) = (&mut masks.as_flattened_mut()[..list.len.next_multiple_of(LANES)], probes.lines);
    vectorised!(
        simd,
        specialised!(lines in [1], {
            for (queries, masks) in list.fours().iter().zip(masks.as_chunks_mut::<4>().0) {
                let probes = ProbeTable { lines, ..probes }.get_up_to_four(queries, boxes.len());
                let mut sums = [simd.splat_int(0); 4];
                for (at, &[low, high]) in boxes.iter().enumerate() {
                    for (sum, probe) in sums.iter_mut().zip(probes) {
                        let gaps = simd.gap_pairs(simd.splat_int(probe.words[at]), low, high);
                        *sum = simd.dot_pairs(*sum, gaps, gaps);
                    }
                }
                for (index, mask) in masks.iter_mut().enumerate() {
                    *mask = simd.at_most(sums[index], simd.splat_int(probes[index].header[LIMIT]));
                }
            }
            masks[list.len..].fill(0);
            masks.iter().fold(0, |union, mask| union | mask)
        })
    )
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
        for (&word, &[low, high]) in probes.table().get(query, boxes.len()).words.iter().zip(boxes) {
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

/// Shortlists the points of the tiles in `hits` that are within their queries' limits on all words.
/// Stops early to return a query whose shortlist is full.
#[inline(always)]
fn measure<S: Simd>(
    simd: S,
    tiles: &Tiles,
    leaf: usize,
    probes: ProbeTable,
    queries: &[i32],
    hits: &mut std::slice::Iter<i32>,
    shortlists: &mut Shortlists,
) -> Option<usize> {
    let width = tiles.width;
    vectorised!(
        simd,
        specialised!(width in [TUNED_DIM / 2], {
            let ((norms, rows), entries, mut inbox) = (tiles.leaf(leaf), tiles.leaf_entries(leaf), shortlists.inbox());
            let (rows, probes) = (&rows[..width], ProbeTable { lines: ProbeTable::lines_for(width), ..probes });
            let (mut rest, mut full) = (hits.clone(), None);
            for &hit in &mut rest {
                let (query, part) = (queries[hit as u32 as usize / LEAF_TILES], hit as usize % LEAF_TILES);
                let probe = probes.get(query, width);
                // Four chains, so that none waits long for its own last sum.
                let mut sums = [norms[part], simd.splat_int(probe.header[NORM]), simd.splat_int(0), simd.splat_int(0)];
                for (row, &word) in rows.iter().zip(probe.words) {
                    sums = [sums[1], sums[2], sums[3], simd.dot_pairs(sums[0], row[part], simd.splat_int(word))];
                }
                let squared = simd.add_ints(simd.add_ints(sums[0], sums[1]), simd.add_ints(sums[2], sums[3]));
                let within = simd.at_most(squared, simd.splat_int(probe.header[LIMIT]));
                if inbox.add(simd, query as u32 as usize, within, Lanes(entries[part]), squared) {
                    full = Some(query as usize);
                    break;
                }
            }
            *hits = rest;
            full
        })
    )
}
