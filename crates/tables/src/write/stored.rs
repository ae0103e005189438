//! Reads back what `results.rs` wrote, and only that. It leaves the neighbours dictionary-encoded, so that
//! scoring looks up each distinct neighbour once, and not once for every list that it is in.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytemuck::pod_collect_to_vec;
use bytes::Bytes;
use parquet::column::page::Page;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, FileReader, Length, SerializedFileReader};

/// A result file, read a column of one row group at a time. Threads may share it.
pub struct StoredRows(Box<dyn FileReader>);

impl StoredRows {
    /// Parses the footer of a file that is in memory.
    pub fn in_memory(file: Bytes) -> Result<Self> {
        Ok(Self(Box::new(SerializedFileReader::new(file)?)))
    }

    /// Parses the footer of a file whose pages are then read as they are needed.
    pub fn on_disk(file: File) -> Result<Self> {
        Ok(Self(Box::new(SerializedFileReader::new(Cursor { file: Arc::new(file), at: 0 })?)))
    }

    /// The rows of each group.
    pub fn groups(&self) -> Vec<usize> {
        self.0.metadata().row_groups().iter().map(|group| group.num_rows() as usize).collect()
    }

    /// The id of each of the group's rows.
    pub fn ids(&self, group: usize) -> Result<Vec<u64>> {
        let mut ids = Vec::new();
        self.each_page(group, 0, |page| {
            ids.append(&mut pod_collect_to_vec(page.buffer()));
            Some(())
        })?;
        Ok(ids)
    }

    /// The distinct ids in the group's lists. Only their one page is read.
    pub fn dictionary(&self, group: usize) -> Result<Vec<u64>> {
        let first = self.0.get_row_group(group)?.get_column_page_reader(1)?.next().transpose()?;
        let page = first.filter(Page::is_dictionary_page);
        Ok(page.map_or(Vec::new(), |page| pod_collect_to_vec(page.buffer())))
    }

    /// Each neighbour's place in the group's dictionary, k for each row. Lists must not be empty.
    pub fn slots(&self, group: usize) -> Result<Vec<u32>> {
        let mut slots = Vec::with_capacity(self.entries(group));
        self.each_page(group, 1, |page| {
            if page.is_dictionary_page() {
                return Some(());
            }
            let (&width, run) = values(page)?.split_first()?;
            let header = run.iter().position(|byte| byte & 0x80 == 0)? + 1;
            let (packed, count) = ([&run[header..], &[0; 8]].concat(), page.num_values() as usize);
            let width = usize::from(width);
            (width <= 32 && count * width <= (packed.len() - 8) * 8).then(|| {
                slots.extend((0..count).map(|at| {
                    let word: u64 = bytemuck::pod_read_unaligned(&packed[at * width / 8..][..8]);
                    (word >> (at * width % 8) & ((1 << width) - 1)) as u32
                }));
            })
        })?;
        Ok(slots)
    }

    /// k for each row. Lists must not be empty.
    pub fn distances(&self, group: usize) -> Result<Vec<f32>> {
        let mut distances = Vec::with_capacity(self.entries(group));
        self.each_page(group, 2, |page| {
            let [a, b, c, d] = planes(page)?;
            let bytes = a.iter().zip(b).zip(c).zip(d);
            distances.extend(bytes.map(|(((&a, &b), &c), &d)| f32::from_le_bytes([a, b, c, d])));
            Some(())
        })?;
        Ok(distances)
    }

    /// The k-th of each row. A page holds whole rows.
    pub fn last_distances(&self, group: usize, k: usize) -> Result<Vec<f32>> {
        let mut distances = Vec::with_capacity(self.entries(group) / k);
        self.each_page(group, 2, |page| {
            let (planes, places) = (planes(page)?, (k - 1..page.num_values() as usize).step_by(k));
            distances.extend(places.map(|at| f32::from_le_bytes(planes.map(|plane| plane[at]))));
            Some(())
        })?;
        Ok(distances)
    }

    fn entries(&self, group: usize) -> usize {
        self.0.metadata().row_group(group).column(1).num_values() as usize
    }

    fn each_page(
        &self,
        group: usize,
        column: usize,
        mut read: impl FnMut(&Page) -> Option<()>,
    ) -> Result<()> {
        self.0.get_row_group(group)?.get_column_page_reader(column)?.try_for_each(|page| {
            read(&page?).ok_or_else(|| ParquetError::General("a page is not laid out as a result's".into()))
        })
    }
}

/// What follows the two kinds of level, each of which starts with its length.
fn values(page: &Page) -> Option<&[u8]> {
    (0..2).try_fold(&page.buffer()[..], |bytes, _| {
        let (length, rest) = bytes.split_first_chunk()?;
        rest.get(u32::from_le_bytes(*length) as usize..)
    })
}

/// A page of floats has all their first bytes, then all their second bytes, and so on.
fn planes(page: &Page) -> Option<[&[u8]; 4]> {
    let mut planes = values(page)?.chunks_exact((page.num_values() as usize).max(1));
    Some([planes.next()?, planes.next()?, planes.next()?, planes.next()?])
}

/// A place in a file. Threads cannot share the `parquet` crate's own reader of files, which seeks.
struct Cursor {
    file: Arc<File>,
    at: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.at).inspect(|&count| self.at += count as u64)
    }
}

impl Length for Cursor {
    fn len(&self) -> u64 {
        self.file.len()
    }
}

impl ChunkReader for Cursor {
    type T = BufReader<Cursor>;

    /// Only page headers are read this way.
    fn get_read(&self, at: u64) -> Result<Self::T> {
        Ok(BufReader::with_capacity(256, Cursor { file: self.file.clone(), at }))
    }

    fn get_bytes(&self, at: u64, length: usize) -> Result<Bytes> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, at)?;
        Ok(bytes.into())
    }
}
