//! Leaves out of a walk the regions that a point lies too deep for, sixteen at a time.
//!
//! A [`Separator`] is a bisector of some diagram, and a walk measures the gap to every bisector of the leading part. So
//! where the leader is on the home side, the depths cost nothing more.

use kestrel_search::simd::{Floats, LANES, Lanes, Simd};

use crate::plan::{Child, Plan, Splitter};
use crate::separator::Separator;

/// For one region, the strips along its borders. By default there are none, and no region is left out.
#[derive(Default)]
pub struct Strips(pub(crate) Vec<Option<NodeStrips>>);

/// The strips along the bisectors of one part of a diagram.
pub(crate) struct NodeStrips {
    /// That part.
    pub own: usize,
    /// The three numbers of each other part, in local units, and rounded to widen its strip.
    blocks: Vec<[Floats; 3]>,
}

impl Strips {
    /// Takes some of one region's [`Plan::separators`], each with three numbers: `[radius_max, own, other]`.
    /// A walk may then leave out the region beyond one, if in exact arithmetic the point's `radius ≤ radius_max`, its
    /// `depth > own`, and `depth + other > radius`.
    pub fn new<'a>(plan: &Plan, borders: impl IntoIterator<Item = (&'a Separator, [f64; 3])>) -> Self {
        let mut nodes = Vec::from_iter(plan.nodes.iter().map(|_| None));
        for (separator, numbers) in borders {
            let Some((at, own, part)) = separator.parts else { continue };
            // A part that is not a cell holds other regions too.
            let node = &plan.nodes[at];
            let (Splitter::Diagram(diagram), Child::Cell(_)) = (&node.splitter, node.children[part]) else {
                continue;
            };
            let endless = || vec![[Lanes([f32::INFINITY; LANES]); 3]; diagram.biases.len()];
            let strips = nodes[at].get_or_insert_with(|| NodeStrips { own, blocks: endless() });
            assert_eq!(strips.own, own, "the separators are those of one region");
            let [radius_max, own, other] = numbers.map(|length| (length * diagram.frame.scale) as f32);
            // Only a positive gap is known to be less than the depth.
            let widened = [radius_max.next_down(), own.next_up().max(0.0), other.next_down()];
            for (lanes, number) in strips.blocks[part / LANES].iter_mut().zip(widened) {
                lanes.0[part % LANES] = number;
            }
        }
        Self(nodes)
    }
}

impl NodeStrips {
    /// The parts of a block that may be left out, given the radius and the gaps of `view.rs`, both local.
    ///
    /// A positive gap is a lead that is less than the exact one, over a steepness that is more than the span, so it is
    /// less than the depth. Rounding is monotone, so a computed sum above the radius is truly above it.
    #[inline(always)]
    pub fn missed<S: Simd>(&self, simd: S, block: usize, gaps: Floats, radius: f64) -> u16 {
        let ([radius_max, own, other], radius) = (self.blocks[block], simd.splat((radius as f32).next_up()));
        simd.above(radius_max, radius) & simd.above(gaps, own) & simd.above(simd.add(gaps, other), radius)
    }
}
