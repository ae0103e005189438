//! Questions that a node answers from its own Parquet files, so that a reader moves the answers and not the files.
//!
//! An answer is a few arrays of little-endian numbers, or a small Parquet file. `python/kestrel/cluster/storage/scans.py` asks.

mod columns;
mod loose;
mod nearest;
mod spread;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytemuck::{Pod, cast_slice, pod_collect_to_vec};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::reader::{ChunkReader, Length};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::lookup::BlobCursor;
use crate::{Checksum, Folder, Name, Result};
use columns::Table;
pub use loose::LooseHasher;
use nearest::{Balls, Nearest, Search};

/// Once the answers have this many bytes, the remaining files are left for another request.
const ANSWERS_BYTES_MAX: usize = 1 << 20;
/// Or once this many bytes of files have been scanned, so that a request that was abandoned soon ends.
const SCANNED_BYTES_MAX: u64 = 512 << 20;
/// If the rows to pick are more than this many, or than about this many bytes, the reader had better fetch the file.
const PICKED_ROWS_MAX: usize = 1 << 17;
const PICKED_BYTES_MAX: u64 = 1 << 20;

/// Bytes, which travel in JSON as Base64.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Packed(pub Vec<u8>);

impl Packed {
    fn of<T: Pod>(values: &[T]) -> Self {
        Self(cast_slice(values).to_vec())
    }

    fn values<T: Pod>(&self) -> Vec<T> {
        pod_collect_to_vec(&self.0)
    }
}

impl TryFrom<String> for Packed {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
        BASE64_STANDARD.decode(text).map(Self)
    }
}

impl From<Packed> for String {
    fn from(packed: Packed) -> Self {
        BASE64_STANDARD.encode(packed.0)
    }
}

/// A column whose values are known by *numbers*: an integer by its 64 bits, and text or bytes by their XXH3. A null has none.
#[derive(Clone, Serialize, Deserialize)]
pub struct Key {
    column: String,
    is_hashed: bool,
    /// Text and bytes then have the numbers of a [`LooseHasher`] instead, which may be two.
    #[serde(default)]
    is_loose: bool,
}

/// What to find in each file. Positions are ascending u32, and numbers are u64.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scan {
    /// Its footer, from which its metadata can be read as from the file.
    Footer,
    /// The positions of the rows that have any of these numbers.
    Find(Key, Packed),
    /// Those of its numbers that fall in one bucket, given its index and the count of buckets.
    Numbers(Key, u32, u32),
    /// The positions of some rows, and a Parquet file of just those.
    Pick(Rows),
    /// The nearest points to some queries, in all the shards together. The last answer has them.
    Nearest(Nearest),
    /// The positions of a shard's points that lie in any of these.
    Within(Balls),
    /// The positions of so many of a result's rows whose k-distance is at least so much, with some of every tight cluster.
    Spread(usize, f32),
}

/// Which rows to pick.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rows {
    /// Those at these positions. Even none give a file, for its schema.
    At(Packed),
    /// Those that have any of these numbers.
    Among(Key, Packed),
    /// Those with the `count` highest values of a float32 column, and all that tie, but none under `least`.
    Highest { column: String, count: usize, least: f32 },
}

/// The arrays that answer for one file. There are none if it has nothing to tell, and `None` says to fetch it instead.
pub type Scanned = Option<Vec<Packed>>;

impl Folder {
    /// The answers for the first of `files`, and for as many more as make one reply.
    pub fn scan(&self, files: &[(Name, Checksum)], scan: &Scan) -> Result<Vec<Scanned>> {
        let (mut wanted, mut search) = (FxHashSet::default(), None);
        match scan {
            Scan::Find(_, numbers) | Scan::Pick(Rows::Among(_, numbers)) => {
                wanted.extend(numbers.values::<u64>())
            }
            Scan::Nearest(nearest) => search = Some(Search::new(nearest)?),
            _ => {}
        }
        let (mut answers, mut answer_bytes, mut scanned_bytes) = (Vec::new(), 0, 0);
        for file in files {
            let answer = self.as_parquet(file, |blob| {
                scanned_bytes += blob.len();
                match &mut search {
                    Some(search) => search.read(&file.0, blob).map(|()| Some(Vec::new())),
                    None => answer(scan, &wanted, blob),
                }
            })?;
            answer_bytes += answer.iter().flatten().map(|array| array.0.len()).sum::<usize>();
            answers.push(answer);
            if answer_bytes > ANSWERS_BYTES_MAX || scanned_bytes > SCANNED_BYTES_MAX {
                break;
            }
        }
        if let Some((search, last)) = search.zip(answers.last_mut()) {
            *last = Some(search.lists());
        }
        Ok(answers)
    }
}

fn answer(scan: &Scan, wanted: &FxHashSet<u64>, blob: &BlobCursor) -> ParquetResult<Scanned> {
    let table = Table::open(blob)?;
    let among = |key| -> ParquetResult<Option<Vec<u32>>> {
        let mut positions = Vec::new();
        let has_numbers = table.numbers(key, |position, number| {
            if wanted.contains(&number) && positions.last() != Some(&position) {
                positions.push(position);
            }
        })?;
        Ok(has_numbers.then_some(positions))
    };
    let positions = match scan {
        Scan::Nearest(_) => unreachable!("it spans the files"),
        Scan::Footer => return Ok(Some(vec![footer(blob)?])),
        Scan::Within(balls) => return Ok(Some(vec![Packed::of(&balls.positions_in(blob)?)])),
        &Scan::Spread(count, least) => {
            return Ok(Some(vec![Packed::of(&spread::positions_in(&table, count, least)?)]));
        }
        &Scan::Numbers(ref key, bucket, buckets) => {
            let mut numbers = Vec::new();
            let has_numbers = table.numbers(key, |_, number| {
                if bucket_of(number, buckets) == bucket {
                    numbers.push(number);
                }
            })?;
            return Ok(has_numbers.then(|| vec![Packed::of(&numbers)]));
        }
        Scan::Find(key, _) | Scan::Pick(Rows::Among(key, _)) => among(key)?,
        Scan::Pick(Rows::At(positions)) => Some(positions.values()),
        Scan::Pick(Rows::Highest { column, count, least }) => {
            Some(highest(&table.floats(column)?, *count, *least))
        }
    };
    let Some(positions) = positions else { return Ok(None) };
    let is_much = positions.len() > PICKED_ROWS_MAX
        || blob.len() * positions.len() as u64 > PICKED_BYTES_MAX * table.rows();
    Ok(match scan {
        Scan::Find(..) => Some(vec![Packed::of(&positions)]),
        _ if is_much => None,
        Scan::Pick(Rows::Among(..) | Rows::Highest { .. }) if positions.is_empty() => Some(Vec::new()),
        _ => Some(vec![Packed::of(&positions), Packed(table.copy(&positions)?)]),
    })
}

/// Spreads numbers evenly, whatever their stride.
fn bucket_of(number: u64, buckets: u32) -> u32 {
    let mixed = (number ^ number >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 32;
    ((mixed * u64::from(buckets)) >> 32) as u32
}

fn highest(values: &[f32], count: usize, mut least: f32) -> Vec<u32> {
    let mut high = Vec::from_iter(values.iter().copied().filter(|&value| value >= least));
    if let Some(place) = high.len().checked_sub(count.max(1)) {
        least = *high.select_nth_unstable_by(place, f32::total_cmp).1;
    }
    (0..).zip(values).filter(|&(_, &value)| value >= least).map(|(position, _)| position).collect()
}

/// A Parquet file ends with its metadata, their length in four bytes, and four more.
fn footer(blob: &BlobCursor) -> ParquetResult<Packed> {
    let last = |bytes: usize| match blob.len().checked_sub(bytes as u64) {
        Some(offset) => blob.get_bytes(offset, bytes),
        None => Err(ParquetError::EOF("the file is shorter than its footer".into())),
    };
    let length: u32 = bytemuck::pod_read_unaligned(&last(8)?[..4]);
    Ok(Packed(last(length as usize + 8)?.into()))
}
