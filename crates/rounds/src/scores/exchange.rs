//! Fetching the k-distances of the foreign points in a region's lists.

use std::ops::Range;

use kestrel_codec::{read_numbers, write_numbers};
use kestrel_task::messages::{
    CANDIDATES, FINGERPRINTS, K_DISTANCE_COUNTS, K_DISTANCES, KDistances, NUMBERING, Numbering, Numbers,
    OWN_K_DISTANCES, OWNERS, OwnKDistances, Owners, SETTLED,
};
use kestrel_task::{Result, Scoring, TaskOutput};
use rayon::prelude::*;

use super::fingerprints::{candidates, fingerprint_bits, hash, request, resolve};
use super::number_table::{ABSENT, NumberTable};
use super::ranks::histogram;
use super::wants::owners;
use super::{RowGroup, damaged, open_rows, out_of_range, read_state, row_groups, scoring, sort_by_key};
use crate::Context;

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
    let (k, files) = (context.spec.list_length(), open_rows(context)?);
    let groups = row_groups(&files);
    if groups.is_empty() {
        return Ok(TaskOutput::default());
    }
    let read = |group: &RowGroup| {
        let mut k_distances = match k {
            0 => vec![0.0; group.rows.len()],
            _ => group.file.last_distances(group.number, k).map_err(damaged)?,
        };
        if scoring(context) != Scoring::Combined && k_distances.contains(&f32::INFINITY) {
            return Err(out_of_range("the distance from some point to its neighbours"));
        }
        // Under the combined score, such a distance counts as the largest float. A ratio of infinities has no rank.
        k_distances.iter_mut().for_each(|distance| *distance = distance.min(f32::MAX));
        let mut ids = group.file.ids(group.number).map_err(damaged)?;
        context.spec.id_flip().apply(&mut ids);
        Ok((ids, k_distances))
    };
    let (ids, k_distances): (Vec<_>, Vec<_>) = groups.par_iter().map(read).collect::<Result<_>>()?;
    let (mut noted, mut anchors) = (read_state(context, OWNERS)?, read_state(context, SETTLED)?.anchors);
    anchors.append(&mut noted.anchors);
    anchors.sort_by_key(|anchor| anchor.0);
    let own = OwnKDistances { ids: ids.concat(), k_distances: k_distances.concat(), anchors };

    let numbering = number_neighbours(context, &noted, &groups, &own.ids)?;
    let (bits, wanted) = (fingerprint_bits(own.ids.len()), by_owner(&numbering));
    let requests = wanted.iter().map(|wanted| (wanted.owner, request(&wanted.hashes, bits)));
    FINGERPRINTS.write(context.files, requests)?;
    NUMBERING.write(context.files, [(0, numbering)])?;
    K_DISTANCE_COUNTS
        .write(context.files, [(0, histogram(own.k_distances.iter().map(|value| value.to_bits())))])?;
    OWN_K_DISTANCES.write(context.files, [(0, own)])?;
    Ok(TaskOutput::default())
}

fn number_neighbours(
    context: Context,
    noted: &Owners,
    groups: &[RowGroup],
    ids: &[u64],
) -> Result<Numbering> {
    let own = NumberTable::of(ids, 0);
    let look_up = |group: &RowGroup| {
        let mut dictionary = group.file.dictionary(group.number).map_err(damaged)?;
        context.spec.id_flip().apply(&mut dictionary);
        let numbers = own.numbers(&dictionary);
        let mut found = numbers.iter();
        dictionary.retain(|_| found.next() == Some(&ABSENT));
        Ok((Numbers(numbers), dictionary))
    };
    let (mut dictionaries, unknown): (Vec<_>, Vec<_>) =
        groups.par_iter().map(look_up).collect::<Result<_>>()?;
    drop(own);

    let mut foreign_ids = unknown.concat();
    sort_by_key(&mut foreign_ids, |&id| id);
    foreign_ids.dedup();
    let foreign = NumberTable::of(&foreign_ids, ids.len() as u32);
    dictionaries.par_iter_mut().zip(unknown).for_each(|(Numbers(numbers), ids)| {
        let blanks = numbers.iter_mut().filter(|number| **number == ABSENT);
        blanks.zip(foreign.numbers(&ids)).for_each(|(blank, number)| *blank = number);
    });
    Ok(Numbering { dictionaries, owners: owners(noted, foreign_ids.len())?, foreign_ids })
}

/// The foreign points that one region owns, by ascending hash.
struct Wanted {
    owner: u32,
    hashes: Vec<u64>,
    /// Their places among all the foreign points.
    places: Vec<u32>,
}

fn by_owner(numbering: &Numbering) -> Vec<Wanted> {
    let points = numbering.owners.iter().zip(&numbering.foreign_ids).zip(0u32..);
    let mut points = Vec::from_iter(points.map(|((&owner, &id), place)| (owner, hash(id), place)));
    sort_by_key(&mut points, |&(owner, hash, _)| u128::from(owner) << 64 | u128::from(hash));
    let wanted = |points: &[(u32, u64, u32)]| {
        let (hashes, places) = points.iter().map(|&(_, hash, place)| (hash, place)).unzip();
        Wanted { owner: points[0].0, hashes, places }
    };
    points.chunk_by(|a, b| a.0 == b.0).map(wanted).collect()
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
        let (wanted, answers) = (by_owner(&numbering), K_DISTANCES.read(context.files, context.index)?);
        if !wanted.iter().map(|wanted| wanted.owner).eq(answers.iter().map(|answer| answer.0)) {
            return Err(K_DISTANCES.malformed());
        }
        let (mut k_distances, mut owners) = (own.to_vec(), Vec::new());
        let mut renumbered = vec![0; numbering.foreign_ids.len()];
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
