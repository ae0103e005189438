//! A job whose rows are *queries* from a second input. The points are planned and routed as in any job, and then stay where they are.
//!
//! ```text
//! route         a shard of queries answers those that lie in knots, and sends each other to the region that it falls in
//! query-index   a region indexes its points
//! query-home    it finds each query's nearest points, and sends the query to every region that their ball touches
//! query-remote  those reply with their points inside that ball
//! query-merge   the home region keeps the first k of them all
//! ```
//!
//! Where those visits would be too many bytes, the last two give way to the sketch exchange: see `queries/sketched.rs`.
//!
//! A region's queries are dealt to its parts, as many as the plan gave it, and so are those that visit it. What a task sends
//! can be many times what it holds, so it stores each block as soon as it has made it.

mod sketched;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use kestrel_partition::{Answered, Knots, Plan, Walk, read_knots, read_layout};
use kestrel_search::simd::set_bits;
use kestrel_search::{Index, Lists, Points};
use kestrel_tables::{Reason, Score, ScoreNotes};
use kestrel_task::messages::{
    QUERIES, QUERY_ANSWERS, QUERY_IDS, QUERY_LISTS, Queries, QueryIds, QueryLists, REMOTE_QUERIES,
    RemoteQueries,
};
use kestrel_task::{Exchange, Kind, Result, Scoring, TaskError, TaskOutput};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

pub use self::sketched::finish;
use crate::home::build_index;
use crate::region::Segment;
use crate::rows::{Group, GroupWriter, group_rows};
use crate::{Context, ids};

/// A task searches for as many visiting queries at a time as take about this many bytes, with their lists and answers.
const WAVE_BYTES: usize = 8 << 20;
/// The queries whose visits to one region are noted in one word.
const WORD_ROWS: usize = u32::BITS as usize;

/// The `Route` stage, for a shard of queries.
pub fn route(context: Context) -> Result<TaskOutput> {
    let (plan, parts, mut queries) =
        (Plan::read_for_queries(context.files)?, read_layout(context.files)?.parts, context.files.shard()?);
    let (mut buckets, mut tasks) = (BTreeMap::<u32, Vec<u64>>::new(), BTreeMap::<u32, Vec<u32>>::new());
    for &id in &queries.ids {
        let bucket =
            xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()) % u64::from(context.spec.query_id_buckets());
        buckets.entry(bucket as u32).or_default().push(id);
    }
    QUERY_IDS.write(context.files, buckets.into_iter().map(|(bucket, ids)| (bucket, QueryIds(ids))))?;
    context.spec.id_flip().apply(&mut queries.ids);
    let output = answer_knots(context, &mut queries)?;

    // Each region's parts take turns, whatever the order of the rows.
    let mut turns = vec![context.index; plan.regions() as usize];
    for (row, cell) in (0..).zip(plan.assign(&queries)) {
        let region = plan.region_of(cell) as usize;
        turns[region] += 1;
        tasks.entry(region as u32 * parts + turns[region] % plan.query_parts[region]).or_default().push(row);
    }
    let block = |(task, rows): (u32, Vec<u32>)| {
        let Points { ids, coords, .. } = queries.select(&rows);
        (task, Queries { ids, coords })
    };
    QUERIES.write(context.files, tasks.into_iter().map(block))?;
    Ok(TaskOutput { copies: queries.len() as u64, ..output })
}

/// Stores the rows of the queries that the plan's knots can answer, and leaves only the others in `queries`.
fn answer_knots(context: Context, queries: &mut Points) -> Result<TaskOutput> {
    let k = context.spec.list_length();
    let Some(knots) = Knots::new(&read_knots(context.files)?, k) else { return Ok(TaskOutput::default()) };
    let (mut result, mut is_routed) = (QueryRows::new(context, Kind::RepeatRows), vec![true; queries.len()]);
    for (first, coords) in
        (0..).step_by(group_rows(k)).zip(queries.coords.chunks(group_rows(k) * queries.dim))
    {
        let Answered { rows, lists } = context.search(|stop| knots.answer(coords, k, stop))?;
        rows.iter().for_each(|&(row, _)| is_routed[first + row] = false);
        result.write(knots.ids(), &rows, |rows, group| {
            for &(row, list) in rows {
                group.push_list(queries.ids[first + row], k, lists.row(list).0, lists.row(list).1);
            }
        })?;
    }
    *queries =
        queries.select(&Vec::from_iter((0..queries.len() as u32).filter(|&row| is_routed[row as usize])));
    result.finish()
}

/// The `CheckQueryIds` stage.
pub fn check_ids(context: Context) -> Result<TaskOutput> {
    let blocks = QUERY_IDS.read(context.files, context.index)?;
    ids::require_distinct(&Vec::from_iter(blocks.into_iter().map(|(shard, ids)| (shard, ids.0))))
}

/// The `QueryHome` stage. With one region it also stores the rows, and if that has one part, builds its index too.
pub fn home(context: Context) -> Result<TaskOutput> {
    let (plan, parts, k) = (
        Plan::read_for_queries(context.files)?,
        read_layout(context.files)?.parts,
        context.spec.list_length(),
    );
    let index = match (plan.regions(), parts) {
        (1, 1) => Arc::new(build_index(context)?.ok_or_else(|| QUERIES.malformed())?),
        _ => Segment::of(context)?.of_points().index()?,
    };
    let mut queries = Points::with_capacity(context.spec.dim, 0);
    for (_, block) in QUERIES.read(context.files, context.index)? {
        queries.ids.extend(block.ids);
        queries.coords.extend(block.coords);
    }
    if plan.regions() > 1 && read_layout(context.files)?.exchange == Exchange::Sketch {
        return sketched::home(context, &plan, &index, queries);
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

    let limit = |row: usize| lists.row(row).1.get(k - 1).copied().unwrap_or(f64::INFINITY);
    let (own, regions) = (context.index / parts, plan.regions() as usize);
    let mut visits = vec![0u32; queries.len().div_ceil(WORD_ROWS) * regions];
    let note = |walk: &mut Walk, (at, words): (usize, &mut [u32])| {
        for row in (at * WORD_ROWS..queries.len()).take(WORD_ROWS) {
            for &(region, _) in walk.reach(queries.vector(row), limit(row).sqrt(), &(own..own + 1)) {
                words[region as usize] |= 1 << (row % WORD_ROWS);
            }
        }
    };
    let runs = visits.par_chunks_mut(regions).enumerate().with_min_len(8);
    runs.for_each_init(|| Walk::new(&plan, queries.dim), note);

    let blocks_for = |region: usize| {
        let mut blocks = Vec::from_iter((0..plan.query_parts[region]).map(|_| RemoteQueries::default()));
        let words = (0..).step_by(WORD_ROWS).zip(visits.iter().skip(region).step_by(regions));
        let rows = words.flat_map(|(first, &word)| set_bits(word).map(move |bit| first + bit));
        for (turn, row) in (own as usize + (context.index % parts) as usize..).zip(rows) {
            let block = &mut blocks[turn % plan.query_parts[region] as usize];
            block.places.push(row as u64);
            block.limits.push(limit(row));
            block.coords.extend_from_slice(queries.vector(row));
        }
        (region as u32 * parts..).zip(blocks).filter(|(_, block)| !block.places.is_empty()).map(Ok)
    };
    REMOTE_QUERIES.write_each(context.files, (0..regions).flat_map(blocks_for))?;
    QUERY_LISTS
        .write(context.files, [(0, named(&index, &lists, queries.ids.iter().copied().enumerate()))])?;
    Ok(TaskOutput {
        copies: visits.iter().map(|word| u64::from(word.count_ones())).sum(),
        ..TaskOutput::default()
    })
}

/// The `QueryRemote` stage.
pub fn remote(context: Context) -> Result<TaskOutput> {
    let index = Segment::of(context)?.of_points().index()?;
    let mut blocks = REMOTE_QUERIES.read(context.files, context.index)?.into_iter();
    let wave_rows = WAVE_BYTES / (4 * context.spec.dim + 32 * context.spec.list_length());
    let next_wave = || {
        let (mut wave, mut senders) = (RemoteQueries::default(), Vec::new());
        while wave.places.len() <= wave_rows
            && let Some((sender, block)) = blocks.next()
        {
            senders.push((sender, wave.places.len()..wave.places.len() + block.places.len()));
            wave.places.extend(block.places);
            wave.limits.extend(block.limits);
            wave.coords.extend(block.coords);
        }
        (!senders.is_empty()).then_some((wave, senders))
    };
    let answer = |(wave, senders): (RemoteQueries, Vec<(u32, Range<usize>)>)| {
        let lists = match search(context, &index, &wave.coords, &wave.limits) {
            Ok(lists) => lists,
            Err(error) => return vec![Err(error)],
        };
        let reply = |(sender, rows): (u32, Range<usize>)| {
            let found = rows.filter(|&row| lists.lengths[row] > 0).map(|row| (row, wave.places[row]));
            (sender, named(&index, &lists, found))
        };
        senders.into_par_iter().map(reply).filter(|(_, lists)| !lists.queries.is_empty()).map(Ok).collect()
    };
    QUERY_ANSWERS.write_each(context.files, std::iter::from_fn(next_wave).flat_map(answer))?;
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

/// Stores the rows that `fill` makes of `queries` as this task's one result file.
fn store<T: Sync>(
    context: Context,
    dictionary: &[u64],
    queries: &[T],
    fill: impl Fn(&[T], &mut Group) + Sync,
) -> Result<TaskOutput> {
    let mut result = QueryRows::new(context, Kind::FinishRows);
    result.write(dictionary, queries, fill)?;
    result.finish()
}

/// A file of queries' rows. If the job has scores, each is its row's k-distance.
struct QueryRows<'a> {
    context: Context<'a>,
    writer: GroupWriter<'a>,
    /// The kind of the file of scores, if that is wanted, and those of each group so far.
    scores_kind: Option<Kind>,
    scores: Vec<Vec<Score>>,
}

impl<'a> QueryRows<'a> {
    fn new(context: Context<'a>, kind: Kind) -> Self {
        assert!(
            matches!(context.spec.scores, None | Some(Scoring::KDistance)),
            "queries have no other score"
        );
        let scores_kind = context.spec.scores.and(kind.scores()).filter(|&kind| context.files.wants(kind));
        Self { context, writer: GroupWriter::new(context, kind), scores_kind, scores: Vec::new() }
    }

    /// Appends the rows that `fill` makes of `queries`, a group at a time.
    fn write<T: Sync>(
        &mut self,
        dictionary: &[u64],
        queries: &[T],
        fill: impl Fn(&[T], &mut Group) + Sync,
    ) -> Result<()> {
        let (spec, k, has_scores) =
            (self.context.spec, self.context.spec.list_length(), self.scores_kind.is_some());
        let groups =
            Vec::from_iter(queries.chunks(group_rows(k)).map(|some| (some, OnceLock::<Vec<Score>>::new())));
        let make = |(some, scores): &(&[T], OnceLock<Vec<Score>>)| {
            let mut group = Group::with_capacity(some.len(), k, spec.metric);
            fill(some, &mut group);
            let score = |list: &[f32]| Score { value: list[k - 1].min(f32::MAX), reason: Reason::Far };
            if has_scores {
                scores.get_or_init(|| group.distances.chunks(k).map(score).collect());
            }
            group
        };
        self.writer.write(dictionary, &groups, make)?;
        // If only the scores were lost, no group has been made yet.
        groups
            .par_iter()
            .filter(|group| has_scores && group.1.get().is_none())
            .for_each(|group| drop(make(group)));
        self.scores.extend(groups.into_iter().filter_map(|group| group.1.into_inner()));
        Ok(())
    }

    fn finish(self) -> Result<TaskOutput> {
        let output = self.writer.finish()?;
        if let Some(kind) = self.scores_kind.filter(|_| !self.scores.is_empty()) {
            let scores = Vec::from_iter(self.scores.iter().map(Vec::as_slice));
            let notes = ScoreNotes { members: Some(&[]), ranks: None };
            kestrel_tables::write_scores(self.context.files.create(kind)?, &scores, notes)
                .map_err(|error| TaskError::Storage(error.to_string()))?;
        }
        Ok(output)
    }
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
