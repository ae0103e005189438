//! Finds clusters with empty space between them. A boundary that runs through a gap costs nothing.

use crate::tuning::gaps::*;
use kestrel_partition::lanes::{Columns, Largest, dot, flat, padded, square, squares};
use kestrel_partition::{rounded, voronoi_biases};
use kestrel_search::simd::{Floats, Kernel, Simd, vectorised, with_simd};

pub struct Clusters {
    pub pivots: Vec<f32>,
    pub biases: Vec<f32>,
    /// Whether so few rows are strays that it matters little which clusters share a region.
    pub clean: bool,
}

/// The rows' nearest seeds, at one count of seeds.
#[derive(Clone)]
struct Clustering {
    owners: Vec<u32>,
    sizes: Vec<u32>,
    snug: f64,
    merit: f64,
}

pub fn find_clusters(dim: usize, local: &[f32]) -> Option<Clusters> {
    // The sample is in random order.
    let local = &local[..local.len().min(ROWS_MAX * dim.min(64) / dim * dim)];
    let mut seeding = Seeding::new(dim, local);
    let mut clusterings = seed(&mut seeding, local);
    clusterings.dedup_by_key(|clustering| clustering.sizes.len());
    clusterings.iter().find_map(|clustering| confirm(&seeding.rows, local, clustering))
}

/// Seeds farthest-first, which reaches every cluster before it splits any, and keeps the counts
/// that best part the rows while leaving them snug. Seeds are no evidence of their own snugness.
fn seed(seeding: &mut Seeding, local: &[f32]) -> Vec<Clustering> {
    let (dim, rows) = (seeding.rows.dim, seeding.rows.len);
    let lengths = local.chunks_exact(dim).map(|row| dot(row, row));
    let mut seed = lengths.enumerate().min_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |central| central.0);
    let mut best: [Option<Clustering>; 3] = Default::default();
    for seeds in 1..=PIVOTS_MAX.min(rows / 3) {
        let vector = &local[seed * dim..][..dim];
        let (snug, farthest) =
            with_simd!(Kernel::chosen(), simd => vectorised!(simd, seeding.add(simd, vector, seeds - 1)));
        let snug = snug.saturating_sub(seeds) as f64 / (rows - seeds) as f64;
        let is_beaten =
            |best: &Option<Clustering>, merit| best.as_ref().is_none_or(|best| merit > best.merit);
        let tiers = SNUG_SHARES.partition_point(|&share| share <= snug);
        if best[..tiers].iter().any(|best| is_beaten(best, snug)) {
            let owners: Vec<u32> = flat(&seeding.owners)[..rows].iter().map(|&owner| owner as u32).collect();
            let mut sizes = vec![0; seeds];
            owners.iter().for_each(|&owner| sizes[owner as usize] += 1);
            let parted =
                1.0 - sizes.iter().map(|&size| f64::from(size * size)).sum::<f64>() / (rows * rows) as f64;
            let clustering = Clustering { owners, sizes, snug, merit: snug * parted };
            for best in best[..tiers]
                .iter_mut()
                .filter(|best| parted >= PARTED_SHARE_MIN && is_beaten(best, clustering.merit))
            {
                *best = Some(clustering.clone());
            }
        }
        // Past the count of clusters, seeds only split them.
        let is_past = |best: &Clustering| {
            best.merit > 0.8 && snug < 0.9 * best.snug && 2 * seeds > 3 * best.sizes.len()
        };
        if farthest.1 <= 0.0 || best[0].as_ref().is_some_and(is_past) {
            break;
        }
        seed = farthest.0;
    }
    best.into_iter().flatten().collect()
}

/// Moves each seed to its rows' mean, and checks that the faces run through empty space.
/// Snugness alone does not show that: a seed at the edge of any cloud leaves most rows snug with the central one.
fn confirm(
    rows: &Columns,
    local: &[f32],
    Clustering { owners, sizes, snug, .. }: &Clustering,
) -> Option<Clusters> {
    let dim = rows.dim;
    let mut pivots = vec![0.0; sizes.len() * dim];
    for (row, &owner) in local.chunks_exact(dim).zip(owners) {
        let share = 1.0 / sizes[owner as usize].max(1) as f32;
        pivots[owner as usize * dim..].iter_mut().zip(row).for_each(|(pivot, value)| *pivot += value * share);
    }
    let pivots = rounded(&pivots);
    let biases = voronoi_biases(dim, &pivots);
    let pivot = |at: u32| &pivots[at as usize * dim..][..dim];
    let top_two = rows.top_two_among(&pivots, &biases).into_iter();
    let at_faces = top_two.filter(|top| top.lead < FACE_WIDTH * square(pivot(top.first), pivot(top.second)));
    let minority = rows.len - *sizes.iter().max()? as usize;
    // Clusters seen once tell how much lies in clusters not seen at all (Good and Turing).
    let unseen = sizes.iter().filter(|&&size| size == 1).count();
    let clean = snug - unseen as f64 / rows.len as f64 > 0.97;
    (at_faces.count() as f64 <= FACE_SHARE_MAX * minority.saturating_sub(unseen) as f64).then_some(Clusters {
        pivots,
        biases,
        clean,
    })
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
