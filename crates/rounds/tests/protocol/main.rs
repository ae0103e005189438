//! What the cluster relies on and a comparison of final answers cannot show: that a redone task writes the
//! same bytes, and that what tasks send stays bounded beside a bot.

mod any_rule;
mod clusters;
mod groups;
mod ids;
mod job;
mod kernels;
mod queries;
mod scouts;
#[path = "../../../search/tests/shapes/mod.rs"]
mod shapes;
mod shares;
mod ties;

use kestrel_search::Points;
use kestrel_task::messages::{Answers, ExactDistances, Outgoing, RemotePoints};
use kestrel_task::{DuplicatePart, Exchange, FileId, JobSpec, Kind, Scoring, Stage, TaskId};

use job::{Job, deal, spec};

const DIM: usize = 4;
const SHARDS: u32 = 3;

fn run(points: &Points, regions: u32) -> Job {
    run_by(Exchange::Sketch, points, regions, 1)
}

fn run_by(exchange: Exchange, points: &Points, regions: u32, parts: u32) -> Job {
    run_in_segments(exchange, points, regions, (1, parts))
}

fn run_in_segments(exchange: Exchange, points: &Points, regions: u32, (segments, parts): (u32, u32)) -> Job {
    let max_replication = (exchange == Exchange::Sketch).then_some(2.0);
    // Hosts of very different speeds make many borders leave their cheapest rules.
    let pace = Some(kestrel_task::Pace {
        host_nodes: vec![1; regions as usize],
        region_hosts: (0..regions).collect(),
        searches: (0..regions).map(|region| [1.0, (1 + region % 3 * 2) as f32]).collect(),
    });
    let job = Job::run(
        deal(points, SHARDS),
        JobSpec {
            max_replication,
            segments: Some(segments),
            parts: Some(parts),
            pace,
            ..spec(5, Some(regions))
        },
    );
    assert!(job.forecast().layout.exchange == exchange || regions == 1);
    job
}

/// 3,000 points in a unit cube, and a bot of the given width in its middle.
fn cloud_with_bot(bot: usize, width: f32) -> Points {
    let mut points = Points::with_capacity(DIM, 3000 + bot);
    for row in 0..(3000 + bot) as u64 {
        let width = if row < 3000 { 1.0 } else { width };
        let vector: [f32; DIM] = std::array::from_fn(|axis| {
            let random = xxhash_rust::xxh3::xxh3_64_with_seed(&row.to_le_bytes(), axis as u64);
            ((random >> 40) as f32 / (1 << 24) as f32 - 0.5) * width
        });
        points.push(row.wrapping_mul(0x9E37_79B9_7F4A_7C15), &vector);
    }
    points
}

#[test]
fn a_redone_task_writes_the_same_bytes_on_any_number_of_threads() {
    for exchange in [Exchange::Sketch, Exchange::Direct] {
        for parts in [1, 3] {
            redo_every_task(&run_by(exchange, &cloud_with_bot(3000, 1e-4), 6, parts));
        }
        redo_every_task(&run_in_segments(exchange, &cloud_with_bot(3000, 1e-4), 4, (3, 2)));
    }
}

/// The regions have more than one band of positions, the first point has many copies, and the ids are flipped.
#[test]
fn scores_begin_alike_from_what_finish_left_and_from_the_stored_rows() {
    let mut points = cloud_with_bot(30_000, 0.5);
    (1..50).for_each(|row| points.coords.copy_within(..DIM, row * DIM));
    for (regions, max_replication) in [(1, None), (3, None), (3, Some(2.0))] {
        let (scores, parts, segments) = (Some(Scoring::Combined), Some(3), Some(1));
        let spec = JobSpec {
            scores,
            parts,
            segments,
            max_replication,
            has_negative_ids: true,
            ..spec(5, Some(regions))
        };
        let mut job = Job::run_through(Stage::Finish, deal(&points, SHARDS), spec);
        for index in 0..regions {
            let (task, file) =
                (TaskId { stage: Stage::ScoreAsk, index }, FileId { kind: Kind::FinishRows, index });
            let rows = job.disk.remove(&file).unwrap();
            let without_rows = job.attempt(task, &[]).1;
            job.disk.insert(file, rows);
            assert!(
                !without_rows.is_empty() && without_rows == job.attempt(task, &[]).1,
                "{task} of {regions}"
            );
        }
        job.go_on_through(Stage::Scores);
        redo_every_task(&job);
    }
}

fn redo_every_task(job: &Job) {
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let stored = [Kind::HomeRows, Kind::Settled, Kind::Survivors, Kind::FinishRows];
    let redos = job.outcomes.keys().flat_map(|task| [(task, &[][..]), (task, &stored[..])]);
    let sketches = job.outcomes.keys().filter(|task| task.stage == Stage::Sketch);
    let halves =
        sketches.flat_map(|task| [(task, &[Kind::Support, Kind::Sent][..]), (task, &[Kind::Support])]);
    for (&task, unwanted) in redos.chain(halves) {
        let outputs = one_thread.install(|| job.attempt(task, unwanted).1);
        for &kind in job.graph.spec(task.stage).outputs.iter().filter(|kind| !unwanted.contains(kind)) {
            let file = FileId { kind, index: task.index };
            assert!(outputs.get(&file) == job.disk.get(&file), "{file} differs without {unwanted:?}");
        }
    }
}

#[test]
fn a_sketch_beside_a_bot_does_not_pull_the_bot_in() {
    let points = cloud_with_bot(60_000, 1e-4);
    let (whole, job) = (run(&points, 1), run(&points, 12));
    assert_eq!(job.digest(), whole.digest());
    let has_overflowed = |(_, batch): &(u32, _)| {
        let RemotePoints { points, lanes, .. } = job::decode(batch);
        kestrel_codec::read_numbers(&lanes[0].counts, points.len()).unwrap().contains(&0)
    };
    assert!(
        job.files(Kind::Matched).any(|(_, file)| file.batches.iter().any(has_overflowed)),
        "no sketch had too many candidates"
    );
    assert!(job.bytes(Kind::Matched) < 100 * job.total(Stage::Sketch, |output| output.copies) as usize);
    assert!(job.bytes(Kind::Details) + job.bytes(Kind::Answers) < 60_000 * 4 * DIM);
    let blocks = |kind| job.files(kind).flat_map(|(_, file)| &file.batches).map(|(_, batch)| batch);
    let completed = blocks(Kind::Completed).map(|batch| job::decode::<Outgoing>(batch).positions.len());
    // Ids are packed, and some are named by their place, so count the first reference to each.
    let named =
        job.files(Kind::Answers).flat_map(|(id, file)| file.batches.iter().map(move |block| (id, block)));
    let named = named.map(|(id, (sender, batch))| {
        let (_, told) = job.files(Kind::Told).find(|(told, _)| told.index == id.index).unwrap();
        let (_, told) = told.batches.iter().find(|(receiver, _)| receiver == sender).unwrap();
        let total = job::decode::<ExactDistances>(told).0.len();
        let uses = kestrel_codec::read_uses(&job::decode::<Answers>(batch).uses, total).unwrap();
        uses.into_iter().max().unwrap() as usize + 1
    });
    let revealed = completed.sum::<usize>() + named.sum::<usize>();
    assert!(revealed < 60_000, "{revealed} points were sent whole or named to another region");
}

/// The hard shapes have ties across borders, and limits that are subnormal, huge or infinite.
#[test]
fn whole_queries_get_the_answer_of_one_region_without_a_sketch() {
    for (seed, shape) in (0..).zip(shapes::SHAPES) {
        for (rows, regions) in [(30, 9), (2000, 7)] {
            let points = shape.points(&mut shapes::Random(seed), rows, DIM);
            let job = Job::run(deal(&points, SHARDS), spec(5, Some(regions)));
            assert_eq!(job.digest(), run(&points, 1).digest(), "{shape:?}");
            assert!(
                job.forecast().layout.exchange == Exchange::Direct || job.bytes(Kind::Answers) == 0,
                "{shape:?}"
            );
        }
    }
    let job = run_by(Exchange::Direct, &cloud_with_bot(0, 0.0), 6, 1);
    assert_eq!(job.total(Stage::Sketch, |output| output.copies), 0);
    assert!(job.total(Stage::Send, |output| output.copies) > 500);
}

#[test]
fn a_point_crosses_a_border_once_however_many_segments_lie_behind_it() {
    let points = shapes::Shape::Noise.points(&mut shapes::Random(4), 40_000, 8);
    let [whole, cut] = [1, 5].map(|segments| run_in_segments(Exchange::Sketch, &points, 4, (segments, 2)));
    assert_eq!(cut.digest(), whole.digest());
    assert_eq!(cut.files(Kind::Index).count(), 20);
    let sketches = |job: &Job| job.total(Stage::Sketch, |output| output.copies) as f64;
    assert!(sketches(&cut) < 1.05 * sketches(&whole), "{} against {}", sketches(&cut), sketches(&whole));
}

#[test]
fn a_repeated_vector_crosses_a_border_once() {
    let (distinct, mut points) = (cloud_with_bot(0, 0.0), Points::with_capacity(DIM, 12_000));
    (0..12_000).for_each(|id| points.push(id, distinct.vector(id as usize % 3000)));
    let job = run(&points, 4);
    assert_eq!(job.digest(), run(&points, 1).digest());
    for (_, file) in job.files(Kind::Sent) {
        for (_, batch) in &file.batches {
            let mut positions = job::decode::<Outgoing>(batch).positions;
            positions.sort_unstable();
            assert!(positions.iter().all(|position| position % 4 == 0), "a later copy was sent");
        }
    }
    assert!(job.total(Stage::Sketch, |output| output.copies) > 100);
}

#[test]
fn a_group_of_duplicates_stays_where_it_lies() {
    let job = run(&cloud_with_bot(60_000, 0.0), 4);
    assert_eq!(job.total(Stage::Route, |output| output.copies), 3000 + u64::from(SHARDS) * 6);
    assert_eq!(job.total(Stage::Repeats, |output| output.rows), 60_000 - u64::from(SHARDS) * 6);
}

/// A coordinator holds every task's output, so that must not grow with the data.
#[test]
fn thousands_of_groups_reach_the_coordinator_only_as_the_largest() {
    // Each vector has 7 copies in each shard. Every other one is spread just enough that a border may cut it.
    let (distinct, mut points) = (cloud_with_bot(9000, 1.0), cloud_with_bot(0, 0.0));
    for copy in 0..9000 * 21 {
        let row = 3000 + copy / 21;
        let spread = if row % 2 == 0 { 0.0 } else { 5e-5 * (copy % 21) as f32 };
        points
            .push(1 + copy as u64, &Vec::from_iter(distinct.vector(row).iter().map(|value| value + spread)));
    }
    let reports = [1, 8].map(|regions| {
        let spec = JobSpec { scores: Some(Scoring::KDistance), ..spec(5, Some(regions)) };
        let outputs = Job::run(deal(&points, SHARDS), spec).outcomes;
        let bytes = outputs.values().map(|output| format!("{output:?}").len()).sum::<usize>();
        assert!(bytes < 60_000, "{bytes} bytes from {regions} regions");
        Vec::from_iter(outputs.into_values().flat_map(|output| output.duplicate_groups))
    });
    assert!(reports[0].len() == 200 && reports[0] == reports[1]);
}

/// With k = 1 borders cut thousands of tiny groups. With 3 they cut one that is nearly all the points, and whose parts have many joins.
#[test]
fn groups_that_are_joined_in_many_passes_are_those_of_one_region() {
    let mut points = shapes::Shape::Noise.points(&mut shapes::Random(3), 40_000, 8);
    points.coords[8 * 5000..].iter_mut().for_each(|value| *value *= 1e-4);
    for k in [1, 2, 3] {
        let [whole, cut] = [(1, 1 << 32), (12, 1 << 14)].map(|(regions, memory)| {
            let spec = JobSpec { scores: Some(Scoring::KDistance), ..spec(k, Some(regions)) };
            let mut job = Job::run_through(Stage::ScoreMeasure, deal(&points, SHARDS), spec);
            job.set_memory(memory);
            job.go_on_through(Stage::ScoreRank);
            job
        });
        let blocks = Vec::from_iter(cut.files(Kind::GroupParts).flat_map(|(_, file)| &file.batches));
        for (_, block) in &blocks {
            let parts = job::decode::<Vec<DuplicatePart>>(block);
            assert!(parts.iter().map(|part| 1 + part.joins.len()).sum::<usize>() <= 256);
        }
        assert!(blocks.len() > 12);
        let groups =
            |job: Job| Vec::from_iter(job.outcomes.into_values().flat_map(|output| output.duplicate_groups));
        let expected = groups(whole);
        assert!(!expected.is_empty() && groups(cut) == expected, "k = {k}");
    }
}

#[test]
fn interleaved_duplicates_with_one_fingerprint_stay_where_they_lie() {
    // The fingerprint carries the sign of the second value into the 23rd bit of the third.
    let twins = [[1.0, -1.0, 3.0, 1.0], [1.0, 1.0, 2.0, 1.0]];
    let mut points = Points::with_capacity(DIM, 6000);
    (0..6000).for_each(|id| points.push(id, &twins[id as usize % 2]));
    assert_eq!(run(&points, 1).total(Stage::Route, |output| output.copies), 2 * u64::from(SHARDS) * 6);
}

#[test]
fn a_long_border_is_divided_among_the_parts_of_its_receiver() {
    let points = shapes::Shape::Noise.points(&mut shapes::Random(3), 70_000, 12);
    for exchange in [Exchange::Sketch, Exchange::Direct] {
        let job = run_by(exchange, &points, 2, 4);
        assert_eq!(job.digest(), run(&points, 1).digest());
        assert!(
            job.files(Kind::Support)
                .any(|(_, file)| file.batches.first().unwrap().0 < file.batches.last().unwrap().0)
        );
    }
}

/// In many dimensions the middle of a cloud is nearer to most points than their neighbours are, so nearly every
/// point would list every one of a group of near-duplicates that lies there.
#[test]
fn a_dense_group_that_everyone_lists_is_not_paired_with_everyone() {
    let mut points = shapes::Shape::Noise.points(&mut shapes::Random(5), 24_000, 48);
    let middle =
        Vec::from_iter((0..48).map(|axis| points.coords[axis..].iter().step_by(48).sum::<f32>() / 24e3));
    for (at, x) in points.coords[..2000 * 48].iter_mut().enumerate() {
        *x = middle[at % 48] + 1e-3 * (*x - middle[at % 48]);
    }
    let digest = run(&points, 1).digest();
    for (exchange, regions) in [(Exchange::Sketch, 3), (Exchange::Direct, 4)] {
        let job = run_by(exchange, &points, regions, 1);
        assert_eq!(job.digest(), digest);
        let pairs = job.bytes(Kind::ReverseMatches) / 16;
        assert!(pairs < 4 * 5 * regions as usize * points.len(), "{pairs} pairs");
    }
}

/// The cloud is a lattice and the group the corners of a tiny cube, so each point is equally far from many of the group.
#[test]
fn ties_within_a_group_that_everyone_lists_go_to_the_lowest_ids() {
    let (dim, random) = (48, &mut shapes::Random(9));
    let mut points = Points::with_capacity(dim, 12_000);
    for row in 0..12_000u64 {
        let value = |_| match row {
            ..1000 => [-1.0, 1.0][random.below(2)] / 1024.0,
            _ => random.below(5) as f32 - 2.0,
        };
        points.push(row.wrapping_mul(0x9E37_79B9_7F4A_7C15), &Vec::from_iter((0..dim).map(value)));
    }
    let digest = run(&points, 1).digest();
    for regions in [2, 3] {
        let job = run_by(Exchange::Sketch, &points, regions, 2);
        assert_eq!(job.digest(), digest);
        redo_every_task(&job);
    }
}
