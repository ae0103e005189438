//! One column of one row group, in which every row should have the same number of values.
//!
//! Row `r` then starts at entry `r * length`, so page headers alone say which pages hold it, and a
//! slice of a huge row group costs no more than its own pages. The `parquet` crate decodes those.

use std::borrow::Cow;
use std::ops::Range;

use bytemuck::cast_slice;
use parquet::basic::Type as Physical;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{
    BoolType, DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type, Int64Type,
};
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;

use super::overlap;
use super::table::Origin;
use crate::Problem;

/// The entries that are decoded at once: with their levels, they stay in the second cache.
const BATCH_ENTRIES: u64 = 16 << 10;

pub(super) struct Column<'a> {
    pub origin: &'a Origin,
    pub chunk: &'a ColumnChunkMetaData,
    /// The row group's rows, numbered within the file.
    pub rows: Range<u64>,
    /// Values in each row: 1 for ids.
    pub length: usize,
}

type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), Problem>;

impl Column<'_> {
    /// Passes the little-endian values of the group's rows `wanted` to `sink`, a batch at a time.
    pub fn read(&self, wanted: Range<u64>, sink: Sink) -> Result<(), Problem> {
        let length = self.length as u64;
        match self.read_entries(wanted.start * length..wanted.end * length, sink) {
            // An odd row in a page that was skipped shifts all the later ones. Blame the first.
            Err(Problem::Ragged { .. } | Problem::NullVector(_)) => Err(self.first_odd_row()),
            outcome => outcome,
        }
    }

    /// From the footer alone, unless something is wrong.
    pub fn check_size(&self) -> Result<(), Problem> {
        let expected = (self.rows.end - self.rows.start).checked_mul(self.length as u64);
        if u64::try_from(self.chunk.num_values()).is_ok_and(|values| Some(values) == expected) {
            return Ok(());
        }
        Err(self.first_odd_row())
    }

    fn first_odd_row(&self) -> Problem {
        let outcome = self.read_entries(0..self.chunk.num_values() as u64, &mut |_| Ok(()));
        outcome.err().unwrap_or_else(|| Problem::damaged("its footer disagrees with its pages"))
    }

    fn read_entries(&self, wanted: Range<u64>, sink: Sink) -> Result<(), Problem> {
        match self.chunk.column_type() {
            Physical::FLOAT => self.decode::<FloatType>(wanted, sink, |values| cast_slice(values).into()),
            Physical::DOUBLE => self.decode::<DoubleType>(wanted, sink, |values| cast_slice(values).into()),
            Physical::INT32 => self.decode::<Int32Type>(wanted, sink, |values| cast_slice(values).into()),
            Physical::INT64 => self.decode::<Int64Type>(wanted, sink, |values| cast_slice(values).into()),
            Physical::BOOLEAN => self.decode::<BoolType>(wanted, sink, |flags| {
                flags.iter().flat_map(|&flag| u32::from(flag).to_le_bytes()).collect()
            }),
            _ => self.decode::<FixedLenByteArrayType>(wanted, sink, |halves| {
                halves.iter().flat_map(|half| half.data()).copied().collect()
            }),
        }
    }

    fn decode<T: DataType>(
        &self,
        wanted: Range<u64>,
        sink: Sink,
        to_bytes: fn(&[T::T]) -> Cow<[u8]>,
    ) -> Result<(), Problem> {
        let (pages, mut at) = self.pages_from(wanted.start)?;
        let mut reader = ColumnReaderImpl::<T>::new(self.chunk.column_descr_ptr(), Box::new(pages));
        let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
        while at < wanted.end {
            let rows = (wanted.end - at).min(BATCH_ENTRIES).div_ceil(self.length as u64) as usize;
            let (.., entries) =
                reader.read_records(rows, Some(&mut definitions), Some(&mut repetitions), &mut values)?;
            if entries == 0 {
                return Err(Problem::damaged("a column ends early"));
            }
            if values.len() < entries || !self.has_whole_rows(&repetitions, at) {
                return Err(self.odd_row(&definitions, &repetitions, at));
            }
            let part = overlap(&wanted, at, entries as u64);
            sink(&to_bytes(&values[part.start as usize..part.end as usize]))?;
            at += entries as u64;
            definitions.clear();
            repetitions.clear();
            values.clear();
        }
        Ok(())
    }

    /// The pages from the one that holds `entry`, and that page's first entry. The library can skip rows too,
    /// but in a column of lists it decompresses every page on the way.
    fn pages_from(&self, entry: u64) -> Result<(LaterPages, u64), Problem> {
        let (mut pages, mut dictionary, mut at) = (self.origin.pages(self.chunk)?, None, 0);
        while let Some(header) = pages.peek_next_page()? {
            let entries = header.num_levels.unwrap_or(0) as u64;
            if header.is_dict {
                dictionary = pages.get_next_page()?;
            } else if at + entries <= entry {
                pages.skip_next_page()?;
                at += entries;
            } else {
                break;
            }
        }
        Ok((LaterPages { dictionary, pages }, at))
    }

    /// Whether rows start, with a repetition level of 0, just where they should. The levels are those from entry
    /// `first` on, which may lie within a row, as a page may begin there.
    fn has_whole_rows(&self, repetitions: &[i16], first: u64) -> bool {
        let rest = (first.next_multiple_of(self.length as u64) - first) as usize;
        let rows = repetitions.get(rest..).unwrap_or_default();
        let starts = repetitions.iter().map(|&level| u32::from(level == 0)).sum::<u32>() as usize;
        starts * self.length == rows.len() && rows.iter().step_by(self.length).all(|&level| level == 0)
    }

    /// What is wrong with the first odd row among these levels, which start at entry `first`.
    fn odd_row(&self, definitions: &[i16], repetitions: &[i16], first: u64) -> Problem {
        let defined = self.chunk.column_descr().max_def_level();
        let null = definitions.iter().position(|&level| level != defined).unwrap_or(usize::MAX);
        let (first_row, mut end) = (self.rows.start + first / self.length as u64, 0);
        if repetitions.is_empty() {
            return Problem::NullId(first_row.saturating_add(null as u64));
        }
        for (levels, row) in repetitions.chunk_by(|_, &next| next != 0).zip(first_row..) {
            end += levels.len();
            if null < end {
                return Problem::NullVector(row);
            } else if levels.len() != self.length {
                return Problem::Ragged { row, found: levels.len(), dim: self.length };
            }
        }
        // These rows are whole but out of place, so `read` will find an odd one before them.
        Problem::Ragged { row: first_row, found: 0, dim: self.length }
    }
}

/// A chunk's pages from some point on, after its dictionary if it has one.
///
/// Pages without entries are left out. Arrow writes them, and the library's reader takes one for the chunk's end.
pub(super) struct LaterPages {
    dictionary: Option<Page>,
    pages: Box<dyn PageReader>,
}

impl LaterPages {
    pub fn from_start(pages: Box<dyn PageReader>) -> Self {
        Self { dictionary: None, pages }
    }
}

impl Iterator for LaterPages {
    type Item = Result<Page, ParquetError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl PageReader for LaterPages {
    fn get_next_page(&mut self) -> Result<Option<Page>, ParquetError> {
        if let Some(dictionary) = self.dictionary.take() {
            return Ok(Some(dictionary));
        }
        while let Some(page) = self.pages.get_next_page()? {
            if page.is_dictionary_page() || page.num_values() > 0 {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>, ParquetError> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<(), ParquetError> {
        self.pages.skip_next_page()
    }
}
