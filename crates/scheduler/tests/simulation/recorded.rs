//! The simulation against a real job on 400 separate machines.

use std::collections::BTreeSet;
use std::path::Path;

use kestrel_scheduler::metrics::{Ending, Report};
use kestrel_task::{FileId, Kind, Stage, TaskId};

use crate::faults::{Fault, Trouble};
use crate::model::Model;
use crate::record::{Record, Scaling, read_report};
use crate::replay::{Loss, Scenario, Summary, recorded_losses};

fn recorded(name: &str) -> Report {
    read_report(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../journal/runs/{name}.json.xz")))
        .unwrap()
}

fn full_load() -> Report {
    recorded("1200m-400-machines")
}

/// The job with the first of its eight losses, which came as `match` ended.
fn replay(report: &Report, scaling: Scaling) -> Report {
    let (model, losses) = (Model::recorded(Record::new(report, scaling).unwrap()), recorded_losses(report));
    assert_eq!(losses.len(), 8);
    Scenario::of(losses[..1].to_vec()).run(&model).ending.unwrap()
}

/// When the last success in a stage ended, redos included.
fn last_end(report: &Report, stage: Stage) -> f64 {
    let done = report.timeline.iter().filter(|span| span.task.stage == stage && span.ending == Ending::Done);
    let measured = Summary::of(report).stages[&Stage::Measure].end;
    // The recorded job's later losses are left out.
    done.map(|span| span.end).filter(|end| *end <= measured).fold(0.0, f64::max)
}

/// The lost region has been rebuilt once its own `measure` can begin.
fn seconds_of_loss(report: &Report) -> f64 {
    last_end(report, Stage::Match).max(last_end(report, Stage::Refine))
        - Summary::of(report).stages[&Stage::Match].end
}

/// The recorded bytes leave no room for helpers, so the region is rebuilt on one machine, as in the real job.
#[test]
fn the_recorded_full_load_ends_match_and_rebuilds_a_region_as_it_really_did_under_the_limit() {
    let report = full_load();
    let figures = |report: &Report| {
        let job = Summary::of(report);
        [job.stages[&Stage::Match].end, job.even_seconds, seconds_of_loss(report)]
    };
    let job = replay(&report, Scaling::NONE);
    assert!(job.replication < 2.0, "{}", job.replication);
    let [real, simulated] = [&report, &job].map(figures);
    assert_eq!(real.map(f64::round), [1139.0, 584.0, 507.0]);
    let [match_end, even, loss] = std::array::from_fn(|at| simulated[at] / real[at]);
    let is_near = |ratio: f64| (ratio - 1.0).abs() <= 0.15;
    assert!(is_near(match_end) && is_near(even) && is_near(loss), "{simulated:?} against {real:?}");
}

/// An aim for speed that was met only by helpers for which the limit has no room.
#[test]
#[should_panic(expected = "of the real time")]
fn the_recorded_full_load_rebuilds_a_region_in_two_fifths_of_the_time() {
    let report = full_load();
    let loss = seconds_of_loss(&replay(&report, Scaling::NONE)) / seconds_of_loss(&report);
    assert!((0.32..0.4).contains(&loss), "the rebuild took {loss} of the real time");
}

/// Returns when the lost region's `refine` ended, when the last `measure` outside its team began, and when its `match` ended.
fn rebuild_with_a_team(match_time: f64) -> [f64; 3] {
    let scaling =
        Scaling { machines: Some(40), bytes: 0.5, has_true_forecast: true, match_time, ..Scaling::NONE };
    let model = Model::recorded(Record::new(&full_load(), scaling).unwrap());
    let loss = Loss { after: Some(Stage::Refine), seconds: 0.0, region: Some(7) };
    let report = Scenario::of(vec![loss]).run(&model).ending.unwrap();
    let matched = last_end(&report, Stage::Match);
    let begun_before = |stage, end| {
        report.timeline.iter().filter(|span| span.task.stage == stage && span.start < end).count()
    };
    assert_eq!(begun_before(Stage::Sketch, matched), model.regions as usize + 1);
    let spans = |stage| report.timeline.iter().filter(move |span| span.task.stage == stage);
    let lost_at = report.faults[0].time;
    let team =
        BTreeSet::from_iter(spans(Stage::Index).filter(|span| span.start > lost_at).map(|span| &span.node));
    assert!(team.len() > 8);
    // Its `refine` follows its `sketch` at once, and outside its team so does every other region's next `measure`.
    let (sketched, refined) = (last_end(&report, Stage::Sketch), last_end(&report, Stage::Refine));
    assert!(spans(Stage::Refine).any(|span| (sketched..sketched + 1.0).contains(&span.start)));
    let others = || spans(Stage::Measure).filter(|span| !team.contains(&span.node));
    let is_busy =
        |node| others().any(|span| span.node == node && span.start < refined + 1.0 && span.end > refined);
    assert!(others().all(|span| span.end <= refined || is_busy(span.node.clone())));
    let last_measure = others().map(|span| span.start).fold(0.0, f64::max);
    assert!(last_measure > sketched, "no neighbour had to wait at all");
    [refined, last_measure, matched]
}

#[test]
fn a_lost_region_is_sketched_once_more_and_its_neighbours_do_not_wait_for_its_match() {
    rebuild_with_a_team(1.0);
    // A team ends the recorded `match` before the owner has sketched, so only a longer one could be waited for.
    let [refined, last_measure, matched] = rebuild_with_a_team(2.0);
    assert!(refined < matched && last_measure < matched, "{refined} and {last_measure} s, against {matched}");
}

#[test]
fn with_room_for_scouts_its_machines_end_match_together_under_the_limit() {
    let job = replay(&full_load(), Scaling { bytes: 0.8, has_true_forecast: true, ..Scaling::NONE });
    // Even work would end it at 711 s.
    let match_end = Summary::of(&job).stages[&Stage::Match].end;
    assert!(match_end < 1.2 * 711.0 && job.replication < 2.0, "{match_end} s, at {}", job.replication);
    // The real job took 507 s to rebuild its region.
    assert!(seconds_of_loss(&job) < 0.4 * 507.0, "{} s", seconds_of_loss(&job));
}

/// The real job, and its replay.
fn four_losses() -> (Report, Report) {
    let report = recorded("1200m-400-machines-four-lost");
    let (model, losses) =
        (Model::recorded(Record::new(&report, Scaling::NONE).unwrap()), recorded_losses(&report));
    assert_eq!(losses.len(), 4);
    let job = Scenario::of(losses).run(&model).ending.unwrap();
    (report, job)
}

#[test]
fn a_recorded_job_with_scouts_and_four_losses_stays_under_the_limit() {
    let (report, job) = four_losses();
    let [real, simulated] = [&report, &job].map(Summary::of);
    // A part that only sifted leads must count for the work of its scout.
    assert!((simulated.even_seconds / real.even_seconds - 1.0).abs() < 0.02);
    assert!(job.replication < 2.0, "{}", job.replication);
}

#[test]
fn a_recorded_job_with_scouts_and_four_losses_takes_about_its_real_time() {
    let (report, job) = four_losses();
    let ratio = job.seconds / report.seconds;
    assert!((0.85..1.0).contains(&ratio), "the replay took {ratio} times as long");
}

#[test]
fn a_replay_in_other_regions_keeps_the_work_and_the_bytes_of_each_point() {
    let report = full_load();
    let run = |regions, region_time| {
        let scaling = Scaling {
            machines: Some(40),
            points: Some(6e7),
            regions: Some(regions),
            region_time,
            ..Scaling::NONE
        };
        let record = Record::new(&report, scaling).unwrap();
        let tasks = (0..regions * record.plan.chosen.layout.parts)
            .map(|index| TaskId { stage: Stage::Search, index });
        let files = (0..regions).map(|index| FileId { kind: Kind::Index, index });
        [
            tasks.map(|task| record.seconds(task, &[])).sum::<f64>(),
            files.map(|id| record.bytes(id).unwrap() as f64).sum(),
        ]
    };
    // Whole repeats of the recorded regions, so that both have the same mix.
    let (few, many) = (run(report.regions, 1.0), run(2 * report.regions, 1.5));
    assert!(
        (many[0] / few[0] - 1.5).abs() < 1e-3 && (many[1] / few[1] - 1.0).abs() < 1e-3,
        "{few:?} {many:?}"
    );
}

/// Its first pass was a sixth under its forecast, and the later ones were not.
#[test]
fn a_lost_rack_does_not_spend_what_a_small_first_pass_only_seems_to_save() {
    let scaling = Scaling {
        machines: Some(1000),
        points: Some(1.2e9),
        regions: Some(823),
        region_time: 1.17,
        bytes: 1.28,
        ..Scaling::NONE
    };
    let model = Model::recorded(Record::new(&recorded("1200m-400-machines-in-order"), scaling).unwrap());
    let scenario = Scenario {
        rack_machines: 20,
        has_shards_across_racks: true,
        tunnel_bytes_per_second: Some(60e6),
        step_seconds: 1.0,
        ..Scenario::of(vec![Loss { after: Some(Stage::Refine), seconds: 0.0, region: None }])
    };
    let report = scenario.run(&model).ending.unwrap();
    assert!(report.replication < 2.0, "{}", report.replication);
}

/// The recorded job kept all its room for a rack, and one core rebuilt its lost region.
#[test]
fn a_lone_late_loss_gets_a_team_and_the_job_can_still_lose_a_rack() {
    const REGION: u32 = 32;
    let scaling = Scaling { bytes: 1.04, ..Scaling::NONE };
    let model = Model::recorded(Record::new(&recorded("1200m-380-machines"), scaling).unwrap());
    let lone = Loss { after: None, seconds: 295.0, region: Some(REGION) };
    let rack = Loss { after: Some(Stage::Shrink), seconds: 0.0, region: None };
    let scenario = Scenario {
        rack_machines: 20,
        lone_losses: 1,
        has_shards_across_racks: true,
        tunnel_bytes_per_second: Some(60e6),
        step_seconds: 0.3,
        ..Scenario::of(vec![lone, rack])
    };
    let replay = scenario.run(&model);
    let (report, lost_at, rack_at) = (replay.ending.unwrap(), replay.struck[0].0, replay.struck[1].0);
    let builders = report.timeline.iter().filter(|span| {
        span.task == TaskId { stage: Stage::Index, index: REGION }
            && span.ending == Ending::Done
            && (lost_at..rack_at).contains(&span.start)
    });
    assert!(builders.count() > 3);
    assert!(report.replication < 2.0, "{}", report.replication);
}

#[test]
fn the_indexes_of_a_larger_job_begin_over_several_steps() {
    let scaling = Scaling { machines: Some(450), ..Scaling::NONE };
    let model = Model::recorded(Record::new(&recorded("1200m-400-machines-in-order"), scaling).unwrap());
    let report = Scenario { step_seconds: 1.0, ..Scenario::of(Vec::new()) }.run(&model).ending.unwrap();
    let indexings = report.timeline.iter().filter(|span| span.task.stage == Stage::Index);
    let mut starts = Vec::from_iter(indexings.map(|span| span.start));
    starts.sort_by(f64::total_cmp);
    // Each lists every shard, and a step lists about a million files.
    let fitting = (1usize << 20).div_ceil(model.spec.shards as usize);
    let first = starts.partition_point(|start| *start == starts[0]);
    assert!(first <= fitting && fitting < starts.len(), "{first} of {} began at once", starts.len());
    assert!(starts[starts.len() - 1] < starts[0] + 3.0, "{starts:?}");
}

#[test]
fn nodes_that_were_slow_only_in_round_0_of_a_long_job_each_get_a_region() {
    let scaling = Scaling { machines: Some(40), ..Scaling::NONE };
    let model = Model::recorded(Record::new(&full_load(), scaling).unwrap());
    let dips = [3, 4, 5].map(|node| Fault { trouble: Trouble::Slow, node, start: 0.0, end: 25.0 });
    let report = Scenario::of(Vec::new()).world(&model).run(&dips).unwrap();
    assert!(report.faults.iter().any(|fault| fault.what.starts_with("is slow")), "{:?}", report.faults);
    let indexings = report.timeline.iter().filter(|span| span.task.stage == Stage::Index);
    assert_eq!(BTreeSet::from_iter(indexings.map(|span| &span.node)).len(), model.regions as usize);
}

#[test]
fn a_builder_whose_copy_is_overdue_keeps_its_own_region() {
    let scaling = Scaling { machines: Some(40), bytes: 0.3, has_true_forecast: true, ..Scaling::NONE };
    let model = Model::recorded(Record::new(&full_load(), scaling).unwrap());
    let run = |faults: &[Fault]| Scenario::of(Vec::new()).world(&model).run(faults).unwrap();
    let start = Summary::of(&run(&[])).stages[&Stage::Match].end;
    let mut faults = vec![Fault { trouble: Trouble::Destroy, node: 39, start, end: f64::INFINITY }];
    faults.extend((0..20).map(|node| Fault { trouble: Trouble::SlowDisk, node, start, end: start + 60.0 }));
    let report = run(&faults);
    assert!(report.kinds[&Kind::Matched].replicated_bytes > 0);
    assert_eq!(report.kinds[&Kind::Index].replicated_bytes, 0);
    let indexings = report.timeline.iter().filter(|span| span.task.stage == Stage::Index);
    let again = BTreeSet::from_iter(indexings.filter(|span| span.start > start).map(|span| span.task));
    assert_eq!(again.len(), 1);
}
