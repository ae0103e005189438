//! Which regions a ball may reach.

use std::ops::Range;

use kestrel_search::Points;
use kestrel_search::simd::{Kernel, Simd, vectorised, with_simd};
use rayon::prelude::*;

use super::plan::{Child, Node, Plan, Rule};
use super::view::View;
use super::wall::Wall;

/// A region that may hold a point within the radius of a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Visit {
    pub row: u32,
    pub region: u32,
    /// No point of the region is nearer than this. A distance, not its square.
    pub bound: f32,
}

/// Covers the gap between the contract's distance and the true one (under 2⁻⁴⁰), and square roots.
const CONTRACT_SLACK: f64 = 1e-9;

impl Plan {
    /// Every region but `home` that may hold a point whose contract distance
    /// from a row is at most that row's radius, ordered by row and then by region.
    /// A negative radius skips its row. A row's visits depend on that row alone.
    pub fn visits(&self, home: u32, points: &Points, radii_squared: &[f64]) -> Vec<Visit> {
        assert_eq!(points.len(), radii_squared.len());
        let group = home..home + 1;
        const ROWS: usize = 2048;
        let chunks = (0..points.len().div_ceil(ROWS)).into_par_iter().map(|chunk| {
            let (mut walk, mut visits) = (Walk::new(self, points.dim), Vec::new());
            for row in (chunk * ROWS..points.len()).take(ROWS).filter(|&row| radii_squared[row] >= 0.0) {
                let found = walk.reach(points.vector(row), radii_squared[row].sqrt(), &group);
                visits.extend(found.iter().map(|&(region, bound)| Visit { row: row as u32, region, bound }));
            }
            visits
        });
        chunks.collect::<Vec<_>>().concat()
    }
}

/// The radius that counts for a region, given a quick bound and what has been found so far.
trait Radius: Fn(u32, f64, &[(u32, f32)]) -> Option<f64> {}
impl<F: Fn(u32, f64, &[(u32, f32)]) -> Option<f64>> Radius for F {}

/// A descent of the tree, with buffers that last from one query to the next.
pub struct Walk<'a> {
    plan: &'a Plan,
    /// Nodes still to be entered, each with the wall at the same place in `walls`.
    pending: Vec<u32>,
    walls: Vec<Wall>,
    entry: Wall,
    wall: Wall,
    view: View,
    /// The latest leader of each node.
    leaders: Vec<usize>,
    found: Vec<(u32, f32)>,
}

impl<'a> Walk<'a> {
    /// Prepares to walk for vectors of `dim` coordinates.
    pub fn new(plan: &'a Plan, dim: usize) -> Self {
        let wall = Wall::open(dim);
        Self {
            plan,
            pending: Vec::new(),
            walls: vec![wall.clone()],
            entry: wall.clone(),
            wall,
            view: View::new(dim),
            leaders: vec![0; plan.nodes.len()],
            found: Vec::new(),
        }
    }

    /// The regions outside `home` that may hold a point whose contract distance from `query` is at most `radius`,
    /// ascending, each with a distance that none of its points is nearer than. They depend on the arguments alone.
    pub fn reach(&mut self, query: &[f32], radius: f64, home: &Range<u32>) -> &[(u32, f32)] {
        self.reach_each(query, radius, home, |_, _| Some(radius))
    }

    /// Whether [`Walk::reach`] would name any region.
    pub fn reaches_any(&mut self, query: &[f32], radius: f64, home: &Range<u32>) -> bool {
        !self.run(query, radius, home, |_, _, found| found.is_empty().then_some(radius)).is_empty()
    }

    /// As [`Walk::reach`], with a radius of at most `radius_max` for each region. `None` leaves that region out.
    /// `radius` is also told a quick lower bound on the distance to the cell in question, which may spare it some work.
    pub fn reach_each(
        &mut self,
        query: &[f32],
        radius_max: f64,
        home: &Range<u32>,
        radius: impl Fn(u32, f64) -> Option<f64>,
    ) -> &[(u32, f32)] {
        self.run(query, radius_max, home, |region, bound, _| radius(region, bound))
    }

    fn run(
        &mut self,
        query: &[f32],
        radius_max: f64,
        home: &Range<u32>,
        radius: impl Radius,
    ) -> &[(u32, f32)] {
        self.found.clear();
        let radius_max = radius_max * (1.0 + CONTRACT_SLACK);
        with_simd!(Kernel::chosen(), simd => vectorised!(simd, self.descend(simd, query, radius_max, home, &radius)));
        self.found.sort_unstable_by_key(|&(region, bound)| (region, bound.to_bits()));
        self.found.dedup_by_key(|found| found.0);
        &self.found
    }

    #[inline(always)]
    fn descend<S: Simd>(
        &mut self,
        simd: S,
        query: &[f32],
        radius: f64,
        home: &Range<u32>,
        each: &impl Radius,
    ) {
        let mut top = 0;
        while let Some(child) = self.only_child(top as usize, query, radius) {
            match child {
                Child::Node(node) => top = node,
                Child::Cell(cell) if home.contains(&self.plan.region_of(cell)) => return,
                Child::Cell(_) => break,
            }
        }
        self.pending.push(top);
        let root = &mut self.walls[0];
        root.normal.fill(0.0);
        (root.tilt, root.offset, root.horizon) = (0.0, 0.0, f64::INFINITY);
        while let Some(node) = self.pending.pop() {
            std::mem::swap(&mut self.entry, &mut self.walls[self.pending.len()]);
            self.enter(simd, node as usize, query, radius, home, each);
        }
    }

    /// The one child that entering a node would leave, if that is quickly told: as when the ball lies in the
    /// haven of the last query's leader.
    #[inline(always)]
    fn only_child(&mut self, at: usize, query: &[f32], radius: f64) -> Option<Child> {
        let (Node { rule, children }, leader) = (&self.plan.nodes[at], self.leaders[at]);
        match rule {
            Rule::Diagram(diagram) => {
                self.view.is_sheltered(diagram, leader, query, radius).then(|| children[leader])
            }
            Rule::Sphere(sphere) => match children[sphere.parts_within(query, radius)] {
                [child] => Some(child),
                _ => None,
            },
            Rule::Whole => None,
        }
    }

    #[inline(always)]
    fn enter<S: Simd>(
        &mut self,
        simd: S,
        at: usize,
        query: &[f32],
        radius: f64,
        home: &Range<u32>,
        each: &impl Radius,
    ) {
        let node = &self.plan.nodes[at];
        let diagram = match &node.rule {
            Rule::Diagram(diagram) if self.view.look(simd, diagram, query, radius, &self.entry) => {
                self.leaders[at] = self.view.leader;
                Some(diagram)
            }
            rule => {
                self.view.survivors.clear();
                self.view.survivors.extend(match rule {
                    Rule::Sphere(sphere) => sphere.parts_within(query, radius),
                    _ => 0..node.children.len(),
                });
                None
            }
        };
        for survivor in 0..self.view.survivors.len() {
            let index = self.view.survivors[survivor];
            let radius = match node.children[index] {
                Child::Node(_) => radius,
                Child::Cell(cell) => {
                    let region = Some(self.plan.region_of(cell)).filter(|region| !home.contains(region));
                    let bound = diagram.map_or(0.0, |diagram| {
                        self.view.bisector_bound(diagram, index) * (1.0 - CONTRACT_SLACK)
                    });
                    let Some(radius) = region.and_then(|region| each(region, bound, &self.found)) else {
                        continue;
                    };
                    radius * (1.0 + CONTRACT_SLACK)
                }
            };
            self.wall.copy_from(&self.entry);
            if let Some(diagram) = diagram {
                self.view.tighten(simd, diagram, index, radius, &mut self.wall);
            }
            // Strict: a point at exactly the radius may still win its tie.
            if self.wall.bound() > radius {
                continue;
            }
            match node.children[index] {
                Child::Cell(cell) => self.found.push((self.plan.region_of(cell), below(self.wall.bound()))),
                Child::Node(child) => {
                    match self.walls.get_mut(self.pending.len()) {
                        Some(spare) => spare.copy_from(&self.wall),
                        None => self.walls.push(self.wall.clone()),
                    }
                    self.pending.push(child);
                }
            }
        }
    }
}

/// The bound as a float32 that is no larger than any contract distance it stands for.
#[inline(always)]
fn below(bound: f64) -> f32 {
    if bound > 0.0 { ((bound * (1.0 - CONTRACT_SLACK)) as f32).next_down().max(0.0) } else { 0.0 }
}
