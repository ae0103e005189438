//! What the cluster relies on and a comparison of final answers cannot show: that a redone task writes the
//! same bytes, and that what tasks send stays bounded beside a bot.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Mutex;

use arrow_array::RecordBatch;
use kestrel_search::Points;
use kestrel_task::{Facts, FileId, Files, Input, JobSpec, Kind, Result, Section, Stage, TaskId, Width};

const DIM: usize = 4;
const SHARDS: u32 = 3;

type Disk = BTreeMap<FileId, Vec<(u32, RecordBatch)>>;

struct Attempt<'a> {
    task: TaskId,
    points: &'a Points,
    inputs: &'a Disk,
    outputs: Mutex<Disk>,
    unwanted: &'a [Kind],
}

impl Files for Attempt<'_> {
    fn shard(&self) -> Result<Points> {
        let rows: Vec<u32> = (self.task.index..self.points.len() as u32).step_by(SHARDS as usize).collect();
        Ok(self.points.select(&rows))
    }

    fn read(&self, kind: Kind, key: u32) -> Result<Vec<Section>> {
        let inputs = self.task.stage.spec().inputs;
        let is_private = inputs.contains(&Input::Own(kind)) || inputs.contains(&Input::Earlier(kind));
        let files = self.inputs.iter().filter(|(file, _)| file.kind == kind);
        let files = files.filter(|(file, _)| !is_private || file.index == self.task.index);
        let sections = files.flat_map(|(file, batches)| {
            let batches = batches.iter().filter(|(filed, _)| *filed == key);
            batches.map(|(_, batch)| Section { from: file.index, batch: batch.clone() })
        });
        Ok(sections.collect())
    }

    fn read_rows(&self, _: Kind) -> Result<Option<kestrel_task::RowsFile>> {
        unreachable!("these jobs have no scores")
    }

    fn wants(&self, kind: Kind) -> bool {
        !self.unwanted.contains(&kind)
    }

    fn write(&self, kind: Kind, sections: Vec<(u32, RecordBatch)>) -> Result<()> {
        if !sections.is_empty() {
            self.outputs.lock().unwrap().insert(FileId { kind, index: self.task.index }, sections);
        }
        Ok(())
    }

    fn create(&self, _: Kind) -> Result<Box<dyn Write + Send + '_>> {
        Ok(Box::new(std::io::sink()))
    }

    fn cancelled(&self) -> bool {
        false
    }
}

struct Job {
    points: Points,
    spec: JobSpec,
    disk: Disk,
    facts: BTreeMap<TaskId, Facts>,
}

impl Job {
    fn run(points: Points, regions: u32) -> Self {
        let spec = JobSpec {
            k: 5,
            dim: DIM,
            points: points.len() as u64,
            shards: SHARDS,
            regions: Some(regions),
            max_replication: None,
            deadline_seconds: None,
            scores: None,
            workers: 1,
            worker_threads: 1,
            worker_memory_bytes: 1 << 32,
            worker_disk_bytes: None,
            explain: false,
        };
        let mut job = Self { points, spec, disk: Disk::new(), facts: BTreeMap::new() };
        for &stage in Stage::ALL {
            let width = match stage.spec().width {
                Width::Fixed(count) => count,
                Width::Shards => SHARDS,
                Width::IdBuckets => job.spec.id_buckets(),
                Width::Regions => regions,
            };
            for index in 0..width {
                let has = |kind| {
                    job.disk.iter().any(|(file, batches)| {
                        let is_mail = stage.spec().inputs.contains(&Input::Mail(kind));
                        file.kind == kind
                            && if is_mail {
                                batches.iter().any(|batch| batch.0 == index)
                            } else {
                                file.index == index
                            }
                    })
                };
                if stage.spec().idle_without.is_none_or(has) {
                    let task = TaskId { stage, index };
                    let (facts, outputs) = job.attempt(task, &[]);
                    job.disk.extend(outputs);
                    job.facts.insert(task, facts);
                }
            }
        }
        assert_eq!(job.facts.values().map(|facts| facts.rows).sum::<u64>(), job.spec.points);
        job
    }

    fn attempt(&self, task: TaskId, unwanted: &[Kind]) -> (Facts, Disk) {
        let files =
            Attempt { task, points: &self.points, inputs: &self.disk, outputs: Mutex::default(), unwanted };
        (kestrel_rounds::run(task, &self.spec, &files).unwrap(), files.outputs.into_inner().unwrap())
    }

    fn digest(&self) -> [u64; 2] {
        [0, 1].map(|lane| self.facts.values().fold(0u64, |sum, facts| sum.wrapping_add(facts.digest[lane])))
    }

    fn total(&self, stage: Stage, count: impl Fn(&Facts) -> u64) -> u64 {
        self.facts.iter().filter(|(task, _)| task.stage == stage).map(|(_, facts)| count(facts)).sum()
    }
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
    let job = Job::run(cloud_with_bot(3000, 1e-4), 6);
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let stored = [Kind::HomeRows, Kind::Settled, Kind::HomeWants, Kind::FinishRows];
    for (&task, unwanted) in job.facts.keys().flat_map(|task| [(task, &[][..]), (task, &stored[..])]) {
        let outputs = one_thread.install(|| job.attempt(task, unwanted).1);
        for &kind in task.stage.spec().outputs.iter().filter(|kind| !unwanted.contains(kind)) {
            let file = FileId { kind, index: task.index };
            assert!(outputs.get(&file) == job.disk.get(&file), "{file} differs without {unwanted:?}");
        }
    }
}

#[test]
fn a_sketch_beside_a_bot_does_not_pull_the_bot_in() {
    let points = cloud_with_bot(60_000, 1e-4);
    let (whole, job) = (Job::run(points.clone(), 1), Job::run(points, 12));
    assert_eq!(job.digest(), whole.digest());
    assert!(job.total(Stage::Tighten, |facts| facts.copies) > 0, "no sketch was too crowded");
    assert!(job.total(Stage::Reach, |facts| facts.copies) < 60_000);
}

#[test]
fn a_pile_of_repeats_stays_where_it_lies() {
    let points = cloud_with_bot(60_000, 0.0);
    let job = Job::run(points, 4);
    assert_eq!(job.total(Stage::Route, |facts| facts.copies), 3000 + u64::from(SHARDS) * 6);
    assert_eq!(job.total(Stage::Repeats, |facts| facts.rows), 60_000 - u64::from(SHARDS) * 6);
}
