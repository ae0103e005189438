//! Each of the three steps of the proof on cases that use all of its margin, and then whole joins.

#[path = "../../tests/shapes/mod.rs"]
#[allow(clippy::duplicate_mod)]
pub(super) mod shapes;

mod nearest;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;

use super::cluster::{BYTE_MAX, Cluster, MEMBERS_MAX, NEVER, ROUNDING, Reaches, SCALE_MIN};
use super::groups::{EAGER, Group, SIZES, Sizes};
use super::pair::Block;
use super::space::{Space, TOGETHER};
use super::*;
use crate::index::matrix;
use crate::layout::Matrix;
use crate::query::{Join, Partners};
use crate::simd::{LANES, Portable, Simd, with_simd};
use crate::{Ball, Index, Kernel, Omission, Points, ROUND_UP, squared_distance};
use shapes::{Random, SHAPES};

pub(super) fn unit(random: &mut Random) -> f32 {
    random.below(1 << 24) as f32 / (1 << 23) as f32 - 1.0
}

pub(super) fn pick<T: Copy>(random: &mut Random, values: &[T]) -> T {
    values[random.below(values.len())]
}

/// A cloud of `flat` dimensions at an angle. In a flat one, the line between two clusters leaves nothing to spare.
pub(super) fn cloud(
    random: &mut Random,
    rows: usize,
    dim: usize,
    flat: usize,
    [scale, offset]: [f32; 2],
) -> Vec<f32> {
    let axes = Vec::from_iter((0..flat * dim).map(|_| unit(random)));
    let mut coords = vec![0.0; rows * dim];
    for row in coords.chunks_mut(dim) {
        let far = if random.below(500) == 0 { 4.0 } else { 1.0 };
        for axis in axes.chunks(dim) {
            let along = far * (unit(random) + unit(random));
            row.iter_mut().zip(axis).for_each(|(value, axis)| *value += along * axis);
        }
        row.iter_mut().for_each(|value| *value = (*value + offset) * scale);
    }
    coords
}

pub(super) fn space_of(vectors: Matrix, origin: &[f32], size: f64) -> Space {
    Space::new(vectors, origin, size, &Vec::from_iter((1..vectors.len() as u32).map(|row| [row - 1, row])))
}

/// Calls `found` with each query and position that a pair's sweep passes.
pub(super) fn sweep<S: Simd>(
    simd: S,
    space: &Space,
    block: &mut Block,
    points: (&Group, &Reaches),
    found: &mut impl FnMut(usize, u32),
) {
    let mut each = |pairs: &[[u16; 2]], _: &mut Reaches| {
        pairs.iter().for_each(|&[query, point]| found(query.into(), points.0.entries[usize::from(point)]));
    };
    Sweeper::default().sweep.run(simd, space.axes / 2, block, points, (&mut each, &mut Default::default()));
}

/// `centre + scale · bytes` of a member.
pub(super) fn decoded(cluster: &Cluster, axes: usize, member: usize) -> Vec<f64> {
    let (tile, centre) =
        (&cluster.tiles[member / LANES * (axes / 2 + 2)..], bytemuck::cast_slice::<_, f32>(&cluster.centre));
    let byte = |axis: usize| tile[axis / 2].0[member % LANES].to_le_bytes()[axis % 2] as i8;
    assert!((0..axes).all(|axis| f32::from(byte(axis)).abs() <= BYTE_MAX));
    assert!((0..axes).map(|axis| i32::from(byte(axis)).pow(2)).sum::<i32>() <= 181 * 181);
    (0..axes).map(|axis| f64::from(centre[axis]) + f64::from(cluster.scale) * f64::from(byte(axis))).collect()
}

pub(super) fn distance(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| (a - b) * (a - b)).sum::<f64>().sqrt()
}

#[test]
fn the_axes_are_orthonormal_and_each_member_is_within_its_error_of_its_image() {
    (0..60).into_par_iter().for_each(|seed| {
        let random = &mut Random(seed);
        let (dim, scale) = (pick(random, &[1, 3, 7, 24, 33, 64, 95]), pick(random, &[1e-20, 1.0, 1e20]));
        // A tight cluster far from the origin has its error mostly from being turned.
        let (flat, [tightness, offset]) = (1 + random.below(dim), pick(random, &[[1.0, 0.0], [1e-5, 9e6]]));
        let coords = cloud(random, 200, dim, flat, [scale * tightness, offset]);
        let vectors = Matrix { dim, coords: &coords };
        let space = space_of(vectors, &vec![0.0; dim], scale.into());
        let weight = |axis: usize, column: usize| {
            f64::from(space.weights[axis / TOGETHER * dim + column][axis % TOGETHER])
        };
        let image = |vector: &[f32]| {
            let term = |axis, column: usize| {
                weight(axis, column) * f64::from(vector[column]) * f64::from(space.per_length)
            };
            Vec::from_iter((0..space.axes).map(|axis| (0..dim).map(|column| term(axis, column)).sum::<f64>()))
        };
        for kernel in Kernel::available() {
            let rows = Vec::from_iter(0..200);
            let (cluster, errors) =
                with_simd!(kernel, simd => Cluster::new(simd, &space, vectors, &rows, 0.0));
            for (member, vector) in coords.chunks(dim).enumerate() {
                let (image, error) = (image(vector), f64::from(errors[member / LANES].0[member % LANES]));
                let [length, whole] =
                    [distance(&image, &[0.0; 64]), squared_distance(vector, &vec![0.0; dim]).sqrt()];
                assert!(length <= whole * f64::from(space.per_length) * (1.0 + 1e-6), "seed {seed}");
                assert!(
                    distance(&decoded(&cluster, space.axes, member), &image) <= error,
                    "seed {seed} on {kernel:?}"
                );
            }
        }
    });
}

/// Gives each query the reach at which inequality (1) is an equality for one point, in one way. Before that, `place` may move
/// the block and the group, given the number of axes and roughly how far apart they were drawn. The unit is `size`, and
/// the points' radii are up to a `share` of a usual distance.
fn check_pairs(
    seed: u64,
    kernel: Kernel,
    [size, share]: [f64; 2],
    place: &dyn Fn(&mut Cluster, &mut Cluster, usize, f32),
) {
    let random = &mut Random(seed);
    let dim = pick(random, &[1, 1, 2, 4, 16, 20, 24, 30, 64]);
    let (counts, flat) =
        ([0; 2].map(|_| pick(random, &[1, 15, 17, 300, 300, 900])), pick(random, &[1, 2, dim]));
    let counts = if seed.is_multiple_of(100) { [MEMBERS_MAX; 2] } else { counts };
    let mut coords = cloud(random, counts[0] + counts[1] + 1, dim, flat, [1.0, 0.0]);
    let (shift, apart) = (coords.split_off(coords.len() - dim), pick(random, &[0.0, 0.1, 3.0, 3.0, 30.0]));
    let stretch = pick(random, &[1e-4, 0.2, 1.0, 1.0, 1.0, 5.0]);
    for row in coords.chunks_mut(dim).take(counts[0]) {
        row.iter_mut().zip(&shift).for_each(|(value, shift)| *value = *value * stretch + apart * shift);
    }
    let vectors = Matrix { dim, coords: &coords };
    let space = space_of(vectors, &vec![0.0; dim], size);
    let rows = [0..counts[0], counts[0]..counts[0] + counts[1]]
        .map(|rows| Vec::from_iter(rows.map(|row| row as u32)));
    let balls = vec![Ball { radius: 0.0, error: 0.0, reverse_radius_max: 0.0 }; counts[0]];
    let (mut block, mut group) = with_simd!(kernel, simd => (
        Block::new(simd, (&space, 0.0), vectors, &balls, &rows[0]),
        Group::new(simd, &space, vectors, rows[1].clone(), 0.0),
    ));
    place(block.cluster.to_mut(), &mut group.cluster, space.axes, apart);
    let [queries, points] = [&*block.cluster, &group.cluster]
        .map(|cluster| Vec::from_iter((0..cluster.count).map(|member| decoded(cluster, space.axes, member))));
    let least = distance(&queries[0], &points[0]) * share;
    group.error = pick(random, &[0.0, 0.0, least as f32 / 4.0]);
    let radii = Vec::from_iter(points.iter().map(|_| pick(random, &[0.5, 0.9, 1.0]) * least as f32));
    let mut reaches = Reaches { tiles: vec![Default::default(); group.cluster.len()], ..Reaches::default() };
    let stretched = |length: f64| (length.max(0.0) as f32).next_up() * (1.0 + ROUNDING);
    for (point, &radius) in radii.iter().enumerate() {
        reaches.tiles[point / LANES][1].0[point % LANES] = stretched(radius.into());
    }
    // Where no query takes part in reverse, the sweep leaves that way out.
    let (mut wanted, ways) = (Vec::new(), if seed % 7 < 2 { 1 } else { 2 });
    for (query, vector) in queries.iter().enumerate() {
        let way = random.below(ways);
        let lacking = |point: usize| {
            distance(vector, &points[point]) - f64::from(group.error + radii[point] * way as f32)
        };
        let nearest = (0..points.len()).min_by(|&a, &b| lacking(a).total_cmp(&lacking(b))).unwrap();
        let point = if random.below(50) == 0 { random.below(points.len()) } else { nearest };
        let ways = &mut block.reaches.tiles[query / LANES];
        (ways[way].0[query % LANES], ways[1 - way].0[query % LANES]) = (stretched(lacking(point)), NEVER);
        wanted.push(rows[1][point]);
    }
    let mut are_found = vec![false; wanted.len()];
    let mut found = |query: usize, position| {
        assert!(position != wanted[query] || !std::mem::replace(&mut are_found[query], true), "seed {seed}");
    };
    with_simd!(kernel, simd => {
        block.reaches.close(simd, &block.cluster);
        reaches.close(simd, &group.cluster);
        assert!(pair::may_meet(simd, &block, &group, stretched(least)), "seed {seed}");
        sweep(simd, &space, &mut block, (&group, &reaches), &mut found);
    });
    assert!(!are_found.contains(&false), "seed {seed} on {kernel:?}");
}

#[test]
fn a_pair_at_the_very_end_of_its_reaches_is_found() {
    (0..600).into_par_iter().for_each(|seed| {
        let place = |block: &mut Cluster, group: &mut Cluster, _, apart: f32| {
            if seed % 3 == 0 {
                // Then the line is exact, and only rounding is left.
                group.centre = block.centre;
                group.centre[0].0[0] += apart / 8.0;
            }
        };
        Kernel::available().into_iter().for_each(|kernel| check_pairs(seed, kernel, [8.0, 0.25], &place));
    });
}

/// The terms of (3) then cancel to far less than their rounding. The line is exact if that member has the largest byte.
#[test]
fn a_fine_cluster_on_the_rim_of_a_coarse_one_loses_no_pair() {
    (1..400).into_par_iter().filter(|seed| seed % 100 != 0).for_each(|seed| {
        // Long radii would let the nearest pairs pass in reverse.
        let lengths = if seed % 3 == 0 { [8.0, 0.25] } else { [0.25, 0.0] };
        let place = |block: &mut Cluster, group: &mut Cluster, axes, _| {
            let (fine, coarse) = if seed % 2 == 0 { (block, group) } else { (group, block) };
            let centre = bytemuck::cast_slice::<_, f32>(&coarse.centre);
            let largest = |member: &Vec<f64>| {
                member
                    .iter()
                    .zip(centre)
                    .map(|(value, &mean)| (value - f64::from(mean)).abs())
                    .fold(0.0, f64::max)
            };
            let members = (0..coarse.count).map(|member| decoded(coarse, axes, member));
            let rim = members.max_by(|a, b| largest(a).total_cmp(&largest(b))).unwrap();
            let centre = bytemuck::cast_slice_mut::<_, f32>(&mut fine.centre);
            centre.iter_mut().zip(rim).for_each(|(mean, value)| *mean = value as f32);
            (fine.scale, fine.radius) = (SCALE_MIN, 181.0 * SCALE_MIN);
        };
        Kernel::available().into_iter().for_each(|kernel| check_pairs(seed, kernel, lengths, &place));
    });
}

/// The candidates of a forward sweep, for as many queries as points on one axis, in the order given.
fn candidates(queries: &[f32], points: &[f32], radius: f64) -> Vec<[usize; 2]> {
    let (simd, rows) = (crate::simd::Portable, Vec::from_iter(0..queries.len() as u32));
    let [queries, points] = [queries, points].map(|coords| Matrix { dim: 1, coords });
    let space = space_of(points, &[0.0], 1.0);
    let balls = vec![Ball { radius, error: 0.0, reverse_radius_max: 0.0 }; rows.len()];
    let mut block = Block::new(simd, (&space, 0.0), queries, &balls, &rows);
    let group = Group::new(simd, &space, points, rows, 0.0);
    let tiles = vec![[simd.splat(0.0), simd.splat(NEVER)]; group.cluster.len()];
    let (mut reaches, mut pairs) = (Reaches { tiles, ..Reaches::default() }, Vec::new());
    reaches.close(simd, &group.cluster);
    let mut found = |query: usize, position: u32| pairs.push([query, position as usize]);
    sweep(simd, &space, &mut block, (&group, &reaches), &mut found);
    pairs
}

/// On each side one tile stands out towards the other, and only those two match.
#[test]
fn the_front_is_found_in_whichever_shell_it_lies() {
    let side = |front: usize, back: f32, ahead: f32| {
        Vec::from_iter((0..LANES * LANES).map(|member| if member / LANES == front { ahead } else { back }))
    };
    for fronts in (0..LANES * LANES).map(|both| [both / LANES, both % LANES]) {
        let mut pairs = candidates(&side(fronts[0], 0.0, 1.0), &side(fronts[1], 3.0, 2.0), 1.0);
        pairs.retain(|pair| pair.map(|member| member / LANES) == fronts);
        assert_eq!(pairs.len(), LANES * LANES, "shells {fronts:?}");
    }
}

/// Every margin that is a share of a length is then 0.
#[test]
fn a_pair_at_the_origin_is_found_with_no_radius() {
    assert_eq!(candidates(&[0.0], &[0.0], 0.0), [[0, 0]]);
}

/// The step between the two proofs: what a block and a group are given satisfies (1), with the share for rounding.
#[test]
fn reaches_cover_the_balls_the_errors_and_the_blur() {
    let (random, dim, simd) = (&mut Random(1), 5, crate::simd::Portable);
    let coords = cloud(random, 300, dim, dim, [1.0, 0.0]);
    let (vectors, rows) = (Matrix { dim, coords: &coords }, Vec::from_iter(0..300));
    let space = space_of(vectors, &[0.0; 5], 4.0);
    let errors = Cluster::new(simd, &space, vectors, &rows, 0.0).1;
    let own = |member: usize| f64::from(errors[member / LANES].0[member % LANES]);
    let reach_of = |reaches: &Reaches, member: usize, way: usize| {
        f64::from(reaches.tiles[member / LANES][way].0[member % LANES]) / f64::from(1.0 + ROUNDING)
    };
    let units = |length: f64| (length * ROUND_UP * f64::from(space.per_length)).min(2.0 * space::RANGE);
    let mut length = || pick(random, &[0.0, 1e-3, 1.0, 1e3, 1e30]) * f64::from(1.5 + unit(random));

    let ball = |_| Ball { radius: length(), error: length(), reverse_radius_max: f64::INFINITY };
    let balls = Vec::from_iter(rows.iter().map(ball));
    let block = Block::new(simd, (&space, 0.0), vectors, &balls, &rows);
    for (query, ball) in balls.iter().enumerate() {
        for (way, length) in [ball.radius + ball.error, ball.error].into_iter().enumerate() {
            assert!(reach_of(&block.reaches, query, way) >= units(length) + own(query), "query {query}");
        }
    }

    let group = Group::new(simd, &space, vectors, rows.clone(), 0.01);
    assert!((0..300).all(|point| f64::from(group.error) >= own(point) + units(0.01)));
    let radii = Vec::from_iter(rows.iter().map(|_| length() as f32));
    let longest = radii.iter().copied().fold(0.0, f32::max).into();
    let wanted = Vec::from_iter(radii.iter().map(|&radius| units(radius.into())));
    let groups = Groups { space, all: vec![group], has_patch: Vec::new(), size: 0, queries_min: 0 };
    let (mut reaches, all, group) = (Reaches::default(), Radii::new(&groups, &radii), &groups.all[0]);
    join::set_reaches(simd, &groups.space, group, (all.of(0, group), longest), &[], &mut reaches);
    for (point, &wanted) in wanted.iter().enumerate().filter(|(_, wanted)| **wanted > 0.0) {
        assert!(reach_of(&reaches, point, 1) >= wanted, "point {point}");
    }
}

/// Balls and radii that each have a point exactly on their edge.
fn tight_balls(random: &mut Random, points: &Points, queries: &[f32]) -> (Vec<Ball>, Vec<f32>) {
    let nth = |random: &mut Random, from: &[f32], among: &[f32]| {
        let mut all = Vec::from_iter(among.chunks(points.dim).map(|to| squared_distance(from, to)));
        all.select_nth_unstable_by(random.below(8), f64::total_cmp).1.sqrt()
    };
    let ball = |query: &[f32]| {
        let edge = nth(random, query, &points.coords) / ROUND_UP * (1.0 + 1e-15);
        let error = edge * pick(random, &[0.0, 0.0, 0.1]);
        let radius = pick(random, &[-1.0, edge - error, edge - error, edge - error]);
        Ball { radius, error, reverse_radius_max: pick(random, &[0.0, edge, f64::INFINITY, f64::INFINITY]) }
    };
    let mut balls = Vec::from_iter(queries.chunks(points.dim).map(ball));
    balls[7].radius = f64::INFINITY;
    let radius =
        |row| if row % 3 == 0 { (nth(random, points.vector(row), queries) as f32).next_up() } else { 0.0 };
    let mut radii = Vec::from_iter((0..points.len()).map(radius));
    radii[9] = f32::INFINITY;
    (balls, radii)
}

/// Holds an eager join against the definition, and returns the share of the points that were swept.
fn check_join(seed: u64, points: &Points, queries: &[f32]) -> f64 {
    let (random, mut swept) = (&mut Random(seed), 0);
    let order = Index::build(points.clone()).points;
    let (balls, radii) = tight_balls(random, &order, queries);
    let omitted = Vec::from_iter((0..order.len() as u32).filter(|_| random.below(4) == 0));
    let (omission, most) =
        (Omission { queries: 100..balls.len() - 50, positions: &omitted }, pick(random, &[20, usize::MAX]));
    let row_of = |query: usize| {
        let is_omitted = |at: u32| omission.queries.contains(&query) && omitted.binary_search(&at).is_ok();
        let squared =
            |at: usize| squared_distance(&queries[query * order.dim..][..order.dim], order.vector(at));
        let matches = |&at: &usize| order.is_first_copy(at) && balls[query].matches(squared(at), radii[at]);
        Vec::from_iter((0..order.len()).filter(matches).map(|at| at as u32).filter(|&at| !is_omitted(at)))
    };
    let expected = Vec::from_iter((0..balls.len()).map(row_of));
    for kernel in Kernel::available() {
        let index = with_sizes(Index::build_with(points.clone(), kernel, &|| false).unwrap(), EAGER);
        let found = index
            .join_omitting(queries, &balls, &radii, std::slice::from_ref(&omission), most, &|| false)
            .unwrap();
        for (query, expected) in expected.iter().enumerate() {
            let expected = Some(&expected[..]).filter(|row| row.len() <= most);
            assert_eq!(
                found.row(query).map(|row| row.0),
                expected,
                "seed {seed}, query {query}, on {kernel:?}"
            );
        }
        swept =
            groups_of(&index).iter().flat_map(|groups| &groups.all).map(|group| group.cluster.count).sum();
    }
    swept as f64 / points.len() as f64
}

fn groups_of(index: &Index) -> Option<&Groups> {
    index.groups.get(Portable, (matrix(&index.points), &index.patches), 999, &|| false)
}

fn with_sizes(mut index: Index, sizes: Sizes) -> Index {
    index.groups = LazyGroups::with(sizes);
    index
}

fn numbered(dim: usize, coords: Vec<f32>) -> Points {
    Points { dim, ids: (0..(coords.len() / dim) as u64).collect(), coords }
}

#[test]
fn joins_of_flat_clouds_equal_brute_force() {
    (0..48).into_par_iter().for_each(|seed| {
        let random = &mut Random(seed);
        let (dim, flat) = (pick(random, &[1, 2, 5, 24, 24, 24, 40, 80]), pick(random, &[1, 2, 3, 6, 12, 24]));
        let place = [pick(random, &[1e-18, 1.0, 1.0, 1e18]), pick(random, &[0.0, 0.0, 1e3])];
        let mut coords = cloud(random, 3000, dim, flat, place);
        // Some queries are far out of range.
        coords[..3 * dim].iter_mut().for_each(|value| *value *= 1e9);
        let points = numbered(dim, coords.split_off(1000 * dim));
        assert!(check_join(seed, &points, &coords) > 0.5, "seed {seed} was hardly swept");
    });
}

#[test]
fn joins_of_hard_shapes_equal_brute_force() {
    let check = |seed: u64| {
        let (random, shape) = (&mut Random(seed), SHAPES[seed as usize % SHAPES.len()]);
        let dim = pick(random, &[3, 8, 24, 24, 50]);
        let mut all = shape.points(random, 2000, dim).coords;
        check_join(seed, &numbered(dim, all.split_off(500 * dim)), &all)
    };
    assert!((0..4 * SHAPES.len() as u64).into_par_iter().map(check).sum::<f64>() > 10.0);
}

/// Every query of the knot passes the test with all of its points, and would match only a few.
#[test]
fn queries_in_a_knot_are_handed_to_the_walk() {
    let random = &mut Random(1);
    let mut coords = cloud(random, 4000, 24, 24, [1.0, 0.0]);
    let knot = cloud(random, 3300, 24, 24, [1e-6, 1e5]);
    coords.extend(&knot[300 * 24..]);
    let mut index = Index::build(numbered(24, coords));
    index.groups = LazyGroups::with(Sizes { bulk_patch_min: 3000, ..EAGER });
    // The knot must count as a small patch, beside a bulk.
    let knots = index.patches.iter().filter(|patch| patch.frame.radius < 1e-3);
    assert_eq!(knots.map(|patch| patch.positions.len()).sum::<usize>(), 3000);
    let (balls, radii) = tight_balls(random, index.points(), &knot[..300 * 24]);
    let found = index.join(&knot[..300 * 24], &balls, &radii, usize::MAX, &|| false).unwrap();
    index.groups = LazyGroups::with(SIZES);
    let walked = index.join(&knot[..300 * 24], &balls, &radii, usize::MAX, &|| false).unwrap();
    assert!((0..balls.len()).all(|query| found.row(query) == walked.row(query)));
    assert!(found.places.iter().filter(|&&place| place as usize >= balls.len()).count() > 200);
}

#[test]
fn a_sweep_of_a_light_copy_finds_what_its_walk_does() {
    (0..16).into_par_iter().for_each(|seed| {
        let random = &mut Random(seed);
        let (dim, flat) = (pick(random, &[2, 24]), pick(random, &[1, 3, 12]));
        let mut queries = cloud(random, 2500, dim, flat, [1.0, 0.0]);
        let owner = Index::build(numbered(dim, queries.split_off(500 * dim)));
        let blurs = Vec::from_iter(
            owner.patches.iter().map(|patch| patch.frame.radius * pick(random, &[0.003, 0.03])),
        );
        let (balls, radii) = tight_balls(random, owner.points(), &queries);
        let [swept, walked] = [EAGER, SIZES].map(|sizes| {
            let copy = Index::light(owner.points().clone(), &owner.skeleton(), &owner.later_copies(), &blurs)
                .unwrap();
            let copy = with_sizes(copy, sizes);
            assert_eq!(groups_of(&copy).is_some(), sizes.takes_flat);
            copy.join(&queries, &balls, &radii, usize::MAX, &|| false).unwrap()
        });
        assert!((0..balls.len()).all(|query| swept.row(query) == walked.row(query)), "seed {seed}");
    });
}

#[test]
fn a_join_gives_up_once_it_has_too_many_matches_in_all() {
    let mut queries = cloud(&mut Random(1), 3000, 24, 24, [1.0, 0.0]);
    let points = numbered(24, queries.split_off(500 * 24));
    let balls = [Ball { radius: f64::INFINITY, error: 0.0, reverse_radius_max: 0.0 }; 500];
    for sizes in [EAGER, SIZES] {
        let index = with_sizes(Index::build(points.clone()), sizes);
        let join =
            |total| index.join_within((&queries, &balls), &[0.0; 2500], &[], [usize::MAX, total], &|| false);
        assert!(join(500 * 2500).is_some() && join(500 * 2500 - 1).is_none() && join(1000).is_none());
    }
}

/// No query has so many candidates that they are checked before its batch ends.
#[test]
fn a_join_gives_up_in_the_middle_of_a_batch() {
    let mut queries = cloud(&mut Random(1), 2200, 24, 24, [1.0, 0.0]);
    let index = with_sizes(Index::build(numbered(24, queries.split_off(2000 * 24))), EAGER);
    let balls = [Ball { radius: f64::INFINITY, error: 0.0, reverse_radius_max: 0.0 }; 2000];
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    for groups in [Some(groups_of(&index).unwrap()), None] {
        let (total, partners, queries) =
            (AtomicUsize::new(0), Partners::default(), Matrix { dim: 24, coords: &queries });
        let gives_up = || total.load(Relaxed) > 1000;
        let join = Join::new(
            index.search(&partners, &gives_up),
            groups,
            queries,
            &balls,
            &[0.0; 200],
            (usize::MAX, &total),
        );
        assert!(pool.install(|| join.run(Portable, &[])).is_none());
        assert_eq!(total.load(Relaxed), 256 * 200);
    }
}

#[test]
fn groups_that_were_cancelled_are_made_by_the_next_call() {
    let index =
        with_sizes(Index::build(numbered(24, cloud(&mut Random(1), 3000, 24, 24, [1.0, 0.0]))), EAGER);
    let polls = AtomicUsize::new(0);
    let cancelled = || polls.fetch_add(1, Relaxed) >= 2;
    assert!(index.groups.get(Portable, (matrix(&index.points), &index.patches), 999, &cancelled).is_none());
    assert!(groups_of(&index).is_some());
}
