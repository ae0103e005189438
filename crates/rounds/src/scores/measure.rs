//! The three measures behind the combined score. `r` is a point's k-distance, and `u` the job's usual one. `m` and `f` are
//! means of its neighbours' k-distances, in which a group of near-duplicates counts as ordinary, and as `u / 32` wide.
//!
//! ```text
//! far    = r + e, where e = r - max(m, min(r, u)) counts twice if it is positive and no list vouches for the point
//! local  = r / m, unless the point is a near-duplicate or a list vouches for it
//! beside = r / f, on the same terms, and only if the point lists a member of a group
//! ```
//!
//! `journal/designs/outlier-scores.md` and `journal/designs/frauds-beside-bots.md` have the trials behind each rule. The other scores are
//! computed here too, in `Reader::read`, and each is carried in one of the first two measures.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kestrel_codec::{read_flags, read_sorted, write_flags};
use kestrel_task::messages::{
    CANDIDATES, EXCESS_COUNTS, MEASURE_COUNTS, MEASURES, Measure, Measures, Numbers, OWN_FINDINGS,
    OWN_K_DISTANCES, OwnFindings, OwnKDistances, SCALE, SIGHTINGS, Sightings,
};
use kestrel_task::{DuplicatePart, Result, Scoring, TaskOutput};
use rayon::prelude::*;

use super::duplicates::{Components, Parts, part_runs, receive_excess};
use super::exchange::{Neighbours, rounded};
use super::groups::send_parts;
use super::ranks::{as_measure, histogram};
use super::{RowGroup, anchors, damaged, in_metric, lof, open_rows, read_state, row_groups, scoring};
use crate::Context;

/// A point is a near-duplicate if its k-distance is this many times less than the job's usual one. If it is also
/// that much less than another point's, its group looks like a single vector from there and says nothing of the
/// density around it, so the lesser of those two k-distances stands in for its own.
const DUPLICATE_RATIO: f32 = 32.0;

/// A list *vouches* for a neighbour that it holds at more than this share of that neighbour's k-distance.
/// An honest point beside a dense spot has ordinary points around it that list it. An outlier is listed by
/// no one, or only by its accomplices, which are much nearer to it than the rest of its list.
const VOUCHING_SHARE: f32 = 0.5;

/// A list vouches for no one if its own point's k-distance is this many times the mean of its neighbours', since that
/// point is a suspect itself. At 2, so many honest points lose their witnesses that they crowd out true outliers.
const SUSPECT_RATIO: f32 = 4.0;

/// The measures of one point.
#[derive(Clone, Copy, Default)]
struct Measured {
    /// The far measure if a list vouches for the point. The other three hold if none does.
    vouched_far: Measure,
    far: Measure,
    local: Measure,
    beside: Measure,
    /// Whether one of its own neighbours vouches for it. That is all that can be known of a point that comes after the job.
    is_listed_back: bool,
}

impl Measured {
    /// The three measures, as `kestrel score` would find them.
    fn as_late(&self) -> [Measure; 3] {
        if self.is_listed_back { [self.vouched_far, 0, 0] } else { [self.far, self.local, self.beside] }
    }
}

/// What the threads of one task share while they read its lists.
struct Reader<'a> {
    k: usize,
    scoring: Scoring,
    /// The job's usual k-distance.
    scale: f32,
    /// [`DUPLICATE_RATIO`], which is a ratio of lengths, in the job's metric.
    duplicate_ratio: f32,
    /// The same for [`VOUCHING_SHARE`].
    vouching_share: f32,
    /// The same for [`SUSPECT_RATIO`].
    suspect_ratio: f32,
    own: &'a OwnKDistances,
    neighbours: &'a Neighbours,
    vouched: Vec<AtomicBool>,
    components: Components,
}

impl Reader<'_> {
    fn is_duplicate(&self, k_distance: f32) -> bool {
        rounded(k_distance) * self.duplicate_ratio <= self.scale
    }

    /// The measures of one row group's points.
    fn read(&self, group: &RowGroup, numbers: &[u32]) -> Result<Vec<Measured>> {
        let (k, none) = (self.k, Measured::default());
        let mut measured = vec![none; group.rows.len()];
        if k == 0 {
            return Ok(measured);
        }
        let slots = group.file.slots(group.number).map_err(damaged)?;
        let distances = match self.scoring {
            Scoring::KDistance => Vec::new(),
            _ => group.file.distances(group.number).map_err(damaged)?,
        };
        let theirs = numbers.iter().map(|&number| self.neighbours.k_distances[number as usize]);
        let theirs: Vec<f32> =
            if self.scoring == Scoring::Lof { theirs.collect() } else { theirs.map(rounded).collect() };
        let mut are_vouched = vec![false; theirs.len()];

        for (row, (slots, number)) in slots.chunks_exact(k).zip(group.rows.clone()).enumerate() {
            let (k_distance, distances) = (self.own.k_distances[number], || &distances[row * k..][..k]);
            measured[row] = match self.scoring {
                Scoring::KDistance => Measured { far: k_distance.to_bits(), ..none },
                Scoring::Lof => {
                    Measured { local: lof::reachability(slots, distances(), &theirs).to_bits(), ..none }
                }
                Scoring::Combined => self.measures(k_distance, slots, distances(), &theirs, &mut are_vouched),
            };
            if self.is_duplicate(k_distance) {
                for &slot in slots.iter().filter(|&&slot| self.is_duplicate(theirs[slot as usize])) {
                    self.components.join(number as u32, numbers[slot as usize]);
                }
            }
        }
        for (&number, _) in numbers.iter().zip(are_vouched).filter(|&(_, is_vouched)| is_vouched) {
            self.vouched[number as usize].store(true, Relaxed);
        }
        Ok(measured)
    }

    /// The measures of one list. Unless its point is a suspect, it also marks the neighbours that it vouches for.
    fn measures(
        &self,
        k_distance: f32,
        slots: &[u32],
        distances: &[f32],
        theirs: &[f32],
        are_vouched: &mut [bool],
    ) -> Measured {
        let (stand_in, group_width) = (k_distance.min(self.scale), self.scale / self.duplicate_ratio);
        let (mut sum, mut least, mut is_listed_back) = (0.0, f32::INFINITY, false);
        for (&slot, &distance) in slots.iter().zip(distances) {
            let other = theirs[slot as usize];
            sum += f64::from(other);
            least = if other < least { other } else { least };
            is_listed_back |= (distance < other) & (distance > self.vouching_share * k_distance);
        }
        let is_group = |other: f32| other * self.duplicate_ratio < stand_in;
        let (lists_a_group, mut narrow_sum) = (is_group(least), sum);
        // Few lists hold a near-duplicate, so only those are summed again.
        if lists_a_group || least < group_width {
            (sum, narrow_sum) = (0.0, 0.0);
            for other in slots.iter().map(|&slot| theirs[slot as usize]) {
                sum += f64::from(if is_group(other) { stand_in } else { other });
                narrow_sum += f64::from(if other < group_width { group_width } else { other });
            }
        }
        let own = f64::from(k_distance);
        let [mean, narrow_mean] = [sum, narrow_sum].map(|sum| sum / slots.len() as f64);
        if own < f64::from(self.suspect_ratio) * mean {
            for (&slot, &distance) in slots.iter().zip(distances) {
                are_vouched[slot as usize] |= distance > self.vouching_share * theirs[slot as usize];
            }
        }
        let ratio =
            |mean: f64| if self.is_duplicate(k_distance) || own <= mean { 0 } else { as_measure(own / mean) };
        let around = mean.max(stand_in.into());
        Measured {
            vouched_far: as_measure(2.0 * own - around),
            far: as_measure(2.0 * own - around + (own - around).max(0.0)),
            local: ratio(mean),
            beside: if lists_a_group { ratio(narrow_mean) } else { 0 },
            is_listed_back,
        }
    }
}

/// Gives the point with this `number` the measures of one that a list vouches for.
fn vouch(measures: &mut Measures, vouched_far: &[Measure], number: usize) {
    (measures.far[number], measures.local[number], measures.beside[number]) = (vouched_far[number], 0, 0);
}

/// The `ScoreMeasure` stage.
pub fn measure(context: Context) -> Result<TaskOutput> {
    let (own, files) = (read_state(context, OWN_K_DISTANCES)?, open_rows(context)?);
    let (neighbours, groups) = (Neighbours::receive(context, &own.k_distances)?, row_groups(&files));
    let reader = Reader {
        k: context.spec.list_length(),
        scoring: scoring(context),
        scale: read_state(context, SCALE)?,
        duplicate_ratio: in_metric(context, DUPLICATE_RATIO),
        vouching_share: in_metric(context, VOUCHING_SHARE),
        suspect_ratio: in_metric(context, SUSPECT_RATIO),
        own: &own,
        neighbours: &neighbours,
        vouched: neighbours.k_distances.iter().map(|_| AtomicBool::new(false)).collect(),
        components: Components::new(neighbours.k_distances.len()),
    };
    let read = |(group, Numbers(numbers)): (&RowGroup, &Numbers)| reader.read(group, numbers);
    let measured: Vec<Vec<Measured>> =
        groups.par_iter().zip(&neighbours.dictionaries).map(read).collect::<Result<_>>()?;
    let late_counts = [0, 1, 2].map(|at| {
        histogram(Vec::from_iter(measured.iter().flatten().map(|point| point.as_late()[at])).iter().copied())
    });
    let [mut vouched_far, far, local, beside] = [(); 4].map(|()| Vec::with_capacity(own.ids.len()));
    let row_groups = groups.iter().map(|group| (group.kind, group.rows.len() as u32)).collect();
    let mut measures =
        Measures { row_groups, far, local, beside, part_runs: Vec::new(), scale: reader.scale };
    for (number, point) in measured.into_iter().flatten().enumerate() {
        vouched_far.push(point.vouched_far);
        measures.far.push(point.far);
        measures.local.push(point.local);
        measures.beside.push(point.beside);
        if reader.vouched[number].load(Relaxed) {
            vouch(&mut measures, &vouched_far, number);
        }
    }

    let is_member = |k_distance| reader.is_duplicate(k_distance);
    let mut parts = Parts::gather(&reader.components, &own, is_member, receive_excess(context)?)
        .ok_or_else(|| EXCESS_COUNTS.malformed())?;
    anchors::attach(context, &mut parts, &own, is_member, reader.scale / reader.duplicate_ratio);
    let sightings = neighbours.owners.iter().map(|(owner, candidates)| {
        let flags = reader.vouched[candidates.clone()].iter().map(|flag| flag.load(Relaxed));
        let vouched = write_flags(&Vec::from_iter(flags));
        (*owner, Sightings { vouched, parts: parts.holding(&reader.components, candidates.clone()) })
    });
    SIGHTINGS.write(context.files, sightings)?;

    let mut dictionaries = Vec::new();
    if reader.scoring == Scoring::Lof {
        lof::send(context, &measures.local)?;
        dictionaries = neighbours.dictionaries;
    }
    let Parts { parts, part_of } = parts;
    OWN_FINDINGS.write(
        context.files,
        [(0, OwnFindings { measures, vouched_far, late_counts, parts, part_of, dictionaries })],
    )?;
    Ok(TaskOutput::default())
}

/// The `ScoreCombine` stage: adds what other regions' lists say of this one's points.
pub fn combine(context: Context) -> Result<TaskOutput> {
    let OwnFindings { mut measures, vouched_far, late_counts, mut parts, part_of, dictionaries } =
        read_state(context, OWN_FINDINGS)?;
    let (asked, sightings) =
        (read_state(context, CANDIDATES)?, SIGHTINGS.read(context.files, context.index)?);
    if !asked.iter().map(|asked| asked.0).eq(sightings.iter().map(|sighting| sighting.0)) {
        return Err(SIGHTINGS.malformed());
    }
    for ((_, Numbers(candidates)), (_, seen)) in asked.iter().zip(sightings) {
        let vouched = read_flags(&seen.vouched, candidates.len());
        for (&number, _) in candidates.iter().zip(vouched).filter(|&(_, is_vouched)| is_vouched) {
            vouch(&mut measures, &vouched_far, number as usize);
        }
        for (id, coded) in seen.parts {
            let mut places = Vec::new();
            read_sorted(&coded, &mut places).ok_or_else(|| SIGHTINGS.malformed())?;
            for place in places {
                let part = candidates.get(place as usize).map(|&number| part_of[number as usize] as usize);
                let DuplicatePart { joins, .. } =
                    part.and_then(|part| parts.get_mut(part)).ok_or_else(|| SIGHTINGS.malformed())?;
                joins.extend((joins.last() != Some(&id)).then_some(id));
            }
        }
    }
    match scoring(context) {
        Scoring::KDistance => {}
        Scoring::Lof => measures.local = lof::factors(context, measures.local, &dictionaries)?,
        Scoring::Combined => {
            let counts = [&measures.far, &measures.local, &measures.beside]
                .map(|values| histogram(values.iter().copied()));
            MEASURE_COUNTS.write(context.files, [(0, [counts, late_counts])])?;
        }
    }
    measures.part_runs = part_runs(&parts, &part_of);
    MEASURES.write(context.files, [(0, measures)])?;
    send_parts(context, parts, part_of.len())?;
    Ok(TaskOutput::default())
}
