//! The check for repeated ids: what it costs, and that it names the id and its shards.

use kestrel_search::Points;
use kestrel_task::columns::block_bytes;
use kestrel_task::{Kind, Stage, TaskError, TaskId};

use crate::job::{Job, deal, spec};

const COUNT: u64 = 40_000;
const SHARDS: u32 = 4;

fn scattered(row: u64) -> u64 {
    let mixed = row.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9)
}

/// Routes points with these ids, and then checks them.
fn check(ids: Vec<u64>) -> (Job, Result<(), TaskError>) {
    let points = Points { dim: 1, coords: (0..ids.len()).map(|row| row as f32).collect(), ids };
    let job = Job::run_through(Stage::Route, deal(&points, SHARDS), spec(1, Some(1)));
    let outcome = job.try_attempt(TaskId { stage: Stage::CheckIds, index: 0 }, &[]).map(drop);
    (job, outcome)
}

fn bytes_per_id(job: &Job) -> f64 {
    let files = job.disk.iter().filter(|(id, _)| id.kind == Kind::Ids);
    let batches = files.flat_map(|(_, file)| &file.batches);
    batches.map(|(_, batch)| block_bytes(batch).unwrap().len()).sum::<usize>() as f64 / COUNT as f64
}

#[test]
fn distinct_ids_pass_for_few_bytes() {
    for (id_of, bytes_max) in [(scattered as fn(u64) -> u64, 6.6), (|row| row, 0.6)] {
        let (job, outcome) = check((0..COUNT).map(id_of).collect());
        outcome.unwrap();
        assert!(bytes_per_id(&job) < bytes_max);
    }
}

#[test]
fn a_repeated_id_is_named_with_its_shards() {
    for id_of in [scattered, |row| row, |row| u64::MAX - (row << 40)] {
        for (first, second) in [(0, 1), (0, 4), (39_998, 39_999), (7, 39_999), (12_345, 23_458)] {
            let mut ids: Vec<u64> = (0..COUNT).map(id_of).collect();
            ids[second as usize] = id_of(first.into());
            let Err(TaskError::RepeatedId { id, shards }) = check(ids).1 else { panic!("it was missed") };
            assert_eq!((id, shards), (id_of(first.into()), [first % SHARDS, second % SHARDS]));
        }
    }
}

#[test]
fn ids_that_are_all_equal_fail() {
    assert!(matches!(check(vec![9; 1000]).1, Err(TaskError::RepeatedId { id: 9, shards: [0, 0] })));
}
