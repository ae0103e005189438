//! The whole search of a job whose points or queries are float64 in this process's memory, as one task.
//!
//! No point travels, so there is nothing to plan. The task stores the same rows as `home`, and the scoring stages follow it.

use kestrel_search::{Float64Index, Lists};
use kestrel_tables::Input;
use kestrel_task::messages::{PossibleAnchors, SETTLED, Settled};
use kestrel_task::{Anchor, Files, JobSpec, Kind, Result, TaskOutput};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::Context;
use crate::rows::{Group, GroupWriter, group_rows};
use crate::scores::Anchors;

/// An index holds fewer than 2³¹ points.
const BLOCK_ROWS_MAX: u64 = 1 << 30;
/// A job that insists on too little memory still takes this many points or queries at a time.
const BLOCK_ROWS_MIN: u64 = 1 << 10;

/// Up to this many dimensions, filling fresh memory with lists costs as much as finding them. In more, a search of all
/// the points at once can use each pair for both its ends.
const SMALL_BATCH_DIM_MAX: usize = 12;

/// In few dimensions, a batch has one row group for each thread, so that the next batch reuses its memory.
fn small_batch_rows(spec: &JobSpec) -> u64 {
    let rows = group_rows(spec.list_length()) * rayon::current_num_threads();
    if spec.dim <= SMALL_BATCH_DIM_MAX { rows as u64 } else { u64::MAX }
}

/// Finds and stores every list. Points that do not fit in half the task's memory are indexed a block at a time.
pub fn search_float64(
    spec: &JobSpec,
    files: &dyn Files,
    points: &Input,
    queries: Option<&Input>,
) -> Result<TaskOutput> {
    let context = Context { index: 0, spec, files };
    [points].into_iter().chain(queries).try_for_each(Input::check_ids)?;
    let mut ids = points.ids(0..points.rows())?;
    spec.id_flip().apply(&mut ids);
    assert!(u32::try_from(ids.len()).is_ok(), "a matrix in memory has fewer than 2^32 rows");
    // A point's list is its first k + 1 points, less itself.
    let (is_own, asking) = (queries.is_none(), queries.unwrap_or(points));
    let wanted = spec.list_length() + usize::from(is_own);
    let rows_at_once = |input: &Input, row_bytes: usize| {
        let copy_bytes = if input.is_float64() { 0 } else { 12 * spec.dim };
        (spec.worker_memory_bytes / 2 / (row_bytes + copy_bytes) as u64).clamp(BLOCK_ROWS_MIN, BLOCK_ROWS_MAX)
    };
    let blocks =
        points.cut(points.rows().div_ceil(rows_at_once(points, Float64Index::point_bytes(spec.dim))));
    let merged_bytes = if blocks.len() > 1 { 12 * wanted } else { 0 };
    let batch_rows = rows_at_once(asking, Float64Index::query_bytes(spec.dim, wanted) + merged_bytes);
    let index_of = |rows| {
        let mut block = points.read_float64(rows)?;
        spec.id_flip().apply(&mut block.ids);
        context.search(|stop| Float64Index::build(block, stop))
    };

    let mut writer = GroupWriter::new(context, Kind::HomeRows);
    let anchors = Anchors::new(context);
    // Each row is an id, and the number of its list.
    let mut store = |lists: &Lists, rows: &[(u64, u32)]| {
        let k = spec.list_length();
        writer.write(&ids, &Vec::from_iter(rows.chunks(group_rows(k))), |rows| {
            let mut group = Group::with_capacity(rows.len(), k, spec.metric);
            for &(id, list) in *rows {
                let (slots, squared) = lists.row(list as usize);
                let own = slots.iter().position(|&slot| is_own && ids[slot as usize] == id).unwrap_or(k);
                group.push(
                    id,
                    k,
                    (0..k).map(|at| at + usize::from(at >= own)).map(|at| (squared[at], slots[at])),
                );
            }
            anchors.note(&group, &ids, |_| None, |_| Vec::new());
            group
        })
    };
    let whole = (blocks.len() == 1).then(|| index_of(0..points.rows())).transpose()?;
    if let Some(index) = whole.as_ref().filter(|_| is_own) {
        let batch_rows = batch_rows.min(small_batch_rows(spec));
        for first in (0..index.distinct()).step_by(batch_rows as usize) {
            let batch = first..index.distinct().min(first + batch_rows as usize);
            let lists = context.search(|stop| index.neighbours_of_distinct(batch.clone(), wanted, stop))?;
            let rows = batch.zip(0..).flat_map(|(at, list)| index.rows_of(at).map(move |row| (row, list)));
            store(&lists, &Vec::from_iter(rows.map(|(row, list)| (ids[row as usize], list))))?;
        }
        store_anchors(files, points, &ids, anchors.finish())?;
        return writer.finish();
    }
    for batch in asking.cut(asking.rows().div_ceil(batch_rows)) {
        let mut batch = asking.read_float64(batch)?;
        spec.id_flip().apply(&mut batch.ids);
        let search = |index: &Float64Index, so_far: Option<&Lists>| {
            let limit = |row| so_far.and_then(|lists| lists.row(row).1.get(wanted - 1).copied());
            let limits = Vec::from_iter((0..batch.ids.len()).map(|row| limit(row).unwrap_or(f64::INFINITY)));
            context.search(|stop| index.neighbours_of(&batch, &limits, wanted, stop))
        };
        let mut lists = match &whole {
            Some(index) => search(index, None)?,
            None => search(&index_of(blocks[0].clone())?, None)?,
        };
        for block in &blocks[1..] {
            let found = search(&index_of(block.clone())?, Some(&lists))?;
            merge(&mut lists, &found, block.start as u32, &ids);
        }
        store(&lists, &Vec::from_iter(batch.ids.iter().copied().zip(0..)))?;
    }
    store_anchors(files, points, &ids, anchors.finish())?;
    writer.finish()
}

/// Fetches the vectors of the possible anchors, and passes them on as `home` does.
fn store_anchors(files: &dyn Files, points: &Input, ids: &[u64], mut anchors: PossibleAnchors) -> Result<()> {
    if anchors.is_empty() {
        return Ok(());
    }
    let places = FxHashMap::from_iter(anchors.iter().map(|anchor| anchor.0).zip(0usize..));
    for (row, &place) in (0..).zip(ids).filter_map(|(row, id)| Some((row, places.get(id)?))) {
        let point = points.read_float64(row..row + 1)?;
        anchors[place].1 = Anchor::halves_of((*point.coords).as_ref());
    }
    SETTLED.write(files, [(0, Settled { bits: Vec::new(), anchors })])
}

/// Lets the neighbours that were `found` in the block that begins at `first_row` compete for places in `lists`.
fn merge(lists: &mut Lists, found: &Lists, first_row: u32, ids: &[u64]) {
    let k = lists.k;
    let rows = (&mut lists.lengths, lists.positions.par_chunks_mut(k), lists.squared.par_chunks_mut(k));
    rows.into_par_iter().enumerate().for_each_init(Vec::new, |near, (row, (length, slots, squared))| {
        near.clear();
        near.extend(squared.iter().copied().zip(slots.iter().copied()).take(*length as usize));
        let (positions, distances) = found.row(row);
        near.extend(distances.iter().copied().zip(positions.iter().map(|position| first_row + position)));
        // This sort merges the runs that it finds.
        near.sort_by(|a, b| a.0.total_cmp(&b.0).then_with(|| ids[a.1 as usize].cmp(&ids[b.1 as usize])));
        *length = near.len().min(k) as u32;
        near.iter().take(k).enumerate().for_each(|(at, &entry)| (squared[at], slots[at]) = entry);
    });
}
