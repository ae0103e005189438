//! The graph of a job's tasks, and what a task may see of the world.
//!
//! This crate is the whole agreement between the geometry (`plan`, `rounds`) and the machinery
//! (`store`, `job`). A task is a pure function from the files that its [`StageSpec`] lists to more files:
//! run twice, or on another processor, it writes the same bytes.

mod channel;
pub mod columns;
mod error;
mod files;
mod glimpse;
mod graph;
pub mod messages;
mod metric;
mod scoring;
mod spec;

pub use channel::Channel;
pub use error::{Result, TaskError};
pub use files::{BATCH_BYTES_MAX, Cached, Files, RowSink, RowsFile, Section};
pub use glimpse::{GLIMPSE_STRIDE, glimpse_of, glimpse_rows, lead_with_glimpse};
pub use graph::{Class, Correspondents, FileId, Graph, Input, Kind, Stage, StageSpec, TaskId, Width};
pub use metric::Metric;
pub use scoring::{DuplicateGroup, DuplicatePart, Scoring};
pub use spec::{Exchange, Facts, Forecast, JobSpec, Layout, PlanSummary, QuerySet, Revision};
