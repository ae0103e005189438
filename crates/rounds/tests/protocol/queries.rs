//! A job of queries, whose shards answer their knots.

use kestrel_search::Points;
use kestrel_task::{FileId, JobSpec, Kind, QuerySet, Scoring, Stage, TaskId};

use crate::job::{Job, deal, spec};
use crate::shapes::{Random, Shape};

/// Four in five of its queries are a bot, of which half are equal. The others lie as the points do.
pub fn job_with_a_bot(shape: Shape, dim: usize, parts: Option<u32>) -> Job {
    let all = shape.points(&mut Random(7), 4000, dim);
    let (points, mut queries) = (all.select(&Vec::from_iter(0..3000)), Points::with_capacity(dim, 0));
    for row in 0..5000 {
        let mut vector = all.vector(if row % 5 == 0 { 3000 + row / 5 } else { 3000 }).to_vec();
        vector[0] *= 1.0 + (row % 2 * row) as f32 * 1e-9;
        queries.push(row as u64, &vector);
    }
    let (scores, set) = (Some(Scoring::KDistance), Some(QuerySet { rows: 5000, first_shard: 2 }));
    let spec = JobSpec { workers: 4, parts, scores, queries: set, ..spec(7, Some(9)) };
    Job::run([deal(&points, 2), deal(&queries, 2)].concat(), spec)
}

#[test]
fn a_shard_that_is_routed_again_writes_the_same_files_whichever_were_lost() {
    let (job, task) = (job_with_a_bot(Shape::Noise, 6, None), TaskId { stage: Stage::Route, index: 2 });
    assert!(job.total(Stage::Route, |output| output.rows) >= 4000);
    for safe in [&[Kind::RepeatRows][..], &[Kind::RepeatScores], &[Kind::RepeatRows, Kind::RepeatScores]] {
        let written = job.attempt(task, safe).1;
        for kind in [Kind::Queries, Kind::QueryIds, Kind::RepeatRows, Kind::RepeatScores] {
            let file = FileId { kind, index: task.index };
            assert!(written.get(&file) == Some(&job.disk[&file]).filter(|_| !safe.contains(&kind)), "{file}");
        }
    }
}
