//! Hosts of five nodes, as at the full load, with the real limit on silence and fetches that take time.

use kestrel_scheduler::metrics::Report;
use kestrel_task::{Kind, Stage};
use rayon::prelude::*;

use crate::faults::{self, Fault, Trouble};
use crate::light::{replication_but_for_scouts, scouts_bytes};
use crate::machines::number;
use crate::model::{Dice, EITHER_COPY, Model, PARTED_REPLICATION};
use crate::parts::{connected, moved_bytes};
use crate::world::World;
use crate::{check_seeds, forever};

const PER_HOST: usize = 5;

/// Even seeds have one fault at a time. Returns whether the job committed.
fn simulate(seed: u64) -> bool {
    let mut dice = Dice(seed ^ 0x11fe);
    let nodes = PER_HOST * (3 + dice.below(4));
    let (shards, regions) = (1 + dice.below(2 * nodes) as u32, 1 + dice.below(nodes) as u32);
    let parts = [1, 1, 2, 4][dice.below(4)];
    let mut model = Model::with_parts(seed / 2, nodes as u32, shards, regions, parts);
    model.hardness = 3.0;
    model.spec.max_replication = [None, Some(2.0), Some(3.0)][dice.below(3)];
    let is_one_at_a_time = seed.is_multiple_of(2);
    let faults = faults::draw(&mut dice, nodes, is_one_at_a_time);
    let ending = World::lifelike(&model, PER_HOST, seed).run(&faults);
    assert!(ending.is_ok() || !is_one_at_a_time, "{:?} on {nodes} nodes after {faults:?}", ending.err());
    ending.is_ok()
}

#[test]
fn random_faults_on_hosts_of_five_nodes_break_no_promise() {
    check_seeds(simulate);
}

#[test]
fn a_host_with_a_cut_link_fails_no_job() {
    let troubles = [Trouble::Deaf, Trouble::Mute, Trouble::OneLink];
    let cases =
        Vec::from_iter(troubles.into_iter().flat_map(|trouble| (2..10).map(move |seed| (trouble, seed))));
    cases.into_par_iter().for_each(|(trouble, seed)| {
        let mut model = Model::with_parts(seed, 30, 60, 30, [1, 8][seed as usize % 2]);
        model.hardness = 40.0;
        let mut world = World::lifelike(&model, PER_HOST, seed);
        world.fault_round = (seed / 2 - 1) as u8;
        assert_eq!(world.run(&[forever(trouble, 3 * PER_HOST)]).err(), None, "{trouble:?}, seed {seed}");
    });
}

#[test]
fn a_host_that_no_other_can_reach_fails_no_job_of_long_tasks() {
    (0..48).into_par_iter().for_each(|seed| {
        let mut model = Model::with_parts(seed, 15, 15, 12, 1);
        model.hardness = 150.0;
        let mut world = World::lifelike(&model, PER_HOST, seed);
        world.fault_round = 1 + (seed % 3) as u8;
        assert_eq!(world.run(&[forever(Trouble::Mute, 0)]).err(), None, "seed {seed}");
    });
}

#[test]
fn the_sound_disks_of_a_host_are_used_if_the_results_have_nowhere_else_to_go() {
    (0..8).into_par_iter().for_each(|seed| {
        let model = Model::with_parts(seed, 10, 10, 10, 1);
        let faults = [5, 6, 7].map(|node| forever(Trouble::FullDisk, node));
        assert_eq!(World::lifelike(&model, PER_HOST, seed).run(&faults).err(), None, "seed {seed}");
    });
}

#[test]
fn a_full_host_of_many_nodes_fails_no_job() {
    (0..4).into_par_iter().for_each(|round| {
        let mut model = Model::with_parts(1, 84, 168, 42, 2);
        model.hardness = 4.0;
        let mut world = World::lifelike(&model, 21, 1);
        world.fault_round = round;
        let faults = Vec::from_iter((42..63).map(|node| forever(Trouble::FullDisk, node)));
        assert_eq!(world.run(&faults).err(), None, "from round {round}");
    });
}

/// When the first of each of a job's stages began.
fn stage_starts(model: &Model, report: &Report) -> Vec<(Stage, f64)> {
    let start = |stage| {
        let spans = report.timeline.iter().filter(|span| span.task.stage == stage);
        Some((stage, spans.map(|span| span.start).reduce(f64::min)?))
    };
    model.graph.stages().iter().filter(|spec| spec.round > 0).filter_map(|spec| start(spec.stage)).collect()
}

/// `KESTREL_NODES=400` tries the full load.
#[test]
fn a_host_that_is_lost_as_any_stage_fetches_costs_about_its_share() {
    let nodes = std::env::var("KESTREL_NODES").map_or(60, |nodes| nodes.parse().unwrap());
    let model = connected(nodes, Some(2.0));
    let run = |faults: &[Fault]| World::lifelike(&model, PER_HOST, 0).run(faults).unwrap();
    stage_starts(&model, &run(&[])).into_par_iter().for_each(|(stage, start)| {
        let report = run(&[Fault { start, ..forever(Trouble::Destroy, 17) }]);
        println!("{stage:?}: {:.3}", report.replication);
        assert!(report.replication < 2.0, "{} for a loss in {stage:?}", report.replication);
    });
}

/// Six hosts, and a limit that has room to lose two of them and for little else.
fn with_room_for_two_losses() -> Model {
    let mut model = connected(6, Some(2.3));
    model.hardness = 10.0;
    model
}

/// The most that the job comes to, if one node meets `first` as one of a few stages begins, and another `second`.
fn most_after(
    vary: fn(Model) -> Model,
    first: Trouble,
    second: Option<Trouble>,
    measure: fn(&Report) -> f64,
) -> f64 {
    let model = vary(with_room_for_two_losses());
    let run = |faults: &[Fault]| World::lifelike(&model, 1, 0).run(faults).unwrap();
    let mut starts = stage_starts(&model, &run(&[]));
    let struck = [Stage::Sketch, Stage::Complete, Stage::Resolve, Stage::Send, Stage::Join];
    starts.retain(|(stage, _)| struck.contains(stage));
    let replication = |(_, start): (Stage, f64)| {
        let second = second.map(|trouble| Fault { start: start + 3.0, ..forever(trouble, 4) });
        let first = Fault { start: start + 0.1, ..forever(first, 1) };
        measure(&run(&Vec::from_iter([first].into_iter().chain(second))))
    };
    starts.into_par_iter().map(replication).reduce(|| 0.0, f64::max)
}

#[test]
fn a_limit_with_room_for_two_losses_holds_when_the_nodes_are_only_half_dead() {
    use Trouble::{Destroy, FullDisk, Slow, WorkerHangs};
    for vary in EITHER_COPY {
        for (first, second) in [(FullDisk, WorkerHangs), (WorkerHangs, Destroy), (Slow, FullDisk)] {
            let most = most_after(vary, first, Some(second), |report| report.replication);
            assert!(most < 2.3, "{most} after {first:?} and {second:?}");
        }
    }
}

#[test]
fn the_helpers_of_a_recovery_leave_room_for_the_next_loss() {
    for vary in EITHER_COPY {
        for trouble in [Trouble::Destroy, Trouble::Kill] {
            let most = most_after(vary, trouble, None, |report| report.replication);
            assert!(most < 2.3 - PARTED_REPLICATION / 6.0, "{most} after {trouble:?}");
        }
    }
}

#[test]
fn no_state_is_copied_from_a_node_whose_worker_died_just_before_it() {
    for vary in EITHER_COPY {
        let most = most_after(vary, Trouble::Kill, None, replication_but_for_scouts);
        assert!(most < PARTED_REPLICATION * (1.0 + 1.0 / 6.0), "{most}");
    }
}

/// A known issue that no schedule can mend. Two thirds of the hosts lose all that they have fetched and written, so
/// even with no optional copy two thirds of the bytes so far cross the network again.
#[test]
#[should_panic(expected = "the losses took the job over its limit")]
fn several_lost_hosts_leave_a_job_under_its_limit() {
    let model = connected(30, Some(2.0));
    let run = |faults: &[Fault]| World::lifelike(&model, PER_HOST, 0).run(faults).unwrap();
    let (_, start) =
        stage_starts(&model, &run(&[])).into_iter().find(|(stage, _)| *stage == Stage::Complete).unwrap();
    let loss = |node| Fault { start, end: start + 20.0, ..forever(Trouble::PowerLoss, node) };
    let report = run(&[7, 12, 17, 22].map(loss));
    assert_eq!(moved_bytes(&report), scouts_bytes(&report), "state was copied that no scout needs");
    let needed = replication_but_for_scouts(&report);
    assert!(needed < 2.0, "the losses took the job over its limit: {needed}");
}

#[test]
fn small_regions_keep_what_they_have_fetched_when_a_node_dies() {
    let model = Model::clustered(20, 60);
    let calm = World::lifelike(&model, PER_HOST, 0).run(&[]).unwrap();
    let (_, start) =
        stage_starts(&model, &calm).into_iter().find(|(stage, _)| *stage == Stage::Home).unwrap();
    for trouble in [Trouble::Kill, Trouble::Destroy] {
        let report =
            World::lifelike(&model, PER_HOST, 0).run(&[Fault { start, ..forever(trouble, 7) }]).unwrap();
        let points = report.kinds[&Kind::Points];
        assert!(points.read_bytes <= points.written_bytes, "{trouble:?}: {points:?}");
    }
}

#[test]
fn a_task_leaves_its_state_only_if_the_limit_has_room_or_its_node_is_past_waiting_for() {
    let model = Model::clustered(10, 10);
    let calm = World::lifelike(&model, 1, 0).run(&[]).unwrap();
    let refine = calm.timeline.iter().find(|span| span.task.stage == Stage::Refine).unwrap();
    let (node, start) = (number(&refine.node), refine.start);
    let troubles = [Trouble::WorkerRestarts, Trouble::WorkerHangs, Trouble::FullDisk, Trouble::Slow];
    for (trouble, seconds) in troubles.into_iter().flat_map(|each| [(each, 6.0), (each, f64::INFINITY)]) {
        let fault = Fault { trouble, node, start, end: start + seconds };
        let report = World::lifelike(&model, 1, 0).run(&[fault]).unwrap();
        println!("{trouble:?} for {seconds} s: {:.3} in {:.0} s", report.replication, report.seconds);
        assert!(
            report.replication < 2.0,
            "{} for {fault:?}, and else {}",
            report.replication,
            calm.replication
        );
    }
}

#[test]
fn a_coordinator_that_is_lost_in_any_stage_costs_no_bytes() {
    [connected(20, Some(1.65)), Model::clustered(20, 20)].into_par_iter().for_each(|mut model| {
        model.hardness = 20.0;
        let run = |faults: &[Fault]| World::lifelike(&model, PER_HOST, 0).run(faults).unwrap();
        let calm = run(&[]);
        for (stage, start) in stage_starts(&model, &calm) {
            let report = run(&[Fault { start: start + 1.0, ..forever(Trouble::NewCoordinator, 0) }]);
            assert!(report.replication < calm.replication + 0.05, "{} in {stage:?}", report.replication);
        }
    });
}

#[test]
fn what_a_lost_host_had_spent_still_counts_under_the_next_coordinator() {
    let model = connected(20, Some(1.65));
    let run = |faults: &[Fault]| {
        let mut world = World::lifelike(&model, PER_HOST, 0);
        world.fault_round = 3;
        world.forgotten_stage = Some(Stage::Sketch).filter(|_| faults.len() > 1);
        world.run(faults).unwrap()
    };
    let loss = forever(Trouble::Destroy, 7);
    let (alone, both) =
        (run(&[loss]), run(&[loss, Fault { start: 5.0, ..forever(Trouble::NewCoordinator, 0) }]));
    let written = |report: &Report| report.kinds[&Kind::Support].written_bytes as f64;
    // Every `sketch` ran again for want of its receipt, so its first run must be counted from the history.
    assert!(written(&both) > 1.5 * written(&alone), "{} and {}", written(&both), written(&alone));
}

#[test]
fn spare_copies_keep_to_their_share_though_a_whole_stage_starts_at_once() {
    let shares = [10, 100].map(|regions| {
        let mut model = Model::clustered(10, regions);
        model.spec.max_replication = Some(2.2);
        let report = World::lifelike(&model, 2, 0).run(&[]).unwrap();
        let scratch = report.kinds.iter().filter(|(kind, _)| !kind.is_durable());
        scratch.map(|(_, each)| each.copied_bytes).sum::<u64>() as f64 / report.input_bytes as f64
    });
    assert!(shares[1] > 0.0 && shares.iter().all(|share| *share <= 0.05), "{shares:?}");
}

#[test]
fn a_second_lost_host_costs_about_its_share_too() {
    let model = connected(40, Some(2.0));
    let run = |faults: &[Fault]| World::lifelike(&model, PER_HOST, 0).run(faults).unwrap();
    let calm = run(&[]);
    let (_, start) =
        stage_starts(&model, &calm).into_iter().find(|(stage, _)| *stage == Stage::Index).unwrap();
    let first = Fault { start, ..forever(Trouble::Destroy, 17) };
    let once = run(&[first]);
    // Late enough for the shards to have been repaired.
    let twice = run(&[first, Fault { start: first.start + 20.0, ..forever(Trouble::Destroy, 33) }]);
    let share = calm.replication / 7.0;
    assert!(twice.replication < once.replication + 1.5 * share, "{}", twice.replication);
    println!("{:.3}, {:.3} and {:.3}", calm.replication, once.replication, twice.replication);
}
