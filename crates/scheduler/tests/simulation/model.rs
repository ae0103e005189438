//! A made-up or recorded job over the real stage table, and its right answer.
//!
//! A file's content is a hash of its name and of everything that its task read. So a task that is
//! handed too few files, or the wrong ones, changes every result downstream of it.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use kestrel_scheduler::protocol::Assignment;
use kestrel_task::{
    Class, Dependencies, Exchange, FileId, Forecast, Graph, Input, JobSpec, Kind, PlanSummary, Revision,
    Stage, StageSpec, TaskId, TaskOutput, Width,
};

use crate::light;
use crate::record::Record;

/// The replication that a job with parts has, undisturbed.
pub const PARTED_REPLICATION: f64 = 1.6;

/// Each makes a job of one segment into one whose helpers have light copies, or whole ones.
pub const EITHER_COPY: [fn(Model) -> Model; 2] = [|model| model, Model::with_direct_exchange];

pub fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Whether the attempt only sifts what a scout has found.
pub fn has_leads(work: &Assignment) -> bool {
    work.stage.inputs.iter().any(|input| matches!(input, Input::Leads(kind) if !work.inputs[kind].is_empty()))
}

/// A stream of numbers that its seed fixes.
pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, bound: usize) -> usize {
        self.0 = hash(self.0);
        (self.0 % bound as u64) as usize
    }

    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.below(1 << 20) as f64 / f64::from(1 << 20)
    }
}

pub struct Output {
    pub content: u64,
    pub bytes: u64,
    pub keys: Vec<u32>,
}

pub struct Model {
    seed: u64,
    pub spec: JobSpec,
    pub regions: u32,
    segments: u32,
    parts: u32,
    exchange: Exchange,
    pub graph: Graph,
    /// How many times longer than usual each region takes.
    pub hardness: f64,
    /// How many times longer than their forecast some regions take.
    pub surprises: BTreeMap<u32, f64>,
    /// Whether the last part of each region gets a quarter of its shuffle input, and so of that work.
    pub has_uneven_parts: bool,
    /// The share of their work that late regions do at home and not in `match`, and early ones the other way round.
    pub home_skew: f64,
    /// What the plan's times are multiplied by.
    pub forecast_scale: f64,
    /// What the plan's bytes for the exchange are multiplied by: all of them, as by a wrong count of sketches; and
    /// those after the first pass again.
    pub forecast_errors: [f64; 2],
    /// Whether a node has memory for only one task of a region at a time.
    pub is_memory_tight: bool,
    /// Whether each early part has senders of its own, and not those of every other.
    has_own_senders: bool,
    /// Whether its files have the sizes of connected data, and its plan forecasts them.
    has_real_sizes: bool,
    /// The real job that gives all its times, sizes and readers, in place of those that are made up here.
    pub record: Option<Record>,
    /// Every file of an undisturbed run.
    pub truth: BTreeMap<FileId, Output>,
}

impl Model {
    pub fn new(seed: u64, workers: u32, shards: u32, regions: u32) -> Model {
        Model::with_parts(seed, workers, shards, regions, 1)
    }

    /// With several parts, the job has the sizes of connected data, and a region is `hardness` times 1.6 s of work.
    pub fn with_parts(seed: u64, workers: u32, shards: u32, regions: u32, parts: u32) -> Model {
        Model::with_segments(seed, workers, shards, regions, 1, parts)
    }

    pub fn with_segments(
        seed: u64,
        workers: u32,
        shards: u32,
        regions: u32,
        segments: u32,
        parts: u32,
    ) -> Model {
        let spec = serde_json::json!({
            "k": 20, "dim": 24, "points": u64::from(shards) * 500_000, "shards": shards,
            "scores": (seed % 2 == 1).then_some("combined"),
            "workers": workers, "worker_threads": 1, "worker_memory_bytes": 3u64 << 30,
        });
        let mut model = Model::unrun(seed, serde_json::from_value(spec).unwrap(), regions, segments, parts);
        model.graph = Graph::new(&model.spec, Some(&model.plan()));
        model.run();
        // Files are left out at random, so a tiny job may be left with no rows at all, as no real one is.
        if model.rows().next().is_none() {
            println!("model {seed} has no rows, and is drawn again");
            return Model::with_segments(seed + (1 << 40), workers, shards, regions, segments, parts);
        }
        model
    }

    pub fn recorded(record: Record) -> Model {
        let mut model = Model::unrun(
            0,
            record.spec.clone(),
            record.plan.chosen.layout.regions,
            1,
            record.plan.chosen.layout.parts,
        );
        (model.graph, model.record) = (Graph::new(&record.spec, Some(&record.plan)), Some(record));
        model.run();
        model
    }

    /// A job that has no plan and no files yet.
    fn unrun(seed: u64, spec: JobSpec, regions: u32, segments: u32, parts: u32) -> Model {
        Model {
            seed,
            graph: Graph::new(&spec, None),
            spec,
            regions,
            segments,
            parts,
            exchange: Exchange::Sketch,
            hardness: 1.0,
            surprises: BTreeMap::new(),
            has_uneven_parts: false,
            home_skew: 0.0,
            forecast_scale: 1.0,
            forecast_errors: [1.0; 2],
            is_memory_tight: false,
            has_own_senders: false,
            has_real_sizes: segments > 1 || parts > 1,
            record: None,
            truth: BTreeMap::new(),
        }
    }

    /// Undivided regions with sizes like real ones: much state, and a replication that leaves little room under 2.
    pub fn clustered(workers: u32, regions: u32) -> Model {
        let mut model = Model::new(0, workers, 2 * workers, regions);
        (model.has_real_sizes, model.truth, model.spec.max_replication) = (true, BTreeMap::new(), Some(2.0));
        model.run();
        model
    }

    /// The same job, but that each region has its own number of early parts, and each of those its own senders.
    pub fn with_own_senders(self) -> Model {
        let mut model = Model { has_own_senders: true, truth: BTreeMap::new(), ..self };
        model.run();
        model
    }

    /// The same job by the direct exchange, whose helpers need whole copies of an index.
    pub fn with_direct_exchange(mut self) -> Model {
        self.exchange = Exchange::Direct;
        self.replanned()
    }

    /// The same job, with each region's search in one task.
    pub fn in_one_part(mut self) -> Model {
        self.parts = 1;
        self.replanned()
    }

    fn replanned(mut self) -> Model {
        (self.graph, self.truth) = (Graph::new(&self.spec, Some(&self.plan())), BTreeMap::new());
        self.run();
        // As in `with_segments`, a job that is left with no rows is drawn again.
        if self.rows().next().is_some() {
            self
        } else {
            Model { seed: self.seed + (1 << 40), ..self }.replanned()
        }
    }

    /// The same job, with lists of another length. It has the sizes of `k` = 20 until then.
    pub fn with_k(mut self, k: usize) -> Model {
        (self.spec.k, self.truth) = (k, BTreeMap::new());
        self.run();
        self
    }

    /// The same job, but that the shards from this one on hold queries.
    pub fn with_queries(mut self, first_shard: u32) -> Model {
        let points = self.spec.points / u64::from(self.spec.shards) * u64::from(first_shard);
        self.spec.queries = Some(kestrel_task::QuerySet { rows: self.spec.points - points, first_shard });
        self.spec.points = points;
        self.replanned()
    }

    /// The same job, with files of the sizes that so many points give.
    pub fn with_points(mut self, points: u64) -> Model {
        (self.spec.points, self.truth) = (points, BTreeMap::new());
        self.run();
        self
    }

    fn run(&mut self) {
        (0..self.spec.shards).for_each(|index| self.add(FileId { kind: Kind::Shard, index }, 0));
        let graph = self.graph.clone();
        graph.stages().iter().chain(graph.optional_stages()).for_each(|spec| self.run_stage(spec.stage));
    }

    /// The only regions that write to each of a region's first few parts.
    fn early_senders(&self, receiver: u32) -> Vec<Vec<u32>> {
        let drawn = hash((self.seed, receiver)) as u32 % self.parts;
        let senders = |part: u32| {
            let writes = |&sender: &u32| match self.has_own_senders {
                true => hash((self.seed, receiver, part, sender)).is_multiple_of(2),
                false => !Self::is_late(sender),
            };
            (0..self.regions).filter(writes).collect()
        };
        (0..if self.has_own_senders { drawn } else { self.parts / 2 }).map(senders).collect()
    }

    fn is_divided(&self) -> bool {
        self.segments > 1 || self.parts > 1
    }

    /// Whether the region is among the half that are expected to send last.
    fn is_late(region: u32) -> bool {
        region % 2 == 1
    }

    fn run_stage(&mut self, stage: Stage) {
        let spec = self.graph.spec(stage).clone();
        let mut reads: Vec<BTreeMap<Kind, u64>> = vec![BTreeMap::new(); self.graph.tasks(stage) as usize];
        let mut note = |index: u32, kind, content: u64| {
            if let Some(read) = reads.get_mut(index as usize) {
                let sum = read.entry(kind).or_default();
                *sum = sum.wrapping_add(content);
            }
        };
        for input in &spec.inputs {
            match *input {
                Input::Own(kind) | Input::Region(kind) | Input::Parts(kind) => {
                    for (id, file) in self.files(kind) {
                        let readers = self.graph.consumers(stage, *input, id.index);
                        readers.for_each(|reader| note(reader, kind, file.content));
                    }
                }
                Input::Shuffle(kind) => self
                    .files(kind)
                    .for_each(|(_, file)| file.keys.iter().for_each(|key| note(*key, kind, file.content))),
                Input::Every(kind) => {
                    let sum = self.files(kind).map(|(_, file)| file.content).reduce(u64::wrapping_add);
                    (0..self.graph.tasks(stage))
                        .for_each(|index| sum.into_iter().for_each(|s| note(index, kind, s)));
                }
                Input::Earlier(_) | Input::Leads(_) => {}
            }
        }
        for (read, index) in reads.into_iter().zip(0..) {
            if spec.idle_without.is_none_or(|kind| read.contains_key(&kind)) {
                let read = read.into_values().fold(0, u64::wrapping_add);
                let ids = spec.outputs.iter().map(|&kind| FileId { kind, index });
                ids.filter(|id| self.exists(*id))
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|id| self.add(id, read));
            }
        }
    }

    pub fn files(&self, kind: Kind) -> impl Iterator<Item = (&FileId, &Output)> {
        self.truth.range(FileId { kind, index: 0 }..=FileId { kind, index: u32::MAX })
    }

    /// Whether the graph lists the kind, though this job has no scores and so never writes it.
    fn is_for_scores_only(&self, kind: Kind) -> bool {
        self.spec.scores.is_none() && [Kind::Owners, Kind::RepeatScores, Kind::ExcessCounts].contains(&kind)
    }

    /// Files that can leave a task idle are sometimes not written.
    fn exists(&self, id: FileId) -> bool {
        if let Some(record) = &self.record {
            return record.bytes(id).is_some();
        }
        if self.is_for_scores_only(id.kind) {
            return false;
        }
        // A segment without an index has no points, and so keeps no other state either.
        let index = self.graph.producer(id.kind).filter(|spec| spec.is_regional()).map(|spec| {
            let index = id.index * self.segments / self.graph.tasks_per_region(spec.stage);
            FileId { kind: Kind::Index, index }
        });
        if id.kind.class() == Class::State && index.is_some_and(|index| index != id && !self.exists(index)) {
            return false;
        }
        let may_idle = self.graph.stages().iter().any(|spec| spec.idle_without == Some(id.kind));
        !may_idle || self.is_connected() || !hash((self.seed, id)).is_multiple_of(4)
    }

    /// `read` is the wrapping sum of the contents of the task's inputs.
    pub fn content(id: FileId, read: u64) -> u64 {
        hash((id, read))
    }

    fn add(&mut self, id: FileId, read: u64) {
        let (bytes, keys) = match &self.record {
            Some(record) => (record.bytes(id).expect("the file exists"), record.keys(id)),
            None => self.made_up_bytes_and_keys(id),
        };
        self.truth.insert(id, Output { content: Model::content(id, read), bytes, keys });
    }

    fn made_up_bytes_and_keys(&self, id: FileId) -> (u64, Vec<u32>) {
        let mut dice = Dice(hash((self.seed, id, "keys")));
        let reader = self.graph.stages().iter().find(|spec| spec.inputs.contains(&Input::Shuffle(id.kind)));
        let readers = reader.map_or(self.regions, |spec| self.graph.tasks(spec.stage)) as usize;
        let key_count = if self.graph.is_shuffled(id.kind) && readers > 0 { 1 + dice.below(12) } else { 0 };
        let mut keys: Vec<u32> = (0..key_count).map(|_| dice.below(readers) as u32).collect();
        if let Some(those) = self.graph.dependencies(id.kind) {
            keys = self.may_write_to(id.index, those);
            keys.retain(|_| self.is_connected() || dice.below(4) > 0);
        } else if self.is_connected() && self.graph.is_shuffled(id.kind) {
            keys = (0..readers as u32).collect();
        }
        if id.kind == Kind::FIRST_PASS && self.has_own_senders {
            keys.retain(|key| {
                let early = self.early_senders(key / self.parts / self.segments);
                early
                    .get((key % self.parts) as usize)
                    .is_none_or(|only| only.contains(&(id.index / self.segments)))
            });
        } else if id.kind == Kind::FIRST_PASS && self.is_divided() {
            let is_late = Self::is_late(id.index / self.segments);
            keys.retain(|key| self.parts == 1 || is_late == (key % self.parts >= self.parts / 2));
        }
        keys.sort_unstable();
        keys.dedup();
        let share = self.spec.input_bytes()
            / u64::from(
                self.graph.producer(id.kind).map_or(self.spec.shards, |spec| self.graph.tasks(spec.stage)),
            );
        let bytes = match id.kind.class() {
            Class::Control if id.kind == Kind::Plan => 1 << 20,
            Class::Control => 1000,
            Class::Input => share,
            _ if self.has_real_sizes => {
                let task = TaskId { stage: self.graph.producer(id.kind).unwrap().stage, index: id.index };
                (share as f64 * self.parted_size(id.kind) * self.group_size(task)) as u64
            }
            _ if matches!(id.kind, Kind::IdCollisions | Kind::WholeIds) => share / 1000,
            _ => share / 4,
        };
        (bytes, keys)
    }

    /// The even seeds of jobs with many parts are connected data: every region writes to every other.
    fn is_connected(&self) -> bool {
        self.parts >= 8 && self.seed.is_multiple_of(2)
    }

    /// The bytes of all files of a kind, as a share of the input.
    fn parted_size(&self, kind: Kind) -> f64 {
        if let Some(bytes) = light::point_bytes(kind).filter(|_| !self.graph.optional_stages().is_empty()) {
            let lists = self.graph.producer(kind).is_some_and(|spec| spec.width == Width::Parts);
            let length = if lists { self.spec.k as f64 / 20.0 } else { 1.0 };
            return length * bytes * self.spec.points as f64 / self.spec.input_bytes() as f64;
        }
        let producer = self.graph.producer(kind).unwrap();
        let is_first = producer.outputs.iter().find(|other| other.class() == kind.class()) == Some(&kind);
        let is_about_collisions = |kind| matches!(kind, Kind::IdCollisions | Kind::WholeIds);
        let shuffle = self
            .graph
            .kinds()
            .filter(|&kind| kind.class() == Class::Exchange && !self.is_for_scores_only(kind))
            .filter(|kind| !kind.is_durable() && !is_about_collisions(*kind))
            .count()
            - 1;
        match (kind.class(), producer.round, producer.width) {
            _ if is_about_collisions(kind) => 0.001,
            (Class::Exchange, 1, Width::Shards) if is_first => 0.85,
            // The one shuffle that is stored twice has a bit for each sketch.
            (Class::Exchange, ..) if kind.is_durable() => 0.002,
            (Class::Exchange, ..) => (PARTED_REPLICATION - 0.85) / shuffle as f64,
            (Class::State, 1, Width::Segments) if is_first => 1.0,
            (Class::State, 1, Width::Regions) if is_first && !self.is_divided() => 1.0,
            (Class::State, 1, Width::Parts) if is_first => 0.77 * self.spec.k as f64 / 20.0,
            (Class::Result, _, Width::Segments) if kind.scores().is_some() => 1.2,
            (Class::State, 2.., _) => 0.15,
            _ => 0.01,
        }
    }

    /// How much of this shuffle a reader gets, where the mean is 1.
    pub fn shuffle_size(&self, kind: Kind, key: u32) -> f64 {
        if let Some(record) = &self.record {
            return record.shuffle_size(kind, key);
        }
        let is_for_parts = self.graph.readers(kind).any(|spec| spec.width == Width::Parts);
        match key % self.parts {
            _ if !is_for_parts || !self.has_uneven_parts => 1.0,
            last if last + 1 == self.parts => f64::from(self.parts) / 4.0,
            _ => 0.75 * f64::from(self.parts) / f64::from(self.parts - 1),
        }
    }

    /// The share of a region's work that a task of this stage is.
    fn parted_share(&self, stage: Stage, region: u32) -> f64 {
        let spec = self.graph.spec(stage);
        let is_light = |spec: &&StageSpec| spec.is_regional() && spec.width != Width::Parts && spec.round > 2;
        let light = self.graph.stages().iter().filter(is_light).count();
        let skew = if Self::is_late(region) { self.home_skew } else { -self.home_skew };
        let share = match (spec.round, spec.width) {
            (1, Width::Parts) => 0.35 + skew,
            (_, Width::Parts) => 0.4 - skew,
            (1, Width::Regions) => 0.003,
            (1 | 2, _) => 0.05,
            _ => 0.15 / light as f64,
        };
        share / f64::from(self.graph.tasks_per_region(stage))
    }

    fn may_write_to(&self, writer: u32, those: Dependencies) -> Vec<u32> {
        let blocks = match those.is_reply {
            true => Vec::from_iter(self.files(Kind::FIRST_PASS).flat_map(|(id, file)| {
                let parts = those.parts(writer).filter(|part| file.keys.binary_search(part).is_ok());
                parts.map(|part| (id.index, part))
            })),
            false => {
                let sender = those.sender(writer);
                Vec::from_iter(self.first_pass_of(sender).iter().map(|&part| (sender, part)))
            }
        };
        let ends = blocks.into_iter().map(|(sender, part)| those.ends(sender, part));
        let mut readers = Vec::from_iter(ends.filter(|ends| ends[0] == writer).map(|ends| ends[1]));
        readers.dedup();
        readers
    }

    fn first_pass_of(&self, sender: u32) -> &[u32] {
        self.truth.get(&FileId { kind: Kind::FIRST_PASS, index: sender }).map_or(&[], |file| &file.keys)
    }

    /// A task's size, where its stage's mean is 1. A region's `refine` falls to those of the groups that it wrote to.
    fn group_size(&self, task: TaskId) -> f64 {
        let layout = self.graph.layout();
        if task.stage != Stage::Refine || layout.groups() == 1 {
            return 1.0;
        }
        let parts = self.first_pass_of(task.index / layout.groups());
        let own = parts.iter().filter(|&&part| layout.group_of(part) == task.index % layout.groups());
        f64::from(layout.groups()) * own.count() as f64 / parts.len().max(1) as f64
    }

    pub fn results(&self) -> impl Iterator<Item = (&FileId, &Output)> {
        self.truth.iter().filter(|(id, _)| id.kind.class() == Class::Result)
    }

    /// The results that hold lists, and not scores.
    pub fn rows(&self) -> impl Iterator<Item = FileId> {
        self.truth.keys().copied().filter(|id| id.kind.scores().is_some())
    }

    fn region_seconds(&self, index: u32) -> f64 {
        self.hardness * Dice(hash((self.seed, index))).between(1.4, 1.8)
    }

    /// The CPU time of an attempt, on a node whose last task of any region was `previous`.
    pub fn attempt_seconds(&self, work: &Assignment, previous: Option<TaskId>) -> f64 {
        let (task, served) = (work.task, work.task.served());
        let whole = |task: TaskId| self.seconds(task, &self.graph.spec(task.stage).outputs);
        let home_seconds = || {
            let parts = self.graph.tasks_of(Stage::Search, self.graph.region(task).unwrap());
            parts.map(|index| whole(TaskId { stage: Stage::Search, index })).sum::<f64>()
        };
        let [scouting, sifting] = light::scouting_and_sifting(served.stage, self.record.is_some());
        match task.stage {
            Stage::Lighten => light::LIGHTENING_SHARE * home_seconds(),
            _ if task != served => {
                let has_copy = |last: TaskId| {
                    last != last.served() && self.graph.region(last) == self.graph.region(task)
                };
                let decoding = if previous.is_some_and(has_copy) { 0.0 } else { light::DECODING_SHARE };
                scouting * whole(served) + decoding * home_seconds()
            }
            _ if has_leads(work) => sifting * whole(task),
            _ => self.seconds(task, &work.wanted),
        }
    }

    /// On a core of its own, in about the proportions of a real job.
    fn seconds(&self, task: TaskId, wanted: &[Kind]) -> f64 {
        if let Some(record) = &self.record {
            return record.seconds(task, wanted);
        }
        let spec = self.graph.spec(task.stage);
        let usual = match (spec.round, spec.width) {
            _ if self.is_divided() && spec.is_regional() => {
                let region = self.graph.region(task).unwrap();
                let shuffle = spec.inputs.iter().filter(|input| matches!(input, Input::Shuffle(_)));
                let is_shortened =
                    spec.outputs.contains(&Kind::Survivors) && !wanted.contains(&Kind::Survivors);
                self.region_seconds(region)
                    * if is_shortened { 1.0 / 3.0 } else { 1.0 }
                    * shuffle.map(|input| self.shuffle_size(input.kind(), task.index)).product::<f64>()
                    * self.parted_share(task.stage, region)
                    * self.group_size(task)
                    * self.surprises.get(&region).unwrap_or(&1.0)
            }
            (1, Width::Regions) if wanted.iter().any(|kind| kind.class() == Class::Result) => {
                self.region_seconds(task.index) * self.surprises.get(&task.index).unwrap_or(&1.0)
            }
            (1, Width::Regions) => 0.4 * self.region_seconds(task.index),
            (1, Width::Shards) => 0.4,
            _ if task.stage == Stage::Draft => 0.3,
            // `shrink` does most of what a sender must do before the last pass.
            _ if task.stage == Stage::Complete => 0.03,
            // Most regions get little of a shuffle, and a few get nearly all.
            (2 | 3, Width::Segments) if hash((self.seed, task.index, "mail")).is_multiple_of(8) => 0.5,
            _ => 0.03,
        };
        usual * Dice(hash((self.seed, isize::from(task.stage.seed()), task.index))).between(0.85, 1.15)
    }

    pub fn output(&self, task: TaskId, wanted: &[Kind]) -> TaskOutput {
        let mut output = TaskOutput::default();
        let written = |kind: &Kind| {
            Some(FileId { kind: *kind, index: task.index }).filter(|id| self.truth.contains_key(id))
        };
        if let Some(id) = wanted.iter().filter(|kind| kind.scores().is_some()).find_map(written) {
            // One row in each file, and all the others in the first.
            let is_first = self.rows().next() == Some(id);
            let rows = self.spec.queries.map_or(self.spec.points, |queries| queries.rows);
            output.rows = if is_first { rows + 1 - self.rows().count() as u64 } else { 1 };
            output.digest = [hash(id), 0];
        }
        if self.graph.spec(task.stage).outputs.contains(&Kind::Plan) {
            output.plan = Some(self.plan());
        }
        if task.stage == Stage::Balance {
            output.revision = Some(self.revision());
        }
        output
    }

    fn revision(&self) -> Revision {
        if let Some(record) = &self.record {
            return record.revision.clone();
        }
        let PlanSummary { region_seconds, region_later_seconds, .. } = self.plan();
        let early_senders = (0..self.regions).map(|region| self.early_senders(region)).collect();
        Revision { sketches: 1e6, region_seconds, region_later_seconds, early_senders }
    }

    /// The plan's bytes for each kind of exchange file. A job that is not divided is forecast a replication of 1.
    fn forecast_bytes(&self) -> BTreeMap<Kind, f64> {
        let kinds = Vec::from_iter(self.graph.kinds().filter(|kind| kind.class() == Class::Exchange));
        let bytes = |kind: Kind| match self.files(kind).map(|(_, file)| file.bytes as f64).sum::<f64>() {
            _ if !self.has_real_sizes => self.spec.input_bytes() as f64 / kinds.len() as f64,
            bytes if kind < Kind::Support => bytes,
            bytes if kind == Kind::Support => bytes * self.forecast_errors[0],
            bytes => bytes * self.forecast_errors[0] * self.forecast_errors[1],
        };
        let mut forecast = BTreeMap::from_iter(kinds.iter().map(|&kind| (kind, bytes(kind))));
        // A real plan, too, may tell some kinds only as part of a later one.
        let middle = [Kind::Refinements, Kind::Estimates, Kind::Requests].map(|kind| forecast.remove(&kind));
        forecast.entry(Kind::Details).and_modify(|bytes| *bytes += middle.iter().flatten().sum::<f64>());
        forecast
    }

    fn plan(&self) -> PlanSummary {
        if let Some(record) = &self.record {
            return record.plan.clone();
        }
        let (early, later) = if self.is_divided() { (0.4, 0.6) } else { (1.0, 1.0) };
        let seconds = |share| {
            Vec::from_iter(
                (0..self.regions)
                    .map(|index| (self.region_seconds(index) * share * self.forecast_scale) as f32),
            )
        };
        PlanSummary {
            chosen: Forecast {
                layout: kestrel_task::Layout {
                    exchange: self.exchange,
                    regions: self.regions,
                    segments: self.segments,
                    parts: self.parts,
                    has_exact_answers: false,
                },
                replication: if self.has_real_sizes { PARTED_REPLICATION } else { 1.0 },
                seconds: 10.0,
                task_memory_bytes: if self.is_memory_tight { 3 << 30 } else { 1 << 28 },
                disk_bytes: 0,
            },
            alternatives: Vec::new(),
            region_seconds: seconds(early),
            region_later_seconds: seconds(later),
            intrinsic_dimension: 5.0,
            repeat_share: 0.0,
            kind_bytes: self.forecast_bytes(),
            sketches: 1e6 * self.forecast_errors[0],
            quantities: Default::default(),
            warning: None,
            advice: None,
        }
    }
}
