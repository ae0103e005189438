//! A plane between two regions, and the depth of a point behind it.
//!
//! For any plane, the signed distances of `x` on one side and of `y` on the other add up to at most `|x − y|`. That
//! holds whether or not the plane really separates their regions, so a poor plane costs bytes and never a neighbour.

use crate::lanes::{flat, widely};
use crate::plan::{Child, Plan, Splitter};

/// Over twice the relative error of a float64 dot product of 4,096 terms.
const ROUNDING: f64 = 1e-12;
/// Sums kept side by side. Their order is fixed, so every processor gets the same bits.
const SUMS: usize = 4;

/// A plane as one of two regions sees it.
#[derive(Clone, Debug, Default)]
pub struct Separator {
    /// Points into this region, and is at most 1 long. Empty if the regions have no plane, and all depths are zero.
    normal: Vec<f64>,
    origin: Vec<f64>,
    offset: f64,
    /// If the plane is a bisector: its node, the part on this side, and the part beyond.
    pub(crate) parts: Option<(usize, usize, usize)>,
}

impl Separator {
    /// The plane where `direction · (x − origin) + lead` is zero. `None` if float64 cannot measure from it.
    pub fn new(direction: &[f64], origin: &[f32], lead: f64) -> Option<Self> {
        let length = direction.iter().map(|x| x * x).sum::<f64>().sqrt() * (1.0 + ROUNDING);
        (length.is_normal() && (lead / length).abs() < f64::from(f32::MAX)).then(|| Self {
            normal: direction.iter().map(|x| x / length).collect(),
            origin: origin.iter().map(|&x| x.into()).collect(),
            offset: lead / length,
            parts: None,
        })
    }

    /// The vector's signed distance behind the plane, or a little less.
    pub fn depth(&self, vector: &[f32]) -> f64 {
        widely(
            #[inline(always)]
            || self.depth_inline(vector),
        )
    }

    /// [`Separator::depth`], for a loop that is itself compiled for wide instructions.
    #[inline(always)]
    pub fn depth_inline(&self, vector: &[f32]) -> f64 {
        if self.normal.is_empty() {
            return 0.0;
        }
        let (mut sums, mut sizes) = ([0.0; SUMS], [0.0; SUMS]);
        let mut add = |lane: usize, x: f32, normal: f64, origin: f64| {
            let term = (f64::from(x) - origin) * normal;
            (sums[lane], sizes[lane]) = (sums[lane] + term, sizes[lane] + term.abs());
        };
        let ((normal, normal_rest), (origin, origin_rest)) = (
            self.normal[..vector.len()].as_chunks::<SUMS>(),
            self.origin[..vector.len()].as_chunks::<SUMS>(),
        );
        let (vector, rest) = vector.as_chunks::<SUMS>();
        for ((x, normal), origin) in vector.iter().zip(normal).zip(origin) {
            (0..SUMS).for_each(|lane| add(lane, x[lane], normal[lane], origin[lane]));
        }
        (0..rest.len()).for_each(|lane| add(lane, rest[lane], normal_rest[lane], origin_rest[lane]));
        let total = |parts: [f64; SUMS]| parts.iter().sum::<f64>();
        total(sums) + self.offset - ROUNDING * (total(sizes) + self.offset.abs())
    }

    /// The same plane, as the other region sees it.
    pub fn reversed(&self) -> Self {
        Self {
            normal: self.normal.iter().map(|x| -x).collect(),
            origin: self.origin.clone(),
            offset: -self.offset,
            parts: self.parts.map(|(node, inner, outer)| (node, outer, inner)),
        }
    }
}

impl Plan {
    /// For each region, its plane with `home` as `home` sees it: the bisector that parts their principal cells.
    /// Two regions get the same plane, reversed.
    pub fn separators(&self, home: u32) -> Vec<Separator> {
        let separator = self.separator_between();
        (0..self.regions).map(|other| separator(home, other)).collect()
    }

    /// Returns the way to find one of [`Plan::separators`], given `home` and the other region.
    pub fn separator_between(&self) -> impl Fn(u32, u32) -> Separator {
        let (mut parents, mut leaves) = (vec![None; self.nodes.len()], vec![None; self.regions as usize]);
        for (at, node) in self.nodes.iter().enumerate() {
            for (index, &child) in node.children.iter().enumerate() {
                match child {
                    Child::Node(child) => parents[child as usize] = Some((at, index)),
                    Child::Cell(cell) => {
                        let leaf = &mut leaves[self.region_of(cell) as usize];
                        *leaf =
                            Some(leaf.map_or((cell, (at, index)), |known| (cell, (at, index)).min(known)));
                    }
                }
            }
        }
        move |home, other| {
            let path = |region: u32| {
                let leaf = leaves[region as usize].map(|leaf| leaf.1);
                Vec::from_iter(std::iter::successors(leaf, |step| parents[step.0])).into_iter().rev()
            };
            let fork = path(home).zip(path(other)).find(|(own, other)| own != other);
            fork.and_then(|((node, own), (_, other))| self.bisector(node, own, other)).unwrap_or_default()
        }
    }

    fn bisector(&self, node: usize, inner: usize, outer: usize) -> Option<Separator> {
        let Splitter::Diagram(diagram) = &self.nodes[node].splitter else { return None };
        let between = diagram.pivot(inner).iter().zip(diagram.pivot(outer));
        let between = Vec::from_iter(between.map(|(&a, &b)| f64::from(a) - f64::from(b)));
        let lead = f64::from(flat(&diagram.biases)[inner]) - f64::from(flat(&diagram.biases)[outer]);
        let plane = Separator::new(&between, &diagram.frame.centre, lead / diagram.frame.scale)?;
        Some(Separator { parts: Some((node, inner, outer)), ..plane })
    }
}
