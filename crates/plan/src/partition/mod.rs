//! Where each point lives, and which regions a ball may reach: everything that exactness rests on.
//!
//! [`plan::Plan::assign`] is a function of the vector alone, and the bounds in `view`, `wall`, `sphere` and `separator`
//! are proved beside their code for any pivots and spheres at all. Nothing here imports the rest of the crate.

pub mod diagram;
pub mod frame;
pub mod lanes;
pub mod plan;
pub mod separator;
pub mod sphere;
pub mod storage;
mod view;
pub mod visits;
mod wall;
