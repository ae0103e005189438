//! Replays a job's report through the real schedule, on simulated machines. `bench/README.md` has examples.

// The simulation's modules also hold what only its tests use.
#![allow(dead_code)]

#[path = "../tests/simulation/account.rs"]
mod account;
#[path = "../tests/simulation/faults.rs"]
mod faults;
#[path = "../tests/simulation/light.rs"]
mod light;
#[path = "../tests/simulation/machines.rs"]
mod machines;
#[path = "../tests/simulation/model.rs"]
mod model;
#[path = "../tests/simulation/record.rs"]
mod record;
#[path = "../tests/simulation/replay.rs"]
mod replay;
#[path = "../tests/simulation/world.rs"]
mod world;

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_task::Stage;

use crate::model::{Dice, Model};
use crate::record::{Record, Scaling, read_report};
use crate::replay::{Loss, Scenario, StageSpan, Summary, recorded_losses};

/// Replay a job's report through the real schedule, on simulated machines of one core.
#[derive(argh::FromArgs)]
struct Options {
    /// the job's _report.json, or that file compressed as .xz
    #[argh(positional)]
    report: PathBuf,
    /// lose a machine at SECONDS, STAGE or STAGE+SECONDS, with @REGION for that region's owner; may be repeated
    #[argh(option, from_str_fn(parse_loss))]
    lose: Vec<Loss>,
    /// lose this many machines at random moments of the undisturbed job's time
    #[argh(option, default = "0")]
    lose_random: usize,
    /// lose the first so many of the machines that the recorded job lost
    #[argh(option, default = "0")]
    lose_recorded: usize,
    /// make each loss take a rack of this many machines
    #[argh(option, default = "NonZero::<usize>::MIN")]
    rack: NonZero<usize>,
    /// but the first so many losses take only one machine
    #[argh(option, default = "0")]
    lone: usize,
    /// keep each shard's two copies in different racks, as a cluster that names its racks does
    #[argh(switch)]
    shards_across_racks: bool,
    /// scale the job to this many machines, each with as many points as a recorded one
    #[argh(option)]
    machines: Option<u32>,
    /// give the job this many points in all, in place of those
    #[argh(option, from_str_fn(parse_factor))]
    points: Option<f64>,
    /// give it this many regions, whose tasks and files grow with their points
    #[argh(option)]
    regions: Option<u32>,
    /// a factor on the CPU time of all the regions' tasks
    #[argh(option, default = "1.0", from_str_fn(parse_factor))]
    region_time: f64,
    /// a factor on the CPU time of `match`
    #[argh(option, default = "1.0", from_str_fn(parse_factor))]
    match_time: f64,
    /// a factor on the exchange's bytes from its first pass on, and on their forecast
    #[argh(option, default = "1.0", from_str_fn(parse_factor))]
    bytes: f64,
    /// give the plan the job's real bytes, in place of its recorded forecast
    #[argh(switch)]
    true_forecast: bool,
    /// make the machines' speeds differ, with this standard deviation of their logarithms
    #[argh(option, from_str_fn(parse_factor))]
    speed_spread: Option<f64>,
    /// make a copy of so many megabytes take one second of the core at each of its ends
    #[argh(option, from_str_fn(parse_factor))]
    tunnel: Option<f64>,
    /// make the coordinator slow, with so many seconds between its steps
    #[argh(option, from_str_fn(parse_factor))]
    step: Option<f64>,
    /// draws the random moments and machines, and where shards lie
    #[argh(option, default = "0")]
    seed: u64,
    /// write the simulated job's report to this file
    #[argh(option)]
    out: Option<PathBuf>,
}

fn parse_factor(text: &str) -> Result<f64, String> {
    text.parse()
        .ok()
        .filter(|factor: &f64| factor.is_finite() && *factor > 0.0)
        .ok_or("expected a number above zero".into())
}

fn parse_loss(text: &str) -> Result<Loss, String> {
    let parse = || {
        let (moment, region) =
            text.split_once('@').map_or((text, None), |(moment, region)| (moment, Some(region)));
        let region = region.map(str::parse).transpose().ok()?;
        if let Ok(seconds) = moment.parse() {
            return Some(Loss { after: None, seconds, region });
        }
        let (stage, seconds) = moment.split_once('+').unwrap_or((moment, "0"));
        Some(Loss {
            after: Some(serde_json::from_value(stage.into()).ok()?),
            seconds: seconds.parse().ok()?,
            region,
        })
    };
    parse().ok_or("expected a moment such as 600, refine or match+100@294".into())
}

fn main() -> ExitCode {
    replay(argh::from_env()).map_or_else(
        |error| {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

fn replay(options: Options) -> Result<(), String> {
    let path = &options.report;
    let report = read_report(path).map_err(|error| format!("{}: {error}", path.display()))?;
    let Options { machines, points, regions, region_time, match_time, bytes, seed, .. } = options;
    let has_true_forecast = options.true_forecast;
    let scaling = Scaling { machines, points, regions, region_time, match_time, bytes, has_true_forecast };
    let model = Model::recorded(Record::new(&report, scaling)?);
    if let Some(region) =
        options.lose.iter().filter_map(|loss| loss.region).find(|region| *region >= model.regions)
    {
        return Err(format!("the job has no region {region}, only {}", model.regions));
    }
    let mut scenario = Scenario {
        losses: Vec::new(),
        rack_machines: options.rack.get(),
        lone_losses: options.lone,
        has_shards_across_racks: options.shards_across_racks,
        speed_spread: options.speed_spread.unwrap_or(0.0),
        tunnel_bytes_per_second: options.tunnel.map(|megabytes| 1e6 * megabytes),
        step_seconds: options.step.unwrap_or(0.0),
        seed,
    };
    if options.lose_random > 0 {
        let calm = scenario
            .run(&model)
            .ending
            .map_err(|failure| format!("the undisturbed job failed: {failure:?}"))?;
        let mut dice = Dice(seed);
        let loss = |_| Loss { after: None, seconds: dice.between(0.0, calm.seconds), region: None };
        scenario.losses.extend((0..options.lose_random).map(loss));
    }
    scenario.losses.extend(options.lose);
    scenario.losses.extend(recorded_losses(&report).into_iter().take(options.lose_recorded));

    let replay = scenario.run(&model);
    for (place, (seconds, machine)) in replay.struck.iter().enumerate() {
        let is_rack = scenario.rack_machines > 1 && place >= scenario.lone_losses;
        let what = if is_rack { "the rack of machine" } else { "machine" };
        println!("lost {what} {machine} at {seconds:.0} s");
    }
    let simulated = replay.ending.map_err(|failure| format!("the job failed: {failure:?}"))?;
    if replay.struck.len() < scenario.losses.len() {
        println!("the job ended before {} of its losses", scenario.losses.len() - replay.struck.len());
    }
    print(&Summary::of(&simulated), &Summary::of(&report));
    let (total, longest) =
        (replay.steps.iter().sum::<f64>(), replay.steps.iter().copied().fold(0.0, f64::max));
    let steps = replay.steps.len();
    println!(
        "\nthe schedule took {steps} steps: {:.2} ms in the mean, {:.0} ms at most",
        1e3 * total / steps as f64,
        1e3 * longest
    );
    let Some(out) = options.out else { return Ok(()) };
    let text = serde_json::to_string(&simulated).expect("a report is plain data");
    std::fs::write(&out, text).map_err(|error| format!("{}: {error}", out.display()))
}

fn print(simulated: &Summary, recorded: &Summary) {
    let row = |name: &str, cell: &dyn Fn(&Summary) -> String| {
        println!("{name:<16}{:>24}{:>24}", cell(simulated), cell(recorded));
    };
    println!("{:<16}{:>24}{:>24}", "", "simulated", "recorded");
    row("machines", &|job| job.machines.to_string());
    row("seconds", &|job| format!("{:.0}", job.seconds));
    row("even seconds", &|job| format!("{:.0}", job.even_seconds));
    row("ratio", &|job| format!("{:.2}", job.seconds / job.even_seconds));
    row("replication", &|job| format!("{:.3}", job.replication));
    row("busy", &|job| format!("{:.0}%", 100.0 * job.busy_share));
    println!("\neach stage's span, and in brackets the end of what was redone");
    let span = |job: &Summary, stage: &Stage| match job.stages.get(stage) {
        Some(StageSpan { start, end, last_end }) if last_end > end => {
            format!("{start:.0} to {end:.0} ({last_end:.0})")
        }
        Some(StageSpan { start, end, .. }) => format!("{start:.0} to {end:.0}"),
        None => String::new(),
    };
    for stage in simulated.stages.keys() {
        let name = serde_json::to_value(stage).expect("a stage has a name");
        row(name.as_str().unwrap_or_default(), &|job| span(job, stage));
    }
}
