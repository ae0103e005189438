//! Telling other regions which of their points entered this region's lists.

use std::collections::BTreeMap;

use kestrel_task::columns::{U64, column, list, spread};
use kestrel_task::{Kind, Result, Section};
use rustc_hash::FxHashSet;

use crate::Context;

/// The points of other regions that are in this region's final lists. Scoring needs a number about each.
#[derive(Default)]
pub struct Wants(BTreeMap<u32, Vec<u64>>);

impl Wants {
    /// Notes that the point `id`, whose home is another `region`, is in a final list.
    /// Call it for all such points and for no others, in any order. A point may be noted more than once.
    pub fn add(&mut self, region: u32, id: u64) {
        self.0.entry(region).or_default().push(id);
    }

    /// Stores what was noted, if the job has scores. The task that writes `FinishRows` calls it once.
    pub fn send(self, context: Context) -> Result<()> {
        self.send_as(context, Kind::FinishWants)
    }

    /// Notes the ids of `sections` that are among `adopted`. `owner` maps a section's writer to its region.
    pub fn add_adopted(
        &mut self,
        context: Context,
        sections: &[Section],
        adopted: &[u64],
        owner: impl Fn(u32) -> u32,
    ) -> Result<()> {
        if context.spec.scores.is_none() {
            return Ok(());
        }
        let adopted: FxHashSet<u64> = adopted.iter().copied().collect();
        for section in sections {
            let ids = column::<U64>(&section.batch, "ids")?.iter().filter(|id| adopted.contains(id));
            ids.for_each(|&id| self.add(owner(section.from), id));
        }
        Ok(())
    }

    /// As [`Self::send`], for `home`, whose lists hold foreign points only in a tile group.
    pub fn send_from_home(mut self, context: Context) -> Result<()> {
        // This empty note to itself is what starts a region's scoring.
        self.0.insert(context.index, Vec::new());
        self.send_as(context, Kind::HomeWants)
    }

    fn send_as(self, context: Context, kind: Kind) -> Result<()> {
        if context.spec.scores.is_none() {
            return Ok(());
        }
        let sections = self.0.into_iter().flat_map(|(region, mut ids)| {
            ids.sort_unstable();
            ids.dedup();
            spread(region, [("ids", list::<U64>(ids))])
        });
        context.files.write(kind, sections.collect())
    }
}
