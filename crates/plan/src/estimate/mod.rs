//! Samples the data (`survey`), finds the true neighbours of a few sampled points (`probes`), and infers
//! each sampled point's radius and cost at full scale (`density`).

pub mod density;
pub mod knots;
pub mod probes;
pub mod scan;
mod strata;
pub mod survey;
