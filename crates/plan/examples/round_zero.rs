//! Plans a job as a cluster would, and times round 0. All times are CPU times.
//!
//!     cargo run --release -p kestrel-plan --example round_zero -- INPUT NODES [REGIONS] [OPTION...]
//!
//! - `as=1.2e9` plans a job of that size, taking the input for the 32nd of it that round 0 would read.
//! - `gib=4` is each node's memory. `scores` is `--scores`, `inf` lifts the limit, and `explain` adds alternatives.
//! - `measure` routes every point, and counts the visits and crossings of a share of them. With `regions`, it also
//!   times each region's home search, and prints that beside its forecast.

#[path = "../tests/support/mod.rs"]
mod support;

use cpu_time::{ProcessTime, ThreadTime};
use kestrel_search::{Index, Points};
use kestrel_tables::{Input, InputOptions};
use kestrel_task::{Kind, Scoring, glimpse_rows};
use rayon::prelude::*;
use support::{Planned, Source};

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let has = |word: &str| arguments.iter().any(|argument| argument == word);
    let input =
        Input::open(&[arguments[0].clone().into()], &InputOptions::default()).expect("a readable input");
    let value = |name| arguments.iter().find_map(|argument| argument.strip_prefix(name)?.parse::<f64>().ok());
    let pretended = value("as=");
    let points = pretended.map_or(input.rows(), |points| points as u64);
    let count = points.div_ceil(input.shard_rows_max());
    let each = glimpse_rows((points / count) as usize) as u64;
    let shards = if pretended.is_some() {
        (0..count).map(|at| at * each..(at + 1) * each).collect()
    } else {
        input.cut(count)
    };
    assert!(shards.iter().all(|rows| rows.end <= input.rows()), "the input is too small a share of the job");
    let workers = arguments[1].parse().expect("a count of workers");
    let mut spec = support::cluster_job(input.dim(), points, shards.len() as u32, workers);
    spec.regions = arguments.get(2).and_then(|regions| regions.parse().ok());
    spec.max_replication = spec.max_replication.filter(|_| !has("inf"));
    spec.explain = has("explain");
    spec.insist = true;
    spec.scores = has("scores").then_some(Scoring::Combined);
    // A node leaves this share of its memory to tasks.
    spec.worker_memory_bytes = (0.8 * value("gib=").unwrap_or(4.0) * f64::from(1 << 30)) as u64;
    let shard = |shard: u32| input.read(shards[shard as usize].clone()).expect("valid rows");

    let source = if pretended.is_some() { Source::Glimpses(&shard) } else { Source::Shards(&shard) };
    let planned = support::run_round_zero(&spec, source);
    describe(&planned);
    let (plan, points) = (&planned.plan, shard(0));
    let start = ProcessTime::now();
    alone(|| plan.assign(&points));
    println!("assign: {} ns a point", start.elapsed().as_nanos() as usize / points.len());

    if has("measure") {
        let shards = Vec::from_par_iter((0..spec.shards).into_par_iter().map(shard));
        println!("{}", measure(&planned, &shards, spec.k, has("regions")));
    }
}

/// Runs `work` on one thread, as a one-core worker would.
fn alone<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread").install(work)
}

fn describe(Planned { plan, summary, files, seconds }: &Planned) {
    seconds.iter().for_each(|(stage, seconds)| print!("{stage:?} {seconds:.3} s, "));
    let bytes: usize = files[&(Kind::Plan, 0)].iter().map(|section| section.1.get_array_memory_size()).sum();
    println!("{} cells, {} kB", plan.cells(), bytes / 1000);
    let longest = summary.region_seconds.iter().copied().fold(0.0, f32::max);
    let unevenness = longest * plan.regions() as f32 / summary.region_seconds.iter().sum::<f32>();
    println!(
        "dimension {:.1}, repeats {:.3}, longest region {unevenness:.2} of the mean, warning {:?}",
        summary.intrinsic_dimension, summary.repeat_share, summary.warning
    );
    for forecast in &summary.alternatives {
        println!("{} {forecast:.3?}", if *forecast == summary.chosen { '*' } else { ' ' });
    }
}

/// One point in this many has its neighbours found.
const MEASURED_STRIDE: usize = 128;

/// What was measured of one region. Counts and times are scaled up to all its points.
#[derive(Default)]
struct Measured {
    visits: f64,
    /// For each point, the other regions that hold one of its neighbours.
    holders: f64,
    /// Neighbours that lie in another region.
    crossings: f64,
    home_seconds: f64,
}

/// Routes every point, and follows a share of them through their home search and their remote queries.
fn measure(
    Planned { plan, summary, .. }: &Planned,
    shards: &[Points],
    k: usize,
    lists_regions: bool,
) -> String {
    let (dim, count) = (shards[0].dim, plan.regions() as usize);
    let cells = Vec::from_par_iter(shards.par_iter().map(|shard| plan.assign(shard)));
    let mut regions = vec![Points::with_capacity(dim, 0); count];
    for (shard, cells) in shards.iter().zip(cells) {
        for (row, cell) in cells.into_iter().enumerate() {
            regions[plan.region_of(cell) as usize].push(shard.ids[row], shard.vector(row));
        }
    }
    let indexes = Vec::from_par_iter(regions.into_par_iter().map(Index::build));
    let search = |region: usize, queries: &Points, limits: &[f64]| {
        indexes[region].neighbours_of(&queries.coords, limits, k + 1, &|| false).expect("not cancelled")
    };
    let follow = |home: usize| {
        let points = indexes[home].points();
        let queries = points.select(&Vec::from_iter((0..points.len() as u32).step_by(MEASURED_STRIDE)));
        let lists = search(home, &queries, &vec![f64::INFINITY; queries.len()]);
        let radius = |row| {
            lists.row(row).1.get(k).map_or(f64::INFINITY, |&limit| if limit > 0.0 { limit } else { -1.0 })
        };
        let radii = Vec::from_iter((0..queries.len()).map(radius));
        let mut found = Vec::from_iter(
            (0..queries.len())
                .map(|row| Vec::from_iter(lists.row(row).1.iter().map(|&square| (square, home as u32)))),
        );
        let mut visits = plan.visits(home as u32, &queries, &radii);
        visits.sort_by_key(|visit| visit.region);
        for visits in visits.chunk_by(|a, b| a.region == b.region) {
            let rows = Vec::from_iter(visits.iter().map(|visit| visit.row));
            let limits = Vec::from_iter(rows.iter().map(|&row| radii[row as usize]));
            let lists = search(visits[0].region as usize, &queries.select(&rows), &limits);
            for (at, &row) in rows.iter().enumerate() {
                found[row as usize].extend(lists.row(at).1.iter().map(|&square| (square, visits[0].region)));
            }
        }
        let mut measured =
            Measured { visits: (MEASURED_STRIDE * visits.len()) as f64, ..Measured::default() };
        for mut found in found {
            found.sort_by(|a, b| a.0.total_cmp(&b.0));
            let mut abroad =
                Vec::from_iter(found.iter().take(k + 1).map(|near| near.1).filter(|&at| at != home as u32));
            measured.crossings += (MEASURED_STRIDE * abroad.len()) as f64;
            abroad.sort_unstable();
            abroad.dedup();
            measured.holders += (MEASURED_STRIDE * abroad.len()) as f64;
        }
        if lists_regions {
            let timed = || {
                let start = ThreadTime::now();
                indexes[home].self_neighbours(k, None, &|| false);
                start.elapsed().as_secs_f64()
            };
            measured.home_seconds =
                std::thread::scope(|scope| scope.spawn(|| alone(timed)).join().expect("no panic"));
        }
        measured
    };
    let measured = Vec::from_par_iter((0..count).into_par_iter().map(follow));
    let sizes = Vec::from_iter(indexes.iter().map(|index| index.points().len() as f64));
    if lists_regions {
        println!("region,points,forecast_seconds,forecast_later_seconds,search_seconds,visits");
        for (region, Measured { home_seconds, visits, .. }) in measured.iter().enumerate() {
            let (home, later) = (summary.region_seconds[region], summary.region_later_seconds[region]);
            println!("{region},{},{home:.3},{later:.3},{home_seconds:.3},{visits}", sizes[region]);
        }
    }
    let points: f64 = sizes.iter().sum();
    let each = |part: fn(&Measured) -> f64| measured.iter().map(part).sum::<f64>() / points;
    let peak = |values: Vec<f64>| {
        values.iter().copied().fold(0.0, f64::max) * count as f64 / values.iter().sum::<f64>()
    };
    let (visits, holders, crossings) = (each(|m| m.visits), each(|m| m.holders), each(|m| m.crossings));
    format!(
        "for each point: {visits:.3} visits, {holders:.3} holders, {crossings:.3} crossings; largest over mean: {:.2} points, {:.2} visits",
        peak(sizes.clone()),
        peak(measured.iter().map(|m| m.visits).collect()),
    )
}
