//! Cuts the sample until every cell is light enough: along gaps first, then with balanced pivots.
//!
//! A *load* is measured in regions: a cell of load 1 fills one.

use std::collections::HashMap;

use kestrel_partition::{Child, Diagram, Node, Sphere, Splitter, grouped};
use kestrel_search::{Cancelled, Points};
use xxhash_rust::xxh3::xxh3_64;

use super::balance::{Cloud, Pivots};
use super::bundles::{Bundle, gather};
use super::draft::Request;
use super::gaps::{Clusters, find_clusters};
use super::refine::{Goal, Refined, refine};
use super::spheres::{bounding_ball, find_dense_core, find_shell};
use crate::costs;
use crate::estimate::density::DensityModel;
use crate::stats::{frame_around, median};
use crate::tuning::gaps::ROWS_MAX;
use crate::tuning::k_means::EXCESS_MAX;
use crate::tuning::*;

/// What each sampled point weighs.
pub struct Weights {
    /// Its share of a region's work or of a region's memory, whichever is larger.
    pub loads: Vec<f64>,
    /// Its forecast work after the home search, in seconds. Empty for a tree that only shows where the cuts would be.
    pub later_seconds: Vec<f64>,
}

/// Faces through a connected cloud, whose points near them will be open.
pub struct CloudCut {
    pub rows: Vec<u32>,
    /// A typical radius, over the cloud's greatest standard deviation.
    pub reach: f64,
    pub parts: usize,
}

#[derive(Default)]
pub struct Tree {
    pub nodes: Vec<Node>,
    pub cells: u32,
    /// The cell of each sampled point.
    pub row_cells: Vec<u32>,
    pub bundles: Vec<Bundle>,
    /// Each comes before those of its parts.
    pub cuts: Vec<CloudCut>,
    /// The cell outside each bounding ball, and the cell whose region it joins.
    pub overflow_cells: Vec<(u32, u32)>,
    /// See [`super::draft::Draft::later_factors`].
    pub later_factors: Vec<Option<f32>>,
}

/// Dense cores and gaps, by the hash of the rows that they part. They do not depend on loads, so all drafts share them.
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
    cancelled: Cancelled<'a>,
    is_in_ball: bool,
    tree: Tree,
}

#[derive(Clone)]
struct Parting {
    splitter: Splitter,
    parts: Vec<Vec<u32>>,
    /// Whether the faces are so free that the parts need not stay neighbours.
    clean: bool,
    /// For each part that is known to make a region by itself, its load.
    settled: Vec<Option<f64>>,
}

/// Once it is `cancelled` it cuts no further.
pub fn grow(
    density: &DensityModel,
    request: &Request,
    seams: &mut Seams,
    weights: &Weights,
    cancelled: Cancelled,
) -> Tree {
    let (row_cells, later_factors) = (vec![0; weights.loads.len()], vec![None; weights.later_seconds.len()]);
    let tree = Tree { row_cells, later_factors, ..Tree::default() };
    let mut grower = Grower { density, request, seams, weights, cancelled, is_in_ball: false, tree };
    let (root, bundles) = grower.grow((0..weights.loads.len() as u32).collect(), 0);
    if grower.tree.nodes.is_empty() {
        grower.tree.nodes.push(Node { splitter: Splitter::Whole, children: vec![root] });
    }
    Tree { bundles, ..grower.tree }
}

impl Grower<'_> {
    fn leaf(&mut self, rows: &[u32], load: f64) -> (Child, Vec<Bundle>) {
        let cell = self.tree.cells;
        self.tree.cells += 1;
        rows.iter().for_each(|&row| self.tree.row_cells[row as usize] = cell);
        (Child::Cell(cell), vec![Bundle::of(cell, load)])
    }

    fn new_node(&mut self) -> usize {
        self.tree.nodes.push(Node { splitter: Splitter::Whole, children: Vec::new() });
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
    fn grow_in_ball(&mut self, rows: Vec<u32>, depth: usize) -> (Child, Vec<Bundle>) {
        let (load, points) = self.weigh(&rows);
        if self.request.may_stay_whole(load, points) || rows.len() < BOUNDED_ROWS_MIN {
            return self.grow(rows, depth);
        }
        let (at, sphere) = (self.new_node(), bounding_ball(&self.density.vectors, &rows));
        self.is_in_ball = true;
        let (inside, bundles) = self.grow(rows, depth);
        self.is_in_ball = false;
        // Among many cells an outlier finds near points, and the region has little else to do after `home`.
        let varied = bundles.iter().max_by_key(|bundle| bundle.cells.len());
        let host = varied.and_then(|bundle| bundle.cells.iter().max_by(|a, b| a.1.total_cmp(&b.1)));
        self.tree.overflow_cells.push((self.tree.cells, host.expect("a tree has a cell").0));
        self.tree.nodes[at] =
            Node { splitter: Splitter::Sphere(sphere), children: vec![inside, self.leaf(&[], 0.0).0] };
        (Child::Node(at as u32), bundles)
    }

    fn grow(&mut self, rows: Vec<u32>, depth: usize) -> (Child, Vec<Bundle>) {
        let (vectors, count, (load, points)) = (&self.density.vectors, rows.len(), self.weigh(&rows));
        if self.request.may_stay_whole(load, points) || count < 2 || depth == DEPTH_MAX || (self.cancelled)()
        {
            return self.leaf(&rows, load);
        }
        let parting = self.seam(&rows).or_else(|| self.core(&rows, load)).or_else(|| self.cut(&rows));
        let Some(Parting { splitter, parts, clean, settled }) = parting else {
            return self.leaf(&rows, load);
        };
        let mut node = Node { splitter, children: Vec::new() };
        if parts.iter().any(|part| part.len() == count) {
            return self.leaf(&rows, load);
        }

        let (at, mut bundles, mut places) = (self.new_node(), Vec::new(), Vec::new());
        for (part, rows) in parts.into_iter().enumerate() {
            let needs_ball = clean && !self.is_in_ball && matches!(node.splitter, Splitter::Diagram(_));
            let (child, grown) = match settled.get(part) {
                Some(&Some(load)) => self.leaf(&rows, load),
                _ if needs_ball => self.grow_in_ball(rows, depth + 1),
                _ => self.grow(rows, depth + 1),
            };
            node.children.push(child);
            if let Splitter::Diagram(diagram) = &node.splitter {
                grown.iter().for_each(|_| places.extend_from_slice(diagram.pivot(part)));
            }
            bundles.extend(grown);
        }
        self.tree.nodes[at] = node;
        (Child::Node(at as u32), if clean { bundles } else { gather(vectors.dim, &bundles, &places) })
    }

    /// Parts these rows around a dense core, along gaps, or between scales, which costs next to nothing.
    fn seam(&mut self, rows: &[u32]) -> Option<Parting> {
        let vectors = &self.density.vectors;
        let along_gaps = || {
            let frame = frame_around(vectors, rows);
            let local = frame.place_rows(vectors, &rows[..rows.len().min(ROWS_MAX)]);
            let Clusters { pivots, biases, clean } = find_clusters(vectors.dim, &local)?;
            let splitter = Splitter::Diagram(Diagram::new(frame, &pivots, &biases));
            Some(Parting::new(splitter, biases.len(), clean, vectors, rows))
        };
        let around = |sphere| Parting::around(sphere, vectors, rows);
        let find = || {
            let core = find_dense_core(vectors, rows, LARGE_CORE_ROWS).map(around);
            core.or_else(along_gaps).or_else(|| find_shell(vectors, rows).map(around))
        };
        self.seams.large.entry(xxh3_64(bytemuck::cast_slice(rows))).or_insert_with(find).clone()
    }

    /// Splits off a dense core that is a small share of a large cloud, but most of a region or more.
    fn core(&mut self, rows: &[u32], load: f64) -> Option<Parting> {
        if load < CORED_LOAD_MIN || rows.len() < 2 * CORE_ROWS {
            return None;
        }
        let vectors = &self.density.vectors;
        let find =
            || find_dense_core(vectors, rows, CORE_ROWS).map(|sphere| Parting::around(sphere, vectors, rows));
        let core = self.seams.cores.entry(xxh3_64(bytemuck::cast_slice(rows))).or_insert_with(find).clone();
        core.filter(|core| self.weigh(&core.parts[0]).0 >= CORE_LOAD_MIN)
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
        let radii = rows.iter().map(|&row| sample[row as usize].radius * frame.scale);
        // A sampled point's radius is borrowed from a probe, perhaps of another scale. The rows' own spacing cannot be so wrong.
        let radius = median(radii).unwrap_or(0.0).min(cloud.spacing());
        let reach = (radius / cloud.spread()).min(REFINED_RADII.end * 2.0);
        self.tree.cuts.push(CloudCut { rows: rows.to_vec(), reach, parts: targets.len() });
        if is_dry {
            return None;
        }
        let start = cloud.split(&targets);
        let refined =
            REFINED_RADII.contains(&reach).then(|| self.refine(&cloud, rows, radius, &targets, &start));
        let ((pivots, biases), Refined { loads, crossing_shares }) = refined.flatten().unwrap_or_else(|| {
            let level = cloud.level(&targets, &start.0, start.1);
            (level.unwrap_or_else(|| cloud.halve(&targets)), Refined::default())
        });
        let splitter = Splitter::Diagram(Diagram::new(frame, &pivots, &biases));
        let mut parting = Parting::new(splitter, biases.len(), false, vectors, rows);
        // The descent knows where the crossings are, which the sampled points' own loads do not.
        let is_settled = |load: f64, rows: &[u32]| {
            load <= REFINED_LOAD_MAX && self.weigh(rows).1 <= REFINED_LOAD_MAX * self.request.region_points
        };
        let parts = loads.iter().zip(&targets).zip(&parting.parts);
        parting.settled =
            parts.map(|((&load, &target), rows)| is_settled(load, rows).then_some(target)).collect();
        let points = self.weigh(rows).1;
        for (share, rows) in crossing_shares.iter().zip(&parting.parts) {
            let factor = (share * points / self.weigh(rows).1) as f32;
            for &row in rows {
                *self.tree.later_factors[row as usize].get_or_insert(1.0) *= factor;
            }
        }
        Some(parting)
    }

    /// Better faces than `start`, and the load of each part. `None` if the job is too short to wait for them, the
    /// sample too small to show them, or the descent could not hold the loads.
    fn refine(
        &self,
        cloud: &Cloud,
        rows: &[u32],
        radius: f64,
        targets: &[f64],
        start: &Pivots,
    ) -> Option<(Pivots, Refined)> {
        let (parts, sample) = (targets.len(), || rows.iter().map(|&row| &self.density.sample[row as usize]));
        let later: f64 = rows.iter().map(|&row| self.weights.later_seconds[row as usize]).sum();
        let patience = REFINING_TIME_SHARE * later / f64::from(self.request.cores);
        let effort = (patience / costs::refining_seconds(cloud.dim, parts)) as usize;
        if effort < REFINING_ROWS_PER_PART_MIN * parts || rows.len() < REFINED_SAMPLE_PER_PART_MIN * parts {
            return None;
        }
        let goal = Goal {
            radius: radius as f32,
            footprints: &Vec::from_iter(sample().map(|sampled| sampled.points / self.request.region_points)),
            targets,
            crossing_share: self.request.crossing_work_share,
            effort: effort.min(REFINING_ROWS_FEW_PARTS.max(REFINING_ROWS_PER_PART * parts)),
            cancelled: self.cancelled,
        };
        let (mut pivots, mut biases) = start.clone();
        let refined = refine(cloud, &goal, &mut pivots, &mut biases);
        let excess: f64 =
            refined.loads.iter().zip(targets).map(|(load, target)| (load - target).max(0.0)).sum();
        let is_sound = biases.iter().chain(&pivots).all(|value| value.is_finite());
        (is_sound && excess < EXCESS_MAX * targets.iter().sum::<f64>()).then_some(((pivots, biases), refined))
    }

    /// The loads of the parts of a connected cloud: whole regions, and a remainder if it cannot be spread over them.
    fn targets(&self, load: f64, rows: usize) -> Vec<f64> {
        // A cloud that is most of the job must not take a region that the rest needs.
        let is_most = load > 0.5 * f64::from(self.request.regions);
        let whole = if is_most { (load + 0.1).floor() } else { load.round() }.max(1.0) as usize;
        if whole > self.request.diagram_parts_max.min(rows) {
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
    fn new(splitter: Splitter, count: usize, clean: bool, vectors: &Points, rows: &[u32]) -> Self {
        let node = Node { splitter, children: Vec::new() };
        let parts = grouped(count, node.choose(vectors, rows).into_iter().zip(rows.iter().copied()));
        Self { splitter: node.splitter, parts, clean, settled: Vec::new() }
    }

    fn around(sphere: Sphere, vectors: &Points, rows: &[u32]) -> Self {
        Self::new(Splitter::Sphere(sphere), 2, true, vectors, rows)
    }
}
