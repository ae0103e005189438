use kestrel_search::{Index, Points, squared_distance};

#[test]
fn every_row_equals_brute_force() {
    for rows in [0, 1, 5, 700] {
        let coords = (0..rows * 3).map(|i: u64| (i.wrapping_mul(0x9E37_79B9_7F4A_7C15) % 1009 % 7) as f32);
        let index = Index::build(Points { dim: 3, ids: (0..rows).rev().collect(), coords: coords.collect() });
        let (points, lists) = (index.points(), index.self_neighbours(9, None, &|| false).unwrap());
        for row in 0..points.len() {
            let distance = |other| squared_distance(points.vector(row), points.vector(other));
            let mut all: Vec<_> = (0..points.len()).filter(|&other| other != row).collect();
            all.sort_by_key(|&other| (distance(other).to_bits(), points.ids[other]));
            assert!(lists.row(row).0.iter().map(|&position| position as usize).eq(all.into_iter().take(9)));
        }
    }
}
