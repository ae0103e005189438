//! The stages of a job and the files between them, as data. Schedulers know nothing else of the method.
//!
//! `kind` and `stage` name the files and the tasks, and `table` lists those that a job has, given its options and its
//! plan. A [`Graph`] holds that list, and answers a scheduler's questions about it.

mod dependencies;
mod kind;
mod stage;
mod table;

use std::ops::Range;

pub use dependencies::Dependencies;
pub use kind::{Class, FileId, Kind};
pub use stage::{Input, Stage, StageSpec, TaskId, Width};

use crate::{JobSpec, Layout, PlanSummary};

/// The stages that one job has, and how many tasks each has.
#[derive(Clone, Debug, PartialEq)]
pub struct Graph {
    /// The optional ones come last.
    stages: Vec<StageSpec>,
    /// How many are not optional.
    required: usize,
    /// By stage, its place in `stages`; and by kind, that of its producer. A scheduler looks these up for every task.
    places: [Option<u8>; 256],
    producers: [Option<u8>; 256],
    shards: u32,
    id_buckets: u32,
    layout: Layout,
}

impl Graph {
    /// Without a plan, the graph has only the stages that make one. The whole graph begins with the same stages.
    pub fn new(spec: &JobSpec, plan: Option<&PlanSummary>) -> Graph {
        let layout = plan.map(|plan| plan.chosen.layout);
        let optional = layout.map_or(Vec::new(), |layout| table::optional_stages(spec, layout));
        Graph::of([table::stages(spec, layout), optional].concat(), spec, plan)
    }

    /// A graph of any stages, less their inputs that none of them writes.
    ///
    /// # Panics
    /// If the stages are out of order, or their inputs and outputs do not fit together.
    pub fn of(mut stages: Vec<StageSpec>, spec: &JobSpec, plan: Option<&PlanSummary>) -> Graph {
        let written: Vec<Kind> = stages.iter().flat_map(|stage| stage.outputs.clone()).collect();
        for stage in &mut stages {
            stage.inputs.retain(|input| input.kind() == Kind::Shard || written.contains(&input.kind()));
        }
        let layout = plan.map_or(Layout::UNPLANNED, |plan| plan.chosen.layout);
        let required = stages.partition_point(|spec| spec.stage < Stage::Lighten);
        let (mut places, mut producers) = ([None; 256], [None; 256]);
        for (place, spec) in (0..).zip(&stages) {
            places[spec.stage as usize] = Some(place);
            spec.outputs.iter().for_each(|kind| _ = producers[*kind as usize].get_or_insert(place));
        }
        let (shards, id_buckets) = (spec.shards, spec.id_buckets());
        let graph = Graph { stages, required, places, producers, shards, id_buckets, layout };
        assert!(graph.stages.is_sorted_by(|a, b| a.stage < b.stage), "the stages are out of order");
        graph.stages.iter().for_each(|stage| graph.check(stage));
        graph
    }

    fn check(&self, spec: &StageSpec) {
        let stage = spec.stage;
        assert!(spec.idle_without.is_none_or(|kind| spec.input(kind).is_some()), "{stage:?} is always idle");
        for &kind in &spec.outputs {
            assert_eq!(
                self.producer(kind).map(|first| first.stage),
                Some(stage),
                "two stages write {kind:?}"
            );
        }
        for &input in &spec.inputs {
            let Some(producer) = self.producer(input.kind()) else { continue };
            let (readers, writers) = (self.tasks(stage), self.tasks(producer.stage));
            let fits = producer.stage < stage
                && match input {
                    Input::Own(_) => readers == writers,
                    Input::Region(_) => spec.is_regional() && producer.is_regional(),
                    Input::Parts(_) => spec.is_regional() && producer.is_regional() && writers >= readers,
                    Input::Every(_) | Input::Shuffle(_) => true,
                    Input::Earlier(_) | Input::Leads(_) => false,
                };
            let is_its_own = matches!(input, Input::Earlier(_)) && producer.stage == stage
                || matches!(input, Input::Leads(_)) && readers == writers;
            assert!(fits || is_its_own, "{stage:?} cannot read {input:?} from {:?}", producer.stage);
        }
    }

    /// Those that must run, in an order in which they can.
    pub fn stages(&self) -> &[StageSpec] {
        &self.stages[..self.required]
    }

    /// Those that only save time. A scheduler runs whichever of their tasks it likes, and no other task waits for them.
    pub fn optional_stages(&self) -> &[StageSpec] {
        &self.stages[self.required..]
    }

    /// The stage that can find leads for this one, if any can.
    pub fn scouts(&self, stage: Stage) -> Option<&StageSpec> {
        let leads = self.spec(stage).inputs.iter().find(|input| matches!(input, Input::Leads(_)))?;
        self.producer(leads.kind())
    }

    /// `None` if this job has no such stage.
    #[inline]
    pub fn get(&self, stage: Stage) -> Option<&StageSpec> {
        self.places[stage as usize].map(|place| &self.stages[usize::from(place)])
    }

    /// # Panics
    /// If this job has no such stage.
    #[inline]
    pub fn spec(&self, stage: Stage) -> &StageSpec {
        self.get(stage).unwrap_or_else(|| panic!("this job has no stage {stage:?}"))
    }

    /// How many tasks the stage has, idle ones included.
    pub fn tasks(&self, stage: Stage) -> u32 {
        match self.spec(stage).width {
            Width::Fixed(count) => count,
            Width::Shards => self.shards,
            Width::IdBuckets => self.id_buckets,
            Width::Regions | Width::Segments | Width::Parts | Width::Groups => {
                self.regions() * self.tasks_per_region(stage)
            }
        }
    }

    /// How many tasks each region has in a stage that works on regions.
    #[inline]
    pub fn tasks_per_region(&self, stage: Stage) -> u32 {
        match self.spec(stage).width {
            Width::Parts => self.layout.segments * self.layout.parts,
            Width::Groups => self.layout.segments * self.layout.groups(),
            Width::Segments => self.layout.segments,
            _ => 1,
        }
    }

    /// The indexes of one region's tasks in a stage that works on regions.
    #[inline]
    pub fn tasks_of(&self, stage: Stage, region: u32) -> Range<u32> {
        region * self.tasks_per_region(stage)..(region + 1) * self.tasks_per_region(stage)
    }

    /// How the plan divides the work. There are no regions until there is a plan.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// Zero until there is a plan.
    pub fn regions(&self) -> u32 {
        self.layout.regions
    }

    /// How many tasks each segment has in a stage of [`Width::Parts`].
    pub fn parts(&self) -> u32 {
        self.layout.parts
    }

    /// The region that the task works on, if it works on one.
    pub fn region(&self, task: TaskId) -> Option<u32> {
        self.spec(task.stage).is_regional().then(|| task.index / self.tasks_per_region(task.stage))
    }

    /// The job's input, and then every kind that a stage writes, in the order of the stages.
    pub fn kinds(&self) -> impl DoubleEndedIterator<Item = Kind> {
        std::iter::once(Kind::Shard).chain(self.stages.iter().flat_map(|spec| spec.outputs.iter().copied()))
    }

    /// `None` for the job's input, and for a kind that this job does not write.
    #[inline]
    pub fn producer(&self, kind: Kind) -> Option<&StageSpec> {
        self.producers[kind as usize].map(|place| &self.stages[usize::from(place)])
    }

    /// The stages that must run, and list `kind` as an input.
    pub fn readers(&self, kind: Kind) -> impl Iterator<Item = &StageSpec> {
        self.stages().iter().filter(move |spec| spec.input(kind).is_some())
    }

    /// Whether no task that leads to a result ever waits for this stage.
    pub fn is_leaf(&self, stage: Stage) -> bool {
        let mut readers = self.spec(stage).outputs.iter().flat_map(|kind| self.readers(*kind));
        readers.all(|reader| reader.stage > stage && self.is_check(reader.stage))
    }

    /// Whether no result depends on this stage, which can only fail the job.
    pub fn is_check(&self, stage: Stage) -> bool {
        self.spec(stage).outputs.iter().all(|kind| kind.class() == Class::Exchange) && self.is_leaf(stage)
    }

    /// The indexes of the files that the task may read for this input. Of a shuffle, it reads only those that hold its key.
    #[inline]
    pub fn sources(&self, TaskId { stage, index }: TaskId, input: Input) -> Range<u32> {
        let producer = || self.producer(input.kind()).map(|spec| spec.stage);
        match input {
            Input::Own(_) | Input::Earlier(_) | Input::Leads(_) => index..index + 1,
            Input::Region(_) => producer()
                .map_or(0..0, |producer| self.tasks_of(producer, index / self.tasks_per_region(stage))),
            Input::Parts(_) => producer().map_or(0..0, |finer| self.within(TaskId { stage, index }, finer)),
            Input::Every(_) | Input::Shuffle(_) => {
                0..producer().map_or(self.shards, |stage| self.tasks(stage))
            }
        }
    }

    /// The tasks of a stage that is divided at least as finely, whose work falls within this task's.
    #[inline]
    fn within(&self, TaskId { stage, index }: TaskId, finer: Stage) -> Range<u32> {
        let edge = |index: u32| (index * self.tasks_per_region(finer)).div_ceil(self.tasks_per_region(stage));
        edge(index)..edge(index + 1)
    }

    /// The inverse of [`Self::sources`]: the tasks of `stage` that may read file `index` for this input.
    #[inline]
    pub fn consumers(&self, stage: Stage, input: Input, index: u32) -> Range<u32> {
        match input {
            Input::Own(_) | Input::Earlier(_) | Input::Leads(_) => index..index + 1,
            Input::Region(kind) => self
                .producer(kind)
                .map_or(0..0, |producer| self.tasks_of(stage, index / self.tasks_per_region(producer.stage))),
            Input::Parts(kind) => self.producer(kind).map_or(0..0, |finer| {
                let reader = index * self.tasks_per_region(stage) / self.tasks_per_region(finer.stage);
                reader..reader + 1
            }),
            Input::Every(_) | Input::Shuffle(_) => 0..self.tasks(stage),
        }
    }

    /// Whether a scheduler must know which keys a file of `kind` holds.
    pub fn is_shuffled(&self, kind: Kind) -> bool {
        self.shuffle_reader(kind).is_some()
    }

    /// The stage that reads `kind` as a shuffle, if any does.
    pub fn shuffle_reader(&self, kind: Kind) -> Option<&StageSpec> {
        self.readers(kind).find(|spec| spec.input(kind) == Some(Input::Shuffle(kind)))
    }

    /// Which tasks can write shuffle blocks of `kind` to a reader, where that is fewer than all. It is known
    /// if both this shuffle and the first pass go between whole regions, and for the readers that are groups.
    pub fn dependencies(&self, kind: Kind) -> Option<Dependencies> {
        let is_between_regions = |kind| {
            let is_whole = |spec: &StageSpec| spec.is_regional() && self.tasks_per_region(spec.stage) == 1;
            self.producer(kind).is_some_and(is_whole) && self.readers(kind).all(is_whole)
        };
        let (is_reply, reader) = (kind.is_reply()?, self.shuffle_reader(kind)?);
        let is_known =
            reader.width == Width::Groups || is_between_regions(kind) && is_between_regions(Kind::FIRST_PASS);
        let [writers, readers] = [self.producer(kind)?, reader].map(|spec| self.tasks_per_region(spec.stage));
        let [sending, receiving] = if is_reply { [readers, writers] } else { [writers, readers] };
        is_known.then_some(Dependencies { is_reply, sending, receiving, parts: self.parts() })
    }
}
