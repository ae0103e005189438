//! The graph of a job's tasks, and what a task may see of the world.
//!
//! This crate is the whole agreement between the geometry (`partition`, `plan`, `rounds`) and the machinery
//! (`store`, `scheduler`, `runtime`). A task is a pure function from the files that its [`StageSpec`] lists to more files:
//! run twice, or on another processor, it writes the same bytes.

#![deny(missing_docs)]

mod channel;
mod error;
mod files;
mod graph;
pub mod messages;
mod metric;
mod presample;
mod scoring;
mod spec;
mod spool;

pub use channel::{Channel, block_bytes};
pub use error::{Result, TaskError};
pub use files::{BATCH_BYTES_MAX, Cached, Files, RowSink, RowsFile, Section, SetAside};
pub use graph::{Class, Dependencies, FileId, Graph, Input, Kind, Stage, StageSpec, TaskId, Width};
pub use metric::Metric;
pub use presample::{PRESAMPLE_STRIDE, lead_with_presample, presample_of, presample_rows};
pub use scoring::{Anchor, DenseMember, DuplicateGroup, DuplicatePart, Scoring};
pub use spec::{Exchange, Forecast, JobSpec, Layout, Pace, PlanSummary, QuerySet, Revision, TaskOutput};
pub use spool::Spool;
