//! Makes a plan with a given number of regions.
//!
//! `grow` cuts space into a tree of cells: by `spheres`, along `gaps`, and last of all evenly (`balance`, then
//! `refine`, which counts `crossings` in each part's `vicinity`). `draft` weighs the cuts, and packs the cells into regions (`bundles`).

mod balance;
pub mod bundles;
mod crossings;
pub mod draft;
mod gaps;
pub mod grow;
mod refine;
pub mod segments;
mod spheres;
mod vicinity;
