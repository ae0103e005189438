//! Round 3, first half: a region shrinks its open points' radii, and requests what still lies within them.
//!
//! A point at level `l` from a sketch with error `e` is, from the sketched point itself, at a distance in
//! `[(l - 1) * unit - e, l * unit + e]`. The upper ends belong to distinct real points, so the k-th
//! smallest of them and of the home list is a new radius. Only a point whose lower end is strictly beyond
//! that radius is left out.

use std::ops::Range;

use kestrel_codec::{Grid, pack, write_counts};
use kestrel_task::columns::{F64, U8, list, malformed, spread};
use kestrel_task::{Facts, Kind, Result};
use rayon::prelude::*;

use crate::Context;
use crate::messages::{by_sender, counts};
use crate::questions::{by_region, crowd, grid_of};
use crate::state::Open;

/// Far more than the rounding of a contract distance, a level or a reach, and far less than a unit.
const SLACK: f64 = 1.0 + 1e-7;

/// An open point's sketch, as its receivers saw it.
#[derive(Clone, Copy)]
struct Sketch {
    grid: Grid,
    error: f64,
    reach: u32,
}

impl Sketch {
    fn at_most(self, level: u8) -> f64 {
        f64::from(level) * self.grid.unit() + self.error
    }

    fn may_be_within(self, level: u8, radius: f64) -> bool {
        (f64::from(level) - 1.0) * self.grid.unit() <= (radius + self.error) * SLACK
    }
}

/// The levels that came back, ascending for each question.
struct Replies {
    levels: Vec<u8>,
    ranges: Vec<Range<u32>>,
}

impl Replies {
    fn of(&self, question: usize) -> &[u8] {
        &self.levels[self.ranges[question].start as usize..self.ranges[question].end as usize]
    }
}

pub fn tighten(context: Context) -> Result<Facts> {
    let open = Open::load(context)?;
    let sketch = |row: usize| {
        let (vector, limit) = (open.points.vector(row), open.lists.limit_squared(row));
        let grid = grid_of(vector, limit)?;
        let error = grid.error(vector);
        Some(Sketch { grid, error, reach: grid.reach(limit.sqrt(), error) })
    };
    let sketches: Vec<Option<Sketch>> = (0..open.points.len()).into_par_iter().map(sketch).collect();
    let replies = read_replies(context, &open, &sketches)?;
    let radii = new_radii(&open, &sketches, &replies);
    let limit = |row: usize| (radii[row] * radii[row] * SLACK).min(open.lists.limit_squared(row));

    let (mut mail, mut copies, mut number) = (Vec::new(), 0, 0..);
    for questions in by_region(&open.questions) {
        let (mut wanted, mut in_full) = (Vec::new(), Vec::new());
        for (question, number) in questions.iter().zip(number.by_ref()) {
            let (row, levels) = (question.row as usize, replies.of(number));
            let is_in_reach = f64::from(question.bound) <= radii[row];
            let count = sketches[row]
                .map(|sketch| levels.partition_point(|&level| sketch.may_be_within(level, radii[row])));
            let count = count.filter(|&count| count < crowd(context.spec.list_length()));
            if is_in_reach && count.is_none() {
                in_full.push(row);
            }
            if !levels.is_empty() {
                wanted.push(count.filter(|_| is_in_reach).unwrap_or(0) as u32);
            }
        }
        if !in_full.is_empty() || wanted.iter().any(|&count| count > 0) {
            copies += in_full.len() as u64;
            let columns = [
                ("wanted", list::<U8>(write_counts(&wanted))),
                (
                    "queries",
                    list::<U8>(pack(open.points.dim, in_full.iter().map(|&row| open.points.vector(row)))),
                ),
                ("limits", list::<F64>(in_full.into_iter().map(limit).collect())),
            ];
            mail.extend(spread(questions[0].region, columns));
        }
    }
    context.files.write(Kind::Requests, mail)?;
    context
        .files
        .write(Kind::Limits, spread(0, [("limits", list::<F64>((0..radii.len()).map(limit).collect()))]))?;
    Ok(Facts { copies, ..Facts::default() })
}

fn read_replies(context: Context, open: &Open, sketches: &[Option<Sketch>]) -> Result<Replies> {
    let mut replies = Replies { levels: Vec::new(), ranges: vec![0..0; open.questions.len()] };
    for (region, letter) in by_sender(&context.files.read(Kind::Distances, context.index)?) {
        let first = open.questions.partition_point(|question| question.region < region);
        let asked = open.questions[first..].iter().take_while(|question| question.region == region);
        let mut told = counts(letter, "levels")?.into_iter();
        let mut next = || told.next().ok_or_else(|| malformed("distances"));
        for (question, range) in asked.zip(&mut replies.ranges[first..]) {
            let Some(Sketch { reach: mut level, .. }) = sketches[question.row as usize] else { continue };
            let start = replies.levels.len();
            for _ in 0..next()? {
                level = level.checked_sub(next()?).ok_or_else(|| malformed("distances"))?;
                replies.levels.push(level as u8);
            }
            replies.levels[start..].reverse();
            let end = u32::try_from(replies.levels.len()).expect("a region hears fewer than 2^32 distances");
            *range = start as u32..end;
        }
        if told.next().is_some() {
            return Err(malformed("distances"));
        }
    }
    Ok(replies)
}

/// For each open point, a true upper bound on the distance to any of its final neighbours.
fn new_radii(open: &Open, sketches: &[Option<Sketch>], replies: &Replies) -> Vec<f64> {
    let answered = (0..).zip(&open.questions).filter(|(number, _)| !replies.of(*number as usize).is_empty());
    let mut answered: Vec<(u32, u32)> = answered.map(|(number, question)| (question.row, number)).collect();
    answered.par_sort_unstable();
    let mut radii: Vec<f64> =
        (0..open.points.len()).map(|row| open.lists.limit_squared(row).sqrt() * SLACK).collect();
    let (k, mut bounds) = (open.lists.lists.k, Vec::new());
    for answered in answered.chunk_by(|a, b| a.0 == b.0) {
        let row = answered[0].0 as usize;
        let sketch = sketches[row].expect("only a sketch is answered, and only a full list is sketched");
        bounds.clear();
        bounds.extend(open.lists.row(row).1.iter().map(|squared| squared.sqrt()));
        for &(_, number) in answered {
            bounds.extend(replies.of(number as usize).iter().take(k).map(|&level| sketch.at_most(level)));
        }
        radii[row] = *bounds.select_nth_unstable_by(k - 1, f64::total_cmp).1 * SLACK;
    }
    radii
}
