//! Scheduling a job's tasks, and running one.
