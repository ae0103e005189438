//! In one process each stage is told its own share of the memory, and on a cluster each attempt has its own number of
//! threads. No two stages may have to draw the same conclusion from either.

use kestrel_task::{Exchange, JobSpec, Kind, Scoring, Stage, TaskId};

use crate::job::{Job, deal, spec};
use crate::shapes::{Random, Shape};
use crate::{SHARDS, cloud_with_bot, run};

const AMPLE: u64 = 1 << 32;

#[test]
fn stages_that_are_told_of_different_memory_and_threads_write_the_same_bytes() {
    let sizes = [(1 << 10, 1), (AMPLE, 7), (1 << 20, 2)];
    for (exchange, segments) in [(Exchange::Sketch, 1), (Exchange::Sketch, 3), (Exchange::Direct, 2)] {
        let planned = || {
            let spec = JobSpec {
                max_replication: (exchange == Exchange::Sketch).then_some(2.0),
                segments: Some(segments),
                parts: Some(1),
                scores: Some(Scoring::Lof),
                ..spec(5, Some(4))
            };
            Job::run_through(Stage::Plan, deal(&cloud_with_bot(3000, 1e-4), SHARDS), spec)
        };
        let mut expected = planned();
        expected.go_on_through(Stage::Scores);
        assert!(expected.forecast().layout.exchange == exchange);
        for first in 0..sizes.len() {
            let mut job = planned();
            for (stage, &(memory, threads)) in
                expected.graph.stages().iter().zip(sizes.iter().cycle().skip(first))
            {
                job.set_memory(memory);
                let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
                pool.install(|| job.go_on_through(stage.stage));
            }
            assert_eq!(job.digest(), expected.digest());
            // These alone are cut into blocks by the memory, and their reader takes blocks of any size.
            for kind in expected.graph.kinds().filter(|&kind| kind != Kind::GroupParts) {
                assert!(job.files(kind).eq(expected.files(kind)), "{kind:?} differs");
            }
        }
    }
}

/// In noise, a sketch has more matches than a large call allows for.
#[test]
fn a_match_that_must_give_up_its_large_calls_writes_the_same_bytes() {
    let spec = JobSpec { max_replication: Some(2.0), segments: Some(1), parts: Some(1), ..spec(60, Some(3)) };
    let mut job =
        Job::run_through(Stage::Match, deal(&Shape::Noise.points(&mut Random(1), 4000, 24), SHARDS), spec);
    let task = TaskId { stage: Stage::Match, index: 0 };
    let expected = job.attempt(task, &[]).1;
    assert!(!expected.is_empty());
    for memory in [1 << 21, 1 << 23] {
        job.set_memory(memory);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        assert!(pool.install(|| job.attempt(task, &[]).1) == expected, "with {memory} bytes");
    }
}

#[test]
fn the_rows_are_the_same_whichever_of_sample_and_survey_expects_a_scan() {
    let (points, short) = (cloud_with_bot(300_000, 1.0), 2 << 20);
    let expected = run(&points, 1).digest();
    for (sampling, planning) in [(short, AMPLE), (AMPLE, short)] {
        let spec = JobSpec { worker_memory_bytes: sampling, sample_rows_max: Some(4096), ..spec(5, None) };
        let mut job = Job::run_through(Stage::Sample, deal(&points, SHARDS), spec);
        job.set_memory(planning);
        job.go_on_through(Stage::Survey);
        let has = |kind| job.files(kind).next().is_some();
        assert_eq!((has(Kind::ProbeSample), has(Kind::Probes)), (sampling == short, planning == short));
        job.go_on_through(Stage::Scores);
        assert_eq!(job.digest(), expected);
    }
}
