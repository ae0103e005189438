//! Comparing all the points of two [`Partners`](super::Partners), each pair once for both its points.
//!
//! This follows the ordinary search, which has skipped the partners but left every row full. A pair is
//! sieved and measured against the longer of its two reaches. The few that pass get the contract's distance
//! and are inserted into the rows, so no state is needed beside the rows and a reach for each. A reach that
//! another thread has since shortened is still a reach, and the order of insertions cannot change a row.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::prelude::*;

use super::Search;
use super::column::Column;
use super::probes::{Probes, WIDE_WORDS, limits_for};
use super::queries::Queries;
use super::scan::{QUERIES_AT_ONCE, sieve_width, squared_steps, squared_steps_of_each};
use super::shortlist::bounds;
use super::sieve::Sieve;
use crate::Lists;
use crate::layout::{GROUP, LEAF_TILES};
use crate::lists::{RowWriter, Stripe};
use crate::patch::{Patch, REPEATED, Tiles, copies};
use crate::simd::{Floats, Ints, LANES, Simd, first_lanes, set_bits, vectorised};
use crate::squared_distance;

/// What all the threads share.
struct Rows<'a> {
    search: Search<'a>,
    k: usize,
    stripes: Vec<Mutex<Stripe<'a>>>,
    /// For each position, the bits of an f32.
    reaches: Vec<AtomicU32>,
}

/// One thread's state, reused from batch to batch.
struct Worker<'a> {
    rows: &'a Rows<'a>,
    queries: Queries<'a>,
    probes: Probes,
    sieve: Sieve,
    /// `0, 1, 2, ...`: every query is sieved against every leaf.
    tags: Box<Column>,
    sieved: Vec<[u16; LANES]>,
    /// For each tile of a leaf, if tiles are wide, the queries that passed its sieve.
    hits: [Vec<usize>; LEAF_TILES],
    /// The entries of the pairs that were within a limit.
    found: Vec<[u32; 2]>,
}

/// Completes the rows of the partners' points. `None` if cancelled.
pub(super) fn complete<'a, S: Simd>(simd: S, search: Search<'a>, lists: &'a mut Lists) -> Option<()> {
    let reach = |row: usize| lists.row(row).1.get(lists.k - 1).map_or(f32::INFINITY, |&last| bounds(last)[1]);
    let reaches =
        (0..lists.lengths.len()).into_par_iter().map(|row| AtomicU32::new(reach(row).to_bits())).collect();
    let rows = Rows { search, k: lists.k, stripes: lists.stripes(), reaches };
    let batches = search.partners.pairs.iter().flat_map(|&[from, to]| {
        let entries = search.patches[from].tiles(simd, search.points).entries();
        entries.chunks(GROUP).map(move |entries| (entries, &search.patches[to]))
    });
    // A bridge hands batches out in order.
    batches.par_bridge().try_for_each_init(
        || Worker::new(&rows),
        |worker, (entries, patch)| (!(search.cancelled)()).then(|| worker.compare(simd, entries, patch)),
    )
}

impl Rows<'_> {
    /// Of up to 16 entries; 0 in the spare lanes.
    #[inline(always)]
    fn reaches_of(&self, entries: &[u32]) -> Floats {
        let mut reaches = Floats::default();
        for (reach, &entry) in reaches.0.iter_mut().zip(entries) {
            *reach = self.reach(entry);
        }
        reaches
    }

    #[inline(always)]
    fn reach(&self, entry: u32) -> f32 {
        f32::from_bits(self.reaches[(entry & !REPEATED) as usize].load(Relaxed))
    }

    /// Offers the copies of each of two entries to the rows of the other's.
    fn offer(&self, [a, b]: [u32; 2]) {
        let Search { points, ids, .. } = self.search;
        let squared = squared_distance(points.row(a & !REPEATED), points.row(b & !REPEATED));
        let mut writer = RowWriter::new(self.k, &self.stripes);
        for (to, from) in [(a, b), (b, a)].into_iter().filter(|&(to, _)| bounds(squared)[0] <= self.reach(to))
        {
            for row in copies(points, to) {
                for position in copies(points, from).take(self.k) {
                    // The row's lock is held until the next insertion, so reaches are stored in order.
                    let last = writer.insert(row, position, squared, ids);
                    self.reaches[row as usize].store(bounds(last)[1].to_bits(), Relaxed);
                }
            }
        }
    }
}

impl<'a> Worker<'a> {
    /// Boxed, to keep it off the stack while rayon recurses.
    #[inline(never)]
    fn new(rows: &'a Rows<'a>) -> Box<Self> {
        let dim = rows.search.points.dim;
        Box::new(Self {
            rows,
            queries: Queries::default(),
            probes: Probes::new(dim),
            sieve: Sieve::new(dim.div_ceil(2)),
            tags: Box::new(Column::indices()),
            sieved: vec![[0; LANES]; GROUP * LEAF_TILES / LANES],
            hits: Default::default(),
            found: Vec::new(),
        })
    }

    /// Compares some entries with all those of another patch.
    fn compare<S: Simd>(&mut self, simd: S, entries: &[u32], patch: &Patch) {
        let points = self.rows.search.points;
        let (tiles, positions) = (patch.tiles(simd, points), entries.iter().map(|entry| entry & !REPEATED));
        let endless = vec![simd.splat(f32::INFINITY); entries.len().div_ceil(LANES)];
        vectorised!(simd, {
            self.queries.load(simd, points, &positions.collect::<Vec<_>>());
            self.queries.fit_hulls(0..endless.len(), &endless);
        });
        self.probes.aim(simd, &patch.frame, &self.queries, &endless);
        assert!(
            self.probes.far.is_empty() && self.probes.near.len() == endless.len(),
            "partners are near each other"
        );
        for group in 0..tiles.count.div_ceil(GROUP) {
            vectorised!(simd, self.compare_group(simd, entries, tiles, group));
            self.found.drain(..).for_each(|pair| self.rows.offer(pair));
        }
    }

    #[inline(always)]
    fn compare_group<S: Simd>(&mut self, simd: S, entries: &[u32], tiles: &Tiles, group: usize) {
        let (probes, frame) = (&mut self.probes, tiles.byte_frame(group));
        for (tile, entries) in entries.chunks(LANES).enumerate() {
            probes.set_reaches(simd, tile, self.rows.reaches_of(entries));
        }
        let (mut radii, mut longest) = ([Floats::default(); GROUP / LANES], simd.splat(0.0));
        for (radii, entries) in radii.iter_mut().zip(tiles.entries()[group * GROUP..].chunks(LANES)) {
            let steps = probes.ruler.bare_steps(simd, self.rows.reaches_of(entries));
            *radii = simd.add(steps, simd.splat(probes.ruler.margin()));
            longest = simd.max(longest, *radii);
        }
        // The radii have their margin already, so the queries' errors stay zero.
        let (longest, width) = (longest.0.into_iter().fold(0.0, f32::max), sieve_width::<S>(tiles, probes));
        let reverse = (&probes.errors, frame.radii([longest; 2], 0.0, width));
        self.sieve.load::<S, true>(
            simd,
            frame,
            (&probes.words[..width], 0),
            &probes.reaches,
            reverse,
            entries.len(),
        );
        let tags = &self.tags.values()[..entries.len().next_multiple_of(S::QUERIES)];
        for leaf in group * LANES..tiles.leaf_count().min((group + 1) * LANES) {
            let radii = &radii[leaf % LANES * LEAF_TILES..];
            let (bytes, coarse) =
                (tiles.bytes::<S>(leaf, width), frame.limits_of_points(simd, radii, reverse.1.stretch));
            self.sieve.run::<S, true>(simd, bytes, &coarse, tags, bytemuck::cast_slice_mut(&mut self.sieved));

            let count = entries.len() * LEAF_TILES;
            for (chunk, masks) in self.sieved[..count.div_ceil(LANES)].iter().enumerate() {
                for hit in set_bits(simd.occupied(masks) & first_lanes(count - chunk * LANES)) {
                    let (query, part) = ((chunk * LANES + hit) / LEAF_TILES, hit % LEAF_TILES);
                    if tiles.width >= WIDE_WORDS {
                        self.hits[part].push(query);
                        continue;
                    }
                    let tile = tiles.tile(leaf * LEAF_TILES + part);
                    let near = within_either(
                        simd,
                        squared_steps(simd, tile, probes, query),
                        radii[part],
                        probes.limits.get(query),
                    );
                    self.found
                        .extend(set_bits(near).map(|lane| [entries[query], tile.entries().0[lane] as u32]));
                }
            }
            for (part, hits) in self.hits.iter_mut().enumerate() {
                for queries in hits.chunks(QUERIES_AT_ONCE) {
                    let tile = tiles.tile(leaf * LEAF_TILES + part);
                    for (&query, squared) in
                        queries.iter().zip(squared_steps_of_each(simd, tile, probes, queries))
                    {
                        let near = within_either(simd, squared, radii[part], probes.limits.get(query));
                        self.found.extend(
                            set_bits(near).map(|lane| [entries[query], tile.entries().0[lane] as u32]),
                        );
                    }
                }
                hits.clear();
            }
        }
    }
}

/// The points of a tile that are within their own radius of a query, or within its limit.
#[inline(always)]
fn within_either<S: Simd>(simd: S, squared: Ints, radii: Floats, limit: i32) -> u16 {
    simd.at_most(squared, simd.max_ints(limits_for(simd, radii), simd.splat_int(limit)))
}
