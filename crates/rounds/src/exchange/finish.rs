//! Round 4: a region merges what other regions found into its home lists, and stores the rows of its open points.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use kestrel_codec::{read_numbers, read_wide_numbers};
use kestrel_plan::read_exchange;
use kestrel_task::messages::{ANSWERS, Answers, COMPLETED, Outgoing, REVERSE_MATCHES, ReverseMatches, SENT};
use kestrel_task::{Exchange, Facts, Kind, Result};
use rayon::prelude::*;

use crate::Context;
use crate::radius::length;
use crate::region::{OpenLists, load_index};
use crate::rows::{Group, group_rows, write_groups};
use crate::scores::Wants;

/// The `Finish` stage.
pub fn finish(context: Context) -> Result<Facts> {
    let (index, k) = (load_index(context)?, context.spec.list_length());
    let (points, mut found) = (index.points(), read_found(context)?);

    // A list holds *slots* of one dictionary: the region's own ids, and then those of each sender in turn.
    let (mut dictionary, mut regions) = (points.ids.clone(), Vec::new());
    for found in &mut found {
        let first = dictionary.len();
        dictionary.append(&mut found.ids);
        assert!(u32::try_from(dictionary.len()).is_ok(), "a region has fewer than 2^32 neighbours");
        found.pairs.iter_mut().for_each(|pair| pair[1] += first as u32);
        regions.push((found.region, first..dictionary.len()));
    }
    let pairs = found.iter().flat_map(|found| found.pairs.iter().zip(&found.squared));
    let remote =
        ByPosition::new(points.len(), pairs.map(|(&[position, slot], &squared)| (position, (squared, slot))));
    drop(found);

    let lists = OpenLists::load(context, context.parts()?)?;
    let groups = lists
        .iter()
        .flat_map(|lists| (0..lists.rows().len()).step_by(group_rows(k)).map(move |first| (lists, first)));
    let (groups, is_listed) =
        (Vec::from_iter(groups), Vec::from_iter(dictionary.iter().map(|_| AtomicBool::new(false))));
    let merge = |&(lists, first): &(&OpenLists, usize)| {
        let rows = first..lists.rows().len().min(first + group_rows(k));
        let (mut group, mut near, mut squared) =
            (Group::with_capacity(rows.len(), k), Vec::new(), Vec::new());
        for at in rows {
            let position = lists.rows()[at];
            near.clear();
            let positions = lists.list(at, &index, &mut squared);
            near.extend(squared.iter().copied().zip(positions.iter().copied()));
            if !remote.of(position).is_empty() {
                near.extend_from_slice(remote.of(position));
                let id = |near: &(f64, u32)| dictionary[near.1 as usize];
                near.sort_by(|a, b| a.0.total_cmp(&b.0).then_with(|| id(a).cmp(&id(b))));
                near.truncate(k);
                near.iter().for_each(|near| is_listed[near.1 as usize].store(true, Relaxed));
            }
            group.push(points.ids[position as usize], k, near.iter().copied());
        }
        group
    };
    let facts = write_groups(context, Kind::FinishRows, &dictionary, &groups, merge)?;
    if !context.files.wants(Kind::FinishRows) {
        groups.par_iter().for_each(|group| drop(merge(group)));
    }

    let mut wants = Wants::default();
    for (region, slots) in regions {
        slots
            .filter(|&slot| is_listed[slot].load(Relaxed))
            .for_each(|slot| wants.add(region, dictionary[slot]));
    }
    wants.send(context)?;
    Ok(facts)
}

/// The pairs that this region found itself, and those that it was told of, in one form.
fn read_found(context: Context) -> Result<Vec<ReverseMatches>> {
    let files = context.files;
    let (last_pass, parts) = match read_exchange(files)? {
        (Exchange::Direct, parts) => (SENT, parts),
        (Exchange::Sketch, _) => (COMPLETED, 1),
    };
    let decode = |(task, answers): (u32, Answers)| {
        let sent = last_pass.read_one(files, task / parts)?;
        sent.and_then(|sent| read_answers(task / parts, &sent, answers)).ok_or_else(|| ANSWERS.malformed())
    };
    let mut found: Vec<_> =
        ANSWERS.read(files, context.index)?.into_par_iter().map(decode).collect::<Result<_>>()?;
    found.extend(REVERSE_MATCHES.read(files, 0)?.into_iter().flat_map(|(_, matches)| matches));
    Ok(found)
}

fn read_answers(region: u32, sent: &Outgoing, answers: Answers) -> Option<ReverseMatches> {
    let counts = read_numbers(&answers.counts, sent.positions.len())?;
    let total = counts.iter().map(|&count| count as usize).sum();
    let mut told = read_wide_numbers(&answers.references, total)?
        .into_iter()
        .zip(read_wide_numbers(&answers.steps, total)?);
    let (mut pairs, mut squared, mut used) = (Vec::with_capacity(total), Vec::with_capacity(total), 0u64);
    for ((&position, &radius), count) in sent.positions.iter().zip(&sent.radii).zip(counts) {
        let mut bits = (length(radius) * length(radius)).to_bits();
        for (reference, step) in told.by_ref().take(count as usize) {
            bits = bits.checked_sub(step)?;
            pairs.push([position, used.checked_sub(reference)? as u32]);
            squared.push(f64::from_bits(bits));
            used += u64::from(reference == 0);
        }
    }
    (used == answers.ids.len() as u64).then_some(ReverseMatches { region, ids: answers.ids, pairs, squared })
}

/// Values grouped by the position that they belong to.
pub struct ByPosition<T> {
    starts: Vec<usize>,
    values: Vec<T>,
}

impl<T: Copy + Default> ByPosition<T> {
    /// A counting sort of `(position, value)`, for positions below `count`.
    pub fn new(count: usize, values: impl Iterator<Item = (u32, T)> + Clone) -> Self {
        let mut starts = vec![0; count + 1];
        values.clone().for_each(|(position, _)| starts[position as usize] += 1);
        (1..=count).for_each(|position| starts[position] += starts[position - 1]);
        let mut sorted = vec![T::default(); starts[count]];
        values.for_each(|(position, value)| {
            starts[position as usize] -= 1;
            sorted[starts[position as usize]] = value;
        });
        Self { starts, values: sorted }
    }

    /// The values of one position.
    pub fn of(&self, position: u32) -> &[T] {
        &self.values[self.starts[position as usize]..self.starts[position as usize + 1]]
    }
}
