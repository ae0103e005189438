//! A matrix with a row for each point: an array that the caller holds, a .npy file, or a file in one of the formats of
//! the benchmarks of approximate search.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_search::Points;
use npyz::{DType, NpyFile, Order};
use parquet::file::reader::Length;

use super::blocks::Reader;
use super::values::{Coordinates, Element};
use super::{DIM_MAX, InputFile};
use crate::{IdType, Problem};

/// Small enough to be checked while it is still in the cache.
const BLOCK_BYTES: usize = 256 << 10;
/// The same for a column-major file. Each column is a read of its own, which costs at least one hashed block.
const COLUMNS_BYTES: usize = 4 << 20;

pub(super) struct Array {
    pub rows: u64,
    pub dim: usize,
    pub id_type: IdType,
    element: Element,
    storage: Storage,
}

enum Storage {
    Dense {
        source: Arc<InputFile>,
        offset: u64,
        is_big_endian: bool,
        order: Order,
    },
    /// Each row begins with its length, in [`LENGTH_BYTES`].
    Prefixed(Arc<InputFile>),
    Memory {
        values: Bytes,
        ids: Option<Vec<u64>>,
    },
}

const LENGTH_BYTES: usize = 4;

/// The formats that only an extension tells apart. A `vecs` file has its dimension before each row, and
/// a `bin` file begins with its numbers of rows and of dimensions, all as little-endian uint32.
/// cuVS may write those two as uint64, which a second word of zero shows.
const RAW_FORMATS: [(&str, Element); 6] = [
    ("fvecs", Element::F32),
    ("bvecs", Element::U8),
    ("fbin", Element::F32),
    ("f16bin", Element::F16),
    ("u8bin", Element::U8),
    ("i8bin", Element::I8),
];

/// The type of the numbers in a file with this lower-case extension, if it is a raw format's.
pub(super) fn raw_element(extension: &str) -> Option<Element> {
    RAW_FORMATS.iter().find(|format| format.0 == extension).map(|format| format.1)
}

fn checked_dim(dim: u64) -> Result<usize, Problem> {
    if (1..=DIM_MAX as u64).contains(&dim) { Ok(dim as usize) } else { Err(Problem::Dimension(dim)) }
}

fn check_rows(rows: u64, bytes: u64, row_bytes: usize) -> Result<(), Problem> {
    match bytes / row_bytes as u64 {
        present if present == rows => Ok(()),
        present => Err(Problem::damaged(format!("it should have {rows} rows, and has {present}"))),
    }
}

impl Array {
    pub fn in_memory(
        dim: usize,
        element: Element,
        values: Bytes,
        ids: Option<(Vec<u64>, IdType)>,
    ) -> Result<Self, Problem> {
        let rows = values.len() / (checked_dim(dim as u64)? * element.bytes());
        let (ids, id_type) = ids.map_or((None, IdType::UINT64), |(ids, id_type)| (Some(ids), id_type));
        assert!(ids.as_ref().is_none_or(|ids| ids.len() == rows), "one id for each row");
        Ok(Self { rows: rows as u64, dim, id_type, element, storage: Storage::Memory { values, ids } })
    }

    /// The values and any ids, if this is a float64 matrix that the caller holds.
    pub fn float64_in_memory(&self) -> Option<(&Bytes, Option<&[u64]>)> {
        match &self.storage {
            Storage::Memory { values, ids } if self.element == Element::F64 => Some((values, ids.as_deref())),
            _ => None,
        }
    }

    /// The values, if this is an aligned float32 matrix that the caller holds.
    pub fn float32_in_memory(&self) -> Option<&[f32]> {
        match &self.storage {
            Storage::Memory { values, .. } if self.element == Element::F32 => {
                bytemuck::try_cast_slice(values).ok()
            }
            _ => None,
        }
    }

    pub fn open_npy(source: &Arc<InputFile>) -> Result<Self, Problem> {
        let mut reader = source.open()?;
        let header =
            NpyFile::new(&mut reader).map_err(|_| Problem::damaged("its header cannot be parsed"))?;
        let name = match header.dtype() {
            DType::Plain(name) => name.to_string(),
            _ => "records".into(),
        };
        let element = match &name[1..] {
            "i1" => Element::I8,
            "u1" => Element::U8,
            "f2" => Element::F16,
            "f4" => Element::F32,
            "f8" => Element::F64,
            // NumPy has no bfloat16 of its own, and saves one as two opaque bytes.
            "V2" => {
                return Err(Problem::ArrayType(
                    "pairs of bytes, perhaps bfloat16, which .npy cannot name".into(),
                ));
            }
            _ => return Err(Problem::ArrayType(format!("an array of {name}"))),
        };
        let (&[rows, dim], order) = (header.shape(), header.order()) else {
            return Err(Problem::ArrayType(format!("an array of shape {:?}", header.shape())));
        };
        let (dim, offset) = (checked_dim(dim)?, reader.position);
        check_rows(rows, reader.len() - offset, dim * element.bytes())?;
        let storage =
            Storage::Dense { source: source.clone(), offset, is_big_endian: name.starts_with('>'), order };
        Ok(Self { rows, dim, id_type: IdType::UINT64, element, storage })
    }

    /// Opens a file of one of the [`RAW_FORMATS`].
    pub fn open_raw(source: &Arc<InputFile>, element: Element, is_prefixed: bool) -> Result<Self, Problem> {
        let mut file = source.open()?;
        let (size, mut word) = (file.len(), [0; LENGTH_BYTES]);
        let mut next = || file.read_exact(&mut word).map(|()| u64::from(u32::from_le_bytes(word)));
        let (rows, dim, storage) = if is_prefixed {
            let dim = checked_dim(next()?)?;
            let row_bytes = LENGTH_BYTES + dim * element.bytes();
            let rows = size.div_ceil(row_bytes as u64);
            check_rows(rows, size, row_bytes)?;
            (rows, dim, Storage::Prefixed(source.clone()))
        } else {
            let (rows, dim, words) = match (next()?, next()?) {
                (rows, 0) if size >= 4 * LENGTH_BYTES as u64 => (rows, next()? | next()? << 32, 4),
                (rows, dim) => (rows, dim, 2),
            };
            let (dim, offset) = (checked_dim(dim)?, words * LENGTH_BYTES as u64);
            check_rows(rows, size - offset, dim * element.bytes())?;
            (
                rows,
                dim,
                Storage::Dense { source: source.clone(), offset, is_big_endian: false, order: Order::C },
            )
        };
        Ok(Self { rows, dim, id_type: IdType::UINT64, element, storage })
    }

    /// Appends the ids of `rows`. Unless there are ids, row 0 has `first_id`.
    pub fn read_ids(&self, rows: Range<u64>, first_id: u64, out: &mut Vec<u64>) {
        match &self.storage {
            Storage::Memory { ids: Some(ids), .. } => {
                out.extend(&ids[rows.start as usize..rows.end as usize])
            }
            _ => out.extend(rows.map(|row| first_id.wrapping_add(row))),
        }
    }

    /// The ids that it was given, unless its rows are numbered.
    pub fn own_ids(&self) -> Option<&[u64]> {
        match &self.storage {
            Storage::Memory { ids, .. } => ids.as_deref(),
            _ => None,
        }
    }

    /// Appends `rows` to `points`. Unless there are ids, row 0 has `first_id`.
    pub fn read(
        &self,
        rows: Range<u64>,
        first_id: u64,
        may_round: bool,
        points: &mut Points,
    ) -> Result<(), Problem> {
        let places = rows.start as usize..rows.end as usize;
        self.read_ids(rows.clone(), first_id, &mut points.ids);
        let (width, row_bytes) = (self.element.bytes(), self.dim * self.element.bytes());
        let dim = self.dim;
        let mut coordinates = Coordinates::new(points, self.element, may_round, rows.start);
        match &self.storage {
            Storage::Memory { values, .. } => values[places.start * row_bytes..places.end * row_bytes]
                .chunks(BLOCK_BYTES)
                .try_for_each(|block| coordinates.append(block)),
            Storage::Prefixed(source) => {
                let (file, mut block, stride) = (source.open()?, Vec::new(), LENGTH_BYTES + row_bytes);
                for start in places.clone().step_by(BLOCK_BYTES / stride) {
                    block.resize((BLOCK_BYTES / stride).min(places.end - start) * stride, 0);
                    file.read_exact_at(&mut block, (start * stride) as u64)?;
                    for (row, bytes) in (start as u64..).zip(block.chunks_exact(stride)) {
                        let (length, values) = bytes.split_first_chunk().expect("a row has a length");
                        match u32::from_le_bytes(*length) {
                            found if found as usize == dim => coordinates.append(values)?,
                            found => return Err(Problem::Ragged { row, found: found as usize, dim }),
                        }
                    }
                }
                Ok(())
            }
            Storage::Dense { source, offset, is_big_endian, order } => {
                let (file, mut block) = (source.open()?, Vec::new());
                let step = if *order == Order::C { BLOCK_BYTES } else { COLUMNS_BYTES } / row_bytes;
                for start in places.clone().step_by(step) {
                    block.resize(step.min(places.end - start) * row_bytes, 0);
                    match order {
                        Order::C => file.read_exact_at(&mut block, offset + (start * row_bytes) as u64)?,
                        Order::Fortran => {
                            self.read_columns(&file, offset + (start * width) as u64, &mut block)?
                        }
                    }
                    if *is_big_endian {
                        block.chunks_exact_mut(width).for_each(<[u8]>::reverse);
                    }
                    coordinates.append(&block)?;
                }
                Ok(())
            }
        }
    }

    /// Fills `block` with rows of a column-major file, the first of which begins at `offset`.
    fn read_columns(&self, file: &Reader, offset: u64, block: &mut [u8]) -> std::io::Result<()> {
        let width = self.element.bytes();
        let mut values = vec![0; block.len() / self.dim];
        for column in 0..self.dim {
            file.read_exact_at(&mut values, offset + (column * width) as u64 * self.rows)?;
            for (row, value) in block.chunks_exact_mut(self.dim * width).zip(values.chunks_exact(width)) {
                row[column * width..][..width].copy_from_slice(value);
            }
        }
        Ok(())
    }
}
