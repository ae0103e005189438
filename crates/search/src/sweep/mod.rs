//! Finding candidates by sweeps between clusters, where points spread in so many dimensions that boxes rule out little.
//!
//! The points of the index are cut into [`groups`] by [`kmeans`]. Each such [`cluster`] holds its members once, as bytes in the
//! region's [`space`]. A *block* is a cluster of queries, and it meets every group that it may reach, as a [`pair`]. Those three
//! modules have the proof that no pair within reach is missed. A [`join`] cuts its queries into blocks. In the search for each point's
//! [`nearest`], the groups are the blocks too. What passes is only a candidate, so neither the clusters, nor the kernel, nor which
//! patches and queries are swept at all can change a result.
//!
//! The sweep leaves to the walk through patches what that does better, or what one unit of length cannot serve: patches that are
//! flat, or tiny or remote beside the bulk; a few scattered queries; queries that lie far out; and knots of near duplicates.
//! `journal/designs/sweep.md` has the measurements.

mod cluster;
mod groups;
mod join;
mod kmeans;
mod nearest;
mod pair;
mod seed;
mod shortlists;
mod space;
#[cfg(test)]
mod tests;

pub(crate) use groups::{Groups, LazyGroups};
pub(crate) use join::{Batch, Omitted, Radii, SWEPT_AT_ONCE, Sweeper};
pub(crate) use nearest::shortlist;
pub(crate) use shortlists::Shortlisted;
