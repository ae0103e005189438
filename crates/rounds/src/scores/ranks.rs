//! The two statistics of the whole job, and the stored scores. Both statistics are sums of histograms, so
//! neither depends on how the points were divided.

use kestrel_tables::{Reason, Score, ScoreNotes};
use kestrel_task::messages::{
    Histogram, K_DISTANCE_COUNTS, MEASURE_COUNTS, MEASURE_TOTALS, MEASURES, Measure, SCALE, Totals,
};
use kestrel_task::{Kind, Result, Scoring, TaskError, TaskOutput};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::duplicates::send_excess;
use super::groups::largest_groups;
use super::{ROWS, out_of_range, read_state, scoring};
use crate::Context;

/// The job's *usual* k-distance is exceeded by one in this many of those that are not zero. The median would
/// be that of the near-duplicates wherever they are most of the data.
const SCALE_RARITY: u64 = 10;

/// Below this usual k-distance, that of a near-duplicate is subnormal, and its leading bits no longer give it to 3%.
const SCALE_MIN: f32 = 32.0 * f32::MIN_POSITIVE;

/// The far, the local and the beside measure fill any top list in these proportions.
const SHARES: [f64; 3] = [0.75, 0.25, 0.125];

/// The low bits of a float that do not choose its bin.
const BIN_SHIFT: u32 = 16;

/// Rounds a value as float32 does, but without its upper limit. A ratio of two normal float32 always fits.
pub fn as_measure(value: f64) -> Measure {
    match value as f32 {
        f32::INFINITY => ((value * 2f64.powi(-128)) as f32).to_bits() + (128 << (f32::MANTISSA_DIGITS - 1)),
        rounded if rounded > 0.0 => rounded.to_bits(),
        _ => 0,
    }
}

/// Counts the values that are above zero.
pub fn histogram(values: impl Iterator<Item = Measure> + Clone) -> Histogram {
    let bins = || values.clone().filter(|&value| value > 0).map(|value| value >> BIN_SHIFT);
    let Some((first, last)) = bins().min().zip(bins().max()) else { return Histogram::default() };
    let mut counts = vec![0; (last - first + 1) as usize];
    bins().for_each(|bin| counts[(bin - first) as usize] += 1);
    Histogram { first, counts }
}

fn sum<'a>(parts: impl Iterator<Item = &'a Histogram> + Clone) -> Histogram {
    let parts = parts.filter(|part| !part.counts.is_empty());
    let first = parts.clone().map(|part| part.first).min().unwrap_or(0);
    let mut counts = Vec::new();
    for part in parts {
        let start = (part.first - first) as usize;
        counts.resize(counts.len().max(start + part.counts.len()), 0);
        counts[start..].iter_mut().zip(&part.counts).for_each(|(total, count)| *total += count);
    }
    Histogram { first, counts }
}

/// A histogram of the whole job, with the count of all the values in higher bins than each.
struct Ranking {
    histogram: Histogram,
    above: Vec<u64>,
}

impl Ranking {
    fn new(histogram: Histogram) -> Self {
        let total = histogram.counts.iter().sum::<u64>();
        let subtract = |left: &mut u64, count: &u64| {
            *left -= count;
            Some(*left)
        };
        Self { above: histogram.counts.iter().scan(total, subtract).collect(), histogram }
    }

    /// The rank of a value that was counted, from 1 for the highest, as if each bin's values were evenly spread.
    fn rank(&self, value: Measure) -> f64 {
        if value == 0 {
            return f64::INFINITY;
        }
        let bin = ((value >> BIN_SHIFT) - self.histogram.first) as usize;
        let higher_share = 1.0 - f64::from(value % (1 << BIN_SHIFT)) / f64::from(1 << BIN_SHIFT);
        (self.above[bin] + 1) as f64 + (self.histogram.counts[bin] - 1) as f64 * higher_share
    }
}

/// The `ScoreScale` stage.
pub fn scale(context: Context) -> Result<TaskOutput> {
    let parts = K_DISTANCE_COUNTS.read(context.files, 0)?;
    let Ranking { histogram, above } = Ranking::new(sum(parts.iter().map(|(_, part)| part)));
    let total = histogram.counts.iter().sum::<u64>();
    let bin = histogram.first + above.partition_point(|&above| above * SCALE_RARITY > total) as u32;
    let scale = f32::from_bits(bin << BIN_SHIFT);
    if total > 0 && scale < SCALE_MIN && scoring(context) == Scoring::Combined && !context.spec.is_float64 {
        return Err(out_of_range("distances as small as most of these"));
    }
    SCALE.write(context.files, [(0, scale)])?;
    Ok(TaskOutput::default())
}

/// The `ScoreRank` stage.
pub fn rank(context: Context) -> Result<TaskOutput> {
    let parts = MEASURE_COUNTS.read(context.files, 0)?;
    let counts =
        [0, 1].map(|set| [0, 1, 2].map(|measure| sum(parts.iter().map(|(_, part)| &part[set][measure]))));
    let (mut duplicate_groups, memberships) = largest_groups(context)?;
    duplicate_groups.iter_mut().for_each(|group| group.id = context.spec.id_flip().of(group.id));
    let for_all =
        (0, Totals { counts, recorder: parts.first().map(|part| part.0), group_numbers: Vec::new() });
    let for_each = memberships
        .into_iter()
        .map(|(segment, group_numbers)| (1 + segment, Totals { group_numbers, ..Totals::default() }));
    MEASURE_TOTALS.write(context.files, std::iter::once(for_all).chain(for_each))?;
    Ok(TaskOutput { duplicate_groups, ..TaskOutput::default() })
}

/// The `Scores` stage.
pub fn scores(context: Context) -> Result<TaskOutput> {
    let (measures, scoring) = (read_state(context, MEASURES)?, scoring(context));
    let Totals { counts: [counts, late_counts], recorder, .. } = read_state(context, MEASURE_TOTALS)?;
    let ranks = (recorder == Some(context.index)).then(|| as_numbers(measures.scale, &late_counts));
    let rankings = counts.map(Ranking::new);
    let rarity =
        |measure: usize, value| SHARES[measure] * context.spec.points as f64 / rankings[measure].rank(value);
    let score = |(&far, &local, &beside): (&Measure, &Measure, &Measure)| match scoring {
        Scoring::KDistance => Score { value: f32::from_bits(far), reason: Reason::Far },
        Scoring::Lof => Score { value: f32::from_bits(local), reason: Reason::Local },
        Scoring::Combined => {
            let (far, local) = (rarity(0, far).max(1.0), rarity(1, local).max(rarity(2, beside)));
            Score {
                value: far.max(local) as f32,
                reason: if local > far { Reason::Local } else { Reason::Far },
            }
        }
    };
    let scores: Vec<Score> =
        (&measures.far, &measures.local, &measures.beside).into_par_iter().map(score).collect();
    let own = MEASURE_TOTALS.read_one(context.files, 1 + context.index)?.unwrap_or_default();
    let group_numbers = FxHashMap::from_iter(own.group_numbers);
    let mut rest = &scores[..];
    for kind in ROWS {
        let lengths =
            measures.row_groups.iter().filter(|group| group.0 == kind).map(|group| group.1 as usize);
        let start = (scores.len() - rest.len()) as u32;
        let groups = Vec::from_iter(lengths.filter_map(|length| rest.split_off(..length)));
        let row = |number: u32| number.clamp(start, (scores.len() - rest.len()) as u32) - start;
        let members = measures.part_runs.iter().filter_map(|&(first, count, part)| {
            Some(row(first)..row(first + count))
                .filter(|rows| !rows.is_empty())
                .zip(group_numbers.get(&part).copied())
        });
        write_scores(
            context,
            kind,
            &groups,
            ScoreNotes { members: Some(&Vec::from_iter(members)), ranks: ranks.as_deref() },
        )?;
    }
    Ok(TaskOutput::default())
}

/// The bits of the usual k-distance, and then for each measure its first bin, its number of bins and their counts.
fn as_numbers(scale: f32, measures: &[Histogram]) -> Vec<u64> {
    let mut numbers = vec![scale.to_bits().into()];
    for Histogram { first, counts } in measures {
        numbers.extend([u64::from(*first), counts.len() as u64].iter().chain(counts));
    }
    numbers
}

/// If the job has scores, stores those of a shard's excess copies, whose row groups have these `lengths`, and
/// tells their homes how many they are. `copies` has the home, the lowest id and the count of each repeated vector.
pub fn score_excess(
    context: Context,
    lengths: impl Iterator<Item = usize>,
    copies: impl Iterator<Item = (u32, u64, u32)>,
) -> Result<()> {
    // All of such a point's neighbours are its equals.
    let score = match context.spec.scores {
        None => return Ok(()),
        Some(Scoring::Combined) => Score { value: 1.0, reason: Reason::Far },
        Some(Scoring::KDistance) => Score { value: 0.0, reason: Reason::Far },
        Some(Scoring::Lof) => Score { value: 1.0, reason: Reason::Local },
    };
    let groups = Vec::from_iter(lengths.map(|length| vec![score; length]));
    write_scores(
        context,
        Kind::RepeatRows,
        &Vec::from_iter(groups.iter().map(Vec::as_slice)),
        ScoreNotes::default(),
    )?;
    send_excess(context, copies.collect())
}

/// Stores the scores of the result file `rows`, a list for each of its row groups.
fn write_scores(context: Context, rows: Kind, groups: &[&[Score]], notes: ScoreNotes) -> Result<()> {
    let kind = rows.scores().expect("a kind of result rows");
    if groups.is_empty() || !context.files.wants(kind) {
        return Ok(());
    }
    kestrel_tables::write_scores(context.files.create(kind)?, groups, notes)
        .map_err(|error| TaskError::Storage(error.to_string()))
}
