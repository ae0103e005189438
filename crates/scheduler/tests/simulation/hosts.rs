//! Hosts of several nodes: spreading regions over them, lending cores, and losing one.

use std::collections::BTreeSet;

use kestrel_scheduler::metrics::{Ending, Report};
use kestrel_task::{Kind, Stage};
use rayon::prelude::*;

use crate::faults::{Fault, Trouble};
use crate::forever;
use crate::machines::number;
use crate::model::{Dice, Model, PARTED_REPLICATION};
use crate::parts::{busy, connected, moved_bytes, print};
use crate::world::World;

fn run(model: &Model, per_host: usize, faults: &[Fault]) -> Report {
    let mut world = World::new(model, per_host, 0);
    world.fault_round = 3;
    let report = world.run(faults).unwrap();
    print(model, &format!("{per_host} to a host, {faults:?}"), &report);
    report
}

/// The host of each `index` that succeeded from `since` on.
fn indexing_hosts(report: &Report, per_host: usize, since: f64) -> Vec<usize> {
    let spans = report.timeline.iter().filter(|span| span.ending == Ending::Done && span.start >= since);
    spans.filter(|span| span.task.stage == Stage::Index).map(|span| number(&span.node) / per_host).collect()
}

#[test]
fn few_regions_are_spread_over_the_hosts_and_use_all_their_cores_without_a_copy() {
    let mut model = Model::with_parts(0, 24, 48, 8, 16);
    (model.hardness, model.spec.max_replication) = (120.0, Some(PARTED_REPLICATION + 0.01));
    let (alone, together) = rayon::join(|| run(&model, 1, &[]), || run(&model, 6, &[]));
    let mut hosts = indexing_hosts(&together, 6, 0.0);
    hosts.sort_unstable();
    assert_eq!(hosts, [0, 0, 1, 1, 2, 2, 3, 3]);
    assert_eq!((moved_bytes(&together), together.tasks_redone, &together.faults[..]), (0, 0, &[][..]));
    assert!(together.seconds < 0.45 * alone.seconds && busy(&model, &together) > 0.7);
}

#[test]
fn a_long_task_grows_when_its_neighbours_fall_idle() {
    let mut model = Model::new(0, 12, 24, 12);
    model.hardness = 20.0;
    model.surprises.insert(0, 2.0);
    let (alone, together) = rayon::join(|| run(&model, 1, &[]), || run(&model, 6, &[]));
    let first_home = |report: &Report| {
        let spans =
            report.timeline.iter().filter(|span| span.task.stage == Stage::Home && span.task.index == 0);
        spans.map(|span| span.end - span.start).fold(0.0, f64::max)
    };
    assert!(first_home(&together) < 0.8 * first_home(&alone));
}

#[test]
fn the_regions_of_a_lost_host_are_rebuilt_at_once_on_different_hosts() {
    for limit in [PARTED_REPLICATION + 0.12, 2.0] {
        let model = connected(72, Some(limit));
        let (calm, report) =
            rayon::join(|| run(&model, 4, &[]), || run(&model, 4, &[forever(Trouble::Destroy, 5)]));
        let hosts = indexing_hosts(&report, 4, report.faults[0].time);
        assert_eq!((hosts.len(), BTreeSet::from_iter(&hosts).len()), (4, 4));
        assert!(report.seconds < 1.33 * calm.seconds && report.replication < limit);
    }
}

#[test]
fn every_host_takes_as_many_copies_of_results_as_it_sends() {
    let mut model = Model::with_parts(0, 48, 130, 48, 16);
    (model.hardness, model.spec.max_replication) = (120.0, Some(PARTED_REPLICATION + 0.01));
    let mut world = World::new(&model, 4, 0);
    world.run(&[]).unwrap();
    let mut copies = [0; 12];
    for machine in &world.machines.all {
        copies[machine.host] += machine.disk.keys().filter(|file| file.kind == Kind::FinishRows).count();
    }
    assert_eq!(copies, [8; 12]);
}

/// The full load is 400 nodes, six to a host. `KESTREL_NODES=120 KESTREL_NODES_PER_HOST=1` tries another size.
#[test]
#[ignore = "only prints, and takes minutes"]
fn print_the_cost_of_a_lost_host_at_the_full_load() {
    let setting = |name, usual: u32| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (nodes, per_host) = (setting("KESTREL_NODES", 400), setting("KESTREL_NODES_PER_HOST", 6));
    let regions = setting("KESTREL_REGIONS", nodes);
    let cases = [(2.0, 0), (1.72, 1), (2.0, 1)];
    cases.into_par_iter().for_each(|(limit, losses)| {
        let mut model = Model::with_parts(2, nodes, 6 * nodes, regions, 16);
        (model.hardness, model.spec.max_replication) =
            (f64::from(setting("KESTREL_HARDNESS", 200)), Some(limit));
        let surprise = |region| Dice(u64::from(region) + 1000).between(0.9, 1.12).powi(2);
        model.surprises.extend((0..regions).map(|region| (region, surprise(region))));
        let mut world = World::new(&model, per_host as usize, 0);
        world.fault_round = 3;
        let report = world.run(&vec![forever(Trouble::Destroy, 17); losses]).unwrap();
        world.steps.sort_by(f64::total_cmp);
        let milliseconds =
            [0.5, 0.99, 0.999].map(|at| 1e3 * world.steps[(at * world.steps.len() as f64) as usize]);
        println!("50th, 99th and 99.9th percentile of a step: {milliseconds:.1?} ms");
        print(&model, &format!("limit {limit}, {losses} hosts lost"), &report);
    });
}

/// The plan keeps room for the loss of an even share of the regions.
#[test]
fn small_regions_are_spread_over_the_hosts_so_that_losing_any_costs_one_region() {
    let (model, per_host) = (Model::new(0, 48, 48, 12), 4);
    let homes = |report: &Report| {
        let spans = report.timeline.iter().filter(|span| span.ending == Ending::Done);
        let spans = spans.filter(|span| span.task.stage == Stage::Home);
        Vec::from_iter(spans.map(|span| number(&span.node) / per_host))
    };
    let hosts = homes(&run(&model, per_host, &[]));
    assert_eq!(BTreeSet::from_iter(&hosts).len(), 12, "{hosts:?}");
    for host in [1, 3, 7] {
        let loss = forever(Trouble::Destroy, host * per_host);
        assert!(homes(&run(&model, per_host, &[loss])).len() <= 13);
    }
}
