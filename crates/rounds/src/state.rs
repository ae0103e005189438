//! What a region keeps from its first round for the later ones: its index, and its open points.

use kestrel_codec::Grid;
use kestrel_search::{Index, Lists, Points};
use kestrel_task::columns::{F32, F64, U8, U32, U64, joined, list, malformed, spread, spread_by_key};
use kestrel_task::{Kind, Result};

use crate::Context;
use crate::lists::Neighbourhoods;
use crate::questions::{Question, by_region};

/// The keys of the open points' file, so that a task reads only the parts that it needs.
const QUESTIONS: u32 = 0;
const BALLS: u32 = 1;
const LISTS: u32 = 2;

pub fn save_index(context: Context, points: Points, skeleton: Vec<u8>) -> Result<()> {
    let Points { ids, coords, .. } = points;
    let lists =
        [("ids", list::<U64>(ids)), ("coords", list::<F32>(coords)), ("skeleton", list::<U8>(skeleton))];
    context.files.write(Kind::Index, spread(0, lists))
}

/// `None` for a region without points.
pub fn load_index(context: Context) -> Result<Option<Index>> {
    let sections = context.files.read(Kind::Index, 0)?;
    if sections.is_empty() {
        return Ok(None);
    }
    let (ids, coords) = (joined::<U64>(&sections, "ids")?, joined::<F32>(&sections, "coords")?);
    let index =
        Index::restore(Points { dim: context.spec.dim, ids, coords }, &joined::<U8>(&sections, "skeleton")?);
    index.map(Some).ok_or_else(|| malformed("index"))
}

/// Remembers which positions of the index were sketched for each region, and on which grids.
pub fn save_sketched(context: Context, questions: &[Question], grids: &[Option<Grid>]) -> Result<()> {
    let sections = by_region(questions).into_iter().flat_map(|questions| {
        let sketched = questions.iter().filter_map(|q| Some((q.row, grids[q.row as usize]?.scale as u8)));
        let (positions, scales) = sketched.unzip();
        spread(questions[0].region, [("positions", list::<U32>(positions)), ("scales", list::<U8>(scales))])
    });
    context.files.write(Kind::Sketched, sections.collect())
}

/// In the order in which `region` got them.
pub fn load_sketched(context: Context, region: u32) -> Result<impl Iterator<Item = (u32, Grid)>> {
    let sections = context.files.read(Kind::Sketched, region)?;
    let grids = joined::<U8>(&sections, "scales")?.into_iter().map(|scale| Grid { scale: scale as i8 });
    Ok(joined::<U32>(&sections, "positions")?.into_iter().zip(grids))
}

/// Points whose lists another region may still change.
pub struct Open {
    pub points: Points,
    pub lists: Neighbourhoods,
    pub questions: Vec<Question>,
}

impl Open {
    /// The given rows of a whole region, with the questions renumbered to match.
    pub fn select(
        points: &Points,
        lists: &Neighbourhoods,
        rows: &[u32],
        mut questions: Vec<Question>,
    ) -> Self {
        let mut renumbered = vec![0; points.len()];
        (0..).zip(rows).for_each(|(new, &old)| renumbered[old as usize] = new);
        questions.iter_mut().for_each(|question| question.row = renumbered[question.row as usize]);
        Self { points: points.select(rows), lists: lists.select(rows), questions }
    }

    pub fn save(self, context: Context) -> Result<()> {
        let limits = (0..self.points.len()).map(|row| self.lists.limit_squared(row)).collect();
        let Self { points, lists: Neighbourhoods { lists, ids }, questions } = self;
        let columns = [
            (QUESTIONS, "rows", list::<U32>(questions.iter().map(|question| question.row).collect())),
            (QUESTIONS, "regions", list::<U32>(questions.iter().map(|question| question.region).collect())),
            (QUESTIONS, "bounds", list::<F32>(questions.iter().map(|question| question.bound).collect())),
            (BALLS, "coords", list::<F32>(points.coords)),
            (BALLS, "limits", list::<F64>(limits)),
            (LISTS, "ids", list::<U64>(points.ids)),
            (LISTS, "lengths", list::<U32>(lists.lengths)),
            (LISTS, "slots", list::<U32>(lists.positions)),
            (LISTS, "squared", list::<F64>(lists.squared)),
            (LISTS, "dictionary", list::<U64>(ids)),
        ];
        context.files.write(Kind::Open, spread_by_key(columns))
    }

    pub fn load(context: Context) -> Result<Self> {
        let ((ids, lists), (coords, _)) = (load_lists(context)?, load_balls(context)?);
        Ok(Self {
            points: Points { dim: context.spec.dim, ids, coords },
            lists,
            questions: load_questions(context)?,
        })
    }
}

pub fn load_questions(context: Context) -> Result<Vec<Question>> {
    let sections = &context.files.read(Kind::Open, QUESTIONS)?;
    let (rows, regions) = (joined::<U32>(sections, "rows")?, joined::<U32>(sections, "regions")?);
    let questions = rows.into_iter().zip(regions).zip(joined::<F32>(sections, "bounds")?);
    Ok(questions.map(|((row, region), bound)| Question { row, region, bound }).collect())
}

/// The open points' vectors, and their squared radii.
pub fn load_balls(context: Context) -> Result<(Vec<f32>, Vec<f64>)> {
    let sections = &context.files.read(Kind::Open, BALLS)?;
    Ok((joined::<F32>(sections, "coords")?, joined::<F64>(sections, "limits")?))
}

/// The open points' ids, and their lists.
pub fn load_lists(context: Context) -> Result<(Vec<u64>, Neighbourhoods)> {
    let sections = &context.files.read(Kind::Open, LISTS)?;
    let lists = Lists {
        k: context.spec.list_length(),
        lengths: joined::<U32>(sections, "lengths")?,
        positions: joined::<U32>(sections, "slots")?,
        squared: joined::<F64>(sections, "squared")?,
    };
    Ok((
        joined::<U64>(sections, "ids")?,
        Neighbourhoods { lists, ids: joined::<U64>(sections, "dictionary")? },
    ))
}
