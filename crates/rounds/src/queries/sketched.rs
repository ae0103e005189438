//! Queries that visit other regions by the sketch exchange, because whole visits would pass the limit on replication.
//!
//! Each part's queries are a [`Segment`] that sends, but that nobody searches. Every border has the default rule, which
//! sends each ball that may touch a region, and no support. The region's points are searched, but have no radii, so
//! nothing is found in reverse. The stages from `match` to `answer` are those of any job.

use kestrel_partition::Plan;
use kestrel_search::{Index, Kernel, Lists, Points};
use kestrel_task::messages::{RemoteNeighbours, SEGMENT_MATCHES};
use kestrel_task::{Result, TaskOutput};

use super::{named, search, store};
use crate::Context;
use crate::exchange::{load_found, send_queries};
use crate::finish::enter;
use crate::pairs::Pairs;
use crate::radius::code_above;
use crate::region::{Segment, first_copy};

/// The `QueryHome` stage. It is the segment's `index`, `search` and `sketch` in one.
pub fn home(context: Context, plan: &Plan, points: &Index, queries: Points) -> Result<TaskOutput> {
    let (segment, k) = (Segment::of(context)?, context.spec.list_length());
    // An index puts near queries side by side, and equal ones too, which then travel once.
    let index = context.search(|stop| Index::build_with(queries, Kernel::chosen(), stop))?;
    let queries = index.points();
    let lists = search(context, points, &queries.coords, &vec![f64::INFINITY; queries.len()])?;
    let radius = |row| code_above(lists.row(row).1.get(k - 1).map_or(f64::INFINITY, |last| last.sqrt()));
    let radii = Vec::from_iter((0..queries.len()).map(radius));

    // A query has no neighbour in its own segment. What it found among the points is kept as a point keeps what it found in another.
    let firsts = (0..queries.len()).filter(|&row| queries.is_first_copy(row));
    let found = named(points, &lists, firsts.map(|row| (row, row as u64)));
    drop(lists);
    let rows = found
        .queries
        .iter()
        .zip(&found.lengths)
        .flat_map(|(&row, &length)| (0..length).map(move |_| row as u32));
    let matches = RemoteNeighbours {
        pairs: rows.zip(found.slots).map(|(row, slot)| [row, slot]).collect(),
        ids: found.ids,
        squared: found.squared,
        ..RemoteNeighbours::default()
    };
    SEGMENT_MATCHES.write(context.files, [(0, matches)])?;
    segment.save_lists(0, &Lists::empty(queries.len(), 0), 0, Vec::from_iter(0..queries.len() as u32))?;

    let output = send_queries(segment, plan, &index, &radii)?;
    segment.save_index(index)?;
    Ok(output)
}

/// The `Finish` stage.
pub fn finish(context: Context) -> Result<TaskOutput> {
    let (segment, k) = (Segment::of(context)?, context.spec.list_length());
    let (index, mut found) = (segment.index()?, load_found(segment)?);
    let mut lists = segment.open_lists().next().ok_or_else(|| SEGMENT_MATCHES.malformed())??;
    let mut dictionary = Vec::new();
    found
        .iter_mut()
        .chain([&mut lists.siblings])
        .for_each(|found| enter(found, &mut dictionary, &mut Vec::new()));
    let pairs = Vec::from_iter(found.iter().map(|found| Pairs::new(&found.pairs)));
    let sources = Vec::from_iter(found.iter().chain([&lists.siblings]));
    let neighbours =
        lists.group(0, &pairs, |source, at| (sources[source].squared[at], sources[source].pairs[at][1]));

    store(context, &dictionary, lists.rows(), |positions, group| {
        let (mut near, id) = (Vec::new(), |slot: u32| dictionary[slot as usize]);
        for &position in positions {
            // A later copy has the list of the one before it.
            if near.is_empty() || index.are_first_copies(&[position]) {
                neighbours.of(first_copy(&index, position, usize::MAX)).clone_into(&mut near);
                near.sort_by(|a: &(f64, u32), b| a.0.total_cmp(&b.0).then_with(|| id(a.1).cmp(&id(b.1))));
            }
            group.push(index.points().ids[position as usize], k, near.iter().copied().take(k));
        }
    })
}
