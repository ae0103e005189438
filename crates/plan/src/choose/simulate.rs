//! Simulates the exchange for the probes. Visits are real: the plan's own bounds, at the estimated radius.
//! Neighbours are made up, since no sample holds a point's true ones.

use kestrel_search::{Points, squared_distance};
use kestrel_task::JobSpec;
use libm::pow;
use rayon::prelude::*;

use crate::costs::Traffic;
use crate::estimate::terrain::Terrain;
use crate::partition::plan::Plan;
use crate::partition::visits::Walk;

/// Made-up neighbours reach out to this many times k.
const RANKS_MADE: f64 = 2.4;

/// Each probe's region, and its traffic with the others.
pub fn simulate(spec: &JobSpec, terrain: &Terrain, plan: &Plan) -> Vec<(u32, Traffic)> {
    let probes = Vec::from_iter(0..terrain.probes.len() as u32);
    let homes =
        plan.assign(&terrain.survey.sample.select(&probes)).into_iter().map(|cell| plan.region_of(cell));
    let probes: Vec<(usize, u32)> = homes.enumerate().collect();
    let chunks = probes.par_chunks(256).flat_map_iter(|probes| {
        let mut walk = Walk::new(plan, spec.dim);
        probes.iter().map(move |&(at, home)| (home, traffic_of(spec, terrain, plan, &mut walk, at, home)))
    });
    chunks.collect()
}

fn traffic_of(
    spec: &JobSpec,
    terrain: &Terrain,
    plan: &Plan,
    walk: &mut Walk,
    at: usize,
    home: u32,
) -> Traffic {
    let (probe, vector, group) = (&terrain.probes[at], terrain.survey.sample.vector(at), home..home + 1);
    if probe.radius == 0.0 || walk.reach(vector, probe.radius, &group).is_empty() {
        return Traffic::default();
    }
    let (around, ranks) = surround(spec, terrain, at);
    let regions = plan.assign(&around).into_iter().map(|cell| plan.region_of(cell));
    let abroad: Vec<(u32, f64)> = regions.zip(ranks).filter(|(region, _)| !group.contains(region)).collect();

    // At home the probe finds only the share of its neighbours that lie there, so its radius is larger.
    let thinning = (around.len() + 1) as f64 / (around.len() - abroad.len() + 1) as f64;
    let visits = walk.reach(vector, probe.radius * pow(thinning, 1.0 / probe.dimension), &group).len() as f64;
    let k = spec.list_length() as f64;
    let mut holders = Vec::from_iter(abroad.iter().filter(|near| near.1 <= k).map(|near| near.0));
    holders.sort_unstable();
    holders.dedup();
    let traffic = Traffic {
        open: 1.0,
        visits,
        visit_depth: (visits * probe.crowd).sqrt(),
        holders: holders.len() as f64,
        crossings: k * (1.0 - 1.0 / thinning),
    };
    traffic * probe.moved
}

/// A probe's made-up neighbours at full scale, and their ranks.
/// Its neighbours in the sample give the directions, to it and then to each other, and its radius and dimension the distances.
fn surround(spec: &JobSpec, terrain: &Terrain, at: usize) -> (Points, Vec<f64>) {
    let (sample, probe, k) = (&terrain.survey.sample, &terrain.probes[at], spec.list_length() as f64);
    let (centre, neighbours) = (sample.vector(at), &terrain.survey.neighbours[at]);
    let count = ((RANKS_MADE * k) as usize).clamp(2 * neighbours.len(), 10 * neighbours.len());
    let step = (RANKS_MADE * k / count as f64).max(1.0);
    let (mut around, mut ranks) = (Points::with_capacity(spec.dim, count), Vec::with_capacity(count));
    for index in 0..count {
        let neighbour = |index: usize| sample.vector(neighbours[index % neighbours.len()] as usize);
        let (from, to) = match index / neighbours.len() {
            0 => (centre, neighbour(index)),
            1 => (neighbour(index), centre),
            lap => (neighbour(index + lap), neighbour(index)),
        };
        let length = squared_distance(from, to).sqrt();
        // A prime stride keeps a direction and its mirror from having like ranks.
        let rank = step * ((index * 269 % count) as f64 + 0.5);
        if length > 0.0 {
            let stretch = probe.radius * pow(rank / k, 1.0 / probe.dimension) / length;
            let moved = |axis: usize| {
                f64::from(centre[axis]) + stretch * (f64::from(to[axis]) - f64::from(from[axis]))
            };
            around.coords.extend((0..spec.dim).map(|axis| (moved(axis) as f32).clamp(f32::MIN, f32::MAX)));
            around.ids.push(0);
            ranks.push(rank);
        }
    }
    (around, ranks)
}
