//! Which regions a ball may reach.
//!
//! A cell lies within one part of every node above it, so a distance to any of those parts bounds the distance to the cell.
//! The diagrams on its path give one [`HalfSpace`], and the spheres one *floor*, the largest of their gaps. The larger bound counts.

use std::ops::Range;

use kestrel_search::Points;
use kestrel_search::simd::{Kernel, Simd, vectorised, with_simd};
use rayon::prelude::*;

use crate::half_space::HalfSpace;
use crate::plan::{Child, Node, Plan, Splitter};
use crate::strips::Strips;
use crate::view::View;

/// A row that must be searched for in another region, which may hold a point within its radius.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RemoteQuery {
    /// The row, among the points that were asked about.
    pub row: u32,
    /// The region that its ball may touch.
    pub region: u32,
    /// No point of the region is nearer than this. A distance, not its square.
    pub bound: f32,
}

/// Covers the gap between the contract's distance and the true one (under 2⁻⁴⁰), and square roots.
pub(crate) const CONTRACT_SLACK: f64 = 1e-9;

impl Plan {
    /// Every region but `home` that may hold a point whose contract distance
    /// from a row is at most that row's radius, ordered by row and then by region.
    /// A negative radius skips its row. A row's remote queries depend on that row alone.
    pub fn remote_queries(&self, home: u32, points: &Points, radii_squared: &[f64]) -> Vec<RemoteQuery> {
        assert_eq!(points.len(), radii_squared.len());
        let group = home..home + 1;
        const ROWS: usize = 2048;
        let chunks = (0..points.len().div_ceil(ROWS)).into_par_iter().map(|chunk| {
            let (mut walk, mut remote_queries) = (Walk::new(self, points.dim), Vec::new());
            for row in (chunk * ROWS..points.len()).take(ROWS).filter(|&row| radii_squared[row] >= 0.0) {
                let found = walk.reach(points.vector(row), radii_squared[row].sqrt(), &group);
                remote_queries.extend(found.iter().map(|&(region, bound)| RemoteQuery {
                    row: row as u32,
                    region,
                    bound,
                }));
            }
            remote_queries
        });
        chunks.collect::<Vec<_>>().concat()
    }
}

/// The radius that counts for a region, given a quick bound and what has been found so far.
trait Radius: Fn(u32, f64, &[(u32, f32)]) -> Option<f64> {}
impl<F: Fn(u32, f64, &[(u32, f32)]) -> Option<f64>> Radius for F {}

/// The arguments of one walk.
struct Ask<'a, F> {
    query: &'a [f32],
    own_radius: f64,
    /// The longest for any region.
    radius: f64,
    home: &'a Range<u32>,
    strips: &'a Strips,
    each: F,
}

/// A descent of the tree, with buffers that last from one query to the next.
pub struct Walk<'a> {
    plan: &'a Plan,
    /// Nodes still to be entered, each with its floor, and with the half-space at the same place in `half_spaces`.
    pending: Vec<(u32, f64)>,
    half_spaces: Vec<HalfSpace>,
    entry: HalfSpace,
    half_space: HalfSpace,
    view: View,
    /// The latest leader of each node.
    leaders: Vec<usize>,
    found: Vec<(u32, f32)>,
}

impl<'a> Walk<'a> {
    /// Prepares to walk for vectors of `dim` coordinates.
    pub fn new(plan: &'a Plan, dim: usize) -> Self {
        let half_space = HalfSpace::open(dim);
        Self {
            plan,
            pending: Vec::new(),
            half_spaces: vec![half_space.clone()],
            entry: half_space.clone(),
            half_space,
            view: View::new(dim),
            leaders: vec![0; plan.nodes.len()],
            found: Vec::new(),
        }
    }

    /// The regions outside `home` that may hold a point whose contract distance from `query` is at most `radius`,
    /// ascending, each with a distance that none of its points is nearer than. They depend on the arguments alone.
    pub fn reach(&mut self, query: &[f32], radius: f64, home: &Range<u32>) -> &[(u32, f32)] {
        self.reach_each(query, 0.0..radius, home, &Strips::default(), |_, _| Some(radius))
    }

    /// True if [`Walk::reach`] would name any region, and very seldom otherwise.
    pub fn reaches_any(&mut self, query: &[f32], radius: f64, home: &Range<u32>) -> bool {
        let each = |_, _, found: &[_]| found.is_empty().then_some(radius);
        !self.run(query, radius..radius, home, &Strips::default(), each).is_empty()
    }

    /// As [`Walk::reach`], with a radius for each region. `None` leaves that region out, and so may `strips`.
    /// `radius` is also told a quick lower bound on the distance to the cell in question, which may spare it some work.
    ///
    /// `radii` runs from the query's own radius to the longest for any region. A bound that is unlikely to exceed the
    /// first is not worked out, and may be far too low.
    pub fn reach_each(
        &mut self,
        query: &[f32],
        radii: Range<f64>,
        home: &Range<u32>,
        strips: &Strips,
        radius: impl Fn(u32, f64) -> Option<f64>,
    ) -> &[(u32, f32)] {
        self.run(query, radii, home, strips, |region, bound, _| radius(region, bound))
    }

    fn run(
        &mut self,
        query: &[f32],
        radii: Range<f64>,
        home: &Range<u32>,
        strips: &Strips,
        each: impl Radius,
    ) -> &[(u32, f32)] {
        self.found.clear();
        let (own_radius, radius) = (radii.start, radii.end * (1.0 + CONTRACT_SLACK));
        let ask = Ask { query, own_radius, radius, home, strips, each };
        with_simd!(Kernel::chosen(), simd => vectorised!(simd, self.descend(simd, &ask)));
        self.found.sort_unstable_by_key(|&(region, bound)| (region, bound.to_bits()));
        self.found.dedup_by_key(|found| found.0);
        &self.found
    }

    #[inline(always)]
    fn descend<S: Simd>(&mut self, simd: S, ask: &Ask<impl Radius>) {
        let &Ask { query, radius, home, .. } = ask;
        let mut top = 0;
        while let Some(child) = self.only_child(top as usize, query, radius) {
            match child {
                Child::Node(node) => top = node,
                Child::Cell(cell) if home.contains(&self.plan.region_of(cell)) => return,
                Child::Cell(_) => break,
            }
        }
        self.pending.push((top, 0.0));
        let root = &mut self.half_spaces[0];
        root.normal.fill(0.0);
        (root.tilt, root.offset, root.horizon) = (0.0, 0.0, f64::INFINITY);
        while let Some((node, floor)) = self.pending.pop() {
            std::mem::swap(&mut self.entry, &mut self.half_spaces[self.pending.len()]);
            self.enter(simd, node as usize, floor, ask);
        }
    }

    /// The one child that entering a node would leave, if that is quickly told: as when the ball lies within the
    /// inradius of the last query's leader.
    #[inline(always)]
    fn only_child(&mut self, at: usize, query: &[f32], radius: f64) -> Option<Child> {
        let (Node { splitter, children }, leader) = (&self.plan.nodes[at], self.leaders[at]);
        match splitter {
            Splitter::Diagram(diagram) => {
                self.view.is_within_inradius(diagram, leader, query, radius).then(|| children[leader])
            }
            Splitter::Sphere(sphere) => sphere.only_part(query, radius).map(|part| children[part]),
            Splitter::Whole => None,
        }
    }

    #[inline(always)]
    fn enter<S: Simd>(&mut self, simd: S, at: usize, floor: f64, ask: &Ask<impl Radius>) {
        let &Ask { query, own_radius, radius, home, strips, ref each } = ask;
        let (node, strips) = (&self.plan.nodes[at], strips.0.get(at).and_then(Option::as_ref));
        let diagram = match &node.splitter {
            Splitter::Diagram(diagram)
                if self.view.look(simd, diagram, query, own_radius..radius, strips, &self.entry) =>
            {
                self.leaders[at] = self.view.leader;
                Some(diagram)
            }
            _ => {
                self.view.survivors.clear();
                self.view.survivors.extend(0..node.children.len());
                None
            }
        };
        let gaps =
            if let Splitter::Sphere(sphere) = &node.splitter { Some(sphere.gaps(query)) } else { None };
        for survivor in 0..self.view.survivors.len() {
            let index = self.view.survivors[survivor];
            let floor = gaps.map_or(floor, |gaps| floor.max(gaps[index]));
            let radii = match node.children[index] {
                // Even a near half-space helps to rule out the cells behind it.
                Child::Node(_) => 0.0..radius,
                Child::Cell(cell) => {
                    let region = Some(self.plan.region_of(cell)).filter(|region| !home.contains(region));
                    let bound = diagram.map_or(0.0, |diagram| self.view.bisector_bound(diagram, index));
                    let bound = bound.max(floor) * (1.0 - CONTRACT_SLACK);
                    let Some(radius) = region.and_then(|region| each(region, bound, &self.found)) else {
                        continue;
                    };
                    own_radius..radius * (1.0 + CONTRACT_SLACK)
                }
            };
            self.half_space.copy_from(&self.entry);
            if let Some(diagram) = diagram {
                self.view.tighten(simd, diagram, index, radii.clone(), &mut self.half_space);
            }
            let bound = self.half_space.bound().max(floor);
            // Strict: a point at exactly the radius may still win its tie.
            if bound > radii.end {
                continue;
            }
            match node.children[index] {
                Child::Cell(cell) => self.found.push((self.plan.region_of(cell), below(bound))),
                Child::Node(child) => {
                    match self.half_spaces.get_mut(self.pending.len()) {
                        Some(spare) => spare.copy_from(&self.half_space),
                        None => self.half_spaces.push(self.half_space.clone()),
                    }
                    self.pending.push((child, floor));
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
