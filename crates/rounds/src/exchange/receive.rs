//! The receiver's side of each pass.

use kestrel_codec::{Grid, complete, read_flags, read_numbers, refine, write_flags, write_numbers};
use kestrel_plan::Plan;
use kestrel_task::messages::{
    ANSWERS, DETAILS, Details, ESTIMATES, Estimates, MATCHED, MEASURED, REFINEMENTS, REVERSE_MATCHES,
    Refinements, RemotePoint, SUPPORT, SURVIVORS, Support, Survivors, TOLD,
};
use kestrel_task::{Facts, Result};
use rayon::prelude::*;

use super::answers::{Precision, Ranked};
use super::candidates::{Block, Extent, Finding, Pass, Receiver};
use super::incoming::Incoming;
use super::levels::Levels;
use super::rule::Border;
use super::support::read_support;
use crate::Context;
use crate::radius::length;
use crate::region::{load_index, load_radii};

/// Blocks are opened until they hold this many coordinates, and then searched together.
const WAVE_COORDS: usize = 3 << 20;

/// The `Match` stage: searches for coarse sketches.
pub fn match_sketches(context: Context) -> Result<Facts> {
    let (mut replies, mut kept) = (Vec::new(), Vec::new());
    let keep = |kept: &mut Kept, block: &Block, finding: Finding| {
        kept.offer(block, &finding, finding.point.is_wanted)
    };
    let messages = SUPPORT.read(context.files, context.index)?;
    receive(
        context,
        Pass::Coarse,
        messages,
        open_support(context)?,
        keep,
        |_, Block { region, .. }, found: Kept| {
            if !found.incoming.points.is_empty() {
                replies.push((region, Survivors(write_flags(&found.flags))));
                kept.push((region, found.incoming.store(context.spec.dim)));
            }
            Ok(())
        },
    )?;
    SURVIVORS.write(context.files, replies)?;
    MATCHED.write(context.files, kept)?;
    Ok(Facts::default())
}

/// The `Measure` stage: tests the candidates of refined sketches, and tells their rough distances.
pub fn measure(context: Context) -> Result<Facts> {
    let (k, dim) = (context.spec.list_length(), context.spec.dim);
    let open = |block: &mut Block, message: &Refinements| {
        for (_, part) in MATCHED.read(context.files, block.region)? {
            block.incoming.load(dim, part).ok_or_else(|| MATCHED.malformed())?;
        }
        apply_refinements(dim, &mut block.incoming, message).ok_or_else(|| REFINEMENTS.malformed())
    };
    let (mut replies, mut kept) = (Vec::new(), Vec::new());
    let estimate = |measured: &mut Measured, block: &Block, finding: Finding| measured.add(k, block, finding);
    let messages = REFINEMENTS.read(context.files, context.index)?;
    receive(
        context,
        Pass::Refined,
        messages,
        open,
        estimate,
        |_, Block { region, .. }, measured: Measured| {
            let Measured { kept: Kept { flags, incoming }, counts, steps } = measured;
            if !incoming.points.is_empty() {
                let are_wanted =
                    write_flags(&Vec::from_iter(incoming.points.iter().map(|point| point.is_wanted)));
                let (counts, steps) = (write_numbers(&counts), write_numbers(&steps));
                replies
                    .push((region, Estimates { survivors: write_flags(&flags), are_wanted, counts, steps }));
                kept.push((region, incoming.store(dim)));
            }
            Ok(())
        },
    )?;
    ESTIMATES.write(context.files, replies)?;
    MEASURED.write(context.files, kept)?;
    Ok(Facts::default())
}

/// The `Answer` stage: ranks the candidates of completed points.
pub fn answer(context: Context) -> Result<Facts> {
    let open = |block: &mut Block, message: &Details| {
        let (stored, mut measured) = (MEASURED.read_one(context.files, block.region)?, Incoming::default());
        stored
            .and_then(|stored| measured.load(context.spec.dim, stored))
            .ok_or_else(|| MEASURED.malformed())?;
        block.incoming =
            apply_details(context.spec.dim, &measured, message).ok_or_else(|| DETAILS.malformed())?;
        block.ids.clone_from(&message.ids);
        Ok(())
    };
    let messages = DETAILS.read(context.files, context.index)?;
    answer_whole(context, Precision::Rounded(context.spec.metric), messages, open)
}

/// The `Join` stage of a direct exchange: searches for whole points.
pub fn join(context: Context) -> Result<Facts> {
    let messages = SUPPORT.read(context.files, context.index)?;
    answer_whole(context, Precision::Exact, messages, open_support(context)?)
}

/// Runs a pass over a task's messages, a few senders at a time, so that memory does not grow with the traffic.
/// `open` fills a sender's block, `each` sees each of its points, and `close` takes what `each` made of them.
fn receive<M: Sync, T: Default + Send>(
    context: Context,
    pass: Pass,
    messages: Vec<(u32, M)>,
    open: impl Fn(&mut Block, &M) -> Result<()> + Sync,
    each: impl Fn(&mut T, &Block, Finding) + Sync,
    mut close: impl FnMut(&Receiver, Block, T) -> Result<()>,
) -> Result<()> {
    let (index, threads) = (load_index(context)?, rayon::current_num_threads());
    if index.points().is_empty() {
        return Ok(());
    }
    let receiver = Receiver::new(context, &index, load_radii(context, index.points())?, pass);
    let open = |(region, message): &(u32, M)| {
        let mut block = Block::open(context, *region)?;
        open(&mut block, message).map(|()| block)
    };
    let mut messages = messages.into_iter();
    while !messages.as_slice().is_empty() {
        context.check_cancelled()?;
        let mut blocks: Vec<Block> = Vec::new();
        for next in messages.as_slice().chunks(threads) {
            blocks.extend(next.par_iter().map(open).collect::<Result<Vec<_>>>()?);
            if blocks.iter().map(|block| block.incoming.coords.len()).sum::<usize>() >= WAVE_COORDS {
                break;
            }
        }
        messages.by_ref().take(blocks.len()).for_each(drop);
        for (found, block) in receiver.find(&blocks, &each)?.into_iter().zip(blocks) {
            close(&receiver, block, found)?;
        }
    }
    Ok(())
}

/// Returns the way to open a message of the first pass.
fn open_support(context: Context) -> Result<impl Fn(&mut Block, &Support) -> Result<()> + Sync> {
    let (plan, home) = (Plan::read(context.files)?, context.index / context.parts()?);
    Ok(move |block: &mut Block, message: &Support| {
        let separator =
            if block.rule.has_support() { plan.separators(home)(block.region) } else { Default::default() };
        let border = Border { rule: block.rule, separator, is_first: home < block.region };
        block.incoming =
            read_support(context.spec.dim, message, &border.reversed()).ok_or_else(|| SUPPORT.malformed())?;
        block.ids.clone_from(&message.ids);
        Ok(())
    })
}

/// The points of a block that go on to the next pass.
#[derive(Default)]
struct Kept {
    flags: Vec<bool>,
    incoming: Incoming,
}

impl Kept {
    /// Keeps the point if it has a candidate, or may have one.
    fn offer(&mut self, block: &Block, finding: &Finding, is_wanted: bool) {
        let (is_listed, dim) =
            (finding.extent == Extent::All, block.incoming.coords.len() / block.incoming.points.len());
        self.flags.push(!is_listed || !finding.candidates.is_empty());
        if self.flags[finding.at] {
            let candidates = is_listed.then_some(finding.candidates.len() as u32);
            self.incoming.points.push(RemotePoint { candidates, is_wanted, ..finding.point });
            self.incoming.coords.extend_from_slice(&block.incoming.coords[finding.at * dim..][..dim]);
            self.incoming
                .candidates
                .extend(finding.candidates.iter().filter(|_| is_listed).map(|found| found.position));
        }
    }
}

/// A block's [`Estimates`] in the making.
#[derive(Default)]
struct Measured {
    kept: Kept,
    counts: Vec<u32>,
    steps: Vec<u32>,
}

impl Measured {
    fn add(&mut self, k: usize, block: &Block, finding: Finding) {
        let (start, levels) = (self.steps.len(), Levels::new(length(finding.point.radius), finding.error));
        if let Some(levels) = levels {
            let forward = finding.candidates.iter().filter(|found| found.is_forward);
            self.steps.extend(forward.map(|found| levels.of(found.squared.sqrt())));
            self.steps[start..].sort_unstable();
            self.steps.truncate(start + k);
            self.steps[start..].reverse();
            self.steps[start..]
                .iter_mut()
                .fold(levels.top, |above, level| std::mem::replace(level, above - *level));
        }
        // The sender judges by the nearest level whether to go on. A point that has none to judge by must come.
        let count = self.steps.len() - start;
        let is_wanted = count == 0
            || finding.extent == Extent::Unknown
            || finding.candidates.iter().any(|found| found.is_reverse);
        self.kept.offer(block, &finding, is_wanted);
        if self.kept.flags[finding.at] {
            self.counts.push(count as u32);
        }
    }
}

/// Those of a block's points that are still sketches, each with its grid.
fn sketches(dim: usize, incoming: &mut Incoming) -> impl Iterator<Item = (&mut [f32], Grid)> {
    let points = incoming.coords.chunks_exact_mut(dim).zip(&incoming.points);
    points.filter_map(|(centre, point)| Some((centre, Grid { exponent: point.grid? })))
}

fn apply_refinements(dim: usize, incoming: &mut Incoming, message: &Refinements) -> Option<()> {
    refine(&message.bits, sketches(dim, incoming))?;
    let errors = read_numbers(&message.errors, incoming.points.len())?;
    for (point, error) in incoming.points.iter_mut().zip(errors) {
        (point.grid, point.error) = (point.grid.map(|exponent| Grid { exponent }.refined().exponent), error);
    }
    Some(())
}

/// The points that were completed, whole and with their shrunken radii.
fn apply_details(dim: usize, measured: &Incoming, message: &Details) -> Option<Incoming> {
    let (mut whole, mut candidates) = (Incoming::default(), &measured.candidates[..]);
    let points = measured.points.iter().zip(measured.coords.chunks_exact(dim));
    for ((&point, centre), is_completed) in
        points.zip(read_flags(&message.are_completed, measured.points.len()))
    {
        let candidates = candidates.split_off(..point.candidates.unwrap_or(0) as usize)?;
        if is_completed {
            whole.points.push(point);
            whole.coords.extend_from_slice(centre);
            whole.candidates.extend_from_slice(candidates);
        }
    }
    complete(&message.bits, sketches(dim, &mut whole))?;
    let shrinkage = read_numbers(&message.shrinkage, whole.points.len())?;
    for (point, shrinkage) in whole.points.iter_mut().zip(shrinkage) {
        (point.grid, point.radius) = (None, point.radius.checked_sub(shrinkage)?);
    }
    (whole.points.iter().filter(|point| point.is_wanted).count() == message.ids.len()).then_some(whole)
}

/// The last pass of either exchange.
fn answer_whole<M: Sync>(
    context: Context,
    precision: Precision,
    messages: Vec<(u32, M)>,
    open: impl Fn(&mut Block, &M) -> Result<()> + Sync,
) -> Result<Facts> {
    let (index, k) = (load_index(context)?, context.spec.list_length());
    let (mut replies, mut told, mut kept) = (Vec::new(), Vec::new(), Vec::new());
    let rank = |ranked: &mut Ranked, _: &Block, finding: Finding| {
        ranked.add(k, &index.points().ids, precision, finding)
    };
    receive(context, Pass::Whole, messages, open, rank, |receiver, block, ranked: Ranked| {
        let (region, (answers, exact, reverse)) = (block.region, ranked.finish(receiver, block)?);
        if !answers.ids.is_empty() {
            replies.push((region, answers));
            told.extend((precision != Precision::Exact).then_some((region, exact)));
        }
        if !reverse.pairs.is_empty() {
            kept.push(reverse);
        }
        Ok(())
    })?;
    if precision != Precision::Exact {
        TOLD.write(context.files, told)?;
    }
    ANSWERS.write(context.files, replies)?;
    REVERSE_MATCHES.write(context.files, (0..).zip(kept))?;
    Ok(Facts::default())
}
