//! The check that no id appears twice. Equal ids need not have close vectors, so ids meet in *buckets* of their own.
//!
//! 1. `route` sends each bucket the shard's ids in whichever form is shorter. *Quotients* by the number of buckets, with the
//!    bucket standing for the remainder, tell the ids exactly, in two bits each if they are consecutive. Scattered ids go as
//!    *fingerprints*, which are hashes of a few bits more than it takes to count the bucket's ids.
//! 2. `check-ids` compares the ids that it knows, and tells each shard which of its fingerprints collide.
//! 3. `resend-ids` reads the shard again, and sends the quotients of the ids that have those.
//! 4. `recheck-ids` compares these.
//!
//! Equal ids have one bucket and one fingerprint, so both of them reach step 2 or both reach step 4 exactly. Only whole ids
//! ever fail a job. Ids that were chosen to collide cost both forms, and no more.

use kestrel_codec::{read_sorted, write_sorted};
use kestrel_task::messages::{BucketIds, ID_COLLISIONS, IDS, IdCollisions, WHOLE_IDS};
use kestrel_task::{Channel, JobSpec, Result, TaskError, TaskOutput};
use rayon::prelude::*;

use crate::Context;

/// A bucket has this many fingerprints for each of its ids, so one id in as many travels twice. Doubling it costs every id
/// a bit, and saves half of the 70 bits or so that each collision costs: the sum is least here.
const FINGERPRINTS_PER_ID: u64 = 48;
/// The form of a block is chosen on about this many of its ids.
const FORM_SAMPLE: usize = 1024;
/// Keeps fingerprints independent of [`rotation`].
const FINGERPRINT_SEED: u64 = 0x6964_5F63_6865_636B;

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

/// An id's fingerprint within its bucket.
fn fingerprinter(spec: &JobSpec) -> impl Fn(u64) -> u32 + Copy {
    let count = (spec.points.div_ceil(spec.id_buckets().into()) * FINGERPRINTS_PER_ID).min(1 << 32);
    move |id| {
        (((xxhash_rust::xxh3::xxh3_64_with_seed(&id.to_le_bytes(), FINGERPRINT_SEED) >> 32) * count) >> 32)
            as u32
    }
}

/// The ids of each bucket.
fn deal(spec: &JobSpec, ids: &[u64]) -> Vec<Vec<u64>> {
    let mut buckets = vec![Vec::new(); spec.id_buckets() as usize];
    for &id in ids {
        buckets[split(id, spec.id_buckets().into()).0 as usize].push(id);
    }
    buckets
}

fn encode(numbers: impl Iterator<Item = u64>) -> Vec<u8> {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    write_sorted(&numbers)
}

fn encode_quotients(spec: &JobSpec, ids: &[u64]) -> Vec<u8> {
    let buckets = u64::from(spec.id_buckets());
    encode(ids.iter().map(|id| id / buckets))
}

/// Part of the `Route` stage: sends each of a shard's ids to its bucket. Without `may_shorten`, no second pass follows.
pub fn send(context: Context, ids: &[u64], may_shorten: bool) -> Result<()> {
    let (spec, fingerprint) = (context.spec, fingerprinter(context.spec));
    // A list of sorted numbers costs more, the wider their range. So a sample of each form tells which is shorter.
    let block = |ids: &Vec<u64>| {
        let sample = Vec::from_iter(ids.iter().copied().step_by(ids.len() / FORM_SAMPLE + 1));
        let prints = |ids: &[u64]| encode(ids.iter().map(|&id| fingerprint(id).into()));
        // Fingerprints must save a byte an id, to pay for their collisions and for reading the shard again.
        if may_shorten && prints(&sample).len() + sample.len() < encode_quotients(spec, &sample).len() {
            BucketIds::Fingerprints(prints(ids))
        } else {
            BucketIds::Quotients(encode_quotients(spec, ids))
        }
    };
    let buckets = deal(spec, ids);
    let used = (0..spec.id_buckets()).into_par_iter().zip(&buckets).filter(|(_, ids)| !ids.is_empty());
    IDS.write(context.files, used.map(|(bucket, ids)| (bucket, block(ids))).collect::<Vec<_>>())
}

/// Lists of numbers, each with the shard that sent it.
type Lists<T> = Vec<(u32, Vec<T>)>;

/// The whole ids and the fingerprints that this task's bucket was sent.
fn receive(context: Context, channel: Channel<BucketIds>) -> Result<(Lists<u64>, Lists<u32>)> {
    let (mut whole, mut short) = (Vec::new(), Vec::new());
    let (bucket, buckets) = (context.index.into(), context.spec.id_buckets().into());
    for (shard, block) in channel.read(context.files, context.index)? {
        let (BucketIds::Quotients(bytes) | BucketIds::Fingerprints(bytes), mut numbers) =
            (&block, Vec::new());
        read_sorted(bytes, &mut numbers).ok_or_else(|| channel.malformed())?;
        if let BucketIds::Quotients(_) = block {
            numbers.iter_mut().for_each(|number| *number = join(bucket, *number, buckets));
            whole.push((shard, numbers));
        } else {
            short.push((shard, Vec::from_iter(numbers.iter().map(|&number| number as u32))));
        }
    }
    Ok((whole, short))
}

/// The `CheckIds` stage.
pub fn check(context: Context) -> Result<TaskOutput> {
    let (whole, mut lists) = receive(context, IDS)?;
    require_distinct(&whole)?;
    if lists.is_empty() {
        return Ok(TaskOutput::default());
    }
    let fingerprint = fingerprinter(context.spec);
    lists.extend(
        whole.into_iter().map(|(shard, ids)| (shard, Vec::from_iter(ids.iter().map(|&id| fingerprint(id))))),
    );
    lists.sort_by_key(|list| list.0);

    // Two bits for each fingerprint: that it was seen, and that it was seen again.
    let largest = lists.iter().flat_map(|(_, prints)| prints).max().map_or(0, |&print| print as usize);
    let mut marks = vec![[0u64; 2]; largest / 64 + 1];
    for &print in lists.iter().flat_map(|(_, prints)| prints) {
        let [seen, again] = &mut marks[print as usize / 64];
        *again |= *seen & 1 << (print % 64);
        *seen |= 1 << (print % 64);
    }
    let collides = |print: &&u32| marks[**print as usize / 64][1] >> (**print % 64) & 1 == 1;
    let blocks = lists.iter().filter_map(|(shard, prints)| {
        let colliding = Vec::from_iter(prints.iter().filter(collides).map(|&print| u64::from(print)));
        (!colliding.is_empty()).then(|| (*shard, IdCollisions(encode(colliding.into_iter()))))
    });
    ID_COLLISIONS.write(context.files, blocks)?;
    Ok(TaskOutput::default())
}

/// The `ResendIds` stage.
pub fn resend(context: Context) -> Result<TaskOutput> {
    let (spec, fingerprint) = (context.spec, fingerprinter(context.spec));
    let buckets = deal(spec, &context.files.shard_ids()?);
    let block = |(bucket, IdCollisions(bytes)): (u32, IdCollisions)| {
        let mut colliding = Vec::new();
        read_sorted(&bytes, &mut colliding).ok_or_else(|| ID_COLLISIONS.malformed())?;
        let is_asked = |id: &u64| colliding.binary_search(&fingerprint(*id).into()).is_ok();
        let ids = Vec::from_iter(buckets[bucket as usize].iter().copied().filter(is_asked));
        // Each fingerprint was asked for once for each id that had it.
        if ids.len() != colliding.len() {
            return Err(TaskError::BadInput(
                "the input's ids changed while the job ran; run it again".into(),
            ));
        }
        Ok((bucket, BucketIds::Quotients(encode_quotients(spec, &ids))))
    };
    let blocks = ID_COLLISIONS.read(context.files, context.index)?.into_par_iter().map(block);
    WHOLE_IDS.write(context.files, blocks.collect::<Result<Vec<_>>>()?)?;
    Ok(TaskOutput::default())
}

/// The `RecheckIds` stage.
pub fn recheck(context: Context) -> Result<TaskOutput> {
    require_distinct(&receive(context, WHOLE_IDS)?.0)
}

/// Fails if an id appears twice in these lists, each of which comes with its shard.
pub fn require_distinct(lists: &[(u32, Vec<u64>)]) -> Result<TaskOutput> {
    let mut ids = Vec::from_iter(lists.iter().map(|(_, ids)| &ids[..])).concat();
    ids.par_sort_unstable();
    let Some(id) = ids.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0]) else {
        return Ok(TaskOutput::default());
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
