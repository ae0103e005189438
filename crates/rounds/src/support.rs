//! Rounds 2 and 3, as the region that is asked: lend each asking region the points that it may need.
//!
//! A point is lent once to a region, however many of that region's points want it, and no answer names a
//! pair. The asker finds the pairs again, which costs it a search and saves most of the bytes.

use arrow_array::RecordBatch;
use kestrel_search::Index;
use kestrel_task::{Facts, Kind, Result, Section};

use crate::Context;
use crate::lists::queries_at_once;
use crate::messages::{Form, address, read_query_batch, read_sketch_batch, write_points};
use crate::state::load_index;

/// Covers the rounding of a contract distance (under 2^-42 at 1,024 dimensions) and of our own few operations.
const ROUND_UP: f64 = 1.0 + 1e-9;

/// Round 2: answers sketches.
pub fn support(context: Context) -> Result<Facts> {
    let (k, dim) = (context.spec.list_length(), context.spec.dim);
    // A sketch that could mean more points than this is too coarse for its surroundings: it may lie beside
    // a bot. Refusing it keeps every reply bounded.
    let crowd = 2 * k + 8;
    lend(context, Kind::Sketches, Kind::Support, |index, batch, loan| {
        let sketches = read_sketch_batch(dim, batch)?;
        let step = queries_at_once(crowd, dim);
        for first in (0..sketches.reaches.len()).step_by(step) {
            let end = (first + step).min(sketches.reaches.len());
            // If |x - y| <= r, then |centre - y| <= r + |x - centre| <= reach.
            let limits: Vec<f64> =
                sketches.reaches[first..end].iter().map(|reach| reach * reach * ROUND_UP).collect();
            let centres = &sketches.centres[first * dim..end * dim];
            let found = context.search(|stop| index.neighbours_of(centres, &limits, crowd, stop))?;
            for (at, &error) in sketches.errors[first..end].iter().enumerate() {
                let (positions, squared) = found.row(at);
                match may_be_nearest(squared, k, error) {
                    count if count == crowd => loan.refused.push(loan.asked),
                    count => loan.add(&positions[..count]),
                }
                loan.asked += 1;
            }
        }
        Ok(())
    })
}

/// How many of the points at these ascending squared distances from a sketch can be among the `k` that are
/// nearest to the point itself, which is within `error` of the sketch.
///
/// The first k are within `kth + error` of the point. One beyond `kth + 2 * error` from the sketch is
/// farther than that from the point, strictly, and so loses to all k.
fn may_be_nearest(squared: &[f64], k: usize, error: f64) -> usize {
    let Some(kth) = squared.get(k - 1) else { return squared.len() };
    let limit = (kth.sqrt() + 2.0 * error) * ROUND_UP;
    squared.partition_point(|&squared| squared <= limit * limit)
}

/// Round 3: answers whole queries, with at most k points each.
pub fn reach(context: Context) -> Result<Facts> {
    let (k, dim) = (context.spec.list_length(), context.spec.dim);
    lend(context, Kind::Queries, Kind::Answers, |index, batch, loan| {
        let (queries, limits) = read_query_batch(dim, batch)?;
        let step = queries_at_once(k, dim);
        for (queries, limits) in queries.chunks(step * dim).zip(limits.chunks(step)) {
            let found = context.search(|stop| index.neighbours_of(queries, limits, k, stop))?;
            (0..limits.len()).for_each(|at| loan.add(found.row(at).0));
        }
        Ok(())
    })
}

/// What one region gets from this one.
struct Loan {
    /// A bit for each position in the index.
    lent: Vec<u64>,
    /// The numbers of the refused sketches, in the order in which that region sent them.
    refused: Vec<u64>,
    asked: u64,
}

impl Loan {
    fn add(&mut self, positions: &[u32]) {
        positions.iter().for_each(|&position| self.lent[position as usize / 64] |= 1 << (position % 64));
    }

    fn positions(&self) -> Vec<u32> {
        let words = (0u32..).zip(&self.lent).filter(|(_, word)| **word != 0);
        words
            .flat_map(|(at, word)| {
                (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| at * 64 + bit)
            })
            .collect()
    }
}

fn lend(
    context: Context,
    asks: Kind,
    replies: Kind,
    answer: impl Fn(&Index, &RecordBatch, &mut Loan) -> Result<()>,
) -> Result<Facts> {
    let Some(index) = load_index(context)? else { return Ok(Facts::default()) };
    let reply = |sections: &[Section]| {
        let mut loan =
            Loan { lent: vec![0; index.points().len().div_ceil(64)], refused: Vec::new(), asked: 0 };
        sections.iter().try_for_each(|section| answer(&index, &section.batch, &mut loan))?;
        let positions = loan.positions();
        let is_empty = positions.is_empty() && loan.refused.is_empty();
        let batches = if is_empty {
            Vec::new()
        } else {
            write_points(index.points(), &positions, &loan.refused, Form::Packed)
        };
        Ok((positions.len() as u64, (sections[0].from, batches)))
    };
    let sections = context.files.read(asks, context.index)?;
    let loans: Result<Vec<_>> = sections.chunk_by(|a, b| a.from == b.from).map(reply).collect();
    let (copies, mail): (Vec<u64>, Vec<_>) = loans?.into_iter().unzip();
    context.files.write(replies, address(mail))?;
    Ok(Facts { copies: copies.iter().sum(), ..Facts::default() })
}
