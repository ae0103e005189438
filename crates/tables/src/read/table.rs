//! A Parquet file with a column of ids, and either a column of vectors or a column for each coordinate.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_search::Points;
use parquet::basic::{ConvertedType, LogicalType, Type as Physical};
use parquet::column::page::PageReader;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::DataType;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::statistics::Statistics;
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::column::{Column, LaterPages};
use super::values::{Coordinates, Element};
use super::{DIM_MAX, InputFile, InputOptions, footer, overlapping};
use crate::id_type::has_top_bit;
use crate::{IdType, Problem};

/// A search for a negative id holds so many at a time.
const ID_SCAN_ROWS: u64 = 1 << 20;

pub(super) enum Origin {
    File(Arc<InputFile>),
    Memory(Bytes),
}

impl Origin {
    pub fn pages(&self, chunk: &ColumnChunkMetaData) -> Result<Box<dyn PageReader>, Problem> {
        Ok(match self {
            Self::File(file) => Box::new(SerializedPageReader::new(Arc::new(file.open()?), chunk, 0, None)?),
            Self::Memory(bytes) => {
                Box::new(SerializedPageReader::new(Arc::new(bytes.clone()), chunk, 0, None)?)
            }
        })
    }
}

/// Where a table's ids come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdSource {
    /// Its column of integers.
    Column,
    /// Its rows are numbered, because its key is a string, a UUID or the like.
    NumberedBesideKey,
    /// Its rows are numbered, because it has no key.
    Numbered,
}

pub(super) struct Table {
    origin: Origin,
    /// Those that have rows.
    groups: Vec<Group>,
    pub id_type: IdType,
    pub id_source: IdSource,
    /// See [`footer::has_unit_vectors`].
    pub has_unit_vectors: bool,
    /// The type of the lists' values, or of each coordinate's column.
    elements: Vec<Element>,
    has_lists: bool,
}

struct Group {
    rows: Range<u64>,
    ids: Option<ColumnChunkMetaData>,
    /// One for each of the table's `elements`.
    vectors: Vec<ColumnChunkMetaData>,
    /// For Spark ML's vectors, the field that is 1 where a row is dense.
    spark_types: Option<ColumnChunkMetaData>,
}

impl Table {
    pub fn open(origin: Origin, options: &InputOptions) -> Result<Self, Problem> {
        let metadata = match &origin {
            Origin::File(file) => footer::read(&file.open()?)?,
            Origin::Memory(bytes) => footer::read(bytes)?,
        };
        // A part without rows may lack the columns too, as when pandas writes an empty frame.
        if metadata.file_metadata().num_rows() == 0
            && metadata.row_groups().iter().all(|group| group.num_rows() == 0)
        {
            let (id_type, id_source) = (IdType::UINT64, IdSource::Numbered);
            return Ok(Self {
                origin,
                groups: vec![],
                id_type,
                id_source,
                has_unit_vectors: false,
                elements: vec![],
                has_lists: true,
            });
        }
        let schema = metadata.file_metadata().schema_descr();
        let asked: Vec<_> = options.vector_column.split(',').chain([&options.id_column[..]]).collect();
        let has_no_ids = options.may_number_rows && options.id_column == "none";
        let id_column = if has_no_ids { "" } else { spelling(schema, "id", &options.id_column, &asked)? };
        let (id_source, ids, id_type) = match only_leaf(schema, "id", id_column) {
            leaf if has_no_ids || (leaf.is_err() && options.may_number_rows && options.id_column == "id") => {
                (IdSource::Numbered, None, IdType::UINT64)
            }
            Ok(Some(leaf)) if options.may_number_rows && is_key(&schema.column(leaf)) => {
                (IdSource::NumberedBesideKey, None, IdType::UINT64)
            }
            leaf => {
                let leaf = leaf?;
                let id_type = leaf.and_then(|leaf| integer_type(&schema.column(leaf)));
                (IdSource::Column, leaf, id_type.ok_or_else(|| Problem::IdType(id_column.into()))?)
            }
        };
        let names = &options.vector_column;
        let is_one_column = !names.contains(',') || only_leaf(schema, "vector", names).is_ok();
        let column = spelling(schema, "vector", names, &asked)?;
        let spark = spark_leaves(schema, column);
        // A flat column that the user has named is the only feature.
        let is_feature =
            |leaf: usize| names != "vector" && element_of_feature(&schema.column(leaf)).is_some();
        let has_lists = is_one_column
            && !only_leaf(schema, "vector", column).is_ok_and(|leaf| leaf.is_some_and(is_feature));
        if has_lists && footer::has_permuted_tensors(&metadata, column) {
            return Err(Problem::PermutedTensors);
        }
        let leaf = |name: &str| {
            let name = spelling(schema, "vector", name, &asked)?;
            let leaf = only_leaf(schema, "vector", name)?.or(spark.map(|[_, values]| values));
            let element = match spark {
                Some(_) => float_type,
                None if has_lists => element_of_list,
                None => element_of_feature,
            };
            let problem = if has_lists { Problem::VectorType } else { Problem::FeatureType };
            leaf.and_then(|leaf| Some((leaf, element(&schema.column(leaf))?)))
                .ok_or_else(|| problem(name.into()))
        };
        let names = if has_lists { vec![&names[..]] } else { names.split(',').collect() };
        let (vectors, elements): (Vec<_>, _) = names.into_iter().map(leaf).collect::<Result<_, _>>()?;

        let with_units = footer::columns_with_units(&metadata);
        let mut used = ids.iter().chain(&vectors).map(|&leaf| schema.get_column_root(leaf).name());
        if let Some(name) = used.find(|name| with_units.iter().any(|column| column == name)) {
            return Err(Problem::Unit(name.into()));
        }

        let (mut groups, mut rows) = (Vec::new(), 0);
        for group in metadata.row_groups().iter().filter(|group| group.num_rows() != 0) {
            let count =
                u32::try_from(group.num_rows()).map_err(|_| Problem::damaged("a bad count of rows"))?;
            let (ids, vectors) = (
                ids.map(|ids| group.column(ids).clone()),
                vectors.iter().map(|&leaf| group.column(leaf).clone()).collect(),
            );
            let spark_types = spark.map(|[types, _]| group.column(types).clone());
            groups.push(Group { rows: rows..rows + u64::from(count), ids, vectors, spark_types });
            rows += u64::from(count);
        }
        if i64::try_from(rows) != Ok(metadata.file_metadata().num_rows()) {
            return Err(Problem::damaged("its row groups do not add up"));
        }
        let has_unit_vectors = footer::has_unit_vectors(&metadata);
        let table = Self { origin, groups, id_type, id_source, has_unit_vectors, elements, has_lists };
        table.groups.iter().try_for_each(|group| table.refuse_sparse(group))?;
        Ok(table)
    }

    /// The values of Spark ML's sparse vectors could pass for short dense ones.
    fn refuse_sparse(&self, group: &Group) -> Result<(), Problem> {
        let Some(types) = &group.spark_types else { return Ok(()) };
        let mut rows = group.rows.clone();
        let checked = self.column(group, types, 1).read(0..rows.end - rows.start, &mut |bytes| {
            let mut types = bytes.as_chunks().0.iter().zip(&mut rows);
            let sparse = types.find(|&(&bytes, _)| i32::from_le_bytes(bytes) != 1);
            sparse.map_or(Ok(()), |(_, row)| Err(Problem::SparseVector(row)))
        });
        checked.map_err(null_in_vector)
    }

    pub fn rows(&self) -> u64 {
        self.groups.last().map_or(0, |group| group.rows.end)
    }

    /// The length of the first vector.
    pub fn first_dim(&self) -> Result<usize, Problem> {
        fn first_length<T: DataType>(mut reader: ColumnReaderImpl<T>) -> Result<usize, Problem> {
            let (mut definitions, mut repetitions) = (Vec::new(), Vec::new());
            match reader.read_records(1, Some(&mut definitions), Some(&mut repetitions), &mut Vec::new())? {
                (_, values, entries) if values < entries => Err(Problem::NullVector(0)),
                (_, values @ 1..=DIM_MAX, _) => Ok(values),
                (_, values, _) => Err(Problem::Dimension(values as u64)),
            }
        }
        let chunk = match &self.groups.first().ok_or(Problem::NoRows)?.vectors[..] {
            [chunk] if self.has_lists => chunk,
            chunks if chunks.len() <= DIM_MAX => return Ok(chunks.len()),
            chunks => return Err(Problem::Dimension(chunks.len() as u64)),
        };
        let pages = LaterPages::from_start(self.origin.pages(chunk)?);
        match get_column_reader(chunk.column_descr_ptr(), Box::new(pages)) {
            ColumnReader::FloatColumnReader(reader) => first_length(reader),
            ColumnReader::DoubleColumnReader(reader) => first_length(reader),
            ColumnReader::Int32ColumnReader(reader) => first_length(reader),
            ColumnReader::FixedLenByteArrayColumnReader(reader) => first_length(reader),
            _ => unreachable!("the column's type was checked"),
        }
    }

    /// Must pass before [`Self::read`]. It catches nearly every ragged file from the footer alone.
    pub fn check_dim(&self, dim: usize) -> Result<(), Problem> {
        if !self.has_lists && self.elements.len() != dim {
            return Err(Problem::Ragged { row: 0, found: self.elements.len(), dim });
        }
        self.groups.iter().try_for_each(|group| {
            group.ids.iter().try_for_each(|ids| self.column(group, ids, 1).check_size())?;
            let length = if self.has_lists { dim } else { 1 };
            group.vectors.iter().try_for_each(|chunk| self.column(group, chunk, length).check_size())
        })
    }

    fn column<'a>(&'a self, group: &Group, chunk: &'a ColumnChunkMetaData, length: usize) -> Column<'a> {
        Column { origin: &self.origin, chunk, rows: group.rows.clone(), length }
    }

    /// Appends `rows` to `points`. If they are numbered, the first row of the table has the id `first_id`.
    pub fn read(
        &self,
        rows: Range<u64>,
        first_id: u64,
        may_round: bool,
        points: &mut Points,
    ) -> Result<(), Problem> {
        for (group, wanted) in overlapping(&self.groups, |group| &group.rows, rows) {
            let (first, first_row, dim) = (points.len(), group.rows.start + wanted.start, points.dim);
            self.read_ids(group, wanted.clone(), first_id, &mut points.ids)?;
            let read = |at: usize, points: &mut Points| {
                let column = self.column(group, &group.vectors[at], points.dim);
                let mut coordinates = Coordinates::new(points, self.elements[at], may_round, first_row);
                column.read(wanted.clone(), &mut |bytes| coordinates.append(bytes))
            };
            if self.has_lists {
                read(0, points)?;
                continue;
            }
            let mut axis = Points { dim: 1, ids: points.ids[first..].to_vec(), coords: Vec::new() };
            points.coords.resize(points.len() * dim, 0.0);
            for at in 0..dim {
                axis.coords.clear();
                read(at, &mut axis).map_err(null_in_vector)?;
                let rows = points.coords[first * dim..].chunks_exact_mut(dim);
                rows.zip(&axis.coords).for_each(|(row, &value)| row[at] = value);
            }
        }
        Ok(())
    }

    /// Appends the ids of some rows.
    pub fn ids(&self, rows: Range<u64>, first_id: u64, ids: &mut Vec<u64>) -> Result<(), Problem> {
        overlapping(&self.groups, |group| &group.rows, rows)
            .try_for_each(|(group, wanted)| self.read_ids(group, wanted, first_id, ids))
    }

    fn read_ids(
        &self,
        group: &Group,
        wanted: Range<u64>,
        first_id: u64,
        ids: &mut Vec<u64>,
    ) -> Result<(), Problem> {
        let Some(column) = group.ids.as_ref().map(|chunk| self.column(group, chunk, 1)) else {
            ids.extend(wanted.map(|row| first_id.wrapping_add(group.rows.start + row)));
            return Ok(());
        };
        let start = ids.len();
        let widen = |&bytes: &[u8; 4]| match self.id_type.is_signed {
            true => i64::from(i32::from_le_bytes(bytes)) as u64,
            false => u64::from(u32::from_le_bytes(bytes)),
        };
        column.read(wanted, &mut |bytes| {
            match column.chunk.column_type() {
                Physical::INT32 => ids.extend(bytes.as_chunks().0.iter().map(widen)),
                _ => ids.extend(bytes.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes))),
            }
            Ok(())
        })?;
        if self.denies_negative_ids(group) && has_top_bit(&ids[start..]) {
            return Err(Problem::damaged("it has a negative id, though its statistics say not"));
        }
        Ok(())
    }

    /// Whether any id in its column is negative, or if they are unsigned, 2⁶³ or more.
    pub fn has_top_bit(&self) -> Result<bool, Problem> {
        for group in
            self.groups.iter().filter(|group| group.ids.is_some() && !self.denies_negative_ids(group))
        {
            let rows = group.rows.end - group.rows.start;
            for start in (0..rows).step_by(ID_SCAN_ROWS as usize) {
                let mut ids = Vec::new();
                self.read_ids(group, start..rows.min(start + ID_SCAN_ROWS), 0, &mut ids)?;
                if has_top_bit(&ids) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether the ids are signed, and the footer says that none in this group is below zero. Every read checks that.
    fn denies_negative_ids(&self, group: &Group) -> bool {
        let least = match group.ids.as_ref().and_then(ColumnChunkMetaData::statistics) {
            Some(Statistics::Int32(values)) => values.min_opt().map(|&least| least.into()),
            Some(Statistics::Int64(values)) => values.min_opt().copied(),
            _ => None,
        };
        self.id_type.is_signed && least.is_some_and(|least| least >= 0)
    }
}

/// A flat column blames a null on the ids, unless it is told that it is part of the vectors.
fn null_in_vector(problem: Problem) -> Problem {
    match problem {
        Problem::NullId(row) => Problem::NullVector(row),
        other => other,
    }
}

/// The leaves `type` and `values` of the top-level column `name`, if it has the form of Spark ML's vectors.
fn spark_leaves(schema: &SchemaDescriptor, name: &str) -> Option<[usize; 2]> {
    let is_under = |&leaf: &usize| schema.get_column_root(leaf).name() == name;
    let leaves: [usize; 4] = Vec::from_iter((0..schema.num_columns()).filter(is_under)).try_into().ok()?;
    let fields = [("type", 0), ("size", 0), ("indices", 1), ("values", 1)];
    let is_spark = leaves.iter().zip(fields).all(|(&leaf, (field, lists))| {
        let column = schema.column(leaf);
        column.path().parts()[1] == field && column.max_rep_level() == lists
    });
    (is_spark && schema.column(leaves[0]).physical_type() == Physical::INT32)
        .then_some([leaves[0], leaves[3]])
}

/// The file's own spelling of `name`, or `name` if it has none. The rule is that of `kestrel.io.columns.find`:
/// the exact name wins, and else letter case and outer spaces do not count, unless they tell two `asked` names apart.
fn spelling<'a>(
    schema: &'a SchemaDescriptor,
    role: &'static str,
    name: &'a str,
    asked: &[&str],
) -> Result<&'a str, Problem> {
    let mut names = schema.root_schema().get_fields().iter().map(|field| field.name());
    if names.clone().any(|own| own == name) {
        return Ok(name);
    }
    let fold = |text: &str| text.trim_start_matches('\u{feff}').trim().to_lowercase();
    let folded = fold(name);
    if asked.iter().any(|&other| other != name && fold(other) == folded) {
        return Ok(name);
    }
    let mut next = || names.find(|own| fold(own) == folded);
    match (next(), next()) {
        (Some(first), Some(second)) => {
            Err(Problem::Ambiguous { role, name: name.into(), found: format!("{first:?} or {second:?}") })
        }
        (only, _) => Ok(only.unwrap_or(name)),
    }
}

/// The leaf under the top-level column `name`, or `None` if there are several.
fn only_leaf(schema: &SchemaDescriptor, role: &'static str, name: &str) -> Result<Option<usize>, Problem> {
    let mut leaves = (0..schema.num_columns()).filter(|&leaf| schema.get_column_root(leaf).name() == name);
    let Some(leaf) = leaves.next() else {
        let found: Vec<_> =
            schema.root_schema().get_fields().iter().map(|f| format!("{:?}", f.name())).collect();
        return Err(Problem::NoColumn { role, name: name.into(), found: found.join(", ") });
    };
    Ok(leaves.next().is_none().then_some(leaf))
}

/// Whether it is a flat column of strings, bytes, UUIDs or whole decimals. Halves are stored as bytes too.
fn is_key(column: &ColumnDescriptor) -> bool {
    let is_flat = column.path().parts().len() == 1 && column.max_rep_level() == 0;
    if column.converted_type() == ConvertedType::DECIMAL {
        return is_flat && column.type_scale() == 0;
    }
    is_flat
        && matches!(column.physical_type(), Physical::BYTE_ARRAY | Physical::FIXED_LEN_BYTE_ARRAY)
        && matches!(column.logical_type_ref(), None | Some(LogicalType::String | LogicalType::Uuid))
        && matches!(column.converted_type(), ConvertedType::NONE | ConvertedType::UTF8)
}

/// `None` for anything but a flat column of plain integers: decimals and times are stored as integers too.
fn integer_type(column: &ColumnDescriptor) -> Option<IdType> {
    use ConvertedType::{INT_8, INT_16, INT_32, INT_64, NONE, UINT_8, UINT_16, UINT_32, UINT_64};
    let is_flat = column.path().parts().len() == 1 && column.max_rep_level() == 0;
    if !is_flat || !matches!(column.physical_type(), Physical::INT32 | Physical::INT64) {
        return None;
    }
    // The `parquet` crate fills in the older, converted type from the logical one.
    let is_signed = match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Integer(integer)), _) => integer.is_signed,
        (None, NONE | INT_8 | INT_16 | INT_32 | INT_64) => true,
        (None, UINT_8 | UINT_16 | UINT_32 | UINT_64) => false,
        _ => return None,
    };
    let bits = match (column.physical_type(), column.converted_type()) {
        (Physical::INT64, _) => 64,
        (_, INT_8 | UINT_8) => 8,
        (_, INT_16 | UINT_16) => 16,
        _ => 32,
    };
    Some(IdType { is_signed, bits })
}

/// Lists of wider integers are refused: they are far more often tokens or neighbours than vectors.
fn element_of_list(column: &ColumnDescriptor) -> Option<Element> {
    let is_list = column.max_rep_level() == 1 && column.path().parts().len() <= 3;
    // Parquet stores an 8-bit integer in 32 bits.
    let is_byte = matches!(column.converted_type(), ConvertedType::INT_8 | ConvertedType::UINT_8);
    float_type(column).or(is_byte.then_some(Element::I32)).filter(|_| is_list)
}

fn element_of_feature(column: &ColumnDescriptor) -> Option<Element> {
    let integer = integer_type(column).map(|integer| match integer {
        IdType { is_signed: true, bits: 64 } => Element::I64,
        IdType { is_signed: true, .. } => Element::I32,
        IdType { bits: 64, .. } => Element::U64,
        _ => Element::U32,
    });
    // `Column` widens a boolean to 32 bits.
    let flag = (column.physical_type() == Physical::BOOLEAN).then_some(Element::U32);
    let is_flat = column.path().parts().len() == 1 && column.max_rep_level() == 0;
    integer.or(flag).or(float_type(column)).filter(|_| is_flat)
}

fn float_type(column: &ColumnDescriptor) -> Option<Element> {
    match (column.physical_type(), column.logical_type_ref()) {
        (Physical::FLOAT, _) => Some(Element::F32),
        (Physical::DOUBLE, _) => Some(Element::F64),
        (Physical::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::Float16)) => Some(Element::F16),
        _ => None,
    }
}
