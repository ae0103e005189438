//! Plans a job as a cluster would, and times round 0. All times are CPU times.
//!
//!     cargo run --release -p kestrel-plan --example round_zero -- INPUT NODES [REGIONS] [OPTION...]
//!
//! - `gib=4` is each node's memory, and `hosts=67` the machines that the nodes are on.
//! - `scores` is `--scores`, `inf` lifts the limit, and `explain` adds alternatives.
//! - `as=1.2e9` plans a job too large to hold. The input stands for the 32nd of it that is sampled. Each shard is then
//!   scanned as it is printed by the shell command of `scan=COMMAND`, which gets a shard's number and rows as `$1` and
//!   `$2`, and prints float32 vectors.

#[path = "../tests/support/mod.rs"]
mod support;

use std::process::Command;

use kestrel_search::Points;
use kestrel_tables::{Input, InputOptions};
use kestrel_task::{Kind, Scoring, presample_rows};
use support::{Planned, Source};

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let has = |word: &str| arguments.iter().any(|argument| argument == word);
    let mut files = match std::fs::read_dir(&arguments[0]) {
        Ok(entries) => entries.map(|entry| entry.expect("a readable folder").path()).collect(),
        Err(_) => vec![arguments[0].clone().into()],
    };
    files.sort();
    let input = Input::open(&files, &InputOptions::default()).expect("a readable input");
    let value = |name| arguments.iter().find_map(|argument| argument.strip_prefix(name)?.parse::<f64>().ok());
    let pretended = value("as=");
    let points = pretended.map_or(input.rows(), |points| points as u64);
    let count = points.div_ceil(input.shard_rows_max());
    let each = presample_rows((points / count) as usize) as u64;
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
    spec.hosts = value("hosts=").map_or(0, |hosts| hosts as u32);
    spec.host_workers_max = workers.div_ceil(spec.host_count());
    spec.explain = has("explain");
    spec.insist = true;
    spec.scores = has("scores").then_some(Scoring::Combined);
    // A node leaves this share of its memory to tasks.
    spec.worker_memory_bytes = (0.8 * value("gib=").unwrap_or(4.0) * f64::from(1 << 30)) as u64;
    let shard = |shard: u32| input.read(shards[shard as usize].clone()).expect("valid rows");

    let printed = |shard: u32| {
        let command =
            arguments.iter().find_map(|argument| argument.strip_prefix("scan=")).expect("scan=COMMAND");
        let (number, rows) = (shard.to_string(), (points / count).to_string());
        let output =
            Command::new("sh").args(["-c", command, "sh", &number, &rows]).output().expect("a shell");
        let coords: Vec<f32> = bytemuck::pod_collect_to_vec(&output.stdout);
        assert_eq!(
            coords.len() as u64,
            points / count * input.dim() as u64,
            "{:?}",
            String::from_utf8(output.stderr)
        );
        // Ids are taken to be hashes.
        let ids = (0..points / count).map(|row| row.wrapping_mul(0x9E37_79B9_7F4A_7C15)).collect();
        Points { dim: input.dim(), ids, coords }
    };

    let source =
        if pretended.is_some() { Source::Presamples(&shard, &printed) } else { Source::Shards(&shard) };
    let planned = support::run_round_zero(&spec, source);
    describe(&planned);
}

fn describe(Planned { plan, summary, files, seconds, .. }: &Planned) {
    seconds.iter().for_each(|(stage, seconds)| print!("{stage:?} {seconds:.3} s, "));
    let bytes: usize = files[&(Kind::Plan, 0)].iter().map(|section| section.1.get_array_memory_size()).sum();
    println!("{} cells, {} kB", plan.cells(), bytes / 1000);
    let longest = summary.region_seconds.iter().copied().fold(0.0, f32::max);
    let unevenness = longest * plan.regions() as f32 / summary.region_seconds.iter().sum::<f32>();
    println!(
        "dimension {:.1}, repeats {:.3}, longest region {unevenness:.2} of the mean, warning {:?}",
        summary.intrinsic_dimension, summary.repeat_share, summary.warning
    );
    println!("{:.4?}", summary.kind_bytes);
    for forecast in &summary.alternatives {
        println!("{} {forecast:.3?}", if *forecast == summary.chosen { '*' } else { ' ' });
    }
}
