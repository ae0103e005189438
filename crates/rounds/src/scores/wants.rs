//! Telling other regions which of their points entered this region's lists.

use std::collections::BTreeMap;

use kestrel_task::columns::{U64, list, spread};
use kestrel_task::{Kind, Result};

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
        if context.spec.scores.is_none() {
            return Ok(());
        }
        let sections = self.0.into_iter().flat_map(|(region, mut ids)| {
            ids.sort_unstable();
            ids.dedup();
            spread(region, [("ids", list::<U64>(ids))])
        });
        context.files.write(Kind::FinishWants, sections.collect())
    }
}
