//! Scheduling a job's tasks, and running one.

mod cache;
pub mod local;
pub mod protocol;
pub mod schedule;
pub mod tally;
pub mod worker;
