//! Finds a repeated id among any number of them, in bounded memory.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::sync::Mutex;

use bytemuck::{cast_slice, cast_slice_mut};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

/// 256 MiB of ids.
pub const IDS_IN_MEMORY_MAX: u64 = 1 << 25;

pub enum IdSet {
    Memory(Mutex<Vec<u64>>),
    /// Unnamed temporary files. Equal ids hash to the same one, and each fits in memory.
    Disk(Vec<Mutex<File>>),
}

impl IdSet {
    pub fn new(count: u64, in_memory_max: u64) -> io::Result<Self> {
        if count <= in_memory_max {
            return Ok(Self::Memory(Mutex::new(Vec::with_capacity(count as usize))));
        }
        let files = (0..count.div_ceil(in_memory_max)).map(|_| tempfile::tempfile().map(Mutex::new));
        Ok(Self::Disk(files.collect::<io::Result<_>>()?))
    }

    pub fn add(&self, ids: &[u64]) -> io::Result<()> {
        let files = match self {
            Self::Memory(all) => {
                all.lock().unwrap().extend(ids);
                return Ok(());
            }
            Self::Disk(files) => files,
        };
        let mut buckets = vec![Vec::new(); files.len()];
        for &id in ids {
            buckets[(xxh3_64(&id.to_le_bytes()) % files.len() as u64) as usize].push(id);
        }
        files.iter().zip(buckets).try_for_each(|(file, ids)| file.lock().unwrap().write_all(cast_slice(&ids)))
    }

    pub fn find_repeat(self) -> io::Result<Option<u64>> {
        let files = match self {
            Self::Memory(ids) => return Ok(repeat_in(ids.into_inner().unwrap())),
            Self::Disk(files) => files,
        };
        for file in files {
            let mut file = file.into_inner().unwrap();
            let mut ids = vec![0; (file.stream_position()? / 8) as usize];
            file.rewind()?;
            file.read_exact(cast_slice_mut(&mut ids))?;
            if let Some(id) = repeat_in(ids) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}

fn repeat_in(mut ids: Vec<u64>) -> Option<u64> {
    ids.par_sort_unstable();
    ids.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0])
}

#[cfg(test)]
mod tests {
    use super::IdSet;

    #[test]
    fn a_repeat_is_found_in_memory_and_on_disk_alike() {
        for in_memory_max in [10_000, 700] {
            for extra in [0, 1234, 4999, 5000] {
                let set = IdSet::new(5001, in_memory_max).unwrap();
                let ids: Vec<u64> = (0..5000).chain([extra]).collect();
                ids.chunks(300).for_each(|ids| set.add(ids).unwrap());
                assert_eq!(set.find_repeat().unwrap(), (extra < 5000).then_some(extra));
            }
        }
    }
}
