//! What a plan will cost: in bytes exchanged, time, memory and disk.

use kestrel_task::{Exchange, Forecast, JobSpec};

use crate::bundles::deal_longest_first;
use crate::costs;
use crate::draft::Draft;
use crate::plan::Plan;
use crate::play::{Traffic, play};
use crate::stats::grouped;
use crate::terrain::Terrain;

/// A region's few probes are pooled with this many that behave as the draft guessed.
const PRIOR_PROBES: f64 = 12.0;
/// Even whole clusters have outliers, and neighbours that the sample missed.
const STRAY_VISITS: f64 = 0.06;

pub struct Outlook {
    pub forecast: Forecast,
    /// For each region.
    pub home_seconds: Vec<f64>,
    pub later_seconds: Vec<f64>,
    /// The points of the region that needs the most memory.
    pub peak_points: f64,
    /// The part of replication that tiles cause by reading each other.
    pub tiling: f64,
    /// The share of all work that exists only because there are several regions.
    pub boundary_share: f64,
}

/// What one region holds and does.
#[derive(Clone, Default)]
struct Load {
    points: f64,
    /// Read from the other tiles of its group.
    tiled: f64,
    /// From the draft's cuts. They matter only against other regions'.
    guessed_visits: f64,
    guessed_seconds: f64,
    visits: f64,
    distances: f64,
    loans: f64,
    home_seconds: f64,
    boundary_seconds: f64,
}

/// The outlooks of the frugal exchange and of the direct one.
pub fn forecast(spec: &JobSpec, terrain: &Terrain, draft: &Draft) -> [Outlook; 2] {
    let plan = &draft.plan;
    let cells = plan.assign(&terrain.vectors);
    let mut loads = home_loads(spec, terrain, draft, &cells);
    if loads.len() > 1 {
        add_traffic(&mut loads, &play(spec, terrain, plan), spec.points as f64);
    }
    let packed = packed_bytes(spec, terrain, plan, &cells, |_| true);
    let tiling = loads.iter().map(|load| load.tiled).sum::<f64>()
        * packed_bytes(spec, terrain, plan, &cells, |region| loads[region as usize].tiled > 0.0);
    [Exchange::Sketch, Exchange::Direct].map(|exchange| outlook(spec, &loads, exchange, packed, tiling))
}

/// `packed` is the bytes of one packed point, and `tiling` all that tiles read from each other.
fn outlook(spec: &JobSpec, loads: &[Load], exchange: Exchange, packed: f64, tiling: f64) -> Outlook {
    let (count, total) = (spec.points as f64, |part: fn(&Load) -> f64| loads.iter().map(part).sum::<f64>());
    let (moved, tiled) = (total(|load| load.points), total(|load| load.tiled));
    let (visits, loans) = (total(|load| load.visits), total(|load| load.loans));
    let exchanged = |load: &Load| match exchange {
        Exchange::Sketch => costs::frugal_bytes(spec, packed, load.visits, load.distances, load.loans),
        Exchange::Direct => costs::direct_bytes(spec, packed, load.visits, load.distances, load.loans),
    };
    let used = total(|load| load.points.min(1.0));
    // Two regions that meet at all exchange four letters, and a thousand visits or so.
    let sections = (f64::from(spec.shards) * used).min(moved) + 4.0 * (used * used).min(visits / 1000.0);
    let scored = if spec.scores.is_some() { loans + tiled.min(moved * spec.k as f64) } else { 0.0 };
    let written = moved * packed
        + loads.iter().map(exchanged).sum::<f64>()
        + count * costs::id_check_bytes(spec)
        + sections * costs::SECTION_BYTES
        + scored * costs::SCORING_BYTES;
    let indexed = if loads.len() > 1 { moved * costs::point_bytes(spec) } else { 0.0 };
    let open = moved.min(visits) * (costs::point_bytes(spec) + costs::row_bytes(spec));
    let results = count * costs::row_bytes(spec) * if spec.workers > 1 { 2.0 } else { 1.0 };

    let memory = |load: &Load| {
        let borrowed = load.loans + load.tiled.min(load.points);
        costs::task_bytes(spec, load.points, load.visits, borrowed) + costs::MAIL_COPIES * exchanged(load)
    };
    let peak = loads.iter().max_by(|a, b| memory(a).total_cmp(&memory(b))).expect("there is a region");
    let later = |load: &Load| {
        costs::later_share(exchange) * load.boundary_seconds + costs::BYTE_SECONDS * exchanged(load)
    };
    let home_seconds = Vec::from_iter(loads.iter().map(|load| load.home_seconds));
    let later_seconds = Vec::from_iter(loads.iter().map(later));
    let (input_bytes, all_later) = (spec.input_bytes().max(1) as f64, later_seconds.iter().sum::<f64>());
    Outlook {
        forecast: Forecast {
            regions: loads.len() as u32,
            parts: spec.parts.unwrap_or(1),
            exchange,
            replication: (written + tiling) / input_bytes,
            seconds: seconds(spec, &home_seconds, &later_seconds),
            task_memory_bytes: memory(peak) as u64,
            disk_bytes: (written + indexed + open + results) as u64,
        },
        peak_points: peak.points,
        tiling: tiling / input_bytes,
        boundary_share: all_later / (all_later + total(|load| load.home_seconds)).max(f64::MIN_POSITIVE),
        home_seconds,
        later_seconds,
    }
}

/// Each round waits for its slowest worker.
fn seconds(spec: &JobSpec, home: &[f64], later: &[f64]) -> f64 {
    let makespan = |seconds: &[f64]| {
        deal_longest_first(seconds, spec.workers as usize).1.into_iter().fold(0.0, f64::max)
    };
    let routing =
        spec.points as f64 * costs::route_seconds(spec) / f64::from(spec.workers.min(spec.shards).max(1));
    let home = makespan(&Vec::from_iter(home.iter().map(|seconds| seconds + costs::region_seconds(spec))));
    costs::fixed_seconds(spec) + (routing + home + makespan(later)) / f64::from(spec.worker_threads.max(1))
}

/// The probes together give the job's totals. Each region's share of them comes from its own probes,
/// of which a large job has only one or two, and from the draft's guess.
fn add_traffic(loads: &mut [Load], traffic: &[Traffic], points: f64) {
    let by_region = grouped(loads.len(), traffic.iter().map(|probe| (probe.home, probe)));
    let mut share_out =
        |part: fn(&Traffic) -> f64, guess: fn(&Load) -> f64, field: fn(&mut Load) -> &mut f64| {
            let mean = traffic.iter().map(part).sum::<f64>() / traffic.len().max(1) as f64;
            let guess_scale = mean * points / loads.iter().map(guess).sum::<f64>().max(f64::MIN_POSITIVE);
            let share = |(load, probes): (&Load, &Vec<&Traffic>)| {
                let pooled = load.points * probes.iter().copied().map(part).sum::<f64>()
                    + PRIOR_PROBES * guess_scale * guess(load);
                pooled / (probes.len() as f64 + PRIOR_PROBES)
            };
            let shares: Vec<f64> = loads.iter().zip(&by_region).map(share).collect();
            let scale = mean * points / shares.iter().sum::<f64>().max(f64::MIN_POSITIVE);
            loads.iter_mut().zip(shares).for_each(|(load, share)| *field(load) = share * scale);
        };
    share_out(|probe| probe.visits, |load| load.guessed_visits, |load| &mut load.visits);
    share_out(|probe| probe.distances, |load| load.guessed_visits, |load| &mut load.distances);
    share_out(|probe| probe.loans, |load| load.guessed_visits, |load| &mut load.loans);
    share_out(|probe| probe.seconds, |load| load.guessed_seconds, |load| &mut load.boundary_seconds);
}

fn home_loads(
    spec: &JobSpec,
    terrain: &Terrain,
    Draft { plan, seconds, visits }: &Draft,
    cells: &[u32],
) -> Vec<Load> {
    let mut loads = vec![Load::default(); plan.regions() as usize];
    for (((&cell, site), seconds), visits) in cells.iter().zip(&terrain.sites).zip(seconds).zip(visits) {
        let load = &mut loads[plan.region_of(cell) as usize];
        (load.points, load.home_seconds) = (load.points + site.points, load.home_seconds + seconds);
        load.guessed_visits += site.points * (visits + STRAY_VISITS);
        load.guessed_seconds +=
            site.points * costs::boundary_seconds(spec, site.crowd, visits + STRAY_VISITS);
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
            guessed_visits: mean(|tile| tile.guessed_visits),
            guessed_seconds: mean(|tile| tile.guessed_seconds),
            ..Load::default()
        });
    }
    loads
}

/// The bytes of one packed point of these regions, with its id, from packing sampled points as a shard would.
fn packed_bytes(
    spec: &JobSpec,
    terrain: &Terrain,
    plan: &Plan,
    cells: &[u32],
    among: impl Fn(u32) -> bool,
) -> f64 {
    if spec.stays_in_place(plan.regions()) {
        return costs::point_bytes(spec);
    }
    let message = (spec.points / u64::from(spec.shards.max(1)) / u64::from(plan.regions())).clamp(1, 1024);
    let homes = cells.iter().map(|&cell| plan.region_of(cell)).zip(0usize..).filter(|home| among(home.0));
    let mut regions = grouped(plan.regions() as usize, homes);
    regions.retain(|rows| !rows.is_empty());
    let (mut bytes, mut weight, step) = (0.0, 0.0, regions.len() / 48 + 1);
    for mut rows in regions.into_iter().step_by(step) {
        let share = rows.len() as f64;
        rows.truncate(message as usize);
        let packed = kestrel_codec::pack(spec.dim, rows.iter().map(|&row| terrain.vectors.vector(row)));
        bytes += share * (packed.len() as f64 / rows.len() as f64 + costs::sorted_id_bytes(message as usize));
        weight += share;
    }
    if weight > 0.0 { bytes / weight } else { costs::point_bytes(spec) }
}
