//! An index of an input's rows, in whichever precision they and the queries need.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use kestrel_search::{Cancelled, Float64Index, Float64Points, Found, Index, Kernel, Lists, Points};
use kestrel_tables::Input;
use kestrel_task::TaskError;

use crate::call::Failure;

/// Inside it, a point's id is a *label*: the rank of the user's id, by which points tie, above the point's row.
pub struct Engine {
    /// `None` if the points are float64.
    float32: Option<Float32>,
    /// For float32 points, it is built when the first float64 queries come.
    float64: OnceLock<Float64Index>,
}

struct Float32 {
    index: Index,
    /// Where each row is in the index.
    positions: Vec<u32>,
}

/// The row of the point with this label.
pub fn row_of(label: u64) -> usize {
    label as u32 as usize
}

/// The lists of a search, and how to read them.
pub struct Nearest<'a> {
    lists: Lists,
    labels: &'a [u64],
    /// For a search of the index's own points, each row's list.
    list_of_row: Option<Cow<'a, [u32]>>,
    /// Whether those lists leave out the point itself.
    lacks_self: bool,
}

impl Nearest<'_> {
    /// Calls `each` with the squared distance and the row of each of a query's points, in order.
    /// A point of the index is among its own, unless earlier copies have crowded it out.
    pub fn for_each(&self, query: usize, mut each: impl FnMut(f64, usize)) {
        let list = self.list_of_row.as_ref().map_or(query, |lists| lists[query] as usize);
        let (positions, squared) = self.lists.row(list);
        let mut own = self.lacks_self.then(|| self.labels[list]);
        for (&position, &squared) in positions.iter().zip(squared) {
            let label = self.labels[position as usize];
            if own.take_if(|own| squared > 0.0 || *own < label).is_some() {
                each(0.0, query);
            }
            each(squared, row_of(label));
        }
        if own.is_some() {
            each(0.0, query);
        }
    }
}

impl Engine {
    /// Without `ranks`, points tie in the order of their rows.
    pub fn build(input: &Input, ranks: Option<Vec<u32>>, cancelled: Cancelled) -> Result<Self, Failure> {
        let rows = 0..input.rows();
        let rank = |row: u64| ranks.as_ref().map_or(row, |ranks| ranks[row as usize].into());
        let ids = Vec::from_iter(rows.clone().map(|row| rank(row) << 32 | row));
        if input.is_float64() {
            // The index outlives the call, so it must not borrow the user's array.
            let coords = Box::new((*input.read_float64(rows)?.coords).as_ref().to_vec());
            let index = Float64Index::build(Float64Points { dim: input.dim(), ids, coords }, cancelled);
            return Ok(Self { float32: None, float64: finished(index)?.into() });
        }
        let points = Points { dim: input.dim(), ids, coords: read(input, rows)? };
        let index = finished(Index::build_with(points, Kernel::chosen(), cancelled))?;
        let mut positions = vec![0; index.points().len()];
        (0..).zip(&index.points().ids).for_each(|(position, &label)| positions[row_of(label)] = position);
        Ok(Self { float32: Some(Float32 { index, positions }), float64: OnceLock::new() })
    }

    pub fn is_float64(&self) -> bool {
        self.float32.is_none()
    }

    /// The bytes of one row's vector.
    pub fn vector(&self, row: usize) -> &[u8] {
        if let Some(Float32 { index, positions }) = &self.float32 {
            return bytemuck::cast_slice(index.points().vector(positions[row] as usize));
        }
        let points = self.float64.get().expect("one index is built at once").points();
        bytemuck::cast_slice(&(*points.coords).as_ref()[row * points.dim..][..points.dim])
    }

    /// How far the searches that are running have got, in percent. It is 0 if none is.
    pub fn percent_searched(&self) -> u8 {
        let float32 = self.float32.as_ref().map(|own| own.index.percent_searched());
        let float64 = self.float64.get().map(Float64Index::percent_searched);
        float32.max(float64).unwrap_or(0)
    }

    /// Every point's `k` nearest others, and itself.
    pub fn nearest_to_own(&self, k: usize, cancelled: Cancelled) -> Result<Nearest<'_>, Failure> {
        if let Some(Float32 { index, positions }) = &self.float32 {
            let (lists, labels) = (finished(index.self_neighbours(k, None, cancelled))?, &index.points().ids);
            return Ok(Nearest { lists, labels, list_of_row: Some(positions.into()), lacks_self: true });
        }
        let index = self.float64(cancelled)?;
        let (labels, distinct) = (&index.points().ids, 0..index.distinct());
        let lists = finished(index.neighbours_of_distinct(distinct.clone(), k + 1, cancelled))?;
        let mut list_of_row = vec![0; labels.len()];
        distinct.for_each(|list| index.rows_of(list).for_each(|row| list_of_row[row as usize] = list as u32));
        Ok(Nearest { lists, labels, list_of_row: Some(list_of_row.into()), lacks_self: false })
    }

    /// The `k` nearest points of some rows of `queries`.
    pub fn nearest(
        &self,
        queries: &Input,
        rows: Range<u64>,
        k: usize,
        cancelled: Cancelled,
    ) -> Result<Nearest<'_>, Failure> {
        let limits = vec![f64::INFINITY; (rows.end - rows.start) as usize];
        let (lists, labels) = match self.float32.as_ref().filter(|_| !queries.is_float64()) {
            Some(Float32 { index, .. }) => {
                (index.neighbours_of(&read(queries, rows)?, &limits, k, cancelled), &index.points().ids)
            }
            None => {
                let index = self.float64(cancelled)?;
                (
                    index.neighbours_of(&queries.read_float64(rows)?, &limits, k, cancelled),
                    &index.points().ids,
                )
            }
        };
        Ok(Nearest { lists: finished(lists)?, labels, list_of_row: None, lacks_self: false })
    }

    /// Hands `found` the labels within a limit of each of some runs of rows: of the queries, or else of the points.
    /// The rows are numbered through all the runs.
    pub fn within(
        &self,
        queries: Option<&Input>,
        runs: &[Range<u64>],
        limit_squared: f64,
        found: Found,
        cancelled: Cancelled,
    ) -> Result<(), Failure> {
        let rows = Vec::from_iter(runs.iter().cloned().flatten());
        let limits = vec![limit_squared; rows.len()];
        if let Some(own) = self.float32.as_ref().filter(|_| !queries.is_some_and(Input::is_float64)) {
            let coords = self.gather(queries, runs, read)?;
            return finished(own.index.within(&coords, &limits, found, cancelled));
        }
        let (index, read) = (self.float64(cancelled)?, |input: &Input, run| {
            Ok((*input.read_float64(run)?.coords).as_ref().to_vec())
        });
        let coords = Box::new(self.gather(queries, runs, read)?);
        finished(index.within(
            &Float64Points { dim: index.points().dim, ids: rows, coords },
            &limits,
            found,
            cancelled,
        ))
    }

    /// The vectors of some runs of rows, end to end.
    fn gather<T: bytemuck::Pod>(
        &self,
        queries: Option<&Input>,
        runs: &[Range<u64>],
        read: impl Fn(&Input, Range<u64>) -> Result<Vec<T>, Failure>,
    ) -> Result<Vec<T>, Failure> {
        let mut coords = Vec::new();
        for run in runs.iter().cloned() {
            match queries {
                Some(queries) => coords.extend(read(queries, run)?),
                None => run.for_each(|row| {
                    coords.extend_from_slice(bytemuck::cast_slice(self.vector(row as usize)))
                }),
            }
        }
        Ok(coords)
    }

    /// No thread waits for another's build, which a fork would leave unfinished.
    fn float64(&self, cancelled: Cancelled) -> Result<&Float64Index, Failure> {
        finished(self.float64.get().or_else(|| {
            let index = Float64Index::build(self.float32.as_ref()?.index.points().into(), cancelled)?;
            Some(self.float64.get_or_init(|| index))
        }))
    }
}

fn finished<T>(outcome: Option<T>) -> Result<T, Failure> {
    Ok(outcome.ok_or(TaskError::Cancelled)?)
}

/// The vectors of some rows, end to end.
fn read(input: &Input, rows: Range<u64>) -> Result<Vec<f32>, Failure> {
    Ok(input.read_in_parallel(rows)?.coords)
}
