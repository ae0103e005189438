//! A plan for one number of regions: weigh the sample, grow a tree over it, and deal its cells to regions.

use kestrel_partition::{Child, Plan};
use kestrel_search::Cancelled;
use kestrel_task::{Exchange, JobSpec};

use super::bundles::{deal_longest_first, taper};
use super::grow::{CloudCut, Seams, Tree, Weights, grow};
use crate::costs::{self, RemoteWork};
use crate::estimate::density::DensityModel;
use crate::tuning::bundles::LOAD_MAX;
use crate::tuning::{HALF_TRUSTED_PROBES, PROBE_TRUST_MAX, WORKER_SHARE_MAX};

#[derive(Clone, Copy)]
pub struct Request {
    pub regions: u32,
    /// How many points a region should hold at most.
    pub region_points: f64,
    /// With this, the number of regions is only a guide, and the last are made small to suit so many workers.
    pub taper_for: Option<u32>,
    /// Whether regions are sized by their work in all rounds, and not just at home.
    pub small_pieces: bool,
    /// The cores of all workers together, which wait while the plan is made.
    pub cores: u32,
    /// A cloud of more regions than this is cut in two levels.
    pub diagram_parts_max: usize,
    /// The share of the work after the home search that is charged to a region's own crossings. The rest goes by its points.
    pub crossing_work_share: f64,
}

impl Request {
    /// Cutting a cluster opens its points, and every later round then waits for them. So with small
    /// regions to fill in at the end, it is better left whole if one worker can finish it in time.
    pub fn may_stay_whole(&self, load: f64, points: f64) -> bool {
        let in_time = |workers| load <= WORKER_SHARE_MAX * f64::from(self.regions) / f64::from(workers);
        load <= LOAD_MAX || points <= self.region_points && self.taper_for.is_some_and(in_time)
    }
}

#[derive(Clone)]
pub struct Draft {
    pub plan: Plan,
    /// The region of each sampled point.
    pub homes: Vec<u32>,
    /// The work of each sampled point at home.
    pub seconds: Vec<f64>,
    /// A guess at each sampled point's remote queries, from the cuts that it lies in.
    pub remote_queries: Vec<f64>,
    /// Where the descent counted crossings: the later work of each sampled point, over the mean of its cloud's.
    pub later_factors: Vec<Option<f32>>,
}

/// Where a plan's cuts would be and what they would cost, which is known for a small share of the work of making them.
pub struct Outline {
    /// The work of each sampled point at home, and after that.
    pub seconds: Vec<f64>,
    later_seconds: Vec<f64>,
    /// Whether one connected cloud holds most of the work.
    pub is_connected: bool,
}

impl Outline {
    pub fn new(
        spec: &JobSpec,
        density: &DensityModel,
        request: &Request,
        seams: &mut Seams,
        cancelled: Cancelled,
    ) -> Self {
        let mut seconds = Vec::from_iter(density.sample.iter().map(|sampled| sampled.seconds));
        let weights = Weights { loads: loads(density, request, &seconds), later_seconds: Vec::new() };
        let cuts = grow(density, request, seams, &weights, cancelled).cuts;
        level_clouds(density, &cuts, &mut seconds);
        let half = 0.5 * seconds.iter().sum::<f64>();
        let mut later_seconds = later_seconds(spec, density, request, &cuts, &seconds);
        level_clouds(density, &cuts, &mut later_seconds);
        Self { later_seconds, is_connected: cuts.iter().any(|cut| sum(&seconds, &cut.rows) > half), seconds }
    }

    /// The share of all work that the cuts would cause.
    pub fn boundary_share(&self) -> f64 {
        let later: f64 = self.later_seconds.iter().sum();
        later / (later + self.seconds.iter().sum::<f64>()).max(f64::MIN_POSITIVE)
    }
}

/// Regions carry equal work, as nearly as the data's shape allows. The outline must be that of the same request.
pub fn draft(
    density: &DensityModel,
    request: &Request,
    Outline { seconds, later_seconds, is_connected }: Outline,
    seams: &mut Seams,
    cancelled: Cancelled,
) -> Draft {
    let loads = match request.small_pieces || is_connected {
        true => {
            loads(density, request, &Vec::from_iter(seconds.iter().zip(&later_seconds).map(|(a, b)| a + b)))
        }
        false => loads(density, request, &seconds),
    };
    let mut tree = grow(density, request, seams, &Weights { loads, later_seconds }, cancelled);
    let mut remote_queries = vec![0.0; seconds.len()];
    for cut in &tree.cuts {
        let each = costs::cut_remote_queries(cut.reach, cut.parts as f64);
        cut.rows.iter().for_each(|&row| remote_queries[row as usize] += each);
    }
    let later_factors = std::mem::take(&mut tree.later_factors);
    let (plan, homes) = deal(tree, request);
    Draft { plan, homes, seconds, remote_queries, later_factors }
}

fn sum(values: &[f64], rows: &[u32]) -> f64 {
    rows.iter().map(|&row| values[row as usize]).sum()
}

/// Draws the cost of each point of a cut cloud towards their mean. Its probes differ more by chance than its parts do.
fn level_clouds(density: &DensityModel, cuts: &[CloudCut], seconds: &mut [f64]) {
    let points = |row: u32| density.sample[row as usize].points;
    for CloudCut { rows, .. } in cuts {
        let probes = (rows.len() * density.survey.random_probes) as f64 / density.sample.len() as f64;
        let trust = PROBE_TRUST_MAX * probes / (probes + HALF_TRUSTED_PROBES);
        let each = sum(seconds, rows) / rows.iter().copied().map(points).sum::<f64>();
        for &row in rows {
            seconds[row as usize] = trust * seconds[row as usize] + (1.0 - trust) * each * points(row);
        }
    }
}

/// Each sampled point's work after the home search. The pieces of a dense cluster owe more then than at home, and that
/// part is tied to their node and repeated if it is lost, so they must be smaller than other regions.
fn later_seconds(
    spec: &JobSpec,
    density: &DensityModel,
    request: &Request,
    cuts: &[CloudCut],
    home: &[f64],
) -> Vec<f64> {
    let mut later = vec![0.0; home.len()];
    // The more work there is, the larger a region and the fewer the cuts. That settles quickly.
    for _ in 0..3 {
        let unit = home.iter().chain(&later).sum::<f64>() / f64::from(request.regions);
        for CloudCut { rows, reach, .. } in cuts {
            let points = rows.iter().map(|&row| density.sample[row as usize].points).sum();
            let parts = ((sum(home, rows) + sum(&later, rows)) / unit).max(2.0);
            let is_whole =
                request.may_stay_whole(sum(home, rows) / unit, points) && points <= request.region_points;
            let remote_queries = if is_whole { 0.0 } else { costs::cut_remote_queries(*reach, parts) };
            for &row in rows {
                let sampled = &density.sample[row as usize];
                later[row as usize] = sampled.points
                    * RemoteWork::guess(sampled.candidates, remote_queries).seconds(spec, Exchange::Sketch);
            }
        }
    }
    later
}

/// Each sampled point's share of a region's work or of a region's memory, whichever is larger.
/// The work of a region is what makes the loads add up to the number of regions.
fn loads(density: &DensityModel, request: &Request, seconds: &[f64]) -> Vec<f64> {
    let regions = f64::from(request.regions);
    let points: f64 = density.sample.iter().map(|sampled| sampled.points).sum();
    let footprint = 1.0 / request.region_points.max(points / regions);
    let loads = |rate: f64| {
        density
            .sample
            .iter()
            .zip(seconds)
            .map(move |(sampled, seconds)| (seconds * rate).max(sampled.points * footprint))
    };
    let (mut low, mut high) = (0.0f64, regions / seconds.iter().sum::<f64>());
    for _ in 0..18 {
        let rate = low.midpoint(high);
        *(if loads(rate).sum::<f64>() > regions { &mut high } else { &mut low }) = rate;
    }
    loads(low).collect()
}

/// Deals the bundles to regions, and numbers the cells so that each region's heaviest comes first.
/// Also returns each sampled point's region.
fn deal(mut tree: Tree, request: &Request) -> (Plan, Vec<u32>) {
    let (bundles, bins) = match request.taper_for {
        Some(workers) => {
            let regions = taper(tree.bundles, workers);
            let bins = (0..regions.len() as u32).collect();
            (regions, bins)
        }
        None => {
            let loads = Vec::from_iter(tree.bundles.iter().map(|bundle| bundle.load));
            (tree.bundles, deal_longest_first(&loads, request.regions as usize).0)
        }
    };
    let regions = bins.iter().max().map_or(1, |last| last + 1);
    let (mut homes, mut principals) = (vec![0; tree.cells as usize], vec![(0, -1.0); regions as usize]);
    for (bundle, bin) in bundles.iter().zip(bins) {
        for &(cell, load) in &bundle.cells {
            homes[cell as usize] = bin;
            if load > principals[bin as usize].1 {
                principals[bin as usize] = (cell, load);
            }
        }
    }
    for (overflow_cell, host) in tree.overflow_cells {
        homes[overflow_cell as usize] = homes[host as usize];
    }
    let mut order = Vec::from_iter(0..tree.cells);
    order.sort_by_key(|&cell| principals[homes[cell as usize] as usize].0 != cell);
    let mut numbers = vec![0; order.len()];
    (0..).zip(&order).for_each(|(number, &cell)| numbers[cell as usize] = number);
    for child in tree.nodes.iter_mut().flat_map(|node| &mut node.children) {
        if let Child::Cell(cell) = child {
            *cell = numbers[*cell as usize];
        }
    }
    let plan = Plan {
        nodes: tree.nodes,
        cell_regions: order.iter().map(|&cell| homes[cell as usize]).collect(),
        regions,
        cuts: Vec::new(),
        without_support: Vec::new(),
        query_parts: Vec::new(),
    };
    (plan, tree.row_cells.iter().map(|&cell| homes[cell as usize]).collect())
}
