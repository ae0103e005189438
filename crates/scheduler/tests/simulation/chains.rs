//! Many nodes with several shards each, whose tasks are sent in chains.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_task::{Kind, Stage};
use rayon::prelude::*;

use crate::faults::{Fault, Trouble};
use crate::machines::{Machine, number};
use crate::model::Model;
use crate::world::World;

const NODES: u32 = 112;
const SHARDS: u32 = 730;

#[test]
fn a_stage_of_shards_takes_about_one_call_for_each_node_and_moves_few_shards() {
    let model = Model::new(0, NODES, SHARDS, 8);
    let mut world = World::lifelike(&model, 1, 0);
    let report = world.run(&[]).unwrap();
    assert_eq!((report.tasks_redone, report.faults.len()), (0, 0));
    assert!(report.kinds[&Kind::Shard].network_bytes < report.kinds[&Kind::Shard].read_bytes / 20);
    for stage in [Stage::Sample, Stage::Probe, Stage::Scan, Stage::Route] {
        let calls = BTreeSet::from_iter(world.calls.values().filter(|call| call.0 == stage)).len();
        assert!(calls < 3 * NODES as usize / 2, "{stage:?} took {calls} calls");
    }
}

#[test]
fn one_node_runs_all_the_single_tasks_of_the_plan_and_no_scan_waits_behind_its_draft() {
    let model = Model::with_parts(0, 48, 300, 8, 8);
    let report = World::lifelike(&model, 1, 0).run(&[]).unwrap();
    let spans = |stage| report.timeline.iter().filter(move |span| span.task.stage == stage);
    let [survey, limit, draft, plan] =
        [Stage::Survey, Stage::Limit, Stage::Draft, Stage::Plan].map(|stage| spans(stage).next().unwrap());
    assert_eq!([&limit.node, &draft.node, &plan.node], [&survey.node; 3]);
    assert!(spans(Stage::Scan).any(|scan| scan.start < draft.end));
    assert!(spans(Stage::Scan).all(|scan| scan.node != draft.node || scan.start >= draft.end));
}

#[test]
fn no_fault_of_the_node_that_drafts_changes_the_result_or_is_waited_out() {
    let model = Model::with_parts(0, 32, 64, 4, 8);
    let calm = World::lifelike(&model, 1, 0).run(&[]).unwrap();
    Trouble::ALL.into_par_iter().for_each(|trouble| {
        let mut has_struck = false;
        let ending = World::lifelike(&model, 1, 0).run_with(|world| {
            let drafts = |machine: &Machine| {
                machine.running.iter().any(|task| task.assignment.task.stage == Stage::Draft)
            };
            if let Some(node) = world.machines.all.iter().position(drafts).filter(|_| !has_struck) {
                world.switch(Fault { trouble, node, start: 0.0, end: f64::INFINITY }, true);
                has_struck = true;
            }
        });
        let report = ending.unwrap_or_else(|failure| panic!("{trouble:?}: {failure:?}"));
        assert!(has_struck && report.digest == calm.digest, "{trouble:?}");
        assert!(report.seconds < calm.seconds + 20.0, "{trouble:?}: {} s", report.seconds);
    });
}

#[test]
fn no_fault_in_the_middle_of_a_chain_changes_the_result_or_is_waited_out() {
    let model = Model::new(0, NODES, SHARDS, 8);
    let calm = World::lifelike(&model, 1, 0).run(&[]).unwrap();
    let cases = [Stage::Sample, Stage::Route].map(|stage| Trouble::ALL.map(|trouble| (stage, trouble)));
    cases.concat().into_par_iter().for_each(|(stage, trouble)| {
        let mut fault = Some(Fault { trouble, node: 5, start: 0.0, end: f64::INFINITY });
        let ending = World::lifelike(&model, 1, 0).run_with(|world| {
            let is_midway = world.machines.all[5].unsent.iter().any(|receipt| receipt.task.stage == stage);
            fault.take_if(|_| is_midway).into_iter().for_each(|fault| world.switch(fault, true));
        });
        let report = ending.unwrap_or_else(|failure| panic!("{trouble:?} in {stage:?}: {failure:?}"));
        assert!(fault.is_none() && report.digest == calm.digest, "{trouble:?} in {stage:?}");
        assert!(report.seconds < calm.seconds + 20.0, "{trouble:?} in {stage:?}: {} s", report.seconds);
    });
}

#[test]
fn the_nodes_that_routed_slowest_get_no_region_and_the_fastest_gets_the_longest_search() {
    let model = Model::with_parts(0, 36, 216, 34, 8);
    let mut world = World::lifelike(&model, 1, 0);
    for (node, machine) in world.machines.all.iter_mut().enumerate() {
        machine.extra_time = match node {
            3 | 7 => 0.5,
            20 => -0.5,
            _ => [-0.2, 0.1][node % 2],
        };
    }
    let report = world.run(&[]).unwrap();
    let indexings = report.timeline.iter().filter(|span| span.task.stage == Stage::Index);
    let regions = BTreeMap::from_iter(indexings.map(|span| (number(&span.node), span.task.index as usize)));
    assert_eq!(Vec::from_iter((0..36).filter(|node| !regions.contains_key(node))), [3, 7]);
    let seconds = &report.plan.as_ref().unwrap().region_seconds;
    assert!(seconds.iter().all(|other| *other <= seconds[regions[&20]]));
}
