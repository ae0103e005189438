//! The local points that each remote point may pair with.
//!
//! The index is searched once, for the coarse sketch. Each later pass only tests the candidates that are left, unless
//! there were too many to keep, as beside a bot. Then the point is searched for again, as it has become more precise.

use std::ops::Range;
use std::sync::Mutex;

use kestrel_codec::{Grid, read_sorted};
use kestrel_search::{Ball, Index, Matches, ROUND_UP};
use kestrel_task::Result;
use kestrel_task::messages::{RANKS, Ranks, RemotePoint};
use rayon::prelude::*;

use super::incoming::Incoming;
use super::rule::{NOT_SENT, Rule};
use super::tuning;
use crate::Context;
use crate::radius::{FINAL, length};

/// The points that each thread searches for in one go. Their matches take about 500 bytes each until they are filtered.
const SEARCHES_AT_ONCE: usize = 32_768;

/// The hubs that are searched for before any radius has shrunk. Each may match every local point.
const FIRST_HUBS: usize = 8;

/// How much the receiver knows of the remote points.
#[derive(Clone, Copy, PartialEq)]
pub enum Pass {
    Coarse,
    Refined,
    Whole,
}

/// One region's points at their receiver, and what the receiver sent the other way.
pub struct Block {
    /// The region that sent them.
    pub region: u32,
    /// The points.
    pub incoming: Incoming,
    /// Once they are whole, the ids of those that are wanted.
    pub ids: Vec<u64>,
    /// The rule of their border, as the receiver sees it.
    pub rule: Rule,
    /// The receiver's own first pass to that region.
    sent: Ranks,
}

impl Block {
    /// A block that has no points yet.
    pub fn open(context: Context, region: u32) -> Result<Self> {
        let sent = RANKS.read_one(context.files, region)?.unwrap_or_default();
        Ok(Self { region, incoming: Incoming::default(), ids: Vec::new(), rule: sent.rule.into(), sent })
    }
}

/// A local point that may be a remote point's neighbour, or list it, or both.
#[derive(Clone, Copy)]
pub struct Candidate {
    /// Its position in the index.
    pub position: u32,
    /// Its squared distance from the remote point's sketch.
    pub squared: f64,
    /// Whether it may be within the remote point's radius.
    pub is_forward: bool,
    /// Whether the remote point may be within its radius.
    pub is_reverse: bool,
}

/// What is known of one remote point after a pass.
pub struct Finding<'a> {
    /// Its place in its block.
    pub at: usize,
    /// The point, as it was before the pass.
    pub point: RemotePoint,
    /// Its sketch's error, as a distance.
    pub error: f64,
    /// Those of its candidates that this region answers for. The caller may reorder them.
    pub candidates: &'a mut [Candidate],
    /// How complete they are.
    pub extent: Extent,
}

/// How many of a point's candidates were listed.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    All,
    /// All the reverse ones, and the forward ones that are among the k nearest to the sketch. Of those k, any that
    /// the other region answers for are left out, and none takes their place: they still come before all the rest.
    Nearest,
    /// There are more of either kind. A whole point has its nearest k forward ones, and is a *hub*: see [`Receiver::nearest_hubs`].
    Unknown,
}

/// A region as it receives points.
pub struct Receiver<'a> {
    context: Context<'a>,
    index: &'a Index,
    radii: Vec<u32>,
    /// The same as lengths, for the search. They are rounded up.
    lengths: Vec<f32>,
    pass: Pass,
    /// Tables with a rank for each position, all [`NOT_SENT`], for threads to borrow.
    rank_tables: Mutex<Vec<Vec<u8>>>,
}

/// What the searches found for some remote points, in order.
#[derive(Default)]
struct Searched {
    rows: Vec<(Extent, usize)>,
    matches: Vec<(u32, f64)>,
}

impl<'a> Receiver<'a> {
    /// `radii` has the code of each position's radius.
    pub fn new(context: Context<'a>, index: &'a Index, radii: Vec<u32>, pass: Pass) -> Self {
        let above = |&code: &u32| if code == FINAL { 0.0 } else { (length(code) as f32).next_up() };
        Self {
            context,
            index,
            lengths: radii.iter().map(above).collect(),
            radii,
            pass,
            rank_tables: Mutex::default(),
        }
    }

    /// Calls `each` on the finding of every point of every block, in order, with that block's own value of `T`.
    pub fn find<T: Default + Send>(
        &self,
        blocks: &[Block],
        each: impl Fn(&mut T, &Block, Finding) + Sync,
    ) -> Result<Vec<T>> {
        let mut found = Vec::from_iter(blocks.iter().map(|block| (Slice::empty(block), T::default())));
        loop {
            let unfinished = found.iter().filter(|(slice, _)| !slice.is_last()).count();
            if unfinished == 0 {
                return Ok(found.into_iter().map(|(_, out)| out).collect());
            }
            let searches = (SEARCHES_AT_ONCE * rayon::current_num_threads()).div_ceil(unfinished);
            found.iter_mut().for_each(|(slice, _)| slice.advance(searches.max(SEARCHES_AT_ONCE / 4)));
            let searched = self.search(&Vec::from_iter(found.iter().map(|(slice, _)| slice)))?;
            found.par_iter_mut().zip(searched).for_each(|((slice, out), searched)| {
                let needs_ranks = slice.block.rule.has_support() && !searched.matches.is_empty();
                self.with_ranks(Some(&slice.block.sent).filter(|_| needs_ranks), |ranks| {
                    self.filter(slice, &searched, ranks, |finding| each(out, slice.block, finding));
                });
            });
        }
    }

    /// The reverse matches of a block's *hubs*: whole points that very many local points would list, as happens to a dense
    /// group in the middle of a cloud. Each hub is its place in the block, and in the block's ids.
    ///
    /// A local point can list only its nearest k of them. So the hubs are searched for in growing batches, and each local
    /// radius shrinks to the k-th distance so far. Returns `(position, squared distance, place in the ids)`.
    pub fn nearest_hubs(&self, block: &Block, mut hubs: Vec<(usize, u32)>) -> Result<Vec<(u32, f64, u32)>> {
        let (k, dim, mut nearest) = (self.context.spec.list_length(), self.context.spec.dim, Vec::new());
        if hubs.is_empty() {
            return Ok(nearest);
        }
        // In an order that looks random, a batch as large as all before it adds about k matches for each local point.
        hubs.sort_unstable_by_key(|&(at, _)| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()));
        let counts = |(&code, &above): (&u32, &f32)| {
            if length(code) <= block.rule.support_radius { above } else { 0.0 }
        };
        let (mut lengths, mut done) = (Vec::from_iter(self.radii.iter().zip(&self.lengths).map(counts)), 0);
        while done < hubs.len() {
            let batch = &hubs[done..hubs.len().min(done + done.max(FIRST_HUBS))];
            done += batch.len();
            let queries = Vec::from_iter(
                batch.iter().flat_map(|&(at, _)| &block.incoming.coords[at * dim..][..dim]).copied(),
            );
            let balls =
                vec![Ball { radius: -1.0, error: 0.0, reverse_radius_max: f64::INFINITY }; batch.len()];
            let joined =
                self.context.search(|stop| self.index.join(&queries, &balls, &lengths, usize::MAX, stop))?;
            self.with_ranks(Some(&block.sent), |ranks| {
                for (row, &(at, place)) in batch.iter().enumerate() {
                    let (positions, squared) = joined.row(row).expect("there is no limit");
                    let ours = positions
                        .iter()
                        .zip(squared)
                        .filter(|&(&position, _)| block.incoming.points[at].rank <= ranks[position as usize]);
                    nearest.extend(ours.map(|(&position, &squared)| (position, squared, place)));
                }
            });
            nearest.par_sort_unstable_by_key(|&(position, squared, place)| {
                (position, squared.to_bits(), block.ids[place as usize], place)
            });
            let lists = nearest.chunk_by(|a, b| a.0 == b.0).map(|list| &list[..list.len().min(k)]);
            for &(position, squared, _) in lists.clone().filter_map(|list| list.get(k - 1)) {
                lengths[position as usize] =
                    lengths[position as usize].min((squared.sqrt() as f32).next_up());
            }
            nearest = lists.flatten().copied().collect();
        }
        Ok(nearest)
    }

    /// Lends `visit` the rank of each position in `sent`. Without `sent` the table is empty.
    fn with_ranks(&self, sent: Option<&Ranks>, visit: impl FnOnce(&[u8])) {
        let Some(sent) = sent else { return visit(&[]) };
        let spare = self.rank_tables.lock().expect("only pushed to and popped").pop();
        let mut ranks = spare.unwrap_or_else(|| vec![NOT_SENT; self.radii.len()]);
        let mut positions = Vec::new();
        read_sorted(&sent.positions, &mut positions).expect("this region wrote them");
        positions.iter().zip(&sent.ranks).for_each(|(&position, &rank)| ranks[position as usize] = rank);
        visit(&ranks);
        positions.iter().for_each(|&position| ranks[position as usize] = NOT_SENT);
        self.rank_tables.lock().expect("only pushed to and popped").push(ranks);
    }

    /// Searches the index for all the points that have no stored candidates. They go together, since a search is
    /// faster for each query the more of them lie near each other.
    fn search(&self, slices: &[&Slice]) -> Result<Vec<Searched>> {
        let (context, index, dim) = (self.context, self.index, self.context.spec.dim);
        let (k, mut queries, mut balls) = (context.spec.list_length(), Vec::new(), Vec::new());
        for slice in slices {
            for (_, point, vector) in slice.unsearched(dim) {
                queries.extend_from_slice(vector);
                balls.push(ball(&point, slice.block.rule, dim));
            }
        }
        let matches_max = tuning::candidates_max(k);
        let join = |queries: &[f32], balls: &[Ball], matches_max| match balls {
            [] => Ok(Matches::default()),
            _ => context.search(|stop| index.join(queries, balls, &self.lengths, matches_max, stop)),
        };
        let joined = join(&queries, &balls, matches_max)?;

        // Where there were too many, the two directions are searched apart, since only the nearest k matter forwards.
        let crowded = Vec::from_iter(
            (0..balls.len()).filter(|&at| self.pass != Pass::Coarse && joined.row(at).is_none()),
        );
        let queries = Vec::from_iter(crowded.iter().flat_map(|&at| &queries[at * dim..][..dim]).copied());
        let reach = |&at: &usize| (balls[at].radius.max(0.0) + balls[at].error) * ROUND_UP;
        let limits = Vec::from_iter(crowded.iter().map(reach).map(|reach| reach * reach));
        let nearest = context.search(|stop| index.neighbours_of(&queries, &limits, k, stop))?;
        let reverse = Vec::from_iter(crowded.iter().map(|&at| Ball { radius: -1.0, ..balls[at] }));
        let reverse = join(&queries, &reverse, matches_max)?;

        let pairs = |(positions, squared): (&'_ [u32], &'_ [f64])| {
            Vec::from_iter(positions.iter().copied().zip(squared.iter().copied()))
        };
        let (mut numbers, mut crowded) = (0.., 0..);
        let collect = |slice: &&Slice| {
            let mut searched = Searched::default();
            for (_, at) in slice.unsearched(dim).zip(&mut numbers) {
                let start = searched.matches.len();
                let extent = match joined.row(at) {
                    Some((positions, squared)) => {
                        searched.matches.extend(positions.iter().copied().zip(squared.iter().copied()));
                        Extent::All
                    }
                    None if self.pass == Pass::Coarse => Extent::Unknown,
                    None => {
                        let at = crowded.next().expect("the range has no end");
                        let mut both =
                            [pairs(nearest.row(at)), reverse.row(at).map_or(Vec::new(), pairs)].concat();
                        both.sort_unstable_by_key(|pair| pair.0);
                        both.dedup_by_key(|pair| pair.0);
                        searched.matches.extend(both);
                        if reverse.row(at).is_some() { Extent::Nearest } else { Extent::Unknown }
                    }
                };
                searched.rows.push((extent, searched.matches.len() - start));
            }
            searched
        };
        Ok(slices.iter().map(collect).collect())
    }

    /// Tests each point's candidates, stored or just found, against what is now known of it.
    fn filter(&self, slice: &Slice, searched: &Searched, ranks: &[u8], mut each: impl FnMut(Finding)) {
        let (block, dim) = (slice.block, self.context.spec.dim);
        let (mut stored, mut found, mut rows) =
            (&block.incoming.candidates[slice.stored.clone()], &searched.matches[..], searched.rows.iter());
        let (mut candidates, mut squared) = (Vec::new(), Vec::new());
        for (at, point, vector) in slice.points(dim) {
            let Ball { radius, error, .. } = ball(&point, block.rule, dim);
            let reverse_radius_max = if point.is_wanted { block.rule.support_radius } else { 0.0 };
            let test = |(position, squared): (u32, f64)| {
                let is_within = |radius: f64| radius > 0.0 && squared.sqrt() <= (radius + error) * ROUND_UP;
                let own = length(self.radii[position as usize]);
                let (is_forward, is_reverse) =
                    (is_within(radius), own <= reverse_radius_max && is_within(own));
                (is_forward || is_reverse).then_some(Candidate { position, squared, is_forward, is_reverse })
            };
            candidates.clear();
            let extent = match point.candidates {
                Some(count) => {
                    let positions = stored.split_off(..count as usize).expect("the counts add up");
                    squared.clear();
                    self.index.squared_distances(vector, positions, &mut squared);
                    candidates
                        .extend(positions.iter().copied().zip(squared.iter().copied()).filter_map(test));
                    Extent::All
                }
                None => {
                    let &(extent, count) = rows.next().expect("it was searched for");
                    let matches = found.split_off(..count).expect("the counts add up").iter().copied();
                    let is_ours = |&(position, _): &(u32, f64)| {
                        point.rank <= *ranks.get(position as usize).unwrap_or(&NOT_SENT)
                    };
                    candidates.extend(matches.filter(is_ours).filter_map(test));
                    extent
                }
            };
            each(Finding { at, point, error, candidates: &mut candidates, extent });
        }
    }
}

/// The points of a block that are in hand.
struct Slice<'a> {
    block: &'a Block,
    points: Range<usize>,
    /// Where their stored candidates are among the block's.
    stored: Range<usize>,
}

impl<'a> Slice<'a> {
    fn empty(block: &'a Block) -> Self {
        Self { block, points: 0..0, stored: 0..0 }
    }

    fn is_last(&self) -> bool {
        self.points.end == self.block.incoming.points.len()
    }

    /// Moves on to the next points, up to so many that must be searched for.
    fn advance(&mut self, mut searches: usize) {
        (self.points.start, self.stored.start) = (self.points.end, self.stored.end);
        while searches > 0 && !self.is_last() {
            match self.block.incoming.points[self.points.end].candidates {
                Some(count) => self.stored.end += count as usize,
                None => searches -= 1,
            }
            self.points.end += 1;
        }
    }

    /// Each point's place in its block, the point, and the vector that stands for it so far.
    fn points(&self, dim: usize) -> impl Iterator<Item = (usize, RemotePoint, &'a [f32])> + use<'a> {
        let Incoming { points, coords, .. } = &self.block.incoming;
        self.points.clone().map(move |at| (at, points[at], &coords[at * dim..][..dim]))
    }

    fn unsearched(&self, dim: usize) -> impl Iterator<Item = (usize, RemotePoint, &'a [f32])> + use<'a> {
        self.points(dim).filter(|(_, point, _)| point.candidates.is_none())
    }
}

/// What the index must search for a point. The search compares float32 radii, so its bound on them is a little generous.
fn ball(point: &RemotePoint, rule: Rule, dim: usize) -> Ball {
    let generous = f64::from((rule.support_radius as f32).next_up());
    Ball {
        radius: if point.radius == FINAL { -1.0 } else { length(point.radius) },
        error: point.grid.map_or(0.0, |exponent| Grid { exponent }.error(point.error, dim)),
        reverse_radius_max: if point.is_wanted { generous } else { 0.0 },
    }
}
