//! The bounds in 16 bits, each by itself. A whole sweep has other margins, which hide a tick that one of these lacks.

use rayon::prelude::*;

use super::super::space::Space;
use super::super::tests::shapes::Random;
use super::super::tests::{cloud, decoded, distance, pick, space_of, sweep, unit};
use super::*;
use crate::layout::Matrix;
use crate::simd::with_simd;
use crate::{Ball, Kernel};

/// The tiles of each cluster.
const TILES: usize = 32;

/// A block and a group on one line, with their members at both ends, where products are greatest. Each tile repeats one vector.
fn clusters<S: Simd>(simd: S, random: &mut Random, apart: f32) -> (Space, Block<'static>, Group) {
    let (dim, rows) = (pick(random, &[1, 24, 24]), [TILES * LANES, 2 * TILES * LANES]);
    let axis = Vec::from_iter((0..dim).map(|_| unit(random)));
    let vector = |tile: usize| {
        let end = if tile.is_multiple_of(2) { -1.0 } else { 1.0 };
        let along = end + 0.1 * unit(random) + if tile < TILES { apart } else { 0.0 };
        axis.iter().map(move |value| along * value)
    };
    let coords = Vec::from_iter((0..2 * TILES).flat_map(vector));
    let vectors = Matrix { dim, coords: &coords };
    // With the few axes that the line needs, the bound on each byte would keep the products small.
    let space =
        space_of(Matrix { dim, coords: &cloud(random, 100, dim, dim, [1.0, 0.0]) }, &vec![0.0; dim], 8.0);
    let [queries, points] =
        [0..rows[0], rows[0]..rows[1]].map(|rows| Vec::from_iter(rows.map(|row| (row / LANES) as u32)));
    let balls = vec![Ball { radius: 0.0, error: 0.0, reverse_radius_max: 0.0 }; rows[0]];
    let block = Block::new(simd, (&space, 0.0), vectors, &balls, &queries);
    let group = Group::new(simd, &space, vectors, points, 0.0);
    (space, block, group)
}

/// Gives all members of a tile the same two reaches.
fn reaches_of<S: Simd>(simd: S, cluster: &Cluster, mut each: impl FnMut() -> [f32; 2]) -> Reaches {
    let tiles = Vec::from_iter((0..cluster.len()).map(|_| each().map(|reach| simd.splat(reach))));
    let mut reaches = Reaches { tiles, ..Reaches::default() };
    reaches.close(simd, cluster);
    reaches
}

/// Returns the most ticks by which a member was farther ahead than it seemed.
fn check_ticks<S: Simd>(simd: S, seed: u64) -> f64 {
    let (random, mut state) = (&mut Random(seed), bytemuck::zeroed_box::<Sweep>());
    let (space, mut block, group) = clusters(simd, random, 3.0);
    let (words, cluster, mut worst) = (space.axes / 2, &group.cluster, 0.0f64);
    let longest = cluster.radius * pick(random, &[0.1, 1.0, 100.0]);
    let reaches = reaches_of(simd, cluster, || [0; 2].map(|_| longest * unit(random).powi(8)));
    block.reaches = reaches_of(simd, &block.cluster, || [10.0; 2]);
    let line = state.draw_line(simd, words, &block, (&group, &reaches)).unwrap();
    let side = Side { cluster, reaches: &reaches, per_dot: -cluster.scale / line.norm.sqrt() };
    for tile in 0..cluster.len() {
        let front = state.project::<S, 2, 1>(simd, words, side, tile..tile + 1);
        let offset = f64::from(state.along[1][tile].0[0]) * f64::from(side.per_dot);
        for way in 0..2 {
            let ahead = offset + f64::from(reaches.tiles[tile][way].0[0]);
            assert!(ahead <= front[way].into(), "seed {seed}: tile {tile} is ahead of its front");
            worst =
                worst.max((ahead - f64::from(front[way])) / f64::from(reaches.tick) + f64::from(SPARE_TICKS));
            let mut least = [-NEVER; 2];
            least[way] = (ahead as f32).next_down();
            let count = state.mark::<S, 2, 1>(simd, (side, tile + 1), least);
            assert!(state.marked[..count].contains(&(tile as u8)), "seed {seed}: tile {tile} is not marked");
        }
    }
    worst
}

#[test]
fn no_member_is_ahead_of_its_front_or_in_a_tile_that_is_not_marked() {
    for kernel in Kernel::available() {
        let check = |seed| with_simd!(kernel, simd => check_ticks(simd, seed));
        let worst = (0..400).into_par_iter().map(check).reduce(|| 0.0, f64::max);
        assert!((1.25..1.51).contains(&worst), "three roundings added up to {worst} ticks on {kernel:?}");
    }
}

/// One long radius takes every reverse `F` below the range, and every other reverse `G` to its cap. Members on opposite sides
/// of their centres then have a product which is below the range too, once that `G` is taken off.
#[test]
fn a_long_radius_does_not_hide_the_pairs_of_short_ones() {
    fn check<S: Simd>(simd: S, seed: u64) {
        let random = &mut Random(seed);
        let apart = pick(random, &[0.0, 0.3]);
        let (space, mut block, group) = clusters(simd, random, apart);
        let forward = pick(random, &[NEVER, 0.0]);
        block.reaches = reaches_of(simd, &block.cluster, || [forward, 0.0]);
        let mut radius = || group.cluster.radius * pick(random, &[0.5, 1.0, 1.5, 2.0, 3.0, 30.0]);
        let reaches = reaches_of(simd, &group.cluster, || [0.0, radius()]);
        let mut counts = vec![[0; TILES]; block.cluster.count];
        let mut found = |query: usize, row: u32| counts[query][row as usize - TILES] += 1;
        sweep(simd, &space, &mut block, (&group, &reaches), &mut found);
        for (tile, [_, radii]) in reaches.tiles.iter().enumerate() {
            let point = decoded(&group.cluster, space.axes, tile * LANES);
            for (query, counts) in counts.iter().enumerate().step_by(LANES) {
                let apart = distance(&decoded(&block.cluster, space.axes, query), &point);
                let matches = apart <= f64::from(radii.0[0] * (1.0 - ROUNDING));
                assert!(!matches || counts[tile] == LANES, "seed {seed}, query {query}, tile {tile}");
            }
        }
    }
    (0..20).into_par_iter().for_each(|seed| {
        Kernel::available().into_iter().for_each(|kernel| with_simd!(kernel, simd => check(simd, seed)));
    });
}
