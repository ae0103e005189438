//! Round 4: a region searches the points that it borrowed, and stores the lists of its open points.

use kestrel_search::Points;
use kestrel_task::columns::{F64, joined};
use kestrel_task::{Facts, Kind, Result};

use crate::Context;
use crate::messages::by_sender;
use crate::reach::read_loan;
use crate::rows::settle;
use crate::scores::Wants;
use crate::state::Open;

pub fn finish(context: Context) -> Result<Facts> {
    let Open { points, mut lists, .. } = Open::load(context)?;
    let limits = joined::<F64>(&context.files.read(Kind::Limits, 0)?, "limits")?;
    let sections = context.files.read(Kind::Loans, context.index)?;
    let mut borrowed = Points::with_capacity(points.dim, 0);
    for (lender, letter) in by_sender(&sections) {
        read_loan(context, lender, letter, &mut borrowed)?;
    }
    let rows: Vec<u32> = (0..points.len() as u32).collect();
    let adopted = lists.offer(context, &points, &rows, &limits, borrowed)?;

    let mut wants = Wants::default();
    wants.add_adopted(context, &sections, adopted, |lender| lender)?;
    wants.send(context)?;
    settle(context, Kind::FinishRows, &points.ids, &lists, &rows)
}
