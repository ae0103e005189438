//! The stages, and the terms in which a job says what each reads and writes.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Kind;

/// A set of like tasks. Stages are declared in an order in which they can run, but for the optional ones at the end.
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
    /// In a large cluster: makes the plan that is likeliest to be chosen, while the shards are scanned.
    Draft,
    /// Looks for those points in a whole shard.
    Scan,
    /// Chooses pivots and regions, and forecasts.
    Plan,
    /// Sends each point of a shard to its region, and each id to its bucket. It answers the queries that lie in knots.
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
    /// Chooses the rules of all borders together, so that all hosts end together.
    Balance,
    /// Searches one part of such a region.
    Search,
    /// Answers the excess copies of a repeated vector where they lie.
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
    /// Adds up the regions' counts of each measure, from which a point's rank follows, and their parts of groups.
    ScoreRank,
    /// Stores each row's score and reason.
    Scores,
    /// Makes a light copy of a region, for its helpers. This and the rest are [optional](crate::Graph::optional_stages).
    Lighten,
    /// Finds in that copy the leads of one part of `search`.
    ScoutSearch,
    /// Finds those of one part of `match`.
    #[serde(alias = "scout-rematch")] // As earlier releases' reports and jobs may have it.
    ScoutMatch,
}

impl Stage {
    /// A seed for what is drawn for each stage, such as its mirrors. A stage that is added leaves the others theirs.
    pub const fn seed(self) -> u8 {
        self as u8 - (self as u8 >= Stage::Draft as u8) as u8
    }

    /// For a stage of scouts, the one whose leads they find. Any other stands for itself.
    pub const fn served(self) -> Stage {
        match self {
            Stage::ScoutSearch => Stage::Search,
            Stage::ScoutMatch => Stage::Match,
            _ => self,
        }
    }
}

/// How many tasks a stage has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Width {
    /// This many.
    Fixed(u32),
    /// One for each shard of the input.
    Shards,
    /// One for each bucket in which ids are checked for repeats.
    IdBuckets,
    /// One for each region.
    Regions,
    /// [`Layout::segments`](crate::Layout::segments) tasks for each region. All of them must run on one node, or what they pass each
    /// other counts as replication. The index of one is `region * segments + lane`.
    Segments,
    /// [`Layout::parts`](crate::Layout::parts) tasks for each segment, which share its work. The index of one is
    /// `segment * parts + part`, and is also the key of its shuffle blocks and its name as a sender.
    Parts,
    /// [`Layout::groups`](crate::Layout::groups) tasks for each segment, where that is more than one. Each deals with the messages that some parts of
    /// their *receiver* began with. The index of one is `segment * groups + group`.
    Groups,
}

/// Which files of a kind a task reads. A producer that wrote no such file contributes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// The file with this task's own index. The task runs best where that file is.
    Own(Kind),
    /// All the files of the task's region. The task runs best where they are.
    Region(Kind),
    /// The files of the tasks that this one's work was divided among: a segment's parts or groups, or a group's parts.
    Parts(Kind),
    /// Every file of the kind, once its whole stage has run.
    Every(Kind),
    /// Those that hold this task's index as a key, once their whole stage has run, or all their
    /// [`Graph::dependencies`](crate::Graph::dependencies).
    Shuffle(Kind),
    /// What an earlier attempt at this very task wrote, if it still exists. Never waited for.
    Earlier(Kind),
    /// What a scout found for this very task, if that exists. Never waited for. A task that has leads only sifts them,
    /// reads no shuffle, and writes the same bytes as without.
    Leads(Kind),
}

impl Input {
    /// The kind of file that is read.
    pub const fn kind(self) -> Kind {
        let (Self::Own(kind)
        | Self::Region(kind)
        | Self::Parts(kind)
        | Self::Every(kind)
        | Self::Shuffle(kind)
        | Self::Earlier(kind)
        | Self::Leads(kind)) = self;
        kind
    }
}

/// One stage, as one job runs it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageSpec {
    /// Which stage it is.
    pub stage: Stage,
    /// The round that reports and progress count it in, from 0 to 4.
    pub round: u8,
    /// How many tasks it has.
    pub width: Width,
    /// The files that each task may read, and so must wait for.
    pub inputs: Vec<Input>,
    /// The kinds of file that each task may write.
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

    /// Whether its tasks must wait for [`JobSpec::pace`](crate::JobSpec::pace) to be set.
    pub fn reads_pace(&self) -> bool {
        self.outputs.contains(&Kind::Rules)
    }

    /// Whether each task works on one region, or on a part of one.
    pub fn is_regional(&self) -> bool {
        matches!(self.width, Width::Regions | Width::Segments | Width::Parts | Width::Groups)
    }

    /// Whether each task works on a region or a segment, and is not one of several parts or groups.
    pub fn is_undivided(&self) -> bool {
        matches!(self.width, Width::Regions | Width::Segments)
    }
}

/// One task of a job. Displays as its name, such as `route-00003`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    /// The stage that it belongs to.
    pub stage: Stage,
    /// Its shard, bucket, region, segment, part or group: see [`Width`].
    pub index: u32,
}

impl TaskId {
    /// See [`Stage::served`].
    pub const fn served(self) -> TaskId {
        TaskId { stage: self.stage.served(), index: self.index }
    }
}

impl fmt::Display for TaskId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.stage.serialize(&mut *out)?;
        write!(out, "-{:05}", self.index)
    }
}
