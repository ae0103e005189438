//! Scheduling a job's tasks, and running one.

pub mod protocol;
pub mod tally;
