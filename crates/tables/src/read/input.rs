//! All the files of an input, as one sequence of rows.

mod float64;

use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kestrel_search::Points;
use kestrel_task::Metric;
use rayon::prelude::*;

use super::array::{Array, raw_element};
use super::digest::digest_of;
use super::id_set::{IDS_IN_MEMORY_MAX, IdSet};
use super::pin::Pin;
use super::table::{IdSource, Origin, Table};
use super::values::normalise;
use super::{Element, InputFile, InputOptions, overlapping};
use crate::error::distrusting;
use crate::id_type::has_top_bit;
use crate::{IdType, Problem, TableError};
use float64::Float64Values;

/// 512k rows of 24 dimensions.
const SHARD_BYTES_MAX: usize = (8 + 4 * 24) << 19;
/// A thread reads so many values of a matrix in memory at a time, which stay in its cache.
const MEMORY_PIECE_VALUES: usize = 1 << 16;

/// Files or an array, as one sequence of rows.
/// Opening checks what headers and footers can show. Each read checks the rows that it returns, and that
/// their file is still the one that was opened.
pub struct Input {
    /// Those that have rows.
    parts: Vec<Part>,
    dim: usize,
    options: InputOptions,
    /// Every file, with rows or without.
    pins: Vec<Pin>,
    /// The whole matrix, if the input is [unrounded](Self::unrounded).
    float64: Option<Float64Values>,
    has_negative_ids: bool,
}

struct Part {
    name: String,
    /// Numbered across the whole input.
    rows: Range<u64>,
    source: Source,
    /// `None` for rows in memory.
    pin: Option<Pin>,
}

enum Source {
    Table(Table),
    Array(Array),
}

impl Source {
    fn open(file: &Arc<InputFile>, options: &InputOptions) -> Result<Self, Problem> {
        let mut magic = Vec::new();
        file.open()?.take(6).read_to_end(&mut magic)?;
        let extension = extension(&file.path);
        if let Some(element) = raw_element(&extension) {
            return Ok(Self::Array(Array::open_raw(file, element, extension.ends_with("vecs"))?));
        }
        Ok(match (&magic[..], &extension[..]) {
            (b"\x93NUMPY", _) => Self::Array(Array::open_npy(file)?),
            ([b'P', b'A', b'R', b'1', ..], _) => {
                Self::Table(Table::open(Origin::File(file.clone()), options)?)
            }
            ([0x89, b'H', b'D', b'F', ..], _) => return Err(Problem::Format("an HDF5 file")),
            ([b'P', b'K', 3, 4, ..], _) => return Err(Problem::Format("a zip archive, such as .npz or .pt")),
            ([0x1f, 0x8b, ..], _) => return Err(Problem::Format("compressed with gzip")),
            (b"ARROW1", _) => {
                return Err(Problem::Format("an Arrow file that is not named .arrow or .feather"));
            }
            (_, "txt" | "json" | "jsonl") => return Err(Problem::Format("a text file")),
            (_, "ivecs" | "ibin") => return Err(Problem::Format("a file of neighbours' numbers")),
            (_, "safetensors") => return Err(Problem::Format("a safetensors file")),
            (_, other) if other.ends_with("bin") || other.ends_with("vecs") => {
                return Err(Problem::UnknownMatrix);
            }
            _ => Self::Table(Table::open(Origin::File(file.clone()), options)?),
        })
    }

    fn rows(&self) -> u64 {
        match self {
            Self::Table(table) => table.rows(),
            Self::Array(array) => array.rows,
        }
    }

    fn id_source(&self) -> Option<IdSource> {
        match self {
            Self::Table(table) => Some(table.id_source),
            Self::Array(_) => None,
        }
    }

    fn id_type(&self) -> IdType {
        match self {
            Self::Table(table) => table.id_type,
            Self::Array(array) => array.id_type,
        }
    }

    fn first_dim(&self) -> Result<usize, Problem> {
        match self {
            Self::Table(table) => table.first_dim(),
            Self::Array(array) => Ok(array.dim),
        }
    }

    fn check_dim(&self, dim: usize) -> Result<(), Problem> {
        match self {
            Self::Table(table) => table.check_dim(dim),
            Self::Array(array) if array.dim == dim => Ok(()),
            Self::Array(array) => Err(Problem::Ragged { row: 0, found: array.dim, dim }),
        }
    }
}

impl Input {
    /// Opens these files, in this order. The Python package decides which files a folder or a glob stands for.
    pub fn open(paths: &[PathBuf], options: &InputOptions) -> Result<Self, TableError> {
        Self::open_hashed(paths.iter().map(|path| InputFile::new(path.clone(), None)).collect(), options)
    }

    /// The same for files that may come with the hashes of their blocks.
    pub fn open_hashed(files: Vec<InputFile>, options: &InputOptions) -> Result<Self, TableError> {
        let pins = Pin::all(files)?;
        if options.wait_for_clock_tick {
            Pin::wait_for_clock_tick(&pins);
        }
        let open = |pin: &Pin| {
            let (name, source) = (pin.file.path.display(), distrusting(|| Source::open(&pin.file, options)));
            pin.check()?;
            Ok((name.to_string(), source.map_err(|problem| problem.in_file(name))?, Some(pin.clone())))
        };
        let sources = pins.iter().map(open).collect::<Result<_, TableError>>()?;
        let name = pins.first().map_or("the input".into(), |pin| pin.file.path.display().to_string());
        Ok(Self { pins, ..Self::new(&name, sources, options)? })
    }

    /// `values` is a row-major matrix of little-endian numbers. Without `ids`, its rows are numbered.
    pub fn from_memory(
        dim: usize,
        element: Element,
        values: Bytes,
        ids: Option<(Vec<u64>, IdType)>,
        options: &InputOptions,
    ) -> Result<Self, TableError> {
        let name = "the input";
        let array = Array::in_memory(dim, element, values, ids).map_err(|problem| problem.in_file(name))?;
        Self::new(name, vec![(name.into(), Source::Array(array), None)], options)
    }

    fn new(
        name: &str,
        sources: Vec<(String, Source, Option<Pin>)>,
        options: &InputOptions,
    ) -> Result<Self, TableError> {
        let mut parts: Vec<Part> = Vec::new();
        for (name, source, pin) in sources.into_iter().filter(|(_, source, _)| source.rows() > 0) {
            let start = parts.last().map_or(0, |part| part.rows.end);
            parts.push(Part { name, rows: start..start + source.rows(), source, pin });
        }
        let dim = parts.first().ok_or_else(|| Problem::NoRows.in_file(name))?.parse(Source::first_dim)?;
        parts.iter().try_for_each(|part| part.parse(|source| source.check_dim(dim)))?;
        let mut tables = parts.iter().filter_map(|part| Some((part, part.source.id_source()?)));
        if let Some((first, source)) = tables.next()
            && let Some((other, _)) = tables.find(|(_, other)| *other != source)
        {
            let problem = Problem::OtherIds { column: options.id_column.clone(), other: first.name.clone() };
            return Err(problem.in_file(&other.name));
        }
        let negative = first_with_top_bit(&parts, true, options.first_id)?;
        if let Some(negative) = negative
            && let Some(huge) = first_with_top_bit(&parts, false, options.first_id)?
        {
            return Err(huge.blamed(Problem::MixedSigns(negative.name.clone())));
        }
        let has_negative_ids = negative.is_some();
        Ok(Self { parts, dim, options: options.clone(), pins: Vec::new(), float64: None, has_negative_ids })
    }

    /// Fails if any file's size or times show that it has been written, replaced or removed since it was opened.
    pub fn check_unchanged(&self) -> Result<(), TableError> {
        self.pins.iter().try_for_each(Pin::check)
    }

    /// The same for one of [`Self::files`], by its position. It is for a caller that has read the file itself.
    pub fn check_file_unchanged(&self, file: usize) -> Result<(), TableError> {
        self.parts[file].pin.iter().try_for_each(Pin::check)
    }

    /// Where the ids of the input's tables come from. `None` if it has only arrays.
    pub fn id_source(&self) -> Option<IdSource> {
        self.parts.iter().find_map(|part| part.source.id_source())
    }

    /// The name of each file that has rows, with the id of its first row if its rows are numbered.
    pub fn files(&self) -> impl Iterator<Item = (&str, u64)> {
        self.parts.iter().map(|part| (&part.name[..], self.options.first_id.wrapping_add(part.rows.start)))
    }

    /// The coordinates in every vector.
    pub fn dim(&self) -> usize {
        self.dim
    }

    /// The metric for which the rows are read.
    pub fn metric(&self) -> Metric {
        self.options.metric
    }

    /// The type that the ids came in, or one that holds them all if the files differ.
    pub fn id_type(&self) -> IdType {
        let types = self.parts.iter().map(|part| part.source.id_type());
        let common = types.reduce(IdType::common).expect("an input has rows");
        IdType { is_signed: common.is_signed || self.has_negative_ids, ..common }
    }

    /// Whether any id is below zero. Reads give such an id as its two's complement.
    pub fn has_negative_ids(&self) -> bool {
        self.has_negative_ids
    }

    /// Whether any id is 2⁶³ or more, so that no signed type holds it. This may read every id.
    pub fn has_huge_ids(&self) -> Result<bool, TableError> {
        Ok(first_with_top_bit(&self.parts, false, self.options.first_id)?.is_some())
    }

    /// The number of rows in all files. At least one.
    pub fn rows(&self) -> u64 {
        self.parts.last().map_or(0, |part| part.rows.end)
    }

    /// The most rows that a shard should have. Below 24 dimensions, what a task keeps for each row
    /// outweighs the row itself.
    pub fn shard_rows_max(&self) -> u64 {
        (SHARD_BYTES_MAX / (8 + 4 * self.dim.max(24))) as u64
    }

    /// Cuts the rows into `count` ranges of nearly one size.
    pub fn cut(&self, count: u64) -> Vec<Range<u64>> {
        let edge = |index| (u128::from(self.rows()) * u128::from(index) / u128::from(count)) as u64;
        (0..count).map(|index| edge(index)..edge(index + 1)).collect()
    }

    /// The points in `rows`, checked, and made unit vectors if the metric is cosine.
    pub fn read(&self, rows: Range<u64>) -> Result<Points, TableError> {
        assert!(rows.start <= rows.end && rows.end <= self.rows(), "rows {rows:?} of {}", self.rows());
        if let Some(values) = self.float64.as_ref().filter(|_| self.metric() == Metric::Cosine) {
            return self.read_directions(values, rows);
        }
        let mut points = Points::with_capacity(self.dim, (rows.end - rows.start) as usize);
        let InputOptions { round_float64, first_id, metric, .. } = self.options;
        for (part, wanted) in overlapping(&self.parts, |part| &part.rows, rows) {
            let (first, first_row) = (points.len(), wanted.start);
            let first_id = first_id.wrapping_add(part.rows.start);
            part.parse(|source| match source {
                Source::Table(table) => table.read(wanted, first_id, round_float64, &mut points),
                Source::Array(array) => array.read(wanted, first_id, round_float64, &mut points),
            })?;
            if metric == Metric::Cosine {
                let keeps_units = matches!(&part.source, Source::Table(table) if table.has_unit_vectors);
                part.parse(|_| normalise(&mut points, first, first_row, keeps_units))?;
            }
        }
        Ok(points)
    }

    /// As [`Self::read`], in pieces on the current rayon pool. An error is still that of the first bad row.
    pub fn read_in_parallel(&self, rows: Range<u64>) -> Result<Points, TableError> {
        let (dim, count) = (self.dim, (rows.end - rows.start) as usize);
        // A file is read in larger pieces, since each must find its place in a page.
        let piece_rows = if self.pins.is_empty() {
            MEMORY_PIECE_VALUES.div_ceil(dim)
        } else {
            self.shard_rows_max() as usize / 8
        };
        if count <= piece_rows {
            return self.read(rows);
        }
        let mut points = Points { dim, ids: vec![0; count], coords: vec![0.0; count * dim] };
        let pieces =
            points.ids.par_chunks_mut(piece_rows).zip(points.coords.par_chunks_mut(piece_rows * dim));
        let failure = pieces.enumerate().find_map_first(|(number, (ids, coords))| {
            let start = rows.start + (number * piece_rows) as u64;
            let piece = self.read(start..start + ids.len() as u64);
            piece.map(|piece| (ids.copy_from_slice(&piece.ids), coords.copy_from_slice(&piece.coords))).err()
        });
        failure.map_or(Ok(points), Err)
    }

    /// The coordinates that [`Self::read`] would give, if that needs no copy. They have not been checked, and may not be finite.
    pub fn unchecked_coords(&self) -> Option<&[f32]> {
        let Source::Array(array) = &self.parts[0].source else { return None };
        array.float32_in_memory().filter(|_| self.metric() == Metric::Euclidean)
    }

    /// The ids of some rows, without reading any vector.
    pub fn ids(&self, rows: Range<u64>) -> Result<Vec<u64>, TableError> {
        let mut ids = Vec::with_capacity((rows.end - rows.start) as usize);
        for (part, wanted) in overlapping(&self.parts, |part| &part.rows, rows) {
            let first_id = self.options.first_id.wrapping_add(part.rows.start);
            match &part.source {
                Source::Table(table) => part.parse(|_| table.ids(wanted, first_id, &mut ids))?,
                Source::Array(array) => array.read_ids(wanted, first_id, &mut ids),
            }
        }
        Ok(ids)
    }

    /// Reads every row and looks for a repeated id, which takes 8 bytes for each: of memory up to a
    /// bound, and beyond it of the temporary folder.
    /// Returns a digest of the rows that ignores their order, or `None` if `cancelled` came true.
    pub fn validate(&self, cancelled: &(dyn Fn() -> bool + Sync)) -> Result<Option<u128>, TableError> {
        let pieces = self.cut(self.rows().div_ceil(self.shard_rows_max() / 8));
        let no_room = |error| Problem::NoRoomForIds(error).in_file(std::env::temp_dir().display());
        let (digest, ids) = (Mutex::new(0u128), IdSet::new(self.rows(), IDS_IN_MEMORY_MAX).map_err(no_room)?);
        let failure = pieces.par_iter().filter(|_| !cancelled()).find_map_first(|rows| {
            let points = match self.read(rows.clone()) {
                Ok(points) => points,
                Err(error) => return Some(error),
            };
            let sum = digest_of(&points);
            let failure = ids.add(&points.ids).err().map(no_room);
            let mut digest = digest.lock().unwrap();
            *digest = digest.wrapping_add(sum);
            failure
        });
        failure.map_or(Ok(()), Err)?;
        if cancelled() {
            return Ok(None);
        }
        match ids.find_repeat().map_err(no_room)? {
            Some(id) => Err(self.repeated_id(id, &pieces)),
            None => Ok(Some(digest.into_inner().unwrap())),
        }
    }

    /// Words the error for an id that appears twice within `ranges`, which ascend and do not overlap.
    pub fn repeated_id(&self, id: u64, ranges: &[Range<u64>]) -> TableError {
        let mut places = Vec::new();
        for rows in ranges {
            let ids = match self.ids(rows.clone()) {
                Ok(ids) => ids,
                Err(error) => return error,
            };
            for (row, _) in rows.clone().zip(ids).filter(|&(_, other)| other == id).take(2) {
                let part = &self.parts[self.parts.partition_point(|part| part.rows.end <= row)];
                places.push((&part.name, row - part.rows.start));
            }
            if let [(first_file, first_row), (file, row), ..] = places[..] {
                return Problem::RepeatedId { row, id: id.into(), first_row, first_file: first_file.clone() }
                    .with_id_type(self.id_type())
                    .in_file(file);
            }
        }
        Problem::damaged("it changed while it was read").in_file("the input")
    }
}

impl Part {
    fn parse<T>(&self, parse: impl FnOnce(&Source) -> Result<T, Problem>) -> Result<T, TableError> {
        let parsed = distrusting(|| parse(&self.source));
        self.pin.iter().try_for_each(Pin::check)?;
        parsed.map_err(|problem| self.blamed(problem))
    }

    fn blamed(&self, problem: Problem) -> TableError {
        problem.with_id_type(self.source.id_type()).in_file(&self.name)
    }
}

/// The first part with a negative id, or without `is_signed`, with one of 2⁶³ or more.
fn first_with_top_bit(parts: &[Part], is_signed: bool, first_id: u64) -> Result<Option<&Part>, TableError> {
    for part in parts.iter().filter(|part| part.source.id_type().is_signed == is_signed) {
        let last_number = [first_id.saturating_add(part.rows.end - 1)];
        let is_found = match &part.source {
            Source::Table(table) if table.id_source == IdSource::Column => {
                part.parse(|_| table.has_top_bit())?
            }
            Source::Table(_) => has_top_bit(&last_number),
            Source::Array(array) => has_top_bit(array.own_ids().unwrap_or(&last_number)),
        };
        if is_found {
            return Ok(Some(part));
        }
    }
    Ok(None)
}

fn extension(path: &Path) -> String {
    path.extension().unwrap_or_default().to_string_lossy().to_ascii_lowercase()
}
