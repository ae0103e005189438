//! Finds clusters with empty space between them. A boundary that runs through a gap costs nothing.

use crate::lanes::{Columns, LANES, add_squares, largest, padded, pick, vectorized};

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
    let columns = Columns::from_rows(dim, &local);
    // Spare lanes are never farthest, and never snug.
    let mut nearest = padded(vec![f32::INFINITY; rows], 0.0);
    let mut next = nearest.clone();
    let mut owners = vec![[0u32; LANES]; nearest.len()];
    let central = columns.blocks().map(|block| add_squares(block, &vec![0.0; dim], [0.0; LANES]));
    let central = central.flatten().take(rows).enumerate().min_by(|a, b| a.1.total_cmp(&b.1));
    let mut seed = central?.0;
    let mut best: Option<(f64, f64, Vec<u32>, usize)> = None;
    for seeds in 1..=PIVOTS_MAX.min(rows / 3) {
        let vector = &local[seed * dim..][..dim];
        let (snug, farthest) = vectorized(
            #[inline(always)]
            || {
                let mut snug = [0u32; LANES];
                let states = nearest.iter_mut().zip(&mut next).zip(&mut owners);
                for (block, ((nearest, next), owners)) in columns.blocks().zip(states) {
                    let squares = add_squares(block, vector, [0.0; LANES]);
                    for at in 0..LANES {
                        let wins = squares[at] < nearest[at];
                        next[at] =
                            pick(wins, nearest[at], pick(squares[at] < next[at], squares[at], next[at]));
                        owners[at] = pick(wins, seeds as u32 - 1, owners[at]);
                        nearest[at] = pick(wins, squares[at], nearest[at]);
                        snug[at] += u32::from(nearest[at] < SNUG_RATIO * next[at]);
                    }
                }
                (snug.iter().sum::<u32>() as usize, largest(nearest.iter().copied()))
            },
        );
        let snug = snug.saturating_sub(seeds) as f64 / (rows - seeds) as f64;
        if snug >= SNUG_SHARE_MIN && best.as_ref().is_none_or(|best| snug > best.0) {
            let owners = &owners.as_flattened()[..rows];
            let shares = sizes(owners, seeds).into_iter().map(|size| size as f64 / rows as f64);
            let parted = 1.0 - shares.map(|share| share * share).sum::<f64>();
            if parted >= PARTED_SHARE_MIN && best.as_ref().is_none_or(|best| snug * parted > best.0) {
                best = Some((snug * parted, snug, owners.to_vec(), seeds));
            }
        }
        if farthest.1 <= 0.0 {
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

fn sizes(owners: &[u32], seeds: usize) -> Vec<u32> {
    let mut sizes = vec![0; seeds];
    owners.iter().for_each(|&owner| sizes[owner as usize] += 1);
    sizes
}
