//! Times the index alone, and checks a sample of its answers against brute force.
//!
//!     RAYON_NUM_THREADS=1 cargo run --release -p kestrel-search --example speed -- FILE [DIM] [K]
//!
//! `FILE` is raw little-endian float32, as NumPy's `tofile` writes it. `KESTREL_KERNEL` picks the kernel.

use std::hint::black_box;
use std::time::Instant;

use kestrel_search::simd::{LANES, Simd, vectorised, with_simd};
use kestrel_search::{Index, Kernel, Lists, Points, squared_distance};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHECKED_ROWS: usize = 8;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let number = |at: usize, default: usize| arguments.get(at).map_or(Ok(default), |text| text.parse());
    let (dim, k) = (number(2, 24)?, number(3, 20)?);
    let bytes = std::fs::read(arguments.get(1).ok_or("usage: speed FILE [DIM] [K]")?)?;
    let coords: Vec<f32> = bytes.as_chunks().0.iter().map(|&value| f32::from_le_bytes(value)).collect();
    let rows = coords.len() / dim;
    drop(bytes);
    print!("{rows} points, {:?}, {} threads; µs each:", Kernel::chosen(), rayon::current_num_threads());

    let index =
        timed("build", rows, || Index::build(Points { dim, ids: (0..rows as u64).collect(), coords }));
    let lists = timed("search", rows, || index.self_neighbours(k, None, &|| false)).ok_or("cancelled")?;
    check(index.points(), &lists);
    time_foreign_queries(index.points(), &lists);
    println!(" limit {:.1} pairs/ns", with_simd!(Kernel::chosen(), simd => pairs_per_nanosecond(simd, dim)));
    Ok(())
}

/// Wall and CPU time for each row.
fn timed<T>(name: &str, rows: usize, work: impl FnOnce() -> T) -> T {
    let (wall, cpu) = (Instant::now(), cpu_time::ProcessTime::now());
    let result = work();
    let [wall, cpu] = [wall.elapsed(), cpu.elapsed()].map(|time| time.as_secs_f64() * 1e6 / rows as f64);
    print!(" {name} {wall:.3} (CPU {cpu:.3})");
    result
}

fn check(points: &Points, lists: &Lists) {
    for row in (0..points.len()).step_by(points.len() / CHECKED_ROWS + 1) {
        let key = |other: usize| {
            (squared_distance(points.vector(row), points.vector(other)).to_bits(), points.ids[other])
        };
        let mut all: Vec<_> = (0..points.len()).filter(|&other| other != row).map(key).collect();
        if all.len() > lists.k {
            all.select_nth_unstable(lists.k);
            all.truncate(lists.k);
        }
        all.sort_unstable();
        assert!(lists.row(row).0.iter().map(|&other| key(other as usize)).eq(all), "row {row} is wrong");
    }
}

/// Takes the first eighth of the points as a region, and asks it about the rest with their true radii.
fn time_foreign_queries(points: &Points, lists: &Lists) {
    let inside = points.len() / 8;
    let region = Index::build(points.select(&(0..inside as u32).collect::<Vec<_>>()));
    let limits: Vec<f64> =
        (inside..points.len()).map(|row| lists.row(row).1.last().copied().unwrap_or(0.0)).collect();
    let queries = &points.coords[inside * points.dim..];
    timed("foreign", limits.len(), || region.neighbours_of(queries, &limits, lists.k, &|| false));
}

/// The kernel's limit: how many pairs it could compare if it did nothing but their dot products.
fn pairs_per_nanosecond<S: Simd>(simd: S, dim: usize) -> f64 {
    const ROWS: usize = 32;
    const STEPS: usize = 50_000_000;
    let start = cpu_time::ThreadTime::now();
    let vectors = if S::NARROW_SUMS { 2 } else { 4 };
    vectorised!(simd, {
        let (mut sums, rows) = ([[simd.splat_int(0); 4]; 4], vec![[simd.splat_int(1); 8]; ROWS]);
        for _ in 0..STEPS / ROWS {
            for row in black_box(&rows) {
                let (queries, points) = row.split_at(4);
                for (sums, query) in sums.iter_mut().zip(queries).take(S::QUERIES) {
                    for (sum, &points) in sums.iter_mut().zip(points).take(vectors) {
                        *sum = simd.dot_bytes(*sum, simd.splat_int(query.0[0]), points);
                    }
                }
            }
        }
        black_box(sums);
    });
    let products = STEPS * S::QUERIES * vectors * LANES * 4;
    products as f64 / dim as f64 / start.elapsed().as_nanos() as f64
}
