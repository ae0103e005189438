//! One column of one row group, in which every row should have the same number of values.
//!
//! Row `r` then starts at entry `r * length`, so page headers alone say which pages hold it, and a
//! slice of a huge row group costs no more than its own pages.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::Pod;
use bytes::Bytes;
use parquet::basic::{Encoding, Type as Physical};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::schema::types::ColumnDescriptor;

use super::table::Origin;
use super::{levels, overlap};
use crate::Problem;

pub(super) struct Column<'a> {
    pub origin: &'a Origin,
    pub chunk: &'a ColumnChunkMetaData,
    /// The row group's rows, numbered within the file.
    pub rows: Range<u64>,
    /// Values in each row: 1 for ids.
    pub length: usize,
}

/// A data page of either version, taken apart.
struct DataPage {
    entries: u32,
    repetitions: Bytes,
    definitions: Bytes,
    values: Bytes,
    encoding: Encoding,
}

type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), Problem>;

impl Column<'_> {
    /// Passes the little-endian values of the group's rows `wanted` to `sink`, a page at a time.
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
        let (entries, length) = (self.chunk.num_values() as u64, self.length as u64);
        match self.read_entries(0..entries, &mut |_| Ok(())) {
            Err(problem) => problem,
            Ok(()) if entries % length != 0 => self.ragged(entries / length, Some(entries % length)),
            Ok(()) => Problem::damaged("its footer disagrees with its pages"),
        }
    }

    fn read_entries(&self, wanted: Range<u64>, sink: Sink) -> Result<(), Problem> {
        let cut_short = || Problem::damaged("a column ends early");
        let mut pages = self.origin.pages(self.chunk)?;
        let (mut dictionary, mut at) = (None, 0);
        while at < wanted.end {
            let header = pages.peek_next_page()?.ok_or_else(cut_short)?;
            let entries = header.num_levels.unwrap_or(0) as u64;
            let part = overlap(&wanted, at, entries);
            if header.is_dict {
                dictionary = pages.get_next_page()?;
            } else if part.is_empty() {
                pages.skip_next_page()?;
            } else {
                let page = self.take_apart(pages.get_next_page()?.ok_or_else(cut_short)?)?;
                self.check_levels(&page, at)?;
                let width = match self.physical() {
                    Physical::FIXED_LEN_BYTE_ARRAY => 2,
                    Physical::INT32 | Physical::FLOAT => 4,
                    _ => 8,
                };
                let values = self.plain_values(page, dictionary.as_ref())?;
                sink(
                    values
                        .get(part.start as usize * width..part.end as usize * width)
                        .ok_or_else(cut_short)?,
                )?;
            }
            at += entries;
        }
        Ok(())
    }

    fn physical(&self) -> Physical {
        self.chunk.column_type()
    }

    fn take_apart(&self, page: Page) -> Result<DataPage, Problem> {
        let mut values = page.buffer().clone();
        let mut take = |size: u32| {
            let fits = size as usize <= values.len();
            fits.then(|| values.split_to(size as usize))
                .ok_or_else(|| Problem::damaged("a page is cut short"))
        };
        let descriptor = self.chunk.column_descr();
        let (repetitions, definitions) = match page {
            Page::DataPage { rep_level_encoding, def_level_encoding, .. } => {
                let mut take_levels = |level_max, encoding| match (level_max, encoding) {
                    (0, _) => Ok(Bytes::new()),
                    (_, Encoding::RLE) => take(4).and_then(|size| take(bytemuck::pod_read_unaligned(&size))),
                    _ => Err(Problem::damaged(format!("its levels are in the obsolete {encoding}"))),
                };
                let repetitions = take_levels(descriptor.max_rep_level(), rep_level_encoding)?;
                (repetitions, take_levels(descriptor.max_def_level(), def_level_encoding)?)
            }
            Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
                (take(rep_levels_byte_len)?, take(def_levels_byte_len)?)
            }
            Page::DictionaryPage { .. } => return Err(Problem::damaged("a dictionary is out of place")),
        };
        Ok(DataPage {
            entries: page.num_values(),
            repetitions,
            definitions,
            values,
            encoding: page.encoding(),
        })
    }

    /// `first` is the page's first entry within the column chunk.
    fn check_levels(&self, page: &DataPage, first: u64) -> Result<(), Problem> {
        let (descriptor, length, entries) =
            (self.chunk.column_descr(), self.length as u64, page.entries.into());
        let is_list = descriptor.max_rep_level() > 0;
        let null_row = match descriptor.max_def_level() {
            0 => None,
            level_max => levels::first_undefined(&page.definitions, level_max as u8, entries)?,
        }
        .map(|entry| (first + entry) / length);
        let ragged =
            if is_list { levels::first_ragged(&page.repetitions, length, first, entries)? } else { None };
        match (null_row, ragged) {
            // A null just after a short row falls within what would have been that row.
            (null_row, Some((row, found)))
                if null_row.is_none_or(|null_row| row < null_row || (row == null_row && found > Some(1))) =>
            {
                Err(self.ragged(row, found))
            }
            (Some(row), _) if is_list => Err(Problem::NullVector(self.rows.start + row)),
            (Some(row), _) => Err(Problem::NullId(self.rows.start + row)),
            (None, _) => Ok(()),
        }
    }

    fn ragged(&self, row: u64, found: Option<u64>) -> Problem {
        let found = found.map_or_else(|| format!("more than {}", self.length), |found| found.to_string());
        Problem::Ragged { row: self.rows.start + row, found, dim: self.length }
    }

    fn plain_values(&self, page: DataPage, dictionary: Option<&Page>) -> Result<Bytes, Problem> {
        match (page.encoding, self.physical()) {
            (Encoding::PLAIN, _) => Ok(page.values),
            (_, Physical::FLOAT) => self.decode::<FloatType>(page, dictionary).map(plain),
            (_, Physical::DOUBLE) => self.decode::<DoubleType>(page, dictionary).map(plain),
            (_, Physical::INT32) => self.decode::<Int32Type>(page, dictionary).map(plain),
            (_, Physical::FIXED_LEN_BYTE_ARRAY) => {
                let halves = self.decode::<FixedLenByteArrayType>(page, dictionary)?;
                Ok(halves.iter().flat_map(|half| half.data()).copied().collect())
            }
            (_, _) => self.decode::<Int64Type>(page, dictionary).map(plain),
        }
    }

    /// Has the library decode the page's values, as those of a column without levels.
    fn decode<T: DataType>(&self, page: DataPage, dictionary: Option<&Page>) -> Result<Vec<T::T>, Problem> {
        let descriptor = self.chunk.column_descr();
        let flat = ColumnDescriptor::new(descriptor.self_type_ptr(), 0, 0, descriptor.path().clone());
        let data = Page::DataPage {
            buf: page.values,
            num_values: page.entries,
            encoding: page.encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let pages = Replay([data].into_iter().chain(dictionary.cloned()).collect());
        let mut values = Vec::new();
        let mut reader = ColumnReaderImpl::<T>::new(Arc::new(flat), Box::new(pages));
        reader.read_records(page.entries as usize, None, None, &mut values)?;
        Ok(values)
    }
}

fn plain<T: Pod>(values: Vec<T>) -> Bytes {
    Bytes::copy_from_slice(bytemuck::cast_slice(&values))
}

/// Pages that are already in memory, last first.
struct Replay(Vec<Page>);

impl Iterator for Replay {
    type Item = Result<Page, ParquetError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.pop().map(Ok)
    }
}

impl PageReader for Replay {
    fn get_next_page(&mut self) -> Result<Option<Page>, ParquetError> {
        Ok(self.0.pop())
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>, ParquetError> {
        Ok(self.0.last().map(|page| PageMetadata {
            num_rows: None,
            num_levels: Some(page.num_values() as usize),
            is_dict: page.is_dictionary_page(),
        }))
    }

    fn skip_next_page(&mut self) -> Result<(), ParquetError> {
        self.0.pop();
        Ok(())
    }
}
