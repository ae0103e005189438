//! Racks, copysets and the third copy. Each commit is also checked against the world's redundancy.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_scheduler::Redundancy;
use kestrel_task::{FileId, Kind, Stage};
use rayon::prelude::*;

use crate::faults::Trouble;
use crate::forever;
use crate::machines::number;
use crate::model::Model;
use crate::parts::connected;
use crate::world::World;

const RACK_HOSTS: usize = 4;

/// Four racks, and copysets with one host of each.
fn racked(model: &Model, copies: usize) -> World<'_> {
    let mut world = World::in_racks(model, 1, RACK_HOSTS, 0);
    world.redundancy = Redundancy { copies, racks: 2 };
    world
}

#[test]
fn every_durable_file_lies_in_as_many_racks_as_it_has_copies_and_in_one_copyset() {
    let model = Model::new(0, 16, 32, 32);
    for copies in [2, 3] {
        let mut world = racked(&model, copies);
        world.run(&[]).unwrap();
        let mut holders = BTreeMap::<FileId, Vec<usize>>::new();
        for machine in &world.machines.all {
            let durable = machine.disk.keys().filter(|id| id.kind.is_durable() && id.kind != Kind::Shard);
            durable.for_each(|id| holders.entry(*id).or_default().push(machine.host));
        }
        assert!(holders.keys().any(|id| id.kind == Kind::Plan));
        for (id, hosts) in holders {
            let racks = BTreeSet::from_iter(hosts.iter().map(|host| host / RACK_HOSTS));
            let copysets = BTreeSet::from_iter(hosts.iter().map(|host| host % RACK_HOSTS));
            assert_eq!((racks.len(), copysets.len()), (copies, 1), "{id} is on {hosts:?}");
        }
    }
}

#[test]
fn no_node_takes_the_results_of_its_whole_copyset_and_one_that_is_kept_from_tasks_takes_none() {
    let mut model = connected(15, None);
    model.hardness = 10.0;
    model.surprises.extend((4..15).map(|region| (region, f64::from(20 + region))));
    let mut world = racked(&model, 2);
    world.machines.is_lifelike = true;
    world.machines.all[1].has_no_worker = true;
    world.run(&[]).unwrap();
    let mut senders = BTreeMap::<usize, BTreeSet<&String>>::new();
    for receipt in world.machines.all.iter().flat_map(|machine| &machine.receipts) {
        for file in receipt.written.iter().filter(|file| file.kind == Kind::FinishRows) {
            senders.entry(number(file.mirror.as_ref().unwrap())).or_default().insert(&receipt.node);
        }
    }
    assert!(senders.values().all(|senders| senders.len() <= 2), "{senders:?}");
    assert!(senders.len() >= 8 && !senders.contains_key(&1), "{senders:?}");
}

#[test]
fn a_job_commits_whichever_rack_is_destroyed_in_whichever_round() {
    let model = Model::new(0, 16, 32, 32);
    (0..20usize).into_par_iter().for_each(|case| {
        let (rack, mut world) = (case % 4, racked(&model, 2 + case % 2));
        world.fault_round = (case / 4) as u8;
        let hosts = rack * RACK_HOSTS..(rack + 1) * RACK_HOSTS;
        world.run(&Vec::from_iter(hosts.map(|host| forever(Trouble::Destroy, host)))).unwrap();
    });
}

#[test]
fn a_job_does_not_commit_in_the_one_rack_that_is_left() {
    let model = Model::new(0, 8, 16, 16);
    let losses = Vec::from_iter((0..RACK_HOSTS).map(|host| forever(Trouble::Destroy, host)));
    let failure = format!("{:?}", racked(&model, 2).run(&losses).unwrap_err());
    assert!(failure.contains("results need two hosts in two racks"), "{failure}");
}

#[test]
fn few_regions_are_dealt_evenly_to_the_racks_and_helpers_leave_room_for_the_loss_of_one() {
    for mut model in [Model::with_parts(0, 16, 32, 4, 8), Model::clustered(16, 4)] {
        (model.hardness, model.spec.max_replication) = (20.0, Some(2.2));
        let calm = racked(&model, 2).run(&[]).unwrap();
        let owners =
            calm.timeline.iter().filter(|span| matches!(span.task.stage, Stage::Home | Stage::Index));
        assert_eq!(BTreeSet::from_iter(owners.map(|span| number(&span.node) / RACK_HOSTS)).len(), 4);
    }
    let mut model = connected(16, Some(2.1));
    model.surprises.extend([(5, 4.0), (9, 4.0), (14, 4.0)]);
    let mut world = racked(&model, 2);
    world.fault_round = 4;
    let report =
        world.run(&Vec::from_iter((0..RACK_HOSTS).map(|host| forever(Trouble::Destroy, host)))).unwrap();
    assert!(report.replication < 2.1, "{}", report.replication);
}
