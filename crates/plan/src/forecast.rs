//! What a plan will cost, found by playing the rounds for each probe.

use kestrel_search::Points;
use kestrel_task::{Forecast, JobSpec};
use libm::pow;
use rayon::prelude::*;

use crate::bundles::deal_longest_first;
use crate::costs;
use crate::draft::Draft;
use crate::plan::Plan;
use crate::stats::grouped;
use crate::terrain::Terrain;
use crate::visits::Walk;

/// A sketch reaches this much farther than its point's radius.
const SKETCH_REACH: f64 = 1.04;
const PLAYED_PROBES_MAX: usize = 2048;

/// Lending is counted from the probe's own radius. But the points that borrow most have larger radii
/// than those that they borrow, and a refused sketch borrows twice. Measured: `journal/forecast.md`.
const LOAN_FACTOR: f64 = 1.27;
/// A region's few probes are pooled with this many average ones.
const PRIOR_PROBES: f64 = 6.0;

pub struct Outlook {
    pub forecast: Forecast,
    pub region_seconds: Vec<f64>,
    /// The part of replication that tiles cause by reading each other.
    pub tiling: f64,
    /// The share of all work that exists only because there are several regions.
    pub boundary_share: f64,
}

/// One probe's traffic, as counts of other regions.
struct Traffic {
    home: u32,
    visits: f64,
    /// Regions that borrow the probe.
    loans: f64,
    seconds: f64,
}

/// What one region holds and does.
#[derive(Clone, Default)]
struct Load {
    points: f64,
    /// Read from the other tiles of its group.
    tiled: f64,
    visits: f64,
    loans: f64,
    home_seconds: f64,
    boundary_seconds: f64,
}

pub fn forecast(spec: &JobSpec, terrain: &Terrain, draft: &Draft) -> Outlook {
    let (plan, count) = (&draft.plan, spec.points as f64);
    let cells = plan.assign(&terrain.vectors);
    let mut loads = home_loads(terrain, draft, &cells);
    let traffic = if loads.len() > 1 { play(spec, terrain, plan) } else { Vec::new() };
    let mean =
        |part: fn(&Traffic) -> f64| traffic.iter().map(part).sum::<f64>() / traffic.len().max(1) as f64;
    let (visits, loans, boundary) = (mean(|t| t.visits), mean(|t| t.loans), mean(|t| t.seconds));
    let probes = grouped(loads.len(), traffic.iter().map(|traffic| (traffic.home, traffic)));
    for (load, probes) in loads.iter_mut().zip(probes) {
        let pooled = |part: fn(&Traffic) -> f64, mean: f64| {
            (probes.iter().copied().map(part).sum::<f64>() + PRIOR_PROBES * mean)
                / (probes.len() as f64 + PRIOR_PROBES)
        };
        load.visits = load.points * pooled(|t| t.visits, visits);
        load.loans = load.points * pooled(|t| t.loans, loans);
        load.boundary_seconds = load.points * pooled(|t| t.seconds, boundary);
    }
    let each = |part: fn(&Load) -> f64| loads.iter().map(part);
    let (moved, tiled) = (each(|load| load.points).sum::<f64>(), each(|load| load.tiled).sum::<f64>());

    let packed = packed_bytes(spec, terrain, plan, &cells);
    let used = each(|load| load.points).filter(|&points| points > 0.0).count() as f64;
    let sections = (f64::from(spec.shards) * used).min(moved) + (2.0 * used * used).min(0.1 * count * visits);
    let scoring = if spec.scores.is_some() {
        costs::SCORING_BYTES * (0.6 * count * loans + tiled.min(moved * spec.k as f64))
    } else {
        0.0
    };
    let written = (moved + count * loans) * packed
        + count * (visits * costs::sketch_bytes(spec) + costs::ID_BYTES)
        + sections * costs::SECTION_BYTES
        + scoring;
    let kept = if loads.len() > 1 { moved * costs::point_bytes(spec) } else { 0.0 }
        + moved * visits.min(1.0) * (costs::point_bytes(spec) + costs::row_bytes(spec));
    let results = count * costs::row_bytes(spec) * if spec.workers > 1 { 2.0 } else { 1.0 };

    // Each round waits for its slowest worker.
    let makespan = |seconds: Vec<f64>| {
        deal_longest_first(&seconds, spec.workers as usize).1.into_iter().fold(0.0, f64::max)
    };
    let span = count * costs::route_seconds(spec) / f64::from(spec.workers.min(spec.shards).max(1))
        + makespan(
            each(|load| load.home_seconds).map(|seconds| seconds + costs::region_seconds(spec)).collect(),
        )
        + makespan(each(|load| load.boundary_seconds).collect());
    let region_seconds: Vec<f64> = each(|load| load.home_seconds + load.boundary_seconds).collect();
    let memory = |load: &Load| {
        costs::task_bytes(spec, load.points, load.visits, load.loans + load.tiled.min(load.points))
    };
    let input_bytes = spec.input_bytes().max(1) as f64;
    Outlook {
        forecast: Forecast {
            regions: plan.regions(),
            replication: (written + tiled * packed) / input_bytes,
            seconds: costs::fixed_seconds(spec) + span / f64::from(spec.worker_threads.max(1)),
            task_memory_bytes: loads.iter().map(memory).fold(0.0, f64::max) as u64,
            disk_bytes: (written + kept + results) as u64,
        },
        tiling: tiled * packed / input_bytes,
        boundary_share: count * boundary / region_seconds.iter().sum::<f64>().max(f64::MIN_POSITIVE),
        region_seconds,
    }
}

fn home_loads(terrain: &Terrain, Draft { plan, seconds }: &Draft, cells: &[u32]) -> Vec<Load> {
    let mut loads = vec![Load::default(); plan.regions() as usize];
    for ((&cell, site), seconds) in cells.iter().zip(&terrain.sites).zip(seconds) {
        let load = &mut loads[plan.region_of(cell) as usize];
        (load.points, load.home_seconds) = (load.points + site.points, load.home_seconds + seconds);
    }
    // A hash deals more evenly than the sample shows.
    for group in plan.tile_groups() {
        let tiles = &mut loads[group.start as usize..group.end as usize];
        let mean = |part: fn(&Load) -> f64| tiles.iter().map(part).sum::<f64>() / group.len() as f64;
        let (points, home_seconds) = (mean(|tile| tile.points), mean(|tile| tile.home_seconds));
        tiles.fill(Load {
            points,
            home_seconds,
            tiled: points * (group.len() - 1) as f64,
            ..Load::default()
        });
    }
    loads
}

/// The bytes of one packed point with its id, from packing sampled points as a shard would.
fn packed_bytes(spec: &JobSpec, terrain: &Terrain, plan: &Plan, cells: &[u32]) -> f64 {
    if spec.stays_in_place(plan.regions()) {
        return costs::point_bytes(spec);
    }
    let message = (spec.points / u64::from(spec.shards.max(1)) / u64::from(plan.regions())).clamp(1, 1024);
    let rows = grouped(plan.regions() as usize, cells.iter().map(|&cell| plan.region_of(cell)).zip(0usize..));
    let (mut bytes, mut weight) = (0.0, 0.0);
    for mut rows in rows.into_iter().step_by(plan.regions() as usize / 32 + 1).filter(|rows| !rows.is_empty())
    {
        let share = rows.len() as f64;
        rows.truncate(message as usize);
        rows.sort_by_key(|&row| cells[row]);
        let packed = kestrel_codec::pack(spec.dim, rows.iter().map(|&row| terrain.vectors.vector(row)));
        bytes += share * packed.len() as f64 / rows.len() as f64;
        weight += share;
    }
    if weight > 0.0 { 8.0 + bytes / weight } else { costs::point_bytes(spec) }
}

fn play(spec: &JobSpec, terrain: &Terrain, plan: &Plan) -> Vec<Traffic> {
    let probes: Vec<usize> = (0..terrain.probes.len().min(PLAYED_PROBES_MAX)).collect();
    let chunks = probes.par_chunks(256).map(|probes| {
        let mut points = Points::with_capacity(spec.dim, 0);
        let ranks: Vec<Vec<f64>> =
            probes.iter().map(|&probe| surround(spec, terrain, probe, &mut points)).collect();
        let regions: Vec<u32> = plan.assign(&points).iter().map(|&cell| plan.region_of(cell)).collect();
        let (mut walk, mut regions) = (Walk::new(plan, spec.dim), &regions[..]);
        let mut traffic = Vec::new();
        for (&at, ranks) in probes.iter().zip(ranks) {
            let (home, around) = regions
                .split_off(..=ranks.len())
                .and_then(<[u32]>::split_first)
                .expect("one region for each point");
            let (probe, group) = (&terrain.probes[at], plan.tile_group(*home));
            // At home the probe finds only the share of its neighbours that lie there.
            let inside = around.iter().filter(|region| group.contains(region)).count();
            let thinning = (around.len() + 1) as f64 / (inside + 1) as f64;
            let radius = probe.radius * pow(thinning, 1.0 / probe.dimension);
            let reached = spec.list_length() as f64 * thinning * pow(SKETCH_REACH, probe.dimension);
            let near =
                around.iter().zip(ranks).filter(|(region, rank)| *rank <= reached && !group.contains(region));
            let mut borrowers: Vec<u32> = near.map(|(&region, _)| region).collect();
            borrowers.sort_unstable();
            borrowers.dedup();
            let visits = if radius > 0.0 {
                walk.reach(terrain.survey.sample.vector(at), radius, &group).len()
            } else {
                0
            };
            let (visits, loans) =
                (visits as f64 * probe.moved, LOAN_FACTOR * borrowers.len() as f64 * probe.moved);
            let seconds = costs::boundary_seconds(spec, probe.crowd, visits);
            traffic.push(Traffic { home: *home, visits, loans, seconds });
        }
        traffic
    });
    chunks.flatten_iter().collect()
}

/// Appends the probe and a made-up full-scale neighbourhood, and returns the ranks of those neighbours.
/// The sample's neighbours give the directions, both ways, and the probe's radius and dimension the distances.
fn surround(spec: &JobSpec, terrain: &Terrain, at: usize, points: &mut Points) -> Vec<f64> {
    let (sample, probe) = (&terrain.survey.sample, &terrain.probes[at]);
    let (centre, neighbours) = (sample.vector(at), &terrain.survey.neighbours[at]);
    points.push(0, centre);
    let count = if probe.radius > 0.0 { 2 * neighbours.len() } else { 0 };
    let step = (2.4 * spec.list_length() as f64 / count as f64).max(1.0);
    let mut ranks = Vec::new();
    for index in 0..count {
        let toward = sample.vector(neighbours[index / 2] as usize);
        let length = kestrel_search::squared_distance(centre, toward).sqrt();
        // A stride coprime to the count keeps a direction and its mirror from having the same rank.
        let rank = step * ((index * 29 % count) as f64 + 0.5);
        if length > 0.0 {
            let distance = probe.radius * pow(rank / spec.list_length() as f64, 1.0 / probe.dimension);
            let stretch = if index % 2 == 0 { distance / length } else { -distance / length };
            let moved = centre
                .iter()
                .zip(toward)
                .map(|(&from, &to)| f64::from(from) + stretch * (f64::from(to) - f64::from(from)));
            points.coords.extend(moved.map(|value| (value as f32).clamp(f32::MIN, f32::MAX)));
            points.ids.push(0);
            ranks.push(rank);
        }
    }
    ranks
}
