//! The search for each point's nearest: its two margins, and then whole searches.

use super::super::nearest::{reaches_for, set_block_reaches};
use super::super::shortlists::{Offer, Shortlists, limit_for, square};
use super::*;
use crate::Lists;
use crate::query::Wanted;

/// The same offsets in another order are as far by the contract, give or take its last bits, but round otherwise in f32.
#[test]
fn a_limit_holds_every_vector_that_is_no_farther() {
    (0..2000).into_par_iter().for_each(|seed| {
        let random = &mut Random(seed);
        let (dim, scale) = (pick(random, &[2, 24, 95]), pick(random, &[1e-25, 1e-21, 1.0, 1e3]));
        let (origin, mut vector) = (vec![0.0; dim], Vec::from_iter((0..dim).map(|_| scale * unit(random))));
        let (mut least, mut most) = (f32::MAX, 0.0f32);
        for _ in 0..dim {
            vector.rotate_left(1);
            for kernel in Kernel::available() {
                let square = with_simd!(kernel, simd => square(simd, &vector, &origin, 0.25));
                (least, most) = (least.min(square), most.max(square));
            }
        }
        let exact = squared_distance(&vector, &origin) / 16.0 * ROUND_UP;
        assert!(most <= limit_for(least) && exact <= limit_for(least).into(), "seed {seed}");
    });
}

#[test]
fn reaches_cover_the_limits_and_the_error() {
    let random = &mut Random(1);
    for _ in 0..1000 {
        let (limit, error) =
            (pick(random, &[1e-30, 1.0, 1e6]) * (1.5 + unit(random)), pick(random, &[0.0, 0.01]));
        let reach = reaches_for(Portable, Portable.splat(limit), error).0[0];
        assert!(f64::from(reach) / f64::from(1.0 + ROUNDING) >= f64::from(limit).sqrt() + f64::from(error));
    }
    assert_eq!(reaches_for(Portable, Portable.splat(NEVER), 1.0).0[0], NEVER);
}

#[test]
fn a_block_has_its_error_in_both_ways() {
    let coords = cloud(&mut Random(1), LANES, 5, 5, [1.0, 0.0]);
    let vectors = Matrix { dim: 5, coords: &coords };
    let group = Group::new(Portable, &space_of(vectors, &[0.0; 5], 4.0), vectors, (0..16).collect(), 0.0);
    let mut reaches = Reaches::default();
    set_block_reaches(Portable, &group, &[Portable.splat(4.0)], &mut reaches);
    let [forward, reverse] = reaches.tiles[0].map(|reaches| reaches.0[0]);
    assert!(group.error > 1e-3 && forward >= 2.0 + group.error && reverse >= group.error);
}

/// The second member's neighbour is within its guess, but one that ties with it may not be.
#[test]
fn only_a_member_whose_limit_has_fallen_below_its_guess_is_done() {
    let (mut keys, mut done) = ([0.0; 3], Vec::new());
    let mut lists = Shortlists::new(1, &mut keys);
    lists.begin(&[Portable.splat(1.0)], |member| member < 2);
    let mut offers =
        [(0, 0.9), (1, limit_for(1.0))].map(|(member, square)| Offer { member, square, entry: 7 });
    lists.offer(Portable, &mut offers);
    assert_eq!(lists.end(|member, limit| done.push((member, limit))).count(), 0);
    assert_eq!(done, [(0, limit_for(0.9))]);
}

/// Holds eager searches of everything, of two ranges and of some flags against brute force. Returns the share of the entries that the
/// sweep answered for.
fn check_nearest(seed: u64, points: &Points, k: usize, sizes: Sizes) -> f64 {
    let (random, order, count) = (&mut Random(seed), Index::build(points.clone()).points, points.len());
    let row_of = |own: usize| {
        let key = |at: usize| {
            (squared_distance(order.vector(own), order.vector(at)).to_bits(), order.ids[at], at as u32)
        };
        let mut all = Vec::from_iter((0..count).filter(|&at| at != own).map(key));
        all.select_nth_unstable(k);
        all[..k].sort_unstable();
        all[..k].iter().map(|key| (key.2, f64::from_bits(key.0))).collect::<(Vec<_>, Vec<_>)>()
    };
    let (expected, mut share) = (Vec::from_iter((0..count).map(row_of)), 0.0);
    for kernel in Kernel::available() {
        let index = with_sizes(Index::build_with(points.clone(), kernel, &|| false).unwrap(), sizes);
        let (start, flags) =
            (random.below(count / 2), Vec::from_iter((0..count).map(|_| random.below(8) > 0)));
        let ranges = [0..count, start..start + count / 3, count / 10..count].map(|range| (range, None));
        for (range, flags) in ranges.into_iter().chain([(0..count, Some(&flags[..]))]) {
            let lists = index.self_neighbours_in(range.clone(), k, flags, &|| false).unwrap();
            for (row, (positions, squared)) in expected[range].iter().enumerate() {
                let length = if flags.is_none_or(|flags| flags[row]) { k } else { 0 };
                assert_eq!(
                    lists.row(row),
                    (&positions[..length], &squared[..length]),
                    "seed {seed} on {kernel:?}"
                );
            }
        }
        let Some(groups) = groups_of(&index) else { continue };
        let (wanted, partners, mut lists) =
            (Wanted::new(0..count, None), Partners::default(), Lists::empty(count, k));
        let (mut batches, search) = (index.own_batches(&wanted, k), index.search(&partners, &|| false));
        with_simd!(kernel, simd => search.sweep_own(simd, groups, (&mut batches, &wanted), &mut lists))
            .unwrap();
        share = lists.lengths.iter().filter(|&&length| length > 0).count() as f64 / count as f64;
    }
    share
}

#[test]
fn the_nearest_in_flat_clouds_equal_brute_force() {
    (0..32).into_par_iter().for_each(|seed| {
        let random = &mut Random(seed);
        let (dim, flat) = (pick(random, &[1, 2, 5, 24, 24, 24, 40, 80]), pick(random, &[1, 2, 3, 6, 12, 24]));
        let place = [pick(random, &[1e-18, 1.0, 1.0, 1e18]), pick(random, &[0.0, 0.0, 1e3])];
        let (points, k) =
            (numbered(dim, cloud(random, 2000, dim, flat, place)), pick(random, &[1, 4, 7, 20, 20]));
        assert!(check_nearest(seed, &points, k, EAGER) > 0.5, "seed {seed} was hardly swept");
    });
}

#[test]
fn the_nearest_in_hard_shapes_equal_brute_force() {
    let check = |seed: u64| {
        let (random, shape) = (&mut Random(seed), SHAPES[seed as usize % SHAPES.len()]);
        let (dim, k) = (pick(random, &[3, 8, 24, 24, 50]), pick(random, &[1, 5, 20, 33]));
        check_nearest(seed, &shape.points(random, 1500, dim), k, EAGER)
    };
    assert!((0..4 * SHAPES.len() as u64).into_par_iter().map(check).sum::<f64>() > 8.0);
}

/// Tenths are not exact, so most distances nearly tie, and f32 puts them in another order than the contract. There are more groups
/// than the early rounds meet.
#[test]
fn the_nearest_on_a_lattice_of_tenths_equal_brute_force() {
    (0..4).into_par_iter().for_each(|seed| {
        let random = &mut Random(seed);
        let coords = Vec::from_iter((0..5000 * 12).map(|_| 0.1 * random.below(4) as f32));
        assert!(
            check_nearest(seed, &numbered(12, coords), 3 + seed as usize, Sizes { group: [30, 30], ..EAGER })
                > 0.5
        );
    });
}

/// The knot is far too small to be swept, so the points about it must walk there.
#[test]
fn the_nearest_beside_a_patch_that_is_not_swept_equal_brute_force() {
    let random = &mut Random(1);
    let mut coords = cloud(random, 3000, 24, 12, [1.0, 0.0]);
    coords.extend(cloud(random, 2500, 24, 24, [1e-6, 1e5]));
    let points = numbered(24, coords);
    let index = with_sizes(Index::build(points.clone()), EAGER);
    assert!(groups_of(&index).unwrap().has_patch.contains(&false));
    assert!(check_nearest(1, &points, 20, EAGER) > 0.3);
    // Here it is swept, and its points and those about it give up.
    assert!((0.3..0.6).contains(&check_nearest(1, &points, 20, Sizes { bulk_patch_min: 2600, ..EAGER })));
}

#[test]
fn a_first_part_makes_the_groups_only_if_more_are_expected() {
    let points = numbered(24, cloud(&mut Random(1), 3000, 24, 24, [1.0, 0.0]));
    let [alone, first_of_many] = [false, true].map(|are_more_expected| {
        let index = with_sizes(Index::build(points.clone()), Sizes { queries_to_build: 600, ..EAGER });
        if are_more_expected {
            index.expect_more_parts();
        }
        let lists = index.self_neighbours_in(0..200, 20, None, &|| false).unwrap();
        let groups = index.groups.get(Portable, (matrix(index.points()), &index.patches), 0, &|| false);
        assert_eq!(groups.is_some(), are_more_expected);
        lists
    });
    assert_eq!(alone, first_of_many);
}
