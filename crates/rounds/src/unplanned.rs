//! The whole search of a job in one process, as one task, where a plan would gain nothing and the points fit in memory.

use std::borrow::Cow;

use kestrel_search::{Index, Kernel, Lists, Points, flat_neighbours};
use kestrel_tables::Input;
use kestrel_task::{Files, JobSpec, Kind, Result, TaskOutput};

use crate::Context;
use crate::float64::search_float64;
use crate::rows::{Group, GroupWriter, group_rows};

/// Up to this many points, or queries, planning and routing take about as long as the search.
const FEW_ROWS: u64 = 1 << 16;
/// From this many dimensions on, regions rule out too little to repay their exchange within one process.
const WIDE_DIM: usize = 256;
/// A batch of queries takes about this much, with its lists.
const BATCH_BYTES: u64 = 128 << 20;

/// A row's vector with its copy and its codes, and its list with the candidates for it.
fn row_bytes(spec: &JobSpec) -> u64 {
    (512 + 12 * spec.dim + 40 * spec.list_length()) as u64
}

/// Whether a job of float32 points is faster without a plan, and the user has asked for none.
pub fn needs_no_plan(spec: &JobSpec) -> bool {
    let is_free = spec.regions.or(spec.segments).or(spec.parts).is_none();
    let fits = spec.points * row_bytes(spec) + 2 * BATCH_BYTES <= spec.worker_memory_bytes;
    is_free && fits && (spec.points.min(spec.result_rows()) <= FEW_ROWS || spec.dim >= WIDE_DIM)
}

/// Finds and stores every list, as `home` would for a job of one region. Float64 is always searched in this way.
pub fn search_unplanned(
    spec: &JobSpec,
    files: &dyn Files,
    points: &Input,
    queries: Option<&Input>,
) -> Result<TaskOutput> {
    if points.is_float64() || queries.is_some_and(Input::is_float64) {
        return search_float64(spec, files, points, queries);
    }
    let (context, k) = (Context { index: 0, spec, files }, spec.list_length());
    let read = |input: &Input, rows| -> Result<Points> {
        let mut points = input.read_in_parallel(rows)?;
        spec.id_flip().apply(&mut points.ids);
        Ok(points)
    };
    let (mut ids, coords) = match points.unchecked_coords() {
        Some(coords) => (points.ids(0..points.rows())?, Cow::Borrowed(coords)),
        None => points.read_in_parallel(0..points.rows()).map(|all| (all.ids, Cow::Owned(all.coords)))?,
    };
    spec.id_flip().apply(&mut ids);
    [points].into_iter().chain(queries).try_for_each(Input::check_ids)?;
    let mut writer = GroupWriter::new(context, Kind::HomeRows);
    let mut store = |ids: &[u64], lists: Lists, searched: &[u64]| {
        let groups = Vec::from_iter(ids.chunks(group_rows(k)).zip((0..).step_by(group_rows(k))));
        writer.write(searched, &groups, |&(ids, first)| {
            let mut group = Group::with_capacity(ids.len(), k, spec.metric);
            for (&id, (positions, squared)) in ids.iter().zip((first..).map(|row| lists.row(row))) {
                group.push(id, k, squared.iter().copied().zip(positions.iter().copied()));
            }
            group
        })
    };
    let batches = queries.map_or(Vec::new(), |queries| {
        queries.cut((queries.rows() * (32 + 4 * spec.dim + 12 * k) as u64).div_ceil(BATCH_BYTES))
    });
    let mut unread = batches.iter().filter_map(|rows| Some(read(queries?, rows.clone())));
    let first = unread.next().transpose()?;
    if batches.len() <= 1
        && let asked = first.as_ref().map(|batch| &batch.coords[..])
        && let Some(lists) =
            flat_neighbours((spec.dim, &ids, &coords), asked, k, Kernel::chosen(), &|| files.cancelled())
    {
        store(first.as_ref().map_or(&ids, |batch| &batch.ids), lists, &ids)?;
        return writer.finish();
    }
    let all = match coords {
        Cow::Owned(coords) => Points { dim: spec.dim, ids, coords },
        Cow::Borrowed(_) => Points { ids, ..points.read_in_parallel(0..points.rows())? },
    };
    let index = context.search(|stop| Index::build_with(all, Kernel::chosen(), stop))?;
    if queries.is_none() {
        let lists = context.search_visibly(&index, |stop| index.self_neighbours(k, None, stop))?;
        store(&index.points().ids, lists, &index.points().ids)?;
    }
    for (number, batch) in first.map(Ok).into_iter().chain(unread).enumerate() {
        let batch = batch?;
        let lists = context.search(|stop| {
            let poll = || {
                files
                    .searched(((100 * number + usize::from(index.percent_searched())) / batches.len()) as u8);
                stop()
            };
            index.neighbours_of(&batch.coords, &vec![f64::INFINITY; batch.len()], k, &poll)
        })?;
        store(&batch.ids, lists, &index.points().ids)?;
    }
    writer.finish()
}
