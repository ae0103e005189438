//! The plans that only a cluster gets: tapered, short of memory, or drawn from shards of any size.
//!
//! `KESTREL_EXAMPLES=1000` searches for longer.

use kestrel_search::Points;
use kestrel_task::{JobSpec, Kind, Scoring, Stage};

use crate::job::{Job, spec};
use crate::shapes::{Random, SHAPES, Shape};

fn pick<T: Copy>(random: &mut Random, choices: &[T]) -> T {
    choices[random.below(choices.len())]
}

/// Batches of any shapes and sizes, single points among them.
fn shards(random: &mut Random) -> Vec<Points> {
    let (dim, shapes) = (pick(random, &[1, 2, 3, 8, 24]), [0; 3].map(|_| pick(random, &SHAPES)));
    let sizes = pick(random, &[&[1, 1, 2, 30][..], &[1, 1, 1, 20_000], &[1, 40, 3000, 9000], &[8000]]);
    let mut ids = (0u64..).map(|row| row.wrapping_mul(0x9E37_79B9_7F4A_7C15));
    let shard = |_| {
        let (shape, rows) = (pick(random, &shapes), pick(random, sizes));
        // Distances beyond the range of a float32 are searched by brute force.
        let rows = if matches!(shape, Shape::NearMaximum) { rows.min(300) } else { rows };
        Points { ids: ids.by_ref().take(rows).collect(), ..shape.points(random, rows, dim) }
    };
    (0..9).map(shard).collect()
}

fn check(seed: u64) {
    let random = &mut Random(seed);
    let shards = shards(random);
    // A lof is refused if float32 cannot hold it, and it can be 1e10 times a distance.
    let is_huge = |shard: &Points| {
        (0..shard.ids.len()).flat_map(|row| shard.vector(row)).any(|value| value.abs() > 1e27)
    };
    let cluster = JobSpec {
        workers: pick(random, &[1, 2, 3, 8, 1000]),
        worker_memory_bytes: pick(random, &[4 << 20, 32 << 20, 1 << 32]),
        max_replication: pick(random, &[None, Some(1.0), Some(2.0)]),
        deadline_seconds: pick(random, &[None, None, Some(0.001)]),
        parts: pick(random, &[None, None, Some(4)]),
        scores: pick(random, &[None, Some(Scoring::Combined), Some(Scoring::Lof)]),
        ..spec(pick(random, &[1, 5, 20, 70]), pick(random, &[None, None, None, Some(40)]))
    };
    let whole = Job::run(shards.clone(), spec(cluster.k, Some(1)));
    let job =
        std::panic::catch_unwind(|| Job::run(shards.clone(), cluster.clone())).unwrap_or_else(|panic| {
            let is_refusal = panic.downcast_ref::<String>().is_some_and(|why| why.contains("float32"));
            assert!(
                is_refusal && cluster.scores == Some(Scoring::Lof) && shards.iter().any(is_huge),
                "seed {seed}"
            );
            Job::run(shards, JobSpec { scores: Some(Scoring::Combined), ..cluster })
        });
    assert_eq!(job.digest(), whole.digest(), "seed {seed}");
    for &task in job.outcomes.keys().filter(|task| task.stage == Stage::Home) {
        let stored = [Kind::HomeRows, Kind::Settled];
        let mut redone =
            job.attempt(task, &stored).1.into_iter().filter(|(id, _)| !stored.contains(&id.kind));
        assert!(redone.all(|(id, file)| job.disk.get(&id) == Some(&file)), "seed {seed}: {task} differs");
    }
}

#[test]
fn any_cluster_gets_the_answer_of_one_region() {
    let count = std::env::var("KESTREL_EXAMPLES").map_or(30, |count| count.parse().unwrap());
    (0..count).for_each(check);
}
