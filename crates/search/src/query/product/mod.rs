//! The search of wide vectors, among which the tree can rule out little: a matrix product of bytes, over all pairs.
//!
//! Each step sees a small share of the pairs of the one before:
//!
//! 1. A [`panel`] multiplies the bytes of every pair: of their [`head`]s where those tell pairs apart, and else of the whole vectors.
//! 2. The whole vectors' [`codes`] give each pair that passes a lower and an upper bound.
//! 3. Each query's [`candidates`] are those that the bounds cannot rule out, and the contract's arithmetic ranks them.
//!
//! Steps 1 and 2 only discard, with margins that `codes` and `head` prove. [`tables`] holds the codes, [`compare`] takes two blocks of them
//! through these steps, [`sweep`] orders the blocks, and
//! [`choice`] decides whether to search in this way at all.

mod candidates;
mod choice;
mod codes;
mod compare;
mod head;
mod panel;
mod sweep;
mod tables;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::settle::Ranking;
use super::{Batch, Search, batch_rows};
use crate::Lists;
use crate::layout::{GROUP, WIDE_DIM_MIN};
use crate::lists::RowWriter;
use crate::patch::REPEATED;
use crate::simd::Simd;
use candidates::Policy;
use choice::{PAIR_COST_MIN, Survey, fitted_count, tree_cost};
use codes::Scaling;
use sweep::Sweep;
use tables::{Draft, Tables};

/// Fewer queries than this do not repay the codes, nor say enough about those to come.
const QUERIES_MIN: usize = 64;

/// One distinct vector of the index, or one foreign query.
#[derive(Clone, Copy)]
struct Query<'a> {
    vector: &'a [f32],
    limit_squared: f64,
    /// Its entry, or its row.
    number: u32,
}

/// What an index keeps between searches. No thread waits for another to fill it: both do the work, and the first one's stands.
#[derive(Default)]
pub(crate) struct Product {
    /// How many queries the index has been asked.
    asked: AtomicUsize,
    /// Before and after those came to repay heads.
    phases: [Phase; 2],
}

#[derive(Default)]
struct Phase {
    /// With the cost of a pair.
    tables: OnceLock<(Tables, f64)>,
    /// Whether the product is the faster: for queries without limits and with them, and for each power of two in k.
    verdicts: [[OnceLock<bool>; 32]; 2],
}

impl Product {
    /// Fills the rows of every batch and returns true, unless the tree would be faster. `None` if cancelled.
    pub fn run<'a, S: Simd>(
        &self,
        simd: S,
        search: Search<'a>,
        batches: &[Batch<'a>],
        lists: &mut Lists,
    ) -> Option<bool> {
        let Some(first) =
            batches.first().filter(|_| search.points.dim >= WIDE_DIM_MIN && !search.ids.is_empty())
        else {
            return Some(false);
        };
        // A point finds itself too.
        let (queries, is_own) = (queries_of(search, batches), matches!(first, Batch::Own { .. }));
        match self.choose(simd, search, &queries, lists.k + usize::from(is_own), is_own)? {
            Some(tables) => answer(simd, search, tables, (first, &queries), lists).map(|()| true),
            None => Some(false),
        }
    }

    /// The tables, if the product is the faster way to find the first `keep` points of such queries. `None` if cancelled.
    fn choose<S: Simd>(
        &self,
        simd: S,
        search: Search,
        queries: &[Query],
        keep: usize,
        is_own: bool,
    ) -> Option<Option<&Tables>> {
        let Search { points, cancelled, .. } = search;
        let asked = self.asked.fetch_add(queries.len(), Relaxed) + queries.len();
        let phase = &self.phases[usize::from(
            fitted_count(points.len(), points.dim, asked.saturating_mul(points.len())).is_some(),
        )];
        let has_limits = queries[0].limit_squared < f64::INFINITY;
        let (verdict, built) =
            (&phase.verdicts[usize::from(has_limits)][keep.ilog2() as usize], phase.tables.get());
        if asked < QUERIES_MIN || verdict.get() == Some(&false) {
            return Some(None);
        }
        if let (Some(true), Some((tables, _))) = (verdict.get(), built) {
            return Some(Some(tables));
        }
        let entries = Vec::from_iter(search.patches.iter().flat_map(|patch| patch.entries(points)));
        let vectors = Vec::from_iter(entries.iter().map(|entry| points.row(entry & !REPEATED)));
        let pairs_each =
            if is_own && queries.len() == entries.len() { entries.len().div_ceil(2) } else { entries.len() };
        // Where queries come a few at a time, the index's own points stand in for them.
        let stand_ins = (queries.len() < QUERIES_MIN)
            .then(|| Vec::from_iter(vectors.iter().map(|&vector| Query { vector, ..queries[0] })));
        let queries = stand_ins.as_deref().unwrap_or(queries);

        let mut draft = None;
        let tables = match built {
            Some((tables, _)) => tables,
            None => &draft.insert(Draft::new(simd, entries, &vectors, Scaling::fit(&vectors), cancelled)?).0,
        };
        let survey =
            Survey::new(simd, tables, queries, Policy::new(&tables.scaling, keep, vectors.len(), points.dim));
        // The tree's cost, for each pair that the product would multiply.
        let rival = match survey {
            Survey { is_blurred: true, .. } => 0.0,
            Survey { is_opaque: true, .. } => f64::INFINITY,
            _ => tree_cost(simd, search, queries, keep)? / pairs_each as f64,
        };
        if let Some(draft) = draft.filter(|_| rival > PAIR_COST_MIN) {
            let (head, cost) =
                survey.best_head(simd, &vectors, &draft.0.scaling, asked.saturating_mul(pairs_each));
            if cost < rival {
                let tables = draft.complete(simd, &vectors, head, cancelled)?;
                phase.tables.get_or_init(|| (tables, cost));
            }
        }
        let tables = phase.tables.get().filter(|built| built.1 < rival).map(|built| &built.0);
        verdict.get_or_init(|| tables.is_some());
        Some(tables)
    }
}

fn queries_of<'a>(search: Search<'a>, batches: &[Batch<'a>]) -> Vec<Query<'a>> {
    let mut all = Vec::new();
    for batch in batches {
        match *batch {
            Batch::Own { ref entries, .. } => all.extend(entries.iter().map(|&number| Query {
                vector: search.points.row(number & !REPEATED),
                limit_squared: f64::INFINITY,
                number,
            })),
            Batch::Foreign { queries, rows, limits_squared } => all.extend(rows.iter().map(|&number| {
                Query { vector: queries.row(number), limit_squared: limits_squared[number as usize], number }
            })),
        }
    }
    all
}

/// Fills the rows of `queries`, which come from batches like `kind`. The tree answers those that are blurred, or whose reach was guessed too short. `None` if cancelled.
fn answer<'a, S: Simd>(
    simd: S,
    search: Search<'a>,
    tables: &Tables,
    (kind, queries): (&Batch<'a>, &[Query<'a>]),
    lists: &mut Lists,
) -> Option<()> {
    let (k, stripes, is_own) = (lists.k, lists.stripes(), matches!(kind, Batch::Own { .. }));
    let store = |query: &Query, ranking: &mut Ranking| {
        let mut writer = RowWriter::new(k, &stripes);
        match kind {
            Batch::Own { wanted, .. } => wanted.among(search.points, query.number).for_each(|position| {
                ranking.write_without(position, position - wanted.positions.start, &mut writer);
            }),
            Batch::Foreign { .. } => ranking.write(query.number, &mut writer),
        }
    };
    let policy =
        Policy::new(&tables.scaling, k + usize::from(is_own), tables.entries.len(), search.points.dim);
    let sweep = Sweep { search, tables, policy, store: &store };
    let is_all = is_own && queries.iter().map(|query| &query.number).eq(&tables.entries);
    let mut numbers = if is_all { sweep.both_ways(simd, queries) } else { sweep.one_way(simd, queries) }?;
    drop(stripes);

    let is_short = |row: u32| (lists.lengths[row as usize] as usize) < k;
    numbers.retain(|&number| match kind {
        Batch::Own { wanted, .. } => {
            wanted.among(search.points, number).any(|position| is_short(position - wanted.positions.start))
        }
        Batch::Foreign { .. } => is_short(number),
    });
    let home = |entry: u32| search.patches.partition_point(|patch| patch.positions.end <= entry & !REPEATED);
    let runs = numbers.chunk_by(|&a, &b| !is_own || home(a) == home(b));
    let batches =
        runs.flat_map(|run| run.chunks(batch_rows(k, search.points.dim).min(GROUP))).map(
            |rows| match *kind {
                Batch::Own { wanted, .. } => {
                    Batch::Own { home: home(rows[0]), entries: rows.to_vec(), wanted }
                }
                Batch::Foreign { queries, limits_squared, .. } => {
                    Batch::Foreign { queries, rows, limits_squared }
                }
            },
        );
    search.run(simd, &Vec::from_iter(batches), lists)
}

/// Up to `count` items, evenly spaced.
fn spread<T: Copy>(items: &[T], count: usize) -> Vec<T> {
    let count = count.min(items.len());
    (0..count).map(|at| items[(2 * at + 1) * items.len() / (2 * count)]).collect()
}
