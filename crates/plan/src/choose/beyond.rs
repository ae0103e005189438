//! What a probe's ball holds beyond the end of its list, as the sample tells it.
//!
//! A list has about 6k points. A ball can hold far more: a region may have few of them at home, and all of a cluster
//! may be about equally far from an outlier. Every region with points in the ball then tells up to k of them.

use std::collections::BTreeMap;

use kestrel_search::squared_distance;

use super::count::Abroad;
use crate::estimate::density::DensityModel;
use crate::tuning::{MEASURED_ROWS_MAX, POISSON_LAG};

/// Some of the job's points that lie at one distance from a probe.
#[derive(Clone, Copy)]
pub struct Seen {
    pub distance: f64,
    pub region: u32,
    pub points: f64,
}

/// The sampled rows of these `regions` that lie beyond the probe's list, nearest first. `members` has each region's rows.
pub fn sampled_beyond(
    density: &DensityModel,
    members: &[Vec<usize>],
    probe: usize,
    regions: &[u32],
) -> Vec<Seen> {
    let (vector, listed) = (density.survey.sample.vector(probe), &density.scanned.neighbourhoods[probe]);
    let mut seen = Vec::new();
    for &region in regions {
        let rows = &members[region as usize];
        let taken = rows.len().min(MEASURED_ROWS_MAX.div_ceil(regions.len()));
        // The rows are scattered. Copied first, they are fetched together, and not each after the last one's sum.
        let vectors = density.vectors.select(&Vec::from_iter(rows[..taken].iter().map(|&row| row as u32)));
        seen.extend(rows.iter().zip(vectors.coords.chunks_exact(vectors.dim)).map(|(&row, other)| Seen {
            distance: squared_distance(vector, other).sqrt(),
            region,
            points: density.sample[row].points * rows.len() as f64 / taken as f64,
        }));
    }
    seen.retain(|seen| seen.distance > 0.0 && listed.ends_before(seen.distance));
    seen.sort_by_key(|seen| seen.distance.to_bits());
    seen
}

/// The distance within which `wanted` points lie, given that `listed` lie within `limit`, and what the sample has `beyond` it.
/// It is interpolated on logarithmic axes. `None` if there are not so many.
pub fn radius_holding(wanted: f64, listed: f64, limit: f64, beyond: &[Seen]) -> Option<f64> {
    let mut total = listed;
    let last = beyond.iter().find(|seen| {
        total += seen.points;
        total >= wanted
    })?;
    let rise = |rank: f64| libm::log((rank + 0.5) / (listed + 0.5));
    let way = (rise(wanted) / rise(total - POISSON_LAG * last.points)).clamp(0.0, 1.0);
    Some(if limit > 0.0 { limit * libm::pow(last.distance / limit, way) } else { last.distance })
}

/// For each region with points within `radius`: the nearest one's distance, and how many it would tell. `seen` must ascend.
fn told_by_region(seen: &[Seen], radius: f64, k: f64) -> BTreeMap<u32, (f64, f64)> {
    let mut told = BTreeMap::new();
    for seen in seen.iter().take_while(|seen| seen.distance <= radius) {
        let (_, points) = told.entry(seen.region).or_insert((seen.distance, 0.0));
        *points = k.min(*points + seen.points);
    }
    told
}

/// The regions but `home` that have points within `radius`.
pub fn holders_within(seen: &[Seen], home: u32, radius: f64) -> Vec<u32> {
    told_by_region(seen, radius, 0.0).into_keys().filter(|&region| region != home).collect()
}

/// What those regions would tell.
pub fn told_within(seen: &[Seen], home: u32, radius: f64, k: f64) -> Abroad {
    let mut told = told_by_region(seen, radius, k);
    told.remove(&home);
    Abroad { points: told.values().map(|told| told.1).sum(), regions: told.len() as f64 }
}

/// The share of those distances that would equal one of another region, at a relative `precision`.
/// A region's are taken to be spread over the gap between its nearest and another region's.
pub fn tie_share(seen: &[Seen], radius: f64, k: f64, precision: f64) -> f64 {
    let mut told = Vec::from_iter(told_by_region(seen, radius, k).into_values());
    told.sort_by_key(|told| told.0.to_bits());
    let share = |pair: &[(f64, f64)]| {
        let [(near, points), (far, _)] = [pair[0], pair[1]];
        (points * near * precision / (far - near)).min(1.0)
    };
    told.windows(2).map(share).sum::<f64>() / told.len().saturating_sub(1).max(1) as f64
}
