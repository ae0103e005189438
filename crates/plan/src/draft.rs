//! Grows a plan for one number of regions: along gaps first, then with balanced pivots.

use kestrel_search::Points;

use crate::balance::Cloud;
use crate::diagram::{Diagram, voronoi_biases};
use crate::frame::Frame;
use crate::gaps::find_clusters;
use crate::plan::{Child, Node, Plan};
use crate::stats::grouped;

/// Loads are in regions' worth. A cell up to this heavy is left whole.
const LOAD_MAX: f64 = 1.15;
const PARTS_MAX: usize = 512;
const DEPTH_MAX: usize = 24;

/// Cells that are to share a region.
#[derive(Clone, Debug)]
struct Bundle {
    cells: Vec<u32>,
    load: f64,
}

struct Grower<'a> {
    sample: &'a Points,
    loads: Vec<f64>,
    nodes: Vec<Node>,
    cells: u32,
}

/// A plan whose regions carry equal shares of the sample's `weights`, as nearly as its shape allows.
pub fn draft(sample: &Points, weights: &[f64], regions: u32) -> Plan {
    let unit = weights.iter().sum::<f64>() / f64::from(regions);
    let loads = weights.iter().map(|weight| weight / unit).collect();
    let mut grower = Grower { sample, loads, nodes: Vec::new(), cells: 0 };
    let (root, mut bundles) = grower.grow((0..sample.len() as u32).collect(), 0);
    if grower.nodes.is_empty() {
        grower.nodes.push(Node { diagram: None, children: vec![root] });
    }
    bundles.sort_by(|a, b| b.load.total_cmp(&a.load));
    let mut filled = vec![0.0f64; bundles.len().min(regions as usize)];
    let mut cell_regions = vec![0; grower.cells as usize];
    for bundle in bundles {
        let emptiest = (0..filled.len()).min_by(|&a, &b| filled[a].total_cmp(&filled[b])).unwrap_or(0);
        filled[emptiest] += bundle.load;
        bundle.cells.iter().for_each(|&cell| cell_regions[cell as usize] = emptiest as u32);
    }
    Plan { nodes: grower.nodes, cell_regions, regions }
}

impl Grower<'_> {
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
        let dim = self.sample.dim;
        let frame = Frame::around(self.sample, &rows);
        let local = frame.place_rows(self.sample, &rows);
        let (pivots, biases, clean) = match find_clusters(dim, &local) {
            Some(clusters) => {
                let biases = voronoi_biases(dim, &clusters.pivots);
                (clusters.pivots, biases, clusters.clean)
            }
            None => {
                let (pivots, biases) =
                    Cloud { dim, local: &local, loads: &loads }.split(&targets(load, rows.len()));
                (pivots, biases, false)
            }
        };
        let diagram = Diagram::new(frame, pivots, &biases);
        let count = rows.len();
        let parts = grouped(diagram.len(), diagram.choose(self.sample, &rows).into_iter().zip(rows));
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
