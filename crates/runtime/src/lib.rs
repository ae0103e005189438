//! Running tasks: one on a cluster's node, or a whole job in one process.

#![deny(missing_docs)]

mod cache;
pub mod local;
pub mod worker;
