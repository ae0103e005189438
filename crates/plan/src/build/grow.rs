//! Cuts the sample until every cell is light enough: along gaps first, then with balanced pivots.
//!
//! A *load* is measured in regions: a cell of load 1 fills one.

use std::collections::HashMap;

use kestrel_search::Points;
use xxhash_rust::xxh3::xxh3_64;

use super::balance::{Cloud, EXCESS_MAX, Pivots};
use super::bundles::{Bundle, gather};
use super::draft::Request;
use super::gaps::{Clusters, ROWS_MAX, find_clusters};
use super::refine::{Goal, refine};
use super::spheres::{fence, find_knot, find_shell};
use crate::estimate::density::DensityModel;
use crate::partition::diagram::Diagram;
use crate::partition::plan::{Child, Node, Rule, grouped};
use crate::partition::sphere::Sphere;
use crate::stats::{frame_around, median};
use crate::{costs, tuning};

const DEPTH_MAX: usize = 64;
/// Fewer say too little about how far a cluster extends.
const FENCED_ROWS_MIN: usize = 64;
/// The rows searched for a knot of a twelfth of a cloud, and for a dense core of a two-hundredth.
const KNOT_ROWS: usize = 256;
const CORE_ROWS: usize = 4096;

/// What each sampled point weighs.
pub struct Weights {
    /// Its share of a region's work or of a region's memory, whichever is larger.
    pub loads: Vec<f64>,
    /// Its forecast work after the home search, in seconds. Empty for a tree that only shows where the cuts would be.
    pub later_seconds: Vec<f64>,
}

/// Walls through a connected cloud, whose points near them will be open.
pub struct Cut {
    pub rows: Vec<u32>,
    /// A typical radius, over the cloud's greatest standard deviation.
    pub reach: f64,
    pub parts: usize,
}

#[derive(Default)]
pub struct Tree {
    pub nodes: Vec<Node>,
    pub cells: u32,
    pub bundles: Vec<Bundle>,
    /// Each comes before those of its parts.
    pub cuts: Vec<Cut>,
    /// The cell outside each fence, and the cell whose region it joins.
    pub lodgers: Vec<(u32, u32)>,
}

/// Knots and gaps, by the hash of the rows that they part. They do not depend on loads, so all drafts share them.
#[derive(Default)]
pub struct Seams {
    large: HashMap<u64, Option<Parting>>,
    cores: HashMap<u64, Option<Parting>>,
}

struct Grower<'a> {
    density: &'a DensityModel,
    request: &'a Request,
    seams: &'a mut Seams,
    weights: &'a Weights,
    is_fenced: bool,
    tree: Tree,
}

#[derive(Clone)]
struct Parting {
    rule: Rule,
    parts: Vec<Vec<u32>>,
    /// Whether the walls are so free that the parts need not stay neighbours.
    clean: bool,
    /// For each part that is known to make a region by itself, its load.
    settled: Vec<Option<f64>>,
}

pub fn grow(density: &DensityModel, request: &Request, seams: &mut Seams, weights: &Weights) -> Tree {
    let mut grower = Grower { density, request, seams, weights, is_fenced: false, tree: Tree::default() };
    let (root, bundles) = grower.grow((0..weights.loads.len() as u32).collect(), 0);
    if grower.tree.nodes.is_empty() {
        grower.tree.nodes.push(Node { rule: Rule::Whole, children: vec![root] });
    }
    Tree { bundles, ..grower.tree }
}

impl Grower<'_> {
    fn leaf(&mut self, load: f64) -> (Child, Vec<Bundle>) {
        let cell = self.tree.cells;
        self.tree.cells += 1;
        (Child::Cell(cell), vec![Bundle::of(cell, load)])
    }

    fn new_node(&mut self) -> usize {
        self.tree.nodes.push(Node { rule: Rule::Whole, children: Vec::new() });
        self.tree.nodes.len() - 1
    }

    /// The load and the points of these rows.
    fn weigh(&self, rows: &[u32]) -> (f64, f64) {
        let points = rows.iter().map(|&row| self.density.sample[row as usize].points).sum();
        (rows.iter().map(|&row| self.weights.loads[row as usize]).sum(), points)
    }

    /// An outlier's ball crosses the bisectors of many far clusters, and would ask all their regions. Every
    /// region would then wait for any that is lost. So a cluster of several regions is put in a sphere, which
    /// such a ball seldom touches, and one of its regions takes whatever lies outside.
    fn grow_fenced(&mut self, rows: Vec<u32>, depth: usize) -> (Child, Vec<Bundle>) {
        let (load, points) = self.weigh(&rows);
        if self.request.may_stay_whole(load, points) || rows.len() < FENCED_ROWS_MIN {
            return self.grow(rows, depth);
        }
        let (at, sphere) = (self.new_node(), fence(&self.density.vectors, &rows));
        self.is_fenced = true;
        let (inside, bundles) = self.grow(rows, depth);
        self.is_fenced = false;
        // Among many cells an outlier finds near points, and the region has little else to do after `home`.
        let varied = bundles.iter().max_by_key(|bundle| bundle.cells.len());
        let host = varied.and_then(|bundle| bundle.cells.iter().max_by(|a, b| a.1.total_cmp(&b.1)));
        self.tree.lodgers.push((self.tree.cells, host.expect("a tree has a cell").0));
        self.tree.nodes[at] = Node { rule: Rule::Sphere(sphere), children: vec![inside, self.leaf(0.0).0] };
        (Child::Node(at as u32), bundles)
    }

    fn grow(&mut self, rows: Vec<u32>, depth: usize) -> (Child, Vec<Bundle>) {
        let (vectors, count, (load, points)) = (&self.density.vectors, rows.len(), self.weigh(&rows));
        if self.request.may_stay_whole(load, points) || count < 2 || depth == DEPTH_MAX {
            return self.leaf(load);
        }
        let parting = self.seam(&rows).or_else(|| self.core(&rows, load)).or_else(|| self.cut(&rows));
        let Some(Parting { rule, parts, clean, settled }) = parting else { return self.leaf(load) };
        let mut node = Node { rule, children: Vec::new() };
        if parts.iter().any(|part| part.len() == count) {
            return self.leaf(load);
        }

        let (at, mut bundles, mut places) = (self.new_node(), Vec::new(), Vec::new());
        for (part, rows) in parts.into_iter().enumerate() {
            let needs_fence = clean && !self.is_fenced && matches!(node.rule, Rule::Diagram(_));
            let (child, grown) = match settled.get(part) {
                Some(&Some(load)) => self.leaf(load),
                _ if needs_fence => self.grow_fenced(rows, depth + 1),
                _ => self.grow(rows, depth + 1),
            };
            node.children.push(child);
            if let Rule::Diagram(diagram) = &node.rule {
                grown.iter().for_each(|_| places.extend_from_slice(diagram.pivot(part)));
            }
            bundles.extend(grown);
        }
        self.tree.nodes[at] = node;
        (Child::Node(at as u32), if clean { bundles } else { gather(vectors.dim, &bundles, &places) })
    }

    /// Parts these rows around a knot, along gaps, or between scales, which costs next to nothing.
    fn seam(&mut self, rows: &[u32]) -> Option<Parting> {
        let vectors = &self.density.vectors;
        let along_gaps = || {
            let frame = frame_around(vectors, rows);
            let local = frame.place_rows(vectors, &rows[..rows.len().min(ROWS_MAX)]);
            let Clusters { pivots, biases, clean } = find_clusters(vectors.dim, &local)?;
            let rule = Rule::Diagram(Diagram::new(frame, &pivots, &biases));
            Some(Parting::new(rule, biases.len(), clean, vectors, rows))
        };
        let around = |sphere| Parting::around(sphere, vectors, rows);
        let find = || {
            let knot = find_knot(vectors, rows, KNOT_ROWS).map(around);
            knot.or_else(along_gaps).or_else(|| find_shell(vectors, rows).map(around))
        };
        self.seams.large.entry(xxh3_64(bytemuck::cast_slice(rows))).or_insert_with(find).clone()
    }

    /// Walls off a dense core that is a small share of a large cloud, but most of a region or more.
    fn core(&mut self, rows: &[u32], load: f64) -> Option<Parting> {
        if load < tuning::CORED_LOAD_MIN || rows.len() < 2 * CORE_ROWS {
            return None;
        }
        let vectors = &self.density.vectors;
        let find =
            || find_knot(vectors, rows, CORE_ROWS).map(|sphere| Parting::around(sphere, vectors, rows));
        let core = self.seams.cores.entry(xxh3_64(bytemuck::cast_slice(rows))).or_insert_with(find).clone();
        core.filter(|core| self.weigh(&core.parts[0]).0 >= tuning::CORE_LOAD_MIN)
    }

    /// Cuts a connected cloud with one diagram, or only notes that it would.
    fn cut(&mut self, rows: &[u32]) -> Option<Parting> {
        let DensityModel { vectors, sample, .. } = self.density;
        let loads = Vec::from_iter(rows.iter().map(|&row| self.weights.loads[row as usize]));
        let targets = self.targets(loads.iter().sum(), rows.len());
        let (frame, is_dry) = (frame_around(vectors, rows), self.weights.later_seconds.is_empty());
        let local =
            frame.place_rows(vectors, &rows[..rows.len().min(if is_dry { CORE_ROWS } else { usize::MAX })]);
        let cloud = Cloud { dim: vectors.dim, local: &local, loads: &loads[..local.len() / vectors.dim] };
        let radii =
            Vec::from_iter(rows.iter().map(|&row| (sample[row as usize].radius * frame.scale) as f32));
        // A sampled point's radius is borrowed from a probe, perhaps of another scale. The rows' own spacing cannot be so wrong.
        let radius = median(radii.iter().map(|&radius| radius.into())).unwrap_or(0.0).min(cloud.spacing());
        let reach = (radius / cloud.spread()).min(tuning::REFINED_RADII.end * 2.0);
        self.tree.cuts.push(Cut { rows: rows.to_vec(), reach, parts: targets.len() });
        if is_dry {
            return None;
        }
        let start = cloud.split(&targets);
        let refined = tuning::REFINED_RADII
            .contains(&reach)
            .then(|| self.refine(&cloud, rows, &radii, &targets, &start));
        let ((pivots, biases), loads) = refined.flatten().unwrap_or_else(|| {
            (cloud.level(&targets, &start.0, start.1).unwrap_or_else(|| cloud.halve(&targets)), Vec::new())
        });
        let rule = Rule::Diagram(Diagram::new(frame, &pivots, &biases));
        let mut parting = Parting::new(rule, biases.len(), false, vectors, rows);
        // The descent knows where the crossings are, which the sampled points' own loads do not.
        let is_settled = |load: f64, rows: &[u32]| {
            load <= tuning::REFINED_LOAD_MAX
                && self.weigh(rows).1 <= tuning::REFINED_LOAD_MAX * self.request.region_points
        };
        let parts = loads.iter().zip(&targets).zip(&parting.parts);
        parting.settled = parts
            .map(|((&load, &target), rows)| is_settled(load / target.max(1.0), rows).then_some(target))
            .collect();
        Some(parting)
    }

    /// Better walls than `start`, and the load of each part. `None` if the job is too short to wait for them, the
    /// sample too small to show them, or the descent could not hold the loads.
    fn refine(
        &self,
        cloud: &Cloud,
        rows: &[u32],
        radii: &[f32],
        targets: &[f64],
        start: &Pivots,
    ) -> Option<(Pivots, Vec<f64>)> {
        let (parts, sample) = (targets.len(), || rows.iter().map(|&row| &self.density.sample[row as usize]));
        let later: f64 = rows.iter().map(|&row| self.weights.later_seconds[row as usize]).sum();
        let patience = tuning::REFINING_TIME_SHARE * later / f64::from(self.request.cores);
        let effort = (patience / costs::refining_seconds(cloud.dim, parts)) as usize;
        if effort < tuning::REFINING_ROWS_PER_PART_MIN * parts
            || rows.len() < tuning::REFINED_SAMPLE_PER_PART_MIN * parts
        {
            return None;
        }
        let goal = Goal {
            radii,
            footprints: &Vec::from_iter(sample().map(|sampled| sampled.points / self.request.region_points)),
            targets,
            crossing_share: tuning::CROSSING_WORK_SHARE * later
                / (later + sample().map(|sampled| sampled.seconds).sum::<f64>()),
            effort: effort.min(tuning::REFINING_ROWS_FEW_PARTS.max(tuning::REFINING_ROWS_PER_PART * parts)),
        };
        let (mut pivots, mut biases) = start.clone();
        let loads = refine(cloud, &goal, &mut pivots, &mut biases);
        let excess: f64 = loads.iter().zip(targets).map(|(load, target)| (load - target).max(0.0)).sum();
        let is_sound = biases.iter().chain(&pivots).all(|value| value.is_finite());
        (is_sound && excess < EXCESS_MAX * targets.iter().sum::<f64>()).then_some(((pivots, biases), loads))
    }

    /// The loads of the parts of a connected cloud: whole regions, and a remainder if it cannot be spread over them.
    fn targets(&self, load: f64, rows: usize) -> Vec<f64> {
        // A cloud that is most of the job must not take a region that the rest needs.
        let is_most = load > 0.5 * f64::from(self.request.regions);
        let whole = if is_most { (load + 0.1).floor() } else { load.round() }.max(1.0) as usize;
        if whole > tuning::DIAGRAM_PARTS_MAX.min(rows) {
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
}

impl Parting {
    fn new(rule: Rule, count: usize, clean: bool, vectors: &Points, rows: &[u32]) -> Self {
        let node = Node { rule, children: Vec::new() };
        let parts = grouped(count, node.choose(vectors, rows).into_iter().zip(rows.iter().copied()));
        Self { rule: node.rule, parts, clean, settled: Vec::new() }
    }

    fn around(sphere: Sphere, vectors: &Points, rows: &[u32]) -> Self {
        Self::new(Rule::Sphere(sphere), 2, true, vectors, rows)
    }
}
