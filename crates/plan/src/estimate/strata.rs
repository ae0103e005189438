//! Further probes for the rare points that cost the most (stratified sampling).
//!
//! A far outlier may cross every border, and so cost hundreds of times the bytes of a usual point. A few hundred random probes
//! often hold none, but the sample does. Such a row has a low *contrast*: many other rows are about equally far from it.

use kestrel_partition::Frame;
use kestrel_search::Points;

use super::scan::nearest;
use crate::tuning::rows_at_a_time;
use crate::tuning::strata::*;

/// The rows that join the random probes, and the share of the job's points that each probe then stands for.
pub struct Strata {
    pub added_rows: Vec<u32>,
    /// For the random probes, and then for the added ones. They add up to 1.
    pub shares: Vec<f32>,
}

/// Adds at most `added_max` probes to the first `random` rows of a sample that is in random order.
pub fn stratify(sample: &Points, frame: &Frame, random: usize, added_max: usize) -> Strata {
    let mut strata = Strata { added_rows: Vec::new(), shares: vec![1.0 / random as f32; random] };
    let (count, each) = (sample.len().min(ROWS_MAX), added_max / COUNT);
    if each == 0 || random <= CONTRAST_RANKS[1] {
        return strata;
    }
    let rows = rows_by_contrast(sample, frame, count, random.min(REFERENCE_ROWS));
    let growth =
        libm::pow((LOW_CONTRAST_SHARE * count as f64 / each as f64).max(1.0), 1.0 / (COUNT - 1) as f64);
    let ends = (0..COUNT).map(|at| (each as f64 * libm::pow(growth, at as f64)) as usize);
    let mut start = 0;
    for (end, added_max) in ends.map(|end| (end, each)).chain([(count, 0)]) {
        let (mut probes, others): (Vec<u32>, Vec<u32>) =
            rows[start..end].iter().partition(|&&row| row < random as u32);
        let added = others.len().min(added_max);
        strata.added_rows.extend((0..added).map(|at| others[(2 * at + 1) * others.len() / (2 * added)]));
        probes.extend((strata.shares.len() as u32..).take(added));
        strata.shares.resize(random + strata.added_rows.len(), 0.0);
        for &probe in &probes {
            strata.shares[probe as usize] = (end - start) as f32 / (count * probes.len()) as f32;
        }
        start = end;
    }
    strata
}

/// The first `count` rows, by ascending contrast among the first `references`.
fn rows_by_contrast(sample: &Points, frame: &Frame, count: usize, references: usize) -> Vec<u32> {
    let (mut rows, [near, far]) = (Vec::from_iter(0..count as u32), CONTRAST_RANKS);
    let (references, mut contrasts) = (frame.place_rows(sample, &rows[..references]), Vec::new());
    for chunk in rows.chunks(rows_at_a_time(sample.dim).min(1024)) {
        let (local, limits) = (frame.place_rows(sample, chunk), vec![f32::INFINITY; chunk.len()]);
        for (mut found, &row) in
            nearest(sample.dim, &local, &limits, &references, far + 1).into_iter().zip(chunk)
        {
            found.retain(|&(_, other)| other != row);
            let [near, far] = [near, far].map(|rank| found.get(rank - 1).map_or(0.0, |found| found.0));
            contrasts.push(if near > 0.0 { far / near } else { f32::INFINITY });
        }
    }
    rows.sort_by_key(|&row| contrasts[row as usize].to_bits());
    rows
}
