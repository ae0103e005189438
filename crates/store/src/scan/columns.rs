//! Reading and copying a Parquet file's columns as they are stored.
//!
//! Kept columns may have any of Arrow's types. A copy that keeps the file's schema, levels and physical values reads back
//! as the file does, without this side knowing what they mean.

use std::sync::Arc;

use parquet::basic::{ConvertedType, Type};
use parquet::column::reader::get_typed_column_reader;
use parquet::data_type::{
    BoolType, ByteArrayType, DataType, DoubleType, FixedLenByteArrayType, FloatType, Int32Type, Int64Type,
    Int96Type,
};
use parquet::errors::{ParquetError, Result};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};
use twox_hash::XxHash3_64;

use super::{Key, LooseHasher};
use crate::lookup::{BlobCursor, no_such_row};

/// The rows that are decoded at a time.
const BATCH_ROWS: usize = 1 << 12;

/// One Parquet file.
pub struct Table(SerializedFileReader<BlobCursor>);

impl Table {
    pub fn open(blob: &BlobCursor) -> Result<Self> {
        SerializedFileReader::new(blob.clone()).map(Self)
    }

    pub fn rows(&self) -> u64 {
        self.0.metadata().file_metadata().num_rows() as u64
    }

    fn schema(&self) -> &SchemaDescriptor {
        self.0.metadata().file_metadata().schema_descr()
    }

    /// The leaf that is the whole column of this name.
    fn leaf(&self, name: &str) -> Option<usize> {
        self.schema()
            .columns()
            .iter()
            .position(|leaf| leaf.path().parts() == [name] && leaf.max_rep_level() == 0)
    }

    /// Calls `visit` with each row's position and number. Returns false if the file has no such key.
    pub fn numbers(&self, key: &Key, mut visit: impl FnMut(u32, u64)) -> Result<bool> {
        let Some(leaf) = self.leaf(&key.column) else { return Ok(false) };
        let (column, mut loose) = (self.schema().column(leaf), LooseHasher::default());
        let mut visit_hashes = |at, value: &[u8]| match key.is_loose {
            true => loose.hashes(value).into_iter().for_each(|hash| visit(at, hash)),
            false => visit(at, XxHash3_64::oneshot(value)),
        };
        match (column.physical_type(), column.converted_type(), key.is_hashed) {
            (_, ConvertedType::DECIMAL, _) => return Ok(false),
            (Type::INT32, ConvertedType::UINT_32, false) => {
                self.values::<Int32Type>(leaf, |at, &value| visit(at, (value as u32).into()))
            }
            (Type::INT32, _, false) => self.values::<Int32Type>(leaf, |at, &value| visit(at, value as u64)),
            (Type::INT64, _, false) => self.values::<Int64Type>(leaf, |at, &value| visit(at, value as u64)),
            (Type::BYTE_ARRAY, _, true) => {
                self.values::<ByteArrayType>(leaf, |at, value| visit_hashes(at, value.data()))
            }
            (Type::FIXED_LEN_BYTE_ARRAY, _, true) => {
                self.values::<FixedLenByteArrayType>(leaf, |at, value| visit_hashes(at, value.data()))
            }
            _ => return Ok(false),
        }
        .map(|()| true)
    }

    /// A float32 column that has no nulls.
    pub fn floats(&self, name: &str) -> Result<Vec<f32>> {
        let is_float = |leaf: &usize| self.schema().column(*leaf).physical_type() == Type::FLOAT;
        let absent = || ParquetError::General("there is no such column of floats".into());
        let mut floats = Vec::new();
        self.values::<FloatType>(self.leaf(name).filter(is_float).ok_or_else(absent)?, |_, &value| {
            floats.push(value)
        })?;
        Ok(floats)
    }

    /// Calls `visit` with each row's list, in a column whose lists have one length and no nulls. Empty ones are left out.
    pub fn lists<T: DataType>(&self, name: &str, mut visit: impl FnMut(&[T::T])) -> Result<()> {
        let is_it = |leaf: &Arc<ColumnDescriptor>| {
            leaf.path().parts()[0] == name && leaf.physical_type() == T::get_physical_type()
        };
        let absent = || ParquetError::General("there is no such column of lists".into());
        let leaf = self.schema().columns().iter().position(is_it).ok_or_else(absent)?;
        let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
        for group in 0..self.0.num_row_groups() {
            let mut reader =
                get_typed_column_reader::<T>(self.0.get_row_group(group)?.get_column_reader(leaf)?);
            while let (rows @ 1.., ..) = reader.read_records(
                BATCH_ROWS,
                Some(&mut definitions),
                Some(&mut repetitions),
                &mut values,
            )? {
                values.chunks_exact((values.len() / rows).max(1)).for_each(&mut visit);
                definitions.clear();
                repetitions.clear();
                values.clear();
            }
        }
        Ok(())
    }

    /// Calls `visit` with the position and the value of each row that is not null.
    fn values<T: DataType>(&self, leaf: usize, mut visit: impl FnMut(u32, &T::T)) -> Result<()> {
        let (mut first, mut levels, mut values) = (0, Vec::new(), Vec::new());
        for group in 0..self.0.num_row_groups() {
            let mut reader =
                get_typed_column_reader::<T>(self.0.get_row_group(group)?.get_column_reader(leaf)?);
            while let (rows @ 1.., ..) =
                reader.read_records(BATCH_ROWS, Some(&mut levels), None, &mut values)?
            {
                if values.len() == rows {
                    (first..).zip(&values).for_each(|(at, value)| visit(at, value));
                } else {
                    let present = (first..).zip(&levels).filter(|&(_, &level)| level > 0);
                    present.zip(&values).for_each(|((at, _), value)| visit(at, value));
                }
                first += rows as u32;
                levels.clear();
                values.clear();
            }
        }
        Ok(())
    }

    /// A Parquet file of the rows at these ascending positions.
    pub fn copy(&self, positions: &[u32]) -> Result<Vec<u8>> {
        if !positions.is_sorted_by(|a, b| a < b)
            || positions.last().is_some_and(|&last| u64::from(last) >= self.rows())
        {
            return Err(no_such_row());
        }
        let mut notes = self.0.metadata().file_metadata().key_value_metadata().cloned();
        notes
            .iter_mut()
            .for_each(|notes| notes.retain(|note| note.key == parquet::arrow::ARROW_SCHEMA_META_KEY));
        let properties = WriterProperties::builder()
            .set_key_value_metadata(notes)
            .set_statistics_enabled(EnabledStatistics::None);
        let mut file = SerializedFileWriter::new(
            Vec::new(),
            self.schema().root_schema_ptr(),
            Arc::new(properties.build()),
        )?;
        let mut group = file.next_row_group()?;
        for (leaf, column) in self.schema().columns().iter().enumerate() {
            let mut out = group.next_column()?.expect("it has the same columns");
            let copy = match column.physical_type() {
                Type::BOOLEAN => Self::copy_leaf::<BoolType>,
                Type::INT32 => Self::copy_leaf::<Int32Type>,
                Type::INT64 => Self::copy_leaf::<Int64Type>,
                Type::INT96 => Self::copy_leaf::<Int96Type>,
                Type::FLOAT => Self::copy_leaf::<FloatType>,
                Type::DOUBLE => Self::copy_leaf::<DoubleType>,
                Type::BYTE_ARRAY => Self::copy_leaf::<ByteArrayType>,
                Type::FIXED_LEN_BYTE_ARRAY => Self::copy_leaf::<FixedLenByteArrayType>,
            };
            copy(self, leaf, positions, &mut out)?;
            out.close()?;
        }
        group.close()?;
        file.into_inner()
    }

    fn copy_leaf<T: DataType>(
        &self,
        leaf: usize,
        mut positions: &[u32],
        out: &mut SerializedColumnWriter,
    ) -> Result<()> {
        let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
        let mut end = 0;
        for (group, metadata) in self.0.metadata().row_groups().iter().enumerate() {
            let mut next = end;
            end += metadata.num_rows() as u32;
            let within;
            (within, positions) = positions.split_at(positions.partition_point(|&position| position < end));
            if within.is_empty() {
                continue;
            }
            let mut reader =
                get_typed_column_reader::<T>(self.0.get_row_group(group)?.get_column_reader(leaf)?);
            for &position in within {
                reader.skip_records((position - next) as usize)?;
                reader.read_records(1, Some(&mut definitions), Some(&mut repetitions), &mut values)?;
                next = position + 1;
            }
        }
        let column = self.schema().column(leaf);
        let definitions = (column.max_def_level() > 0).then_some(&definitions[..]);
        let repetitions = (column.max_rep_level() > 0).then_some(&repetitions[..]);
        out.typed::<T>().write_batch(&values, definitions, repetitions).map(drop)
    }
}
