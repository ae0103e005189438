//! Round 1, first half: each point of a shard goes to the region of its cell.

use kestrel_plan::Plan;
use kestrel_task::{Facts, Kind, Result};
use rayon::prelude::*;

use crate::messages::{address, write_points};
use crate::{Context, ids, repeats};

pub fn route(context: Context) -> Result<Facts> {
    let Context { spec, files, .. } = context;
    let plan = Plan::read(files)?;
    let points = files.shard()?;
    ids::send(context, &points.ids)?;

    let cells = plan.assign(&points);
    let piles = repeats::find_piles(&points, spec.list_length());

    let mut travels = vec![true; points.len()];
    let mut leaders = vec![Vec::new(); plan.regions() as usize];
    for pile in &piles {
        pile.surplus.iter().for_each(|&row| travels[row as usize] = false);
        let leader = pile.leader as usize;
        leaders[plan.region_of(cells[leader]) as usize].push(points.ids[leader]);
    }
    match spec.queries {
        None => repeats::keep_surplus(context, &points, &piles)?,
        // Only queries have rows, so the copies that stay behind need no answer.
        Some(_) => leaders.iter_mut().for_each(Vec::clear),
    }
    let mut rows = vec![Vec::new(); plan.regions() as usize];
    for row in in_cell_order(&cells).into_iter().filter(|&row| travels[row as usize]) {
        rows[plan.region_of(cells[row as usize]) as usize].push(row);
    }

    let packed = !spec.stays_in_place(plan.regions());
    let mail = (0..plan.regions())
        .into_par_iter()
        .zip(rows.par_iter().zip(&leaders))
        .filter(|(_, (rows, _))| !rows.is_empty())
        .flat_map_iter(|(region, (rows, leaders))| {
            address(region, write_points(&points, rows, leaders, packed))
        })
        .collect();
    files.write(Kind::Points, mail)?;
    Ok(Facts { copies: rows.iter().map(|rows| rows.len() as u64).sum(), ..Facts::default() })
}

/// A counting sort. Points of one cell pack better side by side.
fn in_cell_order(cells: &[u32]) -> Vec<u32> {
    let mut starts = vec![0u32; cells.iter().max().map_or(0, |&cell| cell as usize + 1)];
    cells.iter().for_each(|&cell| starts[cell as usize] += 1);
    starts.iter_mut().fold(0, |before, start| before + std::mem::replace(start, before));
    let mut order = vec![0; cells.len()];
    for (row, &cell) in cells.iter().enumerate() {
        order[starts[cell as usize] as usize] = row as u32;
        starts[cell as usize] += 1;
    }
    order
}
