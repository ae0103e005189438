//! Round 1, second half: a region searches itself.
//!
//! A small region does that in one task, `home`, and at once stores the rows of its *settled* points, whose balls touch
//! no other region. A large one runs `index` and then one `search` for each part, which any idle node can take.

use kestrel_plan::{Plan, Walk};
use kestrel_search::{Index, Kernel, Lists, Points};
use kestrel_task::messages::{HOME_LISTS, HomeLists, PART_RADII, Radii, SETTLED, Settled};
use kestrel_task::{Facts, Kind, Result};
use rayon::prelude::*;

use crate::exchange::{ProfileSample, send_profiles};
use crate::radius::{FINAL, code_above};
use crate::region::{load_index, save_index};
use crate::route::read_routed;
use crate::rows::{Group, group_rows, write_groups};
use crate::{Context, repeats};

/// The `Home` stage.
pub fn home(context: Context) -> Result<Facts> {
    let plan = Plan::read(context.files)?;
    let Some(index) = build_index(context)? else { return Ok(Facts::default()) };
    let (points, sample) = (index.points(), ProfileSample::of(index.points().len()));
    let was_open = still_open(context, points.len())?;
    let wanted = was_open
        .as_ref()
        .map(|open| Vec::from_iter((0..open.len()).map(|row| open[row] || sample.holds(row))));
    let lists = context.search_visibly(&index, |stop| {
        index.self_neighbours(context.spec.list_length(), wanted.as_deref(), stop)
    })?;
    let rows = 0..points.len() as u32;
    if plan.regions() == 1 {
        return store_rows(context, Kind::HomeRows, &points.ids, points, &lists, &Vec::from_iter(rows));
    }

    let mut radii = radii(&lists);
    send_profiles(context, &plan, points, sample, &radii)?;
    let is_open = was_open.unwrap_or_else(|| find_open(&plan, context.index, points, &radii));
    let (open, settled): (Vec<u32>, Vec<u32>) = rows.partition(|&row| is_open[row as usize]);
    settled.iter().for_each(|&row| radii[row as usize] = FINAL);
    save_lists(context, 0, &lists, 0, open, radii)?;
    if !settled.is_empty() {
        SETTLED.write(context.files, [(0, Settled { bits: kestrel_codec::write_flags(&is_open) })])?;
    }
    let facts = store_rows(context, Kind::HomeRows, &points.ids, points, &lists, &settled)?;
    drop(lists);
    save_index(context, index)?;
    Ok(facts)
}

/// The `Index` stage. It searches only the sample behind the profiles, so that no region waits for another's search.
pub fn index(context: Context) -> Result<Facts> {
    let plan = Plan::read(context.files)?;
    let Some(index) = build_index(context)? else { return Ok(Facts::default()) };
    let (points, k) = (index.points(), context.spec.list_length());
    let sample = ProfileSample::of(points.len());
    let rows = Vec::from_iter(sample.rows());
    let unlimited = vec![f64::INFINITY; rows.len()];
    // Each finds itself too.
    let lists =
        context.search(|stop| index.neighbours_of(&points.select(&rows).coords, &unlimited, k + 1, stop))?;
    let mut all = vec![FINAL; points.len()];
    rows.iter().zip(radii(&lists)).for_each(|(&row, radius)| all[row as usize] = radius);
    send_profiles(context, &plan, points, sample, &all)?;
    save_index(context, index)?;
    Ok(Facts::default())
}

/// The `Search` stage: the home lists of one part of a region's positions.
pub fn search(context: Context) -> Result<Facts> {
    let (index, parts, k) = (load_index(context)?, context.parts()?, context.spec.list_length());
    let (part, count) = (context.index % parts, index.points().len() as u64);
    let [start, end] = [part, part + 1].map(|edge| (count * u64::from(edge) / u64::from(parts)) as u32);
    if start < end {
        let lists =
            context.search(|stop| index.self_neighbours_in(start as usize..end as usize, k, None, stop))?;
        save_lists(context, part, &lists, start, Vec::from_iter(start..end), radii(&lists))?;
    }
    Ok(Facts::default())
}

/// Indexes the region's points, and answers the shards that kept duplicates back. `None` if it has no points.
pub fn build_index(context: Context) -> Result<Option<Index>> {
    let (points, piles) = read_routed(context)?;
    if points.is_empty() {
        return Ok(None);
    }
    let index = context.search(|stop| Index::build_with(points, Kernel::chosen(), stop))?;
    repeats::reply(context, index.points(), &piles)?;
    Ok(Some(index))
}

/// The code of each list's radius, which is infinite while the list is short. Equal vectors share a region, so a
/// list that is all at distance zero is final.
fn radii(lists: &Lists) -> Vec<u32> {
    let radius = |row: usize| match lists.row(row).1 {
        squared if squared.len() < lists.k => code_above(f64::INFINITY),
        squared => squared.last().map_or(FINAL, |last| code_above(last.sqrt())),
    };
    (0..lists.lengths.len()).into_par_iter().with_min_len(4096).map(radius).collect()
}

/// Whether each point's ball may touch another region.
fn find_open(plan: &Plan, region: u32, points: &Points, radii: &[u32]) -> Vec<bool> {
    let is_open = |walk: &mut Walk, (row, &radius): (usize, &u32)| {
        radius != FINAL
            && walk.reaches_any(points.vector(row), crate::radius::length(radius), &(region..region + 1))
    };
    radii
        .par_iter()
        .enumerate()
        .with_min_len(2048)
        .map_init(|| Walk::new(plan, points.dim), is_open)
        .collect()
}

/// When a region is redone but its settled rows survive on two hosts, only its open points need a search.
/// That is what makes a late failure cheap. `None` means search them all.
fn still_open(context: Context, count: usize) -> Result<Option<Vec<bool>>> {
    if context.files.wants(Kind::HomeRows) {
        return Ok(None);
    }
    Ok(SETTLED.read_one(context.files, 0)?.map(|settled| kestrel_codec::read_flags(&settled.bits, count)))
}

/// Keeps the lists of the open `rows` and all the `radii`, both of which begin at position `first`.
fn save_lists(
    context: Context,
    part: u32,
    lists: &Lists,
    first: u32,
    rows: Vec<u32>,
    radii: Vec<u32>,
) -> Result<()> {
    let mut neighbours = Vec::with_capacity(rows.len() * lists.k);
    rows.iter().for_each(|&row| neighbours.extend_from_slice(lists.row((row - first) as usize).0));
    HOME_LISTS.write(context.files, (!rows.is_empty()).then_some((part, HomeLists { rows, neighbours })))?;
    PART_RADII.write(context.files, [(0, Radii(radii))])
}

/// Stores the lists of `rows`, which no other region can change. Each row of `lists` belongs to one of `ids`.
pub fn store_rows(
    context: Context,
    kind: Kind,
    ids: &[u64],
    points: &Points,
    lists: &Lists,
    rows: &[u32],
) -> Result<Facts> {
    let groups = Vec::from_iter(rows.chunks(group_rows(lists.k)));
    write_groups(context, kind, &points.ids, &groups, |rows| {
        let mut group = Group::with_capacity(rows.len(), lists.k, context.spec.metric);
        for &row in *rows {
            let (positions, squared) = lists.row(row as usize);
            group.push(ids[row as usize], lists.k, squared.iter().copied().zip(positions.iter().copied()));
        }
        group
    })
}
