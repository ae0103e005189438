//! Telling other regions which of their points entered this region's lists.

use std::collections::BTreeMap;

use kestrel_task::columns::{U64, column, list, spread};
use kestrel_task::{Kind, Result, Section};
use rustc_hash::FxHashSet;

use crate::Context;

/// Ids, by the region that they belong to.
#[derive(Default)]
pub struct Wants(BTreeMap<u32, Vec<u64>>);

impl Wants {
    /// Notes the ids of `sections` that are among `adopted`. `owner` maps a section's writer to its region.
    pub fn add(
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
            self.0.entry(owner(section.from)).or_default().extend(ids);
        }
        Ok(())
    }

    pub fn send(mut self, context: Context, kind: Kind) -> Result<()> {
        self.0.retain(|_, ids| !ids.is_empty());
        // This empty note to itself is what starts a region's scoring.
        if kind == Kind::HomeWants && context.spec.scores.is_some() {
            self.0.insert(context.index, Vec::new());
        }
        let sections =
            self.0.into_iter().flat_map(|(region, ids)| spread(region, [("ids", list::<U64>(ids))]));
        context.files.write(kind, sections.collect())
    }
}
