//! Queries that reach a patch from too far away for its frame: outliers, mostly.
//!
//! Such a query has no image, but its direction has. In steps from the patch's centre, let the query lie at
//! distance `D` in direction `u`. A point `p` is within a reach `r` of it only if its *lead*,
//!
//! ```text
//!     u · p − |p|² / 2D,    is at least    (D² − r²) / 2D.
//! ```
//!
//! Leads are computed from the images of `p` and of `u × RADIUS_STEPS`. Each is off by at most the frame's
//! margin, so the first term is off by under 2.1 margins, and the second, with `D` at least two radii, by
//! under 0.6. Three margins leave over 0.4 steps for rounding in f32 numbers that matter only below 2¹⁴.
//!
//! `D` and `r` stay in f64, with no more slack than their rounding needs: one f32 step of an outlier's distance
//! can be wider than the whole index.

use super::mask::{Mask, kept_leaves};
use crate::layout::{AXES_BLOCK, Frame, GROUP, LEAF, LEAF_TILES, Matrix, RADIUS_STEPS};
use crate::patch::{BoxRow, Level, Patch, Tiles};
use crate::simd::{Floats, Ints, LANES, Simd, each_half, first_lanes, set_bits};
use crate::squared_distance;

/// What a far query's candidates are given to.
pub(super) trait Seeker {
    /// No vector is wanted whose contract distance is above this.
    fn reach(&self) -> f64;

    /// Takes some entries that may be within reach.
    fn offer<S: Simd>(&mut self, simd: S, entries: &[u32]);
}

/// A query as a distant patch sees it.
struct Bearing<'a> {
    frame: &'a Frame,
    /// The image of its direction, each word in every lane.
    words: Vec<Ints>,
    /// In units of length.
    distance: f64,
    /// Steps in a unit of length.
    scale: f64,
    margin: f64,
}

/// Offers a query every vector of the patch that `mask` keeps and that may be within its reach, likeliest groups first.
#[inline(always)]
pub(super) fn offer<S: Simd>(
    simd: S,
    points: Matrix,
    patch: &Patch,
    vector: &[f32],
    mask: &Mask,
    seeker: &mut impl Seeker,
) {
    let frame = &patch.frame;
    let (distance, slack) = (squared_distance(vector, &frame.centre).sqrt(), slack(vector.len()));
    if distance / slack - frame.radius * slack > frame.blurred(seeker.reach()) * slack {
        return;
    }
    let (bearing, tiles) = (Bearing::new(simd, frame, vector, distance), patch.tiles(simd, points));
    let mut groups = Vec::new();
    for set in 0..tiles.count.div_ceil(GROUP * LANES) {
        let (boxes, present) = tiles.boxes(Level::Group, set);
        let leads = bearing.box_leads(simd, boxes).0;
        groups.extend(set_bits(present).map(|lane| (leads[lane], set * LANES + lane)));
    }
    groups.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    for (lead, group) in groups {
        let needed = bearing.lead_needed(seeker.reach());
        if needed > lead {
            break;
        }
        let ((boxes, present), mask) = (tiles.boxes(Level::Leaf, group), mask.of(group));
        let present = present & kept_leaves(mask);
        for lane in set_bits(present & !simd.above(simd.splat(needed), bearing.box_leads(simd, boxes))) {
            bearing.offer_leaf(simd, tiles, (group * LANES + lane, mask[lane]), seeker);
        }
    }
}

/// The root of a contract distance is within `(dim / 2 + 2) × 2⁻⁵³` of the true one, relatively. This factor
/// covers twice that, and a few more operations.
#[inline(always)]
fn slack(dim: usize) -> f64 {
    1.0 + (dim / 2 + 8) as f64 * f64::EPSILON
}

impl<'a> Bearing<'a> {
    #[inline(always)]
    fn new<S: Simd>(simd: S, frame: &'a Frame, vector: &[f32], distance: f64) -> Self {
        let (dim, shrink) = (vector.len(), f64::from(RADIUS_STEPS) / distance);
        let mut centred = Vec::with_capacity(dim);
        for (&value, &centre) in vector.iter().zip(&frame.centre) {
            centred.push(simd.splat(((f64::from(value) - f64::from(centre)) * shrink) as f32));
        }
        let mut image = vec![Floats::default(); dim.next_multiple_of(AXES_BLOCK)];
        for block in 0..frame.extents.len().div_ceil(AXES_BLOCK) {
            frame.turn::<S, true>(simd, &centred, block, &mut image);
        }
        let mut words = vec![Ints::default(); dim.div_ceil(2)];
        frame.round(simd, &centred, &mut image, &mut words);
        let root_scale = f64::from(frame.root_scale());
        Self { frame, words, distance, scale: root_scale * root_scale, margin: frame.margin().into() }
    }

    /// A computed lead under this is out of reach. Minus infinity if the reach is infinite.
    #[inline(always)]
    fn lead_needed(&self, reach: f64) -> f32 {
        let slack = slack(2 * self.words.len());
        let (distance, reach) = (self.distance / slack, self.frame.blurred(reach) * slack);
        let lead = (distance - reach) * (distance + reach) / (2.0 * distance);
        (lead * self.scale - 3.0 * self.margin) as f32
    }

    /// From the images' dot products with the direction's, times `factor`, and their squared norms.
    #[inline(always)]
    fn leads<S: Simd>(&self, simd: S, dots: Ints, factor: f32, norms: Ints) -> Floats {
        let along = simd.mul(simd.to_floats(dots), simd.splat(1.0 / (factor * RADIUS_STEPS)));
        simd.mul_add(simd.to_floats(norms), simd.splat((-0.5 / (self.distance * self.scale)) as f32), along)
    }

    /// At least the lead of every image in each box. The dot product with a corner fits an `i32`:
    /// each of the corner's coordinates is that of one of at most 1,024 images, so in any dimension
    /// the product is at most about `√1024 × RADIUS_STEPS²`.
    #[inline(always)]
    fn box_leads<S: Simd>(&self, simd: S, boxes: &[BoxRow]) -> Floats {
        let zero = simd.splat_int(0);
        let (mut dots, mut norms) = (zero, zero);
        for (&word, &[low, high]) in self.words.iter().zip(boxes) {
            dots = simd.dot_pairs(dots, each_half(word, zero, i16::max), high);
            dots = simd.dot_pairs(dots, each_half(word, zero, i16::min), low);
            let gaps = simd.gap_pairs(zero, low, high);
            norms = simd.dot_pairs(norms, gaps, gaps);
        }
        self.leads(simd, dots, 1.0, norms)
    }

    #[inline(always)]
    fn offer_leaf<S: Simd>(
        &self,
        simd: S,
        tiles: &Tiles,
        (leaf, kept): (usize, [u16; LEAF_TILES]),
        seeker: &mut impl Seeker,
    ) {
        let needed = simd.splat(self.lead_needed(seeker.reach()));
        for (part, entries) in tiles.entries()[leaf * LEAF..].chunks(LANES).take(LEAF_TILES).enumerate() {
            let (tile, mut dots) = (tiles.tile(leaf * LEAF_TILES + part), simd.splat_int(0));
            for (&words, &word) in tile.words().iter().zip(&self.words) {
                dots = simd.dot_pairs(dots, words, word);
            }
            // A tile holds −2 times its images.
            let passed = kept[part]
                & first_lanes(entries.len())
                & !simd.above(needed, self.leads(simd, dots, -2.0, tile.norms()));
            let mut chosen = [0; LANES];
            chosen.iter_mut().zip(set_bits(passed)).for_each(|(chosen, lane)| *chosen = entries[lane]);
            seeker.offer(simd, &chosen[..passed.count_ones() as usize]);
        }
    }
}
