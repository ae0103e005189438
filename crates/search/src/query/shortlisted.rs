//! Finishing the own entries that the [`sweep`](crate::sweep) has shortlisted: they walk through the patches that it does not have,
//! and all their candidates are ranked.

use std::sync::Mutex;

use super::settle::Ranking;
use super::{Batch, Search, Wanted, Worker};
use crate::Lists;
use crate::lists::{RowWriter, Stripe};
use crate::patch::REPEATED;
use crate::simd::{Simd, prefetch_row, vectorised};
use crate::sweep::{self, Groups, Shortlisted};

/// How many candidates ahead of those in hand vectors are fetched.
const FETCHED_AHEAD: usize = 64;

/// The candidates of some entries, end to end, and where those of each end. Each entry is among its own.
struct Candidates {
    entries: Vec<u32>,
    ends: Vec<usize>,
}

impl<'a> Search<'a> {
    /// Fills the rows that the sweep can, and takes their entries out of the batches. `None` if cancelled.
    pub fn sweep_own<S: Simd>(
        self,
        simd: S,
        groups: &Groups,
        (batches, wanted): (&mut Vec<Batch<'a>>, &'a Wanted<'a>),
        lists: &mut Lists,
    ) -> Option<()> {
        let found = sweep::shortlist(simd, (self, groups), (swept_entries(groups, batches), wanted), lists)?;
        let is_found = |entry: &mut u32| {
            wanted.row_of(self.points, *entry).is_some_and(|row| found.limit(row).is_some())
        };
        let (mut swept, mut left) = (Vec::new(), Vec::new());
        for batch in batches.drain(..) {
            let Batch::Own { home, mut entries, .. } = batch else {
                unreachable!("only own entries are wanted")
            };
            let taken = Vec::from_iter(entries.extract_if(.., is_found));
            swept.extend((!taken.is_empty()).then_some(Batch::Own { home, entries: taken, wanted }));
            match left.last_mut() {
                // The walk is faster for each query, the more of them a batch has.
                Some(Batch::Own { home: last, entries: earlier, .. })
                    if *last == home
                        && earlier.len() + entries.len() <= super::batch_rows(lists.k, self.points.dim) =>
                {
                    earlier.extend(entries);
                }
                _ => left.extend((!entries.is_empty()).then_some(Batch::Own { home, entries, wanted })),
            }
        }
        *batches = left;
        let (k, stripes) = (lists.k, lists.stripes());
        self.each_batch(&swept, |worker, batch| match batch {
            Batch::Own { entries, .. } => {
                worker.finish(simd, (groups, &found), (entries, wanted), (k, &stripes))
            }
            Batch::Foreign { .. } => unreachable!("only own entries are wanted"),
        })
        .map(drop)
    }
}

/// The entries of these batches that the groups have.
fn swept_entries(groups: &Groups, batches: &[Batch]) -> Vec<u32> {
    let swept = batches.iter().map(|batch| match batch {
        Batch::Own { home, entries, .. } if groups.has_patch(*home) => &entries[..],
        _ => &[],
    });
    Vec::from_iter(swept).concat()
}

impl Worker<'_> {
    fn finish<S: Simd>(
        &mut self,
        simd: S,
        (groups, found): (&Groups, &Shortlisted),
        (entries, wanted): (&[u32], &Wanted),
        (k, stripes): (usize, &[Mutex<Stripe>]),
    ) -> Option<()> {
        let (points, mut writer) = (self.search.points, RowWriter::new(k, stripes));
        let shortlist = |row, out: &mut _| found.extend(row, writer.positions(row), out);
        let candidates = self.gather(simd, (groups, found), (entries, wanted), k, shortlist)?;
        let (mut ranking, mut start) = (Ranking::new(points, self.search.ids), 0);
        vectorised!(
            simd,
            for (&entry, &end) in entries.iter().zip(&candidates.ends) {
                for ahead in candidates.entries.iter().skip(start + FETCHED_AHEAD).take(end - start) {
                    prefetch_row(simd, points.coords, points.dim, ahead & !REPEATED);
                }
                ranking.rank(
                    simd,
                    points.row(entry & !REPEATED),
                    &candidates.entries[start..end],
                    f64::INFINITY,
                    k + 1,
                );
                for position in wanted.among(points, entry) {
                    ranking.write_without(position, position - wanted.positions.start, &mut writer);
                }
                start = end;
            }
        );
        Some(())
    }

    /// All the candidates of some shortlisted entries. `shortlist` appends those of a row that the sweep has found. `None` if cancelled.
    fn gather<S: Simd>(
        &mut self,
        simd: S,
        (groups, found): (&Groups, &Shortlisted),
        (entries, wanted): (&[u32], &Wanted),
        k: usize,
        mut shortlist: impl FnMut(u32, &mut Vec<u32>),
    ) -> Option<Candidates> {
        let Search { points, patches, cancelled, .. } = self.search;
        let rows =
            Vec::from_iter(entries.iter().map(|&entry| wanted.row_of(points, entry).expect("it is wanted")));
        let walks = (0..patches.len()).any(|patch| !groups.has_patch(patch));
        if walks {
            let positions = Vec::from_iter(entries.iter().map(|entry| entry & !REPEATED));
            let limit = |query: usize| found.limit(rows[query]).expect("it has a shortlist");
            vectorised!(simd, self.queries.load(simd, points, &positions));
            vectorised!(simd, self.shortlists.reset(k + 1, &self.queries.vectors, limit));
            self.visit_patches(simd, None, |patch| groups.has_patch(patch))?;
        }
        let mut all = Candidates { entries: Vec::with_capacity(entries.len() * (k + 2)), ends: Vec::new() };
        for (query, (&entry, &row)) in entries.iter().zip(&rows).enumerate() {
            all.entries.push(entry);
            shortlist(row, &mut all.entries);
            if walks {
                vectorised!(simd, all.entries.extend(self.shortlists.candidates(simd, query)));
            }
            all.ends.push(all.entries.len());
        }
        (!cancelled()).then_some(all)
    }
}
