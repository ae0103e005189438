//! What a region asks the others about its open points, and the sketches that carry the questions.

use kestrel_codec::{Grid, Sketches, read_sketches, write_sketches};
use kestrel_search::Points;
use kestrel_task::columns::{U8, batch, batch_items, column, list, malformed};
use kestrel_task::{Kind, Result, Section};
use rayon::prelude::*;

use crate::Context;
use crate::messages::address;

/// A region that an open point's ball may touch. Questions are kept in the order in which they were sent,
/// since replies name them by nothing else.
#[derive(Clone, Copy)]
pub struct Question {
    pub row: u32,
    pub region: u32,
    /// No point of that region is nearer than this.
    pub bound: f32,
}

/// A sketch is answered with at most this many distances. One that needs them all is too coarse for its
/// surroundings, as beside a bot, and its point asks again in full. That keeps every reply bounded.
pub fn crowd(k: usize) -> usize {
    2 * k + 8
}

/// Each region's questions. Within a region, those that have no grid come first.
pub fn by_region(questions: &[Question]) -> Vec<&[Question]> {
    questions.chunk_by(|a, b| a.region == b.region).collect()
}

/// The grid of a point whose list reaches this far, if it can be sketched.
pub fn grid_of(vector: &[f32], limit_squared: f64) -> Option<Grid> {
    Grid::for_ball(vector, limit_squared.sqrt())
}

/// Puts the questions in order, and sends those whose points have one of `grids`. Every asked region gets
/// a letter, if only an empty one: the scheduler learns from these who will write to whom.
pub fn send(
    context: Context,
    points: &Points,
    limits: &[f64],
    grids: &[Option<Grid>],
    questions: &mut [Question],
) -> Result<()> {
    questions
        .par_sort_unstable_by_key(|question| (question.region, grids[question.row as usize], question.row));
    let ball = |&Question { row, .. }: &Question| {
        grids[row as usize].map(|grid| (points.vector(row as usize), limits[row as usize].sqrt(), grid))
    };
    let letters = by_region(questions).into_par_iter().flat_map_iter(|questions| {
        let pieces = questions.chunks(batch_items(16 * points.dim)).map(|questions| {
            let balls: Vec<_> = questions.iter().filter_map(ball).collect();
            batch([("sketches", list::<U8>(write_sketches(points.dim, &balls)))])
        });
        address(questions[0].region, pieces.collect())
    });
    context.files.write(Kind::Sketches, letters.collect())
}

/// All the sketches in one region's letter.
pub fn read(dim: usize, letter: &[Section]) -> Result<Sketches> {
    let mut sketches = Sketches::default();
    for section in letter {
        let more = read_sketches(column::<U8>(&section.batch, "sketches")?, dim);
        sketches.append(more.ok_or_else(|| malformed("sketches"))?);
    }
    Ok(sketches)
}
