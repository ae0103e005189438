//! The kinds of file that tasks write, and what follows from a file's kind.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a file holds. Exactly one stage writes each kind, one file at most for each task. [`crate::messages`] has
/// their contents. An alias is a name that older receipts have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// A piece of the job's input. No task writes it.
    Shard,
    /// A shard's share of the sample.
    Sample,
    /// A larger share of a shard, from which the probes' limits are found.
    ProbeSample,
    /// The whole sample, with each probe's nearest sampled points.
    Survey,
    /// The probes, with a first limit on how far to look around each.
    Probes,
    /// The points of a probe sample that lie within those limits.
    Hits,
    /// The limits, shortened by those hits.
    Limits,
    /// The points of a whole shard that lie within the shortened limits.
    Nearby,
    /// The tree of cells and regions, and the layout of the work.
    Plan,
    /// A shard's points, on their way to their regions.
    Points,
    /// A shard's ids or their fingerprints, on their way to the check for repeats.
    Ids,
    /// The fingerprints that several ids share.
    IdCollisions,
    /// The ids behind those fingerprints.
    WholeIds,
    /// The ids of the duplicates that stay in their shard, because enough copies were routed.
    #[serde(alias = "surplus")]
    Excess,
    /// A shard's queries, on their way to their regions.
    Queries,
    /// The queries' ids, on their way to the check for repeats.
    QueryIds,
    /// What queries found in the region that they fall in.
    QueryLists,
    /// The queries whose balls touch other regions.
    RemoteQueries,
    /// What those found there.
    QueryAnswers,
    /// A segment's points and their index.
    Index,
    /// Which of a region's rows are already stored, so that a rebuild can skip them.
    Settled,
    /// The lowest ids of each group of duplicates, which are the list of all its excess.
    #[serde(alias = "piles")]
    LowestIds,
    /// The result rows that no other region can change.
    HomeRows,
    /// Samples of a region's points near each border, for the region across it.
    Profiles,
    /// The same, as their sender keeps them.
    OwnProfiles,
    /// The points that those profiles were drawn from.
    RegionSample,
    /// What a region's work would cost under each rule that its borders could have.
    Prices,
    /// The chosen rule of every border.
    Rules,
    /// The neighbours that open points found in their own segment.
    HomeLists,
    /// Those that they found in their region's other segments.
    SegmentMatches,
    /// The radii of one part's points, after the search at home.
    PartRadii,
    /// The result rows of a shard's excess duplicates, or of its queries that lie in knots.
    RepeatRows,
    /// The radii of a whole segment's points, after the search at home.
    HomeRadii,
    /// The first pass: the points near a border, as sketches or whole.
    Support,
    /// The rules that a region followed in that pass.
    OwnRules,
    /// Which of the points that it sent rank first, which decides the end at which a pair meets.
    Ranks,
    /// Which points it sent where, since replies name them only by their order.
    Sent,
    /// The reply to the first pass: which sketches have candidates.
    Survivors,
    /// Those sketches and their candidates, as the receiver keeps them.
    Matched,
    /// The second pass: more bits of the survivors.
    Refinements,
    /// Which points were sent in that pass.
    Refined,
    /// The reply to the second pass: rough distances.
    Estimates,
    /// The refined sketches that still have candidates, as the receiver keeps them.
    Measured,
    /// Bounds on their distances from the local points that may list them.
    ReverseBounds,
    /// A segment's radii, once rough distances have shrunk them.
    FinalRadii,
    /// The remote points that a segment's own may still list.
    Requests,
    /// The points that a segment sent and that may still matter, with their new radii.
    Shrunk,
    /// The last pass: the remaining bits of the points that matter.
    Details,
    /// Which points were sent in that pass.
    Completed,
    /// The ids that went with them, which answers can then name by their places.
    SentIds,
    /// The reply to whole points: ids and distances.
    Answers,
    /// The ids that came with whole points, as their receiver keeps them.
    ReceivedIds,
    /// The exact distances behind rounded answers, kept in case any tie.
    Told,
    /// The remote points that came within the radii of local ones.
    ReverseMatches,
    /// All that the exchange found for a segment's points.
    Gathered,
    /// The answers whose rounded distances cannot be ranked.
    Ties,
    /// Their exact distances.
    TieBreaks,
    /// The result rows that had to wait for other regions or parts.
    FinishRows,
    /// The home of each foreign point in a region's lists.
    Owners,
    /// How many copies of each repeated vector stayed in a shard, for the vector's home.
    ExcessCounts,
    /// Short names for those foreign points, with which to ask their homes about them.
    Fingerprints,
    /// The ids and k-distances of a region's own points.
    OwnKDistances,
    /// A number for each neighbour in a region's lists, so that later stages need no ids.
    Numbering,
    /// A histogram of a region's k-distances.
    KDistanceCounts,
    /// The job's usual k-distance.
    Scale,
    /// The k-distances that other regions asked for.
    KDistances,
    /// The region's own points that matched each asker's fingerprints.
    Candidates,
    /// What one region's lists say about another's points.
    Sightings,
    /// Mean reachability distances for other regions, for the Local Outlier Factor.
    Reachabilities,
    /// What a region's own lists say about its points.
    OwnFindings,
    /// How far, and how odd among its neighbours, each of a region's points is.
    Measures,
    /// A region's histograms of those two measures.
    MeasureCounts,
    /// A region's largest groups of near-duplicates, and its parts of those that a border cuts.
    GroupParts,
    /// The same over the whole job, from which a point's rank follows.
    MeasureTotals,
    /// The scores of [`Kind::HomeRows`], row for row.
    HomeScores,
    /// The scores of [`Kind::RepeatRows`].
    RepeatScores,
    /// The scores of [`Kind::FinishRows`].
    FinishScores,
    /// A region's points, rounded to one fine grid. It is enough to rule most of them out.
    LightCopy,
    /// The positions that such a copy does not rule out, for one part of the search at home.
    SearchLeads,
    /// The sketches of one part that it does not rule out, each with such positions.
    #[serde(alias = "rematch-leads")] // As earlier releases' reports and jobs may have it.
    MatchLeads,
    /// A plan that was made before the scan, and has yet to be forecast.
    Draft,
    /// One part's queries, in the order by which the sketch exchange names them.
    QuerySegment,
}

/// How a file's bytes are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    /// The job's shards.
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

impl Kind {
    /// The exchange's first pass. Every later message follows from it, and is in proportion to it.
    pub const FIRST_PASS: Kind = Kind::Support;

    /// How files of this kind are counted.
    pub const fn class(self) -> Class {
        use Kind as K;
        match self {
            K::Shard => Class::Input,
            K::Sample | K::ProbeSample | K::Survey | K::Probes | K::Hits | K::Plan | K::Settled => {
                Class::Control
            }
            K::Limits | K::Draft | K::Nearby | K::Prices | K::Rules => Class::Control,
            K::Points
            | K::Ids
            | K::IdCollisions
            | K::WholeIds
            | K::LowestIds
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
            K::QueryLists | K::QuerySegment => Class::State,
            K::LightCopy | K::SearchLeads | K::MatchLeads => Class::State,
            K::KDistanceCounts | K::Scale | K::MeasureCounts | K::MeasureTotals => Class::Control,
            K::Fingerprints | K::KDistances | K::Sightings | K::Reachabilities => Class::Exchange,
            K::ExcessCounts | K::GroupParts => Class::Exchange,
            K::Owners | K::OwnKDistances | K::Numbering => Class::State,
            K::Candidates | K::OwnFindings | K::Measures => Class::State,
            K::Excess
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
            || matches!(self, Kind::Settled | Kind::Survivors | Kind::Owners | Kind::ExcessCounts)
    }

    /// Whether a part reads so little of such a file that a scout had better ask for its pieces than get a copy.
    pub const fn is_read_in_pieces(self) -> bool {
        matches!(self, Kind::Ranks)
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

    /// For a later message of the exchange, which all follow the first pass: whether it goes back.
    pub(super) const fn is_reply(self) -> Option<bool> {
        match self {
            Kind::Survivors | Kind::Estimates | Kind::Requests | Kind::Answers | Kind::TieBreaks => {
                Some(true)
            }
            Kind::Refinements | Kind::Details | Kind::Ties => Some(false),
            _ => None,
        }
    }
}

/// The file of `kind` that task `index` of its producing stage wrote. Displays as its file name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// What it holds.
    pub kind: Kind,
    /// The index of the task that wrote it, or the number of a shard.
    pub index: u32,
}

impl fmt::Display for FileId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.kind.serialize(&mut *out)?;
        let is_parquet = matches!(self.kind.class(), Class::Input | Class::Result);
        write!(out, "-{:05}.{}", self.index, if is_parquet { "parquet" } else { "arrow" })
    }
}
