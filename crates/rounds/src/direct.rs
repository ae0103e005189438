//! Rounds 3 and 4 when bytes are plentiful: each open point goes whole to every region that its ball may
//! touch, and is answered with ids and distances.
//!
//! That sends about twice the bytes of sketches and loans, but needs one search in place of two, and none of round 2.

use arrow_array::RecordBatch;
use kestrel_codec::{pack, read_slots, write_counts, write_slots};
use kestrel_search::Index;
use kestrel_task::columns::{F64, U8, U32, U64, joined, list, malformed, spread};
use kestrel_task::{Facts, Kind, Result, Section};

use crate::Context;
use crate::lists::{Adopter, Neighbourhoods};
use crate::messages::{by_sender, counts};
use crate::questions::{Question, by_region};
use crate::reach::search_queries;
use crate::rows::settle;
use crate::scores::Wants;
use crate::state::{load_balls, load_index, load_lists, load_questions};

/// The `Tighten` stage.
pub fn ask(context: Context) -> Result<Facts> {
    let (dim, questions, (coords, limits)) =
        (context.spec.dim, load_questions(context)?, load_balls(context)?);
    let letters = by_region(&questions).into_iter().flat_map(|questions| {
        let rows = || questions.iter().map(|question| question.row as usize);
        let columns = [
            ("queries", list::<U8>(pack(dim, rows().map(|row| &coords[row * dim..][..dim])))),
            ("limits", list::<U32>(rows().map(|row| shorten(limits[row])).collect())),
        ];
        spread(questions[0].region, columns)
    });
    context.files.write(Kind::Requests, letters.collect())?;
    Ok(Facts { copies: questions.len() as u64, ..Facts::default() })
}

/// The leading half of a limit's bits, rounded up. Bits order as limits do, and infinity stays itself.
fn shorten(limit: f64) -> u32 {
    limit.to_bits().div_ceil(1 << 32) as u32
}

fn widen(limit: u32) -> f64 {
    f64::from_bits(u64::from(limit) << 32)
}

/// The `Reach` stage.
pub fn answer(context: Context) -> Result<Facts> {
    let Some(index) = load_index(context)? else { return Ok(Facts::default()) };
    let (mut mail, mut adopter) = (Vec::new(), Adopter::new(&index.points().ids));
    for (asker, letter) in by_sender(&context.files.read(Kind::Requests, context.index)?) {
        mail.extend(answer_letter(context, &index, &mut adopter, asker, letter)?);
    }
    context.files.write(Kind::Loans, mail)?;
    Ok(Facts::default())
}

/// For each query, its nearest k within its limit. A neighbour serves several queries, so its id is told once.
fn answer_letter(
    context: Context,
    index: &Index,
    adopter: &mut Adopter,
    asker: u32,
    letter: &[Section],
) -> Result<Vec<(u32, RecordBatch)>> {
    let limits = Vec::from_iter(joined::<U32>(letter, "limits")?.into_iter().map(widen));
    let (mut lengths, mut slots, mut squared, mut ids) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    search_queries(context, index, letter, &limits, |positions, found| {
        lengths.push(positions.len() as u32);
        slots.extend(positions.iter().map(|&position| adopter.slot(position, &mut ids)));
        squared.extend_from_slice(found);
    })?;
    adopter.forget();
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let columns = [
        ("ids", list::<U64>(ids)),
        ("lengths", list::<U8>(write_counts(&lengths))),
        ("slots", list::<U8>(write_slots(&slots))),
        ("squared", list::<F64>(squared)),
    ];
    Ok(spread(asker, columns))
}

/// The `Finish` stage.
pub fn merge(context: Context) -> Result<Facts> {
    let (questions, (ids, mut lists)) = (load_questions(context)?, load_lists(context)?);
    let (sections, known) = (context.files.read(Kind::Loans, context.index)?, lists.ids.len());
    for (region, letter) in by_sender(&sections) {
        let asked = &questions[questions.partition_point(|question| question.region < region)..];
        let asked = &asked[..asked.partition_point(|question| question.region == region)];
        merge_letter(&mut lists, asked, letter)?;
    }
    let mut wants = Wants::default();
    wants.add_adopted(context, &sections, &lists.ids[known..], |region| region)?;
    wants.send(context)?;
    settle(context, Kind::FinishRows, &ids, &lists, &Vec::from_iter(0..ids.len() as u32))
}

fn merge_letter(lists: &mut Neighbourhoods, asked: &[Question], letter: &[Section]) -> Result<()> {
    let (lengths, squared) = (counts(letter, "lengths")?, joined::<F64>(letter, "squared")?);
    let mut ids = joined::<U64>(letter, "ids")?;
    let is_sound = |slots: &Vec<u32>| {
        lengths.len() == asked.len()
            && lengths.iter().map(|&length| length as usize).sum::<usize>() == slots.len()
            && slots.iter().all(|&slot| (slot as usize) < ids.len())
    };
    let slots = read_slots(&joined::<U8>(letter, "slots")?, squared.len());
    let mut slots = slots.filter(is_sound).ok_or_else(|| malformed("answers"))?;

    let first = lists.ids.len() as u32;
    lists.ids.append(&mut ids);
    assert!(u32::try_from(lists.ids.len()).is_ok(), "a region has fewer than 2^32 neighbours");
    slots.iter_mut().for_each(|slot| *slot += first);
    let mut start = 0;
    for (question, length) in asked.iter().zip(lengths) {
        let found = start..start + length as usize;
        start = found.end;
        lists.admit(question.row as usize, (&slots[found.clone()], &squared[found]));
    }
    Ok(())
}
