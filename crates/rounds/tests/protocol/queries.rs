//! A job of queries, whose shards answer their knots, and whose other queries travel whole or by sketch.

use kestrel_search::Points;
use kestrel_task::{Exchange, FileId, JobSpec, Kind, QuerySet, Scoring, Stage, TaskId};

use crate::job::{Job, deal, spec};
use crate::shapes::{Random, SHAPES, Shape};

/// Four in five of its queries are a bot, of which half are equal. The others lie as the points do.
pub fn job_with_a_bot(shape: Shape, dim: usize, parts: Option<u32>, exchange: Exchange) -> Job {
    let all = shape.points(&mut Random(7), 4000, dim);
    let (points, mut queries) = (all.select(&Vec::from_iter(0..3000)), Points::with_capacity(dim, 0));
    for row in 0..5000 {
        let mut vector = all.vector(if row % 5 == 0 { 3000 + row / 5 } else { 3000 }).to_vec();
        vector[0] *= 1.0 + (row % 2 * row) as f32 * 1e-9;
        queries.push(row as u64, &vector);
    }
    run(&points, &queries, JobSpec { parts, ..spec(7, Some(9)) }, exchange)
}

fn run(points: &Points, queries: &Points, spec: JobSpec, exchange: Exchange) -> Job {
    let (rows, scores) = (queries.len() as u64, Some(Scoring::KDistance));
    let spec = JobSpec { workers: 4, scores, queries: Some(QuerySet { rows, first_shard: 2 }), ..spec };
    let mut job = Job::run_through(Stage::Plan, [deal(points, 2), deal(queries, 2)].concat(), spec);
    job.choose(exchange);
    job.go_on_through(Stage::Scores);
    assert_eq!(job.outcomes.values().map(|output| output.rows).sum::<u64>(), rows);
    job
}

/// Some queries lie as the points do, some are of another shape, some equal points, and a few have more copies than k.
/// The two sets share their ids.
#[test]
fn sketches_give_the_rows_of_one_region_for_every_shape() {
    let (seeds, mut completed) = (6 * SHAPES.len(), 0);
    for seed in 0..seeds {
        let (shape, other) = (SHAPES[seed % SHAPES.len()], SHAPES[seed / 2 % SHAPES.len()]);
        let (dim, k) = ([24, 2, 5, 70, 1, 9, 3][seed % 7], [20, 1, 3, 90, 7][seed % 5]);
        let (regions, parts) = ([9, 2, 40][seed % 3], [None, Some(3)][seed / 3 % 2]);
        let mut random = Random(seed as u64);
        let (all, strangers) = (shape.points(&mut random, 1400, dim), other.points(&mut random, 100, dim));
        let (points, mut queries) = (all.select(&Vec::from_iter(0..1200)), Points::with_capacity(dim, 0));
        let repeated =
            (0..300).map(|row| if row % 3 == 0 { strangers.vector(0) } else { all.vector(1398 + row % 2) });
        let vectors =
            (1150..1400).map(|row| all.vector(row)).chain(strangers.coords.chunks(dim)).chain(repeated);
        vectors.zip(&points.ids).for_each(|(vector, &id)| queries.push(id, vector));

        let whole = run(&points, &queries, spec(k, Some(1)), Exchange::Direct);
        let sketched = run(&points, &queries, JobSpec { parts, ..spec(k, Some(regions)) }, Exchange::Sketch);
        assert_eq!(sketched.digest(), whole.digest(), "seed {seed}");
        completed += usize::from(sketched.bytes(Kind::Answers) > 0);
    }
    assert!(completed > seeds * 3 / 4, "{completed} of {seeds}");
}

#[test]
fn a_match_that_is_redone_from_its_survivors_keeps_the_same_sketches() {
    let job = job_with_a_bot(Shape::Noise, 6, Some(2), Exchange::Sketch);
    assert!(job.files(Kind::Matched).count() > 9);
    for (&file, matched) in job.files(Kind::Matched) {
        let written = job.attempt(TaskId { stage: Stage::Match, index: file.index }, &[Kind::Survivors]).1;
        assert!(written[&file] == *matched, "{file}");
    }
}

#[test]
fn a_shard_that_is_routed_again_writes_the_same_files_whichever_were_lost() {
    let (job, task) =
        (job_with_a_bot(Shape::Noise, 6, None, Exchange::Direct), TaskId { stage: Stage::Route, index: 2 });
    assert!(job.total(Stage::Route, |output| output.rows) >= 4000);
    for safe in [&[Kind::RepeatRows][..], &[Kind::RepeatScores], &[Kind::RepeatRows, Kind::RepeatScores]] {
        let written = job.attempt(task, safe).1;
        for kind in [Kind::Queries, Kind::QueryIds, Kind::RepeatRows, Kind::RepeatScores] {
            let file = FileId { kind, index: task.index };
            assert!(written.get(&file) == Some(&job.disk[&file]).filter(|_| !safe.contains(&kind)), "{file}");
        }
    }
}
