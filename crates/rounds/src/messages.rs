//! What tasks send each other about points. All of it counts as replication.

use arrow_array::RecordBatch;
use kestrel_codec::{Sketches, pack, read_sketches, sketch, unpack};
use kestrel_search::Points;
use kestrel_task::{Result, Section};
use rayon::prelude::*;

use kestrel_task::columns::{F32, F64, U8, U64, batch, batch_items, column, list, malformed};

/// How the vectors of a message are stored. Readers tell the two apart by the column's name.
#[derive(Clone, Copy)]
pub enum Form {
    Packed,
    /// Quicker, for points that never leave their process.
    Plain,
}

/// Whole points, and some numbers about them whose meaning depends on the kind of file.
/// There is always at least one batch, so that notes can travel without points.
pub fn write_points(points: &Points, rows: &[u32], notes: &[u64], form: Form) -> Vec<RecordBatch> {
    let (row_count, note_count) = (batch_items(8 + 5 * points.dim), batch_items(8));
    let batches = rows.len().div_ceil(row_count).max(notes.len().div_ceil(note_count)).max(1);
    (0..batches)
        .into_par_iter()
        .map(|at| {
            let rows = rows.chunks(row_count).nth(at).unwrap_or_default();
            let ids: Vec<u64> = rows.iter().map(|&row| points.ids[row as usize]).collect();
            let vectors = rows.iter().map(|&row| points.vector(row as usize));
            let vectors = match form {
                Form::Packed => ("vectors", list::<U8>(pack(points.dim, vectors))),
                Form::Plain => ("coords", list::<F32>(vectors.collect::<Vec<_>>().concat())),
            };
            let notes = notes.chunks(note_count).nth(at).unwrap_or_default().to_vec();
            batch([("ids", list::<U64>(ids)), vectors, ("notes", list::<U64>(notes))])
        })
        .collect()
}

pub fn read_points(dim: usize, sections: &[Section]) -> Result<Points> {
    let ids =
        sections.iter().map(|section| column::<U64>(&section.batch, "ids")).collect::<Result<Vec<_>>>()?;
    let mut points = Points { dim, ids: ids.concat(), coords: Vec::new() };
    points.coords = vec![0.0; points.len() * dim];
    let mut rest = &mut points.coords[..];
    let pieces: Vec<_> = ids.iter().filter_map(|ids| rest.split_off_mut(..ids.len() * dim)).collect();
    pieces.into_par_iter().zip(sections).try_for_each(|(coords, section)| {
        let filled = match column::<F32>(&section.batch, "coords") {
            Ok(plain) => (plain.len() == coords.len()).then(|| coords.copy_from_slice(plain)),
            Err(_) => unpack(column::<U8>(&section.batch, "vectors")?, dim, coords),
        };
        filled.ok_or_else(|| malformed("points"))
    })?;
    Ok(points)
}

/// Each note, with the index of the task that wrote it.
pub fn read_notes(sections: &[Section]) -> Result<Vec<(u32, u64)>> {
    let mut notes = Vec::new();
    for section in sections {
        notes.extend(column::<U64>(&section.batch, "notes")?.iter().map(|&note| (section.from, note)));
    }
    Ok(notes)
}

/// `(vector, radius)` pairs, roughly. The receiver knows them by their order alone.
pub fn write_sketches(dim: usize, points: &[(&[f32], f64)]) -> Vec<RecordBatch> {
    points
        .par_chunks(batch_items(16 * dim))
        .map(|points| {
            let count = list::<U64>(vec![points.len() as u64]);
            batch([("count", count), ("sketches", list::<U8>(sketch(dim, points)))])
        })
        .collect()
}

pub fn read_sketch_batch(dim: usize, batch: &RecordBatch) -> Result<Sketches> {
    let mut sketches = Sketches::default();
    let bytes = column::<U8>(batch, "sketches")?;
    let count = column::<U64>(batch, "count")?.first();
    count
        .and_then(|&count| read_sketches(bytes, dim, count as usize, &mut sketches))
        .ok_or_else(|| malformed("sketches"))?;
    Ok(sketches)
}

/// `(vector, squared radius)` pairs, exactly.
pub fn write_queries(dim: usize, points: &[(&[f32], f64)]) -> Vec<RecordBatch> {
    points
        .par_chunks(batch_items(8 + 5 * dim))
        .map(|points| {
            let vectors = pack(dim, points.iter().map(|point| point.0));
            let limits: Vec<f64> = points.iter().map(|point| point.1).collect();
            batch([("vectors", list::<U8>(vectors)), ("limits", list::<F64>(limits))])
        })
        .collect()
}

pub fn read_query_batch(dim: usize, batch: &RecordBatch) -> Result<(Vec<f32>, &[f64])> {
    let limits = column::<F64>(batch, "limits")?;
    let mut coords = vec![0.0; limits.len() * dim];
    unpack(column::<U8>(batch, "vectors")?, dim, &mut coords).ok_or_else(|| malformed("queries"))?;
    Ok((coords, limits))
}

/// Files each destination's batches under its key.
pub fn address(mail: Vec<(u32, Vec<RecordBatch>)>) -> Vec<(u32, RecordBatch)> {
    mail.into_iter().flat_map(|(key, batches)| batches.into_iter().map(move |batch| (key, batch))).collect()
}
