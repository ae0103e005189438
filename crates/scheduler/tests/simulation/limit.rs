//! The limit on replication, and what the job says of itself. Every simulated job also checks each of its optional
//! copies against the true sizes: see `World::check_optional_copy`.

use kestrel_task::{Kind, Stage};
use rayon::prelude::*;

use crate::faults::{self, Fault, Trouble};
use crate::forever;
use crate::light::replication_but_for_scouts;
use crate::model::{Dice, EITHER_COPY, Model, PARTED_REPLICATION};
use crate::parts::{connected, moved_bytes};
use crate::world::World;

/// A job with one region that is worth stealing from, and a forecast that is wrong by these factors.
fn misjudged(limit: f64, forecast_errors: [f64; 2]) -> Model {
    let mut model = connected(24, Some(limit));
    model.surprises.insert(7, 3.0);
    model.forecast_errors = forecast_errors;
    model
}

#[test]
fn no_order_of_faults_makes_an_optional_copy_pass_the_limit() {
    for vary in EITHER_COPY {
        let optional_copies = |seed| {
            let mut dice = Dice(seed);
            let errors = [dice.between(0.6, 1.5), dice.between(0.93, 1.1)];
            let mut model = vary(misjudged(dice.between(1.7, 2.2), errors));
            model.hardness = 6.0;
            let mut world = World::new(&model, 1 + dice.below(2), seed);
            let _ = world.run(&faults::draw(&mut dice, 24, false));
            world.optional_copies
        };
        let tested = (0..60u64).into_par_iter().map(optional_copies).filter(|count| *count > 0).count();
        println!("{tested} jobs made optional copies under their limit");
        assert!(tested >= 15);
    }
}

#[test]
fn thefts_leave_room_for_the_loss_of_a_host_whenever_it_comes() {
    for vary in EITHER_COPY {
        let cases =
            [1.8, 1.9, 2.0].into_iter().flat_map(|limit| [4.0, 9.0, 14.0, 19.0].map(|start| (limit, start)));
        Vec::from_iter(cases).into_par_iter().for_each(|(limit, start)| {
            let mut model = vary(misjudged(limit, [0.8, 0.95]));
            model.hardness = 6.0;
            let report =
                World::new(&model, 1, 0).run(&[Fault { start, ..forever(Trouble::Destroy, 3) }]).unwrap();
            assert!(report.replication < limit, "{} for a loss at {start} s", report.replication);
        });
    }
}

#[test]
fn room_that_the_forecast_denied_is_found_and_used() {
    let model = misjudged(1.95, [1.6, 1.0]);
    let mut world = World::new(&model, 1, 0);
    let report = world.run(&[]).unwrap();
    assert!(moved_bytes(&report) > 0 && report.replication < 1.95 && report.limit_out_of_reach_at.is_none());
    for (_, late) in world.progress.iter().filter(|(_, progress)| progress.round >= 3) {
        assert!((late.expected_replication.unwrap() - report.replication).abs() < 0.02);
    }
}

#[test]
fn a_limit_that_is_out_of_reach_is_announced_and_costs_no_more_time() {
    let (model, mut free) = (misjudged(PARTED_REPLICATION - 0.2, [0.6, 1.0]), misjudged(2.0, [0.6, 1.0]));
    free.spec.max_replication = None;
    let mut world = World::new(&model, 1, 0);
    let (report, free) = (world.run(&[]).unwrap(), World::new(&free, 1, 0).run(&[]).unwrap());
    assert!(report.limit_out_of_reach_at.is_some() && world.progress.last().unwrap().1.is_limit_out_of_reach);
    assert!(report.seconds < 1.02 * free.seconds);
}

#[test]
fn progress_names_the_region_and_the_node_that_the_job_waits_for() {
    let model = misjudged(PARTED_REPLICATION + 0.01, [1.0; 2]);
    let mut world = World::new(&model, 1, 0);
    let report = world.run(&[]).unwrap();
    let last = report.timeline.iter().rfind(|span| span.task.stage == Stage::Match).unwrap();
    let (_, progress) = world.progress.iter().rfind(|(now, _)| *now < last.end - 5.0).unwrap();
    let wait = progress.waiting_for.clone().unwrap();
    assert_eq!((wait.stage, wait.regions, wait.nodes), (Stage::Match, vec![7], vec![last.node.clone()]));
}

#[test]
fn the_time_left_is_honest_after_a_loss() {
    [(1, 1.7), (1, 2.0), (4, 1.7), (4, 2.0)].into_par_iter().for_each(|(per_host, limit)| {
        let model = connected(24 * per_host as u32, Some(limit));
        let mut world = World::new(&model, per_host, 0);
        world.fault_round = 3;
        let report = world.run(&[forever(Trouble::Destroy, 5)]).unwrap();
        // Helpers are found as nodes fall idle, in the seconds after the loss.
        let after = report.faults[0].time + 3.0..0.97 * report.seconds;
        for (now, progress) in world.progress.iter().filter(|(now, _)| after.contains(now)) {
            let ratio = progress.seconds_left.unwrap() / (report.seconds - now);
            assert!(
                (1.0 / 1.5..1.5).contains(&ratio),
                "{ratio} at {now} s of {} s, {per_host}, {limit}",
                report.seconds
            );
        }
    });
}

#[test]
fn a_job_that_must_pass_its_limit_spends_only_a_little_more_and_says_so() {
    let mut model = connected(24, Some(PARTED_REPLICATION - 0.2));
    model.surprises.extend([1, 4, 7, 9, 12, 15].map(|region| (region, 6.0)));
    let report = World::new(&model, 1, 0).run(&[]).unwrap();
    assert!(
        moved_bytes(&report) > 0 && report.replication < PARTED_REPLICATION + 0.4,
        "{}",
        report.replication
    );
    assert!(report.warning.is_some_and(|warning| warning.contains("over the limit of 1.4")));
}

#[test]
fn an_overrun_that_shows_only_at_the_end_is_in_the_report() {
    let mut model = connected(6, None);
    model.spec.max_replication = Some(PARTED_REPLICATION - 0.01);
    let report = World::new(&model, 1, 0).run(&[]).unwrap();
    assert!(report.limit_out_of_reach_at.is_some() && report.warning.is_some());
}

#[test]
fn a_job_that_is_mostly_headers_is_never_warned_of_its_limit() {
    let model = connected(6, Some(PARTED_REPLICATION - 0.5)).with_points(4000);
    let mut world = World::new(&model, 1, 0);
    let report = world.run(&[]).unwrap();
    assert!(report.limit_out_of_reach_at.is_some() && report.warning.is_none());
    assert!(world.progress.iter().all(|(_, progress)| !progress.is_limit_out_of_reach));
}

#[test]
fn a_retry_that_must_pass_its_limit_buys_no_time() {
    let model = misjudged(2.0, [1.0; 2]);
    let mut world = World::new(&model, 1, 0);
    world.earlier_runs.insert(Kind::Points, model.spec.input_bytes());
    let report = world.run(&[]).unwrap();
    assert!(report.warning.is_some());
    assert_eq!(moved_bytes(&report), 0);
}

#[test]
fn the_allowance_of_a_job_that_must_pass_its_limit_is_not_renewed_for_each_coordinator() {
    let mut model = connected(24, Some(PARTED_REPLICATION - 0.4));
    model.surprises.extend([1, 4, 7, 9, 12, 15].map(|region| (region, 6.0)));
    let takeover = |turn| Fault { start: 30.0 * f64::from(turn), ..forever(Trouble::NewCoordinator, 0) };
    let report = World::lifelike(&model, 1, 0).run(&Vec::from_iter((1..10).map(takeover))).unwrap();
    assert!(report.replication < PARTED_REPLICATION + 0.4, "{}", report.replication);
}

/// Two regions on six nodes, so that four are idle from the start.
fn with_idle_nodes(parts: u32, limit: f64) -> Model {
    let mut model = Model::with_parts(0, 6, 12, 2, parts);
    (model.hardness, model.spec.max_replication) = (20.0, Some(limit));
    model
}

#[test]
fn the_long_lists_that_a_helper_will_send_back_count_before_any_is_written() {
    for vary in EITHER_COPY {
        let steals = |(k, limit): &(usize, f64)| {
            let report = World::new(&vary(with_idle_nodes(4, *limit)).with_k(*k), 1, 0).run(&[]).unwrap();
            assert!(
                report.replication < *limit,
                "{} for k = {k}, under a limit of {limit}",
                report.replication
            );
            moved_bytes(&report) > 0
        };
        let cases =
            Vec::from_iter([100, 400].into_iter().flat_map(|k| [4.5, 6.0, 40.0].map(|limit| (k, limit))));
        assert!(cases.into_par_iter().filter(steals).count() >= 2);
    }
}

#[test]
fn a_job_of_fixed_regions_steals_only_as_far_as_its_limit_allows() {
    for vary in EITHER_COPY {
        let steals = |(parts, limit): &(u32, f64)| {
            let mut model = vary(with_idle_nodes(*parts, *limit));
            model.spec.regions = Some(2);
            let report = World::new(&model, 1, 0).run(&[]).unwrap();
            assert!(report.replication < *limit, "{} under a limit of {limit}", report.replication);
            moved_bytes(&report) > 0
        };
        let cases =
            Vec::from_iter([2, 8].into_iter().flat_map(|parts| [2.0, 4.5].map(|limit| (parts, limit))));
        assert!(cases.into_par_iter().filter(steals).count() >= 2);
    }
}

#[test]
fn a_cut_link_costs_a_job_of_fixed_regions_no_more_than_making_one_again() {
    for vary in EITHER_COPY {
        let troubles = [Trouble::Deaf, Trouble::Mute, Trouble::OneLink];
        let cases = troubles.into_iter().flat_map(|trouble| (0..6).map(move |node| (trouble, node)));
        let replication = |(trouble, node)| {
            let mut model = vary(with_idle_nodes(8, 2.0));
            model.spec.regions = Some(2);
            let mut world = World::lifelike(&model, 1, 0);
            world.fault_round = 2;
            let report = world.run(&[forever(trouble, node)]).unwrap();
            assert!(report.replication < 2.0 * PARTED_REPLICATION, "{}", report.replication);
            // The loss of either region passes the limit, and time then comes first.
            replication_but_for_scouts(&report)
        };
        let most = Vec::from_iter(cases).into_par_iter().map(replication).reduce(|| 0.0, f64::max);
        assert!(most < 1.6 * PARTED_REPLICATION, "{most}");
    }
}

#[test]
fn fixed_regions_whose_plan_is_over_the_limit_do_not_wait_for_a_slow_node() {
    let cases = [(Model::clustered(5, 12), 1.2), (Model::with_parts(0, 5, 10, 12, 8), 1.58)];
    cases.into_par_iter().for_each(|(mut model, limit)| {
        (model.hardness, model.spec.regions, model.spec.max_replication) = (20.0, Some(12), Some(limit));
        let calm = World::lifelike(&model, 1, 0).run(&[]).unwrap();
        assert!(calm.replication > limit);
        for node in 0..5 {
            let mut world = World::lifelike(&model, 1, 0);
            world.fault_round = 1;
            let report = world.run(&[forever(Trouble::Slow, node)]).unwrap();
            assert!(report.seconds < 2.0 * calm.seconds, "{} s, not {} s", report.seconds, calm.seconds);
            assert!(report.replication < calm.replication + 0.6, "{}", report.replication);
        }
    });
}

#[test]
fn queries_get_helpers_only_if_the_limit_has_room_for_their_copies() {
    let run = |limit| {
        let mut model = with_idle_nodes(8, 2.0).with_direct_exchange().with_queries(6);
        (model.spec.regions, model.spec.max_replication) = (Some(2), limit);
        World::new(&model, 1, 0).run(&[]).unwrap()
    };
    let [tight, ample, free] = [Some(2.0), Some(100.0), None].map(run);
    assert!(moved_bytes(&ample) > 0 && ample.seconds == free.seconds);
    assert!(moved_bytes(&tight) == 0 && tight.replication < ample.replication);
}

#[test]
fn fixed_regions_warn_of_an_overrun_even_if_their_plan_was_itself_over_the_limit() {
    let run = |limit, faults: &[_]| {
        let mut model = with_idle_nodes(8, limit);
        model.spec.regions = Some(2);
        let mut world = World::lifelike(&model, 1, 0);
        world.fault_round = 2;
        world.run(faults).unwrap()
    };
    let reports = (0..6).map(|node| run(2.0, &[forever(Trouble::Deaf, node)]));
    let overruns = Vec::from_iter(reports.filter(|report| report.replication > 2.0));
    assert!(!overruns.is_empty());
    for report in overruns {
        assert!(report.forecast_replication < 2.0);
        assert!(report.limit_out_of_reach_at.is_some() && report.warning.is_some());
    }
    let chosen = run(0.5, &[]);
    assert!(chosen.forecast_replication > 0.5);
    assert!(chosen.limit_out_of_reach_at.is_some() && chosen.warning.is_some());
}
