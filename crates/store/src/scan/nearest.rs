//! Searching a node's shards for the nearest points to a few queries, or for all the points in a few balls.

use std::collections::HashMap;

use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use arrow_array::types::Float32Type;
use kestrel_search::{IdFlip, OnePass};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::errors::ParquetError;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::Packed;
use crate::lookup::{BlobCursor, ids};
use crate::{ErrorKind, Name, Result};

/// The most coordinates of all queries together, which bounds the work for each point.
const COORDS_MAX: usize = 1 << 17;
/// The most neighbours of all queries together, which bounds the answer.
const NEIGHBOURS_MAX: usize = 1 << 16;
/// The most balls in one request.
const BALLS_MAX: usize = 256;
/// The coordinates that are decoded at a time, and the most rows.
const BATCH_COORDS: usize = 1 << 15;
const BATCH_ROWS_MAX: usize = 1 << 11;

/// The queries, and what each wants.
#[derive(Clone, Serialize, Deserialize)]
pub struct Nearest {
    /// A row of float32 for each.
    queries: Packed,
    /// For each, the float64 squared distance beyond which it wants no point.
    limits: Packed,
    k: usize,
    /// The ids that do not count, by the folder of their shards.
    left_out: HashMap<String, Packed>,
    /// Whether the ids tie as signed numbers.
    #[serde(default)]
    is_signed: bool,
}

/// A [`Nearest`] on its way through some shards.
pub struct Search<'a> {
    asked: &'a Nearest,
    dim: usize,
    pass: OnePass,
    flip: IdFlip,
}

impl<'a> Search<'a> {
    pub fn new(asked: &'a Nearest) -> Result<Self> {
        let (queries, limits) = (asked.queries.values::<f32>(), asked.limits.values::<f64>());
        if !(1..=COORDS_MAX).contains(&queries.len())
            || !(1..=NEIGHBOURS_MAX).contains(&limits.len().saturating_mul(asked.k))
            || queries.len() % limits.len() != 0
        {
            return Err(ErrorKind::Invalid.because(format_args!(
                "give whole queries, with up to {COORDS_MAX} coordinates and {NEIGHBOURS_MAX} neighbours in all"
            )));
        }
        let dim = queries.len() / limits.len();
        let flip = IdFlip::new(asked.is_signed);
        Ok(Self { asked, dim, flip, pass: OnePass::new(dim, queries, &limits, asked.k) })
    }

    /// Searches one more shard.
    pub fn read(&mut self, name: &Name, blob: &BlobCursor) -> parquet::errors::Result<()> {
        let left_out = name.as_str().rsplit_once('/').and_then(|(folder, _)| self.asked.left_out.get(folder));
        let left_out = FxHashSet::from_iter(left_out.into_iter().flat_map(Packed::values::<u64>));
        let flip = self.flip;
        each_batch(blob, self.dim, |ids, coords| {
            let ids = Vec::from_iter(ids.iter().map(|&id| flip.of(id)));
            self.pass.offer(&ids, coords, |id| !left_out.contains(&flip.of(id)));
        })
    }

    /// For each point found: its query's row, its id and its squared distance.
    pub fn lists(&self) -> Vec<Packed> {
        let (queries, mut ids, squares): (Vec<_>, Vec<_>, Vec<_>) = self.pass.found().collect();
        self.flip.apply(&mut ids);
        vec![Packed::of(&queries), Packed::of(&ids), Packed::of(&squares)]
    }
}

/// Some balls: a row of float32 for each centre, and each squared radius as a float64.
#[derive(Clone, Serialize, Deserialize)]
pub struct Balls {
    centres: Packed,
    limits: Packed,
}

impl Balls {
    /// The positions of a shard's points that lie in any of them.
    pub(super) fn positions_in(&self, blob: &BlobCursor) -> parquet::errors::Result<Vec<u32>> {
        let (centres, limits) = (self.centres.values::<f32>(), self.limits.values::<f64>());
        if !(1..=COORDS_MAX).contains(&centres.len())
            || !(1..=BALLS_MAX).contains(&limits.len())
            || centres.len() % limits.len() != 0
        {
            return Err(ParquetError::General(format!(
                "give up to {BALLS_MAX} whole balls, of {COORDS_MAX} coordinates in all"
            )));
        }
        let (dim, mut positions, mut first) = (centres.len() / limits.len(), Vec::new(), 0);
        each_batch(blob, dim, |ids, coords| {
            let mut pass = OnePass::new(dim, centres.clone(), &limits, usize::MAX);
            pass.offer(&Vec::from_iter(0..ids.len() as u64), coords, |_| true);
            let mut is_inside = vec![false; ids.len()];
            pass.found().for_each(|(_, row, _)| is_inside[row as usize] = true);
            positions.extend((first..).zip(is_inside).filter(|row| row.1).map(|row| row.0));
            first += ids.len() as u32;
        })?;
        Ok(positions)
    }
}

/// Calls `visit` with the ids and the coordinates of each run of a shard's points.
fn each_batch(
    blob: &BlobCursor,
    dim: usize,
    mut visit: impl FnMut(&[u64], &[f32]),
) -> parquet::errors::Result<()> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(blob.clone())?;
    for batch in
        reader.with_batch_size(BATCH_COORDS.div_ceil(dim).next_multiple_of(64).min(BATCH_ROWS_MAX)).build()?
    {
        let batch = batch?;
        let points = ids(&batch).zip(coords(&batch)).filter(|(ids, coords)| coords.len() == ids.len() * dim);
        let (ids, coords) =
            points.ok_or_else(|| ParquetError::General("not a shard of that dimension".into()))?;
        visit(ids, coords);
    }
    Ok(())
}

fn coords(batch: &RecordBatch) -> Option<&[f32]> {
    let vectors = batch.column_by_name("vector")?.as_list_opt::<i32>()?;
    Some(vectors.values().as_primitive_opt::<Float32Type>()?.values())
}
