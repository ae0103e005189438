//! The two halves of a search through a light copy: the scout's, and the owner's. [`crate::light`] has the proof.
//!
//! A scout's search is the ordinary one, with each reach longer by a margin. Its leads follow from contract distances
//! alone, so neither the kernel nor the order of the work can change them.

use std::sync::Mutex;

use rayon::prelude::*;

use super::settle::Ranking;
use super::{Batch, Search, Wanted, Worker};
use crate::layout::Matrix;
use crate::light::LaterCopies;
use crate::lists::{RowWriter, Stripe};
use crate::patch::{Patch, patch_at};
use crate::simd::{Simd, prefetch_row, vectorised};
use crate::{Leads, Lists, ROUND_UP};

/// Horizons are told in this many blurs over the root of the dimension. That is about 0.3 steps of a cubic grid, and
/// about the standard deviation of what rounding adds to a k-th distance.
const UNIT_BLURS: f64 = 0.75;
/// A horizon lies at most this many units beyond the k-th nearest centre, and over one fewer.
const HORIZON_UNITS: f64 = 4.0;
/// How many leads ahead of those in hand the owner fetches vectors.
const FETCHED_AHEAD: usize = 64;

/// What a scout's shortlists keep beyond the ordinary ones.
#[derive(Clone, Copy)]
pub(super) struct Scouting<'a> {
    patches: &'a [Patch],
    /// What is added to each reach.
    pub margin: f32,
    /// A query that has this many candidates, itself included, is marked. So no more need be kept.
    pub crowd: usize,
}

impl Scouting<'_> {
    /// The crowd of those `entries` whose points may be nearest to `vector`, each with its least squared distance.
    /// The last has the greatest. If any other would be a lead then so would all of these, and the query is marked either way.
    #[inline(always)]
    pub fn nearest_crowd<S: Simd>(
        &self,
        simd: S,
        points: Matrix,
        vector: &[f32],
        entries: &[u32],
    ) -> Vec<(f64, u32)> {
        let mut crowd = Vec::with_capacity(entries.len());
        for rows in entries.chunks(8) {
            for (&entry, squared) in rows.iter().zip(points.squared_distances(simd, vector, rows)) {
                crowd.push((least_squared(self.patches, entry, squared), entry));
            }
        }
        crowd.select_nth_unstable_by_key(self.crowd - 1, |found| found.0.to_bits());
        crowd.truncate(self.crowd);
        crowd
    }
}

/// The least squared distance to the owner's vector at a position, given that to its centre.
#[inline]
pub(super) fn least_squared(patches: &[Patch], position: u32, squared: f64) -> f64 {
    patch_at(patches, position).frame.least_squared(squared)
}

impl<'a> Search<'a> {
    /// The leads of each batch of the index's own entries. `None` if cancelled.
    pub fn scout<S: Simd>(self, simd: S, batches: &[Batch<'a>], k: usize) -> Option<Vec<Leads>> {
        self.each_batch(batches, |worker, batch| match batch {
            Batch::Own { home, entries, .. } => worker.scout(simd, *home, entries, k),
            Batch::Foreign { .. } => unreachable!("only the index's own points have leads"),
        })
    }

    /// Fills the wanted rows for which the leads are enough. `None` if those are malformed.
    pub fn sift<S: Simd>(
        self,
        simd: S,
        leads: &[Leads],
        copies: &LaterCopies,
        wanted: &Wanted,
        lists: &mut Lists,
    ) -> Option<()> {
        let (k, stripes) = (lists.k, lists.stripes());
        let sift = |leads| vectorised!(simd, self.sift_batch(simd, leads, copies, wanted, (k, &stripes)));
        leads.par_iter().try_for_each(sift)
    }

    #[inline(always)]
    fn sift_batch<S: Simd>(
        self,
        simd: S,
        leads: &Leads,
        copies: &LaterCopies,
        wanted: &Wanted,
        (k, stripes): (usize, &[Mutex<Stripe>]),
    ) -> Option<()> {
        let (points, mut rest) = (self.points, &leads.positions[..]);
        let (mut ranking, mut writer) = (Ranking::new(points, self.ids), RowWriter::new(k, stripes));
        let mut owns = (leads.first..wanted.positions.end).filter(|&position| !copies.contains(position));
        let (mut ahead, mut entries) = (rest.iter().skip(FETCHED_AHEAD), Vec::new());
        for (&horizon, &count) in leads.horizons.iter().zip(&leads.counts) {
            let (own, positions) = (owns.next()?, rest.split_off(..count as usize)?);
            for &position in ahead.by_ref().take(positions.len()) {
                prefetch_row(simd, points.coords, points.dim, position);
            }
            // A point that was given twice would be listed twice.
            let ascend = positions.windows(2).fold(true, |ascend, pair| ascend & (pair[0] < pair[1]));
            let exist = positions.last().is_none_or(|&last| (last as usize) < points.len());
            (ascend && exist && !positions.contains(&own)).then_some(())?;
            positions.clone_into(&mut entries);
            entries.push(own);
            if !copies.is_empty() {
                for entry in &mut entries {
                    *entry = (!copies.contains(*entry)).then(|| copies.entry(*entry))?;
                }
            }
            ranking.rank(simd, points.row(own), &entries, f64::INFINITY, k + 1);
            if horizon > 0
                && ranking.squared(k).is_some_and(|last| last.sqrt() <= f64::from(horizon) * leads.unit)
            {
                for position in wanted.among(points, copies.entry(own)) {
                    ranking.write_without(position, position - wanted.positions.start, &mut writer);
                }
            }
        }
        Some(())
    }
}

impl Worker<'_> {
    /// The leads of some consecutive entries of patch `home`. `None` if cancelled.
    fn scout<S: Simd>(&mut self, simd: S, home: usize, entries: &[u32], k: usize) -> Option<Leads> {
        let Search { points, patches, .. } = self.search;
        let frame = &patches[home].frame;
        // A patch whose vectors all lie on the grid has no blur.
        let unit = (UNIT_BLURS * frame.blur / (points.dim as f64).sqrt())
            .max(frame.radius * f64::from(f32::EPSILON));
        let margin = ((HORIZON_UNITS * unit + frame.blur) as f32).next_up();
        let scouting = Scouting { patches, margin, crowd: 3 * k + 24 };
        self.shortlists.scouting = Some(scouting);
        self.search_own(simd, home, entries, k)?;

        let mut leads = Leads { first: entries[0], unit, ..Leads::default() };
        let (mut squared, mut ranked) = (Vec::new(), Vec::new());
        vectorised!(simd, {
            for (query, &own) in entries.iter().enumerate() {
                let (found, start) = (self.shortlists.candidates(simd, query), leads.positions.len());
                squared.clear();
                for rows in found.chunks(8) {
                    squared.extend(points.squared_distances(simd, points.row(own), rows));
                }
                ranked.clear();
                ranked.extend(squared[..found.len()].iter().map(|squared| squared.to_bits()));
                // The entry itself is the nearest.
                let kth = (k < ranked.len()).then(|| f64::from_bits(*ranked.select_nth_unstable(k).1).sqrt());
                let units =
                    kth.map(|kth| kth / unit + HORIZON_UNITS).filter(|&units| units < u32::MAX.into());
                let mut horizon = units.map_or(0, |units| units as u32);
                let reach = (f64::from(horizon) * unit + frame.blur) * ROUND_UP;
                for (&entry, &squared) in found.iter().zip(&squared) {
                    if entry != own
                        && (squared <= reach * reach
                            || least_squared(patches, entry, squared) <= reach * reach)
                    {
                        leads.positions.push(entry);
                    }
                }
                // In a crowd of equal centres, the entry itself may not have been kept.
                if horizon == 0 || leads.positions.len() - start + 1 >= scouting.crowd {
                    horizon = 0;
                    leads.positions.truncate(start);
                }
                leads.positions[start..].sort_unstable();
                leads.horizons.push(horizon);
                leads.counts.push((leads.positions.len() - start) as u32);
            }
        });
        leads.positions.shrink_to_fit();
        Some(leads)
    }
}
