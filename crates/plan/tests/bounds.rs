//! Whatever the data, `remote_queries` names every region that holds a point within the radius.

mod support;

use std::ops::Range;

use kestrel_partition::{Child, Diagram, Frame, Node, Plan, Sphere, Splitter, Strips, Walk};
use kestrel_search::{Points, squared_distance};
use proptest::prelude::*;
use support::{Dice, plan_of};

#[derive(Clone, Copy, Debug)]
enum Shape {
    Cloud,
    Clusters,
    DenseCore,
    Lattice,
    AnyBits,
    MixedScales,
}

#[derive(Clone, Debug)]
struct Data {
    shape: Shape,
    dim: usize,
    count: usize,
    offset: f64,
    scale: f64,
    seed: u64,
}

fn any_data() -> impl Strategy<Value = Data> {
    use Shape::*;
    let shapes = prop::sample::select(vec![Cloud, Cloud, Clusters, DenseCore, Lattice, AnyBits, MixedScales]);
    let dims = prop::sample::select(vec![1, 1, 2, 2, 3, 5, 17, 24, 24, 100, 1024, 4096]);
    let offsets = prop::sample::select(vec![0.0, 0.0, 0.0, 3.0, 1e5, -4e6]);
    let scales = prop::sample::select(vec![1.0, 1.0, 0.1, 1e-44, 1e-39, 1e-22, 1e19, 1e31, 3e38]);
    (shapes, dims, 1..300usize, offsets, scales, any::<u64>()).prop_map(
        |(shape, dim, count, offset, scale, seed)| Data {
            shape,
            dim,
            count: count.min(40_000 / dim),
            offset,
            scale,
            seed,
        },
    )
}

fn generate(data: &Data) -> Points {
    let mut dice = Dice::new(data.seed);
    let mut points = Points::with_capacity(data.dim, data.count);
    for id in 0..data.count as u64 {
        let mut cluster = Dice::new(data.seed ^ (id % 7 + 1));
        let size = 10f64.powf(30.0 * cluster.signed());
        let mut value = |axis: usize| match data.shape {
            // Few axes matter, so that even in 4,096 dimensions there is something to prune.
            Shape::Cloud => dice.signed() * if axis < 4 { 1.0 } else { 0.001 },
            Shape::Clusters => cluster.signed() + 0.02 * dice.signed(),
            Shape::DenseCore => dice.signed() * if id % 3 == 0 { 0.001 } else { 1.0 },
            Shape::Lattice => (3.0 * dice.signed()).round(),
            Shape::AnyBits => dice.signed() * 10f64.powf(45.0 * dice.signed()),
            Shape::MixedScales => size * dice.signed(),
        };
        let finite = |axis| (((data.offset + value(axis)) * data.scale) as f32).clamp(f32::MIN, f32::MAX);
        points.push(id, &(0..data.dim).map(finite).collect::<Vec<_>>());
    }
    points
}

fn regions_of(plan: &Plan, points: &Points) -> Vec<u32> {
    plan.assign(points).iter().map(|&cell| plan.region_of(cell)).collect()
}

/// Adds pairs of points that lie as close together as float32 allows, on either side of a boundary.
/// There, rounding decides which is where.
fn straddle(plan: &Plan, points: &mut Points) {
    let region = |vector: &[f32]| {
        regions_of(plan, &Points { dim: vector.len(), ids: vec![0], coords: vector.to_vec() })
    };
    for row in 1..points.len().min(25) {
        let (mut near, mut far) = (points.vector(row - 1).to_vec(), points.vector(row).to_vec());
        let home = region(&near);
        for _ in 0..40 {
            let middle: Vec<f32> = near.iter().zip(&far).map(|(&a, &b)| a.midpoint(b)).collect();
            let side = if region(&middle) == home { &mut near } else { &mut far };
            *side = middle;
        }
        points.push(0, &near);
        points.push(0, &far);
    }
}

/// Asks with a radius that just touches each other region, and with no limit at all.
fn check_remote_queries(plan: &Plan, points: &Points) -> Result<(), TestCaseError> {
    let homes = regions_of(plan, points);
    for (row, &home) in homes.iter().enumerate() {
        let mut nearest = vec![f64::INFINITY; plan.regions() as usize];
        for (other, &region) in homes.iter().enumerate().filter(|(_, region)| **region != home) {
            let square = squared_distance(points.vector(row), points.vector(other));
            nearest[region as usize] = nearest[region as usize].min(square);
        }
        let remote_queries =
            plan.remote_queries(home, &points.select(&vec![row as u32; nearest.len()]), &nearest);
        for (ask, &limit) in (0..).zip(&nearest) {
            for (region, &square) in
                (0..).zip(&nearest).filter(|(_, square)| square.is_finite() && **square <= limit)
            {
                let remote =
                    remote_queries.iter().find(|remote| (remote.row, remote.region) == (ask, region));
                prop_assert!(remote.is_some(), "row {row} misses region {region} at {square:e} of {limit:e}");
                let bound = f64::from(remote.unwrap().bound);
                prop_assert!(
                    bound * bound <= square,
                    "row {row}: {bound:e} is no bound on {:e}",
                    square.sqrt()
                );
            }
        }
    }
    Ok(())
}

/// The regions that a walk names for a ball, if it is told its own radius and each border's strip, given the depth there.
fn reached(
    plan: &Plan,
    vector: &[f32],
    home: u32,
    radii: Range<f64>,
    strip: impl Fn(f64) -> [f64; 3],
) -> Vec<u32> {
    let (separators, radius) = (plan.separators(home), radii.end);
    let strips =
        Strips::new(plan, separators.iter().map(|separator| (separator, strip(separator.depth(vector)))));
    let mut walk = Walk::new(plan, vector.len());
    walk.reach_each(vector, radii, &(home..home + 1), &strips, |_, _| Some(radius))
        .iter()
        .map(|found| found.0)
        .collect()
}

/// The point lies on the very edge of every strip, by each of its three numbers in turn. So no strip may leave out a
/// region that the same walk names without it, and that walk must name each region that has a point in the ball.
fn check_strips(data: &Data, regions: u32) -> Result<(), TestCaseError> {
    let mut points = generate(data);
    let plan = plan_of(&points, 3, regions).plan;
    straddle(&plan, &mut points);
    let homes = regions_of(&plan, &points);
    for (row, &home) in homes.iter().enumerate().rev().step_by(3).take(30) {
        let (vector, any) = (points.vector(row), f64::MAX);
        let distance = |other| squared_distance(vector, points.vector(other)).sqrt();
        let radius = distance(row / 2);
        let needed = reached(&plan, vector, home, radius..radius, |_| [0.0, any, 0.0]);
        for (other, region) in homes.iter().enumerate().filter(|(_, region)| **region != home) {
            prop_assert!(distance(other) > radius || needed.contains(region), "row {row} misses {other}");
        }
        let edges: [&dyn Fn(f64) -> [f64; 3]; 3] =
            [&|_| [radius.next_down(), -any, any], &|depth| [any, depth, any], &|depth| {
                [any, -any, radius - depth]
            }];
        for edge in edges {
            prop_assert_eq!(&reached(&plan, vector, home, radius..radius, edge), &needed, "row {}", row);
        }
    }
    Ok(())
}

/// A walk that knows its own radius leans on other faces. Here they rule out a region that a plain walk names.
#[test]
fn strips_are_not_blamed_for_a_tighter_bound() {
    for (count, offset, seed, regions) in
        [(124, 1e5, 11_022_792_036_657_776_770, 32), (99, 0.0, 8_347_407_436_743_597_797, 29)]
    {
        let data = Data { shape: Shape::Cloud, dim: 100, count, offset, scale: 1e-44, seed };
        check_strips(&data, regions).unwrap();
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_region_within_the_radius_is_missed(data in any_data(), regions in 1..40u32) {
        let mut points = generate(&data);
        let plan = plan_of(&points, 3, regions).plan;
        prop_assert_eq!(plan.regions(), regions);
        straddle(&plan, &mut points);
        check_remote_queries(&plan, &points)?;
    }

    #[test]
    fn bounds_hold_for_points_unlike_the_sample(planned in any_data(), actual in any_data(), regions in 2..20u32) {
        let mut points = generate(&planned);
        let plan = plan_of(&points, 3, regions).plan;
        let strangers = generate(&Data { dim: planned.dim, count: planned.count.min(60), ..actual });
        points = Points { dim: planned.dim, ids: [strangers.ids, points.ids].concat(), coords: [strangers.coords, points.coords].concat() };
        straddle(&plan, &mut points);
        check_remote_queries(&plan, &points)?;
    }

    #[test]
    fn a_strip_keeps_the_points_on_its_edge(data in any_data(), regions in 2..40u32) {
        check_strips(&data, regions)?;
    }

    #[test]
    fn a_cell_depends_on_the_vector_alone(data in any_data(), regions in 2..40u32) {
        let mut points = generate(&data);
        let plan = plan_of(&points, 3, regions).plan;
        straddle(&plan, &mut points);
        let mut cells = plan.assign(&points);
        cells.reverse();
        let mut mirrored = points.select(&(0..points.len() as u32).rev().collect::<Vec<_>>());
        mirrored.coords.iter_mut().filter(|value| **value == 0.0).for_each(|zero| *zero = -*zero);
        prop_assert_eq!(plan.assign(&mirrored), cells);
    }
}

/// Only clusters of many sampled points and several regions get a bounding ball.
#[test]
fn bounds_hold_on_both_sides_of_a_bounding_ball() {
    for (dim, scale) in [(2, 1.0), (24, 1.0), (5, 1e-22), (5, 1e-39), (5, 1e19), (3, 1e31)] {
        let data = Data { shape: Shape::Clusters, dim, count: 60_000, offset: 0.0, scale, seed: 3 };
        let clusters = generate(&data);
        let plan = plan_of(&clusters, 3, 40).plan;
        // Each pair is bisected from between the clusters into one of them.
        let (between, mut points) =
            (generate(&Data { shape: Shape::Cloud, count: 100, ..data }), Points::with_capacity(dim, 200));
        for row in 0..100 {
            points.push(0, between.vector(row));
            points.push(0, clusters.vector(row));
        }
        straddle(&plan, &mut points);
        check_remote_queries(&plan, &points).unwrap();
    }
}

#[test]
fn a_negative_radius_skips_its_row_and_an_infinite_one_reaches_everything() {
    let points =
        generate(&Data { shape: Shape::Cloud, dim: 3, count: 2000, offset: 0.0, scale: 1.0, seed: 1 });
    let plan = plan_of(&points, 3, 8).plan;
    let home = regions_of(&plan, &points)[0];
    let remote_queries = plan.remote_queries(home, &points.select(&[0, 0, 0]), &[-1.0, 0.0, f64::INFINITY]);
    let expected: Vec<(u32, u32)> =
        (0..8).filter(|&region| region != home).map(|region| (2, region)).collect();
    assert_eq!(remote_queries.iter().map(|remote| (remote.row, remote.region)).collect::<Vec<_>>(), expected);
}

#[test]
fn strips_leave_out_regions_and_a_walk_that_stops_early_adds_almost_none() {
    let points =
        generate(&Data { shape: Shape::Cloud, dim: 4, count: 2000, offset: 0.0, scale: 1.0, seed: 1 });
    let plan = plan_of(&points, 3, 30).plan;
    let homes = regions_of(&plan, &points);
    let count = |own_radius: f64, width: f64| -> usize {
        let each = |row| {
            reached(&plan, points.vector(row), homes[row], own_radius..0.4, |_| [1.0, width, 1.0]).len()
        };
        (0..points.len()).map(each).sum()
    };
    let (all, early, narrow) = (count(0.0, 1.0), count(0.4, 1.0), count(0.4, 0.1));
    assert!((all..=all + all / 1000).contains(&early) && narrow < all / 2, "{all}, {early}, {narrow}");
}

#[test]
fn hostile_data_large_enough_for_a_probe_sample_has_a_finite_forecast() {
    for (shape, scale) in
        [(Shape::AnyBits, 1.0), (Shape::MixedScales, 1.0), (Shape::Lattice, 1e-44), (Shape::Cloud, 3e38)]
    {
        let points = generate(&Data { shape, dim: 3, count: 1_500_000, offset: 0.0, scale, seed: 2 });
        let planned = plan_of(&points, 3, 6);
        assert!(planned.files.keys().any(|file| file.0 == kestrel_task::Kind::Hits));
        assert!(
            (planned.summary.chosen.replication + planned.summary.chosen.seconds).is_finite(),
            "{shape:?}"
        );
        check_remote_queries(&planned.plan, &points.select(&Vec::from_iter(0..300))).unwrap();
    }
}

/// Region 0 lies outside a sphere, and regions 1 and 2 are the halves of its inside.
fn halved_ball(centre: &[f32], radius: f64) -> Plan {
    let (dim, frame) = (centre.len(), Frame { centre: centre.to_vec(), scale: radius.max(1e-45).recip() });
    let halves = Diagram::new(frame, &[vec![-1.0; dim], vec![1.0; dim]].concat(), &[0.0; 2]);
    let sphere = Sphere { centre: centre.to_vec(), radius };
    let nodes = vec![
        Node { splitter: Splitter::Sphere(sphere), children: vec![Child::Node(1), Child::Cell(0)] },
        Node { splitter: Splitter::Diagram(halves), children: vec![Child::Cell(1), Child::Cell(2)] },
    ];
    Plan {
        nodes,
        cell_regions: vec![0, 1, 2],
        regions: 3,
        cuts: Vec::new(),
        without_support: Vec::new(),
        query_parts: Vec::new(),
    }
}

#[test]
fn a_sphere_bounds_every_cell_beyond_it() {
    let plan = halved_ball(&[0.0; 2], 1.0);
    let mut walk = Walk::new(&plan, 2);
    let from_outside = walk.reach(&[60.0, -80.0], 200.0, &(0..1));
    assert!(from_outside.len() == 2 && from_outside.iter().all(|found| found.1 > 98.99), "{from_outside:?}");
    assert!(walk.reach(&[0.25, 0.0], 200.0, &(1..3))[0].1 > 0.749);
    // Another border's long radius takes the walk into a sphere that the point's own ball misses.
    let found = walk.reach_each(&[60.0, -80.0], 98.0..200.0, &(0..1), &Strips::default(), |_, _| Some(98.0));
    assert!(found.is_empty(), "{found:?}");
}

proptest! {
    /// The points lie in line with the centre, where the triangle inequality is tight, and one is on the sphere or just outside it.
    #[test]
    fn the_bound_of_a_sphere_holds_where_it_is_tight(data in any_data(), is_inside: bool) {
        let mut dice = Dice::new(data.seed);
        let direction = Vec::from_iter((0..data.dim).map(|_| (4.0 * dice.signed()).round()));
        let mut points = Points::with_capacity(data.dim, 0);
        for step in [0.0, 1.0, 1e-9, 0.5, 1.0 - 1e-7, 1.0 + 1e-7, 3.0, 1e4, 1e9, 1e17, 1e30] {
            let value = |along: &f64| (((data.offset + step * along) * data.scale) as f32).clamp(f32::MIN, f32::MAX);
            points.push(0, &Vec::from_iter(direction.iter().map(value)));
        }
        let radius = squared_distance(points.vector(0), points.vector(1)).sqrt();
        let radius = if is_inside { radius } else { radius.next_down().max(0.0) };
        check_remote_queries(&halved_ball(points.vector(0), radius), &points)?;
    }
}
