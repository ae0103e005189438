//! The stages of a job and the files between them, as data. Schedulers know nothing else of the method.

use std::fmt;

use serde::{Deserialize, Serialize};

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
    /// Chooses pivots and regions, and forecasts.
    Plan,
    /// Sends each point of a shard to its region, and each id to its bucket.
    Route,
    /// Fails the job if an id appears twice.
    CheckIds,
    /// Searches a region, stores the lists that no other region can change, and sketches the rest.
    Home,
    /// Answers the surplus copies of a repeated vector where they lie.
    Repeats,
    /// Tells other regions roughly how far this one's points are from their sketches.
    Support,
    /// Shrinks radii by those distances, and requests the points that still matter. In a direct exchange, sends whole queries.
    Tighten,
    /// Lends the requested points, and the nearest to each query that no sketch could settle. Or answers whole queries.
    Reach,
    /// Searches the borrowed points, or merges the answers, and stores the last lists.
    Finish,
    /// With scores only: tells other regions the k-th distances of the points that they borrowed.
    Radii,
    /// And then their mean reachability distances.
    Spreads,
    /// Stores each row's Local Outlier Factor.
    Scores,
}

/// What a file holds. Exactly one stage writes each kind, one file at most for each task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// A piece of the job's input. No task writes it.
    Shard,
    Sample,
    Reserve,
    Survey,
    Probes,
    Hits,
    Plan,
    Points,
    Ids,
    Surplus,
    Index,
    Settled,
    Piles,
    HomeRows,
    Open,
    Sketches,
    Sketched,
    RepeatRows,
    Distances,
    Pairs,
    Heard,
    Requests,
    Limits,
    Loans,
    FinishRows,
    HomeWants,
    FinishWants,
    Radii,
    OwnRadii,
    Spreads,
    OwnSpreads,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    Fixed(u32),
    Shards,
    IdBuckets,
    /// Known once the plan is.
    Regions,
}

/// Which files of a kind a task reads. A producer that wrote no such file contributes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    /// The file with this task's own index. The task runs best where that file is.
    Own(Kind),
    /// Every file of the kind, once its whole stage has run.
    Every(Kind),
    /// Those that hold this task's index as a key, once their whole stage has run, or all their
    /// [`Kind::correspondents`].
    Mail(Kind),
    /// What an earlier attempt at this very task wrote, if it still exists. Never waited for.
    Earlier(Kind),
}

impl Input {
    pub const fn kind(self) -> Kind {
        let (Self::Own(kind) | Self::Every(kind) | Self::Mail(kind) | Self::Earlier(kind)) = self;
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

#[derive(Clone, Copy, Debug)]
pub struct StageSpec {
    pub round: u8,
    pub width: Width,
    pub inputs: &'static [Input],
    pub outputs: &'static [Kind],
    /// A task that has no input file of this kind has nothing to do, and is not run.
    pub idle_without: Option<Kind>,
}

impl Stage {
    pub const ALL: &[Stage] = &[
        Stage::Sample,
        Stage::Survey,
        Stage::Probe,
        Stage::Plan,
        Stage::Route,
        Stage::CheckIds,
        Stage::Home,
        Stage::Repeats,
        Stage::Support,
        Stage::Tighten,
        Stage::Reach,
        Stage::Finish,
        Stage::Radii,
        Stage::Spreads,
        Stage::Scores,
    ];

    #[rustfmt::skip]
    pub const fn spec(self) -> StageSpec {
        use Input::{Earlier, Every, Mail, Own};
        use Kind as K;
        use Width::{Fixed, IdBuckets, Regions, Shards};
        let (round, width, inputs, outputs, idle_without): (_, _, &[Input], &[Kind], _) = match self {
            Stage::Sample   => (0, Shards,    &[Own(K::Shard)],                       &[K::Sample, K::Reserve], None),
            Stage::Survey   => (0, Fixed(1),  &[Every(K::Sample)],                    &[K::Survey, K::Probes], None),
            Stage::Probe    => (0, Shards,    &[Own(K::Reserve), Every(K::Probes)],   &[K::Hits],       Some(K::Reserve)),
            Stage::Plan     => (0, Fixed(1),  &[Own(K::Survey), Every(K::Hits)],      &[K::Plan],       None),
            Stage::Route    => (1, Shards,    &[Own(K::Shard), Every(K::Plan)],       &[K::Points, K::Ids, K::Surplus], None),
            Stage::CheckIds => (1, IdBuckets, &[Every(K::Ids)],                       &[],              None),
            Stage::Home     => (1, Regions,   &[Every(K::Points), Every(K::Plan), Earlier(K::Settled)],
                                &[K::HomeRows, K::Settled, K::Index, K::Open, K::Sketches, K::Sketched, K::Piles, K::HomeWants], None),
            Stage::Repeats  => (2, Shards,    &[Own(K::Surplus), Mail(K::Piles)],     &[K::RepeatRows, K::RepeatScores], Some(K::Surplus)),
            Stage::Support  => (2, Regions,   &[Own(K::Index), Mail(K::Sketches), Every(K::Plan)],
                                &[K::Distances, K::Pairs, K::Heard],                                    Some(K::Sketches)),
            Stage::Tighten  => (3, Regions,   &[Own(K::Open), Mail(K::Distances), Every(K::Plan)],
                                &[K::Requests, K::Limits],                                              Some(K::Open)),
            Stage::Reach    => (3, Regions,   &[Own(K::Index), Own(K::Pairs), Own(K::Sketched), Mail(K::Requests), Every(K::Plan)],
                                &[K::Loans],                                                            Some(K::Requests)),
            Stage::Finish   => (4, Regions,   &[Own(K::Open), Own(K::Limits), Own(K::Heard), Mail(K::Loans), Every(K::Plan)],
                                &[K::FinishRows, K::FinishWants],                                       Some(K::Open)),
            Stage::Radii    => (4, Regions,   &[Own(K::HomeRows), Own(K::FinishRows), Mail(K::HomeWants), Mail(K::FinishWants)],
                                &[K::Radii, K::OwnRadii],                                               Some(K::HomeWants)),
            Stage::Spreads  => (4, Regions,   &[Own(K::OwnRadii), Mail(K::Radii), Own(K::HomeRows), Own(K::FinishRows)],
                                &[K::Spreads, K::OwnSpreads],                                           Some(K::OwnRadii)),
            Stage::Scores   => (4, Regions,   &[Own(K::OwnSpreads), Mail(K::Spreads), Own(K::HomeRows), Own(K::FinishRows)],
                                &[K::HomeScores, K::FinishScores],                                      Some(K::OwnSpreads)),
        };
        StageSpec { round, width, inputs, outputs, idle_without }
    }
}

impl Kind {
    pub const fn class(self) -> Class {
        use Kind as K;
        match self {
            K::Shard => Class::Input,
            K::Sample | K::Reserve | K::Survey | K::Probes | K::Hits | K::Plan | K::Settled => Class::Control,
            K::Points | K::Ids | K::Piles | K::Sketches | K::Distances | K::Requests | K::Loans => {
                Class::Exchange
            }
            K::HomeWants | K::FinishWants | K::Radii | K::Spreads => Class::Exchange,
            K::Surplus
            | K::Index
            | K::Open
            | K::Sketched
            | K::Pairs
            | K::Heard
            | K::Limits
            | K::OwnRadii
            | K::OwnSpreads => Class::State,
            K::HomeScores | K::RepeatScores | K::FinishScores => Class::Result,
            K::HomeRows | K::RepeatRows | K::FinishRows => Class::Result,
        }
    }

    /// Whether a cluster fsyncs it on two hosts. All else has one copy, and is rebuilt if lost.
    pub const fn is_durable(self) -> bool {
        matches!(self.class(), Class::Input | Class::Result) || matches!(self, Kind::Plan | Kind::Settled)
            // These are small, and rebuilding one would mean repeating a search.
            || matches!(self, Kind::HomeWants | Kind::FinishWants)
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

    /// Every later message follows a sketch, there or back.
    pub const fn correspondents(self) -> Option<Correspondents> {
        match self {
            Kind::Distances | Kind::Loans => Some(Correspondents::AddressedBy(Kind::Sketches)),
            Kind::Requests => Some(Correspondents::Addressing(Kind::Sketches)),
            _ => None,
        }
    }

    /// `None` for the job's input.
    pub fn producer(self) -> Option<Stage> {
        Stage::ALL.iter().copied().find(|stage| stage.spec().outputs.contains(&self))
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
