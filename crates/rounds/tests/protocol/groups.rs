//! The second pass in groups. A sender's points may be measured by several tasks, and are completed together.

use std::collections::BTreeSet;

use kestrel_search::Points;
use kestrel_task::messages::Requests;
use kestrel_task::{Exchange, JobSpec, Kind, Scoring, Stage};
use rayon::prelude::*;

use crate::job::{Job, deal, decode, spec};
use crate::scouts::assert_leads_change_nothing;
use crate::shapes::{Random, SHAPES, Shape};
use crate::ties::lattice;
use crate::{DIM, SHARDS, cloud_with_bot, redo_every_task, run, run_by, run_in_segments};

/// Every message of the second pass is one that a scheduler would have waited for.
fn assert_only_awaited_tasks_write(job: &Job) {
    let first_pass = job.files(Kind::Support);
    let blocks = first_pass.flat_map(|(id, file)| file.batches.iter().map(|block| (id.index, block.0)));
    let blocks = BTreeSet::from_iter(blocks);
    for kind in [Kind::Survivors, Kind::Refinements] {
        let those = job.graph.dependencies(kind).unwrap();
        for (id, file) in job.files(kind) {
            let is_awaited = |key| those.allows([id.index, key], |from, to| blocks.contains(&(from, to)));
            assert!(file.batches.iter().all(|block| is_awaited(block.0)), "{id}");
        }
    }
}

/// The most groups that one region's request of another is about.
fn groups_in_one_request(job: &Job) -> usize {
    let blocks = job.files(Kind::Requests).flat_map(|(_, file)| &file.batches);
    blocks.map(|(_, batch)| decode::<Requests>(batch).0.len()).max().unwrap_or(0)
}

#[test]
fn groups_give_the_lists_of_one_region_on_any_shape() {
    SHAPES.into_par_iter().enumerate().for_each(|(seed, shape)| {
        let points = shape.points(&mut Random(seed as u64), 2000, DIM);
        // Thirteen parts do not divide evenly.
        let job = run_by(Exchange::Sketch, &points, 7, [8, 13, 16][seed % 3]);
        assert_eq!(job.graph.tasks(Stage::Measure), 7 * [2, 3, 4][seed % 3]);
        assert_eq!(job.digest(), run(&points, 1).digest(), "{shape:?}");
        assert_only_awaited_tasks_write(&job);
    });
}

/// A lattice in many dimensions, so that a border has several blocks of points, and most lists end in a tie.
/// One vector in nine has copies, and some have more than a list holds.
#[test]
fn a_sender_that_spans_groups_keeps_its_ties_and_duplicates() {
    let (dim, random) = (12, &mut Random(1));
    let mut points = Points::with_capacity(dim, 0);
    for row in 0..70_000 {
        let vector = Vec::from_iter((0..dim).map(|_| 3.0 * random.below(4) as f32));
        for _ in 0..if row % 9 == 0 { 1 + random.below(8) } else { 1 } {
            points.push(xxhash_rust::xxh3::xxh3_64(&points.len().to_le_bytes()), &vector);
        }
    }
    let (digest, job) = (run(&points, 1).digest(), run_by(Exchange::Sketch, &points, 2, 8));
    assert_eq!((job.digest(), groups_in_one_request(&job)), (digest, 2));
    assert!(job.bytes(Kind::TieBreaks) > 0);
    assert_only_awaited_tasks_write(&job);
}

#[test]
fn a_sender_that_spans_groups_may_hold_a_group_that_everyone_lists() {
    let mut points = Shape::Noise.points(&mut Random(5), 90_000, 16);
    points.coords[..4000 * 16].iter_mut().for_each(|x| *x *= 1e-3);
    let job = run_by(Exchange::Sketch, &points, 2, 8);
    assert_eq!((job.digest(), groups_in_one_request(&job)), (run(&points, 1).digest(), 2));
}

#[test]
fn a_group_that_is_redone_or_scouted_writes_the_same_bytes() {
    let mut job = run_by(Exchange::Sketch, &cloud_with_bot(3000, 1e-4), 6, 12);
    let groups = BTreeSet::from_iter(job.files(Kind::Estimates).map(|(id, _)| id.index % 3));
    assert_eq!(groups.len(), 3);
    redo_every_task(&job);
    assert_leads_change_nothing(&mut job, "three groups");
}

/// Lattices with copies, whose lists end in ties, and one whose distances differ only beyond a float32.
#[test]
fn a_large_job_with_room_answers_exactly_and_asks_about_no_tie() {
    [(1, 0.0), (2, 0.0), (3, 1e-4), (4, 0.0)].into_par_iter().for_each(|(dim, faint)| {
        let random = &mut Random(dim as u64);
        let (flat, mut points) = (lattice(random, dim, 3), Points::with_capacity(dim + 1, 0));
        for (row, &id) in flat.ids.iter().enumerate() {
            points.push(id, &[flat.vector(row), &[random.below(8) as f32 * faint]].concat());
        }
        let run_under = |limit| {
            let (segments, parts, scores) = (Some(1), Some(8), Some(Scoring::Combined));
            let spec = JobSpec { max_replication: Some(limit), segments, parts, scores, ..spec(5, Some(32)) };
            Job::run(deal(&points, SHARDS), spec)
        };
        let [rounded, exact] = [1.0, 1000.0].map(run_under);
        assert!(rounded.bytes(Kind::TieBreaks) > 0 && exact.graph.get(Stage::Merge).is_none());
        assert_eq!(exact.digest(), run(&points, 1).digest(), "{dim} dimensions");
        assert!(exact.files(Kind::FinishScores).count() > 0);
        assert!(exact.files(Kind::FinishScores).eq(rounded.files(Kind::FinishScores)));
        redo_every_task(&exact);
    });
}

#[test]
fn a_region_of_several_segments_has_one_group_for_each() {
    let points = cloud_with_bot(3000, 1e-4);
    let job = run_in_segments(Exchange::Sketch, &points, 4, (3, 8));
    assert_eq!((job.graph.tasks(Stage::Measure), job.digest()), (12, run(&points, 1).digest()));
}
