//! Record batches of one row, whose columns are lists. A message is then a few named arrays of any length.

use std::sync::{Arc, LazyLock};

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, ArrowPrimitiveType, ListArray, PrimitiveArray, RecordBatch};
use arrow_buffer::OffsetBuffer;
use arrow_schema::{DataType, Field, Schema, SchemaRef};

use crate::{BATCH_BYTES_MAX, Result, Section, TaskError};

pub use arrow_array::types::{Float32Type as F32, Float64Type as F64};
pub use arrow_array::types::{UInt8Type as U8, UInt16Type as U16, UInt32Type as U32, UInt64Type as U64};

pub fn list<T: ArrowPrimitiveType>(values: Vec<T::Native>) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(values.into(), None))
}

pub fn batch<const N: usize>(lists: [(&str, ArrayRef); N]) -> RecordBatch {
    let columns = lists.map(|(name, values)| {
        let item = Arc::new(Field::new_list_field(values.data_type().clone(), false));
        let row = ListArray::new(item, OffsetBuffer::from_lengths([values.len()]), values, None);
        (name, Arc::new(row) as ArrayRef, false)
    });
    RecordBatch::try_from_iter_with_nullable(columns).expect("every column has one row")
}

/// Lists of any size, cut into as many batches under `key` as they need. [`joined`] undoes it.
pub fn spread<const N: usize>(key: u32, lists: [(&str, ArrayRef); N]) -> Vec<(u32, RecordBatch)> {
    let bytes = |values: &ArrayRef| values.len() * values.data_type().primitive_width().unwrap_or(8);
    let count = lists.iter().map(|(_, values)| bytes(values)).sum::<usize>().div_ceil(batch_items(1)).max(1);
    let slice = |values: &ArrayRef, at: usize| {
        let (start, end) = (values.len() * at / count, values.len() * (at + 1) / count);
        values.slice(start, end - start)
    };
    (0..count)
        .map(|at| (key, batch(lists.each_ref().map(|(name, values)| (*name, slice(values, at))))))
        .collect()
}

/// Lists that are each read under their own key; keys ascend. A file has one schema, so under other keys a list is empty.
pub fn spread_by_key<const N: usize>(lists: [(u32, &str, ArrayRef); N]) -> Vec<(u32, RecordBatch)> {
    let under = |key: u32| {
        let cut = |values: &ArrayRef, is_here: bool| values.slice(0, if is_here { values.len() } else { 0 });
        spread(key, lists.each_ref().map(|(own, name, values)| (*name, cut(values, *own == key))))
    };
    lists.chunk_by(|a, b| a.0 == b.0).flat_map(|lists| under(lists[0].0)).collect()
}

/// The lists of one column, end to end.
pub fn joined<T: ArrowPrimitiveType>(sections: &[Section], name: &str) -> Result<Vec<T::Native>> {
    let pieces: Result<Vec<_>> = sections.iter().map(|section| column::<T>(&section.batch, name)).collect();
    Ok(pieces?.concat())
}

pub fn column<'a, T: ArrowPrimitiveType>(batch: &'a RecordBatch, name: &str) -> Result<&'a [T::Native]> {
    let lists = batch.column_by_name(name).and_then(|column| column.as_list_opt::<i32>());
    let values = lists.and_then(|lists| lists.values().as_primitive_opt::<T>());
    values.map(|values| &values.values()[..]).ok_or_else(|| malformed(&format!("column {name}")))
}

/// A block's bytes, cut into as many batches as they need. A flat column has a shorter header than a list has.
pub fn block_batches(bytes: Vec<u8>) -> impl Iterator<Item = RecordBatch> {
    static SCHEMA: LazyLock<SchemaRef> =
        LazyLock::new(|| Arc::new(Schema::new(vec![Field::new("block", DataType::UInt8, false)])));
    let (length, bytes, step) = (bytes.len(), list::<U8>(bytes), batch_items(1));
    (0..length.max(1)).step_by(step).map(move |start| {
        let piece = bytes.slice(start, step.min(length - start));
        RecordBatch::try_new(Arc::clone(&SCHEMA), vec![piece]).expect("the column is of bytes")
    })
}

/// The bytes in one of [`block_batches`].
pub fn block_bytes(batch: &RecordBatch) -> Result<&[u8]> {
    let bytes = batch.columns().first().and_then(|column| column.as_primitive_opt::<U8>());
    bytes.map(|bytes| &bytes.values()[..]).ok_or_else(|| malformed("block"))
}

/// How many items of this size go in one batch, leaving room for its other columns.
pub fn batch_items(item_bytes: usize) -> usize {
    (BATCH_BYTES_MAX / 4 / item_bytes).max(1)
}

pub fn malformed(what: &str) -> TaskError {
    TaskError::Malformed(what.to_owned())
}
