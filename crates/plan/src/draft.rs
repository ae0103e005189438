//! Grows a plan for one number of regions: along gaps first, then with balanced pivots.

use crate::balance::Cloud;
use crate::diagram::{Diagram, voronoi_biases};
use crate::frame::Frame;
use crate::gaps::find_clusters;
use crate::plan::{Child, Node, Plan};
use crate::stats::{deal_longest_first, grouped, median};
use crate::terrain::Terrain;

/// Loads are in regions' worth. A cell up to this heavy is left whole.
const LOAD_MAX: f64 = 1.15;
const PARTS_MAX: usize = 512;
const DEPTH_MAX: usize = 24;
/// When radii are this many times a cloud's greatest standard deviation, nearly every ball crosses any cut.
const BLOB_RADIUS: f64 = 1.9;
const BLOB_SITES_MIN: usize = 32;

/// Cells that are to share a region.
#[derive(Clone, Debug)]
struct Bundle {
    cells: Vec<u32>,
    load: f64,
}

pub struct Request {
    pub regions: u32,
    /// The most tiles for one blob, unless memory needs more.
    pub tiles_max: u32,
    /// How many points a region should hold at most.
    pub region_points: f64,
}

/// Sites that no bound can tell apart, and the node that will deal them to tiles.
struct Blob {
    node: usize,
    rows: Vec<u32>,
}

/// A plan whose regions carry equal work, as nearly as the data's shape allows.
pub fn draft(terrain: &Terrain, request: &Request) -> Plan {
    let all = || (0..terrain.sites.len() as u32).collect();
    let mut seconds: Vec<f64> = terrain.sites.iter().map(|site| site.seconds).collect();
    let mut grower = Grower::new(terrain, request, &seconds);
    let (mut root, mut bundles) = grower.grow(all(), 0);
    // A blob that may not have all the tiles that its work deserves leaves more regions for the rest.
    let wanted = |blob: &Blob| grower.load(&blob.rows);
    let allowed = |blob: &Blob| grower.tiles(blob, request) as f64;
    let spare = f64::from(request.regions) - grower.blobs.iter().map(allowed).sum::<f64>();
    let rest = f64::from(request.regions) - grower.blobs.iter().map(wanted).sum::<f64>();
    if spare > 1.2 * rest && rest > 0.5 {
        for blob in &grower.blobs {
            let discount = allowed(blob) / wanted(blob) * rest / spare;
            blob.rows.iter().for_each(|&row| seconds[row as usize] *= discount);
        }
        grower = Grower::new(terrain, request, &seconds);
        (root, bundles) = grower.grow(all(), 0);
    }
    if grower.nodes.is_empty() {
        grower.nodes.push(Node { diagram: None, children: vec![root] });
    }
    grower.finish(&bundles, request)
}

struct Grower<'a> {
    terrain: &'a Terrain,
    /// Each site's share of a region.
    loads: Vec<f64>,
    nodes: Vec<Node>,
    cells: u32,
    blobs: Vec<Blob>,
}

impl<'a> Grower<'a> {
    /// A site's load is its share of a region's work or of a region's memory, whichever is larger.
    /// The work of a region is then what makes the loads add up to the number of regions.
    fn new(terrain: &'a Terrain, request: &Request, seconds: &[f64]) -> Self {
        let regions = f64::from(request.regions);
        let points: f64 = terrain.sites.iter().map(|site| site.points).sum();
        let room = request.region_points.max(points / regions);
        let loads = |rate: f64| {
            terrain
                .sites
                .iter()
                .zip(seconds)
                .map(move |(site, seconds)| (seconds * rate).max(site.points / room))
        };
        let (mut low, mut high) = (0.0, regions / seconds.iter().sum::<f64>());
        for _ in 0..10 {
            let rate = 0.5 * (low + high);
            *(if loads(rate).sum::<f64>() > regions { &mut high } else { &mut low }) = rate;
        }
        Self { terrain, loads: loads(low).collect(), nodes: Vec::new(), cells: 0, blobs: Vec::new() }
    }

    fn load(&self, rows: &[u32]) -> f64 {
        rows.iter().map(|&row| self.loads[row as usize]).sum()
    }

    fn tiles(&self, blob: &Blob, request: &Request) -> u32 {
        let points: f64 = blob.rows.iter().map(|&row| self.terrain.sites[row as usize].points).sum();
        let needed = (points / request.region_points).ceil() as u32;
        (self.load(&blob.rows).round() as u32).min(request.tiles_max).max(needed).max(1)
    }

    /// Gives the first regions to tiles, and deals the bundles to the others.
    fn finish(mut self, bundles: &[Bundle], request: &Request) -> Plan {
        let mut cell_regions = vec![0; self.cells as usize];
        let mut taken = 0;
        for (at, blob) in self.blobs.iter().enumerate() {
            let reserved = (self.blobs.len() - at - 1) as u32 + u32::from(!bundles.is_empty());
            let tiles = self.tiles(blob, request).min(request.regions - taken - reserved);
            let first = cell_regions.len() as u32;
            self.nodes[blob.node].children = (first..first + tiles).map(Child::Cell).collect();
            cell_regions.extend(taken..taken + tiles);
            taken += tiles;
        }
        let loads: Vec<f64> = bundles.iter().map(|bundle| bundle.load).collect();
        for (bundle, bin) in
            bundles.iter().zip(deal_longest_first(&loads, (request.regions - taken) as usize).0)
        {
            bundle.cells.iter().for_each(|&cell| cell_regions[cell as usize] = taken + bin);
        }
        Plan { nodes: self.nodes, cell_regions, regions: request.regions }
    }

    fn leaf(&mut self, load: f64) -> (Child, Vec<Bundle>) {
        self.cells += 1;
        (Child::Cell(self.cells - 1), vec![Bundle { cells: vec![self.cells - 1], load }])
    }

    fn grow(&mut self, rows: Vec<u32>, depth: usize) -> (Child, Vec<Bundle>) {
        let loads: Vec<f64> = rows.iter().map(|&row| self.loads[row as usize]).collect();
        let load: f64 = loads.iter().sum();
        if load <= LOAD_MAX || rows.len() < 2 || depth == DEPTH_MAX {
            return self.leaf(load);
        }
        let dim = self.terrain.vectors.dim;
        let frame = Frame::around(&self.terrain.vectors, &rows);
        let local = frame.place_rows(&self.terrain.vectors, &rows);
        let (pivots, biases, clean) = match find_clusters(dim, &local) {
            Some(clusters) => {
                let biases = voronoi_biases(dim, &clusters.pivots);
                (clusters.pivots, biases, clusters.clean)
            }
            None => {
                let cloud = Cloud { dim, local: &local, loads: &loads };
                let radius =
                    median(rows.iter().map(|&row| self.terrain.sites[row as usize].radius)).unwrap_or(0.0);
                if radius * frame.scale > BLOB_RADIUS * cloud.spread() && rows.len() >= BLOB_SITES_MIN {
                    self.blobs.push(Blob { node: self.nodes.len(), rows });
                    self.nodes.push(Node { diagram: None, children: Vec::new() });
                    return (Child::Node(self.nodes.len() as u32 - 1), Vec::new());
                }
                let (pivots, biases) = cloud.split(&targets(load, rows.len()));
                (pivots, biases, false)
            }
        };
        let diagram = Diagram::new(frame, pivots, &biases);
        let count = rows.len();
        let parts =
            grouped(diagram.len(), diagram.choose(&self.terrain.vectors, &rows).into_iter().zip(rows));
        if parts.iter().any(|part| part.len() == count) {
            return self.leaf(load);
        }

        let index = self.nodes.len();
        self.nodes.push(Node { diagram: None, children: Vec::new() });
        let (mut bundles, mut places) = (Vec::new(), Vec::new());
        for (pivot, part) in parts.into_iter().enumerate() {
            let (child, grown) = self.grow(part, depth + 1);
            self.nodes[index].children.push(child);
            grown.iter().for_each(|_| places.extend_from_slice(diagram.pivot(pivot)));
            bundles.extend(grown);
        }
        self.nodes[index].diagram = Some(diagram);
        (Child::Node(index as u32), if clean { bundles } else { gather(dim, &bundles, &places) })
    }
}

/// The loads of the parts of a connected cloud: whole regions, and a remainder if it cannot be spread over them.
fn targets(load: f64, rows: usize) -> Vec<f64> {
    let whole = load.round().max(1.0) as usize;
    if whole > PARTS_MAX.min(rows) {
        let parts = whole.isqrt().clamp(2, rows);
        let share = |part| ((part + 1) * whole / parts - part * whole / parts) as f64 / whole as f64;
        return (0..parts).map(|part| load * share(part)).collect();
    }
    if (0.9..1.08).contains(&(load / whole as f64)) {
        return vec![load / whole as f64; whole];
    }
    let mut targets = vec![1.0; load as usize];
    targets.push(load.fract());
    targets
}

/// Merges light bundles that lie near each other into full ones, and at most a few remainders.
fn gather(dim: usize, bundles: &[Bundle], places: &[f32]) -> Vec<Bundle> {
    let loads: Vec<f64> = bundles.iter().map(|bundle| bundle.load).collect();
    let cloud = Cloud { dim, local: places, loads: &loads };
    let (full, light): (Vec<u32>, Vec<u32>) =
        (0..loads.len() as u32).partition(|&at| loads[at as usize] > 0.85);
    let mut gathered: Vec<Bundle> = full.iter().map(|&at| bundles[at as usize].clone()).collect();
    let mut pending = vec![light];
    while let Some(mut members) = pending.pop() {
        let load: f64 = members.iter().map(|&at| loads[at as usize]).sum();
        if load <= LOAD_MAX {
            let cells: Vec<u32> =
                members.iter().flat_map(|&at| &bundles[at as usize].cells).copied().collect();
            gathered.extend((!cells.is_empty()).then_some(Bundle { cells, load }));
            continue;
        }
        cloud.sort_lengthwise(&mut members);
        let mut room = (load.ceil() / 2.0).floor() + 0.02;
        let (left, right) = members.iter().partition(|&&at| {
            let fits = loads[at as usize] <= room && room > 0.04;
            room -= if fits { loads[at as usize] } else { 0.0 };
            fits
        });
        pending.extend([left, right]);
    }
    gathered
}
