//! Packs light cells into regions. Loads are measured in regions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::balance::Cloud;
use crate::tuning::bundles::*;

/// Cells that are to share a region.
#[derive(Clone, Debug, Default)]
pub struct Bundle {
    /// Each with its load. Near ones tend to be adjacent.
    pub cells: Vec<(u32, f64)>,
    pub load: f64,
}

impl Bundle {
    pub fn of(cell: u32, load: f64) -> Self {
        Self { cells: vec![(cell, load)], load }
    }

    fn absorb(&mut self, other: &Self) {
        self.cells.extend_from_slice(&other.cells);
        self.load += other.load;
    }

    /// It must have two cells or more.
    fn halves(&self) -> [Self; 2] {
        let mut wanted = 0.5 * self.load;
        let taken = self.cells.iter().take_while(|&&(_, load)| {
            wanted -= load;
            wanted > -0.5 * load
        });
        let (first, second) = self.cells.split_at(taken.count().clamp(1, self.cells.len() - 1));
        [first, second]
            .map(|cells| Self { cells: cells.to_vec(), load: cells.iter().map(|cell| cell.1).sum() })
    }
}

/// Merges light bundles that lie near each other into full ones, and at most a few remainders.
pub fn gather(dim: usize, bundles: &[Bundle], places: &[f32]) -> Vec<Bundle> {
    let loads: Vec<f64> = bundles.iter().map(|bundle| bundle.load).collect();
    let cloud = Cloud { dim, local: places, loads: &loads };
    let (full, light): (Vec<u32>, Vec<u32>) =
        (0..loads.len() as u32).partition(|&at| loads[at as usize] > 0.85);
    let mut gathered: Vec<Bundle> = full.iter().map(|&at| bundles[at as usize].clone()).collect();
    let mut pending = vec![light];
    while let Some(mut members) = pending.pop() {
        let load: f64 = members.iter().map(|&at| loads[at as usize]).sum();
        if load <= LOAD_MAX {
            let mut bundle = Bundle::default();
            members.iter().for_each(|&at| bundle.absorb(&bundles[at as usize]));
            gathered.extend((!members.is_empty()).then_some(bundle));
            continue;
        }
        cloud.sort_lengthwise(&mut members);
        let mut room = (load.ceil() / 2.0).floor() + 0.02;
        let (left, right) = members.iter().partition(|&&at| {
            let fits = loads[at as usize] <= room && room > 0.04;
            room -= if fits { loads[at as usize] } else { 0.0 };
            fits
        });
        pending.extend([left, right]);
    }
    gathered
}

fn heaviest_first(loads: &[f64]) -> Vec<usize> {
    let mut order: Vec<usize> = (0..loads.len()).collect();
    order.sort_by(|&a, &b| loads[b].total_cmp(&loads[a]));
    order
}

/// Deals items to `bins` bins, each in turn to the emptiest, heaviest first. Returns each item's bin, and the totals.
pub fn deal_longest_first(loads: &[f64], bins: usize) -> (Vec<u32>, Vec<f64>) {
    let (mut dealt, mut totals) = (vec![0; loads.len()], vec![0.0f64; bins.max(1)]);
    // Totals are not negative, so their bits sort as they do.
    let mut emptiest: BinaryHeap<_> = (0..totals.len()).map(|bin| Reverse((0, bin))).collect();
    for item in heaviest_first(loads) {
        let mut top = emptiest.peek_mut().expect("there is a bin");
        let bin = top.0.1;
        dealt[item] = bin as u32;
        totals[bin] += loads[item];
        top.0.0 = totals[bin].to_bits();
    }
    (dealt, totals)
}

/// Packs bundles into regions that shrink steadily towards the last (trapezoid self-scheduling).
///
/// Workers take the longest region first. Equal regions would let the forecast's errors add up to a
/// straggler, whereas small ones at the end go to whoever is early.
pub fn taper(mut waiting: Vec<Bundle>, workers: u32) -> Vec<Bundle> {
    // Heavy cells cannot be halved, so they go while there is room for them.
    let rank = |bundle: &Bundle| (bundle.cells.len() == 1 && bundle.load > 0.5, bundle.load.to_bits());
    waiting.sort_by_cached_key(|bundle| Reverse(rank(bundle)));
    let (mut left, mut regions) = (waiting.iter().map(|bundle| bundle.load).sum::<f64>(), Vec::new());
    while !waiting.is_empty() {
        let size = (left / (TAPERED_LOAD * f64::from(workers))).sqrt().clamp(TAPER_MIN, 1.0);
        let mut region = waiting.remove(0);
        if region.load > OVERSIZE * size && region.cells.len() > 1 {
            for half in region.halves() {
                waiting.insert(waiting.partition_point(|other| rank(other) >= rank(&half)), half);
            }
            continue;
        }
        left -= region.load;
        waiting.retain(|other| {
            // The last crumbs go anywhere, so that they never make a region by themselves.
            let fits = region.load + other.load <= size || left < 0.3 * TAPER_MIN;
            if fits {
                left -= other.load;
                region.absorb(other);
            }
            !fits
        });
        regions.push(region);
    }
    regions
}

#[cfg(test)]
mod tests {
    use super::{Bundle, taper};

    fn sizes(bundles: Vec<Bundle>, workers: u32) -> Vec<f64> {
        taper(bundles, workers).iter().map(|region| region.load).collect()
    }

    #[test]
    fn the_last_region_takes_crumbs_but_not_a_second_full_load() {
        let cells = |loads: &[f64]| (0..).zip(loads).map(|(cell, &load)| Bundle::of(cell, load)).collect();
        assert_eq!(sizes(cells(&[1.0; 4]), 2), [1.0; 4]);
        assert_eq!(sizes(cells(&[1.0, 1.0, 0.03125]), 32), [1.0, 1.03125]);
    }

    #[test]
    fn full_bundles_are_halved_to_make_a_tail_and_no_cell_is_lost() {
        let full = |first: u32| Bundle {
            cells: (first..first + 16).map(|cell| (cell, 0.0625)).collect(),
            load: 1.0,
        };
        let regions = taper((0..60).map(|at| full(16 * at)).collect(), 20);
        assert!(regions[..35].iter().all(|region| region.load == 1.0));
        assert!(regions[regions.len() - 10..].iter().all(|region| region.load < 0.4), "{regions:?}");
        let mut cells = Vec::from_iter(regions.iter().flat_map(|region| &region.cells).map(|cell| cell.0));
        cells.sort_unstable();
        assert!(cells.into_iter().eq(0..960));
    }
}
