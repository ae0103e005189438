//! Helpers that work from light copies, and faults that are aimed at them.

use std::collections::BTreeSet;

use kestrel_scheduler::metrics::{Ending, Report, Span};
use kestrel_task::{Kind, Stage};
use rayon::prelude::*;

use crate::faults::{Fault, Trouble};
use crate::forever;
use crate::light::{replication_but_for_scouts, scouts_bytes};
use crate::machines::number;
use crate::model::{Model, PARTED_REPLICATION};
use crate::parts::{connected, moved_bytes};
use crate::world::World;

pub const TROUBLES: [Trouble; 8] = [
    Trouble::Destroy,
    Trouble::Kill,
    Trouble::WorkerHangs,
    Trouble::FullDisk,
    Trouble::Deaf,
    Trouble::Mute,
    Trouble::Slow,
    Trouble::NewCoordinator,
];

/// A short job with one region that is worth helping.
pub fn uneven(limit: Option<f64>) -> Model {
    let mut model = connected(12, limit);
    model.hardness = 10.0;
    model.surprises.insert(7, 3.0);
    model
}

/// The same under a limit that any loss passes, so that scouts rebuild a region, and as many as save time.
fn without_room_for_a_team() -> Model {
    uneven(Some(PARTED_REPLICATION + 0.02))
}

pub fn run(model: &Model, faults: &[Fault]) -> Report {
    World::lifelike(model, 1, 0).run(faults).unwrap_or_else(|failure| panic!("{failure:?} after {faults:?}"))
}

pub fn done(report: &Report, stage: Stage) -> impl Iterator<Item = &Span> {
    report.timeline.iter().filter(move |span| span.task.stage == stage && span.ending == Ending::Done)
}

/// The loss of a region's owner as it begins a stage.
pub fn loss_at(report: &Report, stage: Stage, region: u32) -> Fault {
    if [Stage::Refine, Stage::Measure].contains(&stage) {
        // Its groups begin at many times. The last of `refine` do so as `match` ends.
        let owner = loss_at(report, Stage::Sketch, region);
        let matched = done(report, Stage::Match).map(|span| span.end).fold(0.0, f64::max);
        let own =
            done(report, stage).filter(|span| stage == Stage::Measure && number(&span.node) == owner.node);
        return Fault { start: own.map(|span| span.start).fold(matched, f64::max), ..owner };
    }
    let span = done(report, stage).find(|span| span.task.index == region).unwrap();
    Fault { start: span.start, ..forever(Trouble::Destroy, number(&span.node)) }
}

#[test]
fn a_late_region_is_helped_without_a_copy_of_its_index_or_a_second_read_of_its_sketches() {
    let report = run(&uneven(None), &[]);
    assert!(done(&report, Stage::ScoutMatch).count() >= 4);
    assert_eq!((moved_bytes(&report), report.tasks_redone), (scouts_bytes(&report), 0));
    let sketches = report.kinds[&Kind::Support];
    assert!(sketches.read_bytes <= sketches.written_bytes);
}

#[test]
fn the_node_that_will_finish_last_takes_no_second_copy_of_a_result() {
    let mut model = uneven(None);
    model.surprises.insert(7, 30.0);
    let mut world = World::lifelike(&model, 1, 0);
    let report = world.run(&[]).unwrap();
    let busiest = &done(&report, Stage::Finish).find(|span| span.task.index == 7).unwrap().node;
    let receipts = world.machines.all.iter().flat_map(|machine| &machine.receipts);
    let results = receipts.flat_map(|receipt| &receipt.written).filter(|file| file.kind == Kind::FinishRows);
    let mirrors = BTreeSet::from_iter(results.map(|file| file.mirror.as_ref().unwrap()));
    assert!(mirrors.len() >= 8 && !mirrors.contains(busiest), "{busiest} and {mirrors:?}");
}

#[test]
fn a_fault_at_any_step_of_helping_costs_only_time() {
    let model = without_room_for_a_team();
    let first = loss_at(&run(&model, &[]), Stage::Answer, 2);
    let helped = run(&model, &[first]);
    let mut faults = Vec::new();
    for stage in [Stage::Lighten, Stage::ScoutSearch, Stage::ScoutMatch] {
        let span = done(&helped, stage).filter(|span| number(&span.node) != first.node).last().unwrap();
        // While its copy travels, while it runs, and before its output is read.
        for start in [span.start - 0.05, span.start.midpoint(span.end), span.end + 0.01] {
            faults.extend(TROUBLES.map(|trouble| Fault { start, ..forever(trouble, number(&span.node)) }));
        }
    }
    faults.into_par_iter().for_each(|fault| {
        let report = run(&model, &[first, fault]);
        assert_eq!(report.digest, helped.digest);
        assert!(report.seconds < 2.0 * helped.seconds, "{} s after {fault:?}", report.seconds);
    });
}

#[test]
fn time_comes_first_only_once_the_losses_alone_pass_the_limit() {
    let limit = PARTED_REPLICATION * (1.0 + 1.0 / 12.0) + 0.02;
    let model = uneven(Some(limit));
    let first = loss_at(&run(&model, &[]), Stage::Refine, 2);
    let one = run(&model, &[first]);
    assert!(one.replication < limit && one.warning.is_none());

    let second = loss_at(&one, Stage::Answer, 7);
    let two = run(&model, &[first, second]);
    let scouts = BTreeSet::from_iter(
        done(&two, Stage::ScoutMatch).filter(|span| span.start > second.start).map(|span| &span.node),
    );
    assert!(scouts.len() >= 6, "{scouts:?}");
    assert!(two.replication > limit && two.warning.is_some());

    let limit = replication_but_for_scouts(&two) + 0.03;
    let kept = run(&uneven(Some(limit)), &[first, second]);
    assert!(kept.faults.len() >= 2 && kept.replication < limit, "{} of {limit}", kept.replication);
}

/// The schedule itself says which copies come before the limit, and `World` does not check those.
#[test]
fn no_single_fault_lets_scouts_take_a_job_over_its_limit() {
    use Trouble::{Deaf, Destroy, FullDisk, Kill, Mute, OneLink, Slow, WorkerHangs};
    let limit = PARTED_REPLICATION * (1.0 + 1.0 / 12.0) + 0.02;
    let model = uneven(Some(limit));
    let calm = run(&model, &[]);
    [Stage::Sketch, Stage::Refine, Stage::Answer].into_par_iter().for_each(|stage| {
        for trouble in [Destroy, Kill, WorkerHangs, FullDisk, Slow, Deaf, Mute, OneLink] {
            let report = run(&model, &[Fault { trouble, ..loss_at(&calm, stage, 2) }]);
            assert!(
                report.replication < limit || scouts_bytes(&report) == 0,
                "{} after {trouble:?} in {stage:?}",
                report.replication
            );
        }
    });
}

#[test]
fn leads_that_outlive_their_owner_are_not_found_again() {
    // This is room for scouts before the loss and after it, but not for a team, which would need none.
    let model = uneven(Some(PARTED_REPLICATION + 0.5));
    let loss = loss_at(&run(&model, &[]), Stage::Answer, 7);
    let report = run(&model, &[loss]);
    let (first, again): (Vec<&Span>, _) =
        done(&report, Stage::ScoutMatch).partition(|span| span.start < loss.start);
    let [first, again] =
        [first, again].map(|spans| BTreeSet::from_iter(spans.iter().map(|span| span.task.index)));
    assert!(!first.is_empty() && !again.is_empty() && first.is_disjoint(&again), "{first:?} and {again:?}");
    assert_eq!(done(&report, Stage::Lighten).filter(|span| span.task.index == 7).count(), 1);
}

#[test]
fn a_short_dip_in_a_nodes_share_of_its_core_moves_no_region() {
    let model = connected(12, None);
    let calm = run(&model, &[]);
    for (stage, index, seconds) in [(Stage::Match, 40, 2.6), (Stage::Finish, 2, 3.0)] {
        let loss = loss_at(&calm, stage, index);
        let dip =
            Fault { trouble: Trouble::Slow, start: loss.start + 0.2, end: loss.start + seconds, ..loss };
        let report = run(&model, &[dip]);
        assert_eq!((report.kinds[&Kind::Index].network_bytes, report.faults), (0, vec![]));
    }
}
