//! Which regions a ball may reach.
//!
//! # Why a face holds, although assignment rounds
//!
//! In a diagram's frame let `u` and `v` be the exact coordinates of the query `x` and of a point `y`,
//! `S` the exact score and `s` the computed one. With `γ` = [`slack`] and neither point clamped,
//!
//! ```text
//!     |s_j(v) − S_j(v)|  ≤  (γ (|p_j| |v| + |b_j|) + TINY) / 2.
//! ```
//!
//! If `y` was assigned to pivot `j` then `s_j(v) ≥ s_i(v)` for every `i`. Scores are affine, and
//! `|v| ≤ |u| + |v − u|`. So, with `e_j = 2γ (|p_j| |u| + |b_j|) + 2 TINY`, which is twice what is needed,
//!
//! ```text
//!     (p_j − p_i) · (v − u) + γ (|p_i| + |p_j|) |v − u|  ≥  (s_i(u) − e_i) − (s_j(u) + e_j).
//! ```
//!
//! That is a [`Face`]. A clamped `y` has `|v| ≥ 2⁴⁰`, so it lies beyond the horizon of any query with
//! `|u| ≤ 2³⁸`. A query farther out than that learns nothing from the diagram.

use std::array::from_fn;
use std::ops::Range;

use kestrel_search::Points;
use rayon::prelude::*;

use crate::diagram::{Diagram, TINY, length_above, slack};
use crate::frame::COORDINATE_MAX;
use crate::lanes::{LANES, Lanes, largest, mask, set_bits, vectorized};
use crate::plan::{Child, Plan};
use crate::wall::{Face, Wall};

/// A region that may hold a point within the radius of a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Visit {
    pub row: u32,
    pub region: u32,
    /// No point of the region is nearer than this. A distance, not its square.
    pub bound: f32,
}

const HORIZON: f64 = COORDINATE_MAX / 4.0;
/// Covers the gap between the contract's distance and the true one (under 2⁻⁴²), and square roots.
const CONTRACT_SLACK: f64 = 1e-9;
/// Faces tried for each cell that the bisector fails to rule out.
const FACES_MAX: usize = 6;

impl Plan {
    /// Every region outside the tile group of `home` that may hold a point whose contract distance
    /// from a row is at most that row's radius, ordered by row and then by region.
    /// A negative radius skips its row. A row's visits depend on that row alone.
    pub fn visits(&self, home: u32, points: &Points, radii_squared: &[f64]) -> Vec<Visit> {
        assert_eq!(points.len(), radii_squared.len());
        let group = self.tile_group(home);
        if group.len() == self.regions as usize {
            return Vec::new();
        }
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

/// A descent of the tree, with buffers that last from one query to the next.
pub(crate) struct Walk<'a> {
    plan: &'a Plan,
    /// Nodes still to be entered, each with the wall at the same place in `walls`.
    pending: Vec<u32>,
    walls: Vec<Wall>,
    entry: Wall,
    wall: Wall,
    view: View,
    found: Vec<(u32, f32)>,
}

/// One diagram as the query sees it.
#[derive(Default)]
struct View {
    local: Vec<f32>,
    /// The computed scores, less and plus their errors.
    lows: Vec<Lanes>,
    highs: Vec<Lanes>,
    /// The pivot that certainly scores highest.
    leader: usize,
    /// Each pivot's dot product with the normal of the entry wall, and of the present one.
    entry_slopes: Vec<Lanes>,
    slopes: Vec<Lanes>,
    /// The children that the leader's bisectors do not rule out.
    survivors: Vec<usize>,
}

impl<'a> Walk<'a> {
    pub fn new(plan: &'a Plan, dim: usize) -> Self {
        let view = View { local: vec![0.0; dim], ..View::default() };
        let (entry, wall) = (Wall::open(dim), Wall::open(dim));
        Self { plan, pending: Vec::new(), walls: vec![wall.clone()], entry, wall, view, found: Vec::new() }
    }

    /// The regions outside `home` that the ball may reach, with their bounds.
    pub fn reach(&mut self, query: &[f32], radius: f64, home: &Range<u32>) -> &[(u32, f32)] {
        self.found.clear();
        self.pending.clear();
        self.pending.push(0);
        let root = &mut self.walls[0];
        root.normal.fill(0.0);
        (root.tilt, root.offset, root.horizon) = (0.0, 0.0, f64::INFINITY);
        vectorized(
            #[inline(always)]
            || {
                while let Some(node) = self.pending.pop() {
                    self.entry.copy_from(&self.walls[self.pending.len()]);
                    self.enter(node, query, radius * (1.0 + CONTRACT_SLACK), home);
                }
            },
        );
        self.found.sort_unstable_by_key(|&(region, bound)| (region, bound.to_bits()));
        self.found.dedup_by_key(|found| found.0);
        &self.found
    }

    #[inline(always)]
    fn enter(&mut self, node: u32, query: &[f32], radius: f64, home: &Range<u32>) {
        let node = &self.plan.nodes[node as usize];
        let diagram = match &node.diagram {
            Some(diagram) if self.view.look(diagram, query, radius, &self.entry) => Some(diagram),
            _ => None,
        };
        if diagram.is_none() {
            self.view.survivors.clear();
            self.view.survivors.extend(0..node.children.len());
        }
        for survivor in 0..self.view.survivors.len() {
            let index = self.view.survivors[survivor];
            if matches!(node.children[index], Child::Cell(cell) if home.contains(&self.plan.region_of(cell)))
            {
                continue;
            }
            self.wall.copy_from(&self.entry);
            if let Some(diagram) = diagram {
                self.view.tighten(diagram, index, radius, &mut self.wall);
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

impl View {
    /// Scores the query, and tries the bisector of the leader with every pivot. False if the query is too far out.
    #[inline(always)]
    fn look(&mut self, diagram: &Diagram, query: &[f32], radius: f64, entry: &Wall) -> bool {
        diagram.frame.place(query, &mut self.local);
        let (length, slack) = (length_above(&self.local), slack(query.len()));
        if f64::from(length) > HORIZON {
            return false;
        }
        self.lows.clone_from(&diagram.biases);
        self.highs.resize(self.lows.len(), [0.0; LANES]);
        diagram.columns.add_dots(&self.local, &mut self.lows);
        let pivots = diagram.lengths.iter().zip(&diagram.biases);
        for ((low, high), (lengths, biases)) in self.lows.iter_mut().zip(&mut self.highs).zip(pivots) {
            // Spare lanes get a low of minus infinity and a high of NaN.
            let error: Lanes =
                from_fn(|at| 2.0 * (slack * lengths[at].mul_add(length, biases[at].abs()) + TINY));
            (*low, *high) = (from_fn(|at| low[at] - error[at]), from_fn(|at| low[at] + error[at]));
        }
        let floor;
        (self.leader, floor) = largest(self.lows.iter().copied());

        let radius = radius * diagram.frame.scale;
        let radius = if radius < HORIZON { (radius as f32).next_up() * (1.0 + slack) } else { f32::INFINITY };
        let leader_length = diagram.lengths.as_flattened()[self.leader];
        self.survivors.clear();
        let blocks = self.highs.iter().zip(diagram.spans(self.leader)).zip(&diagram.lengths);
        for (block, ((highs, spans), lengths)) in blocks.enumerate() {
            let steepness: Lanes = from_fn(|at| slack.mul_add(leader_length + lengths[at], spans[at]));
            for at in set_bits(mask(|at| floor - highs[at] <= radius * steepness[at])) {
                self.survivors.push(block * LANES + at);
            }
        }

        self.entry_slopes.clear();
        self.entry_slopes.resize(self.lows.len(), [0.0; LANES]);
        if entry.offset > 0.0 {
            diagram.columns.add_dots(&entry.normal, &mut self.entry_slopes);
        }
        true
    }

    /// Pushes `wall` away from the query, by leaning it on the faces of cell `inner` that its foot violates most.
    #[inline(always)]
    fn tighten(&mut self, diagram: &Diagram, inner: usize, radius: f64, wall: &mut Wall) {
        if inner == self.leader && wall.offset <= 0.0 {
            return;
        }
        self.slopes.clone_from(&self.entry_slopes);
        let (scale, spans) = (diagram.frame.scale, diagram.spans(inner));
        let (high, lengths) = (self.highs.as_flattened()[inner], diagram.lengths.as_flattened());
        for _ in 0..FACES_MAX {
            let foot = (wall.offset * scale) as f32;
            let own = self.slopes.as_flattened()[inner].mul_add(foot, high);
            let rivals = self.lows.iter().zip(&self.slopes).zip(spans);
            let (outer, violation) = largest(rivals.map(
                #[inline(always)]
                |((lows, slopes), spans)| {
                    from_fn(|at| (slopes[at].mul_add(foot, lows[at]) - own) / spans[at])
                },
            ));
            if violation <= 0.03 * foot.max(0.0) || outer == inner || outer >= diagram.len() {
                return;
            }
            let span = spans.as_flattened()[outer];
            let face = Face {
                inner: diagram.pivot(inner),
                outer: diagram.pivot(outer),
                span,
                tilt: slack(self.local.len()) * (lengths[inner] + lengths[outer]) / span,
                offset: (f64::from(self.lows.as_flattened()[outer]) - f64::from(high))
                    / (f64::from(span) * scale),
                horizon: HORIZON / scale,
            };
            let cosine = (self.slopes.as_flattened()[inner] - self.slopes.as_flattened()[outer]) / span;
            let Some((old, new)) = wall.lean_on(&face, cosine) else { return };
            if wall.bound() > radius {
                return;
            }
            // Up to a constant, `p · (inner − outer)` is half the difference of p's squared spans to the two.
            let step = 0.5 * new / span;
            for ((slopes, near), far) in self.slopes.iter_mut().zip(spans).zip(diagram.spans(outer)) {
                *slopes = from_fn(|at| {
                    ((far[at] - near[at]) * (far[at] + near[at])).mul_add(step, slopes[at] * old)
                });
            }
        }
    }
}

/// The bound as a float32 that is no larger than any contract distance it stands for.
#[inline(always)]
fn below(bound: f64) -> f32 {
    if bound > 0.0 { ((bound * (1.0 - CONTRACT_SLACK)) as f32).next_down().max(0.0) } else { 0.0 }
}
