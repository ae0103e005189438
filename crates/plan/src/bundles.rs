//! Packs light cells into regions. Loads are measured in regions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::balance::Cloud;

/// A cell up to this heavy is left whole.
pub const LOAD_MAX: f64 = 1.15;
/// No region is made lighter than this on purpose.
const TAPER_MIN: f64 = 0.25;

/// Cells that are to share a region.
#[derive(Clone, Debug)]
pub struct Bundle {
    pub cells: Vec<u32>,
    pub load: f64,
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
            let cells: Vec<u32> =
                members.iter().flat_map(|&at| &bundles[at as usize].cells).copied().collect();
            gathered.extend((!cells.is_empty()).then_some(Bundle { cells, load }));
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

/// Each item's bin, where bins shrink with the load that is left (guided self-scheduling).
///
/// Workers take the longest region first. Equal regions would let the forecast's errors add up to a
/// straggler, whereas small ones at the end go to whoever is early.
pub fn taper(loads: &[f64], workers: u32) -> Vec<u32> {
    let (mut dealt, mut waiting) = (vec![0; loads.len()], heaviest_first(loads));
    let (mut left, mut bin) = (loads.iter().sum::<f64>(), 0);
    while let Some(&first) = waiting.first() {
        let mut room = (left / (1.5 * f64::from(workers))).clamp(TAPER_MIN, 1.0);
        waiting.retain(|&item| {
            // The last crumbs go anywhere, so that they never make a region by themselves.
            let fits = item == first || loads[item] <= room || left < 0.3 * TAPER_MIN;
            if fits {
                (dealt[item], room, left) = (bin, room - loads[item], left - loads[item]);
            }
            !fits
        });
        bin += 1;
    }
    dealt
}

#[cfg(test)]
mod tests {
    use super::taper;

    #[test]
    fn the_last_bin_takes_crumbs_but_not_a_second_full_load() {
        assert_eq!(taper(&[1.0; 4], 2), [0, 1, 2, 3]);
        assert_eq!(taper(&[1.0, 1.0, 0.01], 32), [0, 1, 1]);
    }
}
