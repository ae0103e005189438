//! The sender's side of the second and third passes.

use kestrel_codec::{
    Grid, read_flags, read_numbers, write_details, write_flags, write_numbers, write_refinements,
};
use kestrel_search::{Index, Points};
use kestrel_task::messages::{
    COMPLETED, DETAILS, Details, ESTIMATES, Estimates, Outgoing, REFINED, REFINEMENTS, Refinements, SENT,
    SURVIVORS, Survivors,
};
use kestrel_task::{Facts, Result};
use rayon::prelude::*;

use super::by_position::ByPosition;
use super::levels::Levels;
use crate::Context;
use crate::radius::{code_above, length};
use crate::region::{OpenLists, load_index, load_radii, load_unsearched_index};

/// The `Refine` stage: sends more bits of the sketches that have candidates.
pub fn refine(context: Context) -> Result<Facts> {
    let (files, index, parts) = (context.files, load_index(context)?, context.parts()?);
    let refine = |replies: &[(u32, Survivors)]| {
        let (region, mut sent) = (replies[0].0 / parts, Outgoing::default());
        for (part, Survivors(flags)) in replies {
            let block = SENT.read_one(files, *part)?.ok_or_else(|| SURVIVORS.malformed())?;
            append(&mut sent, &block, &read_flags(flags, block.positions.len()));
        }
        let bits = write_refinements(sketches(index.points(), &sent));
        sent.grids
            .iter_mut()
            .flatten()
            .for_each(|exponent| *exponent = Grid { exponent: *exponent }.refined().exponent);
        let errors = write_numbers(&errors(index.points(), &sent));
        Ok(((region, Refinements { bits, errors }), (region, sent)))
    };
    let replies = SURVIVORS.read(files, context.index)?;
    let (messages, sent): (Vec<_>, Vec<_>) =
        replies.par_chunk_by(|a, b| a.0 / parts == b.0 / parts).map(refine).collect::<Result<_>>()?;
    REFINEMENTS.write(files, messages)?;
    REFINED.write(files, sent)?;
    Ok(Facts::default())
}

/// The `Complete` stage: shrinks radii by the rough distances from all regions, and completes the points that still matter.
///
/// A point in a corner of its region has few of its neighbours at home, so its home radius is far too long.
pub fn complete(context: Context) -> Result<Facts> {
    let (files, index) = (context.files, load_unsearched_index(context)?);
    let read = |(region, estimates): (u32, Estimates)| {
        let sent = REFINED.read_one(files, region)?;
        sent.and_then(|sent| Heard::read(region, index.points(), &sent, &estimates))
            .ok_or_else(|| ESTIMATES.malformed())
    };
    let heard: Vec<Heard> =
        ESTIMATES.read(files, context.index)?.into_par_iter().map(read).collect::<Result<_>>()?;
    let radii = shrunken_radii(context, &index, &heard)?;
    let (messages, sent): (Vec<_>, Vec<_>) =
        heard.into_par_iter().filter_map(|heard| heard.complete(index.points(), &radii)).unzip();
    DETAILS.write(files, messages)?;
    COMPLETED.write(files, sent)?;
    Ok(Facts::default())
}

/// One region's estimates, decoded.
struct Heard {
    region: u32,
    /// The points that still have candidates there.
    sent: Outgoing,
    are_wanted: Vec<bool>,
    /// For each that has any, its levels and the lowest of them.
    nearest: Vec<Option<(Levels, u32)>>,
    /// A position, and a distance that some point of that region is within. Each stands for a different pair.
    distances: Vec<(u32, f64)>,
}

impl Heard {
    fn read(region: u32, points: &Points, sent: &Outgoing, estimates: &Estimates) -> Option<Self> {
        let sent = select(sent, &read_flags(&estimates.survivors, sent.positions.len()));
        let counts = read_numbers(&estimates.counts, sent.positions.len())?;
        let mut steps =
            read_numbers(&estimates.steps, counts.iter().map(|&count| count as usize).sum())?.into_iter();
        let (mut nearest, mut distances) = (vec![None; counts.len()], Vec::with_capacity(steps.len()));
        for (at, units) in errors(points, &sent).into_iter().enumerate().filter(|&(at, _)| counts[at] > 0) {
            let error = sent.grids[at].map_or(0.0, |exponent| Grid { exponent }.error(units, points.dim));
            let levels = Levels::new(length(sent.radii[at]), error)?;
            let mut level = levels.top;
            for step in steps.by_ref().take(counts[at] as usize) {
                level = level.checked_sub(step)?;
                distances.push((sent.positions[at], levels.at_most(level)));
            }
            nearest[at] = Some((levels, level));
        }
        Some(Self {
            region,
            are_wanted: read_flags(&estimates.are_wanted, counts.len()),
            sent,
            nearest,
            distances,
        })
    }

    /// The message for this region and the record of it, unless no point matters any more.
    fn complete(self, points: &Points, radii: &[u32]) -> Option<((u32, Details), (u32, Outgoing))> {
        let radius = |position: u32| radii[position as usize];
        let is_in_reach = |at: usize| {
            self.nearest[at].is_some_and(|(levels, level)| {
                levels.may_be_within(level, length(radius(self.sent.positions[at])))
            })
        };
        let flags = Vec::from_iter((0..self.nearest.len()).map(|at| self.are_wanted[at] || is_in_reach(at)));
        let mut sent = select(&self.sent, &flags);
        let shrink = |(known, &position): (&mut u32, &u32)| {
            std::mem::replace(known, radius(position).min(*known)) - *known
        };
        let shrinkage =
            write_numbers(&Vec::from_iter(sent.radii.iter_mut().zip(&sent.positions).map(shrink)));
        let wanted = self.sent.positions.iter().zip(&self.are_wanted).filter(|(_, is_wanted)| **is_wanted);
        let ids = wanted.map(|(&position, _)| points.ids[position as usize]).collect();
        let details = Details {
            are_completed: write_flags(&flags),
            bits: write_details(sketches(points, &sent)),
            shrinkage,
            ids,
        };
        (!sent.positions.is_empty()).then_some(((self.region, details), (self.region, sent)))
    }
}

/// For each position, the k-th smallest of its home distances and of those that it heard. All belong to distinct points.
fn shrunken_radii(context: Context, index: &Index, heard: &[Heard]) -> Result<Vec<u32>> {
    let (k, mut radii) = (context.spec.list_length(), load_radii(context, index.points())?);
    let heard = ByPosition::new(radii.len(), heard.iter().flat_map(|heard| heard.distances.iter().copied()));
    for lists in OpenLists::each(context)? {
        let lists = lists?;
        let shrink = |squared: &mut Vec<f64>, (at, &position): (usize, &u32)| {
            let heard = Some(heard.of(position)).filter(|heard| !heard.is_empty())?;
            lists.list(at, index, squared);
            squared.extend(heard.iter().map(|distance| distance * distance));
            let kth = (k <= squared.len())
                .then(|| *squared.select_nth_unstable_by_key(k - 1, |squared| squared.to_bits()).1)?;
            Some((position, code_above(kth.sqrt())))
        };
        let shrunken: Vec<_> =
            lists.rows().par_iter().enumerate().map_init(Vec::new, shrink).flatten_iter().collect();
        shrunken
            .into_iter()
            .for_each(|(position, code)| radii[position as usize] = code.min(radii[position as usize]));
    }
    Ok(radii)
}

/// The flagged points of a pass.
fn select(sent: &Outgoing, flags: &[bool]) -> Outgoing {
    let mut selected = Outgoing::default();
    append(&mut selected, sent, flags);
    selected
}

fn append(out: &mut Outgoing, sent: &Outgoing, flags: &[bool]) {
    for at in (0..flags.len()).filter(|&at| flags[at]) {
        out.positions.push(sent.positions[at]);
        out.grids.push(sent.grids[at]);
        out.radii.push(sent.radii[at]);
    }
}

/// Those of the points that are still sketches, each with its grid.
fn sketches<'a>(points: &'a Points, sent: &'a Outgoing) -> impl Iterator<Item = (&'a [f32], Grid)> {
    let sent = sent.positions.iter().zip(&sent.grids);
    sent.filter_map(|(&position, &grid)| Some((points.vector(position as usize), Grid { exponent: grid? })))
}

/// Each point's error in the units of its grid, or zero if it is whole.
fn errors(points: &Points, sent: &Outgoing) -> Vec<u32> {
    let mut centre = vec![0.0; points.dim];
    let mut units = |position: u32, grid: Grid| {
        grid.round(points.vector(position as usize), &mut centre);
        grid.error_units(points.vector(position as usize), &centre)
    };
    let sent = sent.positions.iter().zip(&sent.grids);
    sent.map(|(&position, grid)| grid.map_or(0, |exponent| units(position, Grid { exponent }))).collect()
}
