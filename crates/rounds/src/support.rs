//! Round 2: a region tells each asker, roughly, how far its points are from the asker's sketches.
//!
//! No point moves yet. An asker's radius is still that of its home region alone, and lending all that lies
//! within it would copy a third more points than will be needed once the asker has heard from everyone.

use kestrel_codec::{Sketches, write_counts};
use kestrel_search::{Index, ROUND_UP};
use kestrel_task::columns::{U8, U32, list, spread};
use kestrel_task::{Facts, Kind, Result};

use crate::lists::queries_at_once;
use crate::messages::by_sender;
use crate::state::load_index;
use crate::{Context, questions};

pub fn support(context: Context) -> Result<Facts> {
    let files = context.files;
    let Some(index) = load_index(context)? else { return Ok(Facts::default()) };
    let sections = files.read(Kind::Sketches, context.index)?;
    let (mut distances, mut pairs) = (Vec::new(), Vec::new());
    for (asker, letter) in by_sender(&sections) {
        let found = measure(context, &index, &questions::read(context.spec.dim, letter)?)?;
        if !found.positions.is_empty() {
            distances.extend(spread(asker, [("levels", list::<U8>(write_counts(&found.levels)))]));
            let (lengths, positions) = (list::<U32>(found.lengths), list::<U32>(found.positions));
            pairs.extend(spread(asker, [("lengths", lengths), ("positions", positions)]));
        }
    }
    files.write(Kind::Distances, distances)?;
    files.write(Kind::Pairs, pairs)?;
    // Most of the points that this region will borrow are among these sketches, and need only their details.
    files.write(Kind::Heard, sections.into_iter().map(|section| (section.from, section.batch)).collect())?;
    Ok(Facts::default())
}

#[derive(Default)]
struct Found {
    /// For each sketch, how many points it reaches; then their distances from it, in its units and rounded
    /// up. The farthest comes first, and each is told as a step down from the last, or from the reach.
    levels: Vec<u32>,
    /// For each sketch that reaches any, how many, and which: nearest first.
    lengths: Vec<u32>,
    positions: Vec<u32>,
}

/// If `y` is within a point's radius, it is within the reach of that point's sketch: the triangle inequality.
fn measure(context: Context, index: &Index, sketches: &Sketches) -> Result<Found> {
    let (crowd, count) = (questions::crowd(context.spec.list_length()), sketches.reaches.len());
    let (mut found, step) = (Found::default(), queries_at_once(crowd, context.spec.dim));
    for numbers in (0..count).step_by(step).map(|first| first..count.min(first + step)) {
        let reach = |number: usize| f64::from(sketches.reaches[number]) * sketches.grids[number].unit();
        let limits: Vec<f64> =
            numbers.clone().map(|number| reach(number) * reach(number) * ROUND_UP).collect();
        let centres = sketches.centres(numbers.clone());
        let lists = context.search(|stop| index.neighbours_of(&centres, &limits, crowd, stop))?;
        for (at, number) in numbers.enumerate() {
            let (positions, squared) = lists.row(at);
            found.levels.push(positions.len() as u32);
            let (mut last, unit) = (sketches.reaches[number], sketches.grids[number].unit());
            for squared in squared.iter().rev() {
                let level = ((squared.sqrt() / unit) as u32 + 1).min(last);
                found.levels.push(std::mem::replace(&mut last, level) - level);
            }
            if !positions.is_empty() {
                found.lengths.push(positions.len() as u32);
                found.positions.extend_from_slice(positions);
            }
        }
    }
    Ok(found)
}
