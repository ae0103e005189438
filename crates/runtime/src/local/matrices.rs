//! A result in the caller's own arrays, with a row for each input row.

use std::sync::Mutex;

use kestrel_search::IdFlip;
use kestrel_task::{Result, TaskError};

/// The rows behind one lock. Threads write rows in no order, so locks must be many to be seldom contended.
const STRIPE_ENTRIES: usize = 1 << 12;

/// Two row-major matrices, which tasks fill in any order.
pub struct Matrices<'a> {
    /// Each id with its row, ascending. `None` if the ids are the row numbers.
    rows: Option<Vec<(u64, usize)>>,
    width: usize,
    stripe_rows: usize,
    stripes: Vec<Mutex<(&'a mut [u64], &'a mut [f32])>>,
}

impl<'a> Matrices<'a> {
    /// Both matrices have a row for each of `ids`. A list fills the end of its row, and leaves any columns before that alone.
    pub fn new(ids: &[u64], neighbours: &'a mut [u64], distances: &'a mut [f32]) -> Result<Self> {
        let width = neighbours.len() / ids.len().max(1);
        if [neighbours.len(), distances.len()] != [ids.len() * width; 2] {
            return Err(TaskError::Malformed("result: its arrays do not have a row for each id".into()));
        }
        let rows = (!ids.iter().copied().eq(0..ids.len() as u64)).then(|| {
            let mut rows: Vec<_> = ids.iter().copied().zip(0..).collect();
            rows.sort_unstable();
            rows
        });
        let stripe_rows = (STRIPE_ENTRIES / width.max(1)).max(1).next_power_of_two();
        let entries = stripe_rows * width.max(1);
        let stripes =
            neighbours.chunks_mut(entries).zip(distances.chunks_mut(entries)).map(Mutex::new).collect();
        Ok(Self { rows, width, stripe_rows, stripes })
    }

    /// See [`kestrel_task::RowSink::put`].
    pub(super) fn put(
        &self,
        ids: &[u64],
        slots: &[u32],
        dictionary: &[u64],
        distances: &[f32],
        flip: IdFlip,
    ) {
        let k = slots.len() / ids.len().max(1);
        if k == 0 {
            return;
        }
        for ((&id, slots), distances) in ids.iter().zip(slots.chunks_exact(k)).zip(distances.chunks_exact(k))
        {
            let id = flip.of(id);
            let row = match &self.rows {
                Some(rows) => rows[rows.partition_point(|entry| entry.0 < id)].1,
                None => id as usize,
            };
            let end = ((row & (self.stripe_rows - 1)) + 1) * self.width;
            let mut stripe = self.stripes[row >> self.stripe_rows.ilog2()].lock().expect("no writer panics");
            stripe.0[end - k..end]
                .iter_mut()
                .zip(slots)
                .for_each(|(out, &slot)| *out = flip.of(dictionary[slot as usize]));
            stripe.1[end - k..end].copy_from_slice(distances);
        }
    }
}
