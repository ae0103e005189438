//! The two measures behind the combined score. With `r` a point's k-distance and `m` the mean of its neighbours':
//!
//! ```text
//! far   = 2r - max(m, min(r, the job's usual k-distance))
//! local = r / m, unless the point is a near-duplicate or another point vouches for it
//! ```
//!
//! `journal/outlier-scores.md` has the trials behind each rule. The other scores are computed here too, in `Reader::read`,
//! and each is carried in one of those two measures.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kestrel_codec::{read_flags, read_sorted, write_flags};
use kestrel_task::messages::{
    CANDIDATES, EXCESS_COUNTS, MEASURE_COUNTS, MEASURES, Measures, Numbers, OWN_FINDINGS, OWN_K_DISTANCES,
    OwnFindings, OwnKDistances, SCALE, SIGHTINGS, Sightings,
};
use kestrel_task::{DuplicatePart, Metric, Result, Scoring, TaskOutput};
use rayon::prelude::*;

use super::duplicates::{Components, Parts, receive_excess};
use super::exchange::{Neighbours, rounded};
use super::groups::send_parts;
use super::ranks::histogram;
use super::{RowGroup, damaged, lof, open_rows, read_state, row_groups, scoring};
use crate::Context;

/// A point is a near-duplicate if its k-distance is this many times less than the job's usual one. If it is also
/// that much less than another point's, its group looks like a single vector from there and says nothing of the
/// density around it, so the lesser of those two k-distances stands in for its own.
const DUPLICATE_RATIO: f32 = 32.0;

/// A list *vouches* for a neighbour that it holds at more than this share of that neighbour's k-distance.
/// An honest point beside a dense spot has ordinary points around it that list it. An outlier is listed by
/// no one, or only by its accomplices, which are much nearer to it than the rest of its list.
const VOUCHING_SHARE: f32 = 0.5;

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
    own: &'a OwnKDistances,
    neighbours: &'a Neighbours,
    vouched: Vec<AtomicBool>,
    components: Components,
}

impl Reader<'_> {
    fn is_duplicate(&self, k_distance: f32) -> bool {
        rounded(k_distance) * self.duplicate_ratio <= self.scale
    }

    /// One row group's share of the far and of the local measure.
    fn read(&self, group: &RowGroup, numbers: &[u32]) -> Result<(Vec<f32>, Vec<f32>)> {
        let (k, rows) = (self.k, group.rows.len());
        let (mut far, mut local) = (vec![0.0; rows], vec![0.0; rows]);
        if k == 0 {
            return Ok((far, local));
        }
        let slots = group.file.slots(group.number).map_err(damaged)?;
        let distances = match self.scoring {
            Scoring::KDistance => Vec::new(),
            _ => group.file.distances(group.number).map_err(damaged)?,
        };
        let theirs = numbers.iter().map(|&number| self.neighbours.k_distances[number as usize]);
        let theirs: Vec<f32> =
            if self.scoring == Scoring::Lof { theirs.collect() } else { theirs.map(rounded).collect() };
        let mut farthest_listing = vec![0.0; theirs.len()];

        for (row, (slots, number)) in slots.chunks_exact(k).zip(group.rows.clone()).enumerate() {
            let (k_distance, distances) = (self.own.k_distances[number], || &distances[row * k..][..k]);
            (far[row], local[row]) = match self.scoring {
                Scoring::KDistance => (k_distance, 0.0),
                Scoring::Lof => (0.0, lof::reachability(slots, distances(), &theirs)),
                Scoring::Combined => {
                    self.measures(k_distance, slots, distances(), &theirs, &mut farthest_listing)
                }
            };
            if self.is_duplicate(k_distance) {
                for &slot in slots.iter().filter(|&&slot| self.is_duplicate(theirs[slot as usize])) {
                    self.components.join(number as u32, numbers[slot as usize]);
                }
            }
        }
        for ((&number, listed_at), k_distance) in numbers.iter().zip(farthest_listing).zip(theirs) {
            if listed_at > self.vouching_share * k_distance {
                self.vouched[number as usize].store(true, Relaxed);
            }
        }
        Ok((far, local))
    }

    /// The far and the local measure of one list. It also raises `farthest_listing` for each neighbour.
    fn measures(
        &self,
        k_distance: f32,
        slots: &[u32],
        distances: &[f32],
        theirs: &[f32],
        farthest_listing: &mut [f32],
    ) -> (f32, f32) {
        let (stand_in, mut sum) = (k_distance.min(self.scale), 0.0);
        for (&slot, &distance) in slots.iter().zip(distances) {
            let (other, listed_at) = (theirs[slot as usize], &mut farthest_listing[slot as usize]);
            sum += f64::from(if other * self.duplicate_ratio < stand_in { stand_in } else { other });
            *listed_at = if distance > *listed_at { distance } else { *listed_at };
        }
        let (own, mean) = (f64::from(k_distance), sum / slots.len() as f64);
        let local = if self.is_duplicate(k_distance) || own <= mean { 0.0 } else { own / mean };
        (((2.0 * own - mean.max(stand_in.into())) as f32).min(f32::MAX), (local as f32).min(f32::MAX))
    }
}

/// The `ScoreMeasure` stage.
pub fn measure(context: Context) -> Result<TaskOutput> {
    let (own, files) = (read_state(context, OWN_K_DISTANCES)?, open_rows(context)?);
    let (neighbours, groups) = (Neighbours::receive(context, &own.k_distances)?, row_groups(&files));
    // A cosine distance goes as the square of a length.
    let in_metric = |ratio: f32| if context.spec.metric == Metric::Cosine { ratio * ratio } else { ratio };
    let reader = Reader {
        k: context.spec.list_length(),
        scoring: scoring(context),
        scale: read_state(context, SCALE)?,
        duplicate_ratio: in_metric(DUPLICATE_RATIO),
        vouching_share: in_metric(VOUCHING_SHARE),
        own: &own,
        neighbours: &neighbours,
        vouched: neighbours.k_distances.iter().map(|_| AtomicBool::new(false)).collect(),
        components: Components::new(neighbours.k_distances.len()),
    };
    let read = |(group, Numbers(numbers)): (&RowGroup, &Numbers)| reader.read(group, numbers);
    let (far, local): (Vec<_>, Vec<_>) =
        groups.par_iter().zip(&neighbours.dictionaries).map(read).collect::<Result<_>>()?;
    let (far, mut local) = (far.concat(), local.concat());
    local
        .iter_mut()
        .zip(&reader.vouched)
        .filter(|(_, flag)| flag.load(Relaxed))
        .for_each(|(local, _)| *local = 0.0);

    let is_member = |k_distance| reader.is_duplicate(k_distance);
    let mut parts = Parts::gather(&reader.components, &own, is_member, receive_excess(context)?)
        .ok_or_else(|| EXCESS_COUNTS.malformed())?;
    let sightings = neighbours.owners.iter().map(|(owner, candidates)| {
        let flags = reader.vouched[candidates.clone()].iter().map(|flag| flag.load(Relaxed));
        let vouched = write_flags(&Vec::from_iter(flags));
        (*owner, Sightings { vouched, parts: parts.holding(&reader.components, candidates.clone()) })
    });
    SIGHTINGS.write(context.files, sightings)?;

    let mut dictionaries = Vec::new();
    if reader.scoring == Scoring::Lof {
        lof::send(context, &local)?;
        dictionaries = neighbours.dictionaries;
    }
    let row_groups = groups.iter().map(|group| (group.kind, group.rows.len() as u32)).collect();
    let (measures, Parts { parts, part_of }) = (Measures { row_groups, far, local }, parts);
    OWN_FINDINGS.write(context.files, [(0, OwnFindings { measures, parts, part_of, dictionaries })])?;
    Ok(TaskOutput::default())
}

/// The `ScoreCombine` stage: adds what other regions' lists say of this one's points.
pub fn combine(context: Context) -> Result<TaskOutput> {
    let OwnFindings { mut measures, mut parts, part_of, dictionaries } = read_state(context, OWN_FINDINGS)?;
    let (asked, sightings) =
        (read_state(context, CANDIDATES)?, SIGHTINGS.read(context.files, context.index)?);
    if !asked.iter().map(|asked| asked.0).eq(sightings.iter().map(|sighting| sighting.0)) {
        return Err(SIGHTINGS.malformed());
    }
    for ((_, Numbers(candidates)), (_, seen)) in asked.iter().zip(sightings) {
        let vouched = read_flags(&seen.vouched, candidates.len());
        for (&number, _) in candidates.iter().zip(vouched).filter(|&(_, is_vouched)| is_vouched) {
            measures.local[number as usize] = 0.0;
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
            MEASURE_COUNTS
                .write(context.files, [(0, [histogram(&measures.far), histogram(&measures.local)])])?;
        }
    }
    MEASURES.write(context.files, [(0, measures)])?;
    send_parts(context, parts, part_of.len())?;
    Ok(TaskOutput::default())
}
