//! The margins of light copies, where the triangle inequality is tight.

mod shapes;

use kestrel_search::{Ball, Index, Leads, Points, ROUND_UP, squared_distance};
use rayon::prelude::*;
use shapes::{Random, SHAPES, Shape};

const SEEDS: u64 = 2000;

fn pick<T: Copy>(random: &mut Random, among: &[T]) -> T {
    among[random.below(among.len())]
}

/// The vector that lies `length` from `from`, on the line towards `to`.
fn towards(from: &[f32], to: &[f32], length: f64) -> Vec<f32> {
    let share = length / squared_distance(from, to).sqrt().max(1e-60);
    let along = |(&from, &to): (&f32, &f32)| f64::from(from) + share * (f64::from(to) - f64::from(from));
    from.iter().zip(to).map(along).map(|x| (x as f32).clamp(f32::MIN, f32::MAX)).collect()
}

/// An index, a light copy whose blurs are the true ones with no slack, and a usual distance between neighbours.
///
/// Each vector moves straight towards a neighbour or away from it, or onto the centre before, so that centres are equal.
fn draw(random: &mut Random) -> (Index, Index, f64) {
    let shape = if random.below(2) == 0 { Shape::Noise } else { pick(random, &SHAPES) };
    let (rows, dim) = (pick(random, &[2, 12, 60, 200, 700]), pick(random, &[1, 1, 2, 3, 24, 40]));
    let (mut points, scale) = (shape.points(random, rows, dim), pick(random, &[1e-30, 1e-3, 1.0, 1e20]));
    points.coords.iter_mut().filter(|_| matches!(shape, Shape::Noise)).for_each(|x| *x *= scale);
    let owner = Index::build(points);
    let (points, lists) = (owner.points(), owner.self_neighbours(3, None, &|| false).unwrap());
    let spacing = |row: usize| lists.row(row).1.last().unwrap().sqrt();
    let (mut centres, mut blurs, merged) =
        (Points::with_capacity(dim, rows), Vec::new(), pick(random, &[0, 0, 0, 4]));
    for edges in Vec::from_iter(owner.patch_starts().chain([rows])).windows(2) {
        let (error, mut blur) = (spacing(edges[0]) * pick(random, &[0.0, 1e-4, 0.02, 0.2, 3.0]), 0.0f64);
        for row in edges[0]..edges[1] {
            let centre = if row > edges[0] && (!points.is_first_copy(row) || random.below(8) < merged) {
                centres.vector(row - 1).to_vec()
            } else {
                let neighbour = points.vector(pick(random, lists.row(row).0) as usize);
                towards(points.vector(row), neighbour, pick(random, &[-error, error]))
            };
            blur = blur.max(squared_distance(points.vector(row), &centre).sqrt() * (1.0 + 1e-14));
            centres.push(0, &centre);
        }
        blurs.push(blur);
    }
    let copy = Index::light(centres, &owner.skeleton(), &owner.later_copies(), &blurs).unwrap();
    (owner, copy, spacing(0))
}

/// The least value that `holds`, which is monotone.
fn least(holds: impl Fn(f64) -> bool) -> f64 {
    let (mut low, mut high) = (0, f64::INFINITY.to_bits());
    while low < high {
        let middle = low.midpoint(high);
        if holds(f64::from_bits(middle)) { high = middle } else { low = middle + 1 }
    }
    f64::from_bits(low)
}

/// Each query is in line with a point and its centre, and that point is on the very edge of its ball.
#[test]
fn a_join_in_the_copy_finds_all_that_the_owner_does() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        let random = &mut Random(seed);
        let (owner, copy, spacing) = draw(random);
        let (mut queries, mut balls, mut radii) = (Vec::new(), Vec::new(), Vec::new());
        for row in 0..owner.points().len() {
            let (vector, length) = (
                owner.points().vector(row),
                spacing * pick(random, &[0.0, 0.01, 1.0, 1.0, 30.0, 1e3, 1e7, 1e12]),
            );
            let query = towards(vector, copy.points().vector(row), -length);
            let squared = squared_distance(&query, vector);
            let own = ((pick(random, &[0.0, 1e-12, 0.9, 1.0, 1.0]) * squared.sqrt() / ROUND_UP) as f32)
                .next_down()
                .max(0.0);
            let (own, error) = (
                if random.below(100) == 0 { f32::INFINITY } else { own },
                pick(random, &[0.0, 0.1]) * squared.sqrt(),
            );
            let forward = |radius| Ball { radius, error, reverse_radius_max: 0.0 };
            let reverse = |error| Ball { radius: -1.0, error, reverse_radius_max: own.into() };
            radii.push(own);
            if random.below(owner.points().len()) < 50 {
                queries.extend(query);
                balls.push(match random.below(16) {
                    0 => forward(f64::INFINITY),
                    1..8 if own > 0.0 => reverse(least(|error| reverse(error).matches(squared, own))),
                    _ => forward(least(|radius| forward(radius).matches(squared, own))),
                });
            }
        }
        let [exact, rough] =
            [&owner, &copy].map(|index| index.join(&queries, &balls, &radii, usize::MAX, &|| false).unwrap());
        for query in 0..balls.len() {
            let [exact, rough] = [&exact, &rough].map(|matches| matches.row(query).unwrap().0);
            assert!(exact.iter().all(|position| rough.binary_search(position).is_ok()), "seed {seed}");
            assert!(owner.are_first_copies(rough), "seed {seed}");
        }
    });
}

#[test]
fn leads_hold_every_point_within_their_horizon_and_give_the_owners_lists() {
    let sift = |seed| {
        let random = &mut Random(seed);
        let ((owner, copy, _), k) = (draw(random), pick(random, &[1, 1, 2, 5, 20]));
        let points = owner.points();
        let positions = random.below(points.len() / 2)..points.len() - random.below(points.len() / 2);
        let leads = copy.scout(positions.clone(), k, &|| false).unwrap();
        let entries = Vec::from_iter((0..points.len()).filter(|&row| points.is_first_copy(row)));
        for Leads { first, unit, horizons, counts, positions } in &leads {
            let (mut rest, owns) = (&positions[..], entries.iter().filter(|&&own| own >= *first as usize));
            for ((&horizon, &count), &own) in horizons.iter().zip(counts).zip(owns) {
                let is_within = |row| {
                    squared_distance(points.vector(own), points.vector(row)).sqrt()
                        <= f64::from(horizon) * unit
                };
                let mut needed = entries.iter().filter(|&&row| horizon > 0 && row != own && is_within(row));
                let listed = rest.split_off(..count as usize).unwrap();
                assert!(needed.all(|&row| listed.contains(&(row as u32))), "seed {seed}");
            }
        }
        let lists = owner.sift(positions.clone(), k, &leads).unwrap();
        let sifted = lists.lengths.iter().filter(|&&length| length > 0).count();
        let lists = owner.fill_empty_rows(positions.clone(), lists, &|| false).unwrap();
        assert!(
            Some(lists) == owner.self_neighbours_in(positions.clone(), k, None, &|| false),
            "seed {seed}"
        );
        sifted as f64 / positions.len() as f64
    };
    assert!((0..SEEDS).into_par_iter().map(sift).sum::<f64>() > 0.4 * SEEDS as f64);
}

/// Ten points on a line, one apart. The first wants its nearest two.
#[test]
fn the_owner_takes_no_list_that_ends_beyond_its_horizon_and_refuses_impossible_leads() {
    let owner = Index::build(Points {
        dim: 1,
        ids: (0..11).collect(),
        coords: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 9].map(|x| x as f32).into(),
    });
    let at = |x: f32| owner.points().coords.iter().position(|&own| own == x).unwrap() as u32;
    let length = |horizon, mut positions: Vec<u32>| {
        positions.sort_unstable();
        let leads = Leads {
            first: at(0.0),
            unit: 1.0,
            horizons: vec![horizon],
            counts: vec![positions.len() as u32],
            positions,
        };
        owner.sift(0..11, 2, &[leads]).map(|lists| lists.lengths.iter().sum::<u32>())
    };
    assert_eq!(length(2, vec![at(1.0), at(2.0)]), Some(2));
    assert_eq!(length(1, vec![at(1.0), at(3.0)]), Some(0));
    assert_eq!(length(1, vec![at(1.0)]), Some(0));
    for impossible in [at(0.0), at(1.0), at(9.0) + 1, 11] {
        assert_eq!(length(2, vec![at(1.0), at(2.0), impossible]), None);
    }
}
