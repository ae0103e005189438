//! The distance contract, and exact search inside one region.

mod index;
mod lists;
mod points;

pub use index::{Cancelled, Index};
pub use lists::Lists;
pub use points::{Points, squared_distance};
