//! The check for repeated ids: what it costs, and that it names the id and its shards.

use kestrel_search::Points;
use kestrel_task::block_bytes;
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
    let mut job = Job::run_through(Stage::Route, deal(&points, SHARDS), spec(2, Some(2)));
    let stages = [(Stage::CheckIds, 1), (Stage::ResendIds, SHARDS), (Stage::RecheckIds, 1)];
    let mut tasks =
        stages.into_iter().flat_map(|(stage, count)| (0..count).map(move |index| TaskId { stage, index }));
    let outcome = tasks.try_for_each(|task| {
        let (_, files) = job.try_attempt(task, &[])?;
        job.disk.extend(files);
        Ok(())
    });
    (job, outcome)
}

fn bytes_per_id(job: &Job) -> f64 {
    let files =
        job.disk.iter().filter(|(id, _)| [Kind::Ids, Kind::IdCollisions, Kind::WholeIds].contains(&id.kind));
    let batches = files.flat_map(|(_, file)| &file.batches);
    batches.map(|(_, batch)| block_bytes(batch).unwrap().len()).sum::<usize>() as f64 / COUNT as f64
}

/// The first shard sends quotients, and the others fingerprints.
fn mixed(row: u64) -> u64 {
    if row.is_multiple_of(SHARDS.into()) { row } else { scattered(row) }
}

#[test]
fn distinct_ids_pass_for_few_bytes() {
    for (id_of, bytes_max) in
        [(scattered as fn(u64) -> u64, 1.4), (|row| row << 40, 1.4), (mixed, 1.4), (|row| row, 0.6)]
    {
        let (job, outcome) = check((0..COUNT).map(id_of).collect());
        outcome.unwrap();
        assert!(bytes_per_id(&job) < bytes_max);
    }
}

#[test]
fn a_repeated_id_is_named_with_its_shards() {
    for id_of in [scattered, mixed, |row| row, |row| u64::MAX - (row << 40)] {
        for (first, second) in
            [(0, 1), (0, 4), (4, 7), (1, 10), (39_998, 39_999), (7, 39_999), (12_345, 23_458)]
        {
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
