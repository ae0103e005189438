//! How outlier scores treat piles of duplicates, and what a job reports about those piles.

use serde::{Deserialize, Serialize};

const FINDINGS_MAX: usize = 200;

/// The two differ only for points that have a pile, of more than k equal points, among their neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scoring {
    /// A neighbour in a pile counts as exactly as dense as the point being scored.
    Robust,
    /// It counts as having a density of 1e10, so that innocent points beside it get enormous scores.
    ScikitLearn,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PileFinding {
    /// The lowest id in the pile.
    pub id: u64,
    pub points: u64,
    /// Other points that have only piles for neighbours, this one nearest. Their scores say nothing.
    pub beside: u64,
    /// The distance and id of the farthest of those, which is worth a look if it is far.
    pub farthest: Option<(f32, u64)>,
}

impl PileFinding {
    pub fn members(id: u64, points: u64) -> Self {
        Self { id, points, beside: 0, farthest: None }
    }

    /// Adds up the findings about each pile, and keeps the largest, largest first. Every task does that too,
    /// so where there are hundreds of piles the counts of the smaller ones may be short.
    pub fn largest(mut findings: Vec<Self>) -> Vec<Self> {
        findings.sort_unstable_by_key(|finding| finding.id);
        findings.dedup_by(|more, total| {
            let is_same = more.id == total.id;
            if is_same {
                total.points += more.points;
                total.beside += more.beside;
                total.farthest = if more.farthest > total.farthest { more.farthest } else { total.farthest };
            }
            is_same
        });
        findings.sort_by_key(|finding| std::cmp::Reverse(finding.points + finding.beside));
        findings.truncate(FINDINGS_MAX);
        findings
    }
}
