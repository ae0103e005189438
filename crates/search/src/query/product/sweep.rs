//! Taking every block of queries past every block of points.
//!
//! When the queries are all the points, each pair of blocks is multiplied once and serves both.

use std::sync::atomic::Ordering::Relaxed;

use rayon::prelude::*;

use super::candidates::Policy;
use super::compare::{Asking, Comparer, Side};
use super::panel::QUERIES;
use super::tables::{Block, Tables};
use super::{QUERIES_MIN, Query};
use crate::patch::REPEATED;
use crate::query::Search;
use crate::query::settle::Ranking;
use crate::simd::{Ints, LANES, Lanes, Simd, vectorised};

/// A list of so many points starts from a guess at its reach. Without one, about five times as many pass through it.
const GUESSED_KEEP_MIN: usize = 48;
/// The guess comes from a sample of at most one point in the first number, which has at most about the second of the list's.
const GUESS_SAMPLE: [usize; 2] = [24, 24];
/// The guess allows for the sample having this many standard deviations more of them.
const GUESS_DEVIATIONS: f32 = 4.0;

/// One search.
pub(super) struct Sweep<'a, 'b> {
    pub search: Search<'a>,
    pub tables: &'b Tables,
    pub policy: Policy<'b>,
    /// Stores a query's final ranking.
    pub store: &'b (dyn Fn(&Query, &mut Ranking) + Sync),
}

impl<'a> Sweep<'a, '_> {
    /// Answers queries that are the tables' own entries, in their order. Returns those whose answers stand only if they are full, or `None` if cancelled.
    pub fn both_ways<S: Simd>(&self, simd: S, queries: &[Query<'a>]) -> Option<Vec<u32>> {
        let (count, blocks) = (self.tables.blocks.len(), queries.par_chunks(self.tables.block_rows));
        let sample = self.sample(simd);
        let start = |(queries, block)| {
            (!(self.search.cancelled)()).then(|| self.start(simd, queries, block, &sample))
        };
        let askings: Vec<_> = blocks.clone().zip(&self.tables.blocks).map(start).collect::<Option<_>>()?;
        self.search.progress.asked.fetch_add(count * (count + 1) / 2, Relaxed);
        // The index keeps near points together, so near blocks come first and reaches shrink early. A bridge hands pairs out in order.
        let round =
            |apart: usize| (0..count).map(move |a| (a, a ^ apart)).filter(move |&(a, b)| a <= b && b < count);
        (0..count.next_power_of_two()).flat_map(round).par_bridge().try_for_each_init(
            || Comparer::new(self.search, self.policy),
            |comparer, (a, b)| {
                let side = |number: usize| Side { asking: Some(&askings[number]), ..self.points(number) };
                self.compare(simd, comparer, side(a), side(b))
            },
        )?;
        let guessed =
            blocks.zip(askings).with_max_len(1).map(|(queries, asking)| self.settle(simd, queries, asking));
        Some(guessed.collect::<Option<Vec<_>>>()?.concat())
    }

    /// The same for any queries.
    pub fn one_way<S: Simd>(&self, simd: S, queries: &[Query<'a>]) -> Option<Vec<u32>> {
        let (blocks, threads) = (&self.tables.blocks, rayon::current_num_threads());
        let rows_max = self.tables.block_rows.min(4 * crate::query::batch_rows(self.policy.keep, 1));
        let batches = queries.par_chunks(
            queries.len().div_ceil(queries.len().div_ceil(rows_max).next_multiple_of(threads)).max(QUERIES),
        );
        self.search.progress.asked.fetch_add(batches.len() * blocks.len(), Relaxed);
        // Limits are better than guesses, and a few queries do not repay the sample's codes.
        let guesses = queries[0].limit_squared == f64::INFINITY && queries.len() >= QUERIES_MIN;
        let sample = if guesses { self.sample(simd) } else { Vec::new() };
        let guessed = batches.with_max_len(1).map(|queries| {
            let mut comparer = Comparer::new(self.search, self.policy);
            let block = self.tables.block_of(simd, &Vec::from_iter(queries.iter().map(|query| query.vector)));
            let asking = self.start(simd, queries, &block, &sample);
            let mut order = Vec::from_iter(0..blocks.len());
            order.sort_by_cached_key(|&number| {
                let some = |block: &Block| {
                    Lanes(Ints::INDICES.0.map(|lane| lane * block.len() as i32 / LANES as i32))
                };
                let (rows, others) = (some(&block), (&blocks[number].fine, some(&blocks[number])));
                let [_, upper] = vectorised!(
                    simd,
                    block.fine.bounds(simd, rows, others, block.fine.dots(simd, rows, others))
                );
                upper.as_ints().0.into_iter().min()
            });
            for number in order {
                self.compare(
                    simd,
                    &mut comparer,
                    Side { block: &block, entries: &[], asking: Some(&asking) },
                    self.points(number),
                )?;
            }
            self.settle(simd, queries, asking)
        });
        Some(guessed.collect::<Option<Vec<_>>>()?.concat())
    }

    fn points(&self, number: usize) -> Side<'a, '_> {
        let block = &self.tables.blocks[number];
        Side {
            block,
            entries: &self.tables.entries[number * self.tables.block_rows..][..block.len()],
            asking: None,
        }
    }

    /// The blocks of the sample from which reaches are guessed, with their entries. None are needed for short lists.
    fn sample<S: Simd>(&self, simd: S) -> Vec<(Block, Vec<u32>)> {
        if self.policy.keep < GUESSED_KEEP_MIN {
            return Vec::new();
        }
        let entries = Vec::from_iter(self.tables.entries.iter().copied().step_by(self.sample_stride()));
        let block = |entries: &[u32]| {
            let vectors =
                Vec::from_iter(entries.iter().map(|entry| self.search.points.row(entry & !REPEATED)));
            (self.tables.block_of(simd, &vectors), entries.to_vec())
        };
        entries.par_chunks(self.tables.block_rows).map(block).collect()
    }

    fn sample_stride(&self) -> usize {
        (self.policy.keep / GUESS_SAMPLE[1]).max(GUESS_SAMPLE[0])
    }

    /// Empty lists for a block of queries, with guesses if there is a sample.
    fn start<S: Simd>(
        &self,
        simd: S,
        queries: &[Query<'a>],
        block: &Block,
        sample: &[(Block, Vec<u32>)],
    ) -> Asking<'a> {
        if sample.is_empty() {
            return Asking::new(queries, |_| f32::INFINITY, self.policy);
        }
        let expected = self.policy.keep as f32 / self.sample_stride() as f32;
        let keep = (expected + GUESS_DEVIATIONS * expected.sqrt()) as usize + 2;
        let policy = Policy::new(self.policy.scaling, keep, 0, self.search.points.dim);
        let (trial, mut comparer) =
            (Asking::new(queries, |_| f32::INFINITY, policy), Comparer::new(self.search, policy));
        for (points, entries) in sample {
            comparer.compare(
                simd,
                Side { block, entries: &[], asking: Some(&trial) },
                Side { block: points, entries, asking: None },
            );
        }
        let mut lists = trial.into_lists();
        Asking::new(queries, |row| lists[row].prune(keep), self.policy)
    }

    /// `None` if cancelled.
    fn compare<S: Simd>(&self, simd: S, comparer: &mut Comparer, queries: Side, points: Side) -> Option<()> {
        comparer.compare(simd, queries, points);
        self.search.progress.answered.fetch_add(1, Relaxed);
        (!(self.search.cancelled)()).then_some(())
    }

    fn settle<S: Simd>(&self, simd: S, queries: &[Query<'a>], asking: Asking) -> Option<Vec<u32>> {
        let (mut ranking, mut guessed) = (Ranking::new(self.search.points, self.search.ids), Vec::new());
        for (query, mut list) in queries.iter().zip(asking.into_lists()) {
            if list.prune(self.policy.keep) < self.policy.scaling.bounds(query.limit_squared)[1] {
                guessed.push(query.number);
            }
            if list.reach >= 0.0 {
                vectorised!(simd, list.settle(simd, &mut ranking, query.limit_squared, self.policy));
                (self.store)(query, &mut ranking);
            }
        }
        (!(self.search.cancelled)()).then_some(guessed)
    }
}
