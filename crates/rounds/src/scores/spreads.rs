//! Finds the spread of each of a region's points, and tells the regions that got its radius.

use kestrel_task::columns::{F32, U32, U64, joined, list, spread};
use kestrel_task::{Facts, Kind, Result};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{Group, damaged, groups, open_rows};
use crate::Context;

pub fn spreads(context: Context) -> Result<Facts> {
    let (k, files) = (context.spec.list_length(), open_rows(context)?);
    // Borrowed points are numbered after the region's own, in the order of the mail.
    let mut sections = context.files.read(Kind::OwnRadii, 0)?;
    let (askers, asked) = (joined::<U32>(&sections, "askers")?, joined::<U32>(&sections, "asked")?);
    sections.extend(context.files.read(Kind::Radii, context.index)?);
    let (numbers, radii) =
        (Numbers::of(&joined::<U64>(&sections, "ids")?), joined::<F32>(&sections, "radii")?);

    let measure = |group: &Group| {
        if k == 0 {
            return Ok((vec![0.0; group.rows.len()], Vec::new()));
        }
        let neighbours = group.file.neighbours(group.number).map_err(damaged)?;
        let distances = group.file.distances(group.number).map_err(damaged)?;
        let numbers =
            neighbours.dictionary.iter().map(|&id| numbers.get(id)).collect::<Result<Vec<u32>>>()?;
        let radii: Vec<f32> = numbers.iter().map(|&number| radii[number as usize]).collect();
        let spreads = neighbours.slots.chunks(k).zip(distances.chunks(k)).map(|(slots, distances)| {
            let reaches =
                slots.iter().zip(distances).map(|(&slot, distance)| distance.max(radii[slot as usize]));
            // A distance can be too large for a float32, but a ratio of infinities would be no score.
            ((reaches.map(f64::from).sum::<f64>() / k as f64) as f32).min(f32::MAX)
        });
        Ok((spreads.collect(), numbers))
    };
    let (spreads, numbers): (Vec<Vec<f32>>, Vec<_>) =
        groups(&files).par_iter().map(measure).collect::<Result<_>>()?;
    let spreads = spreads.concat();

    let (mut mail, mut rows) = (Vec::new(), asked.iter());
    for asker in askers.chunk_by(|a, b| a == b) {
        let values = rows.by_ref().take(asker.len()).map(|&row| spreads[row as usize]).collect();
        mail.extend(spread(asker[0], [("spreads", list::<F32>(values))]));
    }
    context.files.write(Kind::Spreads, mail)?;
    let own = [
        ("spreads", list::<F32>(spreads)),
        ("dictionary_lengths", list::<U32>(numbers.iter().map(|numbers| numbers.len() as u32).collect())),
        ("dictionary_numbers", list::<U32>(numbers.concat())),
    ];
    context.files.write(Kind::OwnSpreads, spread(0, own))?;
    Ok(Facts::default())
}

/// From id to number, in parts that threads can build side by side.
struct Numbers(Vec<FxHashMap<u64, u32>>);

impl Numbers {
    fn of(ids: &[u64]) -> Self {
        let parts = rayon::current_num_threads().next_power_of_two();
        let build = |part| {
            let mut numbers = FxHashMap::with_capacity_and_hasher(ids.len() / parts, Default::default());
            numbers.extend(ids.iter().copied().zip(0..).filter(|&(id, _)| part_of(id, parts) == part));
            numbers
        };
        Self((0..parts).into_par_iter().map(build).collect())
    }

    fn get(&self, id: u64) -> Result<u32> {
        let number = self.0[part_of(id, self.0.len())].get(&id);
        number.copied().ok_or_else(|| damaged(format!("no radius came for id {id}")))
    }
}

fn part_of(id: u64, parts: usize) -> usize {
    (id.wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 40) as usize & (parts - 1)
}
