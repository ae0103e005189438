//! Fetching the k-distances of the foreign points in a region's lists.

use std::ops::Range;

use kestrel_codec::{read_numbers, write_numbers};
use kestrel_task::messages::{
    CANDIDATES, FINGERPRINTS, K_DISTANCE_COUNTS, K_DISTANCES, KDistances, NUMBERING, Numbering, Numbers,
    OWN_K_DISTANCES, OWNERS, OwnKDistances, SETTLED, Wanted,
};
use kestrel_task::{Result, Scoring, TaskOutput};
use rayon::prelude::*;

use super::census::Census;
use super::fingerprints::{candidates, fingerprint_bits, hash, request, resolve};
use super::ranks::histogram;
use super::wants::owners;
use super::{out_of_range, read_state, scoring, sort_by_key};
use crate::Context;
use crate::ragged::Ragged;

/// The low bits that are dropped from a neighbour's k-distance. Four bits of its fraction remain, so it is good to
/// 3%, a mean of twenty is good to 0.5%, and it travels in less than a byte.
const ROUNDED_BITS: u32 = 19;

/// The middle of the k-distances that share this one's leading bits. Zero stays zero.
pub fn rounded(k_distance: f32) -> f32 {
    match k_distance.to_bits() >> ROUNDED_BITS {
        0 => 0.0,
        leading => f32::from_bits((2 * leading + 1) << (ROUNDED_BITS - 1)),
    }
}

/// The Local Outlier Factor must equal the textbook's, so its k-distances travel whole.
fn dropped_bits(context: Context) -> u32 {
    if scoring(context) == Scoring::Lof { 0 } else { ROUNDED_BITS }
}

/// The `ScoreAsk` stage.
pub fn ask(context: Context) -> Result<TaskOutput> {
    let census = Census::of(context)?;
    if census.ids.is_empty() {
        return Ok(TaskOutput::default());
    }
    if scoring(context) != Scoring::Combined && census.k_distances.contains(&f32::INFINITY) {
        return Err(out_of_range("the distance from some point to its neighbours"));
    }
    let (mut noted, mut anchors) = (read_state(context, OWNERS)?, read_state(context, SETTLED)?.anchors);
    anchors.append(&mut noted.anchors);
    anchors.sort_by_key(|anchor| anchor.0);

    let wanted = by_owner(&census.foreign_ids, &owners(&noted, census.foreign_ids.len())?);
    let bits = fingerprint_bits(census.ids.len());
    FINGERPRINTS
        .write(context.files, wanted.iter().map(|wanted| (wanted.owner, request(&wanted.hashes, bits))))?;
    NUMBERING.write(context.files, [(0, Numbering { dictionaries: census.dictionaries, wanted })])?;
    // Under the combined score, an infinite distance counts as the largest float. A ratio of infinities has no rank.
    let k_distances = Vec::from_iter(census.k_distances.into_iter().map(|distance| distance.min(f32::MAX)));
    K_DISTANCE_COUNTS
        .write(context.files, [(0, histogram(k_distances.iter().map(|value| value.to_bits())))])?;
    OWN_K_DISTANCES.write(context.files, [(0, OwnKDistances { ids: census.ids, k_distances, anchors })])?;
    Ok(TaskOutput::default())
}

/// Sorts the foreign points, which have these `ids` and `owners`, by owner and then by hash.
fn by_owner(ids: &[u64], owners: &[u32]) -> Vec<Wanted> {
    let count = owners.iter().max().map_or(0, |&last| last as usize + 1);
    let places = Ragged::grouped(count, owners.iter().copied().zip(0u32..), |place| place);
    let wanted = |owner: usize| {
        let mut points =
            Vec::from_iter(places.row(owner).iter().map(|&place| (hash(ids[place as usize]), place)));
        sort_by_key(&mut points, |point| point.0);
        let (hashes, places) = points.into_iter().unzip();
        Wanted { owner: owner as u32, hashes, places }
    };
    (0..count).into_par_iter().filter(|&owner| !places.row(owner).is_empty()).map(wanted).collect()
}

/// The `ScoreAnswer` stage.
pub fn answer(context: Context) -> Result<TaskOutput> {
    let (own, dropped) = (read_state(context, OWN_K_DISTANCES)?, dropped_bits(context));
    let mut points = Vec::from_iter(own.ids.iter().map(|&id| hash(id)).zip(0u32..));
    sort_by_key(&mut points, |point| point.0);
    let (hashes, numbers): (Vec<u64>, Vec<u32>) = points.into_iter().unzip();

    let reply = |(asker, request)| {
        let (places, partings) = candidates(&request, &hashes).ok_or_else(|| FINGERPRINTS.malformed())?;
        let numbers = Vec::from_iter(places.iter().map(|&place| numbers[place as usize]));
        let values = numbers.iter().map(|&number| own.k_distances[number as usize].to_bits() >> dropped);
        let values = write_numbers(&Vec::from_iter(values));
        Ok(((asker, KDistances { count: numbers.len() as u32, partings, values }), (asker, Numbers(numbers))))
    };
    let requests = FINGERPRINTS.read(context.files, context.index)?;
    let (replies, matched): (Vec<_>, Vec<_>) = requests.into_par_iter().map(reply).collect::<Result<_>>()?;
    K_DISTANCES.write(context.files, replies)?;
    CANDIDATES.write(context.files, [(0, matched)])?;
    Ok(TaskOutput::default())
}

/// Every point that can be in a region's lists: its own, and then each owner's candidates.
pub struct Neighbours {
    /// Each one's k-distance. Those that travelled may lack the bits that [`rounded`] ignores.
    pub k_distances: Vec<f32>,
    /// For each row group, the place in `k_distances` of each entry in its dictionary.
    pub dictionaries: Vec<Numbers>,
    /// Each owner, with the places of its candidates.
    pub owners: Vec<(u32, Range<usize>)>,
}

impl Neighbours {
    /// Joins the answers to the region's `own` k-distances.
    pub fn receive(context: Context, own: &[f32]) -> Result<Self> {
        let (numbering, dropped) = (read_state(context, NUMBERING)?, dropped_bits(context));
        let (wanted, answers) = (numbering.wanted, K_DISTANCES.read(context.files, context.index)?);
        if !wanted.iter().map(|wanted| wanted.owner).eq(answers.iter().map(|answer| answer.0)) {
            return Err(K_DISTANCES.malformed());
        }
        let (mut k_distances, mut owners) = (own.to_vec(), Vec::new());
        let mut renumbered = vec![0; wanted.iter().map(|wanted| wanted.places.len()).sum()];
        for (wanted, (owner, answer)) in wanted.iter().zip(answers) {
            let count = answer.count as usize;
            let (places, values) =
                resolve(&wanted.hashes, fingerprint_bits(own.len()), &answer.partings, count)
                    .zip(read_numbers(&answer.values, count))
                    .ok_or_else(|| K_DISTANCES.malformed())?;
            let first = k_distances.len();
            for (&foreign, place) in wanted.places.iter().zip(places) {
                renumbered[foreign as usize] = first as u32 + place;
            }
            k_distances.extend(values.iter().map(|value| f32::from_bits(value << dropped)));
            owners.push((owner, first..k_distances.len()));
        }
        let mut dictionaries = numbering.dictionaries;
        dictionaries.par_iter_mut().for_each(|Numbers(numbers)| {
            for number in numbers.iter_mut().filter(|number| **number as usize >= own.len()) {
                *number = renumbered[*number as usize - own.len()];
            }
        });
        Ok(Self { k_distances, dictionaries, owners })
    }
}
