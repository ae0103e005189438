//! Who is in a region's stored rows: its own points, and their neighbours by number.

use std::sync::Mutex;

use kestrel_task::messages::Numbers;
use kestrel_task::{Kind, Result};
use rayon::prelude::*;

use super::number_table::{ABSENT, NumberTable};
use super::{RowGroup, damaged, open_rows, row_groups, sort_by_key};
use crate::Context;

/// A point's *number* is its place among the rows. Foreign points are numbered after those, by ascending id.
#[derive(Default)]
pub struct Census {
    /// The id of each row.
    pub ids: Vec<u64>,
    /// Its distance to its k-th neighbour.
    pub k_distances: Vec<f32>,
    /// For each row group, the number of each entry in its dictionary of neighbours.
    pub dictionaries: Vec<Numbers>,
    /// The ids of the foreign points, ascending.
    pub foreign_ids: Vec<u64>,
}

impl Census {
    /// Leaves it in the worker's cache, for the region's `score-ask`.
    pub fn leave(self, context: Context) -> Result<()> {
        context.files.cached_as(Kind::FinishRows, || Ok(Mutex::new(Some(self)))).map(drop)
    }

    /// Takes the one that `finish` left, or else reads the same from the rows.
    pub fn of(context: Context) -> Result<Self> {
        let left = context.files.cached_as(Kind::FinishRows, || Ok(Mutex::new(None::<Self>)))?;
        let left = left.lock().expect("no user panics").take();
        left.map_or_else(|| Self::read(context), Ok)
    }

    fn read(context: Context) -> Result<Self> {
        let (k, files) = (context.spec.list_length(), open_rows(context)?);
        let groups = row_groups(&files);
        let read = |group: &RowGroup| {
            let k_distances = match k {
                0 => vec![0.0; group.rows.len()],
                _ => group.file.last_distances(group.number, k).map_err(damaged)?,
            };
            let mut ids = group.file.ids(group.number).map_err(damaged)?;
            context.spec.id_flip().apply(&mut ids);
            Ok((ids, k_distances))
        };
        let (ids, k_distances): (Vec<_>, Vec<_>) = groups.par_iter().map(read).collect::<Result<_>>()?;
        let (ids, k_distances) = (ids.concat(), k_distances.concat());
        let own = NumberTable::of(&ids, 0);
        let look_up = |group: &RowGroup| {
            let mut dictionary = group.file.dictionary(group.number).map_err(damaged)?;
            context.spec.id_flip().apply(&mut dictionary);
            let numbers = own.numbers(&dictionary);
            let mut found = numbers.iter();
            dictionary.retain(|_| found.next() == Some(&ABSENT));
            Ok((Numbers(numbers), dictionary))
        };
        let (mut dictionaries, unknown): (Vec<_>, Vec<_>) =
            groups.par_iter().map(look_up).collect::<Result<_>>()?;
        drop(own);

        let mut foreign_ids = unknown.concat();
        sort_by_key(&mut foreign_ids, |&id| id);
        foreign_ids.dedup();
        let foreign = NumberTable::of(&foreign_ids, ids.len() as u32);
        dictionaries.par_iter_mut().zip(unknown).for_each(|(Numbers(numbers), ids)| {
            let blanks = numbers.iter_mut().filter(|number| **number == ABSENT);
            blanks.zip(foreign.numbers(&ids)).for_each(|(blank, number)| *blank = number);
        });
        Ok(Self { ids, k_distances, dictionaries, foreign_ids })
    }
}
