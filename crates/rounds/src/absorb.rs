//! Rounds 3 and 4, as the region that asked: merge the lent points, and store the lists that are now final.

use kestrel_task::{Facts, Kind, Result};
use rayon::prelude::*;

use crate::Context;
use crate::messages::{address, read_notes, read_points, write_queries};
use crate::rows::settle;
use crate::scores::Wants;
use crate::state::{Open, Question, open_and_settled};
use kestrel_task::columns::malformed;

/// Round 3.
pub fn absorb(context: Context) -> Result<Facts> {
    let mut open = Open::load(context, Kind::HomeOpen)?;
    let refusals = merge(context, &mut open, Kind::Support, Kind::AbsorbWants)?;
    let Open { points, lists, questions, sketched } = open;

    let (sketched, unasked) = questions.split_at(sketched);
    let mut questions = unasked.to_vec();
    for (region, number) in refusals {
        let first = sketched.partition_point(|question| question.region < region);
        let refused = sketched[first..].get(number as usize).filter(|question| question.region == region);
        questions.push(*refused.ok_or_else(|| malformed("refusal"))?);
    }
    // The support has shrunk the radii, and may have put a region out of reach.
    let limit = |question: &Question| lists.limit_squared(question.row as usize);
    questions.retain(|question| !is_out_of_reach(question.bound, limit(question)));
    questions.par_sort_unstable_by_key(|question| (question.region, question.row));

    let mail = questions.par_chunk_by(|a, b| a.region == b.region).map(|questions| {
        let queries: Vec<_> = questions
            .iter()
            .map(|question| (points.vector(question.row as usize), limit(question)))
            .collect();
        (questions[0].region, write_queries(points.dim, &queries))
    });
    context.files.write(Kind::Queries, address(mail.collect()))?;

    let (_, settled) = open_and_settled(points.len(), &questions);
    let facts = settle(context, Kind::AbsorbRows, &points, &lists, &settled)?;
    let copies = questions.len() as u64;
    Open::select(&points, &lists, questions, 0).save(context, Kind::AbsorbOpen)?;
    Ok(Facts { copies, ..facts })
}

/// Round 4.
pub fn finish(context: Context) -> Result<Facts> {
    let mut open = Open::load(context, Kind::AbsorbOpen)?;
    merge(context, &mut open, Kind::Answers, Kind::FinishWants)?;
    let rows: Vec<u32> = (0..open.points.len() as u32).collect();
    settle(context, Kind::FinishRows, &open.points, &open.lists, &rows)
}

/// Offers the lent points to every open point. Returns the `(region, sketch number)` of each refusal.
fn merge(context: Context, open: &mut Open, replies: Kind, wanted: Kind) -> Result<Vec<(u32, u64)>> {
    let sections = context.files.read(replies, context.index)?;
    let (lent, refusals) = (read_points(context.spec.dim, &sections)?, read_notes(&sections)?);
    let rows: Vec<u32> = (0..open.points.len() as u32).collect();
    let mut wants = Wants::default();
    wants.add(context, &sections, open.lists.offer(context, &open.points, &rows, lent)?, |lender| lender)?;
    wants.send(context, wanted)?;
    Ok(refusals)
}

/// Strict, because a point at exactly the k-th distance may still win its tie on id. The factor covers the
/// gap between a true distance and the contract's rounded one.
fn is_out_of_reach(bound: f32, limit_squared: f64) -> bool {
    let bound = f64::from(bound.max(0.0));
    bound * bound > limit_squared * (1.0 + 1e-9)
}
