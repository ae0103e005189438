//! Whole points on their way to their home region, and what all mail has in common.

use arrow_array::RecordBatch;
use kestrel_codec::{pack, unpack};
use kestrel_search::Points;
use kestrel_task::columns::{F32, U8, U64, batch, batch_items, column, joined, list, malformed};
use kestrel_task::{Result, Section};
use rayon::prelude::*;

/// Some points of a shard, and the leaders of the piles among them. Unless they are `packed`, they take
/// a fifth more bytes and next to no time.
pub fn write_points(points: &Points, rows: &[u32], leaders: &[u64], packed: bool) -> Vec<RecordBatch> {
    let step = batch_items(16 + 5 * points.dim);
    let write = |(at, rows): (usize, &[u32])| {
        let ids = list::<U64>(rows.iter().map(|&row| points.ids[row as usize]).collect());
        let leaders = list::<U64>(leaders.chunks(step).nth(at).unwrap_or_default().to_vec());
        let vectors = match packed {
            true => {
                ("packed", list::<U8>(pack(points.dim, rows.iter().map(|&row| points.vector(row as usize)))))
            }
            false => ("coords", list::<F32>(points.select(rows).coords)),
        };
        batch([("ids", ids), vectors, ("leaders", leaders)])
    };
    rows.par_chunks(step).enumerate().map(write).collect()
}

pub fn read_points(dim: usize, sections: &[Section]) -> Result<Points> {
    let mut points = Points { dim, ids: joined::<U64>(sections, "ids")?, coords: Vec::new() };
    points.coords = vec![0.0; points.len() * dim];
    let (mut rest, mut pieces) = (&mut points.coords[..], Vec::with_capacity(sections.len()));
    for section in sections {
        pieces.extend(rest.split_off_mut(..column::<U64>(&section.batch, "ids")?.len() * dim));
    }
    pieces.into_par_iter().zip(sections).try_for_each(|(coords, Section { batch, .. })| {
        let read = match column::<U8>(batch, "packed") {
            Ok(packed) => unpack(packed, dim, coords),
            Err(_) => Some(column::<F32>(batch, "coords")?)
                .filter(|plain| plain.len() == coords.len())
                .map(|plain| coords.copy_from_slice(plain)),
        };
        read.ok_or_else(|| malformed("points"))
    })?;
    Ok(points)
}

/// Each pile's leader, with the shard that it came from.
pub fn read_leaders(sections: &[Section]) -> Result<Vec<(u32, u64)>> {
    let mut leaders = Vec::new();
    for section in sections {
        leaders.extend(column::<U64>(&section.batch, "leaders")?.iter().map(|&id| (section.from, id)));
    }
    Ok(leaders)
}

/// Files batches under the key of their destination.
pub fn address(key: u32, batches: Vec<RecordBatch>) -> Vec<(u32, RecordBatch)> {
    batches.into_iter().map(|batch| (key, batch)).collect()
}
