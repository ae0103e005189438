//! Lists whose last places are decided by ties, so that a shrunken radius ends exactly on a neighbour.

use kestrel_search::Points;
use kestrel_task::Exchange;
use rayon::prelude::*;

use crate::shapes::Random;
use crate::{DIM, cloud_with_bot, run, run_in_segments};

/// Points of a lattice, some of them repeated, with shuffled ids. In one dimension a sketch's error lies along every
/// distance, so no bound has slack to hide behind. The step is no power of two, so sketches are not exact.
pub fn lattice(random: &mut Random, dim: usize, repeats_max: usize) -> Points {
    let (side, mut points) = (1500f64.powf(1.0 / dim as f64) as usize, Points::with_capacity(dim, 0));
    let step = [3.0, 7.0, 11.0][random.below(3)];
    for corner in 0..side.pow(dim as u32) {
        let vector =
            Vec::from_iter((0..dim as u32).map(|axis| step * (corner / side.pow(axis) % side) as f32));
        for _ in 0..random.below(repeats_max + 1).max(random.below(2)) {
            points.push(xxhash_rust::xxh3::xxh3_64(&points.len().to_le_bytes()), &vector);
        }
    }
    points
}

#[test]
fn every_division_of_a_lattice_gives_the_lists_of_one_region() {
    (0..48).into_par_iter().for_each(|seed: u64| {
        let random = &mut Random(seed);
        let (dim, repeats_max) = (1 + random.below(3), [1, 1, 3, 8][random.below(4)]);
        let (points, regions) = (lattice(random, dim, repeats_max), [1, 7, 40][random.below(3)]);
        let exchange = if seed.is_multiple_of(4) { Exchange::Direct } else { Exchange::Sketch };
        let division = [(1, 1), (1, 2), (3, 1), (4, 2)][random.below(4)];
        let job = run_in_segments(exchange, &points, regions, division);
        assert_eq!(job.digest(), run(&points, 1).digest(), "seed {seed}");
    });
}

/// A faint last coordinate parts distances that stay equal as float32 values, in which form the home lists store them.
/// In the largest and the smallest unit, those values overflow or have few bits.
#[test]
fn distances_that_round_alike_are_ranked_by_their_exact_values() {
    [(1, 1.0), (2, 1.0), (2, 1e-40), (3, 1.0), (10, f32::MAX)].into_par_iter().for_each(|(dim, unit)| {
        let random = &mut Random(dim as u64);
        let (flat, mut points) = (lattice(random, dim, 1), Points::with_capacity(dim + 1, 0));
        let largest = flat.coords.iter().copied().fold(0.0, f32::max);
        for (row, &id) in flat.ids.iter().enumerate() {
            let vector = flat.vector(row).iter().copied().chain([random.below(8) as f32 * 1e-4]);
            points.push(
                id,
                &Vec::from_iter(vector.map(|x| if unit > 1.0 { x / largest * unit } else { x * unit })),
            );
        }
        let job = run_in_segments(Exchange::Sketch, &points, 7, (1, 3));
        assert!(job.forecast().layout.has_scouts());
        assert_eq!(job.digest(), run(&points, 1).digest(), "{dim} dimensions, in units of {unit}");
    });
}

/// A single point whose nearest vector is much repeated has its whole list there, perhaps across a border.
#[test]
fn a_repeated_vector_can_fill_a_strangers_list() {
    let (cloud, mut points) = (cloud_with_bot(0, 0.0), Points::with_capacity(DIM, 0));
    for id in 0..10_500 {
        points.push(id as u64, cloud.vector(id / 7 * 2 + usize::from(id % 7 == 0)));
    }
    for exchange in [Exchange::Sketch, Exchange::Direct] {
        assert_eq!(run_in_segments(exchange, &points, 12, (1, 1)).digest(), run(&points, 1).digest());
    }
}
