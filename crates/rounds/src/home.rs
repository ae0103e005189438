//! Round 1, second half: a region searches itself, stores what is settled, and asks about the rest.

use kestrel_plan::{Plan, read_exchange};
use kestrel_search::{Index, Kernel, Points};
use kestrel_task::messages::{SETTLED, Settled};
use kestrel_task::{Exchange, Facts, Kind, Result};
use rayon::prelude::*;

use crate::lists::Neighbourhoods;
use crate::messages::{read_leaders, read_points};
use crate::questions::{self, Question, grid_of};
use crate::rows::settle;
use crate::scores::Wants;
use crate::state::{Open, save_index, save_sketched};
use crate::{Context, repeats};

/// In place of a point's squared radius: no other region need hear of it.
const FINAL: f64 = -1.0;

pub fn home(context: Context) -> Result<Facts> {
    let Context { index: region, spec, files } = context;
    let plan = Plan::read(files)?;
    let sections = files.read(Kind::Points, region)?;
    let (points, piles) = (read_points(spec.dim, &sections)?, read_leaders(&sections)?);
    drop(sections);
    if points.is_empty() {
        return Ok(Facts::default());
    }
    let wanted = still_open(context, points.len())?;

    let index = context.search(|stop| Index::build_with(points, Kernel::chosen(), stop))?;
    let lists = context.search(|stop| index.self_neighbours(spec.list_length(), wanted.as_deref(), stop))?;
    let (skeleton, points) = (index.skeleton(), index.into_points());
    let mut lists = Neighbourhoods { lists, ids: points.ids.clone() };
    repeats::reply(context, &points, &piles)?;
    search_tiles(context, &plan, &points, &mut lists, wanted.as_deref())?;

    let limits = limits(&lists, wanted.as_deref());
    let visits = plan.visits(region, &points, &limits).into_iter();
    let mut questions: Vec<_> =
        visits.map(|visit| Question { row: visit.row, region: visit.region, bound: visit.bound }).collect();
    let mut is_open = vec![false; points.len()];
    questions.iter().for_each(|question| is_open[question.row as usize] = true);
    let (open, settled): (Vec<u32>, Vec<u32>) =
        (0..points.len() as u32).partition(|&row| is_open[row as usize]);
    let mut facts = settle_home(context, &points, &lists, &open, &settled)?;

    if !open.is_empty() {
        let sketches = read_exchange(files)? == Exchange::Frugal;
        let grid = |row: usize| {
            (sketches && is_open[row]).then(|| grid_of(points.vector(row), limits[row])).flatten()
        };
        let grids: Vec<_> = (0..points.len()).into_par_iter().map(grid).collect();
        questions::send(context, &points, &limits, &grids, &mut questions)?;
        if sketches {
            save_sketched(context, &questions, &grids)?;
        }
        facts.copies =
            questions.iter().filter(|question| grids[question.row as usize].is_some()).count() as u64;
        Open::select(&points, &lists, &open, questions).save(context)?;
    }
    drop(lists);
    if plan.regions() > 1 {
        save_index(context, points, skeleton)?;
    }
    Ok(facts)
}

/// Each point's squared radius. Equal vectors share a region, so a list all at distance zero is final.
fn limits(lists: &Neighbourhoods, wanted: Option<&[bool]>) -> Vec<f64> {
    let limit = |row: usize| match lists.limit_squared(row) {
        limit if limit > 0.0 && wanted.is_none_or(|wanted| wanted[row]) => limit,
        _ => FINAL,
    };
    (0..lists.lists.lengths.len()).into_par_iter().map(limit).collect()
}

/// No bound prunes among the regions of a tile group, so each searches the others' points, one region at a time.
fn search_tiles(
    context: Context,
    plan: &Plan,
    points: &Points,
    lists: &mut Neighbourhoods,
    wanted: Option<&[bool]>,
) -> Result<()> {
    let mut wants = Wants::default();
    for other in plan.tile_group(context.index).filter(|&other| other != context.index) {
        let limits = limits(lists, wanted);
        let rows: Vec<u32> = (0..points.len() as u32).filter(|&row| limits[row as usize] != FINAL).collect();
        if !rows.is_empty() {
            let sections = context.files.read(Kind::Points, other)?;
            let adopted =
                lists.offer(context, points, &rows, &limits, read_points(points.dim, &sections)?)?;
            wants.add_adopted(context, &sections, adopted, |_| other)?;
        }
    }
    wants.send_from_home(context)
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
    SETTLED.write(context.files, [(0, Settled { bits })])?;
    settle(context, Kind::HomeRows, &points.ids, lists, settled)
}

/// When a region is redone but its settled rows survive on two hosts, only its open points need a search.
/// That is what makes a late failure cheap. `None` means search them all.
fn still_open(context: Context, count: usize) -> Result<Option<Vec<bool>>> {
    if context.files.wants(Kind::HomeRows) || context.files.wants(Kind::HomeWants) {
        return Ok(None);
    }
    let bits = SETTLED.read_one(context.files, 0)?.map_or(Vec::new(), |settled| settled.bits);
    match bits.len() {
        0 => Ok(None),
        bytes if bytes == count.div_ceil(8) => {
            Ok(Some((0..count).map(|row| bits[row / 8] >> (row % 8) & 1 == 0).collect()))
        }
        _ => Err(SETTLED.malformed()),
    }
}
