//! Finds the radius of each of a region's points, and tells the regions that want them.

use std::collections::BTreeMap;

use kestrel_task::columns::{F32, U32, U64, column, list, spread};
use kestrel_task::{Facts, Kind, Result};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{Group, damaged, groups, open_rows};
use crate::Context;

pub fn radii(context: Context) -> Result<Facts> {
    let (k, files) = (context.spec.list_length(), open_rows(context)?);
    let read = |group: &Group| {
        let radii = match k {
            0 => vec![0.0; group.rows.len()],
            _ => group.file.last_distances(group.number, k).map_err(damaged)?,
        };
        Ok((group.file.ids(group.number).map_err(damaged)?, radii))
    };
    let (ids, radii): (Vec<_>, Vec<_>) = groups(&files).par_iter().map(read).collect::<Result<_>>()?;
    let (ids, radii) = (ids.concat(), radii.concat());

    let (mut mail, mut askers, mut asked) = (Vec::new(), Vec::new(), Vec::new());
    for (asker, rows) in wanted_rows(context, &ids)? {
        let ids = list::<U64>(rows.iter().map(|&row| ids[row as usize]).collect());
        let radii = list::<F32>(rows.iter().map(|&row| radii[row as usize]).collect());
        mail.extend(spread(asker, [("ids", ids), ("radii", radii)]));
        askers.resize(askers.len() + rows.len(), asker);
        asked.extend(rows);
    }
    context.files.write(Kind::Radii, mail)?;
    let own = [
        ("ids", list::<U64>(ids)),
        ("radii", list::<F32>(radii)),
        ("askers", list::<U32>(askers)),
        ("asked", list::<U32>(asked)),
    ];
    context.files.write(Kind::OwnRadii, spread(0, own))?;
    Ok(Facts::default())
}

/// For each asking region, the rows of `ids` that it wants.
fn wanted_rows(context: Context, ids: &[u64]) -> Result<BTreeMap<u32, Vec<u32>>> {
    let mut wants = Vec::new();
    for kind in [Kind::FinishWants] {
        for section in context.files.read(kind, context.index)? {
            wants.extend(column::<U64>(&section.batch, "ids")?.iter().map(|&id| (section.from, id)));
        }
    }
    let mut rows: FxHashMap<u64, Option<u32>> = wants.iter().map(|&(_, id)| (id, None)).collect();
    for (row, id) in (0..).zip(ids) {
        if let Some(found) = rows.get_mut(id) {
            *found = Some(row);
        }
    }
    let mut wanted = BTreeMap::<u32, Vec<u32>>::new();
    for (asker, id) in wants {
        wanted
            .entry(asker)
            .or_default()
            .push(rows[&id].ok_or_else(|| damaged(format!("id {id} is missing")))?);
    }
    Ok(wanted)
}
