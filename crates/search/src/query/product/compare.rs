//! Comparing two blocks, a panel at a time. Each step writes a list for the next, so that few branches depend on a single pair.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Query;
use super::candidates::{Candidates, Policy};
use super::panel::{PANEL, Panel, Products, QUERIES};
use super::tables::Block;
use crate::query::Search;
use crate::query::settle::Ranking;
use crate::simd::{Floats, Ints, LANES, Lanes, Simd, first_lanes, set_bits, vectorised};

/// So many queries are multiplied, and then tested. Their products stay in the first cache, and each loop keeps its values in registers.
const STRIP: usize = 8 * QUERIES;

/// The lists of a block of queries, to which any thread may add.
pub(super) struct Asking<'a> {
    lists: Mutex<Vec<Candidates<'a>>>,
    /// The bits of each one's reach, which are read without the lock. A reach that has since been shortened is still a reach.
    reaches: Vec<AtomicU32>,
}

impl<'a> Asking<'a> {
    /// A negative `guess` at a reach is none.
    pub fn new(queries: &[Query<'a>], mut guess: impl FnMut(usize) -> f32, policy: Policy) -> Self {
        let list = |(row, query): (usize, &Query<'a>)| {
            let (limit, guess) = (policy.scaling.bounds(query.limit_squared)[1], guess(row));
            Candidates::new(query.vector, if (0.0..limit).contains(&guess) { guess } else { limit }, policy)
        };
        let lists = Vec::from_iter(queries.iter().enumerate().map(list));
        Self {
            reaches: lists.iter().map(|list| AtomicU32::new(list.reach.to_bits())).collect(),
            lists: Mutex::new(lists),
        }
    }

    pub fn into_lists(self) -> Vec<Candidates<'a>> {
        self.lists.into_inner().expect("no holder panics")
    }
}

/// One side of a comparison. Points have entries, queries have lists, and in a search of all the points each side has both.
#[derive(Clone, Copy)]
pub(super) struct Side<'a, 'b> {
    pub block: &'b Block,
    pub entries: &'b [u32],
    pub asking: Option<&'b Asking<'a>>,
}

impl Side<'_, '_> {
    /// Negative if the row wants nothing.
    #[inline(always)]
    fn reach(self, row: usize) -> f32 {
        self.asking.map_or(-1.0, |asking| f32::from_bits(asking.reaches[row].load(Relaxed)))
    }
}

/// A row of one side that may be within the reach of a row of the other.
struct Offer {
    to: u32,
    from: u32,
    bounds: [f32; 2],
}

/// One thread's state, reused from block to block.
pub(super) struct Comparer<'a> {
    policy: Policy<'a>,
    ranking: Ranking<'a>,
    panel: Panel,
    products: [[Products; QUERIES]; STRIP / QUERIES],
    /// The pairs that passed the panel: [`PANEL`] times the query's row, plus the point's place in the panel.
    pairs: Vec<i32>,
    /// Their products.
    dots: Vec<i32>,
    /// To the queries, and to the points.
    offers: [Vec<Offer>; 2],
}

impl<'a> Comparer<'a> {
    /// Boxed, to keep it off the stack while rayon recurses.
    pub fn new(search: Search<'a>, policy: Policy<'a>) -> Box<Self> {
        let (panel, products, pairs, dots, offers) = Default::default();
        Box::new(Self {
            policy,
            ranking: Ranking::new(search.points, search.ids),
            panel,
            products,
            pairs,
            dots,
            offers,
        })
    }

    /// Offers each side that asks every row of the other that may be within reach.
    pub fn compare<S: Simd>(&mut self, simd: S, queries: Side, points: Side) {
        for first in (0..points.block.len()).step_by(PANEL) {
            vectorised!(
                simd,
                self.panel.load(simd, points.block.coarse(), first, |row| points.reach(row).max(0.0))
            );
            let pairs = self.sieve(simd, queries, points.block, first..points.block.len().min(first + PANEL));
            vectorised!(simd, self.bound(simd, queries, points, first, pairs));
            self.deliver(simd, 0, queries, points.entries);
            self.deliver(simd, 1, points, queries.entries);
        }
    }

    /// Fills `pairs` for the panel of these rows of `points`, and counts them.
    fn sieve<S: Simd>(&mut self, simd: S, queries: Side, points: &Block, panel: Range<usize>) -> usize {
        let (is_diagonal, codes) = (std::ptr::eq(queries.block, points), queries.block.coarse());
        let (rows, present) =
            (if is_diagonal { panel.end } else { queries.block.len() }, u64::MAX >> (PANEL - panel.len()));
        // What the next steps will read is fetched meanwhile.
        let fine =
            if std::ptr::eq(codes, &queries.block.fine) { &[] } else { points.fine.rows(panel.clone()) };
        let ahead = [fine, points.coarse().rows(panel.end..panel.end + PANEL)];
        let (mut ahead, mut count) = (ahead.map(|lines| lines.chunks(1 + lines.len() * QUERIES / rows)), 0);
        let mut hits = [(0, 0); STRIP];
        for strip in (0..rows).step_by(STRIP).map(|start| start..rows.min(start + STRIP)) {
            vectorised!(
                simd,
                for (start, products) in strip.clone().step_by(QUERIES).zip(&mut self.products) {
                    for lines in &mut ahead {
                        for line in lines.next().unwrap_or_default() {
                            simd.prefetch(line);
                        }
                    }
                    self.panel.multiply(simd, codes, start, products);
                }
            );
            let found = vectorised!(simd, {
                let mut found = 0;
                for ((row, terms), products) in
                    strip.clone().zip(&codes.terms[strip.clone()]).zip(self.products.as_flattened())
                {
                    // Within one block, a row meets only itself and those after it.
                    let skipped = if is_diagonal { row.saturating_sub(panel.start) } else { 0 };
                    let mask = self.panel.passing(simd, terms, queries.reach(row), products)
                        & present
                        & u64::MAX << skipped;
                    hits[found] = (row, mask);
                    found += usize::from(mask != 0);
                }
                found
            });
            count = vectorised!(simd, self.list_pairs(&hits[..found], strip.start, count));
        }
        self.pairs[count..][..LANES].fill(0);
        count
    }

    /// Adds to `count` pairs those of some rows of the strip that begins at `first`, given the points that passed for each.
    /// Most rows have few, so four are written whether they exist or not.
    #[inline(always)]
    fn list_pairs(&mut self, hits: &[(usize, u64)], first: usize, mut count: usize) -> usize {
        let room = self.pairs.len().max(count + hits.len() * PANEL + LANES);
        self.pairs.resize(room, 0);
        self.dots.resize(room, 0);
        let (pairs, dots) = (&mut self.pairs[..room], &mut self.dots[..room]);
        for &(row, mut mask) in hits {
            let products: &[i32; PANEL] = bytemuck::cast_ref(&self.products.as_flattened()[row - first]);
            let end = count + mask.count_ones() as usize;
            while mask != 0 {
                for (pair, dot) in pairs[count..count + 4].iter_mut().zip(&mut dots[count..count + 4]) {
                    let place = mask.trailing_zeros() as usize % PANEL;
                    (*pair, *dot) = ((row * PANEL + place) as i32, products[place]);
                    mask &= mask.wrapping_sub(1);
                }
                count += 4;
            }
            count = end;
        }
        count
    }

    /// Fills `offers` from so many pairs, by their fine codes. The panel begins at row `first`.
    #[inline(always)]
    fn bound<S: Simd>(&mut self, simd: S, queries: Side, points: Side, first: usize, count: usize) {
        let is_diagonal = std::ptr::eq(queries.block, points.block);
        let has_read_fine = std::ptr::eq(points.block.coarse(), &points.block.fine);
        for (chunk, pairs) in
            self.pairs[..count.next_multiple_of(LANES)].as_chunks::<LANES>().0.iter().enumerate()
        {
            let ([mut rows, mut others], mut reaches) = ([Ints::default(); 2], [Floats::default(); 2]);
            for (lane, &pair) in pairs.iter().enumerate() {
                let (row, other) = (pair as u32 as usize / PANEL, first + pair as usize % PANEL);
                (rows.0[lane], others.0[lane]) = (row as i32, other as i32);
                (reaches[0].0[lane], reaches[1].0[lane]) = (queries.reach(row), points.reach(other));
            }
            let dots = if has_read_fine {
                Lanes(self.dots.as_chunks().0[chunk])
            } else {
                queries.block.fine.dots(simd, rows, (&points.block.fine, others))
            };
            let [lower, upper] = queries.block.fine.bounds(simd, rows, (&points.block.fine, others), dots);
            let present = first_lanes(count - chunk * LANES);
            // A row that meets itself is offered only once.
            let distinct = if is_diagonal { !simd.at_most(others, rows) } else { u16::MAX };
            for (side, (to, from, wanted)) in
                [(&rows, &others, present), (&others, &rows, present & distinct)].into_iter().enumerate()
            {
                for lane in set_bits(wanted & !simd.above(lower, reaches[side])) {
                    self.offers[side].push(Offer {
                        to: to.0[lane] as u32,
                        from: from.0[lane] as u32,
                        bounds: [lower.0[lane], upper.0[lane]],
                    });
                }
            }
        }
    }

    /// Hands one side its offers of the other side's `entries`.
    fn deliver<S: Simd>(&mut self, simd: S, number: usize, side: Side, entries: &[u32]) {
        let Some(asking) = side.asking.filter(|_| !self.offers[number].is_empty()) else { return };
        let mut lists = asking.lists.lock().expect("no holder panics");
        for Offer { to, from, bounds } in self.offers[number].drain(..) {
            let list = &mut lists[to as usize];
            if list.offer(entries[from as usize], bounds, self.policy) {
                vectorised!(simd, list.tighten(simd, &mut self.ranking, self.policy));
                asking.reaches[to as usize].store(list.reach.to_bits(), Relaxed);
            }
        }
    }
}
