//! The distance contract, and exact search inside one region.

mod points;

pub use points::{Points, squared_distance};
