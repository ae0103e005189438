//! Inputs that once took time with a square. A search asks whether it is cancelled once for each piece of work, which counts them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kestrel_search::{Cancelled, Float64Index, Float64Points, Kernel, flat_neighbours};

/// What `search` gives on one thread, and how often it asked whether it was cancelled.
fn counted<T: Send>(search: impl FnOnce(Cancelled) -> T + Send) -> (T, usize) {
    let (pool, polls) =
        (rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap(), AtomicUsize::new(0));
    let poll = || {
        polls.fetch_add(1, Relaxed);
        false
    };
    (pool.install(|| search(&poll)), polls.into_inner())
}

/// Values that are spread evenly from 0 to 1.
fn noise(count: usize) -> impl Iterator<Item = f64> {
    let next = |state: &u64| Some(state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
    std::iter::successors(Some(count as u64), next).map(|state| state as f64 / u64::MAX as f64).take(count)
}

#[test]
fn a_bot_that_is_spread_over_the_rows_is_soon_left_to_an_index() {
    let (spans, dim) = (100, 4);
    let ids = Vec::from_iter(0..2048 * spans as u64);
    let mut coords = Vec::from_iter(noise(ids.len() * dim).map(|value| value as f32));
    let queries = Vec::from_iter(noise(64 * dim).map(|value| 0.5 + value as f32 / 1000.0));
    let search = |coords: &[f32]| {
        counted(|poll| {
            flat_neighbours((dim, &ids, coords), Some(&queries), 100, Kernel::chosen(), poll).is_some()
        })
    };
    assert_eq!(search(&coords), (true, spans));
    coords.chunks_mut(dim).step_by(12).for_each(|vector| vector.fill(0.5));
    let (is_answered, spans_read) = search(&coords);
    assert!(!is_answered && spans_read < spans / 10, "{spans_read} spans were read");
}

#[test]
fn far_float64_queries_are_not_searched_for_ever_more_candidates() {
    let (dim, k, count) = (24, 130, 100);
    let points = |rows: usize, scale: f64| {
        let coords = Box::new(Vec::from_iter(noise(rows * dim).map(|value| scale * value)));
        Float64Points { dim, ids: (0..rows as u64).collect(), coords }
    };
    let (index, queries) = (Float64Index::build(points(5000, 1.0), &|| false).unwrap(), points(count, 1e9));
    let search =
        |poll: Cancelled| index.neighbours_of(&queries, &vec![f64::INFINITY; count], k, poll).unwrap();
    // The first search builds the tree, which polls too.
    search(&|| false);
    let (lists, polls) = counted(search);
    assert!(polls < 4 * count, "{polls} polls are more than two attempts and the tree for each query");

    for (row, query) in (*queries.coords).as_ref().chunks(dim).enumerate() {
        let measure = |point: &[f64]| query.iter().zip(point).map(|(a, b)| (a - b) * (a - b)).sum::<f64>();
        let mut all =
            Vec::from_iter((0u32..).zip((*index.points().coords).as_ref().chunks(dim).map(measure)));
        all.sort_by(|a, b| a.1.total_cmp(&b.1));
        let (rows, squared): (Vec<_>, Vec<_>) = all.into_iter().take(k).unzip();
        assert_eq!(lists.row(row), (&rows[..], &squared[..]));
    }
}
