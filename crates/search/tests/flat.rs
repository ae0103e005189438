//! The search without an index equals brute force, on every kernel, wherever it answers at all.

mod shapes;

use kestrel_search::{Kernel, Points, flat_neighbours, squared_distance};
use shapes::{Random, SHAPES, Shape};

/// Returns whether every kernel answered.
fn check(points: &Points, queries: Option<&Points>, k: usize) -> bool {
    let asking = queries.unwrap_or(points);
    let truth = Vec::from_iter((0..asking.len()).map(|query| {
        let others = (0..points.len()).filter(|&row| queries.is_some() || row != query);
        let mut all = Vec::from_iter(
            others.map(|row| (row as u32, squared_distance(asking.vector(query), points.vector(row)))),
        );
        all.sort_by_key(|&(row, squared)| (squared.to_bits(), points.ids[row as usize]));
        all.into_iter().take(k).collect::<(Vec<_>, Vec<_>)>()
    }));
    let answers = |kernel: &Kernel| {
        let lists = flat_neighbours(
            (points.dim, &points.ids, &points.coords),
            queries.map(|queries| &queries.coords[..]),
            k,
            *kernel,
            &|| false,
        );
        lists
            .inspect(|lists| {
                for (query, (rows, squared)) in truth.iter().enumerate() {
                    assert_eq!(
                        lists.row(query),
                        (&rows[..], &squared[..]),
                        "{kernel:?}, {} dimensions",
                        points.dim
                    );
                }
            })
            .is_some()
    };
    Kernel::available().into_iter().filter(answers).count() == Kernel::available().len()
}

#[test]
fn every_shape_is_answered_exactly_or_left_to_an_index() {
    let random = &mut Random(1);
    for shape in SHAPES {
        for (rows, dim, k) in
            [(2, 1, 1), (60, 3, 59), (65, 17, 1), (300, 2, 15), (257, 24, 127), (200, 385, 7), (40, 4096, 3)]
        {
            let is_answered = check(&shape.points(random, rows, dim), None, k);
            assert!(
                is_answered || !matches!(shape, Shape::Noise | Shape::WideLattice),
                "{shape:?}, {rows} × {dim}"
            );
        }
        for (rows, dim, k) in [(1, 5, 1), (4100, 3, 20), (7000, 33, 100)] {
            let mut points = shape.points(random, rows + 70, dim);
            let queries =
                Points { dim, ids: points.ids.split_off(rows), coords: points.coords.split_off(rows * dim) };
            assert!(check(&points, Some(&queries), k) || !matches!(shape, Shape::Noise));
            check(&Shape::Noise.points(random, 50, dim), Some(&queries), 4);
        }
    }
}

/// Within a small knot that lies far from the centre, the keys' rounding errors are larger than the distances.
#[test]
fn the_margin_covers_rounding_and_underflow() {
    let random = &mut Random(2);
    for dim in [2, 24, 700] {
        for (scale, jitter) in [(1.0, 1e-3), (1.0, 1e-5), (1e15, 1e-4), (1e-22, 0.3)] {
            let (mut points, knots) =
                (Shape::Noise.points(random, 64, dim), Shape::Noise.points(random, 2, dim));
            for (value, knot) in points.coords.iter_mut().zip(knots.coords.iter().cycle()) {
                *value = scale * (knot + jitter * *value);
            }
            assert!(check(&points, None, 5));
        }
    }
}

#[test]
fn a_value_that_is_not_finite_gives_nothing() {
    for (value, row) in [(f32::NAN, 0), (f32::NAN, 99), (f32::INFINITY, 0), (f32::NEG_INFINITY, 99)] {
        let Points { ids, mut coords, .. } = Shape::Noise.points(&mut Random(3), 100, 3);
        coords[3 * row + 2] = value;
        assert!(
            flat_neighbours((3, &ids, &coords), Some(&[0.0; 3]), 5, Kernel::chosen(), &|| false).is_none()
        );
    }
}

#[test]
fn a_cancelled_search_gives_nothing() {
    let points = Shape::Noise.points(&mut Random(3), 100, 3);
    assert!(flat_neighbours((3, &points.ids, &points.coords), None, 5, Kernel::chosen(), &|| true).is_none());
}
