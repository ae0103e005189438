//! A task that has a scout's leads writes the very bytes that it writes without, or fails.

use std::sync::Arc;

use arrow_array::{RecordBatch, UInt8Array};
use kestrel_codec::read_numbers;
use kestrel_search::Points;
use kestrel_task::messages::{MatchLeads, PackedRadii, Rules, Sealed, SearchLeads};
use kestrel_task::{Exchange, FileId, JobSpec, Kind, Stage, TaskError, TaskId};
use rayon::prelude::*;

use crate::job::{File, Job, deal, decode, spec};
use crate::shapes::{Random, SHAPES, Shape};
use crate::{SHARDS, cloud_with_bot, run_by};

const SCOUTS: [(Stage, Kind); 2] =
    [(Stage::ScoutSearch, Kind::SearchLeads), (Stage::ScoutMatch, Kind::MatchLeads)];

/// Sends every kind of scout for every part of a job that has run, and redoes each part from those leads alone.
/// The copies and the leads are left on the job's disk.
pub fn assert_leads_change_nothing(job: &mut Job, label: &str) {
    if job.graph.optional_stages().is_empty() {
        return;
    }
    job.run_stage(Stage::Lighten);
    let mut all_leads = Vec::new();
    for (scouts, leads) in SCOUTS {
        job.run_stage(scouts);
        assert_eq!(job.files(leads).count(), job.graph.tasks(scouts) as usize, "{label}");
        let support = take(job, Kind::Support);
        for task in (0..job.graph.tasks(scouts)).map(|index| TaskId { stage: scouts.served(), index }) {
            for unwanted in [&[][..], &[Kind::Survivors]] {
                let outputs = job.attempt(task, unwanted).1;
                for &kind in job.graph.spec(task.stage).outputs.iter().filter(|kind| !unwanted.contains(kind))
                {
                    let file = FileId { kind, index: task.index };
                    assert!(
                        outputs.get(&file) == job.disk.get(&file),
                        "{label}: {file} differs with {leads:?}"
                    );
                }
            }
        }
        job.disk.extend(support);
        all_leads.extend(take(job, leads));
    }
    job.disk.extend(all_leads);
}

fn take(job: &mut Job, kind: Kind) -> Vec<(FileId, File)> {
    job.disk.extract_if(.., |id, _| id.kind == kind).collect()
}

fn scouted(points: &Points, k: usize, regions: u32, parts: u32, label: &str) -> Job {
    let spec = JobSpec {
        max_replication: Some(2.0),
        segments: Some(1),
        parts: Some(parts),
        ..spec(k, Some(regions))
    };
    let mut job = Job::run_through(Stage::Match, deal(points, SHARDS), spec);
    assert_leads_change_nothing(&mut job, label);
    job
}

/// A job of a hard shape, with its leads.
pub fn scouted_shape(seed: usize) -> Job {
    let (random, shape) = (&mut Random(seed as u64), SHAPES[seed % SHAPES.len()]);
    let (dim, k) = ([1, 2, 3, 8, 24, 70, 130][random.below(7)], [1, 2, 5, 20, 50][random.below(5)]);
    // Distances beyond the range of a float32 are searched by brute force.
    let rows_max = if dim > 24 || matches!(shape, Shape::NearMaximum) { 500 } else { 4000 };
    let rows = [4, 40, 500, rows_max][random.below(4)];
    let (regions, parts) = (2 + random.below(5) as u32, 2 + random.below(3) as u32);
    scouted(&shape.points(random, rows, dim), k, regions, parts, &format!("seed {seed}"))
}

fn messages<T: serde::de::DeserializeOwned>(job: &Job, kind: Kind) -> impl Iterator<Item = T> {
    job.files(kind).flat_map(|(_, file)| decode::<Sealed<Vec<T>>>(&file.batches[0].1).message)
}

/// How many leads each point got at home. A marked one has none.
fn home_counts(job: &Job) -> Vec<u32> {
    let counts = |leads: SearchLeads| read_numbers(&leads.counts, leads.entries as usize).unwrap();
    messages(job, Kind::SearchLeads).flat_map(counts).collect()
}

fn share_of_marks(counts: &[u32]) -> f64 {
    counts.iter().filter(|&&count| count == 0).count() as f64 / counts.len() as f64
}

#[test]
fn leads_change_no_byte_on_any_shape() {
    let count = std::env::var("KESTREL_EXAMPLES").map_or(330, |count| count.parse().unwrap());
    let has_scouts = |&seed: &usize| scouted_shape(seed).bytes(Kind::LightCopy) > 0;
    assert!((0..count).into_par_iter().filter(has_scouts).count() > count / 2);
}

#[test]
fn leads_change_no_byte_beside_bots_and_hubs() {
    for width in [0.0, 1e-7, 1e-4, 1e-2] {
        for bot in [60, 300, 20_000] {
            scouted(&cloud_with_bot(bot, width), 5, 6, 3, &format!("a bot of {bot} within {width}"));
        }
    }
    let mut points = Shape::Noise.points(&mut Random(5), 8000, 48);
    points.coords[..1000 * 48].iter_mut().for_each(|x| *x *= 1e-3);
    scouted(&points, 5, 3, 2, "a group that everyone lists");
}

/// Marks are always right, so only this shows that scouts spare the owner any work.
#[test]
fn leads_are_few_and_marks_rare_at_any_density_and_in_any_dimension() {
    for dim in [2, 8, 24, 100] {
        let mut points = Shape::Noise.points(&mut Random(1), 12_000, dim);
        // A third of the points are a thousand times as close together.
        points.coords[..4000 * dim].iter_mut().for_each(|x| *x = 3.0 + *x * 1e-3);
        let job = scouted(&points, 20, 2, 2, "two densities");
        let counts = home_counts(&job);
        let mean = counts.iter().sum::<u32>() as usize / counts.len();
        assert!(share_of_marks(&counts) < 0.01 && mean < 50, "{mean} leads in {dim} dimensions");
        assert!(job.bytes(Kind::LightCopy) < job.bytes(Kind::Index) / 3);
    }
    let job = scouted(&Shape::Noise.points(&mut Random(2), 12_000, 8), 20, 3, 2, "noise");
    let counts = |(_, leads): (u32, MatchLeads)| {
        read_numbers(&leads.counts, leads.runs.iter().map(|run| run.count).sum()).unwrap()
    };
    assert!(share_of_marks(&Vec::from_iter(messages(&job, Kind::MatchLeads).flat_map(counts))) < 0.01);
}

fn with_bytes(file: &File, change: impl FnOnce(&mut Vec<u8>)) -> File {
    let (key, batch) = &file.batches[0];
    let mut bytes = kestrel_task::block_bytes(batch).unwrap().to_vec();
    change(&mut bytes);
    let batch = RecordBatch::try_new(batch.schema(), vec![Arc::new(UInt8Array::from(bytes))]).unwrap();
    File { batches: vec![(*key, batch)], parquet: Vec::new() }
}

#[test]
fn leads_or_a_copy_that_are_damaged_or_made_for_another_task_fail_their_reader() {
    let mut moved = cloud_with_bot(0, 0.0);
    moved.coords.iter_mut().step_by(97).for_each(|x| *x = x.next_up());
    let [mut job, other] = [cloud_with_bot(0, 0.0), moved].map(|points| scouted(&points, 5, 2, 2, "a cloud"));
    let readers = SCOUTS.map(|(scouts, leads)| (scouts.served(), leads));
    for (stage, kind) in [(Stage::ScoutSearch, Kind::LightCopy)].into_iter().chain(readers) {
        let size = |file: &File| file.batches[0].1.num_rows();
        let (&id, sound) = job.files(kind).max_by_key(|(_, file)| size(file)).unwrap();
        let mut wrong =
            vec![other.disk[&id].clone(), job.disk[&FileId { kind, index: id.index ^ 1 }].clone()];
        // Only the owner can tell that a copy is of another index, as it does by the leads.
        wrong.drain(..usize::from(kind == Kind::LightCopy));
        for at in (0..size(sound)).step_by(size(sound) / 100) {
            wrong.push(with_bytes(sound, |bytes| bytes[at] ^= 1 << (at % 7)));
            wrong.push(with_bytes(sound, |bytes| bytes.truncate(at)));
        }
        let index = job.graph.consumers(stage, job.graph.spec(stage).input(kind).unwrap(), id.index).start;
        for file in wrong {
            job.disk.insert(id, file);
            let outcome = job.try_attempt(TaskId { stage, index }, &[]);
            assert!(matches!(outcome, Err(TaskError::Malformed(_))), "{id} was believed");
        }
        take(&mut job, kind);
    }
}

#[test]
fn leads_that_were_found_with_other_radii_or_rules_fail_their_reader() {
    let points = cloud_with_bot(0, 0.0);
    for kind in [Kind::HomeRadii, Kind::OwnRules] {
        let (mut job, id) = (run_by(Exchange::Sketch, &points, 2, 2), FileId { kind, index: 0 });
        let changed = with_bytes(&job.disk[&id], |bytes| {
            *bytes = if kind == Kind::HomeRadii {
                let mut radii: PackedRadii = postcard::from_bytes(bytes).unwrap();
                radii.runs[0].0.clear();
                postcard::to_allocvec(&radii).unwrap()
            } else {
                postcard::to_allocvec(&Rules::default()).unwrap()
            }
        });
        let sound = job.disk.insert(id, changed).unwrap();
        [Stage::Lighten, Stage::ScoutMatch].into_iter().for_each(|stage| job.run_stage(stage));
        job.disk.insert(id, sound);
        assert!(job.try_attempt(TaskId { stage: Stage::Match, index: 0 }, &[]).is_err(), "{kind:?}");
    }
}
