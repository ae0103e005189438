//! Every row of every search, on every kernel, must equal brute force.

mod shapes;

use std::sync::atomic::{AtomicUsize, Ordering};

use kestrel_search::{Ball, Index, Kernel, Lists, Omission, Points, ROUND_UP, squared_distance};
use proptest::prelude::*;
use rayon::prelude::*;
use shapes::{Random, SHAPES, Shape};

/// The squared distances and ids of neighbours.
type Row = Vec<(f64, u64)>;

fn brute_force(points: &Points, query: &[f32], skip: Option<usize>, limit: f64, k: usize) -> Row {
    let others = (0..points.len()).filter(|&other| Some(other) != skip);
    let mut row: Row =
        others.map(|other| (squared_distance(query, points.vector(other)), points.ids[other])).collect();
    row.retain(|entry| entry.0 <= limit);
    if row.len() > k {
        row.select_nth_unstable_by_key(k, |entry| (entry.0.to_bits(), entry.1));
        row.truncate(k);
    }
    row.sort_by_key(|entry| (entry.0.to_bits(), entry.1));
    row.to_vec()
}

fn assert_rows(index: &Index, lists: &Lists, expected: &[Row], context: &dyn std::fmt::Debug) {
    assert_eq!(lists.lengths.len(), expected.len());
    for (query, expected) in expected.iter().enumerate() {
        let (positions, squared) = lists.row(query);
        let ids = positions.iter().map(|&position| index.points().ids[position as usize]);
        assert_eq!(
            &squared.iter().copied().zip(ids).collect::<Row>(),
            expected,
            "row {query} of {context:?}"
        );
    }
}

/// One index for each kernel. They must agree on the order and the skeleton, whatever the threads.
fn indexes(points: &Points) -> Vec<(Kernel, Index)> {
    let build = |(number, kernel): (usize, Kernel)| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1 + 2 * number).build().unwrap();
        (kernel, pool.install(|| Index::build_with(points.clone(), kernel, &|| false).unwrap()))
    };
    let indexes: Vec<_> = Kernel::available().into_iter().enumerate().map(build).collect();
    for (kernel, index) in &indexes {
        assert!(index.points().ids == indexes[0].1.points().ids, "{kernel:?} orders points differently");
        assert!(index.skeleton() == indexes[0].1.skeleton(), "{kernel:?} has another skeleton");
    }
    indexes
}

fn check_own_points(shape: Shape, rows: usize, dim: usize, k: usize, seed: u64, one_in: usize) {
    let mut random = Random(seed);
    let indexes = indexes(&shape.points(&mut random, rows, dim));
    let points = indexes[0].1.points();
    let wanted: Vec<bool> = (0..rows).map(|_| random.below(one_in) == 0).collect();
    let answer = |row: usize| brute_force(points, points.vector(row), Some(row), f64::INFINITY, k);
    let expected: Vec<Row> =
        (0..rows).into_par_iter().map(|row| if wanted[row] { answer(row) } else { vec![] }).collect();
    for (kernel, index) in &indexes {
        let lists = index.self_neighbours(k, (one_in > 1).then_some(&wanted), &|| false).unwrap();
        assert_rows(index, &lists, &expected, &(shape, kernel));

        let start = random.below(rows + 1);
        let range = start..start + random.below((rows - start).min(3000) + 1);
        let flags = (one_in > 1).then_some(&wanted[range.clone()]);
        let lists = index.self_neighbours_in(range.clone(), k, flags, &|| false).unwrap();
        assert_rows(index, &lists, &expected[range], &(shape, kernel));
    }
}

/// Every ball has a point just on its edge, by the query's radius or by the point's own, or just beyond it.
fn check_join(shape: Shape, rows: usize, dim: usize, k: usize, seed: u64) {
    const QUERIES: usize = 200;
    let mut random = Random(seed);
    let all = shape.points(&mut random, rows + QUERIES, dim);
    let strangers = SHAPES[random.below(SHAPES.len())].points(&mut random, QUERIES / 5, dim);
    let queries = [&all.coords[rows.saturating_sub(QUERIES / 4) * dim..], &strangers.coords].concat();
    let indexes = indexes(&all.select(&(0..rows as u32).collect::<Vec<_>>()));
    let points = indexes[0].1.points();
    let lists = indexes[0].1.self_neighbours(k.min(30), None, &|| false).unwrap();
    let radius = |row: usize| {
        let usual = lists.row(row).1.last().map_or(1.0, |squared| squared.sqrt() as f32);
        usual * [0.0, 0.3, 1.0, 1.0, 1.0, 1.0, 2.0][random.below(7)]
    };
    let mut radii: Vec<f32> = (0..rows).map(radius).map(|radius| radius.max(0.0)).collect();
    radii.iter_mut().step_by(97).for_each(|radius| *radius = f32::INFINITY);

    let ask = |(number, query): (usize, &[f32])| {
        let mut random = Random(seed ^ number as u64);
        let squared: Vec<f64> = (0..rows).map(|row| squared_distance(query, points.vector(row))).collect();
        let mut nearest: Vec<usize> = (0..rows).collect();
        nearest.sort_by_key(|&row| squared[row].to_bits());
        let chosen = nearest.get(random.below(2 * k));
        let (distance, own) = chosen.map_or((1.0, 1.0), |&row| (squared[row].sqrt(), f64::from(radii[row])));
        let edge = distance / ROUND_UP * [1.0 + 1e-15, 1.0 + 1e-15, 1.0 - 1e-15][random.below(3)];
        let (radius, error, reverse_radius_max) = match random.below(12) {
            0 => (f64::INFINITY, 0.0, own),
            1 => (0.0, 0.0, f64::INFINITY),
            2 => (-1.0, edge, own.next_down()),
            3 | 4 => (edge, 0.0, 0.0),
            5 | 6 => (0.875 * edge, 0.125 * edge, own),
            7 | 8 => (0.0, (edge - own).max(0.0), 1e3 * own),
            _ => (-1.0, (edge - own).max(0.0), own),
        };
        let is_within = |row: usize, radius: f64| squared[row].sqrt() <= (radius + error) * ROUND_UP;
        let matches = |&row: &usize| {
            let own = f64::from(radii[row]);
            radius >= 0.0 && is_within(row, radius)
                || 0.0 < own && own <= reverse_radius_max && is_within(row, own)
        };
        let row: (Vec<u32>, Vec<f64>) = (0..rows)
            .filter(|&row| points.is_first_copy(row))
            .filter(matches)
            .map(|row| (row as u32, squared[row]))
            .unzip();
        (Ball { radius, error, reverse_radius_max }, row)
    };
    let (balls, expected): (Vec<Ball>, Vec<_>) = queries.par_chunks(dim).enumerate().map(ask).unzip();
    let matches_max = [usize::MAX, 0, k, 600][random.below(4)];
    for (kernel, index) in &indexes {
        let matches = index.join(&queries, &balls, &radii, matches_max, &|| false).unwrap();
        for (query, (positions, squared)) in expected.iter().enumerate() {
            let expected = (positions.len() <= matches_max).then_some((&positions[..], &squared[..]));
            assert_eq!(matches.row(query), expected, "{:?} of {shape:?} on {kernel:?}", balls[query]);

            let mut measured = Vec::new();
            index.squared_distances(&queries[query * dim..][..dim], positions, &mut measured);
            assert_eq!(&measured, squared);
        }
    }

    // Two runs of the queries omit points: those beyond a plane, which empties whole leaves; and some at random.
    let edge = points.coords.get(random.below(rows.max(1)) * dim).copied().unwrap_or(0.0);
    let beyond = Vec::from_iter((0..rows as u32).filter(|&row| points.vector(row as usize)[0] >= edge));
    let scattered = Vec::from_iter((0..rows as u32).filter(|_| random.below(3) > 0));
    let omissions = [
        Omission { queries: 10..balls.len() / 2, positions: &beyond },
        Omission { queries: balls.len() / 2..balls.len() - 10, positions: &scattered },
    ];
    for (kernel, index) in &indexes {
        let matches =
            index.join_omitting(&queries, &balls, &radii, &omissions, matches_max, &|| false).unwrap();
        for (query, (positions, _)) in expected.iter().enumerate() {
            let omitted = omissions
                .iter()
                .find(|run| run.queries.contains(&query))
                .map_or(&[][..], |run| run.positions);
            let kept =
                Vec::from_iter(positions.iter().copied().filter(|row| omitted.binary_search(row).is_err()));
            let expected = (kept.len() <= matches_max).then_some(&kept[..]);
            assert_eq!(
                matches.row(query).map(|row| row.0),
                expected,
                "{:?} of {shape:?} on {kernel:?}",
                balls[query]
            );
        }
    }
}

/// Queries are points of the index, others of its shape, and others of any shape. Their limits are 0,
/// infinite, exactly the distance to a neighbour, or just short of that.
fn check_foreign_queries(shape: Shape, rows: usize, dim: usize, k: usize, seed: u64) {
    const QUERIES: usize = 150;
    let mut random = Random(seed);
    let all = shape.points(&mut random, rows + QUERIES, dim);
    let strangers = SHAPES[random.below(SHAPES.len())].points(&mut random, QUERIES / 5, dim);
    let queries = [&all.coords[rows.saturating_sub(QUERIES) * dim..], &strangers.coords].concat();
    let indexes = indexes(&all.select(&(0..rows as u32).collect::<Vec<_>>()));
    let ask = |(number, query): (usize, &[f32])| {
        let mut row = brute_force(indexes[0].1.points(), query, None, f64::INFINITY, k);
        let exact = row.get(Random(seed ^ number as u64).below(k)).map_or(1.0, |entry| entry.0);
        let limit = [0.0, f64::INFINITY, exact, exact, exact.next_down().max(0.0)][number % 5];
        row.retain(|entry| entry.0 <= limit);
        (limit, row)
    };
    let (limits, expected): (Vec<f64>, Vec<Row>) = queries.par_chunks(dim).enumerate().map(ask).unzip();
    for (kernel, index) in &indexes {
        assert_rows(
            index,
            &index.neighbours_of(&queries, &limits, k, &|| false).unwrap(),
            &expected,
            &(shape, kernel),
        );
    }
}

fn dims() -> impl Strategy<Value = usize> {
    prop_oneof![3 => 1..5usize, 3 => 5..40usize, 2 => Just(24), 1 => 60..100usize]
}

fn counts() -> impl Strategy<Value = (usize, usize)> {
    (prop_oneof![1 => 0..70usize, 3 => 70..1500usize], prop_oneof![4 => 1..45usize, 1 => 45..300usize])
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 300, failure_persistence: None, max_shrink_iters: 50, ..Default::default() })]

    #[test]
    fn own_points_get_their_true_neighbours(
        shape in prop::sample::select(&SHAPES[..]), (rows, k) in counts(), dim in dims(), seed: u64, one_in in 1..3usize,
    ) {
        check_own_points(shape, rows, dim, k, seed, one_in * one_in);
    }

    #[test]
    fn foreign_queries_get_all_within_their_limits(
        shape in prop::sample::select(&SHAPES[..]), (rows, k) in counts(), dim in dims(), seed: u64,
    ) {
        check_foreign_queries(shape, rows, dim, k, seed);
    }

    #[test]
    fn a_join_finds_exactly_the_points_that_match(
        shape in prop::sample::select(&SHAPES[..]), (rows, k) in counts(), dim in dims(), seed: u64,
    ) {
        check_join(shape, rows, dim, k, seed);
    }
}

#[test]
fn searches_across_many_patches_are_exact() {
    for (seed, shape) in SHAPES.into_iter().enumerate() {
        check_own_points(shape, 18_000, 3, 20, seed as u64, 1);
        check_own_points(shape, 70_000, 24, 20, seed as u64, 200);
        check_foreign_queries(shape, 70_000, 6, 20, seed as u64);
        check_join(shape, 20_000, 5, 20, seed as u64);
        check_join(shape, 4000, 21, 20, seed as u64);
    }
}

/// No box rules anything out here, so patches are compared in full, each pair serving both its points.
#[test]
fn pairs_used_both_ways_give_the_same_rows() {
    for (shape, dim) in [(Shape::Noise, 21), (Shape::Lattice, 26)] {
        let mut random = Random(5);
        let mut points = shape.points(&mut random, 66_000, dim);
        for original in 0..400 {
            let vector = points.vector(original).to_vec();
            (0..1 + original % 25).for_each(|_| points.push(points.len() as u64, &vector));
        }
        let indexes = indexes(&points);
        let all: Vec<Lists> =
            indexes.iter().map(|(_, index)| index.self_neighbours(20, None, &|| false).unwrap()).collect();
        assert!(all.iter().all(|lists| *lists == all[0]), "the kernels differ on {shape:?}");

        // Naming the wanted rows makes a search go one way only.
        let index = &indexes[0].1;
        assert!(index.self_neighbours(20, Some(&vec![true; points.len()]), &|| false).unwrap() == all[0]);
        for row in (0..points.len()).step_by(997) {
            let expected =
                brute_force(index.points(), index.points().vector(row), Some(row), f64::INFINITY, 20);
            let (positions, squared) = all[0].row(row);
            let ids = positions.iter().map(|&position| index.points().ids[position as usize]);
            assert!(squared.iter().copied().zip(ids).eq(expected), "row {row} of {shape:?}");
        }
    }
}

#[test]
fn the_largest_dimension_and_k_are_exact() {
    for (seed, shape) in SHAPES.into_iter().enumerate() {
        check_own_points(shape, 300, 4096, 20, seed as u64, 3);
        check_join(shape, 100, 4096, 20, seed as u64);
        check_own_points(shape, 2500, 4, 1000, seed as u64, 10);
        check_foreign_queries(shape, 6000, 4, 2008, seed as u64);
    }
}

/// A limit that the nearest point only just meets leaves every bound no room for error.
#[test]
fn a_neighbour_exactly_on_the_limit_is_found() {
    let mut random = Random(4);
    for (dim, rows) in [(1, 1), (1, 40), (2, 300), (6, 70), (8, 3000), (24, 3000)] {
        for _ in 0..15 {
            let indexes = indexes(&Shape::Noise.points(&mut random, rows, dim));
            let spread = [1.0, 1.5, 5.0, 40.0, 1e4][random.below(5)];
            let queries: Vec<f32> =
                Shape::Noise.points(&mut random, 2000, dim).coords.iter().map(|x| x * spread).collect();
            let nearest = |query| brute_force(indexes[0].1.points(), query, None, f64::INFINITY, 1);
            let expected: Vec<Row> = queries.par_chunks(dim).map(nearest).collect();
            let limits: Vec<f64> = expected.iter().map(|row| row[0].0).collect();
            for (kernel, index) in &indexes {
                assert_rows(
                    index,
                    &index.neighbours_of(&queries, &limits, 1, &|| false).unwrap(),
                    &expected,
                    &(dim, kernel),
                );
            }
        }
    }
}

/// Where leaves are small clusters and a block's queries are all the same, a plane between them touches the
/// nearest point, so that only its margin keeps that point.
#[test]
fn planes_keep_a_point_exactly_on_the_limit() {
    for (dim, spread) in [(17, 0.04), (24, 0.04), (24, 0.0005), (70, 0.04)] {
        let mut random = Random(8);
        let centres = Shape::Noise.points(&mut random, 48 + 100, dim);
        let mut points = Shape::Noise.points(&mut random, 48 * 64, dim);
        for (at, value) in points.coords.iter_mut().enumerate() {
            *value = centres.vector(at / dim % 48)[at % dim] + spread * *value;
        }
        let indexes = indexes(&points);
        let points = indexes[0].1.points();
        for (number, query) in centres.coords.chunks(dim).cycle().take(148 + 48).enumerate() {
            // Far out behind a cluster, a long radius and a great product meet, and could wrap in 16 bits.
            // Just behind it, the reach is so short that no coordinate is left out.
            let scale = match number {
                ..48 => 2.8,
                48..148 => [1.0, 1.6, 2.2][number % 3],
                _ => [1.1, 1.2, 1.3][number % 3],
            };
            let query = &query.iter().map(|x| x * scale).collect::<Vec<_>>();
            let squared = |row: usize| squared_distance(query, points.vector(row));
            let nearest = (0..points.len()).min_by_key(|&row| squared(row).to_bits()).unwrap();
            let (distance, mut radii) = (squared(nearest).sqrt(), vec![0.01; points.len()]);
            radii[nearest] = ([0.9, 0.9, 0.7, 0.5, 0.3][number % 5] * distance) as f32;
            let ball = match number % 2 {
                0 => Ball { radius: distance, error: 0.0, reverse_radius_max: 0.0 },
                _ => Ball {
                    radius: -1.0,
                    error: distance - f64::from(radii[nearest]),
                    reverse_radius_max: distance,
                },
            };
            let (queries, expected) = (query.repeat(70), (&[nearest as u32][..], &[squared(nearest)][..]));
            // With its cluster omitted, the point alone makes its leaf's front.
            let others = Vec::from_iter((0..points.len() as u32).filter(|&row| row != nearest as u32));
            let omissions = [Omission { queries: 0..70, positions: &others }];
            for (kernel, index) in &indexes {
                let alone =
                    index.join_omitting(&queries, &[ball; 70], &radii, &omissions, 9, &|| false).unwrap();
                assert!((0..70).all(|row| alone.row(row) == Some(expected)), "{kernel:?}");
                let matches = index.join(&queries, &[ball; 70], &radii, 9, &|| false).unwrap();
                let lists = index.neighbours_of(&queries, &[squared(nearest); 70], 3, &|| false).unwrap();
                for row in 0..70 {
                    assert_eq!((matches.row(row), lists.row(row)), (Some(expected), expected), "{kernel:?}");
                }
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(6))]

    /// Noise is searched by planes, and with such short reaches the screen soon reads few coordinates. Each query
    /// lies beside a point, along the coordinate that varies most, so that only the screen's margin keeps that point.
    #[test]
    fn the_screen_keeps_a_point_exactly_on_the_limit(dim in 17..40usize, offset in 0.01..1.0f32, seed: u64) {
        let mut points = Shape::Noise.points(&mut Random(seed), 12_000, dim);
        points.coords.iter_mut().step_by(dim).for_each(|x| *x *= 1.5);
        let indexes = indexes(&points);
        let points = indexes[0].1.points();
        let mut queries = points.coords.clone();
        for (row, query) in queries.chunks_mut(dim).enumerate() {
            query[0] += offset * [1.0, -0.5, 0.25][row % 3];
        }
        let squared = Vec::from_iter(queries.chunks(dim).zip(0..).map(|(query, row)| squared_distance(query, points.vector(row))));
        let radii = Vec::from_iter(squared.iter().map(|squared| (squared.sqrt() as f32).next_up()));
        let forward = Vec::from_iter(squared.iter().map(|squared| Ball { radius: squared.sqrt(), error: 0.0, reverse_radius_max: 0.0 }));
        let reverse = vec![Ball { radius: -1.0, error: 0.0, reverse_radius_max: f64::INFINITY }; squared.len()];
        // A point's radius and its query's error make up the distance in many proportions.
        let shorter = Vec::from_iter(radii.iter().zip([0.97, 0.9, 0.8, 0.6, 0.3].iter().cycle()).map(|(radius, share)| radius * share));
        let error = |(squared, &radius): (&f64, &f32)| squared.sqrt() - f64::from(radius);
        let rough = Vec::from_iter(squared.iter().zip(&shorter).map(|both| Ball { error: error(both), ..reverse[0] }));
        let omitted = Vec::from_iter((0..12_000).step_by(3));
        let omissions = [Omission { queries: 5000..9000, positions: &omitted }];
        for (kernel, index) in &indexes {
            let masked = index.join_omitting(&queries, &rough, &shorter, &omissions, 9, &|| false).unwrap();
            for row in 0..points.len() {
                let is_omitted = omissions[0].queries.contains(&row) && row % 3 == 0;
                prop_assert_eq!(masked.row(row).unwrap().0.contains(&(row as u32)), !is_omitted, "{:?}: {}", kernel, row);
            }
            let lists = index.neighbours_of(&queries, &squared, 9, &|| false).unwrap();
            let matches = [&forward, &reverse].map(|balls| index.join(&queries, balls, &radii, 9, &|| false).unwrap());
            for row in 0..points.len() {
                let found = [lists.row(row), matches[0].row(row).unwrap(), matches[1].row(row).unwrap()];
                prop_assert!(found.iter().all(|found| found.0.iter().filter(|&&at| at as usize == row).count() == 1), "{kernel:?}: {row}");
            }
        }
    }
}

/// The last point is a group and a leaf by itself, so that queries on it have no direction for a plane.
#[test]
fn a_plane_with_no_direction_rules_nothing_out() {
    for (kernel, index) in indexes(&Shape::Noise.points(&mut Random(9), 2049, 24)) {
        let queries = index.points().vector(2048).repeat(64);
        let lists = index.neighbours_of(&queries, &[0.0; 64], 1, &|| false).unwrap();
        assert!((0..64).all(|row| lists.row(row).0 == [2048]), "{kernel:?}");
    }
}

/// In line with a point and the centre, a query has the greatest products, which may wrap in 16 bits.
#[test]
fn queries_in_line_with_a_point_find_it() {
    for dim in [24, 32, 40] {
        let indexes = indexes(&Shape::Noise.points(&mut Random(6), 1000, dim));
        let points = indexes[0].1.points();
        let stretched = |step: i16| points.coords.iter().map(move |x| x * (0.7 + 0.1 * f32::from(step)));
        let queries: Vec<f32> = (0..20).flat_map(stretched).collect();
        let nearest = |query| brute_force(points, query, None, f64::INFINITY, 1);
        let expected: Vec<Row> = queries.par_chunks(dim).map(nearest).collect();
        let limits: Vec<f64> = expected.iter().map(|row| 1.1 * row[0].0).collect();
        for (kernel, index) in &indexes {
            let lists = index.neighbours_of(&queries, &limits, 1, &|| false).unwrap();
            assert_rows(index, &lists, &expected, &(dim, kernel));
        }
    }
}

#[test]
fn a_query_whose_offset_from_the_centre_overflows_still_finds_its_neighbour() {
    let (points, query) = (Points { dim: 1, ids: vec![0, 1], coords: vec![-2.7e38, 0.3e38] }, [2.4e38]);
    let expected = [brute_force(&points, &query, None, f64::INFINITY, 1)];
    for (kernel, index) in indexes(&points) {
        assert_rows(
            &index,
            &index.neighbours_of(&query, &[expected[0][0].0], 1, &|| false).unwrap(),
            &expected,
            &kernel,
        );
    }
}

/// From far enough away, an f32 cannot tell the points' distances apart, and at last neither can an f64.
#[test]
fn outliers_at_any_distance_find_their_neighbours() {
    let mut random = Random(7);
    for (rows, dim, k) in [(5000, 3, 5), (5000, 24, 5), (200, 4096, 5), (5000, 7, 301)] {
        let indexes = indexes(&Shape::Noise.points(&mut random, rows, dim));
        let mut queries = Shape::Noise.points(&mut random, 80, dim).coords;
        for (number, query) in queries.chunks_mut(dim).enumerate() {
            let scale = 10f32.powf(number as f32 / 4.0);
            query.iter_mut().for_each(|x| *x = scale * if number % 2 == 0 { *x } else { 1.0 + 0.1 * *x });
        }
        let nearest = |query| brute_force(indexes[0].1.points(), query, None, f64::INFINITY, k);
        let expected: Vec<Row> = queries.par_chunks(dim).map(nearest).collect();
        for limits in [vec![f64::INFINITY; 80], expected.iter().map(|row| row[k - 1].0).collect()] {
            for (kernel, index) in &indexes {
                let lists = index.neighbours_of(&queries, &limits, k, &|| false).unwrap();
                assert_rows(index, &lists, &expected, &(dim, kernel));
            }
        }
    }
}

#[test]
fn repeats_are_adjacent_and_in_order_of_id() {
    let original = Shape::Lattice.points(&mut Random(1), 60_000, 7);
    let points = Index::build(original.clone()).points().clone();
    let key = |points: &Points, row| {
        points.vector(row).iter().map(|value| (value + 0.0).to_bits()).collect::<Vec<_>>()
    };
    let mut seen = std::collections::HashSet::new();
    for row in 0..points.len() {
        if row > 0 && points.vector(row) == points.vector(row - 1) {
            assert!(points.ids[row - 1] < points.ids[row]);
        } else {
            assert!(seen.insert(key(&points, row)), "a duplicate group is split at {row}");
        }
    }
    let by_id = |points: &Points| -> std::collections::BTreeMap<_, _> {
        (0..points.len()).map(|row| (points.ids[row], key(points, row))).collect()
    };
    assert!(by_id(&points) == by_id(&original));
}

/// Any search that compared the copies with each other would not finish.
#[test]
fn a_huge_duplicate_group_is_answered_by_its_lowest_ids() {
    let rows = 3_000_000;
    let index =
        Index::build(Points { dim: 2, ids: (0..rows).rev().collect(), coords: vec![1.5; 2 * rows as usize] });
    let lists = index.self_neighbours(2, None, &|| false).unwrap();
    assert_eq!([0, 1, 2].map(|row| lists.row(row).0), [[1, 2], [0, 2], [0, 1]]);
    assert!((3..rows as usize).all(|row| lists.row(row) == (&[0, 1], &[0.0, 0.0])));
}

#[test]
fn a_restored_index_answers_alike_and_a_wrong_skeleton_is_refused() {
    let index = Index::build(Shape::Knots.points(&mut Random(2), 40_000, 9));
    let (points, skeleton) = (index.points(), index.skeleton());
    let restored = Index::restore(points.clone(), &skeleton).unwrap();
    assert!(restored.self_neighbours(5, None, &|| false) == index.self_neighbours(5, None, &|| false));

    assert!(Index::restore(points.clone(), &skeleton[..skeleton.len() - 1]).is_none());
    assert!(Index::restore(points.select(&[0, 1]), &skeleton).is_none());
    assert!(Index::restore(Shape::Knots.points(&mut Random(2), 40_000, 8), &skeleton).is_none());
}

#[test]
fn work_stops_when_cancelled() {
    let index = Index::build(Shape::Noise.points(&mut Random(3), 50_000, 8));
    let polls = AtomicUsize::new(0);
    assert!(index.self_neighbours(5, None, &|| polls.fetch_add(1, Ordering::Relaxed) >= 3).is_none());
    assert!(index.neighbours_of(&[0.0; 8], &[f64::INFINITY], 5, &|| true).is_none());
    let ball = Ball { radius: 1.0, error: 0.0, reverse_radius_max: 0.0 };
    assert!(index.join(&[0.0; 8], &[ball], &vec![0.0; 50_000], 5, &|| true).is_none());
    assert!(Index::build_with(index.points().clone(), Kernel::chosen(), &|| true).is_none());
}
