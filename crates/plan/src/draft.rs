//! A plan for one number of regions: weigh the sample, grow a tree over it, and deal its cells to regions.

use crate::bundles::{deal_longest_first, taper};
use crate::costs;
use crate::grow::{Tree, grow};
use crate::plan::{Child, Plan};
use crate::terrain::Terrain;

#[derive(Clone, Copy)]
pub struct Request {
    pub regions: u32,
    /// How many points a region should hold at most.
    pub region_points: f64,
    /// The most tiles for one blob, unless memory needs more.
    pub tiles_max: u32,
    /// With this, the number of regions is only a guide, and the last are made small to suit so many workers.
    pub taper_for: Option<u32>,
    pub polish: bool,
}

pub struct Draft {
    pub plan: Plan,
    /// The work of each site at home.
    pub seconds: Vec<f64>,
}

/// Regions carry equal work, as nearly as the data's shape allows.
pub fn draft(terrain: &Terrain, request: &Request) -> Draft {
    let mut seconds: Vec<f64> = terrain.sites.iter().map(|site| site.seconds).collect();
    let mut tree = grow(terrain, request, &loads(terrain, request, &seconds));
    if !tree.blobs.is_empty() {
        // Now that the blobs are known, so is their cost. One that may not have all the tiles that
        // its work deserves leaves more regions for the rest.
        let sum = |seconds: &[f64], rows: &[u32]| rows.iter().map(|&row| seconds[row as usize]).sum::<f64>();
        for blob in &tree.blobs {
            let each = costs::blob_seconds(terrain.vectors.dim, blob.points);
            blob.rows
                .iter()
                .for_each(|&row| seconds[row as usize] = each * terrain.sites[row as usize].points);
        }
        let (regions, total) = (f64::from(request.regions), seconds.iter().sum::<f64>());
        let works: Vec<f64> = tree.blobs.iter().map(|blob| sum(&seconds, &blob.rows)).collect();
        let tiles: Vec<f64> =
            works.iter().map(|work| (regions * work / total).min(request.tiles_max.into())).collect();
        let unit = (total - works.iter().sum::<f64>()) / (regions - tiles.iter().sum::<f64>());
        let mut weights = seconds.clone();
        for ((blob, work), tiles) in tree.blobs.iter().zip(works).zip(tiles).filter(|_| unit > 1e-6 * total) {
            blob.rows.iter().for_each(|&row| weights[row as usize] *= (unit * tiles / work).min(1.0));
        }
        tree = grow(terrain, request, &loads(terrain, request, &weights));
    }
    Draft { plan: deal(tree, request), seconds }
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
    let loads: Vec<f64> = tree.bundles.iter().map(|bundle| bundle.load).collect();
    let bins = match request.taper_for {
        Some(workers) => taper(&loads, workers),
        None => deal_longest_first(&loads, (request.regions - taken) as usize).0,
    };
    for (bundle, bin) in tree.bundles.iter().zip(bins) {
        bundle.cells.iter().for_each(|&cell| cell_regions[cell as usize] = taken + bin);
    }
    let regions = cell_regions.iter().max().map_or(1, |last| last + 1);
    Plan { nodes: tree.nodes, cell_regions, regions }
}
