//! Making a region's light copy, and reading it back as an index.
//!
//! Each patch of the index gets a grid of its own, so a dense spot is rounded finely without costing the rest any bytes.
//! `journal/designs/light-copies.md` has the measurements behind the constants.

use std::sync::Arc;

use kestrel_codec::{read_rounded, read_sorted, write_rounded, write_sorted};
use kestrel_search::{Index, Points};
use kestrel_task::messages::{LIGHT_COPY, LightCopy, RoundedPiece};
use kestrel_task::{Result, TaskOutput};
use rayon::prelude::*;

use super::{seal, unseal};
use crate::Context;
use crate::region::Segment;

/// The points of each patch whose neighbours are found in order to choose its grid.
const PROBES_PER_PATCH: usize = 16;
/// Each looks for at least this many neighbours, since fewer say little of how closely their distances lie.
const PROBE_NEIGHBOURS_MIN: usize = 16;
/// The error of rounding, as a share of the mean by which a point's neighbours are nearer than its last. In `d` intrinsic
/// dimensions that mean is a radius over `d + 1`, so a point gets about as many leads in any.
const ERROR_PER_SPREAD: f64 = 0.2;
/// The least error as a share of the radius, for where most distances tie.
const ERROR_PER_RADIUS_MIN: f64 = 0.002;
/// The most coordinates that are coded together. A thread holds about ten bytes for each.
const PIECE_VALUES_MAX: usize = 1 << 19;

/// The `Lighten` stage.
pub fn lighten(context: Context) -> Result<TaskOutput> {
    let segment = Segment::of(context)?;
    let (index, index_checksum) = segment.index_with_checksum()?;
    let (points, later_copies) = (index.points(), index.later_copies());
    let edges = Vec::from_iter(index.patch_starts().chain([points.len()]).map(|edge| edge as u32));
    let round = |(edges, error): (&[u32], f64)| {
        let entries = first_copies(edges[0], edges[1], &later_copies);
        let size = entries.len().div_ceil((entries.len() * points.dim).div_ceil(PIECE_VALUES_MAX));
        let ends = entries.iter().copied().step_by(size).skip(1).chain([edges[1]]);
        let (mut blur, mut pieces) = (0.0f64, Vec::new());
        for (rows, end) in entries.chunks(size).zip(ends) {
            let (vectors, moved) = write_rounded(points.dim, &points.select(rows).coords, error);
            pieces.push(RoundedPiece { count: end - rows[0], vectors });
            blur = blur.max(moved);
        }
        context.check_cancelled().map(|()| (blur, pieces))
    };
    let errors = choose_errors(context, &index, &edges)?;
    let (blurs, pieces): (_, Vec<_>) = edges.par_windows(2).zip(errors).map(round).collect::<Result<_>>()?;
    let copy = LightCopy {
        index_checksum,
        skeleton: index.skeleton(),
        later_copies: write_sorted(&Vec::from_iter(later_copies.iter().map(|&position| position.into()))),
        blurs,
        pieces: pieces.into_iter().flatten().collect(),
    };
    LIGHT_COPY.write(context.files, [(0, seal(copy, segment.number()))])?;
    Ok(TaskOutput::default())
}

/// How far to move the points of each patch, given the positions at which patches meet. No radius is known yet.
fn choose_errors(context: Context, index: &Index, edges: &[u32]) -> Result<Vec<f64>> {
    let probes = edges.windows(2).flat_map(|edges| {
        let offset = |probe| (edges[1] - edges[0]) as usize * (2 * probe + 1) / (2 * PROBES_PER_PATCH);
        (0..PROBES_PER_PATCH).map(move |probe| edges[0] + offset(probe) as u32)
    });
    let probes = index.points().select(&Vec::from_iter(probes));
    // Each finds itself too.
    let (k, limits) =
        (context.spec.list_length().max(PROBE_NEIGHBOURS_MIN) + 1, vec![f64::INFINITY; probes.len()]);
    let lists = context.search(|stop| index.neighbours_of_arranged(&probes.coords, &[], &limits, k, stop))?;
    let error_at = |probe: usize| {
        let others = &lists.row(probe).1[1..];
        let radius = others.last().filter(|&&last| last > 0.0)?.sqrt();
        let spread = others.iter().map(|squared| radius - squared.sqrt()).sum::<f64>() / others.len() as f64;
        Some((ERROR_PER_SPREAD * spread).max(ERROR_PER_RADIUS_MIN * radius))
    };
    let median = |first: usize| {
        let mut errors = Vec::from_iter((first..first + PROBES_PER_PATCH).filter_map(error_at));
        errors.sort_by(f64::total_cmp);
        errors.get(errors.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
    };
    Ok((0..probes.len()).step_by(PROBES_PER_PATCH).map(median).collect())
}

/// The segment's light copy, and the checksum of the index that it was made from. It takes no more memory than that index.
pub fn load_copy(segment: Segment) -> Result<(Arc<Index>, u64)> {
    let Context { files, spec, .. } = segment.context;
    let load = || {
        let copy = LIGHT_COPY.read_one(files, 0)?.and_then(|sealed| unseal(sealed, segment.number()));
        let decoded = copy.and_then(|copy| Some((Arc::new(decode(spec.dim, &copy)?), copy.index_checksum)));
        decoded.ok_or_else(|| LIGHT_COPY.malformed())
    };
    files.cached_as(LIGHT_COPY.kind, load).map(Arc::unwrap_or_clone)
}

fn decode(dim: usize, copy: &LightCopy) -> Option<Index> {
    let (count, mut later_copies) = (copy.pieces.iter().map(|piece| piece.count as usize).sum(), Vec::new());
    read_sorted(&copy.later_copies, &mut later_copies)?;
    let later_copies = Vec::from_iter(later_copies.into_iter().map(|position| position as u32));
    // A copy has no use for ids, and pages of zeros that are never written cost nothing.
    let mut centres = Points { dim, ids: vec![0; count], coords: vec![0.0; count * dim] };
    let (mut rest, mut end, mut pieces) = (&mut centres.coords[..], 0, Vec::new());
    for piece in &copy.pieces {
        pieces.push((end, piece, rest.split_off_mut(..piece.count as usize * dim)?));
        end += piece.count;
    }
    pieces.into_par_iter().try_for_each(|(start, piece, coords)| {
        let entries = first_copies(start, start + piece.count, &later_copies);
        read_rounded(&piece.vectors, dim, &mut coords[..entries.len() * dim])?;
        // Each centre moves back to the rows of its copies, the last first.
        let mut end = piece.count as usize;
        for (at, first) in entries.iter().map(|entry| (entry - start) as usize).enumerate().rev() {
            (first.max(at + 1)..end).for_each(|row| coords.copy_within(at * dim..(at + 1) * dim, row * dim));
            end = first;
        }
        Some(())
    })?;
    Index::light(centres, &copy.skeleton, &later_copies, &copy.blurs)
}

/// The positions from `start` to `end` that are not among the `later_copies`.
fn first_copies(start: u32, end: u32, later_copies: &[u32]) -> Vec<u32> {
    let mut copies = later_copies[later_copies.partition_point(|&copy| copy < start)..].iter().peekable();
    (start..end).filter(|position| copies.next_if(|&copy| copy == position).is_none()).collect()
}
