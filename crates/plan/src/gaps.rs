//! Finds clusters with empty space between them. A boundary that runs through a gap costs nothing.

use kestrel_search::simd::{Floats, Kernel, Simd, vectorised, with_simd};

use crate::lanes::{Columns, Largest, dot, flat, padded, squares};

const PIVOTS_MAX: usize = 1024;
const ROWS_MAX: usize = 6144;
/// A row is *snug* if its squared distance to its seed is under this share of that to the next seed.
const SNUG_RATIO: f32 = 0.45;
const SNUG_SHARE_MIN: f64 = 0.75;
/// A split must part at least this share of all pairs of rows.
const PARTED_SHARE_MIN: f64 = 0.05;

pub struct Clusters {
    pub pivots: Vec<f32>,
    /// Whether so few rows are strays that it matters little which clusters share a region.
    pub clean: bool,
}

/// Seeds farthest-first, which reaches every cluster before it splits any, and stops at the count
/// that best parts the rows while leaving them snug. Seeds are no evidence of their own snugness.
pub fn find_clusters(dim: usize, local: &[f32]) -> Option<Clusters> {
    let stride = (local.len() / dim).div_ceil(ROWS_MAX.min(ROWS_MAX * 64 / dim)).max(1);
    let local: Vec<f32> = local.chunks_exact(dim).step_by(stride).flatten().copied().collect();
    let rows = local.len() / dim;
    let mut seeding = Seeding::new(dim, &local);
    let lengths = local.chunks_exact(dim).map(|row| dot(row, row));
    let mut seed = lengths.enumerate().min_by(|a, b| a.1.total_cmp(&b.1))?.0;
    let mut best: Option<(f64, f64, Vec<u32>, usize)> = None;
    for seeds in 1..=PIVOTS_MAX.min(rows / 3) {
        let vector = &local[seed * dim..][..dim];
        let (snug, farthest) =
            with_simd!(Kernel::chosen(), simd => vectorised!(simd, seeding.add(simd, vector, seeds - 1)));
        let snug = snug.saturating_sub(seeds) as f64 / (rows - seeds) as f64;
        if snug >= SNUG_SHARE_MIN && best.as_ref().is_none_or(|best| snug > best.0) {
            let owners: Vec<u32> = flat(&seeding.owners)[..rows].iter().map(|&owner| owner as u32).collect();
            let shares = sizes(&owners, seeds).into_iter().map(|size| size as f64 / rows as f64);
            let parted = 1.0 - shares.map(|share| share * share).sum::<f64>();
            if parted >= PARTED_SHARE_MIN && best.as_ref().is_none_or(|best| snug * parted > best.0) {
                best = Some((snug * parted, snug, owners, seeds));
            }
        }
        // Past the count of clusters, seeds only split them.
        if farthest.1 <= 0.0 || best.as_ref().is_some_and(|best| snug < 0.8 * best.1 && seeds > 2 * best.3) {
            break;
        }
        seed = farthest.0;
    }
    let (_, snug, owners, seeds) = best?;
    let sizes = sizes(&owners, seeds);
    let mut pivots = vec![0.0; seeds * dim];
    for (row, &owner) in local.chunks_exact(dim).zip(&owners) {
        let share = 1.0 / sizes[owner as usize] as f32;
        pivots[owner as usize * dim..].iter_mut().zip(row).for_each(|(pivot, value)| *pivot += value * share);
    }
    // Clusters seen once tell how much lies in clusters not seen at all (Good and Turing).
    let unseen = sizes.iter().filter(|&&size| size == 1).count() as f64 / rows as f64;
    Some(Clusters { pivots, clean: snug - unseen > 0.97 })
}

/// Each row's squared distances to its two nearest seeds, and the number of the nearest.
struct Seeding {
    rows: Columns,
    nearest: Vec<Floats>,
    next: Vec<Floats>,
    owners: Vec<Floats>,
}

impl Seeding {
    fn new(dim: usize, local: &[f32]) -> Self {
        let rows = Columns::from_rows(dim, local);
        // Spare lanes are never farthest, and never snug.
        let nearest = padded(vec![f32::INFINITY; rows.len], 0.0);
        Self { rows, next: nearest.clone(), owners: vec![Floats::default(); nearest.len()], nearest }
    }

    /// Returns how many rows are now snug, and which is farthest from every seed, and how far.
    #[inline(always)]
    fn add<S: Simd>(&mut self, simd: S, seed: &[f32], number: usize) -> (usize, (usize, f32)) {
        let (mut snug, mut farthest) = (0, Largest::new());
        for (at, block) in self.rows.blocks().enumerate() {
            let (squares, nearest) = (squares(simd, block, seed), self.nearest[at]);
            self.owners[at] = simd.if_above(nearest, squares, simd.splat(number as f32), self.owners[at]);
            self.next[at] = simd.min(self.next[at], simd.max(nearest, squares));
            self.nearest[at] = simd.min(nearest, squares);
            snug +=
                simd.above(simd.mul(simd.splat(SNUG_RATIO), self.next[at]), self.nearest[at]).count_ones();
            farthest.offer(simd, at, self.nearest[at]);
        }
        (snug as usize, farthest.get(simd))
    }
}

fn sizes(owners: &[u32], seeds: usize) -> Vec<u32> {
    let mut sizes = vec![0; seeds];
    owners.iter().for_each(|&owner| sizes[owner as usize] += 1);
    sizes
}
