//! Samples the data (`survey`), and infers each sampled point's radius and cost at full scale (`terrain`).

pub mod scan;
pub mod survey;
pub mod terrain;
