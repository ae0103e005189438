//! Plans a job as a cluster would, without running it, and times round 0 on one core.
//!
//!     cargo run --release --example round_zero -- INPUT WORKERS [REGIONS | inf | explain]

#[path = "../tests/support/mod.rs"]
mod support;

use cpu_time::ProcessTime;

use kestrel_tables::{Input, InputOptions};

const SHARD_ROWS: u64 = 1 << 19;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let input =
        Input::open(&[arguments[0].clone().into()], &InputOptions::default()).expect("a readable input");
    let shards = input.rows().div_ceil(SHARD_ROWS);
    let mut spec = support::cluster_job(
        input.dim(),
        input.rows(),
        shards as u32,
        arguments[1].parse().expect("a count"),
    );
    match arguments.get(2).map(String::as_str) {
        Some("inf") => spec.max_replication = None,
        Some("explain") => spec.explain = true,
        regions => spec.regions = regions.map(|regions| regions.parse().expect("a count")),
    }
    let edge = |shard: u32| input.rows() * u64::from(shard) / shards;
    let shard = |shard| input.read(edge(shard)..edge(shard + 1)).expect("valid rows");

    rayon::ThreadPoolBuilder::new().num_threads(1).build_global().expect("the first pool");
    let planned = support::run_round_zero(&spec, &shard);
    let (plan, summary) = (planned.plan, planned.summary);
    for (stage, seconds) in planned.seconds {
        print!("{stage:?} {seconds:.3} s, ");
    }
    let bytes: usize = planned.files[&(kestrel_task::Kind::Plan, 0)]
        .iter()
        .map(|section| section.1.get_array_memory_size())
        .sum();
    println!("{} cells, {} kB", plan.cells(), bytes / 1000);
    println!(
        "dimension {:.1}, repeats {:.3}, warning {:?}",
        summary.intrinsic_dimension, summary.repeat_share, summary.warning
    );
    for forecast in &summary.alternatives {
        println!("{} {forecast:.3?}", if *forecast == summary.chosen { '*' } else { ' ' });
    }
    let longest = summary.region_seconds.iter().copied().fold(0.0, f32::max);
    let mean = summary.region_seconds.iter().sum::<f32>() / plan.regions() as f32;
    let points = shard(0);
    let start = ProcessTime::now();
    std::hint::black_box(plan.assign(&points));
    let nanoseconds = start.elapsed().as_nanos() as usize / points.len();
    println!(
        "longest region {:.2} of the mean, {} tiles, assign {nanoseconds} ns",
        longest / mean,
        plan.tile_group(0).len()
    );
}
