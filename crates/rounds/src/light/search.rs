//! A part of the search at home, through a light copy.

use std::ops::Range;

use kestrel_codec::{read_lists, read_numbers, write_lists, write_numbers};
use kestrel_search::{Leads, Lists};
use kestrel_task::messages::{SEARCH_LEADS, SearchLeads};
use kestrel_task::{Result, TaskOutput};
use rayon::prelude::*;

use super::{load_copy, seal, unseal};
use crate::Context;
use crate::region::Segment;

/// The `ScoutSearch` stage.
pub fn scout_search(context: Context) -> Result<TaskOutput> {
    let (segment, part) = Segment::of_part(context)?;
    let (copy, index_checksum) = load_copy(segment)?;
    let positions = segment.positions_of(part, copy.points());
    let leads = context.search(|stop| copy.scout(positions, context.spec.list_length(), stop))?;
    let packed: Vec<_> = leads.into_par_iter().map(pack).collect();
    SEARCH_LEADS.write(context.files, [(0, seal(packed, (context.index, index_checksum)))])?;
    Ok(TaskOutput::default())
}

/// The lists of a part's positions, if a scout has found its leads.
pub fn lists_from_leads(segment: Segment, positions: Range<usize>) -> Result<Option<Lists>> {
    let (context, k) = (segment.context, segment.context.spec.list_length());
    let Some(sealed) = SEARCH_LEADS.read_one(context.files, 0)? else { return Ok(None) };
    let (index, index_checksum) = segment.index_with_checksum()?;
    let lists = unseal(sealed, (context.index, index_checksum))
        .and_then(|packed| packed.into_par_iter().map(unpack).collect::<Option<Vec<_>>>())
        .and_then(|leads| index.sift(positions.clone(), k, &leads))
        .ok_or_else(|| SEARCH_LEADS.malformed())?;
    context.search(|stop| index.fill_empty_rows(positions, lists, stop)).map(Some)
}

fn pack(Leads { first, unit, horizons, counts, positions }: Leads) -> SearchLeads {
    SearchLeads {
        first,
        entries: counts.len() as u32,
        unit,
        horizons: write_numbers(&horizons),
        counts: write_numbers(&counts),
        positions: write_lists(&counts, &positions),
    }
}

fn unpack(SearchLeads { first, entries, unit, horizons, counts, positions }: SearchLeads) -> Option<Leads> {
    let (horizons, counts) =
        (read_numbers(&horizons, entries as usize)?, read_numbers(&counts, entries as usize)?);
    Some(Leads { first, unit, horizons, positions: read_lists(&positions, &counts)?, counts })
}
