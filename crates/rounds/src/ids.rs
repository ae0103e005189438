//! The check that no id appears twice. Equal ids need not have close vectors, so ids meet in *buckets* of their own.
//!
//! An id travels as its quotient by the number of buckets, and the bucket that it goes to stands for the remainder. Sorted
//! quotients cost what the shard's sorted ids would: six bytes each if they are random, and two bits if they are consecutive.

use kestrel_codec::{read_sorted, write_sorted};
use kestrel_task::messages::{IDS, IdQuotients};
use kestrel_task::{Facts, Result, TaskError};
use rayon::prelude::*;

use crate::Context;

/// An id's bucket, and its quotient. [`join`] undoes it, so two ids are equal exactly if both of these are.
fn split(id: u64, buckets: u64) -> (u64, u64) {
    let quotient = id / buckets;
    ((id % buckets + rotation(quotient, buckets)) % buckets, quotient)
}

fn join(bucket: u64, quotient: u64, buckets: u64) -> u64 {
    quotient.wrapping_mul(buckets).wrapping_add((bucket + buckets - rotation(quotient, buckets)) % buckets)
}

/// A hash below `buckets`. Adding it to the remainder evens out the buckets, whatever the ids' stride.
fn rotation(quotient: u64, buckets: u64) -> u64 {
    ((xxhash_rust::xxh3::xxh3_64(&quotient.to_le_bytes()) >> 32) * buckets) >> 32
}

/// Part of the `Route` stage: sends each of a shard's ids to its bucket.
pub fn send(context: Context, ids: &[u64]) -> Result<()> {
    let mut buckets = vec![Vec::new(); context.spec.id_buckets() as usize];
    for &id in ids {
        let (bucket, quotient) = split(id, buckets.len() as u64);
        buckets[bucket as usize].push(quotient);
    }
    buckets.par_iter_mut().for_each(|quotients| quotients.sort_unstable());
    let used = (0..).zip(buckets).filter(|(_, quotients)| !quotients.is_empty());
    IDS.write(
        context.files,
        used.map(|(bucket, quotients)| (bucket, IdQuotients { sorted: write_sorted(&quotients) })),
    )
}

/// The `CheckIds` stage.
pub fn check(context: Context) -> Result<Facts> {
    let decode = |(shard, block): (u32, IdQuotients)| {
        let mut ids = Vec::new();
        read_sorted(&block.sorted, &mut ids).ok_or_else(|| IDS.malformed())?;
        ids.iter_mut().for_each(|id| *id = join(context.index.into(), *id, context.spec.id_buckets().into()));
        Ok((shard, ids))
    };
    require_distinct(
        &IDS.read(context.files, context.index)?.into_iter().map(decode).collect::<Result<Vec<_>>>()?,
    )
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_of_any_stride_fill_the_buckets_evenly_and_can_be_recovered() {
        for stride in [1, 12, 12 << 19, 1 << 47, 0x9E37_79B9_7F4A_7C15, u64::MAX] {
            let mut counts = [0; 12];
            for id in (0..120_000u64).map(|row| row.wrapping_mul(stride)) {
                let (bucket, quotient) = split(id, 12);
                assert_eq!(join(bucket, quotient, 12), id);
                counts[bucket as usize] += 1;
            }
            assert!(counts.iter().all(|&count| count < 11_000), "{stride}: {counts:?}");
        }
    }
}
