//! The real schedule against a simulated cluster, with faults drawn from a seed.
//!
//! `KESTREL_SEEDS=17..18` replays one seed, and `KESTREL_SEEDS=0..10000` is the long run.

mod account;
mod chains;
mod faults;
mod hosts;
mod lifelike;
mod light;
mod limit;
mod machines;
mod model;
mod notice;
mod parts;
mod racks;
mod record;
mod recorded;
#[expect(dead_code, reason = "only the example `replay` prints all the figures")]
mod replay;
mod scouts;
mod setbacks;
mod teams;
mod waste;
mod world;

use std::panic::catch_unwind;

use kestrel_scheduler::Failure;
use kestrel_scheduler::metrics::{Ending, Report, Span};
use kestrel_task::{Class, Kind, Stage};
use rayon::prelude::*;

use crate::faults::{Fault, Trouble};
use crate::model::{Dice, Model};
use crate::world::World;

/// Even seeds have one fault at a time. Returns whether the job committed.
fn simulate(seed: u64) -> bool {
    let mut dice = Dice(seed);
    let per_host = 1 + dice.below(4);
    let hosts = match seed % 500 {
        0 | 1 => 1000 / per_host,
        2..10 => 20 + dice.below(60),
        _ => 3 + dice.below(10),
    };
    let nodes = hosts * per_host;
    let most = if nodes > 500 { 2 } else { 5 } * nodes;
    let model = Model::new(seed, nodes as u32, 1 + dice.below(most) as u32, 1 + dice.below(most) as u32);
    let is_one_at_a_time = seed.is_multiple_of(2);
    let faults = faults::draw(&mut dice, nodes, is_one_at_a_time);
    let ending = World::new(&model, per_host, seed).run(&faults);
    assert!(
        ending.is_ok() || !is_one_at_a_time,
        "{:?} on {hosts} hosts of {per_host} after {faults:?}",
        ending.err()
    );
    if let Err(failure) = &ending {
        println!("seed {seed}: {failure:?}");
    }
    ending.is_ok()
}

#[test]
fn random_faults_never_cause_a_wrong_commit_and_single_ones_never_prevent_a_commit() {
    check_seeds(simulate);
}

/// `simulate` returns whether its job committed, and panics if it broke a promise.
fn check_seeds(simulate: fn(u64) -> bool) {
    let range = std::env::var("KESTREL_SEEDS").unwrap_or("0..400".into());
    let (first, end) = range.split_once("..").expect("KESTREL_SEEDS is a range such as 0..400");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let run = |seed| catch_unwind(|| simulate(seed)).inspect_err(|_| println!("seed {seed} broke a promise"));
    let endings: Vec<_> = seeds.into_par_iter().map(|seed| (seed, run(seed).ok())).collect();
    let seeds_with =
        |ending| endings.iter().filter(|run| run.1 == ending).map(|run| run.0).collect::<Vec<_>>();
    println!(
        "{} committed; {} failed explicitly",
        seeds_with(Some(true)).len(),
        seeds_with(Some(false)).len()
    );
    assert_eq!(seeds_with(None), [0u64; 0], "these seeds broke a promise");
}

fn forever(trouble: Trouble, node: usize) -> Fault {
    Fault { trouble, node, start: 0.0, end: f64::INFINITY }
}

/// A job of about a minute on 32 nodes, with `faults` from the start of `round`.
fn long_job(round: u8, faults: &[Fault]) -> Result<Report, Failure> {
    let model = Model::new(0, 32, 800, 900);
    let mut world = World::new(&model, 1, 0);
    world.fault_round = round;
    let ending = world.run(faults);
    assert!(world.peak_bytes <= 12 * model.spec.input_bytes());
    ending
}

#[test]
fn a_seed_replays_exactly() {
    let faults = faults::draw(&mut Dice(3), 32, true);
    assert_eq!(long_job(1, &faults), long_job(1, &faults));
}

#[test]
fn an_undisturbed_job_redoes_nothing_moves_no_state_and_keeps_all_nodes_busy() {
    let report = long_job(0, &[]).unwrap();
    assert_eq!(report.tasks_redone, 0);
    assert!(
        report
            .kinds
            .iter()
            .all(|(kind, bytes)| kind.class() != Class::State || bytes.network_bytes == bytes.copied_bytes)
    );
    assert!(report.kinds[&Kind::Shard].network_bytes < report.kinds[&Kind::Shard].read_bytes / 8);
    assert!(report.straggler_ratio < 1.1, "{}", report.straggler_ratio);
}

#[test]
fn a_node_lost_in_round_three_costs_only_its_own_work_spread_over_many_nodes() {
    let (calm, report) = (long_job(0, &[]).unwrap(), long_job(3, &[forever(Trouble::Destroy, 5)]).unwrap());
    let lost_at = report.faults[0].time;
    let was_on_it = |task| report.timeline.iter().any(|span| span.task == task && span.node == "n5");
    let late = report.timeline.iter().filter(|span| span.start >= lost_at && span.task.stage == Stage::Home);
    let (tasks, mut nodes): (Vec<_>, Vec<_>) = late.map(|span| (span.task, &span.node)).unzip();
    nodes.sort();
    nodes.dedup();
    assert!(tasks.len() > 10 && tasks.iter().all(|task| was_on_it(*task)));
    assert!(
        nodes.len() * 4 >= tasks.len().min(31) * 3,
        "{} regions went to {} nodes",
        tasks.len(),
        nodes.len()
    );
    assert!(report.seconds < 1.1 * calm.seconds && report.cpu_seconds_redone < 0.05 * calm.cpu_seconds);
    assert_eq!(report.digest, calm.digest);
}

/// Eight regions on eight nodes, with lists so long that the results are over ten times the input.
fn long_lists() -> Model {
    let mut model = Model::new(0, 8, 24, 8);
    let results = model.truth.iter_mut().filter(|(id, _)| id.kind.class() == Class::Result);
    results.for_each(|(_, file)| file.bytes *= 24);
    model
}

#[test]
fn large_results_on_ample_disks_do_not_make_a_late_death_repeat_round_one() {
    let model = long_lists();
    let redone_without = |victim| {
        let mut world = World::new(&model, 1, 0);
        world.fault_round = 3;
        let (report, name) =
            (world.run(&[forever(Trouble::Destroy, victim)]).unwrap(), machines::name(victim));
        let was_on_it = |task| report.timeline.iter().any(|span| span.task == task && span.node == name);
        let late = report.timeline.iter().filter(|span| span.start >= report.faults[0].time);
        // Only the commit waits for the id check, so the loss may keep its last stage from reading its inputs. The
        // attempt that follows repeats nothing, provided that no other attempt at that task ever computed.
        let is_first_recheck = |span: &Span| {
            let mut others = report.timeline.iter().filter(|other| other.task == span.task && *other != span);
            span.task.stage == Stage::RecheckIds
                && others.all(|other| other.ending == Ending::Failed && other.cpu_seconds == 0.0)
        };
        let repeats = late.filter(|span| span.task.stage <= Stage::Home && !is_first_recheck(span));
        let redone: Vec<_> = repeats.map(|span| span.task).collect();
        assert!(redone.iter().all(|task| was_on_it(*task)), "without {name}: {redone:?}");
        redone.len()
    };
    // A node whose region has no open points leaves nothing to redo, so each node is lost in turn.
    assert!((0..8).map(redone_without).sum::<usize>() > 0);
}

#[test]
fn only_a_node_whose_disk_is_filling_gives_up_what_a_recovery_would_read() {
    let model = long_lists();
    let mut world = World::new(&model, 1, 0);
    world.machines.all[2].disk_bytes = Some(model.spec.input_bytes() / 8);
    world.run(&[]).unwrap();
    let has_points = |node: &usize| world.machines.all[*node].disk.keys().any(|id| id.kind == Kind::Points);
    assert_eq!(Vec::from_iter((0..8).filter(has_points)), [0, 1, 3, 4, 5, 6, 7]);
}

#[test]
fn a_slow_unhealthy_or_half_connected_node_is_worked_around() {
    let calm = long_job(0, &[]).unwrap();
    let endless = [Trouble::Slow, Trouble::WorkerHangs, Trouble::SlowDisk, Trouble::FullDisk];
    let troubles =
        endless.into_iter().chain([Trouble::Pause, Trouble::Deaf, Trouble::Mute, Trouble::OneLink]);
    let cases: Vec<_> = troubles.flat_map(|trouble| [0, 2, 3].map(|round| (trouble, round))).collect();
    cases.into_par_iter().for_each(|(trouble, round)| {
        let report = long_job(round, &[forever(trouble, 9)]).unwrap();
        println!("{trouble:?} from round {round}: {:.2} of the time", report.seconds / calm.seconds);
        assert!(report.seconds < 1.3 * calm.seconds, "{trouble:?} in round {round}: {:?}", report.faults);
    });
}

#[test]
fn a_brief_slowdown_restarts_a_region_only_if_the_limit_on_replication_leaves_room() {
    let homes_run = |limit| {
        let mut model = Model::new(0, 12, 96, 8);
        (model.spec.max_replication, model.hardness) = (Some(limit), 20.0);
        let calm = World::new(&model, 1, 0).run(&[]).unwrap();
        let home = calm.timeline.iter().find(|span| span.task.stage == Stage::Home).unwrap();
        let (start, node) = (home.start + 4.0, home.node[1..].parse().unwrap());
        let fault = Fault { trouble: Trouble::Slow, node, start, end: start + 5.0 };
        let report = World::new(&model, 1, 0).run(&[fault]).unwrap();
        report.timeline.iter().filter(|span| span.task.stage == Stage::Home).count()
    };
    assert_eq!([homes_run(2.0), homes_run(1.1)], [9, 8]);
}

#[test]
fn nodes_that_waited_for_a_silent_peer_are_not_taken_for_slow() {
    let model = Model::new(0, 8, 24, 96);
    for (trouble, end) in [(Trouble::Pause, 0.9), (Trouble::Destroy, f64::INFINITY)] {
        let mut world = World::new(&model, 1, 0);
        world.fault_round = 3;
        let report = world.run(&[Fault { end, ..forever(trouble, 7) }]).unwrap();
        assert!(report.faults.iter().all(|fault| fault.node.as_deref() == Some("n7")), "{:?}", report.faults);
    }
}

#[test]
fn a_new_coordinator_redoes_only_what_was_in_flight() {
    let report = long_job(1, &[Fault { start: 30.0, ..forever(Trouble::NewCoordinator, 0) }]).unwrap();
    let successes = report.timeline.iter().filter(|span| span.ending == Ending::Done).count();
    assert_eq!(successes as u64, long_job(0, &[]).unwrap().tasks_run);
}

#[test]
fn a_job_whose_input_is_gone_fails_and_names_the_shard() {
    let model = Model::new(0, 4, 8, 8);
    let mut world = World::new(&model, 1, 0);
    for machine in &mut world.machines.all {
        machine.disk.retain(|id, _| id.index != 6);
    }
    assert_eq!(world.run(&[]).err(), Some(Failure::ShardLost { index: 6 }));
}

#[test]
fn one_host_cannot_commit() {
    let model = Model::new(0, 4, 8, 8);
    let ending = World::new(&model, 4, 0).run(&[]);
    assert!(matches!(&ending, Err(Failure::Stuck(why)) if why.contains("two hosts")), "{:?}", ending.err());
}

#[test]
fn a_redone_task_that_writes_other_bytes_fails_the_job() {
    let model = Model::new(0, 4, 8, 8);
    let mut world = World::new(&model, 1, 0);
    (world.fault_round, world.machines.all[2].is_faulty) = (2, true);
    let ending = world.run(&[forever(Trouble::Kill, 2)]);
    assert!(matches!(&ending, Err(Failure::Unsound(why)) if why.contains("ran twice")), "{:?}", ending.err());
}

#[test]
fn a_node_that_waits_for_a_silent_peer_is_not_slow_for_finishing_second() {
    let blamed = |(parts, seed): (u32, u64)| {
        let (model, start) = (Model::with_parts(seed, 10, 20, 10, parts), Dice(seed).between(0.0, 3.0));
        let fault = Fault { trouble: Trouble::Mute, node: 6, start, end: start + 2.0 };
        let faults = World::new(&model, 1, seed).run(&[fault]).unwrap().faults;
        let healthy = faults.into_iter().filter(|fault| fault.node.as_deref() != Some("n6"));
        Vec::from_iter(healthy.filter(|fault| fault.what.contains("is slow")).map(|fault| (seed, fault)))
    };
    let cases = Vec::from_iter((0..40).flat_map(|seed| [(1, seed), (8, seed)]));
    assert_eq!(cases.into_par_iter().flat_map(blamed).collect::<Vec<_>>(), []);
}
