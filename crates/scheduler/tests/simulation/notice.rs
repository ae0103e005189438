//! Hosts that give notice, and go with their disks once they are released or their time is up.

use std::collections::BTreeMap;
use std::path::Path;

use kestrel_scheduler::metrics::{Ending, Report};
use kestrel_scheduler::{Failure, Notice};
use kestrel_task::{Class, Stage, TaskId};
use rayon::prelude::*;

use crate::faults::{self, Fault, Trouble};
use crate::machines::name;
use crate::model::{Dice, Model, PARTED_REPLICATION};
use crate::parts::connected;
use crate::record::{Record, Scaling, read_report};
use crate::replay::Scenario;
use crate::waste::{few_regions, moments, with_room_for_one_loss};
use crate::world::World;
use crate::{check_seeds, forever};

/// How often a host looks whether it has been released.
const LOOK_SECONDS: f64 = 0.5;
const NOTICE_SECONDS: f64 = 30.0;
/// A host with this much is gone before the schedule has heard.
const NO_NOTICE: f64 = -1.0;

/// A host's notice. Without `seconds`, the host is drained.
#[derive(Clone, Copy, Debug)]
struct Leave {
    host: usize,
    at: f64,
    seconds: Option<f64>,
}

/// Returns the job's ending, and when each host went.
fn run(mut world: World, leaves: &[Leave], faults: &[Fault]) -> (Result<Report, Failure>, Vec<f64>) {
    let (mut to_come, mut given, mut gone, mut look_at) = (leaves.to_vec(), Vec::new(), Vec::new(), 0.0);
    let mut switches = Vec::from_iter(faults.iter().flat_map(|f| [(f.start, *f, true), (f.end, *f, false)]));
    let hosts = Vec::from_iter(world.machines.all.iter().map(|machine| machine.host));
    let nodes = |host| Vec::from_iter((0..hosts.len()).filter(|node| hosts[*node] == host));
    let ending = world.run_with(|world| {
        let now = world.now;
        for (_, fault, is_on) in switches.extract_if(.., |switch| switch.0 <= now) {
            world.switch(fault, is_on);
        }
        for leave in to_come.extract_if(.., |leave| leave.at <= now) {
            let leaves_at = leave.seconds.map(|seconds| now + seconds);
            for node in nodes(leave.host) {
                world.machines.all[node].notice = Some(Notice { leaves_at });
                world.announce(node);
            }
            given.push((nodes(leave.host), leaves_at.unwrap_or(f64::INFINITY)));
        }
        if !given.is_empty() && now >= look_at {
            look_at = now + LOOK_SECONDS;
            let released = world.released();
            let goes = |(nodes, deadline): &mut (Vec<usize>, f64)| {
                now > *deadline + LOOK_SECONDS || nodes.iter().all(|node| released.contains_key(&name(*node)))
            };
            for (nodes, _) in given.extract_if(.., goes) {
                world.switch(forever(Trouble::Destroy, nodes[0]), true);
                nodes.iter().for_each(|node| world.machines.all[*node].is_dead = true);
                gone.push(now);
            }
        }
    });
    (ending, gone)
}

/// The tasks that were begun again after they had succeeded.
fn run_again(report: &Report) -> Vec<TaskId> {
    let mut ends = BTreeMap::new();
    for span in report.timeline.iter().filter(|span| span.ending == Ending::Done) {
        ends.entry(span.task).or_insert(span.end);
    }
    let again =
        report.timeline.iter().filter(|span| ends.get(&span.task).is_some_and(|end| span.start > *end));
    again.map(|span| span.task).collect()
}

/// Takes a tenth of the hosts for good, at even intervals, with so many seconds of notice. Returns the worst time of a few
/// such jobs, over that of an undisturbed one.
fn take_a_tenth<'a>(world: impl Fn() -> World<'a> + Sync, seconds: f64) -> f64 {
    const SEEDS: u64 = 2;
    let (calm, hosts) = (world().run(&[]).unwrap(), world().machines.all.last().unwrap().host + 1);
    let ratio = |seed| {
        let (mut dice, count) = (Dice(seed), hosts / 10);
        let offset = (seed as f64 + 0.5) / SEEDS as f64;
        let leave = |turn| Leave {
            host: 10 * turn + dice.below(10),
            at: (turn as f64 + offset) / count as f64 * calm.seconds,
            seconds: Some(seconds),
        };
        let report = run(world(), &Vec::from_iter((0..count).map(leave)), &[]).0.unwrap();
        println!(
            "{:.0} s at {:.3}, against {:.0} s at {:.3}",
            report.seconds, report.replication, calm.seconds, calm.replication
        );
        assert!(
            seconds == NO_NOTICE || run_again(&report).is_empty(),
            "seed {seed}: {:?}",
            run_again(&report)
        );
        assert!(report.max_replication.is_none_or(|limit| report.replication < limit));
        report.seconds / calm.seconds
    };
    (0..SEEDS).into_par_iter().map(ratio).reduce(|| 0.0, f64::max)
}

#[test]
fn a_tenth_of_the_hosts_of_a_recorded_job_cost_at_most_a_quarter_more_time() {
    let runs = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../journal/runs");
    let report = read_report(&runs.join("300m-100-machines-skewed.json.xz")).unwrap();
    let model = Model::recorded(Record::new(&report, Scaling::NONE).unwrap());
    assert!(take_a_tenth(|| Scenario::of(Vec::new()).world(&model), NOTICE_SECONDS) <= 1.25);
}

#[test]
fn a_tenth_of_the_hosts_with_small_regions_cost_at_most_a_quarter_more_time() {
    let model = Model::new(0, 40, 200, 300);
    assert!(take_a_tenth(|| World::lifelike(&model, 2, 0), NOTICE_SECONDS) <= 1.25);
}

/// A quarter of this job is in tasks that no helper can take, which an heir must run for two regions.
#[test]
fn notice_halves_the_cost_of_a_tenth_of_the_hosts_where_helpers_can_do_least() {
    assert_notice_halves_the_cost(Some(2.0));
}

#[test]
fn notice_halves_the_cost_of_a_tenth_of_the_hosts_without_a_limit() {
    assert_notice_halves_the_cost(None);
}

fn assert_notice_halves_the_cost(limit: Option<f64>) {
    let model = connected(40, limit);
    let cost = |seconds| take_a_tenth(|| World::lifelike(&model, 1, 0), seconds) - 1.0;
    assert!(cost(NOTICE_SECONDS) < 0.5 * cost(NO_NOTICE));
}

/// An aim for speed that is not met. The limit has no room for the helpers that the heirs would need.
#[test]
#[should_panic(expected = "times as long")]
fn a_tenth_of_the_hosts_cost_at_most_a_quarter_more_time_where_helpers_can_do_least() {
    let model = connected(40, Some(2.0));
    let ratio = take_a_tenth(|| World::lifelike(&model, 1, 0), NOTICE_SECONDS);
    assert!(ratio < 1.6, "{ratio} is worse than the known miss");
    assert!(ratio <= 1.25, "the job took {ratio} times as long");
}

#[test]
fn one_host_of_forty_that_has_notice_or_is_drained_wastes_under_a_five_hundredth_of_the_cpu_time() {
    let model = connected(40, Some(2.0));
    let calm = World::lifelike(&model, 1, 0).run(&[]).unwrap();
    for seconds in [Some(NOTICE_SECONDS), None] {
        let leave = Leave { host: 29, at: start_of(&calm, Stage::Match) + 2.0, seconds };
        let report = run(World::lifelike(&model, 1, 0), &[leave], &[]).0.unwrap();
        assert!(report.replication < 2.0, "{}", report.replication);
        let wasted = report.cpu_seconds_redone / calm.cpu_seconds;
        assert!(wasted < 0.002, "{wasted} of the CPU time was redone, with a notice of {seconds:?}");
    }
}

fn small(limit: Option<f64>) -> Model {
    let mut model = connected(8, limit);
    model.hardness = 6.0;
    model
}

fn start_of(report: &Report, stage: Stage) -> f64 {
    let spans = report.timeline.iter().filter(|span| span.task.stage == stage);
    spans.map(|span| span.start).fold(f64::INFINITY, f64::min)
}

#[test]
fn notice_in_any_stage_of_any_kind_of_job_repeats_no_task() {
    let models = [
        small(None),
        small(None).with_direct_exchange(),
        small(None).with_queries(24),
        Model::with_segments(0, 8, 16, 8, 3, 2),
        Model::new(0, 8, 24, 20),
        Model::new(1, 8, 24, 20),
    ];
    models.into_par_iter().enumerate().for_each(|(kind, mut model)| {
        model.spec.max_replication = None;
        let calm = World::lifelike(&model, 1, 0).run(&[]).unwrap();
        for (turn, spec) in model.graph.stages().iter().enumerate() {
            let seconds = (turn % 2 == 0).then_some(NOTICE_SECONDS);
            let leave = Leave { host: turn % 8, at: start_of(&calm, spec.stage), seconds };
            let report = run(World::lifelike(&model, 1, 0), &[leave], &[]).0.unwrap();
            let has_failed = |ending| matches!(ending, Ending::Failed | Ending::Lost);
            let failed = Vec::from_iter(report.timeline.iter().filter(|span| has_failed(span.ending)));
            assert_eq!((run_again(&report), failed), (vec![], vec![]), "job {kind}, {:?}", spec.stage);
        }
    });
}

#[test]
fn a_host_goes_long_before_the_job_ends_and_what_it_handed_over_counts_as_replication() {
    let mut model = small(None);
    model.hardness = 40.0;
    let calm = World::lifelike(&model, 1, 0).run(&[]).unwrap();
    let leave = Leave { host: 3, at: start_of(&calm, Stage::Match) + 1.0, seconds: None };
    let (ending, gone) = run(World::lifelike(&model, 1, 0), &[leave], &[]);
    let report = ending.unwrap();
    assert!(gone[0] < leave.at.midpoint(start_of(&calm, Stage::Refine)), "{gone:?}");
    assert_eq!(Vec::from_iter(report.faults.iter().map(|fault| &fault.what)), ["handed over and left"]);
    for class in [Class::State, Class::Exchange] {
        let counted = |report: &Report| {
            let kinds = report.kinds.iter().filter(|(kind, _)| kind.class() == class);
            kinds.map(|(_, bytes)| bytes.replicated_bytes).sum::<u64>()
        };
        assert!(counted(&report) > counted(&calm) + model.spec.input_bytes() / 8 / 10, "{class:?}");
    }
}

#[test]
fn one_host_does_not_break_a_limit_that_has_room_only_for_its_loss() {
    let calm = World::lifelike(&small(Some(1.0)), 1, 0).run(&[]).unwrap();
    let limit = PARTED_REPLICATION * 1.17;
    let model = small(Some(limit));
    for stage in [Stage::Search, Stage::Match, Stage::Measure, Stage::Merge] {
        for seconds in [None, Some(NOTICE_SECONDS)] {
            let leave = Leave { host: 3, at: start_of(&calm, stage), seconds };
            let report = run(World::lifelike(&model, 1, 0), &[leave], &[]).0.unwrap();
            assert!(report.replication < limit, "{} after {leave:?}", report.replication);
            assert!(seconds.is_some() || run_again(&report).is_empty(), "a drain can wait for room");
        }
    }
}

#[test]
fn notice_to_the_owner_of_one_of_few_regions_keeps_a_limit_that_has_room_for_its_loss() {
    let overruns = |(job, model): (usize, Model)| {
        let model = with_room_for_one_loss(model);
        let (limit, world) = (model.spec.max_replication.unwrap(), || World::lifelike(&model, 1, 0));
        let overrun = |(stage, start, host, _): (Stage, f64, usize, usize)| {
            let leave = |delay: f64| Leave { host, at: start + delay, seconds: Some(NOTICE_SECONDS) };
            let ends = [0.0, 0.3, 1.0].map(|delay| run(world(), &[leave(delay)], &[]).0.unwrap().replication);
            ends.iter()
                .any(|end| *end > limit)
                .then(|| format!("job {job}, {stage:?}: {ends:.2?} > {limit:.2}"))
        };
        moments(&model, &world().run(&[]).unwrap()).into_par_iter().filter_map(overrun).collect::<Vec<_>>()
    };
    let overruns: Vec<_> = few_regions().into_par_iter().enumerate().flat_map(overruns).collect();
    assert!(overruns.is_empty(), "{overruns:#?}");
}

/// Notice of any length, beside faults. A drained host goes only when it is released, so a single fault beside it must
/// not prevent the commit. Returns whether the job committed.
fn simulate(seed: u64) -> bool {
    let mut dice = Dice(seed ^ 0x907);
    let (per_host, hosts) = (1 + dice.below(2), 5 + dice.below(4));
    let nodes = hosts * per_host;
    let (shards, regions) = (1 + dice.below(2 * nodes) as u32, 1 + dice.below(2 * nodes) as u32);
    let mut model = Model::with_parts(seed / 2, nodes as u32, shards, regions, [1, 4][dice.below(2)]);
    (model.hardness, model.spec.max_replication) = (3.0, [None, Some(2.0)][dice.below(2)]);
    let is_one_at_a_time = seed.is_multiple_of(2);
    // The last host is left to the notice, since the end of a fault would bring it back.
    let faults = faults::draw(&mut dice, nodes - per_host, is_one_at_a_time);
    let seconds = [None, Some(0.1), Some(1.0), Some(NOTICE_SECONDS)][dice.below(4)];
    let leave = Leave { host: hosts - 1, at: faults[0].start + dice.between(-1.0, 1.0), seconds };
    let ending = run(World::lifelike(&model, per_host, seed), &[leave], &faults).0;
    // The simulated hosts do not hand over their shards.
    let is_excused = !is_one_at_a_time || matches!(ending, Err(Failure::ShardLost { .. }));
    assert!(ending.is_ok() || is_excused, "{:?} after {leave:?} and {faults:?}", ending.err());
    ending.is_ok()
}

#[test]
fn random_faults_during_a_hand_over_break_no_promise() {
    check_seeds(simulate);
}

/// A known issue. The hand-overs use all the room, so the regions of those that do not finish get no helpers.
#[test]
#[should_panic(expected = "the notice cost more")]
fn a_racks_notice_costs_no_more_than_its_death() {
    let runs = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../journal/runs");
    let report = read_report(&runs.join("1200m-380-machines.json.xz")).unwrap();
    let scaling = Scaling { machines: Some(60), ..Scaling::NONE };
    let model = Model::recorded(Record::new(&report, scaling).unwrap());
    let scenario = Scenario {
        rack_machines: 3,
        has_shards_across_racks: true,
        tunnel_bytes_per_second: Some(60e6),
        step_seconds: 0.3,
        ..Scenario::of(Vec::new())
    };
    let at = start_of(&scenario.world(&model).run(&[]).unwrap(), Stage::Shrink);
    let [dead, warned] = [NO_NOTICE, 20.0].map(|seconds| {
        let leaves = [30, 31, 32].map(|host| Leave { host, at, seconds: Some(seconds) });
        let report = run(scenario.world(&model), &leaves, &[]).0.unwrap();
        (report.seconds, report.replication)
    });
    assert!(dead.1 < 2.0, "{dead:?}");
    assert!(warned.0 <= dead.0 && warned.1 < 2.0, "the notice cost more: {warned:?} against {dead:?}");
}
