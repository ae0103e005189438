//! Lost regions that teams rebuild, and faults that are aimed at those.

use std::collections::BTreeSet;

use kestrel_scheduler::metrics::{Ending, Report, Span};
use kestrel_task::{Kind, Stage};
use rayon::prelude::*;

use crate::faults::{Fault, Trouble};
use crate::forever;
use crate::machines::number;
use crate::model::{Model, PARTED_REPLICATION};
use crate::parts::connected;
use crate::scouts::{TROUBLES, done, loss_at, run};
use crate::world::World;

const LOST: u32 = 2;

fn short(nodes: u32, limit: Option<f64>) -> Model {
    let mut model = connected(nodes, limit);
    model.hardness = 20.0;
    model
}

/// The successes in one stage that began after the loss.
fn redone<'a>(report: &'a Report, stage: Stage, loss: &Fault) -> Vec<&'a Span> {
    done(report, stage).filter(|span| span.start > loss.start).collect()
}

fn nodes(spans: &[&Span]) -> BTreeSet<usize> {
    spans.iter().map(|span| number(&span.node)).collect()
}

fn first_start(spans: &[&Span]) -> f64 {
    spans.iter().map(|span| span.start).fold(f64::INFINITY, f64::min)
}

#[test]
fn a_team_builds_one_index_side_by_side_and_shares_the_parts_while_the_owner_sketches() {
    let model = short(12, None);
    let calm = run(&model, &[]);
    let loss = loss_at(&calm, Stage::Answer, LOST);
    let report = run(&model, &[loss]);
    let [index, search, sketch, matches] =
        [Stage::Index, Stage::Search, Stage::Sketch, Stage::Match].map(|stage| redone(&report, stage, &loss));
    assert!(index.len() >= 8 && nodes(&index).len() == index.len(), "{index:?}");
    assert!(
        index.iter().all(|one| one.task.index == LOST && index.iter().all(|other| one.start < other.end))
    );
    assert_eq!((search.len(), sketch.len(), matches.len()), (16, 1, 16));
    assert!(nodes(&search).len() >= 6 && nodes(&matches).len() >= 6);
    // With the spare copies of the radii, neither waits for the stage before it.
    assert!(sketch[0].start <= first_start(&search) && first_start(&matches) < sketch[0].end);
    let of_region = |span: &&Span| model.graph.region(span.task) == Some(LOST);
    let groups = Vec::from_iter(redone(&report, Stage::Measure, &loss).into_iter().filter(of_region));
    assert!(nodes(&groups).len() == 4 && !nodes(&groups).contains(&number(&sketch[0].node)), "{groups:?}");
    assert!(redone(&report, Stage::Lighten, &loss).is_empty());
    assert_eq!((report.kinds[&Kind::Index].network_bytes, &report.digest), (0, &calm.digest));
}

#[test]
fn a_team_fetches_ahead_while_shards_are_routed_again_and_no_point_twice() {
    let model = short(12, None);
    let mut routed_slowly = World::lifelike(&model, 1, 0);
    let loss = loss_at(&run(&model, &[]), Stage::Answer, LOST);
    // One node of the rest routes at a tenth of its speed, which leaves the team time to fetch.
    let router = number(&redone(&run(&model, &[loss]), Stage::Route, &loss)[0].node);
    let lag = Fault { trouble: Trouble::Slow, node: router, start: loss.start, end: loss.start + 4.0 };
    let report = routed_slowly.run(&[loss, lag]).unwrap();
    let routed = redone(&report, Stage::Route, &loss).iter().map(|span| span.end).fold(0.0, f64::max);
    let is_early = |span: &&Span| (span.task.stage, span.ending) == (Stage::Index, Ending::Failed);
    let early = Vec::from_iter(report.timeline.iter().filter(is_early));
    let index = redone(&report, Stage::Index, &loss);
    assert!(early.len() >= 8 && nodes(&early).len() == early.len(), "{early:?}");
    assert!(early.iter().all(|span| span.start < routed) && nodes(&early) == nodes(&index));
    assert_eq!(redone(&report, Stage::Route, &loss).len(), 6);
    let points = report.kinds[&Kind::Points];
    let regions_read = 12.0 * points.read_bytes as f64 / (0.85 * report.input_bytes as f64);
    assert!((regions_read - (12 + index.len()) as f64).abs() < 0.01, "{regions_read}");
}

#[test]
fn a_team_grows_with_the_room_under_the_limit_and_never_passes_it() {
    let least = PARTED_REPLICATION * (1.0 + 1.0 / 24.0);
    let size = |room: f64| {
        let model = connected(24, Some(least + room));
        let loss = loss_at(&run(&model, &[]), Stage::Shrink, LOST);
        let report = run(&model, &[loss]);
        assert!(report.replication < least + room, "{} with {room}", report.replication);
        redone(&report, Stage::Index, &loss).len()
    };
    let sizes: Vec<_> = [0.05, 0.3, 0.5, 0.6, 1.0].into_par_iter().map(size).collect();
    assert!(sizes.is_sorted() && sizes[0] == 1 && sizes[2] > 3 && sizes[4] > sizes[2], "{sizes:?}");
}

#[test]
fn regions_that_are_lost_together_are_rebuilt_at_once_by_teams_of_their_own() {
    let model = short(24, None);
    let calm = run(&model, &[]);
    let first = loss_at(&calm, Stage::Answer, LOST);
    let losses =
        [LOST, 9].map(|region| Fault { start: first.start, ..loss_at(&calm, Stage::Answer, region) });
    let report = run(&model, &losses);
    let index = redone(&report, Stage::Index, &first);
    assert_eq!(nodes(&index).len(), index.len());
    assert!(index.iter().all(|one| index.iter().all(|other| one.start < other.end)));
    for region in [LOST, 9] {
        assert!(index.iter().filter(|span| span.task.index == region).count() >= 8, "{index:?}");
    }
}

#[test]
fn a_fault_at_any_step_of_a_team_costs_only_time() {
    let model = short(12, None);
    let first = loss_at(&run(&model, &[]), Stage::Answer, LOST);
    let helped = run(&model, &[first]);
    let owner = &redone(&helped, Stage::Sketch, &first)[0].node;
    let mut faults = Vec::new();
    for stage in [Stage::Index, Stage::Search, Stage::Match, Stage::Measure] {
        let is_a_builders = |span: &&Span| span.node != *owner && model.graph.region(span.task) == Some(LOST);
        let span = redone(&helped, stage, &first).into_iter().rfind(is_a_builders).unwrap();
        // Before it begins, while it runs, and before its output is copied.
        for start in [span.start - 0.05, span.start.midpoint(span.end), span.end + 0.01] {
            for node in [owner, &span.node] {
                faults.extend(TROUBLES.map(|trouble| Fault { start, ..forever(trouble, number(node)) }));
            }
        }
    }
    faults.into_par_iter().for_each(|fault| {
        let report = run(&model, &[first, fault]);
        assert_eq!(report.digest, helped.digest);
        assert!(report.seconds < 2.0 * helped.seconds, "{} s after {fault:?}", report.seconds);
    });
}

/// A job fails once one task has failed 16 times.
#[test]
fn a_second_loss_that_fails_all_of_a_large_teams_attempts_fails_no_job() {
    let mut model = short(24, None);
    model.hardness = 150.0;
    let first = loss_at(&run(&model, &[]), Stage::Answer, LOST);
    let helped = run(&model, &[first]);
    let index = redone(&helped, Stage::Index, &first);
    assert!(index.len() >= 16, "{index:?}");
    let bystander = (0..24).find(|node| *node != first.node && !nodes(&index).contains(node)).unwrap();
    let start = first_start(&index) + 0.01;
    let second = Fault { start, ..forever(Trouble::Mute, bystander) };
    for more in [vec![], vec![Fault { start, ..forever(Trouble::NewCoordinator, 0) }]] {
        let report = run(&model, &[vec![first, second], more].concat());
        let failed =
            report.timeline.iter().filter(|span| span.task == index[0].task && span.ending == Ending::Failed);
        assert!(failed.count() >= 16 && report.digest == helped.digest);
    }
}

#[test]
fn a_coordinator_that_lacks_receipts_of_route_has_no_team_index_a_part_of_its_region() {
    let model = short(12, None);
    let calm = run(&model, &[]);
    let loss = loss_at(&calm, Stage::Answer, LOST);
    let mut world = World::lifelike(&model, 1, 0);
    world.forgotten_stage = Some(Stage::Route);
    let report = world.run(&[loss, Fault { trouble: Trouble::NewCoordinator, ..loss }]).unwrap();
    assert!(redone(&report, Stage::Index, &loss).len() > 3);
    assert_eq!(report.digest, calm.digest);
}
