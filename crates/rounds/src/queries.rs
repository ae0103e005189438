//! A job whose rows are *queries* from a second input. The points are planned and routed as in any job, and then stay where they are.
//!
//! ```text
//! route         a shard of queries sends each to the region that it falls in
//! query-index   a region indexes its points
//! query-home    it finds each query's nearest points, and sends the query to every region that their ball touches
//! query-remote  those reply with their points inside that ball
//! query-merge   the home region keeps the first k of them all
//! ```
//!
//! A region's queries are dealt to its parts, so that a task's memory does not grow with their number.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use kestrel_partition::{Plan, Walk, read_layout};
use kestrel_search::{Index, Lists, Points};
use kestrel_tables::{Reason, Score, ScoreNotes};
use kestrel_task::messages::{
    QUERIES, QUERY_ANSWERS, QUERY_IDS, QUERY_LISTS, Queries, QueryIds, QueryLists, REMOTE_QUERIES,
    RemoteQueries,
};
use kestrel_task::{JobSpec, Kind, QuerySet, Result, Scoring, TaskError, TaskId, TaskOutput};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::home::build_index;
use crate::region::Segment;
use crate::rows::{Group, group_rows, write_groups};
use crate::{Context, as_planned, ids};

/// The planner prices a list for every point, which here has none. A small k keeps that from deciding the regions' size.
const PLANNED_K_MAX: usize = 20;
/// A task holds each of its queries about this many times: as read, as searched, and as sent on.
const QUERY_COPIES: u64 = 4;
/// And this many bytes for each neighbour: in the search's lists, and in those that are kept or sent.
const NEIGHBOUR_BYTES: u64 = 48;
/// The share of a worker's memory that a task's queries may take, even if all of them fall in one region.
const MEMORY_DIVISOR: u64 = 4;
/// But they may always take this much. A job that insists on too little memory is left with none for its tasks.
const PART_BYTES_MIN: u64 = 1 << 20;

/// The job as the planner is told of it.
pub fn points_alone(spec: &JobSpec, queries: QuerySet) -> JobSpec {
    let bytes = queries.rows
        * (QUERY_COPIES * (8 + 4 * spec.dim as u64) + NEIGHBOUR_BYTES * spec.list_length() as u64);
    let parts_to_fit = bytes.div_ceil((spec.worker_memory_bytes / MEMORY_DIVISOR).max(PART_BYTES_MIN));
    // Few points make few regions, and then only parts can give every worker a share of many queries.
    let parts_to_share = queries.rows.div_ceil(spec.points).min(spec.workers.into());
    JobSpec {
        k: spec.k.min(PLANNED_K_MAX),
        shards: queries.first_shard,
        queries: None,
        segments: Some(1),
        parts: spec.parts.or(Some(parts_to_fit.max(parts_to_share).max(1) as u32)),
        scores: None,
        ..spec.clone()
    }
}

/// A task of round 0, which sees only the points.
pub fn plan(task: TaskId, context: Context) -> Result<TaskOutput> {
    let Context { spec, files, .. } = context;
    if spec.holds_queries(task.index) {
        return Ok(TaskOutput::default());
    }
    let lists = kestrel_plan::Lists::OfQueries { k: spec.k, rows: spec.result_rows() };
    kestrel_plan::run_for(lists, task, &as_planned(spec), files)
}

/// The `Route` stage, for a shard of queries.
pub fn route(context: Context) -> Result<TaskOutput> {
    let (plan, parts, queries) =
        (Plan::read(context.files)?, read_layout(context.files)?.parts, context.files.shard()?);
    let (mut buckets, mut tasks) = (BTreeMap::<u32, Vec<u64>>::new(), BTreeMap::<u32, Vec<u32>>::new());
    for ((row, &id), cell) in (0..).zip(&queries.ids).zip(plan.assign(&queries)) {
        let bucket =
            xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()) % u64::from(context.spec.query_id_buckets());
        buckets.entry(bucket as u32).or_default().push(id);
        tasks.entry(plan.region_of(cell) * parts + (row + context.index) % parts).or_default().push(row);
    }
    QUERY_IDS.write(context.files, buckets.into_iter().map(|(bucket, ids)| (bucket, QueryIds(ids))))?;
    let block = |(task, rows): (u32, Vec<u32>)| {
        let Points { mut ids, coords, .. } = queries.select(&rows);
        context.spec.id_flip().apply(&mut ids);
        (task, Queries { ids, coords })
    };
    QUERIES.write(context.files, tasks.into_iter().map(block))?;
    Ok(TaskOutput { copies: queries.len() as u64, ..TaskOutput::default() })
}

/// The `CheckQueryIds` stage.
pub fn check_ids(context: Context) -> Result<TaskOutput> {
    let blocks = QUERY_IDS.read(context.files, context.index)?;
    ids::require_distinct(&Vec::from_iter(blocks.into_iter().map(|(shard, ids)| (shard, ids.0))))
}

/// The `QueryHome` stage. With one region it also stores the rows, and if that has one part, builds its index too.
pub fn home(context: Context) -> Result<TaskOutput> {
    let (plan, parts, k) =
        (Plan::read(context.files)?, read_layout(context.files)?.parts, context.spec.list_length());
    let index = match (plan.regions(), parts) {
        (1, 1) => Arc::new(build_index(context)?.ok_or_else(|| QUERIES.malformed())?),
        _ => Segment::of_part(context)?.0.index()?,
    };
    let mut queries = Points::with_capacity(context.spec.dim, 0);
    for (_, block) in QUERIES.read(context.files, context.index)? {
        queries.ids.extend(block.ids);
        queries.coords.extend(block.coords);
    }
    let lists = search(context, &index, &queries.coords, &vec![f64::INFINITY; queries.len()])?;
    if plan.regions() == 1 {
        return store(context, &index.points().ids, &Vec::from_iter(0..queries.len()), |rows, group| {
            for &row in rows {
                let (positions, squared) = lists.row(row);
                group.push_list(queries.ids[row], k, positions, squared);
            }
        });
    }

    let (region, part) = (context.index / parts, context.index % parts);
    let limit = |row: usize| lists.row(row).1.get(k - 1).copied().unwrap_or(f64::INFINITY);
    let touched = |walk: &mut Walk, row: usize| {
        let regions = walk.reach(queries.vector(row), limit(row).sqrt(), &(region..region + 1));
        Vec::from_iter(regions.iter().map(|&(other, _)| (other, row)))
    };
    let rows = (0..queries.len()).into_par_iter().with_min_len(256);
    let remote_queries: Vec<_> =
        rows.map_init(|| Walk::new(&plan, queries.dim), touched).flatten_iter().collect();
    let mut blocks = BTreeMap::<u32, RemoteQueries>::new();
    for &(other, row) in &remote_queries {
        let block = blocks.entry(other * parts + part).or_default();
        block.places.push(row as u64);
        block.limits.push(limit(row));
        block.coords.extend_from_slice(queries.vector(row));
    }
    REMOTE_QUERIES.write(context.files, blocks)?;
    QUERY_LISTS
        .write(context.files, [(0, named(&index, &lists, queries.ids.iter().copied().enumerate()))])?;
    Ok(TaskOutput { copies: remote_queries.len() as u64, ..TaskOutput::default() })
}

/// The `QueryRemote` stage.
pub fn remote(context: Context) -> Result<TaskOutput> {
    let (index, blocks) =
        (Segment::of_part(context)?.0.index()?, REMOTE_QUERIES.read(context.files, context.index)?);
    let answer = |(sender, block): (u32, RemoteQueries)| {
        let lists = search(context, &index, &block.coords, &block.limits)?;
        let found = block.places.into_iter().enumerate().filter(|&(row, _)| lists.lengths[row] > 0);
        Ok((sender, named(&index, &lists, found)))
    };
    let answers: Vec<_> = blocks.into_par_iter().map(answer).collect::<Result<_>>()?;
    QUERY_ANSWERS.write(context.files, answers.into_iter().filter(|(_, lists)| !lists.queries.is_empty()))?;
    Ok(TaskOutput::default())
}

/// The `QueryMerge` stage.
pub fn merge(context: Context) -> Result<TaskOutput> {
    let mut own = QUERY_LISTS.read_one(context.files, 0)?.ok_or_else(|| QUERY_LISTS.malformed())?;
    let ids = std::mem::replace(&mut own.queries, (0..own.lengths.len() as u64).collect());
    let answers = QUERY_ANSWERS.read(context.files, context.index)?.into_iter().map(|(_, lists)| lists);
    let mut sources = Vec::from_iter(std::iter::once(own).chain(answers));

    // Every list that any region found, by the place of its query, with its slots moved into one dictionary.
    let (mut dictionary, mut lists) = (Vec::new(), Vec::new());
    for source in &mut sources {
        let first = u32::try_from(dictionary.len()).expect("a part has fewer than 2^32 neighbours");
        dictionary.append(&mut source.ids);
        source.slots.iter_mut().for_each(|slot| *slot += first);
        let mut end = 0;
        for (&place, &length) in source.queries.iter().zip(&source.lengths) {
            let start = end;
            end += length as usize;
            lists.push((place as usize, &source.squared[start..end], &source.slots[start..end]));
        }
    }
    lists.par_sort_by_key(|list| list.0);

    let (k, queries) = (context.spec.list_length(), Vec::from_iter(lists.chunk_by(|a, b| a.0 == b.0)));
    store(context, &dictionary, &queries, |queries, group| {
        let (mut near, id) = (Vec::new(), |slot: u32| dictionary[slot as usize]);
        for lists in queries {
            near.clear();
            near.extend(lists.iter().flat_map(|list| list.1.iter().copied().zip(list.2.iter().copied())));
            // This sort merges the runs that it finds.
            near.sort_by(|a: &(f64, u32), b| a.0.total_cmp(&b.0).then_with(|| id(a.1).cmp(&id(b.1))));
            group.push(ids[lists[0].0], k, near.iter().copied().take(k));
        }
    })
}

/// Stores the rows that `fill` makes of `queries`, a group at a time. If the job has scores, each is its row's k-distance.
fn store<T: Sync>(
    context: Context,
    dictionary: &[u64],
    queries: &[T],
    fill: impl Fn(&[T], &mut Group) + Sync,
) -> Result<TaskOutput> {
    assert!(matches!(context.spec.scores, None | Some(Scoring::KDistance)), "queries have no other score");
    let (k, has_scores) = (context.spec.list_length(), context.spec.scores.is_some());
    let groups =
        Vec::from_iter(queries.chunks(group_rows(k)).map(|some| (some, OnceLock::<Vec<Score>>::new())));
    let make = |(some, scores): &(&[T], OnceLock<Vec<Score>>)| {
        let mut group = Group::with_capacity(some.len(), k, context.spec.metric);
        fill(some, &mut group);
        let score = |list: &[f32]| Score { value: list[k - 1].min(f32::MAX), reason: Reason::Far };
        if has_scores {
            scores.get_or_init(|| group.distances.chunks(k).map(score).collect());
        }
        group
    };
    let output = write_groups(context, Kind::FinishRows, dictionary, &groups, make)?;
    if has_scores && !groups.is_empty() && context.files.wants(Kind::FinishScores) {
        // If only the scores were lost, no group has been made yet.
        groups.par_iter().filter(|group| group.1.get().is_none()).for_each(|group| drop(make(group)));
        let scores = Vec::from_iter(groups.iter().map(|group| &group.1.get().expect("it was made")[..]));
        let notes = ScoreNotes { members: Some(&[]), ranks: None };
        kestrel_tables::write_scores(context.files.create(Kind::FinishScores)?, &scores, notes)
            .map_err(|error| TaskError::Storage(error.to_string()))?;
    }
    Ok(output)
}

fn search(context: Context, index: &Index, queries: &[f32], limits: &[f64]) -> Result<Lists> {
    match index.points().is_empty() {
        true => Ok(Lists::empty(limits.len(), 0)),
        false => context.search_visibly(index, |stop| {
            index.neighbours_of(queries, limits, context.spec.list_length(), stop)
        }),
    }
}

/// The lists of the given rows, each under the name that comes with it, in a form that needs no index.
fn named(index: &Index, lists: &Lists, rows: impl Iterator<Item = (usize, u64)>) -> QueryLists {
    let (mut named, mut slots) = (QueryLists::default(), FxHashMap::default());
    for (row, name) in rows {
        let (positions, squared) = lists.row(row);
        named.queries.push(name);
        named.lengths.push(positions.len() as u32);
        named.squared.extend_from_slice(squared);
        for &position in positions {
            let slot = slots.entry(position).or_insert_with(|| {
                named.ids.push(index.points().ids[position as usize]);
                named.ids.len() as u32 - 1
            });
            named.slots.push(*slot);
        }
    }
    named
}
