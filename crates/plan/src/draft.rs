//! A plan for one number of regions: weigh the sample, grow a tree over it, and deal its cells to regions.

use kestrel_task::{Exchange, JobSpec};

use crate::bundles::{LOAD_MAX, deal_longest_first, taper};
use crate::costs;
use crate::grow::{Blob, Cut, Seams, Tree, grow};
use crate::plan::{Child, Plan};
use crate::terrain::Terrain;

/// Of one worker's work. A cluster may cost twice its forecast, and its worker has another region queued.
const WORKER_SHARE_MAX: f64 = 0.35;
/// The share of the differences among a cloud's probes that is real, and how many probes show half of that.
const PROBE_TRUST_MAX: f64 = 0.45;
const HALF_TRUSTED_PROBES: f64 = 256.0;

#[derive(Clone, Copy)]
pub struct Request {
    pub regions: u32,
    /// How many points a region should hold at most.
    pub region_points: f64,
    /// The most tiles for one blob, unless memory needs more.
    pub tiles_max: u32,
    /// With this, the number of regions is only a guide, and the last are made small to suit so many workers.
    pub taper_for: Option<u32>,
    /// Whether regions are sized by their work in all rounds, and not just at home.
    pub small_pieces: bool,
    pub polish: bool,
}

impl Request {
    /// Cutting a cluster opens its points, and every later round then waits for them. So with small
    /// regions to fill in at the end, it is better left whole if one worker can finish it in time.
    pub fn may_stay_whole(&self, load: f64, points: f64) -> bool {
        let in_time = |workers| load <= WORKER_SHARE_MAX * f64::from(self.regions) / f64::from(workers);
        load <= LOAD_MAX || points <= self.region_points && self.taper_for.is_some_and(in_time)
    }
}

pub struct Draft {
    pub plan: Plan,
    /// The work of each site at home.
    pub seconds: Vec<f64>,
    /// A guess at each site's visits, from the cuts that it lies in.
    pub visits: Vec<f64>,
}

/// Regions carry equal work, as nearly as the data's shape allows. A first tree shows where the blobs
/// and the cuts are, and so what they cost; a second allows for that.
pub fn draft(spec: &JobSpec, terrain: &Terrain, request: &Request, seams: &mut Seams) -> Draft {
    let home = Vec::from_iter(terrain.sites.iter().map(|site| site.seconds));
    let mut tree = grow(terrain, request, seams, &loads(terrain, request, &home));
    let mut seconds = home.clone();
    level_clouds(terrain, &tree.cuts, &mut seconds);
    for blob in &tree.blobs {
        let each = costs::blob_seconds(spec.dim, blob.points);
        blob.rows.iter().for_each(|&row| seconds[row as usize] = each * terrain.sites[row as usize].points);
    }
    let mut weights = match request.small_pieces {
        true => with_cuts(spec, terrain, request, &tree.cuts, &seconds),
        false => seconds.clone(),
    };
    cap_blobs(request, &tree.blobs, &mut weights);
    if weights != home {
        tree = grow(terrain, request, seams, &loads(terrain, request, &weights));
    }
    let mut visits = vec![0.0; home.len()];
    for cut in &tree.cuts {
        cut.rows
            .iter()
            .for_each(|&row| visits[row as usize] += costs::cut_visits(cut.reach, cut.parts as f64));
    }
    Draft { plan: deal(tree, request), seconds, visits }
}

fn sum(values: &[f64], rows: &[u32]) -> f64 {
    rows.iter().map(|&row| values[row as usize]).sum()
}

/// Draws the cost of each point of a cut cloud towards their mean. Its probes differ more by chance than its parts do.
fn level_clouds(terrain: &Terrain, cuts: &[Cut], seconds: &mut [f64]) {
    let points = |row: u32| terrain.sites[row as usize].points;
    for Cut { rows, .. } in cuts {
        let probes = (rows.len() * terrain.probes.len()) as f64 / terrain.sites.len() as f64;
        let trust = PROBE_TRUST_MAX * probes / (probes + HALF_TRUSTED_PROBES);
        let each = sum(seconds, rows) / rows.iter().copied().map(points).sum::<f64>();
        for &row in rows {
            seconds[row as usize] = trust * seconds[row as usize] + (1.0 - trust) * each * points(row);
        }
    }
}

/// Each site's work in all rounds. The pieces of a dense cluster owe more after `home` than in it, and that
/// part is tied to their node and repeated if it is lost, so they must be smaller than other regions.
fn with_cuts(spec: &JobSpec, terrain: &Terrain, request: &Request, cuts: &[Cut], home: &[f64]) -> Vec<f64> {
    let mut work = home.to_vec();
    // The more work there is, the larger a region and the fewer the cuts. That settles quickly.
    for _ in 0..3 {
        let unit = work.iter().sum::<f64>() / f64::from(request.regions);
        let last = std::mem::replace(&mut work, home.to_vec());
        // Backwards, so that a whole cloud's charge replaces those of its parts.
        for Cut { rows, reach, .. } in cuts.iter().rev() {
            let points = rows.iter().map(|&row| terrain.sites[row as usize].points).sum();
            if !request.may_stay_whole(sum(home, rows) / unit, points) {
                let visits = costs::cut_visits(*reach, (sum(&last, rows) / unit).max(2.0));
                for &row in rows {
                    let site = &terrain.sites[row as usize];
                    let later = site.points * costs::boundary_seconds(spec, site.crowd, visits);
                    work[row as usize] = home[row as usize] + costs::later_share(Exchange::Direct) * later;
                }
            }
        }
    }
    work
}

/// A blob that may not have all the tiles that its work deserves leaves more regions for the rest.
fn cap_blobs(request: &Request, blobs: &[Blob], weights: &mut [f64]) {
    let (regions, total) = (f64::from(request.regions), weights.iter().sum::<f64>());
    let works: Vec<f64> = blobs.iter().map(|blob| sum(weights, &blob.rows)).collect();
    let tiles: Vec<f64> =
        works.iter().map(|work| (regions * work / total).min(request.tiles_max.into())).collect();
    let unit = (total - works.iter().sum::<f64>()) / (regions - tiles.iter().sum::<f64>());
    for ((blob, work), tiles) in blobs.iter().zip(works).zip(tiles).filter(|_| unit > 1e-6 * total) {
        blob.rows.iter().for_each(|&row| weights[row as usize] *= (unit * tiles / work).min(1.0));
    }
}

/// Each site's share of a region's work or of a region's memory, whichever is larger.
/// The work of a region is what makes the loads add up to the number of regions.
fn loads(terrain: &Terrain, request: &Request, seconds: &[f64]) -> Vec<f64> {
    let regions = f64::from(request.regions);
    let points: f64 = terrain.sites.iter().map(|site| site.points).sum();
    let footprint = 1.0 / request.region_points.max(points / regions);
    let loads = |rate: f64| {
        terrain
            .sites
            .iter()
            .zip(seconds)
            .map(move |(site, seconds)| (seconds * rate).max(site.points * footprint))
    };
    let (mut low, mut high) = (0.0f64, regions / seconds.iter().sum::<f64>());
    for _ in 0..10 {
        let rate = low.midpoint(high);
        *(if loads(rate).sum::<f64>() > regions { &mut high } else { &mut low }) = rate;
    }
    loads(low).collect()
}

/// Gives the first regions to tiles, and the others to the bundles.
fn deal(mut tree: Tree, request: &Request) -> Plan {
    let mut cell_regions = vec![0; tree.cells as usize];
    let mut taken = 0;
    for (at, blob) in tree.blobs.iter().enumerate() {
        let needed = (blob.points / request.region_points).ceil() as u32;
        let reserved = (tree.blobs.len() - at - 1) as u32 + u32::from(!tree.bundles.is_empty());
        let tiles = (blob.load.round() as u32)
            .min(request.tiles_max)
            .max(needed)
            .clamp(1, request.regions - taken - reserved);
        let first = cell_regions.len() as u32;
        tree.nodes[blob.node].children = (first..first + tiles).map(Child::Cell).collect();
        cell_regions.extend(taken..taken + tiles);
        taken += tiles;
    }
    let (bundles, bins) = match request.taper_for {
        Some(workers) => {
            let regions = taper(tree.bundles, workers);
            let bins = (0..regions.len() as u32).collect();
            (regions, bins)
        }
        None => {
            let loads = Vec::from_iter(tree.bundles.iter().map(|bundle| bundle.load));
            (tree.bundles, deal_longest_first(&loads, (request.regions - taken) as usize).0)
        }
    };
    for (bundle, bin) in bundles.iter().zip(bins) {
        bundle.cells.iter().for_each(|&(cell, _)| cell_regions[cell as usize] = taken + bin);
    }
    for (lodger, host) in tree.lodgers {
        cell_regions[lodger as usize] = cell_regions[host as usize];
    }
    let regions = cell_regions.iter().max().map_or(1, |last| last + 1);
    Plan { nodes: tree.nodes, cell_regions, regions }
}
