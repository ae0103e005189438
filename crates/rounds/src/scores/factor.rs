//! The factor itself, and the piles of duplicates that would otherwise distort it.

use kestrel_task::columns::{F32, U32, joined};
use kestrel_task::{Facts, Kind, PileFinding, Result, Scoring, TaskError};
use rayon::prelude::*;

use super::{Group, ROWS, damaged, groups, open_rows};
use crate::Context;

/// scikit-learn adds this to every spread, so that none is zero.
const SPREAD_FLOOR: f64 = 1e-10;

pub fn scores(context: Context) -> Result<Facts> {
    let (k, files) = (context.spec.list_length(), open_rows(context)?);
    let mut sections = context.files.read(Kind::OwnSpreads, 0)?;
    let numbers = joined::<U32>(&sections, "dictionary_numbers")?;
    let mut rest = &numbers[..];
    let lengths = joined::<U32>(&sections, "dictionary_lengths")?;
    let numbers: Vec<_> = lengths.iter().filter_map(|&length| rest.split_off(..length as usize)).collect();
    sections.extend(context.files.read(Kind::Spreads, context.index)?);
    let spreads = joined::<F32>(&sections, "spreads")?;

    let groups = groups(&files);
    let score = |(group, numbers): (&Group, &[u32])| match k {
        0 => Ok((vec![1.0; group.rows.len()], Vec::new())),
        _ => score_group(context, group, numbers, &spreads),
    };
    let (scores, piles): (Vec<_>, Vec<_>) =
        groups.par_iter().zip(numbers).map(score).collect::<Result<_>>()?;
    let mut scores = scores.into_iter();
    for kind in ROWS {
        let count = groups.iter().filter(|group| group.kind == kind).count();
        write_scores(context, kind, &scores.by_ref().take(count).collect::<Vec<_>>())?;
    }
    Ok(Facts { piles: PileFinding::largest(piles.concat()), ..Facts::default() })
}

/// `numbers` says where in `spreads` each entry of the group's dictionary is.
fn score_group(
    context: Context,
    group: &Group,
    numbers: &[u32],
    spreads: &[f32],
) -> Result<(Vec<f32>, Vec<PileFinding>)> {
    let k = context.spec.list_length();
    let neighbours = group.file.neighbours(group.number).map_err(damaged)?;
    // A spread of zero means a pile: more than k equal points. Its density is a matter of the floor alone,
    // so by default a neighbour in a pile counts as exactly as dense as the point that is being scored.
    let is_pile = |slot: &u32| spreads[numbers[*slot as usize] as usize] == 0.0;
    let ignores_piles = context.spec.scores == Some(Scoring::Robust);
    let density = |&number: &u32| match spreads[number as usize] {
        0.0 if ignores_piles => 0.0,
        spread => 1.0 / (f64::from(spread) + SPREAD_FLOOR),
    };
    let densities: Vec<f64> = numbers.iter().map(density).collect();

    let (mut scores, mut at_piles) = (Vec::with_capacity(group.rows.len()), Vec::new());
    for (row, (slots, &spread)) in neighbours.slots.chunks(k).zip(&spreads[group.rows.clone()]).enumerate() {
        let (sum, ignored) = slots
            .iter()
            .map(|&slot| densities[slot as usize])
            .fold((0.0, 0), |(sum, ignored), density| (sum + density, ignored + u32::from(density == 0.0)));
        let score = (sum * (f64::from(spread) + SPREAD_FLOOR) + f64::from(ignored)) / k as f64;
        scores.push((score as f32).min(f32::MAX));
        if slots.iter().all(is_pile) {
            at_piles.push((row, neighbours.dictionary[slots[0] as usize], spread));
        }
    }
    let ids = if at_piles.is_empty() { Vec::new() } else { group.file.ids(group.number).map_err(damaged)? };
    let findings = at_piles.into_iter().map(|(row, nearest, spread)| match spread {
        0.0 => PileFinding::members(nearest.min(ids[row]), 1),
        distance => PileFinding { id: nearest, points: 0, beside: 1, farthest: Some((distance, ids[row])) },
    });
    Ok((scores, PileFinding::largest(findings.collect())))
}

/// Stores the scores of the result file `rows`, a list for each of its row groups.
pub fn write_scores(context: Context, rows: Kind, groups: &[Vec<f32>]) -> Result<()> {
    let kind = rows.scores().expect("a kind of result rows");
    if groups.is_empty() || !context.files.wants(kind) {
        return Ok(());
    }
    kestrel_tables::write_scores(context.files.create(kind)?, groups)
        .map_err(|error| TaskError::Storage(error.to_string()))
}
