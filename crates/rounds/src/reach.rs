//! Round 3, second half: a region lends the points that were requested, or that a whole query reaches.
//!
//! A point is lent once to a region, however many of that region's points want it, and no loan names a
//! pair: the borrower finds the pairs again. A point near a border has usually sent its own sketch across
//! it already, and then only its details follow.

use arrow_array::RecordBatch;
use kestrel_codec::{pack, unpack, write_counts, write_details};
use kestrel_search::{Index, Points};
use kestrel_task::columns::{F64, U8, U32, U64, joined, list, malformed, spread};
use kestrel_task::{Facts, Kind, Result, Section};

use crate::lists::queries_at_once;
use crate::messages::{by_sender, counts};
use crate::state::{load_index, load_sketched};
use crate::{Context, questions};

pub fn reach(context: Context) -> Result<Facts> {
    let Some(index) = load_index(context)? else { return Ok(Facts::default()) };
    let (mut mail, mut copies) = (Vec::new(), 0);
    let mut is_lent = vec![false; index.points().len()];
    for (asker, letter) in by_sender(&context.files.read(Kind::Requests, context.index)?) {
        let mut lent = Vec::new();
        let mut lend = |positions: &[u32]| {
            lent.extend(positions.iter().filter(|&&at| !std::mem::replace(&mut is_lent[at as usize], true)));
        };
        lend_requested(context, asker, letter, &mut lend)?;
        search_queries(context, &index, letter, &joined::<F64>(letter, "limits")?, |nearest, _| {
            lend(nearest)
        })?;
        if !lent.is_empty() {
            copies += lent.len() as u64;
            mail.extend(write_loan(context, asker, index.points(), lent, &mut is_lent)?);
        }
    }
    context.files.write(Kind::Loans, mail)?;
    Ok(Facts { copies, ..Facts::default() })
}

/// The nearest few of the points that each sketch reached in round 2.
fn lend_requested(
    context: Context,
    asker: u32,
    letter: &[Section],
    lend: &mut impl FnMut(&[u32]),
) -> Result<()> {
    let pairs = context.files.read(Kind::Pairs, asker)?;
    let (lengths, positions) = (joined::<U32>(&pairs, "lengths")?, joined::<U32>(&pairs, "positions")?);
    let (wanted, mut rest) = (counts(letter, "wanted")?, &positions[..]);
    if wanted.len() != lengths.len() {
        return Err(malformed("request"));
    }
    for (wanted, length) in wanted.into_iter().zip(lengths) {
        let reached = rest.split_off(..length as usize).and_then(|reached| reached.get(..wanted as usize));
        lend(reached.ok_or_else(|| malformed("request"))?);
    }
    Ok(())
}

/// Passes on, for each whole query of a letter, the positions and squared distances of at most k points.
pub fn search_queries(
    context: Context,
    index: &Index,
    letter: &[Section],
    limits: &[f64],
    mut each: impl FnMut(&[u32], &[f64]),
) -> Result<()> {
    let (k, dim) = (context.spec.list_length(), context.spec.dim);
    let mut queries = vec![0.0; limits.len() * dim];
    unpack(&joined::<U8>(letter, "queries")?, dim, &mut queries).ok_or_else(|| malformed("queries"))?;
    let step = queries_at_once(k, dim);
    for (queries, limits) in queries.chunks(step * dim).zip(limits.chunks(step)) {
        let found = context.search(|stop| index.neighbours_of(queries, limits, k, stop))?;
        (0..limits.len()).map(|at| found.row(at)).for_each(|(positions, squared)| each(positions, squared));
    }
    Ok(())
}

/// First the points whose sketches the asker has, then the others. Leaves `is_lent` all false.
fn write_loan(
    context: Context,
    asker: u32,
    points: &Points,
    mut lent: Vec<u32>,
    is_lent: &mut [bool],
) -> Result<Vec<(u32, RecordBatch)>> {
    let (mut sketched, mut skips, mut skipped) = (Vec::new(), Vec::new(), 0);
    for (position, grid) in load_sketched(context, asker)? {
        if std::mem::take(&mut is_lent[position as usize]) {
            sketched.push((position as usize, grid));
            skips.push(std::mem::take(&mut skipped));
        } else {
            skipped += 1;
        }
    }
    lent.retain(|&position| std::mem::take(&mut is_lent[position as usize]));
    lent.sort_unstable();
    let whole = || lent.iter().map(|&position| position as usize);
    let ids = sketched.iter().map(|point| point.0).chain(whole()).map(|at| points.ids[at]);
    let columns = [
        ("ids", list::<U64>(ids.collect())),
        ("skips", list::<U8>(write_counts(&skips))),
        ("details", list::<U8>(write_details(sketched.iter().map(|&(at, grid)| (points.vector(at), grid))))),
        ("packed", list::<U8>(pack(points.dim, whole().map(|at| points.vector(at))))),
    ];
    Ok(spread(asker, columns))
}

/// As the borrower: appends what `lender` lent to `points`.
pub fn read_loan(context: Context, lender: u32, letter: &[Section], points: &mut Points) -> Result<()> {
    let mut numbers = counts(letter, "skips")?;
    numbers.iter_mut().fold(0, |next, number| {
        *number += next;
        *number + 1
    });
    if !numbers.is_empty() {
        let sketches = questions::read(points.dim, &context.files.read(Kind::Heard, lender)?)?;
        let details = joined::<U8>(letter, "details")?;
        sketches.complete(&numbers, &details, &mut points.coords).ok_or_else(|| malformed("loan"))?;
    }
    let completed = points.coords.len();
    points.ids.append(&mut joined::<U64>(letter, "ids")?);
    points.coords.resize(points.len() * points.dim, 0.0);
    let (packed, whole) = (joined::<U8>(letter, "packed")?, points.coords.get_mut(completed..));
    whole.and_then(|whole| unpack(&packed, points.dim, whole)).ok_or_else(|| malformed("loan"))
}
