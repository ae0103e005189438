//! The simulation against a real job on 400 separate machines.

use std::path::Path;

use kestrel_scheduler::metrics::Report;
use kestrel_task::Stage;

use crate::model::Model;
use crate::record::{Record, Scaling, read_report};
use crate::replay::{Scenario, Summary, recorded_losses};

fn full_load() -> Report {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../journal/runs/1200m-400-machines.json.xz");
    read_report(&path).unwrap()
}

/// The job with the first of its eight losses, which came as `match` ended.
fn replay(report: &Report, scaling: Scaling) -> Summary {
    let (model, losses) = (Model::recorded(Record::new(report, scaling).unwrap()), recorded_losses(report));
    assert_eq!(losses.len(), 8);
    Summary::of(&Scenario::of(losses[..1].to_vec()).run(&model).ending.unwrap())
}

/// `measure` cannot begin until the lost region has been rebuilt.
fn seconds_of_loss(summary: &Summary) -> f64 {
    summary.stages[&Stage::Measure].start - summary.stages[&Stage::Match].end
}

/// The recorded bytes leave no room for helpers, except in a recovery. The real job rebuilt its region on one machine.
#[test]
fn the_recorded_full_load_ends_match_as_it_really_did_and_rebuilds_a_region_in_two_fifths_of_the_time() {
    let report = full_load();
    let figures = |job: Summary| [job.stages[&Stage::Match].end, job.even_seconds, seconds_of_loss(&job)];
    let [real, simulated] = [Summary::of(&report), replay(&report, Scaling::NONE)].map(figures);
    assert_eq!(real.map(f64::round), [1139.0, 584.0, 507.0]);
    let [match_end, even, loss] = std::array::from_fn(|at| simulated[at] / real[at]);
    let is_near = |ratio: f64| (ratio - 1.0).abs() <= 0.15;
    assert!(
        is_near(match_end) && is_near(even) && (0.32..0.4).contains(&loss),
        "{simulated:?} against {real:?}"
    );
}

#[test]
fn with_room_for_scouts_its_machines_end_match_together_under_the_limit() {
    let job = replay(&full_load(), Scaling { bytes: 0.8, has_true_forecast: true, ..Scaling::NONE });
    // Even work would end it at 711 s.
    let match_end = job.stages[&Stage::Match].end;
    assert!(match_end < 1.2 * 711.0 && job.replication < 2.0, "{match_end} s, at {}", job.replication);
}
