//! The stages of a job and the files between them, as data. Schedulers know nothing else of the method.
//!
//! A job's [`Graph`] is built from its options and its plan by `stages`, the one table in this file.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Exchange, JobSpec, Layout, PlanSummary, Scoring};

/// A set of like tasks. Stages are declared in an order in which they can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    /// Draws a shard's share of the sample.
    Sample,
    /// Joins the sample, and picks the probes: points whose neighbourhoods stand for everyone's.
    Survey,
    /// Looks for the probes' nearest neighbours in a larger share of a shard.
    Probe,
    /// Finds for each probe a distance within which the whole dataset has about a hundred points.
    Limit,
    /// Looks for those points in a whole shard.
    Scan,
    /// Chooses pivots and regions, and forecasts.
    Plan,
    /// Sends each point of a shard to its region, and each id to its bucket.
    Route,
    /// Fails the job if an id appears twice, or finds the ids' fingerprints that collide.
    CheckIds,
    /// Sends whole those of a shard's ids whose fingerprints collide.
    ResendIds,
    /// Fails the job if one of those appears twice.
    RecheckIds,
    /// With queries only: fails the job if one of their ids appears twice.
    CheckQueryIds,
    /// Indexes a region for them.
    QueryIndex,
    /// Searches a region for the queries that fall in it, and sends on those whose balls touch other regions.
    QueryHome,
    /// Searches a region for those, and replies with ids and distances.
    QueryRemote,
    /// Merges the replies, and stores the queries' lists.
    QueryMerge,
    /// Indexes and searches a region of one part, and stores the lists that no other region can change.
    Home,
    /// Indexes one segment of a region that is searched in parts.
    Index,
    /// Searches a sample of such a region, and describes each border to the region across it.
    Profile,
    /// Lists the rules that each of its borders could have, and what each would cost.
    Price,
    /// Chooses the rules of all borders together, so that the regions have equal work.
    Balance,
    /// Searches one part of such a region.
    Search,
    /// Answers the surplus copies of a repeated vector where they lie.
    Repeats,
    /// Sends coarse sketches of the points near a region's borders.
    Sketch,
    /// Searches a region for those sketches, and says which have candidates.
    Match,
    /// Sends more bits of those that do.
    Refine,
    /// Tests their candidates again, and tells their rough distances.
    Measure,
    /// Shrinks radii by those distances, and asks for the remote points that are still within them.
    Shrink,
    /// Sends the rest of the points that still matter.
    Complete,
    /// Ranks their candidates exactly, and replies with ids and distances.
    Answer,
    /// In a direct exchange, sends the points near a region's borders whole.
    Send,
    /// Searches a region for those points, and replies with ids and distances.
    Join,
    /// Gathers what the sketch exchange found, and asks about the rounded distances that tie.
    Merge,
    /// Tells those distances exactly.
    Resolve,
    /// Adds what the exchange found to the home lists, and stores the last rows.
    Finish,
    /// With scores only, like all that follow: names the foreign points in a region's lists to their owners.
    ScoreAsk,
    /// Finds the job's usual k-distance.
    ScoreScale,
    /// Tells other regions the k-distances that they asked for.
    ScoreAnswer,
    /// Compares each of a region's points with its neighbours, and finds groups of near-duplicates.
    ScoreMeasure,
    /// Adds what other regions' lists say of those points.
    ScoreCombine,
    /// Adds up the regions' counts of each measure, from which a point's rank follows.
    ScoreRank,
    /// Stores each row's score and reason.
    Scores,
}

/// What a file holds. Exactly one stage writes each kind, one file at most for each task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// A piece of the job's input. No task writes it.
    Shard,
    Sample,
    ProbeSample,
    Survey,
    Probes,
    Hits,
    Limits,
    Nearby,
    Plan,
    Points,
    Ids,
    IdCollisions,
    WholeIds,
    Surplus,
    Queries,
    QueryIds,
    QueryLists,
    RemoteQueries,
    QueryAnswers,
    Index,
    Settled,
    Piles,
    HomeRows,
    Profiles,
    OwnProfiles,
    RegionSample,
    Prices,
    Rules,
    HomeLists,
    SegmentMatches,
    PartRadii,
    RepeatRows,
    HomeRadii,
    Support,
    OwnRules,
    Ranks,
    Sent,
    Survivors,
    Matched,
    Refinements,
    Refined,
    Estimates,
    Measured,
    ReverseBounds,
    FinalRadii,
    Requests,
    Shrunk,
    Details,
    Completed,
    SentIds,
    Answers,
    ReceivedIds,
    Told,
    ReverseMatches,
    Gathered,
    Ties,
    TieBreaks,
    FinishRows,
    Owners,
    Fingerprints,
    OwnKDistances,
    Numbering,
    KDistanceCounts,
    Scale,
    KDistances,
    Candidates,
    Sightings,
    Reachabilities,
    OwnFindings,
    Measures,
    MeasureCounts,
    MeasureTotals,
    HomeScores,
    RepeatScores,
    FinishScores,
}

/// How a file's bytes are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    Input,
    /// Samples, pivots and the like.
    Control,
    /// About points, for other tasks: replication, counted as written or as read, whichever is more.
    Exchange,
    /// What a region or shard keeps for its own next task. Replication whenever another node reads it.
    State,
    /// Parquet rows of the answer.
    Result,
}

/// How many tasks a stage has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Width {
    Fixed(u32),
    Shards,
    IdBuckets,
    Regions,
    /// [`Layout::segments`] tasks for each region. All of them must run on one node, or what they pass each
    /// other counts as replication. The index of one is `region * segments + lane`.
    Segments,
    /// [`Layout::parts`] tasks for each segment, which share its work. The index of one is
    /// `segment * parts + part`, and is also the key of its mail and its name as a sender.
    Parts,
}

/// Which files of a kind a task reads. A producer that wrote no such file contributes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// The file with this task's own index. The task runs best where that file is.
    Own(Kind),
    /// All the files of the task's region. The task runs best where they are.
    Region(Kind),
    /// For a segment's task, the files of all its parts.
    Parts(Kind),
    /// Every file of the kind, once its whole stage has run.
    Every(Kind),
    /// Those that hold this task's index as a key, once their whole stage has run, or all their
    /// [`Graph::correspondents`].
    Mail(Kind),
    /// What an earlier attempt at this very task wrote, if it still exists. Never waited for.
    Earlier(Kind),
}

impl Input {
    pub const fn kind(self) -> Kind {
        let (Self::Own(kind)
        | Self::Region(kind)
        | Self::Parts(kind)
        | Self::Every(kind)
        | Self::Mail(kind)
        | Self::Earlier(kind)) = self;
        kind
    }
}

/// The only tasks that write mail of some kind to a reader, given an earlier kind of mail. The reader
/// need then wait only for those, so that a slow or lost region holds up just its neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Correspondents {
    /// Those that the reader's own file of that kind is addressed to.
    AddressedBy(Kind),
    /// Those whose files of that kind are addressed to the reader.
    Addressing(Kind),
}

impl Correspondents {
    pub const fn first(self) -> Kind {
        let (Self::AddressedBy(kind) | Self::Addressing(kind)) = self;
        kind
    }
}

/// One stage, as one job runs it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageSpec {
    pub stage: Stage,
    pub round: u8,
    pub width: Width,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Kind>,
    /// A task that has no input file of this kind has nothing to do, and is not run.
    pub idle_without: Option<Kind>,
}

impl StageSpec {
    /// A stage all of whose tasks run.
    pub fn new(stage: Stage, round: u8, width: Width, inputs: &[Input], outputs: &[Kind]) -> Self {
        Self { stage, round, width, inputs: inputs.to_vec(), outputs: outputs.to_vec(), idle_without: None }
    }

    /// The same stage, less the tasks that have no input file of `kind`.
    pub fn idle_without(self, kind: Kind) -> Self {
        Self { idle_without: Some(kind), ..self }
    }

    /// How the stage reads `kind`, if it does.
    pub fn input(&self, kind: Kind) -> Option<Input> {
        self.inputs.iter().copied().find(|input| input.kind() == kind)
    }

    /// Whether each task works on one region, or on a part of one.
    pub fn is_regional(&self) -> bool {
        matches!(self.width, Width::Regions | Width::Segments | Width::Parts)
    }

    /// Whether each task works on a region or a segment, and is not one of several parts.
    pub fn is_undivided(&self) -> bool {
        matches!(self.width, Width::Regions | Width::Segments)
    }
}

/// The stages of a job, in the order of [`Stage`]. Until there is a plan, they are those of round 0.
/// A stage may list inputs that only some jobs write: [`Graph::of`] drops the others.
#[rustfmt::skip]
fn stages(spec: &JobSpec, layout: Option<Layout>) -> Vec<StageSpec> {
    use Input::{Earlier, Every, Mail, Own, Parts, Region};
    use Width::{Fixed, IdBuckets, Regions, Segments, Shards};
    use {Kind as K, Stage as S};
    let stage = StageSpec::new;
    let mut stages = vec![
        stage(S::Sample, 0, Shards,   &[Own(K::Shard)],                                     &[K::Sample, K::ProbeSample]),
        stage(S::Survey, 0, Fixed(1), &[Every(K::Sample)],                                  &[K::Survey, K::Probes]),
        stage(S::Probe,  0, Shards,   &[Own(K::ProbeSample), Every(K::Probes)],             &[K::Hits]).idle_without(K::ProbeSample),
        stage(S::Limit,  0, Fixed(1), &[Own(K::Probes), Every(K::Hits)],                    &[K::Limits]).idle_without(K::Probes),
        stage(S::Scan,   0, Shards,   &[Own(K::Shard), Every(K::Probes), Every(K::Limits)], &[K::Nearby]).idle_without(K::Limits),
        stage(S::Plan,   0, Fixed(1), &[Own(K::Survey), Own(K::Limits), Every(K::Nearby)],  &[K::Plan]),
    ];
    let Some(layout) = layout else { return stages };
    stages.extend([
        stage(S::Route,      1, Shards,    &[Own(K::Shard), Every(K::Plan)],        &[K::Points, K::Ids, K::Surplus]),
        stage(S::CheckIds,   1, IdBuckets, &[Every(K::Ids)],                        &[K::IdCollisions]),
        stage(S::ResendIds,  1, Shards,    &[Own(K::Shard), Mail(K::IdCollisions)], &[K::WholeIds]).idle_without(K::IdCollisions),
        stage(S::RecheckIds, 1, IdBuckets, &[Mail(K::WholeIds)],                    &[]).idle_without(K::WholeIds),
    ]);
    if spec.queries.is_some() {
        let route = stages.iter_mut().find(|spec| spec.stage == S::Route).expect("it was just added");
        route.outputs.extend([K::Queries, K::QueryIds]);
        stages.push(stage(S::CheckQueryIds, 1, Fixed(spec.query_id_buckets()), &[Every(K::QueryIds)], &[]));
        let home = |points, outputs| {
            stage(S::QueryHome, 2, Width::Parts, &[points, Mail(K::Queries), Every(K::Plan)], outputs).idle_without(K::Queries)
        };
        let index = stage(S::QueryIndex, 1, Regions, &[Every(K::Points), Every(K::Plan)], &[K::Index]);
        match (layout.regions, layout.parts) {
            (1, 1) => stages.push(home(Every(K::Points), &[K::FinishRows])),
            (1, _) => stages.extend([index, home(Region(K::Index), &[K::FinishRows])]),
            _ => stages.extend([
                index,
                home(Region(K::Index), &[K::QueryLists, K::RemoteQueries]),
                stage(S::QueryRemote, 3, Width::Parts, &[Region(K::Index), Mail(K::RemoteQueries), Every(K::Plan)],
                      &[K::QueryAnswers]).idle_without(K::RemoteQueries),
                stage(S::QueryMerge,  4, Width::Parts, &[Own(K::QueryLists), Mail(K::QueryAnswers)],
                      &[K::FinishRows]).idle_without(K::QueryLists),
            ]),
        }
        return stages;
    }
    // Every task of the search and the exchange reads the plan, if only for its layout.
    let stage = |name, round, width, inputs: &[Input], outputs: &[Kind]| {
        stage(name, round, width, &[inputs, &[Every(K::Plan)]].concat(), outputs)
    };
    if layout.is_divided() {
        stages.push(stage(S::Index, 1, Segments, &[Every(K::Points)], &[K::Index, K::Piles]));
        if layout.regions > 1 {
            stages.extend([
                stage(S::Profile, 1, Regions,  &[Region(K::Index)],
                      &[K::Profiles, K::OwnProfiles, K::RegionSample]).idle_without(K::Index),
                stage(S::Price,   1, Regions,  &[Own(K::RegionSample), Own(K::OwnProfiles), Mail(K::Profiles)],
                      &[K::Prices]).idle_without(K::RegionSample),
                stage(S::Balance, 1, Fixed(1), &[Every(K::Prices)], &[K::Rules]),
            ]);
        }
        stages.push(
            stage(S::Search, 1, Width::Parts, &[Region(K::Index)],
                  &[K::HomeLists, K::SegmentMatches, K::PartRadii]).idle_without(K::Index),
        );
    } else {
        stages.push(
            stage(S::Home, 1, Regions, &[Every(K::Points), Earlier(K::Settled)],
                  &[K::HomeRows, K::Settled, K::Index, K::Piles, K::Profiles, K::OwnProfiles, K::HomeLists, K::PartRadii]),
        );
    }
    stages.push(
        StageSpec::new(S::Repeats, 2, Shards, &[Own(K::Surplus), Mail(K::Piles)], &[K::RepeatRows, K::RepeatScores]).idle_without(K::Surplus),
    );
    let rules: &[Input] = if layout.is_divided() { &[Every(K::Rules)] } else { &[Own(K::OwnProfiles), Mail(K::Profiles)] };
    let send = |name| {
        stage(name, 2, Segments, &[&[Own(K::Index), Parts(K::PartRadii)], rules].concat(),
              &[K::Support, K::OwnRules, K::Ranks, K::Sent, K::HomeRadii]).idle_without(K::Index)
    };
    // A task that receives points searches every segment of its region for them.
    let receive = |name, round, width, mail, inputs: &[Input], outputs| {
        let region = [K::Index, K::HomeRadii, K::OwnRules, K::Ranks].map(Region);
        stage(name, round, width, &[&region, inputs, &[Mail(mail)]].concat(), outputs).idle_without(mail)
    };
    let finish = |found: &[Input]| {
        stage(S::Finish, 4, Segments, &[&[Own(K::Index), Parts(K::HomeLists), Parts(K::SegmentMatches)], found].concat(),
              &[K::FinishRows, K::Owners]).idle_without(K::HomeLists)
    };
    match layout.exchange {
        _ if layout.regions == 1 => stages.extend(layout.is_divided().then(|| finish(&[]))),
        Exchange::Sketch => stages.extend([
            send(S::Sketch),
            receive(S::Match,   2, Width::Parts, K::Support, &[Earlier(K::Survivors)], &[K::Survivors, K::Matched]),
            stage(S::Refine,    3, Segments, &[Own(K::Index), Own(K::Sent), Mail(K::Survivors)],
                  &[K::Refinements, K::Refined]).idle_without(K::Survivors),
            receive(S::Measure, 3, Segments, K::Refinements, &[Parts(K::Matched)], &[K::Estimates, K::Measured, K::ReverseBounds]),
            stage(S::Shrink,    3, Segments, &[Own(K::Index), Own(K::HomeRadii), Parts(K::HomeLists), Parts(K::SegmentMatches), Own(K::Refined), Region(K::ReverseBounds), Mail(K::Estimates)],
                  &[K::FinalRadii, K::Requests, K::Shrunk]).idle_without(K::Index),
            stage(S::Complete,  3, Segments, &[Own(K::Index), Own(K::Shrunk), Mail(K::Requests)],
                  &[K::Details, K::Completed, K::SentIds]).idle_without(K::Shrunk),
            receive(S::Answer,  3, Segments, K::Details, &[Region(K::FinalRadii), Own(K::Measured), Own(K::SentIds)], &[K::Answers, K::Told, K::ReceivedIds, K::ReverseMatches]),
            stage(S::Merge,     4, Segments, &[Own(K::Index), Parts(K::HomeLists), Parts(K::SegmentMatches), Own(K::Completed), Own(K::ReceivedIds), Region(K::ReverseMatches), Mail(K::Answers)],
                  &[K::Gathered, K::Ties]).idle_without(K::HomeLists),
            StageSpec::new(S::Resolve, 4, Segments, &[Own(K::Told), Mail(K::Ties)], &[K::TieBreaks]).idle_without(K::Ties),
            finish(&[Own(K::Gathered), Mail(K::TieBreaks)]),
        ]),
        Exchange::Direct => stages.extend([
            send(S::Send),
            receive(S::Join, 3, Width::Parts, K::Support, &[], &[K::Answers, K::ReverseMatches]),
            finish(&[Own(K::Sent), Region(K::ReverseMatches), Mail(K::Answers)]),
        ]),
    }
    stages.extend(spec.scores.into_iter().flat_map(scoring_stages));
    stages
}

/// The stages that make scores from the stored rows.
#[rustfmt::skip]
fn scoring_stages(scoring: Scoring) -> Vec<StageSpec> {
    use Input::{Every, Mail, Own};
    use Width::{Fixed, Segments};
    use {Kind as K, Stage as S};
    let stage = |stage, width, inputs: &[&[Input]], outputs| StageSpec::new(stage, 4, width, &inputs.concat(), outputs);
    let rows = &[Own(K::HomeRows), Own(K::FinishRows)];
    // Only the Local Outlier Factor reads the lists twice, and only the combined score needs ranks.
    let for_lof = |inputs| if scoring == Scoring::Lof { inputs } else { &[][..] };
    let mut stages = vec![
        stage(S::ScoreAsk,     Segments, &[rows, &[Own(K::Owners)]],
              &[K::Fingerprints, K::OwnKDistances, K::Numbering, K::KDistanceCounts]),
        stage(S::ScoreScale,   Fixed(1), &[&[Every(K::KDistanceCounts)]], &[K::Scale]),
        stage(S::ScoreAnswer,  Segments, &[&[Own(K::OwnKDistances), Mail(K::Fingerprints)]],
              &[K::KDistances, K::Candidates]).idle_without(K::Fingerprints),
        stage(S::ScoreMeasure, Segments, &[&[Own(K::OwnKDistances), Own(K::Numbering), Mail(K::KDistances), Every(K::Scale)], rows, for_lof(&[Own(K::Candidates)])],
              &[K::Sightings, K::Reachabilities, K::OwnFindings]).idle_without(K::OwnKDistances),
        stage(S::ScoreCombine, Segments, &[&[Own(K::OwnFindings), Own(K::Candidates), Mail(K::Sightings), Mail(K::Reachabilities)], for_lof(rows)],
              &[K::Measures, K::MeasureCounts]).idle_without(K::OwnFindings),
        stage(S::ScoreRank,    Fixed(1), &[&[Every(K::MeasureCounts)]], &[K::MeasureTotals]),
        stage(S::Scores,       Segments, &[&[Own(K::Measures), Every(K::MeasureTotals)]],
              &[K::HomeScores, K::FinishScores]).idle_without(K::Measures),
    ];
    stages.retain(|spec| spec.stage != S::ScoreRank || scoring == Scoring::Combined);
    stages
}

/// The stages that one job has, and how many tasks each has.
#[derive(Clone, Debug, PartialEq)]
pub struct Graph {
    stages: Vec<StageSpec>,
    shards: u32,
    id_buckets: u32,
    layout: Layout,
}

impl Graph {
    /// Without a plan, the graph has only the stages that make one. The whole graph begins with the same stages.
    pub fn new(spec: &JobSpec, plan: Option<&PlanSummary>) -> Graph {
        Graph::of(stages(spec, plan.map(|plan| plan.chosen.layout())), spec, plan)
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
        let layout = plan.map_or(Layout::UNPLANNED, |plan| plan.chosen.layout());
        let graph = Graph { stages, shards: spec.shards, id_buckets: spec.id_buckets(), layout };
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
                    Input::Parts(_) => spec.is_undivided() && writers == readers * self.parts(),
                    Input::Every(_) | Input::Mail(_) => true,
                    Input::Earlier(_) => false,
                };
            let is_its_own = matches!(input, Input::Earlier(_)) && producer.stage == stage;
            assert!(fits || is_its_own, "{stage:?} cannot read {input:?} from {:?}", producer.stage);
        }
    }

    /// In an order in which they can run.
    pub fn stages(&self) -> &[StageSpec] {
        &self.stages
    }

    /// `None` if this job has no such stage.
    pub fn get(&self, stage: Stage) -> Option<&StageSpec> {
        self.stages.iter().find(|spec| spec.stage == stage)
    }

    /// # Panics
    /// If this job has no such stage.
    pub fn spec(&self, stage: Stage) -> &StageSpec {
        self.get(stage).unwrap_or_else(|| panic!("this job has no stage {stage:?}"))
    }

    /// How many tasks the stage has, idle ones included.
    pub fn tasks(&self, stage: Stage) -> u32 {
        match self.spec(stage).width {
            Width::Fixed(count) => count,
            Width::Shards => self.shards,
            Width::IdBuckets => self.id_buckets,
            Width::Regions | Width::Segments | Width::Parts => self.regions() * self.tasks_per_region(stage),
        }
    }

    /// How many tasks each region has in a stage that works on regions.
    pub fn tasks_per_region(&self, stage: Stage) -> u32 {
        match self.spec(stage).width {
            Width::Parts => self.layout.segments * self.layout.parts,
            Width::Segments => self.layout.segments,
            _ => 1,
        }
    }

    /// The indexes of one region's tasks in a stage that works on regions.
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
    pub fn producer(&self, kind: Kind) -> Option<&StageSpec> {
        self.stages.iter().find(|spec| spec.outputs.contains(&kind))
    }

    /// The stages that list `kind` as an input.
    pub fn readers(&self, kind: Kind) -> impl Iterator<Item = &StageSpec> {
        self.stages.iter().filter(move |spec| spec.input(kind).is_some())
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

    /// The indexes of the files that the task may read for this input. Of mail, it reads only those that hold its key.
    pub fn sources(&self, TaskId { stage, index }: TaskId, input: Input) -> Range<u32> {
        let producer = || self.producer(input.kind()).map(|spec| spec.stage);
        match input {
            Input::Own(_) | Input::Earlier(_) => index..index + 1,
            Input::Region(_) => producer()
                .map_or(0..0, |producer| self.tasks_of(producer, index / self.tasks_per_region(stage))),
            Input::Parts(_) => index * self.parts()..(index + 1) * self.parts(),
            Input::Every(_) | Input::Mail(_) => 0..producer().map_or(self.shards, |stage| self.tasks(stage)),
        }
    }

    /// The inverse of [`Self::sources`]: the tasks of `stage` that may read file `index` for this input.
    pub fn consumers(&self, stage: Stage, input: Input, index: u32) -> Range<u32> {
        match input {
            Input::Own(_) | Input::Earlier(_) => index..index + 1,
            Input::Region(kind) => self
                .producer(kind)
                .map_or(0..0, |producer| self.tasks_of(stage, index / self.tasks_per_region(producer.stage))),
            Input::Parts(_) => index / self.parts()..index / self.parts() + 1,
            Input::Every(_) | Input::Mail(_) => 0..self.tasks(stage),
        }
    }

    /// Whether a scheduler must know which keys a file of `kind` holds.
    pub fn is_mail(&self, kind: Kind) -> bool {
        let is_first = |other| self.correspondents(other).is_some_and(|those| those.first() == kind);
        self.readers(kind).any(|spec| spec.input(kind) == Some(Input::Mail(kind)))
            || self.kinds().any(is_first)
    }

    /// Which tasks can write mail of `kind` to a reader, where that is fewer than all. It is known only
    /// if both kinds of mail pass between whole regions.
    pub fn correspondents(&self, kind: Kind) -> Option<Correspondents> {
        let is_between_regions = |kind| {
            let is_whole = |spec: &StageSpec| spec.is_regional() && self.tasks_per_region(spec.stage) == 1;
            self.producer(kind).is_some_and(is_whole) && self.readers(kind).all(is_whole)
        };
        kind.correspondents().filter(|those| is_between_regions(kind) && is_between_regions(those.first()))
    }
}

impl Kind {
    /// The exchange's first pass. Every later message follows from it, and is in proportion to it.
    pub const FIRST_PASS: Kind = Kind::Support;

    pub const fn class(self) -> Class {
        use Kind as K;
        match self {
            K::Shard => Class::Input,
            K::Sample | K::ProbeSample | K::Survey | K::Probes | K::Hits | K::Plan | K::Settled => {
                Class::Control
            }
            K::Limits | K::Nearby | K::Prices | K::Rules => Class::Control,
            K::Points
            | K::Ids
            | K::IdCollisions
            | K::WholeIds
            | K::Piles
            | K::Profiles
            | K::Support
            | K::Survivors
            | K::Refinements
            | K::Estimates
            | K::Requests
            | K::Details
            | K::Answers
            | K::Ties
            | K::TieBreaks => Class::Exchange,
            K::Queries | K::QueryIds | K::RemoteQueries | K::QueryAnswers => Class::Exchange,
            K::QueryLists => Class::State,
            K::KDistanceCounts | K::Scale | K::MeasureCounts | K::MeasureTotals => Class::Control,
            K::Fingerprints | K::KDistances | K::Sightings | K::Reachabilities => Class::Exchange,
            K::Owners | K::OwnKDistances | K::Numbering => Class::State,
            K::Candidates | K::OwnFindings | K::Measures => Class::State,
            K::Surplus
            | K::Index
            | K::OwnProfiles
            | K::RegionSample
            | K::HomeLists
            | K::SegmentMatches
            | K::PartRadii
            | K::HomeRadii
            | K::OwnRules
            | K::Ranks
            | K::Sent
            | K::Matched
            | K::Refined
            | K::Measured
            | K::ReverseBounds
            | K::FinalRadii
            | K::Shrunk
            | K::Completed
            | K::SentIds
            | K::ReceivedIds
            | K::ReverseMatches
            | K::Told
            | K::Gathered => Class::State,
            K::HomeScores | K::RepeatScores | K::FinishScores => Class::Result,
            K::HomeRows | K::RepeatRows | K::FinishRows => Class::Result,
        }
    }

    /// Whether a cluster fsyncs it on two hosts. All else has one copy, and is rebuilt if lost.
    pub const fn is_durable(self) -> bool {
        matches!(self.class(), Class::Input | Class::Result) || matches!(self, Kind::Plan | Kind::Rules)
            // These are small, and rebuilding one would mean repeating a search.
            || matches!(self, Kind::Settled | Kind::Survivors | Kind::Owners)
    }

    /// For result rows, the kind of file that holds their scores, row for row.
    pub const fn scores(self) -> Option<Kind> {
        match self {
            Kind::HomeRows => Some(Kind::HomeScores),
            Kind::RepeatRows => Some(Kind::RepeatScores),
            Kind::FinishRows => Some(Kind::FinishScores),
            _ => None,
        }
    }

    /// Every later message follows the first pass, there or back.
    const fn correspondents(self) -> Option<Correspondents> {
        match self {
            Kind::Survivors | Kind::Estimates | Kind::Requests | Kind::Answers | Kind::TieBreaks => {
                Some(Correspondents::AddressedBy(Kind::Support))
            }
            Kind::Refinements | Kind::Details | Kind::Ties => Some(Correspondents::Addressing(Kind::Support)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub stage: Stage,
    pub index: u32,
}

/// The file of `kind` that task `index` of its producing stage wrote. Displays as its file name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub kind: Kind,
    pub index: u32,
}

impl fmt::Display for TaskId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.stage.serialize(&mut *out)?;
        write!(out, "-{:05}", self.index)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.kind.serialize(&mut *out)?;
        let is_parquet = matches!(self.kind.class(), Class::Input | Class::Result);
        write!(out, "-{:05}.{}", self.index, if is_parquet { "parquet" } else { "arrow" })
    }
}
