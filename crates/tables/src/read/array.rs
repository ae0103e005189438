//! A matrix with a row for each point: a .npy file, or an array that the caller holds.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kestrel_search::Points;
use npyz::{DType, NpyFile, Order};

use super::DIM_MAX;
use super::values::{Coordinates, Float};
use crate::{IdType, Problem};

/// Small enough to be checked while it is still in the cache.
const BLOCK_BYTES: usize = 256 << 10;

pub(super) struct Array {
    pub rows: u64,
    pub dim: usize,
    pub id_type: IdType,
    float: Float,
    storage: Storage,
}

enum Storage {
    Npy { path: PathBuf, offset: u64, is_big_endian: bool, order: Order },
    Memory { values: Vec<u8>, ids: Option<Vec<u64>> },
}

fn checked_dim(dim: u64) -> Result<usize, Problem> {
    if (1..=DIM_MAX as u64).contains(&dim) { Ok(dim as usize) } else { Err(Problem::Dimension(dim)) }
}

impl Array {
    pub fn in_memory(
        dim: usize,
        float: Float,
        values: Vec<u8>,
        ids: Option<(Vec<u64>, IdType)>,
    ) -> Result<Self, Problem> {
        let rows = values.len() / (checked_dim(dim as u64)? * float.bytes());
        let (ids, id_type) = ids.map_or((None, IdType::UINT64), |(ids, id_type)| (Some(ids), id_type));
        assert!(ids.as_ref().is_none_or(|ids| ids.len() == rows), "one id for each row");
        Ok(Self { rows: rows as u64, dim, id_type, float, storage: Storage::Memory { values, ids } })
    }

    pub fn open_npy(path: &Path) -> Result<Self, Problem> {
        let mut reader = BufReader::new(File::open(path)?);
        let header =
            NpyFile::new(&mut reader).map_err(|_| Problem::damaged("its header cannot be parsed"))?;
        let name = match header.dtype() {
            DType::Plain(name) => name.to_string(),
            _ => "records".into(),
        };
        let float = match &name[1..] {
            "f4" => Float::F32,
            "f8" => Float::F64,
            _ => return Err(Problem::ArrayType(format!("an array of {name}"))),
        };
        let (&[rows, dim], order) = (header.shape(), header.order()) else {
            return Err(Problem::ArrayType(format!("an array of shape {:?}", header.shape())));
        };
        let (dim, offset) = (checked_dim(dim)?, reader.stream_position()?);
        let rows_present = (reader.get_ref().metadata()?.len() - offset) / (dim * float.bytes()) as u64;
        if rows_present != rows {
            return Err(Problem::damaged(format!("it should have {rows} rows, and has {rows_present}")));
        }
        let storage = Storage::Npy { path: path.into(), offset, is_big_endian: name.starts_with('>'), order };
        Ok(Self { rows, dim, id_type: IdType::UINT64, float, storage })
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
        match &self.storage {
            Storage::Memory { ids: Some(ids), .. } => points.ids.extend(&ids[places.clone()]),
            _ => points.ids.extend(rows.clone().map(|row| first_id.wrapping_add(row))),
        }
        let (width, row_bytes) = (self.float.bytes(), self.dim * self.float.bytes());
        let mut coordinates = Coordinates::new(points, self.float, may_round, rows.start);
        match &self.storage {
            Storage::Memory { values, .. } => values[places.start * row_bytes..places.end * row_bytes]
                .chunks(BLOCK_BYTES)
                .try_for_each(|block| coordinates.append(block)),
            Storage::Npy { path, offset, is_big_endian, order } => {
                let (file, mut block) = (File::open(path)?, Vec::new());
                for start in places.clone().step_by(BLOCK_BYTES / row_bytes) {
                    block.resize((BLOCK_BYTES / row_bytes).min(places.end - start) * row_bytes, 0);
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
    fn read_columns(&self, file: &File, offset: u64, block: &mut [u8]) -> std::io::Result<()> {
        let width = self.float.bytes();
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
