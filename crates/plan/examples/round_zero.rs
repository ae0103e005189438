//! Plans a job as a cluster would, and times round 0. With `measure`, also searches every region at home,
//! and prints its forecast beside its cost. All times are CPU times.
//!
//!     cargo run --release --example round_zero -- INPUT WORKERS [REGIONS] [inf] [explain] [measure | as=POINTS]
//!
//! `as=1.2e9` plans a job of that size, taking the input for the share of it that round 0 would read.

#[path = "../tests/support/mod.rs"]
mod support;

use cpu_time::{ProcessTime, ThreadTime};
use kestrel_search::{Index, Points};
use kestrel_tables::{Input, InputOptions};
use kestrel_task::{Kind, glimpse_rows};
use rayon::prelude::*;
use support::{Planned, Source};

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let has = |word: &str| arguments.iter().any(|argument| argument == word);
    let input =
        Input::open(&[arguments[0].clone().into()], &InputOptions::default()).expect("a readable input");
    let pretended = arguments.iter().find_map(|argument| argument.strip_prefix("as=")?.parse::<f64>().ok());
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
    let shard = |shard: u32| input.read(shards[shard as usize].clone()).expect("valid rows");

    let source = if pretended.is_some() { Source::Glimpses(&shard) } else { Source::Shards(&shard) };
    let planned = alone(|| support::run_round_zero(&spec, source));
    describe(&planned);
    let (plan, points) = (&planned.plan, shard(0));
    let start = ProcessTime::now();
    alone(|| plan.assign(&points));
    println!("assign: {} ns a point", start.elapsed().as_nanos() as usize / points.len());

    if has("measure") {
        let mut regions = vec![Points::with_capacity(spec.dim, 0); plan.regions() as usize];
        for points in (0..spec.shards).map(shard) {
            for (row, cell) in plan.assign(&points).into_iter().enumerate() {
                regions[plan.region_of(cell) as usize].push(points.ids[row], points.vector(row));
            }
        }
        println!("region,points,forecast_seconds,search_seconds,visits_seconds,visits");
        regions.into_iter().enumerate().par_bridge().for_each(|(region, points)| {
            let measured = || alone(|| measure(&planned, region as u32, points, spec.k));
            std::thread::scope(|scope| scope.spawn(measured).join().expect("no panic"));
        });
    }
}

/// Runs `work` on one thread, as a one-core worker would.
fn alone<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread").install(work)
}

fn describe(Planned { plan, summary, files, seconds }: &Planned) {
    seconds.iter().for_each(|(stage, seconds)| print!("{stage:?} {seconds:.3} s, "));
    let bytes: usize = files[&(Kind::Plan, 0)].iter().map(|section| section.1.get_array_memory_size()).sum();
    println!("{} cells, {} tiles, {} kB", plan.cells(), plan.tile_group(0).len(), bytes / 1000);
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

fn measure(planned: &Planned, region: u32, points: Points, k: usize) {
    let (count, start) = (points.len(), ThreadTime::now());
    let index = Index::build(points);
    let lists = index.self_neighbours(k, None, &|| false).expect("not cancelled");
    let search = start.elapsed().as_secs_f64();
    let radii: Vec<f64> =
        (0..count).map(|row| lists.row(row).1.get(k - 1).copied().unwrap_or(f64::INFINITY)).collect();
    let start = ThreadTime::now();
    let visits = planned.plan.visits(region, index.points(), &radii).len();
    let forecast = planned.summary.region_seconds[region as usize];
    println!("{region},{count},{forecast:.3},{search:.3},{:.3},{visits}", start.elapsed().as_secs_f64());
}
