//! Round 1, second half: a region searches itself, stores what is settled, and asks about the rest.

use kestrel_codec::{can_sketch, sketch_scale};
use kestrel_plan::Plan;
use kestrel_search::{Index, Points};
use kestrel_task::{Facts, Kind, Result};
use rayon::prelude::*;

use crate::lists::Neighbourhoods;
use crate::messages::{address, read_notes, read_points, write_sketches};
use crate::rows::settle;
use crate::scores::Wants;
use crate::state::{Open, Question, open_and_settled, save_index};
use crate::{Context, repeats};
use kestrel_task::columns::{U8, joined, list, malformed, spread};

pub fn home(context: Context) -> Result<Facts> {
    let Context { index: region, spec, files } = context;
    let plan = Plan::read(files)?;
    let sections = files.read(Kind::Points, region)?;
    let (points, piles) = (read_points(spec.dim, &sections)?, read_notes(&sections)?);
    drop(sections);
    if points.is_empty() {
        return Ok(Facts::default());
    }
    let wanted = still_open(context, points.len())?;
    let is_wanted = |row: usize| wanted.as_ref().is_none_or(|wanted| wanted[row]);

    let index = Index::build(points);
    let lists = context.search(|stop| index.self_neighbours(spec.list_length(), wanted.as_deref(), stop))?;
    let (skeleton, points) = (index.skeleton(), index.into_points());
    let mut lists = Neighbourhoods { lists, ids: points.ids.clone() };
    repeats::reply(context, &points, &piles)?;

    // Equal vectors share a region, so a list that is all at distance zero is final.
    let may_change = |lists: &Neighbourhoods, row: usize| is_wanted(row) && lists.limit_squared(row) > 0.0;
    let mut wants = Wants::default();
    for other in plan.tile_group(region).filter(|&other| other != region) {
        let rows: Vec<u32> =
            (0..points.len() as u32).filter(|&row| may_change(&lists, row as usize)).collect();
        if !rows.is_empty() {
            let sections = files.read(Kind::Points, other)?;
            let adopted = lists.offer(context, &points, &rows, read_points(spec.dim, &sections)?)?;
            wants.add(context, &sections, adopted, |_| other)?;
        }
    }
    wants.send(context, Kind::HomeWants)?;

    let limit = |row| if may_change(&lists, row) { lists.limit_squared(row) } else { -1.0 };
    let limits: Vec<f64> = (0..points.len()).into_par_iter().map(limit).collect();
    let visits = plan.visits(region, &points, &limits).into_iter();
    let questions = visits.map(|visit| Question { row: visit.row, region: visit.region, bound: visit.bound });
    let (questions, sketched) = send_sketches(context, &points, &limits, questions.collect())?;

    let (open, settled) = open_and_settled(points.len(), &questions);
    let facts = settle_home(context, &points, &lists, &open, &settled)?;
    Open::select(&points, &lists, questions, sketched).save(context, Kind::HomeOpen)?;
    drop(lists);
    if plan.regions() > 1 {
        save_index(context, points, skeleton)?;
    }
    Ok(Facts { copies: sketched as u64, ..facts })
}

/// Sketches what can be sketched. Returns the questions with those first, and how many they are.
fn send_sketches(
    context: Context,
    points: &Points,
    limits: &[f64],
    questions: Vec<Question>,
) -> Result<(Vec<Question>, usize)> {
    let ball =
        |question: &Question| (points.vector(question.row as usize), limits[question.row as usize].sqrt());
    let theta: f64 = std::env::var("X_THETA").map_or(2.0, |v| v.parse().unwrap());
    let (mut sketched, mut unasked): (Vec<_>, Vec<_>) = questions.into_par_iter().partition(|question| {
        let (vector, radius) = ball(question);
        can_sketch(vector, radius) && f64::from(question.bound) < theta * radius
    });
    sketched.par_sort_by_cached_key(|question| (question.region, sketch_scale(ball(question).1)));
    let mail = sketched.par_chunk_by(|a, b| a.region == b.region).map(|questions| {
        (questions[0].region, write_sketches(points.dim, &questions.iter().map(ball).collect::<Vec<_>>()))
    });
    context.files.write(Kind::Sketches, address(mail.collect()))?;
    let count = sketched.len();
    sketched.append(&mut unasked);
    Ok((sketched, count))
}

/// Stores the settled rows, and a bit for each point that says whether it was among them.
fn settle_home(
    context: Context,
    points: &Points,
    lists: &Neighbourhoods,
    open: &[u32],
    settled: &[u32],
) -> Result<Facts> {
    if settled.is_empty() || !context.files.wants(Kind::HomeRows) && !context.files.wants(Kind::Settled) {
        return Ok(Facts::default());
    }
    let mut bits = vec![u8::MAX; points.len().div_ceil(8)];
    open.iter().for_each(|&row| bits[row as usize / 8] &= !(1 << (row % 8)));
    context.files.write(Kind::Settled, spread(0, [("settled", list::<U8>(bits))]))?;
    settle(context, Kind::HomeRows, points, lists, settled)
}

/// When a region is redone but its settled rows survive on two hosts, only its open points need a search.
/// That is what makes a late failure cheap. `None` means search them all.
fn still_open(context: Context, count: usize) -> Result<Option<Vec<bool>>> {
    if context.files.wants(Kind::HomeRows) || context.files.wants(Kind::HomeWants) {
        return Ok(None);
    }
    let bits = joined::<U8>(&context.files.read(Kind::Settled, 0)?, "settled")?;
    match bits.len() {
        0 => Ok(None),
        bytes if bytes == count.div_ceil(8) => {
            Ok(Some((0..count).map(|row| bits[row / 8] >> (row % 8) & 1 == 0).collect()))
        }
        _ => Err(malformed("settled bits")),
    }
}
