//! Dealing a join's queries into batches, for the sweep or for the walk through patches.

use std::sync::Arc;

use super::batch_rows;
use super::join::Join;
use super::probes::RUN;
use crate::layout::{Matrix, order_queries};
use crate::simd::Simd;
use crate::sweep::{Groups, Omitted, SWEPT_AT_ONCE};

/// Fewer queries than this are searched in the order given, as finding their axes would cost more than sorting saves.
const SORTED_QUERIES_MIN: usize = 2 * RUN;

/// Queries of one set that lie near each other.
pub(super) struct Batch<'a> {
    pub set: usize,
    pub rows: Vec<u32>,
    pub omitted: &'a [u32],
    /// If it is swept: the sizes of its blocks, and `omitted` as the sweep takes it.
    pub swept: Option<(Vec<usize>, Arc<Omitted>)>,
}

impl<'a> Batch<'a> {
    /// The batches of a set, with the swept ones first. `None` if cancelled.
    pub fn all_of<S: Simd>(
        simd: S,
        join: &Join,
        groups: Option<&Groups>,
        set: usize,
        rows: Vec<u32>,
        omitted: &'a [u32],
    ) -> Option<Vec<Self>> {
        let (blocks, walked) = match groups {
            Some(groups) => groups.blocks(simd, join.queries, join.balls, rows, join.search.cancelled)?,
            None => (Vec::new(), rows),
        };
        let (rows_max, mut batches) = (batch_rows(0, join.queries.dim), Vec::<Self>::new());
        if let Some(groups) = groups.filter(|_| !blocks.is_empty()) {
            let (bits, count) =
                (Arc::new(Omitted::new(groups, omitted)), blocks.iter().map(Vec::len).sum::<usize>());
            let rows_max = SWEPT_AT_ONCE.min(count.div_ceil(rayon::current_num_threads()));
            for block in blocks {
                match batches.last_mut() {
                    Some(Self { rows, swept: Some((sizes, _)), .. })
                        if rows.len() + block.len() <= rows_max =>
                    {
                        sizes.push(block.len());
                        rows.extend(block);
                    }
                    _ => batches.push(Self {
                        set,
                        swept: Some((vec![block.len()], bits.clone())),
                        rows: block,
                        omitted,
                    }),
                }
            }
        }
        if !walked.is_empty() {
            // The batches are about equally long, since a short one is slow for each query.
            let size =
                walked.len().div_ceil(walked.len().div_ceil(rows_max)).next_multiple_of(RUN).min(rows_max);
            let batch = |rows: &[u32]| Self { set, rows: rows.to_vec(), omitted, swept: None };
            batches.extend(Self::order_for_walk(simd, join, walked).chunks(size).map(batch));
        }
        Some(batches)
    }

    /// Consecutive queries share planes, which rule out more the nearer those queries lie to each other.
    fn order_for_walk<S: Simd>(simd: S, join: &Join, rows: Vec<u32>) -> Vec<u32> {
        if rows.len() < SORTED_QUERIES_MIN || !join.search.patches.iter().any(|patch| patch.is_oblique) {
            return rows;
        }
        let mut coords = vec![0.0; rows.len() * join.queries.dim];
        join.queries.copy_rows(simd, &rows, &mut coords);
        let order = order_queries(simd, Matrix { coords: &coords, ..join.queries }, RUN);
        order.into_iter().map(|at| rows[at as usize]).collect()
    }
}
