//! The simulation against a real job on 400 separate machines.

use std::path::Path;

use kestrel_task::Stage;

use crate::model::Model;
use crate::record::{Record, Scaling, read_report};
use crate::replay::{Scenario, Summary, recorded_losses};

/// The report is of a schedule that rebuilds a lost region on one machine. A schedule that does better makes this test
/// fail, and it should then hold the new figures, until a new report can take this one's place.
#[test]
fn the_recorded_full_load_ends_match_and_pays_for_a_loss_as_it_really_did() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../journal/runs/1200m-400-machines.json.xz");
    let report = read_report(&path).unwrap();
    let model = Model::recorded(Record::new(&report, Scaling::NONE).unwrap());
    let losses = recorded_losses(&report);
    assert_eq!(losses.len(), 8);
    let replayed = Scenario::of(losses[..1].to_vec()).run(&model).ending.unwrap();
    // The machine was lost as `match` ended, and `measure` could not begin until its region had been rebuilt.
    let figures = |summary: Summary| {
        let match_end = summary.stages[&Stage::Match].end;
        [match_end, summary.stages[&Stage::Measure].start - match_end, summary.even_seconds]
    };
    let [real, simulated] = [&report, &replayed].map(Summary::of).map(figures);
    assert_eq!(real.map(f64::round), [1139.0, 507.0, 584.0]);
    let is_near = |(real, simulated): (&f64, f64)| (simulated / real - 1.0).abs() <= 0.15;
    assert!(real.iter().zip(simulated).all(is_near), "{simulated:?} against {real:?}");
}
