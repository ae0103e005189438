//! What a region keeps from one round for the next: its index, and its open points.

use kestrel_search::{Index, Lists, Points};
use kestrel_task::{Kind, Result, Section};

use crate::Context;
use crate::lists::Neighbourhoods;
use kestrel_task::columns::{F32, F64, U8, U32, U64, joined, list, malformed, spread};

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

/// A region that an open point's ball may touch.
#[derive(Clone, Copy)]
pub struct Question {
    pub row: u32,
    pub region: u32,
    /// No point of that region is nearer than this.
    pub bound: f32,
}

/// Points whose lists another region may still change.
pub struct Open {
    pub points: Points,
    pub lists: Neighbourhoods,
    /// The first `sketched` went out as sketches, ordered by region and then as sent. The rest are unasked.
    pub questions: Vec<Question>,
    pub sketched: usize,
}

impl Open {
    /// The points that `questions` are about, with the questions renumbered to match.
    pub fn select(
        points: &Points,
        lists: &Neighbourhoods,
        mut questions: Vec<Question>,
        sketched: usize,
    ) -> Self {
        let (rows, _) = open_and_settled(points.len(), &questions);
        let mut renumbered = vec![0; points.len()];
        (0..).zip(&rows).for_each(|(new, &old)| renumbered[old as usize] = new);
        questions.iter_mut().for_each(|question| question.row = renumbered[question.row as usize]);
        Self { points: points.select(&rows), lists: lists.select(&rows), questions, sketched }
    }

    pub fn save(self, context: Context, kind: Kind) -> Result<()> {
        if self.points.is_empty() {
            return Ok(());
        }
        let Self { points, lists: Neighbourhoods { lists, ids }, questions, sketched } = self;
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
            ("sketched", list::<U64>(vec![sketched as u64])),
        ];
        context.files.write(kind, spread(0, columns))
    }

    pub fn load(context: Context, kind: Kind) -> Result<Self> {
        let sections = &context.files.read(kind, 0)?;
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
            sketched: joined::<U64>(sections, "sketched")?.iter().sum::<u64>() as usize,
        })
    }
}

/// The rows below `count` that have a question, and those that have none.
pub fn open_and_settled(count: usize, questions: &[Question]) -> (Vec<u32>, Vec<u32>) {
    let mut is_open = vec![false; count];
    questions.iter().for_each(|question| is_open[question.row as usize] = true);
    (0..count as u32).partition(|&row| is_open[row as usize])
}
