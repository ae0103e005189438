//! What the survey says about the data at full scale: each point's radius, and what it costs to search.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};

use kestrel_partition::{Knots, grouped, voronoi_biases};
use kestrel_search::{Points, squared_distance};
use kestrel_task::JobSpec;
use libm::{exp, log};

use super::probes::{Neighbourhood, Scanned, scan_stride, scanned_k};
use super::scan;
use super::survey::Survey;
use crate::costs;
use crate::stats::median;
use crate::tuning::{DISTRICT_PROBES, POISSON_LAG, SEARCHED_RADII, SLOPE_POINTS, rows_at_a_time};

/// A probe's neighbourhood among all the job's points.
#[derive(Clone, Debug)]
pub struct Probe {
    /// The distance to its k-th neighbour.
    pub radius: f64,
    pub is_repeat: bool,
    /// How many points lie near enough that a search cannot prune them.
    pub candidates: f64,
}

/// A distinct sampled vector, and the job's points that it stands for.
#[derive(Clone, Debug)]
pub struct Sampled {
    /// Those that reach a region.
    pub points: f64,
    /// The distinct vectors among them.
    pub searches: f64,
    /// How many sampled rows they are known from, which is more than one for a vector that is much repeated.
    pub rows: f64,
    pub seconds: f64,
    pub radius: f64,
    pub candidates: f64,
}

/// The weighted sample, and the probes from which its radii and costs come.
pub struct DensityModel {
    /// Of its sample, only the probes are left.
    pub survey: Survey,
    pub probes: Vec<Probe>,
    pub scanned: Scanned,
    /// The sample without its probes, and with each vector once.
    pub vectors: Points,
    /// The weights of those vectors.
    pub sample: Vec<Sampled>,
    pub dimension: f64,
    pub repeat_share: f64,
}

/// Distances from a probe, ascending, each with the number of the job's points that it stands for.
type RankedDistances = Vec<(f64, f64)>;

/// A vector as the key of a map. It is compared by value, since a hash can be made to collide.
#[derive(PartialEq)]
struct Key<'a>(&'a [f32]);

/// Vectors are finite.
impl Eq for Key<'_> {}

impl Hash for Key<'_> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for values in self.0.chunks(32) {
            // Adding zero turns −0.0 into 0.0.
            let mut bits = [0; 32];
            bits.iter_mut().zip(values).for_each(|(bits, value)| *bits = (value + 0.0).to_bits());
            bits[..values.len()].hash(hasher);
        }
    }
}

impl DensityModel {
    /// The points that reach a region: all but the excess of repeats.
    pub fn points(&self) -> f64 {
        self.sample.iter().map(|sampled| sampled.points).sum()
    }

    pub fn new(spec: &JobSpec, mut survey: Survey, scanned: Scanned) -> Self {
        let (sample, random) = (&survey.sample, survey.random_probes);
        let key = |row| Key(sample.vector(row));
        let mut firsts: HashMap<Key, (u32, f64)> = HashMap::with_capacity(sample.len());
        for row in survey.probes..sample.len() {
            firsts.entry(key(row)).or_insert((row as u32, 0.0)).1 += 1.0;
        }
        let mass = spec.points as f64 / (sample.len() - survey.probes).max(1) as f64;
        let moved = |others: f64| {
            (f64::from(spec.point_shards()) * (spec.k + 1) as f64 / (1.0 + others * mass)).min(1.0)
        };

        let ranked: Vec<RankedDistances> = (0..survey.probes)
            .map(|at| ranked_distances(spec, &survey, at, &scanned.neighbourhoods[at]))
            .collect();
        let slopes: Vec<Option<f64>> = ranked.iter().map(|ranked| slope(ranked)).collect();
        let typical =
            median(slopes[..random].iter().flatten().copied()).unwrap_or(1.0).max(1.0 / (spec.dim as f64));
        let mut probes: Vec<Probe> = Vec::from_iter((0..survey.probes).map(|at| {
            let slope =
                slopes[at].map_or(typical, |slope| 0.6 * slope + 0.4 * typical).max(1.0 / spec.dim as f64);
            let listed = scanned.neighbourhoods[at].distances.get(scanned_k(spec) - 1).copied();
            Probe {
                radius: listed.unwrap_or_else(|| radius(&ranked[at], spec.list_length() as f64, slope)),
                is_repeat: ranked[at].first().is_some_and(|near| near.0 == 0.0),
                candidates: 0.0,
            }
        }));
        count_candidates(spec, &survey, &ranked, &mut probes);

        let mut distinct: Vec<(u32, f64)> = firsts.into_values().collect();
        distinct.sort_unstable_by_key(|first| first.0);
        let rows: Vec<u32> = distinct.iter().map(|first| first.0).collect();
        let weighted = distinct.iter().zip(interpolate(&survey, &probes[..random], &rows)).map(
            |(&(_, copies), (radius, candidates))| {
                let points = copies * mass * moved(copies - 1.0);
                let searches = if copies > 1.0 { 1.0 } else { mass };
                let seconds =
                    points * costs::home_seconds(spec) + searches * costs::search_seconds(spec, candidates);
                Sampled { points, searches, rows: (points / mass).max(1.0), seconds, radius, candidates }
            },
        );
        let (vectors, weights) = (sample.select(&rows), weighted.collect());
        survey.sample = sample.select(&Vec::from_iter(0..survey.probes as u32));
        // The queries that a knot answers go nowhere.
        let k = spec.list_length();
        let answered =
            Knots::new(&scanned.knots, k).and_then(|knots| knots.answer(&survey.sample.coords, k, &|| false));
        answered
            .iter()
            .flat_map(|answered| &answered.rows)
            .for_each(|&(probe, _)| survey.shares[probe] = 0.0);
        Self {
            vectors,
            sample: weights,
            dimension: if slopes[..random].iter().any(Option::is_some) { 1.0 / typical } else { 0.0 },
            repeat_share: probes[..random].iter().filter(|probe| probe.is_repeat).count() as f64
                / random.max(1) as f64,
            survey,
            probes,
            scanned,
        }
    }
}

/// What the scan found within its limit, and the sample beyond that.
fn ranked_distances(
    spec: &JobSpec,
    survey: &Survey,
    probe: usize,
    listed: &Neighbourhood,
) -> RankedDistances {
    let distance =
        |&row: &u32| squared_distance(survey.sample.vector(probe), survey.sample.vector(row as usize)).sqrt();
    let beyond =
        survey.neighbours[probe].iter().map(distance).filter(|&distance| listed.ends_before(distance));
    let listed = listed.distances.iter().map(|&distance| (distance, scan_stride(spec) as f64));
    listed.chain(beyond.map(|distance| (distance, survey.pool_mass(spec)))).collect()
}

/// The nearest few observations that are not repeats of the probe, as logarithms of distance and of rank.
fn near_logs(ranked: &[(f64, f64)], count: usize) -> impl Iterator<Item = (f64, f64)> {
    let ranks = ranked.iter().scan(0.0, |rank, &(distance, mass)| {
        *rank += mass;
        Some((distance, *rank - POISSON_LAG * mass))
    });
    ranks.filter(|near| near.0 > 0.0).take(count).map(|(distance, rank)| (log(distance), log(rank)))
}

/// How fast distance grows with rank, on logarithmic axes: one over the intrinsic dimension (Hill's estimator).
fn slope(ranked: &[(f64, f64)]) -> Option<f64> {
    let logs: Vec<(f64, f64)> = near_logs(ranked, SLOPE_POINTS).collect();
    let last = *logs.last().filter(|_| logs.len() > 2)?;
    let rises = logs.iter().fold((0.0, 0.0), |sum, near| (sum.0 + last.0 - near.0, sum.1 + last.1 - near.1));
    Some((rises.0 / rises.1).min(1.0))
}

/// The distance within which `rank` points lie, extrapolated for a probe that has no list.
fn radius(ranked: &[(f64, f64)], rank: f64, slope: f64) -> f64 {
    let repeats: f64 = ranked.iter().take_while(|near| near.0 == 0.0).map(|near| near.1).sum();
    let logs: Vec<(f64, f64)> = near_logs(ranked, usize::MAX).collect();
    if repeats >= rank || logs.is_empty() {
        return 0.0;
    }
    // Each of the four observations nearest that rank gives an estimate.
    let first =
        logs.partition_point(|near| near.1 < log(rank)).saturating_sub(2).min(logs.len().saturating_sub(4));
    let mut estimates: Vec<f64> =
        logs[first..].iter().take(4).map(|near| near.0 + slope * (log(rank) - near.1)).collect();
    // One that is far beyond the first lies across a gap, and says nothing of this side.
    let most = estimates[0] + 1.0;
    estimates.retain(|&estimate| estimate <= most);
    exp(estimates.iter().sum::<f64>() / estimates.len() as f64)
}

/// A search costs what it cannot prune: about the points within a few radii.
fn count_candidates(spec: &JobSpec, survey: &Survey, ranked: &[RankedDistances], probes: &mut [Probe]) {
    let reaches: Vec<f64> = probes.iter().map(|probe| SEARCHED_RADII * probe.radius).collect();
    let wide: Vec<u32> = (0..probes.len() as u32)
        .filter(|&at| ranked[at as usize].last().is_some_and(|last| last.0 < reaches[at as usize]))
        .collect();
    let pool = survey.pool().start..survey.pool().end.min(survey.probes + 4096);
    let limits: Vec<f32> = wide
        .iter()
        .map(|&at| (reaches[at as usize] * survey.frame.scale) as f32)
        .map(|reach| reach * reach)
        .collect();
    let counts =
        scan::count(&survey.frame.place_columns(&survey.sample, &wide), &limits, &survey.local(pool.clone()));
    let mut totals: Vec<f64> = (ranked.iter().zip(&reaches))
        .map(|(ranked, &reach)| ranked.iter().take_while(|near| near.0 < reach).map(|near| near.1).sum())
        .collect();
    for (&at, count) in wide.iter().zip(counts) {
        totals[at as usize] =
            totals[at as usize].max(f64::from(count) * spec.points as f64 / pool.len() as f64);
    }
    probes
        .iter_mut()
        .zip(totals)
        .for_each(|(probe, candidates)| probe.candidates = candidates.max(spec.k as f64));
}

/// The radius and candidates at each of these rows: those of its two nearest probes, if they are near.
fn interpolate(survey: &Survey, probes: &[Probe], rows: &[u32]) -> Vec<(f64, f64)> {
    let sample = &survey.sample;
    let searching: Vec<u32> =
        (0..probes.len() as u32).filter(|&at| probes[at as usize].radius > 0.0).collect();
    let typical = |value: fn(&Probe) -> f64| {
        median(searching.iter().map(|&at| value(&probes[at as usize]))).unwrap_or(0.0)
    };
    let typical = (typical(|probe| probe.radius), typical(|probe| probe.candidates));
    if searching.is_empty() {
        return vec![typical; rows.len()];
    }
    let square =
        |probe: u32, row: u32| squared_distance(sample.vector(probe as usize), sample.vector(row as usize));
    let ranges: Vec<f64> =
        (0..).zip(&survey.neighbours).map(|(at, near)| 3.0 * square(at, near[near.len() - 1])).collect();
    let blend = |(near, &row): ([u32; 2], &u32)| {
        let near = near.map(|at| (square(at, row) <= ranges[at as usize]).then(|| &probes[at as usize]));
        match near {
            [Some(a), Some(b)] => ((a.radius * b.radius).sqrt(), (a.candidates * b.candidates).sqrt()),
            [Some(only), None] | [None, Some(only)] => (only.radius, only.candidates),
            [None, None] => typical,
        }
    };
    near_pairs(survey, &searching, rows).into_iter().zip(rows).map(blend).collect()
}

/// Two probes near each row: the nearest of those that share its district. Trying them all took half of a large plan's time.
fn near_pairs(survey: &Survey, probes: &[u32], rows: &[u32]) -> Vec<[u32; 2]> {
    let Survey { sample, frame, .. } = survey;
    let top_two = |rows: &[u32], among: &[u32]| {
        let pivots = frame.place_rows(sample, among);
        let biases = voronoi_biases(sample.dim, &pivots);
        let rank = |rows| frame.place_columns(sample, rows).top_two_among(&pivots, &biases);
        Vec::from_iter(rows.chunks(rows_at_a_time(sample.dim)).flat_map(rank))
    };
    let capitals = &probes[..probes.len().div_ceil(DISTRICT_PROBES)];
    let districts = |rows: &[u32]| {
        grouped(capitals.len(), top_two(rows, capitals).into_iter().map(|top| top.first).zip(0..rows.len()))
    };
    let mut pairs = vec![[0; 2]; rows.len()];
    for ((members, locals), &capital) in districts(rows).into_iter().zip(districts(probes)).zip(capitals) {
        let mut among = Vec::from_iter(locals.into_iter().map(|at| probes[at]));
        // Rounding can put a capital in another's district.
        among.extend(among.is_empty().then_some(capital));
        for (top, &at) in
            top_two(&Vec::from_iter(members.iter().map(|&at| rows[at])), &among).iter().zip(&members)
        {
            pairs[at] = [top.first, top.second].map(|rank| among[rank as usize]);
        }
    }
    pairs
}
