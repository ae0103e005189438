//! The margins, on pairs that use nearly all of them, and whole searches in which the product is given no choice.

#[path = "../../../tests/shapes/mod.rs"]
mod shapes;

use super::codes::{LEVELS, Scaling};
use super::head::Head;
use super::panel::{Panel, levels};
use super::tables::encode;
use super::*;
use crate::layout::Matrix;
use crate::patch::Patch;
use crate::query::{Partners, Progress, Wanted};
use crate::simd::{Floats, LANES, vectorised, with_simd};
use crate::{Index, Kernel, Points, squared_distance};
use shapes::{Random, SHAPES, Shape};

fn no_scaling(dim: usize) -> Scaling {
    Scaling::fit(&[&vec![-1.0; dim], &vec![0.0; dim], &vec![1.0; dim]])
}

fn head_of<S: Simd>(simd: S, vectors: &[&[f32]], scaling: &Scaling) -> Head {
    let scale = |vector: &&[f32]| {
        let mut scaled = vec![Floats::default(); vector.len().div_ceil(LANES)];
        vectorised!(simd, scaling.apply(simd, vector, &mut scaled));
        scaled
    };
    Head::fit(simd, &Vec::from_iter(vectors.iter().cycle().take(100).map(scale)), 32)
}

/// Whether a pair passes the panel, with this reach on the query's side, and with it on the point's.
fn passes<S: Simd>(simd: S, pair: [&[f32]; 2], scaling: &Scaling, head: Option<&Head>, reach: f32) -> bool {
    let codes = &encode(simd, &pair, scaling, head, levels::<S>());
    [[reach, 0.0], [-1.0, reach]].into_iter().all(|[query, point]| {
        vectorised!(simd, {
            let mut panel = Panel::default();
            panel.load(simd, codes, 0, |_| point);
            panel.sieve(simd, codes, &[query])[0] & 2 != 0
        })
    })
}

/// Asserts that no step loses a pair whose reach is just its distance. Returns its bounds, as shares of that distance.
fn check_pair<S: Simd>(simd: S, pair: [&[f32]; 2], scaling: &Scaling, head: Option<&Head>) -> [f32; 2] {
    let [below, above] = scaling.bounds(squared_distance(pair[0], pair[1]));
    assert!(passes(simd, pair, scaling, head, above));
    let fine = encode(simd, &pair, scaling, None, LEVELS);
    let (rows, others) = (simd.splat_int(0), (&fine, simd.splat_int(1)));
    let [lower, upper] = vectorised!(simd, fine.bounds(simd, rows, others, fine.dots(simd, rows, others)))
        .map(|lanes| lanes.0[9]);
    assert!(lower <= above && below <= upper, "{lower} to {upper} leaves out {above}");
    [lower / above, upper / above]
}

/// Every coordinate rounds by nearly half a step, in the direction that moves the distance most.
#[test]
fn the_margins_hold_where_all_roundings_conspire() {
    for (kernel, dim) in
        Kernel::available().into_iter().flat_map(|kernel| [70, 1000, 4096].map(|dim| (kernel, dim)))
    {
        for (top, slip, sign) in
            [63.0, 127.0].into_iter().flat_map(|top| [(top, 0.49, 1.0), (top, 0.49, -1.0), (top, -0.49, 1.0)])
        {
            let vector = |first: f32, rest: f32, split: usize| {
                Vec::from_iter((0..dim).map(|at| sign * if at < split { first } else { rest }))
            };
            let near = [vector(top, 50.0 + slip, 1), vector(top, 54.0 - slip, 1)];
            let square = [vector(top, slip, dim / 2), vector(slip, top, dim / 2)];
            let extreme = [vector(top, top, 1), vector(-top, top, 1)];
            let check = |[x, y]: &[Vec<f32>; 2]| with_simd!(kernel, simd => check_pair(simd, [x, y], &no_scaling(dim), None));
            let ([near, square, _], side) = ([&near, &square, &extreme].map(check), usize::from(slip < 0.0));
            assert!(
                top < LEVELS || (near[side] - 1.0).abs() < 0.02 && (square[side] - 1.0).abs() < 2e-4,
                "{near:?} {square:?}"
            );
        }
    }
}

/// The pair differs only within the axes, or only in the length of its tail, so the heads are as far apart as the vectors.
#[test]
fn heads_lose_no_pair_and_rule_out_one_that_is_a_little_farther() {
    let (mut random, dim) = (Random(1), 96);
    let mut flat = Shape::Noise.points(&mut random, 100, dim);
    flat.coords.chunks_mut(dim).for_each(|vector| vector[32..].fill(0.0));
    let (vectors, scaling) = (Vec::from_iter(flat.coords.chunks(dim)), no_scaling(dim));
    let tail = |length: f32| Vec::from_iter((0..dim).map(|at| if at < 32 { 0.0 } else { length }));
    for kernel in Kernel::available() {
        with_simd!(kernel, simd => {
            let head = head_of(simd, &vectors, &scaling);
            for (at, within) in vectors.windows(2).enumerate() {
                for pair in [[within[0], within[1]], [&tail(0.1 * at as f32), &tail(11.0)]] {
                    check_pair(simd, pair, &scaling, Some(&head));
                    let short = 0.9 * squared_distance(pair[0], pair[1]).sqrt() as f32;
                    assert!(!passes(simd, pair, &scaling, Some(&head), short));
                }
            }
        })
    }
}

/// These heads are coded without error, so only the tail's own error keeps the pair.
#[test]
fn a_tail_that_cancellation_blurs_loses_no_pair() {
    let (dim, scaling) = (96, no_scaling(96));
    let vector = |axis: usize, tail: f32| {
        Vec::from_iter((0..dim).map(|at| f32::from(at == axis) + tail * f32::from(at == 90)))
    };
    let axes = Vec::from_iter((0..32).map(|axis| vector(axis, 0.0)));
    for (kernel, step) in
        Kernel::available().into_iter().flat_map(|kernel| (0..30).map(move |step| (kernel, step)))
    {
        with_simd!(kernel, simd => {
            let head = head_of(simd, &Vec::from_iter(axes.iter().map(Vec::as_slice)), &scaling);
            check_pair(simd, [&vector(0, 1e-3 * step as f32), &vector(0, 0.5)], &scaling, Some(&head));
        })
    }
}

/// Runs `work` with the search of an index of these points, and the batches of all its own.
fn with_search(points: Points, work: impl Fn(Search, &[Batch])) {
    let index = Index::build(points);
    let (points, patches) = (index.points(), postcard::from_bytes::<Vec<Patch>>(&index.skeleton()).unwrap());
    let (matrix, wanted) = (
        Matrix { dim: points.dim, coords: &points.coords },
        Wanted { positions: 0..points.len() as u32, flags: None },
    );
    let own =
        |(home, patch): (usize, &Patch)| Batch::Own { home, entries: patch.entries(matrix), wanted: &wanted };
    let (partners, progress) = (&Partners::default(), &Progress::default());
    let search = Search {
        points: matrix,
        ids: &points.ids,
        patches: &patches,
        partners,
        cancelled: &|| false,
        progress,
    };
    work(search, &Vec::from_iter(patches.iter().enumerate().map(own)));
}

fn brute_force(search: Search, queries: Matrix, limits: Option<&[f64]>, k: usize) -> Lists {
    let mut lists = Lists::empty(queries.len(), k);
    let stripes = lists.stripes();
    for row in 0..queries.len() as u32 {
        let measure = |at: u32| (at, squared_distance(queries.row(row), search.points.row(at)));
        let mut near = Vec::from_iter((0..search.ids.len() as u32).map(measure));
        near.retain(|&(at, squared)| limits.map_or(at != row, |limits| squared <= limits[row as usize]));
        near.sort_by_key(|&(at, squared)| (squared.to_bits(), search.ids[at as usize]));
        let (positions, squared): (Vec<_>, Vec<_>) = near.into_iter().unzip();
        RowWriter::new(k, &stripes).write(row, &positions, &squared);
    }
    drop(stripes);
    lists
}

#[test]
fn every_shape_equals_brute_force_on_every_kernel_with_heads_and_without() {
    let mut random = Random(2);
    for (shape, k) in SHAPES.into_iter().flat_map(|shape| [(shape, 3), (shape, 70)]) {
        let (rows, dim) = (600 + random.below(300), 64 + random.below(80));
        let all = shape.points(&mut random, rows + 40, dim);
        let strangers = SHAPES[random.below(SHAPES.len())].points(&mut random, 20, dim);
        let foreign = Matrix { dim, coords: &[&all.coords[(rows - 10) * dim..], &strangers.coords].concat() };
        with_search(all.select(&Vec::from_iter(0..rows as u32)), |search, own| {
            let edge = |row: u32| {
                [f64::INFINITY, 0.0, squared_distance(foreign.row(row), search.points.row(row))]
                    [row as usize % 3]
            };
            let rows = Vec::from_iter(0..foreign.len() as u32);
            let limits = Vec::from_iter(rows.iter().copied().map(edge));
            let cases = [
                (own, brute_force(search, search.points, None, k)),
                (
                    &[Batch::Foreign { queries: foreign, rows: &rows, limits_squared: &limits }],
                    brute_force(search, foreign, Some(&limits), k),
                ),
            ];
            let (entries, vectors): (Vec<_>, Vec<_>) =
                queries_of(search, own).iter().map(|query| (query.number, query.vector)).unzip();
            for (kernel, has_head) in
                Kernel::available().into_iter().flat_map(|kernel| [(kernel, false), (kernel, true)])
            {
                // Each kernel lays out the patches' tiles in its own way.
                let patches: Vec<Patch> =
                    postcard::from_bytes(&postcard::to_allocvec(search.patches).unwrap()).unwrap();
                let search = Search { patches: &patches, ..search };
                with_simd!(kernel, simd => {
                    let draft = Draft::new(simd, entries.clone(), &vectors, Scaling::fit(&vectors), &|| false).unwrap();
                    let head = has_head.then(|| head_of(simd, &vectors, &draft.0.scaling));
                    let tables = draft.complete(simd, &vectors, head, &|| false).unwrap();
                    for (batches, expected) in &cases {
                        let mut lists = Lists::empty(expected.lengths.len(), k);
                        answer(simd, search, &tables, (&batches[0], &queries_of(search, batches)), &mut lists).unwrap();
                        assert!(lists == *expected, "{shape:?}, k = {k}, on {kernel:?}, with a head: {has_head}");
                    }
                })
            }
        });
    }
}

/// The first points' codes seem as near to the query as the others', though they lie farther, so the reach is guessed too short.
#[test]
fn a_wrong_guess_is_noticed() {
    let (dim, mut points) = (400, Points::with_capacity(400, 0));
    let vector = |rest: f32, bump: usize| {
        Vec::from_iter((0..dim).map(|at| if at == 0 { 127.0 } else { rest + 1e-3 * f32::from(at == bump) }))
    };
    (0..80).for_each(|id| points.push(id as u64, &vector(if id < 40 { 4.49 } else { -4.0 }, 1 + id)));
    let queries = Matrix { dim, coords: &vector(0.0, 0) };
    with_search(points, |search, own| {
        let (entries, vectors): (Vec<_>, Vec<_>) =
            queries_of(search, own).iter().map(|query| (query.number, query.vector)).unzip();
        let (batch, mut lists) =
            ([Batch::Foreign { queries, rows: &[0], limits_squared: &[f64::INFINITY] }], Lists::empty(1, 45));
        with_simd!(Kernel::chosen(), simd => {
            let draft = Draft::new(simd, entries, &vectors, no_scaling(dim), &|| false).unwrap();
            let tables = draft.complete(simd, &vectors, None, &|| false).unwrap();
            answer(simd, search, &tables, (&batch[0], &queries_of(search, &batch)), &mut lists)
        });
        assert_eq!(lists, brute_force(search, queries, Some(&[f64::INFINITY]), 45));
    });
}

#[test]
fn noise_goes_to_the_product_and_thin_sheets_to_the_tree() {
    for (shape, rows, expected) in [(Shape::Noise, 2000, true), (Shape::Sheets, 60_000, false)] {
        with_search(shape.points(&mut Random(3), rows, 100), |search, own| {
            let ran = with_simd!(Kernel::chosen(), simd => Product::default().run(simd, search, own, &mut Lists::empty(rows, 5)));
            assert_eq!(ran, Some(expected), "{shape:?}");
        });
    }
}
