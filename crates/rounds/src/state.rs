//! What a region keeps from its first round for the later ones: its index, and its open points.

use kestrel_codec::Grid;
use kestrel_search::{Index, Lists, Points};
use kestrel_task::columns::{F32, F64, U8, U32, U64, joined, list, malformed, spread};
use kestrel_task::{Kind, Result, Section};

use crate::Context;
use crate::lists::Neighbourhoods;
use crate::questions::{Question, by_region};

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
    let index = Index::restore(load_points(context, &sections)?, &joined::<U8>(&sections, "skeleton")?);
    index.map(Some).ok_or_else(|| malformed("index"))
}

fn load_points(context: Context, sections: &[Section]) -> Result<Points> {
    Ok(Points {
        dim: context.spec.dim,
        ids: joined::<U64>(sections, "ids")?,
        coords: joined::<F32>(sections, "coords")?,
    })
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
        let Self { points, lists: Neighbourhoods { lists, ids }, questions } = self;
        let columns = [
            ("ids", list::<U64>(points.ids)),
            ("coords", list::<F32>(points.coords)),
            ("lengths", list::<U32>(lists.lengths)),
            ("slots", list::<U32>(lists.positions)),
            ("squared", list::<F64>(lists.squared)),
            ("dictionary", list::<U64>(ids)),
            ("rows", list::<U32>(questions.iter().map(|question| question.row).collect())),
            ("regions", list::<U32>(questions.iter().map(|question| question.region).collect())),
            ("bounds", list::<F32>(questions.iter().map(|question| question.bound).collect())),
        ];
        context.files.write(Kind::Open, spread(0, columns))
    }

    pub fn load(context: Context) -> Result<Self> {
        let sections = &context.files.read(Kind::Open, 0)?;
        let lists = Lists {
            k: context.spec.list_length(),
            lengths: joined::<U32>(sections, "lengths")?,
            positions: joined::<U32>(sections, "slots")?,
            squared: joined::<F64>(sections, "squared")?,
        };
        let (rows, regions) = (joined::<U32>(sections, "rows")?, joined::<U32>(sections, "regions")?);
        let questions = rows.into_iter().zip(regions).zip(joined::<F32>(sections, "bounds")?);
        Ok(Self {
            points: load_points(context, sections)?,
            lists: Neighbourhoods { lists, ids: joined::<U64>(sections, "dictionary")? },
            questions: questions.map(|((row, region), bound)| Question { row, region, bound }).collect(),
        })
    }
}
