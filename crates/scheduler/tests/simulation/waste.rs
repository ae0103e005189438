//! A fault that leaves a host's work on its disk must cost no more than the limit has room for.

use std::collections::BTreeSet;

use kestrel_scheduler::metrics::{Ending, Report};
use kestrel_task::{FileId, Kind, Stage, TaskId};
use rayon::prelude::*;

use crate::faults::{Fault, Trouble};
use crate::forever;
use crate::light::replication_but_for_scouts;
use crate::machines::number;
use crate::model::Model;
use crate::parts::connected;
use crate::world::World;

fn run(model: &Model, faults: &[Fault]) -> Report {
    World::lifelike(model, 1, 0).run(faults).unwrap_or_else(|failure| panic!("{failure:?} after {faults:?}"))
}

/// Jobs of so few regions that each is a large share of the bytes.
pub fn few_regions() -> Vec<Model> {
    let mut models = vec![
        Model::with_parts(0, 4, 8, 1, 8),
        Model::with_parts(0, 7, 14, 3, 4),
        Model::with_parts(0, 6, 12, 2, 16),
        Model::with_parts(0, 6, 12, 3, 4).with_direct_exchange(),
        Model::with_segments(0, 5, 10, 3, 4, 2),
        Model::clustered(7, 3),
        Model::clustered(6, 6),
    ];
    models.iter_mut().for_each(|model| (model.hardness, model.spec.max_replication) = (3.0, Some(0.01)));
    models
}

/// Each stage's start in the first region, with the node that runs it, and the owner of the last region.
pub fn moments(model: &Model, calm: &Report) -> Vec<(Stage, f64, usize, usize)> {
    let done = || calm.timeline.iter().filter(|span| span.ending == Ending::Done);
    let last = done().find(|span| model.graph.region(span.task) == Some(model.regions - 1)).unwrap();
    let stages = model.graph.stages().iter().filter(|spec| spec.is_regional());
    let first =
        stages.filter_map(|spec| done().find(|span| (span.task.stage, span.task.index) == (spec.stage, 0)));
    first.map(|span| (span.task.stage, span.start, number(&span.node), number(&last.node))).collect()
}

/// Gives the job a limit with room for the loss of a host, and for little else.
pub fn with_room_for_one_loss(mut model: Model) -> Model {
    // A retry that must pass its limit copies nothing that it can do without.
    let forced = |faults: &[Fault]| {
        let mut world = World::lifelike(&model, 1, 0);
        world.earlier_runs.insert(Kind::Points, 1);
        world.run(faults).unwrap()
    };
    let loss = |(_, start, node, _)| {
        replication_but_for_scouts(&forced(&[Fault { start, ..forever(Trouble::Destroy, node) }]))
    };
    let most = moments(&model, &forced(&[])).into_iter().map(loss).fold(0.0, f64::max);
    model.spec.max_replication = Some(1.05 * most);
    model
}

#[test]
fn no_single_fault_takes_a_job_over_a_limit_that_has_room_for_a_lost_host() {
    use Trouble::*;
    let overruns = |(job, model): (usize, Model)| {
        let model = with_room_for_one_loss(model);
        let (limit, mut faults) = (model.spec.max_replication.unwrap(), Vec::new());
        for (stage, start, node, other) in moments(&model, &run(&model, &[])) {
            let link = LinkTo(other);
            for trouble in [
                Pause,
                Kill,
                PowerLoss,
                Unheard,
                WorkerRestarts,
                WorkerHangs,
                Slow,
                FullDisk,
                Deaf,
                Mute,
                link,
            ] {
                let ends = [1.5, 3.0, 8.0, f64::INFINITY].map(|seconds| start + seconds);
                faults.extend(ends.map(|end| (stage, Fault { trouble, node, start, end })));
            }
        }
        let overrun = |(stage, fault): (Stage, Fault)| {
            let (replication, seconds) = (run(&model, &[fault]).replication, fault.end - fault.start);
            (replication > limit).then(|| {
                format!(
                    "job {job}, {:?} in {stage:?} for {seconds:.1} s: {replication:.2} > {limit:.2}",
                    fault.trouble
                )
            })
        };
        faults.into_par_iter().filter_map(overrun).collect::<Vec<_>>()
    };
    let overruns: Vec<_> = few_regions().into_par_iter().enumerate().flat_map(overruns).collect();
    assert!(overruns.is_empty(), "{overruns:#?}");
}

/// A node that lags is no loss, and a host may still be lost after it has recovered.
#[test]
fn getting_round_a_node_that_lags_leaves_the_room_for_a_lost_host() {
    let overruns = |(job, model): (usize, Model)| {
        let mut model = with_room_for_one_loss(model);
        // As a plan that gives no warning has.
        let planned =
            run(&model, &[]).forecast_replication * (1.06 + 1.0 / f64::from(model.regions)).min(2.01);
        let (limit, mut lags) = (planned.max(model.spec.max_replication.unwrap()), Vec::new());
        model.spec.max_replication = Some(limit);
        for (stage, start, node, _) in moments(&model, &run(&model, &[])) {
            for (trouble, seconds) in
                [(Trouble::Slow, 5.0), (Trouble::Slow, 15.0), (Trouble::WorkerHangs, 8.0)]
            {
                lags.push((stage, Fault { trouble, node, start, end: start + seconds }));
            }
        }
        let overrun = |(stage, lag): (Stage, Fault)| {
            let (_, start, node, _) = moments(&model, &run(&model, &[lag])).pop().unwrap();
            let report = run(&model, &[lag, Fault { start, ..forever(Trouble::Destroy, node) }]);
            let (replication, seconds) = (report.replication, lag.end - lag.start);
            (replication > limit).then(|| {
                format!(
                    "job {job}, {:?} in {stage:?} for {seconds:.0} s: {replication:.2} > {limit:.2}",
                    lag.trouble
                )
            })
        };
        lags.into_par_iter().filter_map(overrun).collect::<Vec<_>>()
    };
    let overruns: Vec<_> = few_regions().into_par_iter().enumerate().flat_map(overruns).collect();
    assert!(overruns.is_empty(), "{overruns:#?}");
}

/// On six hosts the limit has room for one loss and little more.
#[test]
fn a_node_that_stays_at_a_tenth_of_its_speed_may_have_the_room_for_a_loss() {
    let mut undivided = Model::clustered(6, 6);
    undivided.hardness = 20.0;
    for model in [connected(6, Some(2.0)), undivided] {
        let calm = run(&model, &[]);
        let report = run(&model, &[Fault { start: 0.1 * calm.seconds, ..forever(Trouble::Slow, 1) }]);
        let slowdown = report.seconds / calm.seconds;
        assert!(slowdown < 2.0 && report.replication <= 2.0, "{slowdown} at {}", report.replication);
    }
}

/// Its dips are as deep, and cost far more than 20 s in all, but it recovers from each.
#[test]
fn a_node_that_stutters_throughout_a_job_leaves_the_room_for_a_lost_host() {
    let model = connected(6, Some(2.0));
    let first_dip = 0.1 * run(&model, &[]).seconds;
    let after_loss = |(dip, period): (f64, f64)| {
        let starts = (0..100).map(|turn| first_dip + period * f64::from(turn));
        let dips = starts.map(|start| Fault { trouble: Trouble::Slow, node: 1, start, end: start + dip });
        let mut faults = Vec::from_iter(dips);
        let (_, start, node, _) = moments(&model, &run(&model, &faults)).pop().unwrap();
        faults.push(Fault { start, ..forever(Trouble::Destroy, node) });
        run(&model, &faults).replication
    };
    let dips = [(2.0, 3.0), (5.0, 8.0), (10.0, 15.0), (18.0, 30.0)];
    let replications: Vec<_> = dips.into_par_iter().map(after_loss).collect();
    assert!(replications.iter().all(|replication| *replication <= 2.0), "{replications:?}");
}

/// Each of the two regions is in a rack of its own, so the loss of a rack may repeat half of the job's bytes.
#[test]
fn a_late_task_gets_a_duplicate_only_beside_the_room_for_a_lost_rack() {
    let duplicates = |limit| {
        let mut model = Model::clustered(6, 2).with_direct_exchange();
        (model.hardness, model.spec.max_replication) = (3.0, Some(limit));
        let in_racks = |faults: &[Fault]| {
            let mut world = World::in_racks(&model, 1, 2, 0);
            world.machines.is_lifelike = true;
            world.run(faults).unwrap()
        };
        let calm = in_racks(&[]);
        let (_, start, node, _) = moments(&model, &calm)[0];
        let report =
            in_racks(&[Fault { trouble: Trouble::WorkerHangs, node, start: start + 1.0, end: start + 9.0 }]);
        let room = limit - report.replication;
        assert!(room > calm.replication / 2.0, "{room} is left under a limit of {limit}");
        report.timeline.iter().filter(|span| span.task.stage == Stage::Home).count() - 2
    };
    assert_eq!([2.5, 2.7, 3.5].map(duplicates), [0, 0, 1]);
}

/// A job of six regions with room for one loss, and when its last stage begins.
fn tight_job(parts: u32) -> (Model, f64) {
    let mut model = if parts > 1 { Model::with_parts(0, 6, 12, 6, parts) } else { Model::clustered(6, 6) };
    (model.hardness, model.spec.max_replication) = (3.0, Some(0.01));
    let model = with_room_for_one_loss(model);
    let (_, start, ..) = moments(&model, &run(&model, &[])).pop().unwrap();
    (model, start)
}

#[test]
fn work_that_the_limit_has_no_room_to_repeat_waits_for_hosts_that_pause_or_restart() {
    for (parts, trouble) in
        [1, 4].into_iter().flat_map(|parts| [(parts, Trouble::Pause), (parts, Trouble::Kill)])
    {
        let (model, start) = tight_job(parts);
        let mut faults = Vec::from_iter((0..4).map(|node| Fault { trouble, node, start, end: start + 12.0 }));
        for _ in 0..2 {
            let replication = run(&model, &faults).replication;
            assert!(Some(replication) < model.spec.max_replication, "{replication} after {faults:?}");
            faults.push(Fault { start: start + 13.0, ..forever(Trouble::NewCoordinator, 0) });
        }
    }
}

#[test]
fn a_job_that_cannot_keep_its_limit_does_not_wait_for_a_host_or_a_worker() {
    for parts in [1, 4] {
        let (mut model, start) = tight_job(parts);
        model.spec.max_replication = Some(0.5);
        for trouble in [Trouble::Destroy, Trouble::WorkerRestarts, Trouble::WorkerHangs] {
            let mut world = World::lifelike(&model, 1, 0);
            world.earlier_runs.insert(Kind::Points, 1);
            let seconds = world.run(&[Fault { start, ..forever(trouble, 0) }]).unwrap().seconds - start;
            assert!(seconds < 15.0, "{seconds} s after {trouble:?}, with {parts} parts");
        }
    }
}

#[test]
fn a_host_with_broken_links_is_given_no_lost_region_and_gets_no_other_called_unreachable() {
    let mut model = connected(12, None);
    model.hardness = 150.0;
    let mut faults =
        Vec::from_iter((1..4).map(|other| Fault { start: 20.0, ..forever(Trouble::LinkTo(other), 0) }));
    let alone = run(&model, &faults);
    let start = alone.timeline.iter().find(|span| span.task.stage == Stage::Merge).unwrap().start;
    faults.push(Fault { start, ..forever(Trouble::Destroy, 8) });
    let report = run(&model, &faults);
    let mut late =
        report.timeline.iter().filter(|span| span.start > start && span.task.stage == Stage::Index);
    assert!(late.clone().count() > 0 && late.all(|span| span.node != "n0"));
    let mut accused = report.faults.iter().filter(|fault| fault.what.contains("cannot be reached"));
    assert!(accused.all(|fault| fault.node.as_deref() == Some("n0")), "{:?}", report.faults);
}

/// The job's report if the first copy of this file is lost as soon as it is written.
fn after_losing(model: &Model, file: FileId) -> Report {
    let mut is_lost = false;
    let lose = |world: &mut World| {
        is_lost = is_lost || world.machines.all.iter_mut().any(|each| each.disk.remove(&file).is_some());
    };
    World::lifelike(model, 1, 0).run_with(lose).unwrap()
}

#[test]
fn one_lost_file_costs_only_the_task_that_wrote_it() {
    for mut model in [connected(6, None), Model::with_segments(0, 6, 12, 6, 4, 2), Model::clustered(6, 6)] {
        model.spec.max_replication = None;
        let (report, mut done) =
            (after_losing(&model, FileId { kind: Kind::Points, index: 0 }), BTreeSet::new());
        let again =
            report.timeline.iter().filter(|span| span.ending == Ending::Done && !done.insert(span.task));
        assert_eq!(Vec::from_iter(again.map(|span| span.task)), [TaskId { stage: Stage::Route, index: 0 }]);
    }
}

#[test]
fn no_lost_file_takes_a_job_over_a_limit_that_has_room_for_a_lost_host() {
    few_regions().into_par_iter().map(with_room_for_one_loss).for_each(|model| {
        let kinds = model.graph.kinds().filter(|kind| !kind.is_durable());
        for file in kinds.flat_map(|kind| [0, 1].map(|index| FileId { kind, index })) {
            let replication = after_losing(&model, file).replication;
            assert!(Some(replication) < model.spec.max_replication, "{replication} without {file}");
        }
    });
}

/// Fails unless a job of one region, with room for one loss, keeps its limit through faults that all pass.
/// They are told as (trouble, whether it meets the first owner, start, end), in seconds from the start of `stage`.
/// Every other node takes its turn at the rest of them.
fn keeps_its_limit_through(stage: Stage, story: &[(Trouble, bool, f64, f64)]) {
    let model = with_room_for_one_loss(few_regions().swap_remove(0));
    let (_, zero, owner, _) =
        moments(&model, &run(&model, &[])).into_iter().find(|moment| moment.0 == stage).unwrap();
    for other in (0..model.spec.workers as usize).filter(|node| *node != owner) {
        let fault = |&(trouble, meets_owner, start, end): &(Trouble, bool, f64, f64)| {
            let node = if meets_owner { owner } else { other };
            Fault { trouble, node, start: zero + start, end: zero + end }
        };
        let faults = Vec::from_iter(story.iter().map(fault));
        let replication = run(&model, &faults).replication;
        assert!(Some(replication) < model.spec.max_replication, "{replication} after {faults:?}");
    }
}

#[test]
fn an_owner_that_returns_while_its_successor_is_away_keeps_its_state() {
    use Trouble::*;
    let story = [(Kill, true, 0.1, 6.8), (WorkerRestarts, true, 2.0, 8.7), (Pause, false, 2.9, 9.0)];
    keeps_its_limit_through(Stage::Finish, &story);
}

#[test]
fn a_copy_whose_source_paused_is_not_made_again_past_the_limit() {
    keeps_its_limit_through(
        Stage::Search,
        &[(Trouble::Slow, true, 0.3, 5.1), (Trouble::Pause, true, 4.6, 5.8)],
    );
}

#[test]
fn a_copy_whose_target_paused_is_not_made_again_past_the_limit() {
    let story = [(Trouble::WorkerHangs, true, 0.2, 6.3), (Trouble::Pause, false, 3.6, 10.0)];
    keeps_its_limit_through(Stage::Search, &story);
}

#[test]
fn a_new_coordinator_holds_the_state_that_it_finds_against_the_limit() {
    for start in [1.5, 2.0, 2.5, 3.0] {
        let story = [
            (Trouble::Pause, true, 0.1, start + 0.05),
            (Trouble::NewCoordinator, true, start, f64::INFINITY),
        ];
        keeps_its_limit_through(Stage::Finish, &story);
    }
}

#[test]
fn state_that_a_new_coordinator_saw_before_its_node_left_is_not_copied_past_the_limit() {
    let model = with_room_for_one_loss(few_regions().swap_remove(0));
    let (_, start, node, _) = moments(&model, &run(&model, &[])).pop().unwrap();
    let absences = (1..16).flat_map(|halves| [0.0, 3.0].map(|restart| (0.5 * f64::from(halves), restart)));
    Vec::from_iter(absences).into_par_iter().for_each(|(seconds, restart_seconds)| {
        let faults = [
            Fault { start, ..forever(Trouble::NewCoordinator, node) },
            Fault { trouble: Trouble::LeaseEnds, node, start, end: start + seconds },
            Fault { trouble: Trouble::WorkerRestarts, node, start, end: start + seconds + restart_seconds },
        ];
        let mut world = World::lifelike(&model, 1, 0);
        world.listing_seconds = 0.1;
        let replication = world.run(&faults).unwrap().replication;
        assert!(Some(replication) < model.spec.max_replication, "{replication} after {faults:?}");
    });
}

#[test]
fn a_rebuild_that_loses_its_worker_waits_for_the_first_owner() {
    let story = [(Trouble::Pause, true, 0.1, 4.4), (Trouble::WorkerRestarts, false, 2.1, 8.0)];
    keeps_its_limit_through(Stage::Finish, &story);
}

#[test]
fn regions_that_leave_their_state_together_share_the_room_under_the_limit() {
    [2.0, 2.1, 2.2, 2.3, 2.4].into_par_iter().for_each(|limit| {
        let mut model = Model::clustered(6, 6);
        (model.hardness, model.spec.max_replication) = (3.0, Some(limit));
        let moments = moments(&model, &run(&model, &[])).into_iter();
        for (stage, start, ..) in moments.filter(|moment| moment.0 > Stage::Match) {
            let restart = |node| Fault { trouble: Trouble::WorkerRestarts, node, start, end: start + 12.0 };
            let takeover = Fault { start, ..forever(Trouble::NewCoordinator, 0) };
            let replication = run(&model, &Vec::from_iter((1..6).map(restart).chain([takeover]))).replication;
            assert!(replication < limit, "{replication} in {stage:?}, under a limit of {limit}");
        }
    });
}

/// A known issue. Each receipt is on two nodes, and a coordinator reads them only as it takes over. A real one
/// first waits a while for one of the two hosts, so this is what happens once that wait has run out.
#[test]
#[should_panic(expected = "over its limit")]
fn a_takeover_while_two_hosts_are_paused_leaves_a_job_under_its_limit() {
    let (model, start) = tight_job(4);
    for other in 1..6 {
        let pause = |node| Fault { trouble: Trouble::Pause, node, start, end: start + 10.0 };
        let faults = [pause(0), pause(other), Fault { start, ..forever(Trouble::NewCoordinator, 0) }];
        let replication = run(&model, &faults).replication;
        assert!(Some(replication) < model.spec.max_replication, "{replication} is over its limit");
    }
}

/// A known issue. Regions are given up, and made again on nodes that are just as full.
#[test]
#[should_panic(expected = "over its limit")]
fn a_spell_in_which_every_disk_is_full_leaves_a_job_under_its_limit() {
    let model = connected(6, Some(2.0));
    for (stage, start, ..) in moments(&model, &run(&model, &[])) {
        let full = |node| Fault { trouble: Trouble::FullDisk, node, start, end: start + 17.0 };
        let replication = run(&model, &Vec::from_iter((0..6).map(full))).replication;
        assert!(replication < 2.0, "{replication} is over its limit, in {stage:?}");
    }
}

/// A known issue. The plan has room for one host, and each region that is lost this late is read and sent again in full.
#[test]
#[should_panic(expected = "over its limit")]
fn two_late_losses_among_six_hosts_leave_a_job_under_its_limit() {
    let model = connected(6, Some(2.0));
    let (_, start, ..) = moments(&model, &run(&model, &[])).pop().unwrap();
    let loss = |node| Fault { trouble: Trouble::PowerLoss, node, start, end: start + 10.0 };
    assert!(run(&model, &[loss(0)]).replication < 2.0);
    let replication = run(&model, &[loss(0), loss(3)]).replication;
    assert!(replication < 2.0, "the job ended over its limit, at {replication}");
}

/// A known issue. `journal/measurements/limit-under-faults.md` has the other cases.
#[test]
#[should_panic(expected = "over its limit")]
fn an_unreachable_owner_of_one_of_two_regions_costs_no_more_than_its_loss() {
    let mut model = Model::with_parts(0, 4, 8, 2, 4);
    (model.hardness, model.spec.max_replication) = (3.0, Some(0.01));
    let model = with_room_for_one_loss(model);
    let moments = moments(&model, &run(&model, &[])).into_iter();
    for (stage, start, node) in
        moments.flat_map(|(stage, start, ..)| (0..4).map(move |node| (stage, start, node)))
    {
        let replication =
            run(&model, &[Fault { start: start + 0.1, ..forever(Trouble::Mute, node) }]).replication;
        assert!(
            Some(replication) < model.spec.max_replication,
            "{replication} is over its limit, in {stage:?}"
        );
    }
}
