//! Jobs that must end although nothing fails outright, and what outlives a coordinator.

use kestrel_scheduler::Failure;
use kestrel_scheduler::metrics::Ending;
use kestrel_task::{Kind, Stage};
use rayon::prelude::*;

use crate::faults::{Fault, Trouble};
use crate::forever;
use crate::machines::number;
use crate::model::Model;
use crate::parts::connected;
use crate::world::World;

#[test]
fn a_job_of_one_region_goes_round_a_holder_whose_fsync_never_returns() {
    let model = Model::new(0, 4, 1, 1);
    let calm = World::new(&model, 1, 0).run(&[]).unwrap();
    let home = calm.timeline.iter().find(|span| span.task.stage == Stage::Home).unwrap();
    let mut world = World::new(&model, 1, 0);
    world.machines.all[number(&home.node)].has_stuck_disk = true;
    assert_eq!(world.run(&[]).unwrap().digest, calm.digest);
}

#[test]
fn a_job_fails_if_no_disk_can_sync_and_commits_if_only_one_host_cannot() {
    let model = Model::new(0, 6, 6, 6);
    let run = |failing: usize| {
        let mut world = World::new(&model, 2, 0);
        world.machines.all[..failing].iter_mut().for_each(|machine| machine.fails_to_sync = true);
        world.run(&[])
    };
    assert!(run(2).is_ok());
    assert!(matches!(run(6), Err(Failure::Stuck(why)) if why.contains("sync")));
}

#[test]
fn a_new_coordinator_that_lacks_the_receipt_of_the_plan_repeats_only_round_zero() {
    let model = Model::new(0, 8, 16, 16);
    repeats_only_round_zero(World::new(&model, 1, 0));
}

#[test]
fn a_new_coordinator_that_lacks_the_plan_too_repeats_only_round_zero() {
    let model = Model::new(0, 8, 16, 16);
    let mut world = World::lifelike(&model, 1, 0);
    world.forgotten_kind = Some(Kind::Plan);
    repeats_only_round_zero(world);
}

fn repeats_only_round_zero(mut world: World) {
    (world.fault_round, world.forgotten_stage) = (3, Some(Stage::Plan));
    let report = world.run(&[forever(Trouble::NewCoordinator, 0)]).unwrap();
    let done = |stage| {
        report.timeline.iter().filter(|span| span.task.stage == stage && span.ending == Ending::Done).count()
    };
    assert_eq!([done(Stage::Route), done(Stage::Home)], [16, 16]);
    let points = report.kinds[&Kind::Points];
    assert_eq!(points.written_bytes, report.input_bytes / 4, "the points were sent twice");
}

#[test]
fn a_job_does_not_go_on_beside_the_files_of_another_plan() {
    let model = Model::new(0, 8, 16, 16);
    // The first plan is known by the history alone, and then by a store's copy alone.
    let mut worlds = [World::lifelike(&model, 1, 0), World::new(&model, 1, 0)];
    worlds[0].forgotten_kind = Some(Kind::Plan);
    for mut world in worlds {
        (world.fault_round, world.forgotten_stage) = (3, Some(Stage::Plan));
        let ending = world.run(&[forever(Trouble::NewPlanner, 0), forever(Trouble::NewCoordinator, 0)]);
        assert!(
            matches!(&ending, Err(Failure::Unsound(why)) if why.contains("another plan")),
            "{:?}",
            ending.err()
        );
    }
}

#[test]
fn the_receipts_of_later_tasks_tell_another_plan_if_nothing_else_is_left_of_the_first() {
    let model = Model::new(0, 8, 16, 16);
    let mut world = World::new(&model, 1, 0);
    (world.fault_round, world.forgotten_stage, world.forgotten_kind) =
        (3, Some(Stage::Plan), Some(Kind::Plan));
    let ending = world.run(&[forever(Trouble::NewPlanner, 0), forever(Trouble::NewCoordinator, 0)]);
    assert!(
        matches!(&ending, Err(Failure::Unsound(why)) if why.contains("another plan")),
        "{:?}",
        ending.err()
    );
}

#[test]
fn a_job_whose_machines_are_all_starved_of_cpu_is_not_said_to_hang() {
    let mut model = Model::with_parts(0, 4, 4, 4, 1);
    model.hardness = 50.0;
    let mut world = World::lifelike(&model, 1, 0);
    world.machines.all.iter_mut().for_each(|machine| machine.is_starved = true);
    assert!(world.run(&[]).unwrap().seconds > 2400.0);
    assert!(world.progress.iter().all(|(_, progress)| progress.stalled.is_none()));
}

#[test]
fn a_task_that_hangs_on_every_worker_is_named_and_fails_its_job() {
    for (regions, parts, stage) in [(1, 1, Stage::Home), (6, 1, Stage::Home), (6, 16, Stage::Search)] {
        let mut model = Model::with_parts(0, 6, 6, regions, parts);
        (model.hardness, model.spec.max_replication) = (40.0, Some(2.0));
        let mut world = World::lifelike(&model, 1, 0);
        world.machines.hanging_stage = Some(stage);
        let ending = world.run(&[]);
        assert!(matches!(&ending, Err(Failure::Stuck(why)) if why.contains("hung")), "{:?}", ending.err());
        let (told_at, _) = world.progress.iter().find(|(_, progress)| progress.stalled.is_some()).unwrap();
        assert!(*told_at < 240.0, "{told_at}");
        let (ended_at, _) = world.progress.last().unwrap();
        assert!(ended_at - told_at < 360.0, "it stood still from {told_at} to {ended_at}");
    }
}

#[test]
fn a_task_that_computes_for_far_longer_than_its_forecast_is_not_said_to_hang() {
    let mut model = Model::with_parts(0, 4, 4, 4, 1);
    model.surprises.insert(1, 200.0);
    let mut world = World::lifelike(&model, 1, 0);
    assert!(world.run(&[]).unwrap().seconds > 180.0);
    assert!(world.progress.iter().all(|(_, progress)| progress.stalled.is_none()));
}

#[test]
fn a_job_that_stands_still_fails_though_no_coordinator_lasts_for_the_time_allowed() {
    let model = Model::new(0, 4, 8, 8);
    let takeover = |turn| Fault { start: 20.0 * f64::from(turn), ..forever(Trouble::NewCoordinator, 0) };
    let mut world = World::lifelike(&model, 1, 0);
    world.machines.all.iter_mut().for_each(|machine| machine.disk.retain(|id, _| id.index != 6));
    let ending = world.run(&Vec::from_iter((1..300).map(takeover)));
    assert_eq!(ending.err(), Some(Failure::ShardLost { index: 6 }));
}

/// A job with no room under its limit meets one lasting fault, and then loses a coordinator every twelve seconds.
fn outlives_its_coordinators(trouble: Trouble) {
    (0..24).into_par_iter().for_each(|seed| {
        let mut model = Model::with_parts(seed, 4, 4, 4, [1, 2][seed as usize % 2]);
        (model.spec.max_replication, model.hardness) = (Some(1.5), 20.0);
        let takeover = |turn| Fault { start: 12.0 * f64::from(turn), ..forever(Trouble::NewCoordinator, 0) };
        let faults = Vec::from_iter((1..10).map(takeover).chain([forever(trouble, 1)]));
        let mut world = World::lifelike(&model, 1, seed);
        world.fault_round = 1 + (seed % 3) as u8;
        assert_eq!(world.run(&faults).err(), None, "seed {seed}");
    });
}

#[test]
fn work_leaves_a_dead_worker_though_no_coordinator_lasts_as_long_as_the_wait_for_it() {
    outlives_its_coordinators(Trouble::WorkerRestarts);
}

#[test]
fn the_failures_by_which_each_coordinator_finds_a_cut_link_do_not_add_up() {
    outlives_its_coordinators(Trouble::OneLink);
}

#[test]
fn a_job_fails_if_each_coordinator_loses_every_node_before_a_task_can_end() {
    let mut model = Model::with_parts(0, 4, 4, 4, 1);
    model.hardness = 300.0;
    let turn = |turn| {
        let start = 10.0 * f64::from(turn);
        let unheard = move |node| Fault { trouble: Trouble::Unheard, node, start, end: start + 2.5 };
        (0..4).map(unheard).chain([Fault { start: start + 2.5, ..forever(Trouble::NewCoordinator, 0) }])
    };
    let ending = World::lifelike(&model, 1, 0).run(&Vec::from_iter((1..30).flat_map(turn)));
    assert!(matches!(&ending, Err(Failure::Stuck(why)) if why.contains("was lost")), "{:?}", ending.err());
}

#[test]
fn a_contradiction_that_a_coordinator_inherits_fails_the_job_in_its_first_step() {
    let model = Model::with_parts(0, 3, 3, 3, 2);
    let mut calm = World::new(&model, 1, 0);
    calm.run(&[]).unwrap();
    let mut receipts = Vec::from_iter(calm.machines.all.iter().flat_map(|machine| machine.receipts.clone()));
    receipts.retain(|receipt| receipt.task.stage <= Stage::Search);
    let mut other = receipts.iter().find(|receipt| receipt.task.stage == Stage::Search).unwrap().clone();
    (other.attempt, other.written[0].checksum) = (other.attempt + 1_000_000, "other".into());
    receipts.push(other);
    let mut world = World::new(&model, 1, 0);
    world.machines.all[0].receipts = receipts;
    assert!(matches!(world.run(&[]), Err(Failure::Unsound(why)) if why.contains("ran twice")));
}

#[test]
fn a_verdict_that_outlasts_a_pause_accuses_no_link() {
    let model = connected(3, None);
    let accusations = |step: u32| {
        let mut world = World::new(&model, 1, 0);
        world.fault_round = 3;
        world.machines.all[1].verdict_seconds = 3.0;
        let start = 0.25 * f64::from(step);
        let report =
            world.run(&[Fault { trouble: Trouble::Pause, node: 1, start, end: start + 2.0 }]).unwrap();
        let owner = |stage, region| {
            let done = report.timeline.iter().filter(|span| span.ending == Ending::Done);
            done.map(|span| (span.task.stage, span.task.index, &span.node))
                .find(|span| (span.0, span.1) == (stage, region))
                .unwrap()
                .2
        };
        let has_moved = |region: &u32| {
            let first = owner(Stage::Index, *region);
            first != "n1" && first != owner(Stage::Finish, *region)
        };
        let moves = (0..3).filter(has_moved).map(|region| format!("{start}: region {region} moved"));
        let faults = report.faults.iter().filter(|fault| fault.what.contains("cannot be reached"));
        Vec::from_iter(moves.chain(faults.map(|fault| format!("{start}: {fault:?}"))))
    };
    assert_eq!(Vec::from_par_iter((0..20).into_par_iter().flat_map_iter(accusations)), [""; 0]);
}
