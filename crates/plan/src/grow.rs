//! Cuts the sample until every cell is light enough: along gaps first, then with balanced pivots.
//!
//! A *load* is measured in regions: a cell of load 1 fills one.

use std::collections::HashMap;

use kestrel_search::Points;
use xxhash_rust::xxh3::xxh3_64;

use crate::balance::Cloud;
use crate::bundles::{Bundle, gather};
use crate::diagram::Diagram;
use crate::draft::Request;
use crate::frame::Frame;
use crate::gaps::{Clusters, find_clusters};
use crate::knot::{fence, find_knot};
use crate::plan::{Child, Node, Rule};
use crate::polish::polish;
use crate::stats::{grouped, median};
use crate::terrain::Terrain;

const PARTS_MAX: usize = 512;
const DEPTH_MAX: usize = 64;
/// When radii are this many times a cloud's greatest standard deviation, nearly every ball crosses any cut.
const BLOB_REACH: f64 = 1.9;
/// ... and under this many times, few balls do.
const POLISHED_REACH: f64 = 0.1;
/// Fewer say too little about how far a cluster extends.
const FENCED_SITES_MIN: usize = 64;
const BLOB_SITES_MIN: usize = 32;

/// Sites that no bound can tell apart, and the node that will deal them to tiles.
pub struct Blob {
    pub node: usize,
    pub rows: Vec<u32>,
    pub load: f64,
    pub points: f64,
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
    pub blobs: Vec<Blob>,
    /// Each comes before those of its parts.
    pub cuts: Vec<Cut>,
    /// The cell outside each fence, and the cell whose region it joins.
    pub lodgers: Vec<(u32, u32)>,
}

/// Knots and gaps, by the hash of the rows that they part. They do not depend on loads, so all drafts share them.
#[derive(Default)]
pub struct Seams(HashMap<u64, Option<Parting>>);

struct Grower<'a> {
    terrain: &'a Terrain,
    request: &'a Request,
    seams: &'a mut Seams,
    loads: &'a [f64],
    is_fenced: bool,
    tree: Tree,
}

#[derive(Clone)]
struct Parting {
    rule: Rule,
    parts: Vec<Vec<u32>>,
    /// Whether the walls are so free that the parts need not stay neighbours.
    clean: bool,
}

pub fn grow(terrain: &Terrain, request: &Request, seams: &mut Seams, loads: &[f64]) -> Tree {
    let mut grower = Grower { terrain, request, seams, loads, is_fenced: false, tree: Tree::default() };
    let (root, bundles) = grower.grow((0..loads.len() as u32).collect(), 0);
    if grower.tree.nodes.is_empty() {
        grower.tree.nodes.push(Node { rule: Rule::Hash(0), children: vec![root] });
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
        self.tree.nodes.push(Node { rule: Rule::Hash(0), children: Vec::new() });
        self.tree.nodes.len() - 1
    }

    /// The load and the points of these rows.
    fn weigh(&self, rows: &[u32]) -> (f64, f64) {
        let points = rows.iter().map(|&row| self.terrain.sites[row as usize].points).sum();
        (rows.iter().map(|&row| self.loads[row as usize]).sum(), points)
    }

    /// An outlier's ball crosses the bisectors of many far clusters, and would ask all their regions. Every
    /// region would then wait for any that is lost. So a cluster of several regions is put in a sphere, which
    /// such a ball seldom touches, and one of its regions takes whatever lies outside.
    fn grow_fenced(&mut self, rows: Vec<u32>, depth: usize) -> (Child, Vec<Bundle>) {
        let (load, points) = self.weigh(&rows);
        if self.request.may_stay_whole(load, points) || rows.len() < FENCED_SITES_MIN {
            return self.grow(rows, depth);
        }
        let (at, sphere) = (self.new_node(), fence(&self.terrain.vectors, &rows));
        self.is_fenced = true;
        let (inside, bundles) = self.grow(rows, depth);
        self.is_fenced = false;
        // Among many cells an outlier finds near points, and the region has little else to do after `home`.
        let varied = bundles.iter().max_by_key(|bundle| bundle.cells.len());
        let host = varied.and_then(|bundle| bundle.cells.iter().max_by(|a, b| a.1.total_cmp(&b.1)));
        self.tree.nodes[at] = match host {
            Some(&(host, _)) => {
                self.tree.lodgers.push((self.tree.cells, host));
                Node { rule: Rule::Sphere(sphere), children: vec![inside, self.leaf(0.0).0] }
            }
            // The cluster is all tiles, and this node just passes its points on.
            None => Node { rule: Rule::Hash(0), children: vec![inside] },
        };
        (Child::Node(at as u32), bundles)
    }

    fn grow(&mut self, rows: Vec<u32>, depth: usize) -> (Child, Vec<Bundle>) {
        let (vectors, count, (load, points)) = (&self.terrain.vectors, rows.len(), self.weigh(&rows));
        if self.request.may_stay_whole(load, points) || count < 2 || depth == DEPTH_MAX {
            return self.leaf(load);
        }
        let Some(Parting { rule, parts, clean }) = self.seam(&rows).or_else(|| self.cut(&rows)) else {
            let salt = xxh3_64(bytemuck::cast_slice(&vectors.select(&rows).coords)) as u32;
            let node = self.new_node();
            self.tree.nodes[node].rule = Rule::Hash(salt);
            self.tree.blobs.push(Blob { node, rows, load, points });
            return (Child::Node(node as u32), Vec::new());
        };
        let mut node = Node { rule, children: Vec::new() };
        if parts.iter().any(|part| part.len() == count) {
            return self.leaf(load);
        }

        let (at, mut bundles, mut places) = (self.new_node(), Vec::new(), Vec::new());
        for (part, rows) in parts.into_iter().enumerate() {
            let needs_fence = clean && !self.is_fenced && matches!(node.rule, Rule::Diagram(_));
            let (child, grown) =
                if needs_fence { self.grow_fenced(rows, depth + 1) } else { self.grow(rows, depth + 1) };
            node.children.push(child);
            if let Rule::Diagram(diagram) = &node.rule {
                grown.iter().for_each(|_| places.extend_from_slice(diagram.pivot(part)));
            }
            bundles.extend(grown);
        }
        self.tree.nodes[at] = node;
        (Child::Node(at as u32), if clean { bundles } else { gather(vectors.dim, &bundles, &places) })
    }

    /// Parts these rows around a knot or along gaps, which costs next to nothing.
    fn seam(&mut self, rows: &[u32]) -> Option<Parting> {
        let vectors = &self.terrain.vectors;
        let find = || {
            if let Some(sphere) = find_knot(vectors, rows) {
                return Some(Parting::new(Rule::Sphere(sphere), 2, true, vectors, rows));
            }
            let frame = Frame::around(vectors, rows);
            let local = frame.place_rows(vectors, rows);
            let Clusters { pivots, biases, clean } = find_clusters(vectors.dim, &local)?;
            let rule = Rule::Diagram(Diagram::new(frame, &pivots, &biases));
            Some(Parting::new(rule, biases.len(), clean, vectors, rows))
        };
        self.seams.0.entry(xxh3_64(bytemuck::cast_slice(rows))).or_insert_with(find).clone()
    }

    /// Cuts a connected cloud. `None` if no wall through it would prune.
    fn cut(&mut self, rows: &[u32]) -> Option<Parting> {
        let Terrain { vectors, sites, .. } = self.terrain;
        let frame = Frame::around(vectors, rows);
        let local = frame.place_rows(vectors, rows);
        let sites = || rows.iter().map(|&row| &sites[row as usize]);
        let loads: Vec<f64> = rows.iter().map(|&row| self.loads[row as usize]).collect();
        let cloud = Cloud { dim: vectors.dim, local: &local, loads: &loads };
        let radius = median(sites().map(|site| site.radius * frame.scale)).unwrap_or(0.0);
        // A site's radius is borrowed from a probe, perhaps of another scale. The rows' own spacing cannot be so wrong.
        let reach = radius.min(cloud.spacing()) / cloud.spread();
        if reach > BLOB_REACH && rows.len() >= BLOB_SITES_MIN {
            return None;
        }
        let targets = targets(loads.iter().sum(), rows.len());
        let (mut pivots, mut biases) = cloud.split(&targets);
        // With few rows for each part, polishing only fits their noise.
        if self.request.polish && reach > POLISHED_REACH && targets.len() <= (rows.len() / 250).min(64) {
            let radii: Vec<f32> = sites().map(|site| (site.radius * frame.scale) as f32).collect();
            polish(&cloud, &radii, &targets, &mut pivots, &mut biases);
        }
        let (pivots, biases) =
            cloud.level(&targets, &pivots, biases).unwrap_or_else(|| cloud.halve(&targets));
        self.tree.cuts.push(Cut { rows: rows.to_vec(), reach, parts: biases.len() });
        let rule = Rule::Diagram(Diagram::new(frame, &pivots, &biases));
        Some(Parting::new(rule, biases.len(), false, vectors, rows))
    }
}

impl Parting {
    fn new(rule: Rule, count: usize, clean: bool, vectors: &Points, rows: &[u32]) -> Self {
        let node = Node { rule, children: Vec::new() };
        let parts = grouped(count, node.choose(vectors, rows).into_iter().zip(rows.iter().copied()));
        Self { rule: node.rule, parts, clean }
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
