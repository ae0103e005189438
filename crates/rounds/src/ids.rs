//! The check that no id appears twice. Ids meet by hash, because equal ids need not have close vectors.

use kestrel_task::columns::{U64, column, list, spread};
use kestrel_task::{Facts, Kind, Result, TaskError};
use rayon::prelude::*;

use crate::Context;

pub fn send(context: Context, ids: &[u64]) -> Result<()> {
    let count = context.spec.id_buckets() as usize;
    let mut buckets = vec![Vec::new(); count];
    for &id in ids {
        buckets[((u128::from(scatter(id)) * count as u128) >> 64) as usize].push(id);
    }
    let sections = (0..).zip(buckets).flat_map(|(bucket, ids)| spread(bucket, [("ids", list::<U64>(ids))]));
    context.files.write(Kind::Ids, sections.collect())
}

pub fn check(context: Context) -> Result<Facts> {
    let sections = context.files.read(Kind::Ids, context.index)?;
    let list =
        |section: &kestrel_task::Section| Ok((section.from, column::<U64>(&section.batch, "ids")?.to_vec()));
    require_distinct(&sections.iter().map(list).collect::<Result<Vec<_>>>()?)
}

/// Fails if an id appears twice in these lists, each of which comes with its shard.
pub fn require_distinct(lists: &[(u32, Vec<u64>)]) -> Result<Facts> {
    let mut ids: Vec<u64> = lists.iter().flat_map(|(_, ids)| ids).copied().collect();
    ids.par_sort_unstable();
    let Some(id) = ids.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0]) else {
        return Ok(Facts::default());
    };
    let holders =
        lists.iter().flat_map(|(shard, ids)| ids.iter().filter(|&&other| other == id).map(|_| *shard));
    let holders: Vec<u32> = holders.take(2).collect();
    Err(TaskError::RepeatedId { id, shards: [holders[0], holders[1]] })
}

fn scatter(id: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes())
}
